//! Holds each lane's entries until the confirmed chain contains their nonces, and bounds the lane by that rate.
//!
//! Each resource that lanes share has one policy:
//!
//! - The outbox: a wallet may hold as much as remains free.
//! - A lane: wallets are served round-robin, and one may have as much pending as remains free. The lane's size follows
//!   what recent blocks took from it, and their spare capacity.
//! - Block space: lanes are served round-robin by cost, up to what a quorum can execute. Packing pauses while eight full blocks await confirmation.
//! - Work that failures can discard: half of a block's cost target, of which a wallet may take as much as remains free.
//! - Unpaid block space: a sender's unconfirmed entries are limited by the fees paid for it. A key's temporary
//!   sequences count as one sender. While no entries go unpaid, it has 16,384 on credit, and each unpaid
//!   entry suspends all credit for one block. After an unpaid one it has one at a time, and all such senders
//!   share 4 KiB per lane and slot.
//! - Batches for a peer in the same site: a quarter of a mean block per slot, and at least 32 KiB.
//! - Stored blocks: peers are served round-robin. Up to the highest block that a peer was served, it gets 16 MiB/s.
//! - A receiver's memory, relaying and verification on arrival: each is bounded per lane, and only the lane's entries
//!   in blocks renew the last two.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use mesa_types::block::Entries;
use mesa_types::{BlockClock, PayloadBuilder, SequenceId, Slot, TransactionSummary, ValidatorId};

use crate::exchange::MAX_RELAY_GROUP_SIZE;
use crate::exchange::wire::BatchId;
use crate::outbox::is_leading_nonce;
use crate::prediction::TipChange;
use crate::wallet_table::Validity;
use crate::{BATCH_BYTES, BATCH_LIFETIME_SLOTS, WalletTable};

/// [`Lane::recent_bytes`] covers about this many blocks.
pub(crate) const RECENT_BLOCK_COUNT: usize = 8;
/// A receiver holds this multiple of a lane's send limit, since it sees blocks at other times than the origin.
const RECEIVE_LIMIT_FACTOR: usize = 3;
/// What a batch counts for beyond its length, so that a byte limit also bounds tiny batches.
pub(crate) const BATCH_OVERHEAD_BYTES: usize = 256;
/// No transaction is shorter.
pub(crate) const MIN_ENTRY_BYTES: usize = 128;
/// The work that one ordered byte pays for: a relayed batch is authenticated and passed on.
const WORK_PER_ORDERED_BYTE: usize = 4;
/// A validator relays a lane's batch only now and then, but then to a whole group.
const RELAY_BURST_WORK: usize = 2 * MAX_RELAY_GROUP_SIZE * BATCH_BYTES;
/// Beyond this total, a lane is limited by its own rate alone.
const SOFT_LIMIT_BYTES: usize = 128 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum EntryState {
    /// The chain tip lacks its nonce.
    Pending,
    /// The chain tip has its nonce.
    Ordered,
    /// No block will accept it.
    Discarded,
}

pub(crate) struct PooledEntry {
    pub sequence: SequenceId,
    pub nonce: u64,
    /// Its frame within the batch.
    pub range: Range<u32>,
    /// The entries that directly follow it with its sequence's next nonces. They and it form a run.
    pub successor_count: u32,
    /// Whether it was near its sequence's nonce at the chain tip, when the two were last compared.
    pub is_leading: bool,
    /// Whether [`Pool::check_entries`] has found that a block would execute it.
    is_checked: bool,
    state: EntryState,
}

impl PooledEntry {
    #[inline]
    pub fn is_pending(&self) -> bool {
        self.state == EntryState::Pending
    }

    /// Whether an unconfirmed block has its nonce. This reads no state.
    #[inline]
    fn is_in_blocks(&self, wallets: &WalletTable) -> bool {
        wallets.find_ordered_nonces(self.sequence).is_some_and(|nonces| nonces.contains(&self.nonce))
    }

    /// Compares it with `tip_nonce`, and returns its length if it has become ordered.
    #[inline]
    fn follow_nonce(&mut self, tip_nonce: u64) -> usize {
        let (was_pending, is_ordered) = (self.is_pending(), self.nonce < tip_nonce);
        self.is_leading = is_leading_nonce(self.nonce, tip_nonce);
        self.is_checked &= !is_ordered;
        self.state = if is_ordered { EntryState::Ordered } else { EntryState::Pending };
        if was_pending && is_ordered { self.range.len() } else { 0 }
    }
}

pub(crate) struct PooledBatch {
    /// Absent if the batch was not broadcast.
    pub id: Option<BatchId>,
    /// The framed entries.
    pub frames: Bytes,
    pub entries: Vec<PooledEntry>,
    pub arrival_slot: Slot,
    /// The tip's slot when the last pending entry ended.
    end_slot: Option<Slot>,
    /// No entry expires before this slot or time.
    earliest_expiry: BlockClock,
}

impl PooledBatch {
    pub fn iter_pending(&self) -> impl DoubleEndedIterator<Item = &PooledEntry> {
        self.entries.iter().filter(|entry| entry.is_pending())
    }

    pub fn get_entry_bytes(&self, entry: &PooledEntry) -> &[u8] {
        &self.frames
            [entry.range.start as usize + PayloadBuilder::FRAME_OVERHEAD_BYTES..entry.range.end as usize]
    }

    /// Whether the chain tip has the first or the last pending entry. Leaders take a batch from its start, so this saves
    /// reading the wallets of a backlog again for each block.
    fn is_reached(&self, wallets: &WalletTable) -> bool {
        let mut entries = self.iter_pending();
        [entries.next(), entries.next_back()]
            .into_iter()
            .flatten()
            .any(|entry| entry.is_in_blocks(wallets) || entry.nonce < wallets.predict_nonce(entry.sequence))
    }

    /// Compares the entries that `is_selected` accepts with the state, and returns the length of those that became ordered.
    fn compare_entries(
        &mut self,
        wallets: &WalletTable,
        is_selected: impl Fn(&PooledEntry) -> bool,
    ) -> usize {
        wallets.preload_wallets(
            self.entries.iter().filter(|entry| is_selected(entry)).map(|entry| entry.sequence.wallet),
        );
        let entries = self.entries.iter_mut().filter(|entry| is_selected(entry));
        entries.map(|entry| entry.follow_nonce(wallets.predict_nonce(entry.sequence))).sum()
    }

    /// Follows the predicted nonces, and returns the length of the entries that became ordered. The state is read only for
    /// the entries that have left the unconfirmed blocks in a rebuild, and for a batch that the confirmed chain has reached.
    fn update_entries(&mut self, wallets: &WalletTable, is_rebuilt: bool, tip_slot: Slot) -> usize {
        let mut ordered_bytes = 0;
        if is_rebuilt {
            self.compare_entries(wallets, |entry| {
                entry.state == EntryState::Ordered && !entry.is_in_blocks(wallets)
            });
        }
        wallets.preload_rows(self.iter_pending().map(|entry| entry.sequence));
        for entry in self.entries.iter_mut().filter(|entry| entry.is_pending()) {
            let nonces =
                wallets.find_ordered_nonces(entry.sequence).filter(|nonces| nonces.start <= entry.nonce);
            ordered_bytes += nonces.map_or(0, |nonces| entry.follow_nonce(nonces.end));
        }
        if self.is_reached(wallets) {
            ordered_bytes += self.compare_entries(wallets, PooledEntry::is_pending);
        }
        let has_ended = self.iter_pending().next().is_none();
        self.end_slot = has_ended.then_some(tip_slot);
        ordered_bytes
    }
}

#[derive(Default)]
pub(crate) struct Lane {
    batches: VecDeque<PooledBatch>,
    byte_count: usize,
    /// The length of this lane's entries in recent blocks, as a decaying sum.
    recent_bytes: usize,
    /// The work for this lane that its ordered entries have not paid for, in bytes.
    unpaid_work: usize,
}

impl Lane {
    /// Iterates over the batches that have pending entries, oldest first.
    pub fn iter_batches(&self) -> impl Iterator<Item = &PooledBatch> {
        self.batches.iter().filter(|batch| batch.end_slot.is_none())
    }

    /// Returns the greatest length of those batches that arrived in one slot.
    pub fn compute_peak_bytes(&self) -> usize {
        let sums = self.iter_batches().scan((Slot::GENESIS, 0), |(slot, sum), batch| {
            *sum = batch.frames.len() + if *slot == batch.arrival_slot { *sum } else { 0 };
            *slot = batch.arrival_slot;
            Some(*sum)
        });
        sums.max().unwrap_or(0)
    }
}

pub(crate) struct Pool {
    /// The origin whose entries are followed exactly, because they set its send limit.
    validator: ValidatorId,
    lanes: BTreeMap<ValidatorId, Lane>,
    /// The send limit of an idle lane.
    base_bytes: usize,
    /// The lowest slot without a block.
    next_slot: Slot,
    /// The length of recent blocks, as a decaying sum.
    recent_bytes: usize,
    byte_count: usize,
    pub dropped_batch_count: u64,
}

impl Pool {
    pub fn new(validator: ValidatorId, base_bytes: usize) -> Self {
        Self {
            validator,
            lanes: BTreeMap::new(),
            base_bytes,
            next_slot: Slot::GENESIS,
            recent_bytes: 0,
            byte_count: 0,
            dropped_batch_count: 0,
        }
    }

    pub fn iter_lanes(&self) -> impl Iterator<Item = (ValidatorId, &Lane)> {
        self.lanes.iter().map(|(origin, lane)| (*origin, lane))
    }

    pub fn count_lanes(&self) -> usize {
        self.lanes.len()
    }

    /// Iterates over the batches of `origin` that have pending entries, oldest first.
    pub fn iter_batches(&self, origin: ValidatorId) -> impl Iterator<Item = &PooledBatch> {
        self.lanes.get(&origin).into_iter().flat_map(Lane::iter_batches)
    }

    /// Returns the length of the entries of `origin` in about the last [`RECENT_BLOCK_COUNT`] blocks.
    pub fn get_recent_bytes(&self, origin: ValidatorId) -> usize {
        self.lanes.get(&origin).map_or(0, |lane| lane.recent_bytes)
    }

    /// Returns the greatest [`Self::get_recent_bytes`] of any lane.
    pub fn compute_max_recent_bytes(&self) -> usize {
        self.lanes.values().map(|lane| lane.recent_bytes).max().unwrap_or(0)
    }

    /// Returns the length of about the last [`RECENT_BLOCK_COUNT`] blocks.
    pub fn get_recent_block_bytes(&self) -> usize {
        self.recent_bytes
    }

    /// Returns the mean length of the entries of `origin` in a recent block.
    pub fn get_mean_lane_bytes(&self, origin: ValidatorId) -> usize {
        self.get_recent_bytes(origin) / RECENT_BLOCK_COUNT
    }

    pub fn get_mean_block_bytes(&self) -> usize {
        self.recent_bytes / RECENT_BLOCK_COUNT
    }

    /// Returns the pending bytes that `origin` may have while blocks are full and not throttled.
    /// The limit follows what blocks take from its lane, so a backlog
    /// waits in the outbox, where it is shared among wallets.
    fn get_send_limit(&self, origin: ValidatorId) -> usize {
        self.base_bytes + self.get_recent_bytes(origin)
    }

    pub fn get_receive_limit(&self, origin: ValidatorId) -> usize {
        RECEIVE_LIMIT_FACTOR * self.get_send_limit(origin)
    }

    /// Adds a batch, and returns whether the chain has yet to reach it. A peer's lane at its limit loses its oldest
    /// batches, which are ordered already or which leaders have passed over.
    pub fn insert_batch(
        &mut self,
        origin: ValidatorId,
        id: Option<BatchId>,
        frames: Bytes,
        wallets: &WalletTable,
    ) -> bool {
        let (mut entries, mut end) = (Vec::with_capacity(frames.len() / MIN_ENTRY_BYTES), 0);
        let mut earliest_expiry = BlockClock::MAX;
        for entry in Entries::new(&frames) {
            let start = end;
            end += (PayloadBuilder::FRAME_OVERHEAD_BYTES + entry.len()) as u32;
            let Some(TransactionSummary { sequence, nonce, expiry, .. }) = TransactionSummary::peek(entry)
            else {
                return false;
            };
            earliest_expiry.lower_to(expiry);
            entries.push(PooledEntry {
                sequence,
                nonce,
                range: start..end,
                successor_count: 0,
                is_leading: false,
                is_checked: false,
                state: EntryState::Pending,
            });
        }
        for index in (1..entries.len()).rev() {
            let [entry, next] = &mut entries[index - 1..=index] else {
                unreachable!("the range has two entries")
            };
            if next.sequence == entry.sequence && next.nonce.checked_sub(1) == Some(entry.nonce) {
                entry.successor_count = next.successor_count + 1;
            }
        }
        // Our own sequences were just read for this batch.
        for entry in entries.iter_mut().filter(|_| origin == self.validator) {
            entry.is_leading = is_leading_nonce(entry.nonce, wallets.predict_nonce(entry.sequence));
        }
        let batch = PooledBatch {
            id,
            frames,
            entries,
            arrival_slot: self.next_slot,
            end_slot: None,
            earliest_expiry,
        };
        let is_new = !batch.is_reached(wallets);
        // A validator that has missed earlier batches underestimates the lane's rate, which is at most the chain's.
        let margin = self.recent_bytes.min(SOFT_LIMIT_BYTES.saturating_sub(self.byte_count));
        let limit = self.get_receive_limit(origin) + margin;
        let lane = self.lanes.entry(origin).or_default();
        self.byte_count -= lane.byte_count;
        while lane.byte_count > limit
            && origin != self.validator
            && let Some(oldest) = lane.batches.pop_front()
        {
            lane.byte_count -= oldest.frames.len() + BATCH_OVERHEAD_BYTES;
            self.dropped_batch_count += u64::from(oldest.end_slot.is_none());
        }
        lane.byte_count += batch.frames.len() + BATCH_OVERHEAD_BYTES;
        lane.batches.push_back(batch);
        self.byte_count += lane.byte_count;
        is_new
    }

    /// Charges the relaying of `byte_count` bytes to the lane of `origin`, unless too much of it is unpaid.
    pub fn try_charge_work(&mut self, origin: ValidatorId, byte_count: usize) -> bool {
        let limit = WORK_PER_ORDERED_BYTE * self.get_send_limit(origin) + RELAY_BURST_WORK;
        let lane = self.lanes.entry(origin).or_default();
        let is_within_limit = lane.unpaid_work <= limit;
        lane.unpaid_work += if is_within_limit { byte_count } else { 0 };
        is_within_limit
    }

    /// Lists the peers whose lanes hold `entry`.
    pub fn list_origins(&self, entry: &[u8]) -> Vec<ValidatorId> {
        let has_entry = |batch: &PooledBatch| Entries::new(&batch.frames).any(|other| other == entry);
        let lanes = self
            .iter_lanes()
            .filter(|(origin, lane)| *origin != self.validator && lane.batches.iter().any(has_entry));
        lanes.map(|(origin, _)| origin).collect()
    }

    pub fn remove_lane(&mut self, origin: ValidatorId) {
        self.lanes.remove(&origin);
    }

    /// Discards the pending entries of `origin` that `check_entry` finds rejected after the block of `confirmed`. It is not
    /// called again for a valid one, unless that may have expired or `may_be_invalid` holds.
    pub fn check_entries(
        &mut self,
        origin: ValidatorId,
        confirmed: BlockClock,
        may_be_invalid: bool,
        mut check_entry: impl FnMut(&PooledEntry, &[u8]) -> Validity,
    ) {
        let batches = self.lanes.get_mut(&origin).into_iter().flat_map(|lane| &mut lane.batches);
        for batch in batches.filter(|batch| batch.end_slot.is_none()) {
            let is_repeated = may_be_invalid || confirmed.has_reached(batch.earliest_expiry);
            for index in 0..batch.entries.len() {
                let entry = &batch.entries[index];
                if entry.is_pending() && (is_repeated || !entry.is_checked) {
                    let validity = check_entry(entry, batch.get_entry_bytes(entry));
                    batch.entries[index].is_checked = validity == Validity::Executed;
                    if validity == Validity::Rejected {
                        batch.entries[index].state = EntryState::Discarded;
                    }
                }
            }
        }
    }

    /// Follows the predicted nonces, and drops the batches that are confirmed or too old.
    pub fn update_lanes(
        &mut self,
        wallets: &WalletTable,
        change: TipChange,
        next_slot: Slot,
        confirmed_slot: Slot,
    ) {
        self.next_slot = next_slot;
        let decay_sum =
            |sum: usize| (0..change.block_count).fold(sum, |sum, _| sum - sum.div_ceil(RECENT_BLOCK_COUNT));
        self.recent_bytes = decay_sum(self.recent_bytes) + change.byte_count;
        self.lanes.retain(|origin, lane| {
            let mut ordered_bytes = 0;
            lane.batches.retain_mut(|batch| {
                let is_reached =
                    || batch.end_slot.is_none() && (*origin == self.validator || batch.is_reached(wallets));
                if change.is_rebuilt || (change.block_count > 0 && is_reached()) {
                    ordered_bytes += batch.update_entries(wallets, change.is_rebuilt, next_slot);
                }
                let is_expired = batch.arrival_slot.0 + BATCH_LIFETIME_SLOTS < next_slot.0;
                self.dropped_batch_count += u64::from(is_expired && batch.end_slot.is_none());
                !is_expired && batch.end_slot.is_none_or(|slot| slot > confirmed_slot)
            });
            lane.byte_count =
                lane.batches.iter().map(|batch| batch.frames.len() + BATCH_OVERHEAD_BYTES).sum();
            // Copies of one transaction all become ordered, but together they earn no more than the blocks hold.
            let paid_bytes = ordered_bytes.min(change.byte_count);
            lane.recent_bytes = decay_sum(lane.recent_bytes) + paid_bytes;
            lane.unpaid_work = lane.unpaid_work.saturating_sub(WORK_PER_ORDERED_BYTE * paid_bytes);
            !lane.batches.is_empty() || lane.recent_bytes > 0
        });
        self.byte_count = self.lanes.values().map(|lane| lane.byte_count).sum();
    }
}
