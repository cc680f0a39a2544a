"""One node's slot sets no deadline, and its failure does not hide another node's answer."""

from collections.abc import Callable
from typing import Any

import pytest
from conftest import Cluster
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


@pytest.mark.parametrize("offset", range(3))
async def test_pruned_history_is_reported_in_any_order_of_failing_nodes(
    cluster: Cluster, offset: int
) -> None:
    def inject_error(code: int, data: dict[str, Any]) -> Callable[[str, Any], None]:
        def alter(method: str, message: Any) -> None:
            if method == "getSlot":
                del message["result"]
                message["error"] = {"code": code, "message": "injected", "data": data}

        return alter

    alterations = [
        inject_error(2005, {"name": "history_unavailable", "prunedTimestampMs": 7}),
        inject_error(2005, {"name": "history_unavailable"}),
        inject_error(2004, {"name": "timeout"}),
    ]
    async with open_wallet(cluster, 3, retry_timeout=0) as (wallet, proxies):
        for index, alter in enumerate(alterations):
            proxies[(index + offset) % 3].alter_message = alter
        with pytest.raises(RpcError) as error:
            await wallet.client.get_slot()
        assert error.value.details.pruned_timestamp_ms == 7
