"""`mesa export postings --guardian` after a customer has removed that guardian."""

import asyncio
import json
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from conftest import PROGRAM, Cluster, reserve_ports, run_cluster
from test_known_issues import CAROL, PRIVATE_TUNING, run_command
from test_known_storage_issues import Network, Node, network, wait_until
from test_successors import recover_chain, run_node, run_proxy

__all__ = ["network"]

EXPORT = "export postings --guardian carol --cursor-file postings.cursor --out postings.jsonl"
SNAPSHOT_SETTINGS = ["snapshot_interval_blocks = 20", "snapshot_min_interval_s = 1"]


def read_references(cluster: Cluster) -> list[str]:
    path = cluster.directory.parent / "postings.jsonl"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [row["reference"] for row in map(json.loads, lines) if row["type"] == "debit"]


def pay_as_customer(cluster: Cluster, name: str, reference: str) -> None:
    """The wallet `name` has the guardian only during one payment."""
    run_command(cluster, f"wallet set-guardians carol --key {name}")
    run_command(cluster, f"transfer --key {name} --to carol --amount 10 --reference {reference}")
    run_command(cluster, f"wallet remove-guardians --key {name}")


@pytest.mark.parametrize("tuning", [[], PRIVATE_TUNING], ids=["public", "private"])
def test_export_has_a_former_customer_up_to_its_removal(tmp_path: Path, tuning: list[str]) -> None:
    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=4", tuning=tuning) as cluster:
        run_command(cluster, "wallet set-guardians carol --key bob")
        run_command(cluster, "transfer --key bob --to alice --amount 10 --reference FIRST")
        run_command(cluster, EXPORT)
        run_command(cluster, "transfer --key bob --to alice --amount 900000 --reference CLOSING")
        run_command(cluster, "wallet remove-guardians --key bob")
        run_command(cluster, "transfer --key bob --to alice --amount 1 --reference LATER")
        pay_as_customer(cluster, "alice", "BETWEEN")
        assert run_command(cluster, EXPORT).stderr == ""
        assert read_references(cluster) == ["FIRST", "CLOSING", "BETWEEN"]


def test_following_export_continues_after_a_removal(cluster: Cluster) -> None:
    command = [PROGRAM, *EXPORT.split(), "--follow", f"--rpc={cluster.addresses[0]}"]
    with subprocess.Popen(
        command, cwd=cluster.directory.parent, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            pay_as_customer(cluster, "bob", "FIRST")
            wait_until("the first is exported", lambda: read_references(cluster) == ["FIRST"])
            assert process.poll() is None
            pay_as_customer(cluster, "bob", "SECOND")
            wait_until("both are exported", lambda: read_references(cluster) == ["FIRST", "SECOND"])
        finally:
            process.kill()
        assert process.communicate()[1] == ""


@dataclass
class RestartableCluster:
    network: Network
    node: Node
    cluster: Cluster

    def kill_after_later_snapshot(self) -> None:
        # The next snapshot may have begun before the last transaction was finalized.
        self.node.wait_for_blocks(40)
        count = self.node.read_log().count("snapshot published") + 2
        wait_until("two more snapshots", lambda: self.node.read_log().count("snapshot published") >= count)
        self.node.kill_process()

    def restart_from_later_snapshot(self) -> None:
        """The node does not execute the removals again, as after a state sync."""
        self.kill_after_later_snapshot()
        self.network.start_node(self.node, *SNAPSHOT_SETTINGS)
        self.node.wait_for_blocks(1)


@pytest.fixture
def restartable(network: Network) -> Iterator[RestartableCluster]:
    [node] = network.create_validators(1)
    network.start_node(node, *SNAPSHOT_SETTINGS)
    node.wait_for_blocks(1)
    yield RestartableCluster(network, node, Cluster(network.directory / "mesa-data", "", [node.address], []))


def test_export_has_a_customer_from_before_its_start_after_a_restart(restartable: RestartableCluster) -> None:
    cluster = restartable.cluster
    run_command(cluster, "wallet set-guardians carol --key bob --commitment finalized")
    summary = json.loads(run_command(cluster, "export postings --out all.jsonl --output json").stdout)
    run_command(cluster, "transfer --key bob --to carol --amount 10 --reference CLOSING")
    run_command(cluster, "wallet remove-guardians --key bob")
    restartable.restart_from_later_snapshot()
    assert run_command(cluster, f"{EXPORT} --after-height {summary['height']}").stderr == ""
    assert read_references(cluster) == ["CLOSING"]


async def test_archive_of_a_recovery_has_a_former_customer(restartable: RestartableCluster) -> None:
    cluster = restartable.cluster
    pay_as_customer(cluster, "bob", "CLOSING")
    restartable.kill_after_later_snapshot()
    with reserve_ports() as port:
        recover_chain(cluster, port)
        cluster.addresses = [f"127.0.0.1:{port}"]
        async with run_node(
            "archive", cluster.directory / "next/predecessor/archive.toml", cluster.addresses[0]
        ):
            run_command(cluster, EXPORT)
    assert read_references(cluster) == ["CLOSING"]


@pytest.mark.parametrize(
    ("fields", "is_reported"),
    [({}, True), ({"customers": [], "gap": {"height": 9}}, True), ({"customers": [2]}, False)],
    ids=["0.4.0", "0.5.0_unchecked", "0.5.0"],
)
def test_export_continues_an_earlier_cursor_and_reports_its_unchecked_rows_once(
    cluster: Cluster, fields: dict[str, Any], is_reported: bool
) -> None:
    pay_as_customer(cluster, "bob", "FIRST")
    run_command(cluster, EXPORT)
    path = cluster.directory.parent / "postings.cursor"
    path.write_text(json.dumps(json.loads(path.read_text()) | fields | {"version": 1}))
    pay_as_customer(cluster, "alice", "SECOND")
    result = run_command(cluster, EXPORT, check=False)
    assert (result.returncode, "may have omitted a customer" in result.stderr) == (is_reported, is_reported)
    assert run_command(cluster, EXPORT).stderr == ""
    assert read_references(cluster) == ["FIRST", "SECOND"]


def test_export_replaces_only_its_own_uncommitted_rows_after_a_new_customer(
    restartable: RestartableCluster,
) -> None:
    cluster, directory = restartable.cluster, restartable.cluster.directory.parent
    cursor_path, output_path = directory / "postings.cursor", directory / "postings.jsonl"
    run_command(cluster, "wallet set-guardians carol --key bob")
    run_command(cluster, EXPORT)
    committed_cursor = cursor_path.read_bytes()
    for _ in range(2):
        run_command(cluster, "transfer --key alice --to bob --amount 1 --commitment finalized")
        # The rows are in different batches.
        restartable.node.wait_for_blocks(70)
    run_command(cluster, EXPORT)
    rows = output_path.read_bytes()
    run_command(cluster, "wallet set-guardians carol --key alice --commitment finalized")
    last_row = json.loads(rows.splitlines()[-1])
    foreign_rows = [last_row, last_row | {"height": 1 << 40}, last_row | {"wallet": CAROL}, "a log line"]
    for content in [json.dumps(row, separators=(",", ":")).encode() + b"\n" for row in foreign_rows]:
        # This is the state after a kill between the rows and their commit.
        cursor_path.write_bytes(committed_cursor)
        output_path.write_bytes(rows + content)
        result = run_command(cluster, EXPORT, check=False)
        assert "has bytes that are not this export's rows" in result.stderr
        assert output_path.read_bytes() == rows + content
    cursor_path.write_bytes(committed_cursor)
    output_path.write_bytes(rows)
    run_command(cluster, EXPORT)
    cursor, offset = (json.loads(committed_cursor)[name] for name in ("cursor", "output_bytes"))
    replay = run_command(cluster, f"export postings --guardian carol --after-height {cursor['height']}")
    assert output_path.read_bytes() == rows[:offset] + replay.stdout.encode()
    assert len(read_references(cluster)) == 2


def test_export_keeps_its_uncommitted_rows_of_a_former_customer(restartable: RestartableCluster) -> None:
    cluster, directory = restartable.cluster, restartable.cluster.directory.parent
    cursor_path, output_path = directory / "postings.cursor", directory / "postings.jsonl"
    for name in ("alice", "bob"):
        run_command(cluster, f"wallet set-guardians carol --key {name} --commitment finalized")
    run_command(cluster, EXPORT)
    committed_cursor = cursor_path.read_bytes()
    pay_as_customer(cluster, "bob", "CLOSING")
    run_command(
        cluster, "transfer --key alice --to carol --amount 1 --reference LATER --commitment finalized"
    )
    run_command(cluster, EXPORT)
    # This is the state after a kill between the rows and their commit.
    cursor_path.write_bytes(committed_cursor)
    rows = output_path.read_bytes()
    restartable.restart_from_later_snapshot()
    assert run_command(cluster, EXPORT).stderr == ""
    assert (output_path.read_bytes(), read_references(cluster)) == (rows, ["CLOSING", "LATER"])


@pytest.mark.parametrize("complete_after_height", [None, 1 << 40], ids=["0.4.0", "0.5.0"])
async def test_export_refuses_a_node_that_may_omit_a_customer(
    cluster: Cluster, complete_after_height: int | None
) -> None:
    run_command(cluster, EXPORT)
    pay_as_customer(cluster, "bob", "CLOSING")

    def downgrade_page(page: Any) -> None:
        """Those releases may select no former customer."""
        page.update(items=[], completeAfterHeight=complete_after_height)

    async with run_proxy(cluster.addresses[0]) as proxy:
        proxy.alterations["getPostings"] = downgrade_page
        result = await asyncio.to_thread(run_command, cluster, f"{EXPORT} --rpc={proxy.address}", check=False)
    assert result.returncode == 1 and "use an upgraded node" in result.stderr, result.stderr
    assert run_command(cluster, EXPORT).stderr == ""
    assert read_references(cluster) == ["CLOSING"]
