"""Subscriptions share sockets, and the postings feed has each change of a balance."""

import asyncio

import msgspec
import pytest
from conftest import Cluster

from mesa_client import Client, Wallet, instructions, models, subscription_sockets
from mesa_client.connection import Message


async def pay_bob(client: Client, alice: Wallet) -> int:
    """Returns the height of a confirmed payment from Alice's fee account."""
    source, target = [(await client.get_wallet(wallet)).value.accounts[0].id for wallet in (1, 2)]
    record = await alice.execute_instruction(instructions.transfer(source, target, 7), "confirmed")
    assert isinstance(record, models.TransactionRecord)
    return record.height


async def test_subscriptions_share_a_socket_and_resume_after_a_full_buffer(
    cluster: Cluster, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(subscription_sockets, "_MAX_BUFFERED_BYTES", 1000)
    subscriptions = await asyncio.gather(*(client.subscribe(models.FillsTopic(3)) for _ in range(68)))
    unread, followed = [await client.subscribe(models.SlotsTopic(), "confirmed") for _ in range(2)]
    assert sum(map(len, client._subscription_sockets._sockets.values())) == 2
    first_height = (unread.cursor or 0) + 1
    for _ in range(30):
        await anext(followed)
    heights = [(await anext(unread)).context.height for _ in range(40)]
    assert heights == list(range(first_height, first_height + 40))
    for subscription in (*subscriptions, unread, followed):
        subscription.close()


async def test_a_read_update_frees_its_part_of_the_buffer(client: Client) -> None:
    channel = await client._subscription_sockets.open_channel(0)
    message = Message(params=msgspec.Raw(b" " * subscription_sockets._MAX_BUFFERED_BYTES))
    for _ in range(3):
        channel.deliver_message(message)
        assert await channel._receive_message(60) is message
    # Unread updates still end the channel.
    for _ in range(2):
        channel.deliver_message(message)
    assert [await channel._receive_message(60) for _ in range(2)] == [message, None]


async def test_pages_and_notifications_have_the_same_postings(cluster: Cluster, client: Client) -> None:
    height = await pay_bob(client, await Wallet.open(client, cluster.read_key("alice")))
    rows = [row async for row in client.iter_postings(height - 1, max_height=height, commitment="confirmed")]
    payment = [(row.type, row.wallet, row.counterparty, row.amount) for row in rows[1:3]]
    assert payment == [("debit", 1, 2, 7), ("credit", 2, 1, 7)]
    async with await client.subscribe(models.PostingsTopic(asset=0), "confirmed", height - 1) as updates:
        assert (await anext(updates)).update == models.PostingsUpdate(rows)
