"""A subscription resumes only on a chain that has the last block that it has reported."""

from typing import Any

import pytest
from conftest import Cluster
from test_faults import Proxy, open_wallet

from mesa_client import AbandonedCursorError, Client, InvalidResponseError, RpcError, Subscription, models


async def close_socket(proxy: Proxy, updates: Subscription) -> None:
    proxy.alter_message = lambda _, message: message.get("params", {}).update(previousHeight=2**40)
    with pytest.raises(InvalidResponseError):
        async for _ in updates:
            pass
    proxy.alter_message = lambda *_: None


@pytest.mark.parametrize("difference", [{"id": "0" * 64}, {"slot": 0}])
async def test_subscription_ends_if_its_block_is_abandoned(
    cluster: Cluster, difference: dict[str, Any]
) -> None:
    async with (
        open_wallet(cluster, 1) as (wallet, (proxy,)),
        await wallet.client.subscribe(models.OrdersTopic(wallet.id)) as updates,
    ):
        await anext(updates)
        await close_socket(proxy, updates)
        proxy.alterations["getBlock"] = lambda block: block.update(difference)
        for _ in range(2):
            with pytest.raises(AbandonedCursorError):
                await anext(updates)
        proxy.alterations.clear()
        cursor = updates.cursor
        assert (await anext(updates)).previous_height == cursor


async def test_stored_cursor_is_checked(cluster: Cluster) -> None:
    topic = models.SlotsTopic()
    async with open_wallet(cluster, 1, retry_timeout=60) as (wallet, _):
        client: Client = wallet.client
        async with await client.subscribe(topic) as updates:
            await anext(updates)
        height, slot, block_id = updates.cursor, updates.cursor_slot, updates.cursor_block_id
        assert height and slot and block_id
        # The validator has not reached this block, so the call waits for it.
        with pytest.raises(AbandonedCursorError):
            tip = (await client.get_block(commitment="confirmed")).value
            await client.subscribe(topic, after_height=tip.height + 200, after_block_id=block_id)
        with pytest.raises(AbandonedCursorError):
            await client.subscribe(topic, after_height=2**40, after_slot=slot)
        with pytest.raises(RpcError, match="afterHeight"):
            await client.subscribe(topic, after_height=2**40, after_slot=2**41)
        resumed = client.subscribe(topic, after_height=height, after_slot=slot, after_block_id=block_id)
        async with await resumed as updates:
            assert (await anext(updates)).context.height == height + 1
