"""Checks balances and receipts against a quorum's signatures, so that one validator cannot forge them."""

import copy
import struct
from collections.abc import Sequence
from typing import Self

import msgspec

from .encoding import decode_hex
from .errors import InvalidProofError, InvalidResponseError
from .models import (
    FIRST_TRADE_NONCE,
    Account,
    AccountProof,
    Commitment,
    Context,
    Genesis,
    Policy,
    Predecessor,
    PredecessorTip,
    Receipt,
    ReceiptProof,
    Response,
    ResultProof,
    StateProof,
    WalletInfo,
)
from .receipts import decode_receipt
from .transactions import hash_keyed
from .validator_sets import (
    RESULT_BYTES,
    ValidatorSet,
    encode_validator,
    get_vote_slot,
    hash_bytes,
    hash_result_chain,
    require_proof,
)

_ZERO = bytes(32)
_MERKLE_DEPTH = 16
_SIBLING_BYTES = 3 * 32
_HEADER = struct.Struct("<BQQ32s32sQ32s")
_ACCOUNT = struct.Struct("<IIQQII")
_WALLET = struct.Struct("<64xQ8x")
_WALLET_CONTROL = struct.Struct("<32s32s12xI")
"""Selects a wallet's key, its trade key, and the index of its policy plus 1."""
_POLICY = struct.Struct("<BB?x7I")
_TRADE_SEQUENCE_PROOF = struct.Struct("<32sI1536s4s32s")
_GRANT_FLAG_OFFSET = 4
_STATE = struct.Struct("<24x36xI32s108x")
"""Selects the account table's length and root from the preimage of `state_hash`."""


def get_header_time(header: bytes) -> int:
    return int(_HEADER.unpack(header)[5])


def _encode_predecessor(predecessor: Predecessor) -> bytes:
    parts = [
        decode_hex("chain_id", predecessor.chain_id, 32),
        struct.pack("<QQ", predecessor.height, predecessor.slot),
        decode_hex("block_id", predecessor.block_id, 32),
        decode_hex("result_hash", predecessor.result_hash, 32),
        struct.pack("<QI", predecessor.block_time_ms, len(predecessor.inherited_wallets)),
    ]
    for chain in predecessor.inherited_wallets:
        parts += [decode_hex("chain_prefix", chain.chain_prefix, 5), struct.pack("<I", chain.wallet_count)]
    parts.append(struct.pack("<I", len(predecessor.retirement_quorums)))
    for quorum in predecessor.retirement_quorums:
        parts.append(decode_hex("chain_id", quorum.chain_id, 32))
        parts.append(struct.pack("<QI", quorum.required_stake, len(quorum.members)))
        parts += [
            struct.pack("<Q", member.stake) + decode_hex("key", member.key, 32) for member in quorum.members
        ]
    parts.append(struct.pack("<I", len(predecessor.destroyed_keys)))
    parts += [decode_hex("destroyed key", key, 32) for key in predecessor.destroyed_keys]
    return b"".join(parts)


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
        parts += map(encode_validator, genesis.validators)
        if genesis.version > 1 or genesis.rules_version is not None or genesis.predecessor is not None:
            parts.append(struct.pack("<B?", genesis.rules_version or 0, genesis.predecessor is not None))
        if genesis.predecessor is not None:
            parts.append(_encode_predecessor(genesis.predecessor))
    except (ValueError, struct.error) as error:
        raise InvalidResponseError(f"genesis is invalid: {error}") from None
    return hash_bytes(b"".join(parts)).hex()


class Committee:
    """The validators of the genesis, and the later sets whose proofs were added."""

    def __init__(
        self, genesis: Genesis, trusted_set: str | None = None, tip: PredecessorTip | None = None
    ) -> None:
        self.tip = tip
        """The last block, if the chain has ended."""
        self.confirmed_height = 0
        """The highest confirmed block that is proven to be `tip` or its ancestor."""
        self.chain_id = compute_chain_id(genesis)
        self.sets = [ValidatorSet.from_genesis(self.chain_id, genesis)]
        self._trusted_hash = (
            self.sets[0].hash if trusted_set is None else decode_hex("trusted_set", trusted_set, 32)
        )
        self.settled_number = 0
        """The highest set that is trusted or has signed a confirmation.

        A later one may have been scheduled by a block that the restart procedure then abandoned.
        """

    def copy_settled_sets(self) -> Self:
        duplicate = copy.copy(self)
        duplicate.sets = self.sets[: self.settled_number + 1]
        return duplicate

    def adopt_sets(self, other: Self) -> None:
        """Replaces the sets with those of `other`, which must include the settled ones."""
        number = self.settled_number
        require_proof(
            number < len(other.sets) and other.sets[number].hash == self.sets[number].hash,
            f"the node lacks validator set {number}, which has signed a proof",
        )
        self.sets, self.settled_number = other.sets, max(number, other.settled_number)
        self.confirmed_height = max(self.confirmed_height, other.confirmed_height)

    def add_set_proofs(self, first_number: int, proofs: Sequence[bytes]) -> None:
        """Verifies and adds those of the sets from `first_number` on that are new."""
        for proof in proofs[len(self.sets) - first_number :]:
            self.sets.append(self.sets[-1].verify_successor(proof))
            if self.sets[-1].hash == self._trusted_hash:
                self.settled_number = self.sets[-1].number

    def get_set(self, slot: int) -> ValidatorSet:
        return next(known for known in reversed(self.sets) if known.start_slot <= slot)

    def verify_confirmation(self, confirmation: bytes) -> tuple[bytes, bytes]:
        """Checks that over 2/3 of its slot's stake signed. Returns `result_hash` and `root_result_hash`."""
        signing_set = self.get_set(get_vote_slot(confirmation))
        self.require_trusted(signing_set)
        hashes = signing_set.verify_confirmation(confirmation)
        self.settled_number = max(self.settled_number, signing_set.number)
        return hashes

    def has_trusted_set(self) -> bool:
        return any(known.hash == self._trusted_hash for known in self.sets)

    def require_trusted(self, candidate: ValidatorSet) -> None:
        require_proof(
            any(known.hash == self._trusted_hash for known in self.sets[: candidate.number + 1]),
            f"validator set {candidate.number} is neither the trusted set nor a successor of it",
        )


def _compute_root(path: bytes, index: int, node: bytes) -> bytes:
    require_proof(
        len(path) == _MERKLE_DEPTH * _SIBLING_BYTES and 0 <= index < 4**_MERKLE_DEPTH, "the path is malformed"
    )
    for level, (siblings,) in enumerate(struct.iter_unpack(f"{_SIBLING_BYTES}s", path)):
        offset = 32 * (index >> 2 * level & 3)
        children = siblings[:offset] + node + siblings[offset:]
        node = hash_bytes(children) if any(children) else _ZERO
    return node


def _verify_result(
    committee: Committee, proof: ResultProof, commitment: Commitment
) -> tuple[Context, bytes, bytes]:
    """Returns the proven block's position, `state_hash` and `receipts_hash`."""
    results = [
        proof.results[start : start + RESULT_BYTES] for start in range(4, len(proof.results), RESULT_BYTES)
    ]
    result_hash = hash_result_chain(results)
    _, block_id, state_hash, receipts_hash = struct.unpack("32s32s32s32s", results[0])
    is_own_header = (
        len(proof.header) == _HEADER.size
        and hash_keyed(committee.chain_id, b"\xb1" + proof.header) == block_id
    )
    require_proof(is_own_header, "the header is another block's")
    _, slot, height, *_ = _HEADER.unpack(proof.header)
    if proof.confirmation is None:
        is_linked = committee.tip is not None and committee.tip.result_hash == result_hash.hex()
        require_proof(is_linked, "it leads to neither a confirmation nor the chain's last block")
        return Context(slot, height, "finalized"), state_hash, receipts_hash
    # A recovery can lose confirmed blocks, whose confirmations stay valid. Confirmed blocks form one chain.
    require_proof(
        not committee.tip or height <= committee.confirmed_height,
        "the block is not linked to the chain's last block",
    )
    confirmed_hash, finalized_hash = committee.verify_confirmation(proof.confirmation)
    require_proof(result_hash in (confirmed_hash, finalized_hash), "the confirmation names another result")
    is_finalized = result_hash == finalized_hash
    require_proof(is_finalized or commitment == "confirmed", "the block is confirmed, expected finalized")
    # Otherwise a retired set could sign a later block at one of its own slots.
    require_proof(slot <= get_vote_slot(proof.confirmation), "the block is later than the confirmation")
    return Context(slot, height, "finalized" if is_finalized else "confirmed"), state_hash, receipts_hash


def list_linked_blocks(proof: ResultProof) -> dict[int, str]:
    """Returns the id of each block of `proof` by its height, without verifying the proof."""
    require_proof(len(proof.header) == _HEADER.size, "the header has another length")
    _, _, height, *_ = _HEADER.unpack(proof.header)
    starts = range(4, len(proof.results), RESULT_BYTES)
    return {
        height + index: proof.results[start + 32 : start + 64].hex() for index, start in enumerate(starts)
    }


def verify_last_confirmed(committee: Committee, proof: ResultProof) -> int:
    """Checks that the block of `proof` is confirmed and leads to `committee.tip`, and returns its height."""
    _verify_result(committee, ResultProof(proof.header, proof.results, None), "confirmed")
    signers = copy.copy(committee)
    signers.tip = None
    own_proof = ResultProof(proof.header, proof.results[: 4 + RESULT_BYTES], proof.confirmation)
    return _verify_result(signers, own_proof, "confirmed")[0].height


def verify_account_proof(
    committee: Committee,
    account: int,
    proof: AccountProof,
    commitment: Commitment = "finalized",
    min_context_slot: int = 0,
) -> Response[Account]:
    """Checks that `proof` shows `account`. Only `min_context_slot` bounds how old the proven slot is."""
    context, state_hash, _ = _verify_result(committee, proof.block, commitment)
    require_proof(context.slot >= min_context_slot, "the block is older than min_context_slot")
    require_proof(
        (len(proof.record), len(proof.state)) == (_ACCOUNT.size, _STATE.size),
        "record or state has the wrong length",
    )
    require_proof(hash_bytes(b"mesa-state" + proof.state) == state_hash, "the state is another block's")
    account_count, root = _STATE.unpack(proof.state)
    is_included = account < account_count and _compute_root(proof.path, account, proof.record) == root
    require_proof(is_included, "the account is not part of the block's state")
    wallet, asset, balance, held, _, status = _ACCOUNT.unpack(proof.record)
    return Response(context, Account(account, wallet, asset, balance, held, is_frozen=status == 2))


def verify_owner_proof(wallet: int, proof: AccountProof | StateProof) -> int:
    """Returns the next nonce of `wallet` from a `proof` that `verify_account_proof` has accepted."""
    return int(_WALLET.unpack(_verify_owner_record(wallet, proof))[0])


def _verify_owner_record(wallet: int, proof: AccountProof | StateProof) -> bytes:
    if proof.owner is None or len(proof.owner.record) != _WALLET.size:
        raise InvalidProofError("proof is invalid: owner is missing or has the wrong length")
    root = _compute_root(proof.owner.path, wallet, hash_bytes(proof.owner.record.ljust(128, b"\0")))
    require_proof(root == proof.state[28:60], "the wallet is not part of the block's state")
    return proof.owner.record


def _verify_policy_proof(index: int, proof: AccountProof | StateProof) -> Policy | None:
    policy = proof.policy
    if policy is None:
        raise InvalidProofError("proof is invalid: policy is missing; list a validator of this release")
    try:
        threshold, guardian_count, requires_approval, *guardians = _POLICY.unpack(policy.record)
        prefix = decode_hex("markets_root", policy.markets_root, 32) + struct.pack("<I", policy.policy_count)
    except (ValueError, struct.error) as error:
        raise InvalidProofError(f"proof is invalid: policy is malformed: {error}") from None
    tail = hash_bytes(b"mesa-policies" + prefix + _compute_root(policy.path, index, policy.record))
    require_proof(tail == proof.state[-32:], "the policy is not part of the block's state")
    return Policy(guardians[:guardian_count], threshold, requires_approval) if threshold else None


def verify_trade_key_proof(wallet: int, proof: AccountProof | StateProof) -> str:
    """Like `verify_owner_proof` for the trade key, which is all zero if there is none."""
    return bytes(_WALLET_CONTROL.unpack_from(_verify_owner_record(wallet, proof))[1]).hex()


def verify_wallet_proof(wallet: WalletInfo, proof: AccountProof | StateProof) -> WalletInfo:
    """Returns `wallet` if its keys and guardians match a `proof` that `verify_account_proof` accepted."""
    key, trade_key, policy_number = _WALLET_CONTROL.unpack_from(_verify_owner_record(wallet.id, proof))
    policy = _verify_policy_proof(policy_number - 1, proof) if policy_number else None
    require_proof(
        (wallet.key, wallet.trade_key or _ZERO.hex(), wallet.policy) == (key.hex(), trade_key.hex(), policy),
        "the wallet's keys or guardians differ from the proven ones, or have just changed",
    )
    return wallet


def verify_trade_sequence_proof(wallet: int, proof: AccountProof | StateProof) -> int:
    """Like `verify_owner_proof` for the next trade nonce. No proof shows that a trade sequence is absent."""
    if proof.trade_sequence is None or len(proof.trade_sequence) != _TRADE_SEQUENCE_PROOF.size:
        raise InvalidProofError("proof is invalid: tradeSequence is missing or has the wrong length")
    record, index, path, length, holds_root = _TRADE_SEQUENCE_PROOF.unpack(proof.trade_sequence)
    root = hash_bytes(b"mesa-trade-sequences" + holds_root + length + _compute_root(path, index, record))
    owner, nonce = struct.unpack_from("<I4xQ", record)
    is_proven = root == proof.state[136:168] and index < int.from_bytes(length, "little") and owner == wallet
    require_proof(is_proven, "the trade sequence is not part of the block's state")
    return int(nonce)


def verify_signing_wallet(wallet: WalletInfo, proof: AccountProof | StateProof) -> WalletInfo:
    """Returns `wallet` with the keys and nonces in the accepted `proof` of its fee account."""
    if isinstance(proof, AccountProof):
        is_own = proof.record.startswith(struct.pack("<II", wallet.id, 0))
        require_proof(is_own, f"account {proof.account} is not the fee account of wallet {wallet.id}")
    key, trade_key, _ = _WALLET_CONTROL.unpack_from(_verify_owner_record(wallet.id, proof))
    sequence = proof.trade_sequence
    return msgspec.structs.replace(
        wallet,
        key=key.hex(),
        trade_key=None if trade_key == _ZERO else trade_key.hex(),
        nonce=verify_owner_proof(wallet.id, proof),
        trade_nonce=verify_trade_sequence_proof(wallet.id, proof) if sequence else FIRST_TRADE_NONCE,
        is_trade_key_granted=bool(sequence and sequence[_GRANT_FLAG_OFFSET]),
    )


def get_state_min_fee(state: bytes) -> int:
    """Returns `min_fee` of the global record in the `state` of an account proof."""
    return int.from_bytes(state[8:16], "little")


def get_state_wallet_count(state: bytes) -> int:
    """Returns the length of the wallet table in the `state` of an account proof."""
    return int.from_bytes(state[24:28], "little")


def verify_receipt_proof(
    committee: Committee, transaction_id: str, proof: ReceiptProof, commitment: Commitment = "finalized"
) -> Response[Receipt]:
    """Checks that `proof` shows the receipt with which the transaction consumed its nonce."""
    context, _, receipts_hash = _verify_result(committee, proof.block, commitment)
    root = _compute_root(proof.path, proof.entry_index, hash_bytes(proof.receipt))
    require_proof(root == receipts_hash, "the receipt is not part of the block")
    try:
        receipt = decode_receipt(proof.receipt)
    except ValueError as error:
        raise InvalidProofError(f"proof is invalid: {error}") from None
    require_proof(receipt.id == transaction_id.lower(), "the receipt is another transaction's")
    return Response(context, receipt)
