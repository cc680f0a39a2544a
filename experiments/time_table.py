#!/usr/bin/env python3
"""Usage: time_table.py PROGRAM BENCH_ARGUMENTS...

Runs `mesa bench --local` of a build with block-times.patch, and prints where the time of a block and of a transaction
goes. All validators share one clock, so their times of one block are comparable.
"""

import collections
import itertools
import json
import math
import os
import pathlib
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable

STAGES = {"Dissemination": "block", "UntilAck": "ack", "UntilExecuted": "executed", "UntilVote": "vote", "UntilConfirmed": "confirmed"}
SAMPLE_INTERVAL_S = 1
# The wall time in microseconds, by slot, stage and process id.
BlockTimes = dict[int, dict[str, dict[int, int]]]


def get_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def get_option(name: str) -> str:
    return sys.argv[sys.argv.index(name) + 1]


def compute_distance_limit(round_trips: list[list[float]], validator_count: int) -> tuple[float, float]:
    """Returns the mean milliseconds of a block and of a transaction if only distance took time, without collectors."""
    sites = [index * len(round_trips) // validator_count for index in range(validator_count)]
    quorum = 2 * validator_count // 3 + 1

    def compute_quorum_times(send_times: list[float]) -> list[float]:
        return [sorted(start + round_trips[source][target] / 2 for source, start in zip(sites, send_times))[quorum - 1] for target in sites]

    block_times, transaction_times = [], []
    for leader in sites:
        confirmations = compute_quorum_times(compute_quorum_times([round_trips[leader][site] / 2 for site in sites]))
        block_times.append(get_quantile(confirmations, 0.5))
        transaction_times += [round_trips[site][site] + round_trips[site][leader] / 2 + end for site, end in zip(sites, confirmations)]
    return statistics.mean(block_times), statistics.mean(transaction_times)


def sample_processes(process_ids: Iterable[int]) -> dict[str, float]:
    """Returns the processes' seconds in user mode, in the kernel and in a run queue, and the machine's CPU seconds."""
    totals: dict[str, float] = collections.defaultdict(float)
    ticks = os.sysconf("SC_CLK_TCK")
    for process_id in process_ids:
        fields = pathlib.Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
        totals["user"] += int(fields[11]) / ticks
        totals["kernel"] += int(fields[12]) / ticks
        for task in pathlib.Path(f"/proc/{process_id}/task").iterdir():
            totals["run_queue"] += int((task / "schedstat").read_text().split()[1]) / 1e9
    machine = pathlib.Path("/proc/stat").read_text().split()
    return totals | {"idle": (int(machine[4]) + int(machine[5])) / ticks, "steal": int(machine[8]) / ticks, "time": time.time()}


def read_block_times(directory: pathlib.Path) -> BlockTimes:
    times: BlockTimes = collections.defaultdict(lambda: collections.defaultdict(dict))
    for path in directory.iterdir():
        # The process was killed, so its last line can be incomplete.
        for slot, stage, time_us in map(str.split, path.read_text().splitlines()[:-1]):
            times[int(slot)][stage].setdefault(int(path.name), int(time_us))
    return times


def print_blocks(times: BlockTimes, process_ids: list[int], start_s: float, end_s: float) -> None:
    blocks = [(min(stages["Dissemination"].values()), stages) for stages in times.values()]
    blocks = [(start, stages) for start, stages in blocks if start_s <= start / 1e6 <= end_s and stages["UntilConfirmed"]]
    print(f"{len(blocks)} blocks. ms until half/90%/last: median block; p99 block; % of validators that reported")
    for stage, name in STAGES.items():
        rows = [[(end - start) / 1e3 for end in stages[stage].values()] for start, stages in blocks if stages[stage]]
        cells = ["/".join(f"{get_quantile((get_quantile(row, share) for row in rows), rank):.1f}" for share in (0.5, 0.9, 1)) for rank in (0.5, 0.99)]
        print(name, *cells, round(100 * sum(map(len, rows)) / len(blocks) / len(process_ids)))
    last_counts = collections.Counter(max(stages["UntilConfirmed"], key=stages["UntilConfirmed"].__getitem__) for _, stages in blocks)
    print("% last, in start order:", *(round(100 * last_counts[process_id] / len(blocks)) for process_id in process_ids))


def print_report(report: dict) -> None:
    print("confirm", *(report["confirm_ms"][key] for key in ("p50", "p99")), "final p99", report["finalize_ms"]["p99"], end=" ")
    print("confirmed", report["confirmed"], "of", report["submitted"], "violations", len(report["violations"]), end=" ")
    print("cpu_us", round(report["cpu_us_per_transaction"], 1), "relay p99", (report["emulation_lag_ms"] or {}).get("p99"))
    for name in ("all", "slowest"):
        traces = report["breakdown"][name]
        print(name, traces["mean_ms"], *(f"{stage[:4]} {value:.1f}" for stage, value in traces["stage_ms"].items()))
    print("causes", *(f"{cause} {share:.0f}" for cause, share in report["breakdown"]["slowest"]["cause_percent"].items() if share >= 3))
    hosts = report["breakdown"]["by_validator"].values()
    print("fsync ms", round(statistics.mean(host["block_stage_ms"]["log_write"] for host in hosts), 2))
    thread_shares: collections.Counter[str] = collections.Counter()
    for host in hosts:
        thread_shares.update(host["thread_run_percent"])
    print("% of a core:", *(f"{name} {share / len(hosts):.0f}" for name, share in thread_shares.most_common(9)))


def run_benchmark(directory: pathlib.Path) -> None:
    validator_count, seconds, samples = int(get_option("--local")), int(get_option("--seconds")), []
    with tempfile.TemporaryFile() as output:
        command = [sys.argv[1], "bench", "--output", "json", *sys.argv[2:]]
        bench = subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL, env=os.environ | {"MESA_BLOCK_TIMES": str(directory)})
        while bench.poll() is None:
            process_ids = sorted(int(path.name) for path in directory.iterdir())
            try:
                samples += [sample_processes(process_ids)] * (len(process_ids) == validator_count)
            except (FileNotFoundError, ProcessLookupError):
                pass  # A thread or a validator has just ended.
            time.sleep(SAMPLE_INTERVAL_S)
        output.seek(0)
        print_report(json.load(output))
    # The load is the period in which the validators compute most. Its first and last samples may lie outside it.
    periods = zip(samples, itertools.islice(samples, seconds // SAMPLE_INTERVAL_S - 4, None))
    first, last = max(periods, key=lambda period: period[1]["user"] - period[0]["user"])
    rates = {name: (last[name] - first[name]) / (last["time"] - first["time"]) for name in first}
    print("cores per validator:", *(f"{name} {rates[name] / validator_count:.2f}" for name in ("user", "kernel", "run_queue")), end="; ")
    print(f"machine: idle {rates['idle']:.1f} steal {rates['steal']:.1f} of {os.cpu_count()}")
    print_blocks(read_block_times(directory), process_ids, first["time"], last["time"])
    if "--sites" in sys.argv:
        round_trips = json.loads(pathlib.Path(get_option("--sites")).read_text())["round_trip_ms"]
        print("distance limit: block {:.1f} transaction {:.1f}".format(*compute_distance_limit(round_trips, validator_count)))


with tempfile.TemporaryDirectory() as times_directory:
    run_benchmark(pathlib.Path(times_directory))
