"""Stops the queue if its store has lost an executed transaction, as after a restore from a backup.

All transactions of a store have its marker. The checkpoint is the wallet's nonce up to which the store is
known to have each executed one. A payment is sent, and the checkpoint is raised, past an unproven nonce only
if that nonce follows the lease's barrier and the lease has not lapsed since the last check. The barrier is
the lease's first executed transaction.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Iterable

from ..concurrency import CONCURRENT_PROOFS, map_concurrently
from ..errors import MesaError, RpcError
from ..instructions import noop
from ..models import is_trade_nonce
from ..transactions import SignedTransaction, has_marker
from ..wallet import Wallet
from .errors import StoreIncompleteError
from .progress import Progress
from .round import (
    Group,
    decode_transaction,
    increase_noop_count,
    resolve_bindings,
    sign_groups,
    submit_bindings,
)
from .store import Execution, Resolutions, Store

_CHECKPOINT_SECONDS = 5

_logger = logging.getLogger(__package__)


async def read_wallet_nonce(wallet: Wallet) -> int:
    """Proves the next wallet nonce, which `wallet` does not adopt."""
    proven = await wallet.client.get_verified_nonce(wallet.id, wallet._fee_account, commitment="confirmed")
    return proven.value


async def cancel_paid_transactions(wallet: Wallet, store: Store, paid_ids: set[str]) -> None:
    """Cancels each open transaction that has one of `paid_ids` and can still execute.

    The next dispatcher would send it. That dispatcher records its end, and signs its other payments again.
    """
    bindings = [item for item in await store.read_open_bindings() if paid_ids.intersection(item.payment_ids)]
    if not bindings:
        return
    proven = await wallet.client.get_verified_nonce(wallet.id, wallet._fee_account, commitment="confirmed")
    transactions = [decode_transaction(wallet.client, item) for item in bindings]
    # The others need no proof, and their history may be pruned.
    if executable := [
        item for item in transactions if item.nonce >= proven.value and item.expiry_slot > proven.context.slot
    ]:
        await wallet.cancel_transactions(executable)


async def _check_ids(store: Store, executed_ids: list[str]) -> None:
    if missing_id := await store.find_missing_id(executed_ids):
        await store.stop_queue(missing_id)
        store.last_binding = None
        raise StoreIncompleteError(missing_id)


async def _prove_transaction(wallet: Wallet, nonce: int) -> SignedTransaction | None:
    """Returns `None` if no node that answers has the history of `nonce`."""
    try:
        return (await wallet.client._prove_nonce_on_any_chain(wallet.id, nonce, retries_history=False))[0]
    except RpcError as error:
        if error.name != "history_unavailable":
            raise
    return None


async def _prove_transactions(wallet: Wallet, nonces: list[int]) -> list[SignedTransaction | None]:
    """A node with a rate limit may supply only some in time, so it repeats until a pass finds none."""
    transactions: dict[int, SignedTransaction | None] = dict.fromkeys(nonces)
    while True:
        missing = [nonce for nonce, transaction in transactions.items() if transaction is None]
        found = await map_concurrently(lambda nonce: _prove_transaction(wallet, nonce), missing)
        if not any(found):
            return [transactions[nonce] for nonce in nonces]
        transactions.update(zip(missing, found, strict=True))


async def _check_nonces(wallet: Wallet, store: Store, nonces: Iterable[int]) -> int:
    """Stops the queue if one of `nonces` was consumed by a transaction of the store that the store lacks.

    It skips pruned transactions, which are no evidence of a restore. Returns the number of pruned ones at
    the start of `nonces`.
    """
    nonces, marker = list(nonces), wallet._marker
    assert marker is not None
    is_pruned: list[bool] = []
    for start in range(0, len(nonces), CONCURRENT_PROOFS):
        chunk = nonces[start : start + CONCURRENT_PROOFS]
        transactions = await _prove_transactions(wallet, chunk)
        if None in transactions:
            nonce = chunk[transactions.index(None)]
            _logger.warning("the payment queue's restore check skips pruned transactions: nonce %d", nonce)
        await _check_ids(store, [item.id for item in transactions if item and has_marker(item, marker)])
        is_pruned += [item is None for item in transactions]
    return [*is_pruned, False].index(False)


async def _skip_pruned_nonces(
    wallet: Wallet, store: Store, start: int, end: int, report_progress: Callable[[], None]
) -> int:
    """Returns a nonce from `start` to `end`, below which that range is pruned.

    Nodes prune oldest first, so samples suffice. A frozen node delays each set of lookups by a timeout.
    """
    stride = end - start
    while stride > CONCURRENT_PROOFS:
        report_progress()
        stride = math.ceil(stride / CONCURRENT_PROOFS)
        samples = range(start + stride - 1, end, stride)[:CONCURRENT_PROOFS]
        start += stride * await _check_nonces(wallet, store, samples)
    return start


class StoreCheck:
    """The restore check of one lease."""

    def __init__(self, wallet: Wallet, store: Store, progress: Progress, has_outcomes: asyncio.Event) -> None:
        self._wallet, self._store, self._progress, self._has_outcomes = wallet, store, progress, has_outcomes
        self._has_barrier, self._lock = False, asyncio.Lock()

    async def start_check(self) -> None:
        """Resolves what earlier dispatchers have left, and checks the nonces from the checkpoint on.

        It gives the wallet the store's marker.
        """
        wallet, store = self._wallet, self._store
        chain_nonce = await read_wallet_nonce(wallet)
        wallet._marker = await store.open_checkpoint(chain_nonce)
        if bindings := await store.read_open_bindings():
            # Resolving sends them, and their worker may have ended before its check after a lapse.
            if any(decode_transaction(wallet.client, item).nonce >= chain_nonce for item in bindings):
                await self._advance_checkpoint(chain_nonce, self._report_progress)
            await store.record_resolutions(await resolve_bindings(wallet, bindings))
            chain_nonce = await read_wallet_nonce(wallet)
        if (binding := store.last_binding) and await store.find_missing_id([binding.transaction_id]):
            # It may be pending. A worker of 0.4.0 also deletes a transaction that cannot execute.
            resolution = await wallet.cancel_transaction(decode_transaction(wallet.client, binding))
            if resolution.receipt and resolution.receipt.id == binding.transaction_id:
                await _check_ids(store, [binding.transaction_id])
            store.last_binding, chain_nonce = None, await read_wallet_nonce(wallet)
        # A long backlog gets its barrier first, because a busy payer extends it during the proofs.
        if not await self._advance_checkpoint(chain_nonce, self._report_progress, deadline=0):
            await self.verify_store()

    def _report_progress(self) -> None:
        self._progress.finish_step()
        self._progress.start_step()

    async def _advance_checkpoint(
        self, chain_nonce: int, report_progress: Callable[[], None], deadline: float = math.inf
    ) -> bool:
        """Checks the nonces from the checkpoint up to `chain_nonce`, and raises the checkpoint.

        Returns `False` if some remain after a chunk that ends after `deadline`.
        """
        wallet, store = self._wallet, self._store
        start = await store.read_checkpoint()
        while start < chain_nonce:
            end = min(start + CONCURRENT_PROOFS, chain_nonce)
            if await _check_nonces(wallet, store, range(start, end)) == end - start:
                end = await _skip_pruned_nonces(wallet, store, end, chain_nonce, report_progress)
            await store.raise_checkpoint(end)
            report_progress()
            start = end
            if time.monotonic() >= deadline:
                break
        return start >= chain_nonce

    async def verify_store(self, first_group: Group | None = None) -> bool:
        """Ensures that the store has each executed transaction of other leases.

        It does no I/O unless the lease lacks its barrier or has lapsed. Returns whether it sent the barrier,
        and so `first_group`, if there is one.
        """
        async with self._lock:
            needs_barrier, has_lapsed = not self._has_barrier, self._progress.take_lapse()
            if needs_barrier or has_lapsed:
                self._progress.start_step()
                min_nonce = await self._send_barrier(first_group) if needs_barrier else 0
                chain_nonce = max(await read_wallet_nonce(self._wallet), min_nonce)
                await self._advance_checkpoint(chain_nonce, self._report_progress)
                self._progress.finish_step()
                self._has_barrier = True
        return needs_barrier

    async def _send_barrier(self, first_group: Group | None) -> int:
        """Sends one round at a time until a transaction executes, and returns the nonce after it.

        A node can replay the proof of an old nonce, but not that of a new transaction. Only the first round
        has `first_group`, and the others have `noop`s.
        """
        wallet, noop_count = self._wallet, 1
        while True:
            start_time = time.monotonic()
            self._progress.start_step()
            if not first_group:
                # The `noop`s must outnumber the nonces that others consume from this read to their arrival.
                await wallet._refresh_nonce()
            bindings = await sign_groups(
                wallet, [first_group] if first_group else [(noop(), [])] * noop_count
            )
            if not first_group:
                noop_count = increase_noop_count(noop_count)
            elif not is_trade_nonce(nonce := decode_transaction(wallet.client, bindings[0]).nonce):
                # The transaction can then execute only directly after the checked nonces.
                await self._advance_checkpoint(nonce, self._report_progress)
            await self._store.bind_payments(bindings)
            resolutions = await submit_bindings(wallet, bindings)
            end_nonce = await self.check_round(resolutions)
            await self._store.record_resolutions(resolutions, end_nonce if first_group else 0)
            self._has_outcomes.set()
            self._progress.finish_round(time.monotonic() - start_time)
            if any(isinstance(end, Execution) for _, end in resolutions):
                return end_nonce
            first_group = None

    async def check_round(self, resolutions: Resolutions) -> int:
        """Checks the transactions that superseded those of a round.

        One of them can come from a worker that still runs on another copy of the store. Returns the wallet
        nonce after the round's executed transactions, or 0.
        """
        end_nonce, superseded_nonces = 0, []
        for binding, end in resolutions:
            nonce = decode_transaction(self._wallet.client, binding).nonce
            if not isinstance(end, Execution):
                superseded_nonces += [nonce] if end.is_superseded else []
            elif not is_trade_nonce(nonce):
                end_nonce = max(end_nonce, nonce + 1)
        await _check_nonces(self._wallet, self._store, superseded_nonces)
        return end_nonce

    async def follow_other_payers(self) -> None:
        """Raises the checkpoint over other payers' nonces while no round does.

        It proves all of them until each forgotten transaction of an earlier lease has executed or expired,
        and then one chunk per interval. It skips the rest, because a busy payer outruns the proofs, and the
        next dispatcher would have to prove the backlog before it signs.
        """
        lifetime = self._wallet.client.endpoints.options.transaction_lifetime
        proof_deadline = time.monotonic() + lifetime + 2 * _CHECKPOINT_SECONDS
        while True:
            await asyncio.sleep(_CHECKPOINT_SECONDS)
            if self._progress.has_open_step():
                continue
            deadline = proof_deadline if self._has_barrier else 0
            try:
                nonce = await read_wallet_nonce(self._wallet)
                is_complete = await self._advance_checkpoint(nonce, lambda: None, deadline)
            except MesaError:
                # The next iteration or the next dispatcher covers more nonces.
                continue
            if not is_complete:
                await self.verify_store()
                await self._store.raise_checkpoint(nonce)
