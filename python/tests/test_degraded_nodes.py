"""One node's slot sets no deadline, and its failure does not hide another node's answer."""

import asyncio
import itertools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, run_cluster
from test_faults import open_wallet

from mesa_client import RpcError

FORGED_SLOT = 1_000_000_000


async def test_unproven_slot_sets_no_deadline(cluster: Cluster) -> None:
    def forge_slot(method: str, message: Any) -> None:
        if method == "getSlot":
            message["result"]["value"] = message["result"]["context"]["slot"] = FORGED_SLOT

    async with open_wallet(cluster, 1) as (wallet, [proxy]):
        proxy.alter_message = forge_slot
        assert await wallet.client.estimate_slot_after(0) < FORGED_SLOT


async def test_most_useful_error_is_reported_in_any_order_of_failing_nodes(cluster: Cluster) -> None:
    def inject_error(error: dict[str, Any]) -> Callable[[str, Any], None]:
        def alter(method: str, message: Any) -> None:
            if method == "getSlot":
                del message["result"]
                message["error"] = error

        return alter

    ranking: list[dict[str, Any]] = [
        {"code": 2005, "message": "permanent", "data": {"name": "history_unavailable", "isPermanent": True}},
        {"code": 2000, "message": "busy", "data": {"name": "overloaded"}},
        {"code": 2005, "message": "pruned", "data": {"name": "history_unavailable", "prunedTimestampMs": 7}},
        {"code": 2005, "message": "missing", "data": {"name": "history_unavailable"}},
        {"code": 2004, "message": "lagging", "data": {"name": "timeout"}},
    ]
    async with open_wallet(cluster, 2, retry_timeout=0) as (wallet, proxies):
        for (expected, other), index in itertools.product(itertools.pairwise(ranking), range(2)):
            proxies[index].alter_message = inject_error(expected)
            proxies[1 - index].alter_message = inject_error(other)
            with pytest.raises(RpcError, match=f"^{expected['message']}"):
                await wallet.client.get_slot()


async def test_old_slot_sets_no_deadline(tmp_path: Path) -> None:
    def report_first_slot(method: str, message: Any) -> None:
        if method == "getSlot":
            message["result"]["value"] = message["result"]["context"]["slot"] = 1

    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=10") as cluster:
        async with await cluster.connect() as client:
            while (slot := await client.get_slot()) < 600:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
        async with open_wallet(cluster, 1) as (wallet, [proxy]):
            proxy.alter_message = report_first_slot
            assert await wallet.client.estimate_slot_after(0) >= slot
