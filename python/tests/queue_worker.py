"""A worker that pays bob from alice's wallet.

Usage: queue_worker.py {create,open,resume=PAID_ID} STORE KEY_FILE RPC_ADDRESS[,...] [OLD_ARCHIVE]

It prints `ready` or an error. Each input line is a JSON list of `[payment_id, amount, is_settlement]`, which
it submits concurrently. It answers with a list of `[code or error, transaction_id, height]`.
"""

import asyncio
import json
import os
import sys

from mesa_client import Client, ClientOptions, MesaError, SigningKey, Wallet, instructions
from mesa_client.payment_queue import PaymentQueue


async def submit_payment(
    queue: PaymentQueue, payment_id: str, amount: int, is_settlement: bool
) -> tuple[str, str, int]:
    settlement, transfer = (
        instructions.settle([instructions.Leg(4, 7, amount)]),
        instructions.transfer(4, 7, amount),
    )
    try:
        outcome = await queue.submit_payment(payment_id, settlement if is_settlement else transfer)
    except (MesaError, ValueError) as error:
        return str(error), "", 0
    return outcome.code, outcome.transaction_id, outcome.height


async def run_worker(action: str, store: str, key_path: str, address: str, *old_archives: str) -> None:
    options = ClientOptions(
        outcome_timeout=120,
        retry_timeout=int(os.environ.get("MESA_TEST_RETRY_SECONDS", "120")),
        transaction_lifetime=int(os.environ.get("MESA_TEST_LIFETIME_SECONDS", "120")),
        trusts_node=True,
        old_archives=old_archives,
    )
    async with await Client.connect(address.split(","), options) as client:
        wallet = await Wallet.open(client, SigningKey.read_file(key_path))
        if action == "create":
            await PaymentQueue.create_store(wallet, store)
        elif action.startswith("resume="):
            await PaymentQueue.resume_store(wallet, store, action.removeprefix("resume=").split(","))
        async with await PaymentQueue.open(wallet, store, lease_timeout=1) as queue:
            print("ready", flush=True)
            while line := await asyncio.to_thread(sys.stdin.readline):
                results = await asyncio.gather(*(submit_payment(queue, *item) for item in json.loads(line)))
                print(json.dumps(results), flush=True)


if __name__ == "__main__":
    try:
        asyncio.run(run_worker(*sys.argv[1:]))
    except (MesaError, ValueError) as error:
        print(error)
