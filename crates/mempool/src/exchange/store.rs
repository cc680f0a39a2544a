//! The broadcast batches that a proposal may name, by id.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use mesa_types::{Slot, ValidatorId};

use super::wire::{Batch, BatchId};
use crate::BATCH_LIFETIME_SLOTS;
use crate::pool::BATCH_OVERHEAD_BYTES;

/// One origin's batches beyond this displace its oldest ones.
const MAX_LANE_BYTES: usize = 16 << 20;
/// A batch outlives the pool's copy by this much, since a leader may have received it later.
const EXTRA_LIFETIME_SLOTS: u64 = 8;

#[derive(Default)]
struct StoredLane {
    /// Each batch's arrival slot and id.
    arrivals: VecDeque<(Slot, BatchId)>,
    byte_count: usize,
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

    pub fn remove_expired(&mut self, slot: Slot) {
        self.lanes.values_mut().for_each(|lane| lane.evict_batches(&mut self.batches, slot));
    }
}
