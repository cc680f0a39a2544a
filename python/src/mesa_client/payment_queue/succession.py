"""Moves a store from a chain that a disaster recovery has ended.

Up to the last confirmed block, that chain is the one that the workers saw. The blocks above it can conflict
with finalized ones, so they can lack a recorded execution, and can execute a transaction that was excluded.
"""

from ..client import Client
from ..connection import Connection
from ..errors import RpcError
from ..models import Fee, GenesisInfo, Response
from ..proofs import verify_last_confirmed
from ..validator_sets import require_proof
from ..wallet import Wallet
from .errors import StoreChainError
from .round import prove_execution, resolve_bindings
from .store import Binding, Execution, Store

_MAX_UNCONFIRMED_BLOCKS = 4096
"""An archive searches this many blocks for the last confirmation."""


async def _connect_ancestor(client: Client, stored: str) -> Client:
    ancestor: Client | None = client
    while ancestor and ancestor.genesis.chain_id != stored:
        ancestor = await ancestor.connect_predecessor()
    if not ancestor:
        raise StoreChainError(stored, client.genesis.chain_id)
    return ancestor


async def _prove_confirmed_height(archive: Client, connection: Connection, last_height: int) -> int:
    end, height = (await connection.call_method("getGenesis", {}, Response[GenesisInfo])).value.end, 0
    if end and (proof := end.last_confirmed):
        height = await archive.verifier.verify_proof(
            connection, lambda committee: verify_last_confirmed(committee, proof)
        )
    require_proof(last_height <= height + _MAX_UNCONFIRMED_BLOCKS, "the archive shows no recent confirmation")
    return height


async def _check_pruning(archive: Client, error: RpcError, confirmed_height: int) -> None:
    """Raises unless `error` means that the archive lacks old blocks, and it has the unconfirmed ones."""
    if error.name != "history_unavailable" or not error.is_permanent:
        raise error
    await archive.get_block(confirmed_height + 1)


async def _is_executed(archive: Client, binding: Binding, confirmed_height: int) -> bool:
    """Looks up a transaction whose encoding is not stored. Without its nonce, an absence has no proof."""
    try:
        return (await archive.get_transaction(binding.transaction_id)).value is not None
    except RpcError as error:
        await _check_pruning(archive, error, confirmed_height)
    return False


async def _list_unconfirmed_ids(
    archive: Client, wallet: int, final_nonce: int, confirmed_height: int
) -> list[str]:
    """Returns the wallet's transactions above `confirmed_height` that had any effect besides their fee."""
    ids = []
    for nonce in reversed(range(final_nonce)):
        try:
            proven = await archive.get_verified_nonce_receipt(wallet, nonce)
        except RpcError as error:
            await _check_pruning(archive, error, confirmed_height)
            break
        if proven.context.height <= confirmed_height:
            break
        if not all(isinstance(event, Fee) for event in proven.value.events):
            ids.append(proven.value.id)
    return ids


async def move_store(wallet: Wallet, store: Store, stored: str) -> None:
    """Moves `store` from the chain `stored` to that of `wallet`, which must continue it."""
    archive = await _connect_ancestor(wallet.client, stored)
    tip = archive.verifier.committee.tip
    assert tip is not None
    confirmed_height = await archive._retry_verified_read(
        {}, lambda connection, _: _prove_confirmed_height(archive, connection, tip.height)
    )
    bindings = await store.read_unsettled_bindings(stored, confirmed_height)
    resolutions = await resolve_bindings(wallet, [binding for binding in bindings if binding.encoding])
    kept = [(binding, end) for binding, end in resolutions if isinstance(end, Execution)]
    if confirmed_height < tip.height:
        kept += [
            (binding, await prove_execution(archive, binding))
            for binding in bindings
            if not binding.encoding and await _is_executed(archive, binding, confirmed_height)
        ]
    # The successor assigns the nonces of the lost blocks again.
    final_nonce = (await archive._read_signing_wallet(wallet.id)).nonce if tip.height else 0
    if confirmed_height < tip.height and await store.is_from_release_0_4_0():
        # That release deleted a superseded transaction, so an unknown one may have made any payment.
        executed_ids = await _list_unconfirmed_ids(archive, wallet.id, final_nonce, confirmed_height)
        if missing_id := await store.find_missing_id(executed_ids):
            await store.open_checkpoint(final_nonce)
            await store.stop_queue(missing_id)
    await store.change_chain(stored, confirmed_height, final_nonce, kept)
