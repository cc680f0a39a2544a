"""The exceptions of the package."""

from collections.abc import Sequence

from .models import ErrorObject
from .transactions import SignedTransaction


class MesaError(Exception):
    """The base class."""

    is_retryable = False
    """Whether repeating the call is safe, and may succeed later or on another validator.

    It is false once a call that signs may have sent its transaction: the repetition would sign a second one.
    """
    is_contradiction = False
    """Whether an answer contradicts its request, its proof or itself."""
    is_permanent = False
    """Whether waiting cannot help once every validator has been tried."""
    is_unsupported = False
    """Whether a validator of another release may accept the request."""


class RpcError(MesaError):
    """A validator answered with an error. `name` is stable; `docs/api.md` lists the names."""

    def __init__(self, error: ErrorObject) -> None:
        super().__init__(f"{error.message} ({error.data.name})")
        self.name = error.data.name
        self.details = error.data
        self.is_retryable = error.is_retryable
        self.is_permanent = bool(error.data.is_permanent)
        self.is_unsupported = self.name in ("method_not_found", "invalid_params")


class TransportError(MesaError):
    """A connection failed or timed out."""

    is_retryable = True


class InvalidResponseError(MesaError):
    """A validator's message violates the protocol, or contradicts its request or itself."""

    is_retryable = True
    is_contradiction = True


class WrongChainError(MesaError):
    """A validator serves another chain."""

    is_retryable = True


class AbandonedCursorError(MesaError):
    """The chain lacks the last block that a subscription has reported."""

    is_retryable = True
    is_contradiction = True

    def __init__(self, address: str, height: int) -> None:
        super().__init__(
            f"the chain of {address} lacks the cursor's block at height {height}, which a restart has "
            "abandoned; discard the state derived from abandoned blocks, and subscribe again from a snapshot "
            "or an earlier height"
        )


class InvalidProofError(MesaError):
    """A proof does not show what it claims."""

    is_retryable = True
    is_contradiction = True


class KeyChangeIncompleteError(MesaError):
    """A key change revoked the trade key, or may have, and did not set the new key. Repeat it."""

    def __init__(self, cause: str) -> None:
        super().__init__(f"the new key is not set, but the trade key is or may be revoked: {cause}")


class OutcomeUnknownError(MesaError):
    """A submission has no outcome, and may still apply. Pass `transactions` to `resubmit_transactions`."""

    def __init__(self, transactions: Sequence[SignedTransaction], open_id: str, last_status: str) -> None:
        super().__init__(f"the outcome of transaction {open_id} is unknown; last status: {last_status}")
        self.transactions = transactions
        self.last_status = last_status
