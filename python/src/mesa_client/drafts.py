"""A transaction that its signers sign on their own machines."""

from typing import Literal, Self

import msgspec

from .encoding import decode_hex
from .instructions import Instruction
from .keys import SigningKey
from .transactions import SignedTransaction, decode_body, hash_keyed


class _DraftFile(msgspec.Struct, forbid_unknown_fields=True):
    version: Literal[1]
    chain_id: str
    body: bytes
    signatures: dict[int, tuple[str, str]]


class Draft:
    """A body with the signatures collected so far. The commands and the Rust client read its JSON."""

    def __init__(self, chain_id: str, encoding: bytes) -> None:
        self._file = _DraftFile(1, chain_id, encoding, {})
        self.id = hash_keyed(chain_id, encoding).hex()
        self.body = decode_body(encoding)

    @classmethod
    def decode_json(cls, chain_id: str, text: bytes | str) -> Self:
        """Raises `ValueError` unless `text` is a draft of this chain. The validator checks its signatures."""
        try:
            file = msgspec.json.decode(text, type=_DraftFile)
        except msgspec.DecodeError as error:
            raise ValueError(f"the draft is malformed: {error}") from None
        if file.chain_id != chain_id:
            raise ValueError(f"chain_id is {file.chain_id}, expected {chain_id}")
        draft = cls(chain_id, file.body)
        draft._file = file
        return draft

    def encode_json(self) -> bytes:
        return msgspec.json.encode(self._file)

    def has_instruction(self, instruction: Instruction) -> bool:
        return self.body.instruction.encoding == instruction.encoding

    def _list_signers(self) -> list[int]:
        return [self.body.wallet, *self.body.list_cosigners()]

    def list_missing_signers(self) -> list[int]:
        return [wallet for wallet in self._list_signers() if wallet not in self._file.signatures]

    def add_signature(self, key: SigningKey) -> None:
        """This authorizes the instruction to spend the funds of `key.wallet`, so check the body first."""
        if key.wallet is None or key.wallet not in self._list_signers():
            raise ValueError(f"key.wallet is {key.wallet}, expected one of {self._list_signers()}")
        self._file.signatures[key.wallet] = key.public_key, key.authorize_transaction(self.id)[32:].hex()

    def sponsor_fee(self, key: SigningKey, max_fee: int) -> None:
        """Signs only if that authorizes nothing but a fee of at most `max_fee`."""
        if key.wallet in (self.body.wallet, *self.body.cosigners):
            raise ValueError(f"wallet {key.wallet} would authorize the instruction, expected only a sponsor")
        if self.body.fee > max_fee:
            raise ValueError(f"fee is {self.body.fee}, expected at most {max_fee}")
        self.add_signature(key)

    def merge_signatures(self, copy: Self) -> None:
        if copy.id != self.id:
            raise ValueError(f"copy.id is {copy.id}, expected {self.id}")
        self._file.signatures |= copy._file.signatures

    def build_transaction(self) -> SignedTransaction:
        """Raises `ValueError` if a signature is missing."""
        if missing := self.list_missing_signers():
            raise ValueError(f"the signatures of wallets {missing} are missing")
        encoding = self._file.body
        for key, signature in (self._file.signatures[wallet] for wallet in self._list_signers()):
            encoding += decode_hex("public_key", key, 32) + decode_hex("signature", signature, 64)
        return SignedTransaction.decode(self._file.chain_id, encoding)
