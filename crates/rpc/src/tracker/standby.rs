//! The standby copies of transactions that their clients have submitted to another gateway (`journal/two-gateways.md`).
//!
//! No signature of a copy is checked, so its report must reveal nothing about a wallet. It therefore ends only with the
//! execution of an entry that has its id and its signature, or after a fixed time.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mesa_api::{ErrorCode, RpcError};
use mesa_served_check::Submission;
use mesa_types::{Block, ReceiptSubtree, ReceiptView};
use smallvec::SmallVec;

use super::{Match, OutcomeTarget, Watcher};
use crate::client::Resource;

const LIFETIME: Duration = Duration::from_secs(1);

/// Bounds the work for one entry of a block, because anyone can send copies with the same signature.
const MAX_COPY_COUNT: usize = 4;

/// The last bytes of a transaction, which belong to a signature.
type Fingerprint = [u8; 16];

/// The copies of one request.
struct Batch {
    end_time: Instant,
    target: Arc<OutcomeTarget>,
    fingerprints: Vec<Fingerprint>,
}

#[derive(Default)]
pub(super) struct StandbyTable {
    watchers: HashMap<Fingerprint, SmallVec<[Watcher; 1]>, foldhash::fast::RandomState>,
    /// Oldest first.
    batches: VecDeque<Batch>,
}

impl StandbyTable {
    /// Adds `copies`, each with its bytes, as awaited transactions of `target`. Returns the numbers of the excess ones.
    pub fn insert_copies(
        &mut self,
        copies: Vec<(Submission, &[u8])>,
        target: Arc<OutcomeTarget>,
        now: Instant,
    ) -> Vec<u64> {
        let (mut fingerprints, mut excess) = (Vec::with_capacity(copies.len()), Vec::new());
        for (submission, bytes) in copies {
            let fingerprint = *bytes.last_chunk().expect("a transaction has a signature");
            let watchers = self.watchers.entry(fingerprint).or_default();
            if watchers.len() < MAX_COPY_COUNT {
                watchers.push(Watcher { submission, target: target.clone() });
                fingerprints.push(fingerprint);
            } else {
                excess.push(submission.get_sequence());
            }
        }
        target.client.acquire_amount(Resource::AwaitedTransactions, fingerprints.len());
        if !fingerprints.is_empty() {
            self.batches.push_back(Batch { end_time: now + LIFETIME, target, fingerprints });
        }
        excess
    }

    /// Sets the elements of `subtree_mask` that have the receipt of a copy which accepts early outcomes.
    pub fn mark_subtrees(&self, block: &Block, subtree_mask: &mut [bool]) {
        for (index, entry) in block.iter_entries().enumerate().take_while(|_| !self.watchers.is_empty()) {
            let is_marked = &mut subtree_mask[index / ReceiptSubtree::RECEIPT_COUNT];
            *is_marked = *is_marked
                || (entry.last_chunk::<16>().and_then(|fingerprint| self.watchers.get(fingerprint)))
                    .is_some_and(|watchers| watchers.iter().any(|watcher| watcher.target.accepts_early));
        }
    }

    /// Removes the copies that `block` has executed, as far as `get_receipt` shows, and that `is_selected` accepts.
    pub fn match_block<'a>(
        &mut self,
        block: &'a Block,
        get_receipt: impl Fn(usize) -> Option<ReceiptView<'a>>,
        is_selected: impl Fn(&Watcher) -> bool,
    ) -> Vec<Match<'a>> {
        let mut matches = Vec::new();
        for (entry_index, entry) in (0..).zip(block.iter_entries()) {
            if self.watchers.is_empty() {
                break;
            }
            if let Some(fingerprint) = entry.last_chunk().filter(|key| self.watchers.contains_key(*key))
                && let Some(receipt) = get_receipt(entry_index as usize)
                && !receipt.get_code().is_rejection()
            {
                let is_executed = |watcher: &Watcher| {
                    watcher.submission.get_key().id == receipt.get_id() && is_selected(watcher)
                };
                self.remove_watchers(*fingerprint, is_executed, |watcher| {
                    matches.push((watcher, entry_index, entry, receipt))
                });
            }
        }
        matches
    }

    /// Removes the copies whose lifetime has ended at `now`, in the order of their requests.
    pub fn remove_outdated(&mut self, now: Instant) -> Vec<Watcher> {
        let mut outdated = Vec::new();
        while let Some(Batch { target, fingerprints, .. }) =
            self.batches.pop_front_if(|batch| batch.end_time <= now)
        {
            for fingerprint in fingerprints {
                let is_own = |watcher: &Watcher| Arc::ptr_eq(&watcher.target, &target);
                self.remove_watchers(fingerprint, is_own, |watcher| outdated.push(watcher));
            }
        }
        self.watchers.shrink_to(4 * self.watchers.len() + 1024);
        self.batches.shrink_to(4 * self.batches.len() + 1024);
        outdated
    }

    fn remove_watchers(
        &mut self,
        fingerprint: Fingerprint,
        is_removed: impl Fn(&Watcher) -> bool,
        mut handle_removal: impl FnMut(Watcher),
    ) {
        let Entry::Occupied(mut entry) = self.watchers.entry(fingerprint) else { return };
        for watcher in std::mem::take(entry.get_mut()) {
            if is_removed(&watcher) { handle_removal(watcher) } else { entry.get_mut().push(watcher) }
        }
        if entry.get().is_empty() {
            entry.remove();
        }
    }
}

pub(super) fn build_timeout_error() -> RpcError {
    RpcError::new(ErrorCode::Timeout, format!("no block has executed the standby copy within {LIFETIME:?}"))
}
