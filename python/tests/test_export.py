"""`mesa export postings --guardian` after a customer has removed that guardian."""

import json
import subprocess
from pathlib import Path

import pytest
from conftest import PROGRAM, Cluster, run_cluster
from known_issues import KnownIssueError, known_issue
from test_known_issues import BOB, CAROL, PRIVATE_TUNING, run_command
from test_known_storage_issues import wait_until

EXPORT = "export postings --guardian carol --cursor-file postings.cursor --out postings.jsonl"


def read_references(cluster: Cluster) -> list[str]:
    path = cluster.directory.parent / "postings.jsonl"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [row["reference"] for row in map(json.loads, lines) if row["type"] == "debit"]


@pytest.mark.parametrize("tuning", [[], PRIVATE_TUNING], ids=["local", "private"])
def test_export_fails_once_for_a_former_customer(tmp_path: Path, tuning: list[str]) -> None:
    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=4", tuning=tuning) as cluster:
        for name in ("alice", "bob"):
            run_command(cluster, f"wallet set-guardians carol --key {name}")
        run_command(cluster, "transfer --key bob --to alice --amount 10 --reference FIRST")
        run_command(cluster, EXPORT)
        # The cursor file must remember the customer across a run without its rows.
        run_command(cluster, EXPORT)
        run_command(cluster, "transfer --key bob --to alice --amount 900000 --reference CLOSING")
        run_command(cluster, "wallet remove-guardians --key bob")
        run_command(cluster, "transfer --key alice --to bob --amount 1 --reference OTHER")
        result = run_command(cluster, EXPORT, check=False)
        assert result.returncode == 1 and result.stderr.count("has removed guardian") == 1, result.stderr
        assert f"wallet {BOB} has removed guardian {CAROL}" in result.stderr
        assert "CLOSING" in run_command(cluster, f"statement {BOB} --access-key bob").stdout
        run_command(cluster, EXPORT)
        assert read_references(cluster) == ["FIRST", "OTHER"]


def test_following_export_fails_for_a_former_customer(cluster: Cluster) -> None:
    run_command(cluster, "wallet set-guardians carol --key bob")
    run_command(cluster, "transfer --key bob --to alice --amount 10 --reference FIRST")
    command = [PROGRAM, *EXPORT.split(), "--follow", f"--rpc={cluster.addresses[0]}"]
    with subprocess.Popen(
        command, cwd=cluster.directory.parent, stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            wait_until("the payment is exported", lambda: read_references(cluster) == ["FIRST"])
            run_command(cluster, "wallet remove-guardians --key bob")
            assert f"wallet {BOB} has removed guardian" in process.communicate(timeout=300)[1]
        finally:
            process.kill()
    assert process.returncode == 1
    run_command(cluster, EXPORT)


@known_issue
def test_known_issue_export_omits_a_former_customer_without_a_row(cluster: Cluster) -> None:
    run_command(cluster, EXPORT)
    run_command(cluster, "wallet set-guardians carol --key bob")
    run_command(cluster, "transfer --key bob --to alice --amount 900000 --reference CLOSING")
    run_command(cluster, "wallet remove-guardians --key bob")
    if run_command(cluster, EXPORT, check=False).returncode == 0 and not read_references(cluster):
        raise KnownIssueError("the export has succeeded without a debit that was made under the guardian")
