"""A `Wallet` assigns no live nonce, returns to the chain's nonce, and releases no cancelled payment."""

import asyncio
from typing import Any

from conftest import Cluster
from test_cluster import read_paid_total, require_applied
from test_faults import PAYMENT, open_wallet

from mesa_client import Client, Wallet, instructions, is_applied, models

MALFORMED = instructions.Instruction(bytes([255]))


async def test_overlapping_refusals_leave_no_gap(alice: Wallet) -> None:
    nonces: list[int] = []

    async def send_batches() -> None:
        for _ in range(20):
            transactions = await alice.sign_instructions([MALFORMED] * 5)
            nonces.append(transactions[-1].nonce)
            outcomes = await alice.submit_transactions(transactions)
            assert all(isinstance(outcome, models.Refused) for outcome in outcomes)

    await asyncio.gather(*(send_batches() for _ in range(4)))
    # Each task adds at most one batch before it sees the gap.
    assert max(nonces) < 2 * 4 * 5
    assert require_applied(await alice.execute_instruction(PAYMENT)).nonce == 0


async def test_resubmitted_nonces_are_not_assigned(cluster: Cluster, client: Client, alice: Wallet) -> None:
    stored = await alice.sign_instructions([PAYMENT] * 6)
    wallet = await Wallet.open(client, cluster.read_key("alice"))
    resubmitted, resolution, new = await asyncio.gather(
        wallet.resubmit_transactions(stored[:5]),
        wallet.resolve_transaction(stored[5]),
        wallet.execute_instructions([PAYMENT] * 5),
    )
    assert resolution.is_applied and all(map(is_applied, resubmitted + new))


async def test_payment_that_is_being_stored_gets_no_noop(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        answers: asyncio.Queue[Any] = asyncio.Queue()
        proxy.alterations["submitAndWait"] = answers.put_nowait
        stored = await wallet.sign_instructions([PAYMENT])
        later = asyncio.create_task(wallet.execute_instruction(PAYMENT))
        for _ in range(2):
            await answers.get()
        assert all(map(is_applied, [*await wallet.submit_transactions(stored), await later]))


async def test_unsent_payment_keeps_its_nonce_until_it_is_dropped(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1) as (wallet, _):
        retained, dropped, later = await wallet.sign_instructions([PAYMENT] * 3)
        del dropped
        submission = asyncio.create_task(wallet.submit_transactions([later]))
        await asyncio.sleep(14)
        assert all(map(is_applied, [*await wallet.submit_transactions([retained]), *await submission]))


async def test_nonces_of_expired_transactions_are_assigned_again(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1, transaction_lifetime=0.5) as (wallet, _):
        abandoned = await wallet.sign_instructions([PAYMENT] * 3)
        await wallet.client.get_slot(min_context_slot=abandoned[0].expiry_slot + 300)
        assert (await wallet.sign_instructions([PAYMENT]))[0].nonce == 0


async def test_wallet_recovers_from_a_false_nonce(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1, transaction_lifetime=0.5) as (wallet, _):
        wallet._nonces.observe_state(1000, 0)
        assert await wallet.execute_instruction(PAYMENT) == models.Expired()
        assert (await wallet.sign_instructions([PAYMENT]))[0].nonce == 0


async def test_no_noop_releases_a_cancelled_payment(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1, transaction_lifetime=4) as (wallet, _):
        first, second = await wallet.sign_instructions([PAYMENT] * 2)
        await wallet.client.call_method(
            "submit", {"transactions": [second.encoding]}, models.Response[object]
        )
        *resolutions, _ = await asyncio.gather(
            wallet.cancel_transaction(first),
            wallet.cancel_transaction(second),
            wallet.execute_instruction(instructions.noop()),
        )
        assert not any(resolution.is_applied for resolution in resolutions)
        assert await read_paid_total(wallet.client) == 0


async def test_expired_noop_is_signed_again(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1, transaction_lifetime=1) as (wallet, (proxy,)):
        transactions = await wallet.sign_instructions([PAYMENT] * 2)
        # With an old slot, the first `noop` has expired when it is signed.
        await wallet.client.get_slot(min_context_slot=transactions[0].expiry_slot + 300)
        proxy.alter_message = lambda method, message: (
            method == "getSlot"
            and message["result"].update(value=0, context={**message["result"]["context"], "slot": 0})
        )
        proxy.alterations = {"submitAndWait": lambda _: setattr(proxy, "alter_message", lambda *_: None)}
        assert not (await wallet.cancel_transaction(transactions[0])).is_applied
