"""Loads one validator that seals its history, and prints its resources and a gateway's lookup latencies."""

import argparse
import contextlib
import json
import os
import shutil
import threading
import time
from pathlib import Path

from full_state import count_disk_bytes, read_memory_gib
from harness import Network, Node, create_network, wait_until
from measure_store import CACHE_BYTES, measure_lookups

SAMPLE_INTERVAL_S = 10


def print_samples(network: Network, validator: Node) -> None:
    start_time, pid = time.monotonic(), validator.process.pid
    while validator.process.poll() is None:
        with contextlib.suppress(OSError):
            sample = {
                "second": round(time.monotonic() - start_time),
                "memory_gib": read_memory_gib(pid, "VmRSS"),
                "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
                "data_mb": count_disk_bytes(validator.config_path.parent) // 10**6,
                "segments": validator.read_metric("history_store_segments"),
                "store_mb": count_disk_bytes(network.directory / "store") // 10**6,
            }
            print(json.dumps(sample), flush=True)
        time.sleep(SAMPLE_INTERVAL_S)


def measure_new_gateway(network: Network, validator: Node, heights: range) -> None:
    wait_until("the heights are pruned", lambda: validator.read_metric("history_missing_blocks") > heights[-1], 900)
    volume_count = len(list(network.directory.glob("store/*/blocks/*")))
    print(f"lookups in {heights}, with {volume_count} volumes in the store", flush=True)
    gateway = network.start_gateway([validator], 1000, CACHE_BYTES)
    measure_lookups(network, gateway, heights)
    gateway.kill_process()
    shutil.rmtree(gateway.config_path.parent)


def has_disk_space(directory: Path, arguments: argparse.Namespace) -> bool:
    free_gb, used_gb = shutil.disk_usage(directory).free / 1e9, count_disk_bytes(directory) / 1e9
    return bool(free_gb > arguments.min_free_gb and used_gb < arguments.max_used_gb)


def run_loads(network: Network, arguments: argparse.Namespace) -> None:
    state = f"--accounts={arguments.accounts}"
    tuning = [f"history_retention_blocks={4 * arguments.volume_blocks}", "snapshot_interval_blocks=1000"]
    tuning.append(f"snapshot_min_interval_s={arguments.snapshot_interval_s}")
    [validator] = network.start_validators(1, 1, tuning, state)
    threading.Thread(target=print_samples, args=(network, validator), daemon=True).start()
    options = f"--rpc={validator.address} --rate={arguments.rate} --seconds={arguments.seconds} --check=skip"
    for load_number in range(1, arguments.loads + 1):
        output = network.run_command("bench", state, f"--seed={load_number}", "--output=json", *options.split())
        report = json.loads(output)
        keys = ("submitted", "confirmed", "refused", "timed_out", "confirm_ms", "violations")
        print(f"load {load_number}:", {key: report[key] for key in keys}, flush=True)
        assert not report["violations"], "the report has violations"
        is_last = load_number == arguments.loads or not has_disk_space(network.directory, arguments)
        if is_last or load_number == arguments.loads // 10:
            measure_new_gateway(network, validator, range(1, int(validator.read_metric('height{level="confirmed"}'))))
        if is_last:
            return


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accounts", type=int, default=2_000_000)
    parser.add_argument("--loads", type=int, default=40, help="the validator is idle while each load is signed")
    parser.add_argument("--max-used-gb", type=float, default=21)
    parser.add_argument("--min-free-gb", type=float, default=13)
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--seconds", type=int, default=52, help="the duration of each load")
    parser.add_argument("--snapshot-interval-s", type=int, default=15)
    parser.add_argument("--volume-blocks", type=int, default=75)
    with create_network() as measured_network:
        run_loads(measured_network, parser.parse_args())
