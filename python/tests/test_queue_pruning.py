"""The nodes prune a transaction of the queue before any worker has recorded its outcome."""

import asyncio
from collections.abc import AsyncIterator
from dataclasses import replace
from typing import Any

import pytest
from known_issues import KnownIssueError, known_issue
from test_payment_queue import location, read_paid_amount
from test_queue_restores import record_lookups
from test_queue_scenarios import TIMEOUT_SECONDS, Launcher, execute_sql, launcher, program, wait_until
from test_successors import run_proxy

from mesa_client import Client

__all__ = ["launcher", "location", "program"]


@pytest.fixture
async def pruned_address(
    launcher: Launcher, client: Client, location: str, monkeypatch: pytest.MonkeyPatch
) -> AsyncIterator[str]:
    """Kills a worker after INV-2 has executed, and yields a node that has pruned that payment."""
    async with (
        run_proxy(launcher.addresses[0]) as proxy,
        replace(launcher, addresses=[proxy.address]).run_worker("create", location) as worker,
    ):

        def freeze_at_submission(request: Any) -> None:
            proxy.is_frozen |= "transactions" in (request.get("params") or {})

        await worker.submit_payment("INV-1")
        proxy.alter_request = freeze_at_submission
        call = asyncio.create_task(worker.submit_payment("INV-2"))
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while await read_paid_amount(client) < 2:  # noqa: ASYNC110
                await asyncio.sleep(0.02)
        call.cancel()
        await asyncio.wait([call])
    monkeypatch.setenv("MESA_TEST_RETRY_SECONDS", "2")
    async with run_proxy(launcher.addresses[0]) as proxy:
        record_lookups(proxy, first_kept_nonce=2)
        yield proxy.address


async def submit_new_payment(launcher: Launcher, address: str, store: str) -> str:
    """Returns the code of INV-3, or the `last_status` with which missing history delays it."""
    statuses: list[str] = []
    async with replace(launcher, addresses=[address]).run_worker("open", store) as worker:
        call = asyncio.create_task(worker.submit_payment("INV-3"))

        def read_status() -> bool:
            statuses[:] = execute_sql(store, "SELECT last_error FROM mesa_queue")
            return call.done() or "history_unavailable" in statuses[0]

        await wait_until(read_status)
        call.cancel()
        await asyncio.wait([call])
    return statuses[0] if call.cancelled() else call.result().code


async def test_status_names_the_remedy_for_a_pruned_transaction(
    launcher: Launcher, client: Client, location: str, pruned_address: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    status = await submit_new_payment(launcher, pruned_address, location)
    assert "add an archive or another node that has this history" in status
    monkeypatch.delenv("MESA_TEST_RETRY_SECONDS")
    complete = replace(launcher, addresses=[f"{pruned_address},{launcher.addresses[0]}"])
    async with complete.run_worker("open", location) as worker:
        results = await worker.submit_payments({"INV-2": 1, "INV-3": 1})
    assert [result.code for result in results] == ["applied"] * 2
    assert await read_paid_amount(client) == 3


@known_issue
async def test_known_issue_pruned_transaction_delays_new_payments(
    launcher: Launcher, location: str, pruned_address: str
) -> None:
    status = await submit_new_payment(launcher, pruned_address, location)
    if "history_unavailable" in status:
        raise KnownIssueError(status)
    assert status == "applied"
