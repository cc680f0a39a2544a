#!/usr/bin/env python3
"""Freezes one local validator under load, restarts it, and prints its progress until it is ready."""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("program", type=os.path.abspath)
parser.add_argument("--validators", type=int, default=4)
parser.add_argument(
    "--stakes",
    help="with 1000,9000 and two validators, the other one is a quorum alone",
)
parser.add_argument(
    "--tuning", action="append", default=[], help="KEY=VALUE, for every validator"
)
parser.add_argument("--accounts", default="20000000")
parser.add_argument("--rate", default="100000")
parser.add_argument("--base-port", type=int, default=8900)
parser.add_argument("--freeze-at-s", type=int, default=25)
parser.add_argument("--outage-s", type=int, default=15)
parser.add_argument(
    "--recovery-s",
    type=int,
    default=25,
    help="how long the load continues after the outage",
)
parser.add_argument(
    "--resume",
    action="store_true",
    help="resume the frozen process instead of restarting it",
)
parser.add_argument(
    "--without-avx512",
    action="store_true",
    help="applies to the returning validator only",
)
parser.add_argument(
    "--cores", default="0-7", help="the cores of the returning validator"
)
parser.add_argument("--other-cores", default="8-31")
parser.add_argument(
    "--restart-all",
    action="store_true",
    help="stop and restart every validator, as a power loss does",
)
arguments = parser.parse_args()
children: list[subprocess.Popen[bytes]] = []


def start_process(
    cores: str,
    *command: str,
    stdout: int = subprocess.DEVNULL,
    stderr: int | None = subprocess.DEVNULL,
) -> subprocess.Popen[bytes]:
    variables = (
        ["MESA_DISABLE_AVX512=1"]
        if arguments.without_avx512 and cores == arguments.cores
        else []
    )
    prefix = ["env", *variables, "taskset", "-c", cores, arguments.program]
    children.append(subprocess.Popen([*prefix, *command], stdout=stdout, stderr=stderr))
    return children[-1]


def start_validator(
    index: int, stderr: int | None = subprocess.DEVNULL
) -> subprocess.Popen[bytes]:
    cores = arguments.other_cores if index else arguments.cores
    return start_process(
        cores,
        "validator",
        "--config",
        f"mesa-data/validator-{index}/config.toml",
        stderr=stderr,
    )


def read_page(index: int, path: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return str(
            opener.open(
                f"http://127.0.0.1:{arguments.base_port + 2 * arguments.validators + index}{path}",
                timeout=3,
            )
            .read()
            .decode()
        )
    except OSError:
        return ""


def read_metric(index: int, name: str) -> int:
    lines = read_page(index, "/metrics").splitlines()
    return next(
        (int(float(line.split()[-1])) for line in lines if line.startswith(name)), 0
    )


def format_progress(start_time: float) -> str:
    transaction_count = read_metric(0, "mesa_executed_transactions_total")
    return f"{time.monotonic() - start_time:.1f} s and {transaction_count} transactions"


def run_scenario() -> None:
    state = ["--accounts", arguments.accounts]
    genesis = [
        "--validators-per-host",
        str(arguments.validators),
        "--base-port",
        str(arguments.base_port),
        *(f"--tuning={setting}" for setting in ["core_count=8", *arguments.tuning]),
        *(["--stakes", arguments.stakes] if arguments.stakes else []),
    ]
    assert start_process(arguments.other_cores, "genesis", *genesis, *state).wait() == 0
    validators = [start_validator(index) for index in range(arguments.validators)]
    while not all(
        read_page(index, "/health/ready") for index in range(arguments.validators)
    ):
        time.sleep(0.2)
    addresses = ",".join(
        f"127.0.0.1:{arguments.base_port + index}"
        for index in range(0 if arguments.restart_all else 1, arguments.validators)
    )
    load = [
        "--rate",
        arguments.rate,
        "--seconds",
        str(arguments.freeze_at_s + arguments.outage_s + arguments.recovery_s),
        "--check",
        "skip",
    ]
    bench = start_process(
        arguments.other_cores,
        "bench",
        "--output",
        "json",
        "--rpc",
        addresses,
        *load,
        *state,
        stdout=subprocess.PIPE,
    )
    while read_metric(
        arguments.validators - 1, "mesa_executed_transactions_total"
    ) < int(arguments.rate):
        time.sleep(0.2)
    time.sleep(arguments.freeze_at_s - 1)
    stopped = validators if arguments.restart_all else validators[:1]
    for validator in stopped:
        validator.send_signal(signal.SIGSTOP)
    time.sleep(arguments.outage_s)
    for validator in stopped:
        if arguments.resume:
            validator.send_signal(signal.SIGCONT)
        else:
            validator.kill()
            validator.wait()
    start_time = time.monotonic()
    if not arguments.resume:
        validators[: len(stopped)] = [
            start_validator(index, subprocess.DEVNULL if index else None)
            for index in range(len(stopped))
        ]
    print("returned as process", validators[0].pid, flush=True)
    # A resumed validator notices its lag only after the next certificate.
    time.sleep(1)
    while not read_page(0, "/health/ready"):
        time.sleep(0.5)
        if slot := read_metric(0, 'mesa_slot{level="confirmed"}'):
            lag = (
                read_metric(arguments.validators - 1, 'mesa_slot{level="confirmed"}')
                - slot
            )
            print(f"lag of {lag} slots after {format_progress(start_time)}", flush=True)
    print(f"ready after {format_progress(start_time)}", flush=True)
    report = json.loads(bench.communicate()[0])
    print(
        "clients:",
        {
            key: value
            for key, value in report.items()
            if key == "confirm_ms" or "gap" in key
        },
    )


signal.signal(signal.SIGALRM, signal.default_int_handler)
signal.alarm(arguments.freeze_at_s + arguments.outage_s + 200)
with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    try:
        run_scenario()
    finally:
        for child in children:
            child.kill()
            child.wait()
