//! Matches confirmed blocks against the transactions that clients wait for.
//!
//! The validator updates the store before it calls [`Tracker::handle_confirmed`], and
//! [`Tracker::watch_transactions`] reads the store while it holds the tracker's lock. A block is therefore either
//! visible to that read or matched afterwards, and no outcome is lost.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use mesa_api::{TransactionKey, Watermark};
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::{Envelope, ExecutedBlock, Slot, TransactionId, WalletId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// The shortest time between two scans of a full table for watchers whose client has gone.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// How a confirmed block ended a transaction.
#[derive(Clone, Copy)]
pub(crate) enum Ending<'a> {
    Executed { entry_index: u32, entry: &'a [u8] },
    Superseded(TransactionId),
    Expired(TransactionId),
}

/// Receives the outcomes of watched transactions. The methods must not block.
pub(crate) trait OutcomeSink: Send + Sync {
    /// `endings` pairs each transaction's sequence number with how `block` ended it.
    fn handle_endings(&self, block: &Arc<ExecutedBlock>, endings: &[(u64, Ending<'_>)]);
}

/// Where the outcomes of a batch of transactions go.
pub(crate) struct OutcomeTarget {
    pub sink: Weak<dyn OutcomeSink>,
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
    sink: Weak<dyn OutcomeSink>,
    accepts_early: bool,
}

/// The endings of one block, grouped by the address of their sink.
#[derive(Default)]
struct Deliveries<'a>(FxHashMap<usize, Delivery<'a>>);
type Delivery<'a> = (Weak<dyn OutcomeSink>, Vec<(u64, Ending<'a>)>);

impl<'a> Deliveries<'a> {
    fn push_ending(&mut self, watcher: &Watcher, ending: Ending<'a>) {
        let delivery =
            self.0.entry(watcher.sink.as_ptr().addr()).or_insert_with(|| (watcher.sink.clone(), Vec::new()));
        delivery.1.push((watcher.sequence, ending));
    }

    fn deliver_endings(self, block: &Arc<ExecutedBlock>) {
        for (sink, endings) in self.0.into_values() {
            if let Some(sink) = sink.upgrade() {
                sink.handle_endings(block, &endings);
            }
        }
    }
}

struct Table {
    watchers: FxHashMap<(WalletId, u64), SmallVec<[Watcher; 1]>>,
    watcher_count: usize,
    /// Whether a watcher has accepted early outcomes since the table was last empty.
    has_early_watchers: bool,
    /// No watcher expires before this slot.
    min_expiry_slot: Slot,
    sweep_time: Instant,
}

impl Table {
    /// Removes the watchers that `is_selected` accepts and whose nonce `block` consumed.
    fn match_block<'a>(
        &mut self,
        block: &'a ExecutedBlock,
        is_selected: impl Fn(&Watcher) -> bool,
    ) -> Deliveries<'a> {
        let mut deliveries = Deliveries::default();
        for (entry_index, entry) in (0..).zip(block.block.iter_entries()) {
            if self.watcher_count == 0 {
                break;
            }
            let Some(Envelope { wallet, nonce, .. }) = Envelope::peek(entry) else { continue };
            let Some(watchers) = self.watchers.get_mut(&(wallet, nonce)) else { continue };
            let receipt = block.receipts.get(entry_index as usize).expect("each entry has a receipt");
            if receipt.get_code().is_rejection() {
                continue;
            }
            watchers.retain(|watcher| {
                let is_ended = is_selected(watcher);
                if is_ended {
                    let is_executed = watcher.id == receipt.get_id();
                    let ending = if is_executed {
                        Ending::Executed { entry_index, entry }
                    } else {
                        Ending::Superseded(watcher.id)
                    };
                    deliveries.push_ending(watcher, ending);
                    self.watcher_count -= 1;
                }
                !is_ended
            });
            if watchers.is_empty() {
                self.watchers.remove(&(wallet, nonce));
            }
        }
        self.has_early_watchers &= self.watcher_count > 0;
        deliveries
    }

    /// Removes the watchers whose sink is gone, and those that expire by `slot`.
    fn sweep_watchers(&mut self, slot: Slot, deliveries: &mut Deliveries<'_>) {
        (self.watcher_count, self.min_expiry_slot, self.sweep_time) = (0, Slot(u64::MAX), Instant::now());
        self.watchers.retain(|_, watchers| {
            watchers.retain(|watcher| {
                if watcher.expiry_slot <= slot {
                    deliveries.push_ending(watcher, Ending::Expired(watcher.id));
                }
                watcher.expiry_slot > slot && watcher.sink.strong_count() > 0
            });
            self.watcher_count += watchers.len();
            self.min_expiry_slot =
                watchers.iter().map(|watcher| watcher.expiry_slot).fold(self.min_expiry_slot, Slot::min);
            !watchers.is_empty()
        });
        self.watchers.shrink_to(4 * self.watchers.len() + 4096);
    }
}

pub(crate) struct Tracker {
    capacity: usize,
    table: Mutex<Table>,
    finality_sinks: Mutex<Vec<Weak<dyn FinalitySink>>>,
}

impl Tracker {
    pub fn new(capacity: usize) -> Self {
        let (watchers, min_expiry_slot) = (FxHashMap::default(), Slot(u64::MAX));
        let table = Table {
            watchers,
            watcher_count: 0,
            has_early_watchers: false,
            min_expiry_slot,
            sweep_time: Instant::now(),
        };
        Self { capacity, table: table.into(), finality_sinks: Mutex::default() }
    }

    /// Whether a sink that has `own_count` watchers may add more. It gets no more than remains free for the others.
    /// The submission queue bounds how far the table overshoots.
    pub fn has_capacity(&self, own_count: usize) -> bool {
        let mut table = self.table.lock();
        if table.watcher_count + own_count >= self.capacity && table.sweep_time.elapsed() >= SWEEP_INTERVAL {
            table.sweep_watchers(Slot(0), &mut Deliveries::default());
        }
        table.watcher_count + own_count < self.capacity
    }

    /// Reports each of `transactions` to `sink` under its sequence number. Returns, unwatched, those that the
    /// confirmed chain has already ended.
    pub fn watch_transactions(
        &self,
        store: &ChainStore,
        mut transactions: Vec<(u64, TransactionKey)>,
        &OutcomeTarget { ref sink, accepts_early }: &OutcomeTarget,
    ) -> Vec<(u64, TransactionKey)> {
        let wallets: Vec<_> = transactions.iter().map(|(_, key)| key.wallet).collect();
        let mut table = self.table.lock();
        let view = store.read_state(ReadLevel::Confirmed);
        let (confirmed_slot, mut next_nonces) =
            (view.get_position().slot, view.get_nonces(&wallets).into_iter());
        drop(view);
        transactions.retain(|&(sequence, TransactionKey { id, wallet, nonce, expiry_slot })| {
            let has_ended = next_nonces.next().flatten() > Some(nonce) || expiry_slot <= confirmed_slot;
            if !has_ended {
                let watcher = Watcher { id, expiry_slot, sequence, sink: sink.clone(), accepts_early };
                table.has_early_watchers |= accepts_early;
                table.watchers.entry((wallet, nonce)).or_default().push(watcher);
                table.watcher_count += 1;
                table.min_expiry_slot = table.min_expiry_slot.min(expiry_slot);
            }
            has_ended
        });
        transactions
    }

    pub fn has_early_watchers(&self) -> bool {
        self.table.lock().has_early_watchers
    }

    pub fn handle_confirmed(&self, block: &Arc<ExecutedBlock>) {
        let mut table = self.table.lock();
        let mut deliveries = table.match_block(block, |_| true);
        let slot = block.block.get_header().slot;
        if table.min_expiry_slot <= slot {
            table.sweep_watchers(slot, &mut deliveries);
        }
        drop(table);
        deliveries.deliver_endings(block);
    }

    /// Matches a confirmed block that the store lacks. Nothing expires, because an earlier block may be missing.
    pub fn handle_early_receipts(&self, block: &Arc<ExecutedBlock>) {
        let deliveries = self.table.lock().match_block(block, |watcher| watcher.accepts_early);
        deliveries.deliver_endings(block);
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
