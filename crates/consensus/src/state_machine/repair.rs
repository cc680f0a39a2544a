//! Finds missing blocks, fetches single ones by id, and serves peers' requests.

use std::time::Duration;

use mesa_types::{BlockId, Slot, ValidatorId};

use super::Core;
use crate::interface::Output;
use crate::message::{Message, RangeReply, RangeRequest};
use crate::window::get_window;

/// A gap of more slots, or a block that this many peers did not send, is fetched by height instead.
const MAX_SLOT_GAP: u64 = 12;
const MAX_ATTEMPTS: u32 = 3;
/// A low estimate of one connection's throughput: 160 Mbit/s.
const FETCH_BYTES_PER_MICROSECOND: usize = 20;
pub(super) const MAX_RANGE_BLOCKS: u64 = 16;

/// The newest missing ancestor of a block that we need.
#[derive(Clone, Copy)]
struct Gap {
    block_id: BlockId,
    /// The missing block's slot is at most this.
    slot_bound: Slot,
    is_certified: bool,
}

#[derive(Clone, Copy)]
struct Fetch {
    block_id: BlockId,
    attempt_count: u32,
    next_attempt_at: Duration,
    has_asked_holder: bool,
}

#[derive(Clone)]
pub(super) struct Repair {
    pub first_stored_height: u64,
    fetch: Option<Fetch>,
    /// Since when the tree has lacked a needed block without gaining the previous one that it lacked.
    stalled_since: Option<(BlockId, Duration)>,
}

impl Repair {
    pub fn new(first_stored_height: u64) -> Self {
        Self { first_stored_height, fetch: None, stalled_since: None }
    }

    pub fn has_fetch(&self) -> bool {
        self.fetch.is_some()
    }
}

impl Core {
    pub(super) fn advance_repair(&mut self) -> Option<Duration> {
        if !self.recovery.is_replayed {
            return None;
        }
        let Some(gap) = self.find_gap() else {
            self.repair.fetch = None;
            self.repair.stalled_since = None;
            self.catch_up.stop();
            return None;
        };
        // A certificate often overtakes the block's shards, so wait one slot for them.
        let stalled_since = self.repair.stalled_since.filter(|(id, _)| self.tree.get(*id).is_none());
        let (_, since) = *self.repair.stalled_since.insert(stalled_since.unwrap_or((gap.block_id, self.now)));
        // The window's leader cannot propose without the block, and its predecessor may have withheld it on purpose.
        let is_urgent = gap.is_certified
            && self.are_early_timeouts_active()
            && self.predict_leader(self.state.get_window()) == self.config.validator;
        let stalled_leader = self.get_stalled_leader().filter(|_| !gap.is_certified);
        let start_at = since + self.compute_fetch_delay(is_urgent, stalled_leader);
        let fetch = self.repair.fetch.filter(|fetch| fetch.block_id == gap.block_id);
        let mut fetch = fetch.unwrap_or(Fetch {
            block_id: gap.block_id,
            attempt_count: 0,
            next_attempt_at: start_at,
            has_asked_holder: false,
        });
        // The peer that we asked may lack the block too, so one that has since acked the certified chain is asked at once.
        let is_waiting = fetch.attempt_count > 0 || start_at <= self.now;
        let may_ask_holder = gap.is_certified && is_waiting && !is_urgent && !fetch.has_asked_holder;
        if may_ask_holder
            && !self.is_distant(gap.slot_bound)
            && let Some(holder) = self.find_holder()
        {
            fetch.has_asked_holder = true;
            fetch.attempt_count = fetch.attempt_count.max(1);
            fetch.next_attempt_at = self.now + self.protocol.window_timeout / 4;
            self.counters.repair_request_count += 1;
            self.outputs.send_message(holder, Message::BlockRequest(gap.block_id));
        }
        let is_exhausted = fetch.attempt_count >= MAX_ATTEMPTS && fetch.next_attempt_at <= self.now;
        let is_distant = self.is_distant(gap.slot_bound);
        if gap.is_certified && (is_distant || is_exhausted || self.catch_up.has_requests()) {
            return if start_at > self.now && !self.catch_up.is_active() {
                Some(start_at)
            } else {
                self.advance_catch_up()
            };
        }
        self.catch_up.stop();
        if is_exhausted {
            self.orphans.remove_children(gap.block_id);
            self.repair.fetch = None;
            return None;
        }
        if fetch.next_attempt_at <= self.now {
            fetch.attempt_count += 1;
            self.send_fetch_requests(&gap, fetch.attempt_count, is_urgent, stalled_leader)?;
            let is_repeated_soon = is_urgent && fetch.attempt_count < MAX_ATTEMPTS;
            fetch.next_attempt_at = self.now
                + if is_repeated_soon {
                    self.protocol.slot_duration / 2
                } else {
                    self.protocol.window_timeout / 4
                };
        }
        self.repair.fetch = Some(fetch);
        Some(fetch.next_attempt_at)
    }

    /// Returns how long a block is missing before the first request.
    fn compute_fetch_delay(&self, is_urgent: bool, stalled_leader: Option<ValidatorId>) -> Duration {
        // A validator that is slow under load lacks blocks that are on their way. Waiting for as long as a fetch would
        // take at most doubles the delay of a lost block, and keeps second copies from slowing the validator further.
        let payload_bytes =
            self.get_anchor().proposal.as_ref().map_or(0, |proposal| proposal.block.get_payload().len());
        let transfer_duration = Duration::from_micros((payload_bytes / FETCH_BYTES_PER_MICROSECOND) as u64);
        match stalled_leader {
            Some(_) => self.protocol.window_timeout / 4,
            None if is_urgent => self.protocol.slot_duration / 2,
            None => self.protocol.slot_duration.max(transfer_duration),
        }
    }

    /// Sends the requests of attempt `attempt_count`, counted from 1. Returns `None` if there is no peer to ask.
    fn send_fetch_requests(
        &mut self,
        gap: &Gap,
        attempt_count: u32,
        is_urgent: bool,
        stalled_leader: Option<ValidatorId>,
    ) -> Option<()> {
        // The urgent attempts ask 2, 4 and 8 peers, which is over 1/3 of 40.
        let peer_count = if is_urgent { 1 << attempt_count } else { 1 };
        // By id, each block of a withheld window would take its own round trip.
        let anchor = self.get_anchor();
        let request = if is_urgent && gap.slot_bound.0 > anchor.slot.0 + Slot::PER_WINDOW / 2 {
            let (tip_id, first_height) = (gap.block_id, anchor.height + 1);
            Message::RangeRequest(RangeRequest { tip_id, first_height, block_count: MAX_RANGE_BLOCKS })
        } else {
            Message::BlockRequest(gap.block_id)
        };
        for _ in 0..self.config.repair_peers.len().clamp(1, peer_count) {
            let peer = stalled_leader.filter(|_| attempt_count == 1).or_else(|| self.choose_repair_peer())?;
            self.counters.repair_request_count += 1;
            self.outputs.send_message(peer, request.clone());
        }
        Some(())
    }

    /// Returns a direct peer whose latest ACK is for the highest certified block. Validators differ in their choice.
    fn find_holder(&self) -> Option<ValidatorId> {
        let certified_id = self.state.highest_certificate.get_block_id();
        let has_acked = |peer: &ValidatorId| {
            self.peers.get_latest_ack(*peer).is_some_and(|ack| ack.block_id == certified_id)
        };
        let holders: Vec<_> = self.config.repair_peers.iter().copied().filter(has_acked).collect();
        let offset = self.config.validator.to_index() + self.counters.repair_request_count as usize;
        Some(holders[offset.checked_rem(holders.len())?])
    }

    /// Returns the current leader if it is a direct peer and a window has timed out since the last confirmation.
    ///
    /// Shards tolerate 1/3 of the validators by number, and faulty validators with little stake may be more. Only the
    /// leader then has its blocks, and only its ACKs name them.
    fn get_stalled_leader(&self) -> Option<ValidatorId> {
        let leader =
            (self.timer.get_backoff_steps() > 0).then(|| self.predict_leader(self.state.get_window()))?;
        self.config.repair_peers.contains(&leader).then_some(leader)
    }

    /// Whether `slot` is too far above our highest certified block to reach it one block at a time.
    pub(super) fn is_distant(&self, slot: Slot) -> bool {
        slot.0 > self.get_anchor().slot.0 + MAX_SLOT_GAP
    }

    /// Looks below the highest certificate, then below the newest orphan of the current window, whose certificate
    /// may need our ACK. A lower certificate on another fork can never be confirmed, so it needs no repair.
    fn find_gap(&self) -> Option<Gap> {
        let certificate = &self.state.highest_certificate;
        let window = self.state.get_window();
        let certified = (certificate.get_block_id(), certificate.get_slot(), true);
        let orphans = self
            .orphans
            .iter()
            .rev()
            .map(|orphan| (orphan.block.get_id(), orphan.block.get_header().slot, false));
        let orphans = orphans.filter(|(_, slot, _)| (window..=window + 1).contains(&get_window(*slot)));
        let leader_ack = self.get_stalled_leader().and_then(|leader| self.peers.get_latest_ack(leader));
        let announced = leader_ack
            .filter(|ack| get_window(ack.slot) == window)
            .map(|ack| (ack.block_id, ack.slot, false));
        std::iter::once(certified).chain(orphans).chain(announced).find_map(
            |(block_id, slot, is_certified)| {
                let lowest = self.orphans.iter_chain(block_id).last().map(|orphan| orphan.block.get_header());
                let (block_id, slot_bound) =
                    lowest.map_or((block_id, slot), |header| (header.parent_id, header.slot));
                let is_missing = slot_bound > self.tree.get_base().slot && self.tree.get(block_id).is_none();
                is_missing.then_some(Gap { block_id, slot_bound, is_certified })
            },
        )
    }

    pub(super) fn serve_block(&mut self, to: ValidatorId, block_id: BlockId) {
        if let Some(proposal) = self.tree.get(block_id).and_then(|node| node.proposal.clone()) {
            self.serve_proposal(to, proposal);
        }
    }

    pub(super) fn serve_range(&mut self, to: ValidatorId, request: RangeRequest) {
        let RangeRequest { tip_id, first_height, block_count } = request;
        let tip = self.tree.get(tip_id).unwrap_or_else(|| self.get_anchor());
        let first_stored_height = self.repair.first_stored_height.clamp(1, self.tree.get_base().height + 1);
        let block_count =
            if first_height < first_stored_height { 0 } else { block_count.min(MAX_RANGE_BLOCKS) };
        let block_count = block_count.min((tip.height + 1).saturating_sub(first_height));
        let end_height = first_height + block_count;
        let first_in_memory = (self.tree.get_base().height + 1).clamp(first_height, end_height);
        let in_memory = self.tree.iter_ancestors(tip).skip_while(|node| node.height >= end_height);
        let in_memory = in_memory.take_while(|node| node.height >= first_in_memory);
        let proposals: Vec<_> = in_memory.map(|node| node.get_proposal().clone()).collect();
        let reply = RangeReply { first_height, block_count, first_stored_height, tip_height: tip.height };
        self.outputs.send_message(to, Message::RangeReply(reply));
        if first_height < first_in_memory {
            self.outputs.push(Output::ServeStored { to, heights: first_height..first_in_memory });
        }
        for proposal in proposals.into_iter().rev() {
            self.serve_proposal(to, proposal);
        }
    }
}
