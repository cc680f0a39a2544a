"""Stateless workers pay the same ids while they are killed, the log evicts and a node lies.

Half of them run the TypeScript library, which `typescript/check` builds.
"""

import asyncio
import random
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from conftest import REPOSITORY, run_cluster
from test_faults import BOB_EUR, INITIAL_BALANCE
from test_payments import RecordForger, read_log
from test_successors import run_proxy

from mesa_client.batches import list_parts
from mesa_client.models import Credit
from mesa_client.record_checks import read_instruction

PROGRAMS = [
    [sys.executable, str(REPOSITORY / "python/tests/payment_worker.py")],
    ["node", "--import", "tsx", "tests/payment-worker.ts"],
]
NAMES = [f"INV-{index}" for index in range(600)]
WORKER_COUNT, KILL_COUNT, MAX_LOG_RECORDS = 6, 3, 128
TIMEOUT_SECONDS = 300


async def test_workers_pay_each_id_once(tmp_path: Path) -> None:
    log_indexes: defaultdict[str, set[str]] = defaultdict(set)
    forger, lie_counts = RecordForger(), Counter[str]()

    def deny_payments(method: str, message: Any) -> None:
        if not (value := (message.get("result") or {}).get("value")):
            return
        if method == "getPaymentRecords":
            forger.forge_page(value)
        elif method == "getPayments":
            value[:] = [{"status": "not_found"}] * len(value)
        elif method == "submitAndWait" and lie_counts[method] % 2:
            value[:] = [{"id": item["id"], "status": "expired"} for item in value]
        lie_counts[method] += 1

    async def run_worker(index: int) -> None:
        """Each start pays all ids in another order, and first asks the lying node."""
        generator = random.Random(index)
        for kill_index in range(KILL_COUNT + 1):
            process = await asyncio.create_subprocess_exec(
                *PROGRAMS[index % len(PROGRAMS)],
                cluster.chain_id,
                cluster.directory / "wallets/alice.json",
                ",".join([f"ws://{liar.address}", *cluster.addresses[1:]]),
                str(MAX_LOG_RECORDS),
                client.get_wallet_address(2),
                *generator.sample(NAMES, len(NAMES)),
                stdout=asyncio.subprocess.PIPE,
                cwd=REPOSITORY / "typescript",
            )
            try:
                assert process.stdout
                for _ in range(generator.randrange(20, 60) if kill_index < KILL_COUNT else len(NAMES)):
                    name, code, log_index = (await process.stdout.readline()).decode().split()
                    assert code == "applied"
                    log_indexes[name].add(log_index)
            finally:
                if process.returncode is None:
                    process.kill()
                await process.communicate()

    with run_cluster(tmp_path / "mesa-data", 4) as cluster:
        async with await cluster.connect() as client, run_proxy(cluster.addresses[0]) as liar:
            liar.alter_message = deny_payments
            async with asyncio.timeout(TIMEOUT_SECONDS), asyncio.TaskGroup() as tasks:
                for index in range(WORKER_COUNT):
                    tasks.create_task(run_worker(index))
            balance = (await client.get_verified_balance(BOB_EUR, commitment="confirmed")).value.balance
            log, records = await read_log(client), client.iter_history(BOB_EUR, commitment="confirmed")
            references, credit_count = set[str](), 0
            async for record in records:
                parts = list_parts(*read_instruction(record.transaction)[:2])
                references.update(fields[17 : 17 + fields[16]].decode() for _, fields in parts)
                credit_count += sum(isinstance(event, Credit) for event in record.receipt.events)
    assert (balance - INITIAL_BALANCE, credit_count, references) == (len(NAMES), len(NAMES), set(NAMES))
    assert sorted(int(index) for name in NAMES for index in log_indexes[name]) == list(range(len(NAMES)))
    assert log.end.index == len(NAMES) and log.first.index >= len(NAMES) - MAX_LOG_RECORDS
    assert lie_counts["getPaymentRecords"] and lie_counts["submitAndWait"] > 1
