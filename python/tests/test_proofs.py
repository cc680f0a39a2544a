"""The catalog and a wallet's nonce are proven, and one call or validator does not delay the others."""

import asyncio
import base64
from typing import Any

import pytest
from conftest import Cluster
from test_cluster import require_applied
from test_faults import ALICE_USD, BOB_USD, INITIAL_BALANCE, PAYMENT, open_wallet

from mesa_client import Client, InvalidProofError, RpcError, instructions, models


def flip_byte(fields: dict[str, Any], name: str, index: int) -> None:
    data = bytearray(base64.b64decode(fields[name]))
    data[index] ^= 1
    fields[name] = base64.b64encode(data).decode()


@pytest.mark.parametrize("index", [4 + 4, 4 + 3 * 32 + 4 + 16], ids=["decimals", "lot_size"])
async def test_catalog_is_proven(cluster: Cluster, index: int) -> None:
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        client = wallet.client
        # A policy is part of the markets' root.
        require_applied(await wallet.execute_instruction(instructions.set_guardians([2], 1)))
        expected = models.Catalog((await client.get_assets()).value, (await client.get_markets()).value)
        assert (await client.get_verified_catalog()).value == expected
        proxy.alterations["getAccountProof"] = lambda proof: flip_byte(proof, "catalog", index)
        with pytest.raises(InvalidProofError, match="not those of the block's state"):
            await client.get_verified_catalog(commitment="confirmed")


async def test_guardians_are_proven(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        client = wallet.client
        assert (await client.get_verified_wallet(1)).policy is None
        require_applied(await wallet.execute_instruction(instructions.set_guardians([2, 3], 1)))
        assert (await client.get_verified_wallet(1)).policy == models.Policy([2, 3], 1, False)
        proxy.alterations["getAccountProof"] = lambda proof: flip_byte(proof["policy"], "record", 4)
        with pytest.raises(InvalidProofError, match="the policy is not part"):
            await client.get_verified_wallet(1)
        proxy.alterations["getAccountProof"] = lambda proof: proof.pop("policy")
        with pytest.raises(InvalidProofError, match="policy is missing"):
            await client.get_verified_wallet(1)
        proxy.alterations.clear()
        proxy.alterations["getWallet"] = lambda info: info.pop("policy")
        with pytest.raises(InvalidProofError, match="differ from the proven"):
            await client.get_verified_wallet(1)
        proxy.alterations.clear()
        require_applied(await wallet.execute_instruction(instructions.set_guardians([], 0)))
        assert (await client.get_verified_wallet(1)).policy is None


async def test_customer_of_a_remote_sponsor_resolves_an_expired_draft(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        transfer = instructions.transfer(ALICE_USD, BOB_USD, INITIAL_BALANCE - 1)
        require_applied(await wallet.execute_instruction(transfer))
        await wallet.set_sponsor(3)
        drafts = [await wallet.prepare_draft(PAYMENT, lifetime) for lifetime in (0.001, 3600)]
        for draft in drafts:
            draft.add_signature(cluster.read_key("carol"))
        expired, live = (draft.build_transaction() for draft in drafts)
        await wallet.client.get_wallet(wallet.id, min_context_slot=expired.expiry_slot)
        resolution = await wallet.resolve_transaction(expired)
        assert (resolution.is_applied, resolution.receipt) == (False, None)
        with pytest.raises(RpcError, match="fee"):
            await wallet.cancel_transaction(live, "confirmed")
        proxy.alterations["getAccountProof"] = lambda proof: flip_byte(proof["owner"], "record", 64)
        with pytest.raises(InvalidProofError, match="the wallet is not part"):
            await wallet.resolve_transaction(expired, "confirmed")


async def test_oversized_request_leaves_the_shared_connection_open(client: Client) -> None:
    connection = await client.endpoints.get_connection(0)
    with pytest.raises(ValueError, match="expected at most 1048576"):
        await client.get_balances([2**32 - 1] * 100_000)
    await client.get_assets(commitment="confirmed")
    assert connection.is_open


async def test_refusal_does_not_wait_for_a_frozen_second_validator(cluster: Cluster) -> None:
    async with open_wallet(cluster, 2) as (wallet, proxies):
        transactions = await wallet.sign_instructions([instructions.Instruction(bytes([255]))])
        proxies[1 - wallet.client.endpoints.active_index].is_frozen = True
        async with asyncio.timeout(5):
            [outcome] = await wallet.submit_transactions(transactions)
        assert isinstance(outcome, models.Refused)
