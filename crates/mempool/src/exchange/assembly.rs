//! The receiver's side of a compact proposal: waits for the named batches, and requests the missing ones.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use mesa_types::block::MAX_BLOCK_ENTRIES;
use mesa_types::{Slot, ValidatorId};

use super::store::BatchStore;
use super::wire::{Batch, BatchId, FrameHeader, Layout};
use crate::{Action, BATCH_LIFETIME_SLOTS, Destination, LaneCounters};

/// A request waits for a slot, and for another half per this many missing batches.
const BATCHES_PER_DELAY_STEP: usize = 8;
const MAX_DELAY_STEPS: usize = 4;
/// An incomplete proposal whose batches are longer is dropped, and consensus fetches the whole block.
const MAX_RETAINED_BYTES: usize = 16 << 20;

struct IncompleteProposal {
    leader: ValidatorId,
    arrival_slot: Slot,
    prefix: Vec<u8>,
    layout: Layout,
    /// The framed entries of each named batch, once it has arrived.
    batches: HashMap<BatchId, Option<Bytes>>,
    missing_count: usize,
    retained_bytes: usize,
    /// Absent once the request is sent. If that fails too, consensus fetches the whole block.
    request_time: Option<Duration>,
}

pub(super) struct Assembler {
    proposals: Vec<IncompleteProposal>,
    max_block_bytes: usize,
    slot_duration: Duration,
}

impl Assembler {
    pub fn new(max_block_bytes: usize, slot_duration: Duration) -> Self {
        Self { proposals: Vec::new(), max_block_bytes, slot_duration }
    }

    pub fn is_waiting(&self) -> bool {
        !self.proposals.is_empty()
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.proposals.iter().filter_map(|proposal| proposal.request_time).min()
    }

    /// Adds a compact proposal, unless it is malformed. One leader's proposals beyond a window displace its oldest.
    pub fn insert_proposal(
        &mut self,
        leader: ValidatorId,
        bytes: &[u8],
        store: &BatchStore,
        slot: Slot,
        now: Duration,
    ) {
        let decoded =
            Layout::decode_proposal(bytes).filter(|(_, layout)| layout.batch_ids.len() <= MAX_BLOCK_ENTRIES);
        let Some((prefix, layout)) = decoded else { return };
        let mut indexes =
            (0..self.proposals.len()).rev().filter(|index| self.proposals[*index].leader == leader);
        if let Some(index) = indexes.nth(Slot::PER_WINDOW as usize - 1) {
            self.proposals.remove(index);
        }
        let batches: HashMap<_, _> = layout
            .batch_ids
            .iter()
            .map(|id| (*id, store.get(id).map(|batch| batch.frames.clone())))
            .collect();
        let missing_count = batches.values().filter(|frames| frames.is_none()).count();
        // A batch that the leader has is almost always on its way here too. If many are, this validator is the slow
        // one, and a second copy would slow it further.
        let delay =
            self.slot_duration / 2 * (2 + missing_count / BATCHES_PER_DELAY_STEP).min(MAX_DELAY_STEPS) as u32;
        self.proposals.push(IncompleteProposal {
            leader,
            arrival_slot: slot,
            prefix,
            layout,
            missing_count,
            retained_bytes: batches.values().flatten().map(Bytes::len).sum(),
            batches,
            request_time: Some(now + delay),
        });
    }

    /// Gives `batch` to the proposals that lack it.
    pub fn supply_batch(&mut self, batch: &Batch) {
        for proposal in &mut self.proposals {
            if let Some(frames @ None) = proposal.batches.get_mut(&batch.id) {
                *frames = Some(batch.frames.clone());
                proposal.missing_count -= 1;
                proposal.retained_bytes += batch.frames.len();
            }
        }
    }

    /// Delivers the complete proposals. Consensus checks each payload against its hash.
    pub fn deliver_proposals(
        &mut self,
        store: &mut BatchStore,
        actions: &mut VecDeque<Action>,
        counters: &mut LaneCounters,
    ) {
        for IncompleteProposal { leader, prefix, layout, batches, .. } in
            self.proposals.extract_if(.., |proposal| proposal.missing_count == 0)
        {
            let batch_frames: Vec<_> =
                layout.batch_ids.iter().filter_map(|id| batches[id].as_deref()).collect();
            if let Some(proposal) = layout.assemble_proposal(&prefix, &batch_frames, self.max_block_bytes) {
                counters.assembled_block_count += 1;
                store.credit_verification(&layout);
                actions.push_back(Action::Deliver { leader, proposal });
            }
        }
        self.proposals.retain(|proposal| proposal.retained_bytes < MAX_RETAINED_BYTES);
    }

    pub fn send_due_requests(
        &mut self,
        now: Duration,
        actions: &mut VecDeque<Action>,
        counters: &mut LaneCounters,
    ) {
        for proposal in &mut self.proposals {
            if proposal.request_time.take_if(|time| *time <= now).is_some() {
                let mut ids = proposal.layout.batch_ids.clone();
                ids.retain(|id| proposal.batches[id].is_none());
                counters.requested_batch_count += ids.len() as u64;
                let frame = FrameHeader::Request(ids).encode_frame(&[]);
                actions.push_back(Action::Send(Destination::UrgentPeer(proposal.leader), frame));
            }
        }
    }

    pub fn remove_expired(&mut self, slot: Slot) {
        self.proposals.retain(|proposal| proposal.arrival_slot.0 + BATCH_LIFETIME_SLOTS >= slot.0);
    }
}
