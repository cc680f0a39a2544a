//! Follows sampled transactions at their origin, and divides each one's latency into consecutive stages.
//!
//! All times are from the origin's own clock. Nothing depends on the result, so any event may be lost.

mod table;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use mesa_types::block::Entries;
use mesa_types::{Block, BlockId, Envelope, Slot, WalletId};
use rustc_hash::FxHashMap;

pub use self::table::{LatencySample, LatencyTable, LatencyTotals};

const MAX_TRANSACTIONS: usize = 1 << 14;
const MAX_BLOCKS: usize = 512;
const MAX_DELAYS: usize = 512;
/// A transaction without an outcome for this long is forgotten.
const TRACE_TIMEOUT: Duration = Duration::from_secs(60);

macro_rules! define_labels {
    ($(#[$attribute:meta])* $name:ident { $($(#[$variant_attribute:meta])* $variant:ident => $label:literal,)* }) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum $name {
            $($(#[$variant_attribute])* $variant,)*
        }

        impl $name {
            /// The number of variants.
            pub const COUNT: usize = [$($label),*].len();
            /// Every variant, in order.
            pub const ALL: [Self; Self::COUNT] = [$(Self::$variant),*];

            /// Returns the name in metrics and reports.
            pub fn get_name(self) -> &'static str {
                [$($label),*][self as usize]
            }
        }
    };
}

define_labels! {
    /// A part of a transaction's latency. Each starts when the previous one ends.
    LatencyStage {
        /// Until the origin has accepted the transaction.
        Admission => "admission",
        /// Until it has sent it in a batch.
        Lane => "lane",
        /// Until it has the block that confirms the transaction.
        Ordering => "ordering",
        /// Until it knows a quorum of ACKs.
        Certification => "certification",
        /// Until it knows a quorum of votes.
        Voting => "voting",
        /// Until its own executors, or a peer, have supplied the receipt.
        Execution => "execution",
        /// Until it has queued the outcome for the client.
        Publication => "publication",
    }
}

define_labels! {
    /// Why the stage that most exceeded its median did so. It is `origin_pause` if the consensus thread woke late for
    /// over half of that excess, and otherwise the first cause of that stage that applies.
    ///
    /// Causes are inferred from what the origin sees, so `late_acks` and `late_votes` do not name the slow peer, and a
    /// leader's pause or slow fsync appears as `late_inclusion` or `late_block`. Packet loss has no cause of its own.
    LatencyCause {
        /// The origin's consensus thread did not run when it was due.
        OriginPause => "origin_pause",
        /// The origin's admission or committer was slow.
        OriginQueue => "origin_queue",
        /// The origin's executors finished after the quorum.
        OriginExecution => "origin_execution",
        /// The transaction waited for its lane's timer or limit, or for an earlier nonce.
        LaneWait => "lane_wait",
        /// It was first in a block that was not confirmed.
        AbandonedBlock => "abandoned_block",
        /// The chain skipped slots while it waited for a block.
        SkippedSlots => "skipped_slots",
        /// The origin had a proposal, and lacked one of its batches.
        MissingBatch => "missing_batch",
        /// No block arrived for a long time, although no slot was skipped.
        LateBlock => "late_block",
        /// Blocks arrived without it, because they were full or their leader lacked its batch.
        LateInclusion => "late_inclusion",
        /// The quorum was late while the origin's own fsync was slow.
        SlowFsync => "slow_fsync",
        /// The votes were late, and so was the origin's own execution, which preceded them.
        SlowExecution => "slow_execution",
        /// Other validators or their links delayed the quorum of ACKs.
        LateAcks => "late_acks",
        /// Other validators or their links delayed the quorum of votes.
        LateVotes => "late_votes",
    }
}

/// An argument of [`LatencyTracer::handle_event`].
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
pub enum TraceEvent {
    /// Starts tracing a transaction whose admission has taken `duration`.
    Admitted { wallet: WalletId, nonce: u64, duration: Duration },
    /// These framed entries were sent in our lane.
    Sent(Bytes),
    /// The block has joined the tree.
    Stored(Block),
    /// The result of [`Core::get_quorum_slots`](mesa_consensus::Core::get_quorum_slots) has changed.
    QuorumSlots([Slot; 2]),
    /// Both executors have run the block.
    Executed(BlockId),
    /// The block's outcomes are queued for the clients.
    Reported(BlockId),
    /// A pause, an fsync or a wait for a batch has ended after this time.
    Delay(LatencyCause, Duration),
}

impl TraceEvent {
    /// Returns a [`Self::Delay`], unless `duration` is too short to explain a slow transaction.
    pub fn from_delay(cause: LatencyCause, duration: Duration) -> Option<Self> {
        (duration >= Duration::from_millis(3)).then_some(Self::Delay(cause, duration))
    }
}

type TransactionKey = (WalletId, u64);

struct TracedTransaction {
    submitted_at: Duration,
    admitted_at: Duration,
    sent_at: Option<Duration>,
    block_count: u32,
}

struct TracedBlock {
    id: BlockId,
    slot: Slot,
    /// The slots without a block, since the genesis.
    skipped_slot_count: u64,
    stored_at: Duration,
    /// When a certificate and a confirmation had reached its slot.
    quorum_times: [Option<Duration>; 2],
    executed_at: Option<Duration>,
    transactions: Vec<TransactionKey>,
}

/// One validator's traces. Times are monotonic, from any origin.
#[derive(Default)]
pub struct LatencyTracer {
    transactions: FxHashMap<TransactionKey, TracedTransaction>,
    /// In the order of arrival.
    blocks: VecDeque<TracedBlock>,
    quorum_slots: [Slot; 2],
    delays: VecDeque<(LatencyCause, Range<Duration>)>,
    /// An estimate of each stage's median.
    medians: [Duration; LatencyStage::COUNT],
    next_sweep_time: Duration,
}

fn iter_keys(entries: Entries<'_>) -> impl Iterator<Item = TransactionKey> {
    entries.filter_map(Envelope::peek).map(|envelope| (envelope.wallet, envelope.nonce))
}

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, max_length: usize) {
    if queue.len() == max_length {
        queue.pop_front();
    }
    queue.push_back(value);
}

impl LatencyTracer {
    /// Applies an event that happened at `now`, and returns the transactions that it completes.
    pub fn handle_event(&mut self, now: Duration, event: TraceEvent) -> Vec<LatencySample> {
        match event {
            TraceEvent::Admitted { wallet, nonce, duration } => {
                self.start_trace(now, (wallet, nonce), duration)
            }
            TraceEvent::Sent(frames) => {
                for key in iter_keys(Entries::new(&frames)) {
                    if let Some(transaction) = self.transactions.get_mut(&key) {
                        transaction.sent_at.get_or_insert(now);
                    }
                }
            }
            TraceEvent::Stored(block) => self.insert_block(now, &block),
            TraceEvent::QuorumSlots(slots) => {
                self.quorum_slots = slots;
                for block in &mut self.blocks {
                    for (time, _) in
                        block.quorum_times.iter_mut().zip(slots).filter(|(_, slot)| block.slot <= *slot)
                    {
                        time.get_or_insert(now);
                    }
                }
            }
            TraceEvent::Executed(id) => {
                if let Some(block) = self.blocks.iter_mut().rfind(|block| block.id == id) {
                    block.executed_at.get_or_insert(now);
                }
            }
            TraceEvent::Reported(id) => {
                if let Some(index) = self.blocks.iter().rposition(|block| block.id == id) {
                    let keys = std::mem::take(&mut self.blocks[index].transactions);
                    return keys.into_iter().filter_map(|key| self.finish_trace(now, key, index)).collect();
                }
            }
            TraceEvent::Delay(cause, duration) => {
                push_bounded(&mut self.delays, (cause, now.saturating_sub(duration)..now), MAX_DELAYS)
            }
        }
        Vec::new()
    }

    fn start_trace(&mut self, now: Duration, key: TransactionKey, duration: Duration) {
        if now >= self.next_sweep_time {
            self.transactions.retain(|_, transaction| now < transaction.admitted_at + TRACE_TIMEOUT);
            self.next_sweep_time = now + TRACE_TIMEOUT / 8;
        }
        if self.transactions.len() < MAX_TRANSACTIONS {
            let submitted_at = now.saturating_sub(duration);
            let transaction =
                TracedTransaction { submitted_at, admitted_at: now, sent_at: None, block_count: 0 };
            self.transactions.entry(key).or_insert(transaction);
        }
    }

    fn insert_block(&mut self, now: Duration, block: &Block) {
        let (header, mut transactions) = (block.get_header(), Vec::new());
        if !self.transactions.is_empty() {
            for key in iter_keys(Entries::new(block.get_payload())) {
                if let Some(transaction) = self.transactions.get_mut(&key) {
                    transaction.block_count = transaction.block_count.saturating_add(1);
                    transactions.push(key);
                }
            }
        }
        let block = TracedBlock {
            id: block.get_id(),
            slot: header.slot,
            skipped_slot_count: header.slot.0.saturating_sub(header.height),
            stored_at: now,
            quorum_times: self.quorum_slots.map(|slot| (header.slot <= slot).then_some(now)),
            executed_at: None,
            transactions,
        };
        push_bounded(&mut self.blocks, block, MAX_BLOCKS);
    }

    fn finish_trace(
        &mut self,
        now: Duration,
        key: TransactionKey,
        block_index: usize,
    ) -> Option<LatencySample> {
        let (transaction, block) = (self.transactions.remove(&key)?, &self.blocks[block_index]);
        let TracedTransaction { submitted_at, admitted_at, sent_at, .. } = transaction;
        let [certified_at, confirmed_at] = block.quorum_times.map(|time| time.unwrap_or(now));
        // A leader packs its own transactions without sending them.
        let sent_at = sent_at.filter(|time| *time <= block.stored_at).unwrap_or(admitted_at);
        let executed_at = block.executed_at.unwrap_or(now);
        let mut start = submitted_at;
        let intervals = [admitted_at, sent_at, block.stored_at, certified_at, confirmed_at, executed_at, now]
            .map(|end| {
                let end = end.max(start);
                std::mem::replace(&mut start, end)..end
            });
        let stages = intervals.each_ref().map(|interval| interval.end - interval.start);
        let get_excess =
            |stage: &LatencyStage| stages[*stage as usize].saturating_sub(self.medians[*stage as usize]);
        let stage = LatencyStage::ALL.into_iter().max_by_key(get_excess)?;
        let cause =
            self.find_cause(&transaction, block_index, stage, &intervals[stage as usize], get_excess(&stage));
        for (median, duration) in self.medians.iter_mut().zip(stages) {
            // Equal steps in both directions settle where half of the values are higher.
            let step = (*median / 512).max(Duration::from_micros(50));
            *median = duration.clamp(median.saturating_sub(step), *median + step);
        }
        Some(LatencySample { submitted_at, stages, cause })
    }

    /// Explains why `stage`, which lasted for `interval`, took `excess` longer than its median.
    fn find_cause(
        &self,
        transaction: &TracedTransaction,
        block_index: usize,
        stage: LatencyStage,
        interval: &Range<Duration>,
        excess: Duration,
    ) -> LatencyCause {
        let block = &self.blocks[block_index];
        let is_delayed_by = |cause| self.sum_delays(cause, interval) > excess / 2;
        let is_slow_execution = |time| (interval.start + excess / 2..interval.end).contains(&time);
        match stage {
            _ if is_delayed_by(LatencyCause::OriginPause) => LatencyCause::OriginPause,
            LatencyStage::Admission | LatencyStage::Publication => LatencyCause::OriginQueue,
            LatencyStage::Execution => LatencyCause::OriginExecution,
            LatencyStage::Lane => LatencyCause::LaneWait,
            LatencyStage::Ordering if transaction.block_count > 1 => LatencyCause::AbandonedBlock,
            LatencyStage::Ordering => {
                let earlier_index =
                    self.blocks.range(..block_index).rposition(|block| block.stored_at <= interval.start);
                let blocks = self.blocks.range(earlier_index.unwrap_or(0)..=block_index);
                let arrival_times = blocks.clone().map(|block| block.stored_at.max(interval.start));
                let mut gaps = arrival_times.clone().zip(arrival_times.skip(1));
                if blocks.clone().any(|earlier| earlier.skipped_slot_count < block.skipped_slot_count) {
                    LatencyCause::SkippedSlots
                } else if is_delayed_by(LatencyCause::MissingBatch) {
                    LatencyCause::MissingBatch
                } else if gaps.any(|(start, end)| end > start + excess) {
                    LatencyCause::LateBlock
                } else {
                    LatencyCause::LateInclusion
                }
            }
            _ if is_delayed_by(LatencyCause::SlowFsync) => LatencyCause::SlowFsync,
            LatencyStage::Certification => LatencyCause::LateAcks,
            LatencyStage::Voting if block.executed_at.is_some_and(is_slow_execution) => {
                LatencyCause::SlowExecution
            }
            LatencyStage::Voting => LatencyCause::LateVotes,
        }
    }

    /// Sums the parts of the delays with `cause` that lie in `interval`.
    fn sum_delays(&self, cause: LatencyCause, interval: &Range<Duration>) -> Duration {
        let recent = self.delays.iter().rev().take_while(|(_, delay)| delay.end > interval.start);
        (recent.filter(|(other, _)| *other == cause))
            .map(|(_, delay)| delay.end.min(interval.end).saturating_sub(delay.start.max(interval.start)))
            .sum()
    }
}
