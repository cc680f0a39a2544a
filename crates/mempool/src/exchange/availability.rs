//! The leader's side of a compact proposal: decides which batches it may name, and serves those that it named.
//!
//! A leader names a batch as soon as it has it, because an honest origin has sent it to everyone. If over 1/3 of stake
//! then requests it, the lane becomes suspect, and the leader names only batches of it that a quorum says it holds.
//! An origin that sends different batches to different peers withholds each of them, so this covers equivocation too.
//!
//! A relayed burst reaches the leader well before the other validators, whose blocks would wait for it. Its long batches
//! therefore wait for a quorum too, for up to a window.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use mesa_consensus::Window;
use mesa_consensus::window::get_window;
use mesa_crypto::Committee;
use mesa_types::{Slot, ValidatorId};

use super::wire::{Batch, BatchId};
use super::{MIN_RELAY_COUNT, MIN_RELAYED_BYTES};
use crate::BATCH_LIFETIME_SLOTS;
use crate::pool::{Pool, RECENT_BLOCK_COUNT};

/// Each window with a withheld batch extends the record of its lane by this many slots plus one per byte, so an origin
/// that causes more upload can do so less often.
const PENALTY_SLOTS: u64 = 4_096;
const MAX_PENALTY_SLOTS: u64 = 100_000;
/// The number of one lane's batches in a query.
const MAX_QUERIED_BATCHES: usize = 64;
/// A lane has a burst if what it sent within one slot, times the validator count, exceeds this many recent blocks.
const BURST_BLOCK_COUNT: usize = 20;
/// A shorter recent block counts as this long, because the upload of less takes under a slot.
const MIN_BURST_BLOCK_BYTES: usize = 128 << 10;
/// A burst also exceeds this multiple of the busiest lane's mean length per block, because that load may move to any lane.
/// A steady lane's batches of several intervals arrive within one slot when a leader handover delays a block.
const SUSTAINED_PEAK_FACTOR: usize = 4;
/// That mean counts up to a full block divided by this, about 110,000 tx/s.
const SUSTAINED_BLOCK_DIVISOR: usize = 12;

/// Validators of a mesh, with their total stake.
#[derive(Default)]
struct PeerSet {
    bits: u64,
    stake: u64,
}

impl PeerSet {
    /// Returns whether `peer` is new.
    fn insert(&mut self, committee: &Committee, peer: ValidatorId) -> bool {
        let bit = 1u64.unbounded_shl(peer.0.into());
        let is_new = bit & !self.bits != 0;
        self.bits |= bit;
        self.stake += if is_new { committee.get_stake(peer) } else { 0 };
        is_new
    }
}

struct NamedBatch {
    /// Absent once the batch has made its lane suspect.
    origin: Option<ValidatorId>,
    bytes: Bytes,
    slot: Slot,
    requesters: PeerSet,
}

/// The recent withheld batches of one lane.
struct WithholdingRecord {
    /// The last of our windows that named one.
    window: Window,
    expiry_slot: Slot,
    /// Whether an earlier window did too. Only then is the lane suspect after `window`, because one pause of an honest
    /// origin has the same effect as withholding.
    is_repeated: bool,
}

pub(crate) struct Availability {
    pub committee: Arc<Committee>,
    named_batches: HashMap<BatchId, NamedBatch>,
    records: BTreeMap<ValidatorId, WithholdingRecord>,
    next_slot: Slot,
    burst_ids: HashSet<BatchId>,
    holders: HashMap<BatchId, PeerSet>,
    pub withheld_batch_count: u64,
}

impl Availability {
    pub fn new(committee: Arc<Committee>) -> Self {
        let (named_batches, records, next_slot, burst_ids, holders) = Default::default();
        Self { committee, named_batches, records, next_slot, burst_ids, holders, withheld_batch_count: 0 }
    }

    /// Returns the length that any lane may send within a slot without having a burst.
    pub fn compute_burst_bytes(&self, pool: &Pool) -> usize {
        BURST_BLOCK_COUNT * pool.get_mean_block_bytes().max(MIN_BURST_BLOCK_BYTES)
            / self.committee.get_validator_count()
    }

    pub fn find_bursts(&mut self, pool: &Pool, next_slot: Slot, full_block_bytes: usize) {
        let sustained_bytes = (pool.compute_max_recent_bytes() / RECENT_BLOCK_COUNT)
            .min(full_block_bytes / SUSTAINED_BLOCK_DIVISOR);
        let max_bytes = self.compute_burst_bytes(pool).max(SUSTAINED_PEAK_FACTOR * sustained_bytes);
        let has_relays = self.committee.get_validator_count() / MIN_RELAY_COUNT > 1;
        let lanes = pool.iter_lanes().filter(|(_, lane)| has_relays && lane.compute_peak_bytes() > max_bytes);
        let batches = lanes.flat_map(|(_, lane)| lane.iter_batches()).filter(|batch| {
            batch.frames.len() >= MIN_RELAYED_BYTES && batch.arrival_slot.0 + Slot::PER_WINDOW > next_slot.0
        });
        self.burst_ids = batches.filter_map(|batch| batch.id).collect();
    }

    fn is_suspect(&self, origin: ValidatorId) -> bool {
        self.records
            .get(&origin)
            .is_some_and(|record| record.is_repeated || get_window(self.next_slot) <= record.window)
    }

    fn needs_quorum(&self, origin: ValidatorId, id: BatchId) -> bool {
        self.is_suspect(origin) || self.burst_ids.contains(&id)
    }

    pub fn is_available(&self, batch: &Batch) -> bool {
        !self.needs_quorum(batch.origin, batch.id)
            || self
                .holders
                .get(&batch.id)
                .is_some_and(|holders| holders.stake >= self.committee.get_quorum_stake())
    }

    /// Whether the suspect lanes have over 1/3 of stake. One of their origins is then honest, so receivers are slow.
    pub fn suspects_honest_origin(&self) -> bool {
        let origins = self.records.keys().filter(|origin| self.is_suspect(**origin));
        let stake: u64 = origins.map(|origin| self.committee.get_stake(*origin)).sum();
        self.committee.get_total_stake() - stake < self.committee.get_quorum_stake()
    }

    /// Keeps `batch`, which our block in `slot` names, for one request by each peer.
    pub fn record_named(&mut self, batch: &Batch, slot: Slot) {
        let named = NamedBatch {
            origin: Some(batch.origin),
            bytes: batch.bytes.clone(),
            slot,
            requesters: PeerSet::default(),
        };
        self.named_batches.insert(batch.id, named);
    }

    /// Returns the encoded batch that `peer` requests, unless we did not name it or have served it to `peer`.
    pub fn serve_request(&mut self, peer: ValidatorId, id: &BatchId) -> Option<Bytes> {
        let named = self.named_batches.get_mut(id)?;
        named.requesters.insert(&self.committee, peer).then_some(())?;
        let holder_stake = self.committee.get_total_stake().saturating_sub(named.requesters.stake);
        if let Some(origin) = named.origin.take_if(|_| holder_stake < self.committee.get_quorum_stake()) {
            let window = get_window(named.slot);
            let record = self.records.entry(origin).or_insert(WithholdingRecord {
                window,
                expiry_slot: Slot(named.slot.0 + PENALTY_SLOTS),
                is_repeated: false,
            });
            let is_new_window = record.window < window;
            record.window = record.window.max(window);
            record.is_repeated |= is_new_window;
            let slot_count = named.bytes.len() as u64 + if is_new_window { PENALTY_SLOTS } else { 0 };
            record.expiry_slot.0 = (record.expiry_slot.0 + slot_count).min(named.slot.0 + MAX_PENALTY_SLOTS);
            self.withheld_batch_count += 1;
        }
        Some(named.bytes.clone())
    }

    /// Returns the pending batches that need a quorum and lack one. `validator` holds them all.
    pub fn prepare_query(&mut self, pool: &Pool, validator: ValidatorId) -> Vec<BatchId> {
        let (mut previous_holders, mut queried_ids) = (std::mem::take(&mut self.holders), Vec::new());
        for (origin, lane) in pool.iter_lanes() {
            let end = queried_ids.len() + MAX_QUERIED_BATCHES;
            for batch in lane.iter_batches() {
                let Some(id) = batch.id.filter(|id| self.needs_quorum(origin, *id)) else {
                    continue;
                };
                let holders =
                    self.holders.entry(id).or_insert(previous_holders.remove(&id).unwrap_or_default());
                holders.insert(&self.committee, validator);
                if holders.stake < self.committee.get_quorum_stake() && queried_ids.len() < end {
                    queried_ids.push(id);
                }
            }
        }
        queried_ids
    }

    pub fn record_holder(&mut self, peer: ValidatorId, id: &BatchId) {
        if let Some(holders) = self.holders.get_mut(id) {
            holders.insert(&self.committee, peer);
        }
    }

    pub fn remove_expired(&mut self, slot: Slot) {
        self.named_batches.retain(|_, named| named.slot.0 + BATCH_LIFETIME_SLOTS >= slot.0);
        self.records.retain(|_, record| record.expiry_slot > slot);
        self.next_slot = slot;
    }
}
