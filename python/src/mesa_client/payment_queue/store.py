"""The queue's durable state, as one worker sees it."""

import json
import secrets
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from ..models import PredecessorTip
from .database import Database, Statement
from .errors import OutcomeLostError, PaymentAbandonedError, StoreChainError, StoreError
from .terms import PaymentRow

SCHEMA_VERSION = 1
POLL_SECONDS = 0.002
"""How often a worker that expects a change reads the store."""
RETRY_DELAY_SECONDS = 0.5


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


class Binding(NamedTuple):
    """A stored transaction, and the payments that are bound to it in the order of its results."""

    transaction_id: str
    payment_ids: list[str]
    encoding: bytes


class Execution(NamedTuple):
    slot: int
    height: int
    codes: list[str]


Resolutions = list[tuple[Binding, Execution | None]]
"""A transaction with `None` has a finalized proof that it has not executed and never will."""
PaymentResults = Iterator[tuple[str, PaymentOutcome | OutcomeLostError | PaymentAbandonedError]]


def _iter_results(rows: list[Any]) -> PaymentResults:
    for transaction_id, chain_id, slot, height, codes, recovery_status, payment_ids in rows:
        if recovery_status == "abandoned":
            for payment_id in json.loads(payment_ids):
                yield payment_id, PaymentAbandonedError(payment_id)
            continue
        payments = zip(json.loads(payment_ids), json.loads(codes), strict=True)
        for index, (payment_id, code) in enumerate(payments):
            if recovery_status:
                yield payment_id, OutcomeLostError(payment_id, transaction_id)
            else:
                yield payment_id, PaymentOutcome(code, chain_id, transaction_id, index, slot, height)


class Store:
    """Each method is one read or one atomic commit."""

    def __init__(self, database: Database, chain_id: str) -> None:
        self.database, self.chain_id, self.lease_token = database, chain_id, secrets.token_hex(16)

    async def create_tables(self, wallet: int) -> None:
        """Creates the tables unless they exist, and checks their version and their wallet."""
        names = "create_payments", "index_payments", "create_transactions", "index_transactions"
        insertion = Statement("insert_queue", (SCHEMA_VERSION, wallet, self.chain_id), 1)
        await self.database.commit_statements(
            [Statement("lock_schema"), Statement("create_queue"), insertion, *map(Statement, names)]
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
        """Raises if another worker has moved the store to a successor chain."""
        if (state := await self.read_state()).chain_id != self.chain_id:
            raise StoreChainError(state.chain_id, self.chain_id)
        return state

    async def change_chain(self, tip: PredecessorTip) -> None:
        """Moves the store from the chain that ended at `tip`, unless another worker has moved it."""
        change = Statement("change_chain", (tip.chain_id, self.chain_id), 1)
        await self.database.commit_statements(
            [change, Statement("mark_lost_outcomes", (tip.chain_id, tip.height))]
        )

    async def insert_payments(self, rows: Iterable[PaymentRow]) -> int:
        """Inserts those whose id is new, and returns their number. Sorting prevents a PostgreSQL deadlock."""
        return await self.database.execute_statement(
            "insert_payments", json.dumps(sorted(rows)), self.chain_id
        )

    async def read_payments(self, payment_ids: Iterable[str]) -> list[tuple[str, str, str | None]]:
        """Returns the id, the hexadecimal instruction and the bound transaction's id of each payment."""
        return await self.database.fetch_rows("read_payments", json.dumps([*payment_ids]))

    async def read_results(self, transaction_ids: Iterable[str]) -> PaymentResults:
        return _iter_results(await self.database.fetch_rows("read_outcomes", json.dumps([*transaction_ids])))

    async def read_new_results(self, previous_revision: int, last_revision: int) -> PaymentResults:
        return _iter_results(
            await self.database.fetch_rows("read_new_outcomes", previous_revision, last_revision)
        )

    async def acquire_lease(self, revision: int) -> bool:
        """Takes the lease if the store is still at `revision` and on this chain."""
        return (
            await self.database.execute_statement("acquire_lease", self.lease_token, revision, self.chain_id)
            == 1
        )

    async def renew_lease(self) -> None:
        await self._commit_with_lease([])

    async def release_lease(self, last_error: str) -> None:
        # PostgreSQL refuses a NUL, which a validator's error message could contain.
        await self.database.execute_statement("release_lease", self.lease_token, last_error.replace("\0", ""))

    async def _commit_with_lease(self, statements: list[Statement], renewal: str = "renew_lease") -> None:
        if not await self.database.commit_statements(
            [Statement(renewal, [self.lease_token], 1), *statements]
        ):
            raise StoreError("another worker has taken the lease")

    async def select_payments(self, limit: int) -> list[PaymentRow]:
        """Reads the `limit` oldest unbound payments, and returns those that were submitted on this chain.

        It abandons the others, because an id from a lost block can name another account, wallet or hold here.
        """
        rows = await self.database.fetch_rows("read_unbound_payments", limit)
        if abandoned_ids := [payment_id for payment_id, *_, chain_id in rows if chain_id != self.chain_id]:
            row_id, id_list = secrets.token_hex(32), json.dumps(abandoned_ids)
            update = Statement("bind_payments", (id_list, row_id), len(abandoned_ids))
            await self._commit_with_lease([Statement("insert_abandonment", (row_id, id_list)), update])
        return [PaymentRow(*columns) for *columns, chain_id in rows if chain_id == self.chain_id]

    async def read_open_bindings(self) -> list[Binding]:
        rows = await self.database.fetch_rows("read_open_transactions")
        return [Binding(row[0], json.loads(row[1]), bytes.fromhex(row[2])) for row in rows]

    async def bind_payments(self, bindings: Sequence[Binding]) -> None:
        """Stores all `bindings`, or raises. Send the transactions only after this returns."""
        statements = []
        for transaction_id, payment_ids, encoding in bindings:
            id_list = json.dumps(payment_ids)
            statements += [
                Statement("insert_transaction", (transaction_id, self.chain_id, id_list, encoding.hex())),
                Statement("bind_payments", (id_list, transaction_id), len(payment_ids)),
            ]
        await self._commit_with_lease(statements)

    async def record_resolutions(self, resolutions: Resolutions) -> None:
        """Records each execution, and unbinds the payments of the other transactions."""
        statements, renewal = [], "renew_lease"
        for (transaction_id, payment_ids, _), execution in resolutions:
            if execution:
                row = transaction_id, execution.slot, execution.height, json.dumps(execution.codes)
                statements.append(Statement("record_outcome", row, 1))
                renewal = "renew_lease_and_clear_error"
            else:
                statements += [
                    Statement("delete_transaction", [transaction_id], 1),
                    Statement("unbind_payments", (json.dumps(payment_ids), transaction_id), len(payment_ids)),
                ]
        await self._commit_with_lease(statements, renewal)
