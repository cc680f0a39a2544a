//! Finds the lane from which a leader says it took a forged entry that never reached this validator directly.
//!
//! A requested batch has no signature of its origin, so either that origin or the leader is faulty. That justifies no
//! ban, but this validator verifies the lane's entries before it packs them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use mesa_types::block::Entries;
use mesa_types::{Slot, ValidatorId};

use super::MAX_BATCH_BYTES;
use super::wire::Batch;
use crate::BATCH_LIFETIME_SLOTS;

/// A lane that causes more requests becomes suspect, and a quorum then holds each batch that a leader names.
const MAX_RETAINED_BATCHES: usize = 128;

struct RequestedBatch {
    leader: ValidatorId,
    origin: ValidatorId,
    frames: Bytes,
    arrival_slot: Slot,
}

#[derive(Default)]
pub(crate) struct Accusations {
    /// The oldest is first.
    batches: VecDeque<RequestedBatch>,
    /// The accused origin and the expiry slot, by leader. A faulty leader therefore causes the verification of one lane.
    origins: BTreeMap<ValidatorId, (ValidatorId, Slot)>,
}

impl Accusations {
    /// Retains a `batch` that was requested for a block of `leader`.
    pub fn record_reply(&mut self, leader: ValidatorId, batch: &Batch, arrival_slot: Slot) {
        if batch.frames.len() <= MAX_BATCH_BYTES {
            let (origin, frames) = (batch.origin, batch.frames.clone());
            self.batches.drain(..(self.batches.len() + 1).saturating_sub(MAX_RETAINED_BATCHES));
            self.batches.push_back(RequestedBatch { leader, origin, frames, arrival_slot });
        }
    }

    /// Accuses the origins of the requested batches that have the forged `entry`, until `expiry_slot`.
    pub fn record_forgery(&mut self, entry: &[u8], expiry_slot: Slot) {
        let batches =
            self.batches.iter().filter(|batch| Entries::new(&batch.frames).any(|other| other == entry));
        self.origins.extend(batches.map(|batch| (batch.leader, (batch.origin, expiry_slot))));
    }

    pub fn is_accused(&self, origin: ValidatorId) -> bool {
        self.origins.values().any(|(accused, _)| *accused == origin)
    }

    pub fn remove_expired(&mut self, slot: Slot) {
        self.batches.retain(|batch| batch.arrival_slot.0 + BATCH_LIFETIME_SLOTS >= slot.0);
        self.origins.retain(|_, (_, expiry_slot)| *expiry_slot > slot);
    }
}
