"""A subscription resumes only on the chain of its cursor."""

import asyncio
import base64
from typing import Any

import pytest
from conftest import Cluster, reserve_ports
from test_faults import PAYMENT, TEST_TIMEOUT_SECONDS
from test_successors import run_node, run_proxy, write_successor

from mesa_client import AbandonedCursorError, Client, ClientOptions, RpcError, Wallet, models
from mesa_client.proofs import _HEADER
from mesa_client.validator_sets import RESULT_BYTES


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


def prepend_block(info: Any) -> None:
    """Lowers `lastConfirmed`, so that the last block is unconfirmed however the chain ended."""
    proof = info["end"]["lastConfirmed"]
    version, slot, height, *rest = _HEADER.unpack(base64.b64decode(proof["header"]))
    results = base64.b64decode(proof["results"])
    proof["header"] = base64.b64encode(_HEADER.pack(version, slot, height - 1, *rest)).decode()
    proof["results"] = base64.b64encode(results[:4] + bytes(RESULT_BYTES) + results[4:]).decode()


async def test_an_ended_chain_accepts_only_the_cursor_of_a_kept_block(
    cluster: Cluster, alice: Wallet
) -> None:
    topic = models.SlotsTopic()
    await alice.execute_instruction(PAYMENT)
    with reserve_ports() as port:
        write_successor(cluster, port)
        async with (
            asyncio.timeout(TEST_TIMEOUT_SECONDS),
            run_node("archive", cluster.directory / "next/predecessor/archive.toml", f"127.0.0.1:{port}"),
            run_proxy(f"http://127.0.0.1:{port}") as proxy,
        ):
            proxy.alterations["getGenesis"] = prepend_block
            async with await Client.connect(proxy.address, ClientOptions(allows_ended_chain=True)) as client:
                tip = client.genesis.end and client.genesis.end.successor.predecessor
                assert tip
                for height, block_id in [
                    (tip.height, None),
                    (tip.height, "0" * 64),
                    (tip.height + 1, tip.block_id),
                ]:
                    with pytest.raises(RpcError, match="recovery has kept"):
                        client.iter_postings(height, after_block_id=block_id)
                    with pytest.raises(RpcError, match="recovery has kept") as refusal:
                        await client.subscribe(topic, after_height=height, after_block_id=block_id)
                (await client.subscribe(topic, after_height=tip.height, after_block_id=tip.block_id)).close()
                confirmed_height = int(refusal.value.details.expected or "")
                async with await client.subscribe(topic, after_height=confirmed_height) as updates:
                    assert (await anext(updates)).context.height == confirmed_height + 1
