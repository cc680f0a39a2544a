"""Runs the order types and the order stream against a real validator."""

import pytest

from mesa_client import Client, InvalidResponseError, LocalOrders, Wallet, instructions, is_applied, models
from mesa_client.instructions import Quote

ALICE_ACME, BOB_USD, BOB_ACME = 5, 6, 8


async def test_stream_reports_a_reduction_a_fill_and_an_expiry(
    client: Client, alice: Wallet, bob: Wallet
) -> None:
    first_order = instructions.place_expiring_order(0, Quote(1, "sell", 100, 9), 2**40, "post_only")
    await alice.execute_instructions([instructions.deposit(0, ALICE_ACME, 20), first_order], "confirmed")
    async with await client.subscribe(models.OrdersTopic(alice.id), "confirmed") as notifications:
        first = await anext(notifications)
        orders, snapshot = LocalOrders(), first.update
        assert (
            first.timestamp_ms
            == (await client.get_block(first.context.height, commitment="confirmed")).value.timestamp_ms
        )
        assert isinstance(snapshot, models.OrdersSnapshot)
        assert snapshot.seats[0].orders == [models.Order(1, "sell", 100, 9, 0, expiry_slot=2**40)]
        orders.apply_update(snapshot)

        reduction = await alice.execute_instruction(instructions.reduce_order(0, 1, 4))
        assert is_applied(reduction)
        assert (await client.get_verified_receipt(reduction.receipt.id)).value == reduction.receipt
        killed, filled = await bob.execute_instructions(
            [
                instructions.place_order(0, Quote(1, "buy", 100, lots), "fok", funding=(BOB_ACME, BOB_USD))
                for lots in (5, 3)
            ],
            "confirmed",
        )
        assert isinstance(killed, models.Executed) and killed.receipt.code == "not_filled"
        assert is_applied(filled)
        expiry_slot = await client.estimate_slot_after(0.5)
        placement = await alice.execute_instruction(
            instructions.place_expiring_order(0, Quote(2, "sell", 101, 2), expiry_slot), "confirmed"
        )
        expected: list[tuple[str, str | None, int, int]] = [
            ("reduced", None, 5, 4),
            ("maker_fill", None, 3, 1),
        ]
        assert isinstance(placement, models.Executed)
        if placement.slot <= expiry_slot:
            expected += [("placed", None, 2, 2), ("cancelled", "expired", 2, 0)]
        else:
            expected += [("discarded", "order_expired", 2, 0)]

        events: list[models.OrderEvent] = []
        while len(events) < len(expected):
            orders.apply_update(update := (await anext(notifications)).update)
            events += update.events if isinstance(update, models.OrdersUpdate) else []
    assert [(event.kind, event.cause, event.quantity, event.remaining) for event in events] == expected
    assert orders.get_orders(0) == {1: Quote(1, "sell", 100, 1)}
    with pytest.raises(InvalidResponseError, match="does not apply"):
        orders.apply_update(models.OrdersUpdate(events[1:2]))
