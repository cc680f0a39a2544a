"""A subscription resumes only on the chain of its cursor."""

import pytest

from mesa_client import AbandonedCursorError, Client, RpcError, models


async def test_stored_cursor_is_checked(client: Client) -> None:
    topic = models.SlotsTopic()
    async with await client.subscribe(topic) as updates:
        await anext(updates)
    height, slot, block_id = updates.cursor, updates.cursor_slot, updates.cursor_block_id
    assert height and slot and block_id
    with pytest.raises(AbandonedCursorError):
        await client.subscribe(topic, after_height=height, after_chain_id="0" * 64)
    with pytest.raises(RpcError, match="afterHeight"):
        await client.subscribe(topic, after_height=2**40)
    for resumed in [
        client.subscribe(topic, after_height=height, after_chain_id=updates.cursor_chain_id),
        client.subscribe(topic, after_height=height, after_slot=slot, after_block_id=block_id),
    ]:
        async with await resumed as updates:
            assert (await anext(updates)).context.height == height + 1
