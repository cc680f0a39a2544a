"""The manual's commands on private nodes, each with only the keys of its actor."""

import asyncio
import json
import os
import re
import shlex
import subprocess
from pathlib import Path
from typing import Any

import pytest
from conftest import PROGRAM, REPOSITORY, Cluster, reserve_ports, run_cluster
from test_successors import run_node, run_proxy, write_successor

from mesa_client.addresses import encode_address

DEMO_NAMES = ("operator", "alice", "bob", "carol")
KEY_OPTIONS = ("--key", "--new-key", "--sponsor", "--cosigner", "--access-key")
OWNER_COMMAND = re.compile(r"(balance|history|statement|hold list|order (list|events)|wallet show) ")


class Shell:
    """Runs commands in a directory without `mesa-data`, where a demo name loads no key file."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster, self.directory = cluster, directory
        directory.mkdir()

    def get_key_path(self, name: str) -> str:
        return str(self.cluster.directory / f"wallets/{name}.json") if name in DEMO_NAMES else name

    def get_address(self, name: str) -> str:
        """Returns the address of a demo name or of a key file, and any other `name` unchanged."""
        path = self.directory / self.get_key_path(name)
        wallet = (
            json.loads(path.read_text()).get("wallet") if path.suffix == ".json" and path.exists() else None
        )
        return name if wallet is None else encode_address(self.cluster.chain_id, wallet)

    def run_command(self, command: str) -> subprocess.CompletedProcess[str]:
        words, arguments = shlex.split(command, comments=True), []
        for previous, word in zip(["", *words], words, strict=False):
            if previous in KEY_OPTIONS or OWNER_COMMAND.match(command):
                arguments.append(self.get_key_path(word))
            else:
                arguments.append(",".join(map(self.get_address, word.split(","))))
        settings = {
            "MESA_RPC": self.cluster.addresses[0],
            "MESA_TRUST_NODE": "true",
            "MESA_STATE_DIR": "state",
        }
        settings["MESA_ALLOW_WALLET_IDS"] = "true"
        return subprocess.run(
            [PROGRAM, *arguments],
            cwd=self.directory,
            env=os.environ | settings,
            capture_output=True,
            text=True,
        )

    def assert_success(self, command: str) -> None:
        result = self.run_command(command)
        assert result.returncode == 0, f"{command}: {result.stderr}"


@pytest.mark.parametrize("page", ["payments", "banks", "batches", "wallets", "trading"])
def test_each_command_of_the_manual_needs_only_its_actors_key(tmp_path: Path, page: str) -> None:
    commands = re.findall(r"^mesa (.*)$", (REPOSITORY / f"docs/{page}.md").read_text(), re.MULTILINE)
    assert commands
    tuning = ["rpc.access=private", "rpc.token_lifetime_seconds=10"]
    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=4", tuning=tuning) as cluster:
        shell = Shell(cluster, tmp_path / "shell")
        for command in commands:
            # Only a participant gets proofs, and only a party sees a transaction.
            suffix = " --access-key alice" if command.startswith("transaction") else ""
            shell.assert_success(command.split(" #")[0].replace(" --verify", "") + suffix)


def accept_participant(method: str, message: Any) -> None:
    """Turns a refusal into a participant's answer for an unknown transaction."""
    if "error" in message and message["error"]["data"]["name"] == "forbidden":
        message["error"] |= {"code": 3000, "data": {"name": "not_found"}}


def remove_restriction_field(method: str, message: Any) -> None:
    """Turns a page into that of release 0.4.0."""
    if method == "findTransactions" and "result" in message:
        del message["result"]["value"]["isRestricted"]


async def test_search_reports_no_absence_for_a_chain_that_knew_another_key(tmp_path: Path) -> None:
    with (
        run_cluster(
            tmp_path / "mesa-data", 1, "slot_duration_ms=4", tuning=["rpc.access=private"]
        ) as cluster,
        reserve_ports() as archive_port,
    ):
        shell, archive = Shell(cluster, tmp_path / "shell"), f"127.0.0.1:{archive_port}"
        shell.assert_success("transfer --key alice --to bob --amount 1 --reference INV-1")
        write_successor(cluster, archive_port)
        archive_config = cluster.directory / "next/predecessor/archive.toml"
        archive_config.write_text(archive_config.read_text().replace("'public'", "'private'"))
        async with (
            asyncio.timeout(300),
            run_node("validator", cluster.directory / "next/validator-0/config.toml", cluster.addresses[0]),
            run_node("archive", archive_config, archive),
        ):
            shell.assert_success("keygen new.json")
            shell.assert_success(f"wallet rotate-key --key alice --new-key new.json --old-archive {archive}")
            search = f"transaction --old-archive {archive} --reference"
            assert "was not searched" in shell.run_command(f"{search} INV-1 --access-key new.json").stderr
            assert "no confirmed transaction" in shell.run_command(f"{search} INV-2 --access-key bob").stderr
            shell.assert_success(f"{search} INV-1 --access-key alice")
            # The validator is a participant only on the successor.
            validator_search = f"{search} INV-1 --access-key {cluster.directory}/validator-0/key.json"
            assert "was not searched" in shell.run_command(validator_search).stderr
            cursor_search = f"{validator_search} --cursor {cluster.chain_id}/"
            assert "was not searched" in shell.run_command(cursor_search).stderr
            has_searched = False

            def reset_after_search(request: Any) -> None:
                nonlocal has_searched
                if has_searched:
                    raise ConnectionResetError
                has_searched = request["method"] == "findTransactions"

            # Only the first archive restricts the search, and the second answers all later requests.
            async with run_proxy(f"http://{archive}") as first, run_proxy(f"http://{archive}") as second:
                first.alter_request, second.alter_message = reset_after_search, accept_participant
                command = validator_search.replace(archive, f"{first.address},{second.address}")
                assert "was not searched" in (await asyncio.to_thread(shell.run_command, command)).stderr
                second.alter_message = remove_restriction_field
                result = await asyncio.to_thread(
                    shell.run_command, validator_search.replace(archive, second.address)
                )
                assert "no confirmed transaction that this node shows has" in result.stderr
            shell.assert_success("transfer --key bob --to carol --amount 1 --reference INV-1")
            result = shell.run_command(validator_search)
            assert result.returncode == 0 and "the list may be incomplete" in result.stderr
