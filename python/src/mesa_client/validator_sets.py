"""The validator sets of a chain, each proven by its predecessor, and their confirmations."""

import functools
import io
import struct
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

from blake3 import blake3
from py_arkworks_bls12381 import GT, G1Point, G2Point

from .encoding import decode_hex, encode_integer
from .errors import InvalidProofError
from .keys import VOTE_DOMAIN, build_signed_message
from .models import BlsIdentity, Genesis, Validator
from .signatures import verify_signature
from .transactions import hash_keyed

RESULT_BYTES = 4 * 32
_BLS_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_VOTE = struct.Struct("<Q32s32s32s32s")
_SET_PROOF_VERSION = 1
_ASSETS_ROOT = slice(100, 132)
"""Selects the asset table's root from the preimage of `state_hash`."""


def hash_bytes(data: bytes) -> bytes:
    return blake3(data).digest()


def require_proof(condition: bool, failure: str) -> None:
    if not condition:
        raise InvalidProofError(f"proof is invalid: {failure}")


def encode_validator(validator: Validator) -> bytes:
    prefix = encode_integer("stake", validator.stake, 8) + decode_hex("key", validator.key, 32)
    if not (bls := validator.bls):
        return prefix + b"\0"
    return (
        prefix + b"\1" + decode_hex("bls key", bls.key, 96) + decode_hex("proof", bls.proof_of_possession, 48)
    )


def get_vote_slot(confirmation: bytes) -> int:
    return int.from_bytes(confirmation[:8], "little")


def hash_result_chain(results: Sequence[bytes]) -> bytes:
    """Returns the hash of the last result, if each is the child of the preceding one."""
    require_proof(bool(results) and len(results[-1]) == RESULT_BYTES, "results is malformed")
    result_hash = results[0][:32]
    for result in results:
        require_proof(result[:32] == result_hash, "results is not a chain")
        result_hash = hash_bytes(b"mesa-result" + result)
    return result_hash


def _read_fields(stream: io.BytesIO, layout: str) -> tuple[Any, ...]:
    data = stream.read(size := struct.calcsize(layout))
    require_proof(len(data) == size, "the set proof is truncated")
    return struct.unpack(layout, data)


def _read_member(stream: io.BytesIO) -> Validator:
    stake, key, has_bls = _read_fields(stream, "<Q32s?")
    bls = BlsIdentity(*(part.hex() for part in _read_fields(stream, "96s48s"))) if has_bls else None
    (address_length,) = _read_fields(stream, "B")
    _read_fields(stream, f"{address_length}x")
    return Validator(stake, key.hex(), bls)


@dataclass(frozen=True)
class ValidatorSet:
    """The validators from `start_slot` on. Those who approved it have checked its proofs of possession."""

    chain_id: str
    is_bls: bool
    validators: Sequence[Validator]
    hash: bytes
    number: int = 0
    start_slot: int = 0
    min_fee: int = 0

    @classmethod
    def from_genesis(cls, chain_id: str, genesis: Genesis) -> "ValidatorSet":
        members = b"".join(encode_validator(validator) + b"\0" for validator in genesis.validators)
        set_hash = hash_bytes(b"mesa-set" + struct.pack("<20xI", len(genesis.validators)) + members)
        return cls(chain_id, genesis.scheme == "bls", genesis.validators, set_hash)

    def verify_successor(self, proof: bytes) -> "ValidatorSet":
        """Checks that this set finalized the state that schedules the set of `proof`, and returns it."""
        stream = io.BytesIO(proof)
        version, number, start_slot, min_fee, member_count = _read_fields(stream, "<BIQQI")
        require_proof(
            version == _SET_PROOF_VERSION, f"its version is {version}, expected {_SET_PROOF_VERSION}"
        )
        require_proof(
            number == self.number + 1, f"it is of validator set {number}, expected {self.number + 1}"
        )
        validators = [_read_member(stream) for _ in range(member_count)]
        set_hash = hash_bytes(b"mesa-set" + proof[1 : stream.tell()])
        state, other_hashes, result_count = _read_fields(stream, "<204s64sI")
        results = [_read_fields(stream, f"{RESULT_BYTES}s")[0] for _ in range(result_count)]
        result_hash, confirmation = hash_result_chain(results), stream.read()
        require_proof(
            state[_ASSETS_ROOT] == hash_bytes(b"mesa-validators" + other_hashes + set_hash)
            and results[0][64:96] == hash_bytes(b"mesa-state" + state),
            f"validator set {number} is not part of the block's state",
        )
        require_proof(
            self.start_slot <= get_vote_slot(confirmation) < start_slot
            and self.verify_confirmation(confirmation)[1] == result_hash,
            f"validator set {self.number} did not finalize its successor",
        )
        return replace(
            self, validators=validators, hash=set_hash, number=number, start_slot=start_slot, min_fee=min_fee
        )

    @functools.cached_property
    def _bls_keys(self) -> list[G2Point]:
        identities = [validator.bls for validator in self.validators if validator.bls]
        require_proof(len(identities) == len(self.validators), "a validator has no BLS key")
        return [G2Point.from_compressed_bytes(bytes.fromhex(identity.key)) for identity in identities]

    def verify_confirmation(self, confirmation: bytes) -> tuple[bytes, bytes]:
        """Checks that over 2/3 of the stake signed. Returns `result_hash` and `root_result_hash`."""
        validators, is_bls = self.validators, self.is_bls
        bitmap_length = (len(validators) + 7) // 8
        layout = struct.Struct(f"<{_VOTE.size}sI{bitmap_length}sB")
        require_proof(len(confirmation) >= layout.size, "the confirmation is truncated")
        vote, actual_length, bitmap, scheme = layout.unpack_from(confirmation)
        signer_bits, signatures = int.from_bytes(bitmap, "little"), confirmation[layout.size :]
        require_proof(
            (actual_length, signer_bits >> len(validators)) == (bitmap_length, 0), "the bitmap is malformed"
        )
        require_proof(scheme == is_bls, "the confirmation has another signature scheme")
        signers = [index for index in range(len(validators)) if signer_bits >> index & 1]
        digest = hash_keyed(self.chain_id, vote)
        message = build_signed_message(VOTE_DOMAIN, hash_bytes(digest + self.hash) if self.number else digest)
        select_signers = self._select_bls_signers if is_bls else self._select_ed25519_signers
        stake = sum(validators[index].stake for index in select_signers(signers, message, signatures))
        total_stake = sum(validator.stake for validator in validators)
        require_proof(
            3 * stake > 2 * total_stake, f"the valid signatures hold {stake} of {total_stake} stake"
        )
        _, _, result_hash, _, root_result_hash = _VOTE.unpack(vote)
        return result_hash, root_result_hash

    def _select_ed25519_signers(self, signers: Sequence[int], message: bytes, data: bytes) -> list[int]:
        """An invalid signature only loses its stake."""
        require_proof(
            data[:4] == struct.pack("<I", len(signers)) and len(data) == 4 + 64 * len(signers),
            "the signature count is wrong",
        )
        return [
            signer
            for signer, (signature,) in zip(signers, struct.iter_unpack("64s", data[4:]), strict=True)
            if verify_signature(bytes.fromhex(self.validators[signer].key), message, signature)
        ]

    def _select_bls_signers(self, signers: Sequence[int], message: bytes, data: bytes) -> Sequence[int]:
        try:
            signature = G1Point.from_xy_bytes_be(data)
        except ValueError:
            return []
        key = sum((self._bls_keys[signer] for signer in signers), G2Point.identity())
        is_valid = GT.pairing_check([signature, -G1Point.hash_to_curve(message, _BLS_TAG)], [G2Point(), key])
        return signers if is_valid and signature.is_in_subgroup() else []
