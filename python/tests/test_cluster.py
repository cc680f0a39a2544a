"""Runs the client against real validators, with the demo wallets."""

import asyncio
import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import REPOSITORY, Cluster, run_cluster
from msgspec.structs import replace

from mesa_client import (
    Client,
    ClientOptions,
    InvalidProofError,
    LocalBook,
    Outcome,
    OutcomeUnknownError,
    RpcError,
    SigningKey,
    TransactionBody,
    TransportError,
    Wallet,
    WrongChainError,
    instructions,
    is_applied,
    models,
)
from mesa_client.instructions import Leg, Quote
from mesa_client.proofs import Committee, verify_account_proof, verify_receipt_proof

ALICE_USD, ALICE_EUR, ALICE_ACME, BOB_USD, BOB_EUR, BOB_ACME = range(3, 9)
INITIAL_BALANCE = 100_000_000


def pay_bob(amount: int) -> instructions.Instruction:
    return instructions.transfer(ALICE_EUR, BOB_EUR, amount, "invoice")


def require_applied(outcome: Outcome) -> models.Executed:
    assert is_applied(outcome), outcome
    return outcome


async def read_paid_total(client: Client) -> int:
    return (await client.get_balance(BOB_EUR)).value.balance - INITIAL_BALANCE


async def test_concurrent_payments_apply_once_and_appear_in_the_history(
    client: Client, alice: Wallet
) -> None:
    singles = asyncio.gather(*(alice.execute_instruction(pay_bob(1)) for _ in range(200)))
    outcomes = [*await alice.execute_instructions([pay_bob(1)] * 2300), *await singles]
    assert await read_paid_total(client) == 2500
    history = [record.receipt.id async for record in client.iter_history(BOB_EUR, oldest_first=True)]
    records = sorted(map(require_applied, outcomes), key=lambda record: record.nonce or 0)
    assert history == [record.receipt.id for record in records]
    assert (await anext(client.iter_by_reference("invoice"))).receipt.id == history[-1]
    height = records[1000].height
    paid_total = sum(record.height <= height for record in records)
    balances = [item.balance async for item in client.iter_balances_at_height([1, 2] * 501, height, asset=1)]
    assert balances == [INITIAL_BALANCE - paid_total, INITIAL_BALANCE + paid_total] * 501


async def test_gaps_are_filled_and_abandoned_transactions_never_apply(client: Client, alice: Wallet) -> None:
    abandoned = await alice.sign_instructions([pay_bob(100), pay_bob(100)])
    assert require_applied(await alice.execute_instruction(pay_bob(5))).nonce == 2
    assert await alice.resubmit_transactions(abandoned) == [models.Superseded()] * 2
    assert await read_paid_total(client) == 5


async def test_each_ending_is_reported(cluster: Cluster, client: Client, alice: Wallet) -> None:
    stale_alice = await Wallet.open(client, cluster.read_key("alice"))
    failed = await alice.execute_instruction(pay_bob(INITIAL_BALANCE + 1))
    assert isinstance(failed, models.Executed) and failed.receipt.code == "insufficient_funds"
    assert not is_applied(failed)
    assert await stale_alice.execute_instruction(pay_bob(7)) == models.Superseded()

    trade_key = SigningKey.generate()
    require_applied(await stale_alice.execute_instruction(instructions.set_trade_key(trade_key.public_key)))
    trade_key.wallet = alice.id
    trader = await Wallet.open(client, trade_key)
    refused = await trader.execute_instruction(pay_bob(7))
    assert isinstance(refused, models.Refused) and refused.error.data.name == "unauthorized_key"
    assert require_applied(await trader.execute_instruction(instructions.noop())).nonce == 2

    behind_gap = TransactionBody(alice.id, 9, await client.estimate_slot_after(0.1), 1, ALICE_USD, pay_bob(7))
    transaction = behind_gap.attach_authorizations(cluster.chain_id, [cluster.read_key("alice")])
    assert await client.submit_transactions([transaction]) == [models.Expired()]
    assert await read_paid_total(client) == 0


async def test_parties_sign_a_settlement_separately(cluster: Cluster, client: Client) -> None:
    instruction = instructions.settle([Leg(ALICE_EUR, BOB_EUR, 90), Leg(BOB_ACME, ALICE_ACME, 1)])
    body = TransactionBody(
        1, 0, await client.estimate_slot_after(120), 1, ALICE_USD, instruction, cosigners=[2]
    )
    transaction_id = body.compute_id(cluster.chain_id)
    authorizations = [
        cluster.read_key(name).authorize_transaction(transaction_id) for name in ("alice", "bob")
    ]
    transaction = body.attach_authorizations(cluster.chain_id, authorizations)
    outcomes = await client.submit_transactions([transaction])
    assert await client.resubmit_transactions([transaction]) == outcomes
    assert await read_paid_total(client) == 90


async def test_proven_receipts_equal_the_reported_ones_for_every_event(
    cluster: Cluster, client: Client, alice: Wallet, bob: Wallet
) -> None:
    operator = await Wallet.open(client, cluster.read_key("operator"))
    alice.hold_fee = 25
    outcomes = await alice.execute_instructions(
        [
            instructions.place_hold(ALICE_EUR, BOB_EUR, 50, 2**28),
            instructions.deposit(0, ALICE_ACME, 10),
            instructions.place_order(0, Quote(2**64 - 1, "sell", 100, 5)),
            instructions.place_order(0, Quote(1, "sell", 101, 5)),
            instructions.cancel_order(0, 1),
            instructions.open_wallet(SigningKey.generate().public_key),
        ]
    )
    events = [event for outcome in outcomes[:2] for event in require_applied(outcome).receipt.events]
    assert [event.amount for event in events if isinstance(event, models.Fee)] == [25, 1]
    assert [hold.amount async for hold in client.iter_holds(BOB_EUR)] == [50]
    take = instructions.place_order(0, Quote(1, "buy", 100, 2), "ioc", funding=(BOB_ACME, BOB_USD))
    outcomes += await bob.execute_instructions([instructions.capture_hold(ALICE_EUR, BOB_EUR, 0, 20), take])
    outcomes += await operator.execute_instructions(
        [instructions.create_asset(0, 3, "GOLD"), instructions.create_market(3, 0, 1, 1)]
    )
    event_types = set()
    for record in map(require_applied, outcomes):
        assert (await client.get_verified_receipt(record.receipt.id)).value == record.receipt
        event_types |= {type(event) for event in record.receipt.events}
    assert len(event_types) == 12

    assert (await client.get_orders(0, alice.id)).value == models.Seat(
        5, 3, 200, 0, [models.Order(2**64 - 1, "sell", 100, 3, 0)]
    )
    assert [asset.symbol for asset in (await client.get_assets()).value] == ["USD", "EUR", "ACME", "GOLD"]
    assert (await client.get_markets()).value[1] == models.Market(1, 3, 0, 1, 1)
    assert (await client.get_balances([99])).value == [None]
    stored = (await client.get_transaction(record.receipt.id)).value
    assert (
        stored is not None
        and stored.transaction in (await client.get_raw_blocks(record.height, 1)).value[0].payload
    )
    assert (await client.get_block(record.height)).value.slot == record.slot
    assert (await client.find_height(0)).value == 1
    assert (await client.get_status()).node.auditor == "agreeing"


async def test_quotes_cannot_return_after_a_scheduled_cancel(client: Client, alice: Wallet) -> None:
    quotes = instructions.replace_quotes(0, [Quote(1, "sell", 100, 1)])
    order = instructions.place_order(0, Quote(2, "sell", 100, 1))
    *_, skipped, failed = await alice.execute_instructions(
        [instructions.deposit(0, ALICE_ACME, 10), quotes, instructions.schedule_cancel(0, 1), quotes, order]
    )
    assert require_applied(skipped).receipt.list_skipped_quotes() == [
        models.OrderCancelled(0, alice.id, 1, "sell", 100, 0)
    ]
    assert isinstance(failed, models.Executed) and failed.receipt.code == "seat_suspended"
    assert (await client.get_book(0)).value.asks == []


def flip_bit(data: bytes, index: int) -> bytes:
    changed = bytearray(data)
    changed[index] ^= 1
    return bytes(changed)


@pytest.mark.parametrize("scheme", ["ed25519", "bls"])
async def test_altered_proofs_are_refused(tmp_path: Path, scheme: str) -> None:
    with run_cluster(tmp_path / "mesa-data", 4, f"scheme={scheme}") as cluster:
        async with await cluster.connect() as client:
            record = require_applied(
                await (await Wallet.open(client, cluster.read_key("alice"))).execute_instruction(pay_bob(5))
            )
            assert (await client.get_verified_balance(BOB_EUR)).value.balance == INITIAL_BALANCE + 5
            params = {"account": BOB_EUR, "commitment": "confirmed"}
            proof = (
                await client.call_method("getAccountProof", params, models.Response[models.AccountProof])
            ).value
            params = {"id": record.receipt.id}
            receipt_proof = (
                await client.call_method("getReceiptProof", params, models.Response[models.ReceiptProof])
            ).value
    committee, block = Committee(client.genesis.genesis), proof.block
    slot = verify_account_proof(committee, BOB_EUR, proof, "confirmed").context.slot
    assert block.confirmation
    # The vote's slot, its root, the signer bitmap and the scheme.
    altered_blocks = [
        replace(block, confirmation=flip_bit(block.confirmation, index)) for index in (0, 110, 140, 141)
    ]
    altered_blocks += [
        replace(block, confirmation=block.confirmation[:146] + bytes(len(block.confirmation) - 146)),
        replace(block, confirmation=block.confirmation[:-1]),
        replace(block, confirmation=None),
        replace(block, header=flip_bit(block.header, 1)),
        replace(block, results=flip_bit(block.results, 4)),
        replace(block, results=b""),
    ]
    altered_proofs = [replace(proof, block=altered) for altered in altered_blocks]
    altered_proofs += [
        replace(proof, **{name: flip_bit(getattr(proof, name), 8)}) for name in ("record", "path", "state")
    ]
    for altered_proof in altered_proofs:
        with pytest.raises(InvalidProofError):
            verify_account_proof(committee, BOB_EUR, altered_proof, "confirmed")
    with pytest.raises(InvalidProofError, match="not part"):
        verify_account_proof(committee, ALICE_EUR, proof, "confirmed")
    with pytest.raises(InvalidProofError, match="expected finalized"):
        verify_account_proof(committee, BOB_EUR, proof)
    with pytest.raises(InvalidProofError, match="older"):
        verify_account_proof(committee, BOB_EUR, proof, "confirmed", slot + 1)
    with pytest.raises(InvalidProofError, match="another transaction"):
        verify_receipt_proof(committee, "0" * 64, receipt_proof)
    with pytest.raises(InvalidProofError, match="not part"):
        verify_receipt_proof(
            committee, record.receipt.id, replace(receipt_proof, receipt=flip_bit(receipt_proof.receipt, 32))
        )


async def test_orders_and_a_book_subscription_survive_their_validator(tmp_path: Path) -> None:
    with run_cluster(tmp_path / "mesa-data", 4) as cluster:
        async with (
            await cluster.connect() as client,
            await client.subscribe(models.BookTopic(0), "confirmed") as updates,
        ):
            alice, book = await Wallet.open(client, cluster.read_key("alice")), LocalBook()
            book.apply_update((await anext(updates)).update)
            require_applied(
                await alice.execute_instruction(instructions.deposit(0, ALICE_ACME, 3000), "confirmed")
            )
            orders = [
                instructions.place_order(0, Quote(index, "sell", 100 + index % 50, 1))
                for index in range(3000)
            ]
            submission = asyncio.create_task(alice.execute_instructions(orders))
            while not book.get_levels().asks:
                book.apply_update((await anext(updates)).update)
            cluster.kill_validator(client.endpoints.active_index)
            last_height = max(require_applied(outcome).height for outcome in await submission)
            while (updates.cursor or 0) < last_height:
                book.apply_update((await anext(updates)).update)
            assert book.get_levels() == (await client.get_book(0)).value
            assert book.get_levels().asks == [models.PriceLevel(price, 60) for price in range(100, 150)]


async def test_errors_name_their_cause(cluster: Cluster, client: Client) -> None:
    with pytest.raises(RpcError, match="account 99 does not exist") as error:
        await client.get_balance(99)
    assert error.value.name == "not_found"
    with pytest.raises(TypeError, match="comitment"):
        await client.get_balance(1, comitment="confirmed")  # type: ignore[call-arg]
    with pytest.raises(WrongChainError):
        await Client.connect(cluster.addresses, ClientOptions(chain_id="0" * 64))

    async with await Client.connect(
        cluster.addresses, ClientOptions(outcome_timeout=0.2)
    ) as short_lived_client:
        alice = await Wallet.open(short_lived_client, cluster.read_key("alice"))
        transactions = await alice.sign_instructions([pay_bob(1)])
        cluster.kill_validator(0)
        with pytest.raises(OutcomeUnknownError) as unknown:
            await alice.submit_transactions(transactions)
        assert not unknown.value.is_retryable
        assert unknown.value.transactions == transactions
    with pytest.raises(TransportError):
        await Client.connect(cluster.addresses)


def read_manual_script(cluster: Cluster) -> str:
    page = (REPOSITORY / "docs/python.md").read_text()
    script: str = re.findall(r"```python\n(.*?)```", page, re.DOTALL)[0]
    script = script.replace('"127.0.0.1:8900", "127.0.0.1:8901"', repr(cluster.addresses[0]))
    assert "127.0.0.1:8900" not in script
    return script


def test_manual_runs(cluster: Cluster) -> None:
    script = read_manual_script(cluster)
    output = subprocess.check_output([sys.executable, "-c", script], cwd=cluster.directory.parent, text=True)
    assert "bob has 100001250 cents" in output


async def test_example_bot_requotes_and_leaves_no_order(
    cluster: Cluster, client: Client, bob: Wallet
) -> None:
    async def wait_for_asks(prices: list[int]) -> None:
        async with asyncio.timeout(120):
            while [level.price for level in (await client.get_book(0)).value.asks] != prices:  # noqa: ASYNC110
                await asyncio.sleep(0.05)

    script = REPOSITORY / "python/examples/market_maker.py"
    bot = await asyncio.create_subprocess_exec(
        sys.executable, script, cluster.addresses[0], cwd=cluster.directory.parent
    )
    try:
        await wait_for_asks([10_025])
        purchase = instructions.place_order(0, Quote(1, "buy", 10_025, 2), "ioc", funding=(BOB_ACME, BOB_USD))
        require_applied(await bob.execute_instruction(purchase))
        await wait_for_asks([10_050])
    finally:
        bot.kill()
        await bot.wait()
    await wait_for_asks([])


async def test_proven_nonces_tell_paid_from_unpaid(client: Client, alice: Wallet) -> None:
    paid, unsent = await alice.sign_instructions([pay_bob(5), pay_bob(100)])
    await alice.submit_transactions([paid])
    receipts = await alice.prove_nonces([paid.nonce, unsent.nonce])
    assert (receipts[0].id == paid.id, receipts[1].id == unsent.id) == (True, False)
    assert await alice.resubmit_transactions([unsent]) == [models.Superseded()]
