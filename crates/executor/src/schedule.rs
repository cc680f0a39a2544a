//! Decides which parts of a block run in parallel, and builds their lock queues.

use std::ops::Range;

use mesa_ledger::{Entry, VerifiedTransaction};
use mesa_types::Instruction;
use serde::{Deserialize, Serialize};

use crate::locks::{DependencyGraph, LockTable};

/// The estimated work that one hand-off carries.
const CHUNK_WEIGHT_NS: u64 = 30_000;
/// Waking the workers and joining them, with a margin: blocks of 300 orders in independent markets only tie.
const PARALLEL_FIXED_COST_NS: u64 = 1_000_000;
/// The lock queues and the merge of receipts.
const PARALLEL_COST_PER_ENTRY_NS: u64 = 300;
/// How much longer a transaction takes on a worker, whose cache does not hold the previous writes.
const PARALLEL_SLOWDOWN: u64 = 2;
/// The number of entries from which the conflicts of a whole block are estimated.
const SAMPLE_ENTRY_COUNT: usize = 256;

/// Returns the number of threads on which blocks should execute. More than four add wake-ups and no speed
/// (`journal/scheduler.md`).
pub fn count_execution_threads() -> usize {
    rayon::current_num_threads().min(4)
}

/// How a block's transactions are run. Every strategy gives the same result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Strategy {
    /// Parallel where expensive transactions form independent groups, and serial otherwise.
    #[default]
    Auto,
    /// One thread, without the scheduler.
    Serial,
    /// Always through the scheduler. It is slower than `Auto` on plain transfers, and serves to test the
    /// scheduler (`journal/scheduler.md`).
    Parallel,
}

impl Strategy {
    /// Whether a block of `entry_count` entries, which starts with `first_entries` and has an estimated serial
    /// duration of `serial_ns`, is worth lock queues. It inspects only a sample, so a block that then runs serially
    /// pays almost nothing for the decision.
    pub(crate) fn requires_planning(
        self,
        first_entries: &[Entry],
        entry_count: usize,
        serial_ns: u64,
    ) -> bool {
        let estimate_component_ns = || {
            let sample = 0..first_entries.len().min(SAMPLE_ENTRY_COUNT);
            let Segment { graph, weights, .. } =
                Segment::new(first_entries, sample.clone(), Vec::from_iter(0..sample.end as u32), 1);
            serial_ns * graph.compute_largest_component(&weights)
                / estimate_total_duration_ns(&first_entries[sample])
        };
        self.selects_scheduler(entry_count, serial_ns, 0)
            && (self == Self::Parallel
                || self.selects_scheduler(entry_count, serial_ns, estimate_component_ns()))
    }

    /// Whether `entry_count` entries with an estimated serial duration of `serial_ns` run through the scheduler.
    ///
    /// `component_ns` is the share of the largest set of entries that conflicts connect. It counts as serial even if
    /// its critical path is short, because its books then move between caches, which costs what the workers gain.
    fn selects_scheduler(self, entry_count: usize, serial_ns: u64, component_ns: u64) -> bool {
        let overhead_ns = PARALLEL_FIXED_COST_NS + PARALLEL_COST_PER_ENTRY_NS * entry_count as u64;
        let worker_ns = component_ns.max(serial_ns / count_execution_threads() as u64);
        match self {
            Self::Auto => overhead_ns + PARALLEL_SLOWDOWN * worker_ns < serial_ns,
            Self::Serial => false,
            Self::Parallel => entry_count > 1,
        }
    }
}

/// Consecutive entries, none of which writes the registry, that run in parallel.
pub(crate) struct Segment {
    pub(crate) range: Range<usize>,
    /// The entry index of each task.
    pub(crate) entry_indexes: Vec<u32>,
    pub(crate) weights: Vec<u32>,
    pub(crate) chunk_weight: u64,
    pub(crate) graph: DependencyGraph,
}

impl Segment {
    /// Queues the locks of `entry_indexes`, a permutation of `range`, in that order.
    fn new(entries: &[Entry], range: Range<usize>, entry_indexes: Vec<u32>, thread_count: u64) -> Self {
        let mut locks = LockTable::with_capacity(range.len());
        let mut weights = Vec::with_capacity(range.len());
        for entry in entry_indexes.iter().map(|index| &entries[*index as usize]) {
            locks.add_task();
            weights.push(estimate_duration_ns(entry));
            if let Some(transaction) = entry.as_transaction() {
                transaction.visit_accesses(|resource, access| locks.request_lock(resource, access));
            }
        }
        let total_weight: u64 = weights.iter().copied().map(u64::from).sum();
        let chunk_weight = (total_weight / (4 * thread_count)).clamp(1, CHUNK_WEIGHT_NS);
        Self { range, entry_indexes, weights, chunk_weight, graph: locks.finish_graph() }
    }
}

/// The parallel segments of a block, in order. The entries between them run serially.
pub(crate) struct Schedule(pub(crate) Vec<Segment>);

impl Schedule {
    /// Returns `None` if the whole block is to run serially.
    pub(crate) fn new(entries: &[Entry], strategy: Strategy) -> Option<Self> {
        let thread_count = count_execution_threads() as u64;
        let is_barrier =
            |entry: &Entry| entry.as_transaction().is_some_and(VerifiedTransaction::writes_registry);
        let mut start = 0;
        let segments = entries.split(is_barrier).filter_map(|run| {
            let range = start..start + run.len();
            start = range.end + 1;
            let serial_ns = estimate_total_duration_ns(run);
            let is_selected = |component_ns| strategy.selects_scheduler(run.len(), serial_ns, component_ns);
            let entry_indexes = range.start as u32..range.end as u32;
            (is_selected(0).then(|| Segment::new(entries, range, entry_indexes.collect(), thread_count)))
                .filter(|segment| is_selected(segment.graph.compute_largest_component(&segment.weights)))
        });
        Some(Self(segments.collect())).filter(|schedule| !schedule.0.is_empty())
    }

    /// Drops one dependency and lets the later transaction win the resulting race, on every validator alike.
    #[cfg(feature = "fault-injection")]
    pub(crate) fn inject_race(&mut self, entries: &[Entry]) {
        for segment in &mut self.0 {
            let edge = (0..segment.range.len())
                .find_map(|task| Some((task, *segment.graph.get_successors(task as u32).first()? as usize)));
            if let Some((predecessor, successor)) = edge {
                let mut entry_indexes = std::mem::take(&mut segment.entry_indexes);
                entry_indexes[predecessor..=successor].rotate_right(1);
                let thread_count = count_execution_threads() as u64;
                *segment = Segment::new(entries, segment.range.clone(), entry_indexes, thread_count);
                return;
            }
        }
    }
}

pub(crate) fn estimate_total_duration_ns(entries: &[Entry]) -> u64 {
    entries.iter().map(|entry| u64::from(estimate_duration_ns(entry))).sum()
}

/// Estimates the serial execution time of `entry`. It is never 0. The figures come from the executor benchmark.
fn estimate_duration_ns(entry: &Entry) -> u32 {
    let Some(transaction) = entry.as_transaction() else { return 20 };
    match &transaction.body.instruction {
        Instruction::Settle { legs, .. } => 100 + 60 * legs.len() as u32,
        Instruction::PlaceOrder { .. } | Instruction::CancelOrder { .. } => 600,
        Instruction::ReplaceQuotes { quotes, .. } => 300 + 450 * quotes.len() as u32,
        Instruction::Noop
        | Instruction::Transfer { .. }
        | Instruction::Mint { .. }
        | Instruction::Burn { .. }
        | Instruction::OpenWallet { .. }
        | Instruction::OpenAccount { .. }
        | Instruction::CreateAsset { .. }
        | Instruction::CreateMarket { .. }
        | Instruction::Deposit { .. }
        | Instruction::Withdraw { .. }
        | Instruction::ScheduleCancel { .. }
        | Instruction::PlaceHold { .. }
        | Instruction::CaptureHold { .. }
        | Instruction::VoidHold { .. }
        | Instruction::RotateKey { .. }
        | Instruction::SetTradeKey { .. } => 150,
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::block::LATEST_RULES_VERSION;
    use mesa_types::transaction::Authorization;
    use mesa_types::{
        AccountId, Envelope, MarketId, Quote, ShortList, Side, Slot, Transaction, TransactionBody,
        TransactionId, WalletId,
    };

    use super::*;

    /// Returns whether `Auto` plans and whether it schedules, on four threads, replacements in 12 markets by
    /// `maker_count` makers in turn.
    fn decide_schedule(entry_count: u32, maker_count: u32) -> (bool, bool) {
        let entries = Vec::from_iter((0..entry_count).map(|index| {
            let (wallet, fee_account) = (WalletId(index % maker_count), AccountId(index % maker_count));
            let envelope = Envelope { wallet, nonce: 0, expiry_slot: Slot(0), fee: 0, fee_account };
            let quote = Quote { client_order_id: 0, side: Side::Buy, price: 1, quantity: 1 };
            let quotes = ShortList::try_from_iter([quote; 6]).unwrap();
            let instruction = Instruction::ReplaceQuotes { market: MarketId(index % 12), quotes };
            let mut bytes = TransactionBody::new(envelope, ShortList::default(), instruction).encode();
            bytes.resize(bytes.len() + size_of::<Authorization>(), 0);
            Entry::new(TransactionId::ZERO, Transaction::decode(&bytes).unwrap(), LATEST_RULES_VERSION)
        }));
        rayon::ThreadPoolBuilder::new().num_threads(4).build().unwrap().install(|| {
            let serial_ns = estimate_total_duration_ns(&entries);
            let is_planned = Strategy::Auto.requires_planning(&entries, entries.len(), serial_ns);
            (is_planned, Schedule::new(&entries, Strategy::Auto).is_some())
        })
    }

    #[test]
    fn auto_schedules_only_large_blocks_in_markets_that_share_no_maker() {
        assert_eq!(decide_schedule(8_000, 36), (true, true));
        assert_eq!(decide_schedule(8_000, 37), (false, false));
        assert_eq!(decide_schedule(300, 36), (false, false));
    }
}
