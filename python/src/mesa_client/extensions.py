"""What transaction version 5 appends to a body: a temporary sequence, payment ids and an attachment."""

import io
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

from blake3 import blake3

from .encoding import decode_hex, encode_integer, encode_list, encode_reason
from .models import PositionInfo

ID_BYTES = 20
ZERO_HASH = "00" * ID_BYTES
FIRST_POSITION = PositionInfo(0, ZERO_HASH)
_EXPIRY_OFFSETS = {15: 17, 37: 17, 41: 17, 34: 25, 38: 25}
"""The offset of the expiry in the instructions whose terms exclude it."""


def hash_id(data: bytes) -> str:
    """Computes `H20(data)`."""
    return blake3(data).hexdigest(ID_BYTES)


def compute_terms_hash(instruction: bytes, attachment_digest: bytes = b"") -> str:
    if offset := _EXPIRY_OFFSETS.get(instruction[0]):
        instruction = instruction[:offset] + bytes(8) + instruction[offset + 8 :]
    return hash_id(b"mesa-terms" + instruction + attachment_digest)


class TemporarySequence(NamedTuple):
    number: int
    deadline_ms: int

    def encode(self) -> bytes:
        return encode_integer("number", self.number, 8) + encode_integer("deadline_ms", self.deadline_ms, 8)

    def compute_name(self, public_key: bytes) -> str:
        return blake3(b"mesa-sequence" + public_key + self.encode()).hexdigest(16)


class PaymentReturn(NamedTuple):
    original_wallet: int
    original_id: str
    reason: str

    def encode_original(self) -> bytes:
        wallet = encode_integer("original_wallet", self.original_wallet, 4)
        return wallet + decode_hex("original_id", self.original_id, ID_BYTES)


class Attachment(NamedTuple):
    digest: bytes
    ciphertext: bytes


@dataclass(frozen=True, slots=True)
class Extension:
    sequence: TemporarySequence | None = None
    position: PositionInfo = FIRST_POSITION
    identity: Sequence[str] | PaymentReturn = ()
    """The payment ids, or the payment that the transaction returns."""
    attachment: Attachment | None = None

    def list_ids(self) -> Sequence[str]:
        if isinstance(self.identity, PaymentReturn):
            return [hash_id(b"mesa-return" + self.identity.encode_original())]
        return self.identity

    def encode(self) -> bytes:
        position = encode_integer("index", self.position.index, 8)
        position += decode_hex("chain_value", self.position.chain_value, ID_BYTES)
        if isinstance(self.identity, PaymentReturn):
            identity = (
                b"\2" + position + self.identity.encode_original() + encode_reason(self.identity.reason)
            )
        elif ids := [decode_hex("payment id", item, ID_BYTES) for item in self.list_ids()]:
            identity = b"\1" + position + encode_list("payment ids", ids, 255)
        else:
            identity = b"\0"
        attachment = b"\0"
        if self.attachment:
            digest, ciphertext = self.attachment
            attachment = struct.pack("<B32sH", 1, digest, len(ciphertext)) + ciphertext
        return (b"\1" + self.sequence.encode() if self.sequence else b"\0") + identity + attachment

    @classmethod
    def decode(cls, encoding: bytes) -> Self:
        """Raises `ValueError` or `struct.error` unless `encoding` is exactly one extension."""
        stream = io.BytesIO(encoding)

        def read_fields(layout: str) -> tuple[Any, ...]:
            return struct.unpack(layout, stream.read(struct.calcsize(layout)))

        sequence = TemporarySequence(*read_fields("<QQ")) if read_fields("?")[0] else None
        position, attachment = FIRST_POSITION, None
        identity: Sequence[str] | PaymentReturn = ()
        if kind := read_fields("B")[0]:
            index, chain_value = read_fields("<Q20s")
            position = PositionInfo(index, chain_value.hex())
            if kind == 1:
                identity = [item.hex() for item in read_fields("20s" * read_fields("B")[0])]
            else:
                wallet, original_id, reason = read_fields("<I20s4s")
                identity = PaymentReturn(wallet, original_id.hex(), reason.decode())
        if read_fields("?")[0]:
            digest, length = read_fields("<32sH")
            attachment = Attachment(digest, stream.read(length))
        extension = cls(sequence, position, identity, attachment)
        if extension.encode() != encoding:
            raise ValueError("the body's extension is malformed")
        return extension
