"""A queue's store loses commits."""

import asyncio
import contextlib
import json
import math
import signal
from base64 import b64decode
from dataclasses import replace
from typing import Any

import pytest
from conftest import Cluster, reserve_ports
from known_issues import KnownIssueError, known_issue
from test_faults import Proxy
from test_faulty_validators import replace_with_error
from test_payment_queue import PAYMENT, location, read_paid_amount
from test_queue_scenarios import (
    PROGRAMS,
    Launcher,
    execute_sql,
    launcher,
    needs_sqlite,
    program,
    wait_until,
)
from test_successors import run_node, run_proxy, write_successor

from mesa_client import Client, SignedTransaction, Wallet, instructions

__all__ = ["launcher", "location", "program"]

TABLES = "mesa_queue", "mesa_payments", "mesa_transactions"
ENVELOPE_BYTES = 34
STOP_MESSAGE = "its store lacks its executed transaction"


def read_checkpoint(store: str, column: str) -> str:
    return execute_sql(store, f"SELECT {column} FROM mesa_transactions WHERE transaction_id = 'checkpoint'")[
        0
    ]


async def send_noop(wallet: Wallet) -> None:
    await wallet._refresh_nonce()
    await wallet.execute_instruction(instructions.noop())


def has_nonce(message: Any, chain_id: str, nonce: int) -> bool:
    """Whether `message` answers `getTransactionByNonce` for `nonce`."""
    record = message.get("result", {}).get("value")
    return (
        bool(record) and SignedTransaction.decode(chain_id, b64decode(record["transaction"])).nonce == nonce
    )


def record_lookups(proxy: Proxy, first_kept_nonce: int = 0, *, is_permanent: bool = False) -> set[int]:
    """Returns the nonces that `proxy` is asked for. It reports those below `first_kept_nonce` as pruned."""
    nonces, request_nonces = set[int](), dict[int, int]()

    def observe_request(request: Any) -> None:
        if request["method"] == "getTransactionByNonce":
            request_nonces[request["id"]] = nonce = int(request["params"]["nonce"])
            nonces.add(nonce)

    def deny_history(method: str, message: Any) -> None:
        if method == "getTransactionByNonce" and request_nonces.get(message["id"], 0) < first_kept_nonce:
            message.setdefault("result", None)
            replace_with_error(message, 2005, "history_unavailable")
            message["error"]["data"]["isPermanent"] = is_permanent

    proxy.alter_request, proxy.alter_message = observe_request, deny_history
    return nonces


async def send_noops(wallet: Wallet, count: int) -> None:
    await wallet._refresh_nonce()
    for _ in range(count // 250):
        await wallet.execute_instructions([instructions.noop()] * 250)


def write_backup(store: str) -> None:
    copies = "".join(f"CREATE TABLE {table}_backup AS SELECT * FROM {table}; " for table in TABLES)
    execute_sql(store, f"BEGIN; {copies} COMMIT")


def restore_backup(store: str) -> None:
    override = "OVERRIDING SYSTEM VALUE" if "://" in store else ""
    copies = "".join(
        f"DELETE FROM {table}; INSERT INTO {table} {override} SELECT * FROM {table}_backup; "
        for table in TABLES
    )
    execute_sql(store, f"BEGIN; UPDATE mesa_queue SET revision = revision; {copies} COMMIT")


async def test_restored_store_stops_until_it_is_resumed(
    launcher: Launcher, alice: Wallet, location: str
) -> None:
    """Another worker restores. Other payers' transactions surround the forgotten one."""
    first = await launcher.pay_once("create", location)
    write_backup(location)
    await alice._refresh_nonce()
    await alice.execute_instructions([instructions.noop()] * 70)
    async with launcher.run_worker("open", location) as worker:
        await worker.submit_payment("INV-2")
    await send_noop(alice)
    # The first forgotten one is a `noop` if the worker needed one as its barrier.
    query = "SELECT transaction_id FROM mesa_transactions WHERE codes IS NOT NULL ORDER BY revision"
    forgotten_id = execute_sql(location, query)[1]
    restore_backup(location)
    other_program = PROGRAMS["python"]
    other = replace(launcher, program=other_program)
    async with other.run_worker("open", location) as worker:
        for result in await worker.submit_payments({"INV-2": 1, "INV-3": 1}):
            assert f"{STOP_MESSAGE} {forgotten_id}" in result.code
    assert await read_paid_amount(alice.client) == 2
    async with other.run_worker("resume=INV-1,INV-2,INV-4", location) as worker:
        results = await worker.submit_payments({f"INV-{number}": 1 for number in range(1, 5)})
    assert (results[0], results[2].code) == (first, "applied")
    assert all("passed to resume_store as paid" in result.code for result in results[1::2])
    # A worker of release 0.4.0 reports each of these ids as lost.
    query = "SELECT payment_ids FROM mesa_transactions WHERE recovery_status = 'forgotten'"
    assert execute_sql(location, query) == ["[]"]
    assert await read_paid_amount(alice.client) == 3


async def test_running_worker_stops_after_a_failover(
    launcher: Launcher, client: Client, location: str
) -> None:
    """The restored store has the worker's own lease."""
    async with launcher.run_worker("create", location) as worker:
        await worker.submit_payment("INV-1")
        write_backup(location)
        await worker.submit_payment("INV-2")
        restore_backup(location)
        assert STOP_MESSAGE in (await worker.submit_payment("INV-2")).code
        async with launcher.run_worker("resume=INV-2", location):
            assert (await worker.submit_payment("INV-3")).code == "applied"
    assert await read_paid_amount(client) == 3


@needs_sqlite
@pytest.mark.parametrize("is_copy", [True, False], ids=["copy", "other_queue"])
async def test_second_store_stops_only_if_it_is_a_copy(
    launcher: Launcher, client: Client, location: str, is_copy: bool
) -> None:
    second_location = f"{location}.2"
    await launcher.pay_once("create", location)
    if is_copy:
        execute_sql(location, f"VACUUM INTO '{second_location}'")
    async with launcher.run_worker("open" if is_copy else "create", second_location) as second:
        await second.submit_payment("INV-2")
        async with launcher.run_worker("open", location) as first:
            result = await first.submit_payment("INV-2")
    assert (STOP_MESSAGE if is_copy else "applied") in result.code
    assert await read_paid_amount(client) == (2 if is_copy else 3)


@needs_sqlite
async def test_worker_stops_once_a_running_copy_supersedes_it(
    launcher: Launcher, client: Client, location: str
) -> None:
    async with launcher.run_worker("create", location) as first:
        await first.submit_payment("INV-1")
        execute_sql(location, f"VACUUM INTO '{location}.2'")
        async with launcher.run_worker("open", f"{location}.2") as second:
            await second.submit_payment("INV-2")
        assert STOP_MESSAGE in (await first.submit_payment("INV-2")).code
    assert await read_paid_amount(client) == 2


@needs_sqlite
async def test_equal_payments_differ_without_their_envelopes(launcher: Launcher, location: str) -> None:
    """Two copies of a store can sign equal envelopes, and would take one execution for their own."""
    async with launcher.run_worker("create", location) as worker:
        for payment_id in "INV-1", "INV-2":
            await worker.submit_payment(payment_id)
    query = "SELECT encoding FROM mesa_transactions WHERE codes IS NOT NULL"
    first, second = (
        SignedTransaction.decode(launcher.cluster.chain_id, bytes.fromhex(encoding)).get_body()
        for encoding in execute_sql(location, query)
    )
    assert first[ENVELOPE_BYTES:] != second[ENVELOPE_BYTES:]


async def test_each_lease_has_a_new_token(launcher: Launcher, location: str) -> None:
    """Otherwise a backup from the worker's earlier lease would continue its current one."""
    query = "SELECT lease_token FROM mesa_queue WHERE lease_token <> ''"
    async with launcher.run_worker("create", location) as worker:
        await worker.submit_payment("INV-1")
        first_tokens = execute_sql(location, query)
        execute_sql(location, "UPDATE mesa_queue SET lease_token = ''")
        await worker.submit_payment("INV-2")
        assert execute_sql(location, query) != first_tokens


async def test_idle_worker_finds_a_transaction_that_was_pending(
    launcher: Launcher, alice: Wallet, location: str
) -> None:
    async with launcher.run_worker("create", location) as worker:
        await worker.submit_payment("INV-1")
        await send_noop(alice)
        await wait_until(lambda: read_checkpoint(location, "height") == "2")
        alice._marker = int(read_checkpoint(location, "slot"))
        await alice.execute_instruction(PAYMENT)
        await wait_until(lambda: read_checkpoint(location, "height || recovery_status") != "2")
        assert STOP_MESSAGE in (await worker.submit_payment("INV-2")).code


@pytest.mark.parametrize("is_restored", [False, True], ids=["intact", "restored"])
async def test_check_skips_only_pruned_transactions(
    launcher: Launcher, alice: Wallet, location: str, is_restored: bool
) -> None:
    def deny_history(method: str, message: Any) -> None:
        if method == "getTransactionByNonce" and has_nonce(message, launcher.cluster.chain_id, 1):
            replace_with_error(message, 2005, "history_unavailable")

    await launcher.pay_once("create", location)
    await send_noop(alice)
    if is_restored:
        write_backup(location)
        async with launcher.run_worker("open", location) as worker:
            await worker.submit_payment("INV-2")
        restore_backup(location)
    async with run_proxy(launcher.addresses[0]) as proxy:
        proxy.alter_message = deny_history
        async with replace(launcher, addresses=[proxy.address]).run_worker("open", location) as worker:
            assert (STOP_MESSAGE if is_restored else "applied") in (await worker.submit_payment("INV-2")).code
    assert await read_paid_amount(alice.client) == 2


async def test_only_nonces_without_a_dispatcher_need_history(
    launcher: Launcher, alice: Wallet, location: str
) -> None:
    """The node reports its history as permanently unavailable."""
    async with launcher.run_worker("create", location) as worker:
        await worker.submit_payment("INV-1")
        await send_noop(alice)
        await wait_until(lambda: read_checkpoint(location, "height") == "2")
    async with run_proxy(launcher.addresses[0]) as proxy:
        nonces = record_lookups(proxy, 4, is_permanent=True)
        pruned = replace(launcher, addresses=[proxy.address])
        async with pruned.run_worker("open", location) as worker:
            assert (await worker.submit_payment("INV-2")).code == "applied"
        assert not nonces & {0, 1}
        await send_noop(alice)
        async with pruned.run_worker("open", location) as worker:
            assert (await worker.submit_payment("INV-3")).code == "applied"
        assert 3 in nonces
    assert await read_paid_amount(alice.client) == 3


@needs_sqlite
@pytest.mark.parametrize("is_permanent", [False, True], ids=["pruned", "permanent"])
async def test_restore_is_found_behind_a_pruned_node(
    launcher: Launcher, client: Client, location: str, is_permanent: bool
) -> None:
    async with launcher.run_worker("create", location) as worker:
        write_backup(location)
        await worker.submit_payment("INV-1")
    restore_backup(location)
    async with run_proxy(launcher.addresses[0]) as proxy:
        record_lookups(proxy, 1, is_permanent=is_permanent)
        addresses = [f"{proxy.address},{launcher.addresses[0]}"]
        async with replace(launcher, addresses=addresses).run_worker("open", location) as worker:
            assert STOP_MESSAGE in (await worker.submit_payment("INV-1")).code
    assert await read_paid_amount(client) == 1


def alter_lookups(proxy: Proxy, name: str, count: float = math.inf) -> None:
    """Replaces the first `count` answers to `getTransactionByNonce` with the error `name`, or with null."""
    codes = {"overloaded": 2000, "catching_up": 2002, "not_found": 3000}

    def alter_answer(method: str, message: Any) -> None:
        nonlocal count
        if method == "getTransactionByNonce" and (count := count - 1) >= 0:
            if name == "null":
                message["result"]["value"] = None
            else:
                replace_with_error(message, codes[name], name)

    proxy.alter_message = alter_answer


@needs_sqlite
@pytest.mark.parametrize("name", ["overloaded", "catching_up"])
async def test_restore_is_found_on_a_briefly_unavailable_node(
    launcher: Launcher, client: Client, location: str, name: str
) -> None:
    """The other node denies the history."""
    async with launcher.run_worker("create", location) as worker:
        write_backup(location)
        await worker.submit_payment("INV-1")
    restore_backup(location)
    async with run_proxy(launcher.addresses[0]) as faulty, run_proxy(launcher.addresses[0]) as correct:
        record_lookups(faulty, 1, is_permanent=name == "overloaded")
        alter_lookups(correct, name, 5)
        addresses = [f"{faulty.address},{correct.address}"]
        async with replace(launcher, addresses=addresses).run_worker("open", location) as worker:
            assert STOP_MESSAGE in (await worker.submit_payment("INV-1")).code
    assert await read_paid_amount(client) == 1


@needs_sqlite
async def test_lookups_are_repeated_while_some_succeed(
    launcher: Launcher, alice: Wallet, location: str
) -> None:
    """The first lookup of the forgotten transaction fails, as after `retry_timeout` at a rate limit."""
    is_denied = False

    def deny_once(method: str, message: Any) -> None:
        nonlocal is_denied
        is_lookup = method == "getTransactionByNonce"
        if is_lookup and not is_denied and has_nonce(message, launcher.cluster.chain_id, 0):
            is_denied = True
            replace_with_error(message, 2005, "history_unavailable")

    async with launcher.run_worker("create", location) as worker:
        write_backup(location)
        await worker.submit_payment("INV-1")
    await send_noop(alice)
    restore_backup(location)
    async with run_proxy(launcher.addresses[0]) as proxy:
        proxy.alter_message = deny_once
        async with replace(launcher, addresses=[proxy.address]).run_worker("open", location) as worker:
            assert STOP_MESSAGE in (await worker.submit_payment("INV-1")).code


@needs_sqlite
async def test_faulty_nodes_do_not_block_the_check_at_a_pruned_nonce(
    launcher: Launcher, alice: Wallet, location: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    await launcher.pay_once("create", location)
    monkeypatch.setenv("MESA_TEST_RETRY_SECONDS", "5")
    await send_noop(alice)
    async with contextlib.AsyncExitStack() as stack:
        proxies = [await stack.enter_async_context(run_proxy(launcher.addresses[0])) for _ in range(4)]
        record_lookups(proxies[3], 2)
        for proxy, name in zip(proxies, ["not_found", "null", "overloaded"], strict=False):
            alter_lookups(proxy, name)
        addresses = [",".join(proxy.address for proxy in proxies)]
        async with replace(launcher, addresses=addresses).run_worker("open", location) as worker:
            assert (await worker.submit_payment("INV-2")).code == "applied"


@needs_sqlite
async def test_barrier_executes_beside_a_busy_payer(launcher: Launcher, alice: Wallet, location: str) -> None:
    """Until the barrier executes, another payer consumes 100 nonces before each round reaches the node."""
    query, end_nonce = "SELECT 1 FROM mesa_transactions WHERE codes IS NOT NULL AND revision >= 0", 0

    async def consume_nonces(request: Any) -> None:
        nonlocal end_nonce
        if encodings := (request.get("params") or {}).get("transactions"):
            nonce = SignedTransaction.decode(launcher.cluster.chain_id, b64decode(encodings[0])).nonce
            if nonce >= end_nonce and not execute_sql(location, query):
                end_nonce = nonce + 100
                await alice._refresh_nonce()
                await alice.execute_instructions([instructions.noop()] * 100, "confirmed")

    async with run_proxy(launcher.addresses[0]) as proxy:
        proxy.alter_request = consume_nonces
        await replace(launcher, addresses=[proxy.address]).pay_once("create", location)
    assert end_nonce > 100
    assert await read_paid_amount(alice.client) == 1


@known_issue
@needs_sqlite
async def test_known_issue_busy_payer_supersedes_every_round_of_a_payment(
    launcher: Launcher, alice: Wallet, location: str
) -> None:
    """After the barrier, another payer consumes 100 nonces before each of 10 rounds reaches the node."""
    round_nonces, sent_nonces, max_round_count = set[int](), set[int](), 10

    async def consume_nonces(request: Any) -> None:
        if encodings := (request.get("params") or {}).get("transactions"):
            nonce = SignedTransaction.decode(launcher.cluster.chain_id, b64decode(encodings[0])).nonce
            is_new_round = nonce not in sent_nonces
            sent_nonces.update(range(nonce, nonce + len(encodings)))
            if is_new_round and len(round_nonces) < max_round_count:
                round_nonces.add(nonce)
                await alice._refresh_nonce()
                await alice.execute_instructions([instructions.noop()] * 100, "confirmed")

    async with (
        run_proxy(launcher.addresses[0]) as proxy,
        replace(launcher, addresses=[proxy.address]).run_worker("create", location) as worker,
    ):
        assert (await worker.submit_payment("INV-1")).code == "applied"
        proxy.alter_request = consume_nonces
        assert (await worker.submit_payment("INV-2")).code == "applied"
    assert await read_paid_amount(alice.client) == 2
    if len(round_nonces) == max_round_count:
        raise KnownIssueError("the payment executed only after the other payer had stopped")


@needs_sqlite
async def test_check_samples_a_pruned_range(launcher: Launcher, alice: Wallet, location: str) -> None:
    """The forgotten transaction is the first that is not pruned."""
    await launcher.pay_once("create", location)
    write_backup(location)
    await send_noops(alice, 1250)
    execute_sql(location, "UPDATE mesa_transactions SET height = 1251 WHERE transaction_id = 'checkpoint'")
    async with launcher.run_worker("open", location) as worker:
        await worker.submit_payment("INV-2")
    await send_noops(alice, 250)
    restore_backup(location)
    async with run_proxy(launcher.addresses[0]) as proxy:
        nonces = record_lookups(proxy, 1251)
        async with replace(launcher, addresses=[proxy.address]).run_worker("open", location) as worker:
            assert STOP_MESSAGE in (await worker.submit_payment("INV-2")).code
    assert len(nonces) < 1000


@needs_sqlite
async def test_checkpoint_follows_a_payer_that_outruns_the_proofs(
    launcher: Launcher, alice: Wallet, location: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The proofs last from 5 to 15 s of the lease, and a chunk of at most 256 takes 2 s or more."""
    monkeypatch.setenv("MESA_TEST_LIFETIME_SECONDS", "5")
    async with (
        run_proxy(launcher.addresses[0]) as proxy,
        replace(launcher, addresses=[proxy.address]).run_worker("create", location) as worker,
    ):
        await worker.submit_payment("INV-1")
        nonces, proxy.delay_seconds = record_lookups(proxy), 1
        await send_noops(alice, 2000)
        await wait_until(lambda: int(read_checkpoint(location, "height")) > 2000)
    assert len(nonces) < 2000


@needs_sqlite
async def test_one_replayed_proof_does_not_hide_a_restore(
    launcher: Launcher, client: Client, location: str
) -> None:
    """The first proof gives the dispatcher its signing nonce. The node replays the second."""
    request_keys, old_results = dict[int, str](), dict[str, Any]()
    is_recording, read_count = True, 0

    def observe_request(request: Any) -> None:
        request_keys[request["id"]] = json.dumps([request["method"], request.get("params")], sort_keys=True)

    def replay_proof(method: str, message: Any) -> None:
        nonlocal read_count
        if method in ("getAccountProof", "getStateProof") and "result" in message:
            key = request_keys[message["id"]]
            if is_recording:
                old_results.setdefault(key, message["result"])
            elif '"confirmed"' in key and key in old_results and (read_count := read_count + 1) == 2:
                message["result"] = old_results[key]

    async with run_proxy(launcher.addresses[0]) as proxy:
        proxy.alter_request, proxy.alter_message = observe_request, replay_proof
        faulty = replace(launcher, addresses=[proxy.address])
        async with faulty.run_worker("create", location) as worker:
            write_backup(location)
            await worker.submit_payment("INV-1")
        restore_backup(location)
        is_recording = False
        async with faulty.run_worker("open", location) as worker:
            assert STOP_MESSAGE in (await worker.submit_payment("INV-1")).code
    assert await read_paid_amount(client) == 1


@needs_sqlite
async def test_old_lease_holder_does_not_hide_a_restore(
    launcher: Launcher, alice: Wallet, location: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A worker on a copy pays. The holder's store is then as after a pause, a takeover and a restore."""
    monkeypatch.setenv("MESA_TEST_LIFETIME_SECONDS", "4")
    async with launcher.run_worker("create", location) as worker:
        monkeypatch.delenv("MESA_TEST_LIFETIME_SECONDS")
        await worker.submit_payment("INV-0")
        await send_noop(alice)
        # The first periodic check starts after the lifetime.
        await wait_until(lambda: read_checkpoint(location, "height") == "2")
        execute_sql(location, f"VACUUM INTO '{location}.2'")
        await launcher.pay_once("open", f"{location}.2")
        await wait_until(lambda: read_checkpoint(location, "height || recovery_status") != "2")
    async with launcher.run_worker("open", location) as worker:
        assert STOP_MESSAGE in (await worker.submit_payment("INV-1")).code
    assert await read_paid_amount(alice.client) == 2


@needs_sqlite
async def test_paused_lease_holder_sends_nothing_after_a_restore(
    launcher: Launcher, client: Client, location: str
) -> None:
    """A worker on a copy pays during the pause, which supersedes only the first of the two settlements."""
    async with launcher.run_worker("create", location) as worker:
        await worker.submit_payment("INV-0")
        execute_sql(location, f"VACUUM INTO '{location}.2'")
        worker.process.send_signal(signal.SIGSTOP)
        await launcher.pay_once("open", f"{location}.2")
        worker.process.send_signal(signal.SIGCONT)
        results = await worker.submit_payments({"A": 1, "INV-1": 1}, is_settlement=True)
    assert all(STOP_MESSAGE in result.code for result in results)
    assert await read_paid_amount(client) == 2


@needs_sqlite
async def test_open_transaction_of_a_forgotten_payment_is_never_sent(
    launcher: Launcher, client: Client, location: str
) -> None:
    """The holder stores three settlements and ends without sending them, as before its check after a pause.

    A worker on a copy pays INV-1, which supersedes only the first.
    """
    amounts = {"A": 10, "INV-1": 1, "Z": 100}
    query = "SELECT count(*) FROM mesa_payments WHERE transaction_id IS NOT NULL"
    dropped_ids = set[int]()

    def drop_submission(request: Any) -> None:
        if "transactions" in (request.get("params") or {}):
            dropped_ids.add(request["id"])
            request["method"], request["params"] = "getSlot", {}

    def report_overload(_: str, message: Any) -> None:
        if message.get("id") in dropped_ids:
            dropped_ids.remove(message["id"])
            replace_with_error(message, 2000, "overloaded")

    async with (
        run_proxy(launcher.addresses[0]) as proxy,
        replace(launcher, addresses=[proxy.address]).run_worker("create", location) as worker,
    ):
        await worker.submit_payment("INV-0")
        execute_sql(location, f"VACUUM INTO '{location}.2'")
        proxy.alter_request, proxy.alter_message = drop_submission, report_overload
        submission = asyncio.create_task(worker.submit_payments(amounts, is_settlement=True))
        await wait_until(lambda: execute_sql(location, query) == ["4"])
        submission.cancel()
        await asyncio.wait([submission])
    await launcher.pay_once("open", f"{location}.2")
    async with launcher.run_worker("open", location) as worker:
        assert STOP_MESSAGE in (await worker.submit_payment("INV-2")).code
    assert await read_paid_amount(client) == 2
    for _ in range(2):
        async with launcher.run_worker("resume=INV-1", location) as worker:
            results = await worker.submit_payments(amounts, is_settlement=True)
            assert (await worker.submit_payment("INV-2")).code == "applied"
        assert results[0].code == results[2].code == "applied"
        assert "passed to resume_store as paid" in results[1].code
        assert await read_paid_amount(client) == 113


@known_issue
@needs_sqlite
async def test_known_issue_replayed_nonce_hides_a_restore_from_a_paused_worker(
    launcher: Launcher, client: Client, location: str
) -> None:
    """A worker on a copy pays during the pause. The node replays the state until the next submission."""
    accounts, old_results, is_replaying = dict[int, Any](), dict[Any, Any](), False

    def observe_request(request: Any) -> None:
        nonlocal is_replaying
        params = request.get("params") or {}
        accounts[request["id"]] = params.get("account")
        is_replaying &= "transactions" not in params

    def replay_state(method: str, message: Any) -> None:
        if method in ("getAccountProof", "getStateProof", "getWallet") and "result" in message:
            key = method, accounts[message["id"]]
            if is_replaying and key in old_results:
                message["result"] = old_results[key]
            old_results[key] = message["result"]

    async with run_proxy(launcher.addresses[0]) as proxy:
        proxy.alter_request, proxy.alter_message = observe_request, replay_state
        async with replace(launcher, addresses=[proxy.address]).run_worker("create", location) as worker:
            await worker.submit_payment("INV-0")
            # The outcome precedes the barrier's check, and this payment follows that.
            await worker.submit_payments({"INV-2": 1}, is_settlement=True)
            execute_sql(location, f"VACUUM INTO '{location}.2'")
            worker.process.send_signal(signal.SIGSTOP)
            is_replaying = True
            await launcher.pay_once("open", f"{location}.2")
            worker.process.send_signal(signal.SIGCONT)
            # One commit stores both settlements, so that one round has them.
            insertions = "".join(
                "INSERT INTO mesa_payments (payment_id, instruction, resources, chain_id) SELECT "
                f"'{name}', instruction, resources, chain_id FROM mesa_payments WHERE payment_id = 'INV-2'; "
                for name in ("A", "INV-1")
            )
            await asyncio.to_thread(execute_sql, location, f"BEGIN IMMEDIATE; {insertions} COMMIT")
            results = await worker.submit_payments({"A": 1, "INV-1": 1}, is_settlement=True)
    assert STOP_MESSAGE in results[0].code
    if await read_paid_amount(client) == 4:
        raise KnownIssueError("INV-1 was paid twice")
    assert await read_paid_amount(client) == 3


@needs_sqlite
@pytest.mark.parametrize("has_other_payer", [True, False], ids=["other_payer", "two_transactions"])
async def test_replayed_nonce_does_not_hide_a_restore(
    launcher: Launcher, alice: Wallet, location: str, has_other_payer: bool
) -> None:
    """The node replays the wallet's state until the first submission.

    Either another payer has superseded that, or its second transaction would have the wallet's next nonce.
    """
    request_keys, old_results, is_replaying = dict[int, tuple[str, Any]](), dict[Any, Any](), False

    def observe_request(request: Any) -> None:
        nonlocal is_replaying
        params = request.get("params") or {}
        request_keys[request["id"]] = request["method"], params.get("account")
        is_replaying &= "transactions" not in params

    def replay_state(method: str, message: Any) -> None:
        if method in ("getAccountProof", "getStateProof", "getWallet") and "result" in message:
            old_result = old_results.setdefault(key := request_keys[message["id"]], message["result"])
            if is_replaying and key[1] != 0:
                message["result"] = old_result

    async with run_proxy(launcher.addresses[0]) as proxy:
        proxy.alter_request, proxy.alter_message = observe_request, replay_state
        faulty = replace(launcher, addresses=[proxy.address])
        async with faulty.run_worker("create", location):
            write_backup(location)
        if has_other_payer:
            await send_noop(alice)
        await launcher.pay_once("open", location)
        restore_backup(location)
        is_replaying = True
        async with faulty.run_worker("open", location) as worker:
            amounts = {"INV-1": 1} if has_other_payer else {"A": 1, "INV-1": 1}
            results = await worker.submit_payments(amounts, is_settlement=True)
    assert all(STOP_MESSAGE in result.code for result in results)
    assert await read_paid_amount(alice.client) == 1


@needs_sqlite
async def test_restored_store_stops_on_a_successor(
    launcher: Launcher, cluster: Cluster, location: str
) -> None:
    async with launcher.run_worker("create", location) as worker:
        write_backup(location)
        await worker.submit_payment("INV-1")
    restore_backup(location)
    with reserve_ports() as archive_port:
        write_successor(cluster, archive_port)
        addresses = cluster.addresses[0], f"127.0.0.1:{archive_port}"
        async with (
            run_node("validator", cluster.directory / "next/validator-0/config.toml", addresses[0]),
            run_node("archive", cluster.directory / "next/predecessor/archive.toml", addresses[1]),
            replace(launcher, addresses=addresses).run_worker("open", location) as worker,
        ):
            assert STOP_MESSAGE in (await worker.submit_payment("INV-1")).code
