#!/usr/bin/env python3
"""Usage: thread_profile.py PROGRAM BENCH_ARGUMENTS...

Runs `mesa bench --local`, and prints each thread's run time, run-queue time and wake-ups for one validator.
"""

import collections
import json
import pathlib
import re
import subprocess
import sys
import time

SAMPLE_S = 5


def read_threads(process_id: int) -> dict[str, list[int]]:
    totals: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0, 0])
    for task in pathlib.Path(f"/proc/{process_id}/task").glob("*"):
        try:
            name = (task / "comm").read_text().strip().rstrip("0123456789-")
            counters = (task / "schedstat").read_text().split()[:2] + re.findall(r"\nvoluntary_ctxt_switches:\s*(\d+)", (task / "status").read_text())
        except OSError:
            continue
        totals[name] = [total + int(counter) for total, counter in zip(totals[name], counters)]
    return totals


bench = subprocess.Popen([sys.argv[1], "bench", "--output", "json", *sys.argv[2:]], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
validator_id = 0
while read_threads(validator_id)["rpc-submit"][2] < 300:
    assert bench.poll() is None, "the benchmark has exited before its load"
    time.sleep(0.3)
    lists = [path.read_text() for path in pathlib.Path(f"/proc/{bench.pid}/task").glob("*/children")]
    validator_id = max(map(int, " ".join(lists).split()), default=0)
time.sleep(1)
before = read_threads(validator_id)
time.sleep(SAMPLE_S)
rows = {name: [(end - start) / SAMPLE_S for start, end in zip(before[name], after)] for name, after in read_threads(validator_id).items()}
guard_rows = [row for name, row in rows.items() if name.startswith(("guard", "worker", "executor", "auditor"))]
rows |= {"ALL": list(map(sum, zip(*rows.values()))), "GUARD": list(map(sum, zip(*guard_rows)))}
print("thread, run ms/s, wait ms/s, wake-ups/s")
for name, (run_ns, wait_ns, wake_up_count) in sorted(rows.items(), key=lambda row: -row[1][0]):
    if run_ns > 1e6:
        print(name, round(run_ns / 1e6), round(wait_ns / 1e6), round(wake_up_count))
report = json.loads(bench.communicate()[0])
print("RESULT", report["confirm_ms"]["p50"], "/", report["confirm_ms"]["p99"], "ms,", report["cpu_us_per_transaction"], "us, violations", report["violations"])
