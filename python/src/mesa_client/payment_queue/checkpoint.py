"""Stops the queue if its store has lost an executed transaction, as after a restore from a backup.

All transactions of a store have its marker. The checkpoint is the wallet's nonce up to which the store is
known to have each executed one. A new dispatcher proves the later nonces before it signs.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Iterable

from ..errors import MesaError, RpcError
from ..models import is_trade_nonce
from ..transactions import SignedTransaction, has_marker
from ..wallet import Wallet
from .errors import StoreIncompleteError
from .progress import Progress
from .round import decode_transaction
from .store import Execution, Resolutions, Store

_CONCURRENT_PROOFS = 64
_CHECKPOINT_SECONDS = 5

_logger = logging.getLogger(__package__)


async def read_wallet_nonce(wallet: Wallet) -> int:
    """Proves the next wallet nonce, which `wallet` does not adopt."""
    proven = await wallet.client.get_verified_nonce(wallet.id, wallet._fee_account, commitment="confirmed")
    return proven.value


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


async def _check_nonces(wallet: Wallet, store: Store, nonces: Iterable[int]) -> int:
    """Stops the queue if one of `nonces` was consumed by a transaction of the store that the store lacks.

    It skips pruned transactions, which are no evidence of a restore. Returns the number of pruned ones at
    the start of `nonces`.
    """
    nonces, marker = list(nonces), wallet._marker
    assert marker is not None
    is_pruned: list[bool] = []
    for start in range(0, len(nonces), _CONCURRENT_PROOFS):
        chunk = nonces[start : start + _CONCURRENT_PROOFS]
        transactions = await asyncio.gather(*(_prove_transaction(wallet, nonce) for nonce in chunk))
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
    while stride > _CONCURRENT_PROOFS:
        report_progress()
        stride = math.ceil(stride / _CONCURRENT_PROOFS)
        samples = range(start + stride - 1, end, stride)[:_CONCURRENT_PROOFS]
        start += stride * await _check_nonces(wallet, store, samples)
    return start


async def _advance_checkpoint(
    wallet: Wallet,
    store: Store,
    chain_nonce: int,
    report_progress: Callable[[], None],
    deadline: float = math.inf,
) -> None:
    """Checks the nonces from the checkpoint up to `chain_nonce`, and raises the checkpoint.

    It returns early once a chunk ends after `deadline`.
    """
    _, start = await store.open_checkpoint(chain_nonce)
    while start < chain_nonce:
        end = min(start + _CONCURRENT_PROOFS, chain_nonce)
        if await _check_nonces(wallet, store, range(start, end)) == end - start:
            end = await _skip_pruned_nonces(wallet, store, end, chain_nonce, report_progress)
        await store.raise_checkpoint(end)
        report_progress()
        if time.monotonic() >= deadline:
            break
        start = end


async def check_store(wallet: Wallet, store: Store, signing_nonce: int, progress: Progress) -> None:
    """Checks the nonces from the checkpoint on, and gives `wallet` the store's marker.

    `signing_nonce` is the proven wallet nonce with which `wallet` started.
    """
    chain_nonce = await read_wallet_nonce(wallet)
    wallet._marker, _ = await store.open_checkpoint(chain_nonce)
    if (binding := store.last_binding) and await store.find_missing_id([binding.transaction_id]):
        # It may be pending. A worker of 0.4.0 also deletes a transaction that cannot execute.
        resolution = await wallet.cancel_transaction(decode_transaction(wallet.client, binding))
        if resolution.receipt and resolution.receipt.id == binding.transaction_id:
            await _check_ids(store, [binding.transaction_id])
        store.last_binding, chain_nonce = None, await read_wallet_nonce(wallet)

    def report_progress() -> None:
        progress.finish_step()
        progress.start_step()

    # A node can replay an old proof, and the first execution raises the checkpoint above `signing_nonce`.
    await _advance_checkpoint(wallet, store, max(chain_nonce, signing_nonce), report_progress)


async def check_round(wallet: Wallet, store: Store, resolutions: Resolutions) -> int:
    """Checks the transactions that superseded those of a round, and returns the round's checkpoint.

    One of them can come from a worker that still runs on another copy of the store.
    """
    checked_nonce, superseded_nonces = 0, []
    for binding, end in resolutions:
        nonce = decode_transaction(wallet.client, binding).nonce
        if not isinstance(end, Execution):
            superseded_nonces += [nonce] if end.is_superseded else []
        elif not is_trade_nonce(nonce):
            checked_nonce = max(checked_nonce, nonce + 1)
    await _check_nonces(wallet, store, superseded_nonces)
    return checked_nonce


async def follow_other_payers(wallet: Wallet, store: Store) -> None:
    """Raises the checkpoint over other payers' nonces.

    Only this worker signs for the store during its lease, so they need a proof only until each forgotten
    transaction of an earlier lease has executed or expired.
    """
    expiry_time, needs_proofs = time.monotonic() + wallet.client.endpoints.options.transaction_lifetime, True
    # A busy payer outruns the proofs, and the next dispatcher would have to prove the backlog first.
    deadline = expiry_time + 2 * _CHECKPOINT_SECONDS
    while True:
        await asyncio.sleep(_CHECKPOINT_SECONDS)
        has_expired = time.monotonic() >= expiry_time
        # After a failure, the next iteration or the next dispatcher covers more nonces.
        with contextlib.suppress(MesaError):
            nonce = await read_wallet_nonce(wallet)
            if needs_proofs:
                await _advance_checkpoint(wallet, store, nonce, lambda: None, deadline)
                needs_proofs = not has_expired and time.monotonic() < deadline
            else:
                await store.raise_checkpoint(nonce)
