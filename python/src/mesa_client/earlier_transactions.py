"""Proves how the transactions ended that were signed for a chain which a disaster recovery has ended."""

from collections.abc import Sequence

from .client import Client
from .models import Receipt, is_trade_nonce
from .transactions import SignedTransaction
from .validator_sets import require_proof

_FEE_ASSET = 0


async def resolve_earlier_transactions(
    client: Client, transactions: Sequence[SignedTransaction]
) -> dict[int, tuple[str, Receipt | None]]:
    """Returns, by index, the id of each transaction of an earlier chain, and the receipt of its nonce.

    The signatures tell the chain, so the chain id with which a transaction was decoded does not matter.
    """
    results: dict[int, tuple[str, Receipt | None]] = {}
    if not client.genesis.genesis.get_predecessor_tip():
        return results
    remaining = dict(enumerate(transactions))
    _take_own_transactions(client, remaining)
    while remaining and (predecessor := await client.connect_predecessor()):
        client = predecessor
        own = _take_own_transactions(client, remaining)
        senders = {(item.wallet, is_trade_nonce(item.nonce)) for item in own.values()}
        next_nonces = {sender: await _prove_final_nonce(client, *sender) for sender in senders}
        for index, transaction in own.items():
            receipt = None
            if transaction.nonce < next_nonces[transaction.wallet, is_trade_nonce(transaction.nonce)]:
                receipt = (
                    await client.get_verified_nonce_receipt(transaction.wallet, transaction.nonce)
                ).value
            results[index] = transaction.id, receipt
    return results


def _take_own_transactions(
    client: Client, transactions: dict[int, SignedTransaction]
) -> dict[int, SignedTransaction]:
    """Removes the `transactions` that are signed for the chain of `client`, and returns them with its ids."""
    own = {}
    for index, transaction in list(transactions.items()):
        decoded = SignedTransaction.decode(client.genesis.chain_id, transaction.encoding)
        if not decoded.has_invalid_signature():
            own[index] = decoded
            del transactions[index]
    return own


async def _prove_final_nonce(client: Client, wallet: int, is_trade: bool) -> int:
    """Returns a nonce or trade nonce of `wallet` from which on the ended chain has consumed none."""
    tip = client.verifier.committee.tip
    assert tip is not None
    if tip.height == 0:
        return 0
    proven = await client.get_verified_wallet_count()
    if has_wallet := wallet < proven.value:
        account = (await client.get_wallet(wallet)).value.get_account(_FEE_ASSET)
        proven = await client.get_verified_nonce(wallet, account.id, is_trade)
    require_proof(proven.context.height == tip.height, "the state precedes the chain's last block")
    return proven.value if has_wallet else 0
