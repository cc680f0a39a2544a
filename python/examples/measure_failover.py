"""Prints the longest wait of continuous reads, submissions and a subscription on `mesa cluster`.

Usage: measure_failover.py DATA_DIRECTORY SECONDS RPC_ADDRESS...

Pause a validator meanwhile with `kill -STOP`.
"""

import asyncio
import sys
import time
from collections.abc import Awaitable, Callable

from mesa_client import Client, SigningKey, Wallet, instructions, models


async def measure_operation(
    name: str, client: Client, run_operation: Callable[[], Awaitable[object]]
) -> None:
    deadline, longest_wait, change_count = time.monotonic() + int(sys.argv[2]), 0.0, 0
    while (start_time := time.monotonic()) < deadline:
        index = client.endpoints.active_index
        await run_operation()
        longest_wait = max(longest_wait, time.monotonic() - start_time)
        change_count += index != client.endpoints.active_index
        await asyncio.sleep(0.005)
    print(f"{name}: longest wait {1000 * longest_wait:.0f} ms, {change_count} changes")


async def main() -> None:
    async with (
        await Client.connect(sys.argv[3:]) as reader,
        await Client.connect(sys.argv[3:]) as sender,
        await Client.connect(sys.argv[3:]) as subscriber,
        await subscriber.subscribe(models.SlotsTopic(), "confirmed") as slots,
    ):
        wallet = await Wallet.open(sender, SigningKey.read_file(f"{sys.argv[1]}/wallets/bob.json"))
        await asyncio.gather(
            measure_operation("read", reader, lambda: reader.get_slot(commitment="confirmed")),
            measure_operation(
                "submission", sender, lambda: wallet.execute_instruction(instructions.noop(), "confirmed")
            ),
            measure_operation("subscription", subscriber, lambda: anext(slots)),
        )


asyncio.run(main())
