"""Fills a history store with `mesa bench`, and prints its size and the latencies of a gateway with a small cache."""

import argparse
import base64
import contextlib
import itertools
import json
import os
import random
import secrets
import struct
import time
from collections import Counter
from pathlib import Path
from typing import Any

from harness import Network, Node, create_network, wait_until

SAMPLE_COUNT = 200
PAGE_RECORDS = 100
STATUSES_PER_CALL = 500
CACHE_BYTES = 32 << 20


def list_files(directory: Path) -> list[Path]:
    return [Path(parent, name) for parent, _, names in os.walk(directory) for name in names]


def evict_page_cache(paths: list[Path]) -> None:
    for path in paths:
        with contextlib.suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def sample_records(gateway: Node, heights: range, count: int = SAMPLE_COUNT) -> list[Any]:
    """Returns the first transaction of random blocks."""
    records: list[Any] = []
    while len(records) < count:
        block = gateway.read_value("getRawBlocks", firstHeight=random.choice(heights), limit=1)[0]
        record = gateway.read_value("getTransaction", id=base64.b64decode(block["receipts"])[:32].hex())
        records += [record] if record else []
    return records


def measure_statuses(gateway: Node, heights: range, paths: list[Path]) -> None:
    """Asks for transactions of different blocks, of which every fifth is superseded."""
    keys = []
    for index, record in enumerate(sample_records(gateway, heights, STATUSES_PER_CALL)):
        _, wallet, nonce, expiry_slot = struct.unpack_from("<BIQQ", base64.b64decode(record["transaction"]))
        transaction_id = record["receipt"]["id"] if index % 5 else secrets.token_hex(32)
        keys.append({"id": transaction_id, "wallet": wallet, "nonce": nonce, "expirySlot": expiry_slot})
    evict_page_cache(paths)
    start_time = time.perf_counter()
    statuses = gateway.read_value("getTransactionStatuses", commitment="confirmed", transactions=keys)
    counts = Counter(status["status"] for status in statuses)
    print(f"  statuses {dict(counts)}: {1000 * (time.perf_counter() - start_time):.0f} ms", flush=True)


def read_cpu_ms(node: Node) -> float:
    return 1000 * node.read_metric("process_cpu_seconds_total")


def measure_lookups(network: Network, gateway: Node, heights: range) -> None:
    records, paths = sample_records(gateway, heights), list_files(network.directory / "store")
    # An account that occurs twice among the samples is busy enough to fill a page.
    counts = Counter(
        record["receipt"]["events"][-1].get("account") for record in records if record["receipt"]["events"]
    )
    accounts = [account for account, count in counts.items() if account is not None and count > 1]
    pages = [
        {"account": random.choice(accounts), "limit": PAGE_RECORDS, "maxHeight": height}
        for height in random.choices(heights[len(heights) // 4 :], k=SAMPLE_COUNT)
    ]
    requests: dict[tuple[str, str], list[Any]] = {
        ("present id", "getTransaction"): [{"id": record["receipt"]["id"]} for record in records],
        ("absent id", "getTransaction"): [{"id": secrets.token_hex(32)} for _ in records],
        ("absent reference", "findTransactions"): [{"reference": secrets.token_hex(16)} for _ in records],
        ("page of a busy account", "getHistory"): pages,
        ("page of a random payee", "getHistory"): [
            {"account": account, "limit": PAGE_RECORDS} for account in counts if account is not None
        ],
    }
    for (name, method), parameter_sets in requests.items():
        durations_ms, record_count, start_cpu_ms = [], 0, read_cpu_ms(gateway)
        for index, params in enumerate(parameter_sets):
            if index % 50 == 0:
                evict_page_cache(paths)
            start_time = time.perf_counter()
            value = gateway.read_value(method, commitment="confirmed", **params)
            durations_ms.append(1000 * (time.perf_counter() - start_time))
            record_count += len(value["items"]) if method == "getHistory" else 0
        p50, p99 = (sorted(durations_ms)[len(durations_ms) * percent // 100] for percent in (50, 99))
        cpu_ms = (read_cpu_ms(gateway) - start_cpu_ms) / len(durations_ms)
        means = f"{cpu_ms:.1f} ms of CPU and {record_count / len(durations_ms):.0f} page records"
        print(f"  {name}: p50 {p50:.1f} ms, p99 {p99:.1f} ms, {means}", flush=True)
    measure_statuses(gateway, heights, paths)


def print_costs(network: Network, validator: Node, transaction_count: int) -> None:
    for kind in ("blocks", "index", "catalogs"):
        for directory in network.directory.glob(f"store/*/{kind}"):
            byte_count = sum(path.stat().st_size for path in list_files(directory))
            print(f"{kind}: {byte_count / transaction_count:.1f} bytes per transaction")
    for task in Path(f"/proc/{validator.process.pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError):
            name = (task / "comm").read_text().strip()
            if name in ("storage-seal", "storage-encode", "storage-poll", "storage-merge"):
                cpu_ns = int((task / "schedstat").read_text().split()[0])
                print(f"{name}: {cpu_ns / transaction_count:.0f} ns of CPU per transaction")


def measure_store(network: Network, arguments: argparse.Namespace) -> None:
    if arguments.s3:
        network.start_s3_server()
    state = f"--accounts={arguments.accounts}"
    tuning = ["core_count=4", "snapshot_interval_blocks=500", "snapshot_min_interval_s=5"]
    tuning.append(f"history_retention_blocks={4 * arguments.volume_blocks}")
    [validator] = network.start_validators(1, 1, tuning, state)
    first_height = int(validator.read_metric('height{level="confirmed"}'))
    options = f"--rpc={validator.address} --rate={arguments.rate} --seconds={arguments.seconds} --check=skip"
    report = json.loads(network.run_command("bench", state, "--output=json", *options.split()))
    heights = range(first_height, int(validator.read_metric('height{level="confirmed"}')))
    print(f"{report['confirmed']} transactions in {len(heights) // arguments.volume_blocks} volumes")
    wait_until("all is pruned", lambda: validator.read_metric("history_missing_blocks") > heights[-1])
    gateway = network.start_gateway([validator], 2 * arguments.volume_blocks + 400, CACHE_BYTES)
    measure_lookups(network, gateway, heights)
    for name in ("history_store_segments", "history_store_failures_total", "process_open_fds"):
        print(f"  {name}: validator {validator.read_metric(name):.0f}, gateway {gateway.read_metric(name):.0f}")
    if arguments.costs:
        wait_until("the replaced indexes are removed", lambda: count_overlaps(network, heights[-1]) == 0)
        print_costs(network, validator, report["confirmed"])


def count_overlaps(network: Network, last_height: int) -> int:
    names = sorted(path.name.split("-") for path in network.directory.glob("store/*/index/*"))
    return sum(last_height > int(right[0]) < int(left[1]) for left, right in itertools.pairwise(names))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--s3", action="store_true")
    parser.add_argument("--accounts", type=int, default=2_000_000)
    parser.add_argument("--costs", action="store_true", help="also prints bytes and CPU time per transaction")
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--volume-blocks", type=int, default=500)
    parser.add_argument("seconds", type=int, help="the duration of the load")
    with create_network() as measured_network:
        measure_store(measured_network, parser.parse_args())
