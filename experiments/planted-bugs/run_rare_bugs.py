"""Runs each bug of `rare-bugs.patch` on four validators, and prints one JSON line per run.

Apply the patch, build `mesa` with `--features fault-injection`, and install `python/`.
A run sends payments and reads them back before a restart, after it, and after a state sync.
The sampled check runs only in `control`, because one payment in six is made rare.
"""

import argparse
import asyncio
import contextlib
import json
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from websockets.exceptions import WebSocketException

from raw_client import Sender, Tally, open_connection

BUGS = [
    "control",
    "committer-code",
    "history-balance",
    "id-index",
    "wallet-accounts",
    "restart-stale-account",
    "sync-payee",
    "admission-expired",
    "early-code",
    "tracker-connection",
    "encoder-digit",
]
METHODS = ["submit", "submitAndWait", "early stream", "stream", "stream"]
VALIDATOR_COUNT, WALLET_COUNT, FIRST_SENDER = 4, 10_100, 10_000
SNAPSHOT_LAG_BLOCKS = 500
TUNING = ["core_count=2", "snapshot_interval_blocks=200", "snapshot_min_interval_s=2"]


class Cluster:
    def __init__(self, binary: Path, directory: Path, base_port: int, bug: str) -> None:
        self.binary, self.directory, self.base_port, self.bug = binary, directory, base_port, bug
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        tuning = TUNING if bug == "control" else [*TUNING, "served_check_cpu_percent=0.0"]
        options = [f"--data-dir={directory}", f"--base-port={base_port}", f"--wallets={WALLET_COUNT}"]
        self.run_command("genesis", *options, *(f"--tuning={setting}" for setting in tuning))

    def run_command(self, *arguments: str) -> None:
        subprocess.run([self.binary, *arguments], check=True, stdout=subprocess.DEVNULL)

    def get_path(self, index: int, name: str) -> Path:
        return self.directory / f"validator-{index}" / name

    def start_validator(self, index: int, **variables: str) -> None:
        command = [self.binary, "validator", "--config", self.get_path(index, "config.toml")]
        environment = {**os.environ, "MESA_PLANTED_BUG": self.bug, **variables}
        with self.get_path(index, "log").open("a") as log:
            self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def kill_validator(self, index: int) -> None:
        with self.processes.pop(index) as process:
            process.kill()

    def count_log_lines(self, text: str) -> int:
        return sum(self.get_path(index, "log").read_text().count(text) for index in range(VALIDATOR_COUNT))

    def read_incident_gauge(self) -> int:
        with contextlib.closing(
            HTTPConnection("127.0.0.1", self.base_port + 2 * VALIDATOR_COUNT)
        ) as connection:
            connection.request("GET", "/metrics")
            metrics = connection.getresponse().read().decode()
        return int(re.findall(r"^mesa_served_answer_incidents\S* (\d+)", metrics, re.MULTILINE)[0])

    async def wait_until_ready(self, index: int, condition: Callable[[Any], bool] = bool) -> Any:
        while True:
            with contextlib.suppress(OSError, WebSocketException):
                async with open_connection(self.base_port + index) as connection:
                    result = await connection.call_method("getStatus")
                status = result["value"]
                if "stale" not in result and status["node"]["readiness"] == "ready" and condition(status):
                    return status
            await asyncio.sleep(0.2)

    async def wait_for_blocks(self, block_count: int) -> None:
        height = (await self.wait_until_ready(0))["confirmedHeight"] + block_count
        for index in range(VALIDATOR_COUNT):
            await self.wait_until_ready(index, lambda status: status["finalizedHeight"] > height)


async def create_senders(port: int) -> list[Sender]:
    async with open_connection(port) as connection:
        genesis, accounts = (await connection.call_method("getGenesis"))["value"], []
        while not accounts or accounts[-1]:
            ids = list(range(len(accounts), len(accounts) + 1000))
            accounts += (await connection.call_method("getBalances", accounts=ids, minContextSlot=0))["value"]
    senders = []
    for wallet in range(FIRST_SENDER, FIRST_SENDER + len(METHODS)):
        own, other = (
            {account["asset"]: account for account in filter(None, accounts) if account["wallet"] == owner}
            for owner in (wallet, wallet + len(METHODS))
        )
        account_ids = [account["id"] for account in own.values()]
        balances = {account["id"]: int(account["balance"]) for account in (own[0], other[0])}
        senders.append(
            Sender(genesis["chainId"], int(genesis["minFee"]), wallet, account_ids, *balances, balances)
        )
    return senders


async def run_phase(cluster: Cluster, senders: list[Sender]) -> dict[str, Any]:
    tally, port = Tally(), cluster.base_port
    await cluster.wait_for_blocks(0)
    initial_gauge = cluster.read_incident_gauge()
    for round_index in range(3):
        batches = [sender.build_batch() for sender in senders]
        if round_index == 1:
            # A validator fetches receipts only while its executors lag.
            config = f"--config={cluster.get_path(0, 'config.toml')}"
            cluster.run_command("admin", config, "inject-fault", "stall:500", "--slot=0")
        await asyncio.gather(*map(tally.send_batch, [port] * len(senders), senders, batches, METHODS))
    for _ in range(2):
        await asyncio.gather(*(tally.compare_history(port, sender) for sender in senders))
        await cluster.wait_for_blocks(100)
    return {**vars(tally), "gauges": [initial_gauge, cluster.read_incident_gauge()]}


async def run_phases(cluster: Cluster, result: dict[str, Any]) -> None:
    for index in range(VALIDATOR_COUNT):
        cluster.start_validator(index)
    await cluster.wait_for_blocks(0)
    senders = await create_senders(cluster.base_port)
    result["start"] = await run_phase(cluster, senders)
    for index in range(VALIDATOR_COUNT):
        cluster.kill_validator(index)
        cluster.start_validator(index)
    result["restart"] = await run_phase(cluster, senders)
    await cluster.wait_until_ready(0, lambda status: status["finalizedHeight"] > SNAPSHOT_LAG_BLOCKS + 200)
    cluster.kill_validator(0)
    shutil.rmtree(cluster.get_path(0, "data"))
    cluster.start_validator(0, MESA_SLOW_REPLAY="1")
    # A backfill never ends if every peer has stored wrong receipts.
    max_height = (await cluster.wait_until_ready(0))["confirmedHeight"] + 500
    await cluster.wait_until_ready(
        0, lambda status: not status["isRepairing"] or status["confirmedHeight"] > max_height
    )
    result["sync"] = await run_phase(cluster, senders)


def run_bug(binary: Path, base_port: int, bug: str) -> None:
    result: dict[str, Any] = {"bug": bug}
    with tempfile.TemporaryDirectory() as name:
        cluster = Cluster(binary, Path(name) / "network", base_port, bug)
        try:
            asyncio.run(asyncio.wait_for(run_phases(cluster, result), 240))
        except Exception as error:
            result["driver_error"] = repr(error), cluster.get_path(0, "log").read_text()[-1000:]
        finally:
            for index in list(cluster.processes):
                cluster.kill_validator(index)
        result["trigger_count"] = cluster.count_log_lines("planted bug triggered")
        result["state_sync_count"] = cluster.count_log_lines("a restart is required")
    print(json.dumps(result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("bugs", nargs="*", default=BUGS)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--base-port", type=int, default=10_000)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs) as pool:
        ports = [arguments.base_port + 3 * VALIDATOR_COUNT * index for index in range(len(arguments.bugs))]
        list(pool.map(run_bug, [arguments.binary.resolve()] * len(ports), ports, arguments.bugs))


if __name__ == "__main__":
    main()
