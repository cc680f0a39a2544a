//! Fetches the receipts that our clients await in confirmed blocks that our executors have yet to run, and serves ours.
//!
//! Streams that asked for early outcomes then do not wait for a slow machine. Nothing else uses these receipts, and a
//! lost or false reply only leaves the outcome to another peer or to our own executors.

mod protocol;
mod server;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_network::Channel;
use mesa_types::{Block, Confirmation, ExecutedBlock, Hash, ReceiptProof, ValidatorId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

pub(crate) use self::protocol::is_receipt_frame;
use self::protocol::{ReceiptMessage, ReceiptRequest, verify_proof};
use self::server::ReceiptServer;

/// Bounds the blocks that are fetched at once, the results in a proof, and the server's records of served blocks.
const BLOCK_WINDOW: usize = 64;
/// The number of peers that may be asked for one block.
const MAX_ATTEMPTS: usize = 3;
/// The highest latency estimate, which a false reply also earns.
const MAX_LATENCY: Duration = Duration::from_secs(2);

/// An argument of [`ReceiptExchange::handle_event`]. Any of them may be lost.
#[derive(Clone, Debug)]
pub enum ReceiptEvent {
    /// Both of our executors computed this result.
    Executed(Arc<ExecutedBlock>),
    /// A quorum confirmed the block, or a descendant, before our executors ran it.
    ConfirmedAhead(Block, Box<Confirmation>),
    /// A peer sent a request or a reply.
    Frame(ValidatorId, Bytes),
    /// [`ReceiptExchange::get_next_deadline`] has passed.
    Tick,
}

/// The published chain, the clients and the transport, as the exchange uses them.
pub trait ReceiptHost {
    /// Returns the height of the published confirmed block.
    fn get_confirmed_height(&self) -> u64;
    /// Returns the published block at `height`, if it is still in memory.
    fn get_recent_block(&self, height: u64) -> Option<Arc<ExecutedBlock>>;
    /// Returns, for each receipt subtree of `block`, whether a client awaits an early outcome in it.
    fn find_awaited_subtrees(&self, block: &Block) -> Vec<bool>;
    /// Whether a connection to `peer` is open.
    fn is_connected(&self, peer: ValidatorId) -> bool;
    /// Queues `frame` for `peer`.
    fn send_frame(&mut self, peer: ValidatorId, channel: Channel, frame: Bytes);
    /// Reports receipts of `block` to the clients. `proof` yields the confirmed `result_hash`, and arrived
    /// `fetch_duration` after the first request.
    fn publish_early_receipts(
        &mut self,
        block: Block,
        proof: ReceiptProof,
        result_hash: Hash,
        fetch_duration: Duration,
    );
}

struct Fetch {
    block: Block,
    confirmation: Box<Confirmation>,
    /// Set by the first attempt.
    subtree_mask: Vec<bool>,
    attempts: Vec<Attempt>,
    /// When the next peer is asked.
    deadline: Duration,
}

struct Attempt {
    peer: ValidatorId,
    sent_at: Duration,
    is_answered: bool,
}

/// One validator's side of the exchange. Times are monotonic, from any origin.
pub struct ReceiptExchange {
    slot_duration: Duration,
    random: SmallRng,
    server: ReceiptServer,
    /// By height.
    fetches: BTreeMap<u64, Fetch>,
    /// The estimated reply time of each peer that has been asked.
    latencies: FxHashMap<ValidatorId, Duration>,
}

impl ReceiptExchange {
    /// `seed` selects among equally fast peers.
    pub fn new(slot_duration: Duration, seed: u64) -> Self {
        Self {
            slot_duration,
            random: SmallRng::seed_from_u64(seed),
            server: ReceiptServer::default(),
            fetches: BTreeMap::new(),
            latencies: FxHashMap::default(),
        }
    }

    /// Returns the time at which [`ReceiptEvent::Tick`] is due.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.fetches.values().map(|fetch| fetch.deadline).min()
    }

    /// Applies one event, and sends the requests that are due.
    pub fn handle_event(&mut self, now: Duration, event: ReceiptEvent, host: &mut impl ReceiptHost) {
        match event {
            ReceiptEvent::Executed(executed) => self.server.insert_result(executed, host),
            ReceiptEvent::ConfirmedAhead(block, confirmation) => {
                self.schedule_fetch(now, block, confirmation, host)
            }
            ReceiptEvent::Frame(from, frame) => match ReceiptMessage::decode(&frame) {
                Some(ReceiptMessage::Request(request)) => {
                    if let Some(proof) = self.server.build_proof(from, request, host) {
                        host.send_frame(from, Channel::Sync, ReceiptMessage::Reply(proof).encode());
                    }
                }
                Some(ReceiptMessage::Reply(proof)) => self.handle_reply(now, from, proof, host),
                None => tracing::debug!(%from, "receipt frame discarded"),
            },
            ReceiptEvent::Tick => {}
        }
        for (height, fetch) in Vec::from_iter(self.fetches.extract_if(.., |_, fetch| fetch.deadline <= now)) {
            if let Some(attempt) = fetch.attempts.last().filter(|attempt| !attempt.is_answered) {
                let latency = self.latencies.entry(attempt.peer).or_default();
                *latency = (2 * (now - attempt.sent_at)).max(*latency).min(MAX_LATENCY);
            }
            if let Some(fetch) = self.request_receipts(now, fetch, host) {
                self.fetches.insert(height, fetch);
            }
        }
    }

    fn schedule_fetch(
        &mut self,
        now: Duration,
        block: Block,
        confirmation: Box<Confirmation>,
        host: &impl ReceiptHost,
    ) {
        let header = *block.get_header();
        if block.get_entry_count() == 0 {
            return;
        }
        // Executors that have reached the block may finish before a peer answers.
        let is_executing = self.server.is_executed(header.height - 1, header.parent_id, host);
        let deadline = if is_executing { now + self.slot_duration / 4 } else { now };
        let fetch = Fetch { block, confirmation, subtree_mask: Vec::new(), attempts: Vec::new(), deadline };
        self.fetches.insert(header.height, fetch);
        if self.fetches.len() > BLOCK_WINDOW {
            self.fetches.pop_first();
        }
    }

    /// Asks the fastest voter that has not been asked, since voters have executed the block. Returns `None` if the
    /// fetch has ended.
    fn request_receipts(
        &mut self,
        now: Duration,
        mut fetch: Fetch,
        host: &mut impl ReceiptHost,
    ) -> Option<Fetch> {
        let height = fetch.block.get_header().height;
        if fetch.attempts.len() == MAX_ATTEMPTS || self.server.is_executed(height, fetch.block.get_id(), host)
        {
            return None;
        }
        if fetch.attempts.is_empty() {
            fetch.subtree_mask =
                Some(host.find_awaited_subtrees(&fetch.block)).filter(|mask| mask.contains(&true))?;
        }
        // New peers are tried until one answers within half a slot.
        let get_latency = |peer| self.latencies.get(&peer).copied().unwrap_or(self.slot_duration / 2);
        let peer = (fetch.confirmation.signature.signers.iter())
            .filter(|peer| {
                host.is_connected(*peer) && fetch.attempts.iter().all(|attempt| attempt.peer != *peer)
            })
            .min_by_key(|peer| (get_latency(*peer), self.random.random::<u32>()))?;
        let (confirmed_id, subtree_mask) = (fetch.confirmation.vote.block_id, fetch.subtree_mask.clone());
        let request = ReceiptMessage::Request(ReceiptRequest { height, confirmed_id, subtree_mask });
        host.send_frame(peer, Channel::Sync, request.encode());
        fetch.attempts.push(Attempt { peer, sent_at: now, is_answered: false });
        fetch.deadline = now + 2 * get_latency(peer) + self.slot_duration;
        Some(fetch)
    }

    fn handle_reply(
        &mut self,
        now: Duration,
        from: ValidatorId,
        proof: ReceiptProof,
        host: &mut impl ReceiptHost,
    ) {
        let is_same_block = |fetch: &&mut Fetch| fetch.block.get_id() == proof.result.block_id;
        let Some(fetch) = self.fetches.values_mut().find(is_same_block) else { return };
        let is_open = |attempt: &&mut Attempt| attempt.peer == from && !attempt.is_answered;
        let Some(attempt) = fetch.attempts.iter_mut().find(is_open) else { return };
        attempt.is_answered = true;
        let result_hash = fetch.confirmation.vote.result_hash;
        if !verify_proof(&proof, &fetch.subtree_mask, result_hash) {
            tracing::warn!(peer = %from, "the peer's receipts do not match the confirmation");
            self.latencies.insert(from, MAX_LATENCY);
            fetch.deadline = now;
            return;
        }
        let sample = (now - attempt.sent_at).min(MAX_LATENCY);
        self.latencies.entry(from).and_modify(|latency| *latency = (*latency + sample) / 2).or_insert(sample);
        let (block, fetch_duration) = (fetch.block.clone(), now - fetch.attempts[0].sent_at);
        self.fetches.remove(&block.get_header().height);
        host.publish_early_receipts(block, proof, result_hash, fetch_duration);
    }
}
