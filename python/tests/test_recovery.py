"""Calls and subscriptions recover from faults, and end within their timeouts."""

import asyncio
import contextlib
import socket
from typing import Any

import pytest
from conftest import Cluster
from test_faults import BOB_EUR, INITIAL_BALANCE, PAYMENT, open_wallet

from mesa_client import Client, InvalidResponseError, MesaError, models


def replace_result(message: dict[str, Any], code: int, name: str) -> None:
    message.pop("result", None)
    message["error"] = {"code": code, "message": name, "data": {"name": name}}


async def test_polled_subscription_reconnects_over_a_slow_link(cluster: Cluster) -> None:
    async with (
        open_wallet(cluster, 1) as (wallet, (proxy,)),
        await wallet.client.subscribe(models.SlotsTopic()) as updates,
    ):
        proxy.alter_message = lambda _, message: message.get("params", {}).update(previousHeight=2**40)
        with pytest.raises(InvalidResponseError):
            async for _ in updates:
                pass
        proxy.alter_message, proxy.delay_seconds, cursor = lambda *_: None, 0.1, updates.cursor
        while updates.cursor == cursor:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(anext(updates), 0.02)


async def test_request_passes_a_validator_of_an_earlier_release(cluster: Cluster) -> None:
    def refuse_newer_requests(method: str, message: dict[str, Any]) -> None:
        if method == "subscribe":
            replace_result(message, -32602, "invalid_params")
        elif method == "getFills":
            replace_result(message, -32601, "method_not_found")

    async with open_wallet(cluster, 2) as (wallet, proxies):
        proxies[wallet.client.endpoints.active_index].alter_message = refuse_newer_requests
        assert [record async for record in wallet.client.iter_fills(wallet.id)] == []
        async with await wallet.client.subscribe(models.OrdersTopic(wallet.id)) as updates:
            assert isinstance((await anext(updates)).update, models.OrdersSnapshot)


async def test_connection_to_a_validator_without_a_quorum_is_replaced(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1, retry_timeout=60) as (wallet, (proxy,)):

        def refuse_first_connection(_: str, message: dict[str, Any]) -> None:
            if proxy.connection_count == 1:
                replace_result(message, 2003, "quorum_unavailable")

        proxy.alter_message = refuse_first_connection
        assert (await wallet.client.get_balance(BOB_EUR)).value.balance == INITIAL_BALANCE


async def test_concurrent_payments_fail_together_in_an_outage(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1, retry_timeout=1) as (wallet, (proxy,)):
        proxy.alter_message = lambda _, message: replace_result(message, 2000, "overloaded")
        # One after another, they would exceed the test's timeout.
        payments = [wallet.execute_instruction(PAYMENT) for _ in range(600)]
        assert all(
            isinstance(result, MesaError)
            for result in await asyncio.gather(*payments, return_exceptions=True)
        )


async def test_address_that_drops_packets_does_not_hide_the_next(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The kernel drops each SYN while the accept queue is full.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as full_listener,
        socket.create_connection(full_listener.getsockname()),
    ):
        ports = full_listener.getsockname()[1], int(cluster.addresses[0].rpartition(":")[2])
        entries = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port)) for port in ports]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_: entries)
        async with await Client.connect("localhost:1") as client:
            assert client.genesis.chain_id == cluster.chain_id


async def test_subscription_with_several_addresses_outlasts_its_client(cluster: Cluster) -> None:
    async with (
        open_wallet(cluster, 2) as (wallet, proxies),
        await wallet.client.subscribe(models.SlotsTopic()) as updates,
    ):
        wallet.client.close()
        # The pause exceeds the delay after which the next address is tried.
        for proxy in proxies:
            proxy.delay_seconds = 1
        assert updates.cursor is not None
        last_height = updates.cursor + 500
        while (await anext(updates)).context.height < last_height:
            pass
