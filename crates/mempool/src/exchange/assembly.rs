//! The receiver's side of a compact proposal: waits for the named batches, and requests the missing ones.
//!
//! A missing batch is requested from these sources in order. The times start at the proposal's arrival, or up to a slot
//! later if eight or more batches are missing.
//!
//! 1. One healthy peer of our site at once, and another after half a slot. A network of one site omits this step.
//! 2. The leader, after a slot plus half the round trip to it, and after at most two slots.
//! 3. Any peer, from which consensus fetches the whole block a slot after its certificate.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use mesa_types::block::MAX_BLOCK_ENTRIES;
use mesa_types::{Slot, ValidatorId};

use super::site_routes::SiteRoutes;
use super::store::BatchStore;
use super::wire::{Batch, BatchId, FrameHeader, Layout};
use crate::{Action, BATCH_LIFETIME_SLOTS, Destination, LaneCounters};

/// The requests start half a slot later per this many missing batches.
const BATCHES_PER_DELAY_STEP: usize = 8;
const MAX_DELAY_STEPS: usize = 2;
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
    /// When a peer in this site is asked, and when the leader is. If both fail, consensus fetches the whole block.
    site_request_times: [Option<Duration>; 2],
    leader_request_time: Option<Duration>,
}

impl IncompleteProposal {
    fn build_request(&self, peer: ValidatorId) -> Action {
        let mut ids = self.layout.batch_ids.clone();
        ids.retain(|id| self.batches[id].is_none());
        Action::Send(Destination::UrgentPeer(peer), FrameHeader::Request(ids).encode_frame(&[]))
    }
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
        let times = self.proposals.iter().flat_map(|proposal| {
            proposal.site_request_times.into_iter().chain([proposal.leader_request_time])
        });
        times.flatten().min()
    }

    /// Adds a compact proposal, unless it is malformed. One leader's proposals beyond a window displace its oldest.
    ///
    /// The request to a leader with a long `round_trip` waits up to a slot longer. Its reply would rarely precede a
    /// retransmission, and it delays that leader's next proposals.
    pub fn insert_proposal(
        &mut self,
        leader: ValidatorId,
        round_trip: Duration,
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
        let start_time = now
            + self.slot_duration / 2 * (missing_count / BATCHES_PER_DELAY_STEP).min(MAX_DELAY_STEPS) as u32;
        self.proposals.push(IncompleteProposal {
            leader,
            arrival_slot: slot,
            prefix,
            layout,
            missing_count,
            retained_bytes: batches.values().flatten().map(Bytes::len).sum(),
            batches,
            site_request_times: [Some(start_time), Some(start_time + self.slot_duration / 2)],
            leader_request_time: Some(
                start_time + self.slot_duration + (round_trip / 2).min(self.slot_duration),
            ),
        });
    }

    /// Gives `batch` to the proposals that lack it, and returns the leader of one of them.
    pub fn supply_batch(&mut self, batch: &Batch) -> Option<ValidatorId> {
        let mut leader = None;
        for proposal in &mut self.proposals {
            if let Some(frames @ None) = proposal.batches.get_mut(&batch.id) {
                *frames = Some(batch.frames.clone());
                proposal.missing_count -= 1;
                proposal.retained_bytes += batch.frames.len();
                leader = Some(proposal.leader);
            }
        }
        leader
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
        routes: &mut SiteRoutes,
        actions: &mut VecDeque<Action>,
        counters: &mut LaneCounters,
    ) {
        for proposal in &mut self.proposals {
            let take_due = |time: &mut Option<Duration>| time.take_if(|time| *time <= now).is_some();
            let [is_first, is_second] = proposal.site_request_times.each_mut().map(take_due);
            counters.delayed_block_count += u64::from(is_second);
            if (is_first || is_second)
                && let Some(peer) = routes.choose_supplier(proposal.leader)
            {
                counters.site_requested_batch_count += proposal.missing_count as u64;
                actions.push_back(proposal.build_request(peer));
            }
            if take_due(&mut proposal.leader_request_time) {
                counters.requested_batch_count += proposal.missing_count as u64;
                actions.push_back(proposal.build_request(proposal.leader));
            }
        }
    }

    pub fn remove_expired(&mut self, slot: Slot) {
        self.proposals.retain(|proposal| proposal.arrival_slot.0 + BATCH_LIFETIME_SLOTS >= slot.0);
    }
}
