"""An outcome that denies a payment's effect, and a fee, never rest on one node's answer."""

import asyncio
import base64
from typing import Any

import pytest
from conftest import Cluster
from test_cluster import require_applied
from test_faults import ALICE_USD, BOB_EUR, INITIAL_BALANCE, PAYMENT, open_wallet

from mesa_client import Client, InvalidProofError, OutcomeUnknownError, SignedTransaction, Wallet, models

ERROR_CODES = {
    "overloaded": 2000,
    "history_unavailable": 2005,
    "internal_error": -32603,
    "nonce_consumed": 1008,
    "invalid_signature": 1001,
    "fee_unaffordable": 1005,
    "method_not_found": -32601,
}


def refuse_results(results: list[dict[str, Any]], name: str = "fee_unaffordable") -> None:
    error = {"code": ERROR_CODES[name], "message": name, "data": {"name": name}}
    results[:] = [{"id": result["id"], "status": "refused", "error": error} for result in results]


@pytest.mark.parametrize("name", ["overloaded", "history_unavailable", "internal_error", "nonce_consumed"])
async def test_refusal_is_no_outcome_after_an_answer_that_may_follow_admission(
    cluster: Cluster, name: str
) -> None:
    names = [name, "fee_unaffordable", "fee_unaffordable"]
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        proxy.alterations["submitAndWait"] = lambda results: (
            refuse_results(results, names.pop(0)) if names else None
        )
        require_applied(await wallet.execute_instruction(PAYMENT, "confirmed"))


async def test_refusal_of_a_full_validator_is_followed_by_no_retry_delay(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("mesa_client.submission.RETRY_DELAY_SECONDS", 3600)
    names = ["overloaded"]
    async with open_wallet(cluster, 2) as (wallet, proxies), asyncio.timeout(60):
        for proxy in proxies:
            proxy.alterations["submitAndWait"] = lambda results: (
                refuse_results(results, names.pop()) if names else None
            )
        require_applied(await wallet.execute_instruction(PAYMENT, "confirmed"))
    assert not names


async def test_refusal_of_a_lagging_validator_is_no_outcome(cluster: Cluster) -> None:
    def catch_up(request: dict[str, Any]) -> None:
        if request["method"] == "getSlot" and request["params"].get("commitment") != "confirmed":
            proxy.alterations.clear()

    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        proxy.alterations["submitAndWait"], proxy.alter_request = refuse_results, catch_up
        require_applied(await wallet.execute_instruction(PAYMENT, "confirmed"))


async def test_payee_account_is_proven(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        assert (await wallet.client.get_verified_account(2, 1)).id == BOB_EUR
        proxy.alterations["getWallet"] = lambda info: [
            item.update(id=item["id"] + 3) for item in info["accounts"]
        ]
        with pytest.raises(InvalidProofError):
            await wallet.client.get_verified_account(2, 1)


async def test_invalid_signature_is_refused(client: Client, alice: Wallet) -> None:
    [transaction] = await alice.sign_instructions([PAYMENT])
    corrupt = SignedTransaction.decode(client.genesis.chain_id, transaction.encoding[:-32] + bytes(32))
    [outcome] = await client.resubmit_transactions([corrupt])
    assert isinstance(outcome, models.Refused) and outcome.error.data.name == "invalid_signature"


@pytest.mark.parametrize(
    "status", ["fee_unaffordable", "invalid_signature", "expired", "superseded", "failed"]
)
async def test_false_status_of_one_validator_is_no_outcome(cluster: Cluster, status: str) -> None:
    def remove_false_slot(request: dict[str, Any]) -> None:
        if request["method"] in ("getTransactionByNonce", "getAccountProof"):
            request["params"].pop("minContextSlot", None)

    def deny_payment(method: str, message: dict[str, Any]) -> None:
        response = message.get("result", {})
        if status == "expired" and method in ("submitAndWait", "getTransactionByNonce"):
            response["context"]["slot"] = transaction.expiry_slot
        if method == "getTransactionByNonce" and status == "expired":
            response["value"] = None
        elif method == "getTransactionByNonce":
            response["value"]["transaction"] = base64.b64encode(rival.encoding).decode()
            response["value"]["receipt"]["id"] = rival.id
        elif method == "submitAndWait" and (result := response["value"][0])["status"] == "executed":
            if status in ERROR_CODES:
                refuse_results(response["value"], status)
            elif status == "failed":
                result["receipt"].update(code="insufficient_funds", events=result["receipt"]["events"][:1])
            else:
                result["status"] = status

    async with open_wallet(cluster, 2) as (wallet, proxies):
        [transaction] = await wallet.sign_instructions([PAYMENT])
        [rival] = await (await Wallet.open(wallet.client, cluster.read_key("alice"))).sign_instructions(
            [PAYMENT]
        )
        proxy = proxies[wallet.client.endpoints.active_index]
        proxy.alter_request, proxy.alter_message = remove_false_slot, deny_payment
        require_applied((await wallet.submit_transactions([transaction], "confirmed"))[0])


async def test_repetition_of_a_falsely_refused_payment_has_no_outcome(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        proxy.alterations["submitAndWait"] = refuse_results
        assert isinstance(await wallet.execute_instruction(PAYMENT), models.Refused)
        proxy.alterations.clear()
        with pytest.raises(OutcomeUnknownError, match="executed although"):
            await wallet.execute_instruction(PAYMENT)
        assert (await wallet.client.get_balance(BOB_EUR)).value.balance == INITIAL_BALANCE + 5


async def test_refusal_of_an_archive_is_an_outcome_only_without_a_validator(cluster: Cluster) -> None:
    async with open_wallet(cluster, 2) as (wallet, proxies):
        proxies[1].alterations["submitAndWait"] = lambda results: refuse_results(results, "method_not_found")

        async def select_archive() -> None:
            while True:
                wallet.client.endpoints.active_index = 1
                await asyncio.sleep(0.001)

        task = asyncio.create_task(select_archive())
        for _ in range(3):
            require_applied(await wallet.execute_instruction(PAYMENT, "confirmed"))
        task.cancel()
        async with await Client.connect(proxies[1].address) as client:
            [outcome] = await client.submit_transactions(await wallet.sign_instructions([PAYMENT]))
        assert isinstance(outcome, models.Refused) and outcome.error.data.name == "method_not_found"


async def test_reported_minimum_fee_is_not_signed(cluster: Cluster) -> None:
    async with open_wallet(cluster, 1) as (_, (proxy,)):
        proxy.alterations["getGenesis"] = lambda genesis: genesis.update(minFee="40000000")
        async with await Client.connect(proxy.address) as client:
            wallet = await Wallet.open(client, cluster.read_key("alice"))
            require_applied(await wallet.execute_instruction(PAYMENT))
            assert (await client.get_balance(ALICE_USD)).value.balance == INITIAL_BALANCE - 1
