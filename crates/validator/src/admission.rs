//! Decides whether a transaction could apply to the confirmed state, before the mempool takes it.

use bytes::Bytes;
use mesa_crypto::{SignatureCheck, verify_signatures};
use mesa_mempool::PendingTransaction;
use mesa_rpc::Refusal;
use mesa_storage::{ChainStore, ReadLevel, StateView};
use mesa_types::{AssetId, ChainId, SigningDomain, Slot, Transaction};

/// Returns one verdict per entry. The outbox checks nonces that are not yet consumed.
pub(crate) fn validate_transactions<'a>(
    chain_id: &ChainId,
    store: &ChainStore,
    entries: impl Iterator<Item = &'a [u8]>,
) -> Vec<Result<PendingTransaction, Refusal>> {
    let mut checks = Vec::new();
    let decoded: Vec<_> = entries
        .map(|entry| {
            let transaction = Transaction::decode(entry)
                .map_err(|error| Refusal::Malformed { reason: error.to_string() })?;
            let id = transaction.compute_id(chain_id);
            let first_check = checks.len();
            checks.extend(transaction.authorizations.iter().map(|authorization| SignatureCheck {
                public_key: authorization.public_key,
                signature: authorization.signature,
                domain: SigningDomain::Transaction,
                digest: id.0,
            }));
            Ok((entry, transaction, id, first_check..checks.len()))
        })
        .collect();
    let verdicts = verify_signatures(&checks);
    let state = store.read_state(ReadLevel::Confirmed);
    decoded
        .into_iter()
        .map(|decoded| {
            let (entry, transaction, id, check_range) = decoded?;
            if verdicts[check_range].contains(&false) {
                return Err(Refusal::InvalidSignature);
            }
            check_against_state(&transaction, &state)?;
            // A copy, because a slice would keep the whole request in memory.
            Ok(PendingTransaction {
                id,
                envelope: transaction.body.envelope,
                bytes: Bytes::copy_from_slice(entry),
            })
        })
        .collect()
}

/// A consumed nonce is reported first, so a retry finds its receipt even after its expiry or a key rotation.
fn check_against_state(transaction: &Transaction<'_>, state: &StateView<'_>) -> Result<(), Refusal> {
    let envelope = transaction.body.envelope;
    let (min_fee, current_slot) = (state.get_global().min_fee, Slot(state.get_position().slot.0 + 1));
    for (signer_index, (wallet, authorization)) in
        transaction.body.iter_signers().zip(transaction.authorizations).enumerate()
    {
        let record = state.get_wallet(wallet).ok_or(Refusal::UnknownSigner { wallet })?;
        let is_sender = signer_index == 0;
        if is_sender && envelope.nonce < record.nonce {
            return Err(Refusal::NonceConsumed { nonce: envelope.nonce, next_nonce: record.nonce });
        }
        let actual = authorization.public_key;
        let is_authorized = match is_sender {
            true => transaction.body.accepts_sender_key(&actual, &record, min_fee),
            false => actual == record.key,
        };
        if !is_authorized {
            return Err(Refusal::UnauthorizedKey { wallet, expected: record.key, actual });
        }
    }
    if envelope.expiry_slot < current_slot {
        return Err(Refusal::Expired { expiry_slot: envelope.expiry_slot, current_slot });
    }
    if envelope.fee < min_fee {
        return Err(Refusal::FeeTooLow { fee: envelope.fee, min_fee });
    }
    let fee_account = state.get_account(envelope.fee_account);
    match fee_account.filter(|account| account.wallet == envelope.wallet && account.asset == AssetId::FEE) {
        Some(account) if account.get_available() >= envelope.fee => Ok(()),
        account => {
            let available = account.map_or(0, |account| account.get_available());
            Err(Refusal::FeeUnaffordable { fee: envelope.fee, available })
        }
    }
}
