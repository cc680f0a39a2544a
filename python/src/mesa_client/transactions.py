"""Encodes and signs transactions (specification, section 3)."""

import secrets
import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Self

from blake3 import blake3

from .encoding import decode_hex, encode_integer, encode_list
from .instructions import (
    ATOMIC_BATCH_TAG,
    FREEZE_WALLET_TAG,
    MAX_TRANSACTION_BYTES,
    Instruction,
    Resource,
    ResourceKind,
    count_payments,
)
from .keys import TRANSACTION_DOMAIN, SigningKey, build_signed_message
from .signatures import verify_signature

MAX_TRANSACTION_VERSION, SPONSORED_VERSIONS = 4, (2, 4)
_AUTHORIZATION_BYTES = 96
_FIRST_SALT = 1 << 16
_CLIENT_FIELDS = struct.Struct("<IH")
"""The salt and the count of reserved nonces, which end a body of version 3 or 4."""
_ENVELOPE = struct.Struct("<BIQQQIB")
"""The version, wallet, nonce, expiry slot, fee, fee account and cosigner count."""


def generate_salt() -> int:
    """Returns a random `TransactionBody.salt`."""
    return _FIRST_SALT + secrets.randbelow(2**32 - _FIRST_SALT)


def hash_keyed(chain_id: str, data: bytes) -> bytes:
    """Computes `K(data)`."""
    return blake3(data, key=decode_hex("chain_id", chain_id, 32)).digest()


@dataclass(frozen=True, slots=True, weakref_slot=True)
class SignedTransaction:
    """A transaction that applies at most once, however often it is submitted. Store `encoding` to resume."""

    id: str
    wallet: int
    nonce: int
    expiry_slot: int
    encoding: bytes

    @classmethod
    def decode(cls, chain_id: str, encoding: bytes) -> Self:
        """Reads the envelope and computes the id. The validator checks the rest."""
        minimum = _ENVELOPE.size + _AUTHORIZATION_BYTES
        if not minimum <= len(encoding) <= MAX_TRANSACTION_BYTES:
            raise ValueError(
                f"encoding has {len(encoding)} bytes, expected {minimum} to {MAX_TRANSACTION_BYTES}"
            )
        _, wallet, nonce, expiry_slot, _, _, cosigner_count = _ENVELOPE.unpack_from(encoding)
        if len(encoding) < minimum + _AUTHORIZATION_BYTES * cosigner_count:
            raise ValueError(f"encoding has {len(encoding)} bytes, too few for {cosigner_count} cosigners")
        body = encoding[: -_AUTHORIZATION_BYTES * (1 + cosigner_count)]
        return cls(hash_keyed(chain_id, body).hex(), wallet, nonce, expiry_slot, encoding)

    def get_body(self) -> bytes:
        """Returns `encoding` without its authorizations."""
        return self.encoding[: -_AUTHORIZATION_BYTES * (1 + self.encoding[_ENVELOPE.size - 1])]

    def has_invalid_signature(self) -> bool:
        signer_count = 1 + self.encoding[_ENVELOPE.size - 1]
        authorizations = struct.iter_unpack("32s64s", self.encoding[-_AUTHORIZATION_BYTES * signer_count :])
        message = build_signed_message(TRANSACTION_DOMAIN, bytes.fromhex(self.id))
        return not all(verify_signature(key, message, signature) for key, signature in authorizations)


def add_marker(instruction: Instruction, marker: int) -> Instruction:
    """Adds `marker` as a declared read of an asset that cannot exist."""
    reads = [*instruction.reads, (ResourceKind.ASSET, marker)]
    return Instruction(instruction.encoding, instruction.writes, reads)


def has_marker(transaction: SignedTransaction, marker: int) -> bool:
    body = transaction.get_body()
    offset = _ENVELOPE.size + 4 * body[_ENVELOPE.size - 1]
    offset += 1 + 5 * body[offset]
    reads = struct.iter_unpack("<BI", body[offset + 1 : offset + 1 + 5 * body[offset]])
    return (ResourceKind.ASSET, marker) in reads


def _encode_resources(name: str, required: Iterable[Resource], implicit: Iterable[Resource]) -> bytes:
    resources = dict.fromkeys(required)
    for resource in implicit:
        resources.pop(resource, None)
    return encode_list(name, [struct.pack("<BI", *resource) for resource in resources], 255)


@dataclass(frozen=True, slots=True)
class TransactionBody:
    """The signed part of a transaction. It declares what `instruction` requires."""

    wallet: int
    nonce: int
    expiry_slot: int
    fee: int
    fee_account: int
    instruction: Instruction
    cosigners: Sequence[int] = ()
    salt: int | None = None
    """Gives equal payments different ids. Without `has_client_fields`, it is a declared read."""
    sponsor: int | None = None
    """The owner of `fee_account`, if that is not the sender. Its signature authorizes only the fee."""
    has_client_fields: bool = False
    """Selects transaction version 3 or 4, which needs rules version 5."""
    reserved_nonce_count: int = 0
    """The following nonces that belong to the same batch. It needs `has_client_fields`."""

    def list_cosigners(self) -> Sequence[int]:
        """Returns the signers after the sender, with the sponsor first."""
        return self.cosigners if self.sponsor is None else [self.sponsor, *self.cosigners]

    def compute_required_fee(self, min_fee: int, encoding: bytes = b"") -> int:
        """Returns the lowest `fee` that every rules version accepts. Pass `encoding` if you have it."""
        cosigner_count = len(self.list_cosigners())
        length = len(encoding or self.encode()) + _AUTHORIZATION_BYTES * (1 + cosigner_count)
        surcharge = {FREEZE_WALLET_TAG: 50, ATOMIC_BATCH_TAG: 1}.get(self.instruction.encoding[0], 0)
        surcharge += count_payments(self.instruction) // 8
        return min_fee * (1 + length // 1024 + cosigner_count // 4 + surcharge)

    def encode(self) -> bytes:
        instruction = self.instruction
        implicit_writes = [(ResourceKind.WALLET, self.wallet), (ResourceKind.ACCOUNT, self.fee_account)]
        reads, client_fields = [*instruction.reads], b""
        if self.has_client_fields:
            client_fields = encode_integer("salt", self.salt or 0, 4) + encode_integer(
                "reserved_nonce_count", self.reserved_nonce_count, 2
            )
        elif self.reserved_nonce_count:
            raise ValueError("reserved_nonce_count is not 0, expected has_client_fields")
        elif self.salt is not None:
            reads.append((ResourceKind.ASSET, self.salt))
        return b"".join(
            [
                bytes([1 + (self.sponsor is not None) + 2 * self.has_client_fields]),
                encode_integer("wallet", self.wallet, 4),
                encode_integer("nonce", self.nonce, 8),
                encode_integer("expiry_slot", self.expiry_slot, 8),
                encode_integer("fee", self.fee, 8),
                encode_integer("fee_account", self.fee_account, 4),
                encode_list(
                    "cosigners",
                    [encode_integer("cosigner", wallet, 4) for wallet in self.list_cosigners()],
                    31,
                ),
                _encode_resources("writes", instruction.writes, implicit_writes),
                _encode_resources("reads", reads, [*implicit_writes, *instruction.writes]),
                instruction.encoding,
                client_fields,
            ]
        )

    def compute_id(self, chain_id: str) -> str:
        """Returns what each party passes to `SigningKey.authorize_transaction`."""
        return hash_keyed(chain_id, self.encode()).hex()

    def attach_authorizations(
        self, chain_id: str, authorizations: Sequence[bytes | SigningKey]
    ) -> SignedTransaction:
        """Appends a key's authorization for the sender, then for each of `list_cosigners`."""
        if len(authorizations) != (signer_count := 1 + len(self.list_cosigners())):
            raise ValueError(f"authorizations has {len(authorizations)} items, expected {signer_count}")
        encoding = self.encode()
        transaction_id = hash_keyed(chain_id, encoding).hex()
        for item in authorizations:
            encoding += item.authorize_transaction(transaction_id) if isinstance(item, SigningKey) else item
        return SignedTransaction(transaction_id, self.wallet, self.nonce, self.expiry_slot, encoding)


def decode_body(encoding: bytes) -> TransactionBody:
    """Decodes a body without its declared resources. The validator checks its instruction."""
    try:
        version, wallet, nonce, expiry_slot, fee, fee_account, count = _ENVELOPE.unpack_from(encoding)
        cosigners = list(struct.unpack_from(f"<{count}I", encoding, _ENVELOPE.size))
        sponsor = cosigners.pop(0) if version in SPONSORED_VERSIONS else None
        offset = _ENVELOPE.size + 4 * count
        for _ in ("writes", "reads"):
            offset += 1 + 5 * encoding[offset]
        salt, reserved_count, end = None, 0, len(encoding)
        if has_fields := version >= 3:
            end = max(offset, end - _CLIENT_FIELDS.size)
            salt, reserved_count = _CLIENT_FIELDS.unpack_from(encoding, end)
    except (IndexError, struct.error):
        raise ValueError("the body is malformed") from None
    if not 1 <= version <= MAX_TRANSACTION_VERSION:
        raise ValueError(f"the body has version {version}, expected 1 to {MAX_TRANSACTION_VERSION}")
    instruction = Instruction(encoding[offset:end])
    return TransactionBody(
        wallet,
        nonce,
        expiry_slot,
        fee,
        fee_account,
        instruction,
        cosigners,
        salt,
        sponsor,
        has_fields,
        reserved_count,
    )
