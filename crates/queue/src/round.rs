//! Groups payments into instructions, and drives stored transactions to a proven and finalized end.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt};
use mesa_client::api::limits::MAX_BATCH_TRANSACTIONS;
use mesa_client::api::{Commitment, ReadOptions, Response};
use mesa_client::{ClientError, Outcome, Resolution, SignedTransaction, Wallet};
use mesa_types::batch::{Payment, split_payments};
use mesa_types::{AccountId, Instruction};

use crate::QueueError;
use crate::store::{Binding, Ending, Execution};

const CONCURRENT_PROOFS: usize = 16;

/// An instruction with the ids of its payments.
pub(crate) type Group = (Instruction, Vec<String>);
pub(crate) type Resolutions = Vec<(Binding, Ending)>;

/// Returns the instructions that make `payments`, each with the ids of its payments.
pub(crate) fn group_payments(
    payments: Vec<(String, Instruction)>,
    uses_batches: bool,
    cosigner_count: usize,
) -> Vec<Group> {
    let (mut groups, mut transfers) = (Vec::new(), BTreeMap::<AccountId, (Vec<_>, Vec<_>)>::new());
    for (payment_id, instruction) in payments {
        match instruction {
            Instruction::Transfer { leg, reference } if uses_batches => {
                let payment = Payment { to: leg.to, amount: leg.amount, reference };
                transfers.entry(leg.from).or_default().extend([(payment_id, payment)]);
            }
            instruction => groups.push((instruction, vec![payment_id])),
        }
    }
    for (from, (payment_ids, payments)) in transfers {
        let mut payment_ids = payment_ids.into_iter();
        // The bytes of one more cosigner leave room for the store's marker.
        for batch in split_payments(from, &payments, cosigner_count + 1) {
            let batch_ids = payment_ids.by_ref().take(batch.get_payments().len()).collect();
            groups.push((batch, batch_ids));
        }
    }
    groups
}

/// Returns the number of `noop`s after a round with `noop_count` that another payer has wholly superseded.
pub(crate) fn increase_noop_count(noop_count: usize) -> usize {
    (4 * noop_count).min(MAX_BATCH_TRANSACTIONS)
}

pub(crate) async fn sign_groups(wallet: &Wallet, groups: Vec<Group>) -> Result<Vec<Binding>, QueueError> {
    let (instructions, id_lists): (Vec<_>, Vec<_>) = groups.into_iter().unzip();
    let transactions = wallet.sign_instructions(instructions).await?;
    let bindings = transactions.into_iter().zip(id_lists).map(|(transaction, payment_ids)| Binding {
        transaction_id: transaction.id,
        payment_ids,
        encoding: transaction.bytes.into(),
    });
    Ok(bindings.collect())
}

pub(crate) fn decode_transaction(
    wallet: &Wallet,
    binding: &Binding,
) -> Result<SignedTransaction, ClientError> {
    SignedTransaction::decode(&wallet.get_client().get_genesis().chain_id, binding.encoding.clone().into())
}

pub(crate) fn decode_transactions(
    wallet: &Wallet,
    bindings: &[Binding],
) -> Result<Vec<SignedTransaction>, ClientError> {
    bindings.iter().map(|binding| decode_transaction(wallet, binding)).collect()
}

pub(crate) fn pair_resolutions(
    bindings: Vec<Binding>,
    resolutions: Vec<Resolution>,
) -> Result<Resolutions, QueueError> {
    let pair_resolution = |(binding, resolution): (Binding, _)| {
        let ending = match resolution {
            Resolution::Executed(Response { context, value: receipt }) => {
                let codes = receipt.list_payment_codes(binding.payment_ids.len());
                let codes = codes.map_err(|error| ClientError::InvalidResponse(error.to_string()))?;
                Ending::Executed(Execution { slot: context.slot, height: context.height, codes })
            }
            Resolution::Superseded(_) | Resolution::Expired(_) => Ending::Excluded {
                height: resolution.get_context().height,
                is_superseded: matches!(resolution, Resolution::Superseded(_)),
            },
        };
        Ok((binding, ending))
    };
    bindings.into_iter().zip(resolutions).map(pair_resolution).collect()
}

/// Resolves transactions that may have been sent, also to a chain that has ended.
pub(crate) async fn resolve_bindings(
    wallet: &Wallet,
    bindings: Vec<Binding>,
) -> Result<Resolutions, QueueError> {
    let transactions = decode_transactions(wallet, &bindings)?;
    pair_resolutions(bindings, wallet.resolve_transactions(&transactions, Commitment::Finalized).await?)
}

/// Like [`resolve_bindings`] for new transactions, with fewer round trips if all execute. A refusal is an error, so that
/// the callers learn its cause. The transactions then stay bound.
pub(crate) async fn submit_bindings(
    wallet: &Wallet,
    bindings: Vec<Binding>,
) -> Result<Resolutions, QueueError> {
    let transactions = decode_transactions(wallet, &bindings)?;
    let mut executed = Vec::new();
    for outcome in wallet.submit_transactions(&transactions, Commitment::Finalized).await? {
        match outcome {
            Outcome::Executed(record) => executed.push((record.receipt.id, record.slot)),
            Outcome::Refused(error) => return Err(ClientError::Rpc(error).into()),
            Outcome::Superseded | Outcome::Expired => {}
        }
    }
    if executed.len() < bindings.len() {
        let resolutions = resolve_bindings(wallet, bindings).await?;
        // Another payer may have consumed more nonces during the proofs.
        wallet.refresh_nonce(ReadOptions::CONFIRMED).await?;
        return Ok(resolutions);
    }
    let proofs = futures_util::stream::iter(executed).map(|(id, slot)| {
        wallet.get_client().get_verified_receipt(id, ReadOptions::FINALIZED.with_min_slot(slot))
    });
    let resolutions = proofs.buffered(CONCURRENT_PROOFS).map_ok(Resolution::Executed).try_collect().await?;
    pair_resolutions(bindings, resolutions)
}

#[cfg(test)]
mod tests {
    use mesa_client::api::{BalanceEvent, Context, EventInfo, Receipt};
    use mesa_types::{Code, Slot, TransactionId};

    use super::*;

    #[test]
    #[should_panic(expected = "3000 nonces per round trip supersede every round")]
    fn known_issue_payer_of_3000_nonces_per_round_trip_starves_the_queue() {
        let noop_counts = std::iter::successors(Some(1), |count| Some(increase_noop_count(*count)));
        let has_free_nonce = noop_counts.take(100).any(|noop_count| noop_count > 3000);
        assert!(has_free_nonce, "3000 nonces per round trip supersede every round");
    }

    #[test]
    fn no_outcome_comes_from_a_receipt_with_hidden_payments() {
        let (id, payment_ids) = (TransactionId([1; 32]), vec!["shown".into(), "hidden".into()]);
        let change = BalanceEvent { account: AccountId(1), amount: 2, balance: 0, is_hidden: true };
        let events = vec![EventInfo::Fee(change), EventInfo::Debit(change), EventInfo::Credit(change)];
        let value = Receipt { id, code: Code::Applied, index: Code::InsufficientFunds as u16, events };
        let context = Context { slot: Slot(1), height: 1, commitment: Commitment::Finalized };
        let binding = Binding { transaction_id: id, payment_ids, encoding: Vec::new() };
        let result = pair_resolutions(vec![binding], vec![Resolution::Executed(Response { context, value })]);
        assert!(matches!(result, Err(QueueError::Client(ClientError::InvalidResponse(_)))));
    }
}
