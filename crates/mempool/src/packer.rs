//! Builds one payload from the pool, in nonce order and round-robin among the lanes.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::iter::Peekable;
use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use foldhash::quality::FixedState;
use mesa_types::block::MAX_BLOCK_ENTRIES;
use mesa_types::{BlockClock, SequenceId, Slot, Transaction, ValidatorId};

use crate::discard_budget::DiscardBudget;
use crate::exchange::wire::BatchId;
use crate::maker_priority::is_market_entry;
use crate::pool::{MIN_ENTRY_BYTES, Pool, PooledBatch, PooledEntry};
use crate::wallet_table::Validity;
use crate::{UNPAID_BYTES_PER_SLOT, WalletTable};

/// The cost that one lane adds before the next lane is served, unless that exceeds its share of the block.
const QUANTUM_COST: u64 = 20_000;
/// More lanes than this share their budgets of skipped runs, so that the time of a scan does not grow with the lanes.
const SKIPPING_LANE_COUNT: usize = 4;
/// The entries whose senders are read together. Their records stay in the L1 cache until they are used.
pub(crate) const PRELOADED_ENTRY_COUNT: usize = 64;
/// A sender with more pending entries has a backlog.
const MAX_LIGHT_ENTRIES: u32 = 16;
/// One sender's backlog of payments passes the markets' backlogs with at most a block's target divided by this.
const PAYER_SHARE_DIVISOR: u64 = 6;

/// The block to pack, and how full it may be.
pub(crate) struct PackingRequest {
    /// The block's slot and its final timestamp.
    pub clock: BlockClock,
    pub rules_version: u8,
    pub max_byte_count: usize,
    /// Packing stops when the cost bounds sum to this.
    pub cost_target: u64,
    /// It also stops when they and the discard costs sum to this.
    pub max_cost: u64,
    /// The scan of a lane ends after this many runs that cannot be packed.
    pub max_skipped_runs: usize,
    /// Whether the executors limit `cost_target`. Light senders then go first with up to half of it, and the
    /// backlogs of payments second, up to three quarters.
    pub is_throttled: bool,
}

/// What every lane gets before any lane gets more: half of an equal share of the block.
#[derive(Clone, Copy)]
pub(crate) struct LaneShare {
    pub cost: u64,
    pub byte_count: usize,
}

impl LaneShare {
    pub fn new(block_cost: u64, block_bytes: usize, lane_count: usize) -> Self {
        let divisor = 2 * lane_count.max(1);
        Self { cost: block_cost / divisor as u64, byte_count: block_bytes / divisor }
    }
}

/// Consecutive entries of one batch that are consecutive in the payload too.
pub(crate) struct Segment {
    pub origin: ValidatorId,
    pub batch_id: Option<BatchId>,
    /// All framed entries of the batch.
    pub frames: Bytes,
    pub range: Range<u32>,
}

impl Segment {
    pub fn as_bytes(&self) -> &[u8] {
        &self.frames[self.range.start as usize..self.range.end as usize]
    }
}

#[derive(Clone, Copy)]
struct Candidate<'a> {
    origin: ValidatorId,
    batch: &'a PooledBatch,
    index: usize,
}

impl<'a> Candidate<'a> {
    fn get_entry(&self) -> &'a PooledEntry {
        &self.batch.entries[self.index]
    }
}

struct Packer<'a> {
    request: &'a PackingRequest,
    wallets: &'a mut WalletTable,
    /// The first entries of the runs that were reached before their predecessor.
    waiting: HashMap<(SequenceId, u64), Candidate<'a>>,
    /// The cost that each sequence with a backlog may still add in the current scan.
    quotas: HashMap<SequenceId, u64>,
    unpaid_bytes: HashMap<ValidatorId, usize>,
    discard_budget: DiscardBudget,
    segments: Vec<Segment>,
    byte_count: usize,
    entry_count: usize,
    cost: u64,
    is_full: bool,
    /// The cost and the length that the block may reach during a lane's first turn.
    first_turn_end: Option<(u64, usize)>,
    /// Whether an entry has not fitted into that turn.
    has_ended_turn: bool,
    /// The waiting runs that were unblocked during a first turn, and did not fit into it.
    postponed_runs: Vec<(SequenceId, u64)>,
}

/// Selects the entries of a child of the predicted tip, and records them in `wallets`. It uses only the batches that
/// `is_available` accepts.
pub(crate) fn select_entries(
    pool: &Pool,
    wallets: &mut WalletTable,
    request: &PackingRequest,
    is_available: &impl Fn(BatchId) -> bool,
) -> Vec<Segment> {
    let (waiting, unpaid_bytes, segments, byte_count, entry_count, cost, is_full, quotas) =
        Default::default();
    let discard_budget = DiscardBudget::new(request.cost_target);
    let mut packer = Packer {
        request,
        wallets,
        waiting,
        quotas,
        unpaid_bytes,
        discard_budget,
        segments,
        byte_count,
        entry_count,
        cost,
        is_full,
        first_turn_end: None,
        has_ended_turn: false,
        postponed_runs: Vec::new(),
    };
    if request.is_throttled {
        let backlogs = find_backlogs(pool, request);
        packer.quotas.extend(backlogs.iter().map(|backlog| (backlog.sequence, 0)));
        if !backlogs.is_empty() {
            packer.scan_lanes(pool, request.cost_target / 2, is_available);
        }
        let payers = Vec::from_iter(backlogs.iter().filter(|backlog| !backlog.is_market));
        if (1..backlogs.len()).contains(&payers.len()) {
            packer.quotas.extend(
                payers.iter().map(|backlog| (backlog.sequence, request.cost_target / PAYER_SHARE_DIVISOR)),
            );
            packer.scan_lanes(pool, request.cost_target / 4 * 3, is_available);
        }
        packer.quotas.clear();
    }
    packer.scan_lanes(pool, request.cost_target, is_available);
    packer.segments
}

/// Entries that cannot be packed stay in the pool, so this bounds the time that each block spends on them.
fn count_skippable_runs(pool: &Pool, origin: ValidatorId, request: &PackingRequest) -> usize {
    let max_count =
        request.max_skipped_runs * SKIPPING_LANE_COUNT / pool.count_lanes().max(SKIPPING_LANE_COUNT);
    pool.get_receive_limit(origin).div_ceil(MIN_ENTRY_BYTES).min(max_count)
}

/// A sequence that has over [`MAX_LIGHT_ENTRIES`] among the pending entries that the scan of one lane may skip.
struct Backlog {
    sequence: SequenceId,
    /// Whether its first entry above that number is a market instruction.
    is_market: bool,
}

fn find_backlogs(pool: &Pool, request: &PackingRequest) -> Vec<Backlog> {
    let (mut counts, mut backlogs) = (HashMap::<SequenceId, u32>::default(), Vec::new());
    for (origin, lane) in pool.iter_lanes() {
        counts.clear();
        let entries =
            lane.iter_batches().flat_map(|batch| batch.iter_pending().map(move |entry| (batch, entry)));
        for (batch, entry) in entries.take(count_skippable_runs(pool, origin, request)) {
            let count = counts.entry(entry.sequence).or_default();
            if *count == MAX_LIGHT_ENTRIES {
                backlogs.push(Backlog {
                    sequence: entry.sequence,
                    is_market: is_market_entry(batch.get_entry_bytes(entry)),
                });
            }
            *count += 1;
        }
    }
    backlogs
}

/// A position in one lane.
struct LaneScan<I: Iterator> {
    origin: ValidatorId,
    /// It omits the batches that arrived before this slot.
    first_slot: Slot,
    batches: Peekable<I>,
    /// That of the next entry in the first of `batches`.
    index: usize,
    /// The senders of that batch have been read up to this index.
    preloaded_end: usize,
    /// The runs that it may still skip.
    skippable_count: usize,
    is_first_turn: bool,
}

impl<'a, I: Iterator<Item = &'a PooledBatch>> LaneScan<I> {
    /// Returns false at the lane's end. An entry that is not packed takes its run with it, so that a wallet's backlog
    /// counts as a few skips.
    fn offer_next_entry(&mut self, packer: &mut Packer<'a>) -> bool {
        let Some(&batch) = self.batches.peek() else { return false };
        if let [entry, ..] = &batch.entries[self.index..]
            && entry.is_pending()
        {
            if self.index >= self.preloaded_end {
                self.preloaded_end = batch.entries.len().min(self.index + PRELOADED_ENTRY_COUNT);
                let entries =
                    batch.entries[self.index..self.preloaded_end].iter().filter(|entry| entry.is_pending());
                packer.wallets.preload_senders(entries.map(|entry| entry.sequence));
            }
            if !packer.offer_entry(Candidate { origin: self.origin, batch, index: self.index }) {
                if packer.has_ended_turn {
                    return true;
                }
                self.skippable_count -= 1;
                self.index += entry.successor_count as usize;
            }
        }
        self.index += 1;
        if self.index >= batch.entries.len() {
            self.batches.next();
            (self.index, self.preloaded_end) = (0, 0);
        }
        true
    }
}

impl<'a> Packer<'a> {
    /// Serves the lanes round-robin, until the block's cost reaches `end_cost`.
    ///
    /// A first turn ends before the entry that would exceed the lane's share, so no expensive entry and no long run of
    /// another lane can displace that share. Later turns end after the entry that reaches the quantum.
    fn scan_lanes(&mut self, pool: &'a Pool, end_cost: u64, is_available: &impl Fn(BatchId) -> bool) {
        let request = self.request;
        let start_scan = |origin, first_slot: Slot, is_first_turn| {
            let batches = pool
                .iter_batches(origin)
                .filter(move |batch| batch.arrival_slot >= first_slot && batch.id.is_none_or(is_available));
            let skippable_count = count_skippable_runs(pool, origin, request);
            LaneScan {
                origin,
                first_slot,
                batches: batches.peekable(),
                index: 0,
                preloaded_end: 0,
                skippable_count,
                is_first_turn,
            }
        };
        let recent_slot = Slot(request.clock.slot.0.saturating_sub(Slot::PER_WINDOW / 2));
        let mut lanes =
            VecDeque::from_iter(pool.iter_lanes().map(|(origin, _)| start_scan(origin, Slot::GENESIS, true)));
        // A hash, because the slot's remainder would favor the same lane in every window of this leader.
        lanes.rotate_left(FixedState::default().hash_one(request.clock.slot) as usize % lanes.len().max(1));
        // A round must fit into the block, or the lanes that follow the busy ones would starve.
        let quantum_cost =
            (end_cost.saturating_sub(self.cost) / lanes.len().max(1) as u64).clamp(1, QUANTUM_COST);
        let quantum_bytes = (request.max_byte_count / lanes.len().max(1)).max(1);
        let free_bytes = request.max_byte_count - self.byte_count;
        let share = LaneShare::new(end_cost.saturating_sub(self.cost), free_bytes, lanes.len());
        self.waiting.clear();
        while !self.is_full
            && self.cost < end_cost
            && let Some(mut scan) = lanes.pop_front()
        {
            let is_first_turn = std::mem::take(&mut scan.is_first_turn);
            self.first_turn_end =
                is_first_turn.then_some((self.cost + share.cost, self.byte_count + share.byte_count));
            let (turn_end_cost, turn_end_bytes) =
                self.first_turn_end.unwrap_or((self.cost + quantum_cost, self.byte_count + quantum_bytes));
            while !self.is_full
                && !self.has_ended_turn
                && self.cost < turn_end_cost
                && self.byte_count < turn_end_bytes
                && scan.skippable_count > 0
                && scan.offer_next_entry(self)
            {}
            (self.first_turn_end, self.has_ended_turn) = (None, false);
            if scan.skippable_count > 0 {
                lanes.extend(scan.batches.peek().is_some().then_some(scan));
            } else if scan.first_slot < recent_slot {
                // Otherwise many wallets with nonce gaps would hide all later entries of their origin.
                lanes.push_front(start_scan(scan.origin, recent_slot, is_first_turn));
            }
            if lanes.front().is_none_or(|scan| !scan.is_first_turn) {
                for (sequence, nonce) in std::mem::take(&mut self.postponed_runs) {
                    self.append_waiting(sequence, nonce);
                }
            }
        }
    }

    /// Packs `candidate` if it has its sequence's next nonce, followed by the waiting runs that it unblocks. Returns
    /// whether the block or its ancestors have its nonce.
    fn offer_entry(&mut self, candidate: Candidate<'a>) -> bool {
        let &PooledEntry { sequence, nonce, .. } = candidate.get_entry();
        if self.has_spent_quota(sequence) {
            return false;
        }
        let expected_nonce = self.wallets.predict_nonce(sequence);
        if nonce > expected_nonce {
            self.insert_waiting(candidate);
        }
        if nonce == expected_nonce && !self.is_full && self.append_entry(candidate) {
            self.append_waiting(sequence, nonce + 1);
            return true;
        }
        nonce < expected_nonce
    }

    /// Packs the waiting runs of `sequence` from `nonce` on, while that is its next one.
    fn append_waiting(&mut self, sequence: SequenceId, mut nonce: u64) {
        while !self.waiting.is_empty()
            && !self.is_full
            && nonce == self.wallets.predict_nonce(sequence)
            && let Some(next) = self.waiting.remove(&(sequence, nonce))
        {
            if !(next.get_entry().is_pending() && self.append_entry(next)) && self.has_ended_turn {
                self.insert_waiting(next);
                return self.postponed_runs.push((sequence, nonce));
            }
            if next.get_entry().successor_count > 0 {
                self.insert_waiting(Candidate { index: next.index + 1, ..next });
            }
            nonce += 1;
        }
    }

    fn has_spent_quota(&self, sequence: SequenceId) -> bool {
        self.quotas.get(&sequence) == Some(&0)
    }

    /// Of two runs that start with the same nonce, it keeps the longer.
    fn insert_waiting(&mut self, candidate: Candidate<'a>) {
        let entry = candidate.get_entry();
        let waiting = self.waiting.entry((entry.sequence, entry.nonce)).or_insert(candidate);
        if waiting.get_entry().successor_count < entry.successor_count {
            *waiting = candidate;
        }
    }

    /// Appends the entry if it fits, will consume its nonce, and is within its quota, its sender's allowance and the discard budget.
    fn append_entry(&mut self, candidate: Candidate<'a>) -> bool {
        let (Candidate { origin, batch, .. }, entry) = (candidate, candidate.get_entry());
        let &PackingRequest { clock, rules_version, max_byte_count, cost_target, max_cost, .. } =
            self.request;
        let bytes = batch.get_entry_bytes(entry);
        let Ok(transaction) = Transaction::decode(bytes) else { return false };
        let sender = self.wallets.identify_sender(entry.sequence, bytes);
        if self.has_spent_quota(entry.sequence)
            || entry.nonce >= self.wallets.get_nonce_limit(entry.sequence, sender)
            || self.wallets.check_transaction(&transaction, clock, rules_version) != Validity::Executed
        {
            return false;
        }
        let cost = transaction.compute_cost_bound();
        self.has_ended_turn = self.first_turn_end.is_some_and(|(end_cost, end_bytes)| {
            self.cost + cost > end_cost || self.byte_count + entry.range.len() > end_bytes
        });
        if self.has_ended_turn {
            return false;
        }
        if self.wallets.has_unpaid_fee(sender) {
            let unpaid_bytes = self.unpaid_bytes.entry(origin).or_default();
            if *unpaid_bytes >= UNPAID_BYTES_PER_SLOT {
                return false;
            }
            *unpaid_bytes += entry.range.len();
        }
        if self.byte_count + entry.range.len() > max_byte_count {
            self.is_full = true;
            return false;
        }
        let discard_cost = transaction.body.instruction.get_discard_cost();
        if !self.discard_budget.try_charge_cost(entry.sequence.wallet, discard_cost) {
            return false;
        }
        self.byte_count += entry.range.len();
        self.entry_count += 1;
        self.cost += cost;
        if let Some(quota) = self.quotas.get_mut(&entry.sequence) {
            *quota = quota.saturating_sub(cost);
        }
        self.is_full = self.cost >= cost_target
            || self.cost + self.discard_budget.get_spent_cost() >= max_cost
            || self.entry_count >= MAX_BLOCK_ENTRIES;
        self.wallets.record_ordered(bytes, (entry.sequence, entry.nonce), clock.slot);
        match self.segments.last_mut() {
            Some(last)
                if last.frames.as_ptr() == batch.frames.as_ptr() && last.range.end == entry.range.start =>
            {
                last.range.end = entry.range.end;
            }
            _ => self.segments.push(Segment {
                origin,
                batch_id: batch.id,
                frames: batch.frames.clone(),
                range: entry.range.clone(),
            }),
        }
        true
    }
}
