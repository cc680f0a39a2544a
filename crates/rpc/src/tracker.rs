//! Matches confirmed blocks against the transactions that clients wait for.
//!
//! The validator updates the store before it calls [`Tracker::handle_confirmed`], and [`Tracker::watch_transactions`]
//! accepts only nonces that it read at or after the last matched block. A block is therefore either visible to that read
//! or matched afterwards, and no outcome is lost.

mod standby;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use mesa_api::{Commitment, Context, RpcError, TransactionKey, Watermark};
use mesa_served_check::{AuditedStatus, Execution, Reference, Submission, VerifiedReceipts};
use mesa_types::sequence::SequenceKind;
use mesa_types::{
    Block, BlockClock, ExecutedBlock, Expiry, Hash, ReceiptProof, ReceiptSubtree, ReceiptView, SequenceId,
    Slot, TransactionSummary,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::standby::StandbyTable;
use crate::backend::{Backend, RETRY_AFTER_MS, RpcResult};
use crate::client::{ClientConnection, Resource};

use crate::{Admission, Node};

/// The table is divided, so that no rehash or sweep of a large one delays a block's outcomes.
const SHARD_COUNT: usize = 64;
/// A block's sweep takes no further shard once it has visited this many watchers.
const SWEEP_WATCHER_LIMIT: usize = 4096;
/// How often a shard is searched for watchers whose client has gone.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// How a confirmed block ended a transaction.
pub(crate) enum TrackedOutcome<'a> {
    Executed { entry_index: u32, entry: &'a [u8], receipt: ReceiptView<'a> },
    Superseded,
    Expired,
}

/// Receives the outcomes of watched transactions. The methods must not block.
pub(crate) trait OutcomeSink: Send + Sync {
    /// `outcomes` says how `block` ended each transaction. The sink compares its answer with the audits.
    fn handle_outcomes(&self, block: &Block, outcomes: Vec<(Submission, TrackedOutcome<'_>, AuditedStatus)>);

    /// The server no longer reports on these sequence numbers. Their transactions may still apply.
    fn handle_refusals(&self, refusals: Vec<(u64, RpcError)>);
}

/// Where the outcomes of a batch of transactions go.
pub(crate) struct OutcomeTarget {
    pub sink: Weak<dyn OutcomeSink>,
    /// Holds each watcher as an awaited transaction.
    pub client: Arc<ClientConnection>,
    /// Whether an outcome may precede the store's copy of its block.
    accepts_early: bool,
    /// [`Tracker::drop_count`] before the batch was admitted.
    drop_count: u64,
}

/// Receives the finalized height.
pub(crate) trait FinalitySink: Send + Sync {
    fn handle_watermark(&self, watermark: Watermark);
}

struct Watcher {
    submission: Submission,
    target: Arc<OutcomeTarget>,
}

/// A watcher, with the index, the bytes and the receipt of the entry that consumed its nonce.
type Match<'a> = (Watcher, u32, &'a [u8], ReceiptView<'a>);

/// The outcomes of one block, grouped by the address of their sink.
#[derive(Default)]
struct Deliveries<'a>(FxHashMap<usize, Delivery<'a>>);

struct Delivery<'a> {
    target: Arc<OutcomeTarget>,
    outcomes: Vec<(Submission, TrackedOutcome<'a>, AuditedStatus)>,
    refusals: Vec<(u64, RpcError)>,
}

impl<'a> Deliveries<'a> {
    fn from_matches(
        reference: &Reference,
        block: &Block,
        matches: Vec<Match<'a>>,
        early: Option<&VerifiedReceipts>,
    ) -> Self {
        let (mut deliveries, header) = (Self::default(), block.get_header());
        let (slot, height) = (header.slot.0, header.height);
        // A receipt can be large and any number of copies can await it, so each transaction is audited once.
        let mut shared_audits = FxHashMap::<_, RpcResult<AuditedStatus>>::default();
        let (mut matches, mut previous_index) = (matches.into_iter().peekable(), None);
        while let Some((watcher, entry_index, entry, receipt)) = matches.next() {
            let is_executed = receipt.get_id() == watcher.submission.get_key().id;
            let outcome = if is_executed {
                TrackedOutcome::Executed { entry_index, entry, receipt }
            } else {
                TrackedOutcome::Superseded
            };
            let execution = Execution { slot, height, entry_index, entry, receipt: receipt.as_bytes() };
            let submission = watcher.submission;
            let run_audit = || reference.audit_execution(submission, execution, early);
            let has_other_watchers = previous_index.replace(entry_index) == Some(entry_index)
                || matches.peek().is_some_and(|next| next.1 == entry_index);
            let audit = if has_other_watchers {
                match shared_audits.entry(submission.get_key().id).or_insert_with(run_audit) {
                    Ok(audit) => audit.share_with(submission).map_or_else(run_audit, Ok),
                    Err(error) => Err(error.clone()),
                }
            } else {
                run_audit()
            };
            deliveries.push_outcome(watcher, outcome, audit);
        }
        deliveries
    }

    fn push_outcome(
        &mut self,
        Watcher { submission, target }: Watcher,
        outcome: TrackedOutcome<'a>,
        audit: RpcResult<AuditedStatus>,
    ) {
        let entry = self.0.entry(target.sink.as_ptr().addr());
        let delivery = entry.or_insert(Delivery { target, outcomes: Vec::new(), refusals: Vec::new() });
        match audit {
            Ok(audit) => delivery.outcomes.push((submission, outcome, audit)),
            Err(error) => delivery.refusals.push((submission.get_sequence(), error)),
        }
    }

    fn deliver_outcomes(self, block: &Block) {
        for Delivery { target, outcomes, refusals } in self.0.into_values() {
            target.client.release_amount(Resource::AwaitedTransactions, outcomes.len() + refusals.len());
            if let Some(sink) = target.sink.upgrade() {
                if !outcomes.is_empty() {
                    sink.handle_outcomes(block, outcomes);
                }
                sink.handle_refusals(refusals);
            }
        }
    }
}

struct Shard {
    watchers: FxHashMap<NonceKey, SmallVec<[Watcher; 1]>>,
    /// No watcher expires before this slot, or before this time.
    earliest_expiry: BlockClock,
    sweep_time: Instant,
}

type NonceKey = (SequenceId, u64);

const NO_EXPIRY: BlockClock = BlockClock { slot: Slot(u64::MAX), time_ms: u64::MAX };

fn lower_expiry(earliest: &mut BlockClock, expiry: Expiry) {
    match expiry {
        Expiry::Slot(slot) => earliest.slot = earliest.slot.min(slot),
        Expiry::Deadline(deadline_ms) => earliest.time_ms = earliest.time_ms.min(deadline_ms),
    }
}

fn peek_nonce_key(entry: &[u8]) -> Option<NonceKey> {
    TransactionSummary::peek(entry).map(|summary| (summary.sequence, summary.nonce))
}

struct Table {
    shards: [Shard; SHARD_COUNT],
    watcher_count: usize,
    /// The last block that [`Tracker::handle_confirmed`] matched.
    height: u64,
    /// The last shard that was swept.
    sweep_index: usize,
    /// Whether a watcher has accepted early outcomes since the table was last empty.
    has_early_watchers: bool,
}

impl Table {
    fn get_shard(&mut self, (SequenceId { wallet, kind }, nonce): NonceKey) -> &mut Shard {
        let name_byte = if let SequenceKind::Temporary(name) = kind { name.0[0] } else { 0 };
        &mut self.shards
            [(u64::from(wallet.0) + u64::from(name_byte)).wrapping_add(nonce) as usize % SHARD_COUNT]
    }

    /// Removes the watchers that `is_selected` accepts and whose nonce `block` consumed, as far as `get_receipt` shows.
    fn match_block<'a>(
        &mut self,
        block: &'a Block,
        get_receipt: impl Fn(usize) -> Option<ReceiptView<'a>>,
        is_selected: impl Fn(&Watcher) -> bool,
    ) -> Vec<Match<'a>> {
        let mut matches = Vec::new();
        for (entry_index, entry) in (0..).zip(block.iter_entries()) {
            if matches.len() == self.watcher_count {
                break;
            }
            let Some(receipt) = get_receipt(entry_index as usize) else { continue };
            let Some(nonce_key) = peek_nonce_key(entry) else { continue };
            let shard = self.get_shard(nonce_key);
            let Some(watchers) = shard.watchers.remove(&nonce_key) else { continue };
            for watcher in watchers {
                if !receipt.get_code().is_rejection() && is_selected(&watcher) {
                    matches.push((watcher, entry_index, entry, receipt));
                } else {
                    shard.watchers.entry(nonce_key).or_default().push(watcher);
                }
            }
        }
        self.watcher_count -= matches.len();
        self.has_early_watchers &= self.watcher_count > 0;
        matches
    }

    /// Removes watchers whose sink is gone, and returns those that expire by `clock`. Its work is bounded, so a large
    /// table takes several calls.
    fn sweep_watchers(&mut self, clock: BlockClock) -> Vec<Watcher> {
        let (now, mut expired, mut visit_count) = (Instant::now(), Vec::new(), 0);
        for _ in 0..SHARD_COUNT {
            if visit_count >= SWEEP_WATCHER_LIMIT {
                break;
            }
            self.sweep_index = (self.sweep_index + 1) % SHARD_COUNT;
            let shard = &mut self.shards[self.sweep_index];
            let BlockClock { slot, time_ms } = shard.earliest_expiry;
            if slot > clock.slot && time_ms > clock.time_ms && now - shard.sweep_time < SWEEP_INTERVAL {
                continue;
            }
            (shard.earliest_expiry, shard.sweep_time) = (NO_EXPIRY, now);
            shard.watchers.retain(|_, watchers| {
                visit_count += watchers.len();
                for index in (0..watchers.len()).rev() {
                    let Watcher { submission, target } = &watchers[index];
                    let expiry = submission.get_key().expiry;
                    if target.sink.strong_count() == 0 {
                        watchers
                            .swap_remove(index)
                            .target
                            .client
                            .release_amount(Resource::AwaitedTransactions, 1);
                    } else if expiry.is_due(clock) {
                        expired.push(watchers.swap_remove(index));
                    } else {
                        lower_expiry(&mut shard.earliest_expiry, expiry);
                        continue;
                    }
                    self.watcher_count -= 1;
                }
                // Only the remaining watchers are charged.
                if watchers.capacity() > 4 * watchers.len() {
                    watchers.shrink_to_fit();
                }
                !watchers.is_empty()
            });
            shard.watchers.shrink_to(4 * shard.watchers.len() + 256);
        }
        expired
    }
}

/// Sends `error` to the removed `watchers`.
fn refuse_watchers(watchers: &[Watcher], error: &RpcError) {
    for watchers in watchers.chunk_by(|left, right| left.target.sink.ptr_eq(&right.target.sink)) {
        let target = &watchers[0].target;
        target.client.release_amount(Resource::AwaitedTransactions, watchers.len());
        if let Some(sink) = target.sink.upgrade() {
            sink.handle_refusals(
                watchers.iter().map(|watcher| (watcher.submission.get_sequence(), error.clone())).collect(),
            );
        }
    }
}

pub(crate) fn build_drop_error() -> RpcError {
    RpcError::from_full_queue("the mempool", RETRY_AFTER_MS)
}

pub(crate) struct Tracker {
    table: Mutex<Table>,
    standby: Mutex<StandbyTable>,
    /// The number of calls of [`Self::handle_dropped`].
    drop_count: AtomicU64,
    finality_sinks: Mutex<Vec<Weak<dyn FinalitySink>>>,
}

impl Tracker {
    pub fn new() -> Self {
        let build_shard = |_| Shard {
            watchers: FxHashMap::default(),
            earliest_expiry: NO_EXPIRY,
            sweep_time: Instant::now(),
        };
        let shards = std::array::from_fn(build_shard);
        let table = Table { shards, watcher_count: 0, height: 0, sweep_index: 0, has_early_watchers: false };
        let (standby, drop_count, finality_sinks) = Default::default();
        Self { table: table.into(), standby, drop_count, finality_sinks }
    }

    /// Call it before the node gets the transactions.
    pub fn create_target(
        &self,
        sink: Weak<dyn OutcomeSink>,
        client: &Arc<ClientConnection>,
        accepts_early: bool,
    ) -> Arc<OutcomeTarget> {
        let drop_count = self.drop_count.load(Ordering::SeqCst);
        Arc::new(OutcomeTarget { sink, client: client.clone(), accepts_early, drop_count })
    }

    /// Fails unless `client` may await `count` more transactions. Its share of the submission queue bounds the overshoot.
    pub fn check_capacity(&self, client: &ClientConnection, count: usize) -> Result<(), RpcError> {
        if !client.has_fair_share(Resource::AwaitedTransactions) {
            // While no block is confirmed, nothing else frees what closed connections left behind.
            self.table.lock().sweep_watchers(BlockClock::default());
            self.refuse_outdated_copies();
        }
        client
            .check_share(Resource::AwaitedTransactions, count)
            .inspect_err(|_| client.get_source().record_overload())
    }

    /// Reports each of `transactions` to `target` under its sequence number. Returns, unwatched, those that the
    /// confirmed chain has already ended.
    pub fn watch_transactions(
        &self,
        backend: &Backend,
        mut transactions: Vec<Submission>,
        target: &Arc<OutcomeTarget>,
    ) -> Vec<Submission> {
        let (mut table, mut endings) = loop {
            let (context, endings) =
                backend.read_endings(transactions.iter().map(Submission::get_key), Commitment::Confirmed);
            let table = self.table.lock();
            if table.height <= context.height {
                break (table, endings.into_iter());
            }
        };
        let transaction_count = transactions.len();
        transactions.retain(|&submission| {
            let (key, is_ended) = (submission.get_key(), endings.next() == Some(true));
            if !is_ended {
                let (shard, target) = (table.get_shard(key.get_nonce_key()), target.clone());
                shard.watchers.entry(key.get_nonce_key()).or_default().push(Watcher { submission, target });
                lower_expiry(&mut shard.earliest_expiry, key.expiry);
            }
            is_ended
        });
        let watched_count = transaction_count - transactions.len();
        table.watcher_count += watched_count;
        table.has_early_watchers |= target.accepts_early && watched_count > 0;
        target.client.acquire_amount(Resource::AwaitedTransactions, watched_count);
        transactions
    }

    /// Reports to `target` those of `copies` that a block executes soon. Returns the numbers of the unwatched ones.
    pub fn watch_standby_copies(
        &self,
        copies: Vec<(Submission, &[u8])>,
        target: Arc<OutcomeTarget>,
    ) -> Vec<u64> {
        self.standby.lock().insert_copies(copies, target, Instant::now())
    }

    fn refuse_outdated_copies(&self) {
        let outdated = self.standby.lock().remove_outdated(Instant::now());
        if !outdated.is_empty() {
            refuse_watchers(&outdated, &standby::build_timeout_error());
        }
    }

    /// Adds the standby copies that `block` has executed to `matches`, in the order of its entries.
    fn match_copies<'a>(
        &self,
        matches: &mut Vec<Match<'a>>,
        block: &'a Block,
        get_receipt: impl Fn(usize) -> Option<ReceiptView<'a>>,
        is_selected: impl Fn(&Watcher) -> bool,
    ) {
        matches.extend(self.standby.lock().match_block(block, get_receipt, is_selected));
        matches.sort_by_key(|(_, entry_index, ..)| *entry_index);
    }

    pub fn find_awaited_subtrees(&self, block: &Block) -> Vec<bool> {
        let mut subtree_mask = vec![false; block.get_entry_count().div_ceil(ReceiptSubtree::RECEIPT_COUNT)];
        let mut table = self.table.lock();
        if table.has_early_watchers {
            for (index, entry) in block.iter_entries().enumerate() {
                if let Some(nonce_key) = peek_nonce_key(entry)
                    && let Some(watchers) = table.get_shard(nonce_key).watchers.get(&nonce_key)
                    && watchers.iter().any(|watcher| watcher.target.accepts_early)
                {
                    subtree_mask[index / ReceiptSubtree::RECEIPT_COUNT] = true;
                }
            }
        }
        drop(table);
        self.standby.lock().mark_subtrees(block, &mut subtree_mask);
        subtree_mask
    }

    pub fn handle_confirmed(&self, backend: &Backend, block: &Arc<ExecutedBlock>) {
        let ExecutedBlock { block, receipts, .. } = &**block;
        let header = block.get_header();
        let mut table = self.table.lock();
        table.height = header.height;
        let mut matches = table.match_block(block, |index| receipts.get(index), |_| true);
        let expired = table.sweep_watchers(header.get_clock());
        drop(table);
        self.match_copies(&mut matches, block, |index| receipts.get(index), |_| true);
        let mut deliveries = Deliveries::from_matches(&backend.reference, block, matches, None);
        let context = Context { slot: header.slot, height: header.height, commitment: Commitment::Confirmed };
        for watcher in expired {
            let TransactionKey { wallet, nonce, .. } = *watcher.submission.get_key();
            // A block that consumed the nonce should have ended the watcher.
            let build_error = || {
                backend.report_contradiction(format!(
                    "nonce {nonce} of wallet {wallet} is consumed, but no block did so"
                ))
            };
            let audit = backend.reference.audit_nonce(watcher.submission, context, header.timestamp_ms);
            let audit = audit.and_then(|audit| match audit.ok_or_else(build_error)? {
                // Only the first block after a start can end such a watcher. A retry searches the history.
                audit if audit.needs_history() => Err(build_drop_error()),
                audit => Ok(audit),
            });
            deliveries.push_outcome(watcher, TrackedOutcome::Expired, audit);
        }
        deliveries.deliver_outcomes(block);
        self.refuse_outdated_copies();
    }

    /// Matches a confirmed block that the store lacks. Nothing expires, because an earlier block may be missing.
    pub fn handle_early_receipts(
        &self,
        reference: &Reference,
        block: &Block,
        proof: &ReceiptProof,
        result_hash: Hash,
    ) {
        // After a failure, the watchers wait for this validator's own execution.
        if let Ok(early) = reference.verify_receipt_proof(&block.get_header().encode(), proof, result_hash.0)
        {
            let get_receipt = |index| proof.get_receipt(index);
            let accepts_early = |watcher: &Watcher| watcher.target.accepts_early;
            let mut matches = self.table.lock().match_block(block, get_receipt, accepts_early);
            self.match_copies(&mut matches, block, get_receipt, accepts_early);
            Deliveries::from_matches(reference, block, matches, Some(&early)).deliver_outcomes(block);
        }
    }

    pub fn handle_dropped(&self, transactions: &[Admission], error: &RpcError) {
        self.drop_count.fetch_add(1, Ordering::SeqCst);
        self.refuse_transactions(transactions, error);
    }

    /// Refuses those of `admitted` whose drop was reported before `target` watched them.
    pub fn refuse_missed_drops(&self, node: &dyn Node, target: &OutcomeTarget, mut admitted: Vec<Admission>) {
        if self.drop_count.load(Ordering::SeqCst) != target.drop_count {
            // A transaction that left the mempool because of a confirmed block has no watcher any more.
            admitted.retain(|admission| node.find_pending(&admission.id).is_none());
            self.refuse_transactions(&admitted, &build_drop_error());
        }
    }

    /// Removes the watchers of `transactions`, and sends each `error`.
    fn refuse_transactions(&self, transactions: &[Admission], error: &RpcError) {
        let (mut table, mut refused) = (self.table.lock(), Vec::new());
        for &Admission { id, summary } in transactions {
            let nonce_key = (summary.sequence, summary.nonce);
            let shard = table.get_shard(nonce_key);
            for watcher in shard.watchers.remove(&nonce_key).into_iter().flatten() {
                if watcher.submission.get_key().id == id {
                    refused.push(watcher);
                } else {
                    shard.watchers.entry(nonce_key).or_default().push(watcher);
                }
            }
        }
        table.watcher_count -= refused.len();
        drop(table);
        refused.iter().for_each(|watcher| watcher.target.client.get_source().record_overload());
        refuse_watchers(&refused, error);
    }

    /// Sends `sink` each later watermark until it is dropped.
    pub fn watch_finality(&self, sink: Weak<dyn FinalitySink>) {
        let mut sinks = self.finality_sinks.lock();
        sinks.retain(|sink| sink.strong_count() > 0);
        sinks.push(sink);
    }

    pub fn handle_finalized(&self, watermark: Watermark) {
        self.finality_sinks
            .lock()
            .iter()
            .filter_map(Weak::upgrade)
            .for_each(|sink| sink.handle_watermark(watermark));
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::{TransactionId, WalletId};

    use super::*;
    use crate::client_table::ClientTable;

    struct IgnoringSink;

    impl OutcomeSink for IgnoringSink {
        fn handle_outcomes(&self, _: &Block, _: Vec<(Submission, TrackedOutcome<'_>, AuditedStatus)>) {}

        fn handle_refusals(&self, _: Vec<(u64, RpcError)>) {}
    }

    #[test]
    fn swept_copies_leave_no_uncharged_capacity() {
        let (tracker, client, sink) =
            (Tracker::new(), ClientTable::build_internal_client(), Arc::new(IgnoringSink));
        let target = tracker.create_target(Arc::downgrade(&sink) as _, &client, false);
        let build_watcher = |expiry_slot| {
            let key = TransactionKey {
                id: TransactionId::ZERO,
                wallet: WalletId(0),
                nonce: 0,
                expiry: Expiry::Slot(expiry_slot),
                sequence: None,
            };
            Watcher { submission: Submission::from_key(key), target: target.clone() }
        };
        let mut table = tracker.table.lock();
        let watchers = (0..1000).map(|_| build_watcher(Slot(1))).chain([build_watcher(Slot(9))]).collect();
        table.watcher_count = 1001;
        let (nonce_key, clock) = ((WalletId(0).into(), 0), BlockClock { slot: Slot(1), time_ms: 0 });
        let shard = table.get_shard(nonce_key);
        shard.watchers.insert(nonce_key, watchers);
        shard.earliest_expiry = clock;
        assert_eq!(table.sweep_watchers(clock).len(), 1000);
        assert_eq!(table.get_shard(nonce_key).watchers[&nonce_key].capacity(), 1);
    }
}
