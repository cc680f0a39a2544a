//! The broadcast batches that a proposal may name, by id.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use mesa_types::{Slot, ValidatorId};

use super::wire::{Batch, BatchId, Layout};
use crate::BATCH_LIFETIME_SLOTS;
use crate::pool::BATCH_OVERHEAD_BYTES;

/// One origin's batches beyond this displace its oldest ones.
const MAX_LANE_BYTES: usize = 16 << 20;
/// A batch outlives the pool's copy by this much, since a leader may have received it later.
const EXTRA_LIFETIME_SLOTS: u64 = 8;

/// The verification that a lane earns for each of its bytes that a proposal names.
const VERIFIED_BYTES_PER_NAMED_BYTE: usize = 2;

#[derive(Default)]
struct StoredLane {
    /// Each batch's arrival slot and id.
    arrivals: VecDeque<(Slot, BatchId)>,
    byte_count: usize,
    /// The bytes that were verified on arrival, and that no proposal has paid for.
    unpaid_bytes: usize,
}

impl StoredLane {
    fn evict_batches(&mut self, batches: &mut HashMap<BatchId, Batch>, slot: Slot) {
        while let Some((_, id)) = self.arrivals.pop_front_if(|(arrival_slot, _)| {
            self.byte_count > MAX_LANE_BYTES
                || arrival_slot.0 + BATCH_LIFETIME_SLOTS + EXTRA_LIFETIME_SLOTS < slot.0
        }) {
            self.byte_count -=
                batches.remove(&id).map_or(0, |batch| batch.bytes.len() + BATCH_OVERHEAD_BYTES);
        }
    }
}

#[derive(Default)]
pub(super) struct BatchStore {
    batches: HashMap<BatchId, Batch>,
    lanes: BTreeMap<ValidatorId, StoredLane>,
}

impl BatchStore {
    pub fn get(&self, id: &BatchId) -> Option<&Batch> {
        self.batches.get(id)
    }

    /// Adds `batch`, unless it is stored.
    pub fn insert(&mut self, batch: Batch, slot: Slot) {
        let (id, byte_count) = (batch.id, batch.bytes.len() + BATCH_OVERHEAD_BYTES);
        let lane = self.lanes.entry(batch.origin).or_default();
        if self.batches.insert(id, batch).is_none() {
            lane.arrivals.push_back((slot, id));
            lane.byte_count += byte_count;
            lane.evict_batches(&mut self.batches, slot);
        }
    }

    /// Charges the verification of `batch` to its lane, unless over `limit_bytes` are unpaid.
    pub fn try_charge_verification(&mut self, batch: &Batch, limit_bytes: usize) -> bool {
        let lane = self.lanes.entry(batch.origin).or_default();
        let is_within_limit = lane.unpaid_bytes <= limit_bytes;
        lane.unpaid_bytes += if is_within_limit { batch.frames.len() } else { 0 };
        is_within_limit
    }

    /// Credits the lanes that `layout` uses. Crediting by nonce would let replays and copies pay for other entries.
    pub fn credit_verification(&mut self, layout: &Layout) {
        for (id, byte_count) in layout.iter_named_ranges() {
            if let Some(lane) = self.batches.get(id).and_then(|batch| self.lanes.get_mut(&batch.origin)) {
                lane.unpaid_bytes =
                    lane.unpaid_bytes.saturating_sub(VERIFIED_BYTES_PER_NAMED_BYTE * byte_count);
            }
        }
    }

    pub fn remove_expired(&mut self, slot: Slot) {
        self.lanes.values_mut().for_each(|lane| lane.evict_batches(&mut self.batches, slot));
    }
}
