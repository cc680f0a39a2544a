"""Pays each payment id exactly once, from any number of workers that share one wallet and one store.

It shares its stores with the Rust crate `mesa-queue`, and has the same modules. `docs/payment-queue.md` is
the manual, and `journal/payment-queue.md` has the safety argument.
"""

from .errors import (
    OutcomeForgottenError,
    OutcomeLostError,
    OutcomePendingError,
    PaymentAbandonedError,
    StoreChainError,
    StoreError,
    StoreIncompleteError,
    TermsChangedError,
)
from .queue import PaymentQueue
from .store import PaymentOutcome

__all__ = [
    "OutcomeForgottenError",
    "OutcomeLostError",
    "OutcomePendingError",
    "PaymentAbandonedError",
    "PaymentOutcome",
    "PaymentQueue",
    "StoreChainError",
    "StoreError",
    "StoreIncompleteError",
    "TermsChangedError",
]
