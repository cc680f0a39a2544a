//! Fetches the receipts of confirmed blocks that our executors have yet to run, and serves ours to peers.
//!
//! Streams that asked for early outcomes then do not wait for a slow machine. Nothing else uses these receipts, and a
//! lost or false reply only leaves the outcome to our own executors.

mod protocol;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_network::Channel;
use mesa_types::{Block, BlockId, BlockResult, Confirmation, ExecutedBlock, Hash, ValidatorId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

pub(crate) use self::protocol::is_receipt_frame;
use self::protocol::{ReceiptMessage, verify_receipts};

/// Bounds the blocks that await a request, and the requests that await a reply.
const MAX_PENDING_BLOCKS: usize = 32;

/// An argument of [`ReceiptExchange::handle_event`]. Any of them may be lost.
#[derive(Clone, Debug)]
pub enum ReceiptEvent {
    /// Both of our executors computed this result.
    Executed(Arc<ExecutedBlock>),
    /// A quorum confirmed the block before our executors ran it.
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
    /// Whether any client waits for early outcomes.
    fn has_early_watchers(&self) -> bool;
    /// Whether a connection to `peer` is open.
    fn is_connected(&self, peer: ValidatorId) -> bool;
    /// Queues `frame` for `peer`.
    fn send_frame(&mut self, peer: ValidatorId, channel: Channel, frame: Bytes);
    /// Reports receipts of the confirmed `result_hash`, which took `fetch_duration` to arrive, to the clients.
    fn publish_early_receipts(
        &mut self,
        executed: ExecutedBlock,
        result_hash: Hash,
        fetch_duration: Duration,
    );
}

struct PendingRequest {
    block: Block,
    result_hash: Hash,
    peer: ValidatorId,
    sent_at: Duration,
}

/// One validator's side of the exchange. Times are monotonic, from any origin.
pub struct ReceiptExchange {
    /// How long our own executors get after a confirmation, before a peer is asked.
    request_delay: Duration,
    random: SmallRng,
    /// Our results above the published confirmed block. Consensus and the commit queue bound their number.
    results: FxHashMap<BlockId, Arc<ExecutedBlock>>,
    /// Confirmed blocks, each with the time at which its receipts are requested.
    delayed_blocks: VecDeque<(Duration, Block, Box<Confirmation>)>,
    /// By height.
    requests: BTreeMap<u64, PendingRequest>,
    /// The peer that answered last. Asking it again keeps the replies in order.
    preferred_peer: Option<ValidatorId>,
    /// The highest height that each peer has been served. No block is served twice, which bounds the cost.
    served_heights: FxHashMap<ValidatorId, u64>,
}

impl ReceiptExchange {
    /// `seed` selects the peers that are asked.
    pub fn new(slot_duration: Duration, seed: u64) -> Self {
        Self {
            request_delay: slot_duration / 4,
            random: SmallRng::seed_from_u64(seed),
            results: FxHashMap::default(),
            delayed_blocks: VecDeque::new(),
            requests: BTreeMap::new(),
            preferred_peer: None,
            served_heights: FxHashMap::default(),
        }
    }

    /// Returns the time at which [`ReceiptEvent::Tick`] is due.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.delayed_blocks.front().map(|(due_at, ..)| *due_at)
    }

    /// Applies one event, and sends the requests that are due.
    pub fn handle_event(&mut self, now: Duration, event: ReceiptEvent, host: &mut impl ReceiptHost) {
        match event {
            ReceiptEvent::Executed(executed) => {
                let confirmed_height = host.get_confirmed_height();
                self.results.insert(executed.block.get_id(), executed);
                self.results.retain(|_, executed| executed.block.get_header().height > confirmed_height);
            }
            ReceiptEvent::ConfirmedAhead(block, confirmation) => {
                let is_useful = !block.get_payload().is_empty() && host.has_early_watchers();
                if is_useful && self.delayed_blocks.len() < MAX_PENDING_BLOCKS {
                    self.delayed_blocks.push_back((now + self.request_delay, block, confirmation));
                }
            }
            ReceiptEvent::Frame(from, frame) => match ReceiptMessage::decode(&frame) {
                Some(ReceiptMessage::Request { height, block_id }) => {
                    self.serve_receipts(from, height, block_id, host)
                }
                Some(ReceiptMessage::Reply { result, receipts }) => {
                    self.handle_reply(now, from, result, receipts, host)
                }
                None => tracing::debug!(%from, "receipt frame discarded"),
            },
            ReceiptEvent::Tick => {}
        }
        while let Some((_, block, confirmation)) =
            self.delayed_blocks.pop_front_if(|(due_at, ..)| *due_at <= now)
        {
            self.request_receipts(now, block, &confirmation, host);
        }
    }

    fn is_executed(&self, block: &Block, host: &impl ReceiptHost) -> bool {
        self.results.contains_key(&block.get_id()) || block.get_header().height <= host.get_confirmed_height()
    }

    /// Asks one of the validators that voted for `block`, since they have executed it.
    fn request_receipts(
        &mut self,
        now: Duration,
        block: Block,
        confirmation: &Confirmation,
        host: &mut impl ReceiptHost,
    ) {
        // A peer that answers later than our own executors is no longer preferred.
        for (_, unanswered) in self.requests.extract_if(..=host.get_confirmed_height(), |_, _| true) {
            self.preferred_peer.take_if(|peer| *peer == unanswered.peer);
        }
        if self.is_executed(&block, host) || self.requests.len() >= MAX_PENDING_BLOCKS {
            return;
        }
        let signers = &confirmation.signature.signers;
        let is_candidate = |peer: &ValidatorId| signers.contains(*peer) && host.is_connected(*peer);
        let preferred_peer = self.preferred_peer.filter(is_candidate);
        let Some(peer) =
            preferred_peer.or_else(|| signers.iter().filter(is_candidate).choose(&mut self.random))
        else {
            return;
        };
        let (height, result_hash) = (block.get_header().height, confirmation.vote.result_hash);
        let request = ReceiptMessage::Request { height, block_id: block.get_id() };
        host.send_frame(peer, Channel::Sync, request.encode());
        self.requests.insert(height, PendingRequest { block, result_hash, peer, sent_at: now });
    }

    fn serve_receipts(
        &mut self,
        peer: ValidatorId,
        height: u64,
        block_id: BlockId,
        host: &mut impl ReceiptHost,
    ) {
        let served_height = self.served_heights.entry(peer).or_default();
        let executed = self.results.get(&block_id).cloned().or_else(|| host.get_recent_block(height));
        if let Some(executed) = executed.filter(|executed| {
            executed.block.get_id() == block_id && executed.block.get_header().height > *served_height
        }) {
            *served_height = executed.block.get_header().height;
            let receipts = executed.receipts.as_bytes().to_vec();
            let reply = ReceiptMessage::Reply { result: executed.result, receipts };
            host.send_frame(peer, Channel::Sync, reply.encode());
        }
    }

    fn handle_reply(
        &mut self,
        now: Duration,
        from: ValidatorId,
        result: BlockResult,
        receipts: Vec<u8>,
        host: &mut impl ReceiptHost,
    ) {
        let is_answered = |_: &u64, request: &mut PendingRequest| {
            request.peer == from && request.block.get_id() == result.block_id
        };
        let Some((_, request)) = self.requests.extract_if(.., is_answered).next() else { return };
        if self.is_executed(&request.block, host) {
            return;
        }
        let verified = verify_receipts(request.block, request.result_hash, result, receipts);
        self.preferred_peer = verified.is_some().then_some(from);
        match verified {
            Some(executed) => {
                host.publish_early_receipts(executed, request.result_hash, now - request.sent_at)
            }
            None => tracing::warn!(peer = %from, "the peer's receipts do not match the confirmation"),
        }
    }
}
