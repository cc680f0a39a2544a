"""Payment ids on real nodes. `test_payment_workers.py` has several processes."""

import asyncio
import base64
import contextlib
import importlib
import os
import signal
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import pytest
from conftest import Cluster, reserve_ports, run_cluster
from test_cluster import require_applied
from test_faults import (
    ALICE_EUR,
    ALICE_USD,
    BOB_EUR,
    BOB_USD,
    INITIAL_BALANCE,
    TEST_TIMEOUT_SECONDS,
    open_wallet,
)
from test_known_issues import run_command
from test_rules_versions import activate_version
from test_successors import run_node, write_successor

from mesa_client import (
    Client,
    ClientOptions,
    MigrationRequiredError,
    PaymentConflictError,
    PaymentIdsUnsupportedError,
    PaymentKey,
    PaymentOptions,
    PaymentUnresolvedError,
    RpcError,
    SigningKey,
    UnconfirmedError,
    Wallet,
    instructions,
    models,
)
from mesa_client.extensions import FIRST_POSITION, ZERO_HASH
from mesa_client.instructions import Instruction, Quote
from mesa_client.payments.positions import advance_position

PAYMENT = instructions.transfer(ALICE_EUR, BOB_EUR, 1)
SMALL_LOG = PaymentOptions(max_log_records=32)
ALICE = 1


def list_payments(count: int, prefix: str = "INV") -> list[tuple[PaymentKey | str, Instruction]]:
    return [(f"{prefix}-{index}", PAYMENT) for index in range(count)]


async def read_paid_amount(client: Client) -> int:
    return (
        await client.get_verified_balance(BOB_EUR, commitment="confirmed")
    ).value.balance - INITIAL_BALANCE


async def read_log(client: Client) -> models.PaymentLogInfo:
    params = {"wallet": ALICE, "commitment": "confirmed"}
    return (await client.call_method("getPaymentLog", params, models.Response[models.PaymentLogInfo])).value


async def start_worker(cluster: Cluster, client: Client, options: PaymentOptions = SMALL_LOG) -> Wallet:
    """Returns alice's wallet without the caches of earlier payments."""
    wallet = await Wallet.open(client, cluster.read_key("alice"))
    wallet.payment_options = options
    return wallet


async def evict_records(wallet: Wallet) -> None:
    await wallet.submit_payments(list_payments(60, "filler"), "confirmed")
    assert (await read_log(wallet.client)).first.index > 16


class RecordForger:
    """Changes the id of each record, and gives the log's end the chain value that follows from that."""

    def __init__(self) -> None:
        self._records = bytearray()

    def forge_page(self, page: dict[str, Any]) -> None:
        records, end = bytearray(base64.b64decode(page["records"])), page["log"]["end"]
        records[::64] = bytes(byte ^ 1 for byte in records[::64])
        offset = self._records.find(records[:64]) if records[:64] in self._records else len(self._records)
        self._records[offset : offset + len(records)] = records
        page.update(records=base64.b64encode(records).decode(), chainValue=None)
        end["chainValue"] = advance_position(
            FIRST_POSITION, bytes(self._records[: 64 * end["index"]])
        ).chain_value


def test_name_has_the_id_of_the_rust_client() -> None:
    assert PaymentKey.from_name("INV-1001").id == "e68ee9047b5c78e9fd5a1e83db8b1edb306020d4"


def test_import_of_the_queue_names_the_upgrade_step() -> None:
    with pytest.raises(ImportError, match="mesa migrate --queue"):
        importlib.import_module("mesa_client.payment_queue")


async def test_id_has_one_outcome(alice: Wallet, client: Client) -> None:
    assert await alice.get_payment_status("a") is None
    first, second = await alice.submit_payment("a", PAYMENT), await alice.submit_payment("a", PAYMENT)
    status = await alice.get_payment_status("a")
    assert (first.code, first.is_repeated, second.code, second.is_repeated) == (
        "applied",
        False,
        "applied",
        True,
    )
    assert status and (status.height, status.transaction_id) == (first.height, first.transaction_id)
    with pytest.raises(PaymentConflictError):
        await alice.submit_payment("a", instructions.transfer(ALICE_EUR, BOB_EUR, 2))
    assert [item.code for item in await alice.cancel_payments(["a", "b"])] == ["applied", "payment_cancelled"]
    assert (await alice.retry_payments([("b", PAYMENT)]))[0].code == "payment_cancelled"

    excessive = instructions.transfer(ALICE_EUR, BOB_EUR, INITIAL_BALANCE)
    assert (await alice.submit_payment("c", excessive)).code == "insufficient_funds"
    assert (await alice.submit_payment("c", excessive)).is_repeated
    assert [item.code for item in await alice.retry_payments([("c", PAYMENT)] * 2)] == ["applied"] * 2
    assert await read_paid_amount(client) == 2 and (await client.get_wallet(ALICE)).value.nonce == 0
    assert await alice.submit_payments([]) == []


async def test_invalid_payment_sends_nothing(alice: Wallet, client: Client) -> None:
    for instruction in (
        instructions.noop(),
        instructions.transfer_batch(ALICE_EUR, [instructions.Payment(7, 1)]),
    ):
        with pytest.raises(ValueError, match="pass the transfers of a batch"):
            await alice.submit_payment("a", instruction)
    with pytest.raises(ValueError, match="not empty"):
        await alice.submit_payment("", PAYMENT)
    with pytest.raises(TypeError, match="expected a list"):
        await alice.cancel_payments("INV-1")
    with pytest.raises(ValueError, match="expected at most the block time"):
        await alice.submit_payment(PaymentKey.from_name("a", int(1000 * time.time()) + 3_600_000), PAYMENT)
    trade_key = SigningKey(bytes(32), ALICE)
    require_applied(await alice.execute_instruction(instructions.grant_trade_key(trade_key.public_key)))
    with pytest.raises(ValueError, match="expected its main key"):
        await (await Wallet.open(client, trade_key)).submit_payment("a", PAYMENT)
    assert await read_paid_amount(client) == 0


async def test_concurrent_calls_share_full_batches_and_grow_the_log(
    cluster: Cluster, alice: Wallet, client: Client
) -> None:
    await alice.set_sponsor(cluster.read_key("carol"))
    payments = [
        (f"INV-{i}", instructions.transfer(ALICE_EUR, BOB_EUR, 1, "x" * (i % 65))) for i in range(5000)
    ]
    outcomes = await asyncio.gather(*(alice.submit_payment(*payment) for payment in payments))
    assert sorted(outcome.log_index for outcome in outcomes) == list(range(5000))
    assert len({outcome.transaction_id for outcome in outcomes}) < 100
    assert all(
        outcome.is_applied and outcome.is_repeated for outcome in await alice.submit_payments(payments)
    )
    assert {item.code for item in await alice.cancel_payments(f"other-{i}" for i in range(300))} == {
        "payment_cancelled"
    }
    assert await read_paid_amount(client) == 5000 and (await read_log(client)).first.index == 0


async def test_calls_that_wait_for_a_scan_share_batches(cluster: Cluster, client: Client) -> None:
    wallet = await start_worker(cluster, client, PaymentOptions(max_log_records=1024))
    outcomes = await asyncio.gather(
        *(wallet.submit_payment(*item, "confirmed") for item in list_payments(4000))
    )
    assert await read_paid_amount(client) == 4000 and len({item.transaction_id for item in outcomes}) < 100


@pytest.mark.parametrize("max_records", [0, 32])
async def test_evicted_id_keeps_its_outcome(
    cluster: Cluster, client: Client, tmp_path: Path, max_records: int
) -> None:
    wallet = await start_worker(cluster, client, PaymentOptions(max_records))
    generated = msgspec.json.decode(msgspec.json.encode(await wallet.generate_payment_key()), type=PaymentKey)
    keys: list[PaymentKey | str] = [
        "named",
        generated,
        PaymentKey.from_name("timed", int(1000 * time.time())),
    ]
    await wallet.submit_payments([(key, PAYMENT) for key in keys], "confirmed")
    await wallet.cancel_payment("cancelled", "confirmed")
    await evict_records(wallet)
    cache = tmp_path / "records"
    all_options = [
        PaymentOptions(max_records, trusts_id_index=True),
        *[PaymentOptions(max_records, cache)] * 3,
    ]
    for index, options in enumerate(all_options):
        if index == 3:
            cache.write_bytes(b"\1" + cache.read_bytes()[1:][::-1])
        wallet = await start_worker(cluster, client, options)
        outcomes = await wallet.submit_payments(
            [(key, PAYMENT) for key in [*keys, "cancelled", f"new-{index}"]]
        )
        assert [item.code for item in outcomes] == ["applied"] * 3 + ["payment_cancelled", "applied"]
        assert (await wallet.cancel_payment("named", "confirmed")).is_applied
        statuses = await wallet.get_payment_statuses(["named", "absent"], "confirmed")
        assert [status and status.code for status in statuses] == ["applied", None]
        with pytest.raises(PaymentConflictError):
            await wallet.submit_payment("named", instructions.transfer(ALICE_EUR, BOB_EUR, 2))
    assert await read_paid_amount(client) == 3 + 60 + 4


async def test_only_a_name_without_a_start_needs_the_evicted_records(
    cluster: Cluster, client: Client
) -> None:
    """The listed node has pruned the blocks of earlier payments."""
    await evict_records(await start_worker(cluster, client))
    first_index, requested_indexes = (await read_log(client)).first.index, dict[int, int]()

    def refuse_history(_: str, message: Any) -> None:
        if requested_indexes.get(message["id"], first_index) < first_index:
            data = {"name": "history_unavailable", "isPermanent": True}
            message.update(result=None, error={"code": 2005, "message": "pruned", "data": data})

    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        proxy.alter_request = lambda item: requested_indexes.update(
            {item["id"]: item["params"].get("firstIndex", first_index)}
        )
        wallet.payment_options, proxy.alter_message = SMALL_LOG, refuse_history
        with pytest.raises(RpcError, match="history_unavailable"):
            await wallet.submit_payment("unused", PAYMENT)
        assert (await wallet.submit_payment("filler-59", PAYMENT)).is_repeated
        for key in await wallet.generate_payment_key(), PaymentKey.from_name("new", int(1000 * time.time())):
            assert (await wallet.submit_payment(key, PAYMENT)).is_applied
    assert await read_paid_amount(client) == 62


async def test_forged_records_pay_no_id_again(cluster: Cluster, client: Client) -> None:
    await evict_records(await start_worker(cluster, client))
    async with open_wallet(cluster, 2, hedge_delay=None) as (wallet, proxies):
        wallet.payment_options = SMALL_LOG
        proxies[wallet.client.endpoints.active_index].alterations["getPaymentRecords"] = (
            RecordForger().forge_page
        )
        outcome = await wallet.submit_payment("filler-0", PAYMENT)
        assert (outcome.code, outcome.is_repeated, outcome.log_index) == ("applied", True, 0)
    history = [record.receipt.code async for record in client.iter_history(ALICE_USD)]
    assert history[0] == "invalid_position" and await read_paid_amount(client) == 60


async def test_invented_record_is_no_outcome(cluster: Cluster, alice: Wallet) -> None:
    await alice.submit_payment("other", PAYMENT)
    record = {"index": 0, "code": "applied", "termsHash": ZERO_HASH, "height": 1, "timestampMs": 1}
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        assert await wallet.get_payment_status("other")
        proxy.alterations["getPayments"] = lambda infos: infos[0].update(status="settled", record=record)
        with pytest.raises(UnconfirmedError, match="hold 0 of"):
            await wallet.get_payment_status("unpaid")


async def test_paused_worker_pays_no_id_again(cluster: Cluster, client: Client) -> None:
    """Its transaction arrives after another worker has paid the id, and after the record's eviction."""
    is_signed, can_continue = asyncio.Event(), asyncio.Event()

    async def delay_submission(request: Any) -> None:
        if request["method"] == "submitAndWait":
            is_signed.set()
            await can_continue.wait()

    other = await start_worker(cluster, client)
    await other.reserve_payment_log(32)
    async with open_wallet(cluster, 1) as (paused, (proxy,)):
        paused.payment_options, proxy.alter_request = SMALL_LOG, delay_submission
        call = asyncio.create_task(paused.submit_payment("INV-1", PAYMENT))
        await is_signed.wait()
        await other.submit_payment("INV-1", PAYMENT, "confirmed")
        await evict_records(other)
        can_continue.set()
        assert (await call).is_repeated
    assert await read_paid_amount(client) == 61


async def test_busy_payer_on_the_wallet_delays_no_payment(
    cluster: Cluster, alice: Wallet, client: Client
) -> None:
    """Before each submission of the worker, another program consumes the wallet's next nonces."""
    submissions = []

    async def consume_nonces(request: Any) -> None:
        if request["method"] == "submitAndWait":
            submissions.append(await alice.execute_instructions([instructions.noop()] * 100, "confirmed"))

    await alice.reserve_payment_log(32)
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        proxy.alter_request = consume_nonces
        outcome = await wallet.submit_payment("INV-1", PAYMENT)
    assert submissions and outcome.is_applied and not outcome.is_repeated
    assert outcome.transaction and outcome.transaction.nonce == 0 and await read_paid_amount(client) == 1


async def test_cancelled_call_and_missing_fee_funds_leave_the_id_payable(
    cluster: Cluster, client: Client
) -> None:
    alice, bob = await start_worker(cluster, client), await Wallet.open(client, cluster.read_key("bob"))
    for timeout in 0, 0.002, 0.005, 0.01, 0.02:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(alice.submit_payment("a", PAYMENT), timeout)
    assert (await alice.submit_payment("a", PAYMENT)).is_applied
    balance = (await client.get_balance(ALICE_USD)).value.balance
    require_applied(await alice.execute_instruction(instructions.transfer(ALICE_USD, BOB_USD, balance - 1)))
    with pytest.raises(PaymentUnresolvedError, match="fee"):
        await alice.submit_payment("b", PAYMENT)
    require_applied(await bob.execute_instruction(instructions.transfer(BOB_USD, ALICE_USD, 100)))
    assert (await alice.submit_payment("b", PAYMENT)).is_applied and await read_paid_amount(client) == 2


async def test_wallet_of_an_earlier_version_waits_for_its_migration(tmp_path: Path) -> None:
    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=4", "rules_version=6") as cluster:
        async with await cluster.connect() as client:
            alice, bob, carol = [
                await Wallet.open(client, cluster.read_key(name)) for name in ("alice", "bob", "carol")
            ]
            assert not (await client.estimate_expiry_after(5)).is_timed
            with pytest.raises(PaymentIdsUnsupportedError, match="approve-rules 7"):
                await alice.submit_payment("a", PAYMENT)
            assert (await client.get_wallet(ALICE)).value.nonce == 0
            require_applied(await alice.execute_instruction(instructions.noop()))
            await activate_version(7, cluster, alice)
            for call in (
                alice.submit_payment("a", PAYMENT),
                alice.cancel_payment("a"),
                alice.get_payment_status("a"),
            ):
                with pytest.raises(MigrationRequiredError, match="mesa migrate --finish"):
                    await call
            # A log without pages evicts this record, which does not show a migration.
            alice.payment_options = PaymentOptions(max_log_records=0)
            assert (await alice.submit_payment(await alice.generate_payment_key(), PAYMENT)).is_applied
            with pytest.raises(MigrationRequiredError):
                await alice.submit_payment("a", PAYMENT)
            # Release 0.5.0 may use a wallet nonce after the activation, too.
            require_applied(await carol.execute_instruction(instructions.noop()))
            with pytest.raises(MigrationRequiredError):
                await carol.cancel_payment("a")
            assert await bob.get_payment_status("a") is None
            assert (await bob.cancel_payment("a")).code == "payment_cancelled"
            await asyncio.to_thread(run_command, cluster, "migrate --key alice --finish")
            assert (await alice.submit_payment("a", PAYMENT)).is_applied
            assert await read_paid_amount(client) == 2


async def test_command_and_library_share_an_id(cluster: Cluster, alice: Wallet, client: Client) -> None:
    transfer = "transfer --key alice --to bob --asset EUR --amount 0.01 --payment-id"
    await asyncio.to_thread(run_command, cluster, f"{transfer} first")
    outcomes = await alice.submit_payments([("first", PAYMENT), ("second", PAYMENT)])
    await asyncio.to_thread(run_command, cluster, f"{transfer} second", check=False)
    assert [item.is_repeated for item in outcomes] == [True, False] and await read_paid_amount(client) == 2


async def test_evicted_id_of_an_ended_chain_is_found_in_its_archive(cluster: Cluster) -> None:
    async with await cluster.connect() as client:
        await evict_records(wallet := await start_worker(cluster, client))
        await wallet.submit_payment("last", PAYMENT)
    with reserve_ports() as archive_port:
        write_successor(cluster, archive_port)
        address, archive = cluster.addresses[0], f"127.0.0.1:{archive_port}"
        async with (
            run_node("validator", cluster.directory / "next/validator-0/config.toml", address),
            run_node("archive", cluster.directory / "next/predecessor/archive.toml", archive),
            await Client.connect(address, ClientOptions(old_archives=[archive], retry_timeout=120)) as client,
        ):
            wallet = await start_worker(cluster, client)
            outcomes = await wallet.submit_payments([("filler-0", PAYMENT), ("new", PAYMENT)])
            assert [(item.code, item.is_repeated) for item in outcomes] == [
                ("applied", True),
                ("applied", False),
            ]
            assert await read_paid_amount(client) == 62


async def test_hold_with_an_id_is_placed_once_extended_and_captured(
    alice: Wallet, bob: Wallet, client: Client
) -> None:
    outcomes = []
    for lifetime in 600, 700:
        expiry = await client.estimate_expiry_after(lifetime)
        outcomes.append(
            await alice.submit_payment("h", instructions.build_hold(ALICE_EUR, BOB_EUR, 9, expiry, "rent"))
        )
    [hold] = [hold async for hold in client.iter_holds(BOB_EUR)]
    assert [outcome.get_hold_id() for outcome in outcomes] == [hold.hold_id] * 2 and hold.deadline_ms
    extension = require_applied(
        await alice.execute_instruction(await client.build_hold_extension(hold, 1, 900))
    )
    assert isinstance(change := extension.receipt.events[1], models.TimedHoldChanged)
    assert change.amount == 10 and change.deadline_ms >= hold.deadline_ms + 300_000
    capture = await bob.submit_payment("c", await client.build_capture(hold, 10))
    assert (
        capture.transaction
        and capture.transaction.reference == "rent"
        and await read_paid_amount(client) == 10
    )


async def test_deadlines_pass_during_an_outage(
    cluster: Cluster, alice: Wallet, bob: Wallet, client: Client
) -> None:
    require_applied(await alice.execute_instruction(instructions.deposit(0, ALICE_USD, 100_000)))
    expiry = await client.estimate_expiry_after(4)
    timed: Sequence[Instruction] = [
        instructions.build_hold(ALICE_EUR, BOB_EUR, 9, expiry),
        instructions.build_expiring_order(0, Quote(1, "buy", 100, 1), expiry),
        instructions.build_scheduled_cancel(0, expiry),
    ]
    async with asyncio.timeout(TEST_TIMEOUT_SECONDS):
        outcomes = await alice.execute_instructions(timed, "confirmed")
        os.kill(cluster.process_ids[0], signal.SIGSTOP)
        try:
            await asyncio.sleep(expiry.value / 1000 - time.time() + 0.5)
        finally:
            os.kill(cluster.process_ids[0], signal.SIGCONT)
        while (await client.get_block(commitment="confirmed")).value.timestamp_ms < expiry.value:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
    hold_id, *_ = (require_applied(outcome).nonce for outcome in outcomes)
    assert hold_id is not None
    capture = await bob.submit_payment("c", instructions.capture_hold(ALICE_EUR, BOB_EUR, hold_id, 9))
    assert capture.code in ("hold_expired", "unknown_hold") and not (await client.get_book(0)).value.bids
