"""Stops the queue if its store has lost an executed transaction, as after a restore from a backup.

All transactions of a store have its salt. The checkpoint is the wallet's nonce up to which the store is known
to have each executed one. A new dispatcher proves the later nonces before it signs.
"""

import asyncio
import contextlib
from collections.abc import Iterable

from ..errors import MesaError, RpcError
from ..models import is_trade_nonce
from ..transactions import read_salt
from ..wallet import Wallet
from .errors import StoreError, StoreIncompleteError
from .progress import Progress
from .round import decode_transaction
from .store import Execution, Resolutions, Store

_CONCURRENT_PROOFS = 64
_CHECKPOINT_SECONDS = 5


async def read_wallet_nonce(wallet: Wallet) -> int:
    """Proves the next wallet nonce, which `wallet` does not adopt."""
    proven = await wallet.client.get_verified_nonce(wallet.id, wallet._fee_account, commitment="confirmed")
    return proven.value


async def _check_ids(store: Store, executed_ids: list[str]) -> None:
    if missing_id := await store.find_missing_id(executed_ids):
        await store.stop_queue(missing_id)
        store.last_binding = None
        raise StoreIncompleteError(missing_id)


async def _check_nonces(wallet: Wallet, store: Store, nonces: Iterable[int]) -> None:
    """Stops the queue if one of `nonces` was consumed by a transaction of the store that the store lacks."""
    nonces = list(nonces)
    for start in range(0, len(nonces), _CONCURRENT_PROOFS):
        try:
            proofs = await asyncio.gather(
                *(
                    wallet.client._prove_nonce_on_any_chain(wallet.id, nonce)
                    for nonce in nonces[start : start + _CONCURRENT_PROOFS]
                )
            )
        except RpcError as error:
            if error.name != "history_unavailable":
                raise
            raise StoreError(
                f"it cannot be checked against the wallet's transactions from nonce {nonces[start]} "
                f"({error}); list an archive or, if the store has lost no commit, call resume_store"
            ) from error
        await _check_ids(store, [item.id for item, _ in proofs if read_salt(item) == wallet._salt])


async def check_store(wallet: Wallet, store: Store, progress: Progress) -> None:
    """Checks the nonces from the checkpoint on, and gives `wallet` the store's salt."""
    chain_nonce = await read_wallet_nonce(wallet)
    wallet._salt, checked_nonce = await store.open_checkpoint(chain_nonce)
    if (binding := store.last_binding) and await store.find_missing_id([binding.transaction_id]):
        # It may be pending. A worker of 0.4.0 also deletes a transaction that cannot execute.
        resolution = await wallet.cancel_transaction(decode_transaction(wallet.client, binding))
        if resolution.receipt and resolution.receipt.id == binding.transaction_id:
            await _check_ids(store, [binding.transaction_id])
        store.last_binding, chain_nonce = None, await read_wallet_nonce(wallet)
    for start in range(checked_nonce, chain_nonce, _CONCURRENT_PROOFS):
        end = min(start + _CONCURRENT_PROOFS, chain_nonce)
        await _check_nonces(wallet, store, range(start, end))
        await store.raise_checkpoint(end)
        progress.finish_step()
        progress.start_step()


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
    """Only this worker signs for the store during its lease, so other payers' nonces need no proof."""
    while True:
        await asyncio.sleep(_CHECKPOINT_SECONDS)
        # After a failure, the next dispatcher proves more nonces.
        with contextlib.suppress(MesaError):
            await store.raise_checkpoint(await read_wallet_nonce(wallet))
