"""Tests a history store with four validators and a gateway. Usage: check_cluster.py directory|s3"""

import json
import secrets
import shutil
import signal
import sys
from collections.abc import Callable
from typing import Any

from harness import MESA, Network, Node, create_network, wait_until

RETENTION_BLOCKS = 200
TUNING = [
    "core_count=1",
    f"history_retention_blocks={RETENTION_BLOCKS}",
    "snapshot_interval_blocks=100",
    "snapshot_min_interval_s=1",
]


def send_payment(network: Network, node: Node, reference: str) -> Any:
    options = f"--key=alice --reference={reference} --rpc={node.address} --output=json"
    return json.loads(network.run_command("transfer", "--to=bob", "--amount=1", *options.split()))


def read_answers(node: Node, transaction_id: str) -> list[Any]:
    record = node.read_value("getTransaction", id=transaction_id, commitment="finalized")
    return [
        record,
        node.read_value("findTransactions", reference=b"old".hex(), commitment="finalized"),
        node.read_value("getRawBlocks", firstHeight=record["height"], limit=1)[0]["receipts"],
        node.read_value("getTransaction", id=secrets.token_hex(32)),
    ]


def wait_for_blocks(node: Node, block_count: int) -> None:
    name = 'height{level="finalized"}'
    height = node.read_metric(name) + block_count
    wait_until(f"height {height} is finalized", lambda: node.read_metric(name) >= height)


def wait_for_pruning(validators: list[Node], height: float) -> None:
    wait_until(
        f"height {height} is pruned",
        lambda: all(node.read_metric("history_missing_blocks") > height for node in validators),
    )


def check_outage(
    network: Network, validators: list[Node], gateway: Node, set_available: Callable[[bool], object]
) -> None:
    """Payments continue, no unsealed block is pruned, and no lookup reports an absence."""
    nodes = [*validators, gateway]
    counts = {node: node.read_metric("history_store_failures_total") for node in nodes}
    set_available(False)
    height = max(node.read_metric('height{level="finalized"}') for node in validators)
    wait_until(
        "every node reports a failure",
        lambda: all(node.read_metric("history_store_failures_total") > counts[node] for node in nodes),
    )
    payment = send_payment(network, gateway, "outage")
    assert gateway.read_value("getTransaction", id=payment["id"], commitment="confirmed")["height"] > height
    response = gateway.send_request("getTransaction", id=secrets.token_hex(32))
    assert "history_unavailable" in json.dumps(response.get("error")), response
    wait_for_blocks(validators[0], 3 * RETENTION_BLOCKS)
    assert all(node.read_metric("history_missing_blocks") <= height for node in validators)
    set_available(True)
    wait_for_pruning(validators, height)


def check_disk_reserve(network: Network, validators: list[Node]) -> None:
    """Two of four validators refuse payments, and a quorum needs the votes of one of them."""
    for node in validators[:2]:
        node.kill_process()
        text = node.config_path.read_text()
        node.config_path.write_text(text.replace("[tuning]", f"[tuning]\nmin_free_disk_bytes = {1 << 60}"))
        node.start_process()
        node.wait_for_state("overloaded")
        response = node.send_request("submit", transactions=["AAAA"])
        assert "disk is full" in json.dumps(response), response
    send_payment(network, validators[2], "reserve")
    wait_for_pruning(validators, validators[2].read_metric('height{level="confirmed"}'))


def check_audit(network: Network, gateway: Node) -> None:
    """The gateway serves the whole chain, which is audited in ranges from the stored snapshots."""
    options = ["--genesis=mesa-data/genesis.json", f"--rpc={gateway.address}", "--output=json", *network.audit_options]
    exit_status = network.spawn_child("audit", [MESA, "audit", *options]).wait()
    output = (network.directory / "audit.log").read_text()
    assert exit_status == 0 and output.count("loaded the state") >= 3, output
    report = json.loads(output.splitlines()[-1])
    assert (report["block_count"], report["start_height"]) == (report["confirmed_height"], 0), report


def check_store(network: Network, kind: str) -> None:
    server = network.start_s3_server() if kind == "s3" else None
    store_path, moved_path = network.directory / "store", network.directory / "unmounted"

    def set_available(is_available: bool) -> None:
        if server:
            server.send_signal(signal.SIGCONT if is_available else signal.SIGSTOP)
        elif is_available:
            # A write that was in progress has created the directory again.
            shutil.rmtree(store_path, ignore_errors=True)
            moved_path.rename(store_path)
        else:
            store_path.rename(moved_path)

    # Nothing is pruned before a writer exists.
    validators = network.start_validators(4, 0, TUNING)
    payment = [send_payment(network, node, "old") for node in validators][-1]
    wait_for_blocks(validators[0], 100)
    expected = read_answers(validators[0], payment["id"])
    statement = ["statement", "alice", "--from=2020-01-01", "--rpc"]
    expected_rows = [
        row for row in network.run_command(*statement, validators[0].address).splitlines() if ",old," in row
    ]
    assert len(expected_rows) >= len(validators), expected_rows
    for node in validators[:2]:
        node.kill_process()
        options = "is_writer = true\nsnapshot_interval_blocks = 500"
        node.config_path.write_text(node.config_path.read_text().replace("is_writer = false", options))
        node.start_process()
        node.wait_for_state("ready")
    wait_for_pruning(validators, expected[0]["height"] + 500)

    gateway = network.start_gateway(validators, RETENTION_BLOCKS, 0)
    assert read_answers(gateway, payment["id"]) == expected
    assert set(expected_rows) <= set(network.run_command(*statement, gateway.address).splitlines())
    check_outage(network, validators, gateway, set_available)
    check_disk_reserve(network, validators)
    wait_until("the gateway reaches the store", lambda: gateway.read_metric("history_store_lag_blocks") < 500)
    assert read_answers(gateway, payment["id"]) == expected
    check_audit(network, gateway)


if __name__ == "__main__":
    with create_network() as test_network:
        check_store(test_network, sys.argv[1])
