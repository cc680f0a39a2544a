"""A client follows validator changes that `mesa admin` makes on a real cluster."""

import asyncio
import os
import subprocess
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import REPOSITORY, Cluster, run_cluster
from test_cluster import require_applied

from mesa_client import Client, ClientOptions, InvalidProofError, SigningKey, Wallet, instructions
from mesa_client.models import Response, SlotsTopic
from mesa_client.proofs import Committee

PROGRAM = os.path.abspath(os.environ.get("MESA_BINARY", REPOSITORY / "target/debug/mesa"))


async def schedule_change(cluster: Cluster, name: str, proposal: str) -> None:
    for arguments in [
        f"propose-change {name} {proposal}",
        f"approve-change {name} {name}-0 --validator-key validator-0/key.json",
        f"submit-approvals {name}-0 --key wallets/carol.json --state-dir state",
    ]:
        command = [PROGRAM, "admin", *arguments.split(), "--rpc", cluster.addresses[0]]
        await asyncio.to_thread(subprocess.run, command, cwd=cluster.directory, check=True)


async def apply_change(cluster: Cluster, client: Client, name: str, proposal: str) -> str:
    await schedule_change(cluster, name, f"--delay 1ms {proposal}")
    latest = await client.refresh_sets()
    async with await client.subscribe(SlotsTopic()) as subscription:
        async for notification in subscription:
            if notification.context.slot > latest.start_slot:
                break
    return latest.hash.hex()


@pytest.mark.parametrize("scheme", ["ed25519", "bls"])
async def test_proofs_and_fees_follow_validator_changes(tmp_path: Path, scheme: str) -> None:
    settings = [f"scheme={scheme}", "slot_duration_ms=1", "epoch_length_windows=8"]
    with run_cluster(tmp_path / "mesa-data", 1, *settings) as cluster:
        async with await cluster.connect() as client, await cluster.connect() as idle_client:
            alice = await Wallet.open(client, cluster.read_key("alice"))
            await apply_change(cluster, client, "first", "--min-fee 7")
            record = require_applied(await alice.execute_instruction(instructions.noop()))
            set_hash = await apply_change(cluster, client, "second", "--stake 0=5")
            assert (await idle_client.get_verified_balance(3)).value.balance == 100_000_000 - 7
            assert (await idle_client.get_verified_receipt(record.receipt.id)).value == record.receipt
            proofs = (
                await client.call_method("getSetProofs", {"firstNumber": 1}, Response[list[bytes]])
            ).value

        async with await Client.connect(cluster.addresses, ClientOptions(trusted_set=set_hash)) as client:
            await client.get_verified_balance(3)
            with pytest.raises(InvalidProofError, match="set 1 is neither the trusted set"):
                await client.get_verified_receipt(record.receipt.id)

        # A node whose sets do not reach the trusted one may serve a fork of retired validators.
        with pytest.raises(InvalidProofError, match="no proven validator set has the trusted hash"):
            await Client.connect(cluster.addresses, ClientOptions(trusted_set="1" * 64))

        await schedule_change(cluster, "third", "--delay 1h --min-fee 9")
        async with await Client.connect(
            cluster.addresses, ClientOptions(transaction_lifetime=7200)
        ) as client:
            await client.refresh_sets()
            alice = await Wallet.open(client, cluster.read_key("alice"))
            trade_key = SigningKey(bytes(range(32)), alice.id)
            require_applied(await alice.execute_instruction(instructions.set_trade_key(trade_key.public_key)))
            trader = await Wallet.open(client, trade_key)
            require_applied(await trader.execute_instruction(instructions.noop()))

    proof = proofs[0]
    altered = [
        proof[:index] + bytes([proof[index] ^ 1]) + proof[index + 1 :] for index in range(0, len(proof), 7)
    ]
    for invalid_proof in [proofs[1], proof[:-1], proof + b"\0", *altered]:
        with pytest.raises(InvalidProofError):
            Committee(client.genesis.genesis).add_set_proofs(1, [invalid_proof])


async def test_draft_pays_the_current_fee_before_a_reduction(tmp_path: Path) -> None:
    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=4", "min_fee=5") as cluster:
        await schedule_change(cluster, "reduction", "--delay 30m --min-fee 2")
        async with await cluster.connect() as client:
            assert (await client.refresh_sets()).min_fee == 2
            alice = await Wallet.open(client, cluster.read_key("alice"))
            assert (await alice.prepare_draft(instructions.noop())).body.fee == 5


async def test_abandoned_set_is_dropped_unless_it_has_signed(client: Client) -> None:
    committee = client.verifier.committee
    abandoned = replace(committee.sets[0], number=1, start_slot=1, min_fee=9, hash=bytes(32))
    committee.sets.append(abandoned)
    assert await client.read_min_fee() == 1
    await client.get_verified_balance(3)
    committee.sets.append(abandoned)
    committee.settled_number = 1
    with pytest.raises(InvalidProofError):
        await client.get_verified_balance(3)
