"""An error or a log has no secret of a node's URL."""

import traceback
from pathlib import Path

import pytest
from conftest import Cluster, reserve_ports, run_cluster
from test_known_issues import run_command
from test_known_storage_issues import Network, network, wait_until
from test_successors import stop_validator

from mesa_client import Client, ClientOptions
from mesa_client.errors import MesaError

__all__ = ["network"]


@pytest.mark.parametrize("scheme", ["http", "https", "ftp"])
async def test_an_error_shows_only_the_host(cluster: Cluster, scheme: str) -> None:
    host = cluster.addresses[0].rpartition("://")[2]
    for location, expected in [
        (f"bank:dummy-1@{host}/?key=dummy-2", f"{host}/..."),
        (f"{host}/dummy-1", f"{host}/..."),
        (f"127.0.0.1:dummy-1/dummy-2@{host}", "..."),
        (f"127.0.0.1:dummy-1?dummy-2@{host}", "..."),
        (f"{host}/dummy-1@{host}", "..."),
    ]:
        with pytest.raises(MesaError) as caught:
            options = ClientOptions(chain_id="ab" * 32, retry_timeout=0.1)
            await Client.connect([f"{scheme}://{location}"], options)
        text = "".join(traceback.format_exception(caught.value))
        assert f"{scheme}://{expected}" in text
        assert "dummy" not in text


def test_help_of_audit_hides_the_rpc_password(cluster: Cluster) -> None:
    """`run_command` sets the variable, whose value would follow its name."""
    assert "[env: MESA_RPC]" in run_command(cluster, "audit --help").stdout


@pytest.mark.parametrize("output", ["text", "json"])
def test_retirement_shows_only_the_host_of_an_archive(tmp_path: Path, output: str) -> None:
    with reserve_ports() as port:
        setting = f'archive_addresses=["ws://bank:dummy-1@127.0.0.1:{port}/dummy-2"]'
        with run_cluster(tmp_path / "old", 1, tuning=[setting]) as cluster:
            run_command(cluster, "transfer --key old/wallets/alice.json --to 1 --amount 1 --asset EUR")
            stop_validator(cluster)
            run_command(
                cluster, "recover successor --genesis old/genesis.json --output-dir next old/validator-0/data"
            )
            command = f"recover retire --output {output} --config old/validator-0/config.toml next"
            result = run_command(cluster, command)
    assert f"ws://127.0.0.1:{port}/..." in result.stdout
    assert "dummy" not in result.stdout + result.stderr


def test_logs_show_only_the_host_of_an_archive_and_of_a_validator(network: Network) -> None:
    (validator,), archive = network.create_validators(1), f"127.0.0.1:{network.base_port + 25}"
    gateway = network.create_node("gateway", "gateway", 20, 21)
    gateway.settings.append(f"validator_addresses = ['ws://bank:dummy-1@{validator.address}/?key=dummy-2']")
    network.environment["RUST_LOG"] = "debug"
    network.start_node(gateway)
    wait_until("the gateway logs a failure", lambda: f"ws://{validator.address}/..." in gateway.read_log())
    network.start_node(validator, f"archive_addresses = ['ws://bank:dummy-1@{archive}/dummy-2']")
    wait_until("the validator logs a failure", lambda: f"ws://{archive}/..." in validator.read_log())
    gateway.wait_for_blocks(1)
    assert "dummy" not in gateway.read_log() + validator.read_log()
