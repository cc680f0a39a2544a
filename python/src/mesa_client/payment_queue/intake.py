"""Stores the payments of this worker's callers in batches, and returns their outcomes from the store."""

import asyncio
import contextlib
import itertools

from .errors import StoreChainError, StoreError, StoreIncompleteError, StoreValueError, TermsChangedError
from .store import POLL_SECONDS, RETRY_DELAY_SECONDS, PaymentOutcome, PaymentResults, Store
from .terms import PaymentRow

_MAX_INSERT_COUNT = 2048
_MAX_RETAINED_COUNT = 65_536
"""Beyond this many unstored payments, a call that ends takes its own with it."""
_MAX_REVISION_COUNT = 64
"""Bounds one read of outcomes after a long pause."""

_Reply = asyncio.Future[PaymentOutcome | Exception]


async def wait_for_event(event: asyncio.Event, timeout: float | None) -> None:
    """Waits until `event` is set or `timeout` has passed, and clears it."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout):
            await event.wait()
    event.clear()


def _send_reply(reply: _Reply, result: PaymentOutcome | Exception) -> None:
    if not reply.done():
        reply.set_result(result)


class Intake:
    """It holds one entry per call in progress, and per ended call whose payment is not stored yet."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._requests: dict[_Reply, PaymentRow] = {}
        self._waiting: dict[str, set[_Reply]] = {}
        """The calls whose terms are stored, by payment id."""
        self._revision = 0
        """No waiting call has an outcome at or below this revision."""
        self.last_error = ""
        """The latest error of the store or of any worker's dispatcher."""
        self.has_work, self.has_new_payments = asyncio.Event(), asyncio.Event()

    async def wait_for_outcome(self, payment: PaymentRow) -> PaymentOutcome:
        reply = _Reply()
        self._requests[reply] = payment
        self.has_work.set()
        try:
            if isinstance(result := await reply, Exception):
                raise result
            return result
        finally:
            if len(self._requests) > _MAX_RETAINED_COUNT:
                self._requests.pop(reply, None)
            if replies := self._waiting.get(payment.payment_id):
                replies.discard(reply)
                if not replies:
                    del self._waiting[payment.payment_id]

    def fail_calls(self, error: Exception) -> None:
        for reply in itertools.chain(self._requests, *self._waiting.values()):
            _send_reply(reply, error)
        self._requests.clear()

    async def run_intake(self) -> None:
        while True:
            await wait_for_event(self.has_work, POLL_SECONDS if self._requests or self._waiting else None)
            try:
                await self._deliver_new_results()
                if self._requests:
                    await self._store_requests(
                        list(itertools.islice(self._requests.items(), _MAX_INSERT_COUNT))
                    )
            except (StoreChainError, StoreIncompleteError) as error:
                self.fail_calls(error)
            except StoreError as error:
                self.last_error = str(error)
                await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _deliver_new_results(self) -> None:
        state = await self._store.read_checked_state()
        self.last_error = state.last_error
        while self._revision < state.revision and self._waiting:
            last_revision = min(state.revision, self._revision + _MAX_REVISION_COUNT)
            self._deliver_results(await self._store.read_new_results(self._revision, last_revision))
            self._revision = last_revision
        self._revision = state.revision

    async def _store_requests(self, requests: list[tuple[_Reply, PaymentRow]]) -> None:
        payments = {payment.payment_id: payment for _, payment in reversed(requests)}
        try:
            inserted_count = await self._store.insert_payments(payments.values())
        except StoreValueError as error:
            if middle := len(requests) // 2:
                await self._store_requests(requests[:middle])
                await self._store_requests(requests[middle:])
            else:
                [(reply, payment)] = requests
                self._requests.pop(reply, None)
                _send_reply(reply, ValueError(f"payment_id {payment.payment_id!r} cannot be stored: {error}"))
            return
        self.has_new_payments.set()
        stored_instructions: dict[str, str] = {}
        results: PaymentResults = iter(())
        if inserted_count < len(requests):
            rows = await self._store.read_payments(payments)
            results = await self._store.read_results({row[0]: row[2] for row in rows if row[2]})
            stored_instructions = {payment_id: instruction for payment_id, instruction, _ in rows}
        for reply, (payment_id, instruction, _) in requests:
            if self._requests.pop(reply, None) is None or reply.done():
                continue
            if (stored := stored_instructions.get(payment_id) or instruction) == instruction:
                self._waiting.setdefault(payment_id, set()).add(reply)
            else:
                _send_reply(reply, TermsChangedError(payment_id, stored))
        self._deliver_results(results)

    def _deliver_results(self, results: PaymentResults) -> None:
        for payment_id, result in results:
            for reply in self._waiting.pop(payment_id, ()):
                _send_reply(reply, result)
