"""Fetches proofs from one node, and checks them with the validator sets that the client has verified."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar

from .checks import check_records, check_response
from .connection import Connection
from .errors import InvalidProofError, RpcError
from .models import (
    Account,
    AccountProof,
    Block,
    Commitment,
    Context,
    Debit,
    ErrorObject,
    Executed,
    Expired,
    GenesisInfo,
    PaymentFailed,
    PredecessorTip,
    Receipt,
    ReceiptProof,
    Response,
    StateProof,
    Status,
    Superseded,
    TransactionRecord,
    TransactionStatus,
    UnknownEvent,
)
from .proofs import (
    Committee,
    get_header_time,
    get_state_min_fee,
    verify_account_proof,
    verify_last_confirmed,
    verify_receipt_proof,
)
from .receipts import FINAL_CODE_NAMES
from .record_checks import require, require_equal
from .transactions import SignedTransaction

T = TypeVar("T")
_CONCURRENT_PROOFS = 64
_FORBIDDEN_CODE = 3005


def decode_record(
    chain_id: str, wallet: int, nonce: int, record: TransactionRecord | None
) -> SignedTransaction:
    """Decodes the transaction in `record`, which must have `nonce` of `wallet`."""
    with contextlib.suppress(ValueError):
        found = SignedTransaction.decode(chain_id, record.transaction if record else b"")
        if (found.wallet, found.nonce) == (wallet, nonce):
            return found
    raise InvalidProofError(f"no transaction with nonce {nonce} of wallet {wallet} was shown")


def _has_failure(receipt: Receipt) -> bool:
    """Whether the transaction, or a payment of its batch, failed."""
    return receipt.code != "applied" or any(isinstance(event, PaymentFailed) for event in receipt.events)


def _matches_proven(receipt: Receipt, proven: Receipt) -> bool:
    """A proof does not show the code or the events of a later rules version."""
    event_pairs = zip(receipt.events, proven.events, strict=True)
    return (
        (receipt.index, len(receipt.events)) == (proven.index, len(proven.events))
        and proven.code == (receipt.code if receipt.code in FINAL_CODE_NAMES.values() else "unknown")
        and all(isinstance(expected, UnknownEvent) or event == expected for event, expected in event_pairs)
    )


def _is_part_of_batch(shown: Receipt, whole: Receipt) -> bool:
    """Whether a private node may have omitted events of `whole`. No proven receipt has a hidden debit."""
    has_hidden_debit = any(isinstance(event, Debit) and event.is_hidden for event in shown.events)
    return has_hidden_debit and len(shown.events) < len(whole.events)


class Verifier:
    """The verified validator sets of one chain, and the checks that need them."""

    def __init__(
        self,
        genesis: GenesisInfo,
        trusted_set: str | None,
        tip: PredecessorTip | None = None,
        trusts_node: bool = False,
    ) -> None:
        self._trusts_node = trusts_node
        self.genesis = genesis
        self.committee = Committee(genesis.genesis, trusted_set, tip)
        # A validator holds a read for up to 5 s or 96 slots, whichever is longer.
        self.extra_timeout = max(0, 96 * genesis.genesis.slot_duration_ms / 1000 - 5)

    async def fetch_set_proofs(self, connection: Connection, committee: Committee | None = None) -> None:
        """Verifies and adds the sets that this node has beyond the known ones."""
        committee = committee or self.committee
        while True:
            number = len(committee.sets)
            response = await connection.call_method(
                "getSetProofs", {"firstNumber": number}, Response[list[bytes]], 0
            )
            if not response.value:
                return
            committee.add_set_proofs(number, response.value)

    async def verify_proof(self, connection: Connection, verify: Callable[[Committee], T]) -> T:
        """Calls `verify`. If that fails, it tries this node's sets above the settled one, and adopts them."""
        with contextlib.suppress(InvalidProofError):
            return verify(self.committee)
        candidate = self.committee.copy_settled_sets()
        await self.fetch_set_proofs(connection, candidate)
        if candidate.tip:
            end = (await connection.call_method("getGenesis", {}, Response[GenesisInfo])).value.end
            if end and end.last_confirmed:
                candidate.confirmed_height = verify_last_confirmed(candidate, end.last_confirmed)
        value = verify(candidate)
        self.committee.adopt_sets(candidate)
        return value

    async def _fetch_proof(
        self, connection: Connection, method: str, params: Mapping[str, Any], result_type: type[Response[T]]
    ) -> T | None:
        """Returns `None` if the node withholds the proof and is trusted."""
        try:
            return (await self._read_answer(connection, method, params, result_type)).value
        except RpcError as error:
            if error.name != "forbidden":
                raise
            if not self._trusts_node:
                message = f"the node shows {method} only to participants; if you trust it, set trusts_node"
                raise RpcError(
                    ErrorObject(code=_FORBIDDEN_CODE, message=message, data=error.details)
                ) from None
        return None

    async def _read_answer(
        self, connection: Connection, method: str, params: Mapping[str, Any], result_type: type[Response[T]]
    ) -> Response[T]:
        response = await connection.call_method(method, params, result_type, self.extra_timeout)
        check_response(self.genesis.chain_id, method, params, response)
        return response

    async def _verify_account(
        self, connection: Connection, params: Mapping[str, Any], proof: AccountProof
    ) -> Response[Account]:
        commitment: Commitment = params["commitment"] or "finalized"
        min_slot = params["minContextSlot"] or 0
        return await self.verify_proof(
            connection,
            lambda committee: verify_account_proof(committee, params["account"], proof, commitment, min_slot),
        )

    async def read_account(
        self, connection: Connection, params: Mapping[str, Any]
    ) -> Response[Account] | None:
        """Returns the proven account for the `params` of `getAccountProof`, unless the proof is withheld."""
        proof = await self._fetch_proof(connection, "getAccountProof", params, Response[AccountProof])
        return await self._verify_account(connection, params, proof) if proof else None

    async def read_state(
        self,
        connection: Connection,
        params: Mapping[str, Any],
        decode: Callable[[AccountProof | StateProof], T],
    ) -> Response[T]:
        """Calls `decode` with the proof for the `params` of `getAccountProof`, after checking its `state`."""
        if proof := await self._fetch_proof(connection, "getAccountProof", params, Response[AccountProof]):
            return Response((await self._verify_account(connection, params, proof)).context, decode(proof))
        response = await self._read_answer(connection, "getStateProof", params, Response[StateProof])
        return Response(response.context, decode(response.value))

    async def read_min_fee(self, connection: Connection, min_slot: int | None = None) -> Response[int]:
        """Returns the minimum fee of a proven state at `min_slot` or later."""
        # Every chain has an account, and each account proof holds the global record.
        params = {"account": 0, "commitment": "confirmed", "minContextSlot": min_slot}
        return await self.read_state(connection, params, lambda proof: get_state_min_fee(proof.state))

    async def read_rules_version(self, connection: Connection, params: Mapping[str, Any]) -> int:
        """Returns the rules version of the proven block for the `params` of `getAccountProof`."""
        if proof := await self._fetch_proof(connection, "getAccountProof", params, Response[AccountProof]):
            await self._verify_account(connection, params, proof)
            return proof.block.header[0]
        return (await connection.call_method("getStatus", {}, Response[Status])).value.rules_version

    async def read_block_time(self, connection: Connection, params: Mapping[str, Any]) -> int:
        """Returns the time of the proven block for the `params` of `getAccountProof`."""
        if proof := await self._fetch_proof(connection, "getAccountProof", params, Response[AccountProof]):
            await self._verify_account(connection, params, proof)
            return get_header_time(proof.block.header)
        block = await self._read_answer(connection, "getBlock", {"commitment": "confirmed"}, Response[Block])
        return block.value.timestamp_ms

    async def read_receipt(self, connection: Connection, params: Mapping[str, Any]) -> Response[Receipt]:
        """Returns the proven receipt for the `params` of `getReceiptProof`."""
        commitment: Commitment = params["commitment"] or "finalized"
        if proof := await self._fetch_proof(connection, "getReceiptProof", params, Response[ReceiptProof]):
            return await self.verify_proof(
                connection, lambda committee: verify_receipt_proof(committee, params["id"], proof, commitment)
            )
        response = await self._read_answer(
            connection, "getTransaction", params, Response[TransactionRecord | None]
        )
        if not (record := response.value):
            raise InvalidProofError(f"the node has no receipt of transaction {params['id']}")
        return Response(Context(record.slot, record.height, record.commitment), record.receipt)

    async def _read_receipt(self, connection: Connection, transaction_id: str, context: Context) -> Receipt:
        params = {"id": transaction_id, "commitment": context.commitment, "minContextSlot": context.slot}
        return (await self.read_receipt(connection, params)).value

    async def verify_statuses(
        self,
        connection: Connection,
        transactions: Sequence[SignedTransaction],
        response: Response[list[TransactionStatus]],
    ) -> None:
        """Checks each final status, and proves what can be proven of one that denies an effect."""
        require_equal("the result count", len(response.value), len(transactions))
        unapplied: list[tuple[SignedTransaction, TransactionStatus]] = []
        for transaction, status in zip(transactions, response.value, strict=True):
            if isinstance(status, Executed):
                require_equal("the receipt's id", status.receipt.id, transaction.id)
                check_records(self.genesis.chain_id, response.context, [status], lambda _: True)
                is_unapplied = _has_failure(status.receipt)
            else:
                is_unapplied = isinstance(status, Superseded | Expired)
            # A round of payments proves each receipt itself, and relies on no other status.
            if is_unapplied and not transaction.has_extension:
                unapplied.append((transaction, status))
        expiry_slots = [item.expiry_slot for item, status in unapplied if isinstance(status, Expired)]
        try:
            for start in range(0, len(unapplied), _CONCURRENT_PROOFS):
                chunk = unapplied[start : start + _CONCURRENT_PROOFS]
                await asyncio.gather(
                    *(self._verify_unapplied(connection, *pair, response.context) for pair in chunk)
                )
            if expiry_slots:
                # Any proven state shows that its slot has passed.
                await self.read_min_fee(connection, max(expiry_slots))
        except RpcError as error:
            if error.is_retryable:
                raise
            raise InvalidProofError(f"the proof of a status was denied: {error}") from error

    async def _verify_unapplied(
        self,
        connection: Connection,
        transaction: SignedTransaction,
        status: TransactionStatus,
        context: Context,
    ) -> None:
        if isinstance(status, Executed):
            try:
                receipt = await self._read_receipt(connection, transaction.id, context)
            except RpcError as error:
                # A trusted private node shows the outcome to a submitter that is no party.
                if error.name == "forbidden" and self._trusts_node:
                    return
                raise
            require(
                _matches_proven(status.receipt, receipt) or _is_part_of_batch(receipt, status.receipt),
                f"transaction {transaction.id} or one of its payments is reported as failed, "
                "but its proven receipt differs",
            )
            return
        subject = f"transaction {transaction.id} is reported as {status}, but"
        is_superseded = isinstance(status, Superseded)
        require(
            is_superseded or transaction.expiry_slot <= context.slot, f"{subject} its expiry slot is ahead"
        )
        method, chain_id = "getTransactionByNonce", self.genesis.chain_id
        params = {
            "wallet": transaction.wallet,
            "nonce": transaction.nonce,
            "commitment": "confirmed",
            "minContextSlot": context.slot,
        }
        other = await connection.call_method(method, params, Response[TransactionRecord | None])
        check_response(chain_id, method, params, other)
        require(other.value is not None or not is_superseded, f"{subject} its nonce is unconsumed")
        if other.value is not None:
            other_id = decode_record(chain_id, transaction.wallet, transaction.nonce, other.value).id
            require(other_id != transaction.id, f"{subject} it executed")
            if is_superseded:
                await self._read_receipt(connection, other_id, context)
