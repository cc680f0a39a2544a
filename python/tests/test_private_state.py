"""What the commitments of a private node's state reveal to a reader that guesses a table."""

import base64
import struct
from pathlib import Path

from blake3 import blake3
from conftest import Cluster, run_cluster
from known_issues import KnownIssueError, known_issue
from test_faults import BOB_USD
from test_known_issues import BOB, PRIVATE_TUNING, post_request, run_command
from test_known_storage_issues import wait_until
from test_validator_sets import schedule_change

from mesa_client import Client, ClientOptions, SigningKey, Wallet, instructions, is_applied
from mesa_client.models import Response, StateProof

TREE_DEPTH = 16
DEPOSIT_AMOUNT = 731
OPTIONS = ClientOptions(trusts_node=True, retry_timeout=120)


def compute_single_leaf_root(preimage: bytes) -> bytes:
    node = blake3(preimage).digest()
    for _ in range(TREE_DEPTH):
        node = blake3(node + bytes(96)).digest()
    return node


async def deposit_funds(cluster: Cluster) -> dict[bytes, int]:
    """Makes the only deposit. Returns each guess of its amount by the roots of the seats and markets."""
    async with await Client.connect(cluster.addresses, OPTIONS) as client:
        bob = await Wallet.open(client, cluster.read_key("bob"))
        assert is_applied(await bob.execute_instruction(instructions.deposit(0, BOB_USD, DEPOSIT_AMOUNT)))
        [market] = (await client.get_markets()).value
    record = struct.pack("<IIQQ8x", market.base_asset, market.quote_asset, market.tick_size, market.lot_size)
    amounts: dict[bytes, int] = {}
    for amount in range(1000):
        seats_root = compute_single_leaf_root(struct.pack("<I4x5Q16x", BOB, 0, 0, amount, 0, 0))
        markets_root = compute_single_leaf_root(record + struct.pack("<I32s36x", 1, seats_root))
        amounts |= {seats_root: amount, markets_root: amount}
    return amounts


async def test_state_proof_hides_the_only_deposit_and_validators_confirm_it(tmp_path: Path) -> None:
    with run_cluster(tmp_path / "mesa-data", 4, tuning=PRIVATE_TUNING) as cluster:
        amounts = await deposit_funds(cluster)
        # Without --trust-node, a second validator confirms the catalog, the key and the nonce.
        run_command(cluster, "transfer --key bob --to carol --amount 1")
        validator_key = SigningKey.read_file(cluster.directory / "validator-0/key.json")
        for key, expected in [(validator_key, [DEPOSIT_AMOUNT] * 2), (SigningKey.generate(), [])]:
            async with await Client.connect(cluster.addresses, OPTIONS) as client:
                client.add_access_key(key)
                response = await client.call_method("getStateProof", {"account": 0}, Response[StateProof])
            proof_bytes = response.value.state + (response.value.catalog or b"")
            assert [amount for root, amount in amounts.items() if root in proof_bytes] == expected


@known_issue
async def test_known_issue_set_proof_reveals_the_only_deposit(tmp_path: Path) -> None:
    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=4", tuning=PRIVATE_TUNING) as cluster:
        amounts = await deposit_funds(cluster)
        await schedule_change(cluster, "change", "--delay 1h --min-fee 2")

        def read_set_proofs() -> list[str]:
            return list(post_request(cluster.addresses[0], "getSetProofs", firstNumber=1)["result"]["value"])

        wait_until("the set has a proof", read_set_proofs)
        proof_bytes = base64.b64decode(read_set_proofs()[0])
    if found_amounts := [amount for root, amount in amounts.items() if root in proof_bytes]:
        assert found_amounts == [DEPOSIT_AMOUNT]
        raise KnownIssueError("a reader without a token has found the amount of the deposit")
