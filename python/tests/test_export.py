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
from known_issues import KnownIssueError, known_issue
from test_known_issues import BOB, CAROL, PRIVATE_TUNING, run_command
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


def downgrade_cursor_file(cluster: Cluster) -> None:
    """Leaves the fields that release 0.4.0 writes."""
    path = cluster.directory.parent / "postings.cursor"
    content = json.loads(path.read_text())
    names = ("version", "cursor", "filter", "output_inode", "output_bytes")
    path.write_text(json.dumps({name: content[name] for name in names}))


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
        assert json.loads((tmp_path / "postings.cursor").read_text())["customers"] == []


def test_following_export_continues_after_a_removal(cluster: Cluster) -> None:
    cursor_path = cluster.directory.parent / "postings.cursor"
    command = [PROGRAM, *EXPORT.split(), "--follow", f"--rpc={cluster.addresses[0]}"]
    with subprocess.Popen(
        command, cwd=cluster.directory.parent, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            run_command(cluster, "wallet set-guardians carol --key bob")
            wait_until("bob is a customer", lambda: json.loads(cursor_path.read_text())["customers"])
            pay_as_customer(cluster, "bob", "FIRST")
            wait_until("the check has run", lambda: not json.loads(cursor_path.read_text())["customers"])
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

    def restart_from_later_snapshot(self, keeps_record: bool) -> None:
        """Without the record of removals, the node starts as it does after a state sync."""
        self.kill_after_later_snapshot()
        if not keeps_record:
            (self.node.directory / "data/history/guardian-removals").unlink()
        self.network.start_node(self.node, *SNAPSHOT_SETTINGS)
        self.node.wait_for_blocks(1)


@pytest.fixture
def restartable(network: Network) -> Iterator[RestartableCluster]:
    [node] = network.create_validators(1)
    network.start_node(node, *SNAPSHOT_SETTINGS)
    node.wait_for_blocks(1)
    yield RestartableCluster(network, node, Cluster(network.directory / "mesa-data", "", [node.address], []))


def test_export_has_a_former_customer_after_a_restart(restartable: RestartableCluster) -> None:
    pay_as_customer(restartable.cluster, "bob", "CLOSING")
    restartable.restart_from_later_snapshot(keeps_record=True)
    assert run_command(restartable.cluster, EXPORT).stderr == ""
    assert read_references(restartable.cluster) == ["CLOSING"]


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
            assert "has not recorded" not in run_command(cluster, EXPORT).stderr
    assert read_references(cluster) == ["CLOSING"]


def test_node_logs_a_damaged_record(restartable: RestartableCluster) -> None:
    node, message = restartable.node, "cannot read the removals of guardians"
    restartable.kill_after_later_snapshot()
    assert message not in node.read_log()
    (node.directory / "data/history/guardian-removals").write_bytes(b"damaged")
    restartable.network.start_node(node, *SNAPSHOT_SETTINGS)
    node.wait_for_blocks(1)
    assert message in node.read_log()


async def test_export_reports_a_removal_above_the_cursor_of_its_check(
    restartable: RestartableCluster,
) -> None:
    cluster = restartable.cluster
    run_command(cluster, "wallet set-guardians carol --key bob")
    restartable.node.wait_for_blocks(10)

    def remove_before_check(request: Any) -> None:
        if request["method"] == "getWallet" and str(request["params"]["wallet"]) == str(BOB):
            proxy.alter_request = lambda _: None
            pay_as_customer(cluster, "bob", "CLOSING")
            restartable.node.wait_for_blocks(10)

    async with run_proxy(f"http://{cluster.addresses[0]}") as proxy:
        proxy.alter_request = remove_before_check
        await asyncio.to_thread(run_command, cluster, f"{EXPORT} --rpc={proxy.address}")
        assert proxy.alter_request is not remove_before_check
    restartable.restart_from_later_snapshot(keeps_record=False)
    result = run_command(cluster, EXPORT, check=False)
    assert result.returncode == 1 and f"wallet {BOB} has removed guardian" in result.stderr, result.stderr
    assert run_command(cluster, EXPORT).stderr == ""


@pytest.mark.parametrize("has_customers", [True, False], ids=["current", "0.4.0"])
def test_export_fails_once_for_a_removal_that_the_node_lacks(
    restartable: RestartableCluster, has_customers: bool
) -> None:
    cluster = restartable.cluster
    for name in ("alice", "bob"):
        run_command(cluster, f"wallet set-guardians carol --key {name}")
    run_command(cluster, EXPORT)
    if not has_customers:
        downgrade_cursor_file(cluster)
    pay_as_customer(cluster, "bob", "CLOSING")
    restartable.restart_from_later_snapshot(keeps_record=False)
    pay_as_customer(cluster, "alice", "RECORDED")
    result = run_command(cluster, EXPORT, check=False)
    assert result.returncode == 1 and result.stderr.count("has removed guardian") == 1, result.stderr
    assert f"wallet {BOB} has removed guardian {CAROL}" in result.stderr
    assert "CLOSING" in run_command(cluster, f"statement {BOB}").stdout
    assert run_command(cluster, EXPORT).stderr == ""
    assert read_references(cluster) == ["RECORDED"]


def test_export_fails_once_for_an_unrecorded_customer_without_a_row(restartable: RestartableCluster) -> None:
    cluster = restartable.cluster
    pay_as_customer(cluster, "bob", "CLOSING")
    run_command(cluster, "wallet set-guardians bob --key alice")
    run_command(cluster, "wallet remove-guardians --key alice")
    restartable.restart_from_later_snapshot(keeps_record=False)
    result = run_command(cluster, EXPORT, check=False)
    assert result.returncode == 1 and result.stderr.count("has removed guardian") == 1, result.stderr
    assert f"wallet {BOB} has removed guardian {CAROL}" in result.stderr
    assert "CLOSING" in run_command(cluster, f"statement {BOB}").stdout
    assert run_command(cluster, EXPORT).stderr == ""


async def test_export_fails_once_after_a_failover_within_a_range(cluster: Cluster) -> None:
    run_command(cluster, "wallet set-guardians carol --key bob")
    run_command(cluster, EXPORT)
    run_command(cluster, "transfer --key bob --to carol --amount 10 --reference FIRST")
    pay_as_customer(cluster, "bob", "CLOSING")
    height = json.loads(run_command(cluster, "export postings --out all.jsonl --output json").stdout)[
        "height"
    ]

    def limit_page(request: Any) -> None:
        if request["method"] == "getPostings":
            request["params"]["limit"] = 1

    def omit_former_customer(page: Any) -> None:
        """Only the page with the first payment is from a node that has recorded the removal."""
        if all(row["reference"] != "FIRST" for row in page["items"]):
            page.update(items=[], completeAfterHeight=height)

    async with run_proxy(cluster.addresses[0]) as proxy:
        proxy.alter_request, proxy.alterations["getPostings"] = limit_page, omit_former_customer
        result = await asyncio.to_thread(run_command, cluster, f"{EXPORT} --rpc={proxy.address}", check=False)
    assert read_references(cluster) == ["FIRST"]
    assert result.returncode == 1 and f"wallet {BOB} has removed guardian" in result.stderr, result.stderr
    assert run_command(cluster, EXPORT).stderr == ""


@pytest.mark.parametrize("is_interrupted", [True, False], ids=["failed_check", "above_cursor"])
async def test_export_fails_once_for_a_rejoin_before_its_check(
    restartable: RestartableCluster, is_interrupted: bool
) -> None:
    cluster = restartable.cluster
    run_command(cluster, "wallet set-guardians carol --key bob")
    run_command(cluster, EXPORT)
    pay_as_customer(cluster, "bob", "CLOSING")
    restartable.restart_from_later_snapshot(keeps_record=False)

    def rejoin_before_check(request: Any) -> None:
        if request["method"] == "getWallet" and str(request["params"]["wallet"]) == str(BOB):
            proxy.alter_request = lambda _: None
            # Alice is a new customer, and must not be reported.
            for name in ("alice", "bob"):
                run_command(cluster, f"wallet set-guardians carol --key {name} --commitment finalized")
            if is_interrupted:
                request["params"]["wallet"] = "invalid"

    async with run_proxy(f"http://{cluster.addresses[0]}") as proxy:
        proxy.alter_request = rejoin_before_check
        result = await asyncio.to_thread(run_command, cluster, f"{EXPORT} --rpc={proxy.address}", check=False)
    assert result.returncode == int(is_interrupted), result.stderr
    result = run_command(cluster, EXPORT, check=False)
    assert read_references(cluster) == []
    assert result.returncode == 1 and result.stderr.count("mesa statement") == 1, result.stderr
    assert f"wallet {BOB} has named guardian {CAROL} again" in result.stderr
    assert run_command(cluster, EXPORT).stderr == ""
    run_command(cluster, "wallet set-guardians carol --key bob --commitment finalized")
    assert run_command(cluster, EXPORT).stderr == ""
    assert "rejoin_window" not in json.loads((cluster.directory.parent / "postings.cursor").read_text())


def test_export_fails_once_for_a_removal_below_a_cursor_of_0_4_0(cluster: Cluster) -> None:
    pay_as_customer(cluster, "bob", "CLOSING")
    run_command(cluster, "wallet set-guardians carol --key alice")
    run_command(cluster, EXPORT)
    downgrade_cursor_file(cluster)
    pay_as_customer(cluster, "alice", "RECORDED")
    result = run_command(cluster, EXPORT, check=False)
    assert result.returncode == 1 and result.stderr.count("has removed guardian") == 1, result.stderr
    assert f"wallet {BOB} has removed guardian {CAROL}" in result.stderr
    assert run_command(cluster, EXPORT).stderr == ""


@known_issue
def test_known_issue_export_omits_an_unrecorded_customer_from_before_its_start(
    restartable: RestartableCluster,
) -> None:
    cluster = restartable.cluster
    run_command(cluster, "wallet set-guardians carol --key bob --commitment finalized")
    height = json.loads(run_command(cluster, "export postings --out all.jsonl --output json").stdout)[
        "height"
    ]
    run_command(cluster, "transfer --key bob --to carol --amount 10 --reference CLOSING")
    run_command(cluster, "wallet remove-guardians --key bob")
    restartable.restart_from_later_snapshot(keeps_record=False)
    result = run_command(cluster, f"{EXPORT} --after-height {height}", check=False)
    assert "has not recorded the removals" in result.stderr
    if result.returncode == 0 and not read_references(cluster):
        raise KnownIssueError("the export has succeeded without a debit that was made under the guardian")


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


@known_issue
def test_known_issue_export_rejects_its_uncommitted_rows_of_an_unrecorded_customer(
    restartable: RestartableCluster,
) -> None:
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
    # The second run is the control: a node with the removal replays the uncommitted rows.
    for _ in range(2):
        run_command(cluster, EXPORT)
        assert read_references(cluster) == ["CLOSING", "LATER"]
        # This is the state after a kill between the rows and their commit.
        cursor_path.write_bytes(committed_cursor)
    rows = output_path.read_bytes()
    restartable.restart_from_later_snapshot(keeps_record=False)
    results = [run_command(cluster, EXPORT, check=False) for _ in range(2)]
    if all("has bytes that are not this export's rows" in result.stderr for result in results):
        assert output_path.read_bytes() == rows
        # This is the manual's remedy.
        output_path.write_bytes(rows[: json.loads(committed_cursor)["output_bytes"]])
        assert f"wallet {BOB} has removed guardian" in run_command(cluster, EXPORT, check=False).stderr
        assert run_command(cluster, EXPORT).stderr == ""
        assert read_references(cluster) == ["LATER"]
        raise KnownIssueError("each run has rejected the export's own uncommitted rows")


@known_issue
async def test_known_issue_export_omits_a_customer_on_a_node_of_0_4_0(cluster: Cluster) -> None:
    run_command(cluster, EXPORT)
    run_command(cluster, "wallet set-guardians carol --key bob")
    run_command(cluster, "transfer --key bob --to carol --amount 10 --reference CLOSING")
    run_command(cluster, "wallet remove-guardians --key bob --commitment finalized")
    omitted_references: list[str] = []

    def downgrade_page(page: Any) -> None:
        """Release 0.4.0 selects no former customer, and sends neither field."""
        omitted_references.extend(row["reference"] for row in page["items"])
        page["items"] = []
        for name in ("newCustomers", "completeAfterHeight"):
            page.pop(name, None)

    async with run_proxy(cluster.addresses[0]) as proxy:
        proxy.alterations["getPostings"] = downgrade_page
        result = await asyncio.to_thread(run_command, cluster, f"{EXPORT} --rpc={proxy.address}", check=False)
    assert "upgrade the node" in result.stderr
    if result.returncode == 0 and not read_references(cluster):
        assert "CLOSING" in omitted_references
        raise KnownIssueError("the export has succeeded without a debit that was made under the guardian")
