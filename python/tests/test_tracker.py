"""A `TransactionTracker` keeps true states through errors and cancellations."""

import asyncio
from typing import Any

import pytest
from conftest import Cluster
from test_faults import PAYMENT, open_wallet

from mesa_client import OutcomeUnknownError, Resolution, TransactionTracker, Wallet, instructions


def list_state_names(tracker: TransactionTracker) -> list[str]:
    return [state if isinstance(state, str) else type(state).__name__ for state in tracker.states]


async def test_tracker_continues_after_a_cancelled_submission(cluster: Cluster, alice: Wallet) -> None:
    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        tracker = wallet.track_transactions(await wallet.sign_instructions([PAYMENT] * 2), may_be_sent=False)
        await tracker.look_up_outcomes()
        assert list_state_names(tracker) == ["signed"] * 2
        await alice.execute_instruction(instructions.noop())
        proxy.is_frozen = True
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(tracker.wait_for_outcomes("confirmed"), 0.1)
        assert list_state_names(tracker) == ["pending"] * 2
        proxy.is_frozen = False
        await tracker.wait_for_outcomes("confirmed")
        await tracker.wait_for_outcomes("finalized")
        observer = wallet.client.track_transactions(tracker.transactions)
        await observer.look_up_outcomes()
        assert list_state_names(observer) == ["Superseded", "Executed"] and observer.states == tracker.states
        await observer.prove_outcomes()
        assert [state.is_applied for state in observer.states if isinstance(state, Resolution)] == [
            False,
            True,
        ]
        with pytest.raises(ValueError, match="expected a wallet's"):
            await observer.cancel_transactions()


async def test_tracker_keeps_known_outcomes_and_resolves_the_rest(cluster: Cluster) -> None:
    def withhold_last_outcome(results: list[Any]) -> None:
        # The second attempt has one transaction, and its empty answer ends the submission.
        results[-1:] = [{"id": results[-1]["id"], "status": "unknown"}] * (len(results) - 1)

    async with open_wallet(cluster, 1) as (wallet, (proxy,)):
        proxy.alterations["submitAndWait"] = withhold_last_outcome
        tracker = wallet.track_transactions(await wallet.sign_instructions([PAYMENT] * 2))
        with pytest.raises(OutcomeUnknownError):
            await tracker.wait_for_outcomes()
        assert list_state_names(tracker) == ["Executed", "pending"]
        assert [resolution.is_applied for resolution in await tracker.resolve_transactions()] == [True] * 2
        assert list_state_names(tracker) == ["Resolution"] * 2
