//! Builds one payload from the pool, in nonce order and round-robin among the lanes.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use foldhash::quality::FixedState;
use mesa_types::block::MAX_BLOCK_ENTRIES;
use mesa_types::{Slot, Transaction, ValidatorId, WalletId};

use crate::discard_budget::DiscardBudget;
use crate::exchange::wire::BatchId;
use crate::pool::{MIN_ENTRY_BYTES, Pool, PooledBatch, PooledEntry};
use crate::wallet_table::Validity;
use crate::{UNPAID_BYTES_PER_SLOT, WalletTable};

/// The cost that one lane adds before the next lane is served, unless that exceeds its share of the block.
const QUANTUM_COST: u64 = 20_000;

/// The block to pack, and how full it may be.
pub(crate) struct PackingRequest {
    pub slot: Slot,
    pub rules_version: u8,
    pub max_byte_count: usize,
    /// Packing stops when the cost bounds sum to this.
    pub cost_target: u64,
    /// It also stops when they and the discard costs sum to this.
    pub max_cost: u64,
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

type Candidate<'a> = (ValidatorId, &'a PooledBatch, &'a PooledEntry);

struct Packer<'a> {
    request: &'a PackingRequest,
    wallets: &'a mut WalletTable,
    /// The entries that were reached before their predecessor.
    waiting: HashMap<(WalletId, u64), Candidate<'a>>,
    unpaid_bytes: HashMap<ValidatorId, usize>,
    discard_budget: DiscardBudget,
    segments: Vec<Segment>,
    byte_count: usize,
    entry_count: usize,
    cost: u64,
    is_full: bool,
}

/// Selects the entries of a child of the predicted tip, and records them in `wallets`. It uses only the batches that
/// `is_available` accepts.
pub(crate) fn select_entries(
    pool: &Pool,
    wallets: &mut WalletTable,
    request: &PackingRequest,
    is_available: &impl Fn(BatchId) -> bool,
) -> Vec<Segment> {
    // Entries that cannot be packed stay in the pool, so this bounds the time that each block spends on them.
    let get_skippable_count = |origin| {
        pool.get_receive_limit(origin).min(request.cost_target as usize / 4).div_ceil(MIN_ENTRY_BYTES)
    };
    let start_scan = |origin, first_slot: Slot| {
        let batches = pool
            .iter_batches(origin)
            .filter(move |batch| batch.arrival_slot >= first_slot && batch.id.is_none_or(is_available));
        let candidates =
            batches.flat_map(move |batch| batch.iter_pending().map(move |entry| (origin, batch, entry)));
        (origin, first_slot, candidates, get_skippable_count(origin))
    };
    let recent_slot = Slot(request.slot.0.saturating_sub(Slot::PER_WINDOW / 2));
    let mut lanes =
        VecDeque::from_iter(pool.iter_lanes().map(|(origin, _)| start_scan(origin, Slot::GENESIS)));
    // A hash, because the slot's remainder would favor the same lane in every window of this leader.
    lanes.rotate_left(FixedState::default().hash_one(request.slot) as usize % lanes.len().max(1));
    // A round must fit into the block, or the lanes that follow the busy ones would starve.
    let quantum_cost = (request.cost_target / lanes.len().max(1) as u64).clamp(1, QUANTUM_COST);
    let quantum_bytes = (request.max_byte_count / lanes.len().max(1)).max(1);
    let (waiting, unpaid_bytes, segments, byte_count, entry_count, cost, is_full) = Default::default();
    let discard_budget = DiscardBudget::new(request.cost_target);
    let mut packer = Packer {
        request,
        wallets,
        waiting,
        unpaid_bytes,
        discard_budget,
        segments,
        byte_count,
        entry_count,
        cost,
        is_full,
    };
    while !packer.is_full
        && let Some((origin, first_slot, mut candidates, mut skippable_count)) = lanes.pop_front()
    {
        let (end_cost, end_bytes) = (packer.cost + quantum_cost, packer.byte_count + quantum_bytes);
        let has_more = candidates.any(|candidate| {
            if candidate.2.range.start == 0 {
                candidate.1.preload_wallets(packer.wallets);
                packer.wallets.preload_allowances(candidate.1.iter_pending().map(PooledEntry::get_sequence));
            }
            if !packer.offer_entry(candidate) {
                skippable_count = skippable_count.saturating_sub(1);
            }
            packer.is_full
                || skippable_count == 0
                || packer.cost >= end_cost
                || packer.byte_count >= end_bytes
        });
        if has_more && skippable_count > 0 {
            lanes.push_back((origin, first_slot, candidates, skippable_count));
        } else if has_more && first_slot < recent_slot {
            // Otherwise wallets with nonce gaps would hide all later entries of their origin.
            lanes.push_front(start_scan(origin, recent_slot));
        }
    }
    packer.segments
}

impl<'a> Packer<'a> {
    /// Packs `candidate` if it has its sequence's next nonce, followed by the waiting entries that it unblocks. Returns
    /// whether the block or its ancestors have its nonce.
    fn offer_entry(&mut self, candidate: Candidate<'a>) -> bool {
        let &PooledEntry { wallet, mut nonce, .. } = candidate.2;
        let expected_nonce = self.wallets.predict_nonce(candidate.2.get_sequence());
        if nonce > expected_nonce {
            self.waiting.entry((wallet, nonce)).or_insert(candidate);
        }
        let mut is_packed = nonce == expected_nonce && !self.is_full && self.append_entry(candidate);
        while is_packed && !self.waiting.is_empty() && !self.is_full {
            nonce += 1;
            is_packed = self.waiting.remove(&(wallet, nonce)).is_some_and(|next| self.append_entry(next));
        }
        candidate.2.nonce < self.wallets.predict_nonce(candidate.2.get_sequence())
    }

    /// Appends the entry if it fits, will consume its nonce, and is within its sequence's allowance and the discard budget.
    fn append_entry(&mut self, (origin, batch, entry): Candidate<'a>) -> bool {
        let &PackingRequest { slot, rules_version, max_byte_count, cost_target, max_cost } = self.request;
        let bytes = batch.get_entry_bytes(entry);
        let Ok(transaction) = Transaction::decode(bytes) else { return false };
        if entry.nonce >= self.wallets.get_nonce_limit(entry.get_sequence())
            || self.wallets.check_transaction(&transaction, slot, rules_version) != Validity::Executed
        {
            return false;
        }
        if self.wallets.has_unpaid_fee(entry.get_sequence()) {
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
        if !self.discard_budget.try_charge_cost(entry.wallet, discard_cost) {
            return false;
        }
        self.byte_count += entry.range.len();
        self.entry_count += 1;
        self.cost += transaction.compute_cost_bound();
        self.is_full = self.cost >= cost_target
            || self.cost + self.discard_budget.get_spent_cost() >= max_cost
            || self.entry_count >= MAX_BLOCK_ENTRIES;
        self.wallets.record_ordered(bytes, slot);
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
