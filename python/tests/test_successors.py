"""A client that reaches nodes of two chains, and one that continues after a disaster recovery."""

import asyncio
import contextlib
import os
import select
import subprocess
from collections.abc import AsyncIterator
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import PROGRAM, Cluster, reserve_ports, run_cluster
from test_faults import BOB_EUR, PAYMENT, TEST_TIMEOUT_SECONDS, Proxy
from websockets.asyncio.server import serve

from mesa_client import (
    AbandonedCursorError,
    AmbiguousChainError,
    ArchiveRequiredError,
    ChainEndedError,
    Client,
    ClientOptions,
    InvalidProofError,
    OutcomeUnknownError,
    SignedTransaction,
    SigningKey,
    TransportError,
    Wallet,
    instructions,
    models,
)


@contextlib.asynccontextmanager
async def run_proxy(upstream: str) -> AsyncIterator[Proxy]:
    proxy = Proxy(upstream)
    async with serve(proxy.relay_messages, "127.0.0.1", 0) as server:
        proxy.address = f"127.0.0.1:{next(iter(server.sockets)).getsockname()[1]}"
        yield proxy


@contextlib.asynccontextmanager
async def run_node(command: str, config_path: Path, address: str) -> AsyncIterator[None]:
    process = await asyncio.create_subprocess_exec(PROGRAM, command, "--config", config_path)
    try:
        while process.returncode is None:
            with contextlib.suppress(TransportError):
                (await Client.connect(address, ClientOptions(allows_ended_chain=True))).close()
                break
            await asyncio.sleep(0.05)
        yield
    finally:
        process.kill()
        await process.wait()


def stop_validator(cluster: Cluster) -> None:
    process_file = os.pidfd_open(cluster.process_ids[0])
    cluster.kill_validator(0)
    select.select([process_file], [], [], TEST_TIMEOUT_SECONDS)
    os.close(process_file)


def write_successor(cluster: Cluster, archive_port: int) -> None:
    """Ends the chain of the one validator, and initializes its successor in `next`."""
    stop_validator(cluster)
    recover_chain(cluster, archive_port)


def recover_chain(cluster: Cluster, archive_port: int) -> None:
    for arguments in [
        "recover successor --genesis genesis.json --output-dir next validator-0/data",
        "recover retire --config validator-0/config.toml next",
        "validator --initialize --config next/validator-0/config.toml",
    ]:
        subprocess.run([PROGRAM, *arguments.split()], cwd=cluster.directory, check=True)
    (cluster.directory / "next/predecessor/archive.toml").write_text(
        "genesis_file = 'genesis.json'\ngenesis_snapshot_file = 'genesis.snapshot'\ndata_directory = 'data'\n"
        f"successor_genesis_file = '../genesis.json'\nrpc_listen = '127.0.0.1:{archive_port}'\n"
        "[tuning]\ncore_count = 1\nrpc.access = 'public'\n"
    )


async def test_order_of_answers_does_not_select_the_chain(cluster: Cluster, tmp_path: Path) -> None:
    with run_cluster(tmp_path / "other", 1) as other_cluster:
        own, other = cluster.addresses[0], other_cluster.addresses[0]
        async with run_proxy(own) as slow, run_proxy(own) as frozen:
            slow.delay_seconds, frozen.is_frozen = 0.5, True
            for addresses in [slow.address, other], [other, slow.address]:
                with pytest.raises(AmbiguousChainError, match=other_cluster.chain_id):
                    await Client.connect(addresses)
            for addresses in (
                [slow.address, other, own],
                [other, slow.address, own],
                [frozen.address, slow.address, own],
            ):
                async with await Client.connect(addresses) as client:
                    assert (await client.get_status()).chain_id == cluster.chain_id
            # Validators that a recovery has dropped are stale.
            async with run_proxy(other) as dropped:
                staleness = {"cause": "stalled", "ageMs": 9000}
                dropped.alter_message = lambda _, message: message["result"].update(stale=staleness)
                with pytest.raises(AmbiguousChainError, match="stale"):
                    await Client.connect([dropped.address, dropped.address, slow.address])


@pytest.mark.parametrize("request_timeout", [2, 60], ids=["request_timeout", "selection_timeout"])
async def test_unresponsive_node_prevents_a_selection_without_a_majority(
    cluster: Cluster, request_timeout: float
) -> None:
    address = cluster.addresses[0]
    async with run_proxy(address) as frozen:
        frozen.is_frozen, addresses = True, [frozen.address, address]
        with pytest.raises(AmbiguousChainError, match=f"{frozen.address} has not answered.*set chain_id"):
            await Client.connect(addresses, ClientOptions(request_timeout=request_timeout))
        (await Client.connect(addresses, ClientOptions(chain_id=cluster.chain_id))).close()
    with reserve_ports() as closed_port:
        async with await Client.connect([f"127.0.0.1:{closed_port}", address]) as client:
            assert client.genesis.chain_id == cluster.chain_id


async def test_payments_and_cursors_across_a_recovery(cluster: Cluster, alice: Wallet) -> None:
    address, key, topic = cluster.addresses[0], cluster.read_key("alice"), models.SlotsTopic()
    trade_key = SigningKey.generate()
    trade_key.wallet = alice.id
    await alice.execute_instruction(instructions.grant_trade_key(trade_key.public_key), "confirmed")
    trader = await Wallet.open(alice.client, trade_key)
    trades = await trader.sign_instructions([instructions.noop()] * 2)
    await trader.submit_transactions(trades[:1])
    [superseded] = await (await Wallet.open(alice.client, key)).sign_instructions([PAYMENT])
    early, late, unsent = await alice.sign_instructions([PAYMENT] * 3)
    await alice.submit_transactions([early])
    # Only the last 64 blocks are linked to the last one instead of a confirmation.
    await alice.client.get_slot(min_context_slot=await alice.client.get_slot() + 64)
    await alice.submit_transactions([late], "confirmed")
    with reserve_ports() as archive_port:
        write_successor(cluster, archive_port)
        archive = f"http://127.0.0.1:{archive_port}"
        async with (
            asyncio.timeout(TEST_TIMEOUT_SECONDS),
            run_node("validator", cluster.directory / "next/validator-0/config.toml", address),
            run_node("archive", cluster.directory / "next/predecessor/archive.toml", archive),
            run_proxy(archive) as proxy,
            await Client.connect([archive, archive, address], ClientOptions(retry_timeout=60)) as client,
        ):
            successor, wallet = client.genesis.chain_id, await Wallet.open(client, key)
            with pytest.raises(ChainEndedError, match=successor):
                await alice.client.get_slot()
            with pytest.raises(ChainEndedError, match=successor):
                await Client.connect(archive)
            with reserve_ports() as stopped_port, pytest.raises(ChainEndedError, match=successor):
                addresses = [f"127.0.0.1:{stopped_port}", archive]
                await Client.connect(addresses, ClientOptions(allows_ended_chain=True))
            with pytest.raises(OutcomeUnknownError, match=successor):
                await alice.submit_transactions([unsent])
            with pytest.raises(ArchiveRequiredError, match=cluster.chain_id):
                await wallet.resolve_transaction(unsent)

            options = replace(client.endpoints.options, old_archives=[proxy.address])
            async with await Client.connect(address, options) as resolving_client:
                wallet = await Wallet.open(resolving_client, key)
                proxy.alterations = {"getGenesis": lambda info: info["end"].update(lastConfirmed=None)}
                with pytest.raises(InvalidProofError, match="not linked"):
                    await wallet.resolve_transaction(early)
                proxy.alterations = {}
                [current] = await wallet.sign_instructions([PAYMENT])
                stored = [
                    early,
                    unsent,
                    current,
                    SignedTransaction.decode(successor, late.encoding),
                    superseded,
                ]
                resolutions = await wallet.resolve_transactions([*stored, *trades])
                applied_ids = [item.transaction_id if item.is_applied else None for item in resolutions]
                assert applied_ids == [early.id, None, current.id, late.id, None, trades[0].id, None]
                assert (predecessor := await resolving_client.connect_predecessor())
                assert [record.receipt.id async for record in predecessor.iter_history(BOB_EUR)] == [
                    late.id,
                    early.id,
                ]

            for chain_id in None, cluster.chain_id:
                with pytest.raises(AbandonedCursorError):
                    await client.subscribe(topic, after_height=1, after_chain_id=chain_id)
            async with await client.subscribe(topic, after_height=1, after_chain_id=successor) as updates:
                assert (await anext(updates)).context.height == 2
