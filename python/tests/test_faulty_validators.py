"""One listed node lies, and another is correct."""

import asyncio
import base64
from typing import Any

import pytest
from conftest import Cluster, reserve_ports
from test_faults import (
    ALICE_EUR,
    ALICE_USD,
    BOB_EUR,
    BOB_USD,
    INITIAL_BALANCE,
    PAYMENT,
    TEST_TIMEOUT_SECONDS,
    Alteration,
    open_wallet,
)
from test_successors import run_node, run_proxy, write_successor

from mesa_client import (
    Client,
    ClientOptions,
    Draft,
    InvalidProofError,
    InvalidResponseError,
    SignedTransaction,
    SigningKey,
    Wallet,
    instructions,
    is_applied,
    models,
)
from mesa_client.transactions import TransactionBody


async def test_record_without_bytes_has_no_reference_or_debit(cluster: Cluster) -> None:
    def remove_bytes(record: Any) -> None:
        record.update(transaction="", wallet=None, nonce=None, reference="INV-2")

    async with open_wallet(cluster, 1) as (wallet, [proxy]):
        outcome = await wallet.execute_instruction(PAYMENT)
        assert isinstance(outcome, models.Executed)
        proxy.alterations["getTransaction"] = remove_bytes
        with pytest.raises(InvalidResponseError, match="but no transaction"):
            await wallet.client.get_transaction(outcome.receipt.id)


async def test_failure_has_its_proven_code(cluster: Cluster) -> None:
    async with open_wallet(cluster, 2, hedge_delay=None) as (wallet, [faulty, _]):
        faulty.alterations["submitAndWait"] = lambda results: results[0]["receipt"].update(code="frozen")
        wallet.client.endpoints.active_index = 0
        overdraft = instructions.transfer(ALICE_EUR, BOB_EUR, INITIAL_BALANCE + 1)
        outcome = await wallet.execute_instruction(overdraft)
        assert isinstance(outcome, models.Executed) and outcome.receipt.code == "insufficient_funds"


def replace_with_error(message: Any, code: int, name: str) -> None:
    del message["result"]
    message["error"] = {"code": code, "message": name, "data": {"name": name}}


@pytest.mark.parametrize(
    "alter_wallet",
    [
        lambda wallet: wallet.update(nonce=1_000_000),
        lambda wallet: wallet.update(key="11" * 32),
        lambda wallet: wallet.update(accounts=[]),
        lambda wallet: wallet["accounts"][0].update(id=0),
    ],
    ids=["nonce", "key", "accounts", "fee_account"],
)
async def test_wallet_signs_with_a_proven_nonce_and_fee_account(
    cluster: Cluster, alter_wallet: Alteration
) -> None:
    async with open_wallet(cluster, 2, hedge_delay=None) as (first_wallet, [faulty, _]):
        client = first_wallet.client
        faulty.alterations["getWallet"] = alter_wallet
        client.endpoints.active_index = 0
        wallet = await Wallet.open(client, cluster.read_key("alice"))
        client.endpoints.active_index = 0
        envelope = (await wallet.prepare_draft(PAYMENT)).body
        assert (envelope.nonce, envelope.fee_account) == (0, ALICE_USD)
        await wallet.set_sponsor(cluster.read_key("bob"))
        assert (await wallet.prepare_draft(PAYMENT)).body.fee_account == BOB_USD


async def test_expired_transaction_with_a_far_nonce_resolves_without_a_noop(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1, outcome_timeout=30) as (wallet, _):
        key, chain_id = cluster.read_key("alice"), cluster.chain_id
        body = TransactionBody(wallet.id, 1_000_000, await wallet.client.get_slot(), 1, ALICE_USD, PAYMENT)
        draft = Draft(chain_id, body.encode())
        await draft.request_signature(key)
        assert not (await wallet.resolve_transaction(draft.build_transaction())).is_applied
        outcome = await wallet.execute_instruction(PAYMENT)
        assert isinstance(outcome, models.Executed) and outcome.nonce == 0


async def test_verified_reads_ask_other_nodes_after_a_denial(cluster: Cluster) -> None:
    def deny_proofs(method: str, message: Any) -> None:
        if method.endswith("Proof"):
            replace_with_error(message, 3000, "not_found")

    async with open_wallet(cluster, 2, hedge_delay=None) as (wallet, [faulty, _]):
        client, outcome = wallet.client, await wallet.execute_instruction(PAYMENT)
        assert isinstance(outcome, models.Executed)
        faulty.alter_message = deny_proofs
        client.endpoints.active_index = 0
        assert (await client.get_verified_nonce_receipt(wallet.id, 0)).value == outcome.receipt
        assert client.endpoints.active_index == 1
        client.endpoints.active_index = 0
        assert (await client.get_verified_account(2, 1)).id == BOB_EUR


async def test_resolution_leaves_a_node_that_forges_outcomes(cluster: Cluster) -> None:
    forged_ids: list[str] = []

    def withhold_submission(request: Any) -> None:
        if request["method"] == "submitAndWait":
            [encoding] = map(base64.b64decode, request["params"]["transactions"])
            forged_ids.append(SignedTransaction.decode(cluster.chain_id, encoding).id)
            request.update(method="getSlot", params={})

    def forge_outcome(method: str, message: Any) -> None:
        if method == "submitAndWait":
            fee = {"type": "fee", "account": ALICE_USD, "amount": "1", "balance": "0", "isHidden": True}
            receipt = {"id": forged_ids[-1], "code": "applied", "index": 0, "events": [fee]}
            record = {
                "id": forged_ids[-1],
                "status": "executed",
                "timestampMs": 0,
                "entryIndex": 0,
                "receipt": receipt,
            }
            record |= {"wallet": 1, "nonce": 0, "reference": "", "transaction": ""}
            message["result"]["value"] = [record | message["result"]["context"]]

    async with open_wallet(cluster, 2, hedge_delay=None) as (wallet, [faulty, _]):
        [transaction] = await wallet.sign_instructions([PAYMENT])
        faulty.alter_request, faulty.alter_message = withhold_submission, forge_outcome
        wallet.client.endpoints.active_index = 0
        resolution = await wallet.resolve_transaction(transaction)
        balance = (await wallet.client.get_verified_balance(BOB_EUR)).value.balance
        assert balance == INITIAL_BALANCE + 5 * resolution.is_applied
        # The transaction and one `noop`.
        assert len(forged_ids) <= 2


async def test_verified_wallet_refuses_a_replayed_key(cluster: Cluster) -> None:
    old_results: dict[str, Any] = {}

    def replay_results(method: str, message: Any) -> None:
        if method in ("getWallet", "getAccountProof"):
            message["result"] = old_results.setdefault(method, message["result"])

    async with open_wallet(cluster, 2, hedge_delay=None) as (wallet, [faulty, _]):
        client, new_key = wallet.client, SigningKey.generate().public_key
        faulty.alter_message = replay_results
        client.endpoints.active_index = 0
        await client.get_verified_wallet(wallet.id)
        async with await cluster.connect() as other_client:
            owner = await Wallet.open(other_client, cluster.read_key("alice"))
            assert is_applied(await owner.execute_instruction(instructions.rotate_key(new_key)))
        try:
            assert (await client.get_verified_wallet(wallet.id)).key == new_key
        except InvalidResponseError as error:
            assert "two validators report different" in str(error)


async def test_confirmed_read_of_a_lagging_node_includes_the_latest_outcome(cluster: Cluster) -> None:
    unbounded_ids = set()

    def record_request(request: Any) -> None:
        if request["method"] == "getTransaction" and request["params"].get("minContextSlot") is None:
            unbounded_ids.add(request["id"])

    def report_old_state(_: str, message: Any) -> None:
        if message.get("id") in unbounded_ids:
            message["result"] = {
                "context": {"slot": 3, "height": 0, "commitment": "confirmed"},
                "value": None,
            }

    async with open_wallet(cluster, 1) as (wallet, [proxy]):
        proxy.alter_request, proxy.alter_message = record_request, report_old_state
        outcome = await wallet.execute_instruction(PAYMENT, "confirmed")
        assert isinstance(outcome, models.Executed)
        assert (await wallet.client.get_transaction(outcome.receipt.id, commitment="confirmed")).value


async def test_hold_and_balance_of_an_ended_chain(cluster: Cluster, alice: Wallet) -> None:
    address, expiry_slot = cluster.addresses[0], await alice.client.estimate_slot_after(600)
    old_proof = await alice.client.call_method("getAccountProof", {"account": BOB_EUR}, dict[str, Any])
    await alice.execute_instruction(instructions.place_hold(ALICE_EUR, BOB_EUR, 7, expiry_slot, "INV-1"))
    await alice.execute_instruction(PAYMENT)
    with reserve_ports() as archive_port:
        write_successor(cluster, archive_port)
        archive = f"http://127.0.0.1:{archive_port}"
        async with (
            asyncio.timeout(TEST_TIMEOUT_SECONDS),
            run_node("validator", cluster.directory / "next/validator-0/config.toml", address),
            run_node("archive", cluster.directory / "next/predecessor/archive.toml", archive),
            run_proxy(archive) as proxy,
            await Client.connect(
                address, ClientOptions(retry_timeout=60, old_archives=[proxy.address])
            ) as client,
        ):
            [hold] = [hold async for hold in client.iter_holds(BOB_EUR)]
            expected = instructions.capture_hold_with_reference(ALICE_EUR, BOB_EUR, 0, 7, "INV-1")
            assert await client.build_capture(hold, 7) == expected
            predecessor = await client.connect_predecessor()
            assert predecessor
            assert (await predecessor.get_verified_balance(BOB_EUR)).value.balance == INITIAL_BALANCE + 5
            proxy.alterations["getAccountProof"] = lambda proof: proof.update(old_proof["value"])
            with pytest.raises(InvalidProofError, match="precedes the chain's last block"):
                await predecessor.get_verified_balance(BOB_EUR)


async def test_capture_takes_no_reference_of_another_wallets_hold(cluster: Cluster, bob: Wallet) -> None:
    async with open_wallet(cluster, 1) as (alice, [proxy]):
        expiry_slot = await alice.client.estimate_slot_after(600)
        await alice.execute_instruction(instructions.place_hold(ALICE_EUR, BOB_EUR, 7, expiry_slot, "INV-1"))
        await bob.execute_instruction(instructions.place_hold(BOB_USD, ALICE_USD, 7, expiry_slot, "OTHER"))
        [hold] = [hold async for hold in alice.client.iter_holds(BOB_EUR)]
        proxy.alterations["getBalances"] = lambda accounts: accounts[0].update(wallet=bob.id)
        with pytest.raises(LookupError, match="has placed no hold"):
            await alice.client.build_capture(hold, 7)


async def test_omitted_trade_sequence_comes_from_another_node(cluster: Cluster, alice: Wallet) -> None:
    key = SigningKey(bytes(32), alice.id)
    await alice.execute_instructions(
        [instructions.grant_trade_key(key.public_key), instructions.deposit(0, ALICE_USD, 100)]
    )
    async with open_wallet(cluster, 2, hedge_delay=None) as (first_wallet, proxies):
        proxies[0].alterations["getAccountProof"] = lambda proof: proof.pop("tradeSequence", None)
        for _ in range(2):
            first_wallet.client.endpoints.active_index = 0
            wallet = await Wallet.open(first_wallet.client, key)
            assert is_applied(await wallet.execute_instruction(instructions.replace_quotes(0, [])))


async def test_confirmed_read_waits_for_no_overstated_outcome_slot(cluster: Cluster) -> None:
    slot_offset, min_slots = 1_000_000, []

    def overstate_slot(method: str, message: Any) -> None:
        if method == "submitAndWait":
            message["result"]["context"]["slot"] += slot_offset

    async with open_wallet(cluster, 1) as (wallet, [proxy]):
        proxy.alter_message = overstate_slot
        proxy.alter_request = lambda request: min_slots.append(request["params"].get("minContextSlot") or 0)
        assert is_applied(await wallet.execute_instruction(PAYMENT, "confirmed"))
        await wallet.client.get_slot(commitment="confirmed")
    assert max(min_slots) < slot_offset
