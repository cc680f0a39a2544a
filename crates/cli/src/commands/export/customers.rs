//! Detects the customers whose last postings an export with `--guardian` may lack.
//!
//! A node omits a former customer only if it has not recorded the removal of the guardian, and only in the blocks up to
//! its `completeAfterHeight`. A wallet that has an exported row, or has named the guardian in an exported block, is tracked
//! until the export has read the blocks up to the state in which a check has seen its removal.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;

use futures_util::{StreamExt, TryStreamExt};
use mesa_api::methods::{GetSlot, GetWallet};
use mesa_api::{ErrorCode, ReadOptions};
use mesa_client::{Client, ClientError, PostingBatch, PostingFeed};
use mesa_types::WalletId;
use serde::{Deserialize, Serialize};

const CONCURRENT_READS: usize = 32;

/// Blocks that were read since the last check, and whose removals the node had not recorded.
#[derive(Serialize, Deserialize)]
struct Gap {
    /// Their `completeAfterHeight`, if they all had the same one.
    height: Option<u64>,
    /// The wallets that the node with that `height` knows as customers: they have a row from it, or have named the
    /// guardian above that height.
    selected_wallets: BTreeSet<WalletId>,
}

/// Former customers whose last postings may be above the cursor.
#[derive(Default, Serialize, Deserialize)]
struct Departures {
    /// Each of `wallets` has removed the guardian at or below this height.
    height: u64,
    wallets: BTreeSet<WalletId>,
}

/// The blocks between the first read of a gap and its last check. A wallet that rejoins in them passes that check,
/// although the node has omitted it.
#[derive(Serialize, Deserialize)]
struct RejoinWindow {
    /// Each read of the gap has used a state at or above this height.
    after_height: u64,
    /// The highest state of the gap's checks.
    last_height: u64,
    /// The wallets that were tracked before the gap, or have named the guardian in it.
    wallets: BTreeSet<WalletId>,
}

/// Why the output may lack a wallet's postings.
#[derive(Clone, Copy)]
pub enum OmissionCause {
    Removal,
    Rejoin,
}

/// It is part of the cursor file.
#[derive(Default, Serialize, Deserialize)]
pub struct Customers {
    #[serde(default, rename = "customers")]
    wallets: BTreeSet<WalletId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    gap: Option<Gap>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    departures: Option<Departures>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rejoin_window: Option<RejoinWindow>,
    /// The wallets of a `RejoinWindow` that have named the guardian in it. The next check reports them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    rejoined_wallets: BTreeSet<WalletId>,
    /// Until the first check, the wallets that have only rows of release 0.4.0, which omitted every former customer.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    unchecked_wallets: BTreeSet<WalletId>,
}

impl Customers {
    /// Collects the wallets of the exported `rows`, and skips each other line.
    pub fn from_rows(rows: impl BufRead) -> std::io::Result<Self> {
        #[derive(Deserialize)]
        struct Row {
            wallet: WalletId,
        }
        let mut customers = Self::default();
        for line in rows.split(b'\n') {
            customers.wallets.extend(serde_json::from_slice(&line?).ok().map(|Row { wallet }| wallet));
        }
        customers.unchecked_wallets = customers.wallets.clone();
        Ok(customers)
    }

    pub fn get_count(&self) -> usize {
        self.wallets.len()
    }

    /// Adds `batch`, which is the last one of `feed` and has the blocks after `after_height`. Returns whether those blocks
    /// may lack a former customer.
    pub fn add_batch(&mut self, feed: &PostingFeed, batch: &PostingBatch, after_height: u64) -> bool {
        let (new_customers, complete_after_height) =
            (feed.get_new_customers(), feed.get_complete_after_height());
        self.rejoin_window.take_if(|window| self.gap.is_none() && window.last_height <= after_height);
        self.departures.take_if(|departures| self.gap.is_none() && departures.height <= after_height);
        let has_gap = complete_after_height.is_none_or(|height| height > after_height);
        if has_gap && self.gap.is_none() {
            let after_height = feed.get_tip_height().max(batch.cursor.height);
            let window = RejoinWindow { after_height, last_height: 0, wallets: BTreeSet::new() };
            let departed_wallets = self.departures.iter().flat_map(|departures| &departures.wallets);
            self.rejoin_window
                .get_or_insert(window)
                .wallets
                .extend(self.wallets.iter().chain(departed_wallets));
        }
        if let Some(window) = &mut self.rejoin_window {
            if batch.cursor.height > window.after_height {
                self.rejoined_wallets.extend(new_customers.intersection(&window.wallets));
            }
            window.wallets.extend(new_customers.iter().filter(|_| has_gap));
        }
        if has_gap && self.gap.as_ref().is_none_or(|gap| gap.height != complete_after_height) {
            let height = complete_after_height.filter(|_| self.gap.is_none());
            self.gap = Some(Gap { height, selected_wallets: BTreeSet::new() });
        }
        let wallets = batch.postings.iter().map(|posting| posting.wallet);
        for wallet in wallets.clone() {
            self.unchecked_wallets.remove(&wallet);
        }
        if let Some(gap) = &mut self.gap
            && gap.height.is_some_and(|height| Some(height) == complete_after_height)
            // The rows may be from a node with a lower height.
            && !(has_gap && feed.has_mixed_pages())
        {
            gap.selected_wallets.extend(wallets.clone());
            gap.selected_wallets.extend(new_customers.iter().filter(|_| !has_gap));
        }
        self.wallets.extend(wallets.chain(new_customers.iter().copied()));
        has_gap
    }

    /// Moves the wallets that lack `guardian` in a state after that of each earlier read to the departures. Removes and
    /// returns those departures whose postings up to `cursor_height` may be missing, and the `rejoined_wallets`.
    pub async fn remove_former_customers(
        &mut self,
        client: &Client,
        guardian: WalletId,
        cursor_height: u64,
    ) -> Result<BTreeMap<WalletId, OmissionCause>, ClientError> {
        let slot = client.read(&GetSlot {}, ReadOptions::FINALIZED).await?.value;
        let read_wallet = |&wallet: &WalletId| async move {
            let (policy, height) =
                match client.read(&GetWallet { wallet }, ReadOptions::FINALIZED.with_min_slot(slot)).await {
                    // A faulty node's row must not stop every later run.
                    Err(error) if error.get_code() == Some(ErrorCode::NotFound) => (None, 0),
                    response => response.map(|response| (response.value.policy, response.context.height))?,
                };
            let has_guardian = policy.is_some_and(|policy| policy.guardians.contains(&guardian));
            Ok::<_, ClientError>((wallet, height, has_guardian))
        };
        let reads =
            futures_util::stream::iter(&self.wallets).map(read_wallet).buffer_unordered(CONCURRENT_READS);
        let states: Vec<_> = reads.try_collect().await?;
        if let Some(window) = self.rejoin_window.as_mut().filter(|_| self.gap.is_some()) {
            window.last_height =
                states.iter().map(|(_, height, _)| *height).fold(window.last_height, u64::max);
        }
        let mut departures = self.departures.take().unwrap_or_default();
        for (wallet, height, _) in states.into_iter().filter(|(_, _, has_guardian)| !has_guardian) {
            self.wallets.remove(&wallet);
            departures.wallets.insert(wallet);
            departures.height = departures.height.max(height);
        }
        let mut incomplete_wallets =
            self.gap.as_ref().map(|gap| &departures.wallets - &gap.selected_wallets).unwrap_or_default();
        incomplete_wallets.extend(&departures.wallets & &std::mem::take(&mut self.unchecked_wallets));
        departures.wallets.retain(|wallet| !incomplete_wallets.contains(wallet));
        // A gap that continues above the cursor keeps its `selected_wallets`.
        self.gap.take_if(|gap| gap.height.is_none_or(|height| height <= cursor_height));
        self.departures = (!departures.wallets.is_empty()).then_some(departures);
        let rejoins = std::mem::take(&mut self.rejoined_wallets)
            .into_iter()
            .map(|wallet| (wallet, OmissionCause::Rejoin));
        let removals = incomplete_wallets.into_iter().map(|wallet| (wallet, OmissionCause::Removal));
        let omissions = BTreeMap::from_iter(rejoins.chain(removals));
        if let Some(window) = &mut self.rejoin_window {
            window.wallets.retain(|wallet| !omissions.contains_key(wallet));
        }
        Ok(omissions)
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
pub fn describe_removal(wallet: WalletId, guardian: WalletId, cause: OmissionCause) -> String {
    let reason = match cause {
        OmissionCause::Removal => format!(
            "has removed guardian {guardian}, so the output may lack its postings, or those after its last row"
        ),
        OmissionCause::Rejoin => format!(
            "has named guardian {guardian} again, so the output may lack its postings before an earlier removal"
        ),
    };
    format!(
        "wallet {wallet} {reason}; read them with `mesa statement {wallet}`, for which a private node needs \
         that wallet's or a participant's --access-key"
    )
}
