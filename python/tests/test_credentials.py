"""An error has no secret of a node's URL."""

import traceback

import pytest
from conftest import Cluster
from test_known_issues import run_command

from mesa_client import Client, ClientOptions
from mesa_client.errors import MesaError


@pytest.mark.parametrize("scheme", ["http", "https", "ftp"])
async def test_an_error_omits_the_password_and_the_query(cluster: Cluster, scheme: str) -> None:
    host = cluster.addresses[0].rpartition("://")[2]
    address = f"{scheme}://bank:dummy-1@{host}/?key=dummy-2"
    with pytest.raises(MesaError) as caught:
        await Client.connect([address], ClientOptions(chain_id="ab" * 32, retry_timeout=0.1))
    text = "".join(traceback.format_exception(caught.value))
    assert f"{scheme}://{host}/" in text
    assert "dummy" not in text


def test_help_of_audit_hides_the_rpc_password(cluster: Cluster) -> None:
    """`run_command` sets the variable, whose value would follow its name."""
    assert "[env: MESA_RPC]" in run_command(cluster, "audit --help").stdout
