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


class SignerError(MesaError):
    """A `Signer` failed, or returned an invalid signature."""


class TransportError(MesaError):
    """A connection failed or timed out."""

    is_retryable = True
    retry_after: float | None = None
    """The seconds to wait, if the node or its proxy has refused the connection because it is busy."""


class InvalidResponseError(MesaError):
    """A validator's message violates the protocol, or contradicts its request or itself."""

    is_retryable = True
    is_contradiction = True


class WrongChainError(MesaError):
    """A validator serves another chain."""

    is_retryable = True


class ChainEndedError(WrongChainError):
    """A node reports, without a proof, that the chain `successor` has replaced the client's chain."""

    is_retryable = False

    def __init__(self, address: str, chain_id: str, successor: str) -> None:
        super().__init__(
            f"{address} reports that chain {chain_id} has ended, and that chain {successor} continues it; "
            "confirm that id with the operators, and connect to its validators"
        )
        self.successor = successor


class AmbiguousChainError(WrongChainError):
    """No chain has a majority, and the listed nodes serve different chains or one has not answered."""

    is_retryable = False


class ArchiveRequiredError(MesaError):
    """No address in `ClientOptions.old_archives` serves the earlier chain `chain_id`."""

    def __init__(self, chain_id: str, cause: str) -> None:
        super().__init__(
            f"this needs an archive of chain {chain_id}, which a disaster recovery has ended: {cause}"
        )
        self.chain_id = chain_id


class AbandonedCursorError(MesaError):
    """A subscription's cursor may belong to another chain."""

    def __init__(self, chain_id: str, height: int) -> None:
        super().__init__(
            f"the cursor at height {height} does not name chain {chain_id}, and heights start again after a "
            "disaster recovery; read the rest of the earlier chain from its archive, then subscribe from "
            "height 0 or a snapshot"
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


class UnconfirmedError(MesaError):
    """An answer has no proof, and too few validators confirm it."""


class PaymentUnresolvedError(MesaError):
    """A payment id has no outcome, and may still apply. Repeat the call, or cancel the id."""

    def __init__(self, payment_id: str, last_status: str) -> None:
        super().__init__(
            f"payment id {payment_id} has no outcome, so repeat the call; last status: {last_status}"
        )
        self.payment_id, self.last_status = payment_id, last_status


class PaymentConflictError(MesaError):
    """The payment id has a record with other terms."""

    def __init__(self, payment_id: str) -> None:
        super().__init__(f"payment id {payment_id} has been used with other terms")
        self.payment_id = payment_id


class PaymentIdsUnsupportedError(MesaError):
    """The chain has no payment ids. Nothing was sent."""

    def __init__(self, rules_version: int) -> None:
        super().__init__(
            f"the chain has rules version {rules_version}, expected 7 or later for payment ids; its "
            "operators activate that with `mesa admin approve-rules 7` (docs/upgrading-payers.md)"
        )
        self.rules_version = rules_version


class MigrationRequiredError(MesaError):
    """An earlier release may have paid ids that the wallet's log lacks. Nothing was sent."""

    def __init__(self, wallet: int) -> None:
        super().__init__(
            f"wallet {wallet} may have paid this id with release 0.5.0 or earlier; import its queue stores "
            "and the payout journals of every machine with `mesa migrate`, and then run `mesa migrate "
            "--finish` (docs/upgrading-payers.md)"
        )


class ReservationFailedError(MesaError):
    """The wallet's payment log could not be opened or grown."""

    def __init__(self, code: str) -> None:
        super().__init__(f"the reservation of the payment log failed with {code}")
        self.code = code
