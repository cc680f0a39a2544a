"""Runs each planted bug on its own loaded cluster, and prints one JSON line per run.

Apply `bugs.patch`, build `mesa` with `--features fault-injection`, and install the patched `python/`.
The name `control` runs every probe without a bug.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import re
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, as_completed
from datetime import datetime
from pathlib import Path
from typing import Any

from mesa_client import Client, ClientOptions, MesaError

from fixture import Fixture, Network, create_fixture
from probes import PROBES

CONTROL = "control"
SHARED_BUGS = ("priority", "hold-expiry", "multiply")
WALLET_COUNT = 20_000
TRANSACTIONS_PER_SECOND = 500
WARMUP_SECONDS, OBSERVATION_SECONDS, PROBE_TIMEOUT_SECONDS = 8, 20, 120
PORT_BLOCK_LENGTH = 32
ALARM_PATTERN = re.compile(
    r"^(\S+) +ERROR \S+ (.*(?:vetoed|halted|served-answer check failed).*)", re.MULTILINE
)
FATAL_ERROR_PATTERN = re.compile(r"^error: .*", re.MULTILINE)


@contextlib.contextmanager
def reserve_ports() -> Iterator[int]:
    """As in `mesa-testnet`, a UDP socket on a block's first port reserves the block."""
    for base_port in random.sample(range(10_000, 32_400, PORT_BLOCK_LENGTH), 200):
        with socket.socket(type=socket.SOCK_DGRAM) as lock:
            try:
                lock.bind(("127.0.0.1", base_port))
                for port in range(base_port, base_port + PORT_BLOCK_LENGTH):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"cannot find {PORT_BLOCK_LENGTH} consecutive free ports")


@contextlib.contextmanager
def run_process(log_path: Path, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    with (
        log_path.open("w") as log,
        subprocess.Popen(list(map(str, arguments)), stdout=subprocess.PIPE, stderr=log) as process,
    ):
        try:
            yield process
        finally:
            process.terminate()


async def run_probe(bug: str, fixture: Fixture) -> dict[str, Any]:
    try:
        actual, expected = await asyncio.wait_for(PROBES[bug](fixture), PROBE_TIMEOUT_SECONDS)
    except (MesaError, RuntimeError, TimeoutError) as error:
        return {"answer": "error", "detail": repr(error)[:300], "time": time.time()}
    if actual == expected:
        return {"answer": "right", "time": time.time()}
    return {"answer": "wrong", "detail": f"{actual}, expected {expected}", "time": time.time()}


async def probe_under_load(bug: str, binary: Path, directory: Path, validators: list[Any]) -> dict[str, Any]:
    addresses = [validator["rpc"] for validator in validators]
    async with await Client.connect(addresses, ClientOptions(outcome_timeout=40)) as client:
        process_ids = [validator["pid"] for validator in validators]
        network = Network(binary, directory / "network", addresses, process_ids, client)
        operator = await network.open_benchmark_wallet(0)
        funder = await network.open_benchmark_wallet(WALLET_COUNT - 1)
        names = list(PROBES) if bug == CONTROL else [bug]
        fixtures = [await create_fixture(network, operator, funder, index) for index in range(len(names))]
        load = [f"--wallets={WALLET_COUNT}", f"--rate={TRANSACTIONS_PER_SECOND}", "--check=skip"]
        load += [f"--seconds={500 if bug == CONTROL else 150}", "--sender-threads=1"]
        initial_count = (await client.get_status()).node.executed_transaction_count
        with run_process(
            directory / "bench.log", binary, "bench", "--rpc", ",".join(addresses), *load
        ) as bench:
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                while (status := (await client.get_status()).node).halt_reason is None:
                    if (
                        status.executed_transaction_count
                        > initial_count + WARMUP_SECONDS * TRANSACTIONS_PER_SECOND
                    ):
                        break
                    await asyncio.sleep(0.2)
            (directory / "armed").touch()
            results = {
                name: await run_probe(name, fixture) for name, fixture in zip(names, fixtures, strict=True)
            }
            has_load = bench.poll() is None
            deadline = time.monotonic() + OBSERVATION_SECONDS
            while time.monotonic() < deadline and len(list_alarms(directory)) < len(validators):  # noqa: ASYNC110
                await asyncio.sleep(0.5)
            return {"probes": results, "has_load": has_load, "alarms": list_alarms(directory)}


def find_alarm(log_path: Path) -> tuple[float, str] | None:
    """Returns the time and the text of a validator's first veto, halt, suspension or fatal error."""
    text = log_path.read_text()
    if match := ALARM_PATTERN.search(text):
        return datetime.fromisoformat(match[1]).timestamp(), match[2][:400]
    if match := FATAL_ERROR_PATTERN.search(text):
        return log_path.stat().st_mtime, match[0][:400]
    return None


def list_alarms(directory: Path) -> list[tuple[float, str]]:
    return sorted(filter(None, map(find_alarm, directory.glob("network/*/validator.log"))))


def run_bug(bug: str, binary: Path) -> dict[str, Any]:
    """Times in the result count seconds from the first value that the bug changed, in any process."""
    with tempfile.TemporaryDirectory() as name, reserve_ports() as base_port:
        directory = Path(name)
        os.environ.update(MESA_PLANTED_BUG=bug, MESA_PLANTED_DIRECTORY=name, MESA_STATE_DIR=name)
        if bug in ("history-run", CONTROL):
            # By default, the first run is written after about 400,000 transactions.
            os.environ["MESA_INDEX_MEMORY_ENTRIES"] = "8192"
        if bug in SHARED_BUGS:
            (directory / "armed").touch()
        options = [f"--data-dir={directory / 'network'}", f"--base-port={base_port}", "--tuning=core_count=2"]
        options += [f"--wallets={WALLET_COUNT}", "--output=json"]
        with run_process(directory / "cluster.log", binary, "cluster", *options) as cluster:
            assert cluster.stdout
            validators = json.loads(cluster.stdout.readline())["validators"]
            result = asyncio.run(probe_under_load(bug, binary, directory, validators))
            exits = [
                line for line in (directory / "cluster.log").read_text().splitlines() if "exited" in line
            ]
        triggers = directory / "triggers"
        start = min(map(float, triggers.read_text().split())) if triggers.exists() else None
    for probe in result["probes"].values():
        answer_time = probe.pop("time")
        probe["seconds"] = start and round(answer_time - start, 1)
    return {
        "bug": bug,
        "is_triggered": start is not None,
        **result,
        "alarms": [start and round(alarm_time - start, 1) for alarm_time, _ in result["alarms"]],
        "first_alarm": result["alarms"][0][1] if result["alarms"] else None,
        "exit_count": len(exits),
        "load_average": round(os.getloadavg()[0]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("bugs", nargs="*", default=[CONTROL, *PROBES])
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as pool:
        runs = {pool.submit(run_bug, bug, arguments.binary.resolve()): bug for bug in arguments.bugs}
        for run in as_completed(runs):
            error = run.exception()
            print(
                json.dumps({"bug": runs[run], "driver_error": repr(error)} if error else run.result()),
                flush=True,
            )


if __name__ == "__main__":
    main()
