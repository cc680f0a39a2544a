"""Tokens of a listed node, and the helpers of the tests of open bugs."""

import json
import os
import subprocess
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

import pytest
from conftest import PROGRAM, Cluster, run_cluster
from test_faults import BOB_EUR, INITIAL_BALANCE, TEST_TIMEOUT_SECONDS
from test_successors import run_proxy

from mesa_client import Client, ClientOptions, MesaError

BOB, CAROL = 2, 3
PRIVATE_TUNING = ["rpc.access=private"]


def run_command(cluster: Cluster, command: str, check: bool = True) -> subprocess.CompletedProcess[str]:
    """Runs `mesa` beside the cluster's directory, where the demo wallets have their names."""
    result = subprocess.run(
        [PROGRAM, *command.split()],
        cwd=cluster.directory.parent,
        env=os.environ | {"MESA_RPC": ",".join(cluster.addresses), "MESA_STATE_DIR": "state"},
        capture_output=True,
        text=True,
        timeout=2 * TEST_TIMEOUT_SECONDS,
    )
    assert not check or result.returncode == 0, f"{command}: {result.stderr}"
    return result


def post_request(address: str, method: str, token: str | None = None, **params: Any) -> Any:
    """Returns the whole JSON-RPC response."""
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    request = urllib.request.Request(f"http://{address.removeprefix('http://')}", body, headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return json.load(opener.open(request, timeout=TEST_TIMEOUT_SECONDS))
    except urllib.error.HTTPError as error:
        return json.load(error)


async def read_bobs_credit(cluster: Cluster) -> int:
    """Returns the increase of Bob's EUR balance on the validator that is furthest ahead."""
    balances = []
    for address in cluster.addresses:
        async with await Client.connect(address, ClientOptions(retry_timeout=TEST_TIMEOUT_SECONDS)) as client:
            balances.append((await client.get_balance(BOB_EUR, commitment="confirmed")).value.balance)
    return max(balances) - INITIAL_BALANCE


async def test_listed_node_can_neither_relay_nor_reuse_a_token(tmp_path: Path) -> None:
    """The listed node is `localhost`, and the other one `127.0.0.1`."""
    tokens: list[str] = []

    def record_tokens(request: Any) -> None:
        if request["method"] == "authenticate":
            tokens.extend(request["params"]["tokens"])

    tuning = [*PRIVATE_TUNING, 'rpc.host_names=["127.0.0.1"]']
    with run_cluster(tmp_path / "mesa-data", 1, tuning=tuning) as cluster:
        options = ClientOptions(chain_id=cluster.chain_id, retry_timeout=TEST_TIMEOUT_SECONDS)
        async with await Client.connect(cluster.addresses[0], options) as client:
            client.add_access_key(cluster.read_key("bob"))
            assert (await client.get_balance(BOB_EUR)).value.balance == INITIAL_BALANCE
        async with run_proxy(cluster.addresses[0]) as listed_node:
            listed_node.alter_request = record_tokens
            address = listed_node.address.replace("127.0.0.1", "localhost")
            async with await Client.connect(address, options) as client:
                client.add_access_key(cluster.read_key("bob"))
                with pytest.raises(MesaError, match="the token's host is localhost"):
                    await client.get_balance(BOB_EUR)
        replayed = post_request(cluster.addresses[0], "getBalance", tokens[-1], account=BOB_EUR)
    assert replayed["error"]["data"]["name"] == "forbidden"
