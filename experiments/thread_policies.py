#!/usr/bin/env python3
"""Compares scheduling policies and CPU affinities of a validator's threads within one load (journal/idle-cores.md).

probe    measures how long woken processes wait for a CPU on an idle machine, with and without an affinity.
switch   changes the policies of one validator every few seconds. All hosts select the same variant by their clock.
report   prints each variant's medians, from the files of `switch` and the JSON reports of `mesa bench`.
"""

import argparse
import collections
import ctypes
import json
import multiprocessing
import os
import random
import re
import statistics
import struct
import time
import urllib.request
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

SCHED_SETATTR_X86_64 = 314
SCHED_GETATTR_X86_64 = 315
SCHED_ATTR = struct.Struct("IIQiIQQQ")
LIBC = ctypes.CDLL(None, use_errno=True)
SERIAL_THREADS = ("executor", "auditor")
SIGNATURE_THREADS = ("worker", "guard-verify")
VARIANTS = ["default", "preempt", "noyield", "noyield+preempt", "noyield+idle", "noyield+pin+preempt", "short", "idle"]
# See yield_switch.c.
YIELD_SWITCH_PATH = Path("/dev/shm/mesa-yield-switch")
STAGES = ["primary_verify", "auditor_verify", "primary_run", "primary_hash", "auditor_execute", "compare", "total"]


@dataclass(frozen=True)
class Policy:
    policy: int
    nice: int
    slice_ns: int
    cpus: frozenset[int]


def read_policy(thread_id: int) -> Policy:
    buffer = ctypes.create_string_buffer(SCHED_ATTR.size)
    if LIBC.syscall(SCHED_GETATTR_X86_64, thread_id, buffer, SCHED_ATTR.size, 0) != 0:
        raise OSError(ctypes.get_errno(), "sched_getattr")
    _, policy, _, nice, _, slice_ns, _, _ = SCHED_ATTR.unpack(buffer.raw)
    return Policy(policy, nice, slice_ns, frozenset(os.sched_getaffinity(thread_id)))


def write_policy(thread_id: int, policy: Policy) -> None:
    attributes = SCHED_ATTR.pack(SCHED_ATTR.size, policy.policy, 0, policy.nice, 0, policy.slice_ns, 0, 0)
    if LIBC.syscall(SCHED_SETATTR_X86_64, thread_id, attributes, 0) != 0:
        raise OSError(ctypes.get_errno(), "sched_setattr")
    os.sched_setaffinity(thread_id, policy.cpus)


def derive_policy(variant: str, name: str, index: int, policy: Policy) -> Policy:
    """Returns the policy of the thread with `index` among those called `name`, whose own one is `policy`."""
    options, cpus = variant.split("+"), sorted(policy.cpus)
    is_serial, is_signature = name.startswith(SERIAL_THREADS), name.startswith(SIGNATURE_THREADS)
    if "preempt" in options and is_serial:
        policy = replace(policy, policy=os.SCHED_OTHER, slice_ns=700_000)
    if "preempt" in options and is_signature:
        policy = replace(policy, slice_ns=5_000_000)
    if "idle" in options and (is_signature or name.startswith("storage-history")):
        policy = replace(policy, policy=os.SCHED_IDLE)
    if "short" in options and (is_serial or is_signature):
        policy = replace(policy, policy=os.SCHED_OTHER, slice_ns=300_000)
    if "split" in options and (is_serial or is_signature):
        half = len(cpus) // 2
        policy = replace(policy, cpus=frozenset(cpus[half:] if is_signature else cpus[:half]))
    if "pin" in options and (is_serial or is_signature):
        # The threads of one pool have disjoint CPUs, and the two executors avoid each other.
        half = max(1, len(cpus) // 2)
        positions = {
            "worker": [index],
            "guard-verify": [2 * index, 2 * index + 1],
            "executor": [index % half],
            "auditor-execute": [half],
        }.get(name, [half + 1 + index % max(1, half - 1)])
        policy = replace(policy, cpus=frozenset(cpus[position % len(cpus)] for position in positions))
    return policy


def list_threads(process_id: int) -> list[tuple[int, str]]:
    threads = []
    for task in Path(f"/proc/{process_id}/task").iterdir():
        try:
            threads.append((int(task.name), (task / "comm").read_text().strip().rstrip("0123456789-")))
        except OSError:
            continue
    return sorted(threads)


def read_counters(process_id: int, metrics_url: str) -> dict[str, float]:
    counters: dict[str, float] = collections.defaultdict(float)
    for line in Path("/proc/stat").read_text().splitlines():
        if line.startswith("cpu"):
            name, *ticks = line.split()
            counters[f"idle {name}"] = (int(ticks[3]) + int(ticks[4])) / 100
            counters[f"stolen {name}"] = int(ticks[7]) / 100
    for thread_id, name in list_threads(process_id):
        try:
            run_ns, wait_ns, run_count = Path(f"/proc/{process_id}/task/{thread_id}/schedstat").read_text().split()
        except OSError:
            continue
        for group in (name, "all"):
            counters[f"run {group}"] += int(run_ns) / 1e9
            counters[f"wait {group}"] += int(wait_ns) / 1e9
            counters[f"switches {group}"] += int(run_count)
    counters["time"] = time.time()
    with urllib.request.urlopen(metrics_url, timeout=2) as response:
        pattern = r'^mesa_(executed_transactions|executed_blocks|rollbacks|guard_seconds)_total(?:\{stage="(\w+)"\})? (\S+)'
        for name, stage, value in re.findall(pattern, response.read().decode(), re.MULTILINE):
            counters[stage or name] = float(value)
    return counters


def set_yield_switch(is_disabled: bool) -> None:
    if YIELD_SWITCH_PATH.exists():
        with YIELD_SWITCH_PATH.open("r+b") as file:
            file.write(bytes([is_disabled]))


def switch_policies(arguments: argparse.Namespace) -> None:
    process_id, interval_s, variants = arguments.pid, arguments.interval, arguments.variants.split(",")
    threads = [thread for thread in list_threads(process_id) if thread[1].startswith((*SERIAL_THREADS, *SIGNATURE_THREADS, "storage-history"))]
    originals = {thread_id: read_policy(thread_id) for thread_id, _ in threads}
    try:
        for step in range(arguments.seconds // interval_s):
            variant = random.Random(step // len(variants)).sample(variants, len(variants))[step % len(variants)]
            start_time, indexes = arguments.start_at + step * interval_s, collections.Counter[str]()
            time.sleep(max(0, start_time - time.time()))
            set_yield_switch("noyield" in variant)
            for thread_id, name in threads:
                write_policy(thread_id, derive_policy(variant, name, indexes[name], originals[thread_id]))
                indexes[name] += 1
            # The first second drains the previous variant's backlog.
            time.sleep(max(0, start_time + 1 - time.time()))
            try:
                first = read_counters(process_id, arguments.metrics)
                time.sleep(max(0, start_time + interval_s - 0.1 - time.time()))
                last = read_counters(process_id, arguments.metrics)
            except OSError:
                continue
            rates = {name: round((last[name] - first[name]) / (last["time"] - first["time"]), 4) for name in first}
            seconds = list(range(step * interval_s + 1, (step + 1) * interval_s))
            print(json.dumps({"variant": variant, "seconds": seconds, "rates": rates}), flush=True)
    finally:
        set_yield_switch(False)
        for thread_id, policy in originals.items():
            write_policy(thread_id, policy)


def print_report(arguments: argparse.Namespace) -> None:
    samples: dict[str, list[dict[str, Any]]] = collections.defaultdict(list)
    for path in arguments.switch_files:
        for sample in map(json.loads, path.read_text().splitlines()):
            samples[sample["variant"]].append(sample)
    reports = [json.loads(path.read_text()) for path in arguments.bench]
    for variant, group in sorted(samples.items()):

        def get_median(name: str, group: list[dict[str, Any]] = group) -> float:
            return statistics.median(sample["rates"].get(name, 0) for sample in group)

        seconds = {second for sample in group for second in sample["seconds"]}
        rows = [row for report in reports for second, row in enumerate(report["timeline"]) if second in seconds]
        latency = " / ".join(f"{statistics.median(row[key] for row in rows):.0f}" for key in ("p50_ms", "p99_ms") if rows)
        block_rate = max(1, get_median("executed_blocks"))
        print(
            f"{variant}: {get_median('executed_transactions'):.0f} tx/s, {block_rate:.0f} blocks/s, p50 / p99 {latency},",
            *(f"{name} {get_median(name):.2f}" for name in ("run all", "wait all", "idle cpu", "stolen cpu")),
            f"switches {get_median('switches all'):.0f}; ms per block:",
            *(f"{1e3 * get_median(stage) / block_rate:.1f}" for stage in STAGES),
        )
        if variant in arguments.details.split(","):
            names = sorted((name[4:] for name in group[0]["rates"] if name.startswith("run ")), key=lambda name: -get_median(f"run {name}"))
            print("  run/wait:", *(f"{name} {get_median(f'run {name}'):.2f}/{get_median(f'wait {name}'):.2f}" for name in names[1:19]))
            print("  idle by CPU:", *(f"{get_median(name):.2f}" for name in group[0]["rates"] if re.fullmatch(r"idle cpu\d+", name)))


def run_probe_worker(descriptor: int, cpu: int | None, work_s: float, results: "multiprocessing.Queue[list[float]]") -> None:
    if cpu is not None:
        os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    delays_s = []
    while (wake_time := struct.unpack("d", os.read(descriptor, 8))[0]) > 0:
        end_time = time.thread_time() + work_s
        while time.thread_time() < end_time:
            pass
        delays_s.append(time.monotonic() - wake_time - work_s)
    results.put(delays_s)


def probe_wake_ups() -> None:
    """Wakes several processes every 16 ms, and prints how much later than its CPU time each one finishes."""
    cpus, context = sorted(os.sched_getaffinity(0)), multiprocessing.get_context("fork")
    for worker_count, work_ms in [(4, 1), (4, 4), (7, 4), (7, 9)]:
        for is_pinned in (False, True):
            pipes, results = [os.pipe() for _ in range(worker_count)], context.Queue()
            for index, (descriptor, _) in enumerate(pipes):
                cpu = cpus[(index + 1) % len(cpus)] if is_pinned else None
                context.Process(target=run_probe_worker, args=(descriptor, cpu, work_ms / 1e3, results)).start()
            for round_index in range(101):
                time.sleep(0.016)
                message = struct.pack("d", time.monotonic() if round_index < 100 else 0)
                for _, descriptor in pipes:
                    os.write(descriptor, message)
            last_ms = sorted(1e3 * max(delays) for delays in zip(*(results.get() for _ in pipes), strict=True))
            print(f"{worker_count} x {work_ms} ms, pinned {is_pinned}: the last is late by p50 {last_ms[50]:.2f}, p90 {last_ms[90]:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    commands.add_parser("probe").set_defaults(run=lambda _: probe_wake_ups())
    switch = commands.add_parser("switch")
    switch.add_argument("--pid", type=int, required=True, help="the validator's process")
    switch.add_argument("--metrics", required=True, help="the URL of its metrics")
    switch.add_argument("--start-at", type=int, required=True, help="that of the load")
    switch.add_argument("--seconds", type=int, required=True)
    switch.add_argument("--interval", type=int, default=3)
    switch.add_argument("--variants", default=",".join(VARIANTS))
    switch.set_defaults(run=switch_policies)
    report = commands.add_parser("report")
    report.add_argument("switch_files", type=Path, nargs="+")
    report.add_argument("--bench", type=Path, nargs="*", default=[])
    report.add_argument("--details", default="default", help="the variants whose threads are listed")
    report.set_defaults(run=print_report)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
