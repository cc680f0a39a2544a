//! Matches confirmed blocks against the transactions that clients wait for.
//!
//! The validator updates the store before it calls [`Tracker::handle_confirmed`], and [`Tracker::watch_transactions`]
//! accepts only nonces that it read at or after the last matched block. A block is therefore either visible to that read
//! or matched afterwards, and no outcome is lost.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use mesa_api::{Commitment, IdPrefix, RpcError, TransactionKey, Watermark};
use mesa_types::{Envelope, ExecutedBlock, Slot, TransactionId, WalletId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::Admission;
use crate::backend::Backend;
use crate::peer::{Peer, Resource};
use crate::statuses::has_ended;

/// The table is divided, so that no rehash or sweep of a large one delays a block's outcomes.
const SHARD_COUNT: usize = 64;
/// A block's sweep takes no further shard once it has visited this many watchers.
const SWEEP_WATCHER_LIMIT: usize = 4096;
/// How often a shard is searched for watchers whose client has gone.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// How a confirmed block ended a transaction.
pub(crate) enum Ending<'a> {
    Executed {
        entry_index: u32,
        entry: &'a [u8],
    },
    Superseded(IdPrefix),
    Expired(IdPrefix),
    /// Not an ending: the server no longer reports on the transaction, which may still apply.
    Refused(Box<RpcError>),
}

/// Receives the outcomes of watched transactions. The methods must not block.
pub(crate) trait OutcomeSink: Send + Sync {
    /// `endings` pairs each transaction's sequence number with how `block` ended it.
    fn handle_endings(&self, block: &Arc<ExecutedBlock>, endings: Vec<(u64, Ending<'_>)>);

    /// The server no longer reports on these sequence numbers. Their transactions may still apply.
    fn handle_refusals(&self, refusals: Vec<(u64, RpcError)>);
}

/// Where the outcomes of a batch of transactions go.
pub(crate) struct OutcomeTarget {
    pub sink: Weak<dyn OutcomeSink>,
    /// Holds each watcher as an awaited transaction.
    pub peer: Arc<Peer>,
    /// Whether an outcome may precede the store's copy of its block.
    pub accepts_early: bool,
}

/// Receives the finalized height.
pub(crate) trait FinalitySink: Send + Sync {
    fn handle_watermark(&self, watermark: Watermark);
}

struct Watcher {
    id: TransactionId,
    expiry_slot: Slot,
    sequence: u64,
    target: Arc<OutcomeTarget>,
}

/// The endings of one block, grouped by the address of their sink.
#[derive(Default)]
struct Deliveries<'a>(FxHashMap<usize, Delivery<'a>>);
type Delivery<'a> = (Arc<OutcomeTarget>, Vec<(u64, Ending<'a>)>);

impl<'a> Deliveries<'a> {
    fn push_ending(&mut self, Watcher { target, sequence, .. }: &Watcher, ending: Ending<'a>) {
        let delivery =
            self.0.entry(target.sink.as_ptr().addr()).or_insert_with(|| (target.clone(), Vec::new()));
        delivery.1.push((*sequence, ending));
    }

    fn deliver_endings(self, block: &Arc<ExecutedBlock>) {
        for (target, endings) in self.0.into_values() {
            target.peer.release_amount(Resource::AwaitedTransactions, endings.len());
            if let Some(sink) = target.sink.upgrade() {
                sink.handle_endings(block, endings);
            }
        }
    }
}

struct Shard {
    watchers: FxHashMap<(WalletId, u64), SmallVec<[Watcher; 1]>>,
    /// No watcher expires before this slot.
    min_expiry_slot: Slot,
    sweep_time: Instant,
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
    fn get_shard(&mut self, wallet: WalletId, nonce: u64) -> &mut Shard {
        &mut self.shards[u64::from(wallet.0).wrapping_add(nonce) as usize % SHARD_COUNT]
    }

    /// Removes the watchers that `is_selected` accepts and whose nonce `block` consumed.
    fn match_block<'a>(
        &mut self,
        backend: &Backend,
        block: &'a ExecutedBlock,
        is_selected: impl Fn(&Watcher) -> bool,
    ) -> Deliveries<'a> {
        let (mut deliveries, mut watcher_count) = (Deliveries::default(), self.watcher_count);
        for (entry_index, entry) in (0..).zip(block.block.iter_entries()) {
            if watcher_count == 0 {
                break;
            }
            let Some(Envelope { wallet, nonce, .. }) = Envelope::peek(entry) else { continue };
            let shard = self.get_shard(wallet, nonce);
            let Some(mut watchers) = shard.watchers.remove(&(wallet, nonce)) else { continue };
            let receipt = block.receipts.get(entry_index as usize).expect("each entry has a receipt");
            let is_rejected = receipt.get_code().is_rejection();
            let mut receipt_check = None;
            watchers.retain(|watcher| {
                if is_rejected || !is_selected(watcher) {
                    return true;
                }
                let ending = if watcher.id == receipt.get_id() {
                    Ending::Executed { entry_index, entry }
                } else {
                    match receipt_check.get_or_insert_with(|| backend.check_receipt(entry, receipt)) {
                        Ok(()) => Ending::Superseded(watcher.id.into()),
                        Err(error) => Ending::Refused(error.clone().into()),
                    }
                };
                deliveries.push_ending(watcher, ending);
                watcher_count -= 1;
                false
            });
            if !watchers.is_empty() {
                shard.watchers.insert((wallet, nonce), watchers);
            }
        }
        self.watcher_count = watcher_count;
        self.has_early_watchers &= watcher_count > 0;
        deliveries
    }

    /// Removes watchers whose sink is gone, and returns those that expire by `slot`. Its work is bounded, so a large
    /// table takes several calls.
    fn sweep_watchers(&mut self, slot: Slot) -> Vec<((WalletId, u64), Watcher)> {
        let (now, mut expired, mut visit_count) = (Instant::now(), Vec::new(), 0);
        for _ in 0..SHARD_COUNT {
            if visit_count >= SWEEP_WATCHER_LIMIT {
                break;
            }
            self.sweep_index = (self.sweep_index + 1) % SHARD_COUNT;
            let shard = &mut self.shards[self.sweep_index];
            if shard.min_expiry_slot > slot && now - shard.sweep_time < SWEEP_INTERVAL {
                continue;
            }
            (shard.min_expiry_slot, shard.sweep_time) = (Slot(u64::MAX), now);
            shard.watchers.retain(|key, watchers| {
                visit_count += watchers.len();
                for index in (0..watchers.len()).rev() {
                    let Watcher { expiry_slot, ref target, .. } = watchers[index];
                    if target.sink.strong_count() == 0 {
                        watchers
                            .swap_remove(index)
                            .target
                            .peer
                            .release_amount(Resource::AwaitedTransactions, 1);
                    } else if expiry_slot <= slot {
                        expired.push((*key, watchers.swap_remove(index)));
                    } else {
                        shard.min_expiry_slot = shard.min_expiry_slot.min(expiry_slot);
                        continue;
                    }
                    self.watcher_count -= 1;
                }
                !watchers.is_empty()
            });
            shard.watchers.shrink_to(4 * shard.watchers.len() + 256);
        }
        expired
    }
}

pub(crate) struct Tracker {
    table: Mutex<Table>,
    finality_sinks: Mutex<Vec<Weak<dyn FinalitySink>>>,
}

impl Tracker {
    pub fn new() -> Self {
        let build_shard = |_| Shard {
            watchers: FxHashMap::default(),
            min_expiry_slot: Slot(u64::MAX),
            sweep_time: Instant::now(),
        };
        let shards = std::array::from_fn(build_shard);
        let table = Table { shards, watcher_count: 0, height: 0, sweep_index: 0, has_early_watchers: false };
        Self { table: table.into(), finality_sinks: Mutex::default() }
    }

    /// Fails unless `peer` may await `count` more transactions. Its share of the submission queue bounds the overshoot.
    pub fn check_capacity(&self, peer: &Peer, count: usize) -> Result<(), RpcError> {
        if !peer.has_share(Resource::AwaitedTransactions, count) {
            // While no block is confirmed, nothing else frees what closed connections left behind.
            self.table.lock().sweep_watchers(Slot(0));
        }
        peer.check_share(Resource::AwaitedTransactions, count)
    }

    /// Reports each of `transactions` to `target` under its sequence number. Returns, unwatched, those that the
    /// confirmed chain has already ended.
    pub fn watch_transactions(
        &self,
        backend: &Backend,
        mut transactions: Vec<(u64, TransactionKey)>,
        target: &Arc<OutcomeTarget>,
    ) -> Vec<(u64, TransactionKey)> {
        let (mut table, context, mut next_nonces) = loop {
            let (context, nonces) =
                backend.read_nonces(transactions.iter().map(|(_, key)| key), Commitment::Confirmed);
            let table = self.table.lock();
            if table.height <= context.height {
                break (table, context, nonces.into_iter());
            }
        };
        let transaction_count = transactions.len();
        transactions.retain(|&(sequence, key @ TransactionKey { id, wallet, nonce, expiry_slot })| {
            let is_ended = has_ended(&key, context, next_nonces.next().flatten());
            if !is_ended {
                let (shard, target) = (table.get_shard(wallet, nonce), target.clone());
                shard.watchers.entry((wallet, nonce)).or_default().push(Watcher {
                    id,
                    expiry_slot,
                    sequence,
                    target,
                });
                shard.min_expiry_slot = shard.min_expiry_slot.min(expiry_slot);
            }
            is_ended
        });
        let watched_count = transaction_count - transactions.len();
        table.watcher_count += watched_count;
        table.has_early_watchers |= target.accepts_early && watched_count > 0;
        target.peer.acquire_amount(Resource::AwaitedTransactions, watched_count);
        transactions
    }

    pub fn has_early_watchers(&self) -> bool {
        self.table.lock().has_early_watchers
    }

    pub fn handle_confirmed(&self, backend: &Backend, block: &Arc<ExecutedBlock>) {
        let header = block.block.get_header();
        let mut table = self.table.lock();
        table.height = header.height;
        let mut deliveries = table.match_block(backend, block, |_| true);
        let expired = table.sweep_watchers(header.slot);
        drop(table);
        if !expired.is_empty() {
            let view = backend.store.read_state(mesa_storage::ReadLevel::Confirmed);
            for ((wallet, nonce), watcher) in expired {
                // A block that consumed the nonce should have ended the watcher.
                let is_missed = view.get_position().height == header.height
                    && view.get_wallet(wallet).is_some_and(|record| record.nonce > nonce);
                let ending = if is_missed {
                    let description =
                        format!("nonce {nonce} of wallet {wallet} is consumed, but no block did so");
                    Ending::Refused(backend.report_contradiction(description).into())
                } else {
                    Ending::Expired(watcher.id.into())
                };
                deliveries.push_ending(&watcher, ending);
            }
        }
        deliveries.deliver_endings(block);
    }

    /// Matches a confirmed block that the store lacks. Nothing expires, because an earlier block may be missing.
    pub fn handle_early_receipts(&self, backend: &Backend, block: &Arc<ExecutedBlock>) {
        let deliveries =
            self.table.lock().match_block(backend, block, |watcher| watcher.target.accepts_early);
        deliveries.deliver_endings(block);
    }

    /// Removes the watchers of `transactions`, and sends each `error`.
    pub fn refuse_transactions(&self, transactions: &[Admission], error: &RpcError) {
        let (mut table, mut refused) = (self.table.lock(), Vec::new());
        for &Admission { id, envelope: Envelope { wallet, nonce, .. } } in transactions {
            let shard = table.get_shard(wallet, nonce);
            for watcher in shard.watchers.remove(&(wallet, nonce)).into_iter().flatten() {
                if watcher.id == id {
                    refused.push(watcher);
                } else {
                    shard.watchers.entry((wallet, nonce)).or_default().push(watcher);
                }
            }
        }
        table.watcher_count -= refused.len();
        drop(table);
        for watchers in refused.chunk_by(|left, right| Arc::ptr_eq(&left.target, &right.target)) {
            let target = &watchers[0].target;
            target.peer.release_amount(Resource::AwaitedTransactions, watchers.len());
            if let Some(sink) = target.sink.upgrade() {
                sink.handle_refusals(
                    watchers.iter().map(|watcher| (watcher.sequence, error.clone())).collect(),
                );
            }
        }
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
