"""A busy client uses the nearest healthy validators, and leaves a silent site without losing a payment."""

import asyncio
from collections.abc import Callable
from typing import Any

from conftest import Cluster
from test_faults import BOB_EUR, INITIAL_BALANCE, PAYMENT, open_wallet

from mesa_client import is_applied
from mesa_client.selector import Selector

ROUND_TRIPS_MS = [28, 28, 12, 12, 2, 2]


def simulate_probes(
    get_delay_ms: Callable[[int, int], int], get_lag_ms: Callable[[int], int] = lambda _: 0
) -> list[list[int]]:
    """Returns the preferred validators of each millisecond. `get_delay_ms` takes an index and the time."""
    selector, replies, history = Selector(len(ROUND_TRIPS_MS), 0.01), {}, []
    for now_ms in range(8000):
        for index, round_trip_ms in enumerate(ROUND_TRIPS_MS):
            if selector.start_probe(index, now_ms / 1000, 0.01):
                handle_ms = now_ms + round_trip_ms // 2 + get_delay_ms(index, now_ms)
                replies[index, handle_ms + round_trip_ms // 2] = 100 + (handle_ms - get_lag_ms(index)) // 10
            if height := replies.pop((index, now_ms), None):
                selector.record_reply(index, now_ms / 1000, height, is_stale=False)
        history.append(selector.compute_preferred(now_ms / 1000))
    return history


def test_paused_validator_is_left_after_the_hedge_delay() -> None:
    history = simulate_probes(
        lambda index, now_ms: 1060 - now_ms if index == 4 and 1000 <= now_ms < 1060 else 0
    )
    assert [history[now_ms] for now_ms in (999, 1025, 7999)] == [[4, 5], [5], [4, 5]]


def test_silent_site_is_replaced_by_the_next_one() -> None:
    history = simulate_probes(lambda index, now_ms: 10_000 if index >= 4 and now_ms >= 1000 else 0)
    assert all(preferred == [2, 3] for preferred in history[1030:])


def test_lagging_validator_is_avoided_and_a_false_height_is_ignored() -> None:
    assert simulate_probes(lambda *_: 0, lambda index: {4: 40, 0: -(10**9)}.get(index, 0))[-1] == [5]


async def test_busy_wallet_moves_to_the_near_site_and_leaves_it_when_silent(cluster: Cluster) -> None:
    async with open_wallet(cluster, 5) as (wallet, proxies):
        client, expected_balance = wallet.client, INITIAL_BALANCE

        async def send_payments() -> None:
            nonlocal expected_balance
            outcomes = await asyncio.gather(
                *(wallet.execute_instruction(PAYMENT, "confirmed") for _ in range(4))
            )
            assert all(map(is_applied, outcomes))
            expected_balance += 4 * 5
            assert (
                await client.get_balance(BOB_EUR, commitment="confirmed")
            ).value.balance == expected_balance

        near_indexes = [index for index in range(5) if index != client.endpoints.active_index][1:]
        for index, proxy in enumerate(proxies):
            proxy.delay_seconds = 0 if index in near_indexes else 0.1
        while client.endpoints.active_index not in near_indexes:
            await send_payments()
        requests: list[Any] = []
        for index in near_indexes:
            proxies[index].is_frozen, proxies[index].alter_request = True, requests.append
        await send_payments()
        assert client.endpoints.active_index not in near_indexes
        # A silent validator is avoided once it is later than the distant site.
        await asyncio.sleep(2)
        requests.clear()
        await send_payments()
        assert not [request for request in requests if request["method"] == "submitAndWait"]


async def test_batches_shrink_after_a_timeout(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1, request_timeout=3) as (wallet, (proxy,)):
        proxy.alter_message = lambda method, message: setattr(
            proxy, "is_frozen", method == "submitAndWait" and len(message["result"]["value"]) > 250
        )
        assert all(map(is_applied, await wallet.execute_instructions([PAYMENT] * 300, "confirmed")))
