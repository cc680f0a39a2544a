"""The Python client of the Mesa ledger. `docs/python.md` is its manual."""

from . import instructions, models
from .addresses import encode_address, parse_wallet
from .book import LocalBook
from .client import Client, ClientOptions
from .drafts import Draft
from .errors import (
    AbandonedCursorError,
    AmbiguousChainError,
    ArchiveRequiredError,
    ChainEndedError,
    InvalidProofError,
    InvalidResponseError,
    KeyChangeIncompleteError,
    MesaError,
    MigrationRequiredError,
    OutcomeUnknownError,
    PaymentConflictError,
    PaymentIdsUnsupportedError,
    PaymentUnresolvedError,
    ReservationFailedError,
    RpcError,
    SignerError,
    TransportError,
    UnconfirmedError,
    WrongChainError,
)
from .keys import SigningKey
from .orders import LocalOrders
from .payments.keys import PaymentKey, PaymentOptions, PaymentOutcome
from .signers import Signer
from .submission import Outcome, Resolution, TransactionState, is_applied
from .subscription import Subscription
from .tls import TlsOptions
from .tracker import TransactionTracker
from .transactions import SignedTransaction, TransactionBody, generate_salt
from .wallet import Wallet

__all__ = [
    "AbandonedCursorError",
    "AmbiguousChainError",
    "ArchiveRequiredError",
    "ChainEndedError",
    "Client",
    "ClientOptions",
    "Draft",
    "InvalidProofError",
    "InvalidResponseError",
    "KeyChangeIncompleteError",
    "LocalBook",
    "LocalOrders",
    "MesaError",
    "MigrationRequiredError",
    "Outcome",
    "OutcomeUnknownError",
    "PaymentConflictError",
    "PaymentIdsUnsupportedError",
    "PaymentKey",
    "PaymentOptions",
    "PaymentOutcome",
    "PaymentUnresolvedError",
    "ReservationFailedError",
    "Resolution",
    "RpcError",
    "SignedTransaction",
    "Signer",
    "SignerError",
    "SigningKey",
    "Subscription",
    "TlsOptions",
    "TransactionBody",
    "TransactionState",
    "TransactionTracker",
    "TransportError",
    "UnconfirmedError",
    "Wallet",
    "WrongChainError",
    "encode_address",
    "generate_salt",
    "instructions",
    "is_applied",
    "models",
    "parse_wallet",
]
