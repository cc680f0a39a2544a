"""Times payouts and their reruns from another state directory on four local validators, alternating between builds.

Usage: payout_time.py BASE_PORT RUN_COUNT CASE,... PROGRAM...

The first program runs the cluster. A case is `aged`, or the number of payees, each with one row.
`MESA_ACCESS=private` makes the nodes private. It needs the `mesa-client` package.
"""

import asyncio
import itertools
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from mesa_client import Client, ClientOptions, SigningKey, Wallet, instructions, is_applied

BASE_PORT, RUN_COUNT, CASES = sys.argv[1], int(sys.argv[2]), sys.argv[3].split(",")
PROGRAMS = [os.path.abspath(path) for path in sys.argv[4:]]
ADDRESS = f"127.0.0.1:{BASE_PORT}"
AGED_TRANSACTION_COUNT = 1_000_000
ALICE_USD, BOB_USD = 3, 6
FILE_NUMBERS = itertools.count()


def run_command(program: str, arguments: str) -> dict:
    command = [program, *arguments.split(), "--output", "json"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode not in (0, 3):
        raise RuntimeError(f"{arguments} failed: {result.stderr}")
    return json.loads(result.stdout)


def time_command(label: str, program: str, arguments: str) -> dict:
    start_time, start_cpu = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    result = run_command(program, arguments)
    seconds, cpu = time.monotonic() - start_time, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    print(f"{label}, {Path(program).name}: {seconds:.2f} s, {cpu - start_cpu:.2f} s of CPU", flush=True)
    return result


def create_payer() -> str:
    path = f"payer-{next(FILE_NUMBERS)}.json"
    run_command(PROGRAMS[0], f"keygen {path}")
    run_command(PROGRAMS[0], f"wallet open --key bob --new-key {path}")
    run_command(PROGRAMS[0], f"transfer --key bob --to {path} --amount 5000")
    return path


def time_payout(label: str, program: str, payees: list[str], key: str) -> None:
    name = f"list-{next(FILE_NUMBERS)}"
    rows = (f"{payee},0.03,USD,{name}-{index}\n" for index, payee in enumerate(payees))
    Path(f"{name}.csv").write_text("wallet,amount,asset,reference\n" + "".join(rows))
    command = f"payout {name}.csv --id {name} --key {key} --expect-total {0.03 * len(payees):.2f}"
    assert time_command(label, program, command)["paid"] == len(payees)
    assert time_command("its rerun", program, f"{command} --state-dir {name}")["already_paid"] == len(payees)


async def execute_all(wallet: Wallet, instruction: instructions.Instruction, count: int):
    for start in range(0, count, 10_000):
        for outcome in await wallet.execute_instructions(
            [instruction] * min(10_000, count - start), "confirmed"
        ):
            assert is_applied(outcome), outcome
            yield outcome


async def run_case(case: str) -> None:
    async with await Client.connect(ADDRESS, ClientOptions(trusts_node=True)) as client:
        alice = await Wallet.open(client, SigningKey.read_file("mesa-data/wallets/alice.json"))
        if case == "aged":
            transfer = instructions.transfer(ALICE_USD, BOB_USD, 1)
            async for _ in execute_all(alice, transfer, AGED_TRANSACTION_COUNT):
                pass
        opening = instructions.open_wallet(SigningKey.generate().public_key)
        outcomes = execute_all(alice, opening, 10 if case == "aged" else int(case))
        payees = [client.get_wallet_address(item.receipt.events[1].wallet) async for item in outcomes]
    await asyncio.sleep(2)
    for program in PROGRAMS * RUN_COUNT:
        time_payout(f"{len(payees)} rows, {case}", program, payees, "alice" if case == "aged" else create_payer())


with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    os.environ.update(MESA_RPC=ADDRESS, MESA_STATE_DIR=f"{directory}/state")
    arguments = [PROGRAMS[0], "cluster", "--base-port", BASE_PORT, "--tuning", "core_count=2"]
    arguments += ["--tuning", f"rpc.access={os.environ.get('MESA_ACCESS', 'public')}"]
    cluster = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        if not any("is ready" in line for line in cluster.stdout):
            raise RuntimeError("mesa cluster exited before it was ready")
        for case in CASES:
            asyncio.run(run_case(case))
    finally:
        cluster.terminate()
        cluster.wait()
