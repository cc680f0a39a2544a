//! Fetches long gaps by height, in pipelined chunks from several peers.
//!
//! Fetched blocks join the tree oldest first, under the usual validity rules. Each carries the confirmation of a
//! recent ancestor, so execution and finalization proceed while later chunks are in flight.
//!
//! Leaders keep sending their new blocks meanwhile. The certified ones are retained, so that no block crosses the link
//! twice, and any spare bandwidth closes the gap.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use mesa_types::ValidatorId;

use super::Core;
use super::repair::MAX_RANGE_BLOCKS;
use crate::interface::Output;
use crate::message::{Message, Proposal, RangeReply, RangeRequest};

const MAX_CHUNKS: usize = 4;
/// A chunk's timeout grows by this much per payload byte received, which assumes 100 Mbit/s.
const TRANSFER_TIME_PER_BYTE: Duration = Duration::from_nanos(80);
/// A chunk is requested again once it has taken this many times as long as the last one that completed.
const STRAGGLER_FACTOR: u32 = 4;
/// At this `expiry_count`, a request has one block and 32 times the normal timeout.
const MAX_EXPIRY_COUNT: u32 = 10;
/// We ask for a snapshot after this many requests for our next block that expired or were refused as pruned.
const FAILED_REQUEST_LIMIT: usize = 3;
const SNAPSHOT_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// Newer blocks are not retained beyond either limit, and are fetched later.
const MAX_RETAINED_BYTES: usize = 256 << 20;
const MAX_RETAINED_BLOCKS: usize = 16_384;

/// Certified blocks and their ancestors that arrived ahead of the fetched ones, by height.
#[derive(Clone, Default)]
struct RetainedBlocks {
    proposals: BTreeMap<u64, Proposal>,
    byte_count: usize,
}

impl RetainedBlocks {
    fn insert_proposal(&mut self, proposal: &Proposal) {
        let height = proposal.block.get_header().height;
        self.remove_height(height);
        if self.byte_count < MAX_RETAINED_BYTES && self.proposals.len() < MAX_RETAINED_BLOCKS {
            self.byte_count += proposal.block.get_payload().len();
            self.proposals.insert(height, proposal.clone());
        }
    }

    fn remove_height(&mut self, height: u64) {
        let removed = self.proposals.remove(&height);
        self.byte_count -= removed.map_or(0, |proposal| proposal.block.get_payload().len());
    }

    /// Whether the height of `proposal` has that block or one of a later fork.
    fn covers_proposal(&self, proposal: &Proposal) -> bool {
        let header = proposal.block.get_header();
        self.proposals.get(&header.height).is_some_and(|other| other.block.get_header().slot >= header.slot)
    }
}

/// One range request, or a range of retained blocks.
#[derive(Clone)]
struct Chunk {
    peer: ValidatorId,
    requested_height: u64,
    /// The heights that have not joined the tree.
    heights: Range<u64>,
    received: BTreeMap<u64, Proposal>,
    requested_at: Duration,
    /// The payload bytes from `peer` that have joined the tree.
    linked_byte_count: u32,
}

impl Chunk {
    fn new(peer: ValidatorId, heights: Range<u64>, requested_at: Duration) -> Self {
        let (requested_height, received) = (heights.start, BTreeMap::new());
        Self { peer, requested_height, heights, received, requested_at, linked_byte_count: 0 }
    }

    fn find_missing_height(&self) -> Option<u64> {
        self.heights.clone().find(|height| !self.received.contains_key(height))
    }

    /// Returns the payload bytes below the first missing height. Only those are validated without a further block.
    fn count_contiguous_bytes(&self) -> u32 {
        let proposals = self.heights.clone().map_while(|height| self.received.get(&height));
        self.linked_byte_count
            + proposals.map(|proposal| proposal.block.get_payload().len() as u32).sum::<u32>()
    }
}

#[derive(Clone, Default)]
pub(super) struct CatchUp {
    /// The height after the last chunk. `None` when inactive.
    next_height: Option<u64>,
    chunks: VecDeque<Chunk>,
    retained: RetainedBlocks,
    /// The highest height that left a chunk. A retained block may be on an abandoned fork, so it is tried only once.
    attempted_height: u64,
    /// The height that the last reply reported. It only decides how far to pipeline.
    peer_tip_height: u64,
    /// How long the last completed request took.
    last_chunk_duration: Option<Duration>,
    /// Rises with each expiry of the first chunk, and falls with each request that completes within the normal timeout.
    /// A request cannot be cancelled, so on a slow link repeating it would only delay every block further.
    expiry_count: u32,
    /// Restarts from the confirmed chain since a block last joined the tree.
    restart_count: u32,
    /// The highest fetched block that has joined the tree, and the requests that have expired or were refused as pruned
    /// since. A restart links the same blocks again, which is no progress.
    linked_height: u64,
    failed_request_count: usize,
    retry_at: Duration,
    next_snapshot_request_at: Duration,
}

impl CatchUp {
    pub fn is_active(&self) -> bool {
        self.next_height.is_some()
    }

    fn get_request_length(&self) -> u64 {
        (MAX_RANGE_BLOCKS >> self.expiry_count.saturating_sub(1)).max(1)
    }

    /// Returns the number of leading chunks that are requested again when they expire.
    fn count_timed_chunks(&self) -> usize {
        if self.expiry_count == 0 { self.chunks.len() } else { self.chunks.len().min(1) }
    }

    pub fn has_requests(&self) -> bool {
        !self.chunks.is_empty()
    }

    pub fn stop(&mut self) {
        *self = Self { next_snapshot_request_at: self.next_snapshot_request_at, ..Self::default() };
    }

    pub fn count_buffered(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.received.len()).sum()
    }

    pub fn iter_buffered(&self) -> impl Iterator<Item = &Proposal> {
        self.chunks.iter().flat_map(|chunk| chunk.received.values())
    }

    /// Keeps `proposal` if it answers a request, and returns it otherwise.
    pub fn claim_proposal(
        &mut self,
        from: ValidatorId,
        proposal: Proposal,
        now: Duration,
        window_timeout: Duration,
    ) -> Option<Proposal> {
        let height = proposal.block.get_header().height;
        match self.chunks.iter_mut().find(|chunk| chunk.peer == from && chunk.heights.contains(&height)) {
            Some(chunk) if !chunk.received.contains_key(&height) => {
                chunk.received.insert(height, proposal);
                if chunk.find_missing_height().is_none() {
                    let duration = now - chunk.requested_at;
                    self.last_chunk_duration = Some(duration);
                    if duration <= window_timeout + TRANSFER_TIME_PER_BYTE * chunk.count_contiguous_bytes() {
                        self.expiry_count = self.expiry_count.saturating_sub(1);
                    }
                }
                None
            }
            _ => Some(proposal),
        }
    }
}

impl Core {
    pub(super) fn advance_catch_up(&mut self) -> Option<Duration> {
        self.retain_certified_orphans();
        self.link_chunks();
        for index in 0..self.catch_up.chunks.len() {
            if index >= self.catch_up.count_timed_chunks() {
                break;
            }
            let chunk = &self.catch_up.chunks[index];
            if chunk.find_missing_height().is_some() && self.compute_chunk_deadline(chunk) <= self.now {
                let (failed_peer, heights) = (chunk.peer, chunk.heights.clone());
                self.avoid_repair_peer(failed_peer);
                if index == 0 {
                    self.catch_up.expiry_count = MAX_EXPIRY_COUNT.min(self.catch_up.expiry_count + 1);
                    self.count_failed_request();
                }
                let heights =
                    heights.start..heights.end.min(heights.start + self.catch_up.get_request_length());
                let peer = self.request_range(heights.clone())?;
                // The failed peer keeps the rest. Its other blocks are dropped, so that the next peer is not blamed for them.
                let chunks = &mut self.catch_up.chunks;
                let mut rest =
                    std::mem::replace(&mut chunks[index], Chunk::new(peer, heights.clone(), self.now));
                (rest.heights.start, rest.received) = (heights.end, rest.received.split_off(&heights.end));
                if !rest.heights.is_empty() {
                    chunks.insert(index + 1, rest);
                }
            }
        }
        let anchor_height = self.get_anchor().height;
        let mut next_height = *self.catch_up.next_height.get_or_insert(anchor_height + 1);
        next_height = if self.catch_up.has_requests() {
            next_height
        } else {
            next_height.max(self.tree.get_confirmed_tip().height + 1)
        };
        while self.catch_up.retry_at <= self.now
            && !self.is_backlogged()
            && (!self.catch_up.has_requests()
                || (self.catch_up.chunks.len() < MAX_CHUNKS
                    && self.catch_up.expiry_count <= 1
                    && next_height <= self.catch_up.peer_tip_height))
        {
            let chunk = self.start_chunk(next_height)?;
            next_height = chunk.heights.end;
            self.catch_up.next_height = Some(next_height);
            self.catch_up.chunks.push_back(chunk);
        }
        let timed_chunks = self.catch_up.chunks.iter().take(self.catch_up.count_timed_chunks());
        let waiting = timed_chunks.filter(|chunk| chunk.find_missing_height().is_some());
        let retry_at = Some(self.catch_up.retry_at).filter(|time| *time > self.now);
        waiting.map(|chunk| self.compute_chunk_deadline(chunk)).chain(retry_at).min()
    }

    fn retain_certified_orphans(&mut self) {
        let retained = &mut self.catch_up.retained;
        for orphan in self.orphans.iter() {
            let (block_id, slot) = (orphan.block.get_id(), orphan.block.get_header().slot);
            if !self.certificates.certified.contains(&(slot, block_id)) {
                continue;
            }
            for proposal in self.orphans.iter_chain(block_id) {
                if retained.covers_proposal(proposal)
                    || proposal.block.get_header().height <= self.catch_up.attempted_height
                {
                    break;
                }
                retained.insert_proposal(proposal);
            }
        }
    }

    /// Returns the retained blocks from `first_height` on, or requests the blocks up to the next retained one.
    fn start_chunk(&mut self, first_height: u64) -> Option<Chunk> {
        let retained = &self.catch_up.retained.proposals;
        let heights = first_height..first_height + MAX_RANGE_BLOCKS;
        let received =
            BTreeMap::from_iter(heights.map_while(|height| Some((height, retained.get(&height)?.clone()))));
        if !received.is_empty() {
            let heights = first_height..first_height + received.len() as u64;
            return Some(Chunk { received, ..Chunk::new(self.config.validator, heights, self.now) });
        }
        let end_height = first_height + self.catch_up.get_request_length();
        let end_height =
            retained.range(first_height..end_height).next().map_or(end_height, |(height, _)| *height);
        let peer = self.request_range(first_height..end_height)?;
        Some(Chunk::new(peer, first_height..end_height, self.now))
    }

    /// Returns when another peer is asked for the rest of `chunk`. The deadline covers the whole chunk, so a peer cannot
    /// hold it by sending one block at a time.
    fn compute_chunk_deadline(&self, chunk: &Chunk) -> Duration {
        let transfer_time = TRANSFER_TIME_PER_BYTE * chunk.count_contiguous_bytes();
        let limit = self.protocol.window_timeout + transfer_time;
        let floor = self.protocol.window_timeout / 4 + transfer_time / 4;
        let timeout = self
            .catch_up
            .last_chunk_duration
            .map_or(limit, |duration| (duration * STRAGGLER_FACTOR).clamp(floor, limit));
        chunk.requested_at + timeout * (1 << (self.catch_up.expiry_count / 2))
    }

    fn request_range(&mut self, heights: Range<u64>) -> Option<ValidatorId> {
        let peer = self.choose_repair_peer()?;
        let tip_id = self.state.highest_certificate.get_block_id();
        let request =
            RangeRequest { tip_id, first_height: heights.start, block_count: heights.end - heights.start };
        self.counters.repair_request_count += 1;
        self.outputs.send_message(peer, Message::RangeRequest(request));
        Some(peer)
    }

    /// Moves the oldest fetched blocks into the tree.
    fn link_chunks(&mut self) {
        while !self.is_backlogged()
            && let Some(chunk) = self.catch_up.chunks.front_mut()
        {
            if chunk.heights.is_empty() {
                self.catch_up.chunks.pop_front();
                continue;
            }
            let Some(proposal) = chunk.received.remove(&chunk.heights.start) else { return };
            chunk.heights.start += 1;
            chunk.linked_byte_count += proposal.block.get_payload().len() as u32;
            let (peer, height) = (chunk.peer, proposal.block.get_header().height);
            self.catch_up.retained.remove_height(height);
            self.catch_up.attempted_height = self.catch_up.attempted_height.max(height);
            let certificate_count = self.certificates.obtained_count;
            if !self.link_fetched_proposal(peer, proposal) {
                return self.restart_catch_up(peer);
            }
            if self.certificates.obtained_count > certificate_count {
                self.reward_repair_peer(peer);
            }
            self.catch_up.restart_count = 0;
            if height > self.catch_up.linked_height {
                (self.catch_up.linked_height, self.catch_up.failed_request_count) = (height, 0);
            }
        }
    }

    /// Starts again from the confirmed chain, because our fork or `peer`'s is not the certified one.
    fn restart_catch_up(&mut self, peer: ValidatorId) {
        self.avoid_repair_peer(peer);
        self.prune_forks();
        self.catch_up.chunks.clear();
        self.catch_up.next_height = Some(self.tree.get_confirmed_tip().height + 1);
        self.catch_up.peer_tip_height = 0;
        self.catch_up.restart_count += 1;
        self.catch_up.retry_at = self.now + self.protocol.slot_duration * self.catch_up.restart_count.min(8);
    }

    pub(super) fn handle_range_reply(&mut self, from: ValidatorId, reply: RangeReply) {
        let is_answered = |chunk: &Chunk| chunk.peer == from && chunk.requested_height == reply.first_height;
        let Some(index) = self.catch_up.chunks.iter().position(is_answered) else { return };
        self.request_snapshot_if_behind(reply);
        self.catch_up.peer_tip_height = reply.tip_height;
        let end_height = reply.first_height.saturating_add(reply.block_count);
        if reply.block_count == 0 && index == 0 {
            self.restart_catch_up(from);
        } else if end_height < self.catch_up.chunks[index].heights.end {
            self.catch_up.chunks[index].heights.end = end_height;
            self.catch_up.chunks.truncate(index + 1);
            self.catch_up.next_height = Some(end_height);
            self.catch_up.peer_tip_height = 0;
        }
    }

    fn request_snapshot_if_behind(&mut self, reply: RangeReply) {
        if reply.first_stored_height > reply.first_height {
            self.count_failed_request();
        }
        // The peer's height is unverified, but the slot of a certificate bounds it. A stalled network may send no
        // confirmation.
        let tip = self.tree.get_confirmed_tip();
        let slot_lag = self.state.highest_certificate.get_slot().0.saturating_sub(tip.slot.0);
        if reply.tip_height.saturating_sub(tip.height).min(slot_lag) > self.config.snapshot_lag_blocks {
            self.request_snapshot();
        }
    }

    /// A peer can announce blocks that it cannot send, so a request that expires counts like a refusal.
    fn count_failed_request(&mut self) {
        self.catch_up.failed_request_count += 1;
        if self.catch_up.failed_request_count >= FAILED_REQUEST_LIMIT {
            self.request_snapshot();
        }
    }

    fn request_snapshot(&mut self) {
        if self.state.halt.is_none() && self.catch_up.next_snapshot_request_at <= self.now {
            self.catch_up.next_snapshot_request_at = self.now + SNAPSHOT_REQUEST_INTERVAL;
            self.outputs.push(Output::NeedSnapshot);
        }
    }
}
