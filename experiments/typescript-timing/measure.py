"""Prints median times in milliseconds. The argument is the JSON output of `mesa cluster`."""

import asyncio
import json
import statistics
import sys
import time

from mesa_client import Client, ClientOptions, SigningKey, Wallet, instructions, is_applied
from mesa_client.models import Page, Response, TransactionRecord


async def measure_median(action, count):
    times = []
    for _ in range(count):
        start = time.perf_counter()
        await action()
        times.append(1000 * (time.perf_counter() - start))
    return round(statistics.median(times), 1)


async def main():
    info = json.loads(sys.argv[1])
    options = ClientOptions(chain_id=info["chain_id"], trusts_node=True)
    async with await Client.connect([item["rpc"] for item in info["gateways"]], options) as client:
        alice = await Wallet.open(client, SigningKey.read_file(info["wallets"][1]))
        payer, payee = [(await client.get_verified_account(wallet, 1)).id for wallet in (1, 2)]
        transfer = instructions.transfer(payer, payee, 1, "INV-1001")

        async def send_payments(count, commitment):
            calls = [alice.execute_instruction(transfer, commitment) for _ in range(count)]
            assert all(map(is_applied, await asyncio.gather(*calls)))

        async def read_page(limit):
            # `iter_history` has a fixed page size, so this makes the call that it makes for each page.
            page_type = Response[Page[TransactionRecord]]
            page = await client._read("getHistory", page_type, {}, account=payer, limit=limit)
            assert len(page.value.items) == limit

        await alice.execute_instructions([transfer] * 1000)
        times = {
            "1 confirmed": await measure_median(lambda: send_payments(1, "confirmed"), 31),
            "1 finalized": await measure_median(lambda: send_payments(1, "finalized"), 7),
            "100 finalized": await measure_median(lambda: send_payments(100, "finalized"), 1),
            "page of 10": await measure_median(lambda: read_page(10), 31),
            "page of 1000": await measure_median(lambda: read_page(1000), 11),
        }
        print("python    ", json.dumps(times))


asyncio.run(main())
