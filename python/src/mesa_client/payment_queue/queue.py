"""The interface of one worker."""

import asyncio
import contextlib
import os
from collections.abc import Iterable
from typing import Self

from ..errors import MesaError
from ..instructions import Instruction
from ..wallet import Wallet
from .checkpoint import cancel_paid_transactions, read_wallet_nonce
from .database import create_database
from .dispatcher import BATCH_RULES_VERSION, Dispatcher
from .errors import OutcomePendingError, StoreError
from .intake import Intake
from .store import PaymentOutcome, Store
from .succession import move_store
from .terms import VERSION_5_TAGS, check_payment_id, encode_payment

_MIN_RULES_VERSION = 3
"""The first with references of 64 bytes."""
_CLOSED_MESSAGE = "the queue is closed; repeat the call on an open one"
_DEFAULT_LEASE_SECONDS = 2


async def _open_on_chain(wallet: Wallet, store: Store) -> None:
    await store.open_tables(wallet.id)
    while (stored := (await store.read_state()).chain_id) != store.chain_id:
        await move_store(wallet, store, stored)


class PaymentQueue:
    """One worker of a queue. Its methods may run concurrently."""

    def __init__(self, wallet: Wallet, store: Store, lease_timeout: float) -> None:
        self._store, self._intake = store, Intake(store)
        self._dispatcher = Dispatcher(wallet, store, self._intake, lease_timeout)
        self._outcome_timeout = wallet.client.endpoints.options.outcome_timeout
        self._tasks: list[asyncio.Task[None]] = []

    @staticmethod
    async def create_store(wallet: Wallet, store: str | os.PathLike[str]) -> None:
        """Creates the empty store of a new queue, and raises `ValueError` if it exists.

        Call it once, and never when a worker starts: an empty store pays every id again.
        """
        database = create_database(os.fspath(store), _DEFAULT_LEASE_SECONDS)
        try:
            await Store(database, wallet.client.genesis.chain_id).create_tables(
                wallet.id, await read_wallet_nonce(wallet)
            )
        finally:
            await database.close()

    @staticmethod
    async def resume_store(wallet: Wallet, store: str | os.PathLike[str], paid_ids: Iterable[str]) -> None:
        """Lets a queue continue after `StoreIncompleteError`. It never sends any of `paid_ids`.

        Call it once, and never when a worker starts: each forgotten id that `paid_ids` lacks is paid again.
        It cancels their open transactions, which can take `transaction_lifetime`. Repeat it if it raises.
        """
        if isinstance(paid_ids, str):
            raise TypeError("paid_ids is a str, expected a list of ids")
        sorted_ids = sorted(set(paid_ids))
        for payment_id in sorted_ids:
            check_payment_id(payment_id)
        database = create_database(os.fspath(store), _DEFAULT_LEASE_SECONDS)
        try:
            await _open_on_chain(wallet, opened := Store(database, wallet.client.genesis.chain_id))
            # The next dispatcher must check the nonces that are consumed during the cancellation.
            chain_nonce = await read_wallet_nonce(wallet)
            await cancel_paid_transactions(wallet, opened, set(sorted_ids))
            await opened.resume_queue(chain_nonce, sorted_ids)
        finally:
            await database.close()

    @classmethod
    async def open(
        cls, wallet: Wallet, store: str | os.PathLike[str], *, lease_timeout: float = _DEFAULT_LEASE_SECONDS
    ) -> Self:
        """Opens the existing queue of `wallet` in an SQLite file or at a `postgres://` URL.

        Another worker replaces the signing one once that is silent for `lease_timeout` seconds.
        A client of a successor chain moves the store to that chain, which needs `old_archives`.
        """
        if not 0.1 <= lease_timeout <= 3600:
            raise ValueError(f"lease_timeout is {lease_timeout}, expected 0.1 to 3600")
        opened = Store(create_database(os.fspath(store), lease_timeout), wallet.client.genesis.chain_id)
        queue = cls(wallet, opened, lease_timeout)
        try:
            await queue._check_rules_version(_MIN_RULES_VERSION)
            await _open_on_chain(wallet, opened)
        except BaseException:
            await opened.database.close()
            raise
        queue._tasks = [
            *map(asyncio.create_task, (queue._intake.run_intake(), queue._dispatcher.run_dispatcher()))
        ]
        return queue

    async def _check_rules_version(self, min_version: int) -> None:
        if (version := await self._dispatcher.read_rules_version()) < min_version:
            raise ValueError(f"the chain has rules version {version}, expected at least {min_version}")

    async def submit_payment(self, payment_id: str, instruction: Instruction) -> PaymentOutcome:
        """Executes `instruction` unless any worker has submitted `payment_id`, and returns that id's outcome.

        It raises `OutcomePendingError` after the client's `outcome_timeout`. Neither that nor a cancellation
        withdraws the payment, but one that this worker cannot store before it closes needs another call.
        Concurrent calls execute in any order.
        """
        payment = encode_payment(payment_id, instruction)
        if instruction.encoding[0] in VERSION_5_TAGS:
            await self._check_rules_version(BATCH_RULES_VERSION)
        if self._dispatcher.is_closed:
            raise MesaError(_CLOSED_MESSAGE)
        try:
            async with asyncio.timeout(self._outcome_timeout):
                return await self._intake.wait_for_outcome(payment)
        except TimeoutError:
            raise OutcomePendingError(payment_id, self._intake.last_error or "pending") from None

    async def close(self) -> None:
        """Stops this worker and releases its lease. Any other or later one completes the stored payments."""
        if self._dispatcher.is_closed:
            return
        self._dispatcher.is_closed = True
        self._intake.fail_calls(MesaError(_CLOSED_MESSAGE))
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)
        # After a failure, the lease times out instead.
        with contextlib.suppress(StoreError):
            await self._store.release_lease("")
        await self._store.database.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
