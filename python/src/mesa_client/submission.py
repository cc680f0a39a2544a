"""Resubmits signed transactions until the chain gives each a final outcome."""

import asyncio
import time
from collections.abc import Sequence
from typing import TypeGuard

import msgspec

from .checks import check_context, check_records, check_response
from .connection import Connection, decode_json
from .errors import MesaError, OutcomeUnknownError
from .failover import RETRY_DELAY_SECONDS, Endpoints
from .models import (
    Commitment,
    Executed,
    Expired,
    GenesisInfo,
    Pending,
    Refused,
    Response,
    Superseded,
    TransactionRecord,
    TransactionStatus,
)
from .record_checks import require, require_equal
from .transactions import SignedTransaction

Outcome = Executed | Superseded | Expired | Refused
"""How a transaction ended. `Refused` means that no honest validator admitted it."""

MAX_BATCH_TRANSACTIONS = 2048
_MAX_BATCH_BYTES = (1 << 20) * 2 // 3
_ATTEMPT_SECONDS = 2
"""How long a validator holds one request before it reports the pending transactions and their gaps."""
_PROGRESS_SLOTS = 96
"""Three times the slots that finalization takes. A validator that ends nothing for so long is left."""


class _ResultId(msgspec.Struct):
    id: str | None


def is_applied(outcome: Outcome) -> TypeGuard[Executed]:
    """Whether the transaction had its effect."""
    return isinstance(outcome, Executed) and outcome.receipt.code == "applied"


async def check_statuses(
    connection: Connection,
    chain_id: str,
    transactions: Sequence[SignedTransaction],
    response: Response[list[TransactionStatus]],
) -> None:
    """Checks each final status against its transaction, or against the one that consumed its nonce."""
    context = response.context
    require_equal("the result count", len(response.value), len(transactions))

    async def check_unexecuted(transaction: SignedTransaction, status: Superseded | Expired) -> None:
        subject, is_superseded = (
            f"transaction {transaction.id} is reported as {status}, but",
            isinstance(status, Superseded),
        )
        require(
            is_superseded or transaction.expiry_slot <= context.slot, f"{subject} its expiry slot is ahead"
        )
        method = "getTransactionByNonce"
        params = {
            "wallet": transaction.wallet,
            "nonce": transaction.nonce,
            "commitment": "confirmed",
            "minContextSlot": context.slot,
        }
        other = await connection.call_method(method, params, Response[TransactionRecord | None])
        check_response(chain_id, method, params, other)
        require(other.value is not None or not is_superseded, f"{subject} its nonce is unconsumed")
        require(other.value is None or other.value.receipt.id != transaction.id, f"{subject} it executed")

    unexecuted = []
    for transaction, status in zip(transactions, response.value, strict=True):
        if isinstance(status, Executed):
            require_equal("the receipt's id", status.receipt.id, transaction.id)
            check_records(chain_id, context, [status], lambda _: True)
        elif isinstance(status, Superseded | Expired):
            unexecuted.append((transaction, status))
    await asyncio.gather(*(check_unexecuted(*pair) for pair in unexecuted))


class Submission:
    """The state of a set of transactions across attempts."""

    def __init__(
        self,
        endpoints: Endpoints,
        genesis: GenesisInfo,
        transactions: Sequence[SignedTransaction],
        commitment: Commitment,
        *,
        is_first: bool,
    ) -> None:
        if commitment not in ("confirmed", "finalized"):
            raise ValueError(f"commitment is {commitment!r}, expected confirmed or finalized")
        self._endpoints = endpoints
        self._genesis = genesis
        self._transactions = transactions
        # When a transaction last ended, or the validator last changed.
        self._progress_time = time.monotonic()
        self._commitment = commitment
        self._deadline = time.monotonic() + endpoints.options.outcome_timeout
        self._open_indexes = list(range(len(transactions)))
        # If some validator may hold a transaction, a refusal is no outcome.
        self._may_be_held = [not is_first] * len(transactions)
        self._last_status = "not sent"
        self._attempt_count = 0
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
        self._attempt_count += 1
        batch, byte_count = [], 0
        for index in self._open_indexes[:MAX_BATCH_TRANSACTIONS]:
            byte_count += len(self._transactions[index].encoding)
            if byte_count > _MAX_BATCH_BYTES:
                break
            batch.append(index)
        endpoint_index, statuses = await self._send_batch(batch)
        for index, status in zip(batch, statuses, strict=False):
            self._record_status(index, status)
        remaining = [index for index in batch if index not in self._outcomes]
        self._open_indexes[: len(batch)] = remaining
        if len(remaining) < len(batch):
            self._progress_time = time.monotonic()
        if remaining:
            is_held = all(
                isinstance(status, Pending | Executed | Superseded | Expired) for status in statuses
            )
            waited_slots = (
                1000 * (time.monotonic() - self._progress_time) / self._genesis.genesis.slot_duration_ms
            )
            if statuses and (not is_held or waited_slots >= _PROGRESS_SLOTS):
                self._endpoints.fail_over(endpoint_index)
                self._progress_time = time.monotonic()
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        endings = [
            (self._transactions[index].nonce, self._outcomes[index])
            for index in batch
            if index in self._outcomes
        ]
        gaps = [status.missing_nonce for status in statuses if isinstance(status, Pending)]
        return endings, [nonce for nonce in gaps if nonce is not None]

    async def _send_batch(self, batch: list[int]) -> tuple[int, list[TransactionStatus]]:
        transactions = [self._transactions[index] for index in batch]
        params = {
            "transactions": [transaction.encoding for transaction in transactions],
            "commitment": self._commitment,
            "timeoutMs": int(1000 * min(_ATTEMPT_SECONDS, self._endpoints.options.request_timeout / 2)),
        }
        send_count = 0

        async def attempt(endpoint_index: int) -> list[TransactionStatus]:
            nonlocal send_count
            connection = await self._endpoints.get_connection(endpoint_index)
            send_count += 1
            result = await connection.call_method("submitAndWait", params, msgspec.Raw)
            response = decode_json(result, Response[list[TransactionStatus]])
            items = decode_json(result, Response[list[_ResultId]]).value
            for item, status, transaction in zip(items, response.value, transactions, strict=False):
                # An older validator refuses a transaction that it cannot decode, and computes no id.
                if item.id is not None or not isinstance(status, Refused):
                    require_equal("the result's id", item.id, transaction.id)
            check_context(response.context, self._commitment)
            await check_statuses(connection, self._genesis.chain_id, transactions, response)
            return response.value

        try:
            endpoint_index, statuses = await self._endpoints.race_attempts(
                attempt, self._endpoints.active_index
            )
        except MesaError as error:
            endpoint_index, statuses, self._last_status = -1, [], str(error)
            if error.is_contradiction:
                self._deadline = time.monotonic()
        # A validator whose answer was not used may hold the transactions.
        if send_count > bool(statuses):
            for index in batch:
                self._may_be_held[index] = True
        return endpoint_index, statuses

    def _record_status(self, index: int, status: TransactionStatus) -> None:
        match status:
            case Executed() | Superseded() | Expired():
                self._outcomes[index] = status
            case Refused(error):
                self._last_status = error.message
                # `malformed` is not permanent: it depends on the validator's build and rules version.
                is_permanent = error.data.name == "invalid_signature"
                is_temporary = error.is_retryable or error.data.name in (
                    "nonce_conflict",
                    "nonce_too_far_ahead",
                )
                # An archive refuses with `method_not_found`, and a later address may be a validator.
                if error.data.name == "method_not_found":
                    is_temporary = self._attempt_count < self._endpoints.get_count()
                if is_permanent or not (is_temporary or self._may_be_held[index]):
                    self._outcomes[index] = status
            case _:
                self._last_status = repr(status)
                self._may_be_held[index] = True
