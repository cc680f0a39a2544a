#!/usr/bin/env python3
"""Runs one phase of a benchmark on one host, or prints the report of all hosts (docs/benchmarking.md).

Run each phase on every host before the next one. A phase that is still in progress after --wait-seconds exits with 75
and continues in the background. Repeat the command to wait for it again.
"""

import argparse
import re
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from hosts import BenchmarkError
from phases import HostRun
from processes import wait_until
from report import print_report

# EX_TEMPFAIL of sysexits.h.
IN_PROGRESS_EXIT_CODE = 75
JOBS: dict[str, Callable[[HostRun], None]] = {
    "prepare": HostRun.prepare_files,
    "load": HostRun.run_load,
    "check": HostRun.check_outcomes,
}


def parse_load_name(text: str) -> str:
    if re.fullmatch(r"[\w-]+", text) is None:
        raise argparse.ArgumentTypeError(f"the name is {text!r}, expected letters, digits, _ and -")
    return text


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--hosts", type=Path, default=Path(__file__).with_name("hosts.txt"), help="the hosts file")
    parser.add_argument("--host", help="this host's name or index; every phase but report needs it")
    parser.add_argument("--directory", type=Path, help="this host's state; every phase but report needs it")
    parser.add_argument("--mesa", default="mesa", help="the binary, for prepare and report")
    parser.add_argument("--wait-seconds", type=float, default=500)
    parser.add_argument("--foreground", action="store_true", help="runs the phase in this process, without a timeout")
    phases = parser.add_subparsers(dest="phase", required=True)
    prepare = phases.add_parser("prepare", help="derives the keys, the certificates and the genesis")
    prepare.add_argument("--seed", required=True, help="whoever knows it controls the network")
    prepare.add_argument("--wallets", type=int, default=200_000_000)
    prepare.add_argument("--accounts", type=int, default=400_000_000)
    prepare.add_argument("--markets", type=int, default=1_000)
    prepare.add_argument("--base-port", type=int, default=8900, help="each host listens on it and the next two")
    prepare.add_argument("--block-directory", type=Path, help="an existing directory for the block log and the history")
    prepare.add_argument("--chain", action="append", default=[], metavar="KEY=VALUE", help="a chain parameter")
    prepare.add_argument(
        "--tuning", action="append", default=[], metavar="KEY=VALUE", help="a TOML setting of validators and gateways"
    )
    phases.add_parser("start", help="starts this host's node or checker, and waits until it is ready")
    load = phases.add_parser("load", help="sends one load, or measures this host during it")
    load.add_argument("--name", type=parse_load_name, required=True, help="its column in the report")
    load.add_argument("--start-at", type=int, required=True, help="a Unix time, by which the nonces must be fetched")
    load.add_argument("--seconds", type=int, default=60)
    load.add_argument("--warmup-seconds", type=int, default=0)
    load.add_argument("--direct", action="store_true", help="sends to the site's validators instead of its gateways")
    load.add_argument("options", nargs="*", help="further options of mesa bench, after --")
    phases.add_parser("check", help="ends the replay, and compares the outcomes of all loads with it")
    collect = phases.add_parser("collect", help="writes this host's results and logs")
    collect.add_argument("output_directory", type=Path)
    phases.add_parser("stop", help="stops every process of this host, and keeps its files")
    report = phases.add_parser("report", help="prints the tables from the collected directories of all hosts")
    report.add_argument("output_directory", type=Path)
    report.add_argument("--sites", type=Path, help="the round trips, as in docs/sites.json, for the distance limit")
    return parser


def run_job(run: HostRun, arguments: argparse.Namespace) -> bool:
    """Runs a long phase once, in the background, and returns whether it has ended."""
    name = f"load-{arguments.name}" if arguments.phase == "load" else arguments.phase
    job = run.get_daemon(name)
    success_path = job.id_path.with_suffix(".done")
    if arguments.foreground:
        JOBS[arguments.phase](run)
        success_path.parent.mkdir(parents=True, exist_ok=True)
        success_path.touch()
    elif not job.id_path.exists() and not success_path.exists():
        job.start_process([sys.executable, "-B", __file__, "--foreground", *sys.argv[1:]])
    if not wait_until(lambda: success_path.exists() or job.find_process_id() is None, arguments.wait_seconds):
        return False
    if not success_path.exists():
        # The next command starts the phase again.
        job.id_path.unlink()
        raise BenchmarkError(f"{name} has failed:\n{job.read_log_tail(2_000)}")
    return True


def run_phase(arguments: argparse.Namespace) -> bool:
    """Returns whether the phase has ended."""
    if arguments.phase == "report":
        print_report(arguments)
        return True
    if arguments.host is None or arguments.directory is None:
        raise BenchmarkError(f"the phase {arguments.phase} needs --host and --directory")
    run = HostRun(arguments)
    if arguments.phase in JOBS:
        return run_job(run, arguments)
    if arguments.phase == "start":
        return run.start_node(arguments.wait_seconds)
    if arguments.phase == "collect":
        run.collect_results()
    else:
        run.stop_processes()
    return True


if __name__ == "__main__":
    try:
        has_ended = run_phase(build_parser().parse_args())
    except (BenchmarkError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
    if not has_ended:
        print("the phase is in progress; repeat the command to wait for it", file=sys.stderr)
        sys.exit(IN_PROGRESS_EXIT_CODE)
