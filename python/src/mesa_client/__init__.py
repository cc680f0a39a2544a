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
    OutcomeUnknownError,
    RpcError,
    TransportError,
    WrongChainError,
)
from .keys import SigningKey
from .orders import LocalOrders
from .submission import Outcome, is_applied
from .subscription import Subscription
from .transactions import SignedTransaction, TransactionBody, generate_salt
from .wallet import Resolution, Wallet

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
    "Outcome",
    "OutcomeUnknownError",
    "Resolution",
    "RpcError",
    "SignedTransaction",
    "SigningKey",
    "Subscription",
    "TransactionBody",
    "TransportError",
    "Wallet",
    "WrongChainError",
    "encode_address",
    "generate_salt",
    "instructions",
    "is_applied",
    "models",
    "parse_wallet",
]
