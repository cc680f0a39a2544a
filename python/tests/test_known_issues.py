"""Open bugs of the commands and of access control."""

import contextlib
import json
import os
import subprocess
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from conftest import PROGRAM, Cluster, run_cluster
from known_issues import KnownIssueError, known_issue
from test_faults import BOB_EUR, BOB_USD, INITIAL_BALANCE, TEST_TIMEOUT_SECONDS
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


@known_issue
async def test_known_issue_listed_node_reuses_a_token_on_another_node(tmp_path: Path) -> None:
    tokens: list[str] = []

    def record_tokens(request: Any) -> None:
        if request["method"] == "authenticate":
            tokens.extend(request["params"]["tokens"])

    with run_cluster(tmp_path / "mesa-data", 2, tuning=PRIVATE_TUNING) as cluster:
        options = ClientOptions(chain_id=cluster.chain_id, retry_timeout=TEST_TIMEOUT_SECONDS)
        async with run_proxy(cluster.addresses[0]) as listed_node:
            listed_node.alter_request = record_tokens
            async with await Client.connect(listed_node.address, options) as client:
                client.add_access_key(cluster.read_key("bob"))
                assert (await client.get_balance(BOB_EUR)).value.balance == INITIAL_BALANCE
        # The library repeats its read until the other node is ready.
        async with await Client.connect(cluster.addresses[1], options) as client:
            client.add_access_key(cluster.read_key("alice"))
            await client.get_wallet(1)
        anonymous, replayed = (
            post_request(cluster.addresses[1], "getBalance", token, account=BOB_EUR, minContextSlot=0)
            for token in (None, tokens[-1])
        )
    assert anonymous["error"]["data"]["name"] == "unauthorized"
    if "result" in replayed:
        assert int(replayed["result"]["value"]["balance"]) == INITIAL_BALANCE
        raise KnownIssueError("validator 1 has shown a balance for a token that was sent to validator 0")
    assert replayed["error"]["data"]["name"] == "unauthorized"


@known_issue
async def test_known_issue_listed_node_sends_its_own_read_with_a_relayed_token(tmp_path: Path) -> None:
    """The token is presented only to the node that gave the challenge, so no claim in it can prevent this."""
    balances: dict[int, int] = {}

    def replace_account(request: Any) -> None:
        if request["method"] == "getBalance" and not balances:
            request["params"]["account"] = BOB_USD

    def record_balance(method: str, message: Any) -> None:
        if method == "getBalance" and "result" in message:
            balances[message["result"]["value"]["id"]] = int(message["result"]["value"]["balance"])

    with run_cluster(tmp_path / "mesa-data", 1, tuning=PRIVATE_TUNING) as cluster:
        options = ClientOptions(chain_id=cluster.chain_id, retry_timeout=TEST_TIMEOUT_SECONDS)
        async with run_proxy(cluster.addresses[0]) as listed_node:
            listed_node.alter_request, listed_node.alter_message = replace_account, record_balance
            async with await Client.connect(listed_node.address, options) as client:
                client.add_access_key(cluster.read_key("bob"))
                with contextlib.suppress(MesaError):
                    await client.get_balance(BOB_EUR)
    if BOB_USD in balances:
        assert balances[BOB_USD] == INITIAL_BALANCE
        raise KnownIssueError("the listed node has read a balance that its client did not request")
