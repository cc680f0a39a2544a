"""Tracks a wallet's transactions that can still apply, so that exactly their nonces stay assigned."""

import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from .models import Executed, Expired, Superseded
from .submission import Outcome
from .transactions import SignedTransaction

_MAX_UNPROVEN_COUNT = 1 << 16


@dataclass(slots=True)
class _LiveTransaction:
    """A transaction that is not known to be refused, expired or superseded."""

    expiry_slot: int
    storage_deadline: float | None = None
    """Set until its first submission. Up to this time, the caller may still be storing it."""
    retention: tuple[weakref.ref[SignedTransaction], float] | None = None
    """The signed object, and the time that replaces `storage_deadline` while a caller has a reference."""
    submission_count: int = 0
    is_cancelled: bool = False
    is_unsent: bool = False

    def is_expected(self, now: float) -> bool:
        """Whether it is unsent, and its caller may still submit it."""
        is_retained = (
            self.retention is not None and now < self.retention[1] and self.retention[0]() is not None
        )
        return self.storage_deadline is not None and (now < self.storage_deadline or is_retained)


class NonceTracker:
    """The nonces of one wallet, as this process knows them."""

    def __init__(self, chain_nonce: int, read_clock: Callable[[], float] = time.monotonic) -> None:
        self.first_unconsumed = chain_nonce
        """Every nonce below this is reported as consumed."""
        self.outcome_nonce = 0
        """One above the highest nonce that an outcome has shown to be consumed."""
        self.next_nonce = chain_nonce
        """The lowest unconsumed nonce above every live transaction."""
        self.unproven: dict[str, int] = {}
        """The nonce of each id whose outcome was `Refused` or `Expired`, which no proof covers."""
        self._read_clock = read_clock
        # By nonce and id, from `first_unconsumed` on. No inner dictionary is empty.
        self._live: dict[int, dict[str, _LiveTransaction]] = {}
        # The expiry slot of a transaction that has expired since `first_unconsumed` was last replaced.
        self._expired_slot: int | None = None

    def register_transaction(
        self,
        transaction: SignedTransaction,
        storage_timeout: float | None = None,
        retention_timeout: float = 0,
    ) -> _LiveTransaction:
        """Keeps its nonce from being assigned. Pass the timeouts for one that was just signed."""
        deadline = None if storage_timeout is None else self._read_clock() + storage_timeout
        live = _LiveTransaction(transaction.expiry_slot, deadline, is_unsent=deadline is not None)
        if retention_timeout:
            live.retention = weakref.ref(transaction), self._read_clock() + retention_timeout
        if transaction.nonce < self.first_unconsumed:
            return live
        self.next_nonce = max(self.next_nonce, transaction.nonce + 1)
        return self._live.setdefault(transaction.nonce, {}).setdefault(transaction.id, live)

    def start_submission(self, transaction: SignedTransaction) -> bool:
        """Revokes a cancellation, and returns whether `transaction` may have been sent before."""
        self.unproven.pop(transaction.id, None)
        is_new = transaction.id not in self._live.get(transaction.nonce, ())
        live = self.register_transaction(transaction)
        was_sent = transaction.nonce < self.first_unconsumed or not (
            is_new or live.storage_deadline is not None
        )
        live.submission_count += 1
        live.is_cancelled, live.is_unsent, live.storage_deadline = False, False, None
        return was_sent

    def finish_submissions(self, endings: Iterable[tuple[SignedTransaction, Outcome | None]]) -> None:
        """Ends submissions. Without an outcome, a transaction stays live."""
        consumed_end = 0
        for transaction, outcome in endings:
            if isinstance(outcome, Executed | Superseded):
                consumed_end = max(consumed_end, transaction.nonce + 1)
                continue
            if outcome is not None:
                self.unproven[transaction.id] = transaction.nonce
            if isinstance(outcome, Expired):
                self._expired_slot = max(self._expired_slot or 0, transaction.expiry_slot)
            if live := self._live.get(transaction.nonce, {}).get(transaction.id):
                live.submission_count = max(0, live.submission_count - 1)
                if outcome is not None and not live.submission_count:
                    self._remove_transaction(transaction.nonce, transaction.id)
        if len(self.unproven) > _MAX_UNPROVEN_COUNT:
            self.unproven = dict(list(self.unproven.items())[-_MAX_UNPROVEN_COUNT // 2 :])
        self.outcome_nonce = max(self.outcome_nonce, consumed_end)
        self._observe_chain_nonce(consumed_end)

    def cancel_transaction(self, transaction: SignedTransaction) -> None:
        """Forbids every `noop` below its nonce until it has expired, because that could release it."""
        live = self.register_transaction(transaction)
        live.is_cancelled, live.storage_deadline = True, None

    def record_unsent(self, transactions: Iterable[SignedTransaction]) -> None:
        """Records that their first submission has ended before it sent anything."""
        for transaction in transactions:
            if live := self._live.get(transaction.nonce, {}).get(transaction.id):
                live.is_unsent = not live.submission_count

    def discard_unsent(self, transactions: Iterable[SignedTransaction]) -> list[int]:
        """Frees and returns the nonces of those that were never sent. No caller may have received them."""
        nonces = []
        for transaction in transactions:
            if (live := self._live.get(transaction.nonce, {}).get(transaction.id)) and live.is_unsent:
                self._remove_transaction(transaction.nonce, transaction.id)
                nonces.append(transaction.nonce)
        self._observe_chain_nonce(self.first_unconsumed)
        return nonces

    def is_free(self, nonce: int) -> bool:
        """Whether `nonce` is unconsumed, and no live transaction has it."""
        return nonce >= self.first_unconsumed and nonce not in self._live

    def abandon_nonce(self, nonce: int) -> None:
        """Records that no unsent transaction with `nonce` will be submitted."""
        for live in self._list_live(nonce):
            live.storage_deadline = None

    def observe_state(self, chain_nonce: int, slot: int) -> None:
        """Records the wallet's nonce at `slot`, which frees the nonces of expired transactions."""
        for nonce, transactions in list(self._live.items()):
            for transaction_id, live in list(transactions.items()):
                if live.expiry_slot <= slot:
                    live.is_cancelled = False
                    if not live.submission_count:
                        self._remove_transaction(nonce, transaction_id)
        self._observe_chain_nonce(chain_nonce)

    def replace_state(self, previous_nonce: int, chain_nonce: int, slot: int) -> None:
        """Like `observe_state`, but also corrects a nonce that a validator reported too high.

        It does not if the nonce has changed from `previous_nonce` during the read.
        """
        if self._expired_slot is not None and self._expired_slot <= slot:
            self._expired_slot = None
            if self.first_unconsumed == previous_nonce:
                # Only `_observe_chain_nonce` raises it, because that removes the consumed transactions.
                self.first_unconsumed = min(previous_nonce, chain_nonce)
        self.observe_state(chain_nonce, slot)

    def find_refresh_slot(self, current_slot: int) -> int | None:
        """Returns the slot from which the chain's state can lower `next_nonce`, if that slot has come."""
        outermost = [*self._list_live(self.first_unconsumed), *self._list_live(self.next_nonce - 1)]
        slots = [live.expiry_slot for live in outermost if not live.submission_count]
        slots = [slot for slot in slots if slot <= current_slot]
        return max(slots if self._expired_slot is None else [*slots, self._expired_slot], default=None)

    def has_open_gap(self) -> bool:
        """Whether an active transaction is above a free nonce.

        That gap either gets a `noop`, or is assigned again once the transactions above it are refused too.
        """
        if len(self._live) == self.next_nonce - self.first_unconsumed:
            return False
        first_free = self.first_unconsumed
        while first_free in self._live:
            first_free += 1
        return any(nonce > first_free and self._is_active(nonce) for nonce in self._live)

    def find_cancelled_nonce(self) -> int | None:
        """Returns the highest nonce of a cancelled transaction that can still apply."""
        return self._find_highest_nonce(lambda live: live.is_cancelled)

    def select_consumable(self, nonces: Iterable[int]) -> list[int]:
        """Returns those of `nonces` that a `noop` may consume now."""
        if (self.find_cancelled_nonce() or 0) > self.first_unconsumed:
            return []
        return [nonce for nonce in nonces if not self._is_active(nonce)]

    def iter_gaps(self, first_missing_nonce: int) -> Iterator[int]:
        """Yields the nonces that block a submission and that a `noop` may consume now."""
        start = max(first_missing_nonce, self.first_unconsumed, self.find_cancelled_nonce() or 0)
        end = self._find_highest_nonce(lambda live: live.submission_count > 0 and not live.is_cancelled)
        return (nonce for nonce in range(start, end or 0) if not self._is_active(nonce))

    def _list_live(self, nonce: int) -> list[_LiveTransaction]:
        return list(self._live.get(nonce, {}).values())

    def _find_highest_nonce(self, predicate: Callable[[_LiveTransaction], bool]) -> int | None:
        nonces = (nonce for nonce, live in self._live.items() if any(map(predicate, live.values())))
        return max(nonces, default=None)

    def _is_active(self, nonce: int) -> bool:
        """Whether a caller is submitting a transaction with `nonce`, or is expected to."""
        now = self._read_clock()
        return any(
            not live.is_cancelled and (live.submission_count > 0 or live.is_expected(now))
            for live in self._list_live(nonce)
        )

    def _remove_transaction(self, nonce: int, transaction_id: str) -> None:
        del self._live[nonce][transaction_id]
        if not self._live[nonce]:
            del self._live[nonce]

    def _observe_chain_nonce(self, chain_nonce: int) -> None:
        """Removes the transactions below `chain_nonce`, and updates `next_nonce`."""
        consumed = range(self.first_unconsumed, chain_nonce)
        is_short = chain_nonce - self.first_unconsumed <= len(self._live)
        for nonce in consumed if is_short else [nonce for nonce in self._live if nonce < chain_nonce]:
            self._live.pop(nonce, None)
        self.first_unconsumed = max(self.first_unconsumed, chain_nonce)
        if self.next_nonce - 1 not in self._live:
            self.next_nonce = max(self._live, default=self.first_unconsumed - 1) + 1
