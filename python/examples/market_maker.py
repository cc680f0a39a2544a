"""Quotes ACME/USD as carol around its last fill, and stops buying or selling at an inventory limit.

Usage, in the directory of a running `mesa cluster`: `python market_maker.py RPC_ADDRESS...`
"""

import asyncio
import contextlib
import sys

from mesa_client import (
    Client,
    ClientOptions,
    LocalOrders,
    SigningKey,
    Wallet,
    instructions,
    is_applied,
    models,
)
from mesa_client.instructions import Quote

MARKET, USD, ACME = 0, 0, 2
HALF_SPREAD, QUOTE_LOTS, MAX_INVENTORY = 25, 10, 2_000
REFRESH_SECONDS, LIFETIME_SECONDS, CANCEL_SECONDS = 0.5, 2, 5


class Bot:
    def __init__(self, client: Client, wallet: Wallet) -> None:
        self.client, self.wallet, self.orders, self.has_changed = (
            client,
            wallet,
            LocalOrders(),
            asyncio.Event(),
        )
        self.middle, self.inventory = 10_000, 0

    async def follow_orders(self) -> None:
        async with await self.client.subscribe(
            models.OrdersTopic(self.wallet.id), "confirmed"
        ) as notifications:
            async for notification in notifications:
                self.orders.apply_update(update := notification.update)
                if isinstance(update, models.OrdersSnapshot):
                    self.inventory = sum(
                        seat.base_free + seat.base_locked for seat in update.seats if seat.market == MARKET
                    )
                    self.has_changed.set()
                for event in update.events if isinstance(update, models.OrdersUpdate) else []:
                    print(
                        event.kind,
                        event.cause or "",
                        event.side,
                        event.quantity,
                        "at",
                        event.price,
                        flush=True,
                    )
                    if event.market == MARKET and event.kind in ("maker_fill", "taker_fill"):
                        self.inventory += event.quantity if event.side == "buy" else -event.quantity
                        self.middle = event.price
                        self.has_changed.set()

    def build_quotes(self) -> list[Quote]:
        quotes, resting = [], self.orders.get_orders(MARKET)
        for quote in (
            Quote(1, "buy", self.middle - HALF_SPREAD, min(QUOTE_LOTS, MAX_INVENTORY - self.inventory)),
            Quote(2, "sell", self.middle + HALF_SPREAD, min(QUOTE_LOTS, self.inventory)),
        ):
            order = resting.get(quote.client_order_id)
            quotes.append(
                order if order and order.price == quote.price else quote
            )  # Keeps its time priority.
        return [quote for quote in quotes if quote.quantity > 0 and quote.price > 0]

    async def send_quotes(self) -> None:
        await self.has_changed.wait()
        while True:
            self.has_changed.clear()
            timer = instructions.build_scheduled_cancel(
                MARKET, await self.client.estimate_expiry_after(CANCEL_SECONDS)
            )
            quotes = instructions.replace_quotes(MARKET, self.build_quotes())
            outcomes = await self.wallet.execute_instructions([timer, quotes], "confirmed")
            if not all(map(is_applied, outcomes)):
                print("cancelling after", outcomes, flush=True)
                await self.wallet.execute_instruction(instructions.replace_quotes(MARKET, []), "confirmed")
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.has_changed.wait(), REFRESH_SECONDS)


async def main() -> None:
    options = ClientOptions(transaction_lifetime=LIFETIME_SECONDS)
    async with await Client.connect(sys.argv[1:], options) as client:
        carol = await Wallet.open(client, SigningKey.read_file("mesa-data/wallets/carol.json"))
        if (await client.get_orders(MARKET, carol.id)).value is None:
            info = (await client.get_wallet(carol.id)).value
            for asset, amount in (ACME, 1_000), (USD, 10_000_000):
                await carol.execute_instruction(
                    instructions.deposit(MARKET, info.get_account(asset).id, amount)
                )
        bot = Bot(client, carol)
        async with asyncio.TaskGroup() as tasks:  # An error in either task ends both.
            tasks.create_task(bot.follow_orders())
            tasks.create_task(bot.send_quotes())


if __name__ == "__main__":
    asyncio.run(main())
