"""The queue's durable state, as one worker sees it."""

import json
import re
import secrets
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from ..transactions import generate_salt
from .database import Database, Statement
from .errors import (
    OutcomeForgottenError,
    OutcomeLostError,
    PaymentAbandonedError,
    StoreChainError,
    StoreError,
    StoreIncompleteError,
)
from .terms import PaymentRow

SCHEMA_VERSION = 1
POLL_SECONDS = 0.002
"""How often a worker that expects a change reads the store."""
RETRY_DELAY_SECONDS = 0.5
_LOST_LEASE_MESSAGE = "another worker has taken the lease"
_CHECKPOINT_ID = "checkpoint"


@dataclass(frozen=True, slots=True)
class PaymentOutcome:
    """The finalized result of a payment, which the signing worker has checked against a proof."""

    code: str
    """`applied`, or why this payment failed. A failure is final too, so another attempt needs a new id."""
    chain_id: str
    transaction_id: str
    """Other payments may share the transaction."""
    payment_index: int
    """Its index in a `transfer_batch`, and otherwise 0."""
    slot: int
    height: int

    @property
    def is_applied(self) -> bool:
        return self.code == "applied"


class QueueState(NamedTuple):
    wallet: int
    chain_id: str
    revision: int
    lease_token: str
    last_error: str
    missing_transaction_id: str
    """Empty unless the queue has stopped."""


class Binding(NamedTuple):
    """A stored transaction, and the payments that are bound to it in the order of its results."""

    transaction_id: str
    payment_ids: list[str]
    encoding: bytes


class Execution(NamedTuple):
    slot: int
    height: int
    codes: list[str]


class Exclusion(NamedTuple):
    """A finalized block at or below `height` proves that a transaction has not executed and never will."""

    height: int
    is_superseded: bool = False


Resolutions = list[tuple[Binding, Execution | Exclusion]]
PaymentResults = Iterator[tuple[str, PaymentOutcome | Exception]]


def _encode_json(value: object) -> str:
    # PostgreSQL decodes no Unicode escape in a database with the encoding SQL_ASCII.
    return json.dumps(value, ensure_ascii=False)


def _encode_payment_pairs(bindings: Iterable[Binding]) -> str:
    return _encode_json(
        [(item, binding.transaction_id) for binding in bindings for item in binding.payment_ids]
    )


def _decode_bindings(rows: list[Any]) -> list[Binding]:
    return [Binding(row[0], json.loads(row[1]), bytes.fromhex(row[2])) for row in rows]


def _build_outcome_update(executions: Sequence[tuple[Binding, Execution]]) -> Statement:
    rows = [
        (binding.transaction_id, slot, height, _encode_json(codes))
        for binding, (slot, height, codes) in executions
    ]
    return Statement("record_outcomes", [_encode_json(rows)], len(rows))


def _iter_results(rows: list[Any]) -> PaymentResults:
    for transaction_id, chain_id, slot, height, codes, recovery_status, payment_ids in rows:
        if recovery_status in ("abandoned", "forgotten"):
            error_type = PaymentAbandonedError if recovery_status == "abandoned" else OutcomeForgottenError
            for payment_id in json.loads(payment_ids):
                yield payment_id, error_type(payment_id)
            continue
        payments = zip(json.loads(payment_ids), json.loads(codes), strict=True)
        for index, (payment_id, code) in enumerate(payments):
            if recovery_status:
                yield payment_id, OutcomeLostError(payment_id, transaction_id)
            else:
                yield payment_id, PaymentOutcome(code, chain_id, transaction_id, index, slot, height)


class Store:
    """Each commit is atomic, and its number of statements does not depend on that of the payments."""

    def __init__(self, database: Database, chain_id: str) -> None:
        self.database, self.chain_id, self.lease_token = database, chain_id, secrets.token_hex(16)
        self.last_binding: Binding | None = None
        """The latest that this worker has stored. If the store loses it, no further one is stored."""

    async def create_tables(self, wallet: int, nonce: int) -> None:
        """Raises if the store exists. `nonce` is the wallet's next one."""
        names = "create_payments", "index_payments", "create_transactions", "index_transactions"
        insertion = Statement("insert_queue", (SCHEMA_VERSION, wallet, self.chain_id), 1)
        statements = [Statement("lock_schema"), Statement("create_queue"), insertion, *map(Statement, names)]
        statements.append(Statement("insert_checkpoint", (generate_salt(), nonce)))
        is_present = await self.database.locate_store(wallet, self.chain_id)
        if is_present or not await self.database.create_tables(statements):
            raise ValueError("the queue's store exists already; call create_store once, and then only open")

    async def open_tables(self, wallet: int) -> None:
        """Finds the tables, and checks their version and their wallet."""
        if not await self.database.locate_store(wallet, self.chain_id):
            raise ValueError(
                "store names no queue's store; correct its path, or its database, role and search_path, "
                "or call create_store once if the queue is new"
            )
        for (version,) in await self.database.fetch_rows("read_version"):
            if version != SCHEMA_VERSION:
                raise ValueError(f"the queue's store has version {version}, expected {SCHEMA_VERSION}")
        if (stored := (await self.read_state()).wallet) != wallet:
            raise ValueError(f"the queue's store belongs to wallet {stored}, expected {wallet}")

    async def read_state(self) -> QueueState:
        if not (rows := await self.database.fetch_rows("read_state")):
            raise StoreError("mesa_queue is empty, expected one row")
        return QueueState(*rows[0])

    async def read_checked_state(self) -> QueueState:
        """Raises if another worker has moved the store to a successor chain, or has stopped the queue."""
        if (state := await self.read_state()).chain_id != self.chain_id:
            raise StoreChainError(state.chain_id, self.chain_id)
        if state.missing_transaction_id:
            self.last_binding = None
            raise StoreIncompleteError(state.missing_transaction_id)
        return state

    async def open_checkpoint(self, chain_nonce: int) -> int:
        """Returns the store's marker. A store of 0.4.0 gets one, and a checkpoint at `chain_nonce`."""
        while not (rows := await self.database.fetch_rows("read_checkpoint")):
            await self.database.execute_statement("insert_checkpoint", generate_salt(), chain_nonce)
        return int(rows[0][0])

    async def read_checkpoint(self) -> int:
        """Returns the first unchecked nonce."""
        if not (rows := await self.database.fetch_rows("read_checkpoint")):
            raise StoreError("the checkpoint's row is missing")
        return int(rows[0][1])

    def _get_last_id(self) -> str:
        return self.last_binding.transaction_id if self.last_binding else _CHECKPOINT_ID

    async def raise_checkpoint(self, nonce: int) -> None:
        """Has no effect without the lease, or if the store lacks `last_binding`."""
        await self.database.execute_statement(
            "raise_checkpoint", self.lease_token, self._get_last_id(), nonce
        )

    async def find_missing_id(self, transaction_ids: Sequence[str]) -> str | None:
        """Returns the first of `transaction_ids` that the store lacks."""
        if not transaction_ids:
            return None
        rows = await self.database.fetch_rows("read_transaction_ids", _encode_json(transaction_ids))
        stored_ids = {row[0] for row in rows}
        return next((item for item in transaction_ids if item not in stored_ids), None)

    async def is_from_release_0_4_0(self) -> bool:
        """Whether a worker of that release has written to the store."""
        return bool(await self.database.fetch_rows("find_release_0_4_0_row"))

    async def stop_queue(self, missing_transaction_id: str) -> None:
        await self.database.commit_statements(
            [Statement("revoke_lease"), Statement("stop_queue", [missing_transaction_id])]
        )

    async def resume_queue(self, chain_nonce: int, paid_ids: Sequence[str]) -> None:
        """Ends each of `paid_ids` that has no outcome, and moves the checkpoint to `chain_nonce`."""
        row_id, encoded_ids = secrets.token_hex(32), _encode_json(paid_ids)
        payments = _encode_json([(payment_id, "", "") for payment_id in paid_ids])
        await self.database.commit_statements(
            [
                Statement("revoke_lease"),
                Statement("insert_payments", (payments, self.chain_id)),
                Statement("insert_forgotten_row", (row_id, encoded_ids)),
                Statement("bind_forgotten_payments", (encoded_ids, row_id)),
                Statement("resume_queue", [chain_nonce]),
            ]
        )

    async def read_unsettled_bindings(self, chain_id: str, confirmed_height: int) -> list[Binding]:
        """Returns the transactions of `chain_id` that no block up to `confirmed_height` has ended."""
        return _decode_bindings(
            await self.database.fetch_rows("read_unsettled_transactions", chain_id, confirmed_height)
        )

    async def change_chain(
        self,
        previous_id: str,
        confirmed_height: int,
        final_nonce: int,
        kept: Sequence[tuple[Binding, Execution]],
    ) -> None:
        """Moves the store from the chain `previous_id`, unless another worker has moved it.

        Each outcome above `confirmed_height` is lost, and the executions in `kept` replace what is stored.
        """
        # The kept blocks can have several transactions of one payment. An applied one is listed last.
        results = sorted(
            (code == "applied", execution.height, payment_id, binding.transaction_id)
            for binding, execution in kept
            for payment_id, code in zip(binding.payment_ids, execution.codes, strict=True)
        )
        pairs = dict(result[2:] for result in results)
        await self.database.commit_statements(
            [
                Statement("change_chain", (previous_id, self.chain_id), 1),
                Statement("lower_checkpoint", [final_nonce]),
                Statement("mark_lost_outcomes", (previous_id, confirmed_height)),
                Statement("reopen_transactions", [_encode_json([item.transaction_id for item, _ in kept])]),
                _build_outcome_update(kept),
                Statement("rebind_payments", [_encode_json([*pairs.items()])]),
            ]
        )

    async def insert_payments(self, rows: Iterable[PaymentRow]) -> int:
        """Inserts those whose id is new, and returns their number. Sorting prevents a PostgreSQL deadlock."""
        return await self.database.execute_statement(
            "insert_payments", _encode_json(sorted(rows)), self.chain_id
        )

    async def read_payments(self, payment_ids: Iterable[str]) -> list[tuple[str, str, str | None]]:
        """Returns the id, the hexadecimal instruction and the bound transaction's id of each payment."""
        return await self.database.fetch_rows("read_payments", _encode_json([*payment_ids]))

    async def read_results(self, transaction_ids: Mapping[str, str]) -> PaymentResults:
        """Returns each payment's result in its bound transaction. After a recovery, others may list it."""
        rows = await self.database.fetch_rows("read_outcomes", _encode_json([*{*transaction_ids.values()}]))
        return (
            result
            for row in rows
            for result in _iter_results([row])
            if transaction_ids.get(result[0]) == row[0]
        )

    async def read_new_results(self, previous_revision: int, last_revision: int) -> PaymentResults:
        return _iter_results(
            await self.database.fetch_rows("read_new_outcomes", previous_revision, last_revision)
        )

    async def acquire_lease(self, revision: int) -> bool:
        """Takes the lease if the store is still at `revision` and on this chain.

        Each lease has a new token, so that a store that is restored to an earlier lease ends the current one.
        """
        self.lease_token = secrets.token_hex(16)
        return (
            await self.database.execute_statement("acquire_lease", self.lease_token, revision, self.chain_id)
            == 1
        )

    async def renew_lease(self) -> None:
        await self._commit_with_lease([])

    async def report_error(self, last_error: str) -> None:
        """Does not renew the lease, and raises if another worker has taken it."""
        if not await self.database.execute_statement("report_error", self.lease_token, last_error):
            raise StoreError(_LOST_LEASE_MESSAGE)

    async def release_lease(self, last_error: str) -> None:
        # PostgreSQL refuses a NUL and what its encoding lacks, which a validator's message could contain.
        await self.database.execute_statement(
            "release_lease", self.lease_token, re.sub("[^\x01-\x7f]", "?", last_error)
        )

    async def _commit_with_lease(self, statements: list[Statement], renewal: str = "renew_lease") -> None:
        if not await self.database.commit_statements(
            [Statement(renewal, [self.lease_token], 1), *statements]
        ):
            raise StoreError(_LOST_LEASE_MESSAGE)

    async def select_payments(self, limit: int) -> list[PaymentRow]:
        """Reads the `limit` oldest unbound payments, and returns those that can be sent on this chain.

        It abandons those of an earlier chain, because an id from a lost block can name another account,
        wallet or hold here. A malformed one fails.
        """
        payments, abandoned_ids, malformed_ids = list[PaymentRow](), list[str](), list[str]()
        for *columns, chain_id in await self.database.fetch_rows("read_unbound_payments", limit):
            payment = PaymentRow(*columns)
            if chain_id != self.chain_id:
                abandoned_ids.append(payment.payment_id)
            elif payment.is_malformed():
                malformed_ids.append(payment.payment_id)
            else:
                payments.append(payment)
        await self._reject_payments(abandoned_ids, [], "abandoned")
        await self._reject_payments(malformed_ids, ["malformed"] * len(malformed_ids), "")
        return payments

    async def _reject_payments(self, payment_ids: list[str], codes: list[str], recovery_status: str) -> None:
        if not payment_ids:
            return
        binding = Binding(secrets.token_hex(32), payment_ids, b"")
        row = binding.transaction_id, _encode_json(codes), recovery_status, _encode_json(payment_ids)
        update = Statement("bind_payments", [_encode_payment_pairs([binding])], len(payment_ids))
        await self._commit_with_lease([Statement("insert_rejection", row), update])

    async def read_open_bindings(self) -> list[Binding]:
        return _decode_bindings(await self.database.fetch_rows("read_open_transactions"))

    async def bind_payments(self, bindings: Sequence[Binding]) -> None:
        """Stores all `bindings`, or raises. Send the transactions only after this returns."""
        rows = [
            (item.transaction_id, _encode_json(item.payment_ids), item.encoding.hex()) for item in bindings
        ]
        payment_count = sum(len(item.payment_ids) for item in bindings)
        if not await self.database.commit_statements(
            [
                Statement("renew_lease_if_stored", (self.lease_token, self._get_last_id()), 1),
                Statement("insert_transactions", (_encode_json(rows), self.chain_id)),
                Statement("bind_payments", [_encode_payment_pairs(bindings)], payment_count),
            ]
        ):
            raise StoreError(f"{_LOST_LEASE_MESSAGE}, or the store has lost a commit")
        self.last_binding = bindings[-1]

    async def record_resolutions(self, resolutions: Resolutions, checked_nonce: int = 0) -> None:
        """Records how each transaction ended, and unbinds the payments of the excluded ones.

        It also raises the checkpoint to `checked_nonce`.
        """
        statements, renewal = [], "renew_lease"
        if executions := [(binding, end) for binding, end in resolutions if isinstance(end, Execution)]:
            statements, renewal = [_build_outcome_update(executions)], "renew_lease_and_clear_error"
        if exclusions := [(binding, end) for binding, end in resolutions if isinstance(end, Exclusion)]:
            rows = [(binding.transaction_id, exclusion.height) for binding, exclusion in exclusions]
            statements += [
                Statement("record_exclusions", [_encode_json(rows)], len(rows)),
                Statement("unbind_payments", [_encode_payment_pairs(binding for binding, _ in exclusions)]),
            ]
        if checked_nonce:
            statements.append(
                Statement("raise_checkpoint", (self.lease_token, self._get_last_id(), checked_nonce))
            )
        await self._commit_with_lease(statements, renewal)
