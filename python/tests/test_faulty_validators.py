"""One listed node lies, and another is correct."""

from typing import Any

import pytest
from conftest import Cluster
from test_faults import ALICE_EUR, BOB_EUR, INITIAL_BALANCE, PAYMENT, open_wallet

from mesa_client import InvalidResponseError, instructions, models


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
