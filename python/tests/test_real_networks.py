"""Slow links, routers that drop connections, busy proxies, cancelled calls and very many calls."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass, field

import pytest
from conftest import Cluster

from mesa_client import (
    Client,
    ClientOptions,
    SigningKey,
    TransportError,
    Wallet,
    instructions,
    is_applied,
    models,
)

ALICE_EUR, BOB_EUR = 4, 7
TRANSFER = instructions.transfer(ALICE_EUR, BOB_EUR, 1)
BUSY_RESPONSE = b"HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\n\r\n"


@dataclass
class Link:
    """A TCP relay to one node."""

    upstream: str
    address: str = ""
    bytes_per_second: float | None = None
    refusal: bytes | None = None
    """The response to each new connection."""
    connect_times: list[float] = field(default_factory=list)
    dropped_count: int = 0
    """The first connections, this many, forward nothing."""
    writers: list[asyncio.StreamWriter] = field(default_factory=list)

    async def relay_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        index = len(self.connect_times)
        self.connect_times.append(time.monotonic())
        self.writers.append(writer)

        async def copy_bytes(source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
            with contextlib.closing(target), contextlib.suppress(OSError):
                while data := await source.read(4096):
                    if self.bytes_per_second and target is writer:
                        await asyncio.sleep(len(data) / self.bytes_per_second)
                    if index >= self.dropped_count:
                        target.write(data)

        if refusal := self.refusal:
            await reader.readuntil(b"\r\n\r\n")
            writer.write(refusal)
            writer.close()
            return
        node_reader, node_writer = await asyncio.open_connection(
            *self.upstream.removeprefix("http://").split(":")
        )
        await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))

    def close_connections(self) -> None:
        for writer in self.writers:
            writer.close()


@pytest.fixture
async def link(cluster: Cluster) -> AsyncIterator[Link]:
    link = Link(cluster.addresses[0])
    async with await asyncio.start_server(link.relay_connection, "127.0.0.1") as server:
        link.address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        yield link
        link.close_connections()


async def test_download_may_take_longer_than_the_request_timeout(link: Link, alice: Wallet) -> None:
    outcomes = await alice.execute_instructions([TRANSFER] * 400)
    assert all(map(is_applied, outcomes))
    async with await Client.connect(
        link.address, ClientOptions(request_timeout=1.5, retry_timeout=0)
    ) as client:
        link.bytes_per_second = 70_000

        async def count_history() -> int:
            return len([record async for record in client.iter_history(BOB_EUR)])

        async def count_updates() -> int:
            record_count = 0
            async with await client.subscribe(models.AccountsTopic([BOB_EUR]), after_height=0) as updates:
                while record_count < len(outcomes):
                    record_count += len(getattr((await anext(updates)).update, "transactions", ()))
            return record_count

        assert list(await asyncio.gather(count_history(), count_updates())) == [len(outcomes)] * 2


async def test_message_that_trickles_still_times_out(link: Link, alice: Wallet) -> None:
    await alice.execute_instructions([TRANSFER] * 100)
    async with await Client.connect(
        link.address, ClientOptions(request_timeout=1, retry_timeout=0)
    ) as client:
        link.bytes_per_second = 5000
        with pytest.raises(TransportError, match="timeout"):
            await anext(client.iter_history(BOB_EUR))


async def test_call_replaces_an_idle_connection_that_a_router_has_dropped(link: Link) -> None:
    async with await Client.connect(link.address, ClientOptions(retry_timeout=0)) as client:
        link.dropped_count = 1
        await asyncio.sleep(2.1)
        await asyncio.gather(*(client.get_slot() for _ in range(10)))
    assert len(link.connect_times) == 2


async def test_calls_share_their_reconnections(link: Link, cluster: Cluster) -> None:
    async with await Client.connect(link.address) as client:
        wallet = await Wallet.open(client, cluster.read_key("alice"))
        transactions = await wallet.sign_instructions([TRANSFER] * 50)
        link.refusal = b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n"
        link.close_connections()
        payments = asyncio.gather(*(wallet.submit_transactions([item]) for item in transactions))
        reads = asyncio.gather(*(client.get_slot() for _ in range(50)))
        await asyncio.sleep(2)
        link.refusal = None
        assert all(is_applied(outcome) for [outcome] in await payments)
        await reads
    assert len(link.connect_times) < 50


@pytest.mark.parametrize("has_chain_id", [False, True])
async def test_first_connection_waits_as_a_busy_proxy_asks(
    link: Link, cluster: Cluster, has_chain_id: bool
) -> None:
    link.refusal = BUSY_RESPONSE.replace(b"Content", b"Retry-After: 1\r\nContent")
    options = ClientOptions(chain_id=cluster.chain_id if has_chain_id else None)
    connection = asyncio.create_task(Client.connect(link.address, options))
    await asyncio.sleep(1.5)
    link.refusal = None
    (await connection).close()
    assert all(later - earlier >= 1 for earlier, later in itertools.pairwise(link.connect_times))


async def test_first_connection_to_a_busy_proxy_ends_after_the_retry_timeout(link: Link) -> None:
    link.refusal = BUSY_RESPONSE
    with pytest.raises(TransportError, match="429"):
        await Client.connect(link.address, ClientOptions(retry_timeout=1))
    assert len(link.connect_times) > 1


async def test_queued_reads_do_not_time_out(link: Link) -> None:
    async with await Client.connect(
        link.address, ClientOptions(request_timeout=3, retry_timeout=0)
    ) as client:
        link.bytes_per_second = 250_000
        await asyncio.gather(*(client.get_slot(commitment="confirmed") for _ in range(8000)))


class CancellingSigner:
    """Cancels `calls` once a batch of several transactions is signed."""

    def __init__(self, key: SigningKey) -> None:
        self.key, self.wallet, self.public_key = key, key.wallet, key.public_key
        self.calls: Sequence[asyncio.Task[object]] = ()

    async def sign_messages(self, messages: Sequence[bytes]) -> Sequence[bytes]:
        await asyncio.sleep(0.05)
        for call in self.calls if len(messages) > 1 else ():
            asyncio.get_running_loop().call_soon(call.cancel)
        return await self.key.sign_messages(messages)


@pytest.mark.parametrize("cancelled", [slice(2, None), slice(2, None, 3)])
async def test_calls_that_are_cancelled_after_signing_do_not_block_the_wallet(
    cluster: Cluster, cancelled: slice
) -> None:
    # A nonce that stayed reserved would outlast the outcome timeout.
    options = ClientOptions(transaction_lifetime=300, outcome_timeout=15)
    async with await Client.connect(cluster.addresses, options) as client:
        signer = CancellingSigner(cluster.read_key("alice"))
        wallet, balance = await Wallet.open(client, signer), (await client.get_balance(BOB_EUR)).value.balance
        await wallet.execute_instruction(TRANSFER)
        calls = [asyncio.create_task(wallet.execute_instruction(TRANSFER)) for _ in range(20)]
        signer.calls = calls[cancelled]
        await asyncio.wait(calls)
        outcomes = [call.result() for call in calls if call not in signer.calls]
        assert all(map(is_applied, [*outcomes, await wallet.execute_instruction(TRANSFER)]))
        assert (await client.get_balance(BOB_EUR)).value.balance == balance + len(outcomes) + 2
