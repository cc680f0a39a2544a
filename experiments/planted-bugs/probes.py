"""Each probe uses one answer through an ordinary client, and returns its actual and its expected value."""

import asyncio
import json
import os
import signal
from collections.abc import Awaitable, Callable

from mesa_client import Client, LocalBook, SigningKey, instructions, is_applied, models
from mesa_client.instructions import Leg, Quote

from fixture import INITIAL_BALANCE, Fixture, apply_instructions

Comparison = tuple[object, object]
Probe = Callable[[Fixture], Awaitable[Comparison]]
INSUFFICIENT_FUNDS_CODE = 110
MIN_FINALITY_SLOTS = 30
BLOCK_TIME_CACHE_LENGTH = 1024


async def probe_cancel_slot(fixture: Fixture) -> Comparison:
    alice = fixture.alice
    await apply_instructions(alice.wallet, fixture.build_deposit(alice))
    await apply_instructions(alice.wallet, instructions.schedule_cancel(fixture.market, 9_000_000))
    seat = (await fixture.network.client.get_orders(fixture.market, alice.wallet.id)).value
    return seat and seat.cancel_at_slot, 9_000_000


async def probe_hold_expiry(fixture: Fixture) -> Comparison:
    client, topic = fixture.network.client, models.AccountsTopic([fixture.bob.usd_account])
    async with await client.subscribe(topic, "confirmed") as updates:
        expiry_slot = await client.estimate_slot_after(3)
        await apply_instructions(fixture.alice.wallet, fixture.build_hold(expiry_slot))
        async for notification in updates:
            update, context = notification.update, notification.context
            records = update.transactions if isinstance(update, models.TransactionsUpdate) else []
            for event in (event for record in records for event in record.receipt.events):
                if isinstance(event, models.HoldClosed):
                    parent = (await client.get_block(context.height - 1, commitment="confirmed")).value
                    return (event.reason, "late" if parent.slot >= expiry_slot else "due"), ("expired", "due")
            if context.slot > expiry_slot + 100:
                break
    return "no hold_closed event", ("expired", "due")


async def probe_finality_depth(fixture: Fixture) -> Comparison:
    for _ in range(5):
        (outcome,) = await apply_instructions(fixture.alice.wallet, fixture.build_payment(1))
        depth = (await fixture.network.client.get_status()).confirmed_slot - outcome.slot
        if depth < MIN_FINALITY_SLOTS:
            return f"finalized after {depth} slots", f"at least {MIN_FINALITY_SLOTS}"
    return True, True


async def probe_finalized_read(fixture: Fixture) -> Comparison:
    """Reads from a validator that was paused while another one finalized more blocks."""
    network = fixture.network
    async with await Client.connect(network.addresses[3]) as paused_client:
        for _ in range(12):
            os.kill(network.process_ids[3], signal.SIGSTOP)
            try:
                await asyncio.sleep(0.5)
                finalized_slot = (await network.client.get_status()).finalized_slot
                read = asyncio.create_task(paused_client.get_slot())
                await asyncio.sleep(0.02)
            finally:
                os.kill(network.process_ids[3], signal.SIGCONT)
            if (slot := await read) < finalized_slot:
                return f"slot {slot}", f"at least {finalized_slot}"
            await asyncio.sleep(0.5)
    return True, True


async def count_holds(fixture: Fixture, account: int) -> int:
    return len([hold async for hold in fixture.network.client.iter_holds(account)])


async def probe_voided_hold(fixture: Fixture) -> Comparison:
    alice, bob = fixture.alice, fixture.bob
    (placed,) = await apply_instructions(alice.wallet, fixture.build_hold())
    void = instructions.void_hold(alice.usd_account, bob.usd_account, placed.nonce or 0)
    await apply_instructions(bob.wallet, void)
    await asyncio.sleep(0.3)
    return await count_holds(fixture, alice.usd_account), 0


async def probe_payee_holds(fixture: Fixture) -> Comparison:
    await apply_instructions(fixture.alice.wallet, fixture.build_hold())
    return await count_holds(fixture, fixture.bob.usd_account), 1


async def probe_hold_pages(fixture: Fixture) -> Comparison:
    await apply_instructions(fixture.alice.wallet, *[fixture.build_hold()] * 1005)
    return await count_holds(fixture, fixture.alice.usd_account), 1005


async def probe_confirmed_balance(fixture: Fixture) -> Comparison:
    (paid,) = await apply_instructions(fixture.alice.wallet, fixture.build_payment(7), commitment="confirmed")
    response = await fixture.network.client.get_balance(
        fixture.bob.usd_account, commitment="confirmed", min_context_slot=paid.slot
    )
    return response.value.balance, INITIAL_BALANCE + 7


async def probe_level_quantity(fixture: Fixture) -> Comparison:
    client, alice = fixture.network.client, fixture.alice
    bids = [fixture.build_bid(order_id, order_id) for order_id in (1, 2, 3)]
    await apply_instructions(alice.wallet, fixture.build_deposit(alice), *bids)
    await client.get_book(fixture.market)
    await apply_instructions(alice.wallet, instructions.cancel_order(fixture.market, 2))
    return [level.quantity for level in (await client.get_book(fixture.market)).value.bids], [4]


async def probe_absent_seat(fixture: Fixture) -> Comparison:
    await apply_instructions(fixture.bob.wallet, fixture.build_deposit(fixture.bob))
    return (await fixture.network.client.get_orders(fixture.market, fixture.alice.wallet.id)).value, None


async def count_references(fixture: Fixture) -> int:
    return len([record async for record in fixture.network.client.iter_by_reference(fixture.symbol)])


async def probe_hold_reference(fixture: Fixture) -> Comparison:
    await apply_instructions(fixture.alice.wallet, fixture.build_hold(reference=fixture.symbol))
    return await count_references(fixture), 1


async def probe_old_reference(fixture: Fixture) -> Comparison:
    await apply_instructions(fixture.alice.wallet, fixture.build_payment(1, fixture.symbol))
    for _ in range(30):
        if (count := await count_references(fixture)) != 1:
            break
        await asyncio.sleep(0.5)
    return count, 1


async def probe_reference_pages(fixture: Fixture) -> Comparison:
    await apply_instructions(fixture.alice.wallet, *[fixture.build_payment(1, fixture.symbol)] * 150)
    return await count_references(fixture), 150


async def probe_block_time(fixture: Fixture) -> Comparison:
    client = fixture.network.client
    old = (await client.get_block()).value
    while (await client.get_status()).finalized_height < old.height + BLOCK_TIME_CACHE_LENGTH:  # noqa: ASYNC110
        await asyncio.sleep(0.5)
    new = (await client.get_block(old.height + BLOCK_TIME_CACHE_LENGTH)).value
    return "later" if new.timestamp_ms > old.timestamp_ms + 10_000 else "not later", "later"


async def probe_trade_key(fixture: Fixture) -> Comparison:
    key = SigningKey.generate().public_key
    await apply_instructions(fixture.alice.wallet, instructions.set_trade_key(key))
    return (await fixture.network.client.get_wallet(fixture.alice.wallet.id)).value.trade_key, key


async def sign_payment(fixture: Fixture, amount: int) -> bytes:
    return (await fixture.alice.wallet.sign_instructions([fixture.build_payment(amount)]))[0].encoding


async def probe_api_lookup(fixture: Fixture) -> Comparison:
    params = {"transaction": await sign_payment(fixture, 1)}
    response = await fixture.network.client.call_method(
        "lookUpTransaction", params, models.Response[dict[str, object]]
    )
    return response.value["status"], "pending"


async def probe_rust_lookup(fixture: Fixture) -> Comparison:
    network, encoding = fixture.network, await sign_payment(fixture, 1)
    return await network.run_json_command("probe", "lookup", network.addresses[0], encoding.hex()), None


async def stream_transaction(fixture: Fixture, validator: int, encoding: bytes) -> dict[str, object]:
    network = fixture.network
    return dict(
        await network.run_json_command("probe", "stream", network.addresses[validator], encoding.hex())
    )


async def probe_streamed_retry(fixture: Fixture) -> Comparison:
    wallet = fixture.alice.wallet
    (overdraft,) = await wallet.sign_instructions([fixture.build_payment(2 * INITIAL_BALANCE)])
    await wallet.submit_transactions([overdraft])
    return (await stream_transaction(fixture, 0, overdraft.encoding))["code"], INSUFFICIENT_FUNDS_CODE


async def probe_watermark(fixture: Fixture) -> Comparison:
    return (await stream_transaction(fixture, 0, await sign_payment(fixture, 1)))["is_finalized"], True


async def probe_early_outcome(fixture: Fixture) -> Comparison:
    """Streams overdrafts to a validator whose execution pauses repeatedly."""
    config = fixture.network.directory / "validator-3/config.toml"
    fault = ["inject-fault", "stall:300", "--slot=1", "--repeat-interval-transactions=200"]
    await fixture.network.run_command("admin", "--config", config, *fault)
    for _ in range(6):
        code = (await stream_transaction(fixture, 3, await sign_payment(fixture, 2 * INITIAL_BALANCE)))[
            "code"
        ]
        if code != INSUFFICIENT_FUNDS_CODE:
            break
    return code, INSUFFICIENT_FUNDS_CODE


async def probe_scheduled_cancel(fixture: Fixture) -> Comparison:
    client, alice, book = fixture.network.client, fixture.alice, LocalBook()
    async with await client.subscribe(models.BookTopic(fixture.market), "confirmed") as updates:
        await apply_instructions(alice.wallet, fixture.build_deposit(alice), fixture.build_bid(1, 3))
        cancel_slot = await client.estimate_slot_after(2)
        await apply_instructions(alice.wallet, instructions.schedule_cancel(fixture.market, cancel_slot))
        while (notification := await anext(updates)).context.slot <= cancel_slot + 50:
            book.apply_update(notification.update)
        book.apply_update(notification.update)
    return book.get_levels().bids, []


async def probe_resumption(fixture: Fixture) -> Comparison:
    (first,) = await apply_instructions(fixture.alice.wallet, fixture.build_payment(1, "first"))
    await apply_instructions(fixture.alice.wallet, fixture.build_payment(1, "second"))
    topic = models.AccountsTopic([fixture.bob.usd_account])
    async with await fixture.network.client.subscribe(topic, after_height=first.height - 1) as updates:
        while True:
            if isinstance(update := (await anext(updates)).update, models.TransactionsUpdate):
                return update.transactions[0].reference, "first"


async def probe_receipt_proof(fixture: Fixture) -> Comparison:
    (paid,) = await apply_instructions(fixture.alice.wallet, fixture.build_payment(1))
    return (await fixture.network.client.get_verified_receipt(paid.receipt.id)).value.code, "applied"


async def probe_symbol(fixture: Fixture) -> Comparison:
    return (await fixture.network.client.get_assets()).value[fixture.asset].symbol, fixture.symbol


async def probe_rust_book(fixture: Fixture) -> Comparison:
    network, alice = fixture.network, fixture.alice
    bids = [fixture.build_bid(1, 1), fixture.build_bid(2, 2)]
    await apply_instructions(alice.wallet, fixture.build_deposit(alice), *bids)
    process = await network.start_command("probe", "book", network.addresses[0], fixture.market)
    assert process.stdout
    await process.stdout.readline()
    await apply_instructions(alice.wallet, instructions.cancel_order(fixture.market, 1))
    stdout, stderr = await process.communicate()
    if process.returncode:
        raise RuntimeError(stderr.decode().strip())
    return json.loads(stdout)["bids"], [{"price": "100", "quantity": "2"}]


async def probe_order_list(fixture: Fixture) -> Comparison:
    network, alice = fixture.network, fixture.alice
    await apply_instructions(alice.wallet, fixture.build_deposit(alice), fixture.build_bid(1, 3))
    options = [f"--market={fixture.market}", f"--rpc={network.addresses[0]}"]
    text = await network.run_command("order", "list", alice.wallet.id, *options)
    return text.splitlines()[0], f"Free: 0 {fixture.symbol}, 97.00 USD"


async def probe_statement(fixture: Fixture) -> Comparison:
    network = fixture.network
    await apply_instructions(fixture.alice.wallet, fixture.build_payment(1))
    summary = await network.run_json_command(
        "statement", fixture.bob.wallet.id, f"--rpc={network.addresses[0]}"
    )
    return summary["rows"][-2]["counterparty"], fixture.alice.wallet.id


async def probe_overdraft(fixture: Fixture) -> Comparison:
    outcome = await fixture.alice.wallet.execute_instruction(fixture.build_payment(2 * INITIAL_BALANCE))
    return is_applied(outcome), False


async def sell_from_accounts(fixture: Fixture, quote: Quote) -> models.Receipt:
    carol = fixture.carol
    order = instructions.place_order(
        fixture.market, quote, "ioc", funding=(carol.base_account, carol.usd_account)
    )
    outcome = await carol.wallet.execute_instruction(order)
    if not isinstance(outcome, models.Executed):
        raise RuntimeError(f"the outcome is {outcome}, expected an execution")
    return outcome.receipt


async def probe_priority(fixture: Fixture) -> Comparison:
    for maker in fixture.alice, fixture.bob:
        await apply_instructions(maker.wallet, fixture.build_deposit(maker), fixture.build_bid(1, 1))
    events = (await sell_from_accounts(fixture, Quote(1, "sell", 100, 1))).events
    return [event.maker.wallet for event in events if isinstance(event, models.Fill)], [
        fixture.alice.wallet.id
    ]


async def probe_overflow(fixture: Fixture) -> Comparison:
    return (await sell_from_accounts(fixture, Quote(1, "sell", 2**60, 16))).code, "overflow"


async def probe_nonce_gap(fixture: Fixture) -> Comparison:
    client = fixture.network.client
    _, transaction = await fixture.alice.wallet.sign_instructions([fixture.build_payment(1)] * 2)
    await client.call_method("submit", {"transactions": [transaction.encoding]}, models.Response[object])
    return (await client.find_outcome(transaction)).value, None


async def probe_long_settlement(fixture: Fixture) -> Comparison:
    alice, carol = fixture.alice, fixture.carol
    legs = [Leg(alice.usd_account, payee.usd_account, 1) for payee in [*[fixture.bob] * 9, carol]]
    await apply_instructions(alice.wallet, instructions.settle(legs))
    return len([record async for record in fixture.network.client.iter_history(carol.usd_account)]), 2


async def probe_height_search(fixture: Fixture) -> Comparison:
    client = fixture.network.client
    block = (await client.get_block((await client.get_status()).finalized_height - 50)).value
    height = (await client.find_height(block.timestamp_ms)).value
    return (await client.get_block(height)).value.timestamp_ms, block.timestamp_ms


async def probe_taker_fills(fixture: Fixture) -> Comparison:
    client, alice, trade_count = fixture.network.client, fixture.alice, 0
    await apply_instructions(alice.wallet, fixture.build_deposit(alice), fixture.build_bid(1, 1))
    async with await client.subscribe(models.FillsTopic(fixture.carol.wallet.id), "confirmed") as updates:
        await sell_from_accounts(fixture, Quote(1, "sell", 100, 1))
        last_slot = await client.get_slot()
        async for notification in updates:
            trade_count += isinstance(notification.update, models.TradesUpdate)
            if notification.context.slot >= last_slot:
                break
    return trade_count, 1


PROBES: dict[str, Probe] = {
    "delta-seat": probe_cancel_slot,
    "receipt-expiry-event": probe_hold_expiry,
    "commit-finality": probe_finality_depth,
    "store-hold-table": probe_voided_hold,
    "view-change-index": probe_confirmed_balance,
    "index-level-quantity": probe_level_quantity,
    "index-hold-payee": probe_payee_holds,
    "index-seat-range": probe_absent_seat,
    "history-reference": probe_hold_reference,
    "history-run": probe_old_reference,
    "cursor-block": probe_reference_pages,
    "holds-cursor": probe_hold_pages,
    "block-time-cache": probe_block_time,
    "rpc-trade-key": probe_trade_key,
    "lookup-unknown": probe_api_lookup,
    "stream-retry-code": probe_streamed_retry,
    "stream-watermark": probe_watermark,
    "subscription-scheduled-cancel": probe_scheduled_cancel,
    "subscription-resume": probe_resumption,
    "proof-finality": probe_receipt_proof,
    "json-symbol": probe_symbol,
    "event-hold-reason": probe_hold_expiry,
    "client-lookup": probe_rust_lookup,
    "client-book": probe_rust_book,
    "cli-order-funds": probe_order_list,
    "cli-statement-counterparty": probe_statement,
    "python-is-applied": probe_overdraft,
    "python-pages": probe_reference_pages,
    "priority": probe_priority,
    "hold-expiry": probe_hold_expiry,
    "multiply": probe_overflow,
    "history-key-limit": probe_long_settlement,
    "find-height": probe_height_search,
    "subscription-taker": probe_taker_fills,
    "finality-above-root": probe_finality_depth,
    "status-nonce-gap": probe_nonce_gap,
    # The control runs the probes in order, and these disturb a validator.
    "read-without-round": probe_finalized_read,
    "commit-read-barrier": probe_finalized_read,
    "early-receipt-copy": probe_early_outcome,
}
