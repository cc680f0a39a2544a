"""Proves how the transactions ended that were signed for a chain which a disaster recovery has ended."""

from collections.abc import Collection, Sequence

from .client import Client
from .instructions import revoke_trade_key
from .models import FIRST_TRADE_NONCE, AccountProof, Receipt, StateProof, is_trade_nonce
from .proofs import verify_owner_proof, verify_trade_key_proof, verify_trade_sequence_proof
from .transactions import SignedTransaction, decode_body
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
        next_nonces = {sender: await _prove_final_nonce(client, *sender, own.values()) for sender in senders}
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


def _is_revocation(transaction: SignedTransaction, trade_key: str) -> bool:
    return decode_body(transaction.get_body()).instruction.encoding == revoke_trade_key(trade_key).encoding


async def _prove_final_nonce(
    client: Client, wallet: int, is_trade: bool, transactions: Collection[SignedTransaction]
) -> int:
    """Returns a nonce or trade nonce of `wallet` from which on the ended chain has consumed none.

    That a trade sequence is absent has no proof. The archive's report counts if the user trusts it, or if
    each of that sequence's `transactions` revokes the proven trade key, and so is proven to have no effect.
    """

    def verify_nonce(proof: AccountProof | StateProof) -> int:
        if not is_trade:
            return verify_owner_proof(wallet, proof)
        if proof.trade_sequence is None:
            trade_key = verify_trade_key_proof(wallet, proof)
            own = (item for item in transactions if item.wallet == wallet and is_trade_nonce(item.nonce))
            if client.endpoints.options.trusts_node or all(_is_revocation(item, trade_key) for item in own):
                return FIRST_TRADE_NONCE
        return verify_trade_sequence_proof(wallet, proof)

    tip = client.verifier.committee.tip
    assert tip is not None
    if tip.height == 0:
        return 0
    proven = await client.get_verified_wallet_count()
    if has_wallet := wallet < proven.value:
        account = (await client.get_wallet(wallet)).value.get_account(_FEE_ASSET)
        proven = await client._read_state(account.id, {}, verify_nonce)
    require_proof(proven.context.height == tip.height, "the state precedes the chain's last block")
    return proven.value if has_wallet else 0
