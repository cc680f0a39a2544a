"""The payment queue. Its store is SQLite, unless `.ci/with-postgres` has started a server."""

import asyncio
import contextlib
import os
import re
import secrets
import subprocess
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
from conftest import Cluster, reserve_ports
from msgspec import structs
from test_signers import SlowSigner
from test_successors import run_node, write_successor

from mesa_client import Client, ClientOptions, Wallet, instructions, models
from mesa_client.payment_queue import PaymentAbandonedError, PaymentQueue, StoreChainError, TermsChangedError
from mesa_client.payment_queue.store import Binding, Resolutions
from mesa_client.payment_queue.terms import encode_payment

ALICE_EUR, BOB_EUR, INITIAL_BALANCE = 4, 7, 100_000_000
PAYMENT = instructions.transfer(ALICE_EUR, BOB_EUR, 1)


@pytest.fixture
def location(tmp_path: Path) -> str:
    """A file name or an empty database."""
    if not (server := os.environ.get("MESA_TEST_POSTGRES_URL")):
        return str(tmp_path / "queue 100%.db")
    name = f"queue_{secrets.token_hex(8)}"
    subprocess.run(["psql", f"{server}/postgres", "-qc", f"CREATE DATABASE {name}"], check=True)
    return f"{server}/{name}"


@pytest.fixture
async def store(alice: Wallet, location: str) -> str:
    await PaymentQueue.create_store(alice, location)
    return location


async def read_paid_amount(client: Client) -> int:
    return (await client.get_verified_balance(BOB_EUR)).value.balance - INITIAL_BALANCE


async def test_workers_share_the_first_outcome_of_each_id(alice: Wallet, bob: Wallet, store: str) -> None:
    payments = {f"pay-{index}": PAYMENT for index in range(600)}
    payments["pay-300"] = instructions.transfer(ALICE_EUR, BOB_EUR, 2 * INITIAL_BALANCE)
    payments["Zoë's $1"] = instructions.settle([instructions.Leg(ALICE_EUR, BOB_EUR, 1)])
    async with (
        await PaymentQueue.open(alice, store) as first,
        await PaymentQueue.open(alice, store) as second,
    ):
        outcomes = await asyncio.gather(
            *(queue.submit_payment(*item) for item in payments.items() for queue in (first, second))
        )
        assert outcomes[::2] == outcomes[1::2]
        failures = {
            index: outcome.code for index, outcome in enumerate(outcomes[::2]) if not outcome.is_applied
        }
        assert failures == {300: "insufficient_funds"}
        assert await second.submit_payment("pay-7", PAYMENT) == outcomes[14]
        with pytest.raises(TermsChangedError):
            await first.submit_payment("pay-300", PAYMENT)
        for payment_id, instruction in ("", PAYMENT), ("a\0", PAYMENT), ("noop", instructions.noop()):
            with pytest.raises(ValueError, match="expected"):
                await first.submit_payment(payment_id, instruction)
    assert await read_paid_amount(alice.client) == 600
    with pytest.raises(ValueError, match="belongs to wallet 1, expected 2"):
        await PaymentQueue.open(bob, store)


@pytest.mark.parametrize("is_bound", [False, True])
async def test_worker_paused_beyond_its_lease_does_not_pay_again(
    alice: Wallet, store: str, is_bound: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with await PaymentQueue.open(alice, store, lease_timeout=3600) as paused:
        bind_payments, barrier = paused._store.bind_payments, asyncio.Barrier(2)

        async def bind_with_pause(bindings: Sequence[Binding]) -> None:
            monkeypatch.undo()
            if is_bound:
                await bind_payments(bindings)
            await barrier.wait()
            await barrier.wait()
            if not is_bound:
                await bind_payments(bindings)

        monkeypatch.setattr(paused._store, "bind_payments", bind_with_pause)
        call = asyncio.create_task(paused.submit_payment("paused", PAYMENT))
        await barrier.wait()
        async with await PaymentQueue.open(alice, store, lease_timeout=1) as other:
            outcome = await other.submit_payment("paused", PAYMENT)
        await barrier.wait()
        assert await call == outcome
        # It follows whatever the resumed worker sends.
        await paused.submit_payment("later", PAYMENT)
    assert await read_paid_amount(alice.client) == 2


async def test_malformed_instruction_is_refused(alice: Wallet, store: str) -> None:
    quote, key = instructions.Quote(1, "sell", 2, 3), "11" * 32
    parts = [PAYMENT, instructions.deposit(0, 1, 2), instructions.withdraw(0, 1, 2)]
    parts += [
        instructions.place_order(0, quote, "fok", "cancel_taking", funding) for funding in (None, (1, 2))
    ]
    parts += [instructions.cancel_order(0, 1), instructions.replace_quotes(0, [quote] * 32)]
    parts += [instructions.schedule_cancel(0, 1), instructions.reduce_order(0, 1, 2)]
    valid = [
        instructions.transfer(1, 2, 3, "x" * 64),
        instructions.settle([instructions.Leg(1, 2, 3)] * 64, "x"),
        instructions.mint(1, 2, 3),
        instructions.burn(1, 2, 3),
        instructions.open_wallet(key),
        instructions.open_account(1, 2),
        instructions.place_hold(1, 2, 3, 4, "x"),
        instructions.capture_hold(1, 2, 3, 4),
        instructions.void_hold(1, 2, 3),
        instructions.capture_hold_with_reference(1, 2, 3, 4, "x"),
        instructions.extend_hold(1, 2, 3, 4, 5),
        instructions.capture_hold_part(1, 2, 3, 4, "x"),
        instructions.atomic_batch([*parts, instructions.place_expiring_order(0, quote, 1, "post_only")]),
    ]
    async with await PaymentQueue.open(alice, store) as queue:
        for instruction in valid:
            assert not encode_payment("valid", instruction).is_malformed()
            for encoding in instruction.encoding[:-1], instruction.encoding + b"\0":
                with pytest.raises(ValueError, match="malformed"):
                    await queue.submit_payment("invalid", replace(instruction, encoding=encoding))
        with pytest.raises(ValueError, match="malformed"):
            await queue.submit_payment(
                "invalid", replace(PAYMENT, encoding=PAYMENT.encoding[:-1] + b"A" * 66)
            )


async def test_cancelled_call_withdraws_no_payment(alice: Wallet, store: str) -> None:
    async with await PaymentQueue.open(alice, store) as queue:
        call = asyncio.create_task(queue.submit_payment("cancelled", PAYMENT))
        await asyncio.sleep(0)
        assert call.cancel() and queue._intake._requests
        await queue.submit_payment("later", PAYMENT)
    assert await read_paid_amount(alice.client) == 2


async def test_slow_signers_do_not_exchange_the_lease_forever(
    cluster: Cluster, client: Client, store: str
) -> None:
    # Each call of a signer takes 3 s, which is longer than the initial timeout for progress.
    wallets = [await Wallet.open(client, SlowSigner(cluster.read_key("alice"), 3)) for _ in range(2)]
    async with (
        await PaymentQueue.open(wallets[0], store, lease_timeout=0.3) as first,
        await PaymentQueue.open(wallets[1], store, lease_timeout=0.3),
    ):
        assert (await first.submit_payment("slow", PAYMENT)).is_applied
    assert await read_paid_amount(client) == 1


@pytest.mark.skipif("MESA_TEST_POSTGRES_URL" not in os.environ, reason="it runs under .ci/with-postgres")
async def test_no_statement_is_prepared_inside_a_transaction(alice: Wallet, store: str) -> None:
    """PostgreSQL would not end the transaction of a worker that is paused there."""
    url, requests = urlsplit(store), bytearray()

    async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, copy: bytearray) -> None:
        with contextlib.closing(writer):
            while chunk := await reader.read(1 << 16):
                copy += chunk
                writer.write(chunk)

    async def relay_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        server_reader, server_writer = await asyncio.open_connection(url.hostname, url.port)
        await asyncio.gather(
            copy_bytes(reader, server_writer, requests), copy_bytes(server_reader, writer, bytearray())
        )

    async with await asyncio.start_server(relay_bytes, "127.0.0.1", 0) as server:
        relayed = url._replace(netloc=f"mesa@127.0.0.1:{server.sockets[0].getsockname()[1]}").geturl()
        async with await PaymentQueue.open(alice, relayed, lease_timeout=3600) as queue:
            await queue.submit_payment("first", PAYMENT)
    transactions = re.findall(rb"BEGIN\0(.*?)COMMIT\0", bytes(requests), re.DOTALL)
    assert transactions and b"mesa_transactions" in requests and b"mesa_" not in b"".join(transactions)


async def test_no_outcome_comes_from_a_receipt_with_hidden_payments(
    alice: Wallet, store: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    read_receipt = alice.client.get_verified_receipt

    async def read_as_first_payee(transaction_id: str, **options: Any) -> models.Response[models.Receipt]:
        monkeypatch.undo()
        proven = await read_receipt(transaction_id, **options)
        events = [structs.replace(event, is_hidden=True) for event in proven.value.events[:3]]
        return models.Response(proven.context, structs.replace(proven.value, events=list(events)))

    monkeypatch.setattr(alice.client, "get_verified_receipt", read_as_first_payee)
    async with await PaymentQueue.open(alice, store) as queue:
        excessive = instructions.transfer(ALICE_EUR, BOB_EUR, 2 * INITIAL_BALANCE)
        paid, failed = await asyncio.gather(
            queue.submit_payment("a", PAYMENT), queue.submit_payment("b", excessive)
        )
    assert (paid.code, failed.code, failed.payment_index) == ("applied", "insufficient_funds", 1)


async def test_payments_apply_once_beside_a_busy_payer(alice: Wallet, store: str) -> None:
    async def send_other_payments() -> None:
        while True:
            await alice.execute_instruction(instructions.transfer(3, 6, 1), "confirmed")

    async with await PaymentQueue.open(alice, store) as queue, asyncio.TaskGroup() as tasks:
        other_payer = tasks.create_task(send_other_payments())
        for index in range(5):
            assert (await queue.submit_payment(f"pay-{index}", PAYMENT)).is_applied
        other_payer.cancel()
    assert await read_paid_amount(alice.client) == 5


async def test_unrecorded_payment_is_not_repeated_after_a_recovery(
    cluster: Cluster, alice: Wallet, store: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with await PaymentQueue.open(alice, store) as old_queue:
        has_executed = asyncio.Event()

        async def discard_resolutions(resolutions: Resolutions, _: int = 0) -> None:
            if resolutions:
                has_executed.set()

        monkeypatch.setattr(old_queue._store, "record_resolutions", discard_resolutions)
        call = asyncio.create_task(old_queue.submit_payment("kept", PAYMENT))
        await has_executed.wait()
        with reserve_ports() as archive_port:
            write_successor(cluster, archive_port)
            address, archive = cluster.addresses[0], f"127.0.0.1:{archive_port}"
            async with (
                run_node("validator", cluster.directory / "next/validator-0/config.toml", address),
                run_node("archive", cluster.directory / "next/predecessor/archive.toml", archive),
                await Client.connect(address, ClientOptions(old_archives=[archive])) as client,
                await PaymentQueue.open(await Wallet.open(client, cluster.read_key("alice")), store) as queue,
            ):
                assert (await queue.submit_payment("kept", PAYMENT)).chain_id == cluster.chain_id
                # A worker of the ended chain resumes between its check of the chain and its insert.
                await old_queue._store.insert_payments([encode_payment("unsent", PAYMENT)])
                for _ in range(2):
                    with pytest.raises(PaymentAbandonedError):
                        await queue.submit_payment("unsent", PAYMENT)
                assert (await queue.submit_payment("new", PAYMENT)).chain_id == client.genesis.chain_id
                assert await read_paid_amount(client) == 2
        with pytest.raises(StoreChainError):
            await call
