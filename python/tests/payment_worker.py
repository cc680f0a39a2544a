"""A stateless worker that pays bob 0.01 EUR for each id. `typescript/tests/payment-worker.ts` is its twin.

Usage: payment_worker.py CHAIN_ID KEY_FILE ADDRESS[,...] MAX_LOG_RECORDS BOB_ADDRESS NAME...
It prints the name, the code and the log index of each outcome.
"""

import asyncio
import sys

from mesa_client import Client, ClientOptions, MesaError, PaymentOptions, SigningKey, Wallet, instructions

EUR, CONCURRENT_CALLS = 1, 12


async def main(chain_id: str, key_file: str, addresses: str, max_records: str, bob: str, *names: str) -> None:
    async with await Client.connect(addresses, ClientOptions(chain_id=chain_id, retry_timeout=120)) as client:
        wallet = await Wallet.open(client, SigningKey.read_file(key_file))
        wallet.payment_options = PaymentOptions(max_log_records=int(max_records))
        payer, payee = [(await client.get_verified_account(item, EUR)).id for item in (wallet.id, bob)]

        async def pay_names(own_names: tuple[str, ...]) -> None:
            for name in own_names:
                while True:
                    try:
                        payment = instructions.transfer(payer, payee, 1, name)
                        outcome = await wallet.submit_payment(name, payment, "confirmed")
                        break
                    except MesaError as error:
                        print(error, file=sys.stderr)
                print(name, outcome.code, outcome.log_index, flush=True)

        await asyncio.gather(
            *(pay_names(names[start::CONCURRENT_CALLS]) for start in range(CONCURRENT_CALLS))
        )


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
