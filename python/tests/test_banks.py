"""Sponsors, guardians, freezing and references, against a real validator."""

import asyncio
import subprocess
import uuid
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import PROGRAM, Cluster
from test_cluster import ALICE_EUR, BOB_EUR, INITIAL_BALANCE, pay_bob, require_applied

from mesa_client import Client, Draft, SigningKey, TransactionBody, Wallet, instructions, models

ALICE_USD, CAROL, CAROL_USD = 3, 3, 9


async def test_sponsor_pays_for_a_hold_whose_capture_has_its_reference(
    cluster: Cluster, client: Client, alice: Wallet, bob: Wallet, tmp_path: Path
) -> None:
    carol_key, reference = cluster.read_key("carol"), str(uuid.uuid4())
    await alice.set_sponsor(client.get_wallet_address(CAROL))
    with pytest.raises(ValueError, match="wallet 3 must sign too"):
        await alice.execute_instruction(pay_bob(1))
    expiry_slot = await client.estimate_slot_after(600)
    draft = await alice.prepare_draft(instructions.place_hold(ALICE_EUR, BOB_EUR, 80, expiry_slot, reference))
    with pytest.raises(ValueError, match="fee is 1, expected at most 0"):
        draft.sponsor_fee(carol_key, 0)
    (path := tmp_path / "draft.json").write_bytes(draft.encode_json())
    options = ["--key", str(cluster.directory / "wallets/carol.json"), "--rpc", cluster.addresses[0]]
    await asyncio.to_thread(subprocess.run, [PROGRAM, "draft", "sponsor", str(path), *options], check=True)
    transaction = Draft.decode_json(cluster.chain_id, path.read_bytes()).build_transaction()
    assert require_applied((await alice.submit_transactions([transaction]))[0]).sponsor == CAROL

    await bob.set_sponsor(carol_key)
    hold = (await client.get_hold(ALICE_EUR, 0)).value.hold
    assert hold is not None
    capture = require_applied(await bob.execute_instruction(await client.build_capture(hold, 70)))
    ending = (await client.get_hold(ALICE_EUR, 0)).value.ending
    assert ending is not None and (ending.receipt, ending.reference) == (capture.receipt, reference)
    balances = [(await client.get_balance(account)).value.balance for account in (ALICE_USD, CAROL_USD)]
    assert balances == [INITIAL_BALANCE, INITIAL_BALANCE - 2]

    alice.add_cosigner(CAROL)
    theft = await alice.prepare_draft(instructions.transfer(CAROL_USD, ALICE_USD, 5))
    with pytest.raises(ValueError, match="would authorize the instruction"):
        theft.sponsor_fee(carol_key, 1)


async def test_guardians_approve_a_freeze_and_replace_a_key(
    cluster: Cluster, client: Client, alice: Wallet
) -> None:
    operator, bob_key = await Wallet.open(client, cluster.read_key("operator")), cluster.read_key("bob")
    operator.add_cosigner(cluster.read_key("alice"))
    operator.add_cosigner(bob_key)
    asset, market, account, new_key = 3, 1, 12, SigningKey.generate()
    outcomes = await operator.execute_instructions(
        [
            instructions.set_guardians([1, 2, 3], 2, requires_approval=True),
            instructions.create_freezable_asset(0, 2, "CHF"),
            instructions.create_market(asset, 0, 1, 1),
            instructions.open_account(0, asset),
            instructions.mint(asset, account, 10),
            instructions.deposit(market, account, 4),
            instructions.place_order(market, instructions.Quote(1, "sell", 5, 4)),
            instructions.freeze_account(asset, account),
            instructions.freeze_seat(asset, market, 0),
        ]
    )
    alice.add_cosigner(2)
    recovery = instructions.recover_wallet(0, new_key.public_key)
    draft = await alice.prepare_draft(recovery)
    copy = Draft.decode_json(cluster.chain_id, draft.encode_json())
    assert copy.has_instruction(recovery) and copy.list_missing_signers() == [2]
    copy.add_signature(bob_key)
    draft.merge_signatures(copy)
    outcomes += await alice.submit_transactions([draft.build_transaction()])
    for record in map(require_applied, outcomes):
        assert (await client.get_verified_receipt(record.receipt.id)).value == record.receipt

    frozen, seat = (await client.get_balance(account)).value, (await client.get_orders(market, 0)).value
    assert frozen.is_frozen and frozen == (await client.get_verified_balance(account)).value
    assert seat is not None and (seat.is_base_frozen, seat.is_quote_frozen, seat.orders) == (True, False, [])
    [new_key.wallet] = await client.find_wallets(new_key.public_key)
    assert (await client.get_wallet(0)).value.policy == models.Policy([1, 2, 3], 2, True)
    refused = await (await Wallet.open(client, new_key)).execute_instruction(instructions.noop())
    assert isinstance(refused, models.Refused) and refused.error.data.name == "approval_required"


async def test_sponsor_signs_for_no_other_wallet_with_its_key(
    cluster: Cluster, client: Client, alice: Wallet, bob: Wallet
) -> None:
    key, other_key = cluster.read_key("carol"), cluster.read_key("bob")
    require_applied(await alice.execute_instruction(instructions.rotate_key(key.public_key)))
    require_applied(await bob.execute_instruction(instructions.set_trade_key(key.public_key)))
    for sender, cosigners in (alice.id, []), (bob.id, []), (0, [alice.id]):
        body = TransactionBody(sender, 1, 2**40, 1, CAROL_USD, pay_bob(5), cosigners, sponsor=CAROL)
        draft = Draft(cluster.chain_id, body.encode())
        # The customer can enter any key, so the draft's signatures show nothing.
        other_key.wallet = sender
        draft.add_signature(other_key)
        with pytest.raises(ValueError, match="has the key of wallet 3"):
            draft.sponsor_fee(key, 1)
        with pytest.raises(ValueError, match="has the key of wallet 3"):
            await draft.add_sponsor_signature(client, key, 1)
        assert CAROL in draft.list_missing_signers()
    draft = Draft(cluster.chain_id, replace(body, cosigners=[]).encode())
    draft.sponsor_fee(key, 1)
    assert draft.list_missing_signers() == [0]
    client.close()
    with pytest.raises(ValueError, match="no Client of chain"):
        draft.sponsor_fee(key, 1)


async def test_capture_copies_a_reference_that_is_not_text(
    client: Client, alice: Wallet, bob: Wallet
) -> None:
    placement = instructions.place_hold(
        ALICE_EUR, BOB_EUR, 80, await client.estimate_slot_after(600), "x" * 64
    )
    reference = b"x" * 63 + b"\xc3"
    placement = instructions.Instruction(
        placement.encoding[:-64] + reference, placement.writes, placement.reads
    )
    require_applied(await alice.execute_instruction(placement))
    hold = (await client.get_hold(ALICE_EUR, 0)).value.hold
    assert hold is not None
    assert (
        reference
        in require_applied(await bob.execute_instruction(await client.build_capture(hold, 70))).transaction
    )


async def test_one_transaction_freezes_an_account_and_its_deposits(cluster: Cluster, client: Client) -> None:
    operator, asset, account = await Wallet.open(client, cluster.read_key("operator")), 3, 12
    setup = [
        instructions.create_freezable_asset(0, 2, "CHF"),
        instructions.open_account(0, asset),
        instructions.mint(asset, account, 10),
    ]
    for market in (1, 2):
        setup += [
            instructions.create_market(asset, 0, 1, 1),
            instructions.deposit(market, account, 4),
            instructions.place_order(market, instructions.Quote(1, "sell", 5, 4)),
        ]
    outcomes = await operator.execute_instructions([*setup, instructions.freeze_wallet(asset, account)])
    names = [type(event).__name__ for event in require_applied(outcomes[-1]).receipt.events]
    assert names == ["Fee", "AccountFrozen", *["SeatFrozen", "OrderCancelled"] * 2]
