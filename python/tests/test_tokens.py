"""A private node's answers stay complete while tokens expire and the client gets keys."""

import asyncio
from collections.abc import AsyncIterator, Iterator, Mapping
from pathlib import Path
from typing import Any

import pytest
from conftest import Cluster, run_cluster
from test_successors import run_proxy

from mesa_client import Client, ClientOptions, RpcError, SigningKey, Wallet, instructions, is_applied, models
from mesa_client.access import Authenticator
from mesa_client.connection import Socket
from mesa_client.instructions import Payment

TOKEN_LIFETIME_SECONDS = 4
ALICE, BOB, CAROL = 1, 2, 3
EUR = 1


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    tuning = ["rpc.access=private", f"rpc.token_lifetime_seconds={TOKEN_LIFETIME_SECONDS}"]
    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=4", tuning=tuning) as cluster:
        yield cluster


async def connect_client(cluster: Cluster) -> Client:
    return await Client.connect(cluster.addresses, ClientOptions(trusts_node=True, retry_timeout=120))


@pytest.fixture
async def client(cluster: Cluster) -> AsyncIterator[Client]:
    async with await connect_client(cluster) as client:
        yield client


async def list_accounts(client: Client) -> dict[int, int]:
    return {wallet: (await client.get_verified_account(wallet, EUR)).id for wallet in (ALICE, BOB, CAROL)}


async def test_key_after_the_expiry_hides_no_earlier_wallet(
    cluster: Cluster, client: Client, alice: Wallet
) -> None:
    accounts = await list_accounts(client)
    await alice.execute_instruction(instructions.transfer(accounts[ALICE], accounts[CAROL], 5, "INV-1"))
    await asyncio.sleep(TOKEN_LIFETIME_SECONDS)
    await Wallet.open(client, cluster.read_key("bob"))
    assert len([record async for record in client.iter_by_reference("INV-1")]) == 1
    assert (await client.get_verified_account(ALICE, EUR)).balance == 100_000_000 - 5


async def test_subscription_uses_a_later_key(cluster: Cluster, client: Client, bob: Wallet) -> None:
    accounts = await list_accounts(client)
    async with await client.subscribe(models.AccountsTopic([accounts[BOB]])) as subscription:
        client.add_access_key(cluster.read_key("carol"))
        async with await connect_client(cluster) as payer_client:
            alice = await Wallet.open(payer_client, cluster.read_key("alice"))
            payments = [Payment(accounts[wallet], wallet, "") for wallet in (BOB, CAROL)]
            await alice.execute_instruction(instructions.transfer_batch(accounts[ALICE], payments))
        async for notification in subscription:
            if isinstance(update := notification.update, models.TransactionsUpdate):
                events = update.transactions[0].receipt.events
                assert [event.amount for event in events if isinstance(event, models.Credit)] == [BOB, CAROL]
                break


async def test_wallet_beyond_the_key_limit_opens_only_if_it_is_visible(tmp_path: Path) -> None:
    with run_cluster(tmp_path / "mesa-data", 1, tuning=["rpc.access=private"]) as cluster:
        for first_key in (
            SigningKey.generate(),
            SigningKey.read_file(cluster.directory / "wallets/bob.json"),
        ):
            async with await connect_client(cluster) as client:
                for key in (first_key, *(SigningKey.generate() for _ in range(2047))):
                    client.add_access_key(key)
                with pytest.raises(ValueError, match="2048 access keys"):
                    client.add_access_key(SigningKey.generate())
                with pytest.raises(ValueError, match="2048 access keys"):
                    await Wallet.open(client, cluster.read_key("alice"))
                if first_key.wallet == BOB:
                    await Wallet.open(client, first_key)


async def test_payee_never_reads_a_failed_payment_as_applied(
    cluster: Cluster, client: Client, alice: Wallet
) -> None:
    accounts = await list_accounts(client)
    payments = [
        Payment(accounts[BOB], 1, ""),
        Payment(accounts[BOB], 10**12, ""),
        Payment(accounts[CAROL], 1, ""),
    ]
    for count, payee in [(2, "bob"), (3, "bob"), (3, "carol")]:
        outcome = await alice.execute_instruction(
            instructions.transfer_batch(accounts[ALICE], payments[:count])
        )
        assert isinstance(outcome, models.Executed)
        expected = ["applied", "insufficient_funds", "applied"][:count]
        assert outcome.receipt.list_payment_codes(count) == expected
        async with await connect_client(cluster) as payee_client:
            payee_client.add_access_key(cluster.read_key(payee))
            receipt = (await payee_client.get_verified_receipt(outcome.receipt.id)).value
        if count == 2:
            assert receipt.list_payment_codes(count) == expected
        else:
            with pytest.raises(ValueError, match="hides the result of payment 0"):
                receipt.list_payment_codes(count)


@pytest.mark.parametrize("is_payee", [True, False])
async def test_payee_or_stranger_submits_a_batch_with_a_failed_payment(
    cluster: Cluster, client: Client, alice: Wallet, is_payee: bool
) -> None:
    accounts = await list_accounts(client)
    payments = [Payment(accounts[BOB], 1, ""), Payment(accounts[CAROL], 10**12, "")]
    transactions = await alice.sign_instructions([instructions.transfer_batch(accounts[ALICE], payments)])
    async with await connect_client(cluster) as other_client:
        other_client.add_access_key(cluster.read_key("bob") if is_payee else SigningKey.generate())
        [outcome] = await other_client.submit_transactions(transactions)
    assert isinstance(outcome, models.Executed)
    assert outcome.receipt.list_payment_codes(2) == ["applied", "insufficient_funds"]


@pytest.mark.parametrize("is_blocking", [False, True])
async def test_sponsor_signs_with_only_its_own_key(
    cluster: Cluster, client: Client, alice: Wallet, is_blocking: bool
) -> None:
    accounts, key = await list_accounts(client), cluster.read_key("carol")
    await alice.set_sponsor(CAROL)
    draft = await alice.prepare_draft(instructions.transfer(accounts[ALICE], accounts[BOB], 5))
    async with await connect_client(cluster) as sponsor_client:
        if is_blocking:
            draft.sponsor_fee(key, 1)
        else:
            await draft.add_sponsor_signature(sponsor_client, key, 1)
    assert is_applied((await alice.submit_transactions([draft.build_transaction()]))[0])


class MockNode:
    """Answers a read with its token count. One call of `paused_method` waits for further tokens."""

    def __init__(self) -> None:
        self.tokens: set[str] = set()
        self.paused_method = ""
        self.has_paused, self.has_new_tokens = asyncio.Event(), asyncio.Event()

    async def __call__(self, method: str, params: Mapping[str, Any], result_type: type[Any]) -> Any:
        if method == "authenticate":
            self.tokens.update(params["tokens"])
            self.has_new_tokens.set()
        if method == self.paused_method:
            self.paused_method = ""
            self.has_paused.set()
            self.has_new_tokens.clear()
            await self.has_new_tokens.wait()
        await asyncio.sleep(0)
        if method == "getChallenge":
            return models.Response(models.Context(0, 0, "confirmed"), models.Challenge("00" * 32, 1))
        if not self.tokens:
            raise RpcError(models.ErrorObject(3004, "", models.ErrorData("unauthorized")))
        return len(self.tokens)


def generate_keys(key_count: int) -> dict[str, SigningKey]:
    return {key.public_key: key for key in (SigningKey.generate() for _ in range(key_count))}


async def test_later_key_is_presented_after_a_cancelled_authentication() -> None:
    node, keys = MockNode(), generate_keys(1)
    authenticator, node.paused_method = Authenticator("00" * 32, keys, "localhost"), "authenticate"
    call = asyncio.create_task(authenticator.call_method(node, "getWallet", {}, int))
    await node.has_paused.wait()
    call.cancel()
    keys |= generate_keys(1)
    assert await authenticator.call_method(node, "getWallet", {}, int) == 2


async def test_read_during_the_first_presentation_has_every_key() -> None:
    node, authenticator = MockNode(), Authenticator("00" * 32, generate_keys(300), "localhost")
    node.paused_method = "findTransactions"
    calls = [
        asyncio.create_task(authenticator.call_method(node, method, {}, int))
        for method in ("findTransactions", "getWallet")
    ]
    assert await asyncio.gather(*calls) == [300, 300]


@pytest.mark.parametrize("delayed_method", ["authenticate", "subscribe"])
async def test_token_that_expires_in_flight_is_renewed(
    client: Client, bob: Wallet, delayed_method: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    account = (await client.get_verified_account(BOB, EUR)).id
    send_request, methods = Socket.send_request, list[str]()

    async def delay_request(socket: Socket, number: int, method: str, params: Mapping[str, Any]) -> None:
        methods.append(method)
        if method == delayed_method and methods.count("getChallenge") == 1:
            await asyncio.sleep(TOKEN_LIFETIME_SECONDS + 1)
        await send_request(socket, number, method, params)

    monkeypatch.setattr(Socket, "send_request", delay_request)
    async with await client.subscribe(models.AccountsTopic([account])) as subscription:
        await anext(subscription)


@pytest.mark.parametrize("refused_method", ["authenticate", "getWallet", "subscribe"])
async def test_call_outlasts_many_tokens_that_expire_in_flight(cluster: Cluster, refused_method: str) -> None:
    refusal_count = 0

    def invalidate_request(request: Any) -> None:
        nonlocal refusal_count
        if request["method"] == refused_method and refusal_count < 9:
            refusal_count += 1
            request["method"] = "unknownMethod"

    def refuse_token(_: str, message: Any) -> None:
        if "error" in message and message["error"]["data"]["name"] == "method_not_found":
            message["error"] = {"code": 3004, "message": "it expired", "data": {"name": "unauthorized"}}

    options = ClientOptions(trusts_node=True, retry_timeout=120)
    async with (
        run_proxy(cluster.addresses[0]) as proxy,
        await Client.connect(proxy.address, options) as client,
    ):
        with pytest.raises(RpcError, match="unauthorized"):
            await client.get_wallet(BOB)
        proxy.alter_request, proxy.alter_message = invalidate_request, refuse_token
        client.add_access_key(cluster.read_key("bob"))
        account = (await client.get_wallet(BOB)).value.accounts[0]
        async with await client.subscribe(models.AccountsTopic([account.id])):
            assert refusal_count == 9
