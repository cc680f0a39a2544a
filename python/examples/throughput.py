"""Measures one process's rate of signed and confirmed payments on `mesa cluster`.

Usage: `python throughput.py [DATA_DIRECTORY [RPC_ADDRESS [BATCH_SIZE [CONCURRENCY]]]]`
"""

import asyncio
import sys
import time
from pathlib import Path

from mesa_client import Client, SigningKey, Wallet, instructions, is_applied

DURATION_SECONDS = 10


async def measure_rate(
    directory: str = "mesa-data",
    address: str = "127.0.0.1:8900",
    batch_size: str = "200",
    concurrency: str = "8",
) -> None:
    async with await Client.connect(address) as client:
        wallet = await Wallet.open(client, SigningKey.read_file(Path(directory) / "wallets/alice.json"))
        payer, payee = [(await client.get_wallet(owner)).value.get_account(1).id for owner in (wallet.id, 2)]
        start, start_cpu = time.monotonic(), time.process_time()

        async def send_batches() -> int:
            applied_count = 0
            while time.monotonic() - start < DURATION_SECONDS:
                batch = (instructions.transfer(payer, payee, 1) for _ in range(int(batch_size)))
                applied_count += sum(map(is_applied, await wallet.execute_instructions(batch, "confirmed")))
            return applied_count

        count = sum(await asyncio.gather(*(send_batches() for _ in range(int(concurrency)))))
        cpu_us = (time.process_time() - start_cpu) * 1e6 / count
        print(f"{count / (time.monotonic() - start):.0f} applied tx/s, {cpu_us:.0f} us of CPU each")


if __name__ == "__main__":
    asyncio.run(measure_rate(*sys.argv[1:]))
