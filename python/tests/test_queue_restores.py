"""A queue's store loses commits. Each scenario runs with the workers of both languages."""

import asyncio
from dataclasses import replace
from typing import Any

import pytest
from conftest import Cluster, reserve_ports
from test_faulty_validators import replace_with_error
from test_payment_queue import location, read_paid_amount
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

from mesa_client import Client, Wallet, instructions

__all__ = ["launcher", "location", "program"]

TABLES = "mesa_queue", "mesa_payments", "mesa_transactions"
STOP_MESSAGE = "its store lacks its executed transaction"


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
    """The other language restores. Other payers' transactions surround the forgotten one."""
    first = await launcher.pay_once("create", location)
    write_backup(location)
    await alice._refresh_nonce()
    await alice.execute_instructions([instructions.noop()] * 70)
    async with launcher.run_worker("open", location) as worker:
        forgotten = await worker.submit_payment("INV-2")
    await alice._refresh_nonce()
    await alice.execute_instruction(instructions.noop())
    restore_backup(location)
    [other_program] = [item for item in PROGRAMS.values() if item != launcher.program]
    other = replace(launcher, program=other_program)
    async with other.run_worker("open", location) as worker:
        for result in await worker.submit_payments({"INV-2": 1, "INV-3": 1}):
            assert f"{STOP_MESSAGE} {forgotten.transaction_id}" in result.code
    assert await read_paid_amount(alice.client) == 2
    async with other.run_worker("resume=INV-1,INV-2,INV-4", location) as worker:
        results = await worker.submit_payments({f"INV-{number}": 1 for number in range(1, 5)})
    assert (results[0], results[2].code) == (first, "applied")
    assert all("passed to resume_store as paid" in result.code for result in results[1::2])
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


async def test_only_nonces_without_a_dispatcher_need_history(
    launcher: Launcher, alice: Wallet, location: str
) -> None:
    def deny_history(method: str, message: Any) -> None:
        if method == "getTransactionByNonce":
            replace_with_error(message, 2005, "history_unavailable")
            message["error"]["data"]["isPermanent"] = True

    async def send_noop() -> None:
        await alice._refresh_nonce()
        await alice.execute_instruction(instructions.noop())

    async with launcher.run_worker("create", location) as worker:
        await worker.submit_payment("INV-1")
        await send_noop()
        query = "SELECT height FROM mesa_transactions WHERE transaction_id = 'checkpoint'"
        await wait_until(lambda: execute_sql(location, query) == ["2"])
    async with run_proxy(launcher.addresses[0]) as proxy:
        proxy.alter_message, pruned = deny_history, replace(launcher, addresses=[proxy.address])
        async with pruned.run_worker("open", location) as worker:
            assert (await worker.submit_payment("INV-2")).code == "applied"
        await send_noop()
        async with pruned.run_worker("open", location) as worker:
            call = asyncio.create_task(worker.submit_payment("INV-3"))
            query = "SELECT last_error FROM mesa_queue"
            await wait_until(lambda: "list an archive" in "".join(execute_sql(location, query)))
            assert await read_paid_amount(alice.client) == 2
            async with launcher.run_worker("open", location):
                assert (await call).code == "applied"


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
