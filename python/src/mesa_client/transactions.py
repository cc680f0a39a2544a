"""Encodes and signs transactions (specification, section 3)."""

import secrets
import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Self

from blake3 import blake3

from .batches import measure_fields
from .encoding import decode_hex, encode_integer, encode_list
from .extensions import Extension
from .instructions import (
    ATOMIC_BATCH_TAG,
    CANCEL_PAYMENTS_TAG,
    FREEZE_WALLET_TAG,
    IMPORT_PAYMENTS_TAG,
    MAX_TRANSACTION_BYTES,
    RELEASE_LOG_TAG,
    RESERVE_LOG_TAG,
    Instruction,
    Resource,
    ResourceKind,
    count_payments,
)
from .keys import TRANSACTION_DOMAIN, SigningKey, build_signed_message
from .signatures import verify_signature

MAX_TRANSACTION_VERSION, SPONSORED_VERSIONS = 6, (2, 4, 6)
_FIRST_EXTENDED_VERSION = 5
_AUTHORIZATION_BYTES = 96
_FIRST_SALT = 1 << 16
_CLIENT_FIELDS = struct.Struct("<IH")
"""The salt and the count of reserved nonces, which follow the instruction from version 3."""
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
    """With `has_extension`, it is the deadline in ms."""
    encoding: bytes

    @property
    def has_extension(self) -> bool:
        return _FIRST_EXTENDED_VERSION <= self.encoding[0] <= MAX_TRANSACTION_VERSION

    def check_slot_expiry(self) -> None:
        """Only then do a wallet's nonce and a slot prove how the transaction has ended."""
        if self.has_extension:
            raise ValueError(
                f"transaction {self.id} has version {self.encoding[0]}, expected 1 to 4; "
                "send a payment id with Wallet.submit_payment"
            )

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
    extension: Extension | None = None
    """Selects version 5 or 6, which needs rules version 7. `expiry_slot` is then a block time in ms."""

    def list_cosigners(self) -> Sequence[int]:
        """Returns the signers after the sender, with the sponsor first."""
        return self.cosigners if self.sponsor is None else [self.sponsor, *self.cosigners]

    def compute_required_fee(self, min_fee: int, encoding: bytes = b"") -> int:
        """Returns the lowest `fee` that every rules version accepts. Pass `encoding` if you have it."""
        cosigner_count = len(self.list_cosigners())
        length = len(encoding or self.encode()) + _AUTHORIZATION_BYTES * (1 + cosigner_count)
        tag = self.instruction.encoding[0]
        surcharge = {FREEZE_WALLET_TAG: 50, ATOMIC_BATCH_TAG: 1}.get(
            tag, count_payments(self.instruction) // 8
        )
        if tag in (RESERVE_LOG_TAG, RELEASE_LOG_TAG):
            surcharge += self.instruction.encoding[9] // 4
        if extension := self.extension:
            if tag in (CANCEL_PAYMENTS_TAG, IMPORT_PAYMENTS_TAG):
                surcharge += len(extension.list_ids()) // 8
            surcharge += extension.sequence is not None and self.nonce == 0
            surcharge += len(extension.attachment.ciphertext) // 256 if extension.attachment else 0
        return min_fee * (1 + length // 1024 + cosigner_count // 4 + surcharge)

    def encode(self) -> bytes:
        instruction = self.instruction
        implicit_writes = [(ResourceKind.WALLET, self.wallet), (ResourceKind.ACCOUNT, self.fee_account)]
        reads, client_fields = [*instruction.reads], b""
        if self.has_client_fields or self.extension:
            client_fields = encode_integer("salt", self.salt or 0, 4) + encode_integer(
                "reserved_nonce_count", self.reserved_nonce_count, 2
            )
        elif self.reserved_nonce_count:
            raise ValueError("reserved_nonce_count is not 0, expected has_client_fields")
        elif self.salt is not None:
            reads.append((ResourceKind.ASSET, self.salt))
        return b"".join(
            [
                bytes(
                    [(self.sponsor is not None) + (5 if self.extension else 1 + 2 * self.has_client_fields)]
                ),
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
                self.extension.encode() if self.extension else b"",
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
        salt, reserved_count, extension, end = None, 0, None, len(encoding)
        if has_fields := version >= 3:
            end = max(offset, end - _CLIENT_FIELDS.size)
            if _FIRST_EXTENDED_VERSION <= version <= MAX_TRANSACTION_VERSION:
                end = offset + 1 + measure_fields(encoding[offset], encoding[offset + 1 :])
                extension = Extension.decode(encoding[end + _CLIENT_FIELDS.size :])
            salt, reserved_count = _CLIENT_FIELDS.unpack_from(encoding, end)
    except (LookupError, struct.error):
        raise ValueError("the body is malformed, or has an unknown instruction") from None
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
        extension,
    )
