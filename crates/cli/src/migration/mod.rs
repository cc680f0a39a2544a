//! Imports what releases up to 0.5.0 have paid without the ledger's payment ids (`docs/upgrading-payers.md`).
//!
//! Each source has the same steps: stop its workers, end its signed transactions, record its paid ids, and mark it. The
//! source keeps its content, and its marker names the chain, because a disaster recovery can lose the import and keep
//! the payments.

pub mod journals;
pub mod queue_store;

use anyhow::Context;
use mesa_api::Commitment;
use mesa_client::{PaymentKey, Resolution, SignedTransaction, Wallet};
use mesa_types::{Code, TermsHash};

use crate::output::print_diagnostic;

/// Proves how each of `transactions` ended, on this chain or an earlier one, and cancels those that can still apply.
async fn end_transactions(
    wallet: &Wallet,
    transactions: &[SignedTransaction],
) -> anyhow::Result<Vec<Resolution>> {
    let end_all = async {
        let earlier = wallet.get_client().resolve_earlier_transactions(transactions).await?;
        let current = transactions.iter().zip(&earlier).filter(|(_, resolution)| resolution.is_none());
        let current = Vec::from_iter(current.map(|(transaction, _)| transaction.clone()));
        let mut ended = wallet.cancel_transactions(&current, Commitment::Finalized).await?.into_iter();
        anyhow::Ok(earlier.into_iter().filter_map(|resolution| resolution.or_else(|| ended.next())).collect())
    };
    match transactions {
        [] => Ok(Vec::new()),
        _ => end_all.await.context(
            "cannot prove how its signed transactions ended; if their blocks are pruned, add an archive to --rpc",
        ),
    }
}

/// Whether the payment at `payment_index` of a batch, or else the transaction, has applied.
fn has_applied(resolution: &Resolution, payment_index: Option<usize>) -> anyhow::Result<bool> {
    Ok(match (resolution, payment_index) {
        (Resolution::Executed(proven), Some(index)) => proven.value.get_payment_code(index)? == Code::Applied,
        _ => resolution.is_applied(),
    })
}

/// Records `payments` as applied. An id that the log has with other terms, or as cancelled, stays as it is.
async fn import_paid(wallet: &Wallet, payments: Vec<(PaymentKey, TermsHash)>) -> anyhow::Result<()> {
    let keys = Vec::from_iter(payments.iter().map(|(key, _)| *key));
    for (key, outcome) in keys.iter().zip(wallet.import_payments(payments, Commitment::Finalized).await?) {
        if !outcome.is_applied() {
            print_diagnostic(format_args!(
                "warning: id {} was paid, but the log has it with other terms or as cancelled",
                key.id
            ));
        }
    }
    Ok(())
}
