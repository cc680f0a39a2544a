"""Groups payments into instructions, and drives stored transactions to a proven and finalized end."""

import itertools
import struct
from typing import Unpack

from ..client import Client, ReadOptions
from ..concurrency import map_concurrently
from ..errors import RpcError
from ..instructions import Instruction, Payment, count_payments, split_payments
from ..item_limit import MAX_BATCH_TRANSACTIONS
from ..models import Executed, Receipt, Refused
from ..transactions import SignedTransaction
from ..wallet import Wallet
from .errors import StoreError
from .store import Binding, Exclusion, Execution, Resolutions
from .terms import PaymentRow

_TRANSFER = struct.Struct("<xIIQx")
"""The tag, the two accounts, the amount and the length of the reference."""

Group = tuple[Instruction, list[str]]
"""An instruction with the ids of its payments."""


def group_payments(rows: list[PaymentRow], cosigner_count: int, *, uses_batches: bool) -> list[Group]:
    groups, transfers = list[Group](), dict[int, dict[str, Payment]]()
    for row in rows:
        if uses_batches and (encoding := bytes.fromhex(row.instruction))[0] == 1:
            from_account, to_account, amount = _TRANSFER.unpack_from(encoding)
            payment = Payment(to_account, amount, encoding[_TRANSFER.size :])
            transfers.setdefault(from_account, {})[row.payment_id] = payment
        else:
            groups.append((row.decode_instruction(), [row.payment_id]))
    for from_account, payments in transfers.items():
        payment_ids = iter(payments)
        # The bytes of one more cosigner leave room for the store's marker.
        for batch in split_payments(from_account, payments.values(), cosigner_count + 1):
            groups.append((batch, list(itertools.islice(payment_ids, count_payments(batch)))))
    return groups


def increase_noop_count(noop_count: int) -> int:
    """Returns the number of `noop`s after a wholly superseded round with `noop_count`."""
    return min(4 * noop_count, MAX_BATCH_TRANSACTIONS)


async def sign_groups(wallet: Wallet, groups: list[Group]) -> list[Binding]:
    transactions = await wallet.sign_instructions(instruction for instruction, _ in groups)
    return [
        Binding(transaction.id, payment_ids, transaction.encoding)
        for transaction, (_, payment_ids) in zip(transactions, groups, strict=True)
    ]


def decode_transaction(client: Client, binding: Binding) -> SignedTransaction:
    return SignedTransaction.decode(client.genesis.chain_id, binding.encoding)


async def _connect_signed_chain(client: Client, binding: Binding) -> Client:
    """Returns a client of the chain for which `binding` was signed."""
    while decode_transaction(client, binding).id != binding.transaction_id:
        if not (predecessor := await client.connect_predecessor()):
            raise StoreError(f"the encoding of transaction {binding.transaction_id} has another id")
        client = predecessor
    return client


async def prove_execution(client: Client, binding: Binding, **options: Unpack[ReadOptions]) -> Execution:
    """Reads the finalized receipt. `client` must have the chain for which `binding` was signed."""
    proven = await client.get_verified_receipt(binding.transaction_id, **options)
    codes = proven.value.list_payment_codes(len(binding.payment_ids))
    return Execution(proven.context.slot, proven.context.height, codes)


async def _prove_end(
    client: Client, binding: Binding, nonce_receipt: Receipt | None
) -> Execution | Exclusion:
    client = await _connect_signed_chain(client, binding)
    if nonce_receipt and nonce_receipt.id == binding.transaction_id:
        return await prove_execution(client, binding)
    if tip := client.verifier.committee.tip:
        return Exclusion(tip.height)
    if nonce_receipt:
        return Exclusion((await client.get_verified_receipt(nonce_receipt.id)).context.height, True)
    expiry_slot = decode_transaction(client, binding).expiry_slot
    return Exclusion((await client.get_verified_wallet_count(min_context_slot=expiry_slot)).context.height)


async def resolve_bindings(wallet: Wallet, bindings: list[Binding]) -> Resolutions:
    """Resolves transactions that may have been sent, also to a chain that has ended."""
    resolutions = await wallet.resolve_transactions(
        [decode_transaction(wallet.client, item) for item in bindings]
    )
    pairs = list(zip(bindings, resolutions, strict=True))
    ends = await map_concurrently(lambda pair: _prove_end(wallet.client, pair[0], pair[1].receipt), pairs)
    # Another payer may have consumed more nonces during the proofs.
    await wallet._refresh_nonce()
    return list(zip(bindings, ends, strict=True))


async def submit_bindings(wallet: Wallet, bindings: list[Binding]) -> Resolutions:
    """Like `resolve_bindings` for new transactions, with fewer round trips if all execute.

    A refusal raises, so that the callers learn its cause. The transactions then stay bound.
    """
    slots = []
    for outcome in await wallet.submit_transactions(
        [decode_transaction(wallet.client, item) for item in bindings]
    ):
        if isinstance(outcome, Refused):
            raise RpcError(outcome.error)
        if isinstance(outcome, Executed):
            slots.append(outcome.slot)
    if len(slots) < len(bindings):
        return await resolve_bindings(wallet, bindings)
    pairs = zip(bindings, slots, strict=True)
    return [
        (binding, await prove_execution(wallet.client, binding, min_context_slot=slot))
        for binding, slot in pairs
    ]
