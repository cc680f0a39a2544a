//! Detects the customers whose last postings an export with `--guardian` may lack.
//!
//! A node applies that filter to its current state, so it omits even the earlier postings of a wallet that has removed
//! the guardian. A wallet with an exported row therefore stays in the set until its removal has been reported.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt};
use mesa_api::methods::{GetSlot, GetWallet};
use mesa_api::{ErrorCode, ReadOptions};
use mesa_client::{Client, ClientError};
use mesa_types::WalletId;

const CONCURRENT_READS: usize = 32;

/// Returns those of `customers` that lack `guardian` in a state after that of each earlier read.
pub async fn find_former_customers(
    client: &Client,
    guardian: WalletId,
    customers: &BTreeSet<WalletId>,
) -> Result<BTreeSet<WalletId>, ClientError> {
    let slot = client.read(&GetSlot {}, ReadOptions::FINALIZED).await?.value;
    let select_former = |&wallet: &WalletId| async move {
        let policy =
            match client.read(&GetWallet { wallet }, ReadOptions::FINALIZED.with_min_slot(slot)).await {
                // A faulty node's row must not stop every later run.
                Err(error) if error.get_code() == Some(ErrorCode::NotFound) => None,
                response => response?.value.policy,
            };
        let has_guardian = policy.is_some_and(|policy| policy.guardians.contains(&guardian));
        Ok((!has_guardian).then_some(wallet))
    };
    let reads = futures_util::stream::iter(customers).map(select_former).buffer_unordered(CONCURRENT_READS);
    reads.try_filter_map(async |wallet| Ok(wallet)).try_collect().await
}

/// Returns the line that reports a former customer.
pub fn describe_removal(wallet: WalletId, guardian: WalletId) -> String {
    format!(
        "wallet {wallet} has removed guardian {guardian}, so the output may lack the postings after its last row; read \
         them with `mesa statement {wallet}`, for which a private node needs that wallet's or a participant's --access-key"
    )
}
