"""Signs the instructions of concurrent callers together, and early enough before their expiry slot.

One batch is signed at a time, so the wait for a slow signer precedes the choice of nonces and of the expiry
slot, and a failure leaves no gap.
"""

import asyncio
import itertools
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from .errors import MesaError, SignerError
from .instructions import Instruction
from .transactions import SignedTransaction

_MIN_TOLERANCE_SECONDS = 0.25
"""A batch is signed again if its signer has used over a quarter of its lifetime, and over this."""
_MAX_ATTEMPT_COUNT = 4
_MAX_COMBINED_COUNT = 2048
"""A batch takes no further request once it has this many instructions."""


@dataclass(slots=True, eq=False)
class _Request:
    instructions: list[Instruction]
    result: list[SignedTransaction] | Exception | None = None


class SigningQueue:
    def __init__(self, lifetime: float) -> None:
        self._lifetime = lifetime
        # In the order of the calls. A request stays until it has a result, so a cancellation loses no other.
        self._requests: dict[_Request, None] = {}
        self._lock = asyncio.Lock()
        # The size and the duration of the latest slow batch.
        self._slow_count, self._slow_seconds = 1, 0.0

    @property
    def is_signing(self) -> bool:
        return bool(self._requests)

    async def sign_together(
        self,
        instructions: list[Instruction],
        sign_batch: Callable[[list[Instruction]], Awaitable[list[SignedTransaction]]],
        assign_nonces: Callable[[list[SignedTransaction]], None],
        discard_transactions: Callable[[list[SignedTransaction]], None],
    ) -> list[SignedTransaction]:
        """Passes `instructions` to this or another caller's `sign_batch`, and returns their transactions.

        `assign_nonces` gets them first, unless this call is cancelled while they are signed. If it is
        cancelled later, `discard_transactions` gets them instead of the caller.
        """
        request, max_count = _Request(instructions), _MAX_COMBINED_COUNT
        self._requests[request] = None
        try:
            async with self._lock:
                while request.result is None:
                    batch, combined = list[_Request](), list[Instruction]()
                    for item in self._requests:
                        batch.append(item)
                        combined += item.instructions
                        if len(combined) >= max_count:
                            break
                    try:
                        transactions = iter(await sign_batch(combined))
                        # Those after a cancelled request are signed again, so its nonces leave no gap.
                        batch = list(itertools.takewhile(self._requests.__contains__, batch))
                        for item in batch:
                            item.result = list(itertools.islice(transactions, len(item.instructions)))
                            assign_nonces(item.result)
                    except (MesaError, ValueError) as error:
                        # One caller's invalid instruction must not fail the others.
                        if isinstance(error, ValueError) and len(batch) > 1:
                            max_count = 0
                            continue
                        for item in batch:
                            item.result = error
                    for item in batch:
                        self._requests.pop(item, None)
        except asyncio.CancelledError:
            if isinstance(request.result, list):
                discard_transactions(request.result)
            raise
        finally:
            self._requests.pop(request, None)
        if isinstance(request.result, Exception):
            raise request.result
        return request.result

    async def sign_before_expiry(
        self, count: int, sign_bodies: Callable[[float], Awaitable[list[SignedTransaction]]], deadline: float
    ) -> list[SignedTransaction]:
        """Calls `sign_bodies` with a lifetime of which most remains after it has signed `count` bodies.

        Signatures that came too late are discarded. They have the same nonces, so they cannot pay twice.
        `deadline` is the monotonic time of the instructions' earliest own deadline.
        """
        tolerance = max(_MIN_TOLERANCE_SECONDS, self._lifetime / 4)
        for _ in range(_MAX_ATTEMPT_COUNT):
            allowance, start_time = (
                1.25 * self._slow_seconds * min(1, count / self._slow_count),
                time.monotonic(),
            )
            transactions = await sign_bodies(self._lifetime + allowance)
            if (elapsed := time.monotonic() - start_time) > tolerance:
                self._slow_count, self._slow_seconds = max(1, count), elapsed
            elif count >= self._slow_count:
                self._slow_seconds = 0
            # Another attempt would use up a near deadline, so a quarter of the lifetime suffices then.
            has_near_deadline = deadline <= time.monotonic() + self._lifetime
            if elapsed <= allowance + max(tolerance, 0.75 * self._lifetime if has_near_deadline else 0):
                return transactions
        raise SignerError(
            f"each of {_MAX_ATTEMPT_COUNT} signing attempts took much longer than the previous one"
        )
