"""Checks balances and receipts against a quorum's signatures, so that one validator cannot forge them."""

import functools
import struct
from collections.abc import Sequence

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

from .encoding import decode_hex, encode_integer
from .errors import InvalidProofError, InvalidResponseError
from .keys import VOTE_DOMAIN, build_signed_message
from .models import (
    Account,
    AccountProof,
    Commitment,
    Context,
    Genesis,
    Receipt,
    ReceiptProof,
    Response,
    ResultProof,
)
from .receipts import decode_receipt
from .transactions import hash_keyed

_ZERO = bytes(32)
_BLS_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_MERKLE_DEPTH = 16
_SIBLING_BYTES = 3 * 32
_RESULT_BYTES = 4 * 32
_HEADER = struct.Struct("<BQQ32s32sQ32s")
_VOTE = struct.Struct("<Q32s32s32s32s")
_ACCOUNT = struct.Struct("<IIQQII")
_STATE = struct.Struct("<24x36xI32s108x")
"""Selects the account table's length and root from the preimage of `state_hash`."""


def _hash_bytes(data: bytes) -> bytes:
    return blake3(data).digest()


def _require(condition: bool, failure: str) -> None:
    if not condition:
        raise InvalidProofError(f"proof is invalid: {failure}")


def compute_chain_id(genesis: Genesis) -> str:
    """Computes the chain id (specification, section 6)."""
    try:
        name = genesis.name.encode()
        parts = [
            b"mesa-genesis" + struct.pack("<II", genesis.version, len(name)) + name,
            decode_hex("state_hash", genesis.state_hash, 32),
            struct.pack("<?QQ", genesis.scheme == "bls", genesis.slot_duration_ms, genesis.window_timeout_ms),
            struct.pack(
                "<QII", genesis.epoch_length_windows, genesis.max_block_bytes, len(genesis.validators)
            ),
        ]
        for validator in genesis.validators:
            parts += [encode_integer("stake", validator.stake, 8), decode_hex("key", validator.key, 32)]
            bls = validator.bls
            parts += (
                [b"\1", decode_hex("bls key", bls.key, 96), decode_hex("proof", bls.proof_of_possession, 48)]
                if bls
                else [b"\0"]
            )
    except (ValueError, struct.error) as error:
        raise InvalidResponseError(f"genesis is invalid: {error}") from None
    return _hash_bytes(b"".join(parts)).hex()


class Committee:
    """The stake table of one chain. Validators have checked its proofs of possession."""

    def __init__(self, genesis: Genesis) -> None:
        self.chain_id = compute_chain_id(genesis)
        self._genesis = genesis

    @functools.cached_property
    def _bls_keys(self) -> list[G2Point]:
        identities = [validator.bls for validator in self._genesis.validators if validator.bls]
        _require(len(identities) == len(self._genesis.validators), "a validator has no BLS key")
        return [G2Point.from_compressed_bytes(bytes.fromhex(identity.key)) for identity in identities]

    def verify_confirmation(self, confirmation: bytes) -> tuple[bytes, bytes]:
        """Checks that over 2/3 of the stake signed. Returns `result_hash` and `root_result_hash`."""
        validators, is_bls = self._genesis.validators, self._genesis.scheme == "bls"
        bitmap_length = (len(validators) + 7) // 8
        layout = struct.Struct(f"<{_VOTE.size}sI{bitmap_length}sB")
        _require(len(confirmation) >= layout.size, "the confirmation is truncated")
        vote, actual_length, bitmap, scheme = layout.unpack_from(confirmation)
        signer_bits, signatures = int.from_bytes(bitmap, "little"), confirmation[layout.size :]
        _require(
            (actual_length, signer_bits >> len(validators)) == (bitmap_length, 0), "the bitmap is malformed"
        )
        _require(scheme == is_bls, "the confirmation has another signature scheme")
        signers = [index for index in range(len(validators)) if signer_bits >> index & 1]
        message = build_signed_message(VOTE_DOMAIN, hash_keyed(self.chain_id, vote))
        select_signers = self._select_bls_signers if is_bls else self._select_ed25519_signers
        stake = sum(validators[index].stake for index in select_signers(signers, message, signatures))
        total_stake = sum(validator.stake for validator in validators)
        _require(3 * stake > 2 * total_stake, f"the valid signatures hold {stake} of {total_stake} stake")
        _, _, result_hash, _, root_result_hash = _VOTE.unpack(vote)
        return result_hash, root_result_hash

    def _select_ed25519_signers(self, signers: Sequence[int], message: bytes, data: bytes) -> list[int]:
        """libsodium is stricter than ZIP-215, so a signature that it refuses only loses its stake."""
        _require(
            data[:4] == struct.pack("<I", len(signers)) and len(data) == 4 + 64 * len(signers),
            "the signature count is wrong",
        )
        valid_signers = []
        for signer, (signature,) in zip(signers, struct.iter_unpack("64s", data[4:]), strict=True):
            try:
                VerifyKey(bytes.fromhex(self._genesis.validators[signer].key)).verify(message, signature)
            except BadSignatureError:
                continue
            valid_signers.append(signer)
        return valid_signers

    def _select_bls_signers(self, signers: Sequence[int], message: bytes, data: bytes) -> Sequence[int]:
        try:
            signature = G1Point.from_xy_bytes_be(data)
        except ValueError:
            return []
        key = sum((self._bls_keys[signer] for signer in signers), G2Point.identity())
        is_valid = GT.pairing_check([signature, -G1Point.hash_to_curve(message, _BLS_TAG)], [G2Point(), key])
        return signers if is_valid and signature.is_in_subgroup() else []


def _compute_root(path: bytes, index: int, node: bytes) -> bytes:
    _require(
        len(path) == _MERKLE_DEPTH * _SIBLING_BYTES and 0 <= index < 4**_MERKLE_DEPTH, "the path is malformed"
    )
    for level, (siblings,) in enumerate(struct.iter_unpack(f"{_SIBLING_BYTES}s", path)):
        offset = 32 * (index >> 2 * level & 3)
        children = siblings[:offset] + node + siblings[offset:]
        node = _hash_bytes(children) if any(children) else _ZERO
    return node


def _verify_result(
    committee: Committee, proof: ResultProof, commitment: Commitment
) -> tuple[Context, bytes, bytes]:
    """Returns the proven block's position, `state_hash` and `receipts_hash`."""
    results = [
        proof.results[start : start + _RESULT_BYTES] for start in range(4, len(proof.results), _RESULT_BYTES)
    ]
    _require(bool(results) and len(results[-1]) == _RESULT_BYTES, "results is malformed")
    _, block_id, state_hash, receipts_hash = struct.unpack("32s32s32s32s", results[0])
    is_own_header = (
        len(proof.header) == _HEADER.size
        and hash_keyed(committee.chain_id, b"\xb1" + proof.header) == block_id
    )
    _require(is_own_header, "the header is another block's")
    result_hash = results[0][:32]
    for result in results:
        _require(result[:32] == result_hash, "results is not a chain")
        result_hash = _hash_bytes(b"mesa-result" + result)
    confirmed_hash, finalized_hash = committee.verify_confirmation(proof.confirmation)
    _require(result_hash in (confirmed_hash, finalized_hash), "the confirmation names another result")
    is_finalized = result_hash == finalized_hash
    _require(is_finalized or commitment == "confirmed", "the block is confirmed, expected finalized")
    _, slot, height, *_ = _HEADER.unpack(proof.header)
    return Context(slot, height, "finalized" if is_finalized else "confirmed"), state_hash, receipts_hash


def verify_account_proof(
    committee: Committee,
    account: int,
    proof: AccountProof,
    commitment: Commitment = "finalized",
    min_context_slot: int = 0,
) -> Response[Account]:
    """Checks that `proof` shows `account`. Only `min_context_slot` bounds how old the proven slot is."""
    context, state_hash, _ = _verify_result(committee, proof.block, commitment)
    _require(context.slot >= min_context_slot, "the block is older than min_context_slot")
    _require(
        (len(proof.record), len(proof.state)) == (_ACCOUNT.size, _STATE.size),
        "record or state has the wrong length",
    )
    _require(_hash_bytes(b"mesa-state" + proof.state) == state_hash, "the state is another block's")
    account_count, root = _STATE.unpack(proof.state)
    is_included = account < account_count and _compute_root(proof.path, account, proof.record) == root
    _require(is_included, "the account is not part of the block's state")
    return Response(context, Account(account, *_ACCOUNT.unpack(proof.record)[:4]))


def verify_receipt_proof(
    committee: Committee, transaction_id: str, proof: ReceiptProof, commitment: Commitment = "finalized"
) -> Response[Receipt]:
    """Checks that `proof` shows the receipt with which the transaction consumed its nonce."""
    context, _, receipts_hash = _verify_result(committee, proof.block, commitment)
    root = _compute_root(proof.path, proof.entry_index, _hash_bytes(proof.receipt))
    _require(root == receipts_hash, "the receipt is not part of the block")
    try:
        receipt = decode_receipt(proof.receipt)
    except ValueError as error:
        raise InvalidProofError(f"proof is invalid: {error}") from None
    _require(receipt.id == transaction_id.lower(), "the receipt is another transaction's")
    return Response(context, receipt)
