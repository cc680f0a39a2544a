"""A wallet on a private node."""

import asyncio
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import Cluster, run_cluster
from test_successors import run_proxy

from mesa_client import Client, ClientOptions, InvalidResponseError, RpcError, Wallet, instructions, models


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    tuning = ["rpc.access=private", "rpc.token_lifetime_seconds=4"]
    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=4", tuning=tuning) as cluster:
        yield cluster


async def test_wallet_pays_and_is_notified_across_the_expiry_of_its_tokens(cluster: Cluster) -> None:
    async with await Client.connect(cluster.addresses, ClientOptions(trusts_node=True)) as client:
        alice = await Wallet.open(client, cluster.read_key("alice"))
        source, payee = [await client.get_verified_account(wallet, 1) for wallet in (alice.id, 2)]
        assert (source.is_hidden, payee.is_hidden, payee.balance) == (False, True, 0)
        async with await client.subscribe(models.AccountsTopic([source.id])) as subscription:
            for delay in (0, 4):
                await asyncio.sleep(delay)
                outcome = await alice.execute_instruction(instructions.transfer(source.id, payee.id, 5))
                assert isinstance(outcome, models.Executed)
                assert outcome.receipt.events[-1] == models.Credit(payee.id, 5, 0, is_hidden=True)
                async for notification in subscription:
                    if isinstance(update := notification.update, models.TransactionsUpdate):
                        assert [record.receipt for record in update.transactions] == [outcome.receipt]
                        break
        outcome = await alice.execute_instruction(instructions.transfer(source.id, payee.id, source.balance))
        assert isinstance(outcome, models.Executed)
        assert (await client.get_verified_receipt(outcome.receipt.id)).value.code == "insufficient_funds"
        assert (await client.get_verified_balance(source.id)).value.balance == source.balance - 10
        assert (await client.get_verified_wallet(1)).key == cluster.read_key("alice").public_key
        with pytest.raises(RpcError, match="needs a token of its owner"):
            await client.get_verified_wallet(2)
        assert (await client.get_verified_catalog()).value.assets == (await client.get_assets()).value
        with pytest.raises(RpcError, match="needs a token of its owner"):
            await client.get_verified_balance(payee.id)
        client.add_access_key(cluster.read_key("bob"))
        assert not (await client.get_verified_account(2, 1)).is_hidden


async def test_withheld_proof_needs_a_trusted_node(cluster: Cluster, client: Client) -> None:
    with pytest.raises(RpcError, match="needs an access token"):
        await client.get_balance(0)
    client.add_access_key(cluster.read_key("alice"))
    with pytest.raises(RpcError, match="set trusts_node"):
        await client.get_verified_balance(0)


async def test_client_signs_no_token_for_another_chain(cluster: Cluster) -> None:
    async with run_proxy(cluster.addresses[0]) as proxy:
        proxy.alterations["getChallenge"] = lambda challenge: challenge.update(aud="01" * 32)
        async with await Client.connect(proxy.address, ClientOptions(retry_timeout=0)) as client:
            client.add_access_key(cluster.read_key("alice"))
            with pytest.raises(InvalidResponseError, match="the challenge's aud is 0101"):
                await client.get_balance(0)
