"""Fetches proofs from one node, and checks them with the validator sets that the client has verified."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from typing import TypeVar

from .checks import check_records, check_response
from .connection import Connection
from .errors import InvalidProofError, RpcError
from .models import (
    AccountProof,
    Context,
    Executed,
    Expired,
    GenesisInfo,
    PredecessorTip,
    Receipt,
    ReceiptProof,
    Response,
    Superseded,
    TransactionRecord,
    TransactionStatus,
)
from .proofs import (
    Committee,
    get_state_min_fee,
    verify_account_proof,
    verify_last_confirmed,
    verify_receipt_proof,
)
from .record_checks import require, require_equal
from .transactions import SignedTransaction

T = TypeVar("T")
_CONCURRENT_PROOFS = 64


def compute_record_id(chain_id: str, wallet: int, nonce: int, record: TransactionRecord | None) -> str:
    """Computes the id of the transaction in `record`, which must have `nonce` of `wallet`."""
    with contextlib.suppress(ValueError):
        found = SignedTransaction.decode(chain_id, record.transaction if record else b"")
        if (found.wallet, found.nonce) == (wallet, nonce):
            return found.id
    raise InvalidProofError(f"no transaction with nonce {nonce} of wallet {wallet} was shown")


class Verifier:
    """The verified validator sets of one chain, and the checks that need them."""

    def __init__(
        self, genesis: GenesisInfo, trusted_set: str | None, tip: PredecessorTip | None = None
    ) -> None:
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

    async def read_min_fee(self, connection: Connection, min_slot: int | None = None) -> Response[int]:
        """Returns the minimum fee of a proven state at `min_slot` or later."""
        # Every chain has an account, and each account proof holds the global record.
        params = {"account": 0, "commitment": "confirmed", "minContextSlot": min_slot}
        response = await connection.call_method(
            "getAccountProof", params, Response[AccountProof], self.extra_timeout
        )
        account = await self.verify_proof(
            connection,
            lambda committee: verify_account_proof(committee, 0, response.value, "confirmed", min_slot or 0),
        )
        return Response(account.context, get_state_min_fee(response.value.state))

    async def _read_receipt(self, connection: Connection, transaction_id: str, context: Context) -> Receipt:
        params = {"id": transaction_id, "commitment": context.commitment, "minContextSlot": context.slot}
        response = await connection.call_method(
            "getReceiptProof", params, Response[ReceiptProof], self.extra_timeout
        )
        proven = await self.verify_proof(
            connection,
            lambda committee: verify_receipt_proof(
                committee, transaction_id, response.value, context.commitment
            ),
        )
        return proven.value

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
                if status.receipt.code != "applied":
                    unapplied.append((transaction, status))
            elif isinstance(status, Superseded | Expired):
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
            receipt = await self._read_receipt(connection, transaction.id, context)
            require(
                receipt.code != "applied",
                f"transaction {transaction.id} is reported as failed, but it applied",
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
            other_id = compute_record_id(chain_id, transaction.wallet, transaction.nonce, other.value)
            require(other_id != transaction.id, f"{subject} it executed")
            if is_superseded:
                await self._read_receipt(connection, other_id, context)
