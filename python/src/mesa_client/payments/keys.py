"""What a caller passes to a payment, and what it gets back."""

from dataclasses import dataclass
from pathlib import Path
from typing import Self

from msgspec import Struct

from ..encoding import decode_hex, encode_integer
from ..extensions import ID_BYTES, hash_id
from ..models import Executed, PaymentRecordInfo, PositionInfo
from ..record_checks import FIRST_PAYMENT_HOLD_ID


@dataclass(frozen=True, slots=True)
class PaymentOptions:
    """How a `Wallet` pays ids."""

    max_log_records: int = 1 << 20
    """The log evicts beyond this. Its refundable deposit is one minimum fee per 8 records."""
    record_cache: Path | str | None = None
    """A file that keeps the log's records between processes. It serves one wallet, and may be lost."""
    trusts_id_index: bool = False
    """Whether the node's index of ids replaces the scan of evicted records. It is off because a wrong index
    pays an evicted id again, so use it only with your own gateways (`journal/payment-clients.md`)."""
    sends_single_transfers: bool = False
    """Whether each transfer has its own transaction, for payees that cannot read a batch. It is off because
    it costs about 7 times the fees (`journal/payment-clients.md`)."""
    is_migrated: bool = False
    """Whether you know that no queue store or payout journal of an earlier release has paid these ids."""


class PaymentKey(Struct, frozen=True, omit_defaults=True):
    """A payment id, and a bound below which the log has no record of it. `msgspec.json` can store it."""

    id: str
    position: PositionInfo | None = None
    """A position that was stored before the id's first use. A later one can pay the id again."""
    creation_time_ms: int | None = None
    """When the request was created. Every use of the id must give the same time."""

    def __post_init__(self) -> None:
        if decode_hex("id", self.id, ID_BYTES).hex() != self.id:
            raise ValueError(f"id is {self.id!r}, expected lowercase hexadecimal")
        if self.position:
            encode_integer("position.index", self.position.index, 8)
            decode_hex("position.chain_value", self.position.chain_value, ID_BYTES)
        if self.creation_time_ms is not None:
            encode_integer("creation_time_ms", self.creation_time_ms, 8)
            if self.position:
                raise ValueError("position and creation_time_ms are both set, expected at most one")

    @classmethod
    def from_name(cls, name: str, creation_time_ms: int | None = None) -> Self:
        """Derives the key of a name such as an invoice number. Names are compared exactly."""
        if not isinstance(name, str) or not name:
            raise ValueError(f"the payment's name is {name!r}, expected a string that is not empty")
        return cls(hash_id(b"mesa-payment-id" + name.encode()), creation_time_ms=creation_time_ms)


@dataclass(frozen=True, slots=True)
class PaymentOutcome:
    """The recorded result of an id. A proof shows it, or over 1/3 of the stake, or a trusted node."""

    code: str
    """`applied`, `payment_cancelled`, a recorded failure, or `payment_conflict` for other terms."""
    is_repeated: bool
    """Whether the record is older than `transaction`. It may be from this call's own first attempt."""
    log_index: int
    height: int
    """The height of the record's block, on the chain that appended it."""
    terms_hash: str | None
    """The record's terms, unless the ledger has only compared them."""
    transaction_id: str | None = None
    """The transaction that appended the record, if it is known. That of a status is one node's report."""
    transaction: Executed | None = None
    """The transaction that gave this outcome, if one was sent. Other payments may share it."""

    @classmethod
    def from_record(cls, record: PaymentRecordInfo, transaction_id: str | None = None) -> Self:
        return cls(record.code, True, record.index, record.height, record.terms_hash, transaction_id)

    @property
    def is_applied(self) -> bool:
        """Whether the payment has taken effect, now or earlier."""
        return self.code == "applied"

    def get_hold_id(self) -> int:
        """Returns the `hold_id` of an applied hold."""
        return FIRST_PAYMENT_HOLD_ID + self.log_index
