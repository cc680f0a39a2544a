"""Runs the client behind a proxy that alters, delays or withholds a real validator's messages."""

import asyncio
import contextlib
import json
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field, replace
from typing import Any

import pytest
from conftest import Cluster
from websockets.asyncio.client import connect
from websockets.asyncio.server import ServerConnection, serve
from websockets.exceptions import ConnectionClosed

from mesa_client import (
    Client,
    ClientOptions,
    InvalidResponseError,
    OutcomeUnknownError,
    RpcError,
    Wallet,
    instructions,
    is_applied,
    models,
)
from mesa_client.instructions import Quote

ALICE_USD, ALICE_EUR, ALICE_ACME, BOB_USD, BOB_EUR, BOB_ACME = range(3, 9)
INITIAL_BALANCE = 100_000_000
PAYMENT = instructions.transfer(ALICE_EUR, BOB_EUR, 5)
TEST_TIMEOUT_SECONDS = 120
Alteration = Callable[[Any], object]


@dataclass
class Proxy:
    upstream: str
    address: str = ""
    alterations: dict[str, Alteration] = field(default_factory=dict)
    alter_request: Callable[[Any], object] = lambda _: None
    """If it returns a coroutine, the request waits for that."""
    alter_message: Callable[[str, Any], object] = lambda *_: None
    """Receives the method and the whole response or notification."""
    connection_count: int = 0
    is_frozen: bool = False
    delay_seconds: float = 0

    async def relay_messages(self, client: ServerConnection) -> None:
        methods: dict[int | None, str] = {}
        self.connection_count += 1

        async def send_later(text: str, delay_seconds: float) -> None:
            await asyncio.sleep(delay_seconds)
            await client.send(text)

        async def relay_requests() -> None:
            while True:
                request = json.loads(await client.recv())
                methods[request["id"]] = request["method"]
                if asyncio.iscoroutine(result := self.alter_request(request)):
                    await result
                await server.send(json.dumps(request))

        try:
            async with (
                connect(self.upstream.replace("http", "ws"), proxy=None) as server,
                asyncio.TaskGroup() as tasks,
            ):
                tasks.create_task(relay_requests())
                while True:
                    message = json.loads(await server.recv())
                    if alter := self.alterations.get(methods.get(message.get("id"), "")):
                        alter(message["result"]["value"])
                    self.alter_message(message.get("method") or methods[message["id"]], message)
                    if not self.is_frozen:
                        tasks.create_task(send_later(json.dumps(message), self.delay_seconds))
        except* ConnectionClosed:
            pass


@contextlib.asynccontextmanager
async def open_wallet(
    cluster: Cluster, proxy_count: int, **settings: Any
) -> AsyncIterator[tuple[Wallet, list[Proxy]]]:
    """No request times out, so only a probe can cause a failover."""
    proxies = [Proxy(cluster.addresses[0]) for _ in range(proxy_count)]
    async with contextlib.AsyncExitStack() as stack:
        for proxy in proxies:
            server = await stack.enter_async_context(serve(proxy.relay_messages, "127.0.0.1", 0))
            proxy.address = f"127.0.0.1:{next(iter(server.sockets)).getsockname()[1]}"
        options = ClientOptions(request_timeout=10 * TEST_TIMEOUT_SECONDS, transaction_lifetime=3600)
        options = replace(options, **settings)
        async with (
            asyncio.timeout(TEST_TIMEOUT_SECONDS),
            await Client.connect([proxy.address for proxy in proxies], options) as client,
        ):
            yield await Wallet.open(client, cluster.read_key("alice")), proxies


async def test_equal_payments_of_two_processes_do_not_share_an_execution(
    cluster: Cluster, client: Client, alice: Wallet
) -> None:
    wallets = [alice, await Wallet.open(client, cluster.read_key("alice"))]
    outcomes = await asyncio.gather(*(wallet.execute_instruction(PAYMENT) for wallet in wallets))
    assert sorted(map(is_applied, outcomes)) == [False, True] and models.Superseded() in outcomes
    assert (await client.get_balance(BOB_EUR)).value.balance == INITIAL_BALANCE + 5


async def test_interrupted_payments_reach_a_proven_end(client: Client, alice: Wallet, bob: Wallet) -> None:
    resolved, cancelled = await alice.sign_instructions([PAYMENT, PAYMENT])
    assert (await client.find_outcome(resolved)).value is None
    with pytest.raises(ValueError, match="wallet is 1, expected 2"):
        await bob.cancel_transaction(resolved)
    assert (await alice.resolve_transaction(resolved)).is_applied
    assert (await alice.cancel_transaction(resolved)).is_applied
    assert not (await alice.cancel_transaction(cancelled)).is_applied
    assert not (await alice.resolve_transaction(cancelled)).is_applied
    assert isinstance((await client.find_outcome(resolved)).value, models.Executed)
    assert (await client.find_outcome(cancelled)).value == models.Superseded()
    assert (await client.get_balance(BOB_EUR)).value.balance == INITIAL_BALANCE + 5


async def test_wrong_outcomes_are_errors(cluster: Cluster, bob: Wallet) -> None:
    await bob.execute_instructions(
        [instructions.deposit(0, BOB_ACME, 100), instructions.place_order(0, Quote(1, "sell", 10, 100))]
    )
    overdraft = instructions.transfer(ALICE_EUR, BOB_EUR, 2 * INITIAL_BALANCE)
    purchase = instructions.place_order(0, Quote(1, "buy", 11, 4), "ioc", funding=(ALICE_ACME, ALICE_USD))
    cases: list[tuple[instructions.Instruction, Alteration, str]] = [
        (overdraft, lambda value: value[0]["receipt"].update(code="applied"), "contradict its instruction"),
        (PAYMENT, lambda value: value[0]["receipt"].update(code="overflow"), "contradict its instruction"),
        (PAYMENT, lambda value: value[0]["receipt"]["events"][2].update(amount="6"), "contradict its"),
        (PAYMENT, lambda value: value[0]["receipt"].update(id="0" * 64), "the receipt's id"),
        (PAYMENT, lambda value: value[0].update(id="0" * 64), "the result's id"),
        (PAYMENT, lambda value: value[0].update(status="superseded"), "but it executed"),
        (PAYMENT, lambda value: value[0].update(status="expired"), "its expiry slot is ahead"),
        (
            purchase,
            lambda value: value[0]["receipt"]["events"][1]["maker"].update(quantity="96"),
            "contradict its",
        ),
        (
            purchase,
            lambda value: value[0]["receipt"]["events"][1]["maker"].update(price="11"),
            "contradict its",
        ),
    ]
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        for instruction, proxy.alterations["submitAndWait"], expected in cases:
            with pytest.raises(OutcomeUnknownError, match=expected):
                await wallet.execute_instruction(instruction, "confirmed")


async def test_malformed_is_an_outcome_only_of_a_first_submission(cluster: Cluster) -> None:
    def refuse_once(results: list[dict[str, Any]]) -> None:
        error = {"code": 1000, "message": "transaction version is 2", "data": {"name": "malformed"}}
        results[0] = {"id": None, "status": "refused", "error": error}
        proxy.alterations.clear()

    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        outcome = await wallet.execute_instruction(instructions.Instruction(bytes([255])), "confirmed")
        assert isinstance(outcome, models.Refused) and outcome.error.data.name == "malformed"
        transactions = await wallet.sign_instructions([PAYMENT])
        proxy.alterations["submitAndWait"] = refuse_once
        [outcome] = await wallet.resubmit_transactions(transactions, "confirmed")
        assert is_applied(outcome) and not proxy.alterations


async def test_wrong_reads_are_errors(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        quotes = instructions.replace_quotes(0, [Quote(1, "buy", 10, 1), Quote(2, "buy", 11, 1)])
        await wallet.execute_instructions([*[PAYMENT] * 3, instructions.deposit(0, ALICE_USD, 100), quotes])
        proxy.alterations = {
            "getBalance": lambda account: account.update(id=0),
            "getBook": lambda book: book["bids"].reverse(),
            "getOrders": lambda seat: seat["orders"].pop(),
            "getHistory": lambda page: page["items"].pop(1),
        }
        with pytest.raises(InvalidResponseError, match="the account id"):
            await wallet.client.get_balance(BOB_EUR)
        with pytest.raises(InvalidResponseError, match="crossed or unordered"):
            await wallet.client.get_book(0)
        with pytest.raises(InvalidResponseError, match="quoteLocked"):
            await wallet.client.get_orders(0, wallet.id)
        for oldest_first in (False, True):
            with pytest.raises(InvalidResponseError, match="has a gap"):
                [record async for record in wallet.client.iter_history(BOB_EUR, oldest_first=oldest_first)]


async def test_a_history_from_before_a_restore_ends_with_an_error(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1) as (wallet, [proxy]):
        await wallet.execute_instructions([PAYMENT])
        proxy.alterations = {"getHistory": lambda page: page.update(previousChainId="ab" * 32)}
        records = wallet.client.iter_history(BOB_EUR)
        assert (await anext(records)).wallet == wallet.id
        with pytest.raises(RpcError, match=r"archive of chain abab.*history_unavailable"):
            await anext(records)


async def test_submissions_reads_and_subscriptions_leave_a_frozen_validator(cluster: Cluster) -> None:
    async with open_wallet(cluster, 4) as (wallet, proxies):
        client = wallet.client

        def freeze_active_validator() -> None:
            for index, proxy in enumerate(proxies):
                proxy.is_frozen = index == client.endpoints.active_index

        async with await client.subscribe(models.AccountsTopic([BOB_EUR]), "confirmed") as updates:
            transactions = await wallet.sign_instructions([PAYMENT])
            freeze_active_validator()
            (outcome,) = await wallet.submit_transactions(transactions)
            while not isinstance(update := (await anext(updates)).update, models.TransactionsUpdate):
                pass
            assert is_applied(outcome) and update.transactions[0].receipt == outcome.receipt
        freeze_active_validator()
        assert (await client.get_balance(BOB_EUR)).value.balance == INITIAL_BALANCE + 5
        assert not proxies[client.endpoints.active_index].is_frozen


async def test_slow_link_does_not_change_the_validator(cluster: Cluster) -> None:
    async with open_wallet(cluster, 2) as (wallet, proxies):
        index = wallet.client.endpoints.active_index
        for proxy in proxies:
            proxy.delay_seconds = 0.6
        for _ in range(3):
            assert is_applied(await wallet.execute_instruction(PAYMENT, "confirmed"))
            assert wallet.client.endpoints.active_index == index


async def test_cancelled_waits_lose_no_notification(cluster: Cluster) -> None:
    async with (
        open_wallet(cluster, 2) as (wallet, _),
        await wallet.client.subscribe(models.SlotsTopic()) as updates,
    ):
        heights: list[int] = []
        while len(heights) < 200:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.002):
                    heights.append((await anext(updates)).context.height)
        assert heights == list(range(heights[0], heights[0] + 200))


async def test_cancellation_does_not_release_a_blocked_payment(cluster: Cluster) -> None:
    async with await Client.connect(cluster.addresses, ClientOptions(transaction_lifetime=3)) as client:
        wallet = await Wallet.open(client, cluster.read_key("alice"))
        _, blocked = await wallet.sign_instructions([PAYMENT, PAYMENT])
        await client.call_method("submit", {"transactions": [blocked.encoding]}, models.Response[object])
        assert not (await wallet.cancel_transaction(blocked)).is_applied
        gap_receipt = await client.get_verified_nonce_receipt(wallet.id, blocked.nonce - 1)
        assert gap_receipt.context.slot > blocked.expiry_slot
        assert (await client.get_balance(BOB_EUR)).value.balance == INITIAL_BALANCE


async def test_submission_passes_an_address_that_accepts_no_transactions(cluster: Cluster) -> None:
    error = {"code": -32601, "message": "this is an archive", "data": {"name": "method_not_found"}}
    async with open_wallet(cluster, 2) as (wallet, proxies):
        proxies[0].alterations["submitAndWait"] = lambda value: value[0].update(status="refused", error=error)
        assert is_applied(await wallet.execute_instruction(PAYMENT, "confirmed"))
