"""The payment queue. Its store is SQLite, unless `.ci/with-postgres` has started a server."""

import asyncio
import os
import re
import secrets
import subprocess
import sys
from collections.abc import Sequence
from importlib import resources
from pathlib import Path

import pytest
from conftest import REPOSITORY, Cluster, reserve_ports
from test_successors import run_node, write_successor

from mesa_client import Client, ClientOptions, Wallet, instructions
from mesa_client.payment_queue import PaymentAbandonedError, PaymentQueue, StoreChainError, TermsChangedError
from mesa_client.payment_queue.store import Binding, Resolutions
from mesa_client.payment_queue.terms import encode_payment

ALICE_EUR, BOB_EUR, INITIAL_BALANCE = 4, 7, 100_000_000
PAYMENT = instructions.transfer(ALICE_EUR, BOB_EUR, 1)


@pytest.fixture
def store(tmp_path: Path) -> str:
    if not (server := os.environ.get("MESA_TEST_POSTGRES_URL")):
        return str(tmp_path / "queue.db")
    name = f"queue_{secrets.token_hex(8)}"
    subprocess.run(["psql", f"{server}/postgres", "-qc", f"CREATE DATABASE {name}"], check=True)
    return f"{server}/{name}"


async def read_paid_amount(client: Client) -> int:
    return (await client.get_verified_balance(BOB_EUR)).value.balance - INITIAL_BALANCE


def test_statements_equal_those_of_the_rust_crate() -> None:
    actual = (resources.files("mesa_client.payment_queue") / "queue.sql").read_text()
    assert actual == (REPOSITORY / "crates/queue/src/queue.sql").read_text()


def test_example_of_the_manual_pays_once(cluster: Cluster) -> None:
    [script] = re.findall(
        r"```python\n(.*?)```", (REPOSITORY / "docs/payment-queue.md").read_text(), re.DOTALL
    )
    command = [sys.executable, "-c", script.replace("127.0.0.1:8900", cluster.addresses[0])]
    first, second = (subprocess.check_output(command, cwd=cluster.directory.parent) for _ in range(2))
    assert first == second and first.startswith(b"applied")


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

        async def discard_resolutions(resolutions: Resolutions) -> None:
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
