"""Runs batches, card holds and cancel-only markets against a real validator."""

from typing import Any

import pytest
from conftest import Cluster
from test_faults import open_wallet

from mesa_client import Client, Wallet, instructions, is_applied, models
from mesa_client.instructions import Payment, Quote

ALICE_EUR, ALICE_ACME, BOB_USD, BOB_EUR, BOB_ACME, CAROL_ACME = 4, 5, 6, 7, 8, 11


async def test_each_payment_has_its_result_and_its_reference(client: Client, alice: Wallet) -> None:
    payments = [Payment(BOB_USD if index == 200 else BOB_EUR, 1, f"{index:036}") for index in range(400)]
    batches = instructions.split_payments(ALICE_EUR, payments)
    counts = list(map(instructions.count_payments, batches))
    assert counts == [164, 164, 72]
    codes = []
    for count, outcome in zip(counts, await alice.execute_instructions(batches), strict=True):
        assert is_applied(outcome)
        assert (await client.get_verified_receipt(outcome.receipt.id)).value == outcome.receipt
        codes += outcome.receipt.list_payment_codes(count)
    assert codes == ["applied"] * 200 + ["asset_mismatch"] + ["applied"] * 199
    for index, expected_nonces in [(0, [0]), (200, []), (201, [1]), (399, [2])]:
        assert [record.nonce async for record in client.iter_by_reference(f"{index:036}")] == expected_nonces


async def test_failed_payment_is_proven(cluster: Cluster) -> None:
    def report_failed_payment(results: list[dict[str, Any]]) -> None:
        if receipt := results[0].get("receipt"):
            failure = {"type": "payment_failed", "index": 0, "code": "frozen"}
            receipt.update(index=124, events=[receipt["events"][0], failure])

    async with open_wallet(cluster, 2) as (wallet, proxies):
        batch = instructions.transfer_batch(ALICE_EUR, [Payment(BOB_EUR, 1)])
        transactions = await wallet.sign_instructions([batch])
        proxies[wallet.client.endpoints.active_index].alterations["submitAndWait"] = report_failed_payment
        [outcome] = await wallet.submit_transactions(transactions, "confirmed")
        assert is_applied(outcome) and outcome.receipt.list_payment_codes(1) == ["applied"]


async def test_subscriptions_follow_each_instruction_of_a_batch(
    client: Client, alice: Wallet, bob: Wallet
) -> None:
    with pytest.raises(ValueError, match="instruction 0 of an atomic batch has tag 0"):
        instructions.atomic_batch([instructions.noop()])
    quoting = [
        instructions.deposit(0, ALICE_ACME, 9),
        instructions.replace_quotes(0, [Quote(1, "sell", 100, 9)]),
    ]
    assert is_applied(await alice.execute_instruction(instructions.atomic_batch(quoting)))
    orders = [
        instructions.place_order(0, Quote(order_id, "buy", 100, lots), "ioc", funding=(BOB_ACME, BOB_USD))
        for order_id, lots in [(7, 2), (8, 10)]
    ]
    batches = [
        instructions.atomic_batch([*orders, instructions.transfer(BOB_ACME, CAROL_ACME, amount)])
        for amount in (10_010, 10_009)
    ]
    async with (
        await client.subscribe(models.OrdersTopic(bob.id), "confirmed") as order_updates,
        await client.subscribe(models.TradesTopic(0), "confirmed") as trade_updates,
    ):
        failed, applied = await bob.execute_instructions(batches)
        assert isinstance(failed, models.Executed) and is_applied(applied)
        assert (failed.receipt.code, failed.receipt.index) == ("insufficient_funds", 2)
        events: list[models.OrderEvent] = []
        while len(events) < 5:
            update = (await anext(order_updates)).update
            events += update.events if isinstance(update, models.OrdersUpdate) else []
        while not isinstance(update := (await anext(trade_updates)).update, models.TradesUpdate):
            pass
    assert [(trade.taker_order_id, trade.quantity) for trade in update.trades] == [(7, 2), (8, 7)]
    assert [(event.client_order_id, event.kind, event.cause, event.quantity) for event in events] == [
        (7, "discarded", "insufficient_funds", 2),
        (8, "discarded", "insufficient_funds", 10),
        (7, "taker_fill", None, 2),
        (8, "taker_fill", None, 7),
        (8, "discarded", "unfilled", 3),
    ]


async def test_hold_is_extended_and_captured_in_parts(client: Client, alice: Wallet, bob: Wallet) -> None:
    hold = ALICE_EUR, BOB_EUR, 0
    await alice.execute_instructions(
        [instructions.place_hold(ALICE_EUR, BOB_EUR, 100, 10**6), instructions.extend_hold(*hold, 15, 10**7)]
    )
    assert is_applied(await bob.execute_instruction(instructions.capture_hold_part(*hold, 40)))
    assert (await client.get_hold(ALICE_EUR, 0)).value.hold == models.Hold(*hold, 75, 10**7)
    assert is_applied(await bob.execute_instruction(instructions.capture_hold_part(*hold, 75)))
    assert (await client.get_balance(ALICE_EUR)).value.held == 0


async def test_market_status_is_proven(cluster: Cluster, client: Client) -> None:
    operator = await Wallet.open(client, cluster.read_key("operator"))
    assert is_applied(await operator.execute_instruction(instructions.set_market_status(0, True)))
    markets = (await client.get_markets()).value
    assert markets[0].is_cancel_only and (await client.get_verified_catalog()).value.markets == markets
