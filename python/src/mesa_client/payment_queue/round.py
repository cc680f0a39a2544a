"""Groups payments into instructions, and drives stored transactions to a proven and finalized end."""

import itertools
import struct

from ..client import Client
from ..errors import RpcError
from ..instructions import Instruction, Payment, count_payments, split_payments
from ..models import Executed, Refused
from ..transactions import SignedTransaction
from ..wallet import Wallet
from .errors import StoreError
from .store import Binding, Execution, Resolutions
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
        for batch in split_payments(from_account, payments.values(), cosigner_count):
            groups.append((batch, list(itertools.islice(payment_ids, count_payments(batch)))))
    return groups


def _decode_transaction(client: Client, binding: Binding) -> SignedTransaction:
    return SignedTransaction.decode(client.genesis.chain_id, binding.encoding)


async def _prove_execution(client: Client, binding: Binding, min_slot: int | None = None) -> Execution:
    """Reads the finalized receipt from the chain for which `binding` was signed."""
    transaction_id = binding.transaction_id
    while _decode_transaction(client, binding).id != transaction_id:
        if not (predecessor := await client.connect_predecessor()):
            raise StoreError(f"the encoding of transaction {transaction_id} has another id")
        client = predecessor
    if min_slot is None:
        proven = await client.get_verified_receipt(transaction_id)
    else:
        proven = await client.get_verified_receipt(transaction_id, min_context_slot=min_slot)
    codes = proven.value.list_payment_codes(len(binding.payment_ids))
    return Execution(proven.context.slot, proven.context.height, codes)


async def resolve_bindings(wallet: Wallet, bindings: list[Binding]) -> Resolutions:
    """Resolves transactions that may have been sent, also to a chain that has ended."""
    results: Resolutions = []
    resolutions = await wallet.resolve_transactions(
        [_decode_transaction(wallet.client, item) for item in bindings]
    )
    for binding, resolution in zip(bindings, resolutions, strict=True):
        is_executed = resolution.receipt is not None and resolution.receipt.id == resolution.transaction_id
        results.append((binding, await _prove_execution(wallet.client, binding) if is_executed else None))
    # Another payer may have consumed more nonces during the proofs.
    await wallet._refresh_nonce()
    return results


async def submit_bindings(wallet: Wallet, bindings: list[Binding]) -> Resolutions:
    """Like `resolve_bindings` for new transactions, with fewer round trips if all execute.

    A refusal raises, so that the callers learn its cause. The transactions then stay bound.
    """
    slots = []
    for outcome in await wallet.submit_transactions(
        [_decode_transaction(wallet.client, item) for item in bindings]
    ):
        if isinstance(outcome, Refused):
            raise RpcError(outcome.error)
        if isinstance(outcome, Executed):
            slots.append(outcome.slot)
    if len(slots) < len(bindings):
        return await resolve_bindings(wallet, bindings)
    pairs = zip(bindings, slots, strict=True)
    return [(binding, await _prove_execution(wallet.client, binding, slot)) for binding, slot in pairs]
