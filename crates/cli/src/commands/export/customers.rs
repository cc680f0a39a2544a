//! Detects the customers whose last postings an export with `--guardian` may lack.
//!
//! A node omits a former customer only if it has not recorded the removal of the guardian, and only in the blocks up to
//! its `completeAfterHeight`. A wallet with an exported row stays in the set until a check has seen its removal.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt};
use mesa_api::methods::{GetSlot, GetWallet};
use mesa_api::{ErrorCode, Posting, ReadOptions};
use mesa_client::{Client, ClientError};
use mesa_types::WalletId;
use serde::{Deserialize, Serialize};

const CONCURRENT_READS: usize = 32;

/// Blocks that were read since the last check, and whose removals the node had not recorded.
#[derive(Serialize, Deserialize)]
struct Gap {
    /// Their `completeAfterHeight`, if they all had the same one.
    height: Option<u64>,
    /// The wallets with a row from the node with that `height`, which therefore knows them as customers.
    selected_wallets: BTreeSet<WalletId>,
}

/// It is part of the cursor file.
#[derive(Default, Serialize, Deserialize)]
pub struct Customers {
    #[serde(default, rename = "customers")]
    wallets: BTreeSet<WalletId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    gap: Option<Gap>,
}

impl Customers {
    pub fn get_count(&self) -> usize {
        self.wallets.len()
    }

    /// Adds the `postings` of the blocks after `after_height`. Returns whether those may lack a former customer.
    pub fn add_batch(
        &mut self,
        postings: &[Posting],
        after_height: u64,
        complete_after_height: Option<u64>,
    ) -> bool {
        let has_gap = complete_after_height.is_none_or(|height| height > after_height);
        if has_gap && self.gap.as_ref().is_none_or(|gap| gap.height != complete_after_height) {
            let height = complete_after_height.filter(|_| self.gap.is_none());
            self.gap = Some(Gap { height, selected_wallets: BTreeSet::new() });
        }
        let wallets = postings.iter().map(|posting| posting.wallet);
        if let Some(gap) = &mut self.gap
            && gap.height.is_some_and(|height| Some(height) == complete_after_height)
        {
            gap.selected_wallets.extend(wallets.clone());
        }
        self.wallets.extend(wallets);
        has_gap
    }

    /// Forgets the wallets that lack `guardian` in a state after that of each earlier read. Returns those of them whose
    /// postings may be missing.
    pub async fn remove_former_customers(
        &mut self,
        client: &Client,
        guardian: WalletId,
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
            Ok::<_, ClientError>((!has_guardian).then_some(wallet))
        };
        let reads =
            futures_util::stream::iter(&self.wallets).map(select_former).buffer_unordered(CONCURRENT_READS);
        let former_wallets: BTreeSet<_> =
            reads.try_filter_map(async |wallet| Ok(wallet)).try_collect().await?;
        self.wallets.retain(|wallet| !former_wallets.contains(wallet));
        Ok(self.gap.take().map(|gap| &former_wallets - &gap.selected_wallets).unwrap_or_default())
    }
}

/// Returns the line that reports blocks without a record of removals.
pub fn describe_gap(after_height: u64, complete_after_height: Option<u64>) -> String {
    let limit = complete_after_height.map_or(String::new(), |height| format!(" up to height {height}"));
    format!(
        "the node has not recorded the removals of guardians{limit}, so the rows after height {after_height} may lack a \
         customer who has left{}",
        if limit.is_empty() {
            "; upgrade the node"
        } else {
            " by then; a node that has run for longer may have them"
        }
    )
}

/// Returns the line that reports a former customer.
pub fn describe_removal(wallet: WalletId, guardian: WalletId) -> String {
    format!(
        "wallet {wallet} has removed guardian {guardian}, so the output may lack the postings after its last row; read \
         them with `mesa statement {wallet}`, for which a private node needs that wallet's or a participant's --access-key"
    )
}
