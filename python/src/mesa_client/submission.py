"""Resubmits signed transactions until the chain gives each a final outcome."""

import asyncio
import time
from collections.abc import Sequence
from typing import TypeGuard

from .errors import InvalidResponseError, MesaError, OutcomeUnknownError
from .failover import RETRY_DELAY_SECONDS, Endpoints
from .models import Commitment, Executed, Expired, Pending, Refused, Response, Superseded, TransactionStatus
from .transactions import SignedTransaction

Outcome = Executed | Superseded | Expired | Refused
"""How a transaction ended. `Refused` means that no honest validator admitted it."""

MAX_BATCH_TRANSACTIONS = 2048
_MAX_BATCH_BYTES = (1 << 20) * 2 // 3
_ATTEMPT_SECONDS = 2
"""How long one validator gets before the transactions are also sent to the next."""


def is_applied(outcome: Outcome) -> TypeGuard[Executed]:
    """Whether the transaction had its effect."""
    return isinstance(outcome, Executed) and outcome.receipt.code == "applied"


class Submission:
    """The state of a set of transactions across attempts."""

    def __init__(
        self,
        endpoints: Endpoints,
        transactions: Sequence[SignedTransaction],
        commitment: Commitment,
        *,
        is_first: bool,
    ) -> None:
        if commitment not in ("confirmed", "finalized"):
            raise ValueError(f"commitment is {commitment!r}, expected confirmed or finalized")
        self._endpoints = endpoints
        self._transactions = transactions
        self._commitment = commitment
        self._deadline = time.monotonic() + endpoints.options.outcome_timeout
        self._open_indexes = list(range(len(transactions)))
        # If some validator may hold a transaction, a refusal is no outcome.
        self._may_be_held = [not is_first] * len(transactions)
        self._last_status = "not sent"
        self._outcomes: dict[int, Outcome] = {}

    def poll_outcomes(self) -> list[Outcome] | None:
        """Returns the outcomes if all are known. Raises `OutcomeUnknownError` after the deadline."""
        if not self._open_indexes:
            return [self._outcomes[index] for index in range(len(self._transactions))]
        if time.monotonic() >= self._deadline:
            open_id = self._transactions[self._open_indexes[0]].id
            raise OutcomeUnknownError(self._transactions, open_id, self._last_status)
        return None

    async def run_to_end(self) -> list[Outcome]:
        while (outcomes := self.poll_outcomes()) is None:
            await self.run_attempt()
        return outcomes

    async def run_attempt(self) -> tuple[list[tuple[int, Outcome]], list[int]]:
        """Sends one batch to the active validator. Returns the nonces that ended, and those that it lacks."""
        batch, byte_count = [], 0
        for index in self._open_indexes[:MAX_BATCH_TRANSACTIONS]:
            byte_count += len(self._transactions[index].encoding)
            if byte_count > _MAX_BATCH_BYTES:
                break
            batch.append(index)
        endpoint_index = self._endpoints.active_index
        statuses = await self._send_batch(endpoint_index, batch)
        for index, status in zip(batch, statuses, strict=False):
            self._record_status(index, status)
        remaining = [index for index in batch if index not in self._outcomes]
        self._open_indexes[: len(batch)] = remaining
        if remaining:
            self._endpoints.fail_over(endpoint_index)
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        endings = [
            (self._transactions[index].nonce, self._outcomes[index])
            for index in batch
            if index in self._outcomes
        ]
        gaps = [status.missing_nonce for status in statuses if isinstance(status, Pending)]
        return endings, [nonce for nonce in gaps if nonce is not None]

    async def _send_batch(self, endpoint_index: int, batch: list[int]) -> list[TransactionStatus]:
        params = {
            "transactions": [self._transactions[index].encoding for index in batch],
            "commitment": self._commitment,
            "timeoutMs": int(1000 * min(_ATTEMPT_SECONDS, self._endpoints.options.request_timeout / 2)),
        }
        was_sent = False
        try:
            connection = await self._endpoints.get_connection(endpoint_index)
            was_sent = True
            statuses = (
                await connection.call_method("submitAndWait", params, Response[list[TransactionStatus]])
            ).value
            if len(statuses) != len(batch):
                raise InvalidResponseError(f"the result count is {len(statuses)}, expected {len(batch)}")
        except MesaError as error:
            self._last_status = str(error)
            for index in batch:
                self._may_be_held[index] |= was_sent
            return []
        return statuses

    def _record_status(self, index: int, status: TransactionStatus) -> None:
        match status:
            case Executed() if status.receipt.id == self._transactions[index].id:
                self._outcomes[index] = status
            case Superseded() | Expired():
                self._outcomes[index] = status
            case Refused(error):
                self._last_status = error.message
                is_permanent = error.data.name in ("malformed", "invalid_signature")
                is_temporary = error.is_retryable or error.data.name in (
                    "nonce_conflict",
                    "nonce_too_far_ahead",
                )
                if is_permanent or not (is_temporary or self._may_be_held[index]):
                    self._outcomes[index] = status
            case _:
                self._last_status = repr(status)
                self._may_be_held[index] = True
