"""The one state machine that follows signed transactions to their end.

Every call that submits, looks up, proves, resolves or cancels a transaction is a transition of it.
`submission` exchanges the messages, and a `Wallet` supplies the `noop`s.
"""

import contextlib
from collections.abc import Sequence
from typing import TYPE_CHECKING

from .errors import MesaError
from .models import Commitment, Executed, Expired, Refused, Superseded
from .submission import Outcome, Resolution, Submission, TransactionState
from .transactions import SignedTransaction

if TYPE_CHECKING:
    from .client import Client
    from .wallet import Wallet


class TransactionTracker:
    """The states of a list of transactions.

    After a method fails or is cancelled, the states are still true, and any method continues from them.
    """

    def __init__(
        self,
        client: "Client",
        wallet: "Wallet | None",
        transactions: Sequence[SignedTransaction],
        *,
        may_be_sent: bool,
    ) -> None:
        for transaction in transactions:
            transaction.check_slot_expiry()
        self._client, self._wallet = client, wallet
        self.transactions = transactions
        initial_state: TransactionState = "pending" if may_be_sent else "signed"
        self.states: list[TransactionState] = [initial_state] * len(transactions)
        self._commitment: Commitment = "confirmed"
        self._may_be_sent = may_be_sent

    def list_outcomes(self) -> list[Outcome]:
        """Returns the states that are outcomes."""
        return [state for state in self.states if isinstance(state, Outcome)]

    async def wait_for_outcomes(self, commitment: Commitment = "finalized") -> list[Outcome]:
        """Submits the open transactions and returns `list_outcomes`, or raises `OutcomeUnknownError`."""
        return await self._run_submission(commitment, checks_superseded=True)

    async def _run_submission(self, commitment: Commitment, *, checks_superseded: bool) -> list[Outcome]:
        """`checks_superseded` is needed if the caller may sign a superseded payment again."""
        wallet, transactions = self._wallet, self.transactions
        submission = Submission(
            self._client.endpoints,
            self._client.verifier,
            self._client._record_outcome,
            transactions,
            commitment,
        )
        is_raised, self._commitment = (self._commitment, commitment) == ("confirmed", "finalized"), commitment
        own: dict[int, SignedTransaction] = {}
        for index, transaction in enumerate(transactions):
            if is_raised and isinstance(self.states[index], Executed | Superseded | Expired | Resolution):
                self.states[index] = "pending"
            is_open = isinstance(self.states[index], str)
            if wallet and is_open and wallet._is_own_sequence(transaction.wallet, transaction.nonce):
                own[index] = transaction
                if wallet._nonces.start_submission(transaction):
                    self.states[index] = "pending"
        try:
            while batch := submission.take_batch(self.states):
                gaps = await submission.run_attempt(batch)
                if wallet:
                    outcomes = {index: state for index, state in batch.items() if isinstance(state, Outcome)}
                    wallet._nonces.finish_submissions(
                        (own.pop(index), outcome) for index, outcome in outcomes.items() if index in own
                    )
                    await self._update_wallet(wallet, outcomes, checks_superseded=checks_superseded)
                for index, state in batch.items():
                    self.states[index] = state
                if wallet:
                    # The next attempt reports the gap again if this fails.
                    with contextlib.suppress(MesaError):
                        await wallet._fill_gaps(submission.endpoint_index, gaps)
        finally:
            self._may_be_sent |= submission.has_sent
            if wallet:
                wallet._nonces.finish_submissions((transaction, None) for transaction in own.values())
                if not self._may_be_sent:
                    wallet._nonces.record_unsent(own.values())
        return self.list_outcomes()

    async def _update_wallet(
        self, wallet: "Wallet", outcomes: dict[int, Outcome], *, checks_superseded: bool
    ) -> None:
        # A trade key must sign the exact fee, so any other one is unauthorized.
        if any(
            isinstance(item, Refused) and item.error.data.name in ("fee_too_low", "unauthorized_key")
            for item in outcomes.values()
        ):
            with contextlib.suppress(MesaError):
                await self._client.refresh_sets()
        if superseded := [index for index, outcome in outcomes.items() if isinstance(outcome, Superseded)]:
            # Another process uses this wallet. If the read fails, the next outcome repeats it.
            with contextlib.suppress(MesaError):
                await wallet._refresh_nonce()
            if checks_superseded:
                await wallet._check_superseded(self.transactions, superseded)

    async def look_up_outcomes(self) -> None:
        """Records the finalized outcomes of the open transactions. It sends nothing, and needs a quorum."""
        for index, state in enumerate(self.states):
            if isinstance(state, str):
                outcome = (await self._client.find_outcome(self.transactions[index])).value
                if self._wallet and isinstance(outcome, Superseded):
                    await self._wallet._check_superseded(self.transactions, [index])
                self.states[index] = state if outcome is None else outcome

    async def prove_outcomes(self) -> None:
        """Replaces each outcome that consumed a nonce with its `Resolution`. It sends nothing."""
        for index, item in enumerate(self.transactions):
            if isinstance(state := self.states[index], Executed | Superseded):
                min_slot = state.slot if isinstance(state, Executed) else 0
                proven = await self._client.get_verified_nonce_receipt(
                    item.wallet, item.nonce, commitment="confirmed", min_context_slot=min_slot
                )
                self.states[index] = Resolution(item.id, proven.value)

    async def resolve_transactions(self, commitment: Commitment = "finalized") -> list[Resolution]:
        """Proves every transaction, as `Wallet.resolve_transaction` does. It needs a wallet's tracker."""
        return await self._end_transactions(commitment, is_cancellation=False)

    async def cancel_transactions(self, commitment: Commitment = "finalized") -> list[Resolution]:
        """Proves every transaction, as `Wallet.cancel_transaction` does. It needs a wallet's tracker."""
        return await self._end_transactions(commitment, is_cancellation=True)

    async def _end_transactions(self, commitment: Commitment, *, is_cancellation: bool) -> list[Resolution]:
        if self._wallet is None:
            raise ValueError("the tracker is a client's, expected a wallet's, which signs noops")
        if not is_cancellation:
            # A refused transaction is sent again too.
            self.states[:] = [state if isinstance(state, Resolution) else "pending" for state in self.states]
        resolutions = await self._wallet._end_transactions(
            self.transactions, commitment, is_cancellation=is_cancellation
        )
        self.states[:], self._commitment = resolutions, commitment
        return resolutions
