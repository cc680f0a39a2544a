#!/usr/bin/env python3
"""Runs Mesa validators under load and faults, and checks the client history against docs/promises.md.

Exit status: 0 if every promise holds, 1 after a violation, 2 if the run could not complete.
"""

import argparse
import asyncio
import ctypes
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from cluster import DEFAULT_FAULTS, OPTIONAL_FAULTS, Cluster
from disaster import recover_from_disaster
from encoding import compute_chain_id
from model import check_vector_file
from store import STORE_TYPES
from workload import Client, Workload, build_token, encode_base64

CLONE_NEWNET = 0x40000000


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--mesa", default=os.environ.get("MESA"), help="path of the mesa binary (default: $MESA)"
    )
    parser.add_argument(
        "--openrpc",
        type=Path,
        default=Path(__file__).resolve().parents[2] / "docs" / "openrpc.json",
        help="the schema of the responses (default: docs/openrpc.json)",
    )
    parser.add_argument("--validators", type=int, default=4, help="validator count, 4 to 16 (default 4)")
    parser.add_argument("--seconds", type=float, default=60, help="duration of the workload (default 60)")
    parser.add_argument("--seed", type=int, default=1, help="determines the keys, but not the timing")
    parser.add_argument(
        "--base-port", type=int, default=12000, help="first of 88 ports in a new network namespace"
    )
    parser.add_argument(
        "--stakes", default="", help="comma-separated stakes of the first validators; the others have 1000"
    )
    parser.add_argument(
        "--archive", action="store_true", help="also runs an archive, and sends it reads and subscriptions"
    )
    parser.add_argument(
        "--gateways",
        type=int,
        choices=range(4),
        default=0,
        help="also runs this many gateways, which get half of the submissions",
    )
    parser.add_argument(
        "--history-store",
        choices=STORE_TYPES,
        help="validators prune to this store, and gateways serve it. s3 needs SeaweedFS (weed)",
    )
    parser.add_argument(
        "--changes", action="store_true", help="changes the validators and the minimum fee during the faults"
    )
    parser.add_argument(
        "--delays", default="6s,12s", help="comma-separated delays of the changes (default %(default)s)"
    )
    parser.add_argument(
        "--upgrade-from",
        metavar="BINARY",
        help="creates the chain on this earlier release, upgrades it under load, and approves the "
        "latest rules version during the faults",
    )
    parser.add_argument(
        "--latency-ms",
        type=int,
        default=0,
        help="delays each direction of each peer connection by a varying time up to this",
    )
    parser.add_argument(
        "--limits", action="store_true", help="also fills one market and one account's holds to their limits"
    )
    parser.add_argument(
        "--hold-fee",
        action="store_true",
        help="replaces the workload with holds at the limit of the hold fee",
    )
    parser.add_argument(
        "--rate",
        type=int,
        default=400,
        help="streamed transfers per second, beside the mixed workload (default 400)",
    )
    parser.add_argument(
        "--presigned",
        type=int,
        default=0,
        metavar="COUNT",
        help="two streams send COUNT transfers that are signed in advance, at up to 40,000 per second",
    )
    parser.add_argument(
        "--padding",
        action="store_true",
        help="pads streamed transfers to 2.6 kB, so that log segments fill and are compacted",
    )
    parser.add_argument(
        "--idle",
        action="store_true",
        help="interrupts the submissions for several seconds at a time, so that most blocks are empty",
    )
    parser.add_argument(
        "--faults",
        default=",".join(DEFAULT_FAULTS),
        help=f"comma-separated, or empty. Default: %(default)s. Also: {','.join(OPTIONAL_FAULTS)}",
    )
    parser.add_argument(
        "--concurrency", type=int, default=3, help="maximum number of simultaneous faults (default 3)"
    )
    parser.add_argument(
        "--recovery-seconds", type=float, default=60, help="timeout of each recovery (default 60)"
    )
    parser.add_argument(
        "--tuning", action="append", default=[], metavar="KEY=VALUE", help="passed to mesa genesis"
    )
    parser.add_argument(
        "--chain", action="append", default=[], metavar="KEY=VALUE", help="passed to mesa genesis"
    )
    parser.add_argument(
        "--output-directory",
        type=Path,
        help="new directory for the history, logs and data (default: a temporary one, kept only "
        "after a failure)",
    )
    parser.add_argument(
        "--history", type=Path, help="checks this history.jsonl instead of running validators"
    )
    parser.add_argument(
        "--self-test",
        action="store_true",
        help="also checks that the checker detects corruptions of the record",
    )
    parser.add_argument(
        "--vectors",
        type=Path,
        nargs="+",
        help="tests the model on these execution-vectors files instead of running validators",
    )
    parser.add_argument(
        "--private",
        action="store_true",
        help="runs private nodes, which the clients read as a participant and one reader as a wallet",
    )
    parser.add_argument(
        "--drop-lost",
        action="store_true",
        help="wipe-third drops the lost validators if 4 with over half of the stake remain",
    )
    options = parser.parse_args()
    if options.private and (options.upgrade_from or "wrong-clock" in options.faults):
        parser.error("--private excludes --upgrade-from and the fault wrong-clock")
    if options.drop_lost and options.changes:
        parser.error("--drop-lost uses the genesis ids, so it excludes --changes")
    options.faults = [
        fault for fault in options.faults.replace("default", ",".join(DEFAULT_FAULTS)).split(",") if fault
    ]
    if unknown_faults := set(options.faults) - set(DEFAULT_FAULTS + OPTIONAL_FAULTS):
        parser.error(f"--faults has the unknown faults {unknown_faults}")
    for fault, option in (
        ("archive-fault", "archive"),
        ("gateway-fault", "gateways"),
        ("store-outage", "history-store"),
    ):
        if fault in options.faults and not getattr(options, option.replace("-", "_")):
            parser.error(f"the fault {fault} requires --{option}")
    has_retention = any(setting.startswith("history_retention_blocks=") for setting in options.tuning)
    if has_retention and not (options.archive or options.history_store):
        parser.error("the tuning key history_retention_blocks requires --archive or --history-store")
    if options.history_store and not (has_retention and options.gateways):
        parser.error("--history-store requires --gateways and the tuning key history_retention_blocks")
    if options.presigned and options.padding:
        parser.error("--presigned and --padding together exceed the size limit of a message")
    if not 4 <= options.validators <= 16:
        parser.error(f"--validators is {options.validators}, expected 4 to 16")
    if not (options.history or options.mesa or options.vectors):
        parser.error("--mesa, --history or --vectors is required")
    return options


def enter_network_namespace(name):
    """Moves this process to a new namespace, so that the packet filter of the fault partition affects
    nothing else."""
    subprocess.run(["ip", "netns", "add", name], check=True)
    with open(f"/run/netns/{name}") as namespace_file:
        if ctypes.CDLL(None, use_errno=True).setns(namespace_file.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"setns({name}) failed")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


async def start_chain(cluster):
    """Records the genesis in cluster.directory, starts every node, and returns the chain id."""
    genesis = json.loads((cluster.directory / "genesis.json").read_text())
    cluster.client.record_event(
        "genesis",
        genesis=genesis,
        prunes_history="history_retention_blocks" in cluster.tuning,
        snapshot=encode_base64((cluster.directory / "genesis.snapshot").read_bytes()),
    )
    if cluster.participant_key:
        token = build_token(cluster.participant_key, compute_chain_id(genesis), None, 12 * 3600)
        cluster.client.session.headers["Authorization"] = f"Bearer {token}"
    cluster.start_nodes(cluster.client.nodes)
    await cluster.wait_until_recovered("first start")
    return compute_chain_id(genesis)


async def run_workload(cluster, workload, end_time):
    """Runs the workload on one chain, and returns whether a disaster has ended that chain."""
    monitor, tasks = asyncio.create_task(cluster.monitor_nodes()), workload.start_tasks()
    if cluster.binary != cluster.options.mesa:
        await cluster.upgrade_nodes()
    # Each chain has load before its first fault, even if end_time has passed.
    await asyncio.sleep(2)
    has_disaster = await cluster.run_until_disaster(end_time)
    workload.is_running = False
    await asyncio.gather(*tasks)
    if has_disaster:
        monitor.cancel()
    return has_disaster


async def record_history(options, directory):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    with open(directory / "history.jsonl", "wb") as history_file:
        client = Client(options, history_file)
        cluster, _tasks = Cluster(options, directory / "network", client), []
        try:
            await cluster.create_network()
            operator_seed = bytes.fromhex(
                json.loads((cluster.directory / "wallets" / "operator.json").read_text())["seed"]
            )
            workload = Workload(options, client, await start_chain(cluster), operator_seed)
            await workload.create_wallets()
            end_time = client.get_time() + options.seconds
            while await run_workload(cluster, workload, end_time):
                await recover_from_disaster(cluster, workload)
                await workload.continue_on_successor(await start_chain(cluster))
            await workload.audit_network(cluster.is_recovered)
            if cluster.store:
                await cluster.audit_store()
            if cluster.is_recovered:
                await cluster.wait_until_recovered("end of the run")
            await cluster.record_diagnostics(is_final=True)
        finally:
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()
            await cluster.stop_network()
            await client.session.close()


def run_command():
    from checker import check_history_file

    options = parse_options()
    if options.vectors:
        return 0 if all([check_vector_file(path) for path in options.vectors]) else 1
    if options.history:
        return 0 if check_history_file(options.history, options) else 1
    if options.output_directory:
        options.output_directory.mkdir(parents=True)
    directory = (options.output_directory or Path(tempfile.mkdtemp(prefix="history-check-"))).resolve()
    print(f"output directory: {directory}", flush=True)
    namespace = f"history-{os.getpid()}"
    try:
        enter_network_namespace(namespace)
        asyncio.run(record_history(options, directory))
    finally:
        subprocess.run(["ip", "netns", "delete", namespace])
    has_passed = check_history_file(directory / "history.jsonl", options)
    if has_passed and not options.output_directory:
        shutil.rmtree(directory)
    return 0 if has_passed else 1


if __name__ == "__main__":
    try:
        sys.exit(run_command())
    except (Exception, asyncio.CancelledError):
        traceback.print_exc()
        sys.exit(2)
