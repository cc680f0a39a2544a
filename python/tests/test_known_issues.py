"""Open bugs of the commands and of access control."""

import asyncio
import base64
import contextlib
import json
import os
import struct
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from blake3 import blake3
from conftest import PROGRAM, Cluster, run_cluster
from known_issues import KnownIssueError, known_issue
from nacl.signing import SigningKey as Ed25519Key
from test_faults import BOB_EUR, BOB_USD, INITIAL_BALANCE, TEST_TIMEOUT_SECONDS, Proxy
from test_successors import run_proxy
from websockets.asyncio.server import ServerConnection, serve

from mesa_client import Client, ClientOptions, SigningKey, Wallet, instructions, is_applied
from mesa_client.keys import build_signed_message

BOB, CAROL = 2, 3
HEIGHT_DOMAIN = 9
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


@known_issue
def test_known_issue_export_omits_a_former_customers_last_payment(cluster: Cluster) -> None:
    export = "export postings --guardian carol --cursor-file postings.cursor --out postings.jsonl"
    run_command(cluster, "wallet set-guardians carol --key bob")
    run_command(cluster, "transfer --key bob --to alice --amount 10 --reference FIRST")
    run_command(cluster, export)
    run_command(cluster, "transfer --key bob --to alice --amount 900000 --reference CLOSING")
    run_command(cluster, "wallet remove-guardians --key bob")
    result = run_command(cluster, export, check=False)
    postings = (cluster.directory.parent / "postings.jsonl").read_text()
    assert "FIRST" in postings
    if result.returncode == 0 and "CLOSING" not in postings:
        raise KnownIssueError("the export has succeeded without a debit that was made under the guardian")


def settle_row(cluster: Cluster) -> str:
    """Returns the id of a settlement that pays `rows.csv`, and keeps Alice's nonce and balance."""
    legs = "--leg carol,alice,50,EUR --leg alice,bob,50,EUR"
    run_command(cluster, f"settle create deal.json {legs} --sender carol --reference INV-1")
    for name in "alice", "carol":
        run_command(cluster, f"settle sign deal.json --key {name} --yes")
    (cluster.directory.parent / "rows.csv").write_text(f"wallet,amount,asset,reference\n{BOB},50,EUR,INV-1\n")
    settlement_id: str = json.loads(run_command(cluster, "settle submit deal.json --output json").stdout)[
        "id"
    ]
    assert settlement_id in run_command(cluster, "payout rows.csv --key alice", check=False).stderr
    return settlement_id


def omit_record(proxy: Proxy, transaction_id: str) -> None:
    def alter_message(method: str, message: Any) -> None:
        if method == "getHistory" and "result" in message:
            page = message["result"]["value"]
            page["items"] = [record for record in page["items"] if record["receipt"]["id"] != transaction_id]

    proxy.alter_message = alter_message


@contextlib.asynccontextmanager
async def run_unsigned_release(cluster: Cluster, index: int) -> AsyncIterator[str]:
    """Yields the URL of validator `index` as in release 0.4.0, which signs each height and no response."""
    seed = json.loads((cluster.directory / f"validator-{index}/key.json").read_text())["seed"]

    async def relay_messages(client: ServerConnection) -> None:
        nonces: dict[int, bytes] = {}

        def replace_nonce(request: Any) -> None:
            request.pop("challenge", None)
            if request["method"] == "getSignedHeight":
                nonces[request["id"]] = bytes.fromhex(request["params"]["nonce"])
                request["params"]["nonce"] = "00" * 32

        def sign_height(method: str, message: Any) -> None:
            if method == "getSignedHeight" and "result" in message:
                context, value = message["result"]["context"], message["result"]["value"]
                position = struct.pack("<?Q", context["commitment"] == "finalized", context["height"])
                content = nonces[message["id"]] + position + bytes.fromhex(value["blockId"])
                digest = blake3(content, key=bytes.fromhex(cluster.chain_id)).digest()
                signed = Ed25519Key(bytes.fromhex(seed)).sign(build_signed_message(HEIGHT_DOMAIN, digest))
                value["signature"] = signed.signature.hex()

        proxy = Proxy(cluster.addresses[index], alter_request=replace_nonce, alter_message=sign_height)
        await proxy.relay_messages(client)

    async with serve(relay_messages, "127.0.0.1", 0) as server:
        yield f"http://127.0.0.1:{next(iter(server.sockets)).getsockname()[1]}"


@known_issue
async def test_known_issue_relay_poses_as_a_validator_of_release_0_4_0(tmp_path: Path) -> None:
    """Validator 0's operator has two listed addresses. The second relays to the correct validator 1."""
    with run_cluster(tmp_path / "mesa-data", 4, "slot_duration_ms=20") as cluster:
        settlement_id = settle_row(cluster)
        async with (
            run_unsigned_release(cluster, 0) as faulty_validator,
            run_unsigned_release(cluster, 1) as correct_validator,
            run_proxy(faulty_validator) as first,
            run_proxy(correct_validator) as relay,
        ):
            for proxy in first, relay:
                omit_record(proxy, settlement_id)
            command = f"payout rows.csv --key alice --state-dir other --rpc {first.address},{relay.address}"
            result = await asyncio.to_thread(run_command, cluster, command, check=False)
        if await read_bobs_credit(cluster) == 2 * 5000:
            raise KnownIssueError("one validator of four has made the payout pay INV-1 again")
        assert "listed validators confirm" in result.stderr


@known_issue
async def test_known_issue_trusted_node_omits_a_payment(cluster: Cluster) -> None:
    settlement_id = settle_row(cluster)
    async with run_proxy(cluster.addresses[0]) as proxy:
        omit_record(proxy, settlement_id)
        command = f"payout rows.csv --key alice --state-dir other --trust-node --rpc {proxy.address}"
        result = await asyncio.to_thread(run_command, cluster, command, check=False)
    if await read_bobs_credit(cluster) == 2 * 5000:
        raise KnownIssueError("the trusted node has made the payout pay INV-1 again")
    assert result.returncode, result.stdout


@known_issue
async def test_known_issue_lying_first_node_makes_a_transfer_refuse(cluster: Cluster) -> None:
    def replace_bobs_account(wallet: Any) -> None:
        for account in wallet["accounts"]:
            if account["id"] == BOB_EUR:
                account["id"] = BOB_EUR + 3

    async with run_proxy(cluster.addresses[0]) as faulty, run_proxy(cluster.addresses[0]) as correct:
        faulty.alterations["getWallet"] = replace_bobs_account
        # A hedged request can avoid the faulty node, so one success shows nothing.
        for amount in range(1, 21):
            command = f"transfer --key alice --to bob --asset EUR --amount {amount}"
            command += f" --rpc {faulty.address},{correct.address}"
            result = await asyncio.to_thread(run_command, cluster, command, check=False)
            if result.returncode:
                assert f"account {BOB_EUR + 3}" in result.stderr
                raise KnownIssueError(f"the transfer has failed beside a correct node: {result.stderr}")
    assert await read_bobs_credit(cluster) == 100 * sum(range(1, 21))


@known_issue
def test_known_issue_error_prints_a_secret_in_the_path_of_a_url(cluster: Cluster) -> None:
    """The port is reserved for the cluster, and nothing listens on it."""
    port = int(cluster.addresses[0].rsplit(":", 1)[1]) + 20
    result = run_command(cluster, f"status --rpc http://127.0.0.1:{port}/s3cret", check=False)
    assert result.returncode and f"127.0.0.1:{port}" in result.stderr
    if "s3cret" in result.stderr:
        raise KnownIssueError("the error has the URL's path")
