"""Sends batches of transactions, and derives their states from the answers."""

import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from enum import Enum, auto
from typing import Literal, TypeGuard

import msgspec

from .checks import check_context
from .connection import Connection, decode_json
from .errors import ChainEndedError, MesaError, OutcomeUnknownError
from .failover import ERROR_SUSPENSION_SECONDS, RETRY_DELAY_SECONDS, Endpoints
from .models import (
    Commitment,
    Context,
    ErrorObject,
    Executed,
    Expired,
    Pending,
    Receipt,
    Refused,
    Response,
    Superseded,
    TransactionStatus,
    Unknown,
)
from .record_checks import require, require_equal
from .transactions import SignedTransaction
from .verifier import Verifier

Outcome = Executed | Superseded | Expired | Refused
"""How a transaction ended. `Superseded` and a failure code are proven, unlike `Expired` and `Refused`."""

_MAX_IMMEDIATE_FAILOVER_COUNT = 3
"""This many validators may refuse a call because of their own condition before it waits between attempts."""
_MAX_BATCH_BYTES = (1 << 20) * 2 // 3
_ATTEMPT_SECONDS = 2
"""How long a validator holds one request before it reports the pending transactions and their gaps."""
_MIN_ATTEMPT_SECONDS = 0.1
_STALL_SUSPENSION_SECONDS = 30
"""How long a validator gets no submission after it has held transactions without a gap or an outcome."""
_ARCHIVE_SUSPENSION_SECONDS = 3600
_PROGRESS_SLOTS = 96
"""Three times the slots that finalization takes. A validator that ends nothing for so long is left."""


@dataclass(frozen=True, slots=True)
class Resolution:
    """How a transaction ended, proven by the signatures of over 2/3 of the stake."""

    transaction_id: str
    receipt: Receipt | None
    """The receipt of whichever transaction consumed the nonce.

    It is `None` if the nonce was unconsumed at the transaction's expiry slot, and a `noop` was refused.
    For a transaction of an earlier chain, it is `None` if that chain ended without consuming the nonce.
    """

    @property
    def is_applied(self) -> bool:
        """If this is false, the transaction has not applied and never will."""
        receipt = self.receipt
        return receipt is not None and (receipt.id, receipt.code) == (self.transaction_id, "applied")


TransactionState = Literal["signed", "pending"] | Outcome | Resolution
"""No validator holds a `"signed"` transaction, so its refusal is an outcome."""
Batch = dict[int, TransactionState]
"""The states during an attempt, by index."""


class _ResultId(msgspec.Struct):
    id: str | None


def is_applied(outcome: Outcome) -> TypeGuard[Executed]:
    """Whether the transaction applied. For a batch's payments, see `Receipt.list_payment_codes`."""
    return isinstance(outcome, Executed) and outcome.receipt.code == "applied"


class RefusalKind(Enum):
    """What a validator's refusal of a transaction implies."""

    INCONCLUSIVE = auto()
    """The validator may have admitted the transaction, or it may have executed."""
    TEMPORARY = auto()
    """The validator did not admit it, but may do so later."""
    READ_ONLY = auto()
    """The node is an archive."""
    INVALID = auto()
    """The validator did not admit it, because it cannot apply to that validator's state."""


def classify_refusal(error: ErrorObject) -> RefusalKind:
    if error.data.name in ("catching_up", "halted", "nonce_conflict", "nonce_too_far_ahead"):
        return RefusalKind.TEMPORARY
    if error.data.name in ("method_not_found", "chain_ended"):
        return RefusalKind.READ_ONLY
    # A retryable error also replaces a record that cannot be sent, and reports a drop from the mempool.
    if error.is_retryable or error.data.name in ("nonce_consumed", "expired"):
        return RefusalKind.INCONCLUSIVE
    return RefusalKind.INVALID


class Submission:
    """What the attempts of one call have learned about the validators."""

    def __init__(
        self,
        endpoints: Endpoints,
        verifier: Verifier,
        record_outcome: Callable[[int, Context], Awaitable[None]],
        transactions: Sequence[SignedTransaction],
        commitment: Commitment,
    ) -> None:
        if commitment not in ("confirmed", "finalized"):
            raise ValueError(f"commitment is {commitment!r}, expected confirmed or finalized")
        self._endpoints = endpoints
        self._verifier = verifier
        self._record_outcome = record_outcome
        self._transactions = transactions
        # When a transaction last ended, or the validator last changed.
        self._progress_time = time.monotonic()
        self._commitment = commitment
        self._deadline = time.monotonic() + endpoints.options.outcome_timeout
        self._first_open_index = 0
        self._last_status = "not sent"
        # The endpoints that have answered as an archive.
        self._archive_indexes: set[int] = set()
        # The attempts that may still follow a refusal without `RETRY_DELAY_SECONDS`.
        self._immediate_failover_count = min(_MAX_IMMEDIATE_FAILOVER_COUNT, endpoints.get_count() - 1)
        self.has_sent = False
        self.endpoint_index = -1
        """The node that answered the latest attempt."""

    def take_batch(self, states: list[TransactionState]) -> Batch:
        """Returns the next open transactions, or raises `OutcomeUnknownError` after the deadline.

        Their `states` become pending, which stays true if the attempt is cancelled.
        """
        batch, byte_count, is_late = Batch(), 0, time.monotonic() >= self._deadline
        for index in range(self._first_open_index, len(states)):
            if not isinstance(states[index], str):
                continue
            if is_late:
                if (end := self._endpoints.reported_end) and str(end) != self._last_status:
                    self._last_status += f"; {end}"
                raise OutcomeUnknownError(self._transactions, self._transactions[index].id, self._last_status)
            byte_count += len(self._transactions[index].encoding)
            if byte_count > _MAX_BATCH_BYTES or len(batch) >= self._endpoints.item_limit.count:
                break
            batch[index], states[index] = states[index], "pending"
        self._first_open_index = next(iter(batch), len(states))
        return batch

    async def run_attempt(self, batch: Batch) -> list[tuple[int, int]]:
        """Sends `batch` to a validator and updates it. Returns the wallets and nonces that it lacks."""
        self.endpoint_index, statuses = await self._race_batch(batch)
        for index, status in zip(batch, statuses, strict=False):
            batch[index] = self._derive_state(batch[index], status)
        await self._confirm_refusals(batch)
        remaining = [state for state in batch.values() if isinstance(state, str)]
        if len(remaining) < len(batch):
            self._progress_time = time.monotonic()
        gaps = [
            (self._transactions[index].wallet, status.missing_nonce)
            for index, status in zip(batch, statuses, strict=False)
            if isinstance(status, Pending) and status.missing_nonce is not None
        ]
        if remaining:
            is_held = all(
                isinstance(status, Pending | Executed | Superseded | Expired) for status in statuses
            )
            slot_duration_ms = self._verifier.genesis.genesis.slot_duration_ms
            waited_slots = 1000 * (time.monotonic() - self._progress_time) / slot_duration_ms
            if statuses and (not is_held or waited_slots >= _PROGRESS_SLOTS):
                suspension = _STALL_SUSPENSION_SECONDS if is_held and not gaps else ERROR_SUSPENSION_SECONDS
                if self.endpoint_index in self._archive_indexes:
                    suspension = _ARCHIVE_SUSPENSION_SECONDS
                self._endpoints.prober.suspend_endpoint(self.endpoint_index, suspension)
                self._endpoints.fail_over(self.endpoint_index)
                self._endpoints.retire_connection(self.endpoint_index)
                self._progress_time = time.monotonic()
            is_unavailable = any(
                isinstance(status, Refused) and status.error.is_retryable for status in statuses
            )
            if is_unavailable and self._immediate_failover_count > 0:
                self._immediate_failover_count -= 1
                await self._endpoints.prober.wait_for_other_target(self.endpoint_index, RETRY_DELAY_SECONDS)
            else:
                await self._endpoints.wait_for_retry(self._deadline)
        return gaps

    async def _race_batch(self, batch: Batch) -> tuple[int, list[TransactionStatus]]:
        send_count, count = 0, self._endpoints.get_count()

        async def attempt(endpoint_index: int) -> Response[list[TransactionStatus]]:
            nonlocal send_count
            connection = await self._endpoints.get_connection(endpoint_index)
            send_count, self.has_sent = send_count + 1, True
            return await self._send_batch(connection, list(batch))

        self._endpoints.prober.record_submission()
        indexes = ((self._endpoints.get_submission_index() + offset) % count for offset in range(count))
        first_index = next((index for index in indexes if index not in self._archive_indexes), 0)
        try:
            endpoint_index, response = await self._endpoints.race_attempts(
                attempt, first_index, is_submission=True
            )
            statuses = response.value
            if any(isinstance(status, Executed | Superseded | Expired) for status in statuses):
                await self._record_outcome(endpoint_index, response.context)
        except MesaError as error:
            endpoint_index, statuses, self._last_status = -1, [], str(error)
            self._endpoints.fail_over(first_index)
            if error.is_contradiction or isinstance(error, ChainEndedError):
                self._deadline = time.monotonic()
        # A validator whose answer was not used may hold the transactions.
        if send_count > bool(statuses):
            for index in batch:
                batch[index] = "pending"
        return endpoint_index, statuses

    async def _confirm_refusals(self, batch: Batch) -> None:
        """Sends the refused transactions to a second validator. The first may lag, or have forwarded them.

        Without a second one, it asks the first again once that has caught up.
        """
        refused = [
            index
            for index in batch
            if isinstance(outcome := batch[index], Refused)
            and outcome.error.data.name not in ("invalid_signature", "method_not_found")
        ]
        if not refused:
            return
        second = await self._endpoints.find_second_validator(self.endpoint_index, skips_frozen=True)
        try:
            connection = (
                second[1] if second else await self._endpoints.synchronize_validator(self.endpoint_index)
            )
        except MesaError:
            for index in refused:
                batch[index] = "signed"
            return
        try:
            statuses = (await self._send_batch(connection, refused)).value
        except MesaError:
            statuses = [Unknown()] * len(refused)
        for index, status in zip(refused, statuses, strict=True):
            if not isinstance(status, Refused) or classify_refusal(status.error) is RefusalKind.INCONCLUSIVE:
                batch[index] = self._derive_state("pending", status)

    async def _send_batch(
        self, connection: Connection, batch: list[int]
    ) -> Response[list[TransactionStatus]]:
        transactions, options = [self._transactions[index] for index in batch], self._endpoints.options
        # A gap must be reported while the transactions behind it can still apply.
        timeout = max(_MIN_ATTEMPT_SECONDS, options.transaction_lifetime / 2)
        params = {
            "transactions": [transaction.encoding for transaction in transactions],
            "commitment": self._commitment,
            "timeoutMs": int(1000 * min(timeout, _ATTEMPT_SECONDS, options.request_timeout / 2)),
        }
        with self._endpoints.item_limit.measure_call(len(batch)):
            result = await connection.call_method("submitAndWait", params, msgspec.Raw)
        response = decode_json(result, Response[list[TransactionStatus]])
        items = decode_json(result, Response[list[_ResultId]]).value
        for item, status, transaction in zip(items, response.value, transactions, strict=False):
            # An older validator refuses a transaction that it cannot decode, and computes no id.
            if item.id is not None or not isinstance(status, Refused):
                require_equal("the result's id", item.id, transaction.id)
            if isinstance(status, Refused) and status.error.data.name == "invalid_signature":
                require(
                    transaction.has_invalid_signature(),
                    f"the valid signatures of transaction {transaction.id} are refused",
                )
        check_context(response.context, self._commitment)
        await self._verifier.verify_statuses(connection, transactions, response)
        return response

    def _derive_state(self, state: TransactionState, status: TransactionStatus) -> TransactionState:
        if isinstance(status, Pending | Unknown):
            self._last_status = repr(status)
            return "pending"
        # No other cause is permanent. Even `malformed` depends on the validator's build and rules version.
        if not isinstance(status, Refused) or status.error.data.name == "invalid_signature":
            return status
        self._last_status, kind = status.error.message, classify_refusal(status.error)
        if kind is RefusalKind.READ_ONLY:
            self._archive_indexes.add(self.endpoint_index)
        if kind is RefusalKind.INCONCLUSIVE or state == "pending":
            return "pending"
        has_validator = len(self._archive_indexes) < self._endpoints.get_count()
        if kind is RefusalKind.TEMPORARY or (kind is RefusalKind.READ_ONLY and has_validator):
            return "signed"
        return status
