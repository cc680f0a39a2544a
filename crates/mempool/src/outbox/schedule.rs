//! Shares an origin's lane among the nonce sequences of its wallets, round-robin.
//!
//! Each interval's first batch serves every waiting wallet once, so it stays short beside one wallet's backlog. A
//! backlog is paced: each interval may carry about 32 KiB more than the last, up to an eighth of a full block, and
//! beyond that its rate grows only with the blocks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use mesa_types::cost::REVERSAL_DISCARD_COST;
use mesa_types::{PayloadBuilder, SequenceId, Slot, Transaction};

use super::sequence_queue::SequenceQueue;
use super::{OutboxError, PendingTransaction};
use crate::allowances::SenderId;
use crate::lane_limits::LaneLimits;
use crate::maker_priority::is_market_entry;
use crate::pool::MIN_ENTRY_BYTES;
use crate::{BATCH_BYTES, BATCH_LIFETIME_SLOTS, UNPAID_BYTES_PER_SLOT, WalletTable};

/// The length that one sequence adds before the next sequence is served.
const QUANTUM_BYTES: usize = 1 << 10;
const QUANTUM_ENTRIES: u64 = (QUANTUM_BYTES / MIN_ENTRY_BYTES) as u64;
/// The same in discard cost. It is the highest of one entry, so cheaper entries get an equal share.
const QUANTUM_DISCARD_COST: u64 = REVERSAL_DISCARD_COST;
/// A sequence that moves here from another origin brings transactions that unconfirmed blocks contain. More than this
/// many are skipped, because its new ones would wait behind them.
const MAX_REPEATED_ENTRIES: u64 = (BATCH_BYTES / MIN_ENTRY_BYTES) as u64;

/// A transaction behind a nonce gap is sent once it is this near to the chain tip. Its gap may be a request that arrives
/// late, and it is then sent again.
const MAX_BLOCKED_LEAD: u64 = 1_024;

/// Whether `nonce` is within two quanta of its sequence's `tip_nonce`. The later ones are that sequence's backlog.
pub(crate) fn is_leading_nonce(nonce: u64, tip_nonce: u64) -> bool {
    nonce.saturating_sub(tip_nonce) < 2 * QUANTUM_ENTRIES
}

/// When a sequence can add its next transaction.
enum Eligibility {
    Now,
    NextSlot,
    /// When it is the first that waits for the lane's discard cost to fall.
    AfterDiscardCost,
    /// After a submission or a confirmation, which schedule it again.
    Idle,
}

/// The pending entries of this validator's lane that the next block could contain.
#[derive(Default)]
pub(crate) struct LaneUsage {
    /// The length of those that have a leading nonce.
    pub leading_bytes: usize,
    /// The part of that which leaders pack last, because a backlog of market instructions follows it. It delays no payment.
    pub deferred_bytes: usize,
    /// The number and the length of those in the temporary sequences of each key.
    temporary_shares: HashMap<SenderId, (u64, usize)>,
}

impl LaneUsage {
    #[inline]
    pub fn add_entry(&mut self, sender: SenderId, byte_count: usize, is_leading: bool) {
        self.leading_bytes += if is_leading { byte_count } else { 0 };
        if sender.is_temporary {
            let share = self.temporary_shares.entry(sender).or_default();
            *share = (share.0 + 1, share.1 + byte_count);
        }
    }

    /// Returns the number and the length of the entries of `sender` if it has temporary sequences, and otherwise zeros.
    #[inline]
    fn get_temporary_share(&self, sender: SenderId) -> (u64, usize) {
        sender.is_temporary.then(|| self.temporary_shares.get(&sender).copied()).flatten().unwrap_or_default()
    }
}

/// The sequences that may have transactions for the lane.
#[derive(Default)]
pub(super) struct Schedule {
    /// Each sequence with the slot since which it has waited.
    ready_sequences: VecDeque<(SequenceId, Slot)>,
    deferred_sequences: Vec<SequenceId>,
    /// The sequences whose next transaction has a discard cost. While several wait, each adds a quantum in turn.
    discarding_sequences: VecDeque<(SequenceId, Slot)>,
    pub free_discard_cost: u64,
    /// The nonce below which each sequence relies on unconfirmed blocks. See [`MAX_REPEATED_ENTRIES`].
    skip_end_nonces: BTreeMap<SequenceId, u64>,
    next_slot: Slot,
    /// What sequences with an unpaid fee have added in this slot.
    unpaid_bytes: usize,
    pub limits: LaneLimits,
    usage: LaneUsage,
    /// Whether the last block left half of the bytes that congest the lane.
    may_be_congested: bool,
}

impl Schedule {
    pub fn has_ready_sequence(&self) -> bool {
        !self.ready_sequences.is_empty()
            || (self.free_discard_cost > 0 && !self.discarding_sequences.is_empty())
    }

    /// Counts what waits for a block, without the sequences' backlogs, which delay only their own sequence.
    fn count_waiting_bytes(&self) -> usize {
        self.usage.leading_bytes - self.usage.deferred_bytes + self.ready_sequences.len() * MIN_ENTRY_BYTES
    }

    pub fn set_lane_usage(&mut self, limits: LaneLimits, usage: LaneUsage, has_new_block: bool) {
        (self.limits, self.usage) = (limits, usage);
        // Only a block changes this, so a window timeout alone congests no lane.
        if has_new_block {
            self.may_be_congested = self.count_waiting_bytes() > limits.congested_bytes / 2;
        }
    }

    pub fn is_congested(&self) -> bool {
        self.may_be_congested && self.count_waiting_bytes() > self.limits.congested_bytes
    }

    /// Adds `sequence` if it has an unsent transaction.
    pub fn insert_sequence(&mut self, sequence: SequenceId, queue: &mut SequenceQueue) {
        if !queue.is_scheduled && queue.find_from(queue.unsent_nonce).is_some() {
            queue.is_scheduled = true;
            self.ready_sequences.push_back((sequence, self.next_slot));
        }
    }

    /// Makes the skipped transactions due again that the chain tip no longer contains.
    pub fn reschedule_skipped(
        &mut self,
        sequences: &mut HashMap<SequenceId, SequenceQueue>,
        table: &WalletTable,
    ) {
        for (sequence, end_nonce) in std::mem::take(&mut self.skip_end_nonces) {
            let Some(queue) = sequences.get_mut(&sequence) else { continue };
            let tip_nonce = table.predict_nonce(sequence);
            if tip_nonce < end_nonce {
                queue.unsent_nonce = queue.unsent_nonce.min(tip_nonce);
                self.insert_sequence(sequence, queue);
            } else if queue.confirmed_nonce < end_nonce {
                self.skip_end_nonces.insert(sequence, end_nonce);
            }
        }
    }

    pub fn start_slot(&mut self, next_slot: Slot) {
        // Slots that passed at once, as after a restart, say nothing about the load.
        let skipped_count = next_slot.0.saturating_sub(self.next_slot.0 + BATCH_LIFETIME_SLOTS / 2);
        if skipped_count > 0 {
            let waiting_sequences = self.ready_sequences.iter_mut().chain(&mut self.discarding_sequences);
            waiting_sequences.for_each(|(_, slot)| slot.0 += skipped_count);
        }
        (self.next_slot, self.unpaid_bytes) = (next_slot, 0);
        self.ready_sequences.extend(self.deferred_sequences.drain(..).map(|sequence| (sequence, next_slot)));
    }

    /// Refuses `transaction` while its round takes longer than a batch lives, so that overload causes quick refusals
    /// instead of a long queue. A nonce below one that its sequence has pending is exempt, because that one waits for it.
    /// A sequence with a backlog would wait for many rounds, so it is refused from half of that delay.
    pub fn check_delay(
        &self,
        queue: &SequenceQueue,
        transaction: &PendingTransaction,
    ) -> Result<(), OutboxError> {
        let has_backlog = queue
            .find_from(queue.unsent_nonce.max(queue.confirmed_nonce).saturating_add(QUANTUM_ENTRIES))
            .is_some();
        let max_slots = if has_backlog { BATCH_LIFETIME_SLOTS / 2 } else { BATCH_LIFETIME_SLOTS };
        let is_slow = |round: &VecDeque<(SequenceId, Slot)>| {
            round.front().is_some_and(|(_, slot)| slot.0 + max_slots < self.next_slot.0)
        };
        // A cheap flood keeps the round of discard costs long, so that one must not refuse a single order.
        let is_congested = is_slow(&self.ready_sequences)
            || (has_backlog
                && is_slow(&self.discarding_sequences)
                && Transaction::peek_discard_cost(&transaction.bytes) > 0);
        let is_refused = is_congested && queue.find_from(transaction.summary.nonce).is_none();
        if is_refused { Err(OutboxError::Overloaded) } else { Ok(()) }
    }

    pub fn build_batch(
        &mut self,
        sequences: &mut HashMap<SequenceId, SequenceQueue>,
        table: &WalletTable,
        free_bytes: usize,
        is_first: bool,
    ) -> Bytes {
        let mut batch = PayloadBuilder::default();
        let mut turns = 0..if is_first { self.ready_sequences.len() } else { usize::MAX };
        while batch.get_byte_count() < free_bytes.min(BATCH_BYTES)
            && let Some((sequence, has_discard_turn)) = self.pop_sequence(&mut turns)
        {
            let Some(queue) = sequences.get_mut(&sequence) else { continue };
            match self.append_quantum(sequence, queue, table, free_bytes, has_discard_turn, &mut batch) {
                Eligibility::Now => self.ready_sequences.push_back((sequence, self.next_slot)),
                Eligibility::NextSlot => self.deferred_sequences.push(sequence),
                Eligibility::AfterDiscardCost => {
                    self.discarding_sequences.push_back((sequence, self.next_slot))
                }
                Eligibility::Idle => queue.is_scheduled = false,
            }
        }
        batch.finish()
    }

    /// Returns the next sequence to serve, and whether it has waited for the lane's discard cost. Only the others use `turns`.
    fn pop_sequence(&mut self, turns: &mut Range<usize>) -> Option<(SequenceId, bool)> {
        let discarding =
            (self.free_discard_cost > 0).then(|| self.discarding_sequences.pop_front()).flatten();
        discarding
            .map(|(sequence, _)| (sequence, true))
            .or_else(|| turns.next().and_then(|_| Some((self.ready_sequences.pop_front()?.0, false))))
    }

    fn append_quantum(
        &mut self,
        sequence: SequenceId,
        queue: &mut SequenceQueue,
        table: &WalletTable,
        free_bytes: usize,
        has_discard_turn: bool,
        batch: &mut PayloadBuilder,
    ) -> Eligibility {
        let Some(first) = queue.find_from(queue.unsent_nonce) else { return Eligibility::Idle };
        let sender = table.identify_sender(sequence, &first.bytes);
        let (tip_nonce, nonce_limit) =
            (table.predict_nonce(sequence), table.get_nonce_limit(sequence, sender));
        let (has_unpaid_fee, end_bytes) =
            (table.has_unpaid_fee(sender), batch.get_byte_count() + QUANTUM_BYTES);
        let mut turn_cost = if has_discard_turn { QUANTUM_DISCARD_COST } else { 0 };
        if queue.unsent_nonce <= queue.confirmed_nonce {
            queue.append_slot = self.next_slot;
        }
        if tip_nonce.saturating_sub(queue.unsent_nonce.max(queue.confirmed_nonce)) > MAX_REPEATED_ENTRIES {
            queue.unsent_nonce = tip_nonce;
            self.skip_end_nonces.insert(sequence, tip_nonce);
        }
        while let Some(transaction) = queue.find_from(queue.unsent_nonce) {
            let (nonce, byte_count) = (transaction.summary.nonce, transaction.bytes.len());
            // Another origin may hold the gap before a blocked transaction.
            let is_blocked = nonce > queue.get_missing_nonce();
            // No leader packs the successor of a key change before that is confirmed.
            let follows_key_change = nonce > queue.confirmed_nonce
                && queue
                    .find_from(nonce - 1)
                    .is_some_and(|previous| Transaction::peek_key_change(&previous.bytes).is_some());
            if follows_key_change || (is_blocked && queue.blocked_allowance == 0) {
                return Eligibility::Idle;
            }
            // The confirmation that raises a shared limit may be another sequence's.
            let (shared_count, shared_bytes) = self.usage.get_temporary_share(sender);
            if nonce >= nonce_limit || sender.is_temporary && tip_nonce + shared_count >= nonce_limit {
                return if sender.is_temporary { Eligibility::NextSlot } else { Eligibility::Idle };
            }
            // A sender may have as much in the lane as remains free, so a backlog never fills it.
            let lane_bytes = shared_bytes.max(nonce.saturating_sub(tip_nonce) as usize * byte_count);
            let is_leading = is_leading_nonce(nonce, tip_nonce);
            let reserved_bytes = lane_bytes.max(match is_leading {
                true => 0,
                false if is_market_entry(&transaction.bytes) => self.limits.market_reserved_bytes,
                false => self.limits.reserved_bytes,
            });
            if batch.get_byte_count() + reserved_bytes >= free_bytes
                || (is_blocked && nonce.saturating_sub(tip_nonce) > MAX_BLOCKED_LEAD)
                || (has_unpaid_fee && self.unpaid_bytes >= UNPAID_BYTES_PER_SLOT)
            {
                return Eligibility::NextSlot;
            }
            if batch.get_byte_count() >= end_bytes {
                return Eligibility::Now;
            }
            if let discard_cost @ 1.. = Transaction::peek_discard_cost(&transaction.bytes) {
                // A turn may exceed the free cost by up to its quantum, as a single entry may.
                let has_free_cost = self.discarding_sequences.is_empty() && self.free_discard_cost > 0;
                if discard_cost > turn_cost && !has_free_cost {
                    return Eligibility::AfterDiscardCost;
                }
                turn_cost = turn_cost.saturating_sub(discard_cost);
                self.free_discard_cost = self.free_discard_cost.saturating_sub(discard_cost);
            }
            batch.push(&transaction.bytes);
            if !is_blocked {
                self.usage.add_entry(sender, byte_count, is_leading);
            }
            self.unpaid_bytes += if has_unpaid_fee { byte_count } else { 0 };
            queue.blocked_allowance -= u64::from(is_blocked);
            queue.unsent_nonce = nonce + 1;
        }
        Eligibility::Idle
    }
}
