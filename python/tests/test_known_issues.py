"""Open bugs of the commands and of access control."""

import base64
import json
import os
import struct
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from blake3 import blake3
from conftest import PROGRAM, Cluster, run_cluster
from known_issues import KnownIssueError, known_issue
from test_faults import BOB_EUR, BOB_USD, INITIAL_BALANCE, TEST_TIMEOUT_SECONDS
from test_successors import run_proxy

from mesa_client import Client, ClientOptions, SigningKey, Wallet, instructions, is_applied

BOB, CAROL = 2, 3
SEAT_TREE_DEPTH = 16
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


def compute_seats_root(wallet: int, quote_amount: int) -> bytes:
    """Returns the Merkle root of a market whose only seat has `quote_amount` and no order."""
    node = blake3(struct.pack("<I4x5Q16x", wallet, 0, 0, quote_amount, 0, 0)).digest()
    for _ in range(SEAT_TREE_DEPTH):
        node = blake3(node + bytes(96)).digest()
    return node


@known_issue
async def test_known_issue_state_proof_reveals_the_only_deposit(tmp_path: Path) -> None:
    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=4", tuning=PRIVATE_TUNING) as cluster:
        address, options = cluster.addresses[0], ClientOptions(trusts_node=True, retry_timeout=120)
        async with await Client.connect(address, options) as client:
            bob = await Wallet.open(client, cluster.read_key("bob"))
            assert is_applied(await bob.execute_instruction(instructions.deposit(0, BOB_USD, 731)))
        token = SigningKey.generate().sign_token(cluster.chain_id, int(time.time()) + 600)
        refusal = post_request(address, "getOrders", token, market=0, wallet=BOB)
        assert refusal["error"]["data"]["name"] == "forbidden"
        proof = post_request(address, "getStateProof", token, account=0)["result"]["value"]
    catalog = base64.b64decode(proof["catalog"] or "")
    candidates = [(wallet, amount) for wallet in range(4) for amount in range(1000)]
    if seats := [seat for seat in candidates if compute_seats_root(*seat) in catalog]:
        assert seats == [(BOB, 731)]
        raise KnownIssueError("a key without a wallet has found the owner and the amount of the deposit")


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
