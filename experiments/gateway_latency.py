#!/usr/bin/env python3
"""Usage: gateway_latency.py PROGRAM FAULT [BENCH_OPTION...]

Runs `mesa bench` through two gateways in each site of `docs/sites.json` (`journal/gateway-latency.md`). FAULT is one of:

    none
    pause:PERCENT,MS    every gateway is stopped for that share of the time, for MS on average
    starve:PERCENT,MS   the same for one gateway of each site
    kill                one gateway of each site is killed in the middle of the load
"""
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

GATEWAY_COUNT = 10
LOAD_SECONDS = 8
program, fault, *options = sys.argv[1:]
kind, _, parameters = fault.partition(":")
sites_path = Path(__file__).parent.parent / "docs/sites.json"


def list_gateways(parent_id: int) -> list[int]:
    """Returns the process ids of the bench's gateways, in the order of their indexes."""
    child_ids = [child for path in Path(f"/proc/{parent_id}/task").glob("*/children") for child in path.read_text().split()]
    commands = sorted((Path(f"/proc/{child}/cmdline").read_bytes(), int(child)) for child in child_ids)
    return [child for command, child in commands if b"\0gateway\0" in command]


def pause_process(process_id: int, end_time: float) -> None:
    percent, mean_ms = map(float, parameters.split(","))
    while time.time() < end_time:
        time.sleep(min(random.expovariate(1000 / (mean_ms * (100 / percent - 1))), 1))
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(random.expovariate(1000 / mean_ms))
        os.kill(process_id, signal.SIGCONT)


start_time = int(time.time()) + 6
command = f"{program} bench --local 5 --gateways {GATEWAY_COUNT} --sites {sites_path} --tuning core_count=2 --wallets 20000"
command += f" --start-at {start_time} --seconds {LOAD_SECONDS} --warmup-seconds 2 --check skip --output json"
bench = subprocess.Popen([*command.split(), *options], stdout=subprocess.PIPE)
time.sleep(start_time + 1 - time.time())
gateway_ids = list_gateways(bench.pid)
assert len(gateway_ids) == GATEWAY_COUNT, f"{len(gateway_ids)} gateways run, expected {GATEWAY_COUNT}"
for gateway_id in {"none": [], "kill": [], "pause": gateway_ids, "starve": gateway_ids[::2]}[kind]:
    threading.Thread(target=pause_process, args=(gateway_id, start_time + LOAD_SECONDS)).start()
if kind == "kill":
    time.sleep(LOAD_SECONDS / 2)
    for gateway_id in gateway_ids[::2]:
        os.kill(gateway_id, signal.SIGKILL)
report = json.loads(bench.communicate()[0])
line = f"{fault} {' '.join(options)}: {report['confirm_ms']['p50']:.1f} / {report['confirm_ms']['p99']:.1f} ms"
line += f", {100 * (report['hedged'] + report['resubmitted_after_failover']) / report['submitted']:.1f}% copies"
line += f", {report['refused'] + report['timed_out']} misses, {report['gateway_cpu_us_per_transaction']:.0f} us"
print(line + (f", reads {report['reads']['latency_ms']['p50']:.1f} / {report['reads']['latency_ms']['p99']:.1f}" if "--read-rate" in options else ""))
