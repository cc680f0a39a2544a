"""Follows docs/recovery.md after the fault wipe-third."""

import asyncio
import json
import re
from collections import defaultdict

from cluster import require_process, run_process
from encoding import build_genesis_set, compute_chain_id, compute_set_hash
from workload import ARCHIVE


def select_dropped_keys(cluster):
    """Returns the keys of the validators to drop, by validator id."""
    validators = json.loads((cluster.directory / "genesis.json").read_text())["validators"]
    kept = [item for item in validators if cluster.node_keys[item["key"]] not in cluster.unsynced_nodes]
    has_majority = 2 * sum(item["stake"] for item in kept) > sum(item["stake"] for item in validators)
    if not (cluster.options.drop_lost and has_majority and len(kept) >= 4):
        return {}
    return {index: item["key"] for index, item in enumerate(validators) if item not in kept}


async def write_successor(cluster, output_directory, *arguments):
    """Runs mesa recover successor on every non-empty data directory in random order, and returns the new
    genesis."""
    sources = [path for path in map(cluster.get_data_directory, cluster.client.nodes) if any(path.iterdir())]
    cluster.random.shuffle(sources)
    output = await require_process(
        cluster.options.mesa,
        "recover",
        "successor",
        "--genesis",
        cluster.directory / "genesis.json",
        "--output-dir",
        output_directory,
        "--unconfirmed-blocks",
        "keep",
        *arguments,
        *sources,
    )
    cluster.client.record_event("command_output", text=output)
    return json.loads((output_directory / "genesis.json").read_text())


async def retire_predecessor(cluster, successor_directory, genesis, dropped_keys):
    """Retires all keys but dropped_keys, and records whether one still starts on the predecessor."""
    keys = {
        member["key"]
        for quorum in genesis["predecessor"]["retirement_quorums"]
        for member in quorum["members"]
    }
    nodes = sorted(cluster.node_keys[key] for key in keys.difference(dropped_keys))
    for node in nodes:
        await require_process(
            cluster.options.mesa,
            "recover",
            "retire",
            "--config",
            cluster.get_config(node),
            successor_directory,
        )
    node = cluster.random.choice(nodes)
    status, output = await run_process(
        cluster.options.mesa,
        "validator",
        "--config",
        cluster.get_config(node),
        "--trusted-set",
        cluster.set_hash,
        timeout=10,
    )
    cluster.client.record_event("retired_start", validator=node, status=status, output=output)


async def read_sealed_archive(cluster, workload, successor_directory):
    client, path = cluster.client, successor_directory / "predecessor" / "archive.toml"
    cluster.node_directories[ARCHIVE] = path.parent
    cluster.get_config(ARCHIVE).write_text(
        re.sub(
            r"^rpc_listen = .*$",
            f'rpc_listen = "{client.get_address(ARCHIVE)}"',
            path.read_text(),
            flags=re.M,
        )
    )
    cluster.add_store_table(ARCHIVE)
    client.validators, client.gateways, client.archives = [], [], [ARCHIVE]
    cluster.start_nodes([ARCHIVE])
    await workload.audit_sealed_archive(
        json.loads((successor_directory / "genesis.json").read_text())["predecessor"]["height"]
    )
    await cluster.kill_nodes([ARCHIVE])


async def initialize_successor(cluster, successor_directory, genesis):
    stakes = {cluster.node_keys[item["key"]]: item["stake"] for item in genesis["validators"]}
    cluster.directory, cluster.stake_sets, cluster.locks = (
        successor_directory,
        [stakes],
        defaultdict(asyncio.Lock),
    )
    cluster.node_directories = {
        node: successor_directory / f"validator-{index}" for index, node in enumerate(stakes)
    }
    cluster.set_hash = compute_set_hash(build_genesis_set(genesis)).hex()
    for state in (
        cluster.unsynced_nodes,
        cluster.leaving_nodes,
        cluster.exempt_nodes,
        cluster.halting_nodes,
        cluster.trusted_sets,
        cluster.recorded_files,
        cluster.has_disaster,
    ):
        state.clear()
    cluster.client.reset_chain(list(stakes), cluster.options.archive)
    for node in stakes:
        await require_process(
            cluster.options.mesa, "validator", "--config", cluster.get_config(node), "--initialize"
        )
        await cluster.create_image(node)
    await cluster.create_followers()


async def recover_from_disaster(cluster, workload):
    """Writes a successor, retires the predecessor, reads its sealed archive, and initializes the
    successor's nodes."""
    cluster.network_rules.clear()
    await cluster.apply_network_rules([], 0)
    directory = cluster.directory.with_name(f"after-{workload.chain_id.hex()[:8]}")
    dropped_keys = select_dropped_keys(cluster)
    arguments = ["--drop", ",".join(map(str, dropped_keys))] if dropped_keys else []
    genesis = await write_successor(cluster, directory, *arguments)
    repeated_genesis = await write_successor(
        cluster, directory.with_suffix(".repeated"), "--skip-history", *arguments
    )
    cluster.client.record_event(
        "chain_end",
        successor=genesis,
        dropped_keys=list(dropped_keys.values()),
        repeated_chain_id=compute_chain_id(repeated_genesis).hex(),
    )
    cluster.print_message(f"wrote a successor after height {genesis['predecessor']['height']}")
    await retire_predecessor(cluster, directory, genesis, dropped_keys.values())
    cluster.print_message(f"retired the predecessor, and dropped {list(dropped_keys)}")
    for node in list(cluster.mounted_nodes):
        await cluster.unmount_image(node)
    await read_sealed_archive(cluster, workload, directory)
    cluster.print_message("read the sealed archive")
    await initialize_successor(cluster, directory, genesis)
