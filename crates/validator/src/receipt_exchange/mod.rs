//! Fetches the receipts of confirmed blocks that our executors have yet to run, and serves ours to peers.
//!
//! Streams that asked for early outcomes then do not wait for a slow machine. Nothing else uses these receipts, and a
//! lost or false reply only leaves the outcome to our own executors.

mod protocol;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use mesa_network::{Channel, NetworkHandle};
use mesa_rpc::RpcServer;
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::{Block, BlockId, BlockResult, Confirmation, Hash, ValidatorId};
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;

pub(crate) use self::protocol::is_receipt_frame;
use self::protocol::{ReceiptMessage, verify_receipts};
use crate::execution::Execution;
use crate::metrics::{Metrics, Stage};

/// Bounds the queued events, the blocks that await a request, and the requests that await a reply.
const QUEUE_CAPACITY: usize = 32;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) enum Event {
    Confirmed(Block, Box<Confirmation>),
    Frame(ValidatorId, Bytes),
}

/// The input side of the exchange. An event that does not fit the queue is dropped.
#[derive(Clone)]
pub(crate) struct ReceiptHandle(Sender<Event>);

impl ReceiptHandle {
    pub fn new() -> (Self, Receiver<Event>) {
        let (sender, receiver) = crossbeam_channel::bounded(QUEUE_CAPACITY);
        (Self(sender), receiver)
    }

    pub fn post_event(&self, event: Event) {
        let _ = self.0.try_send(event);
    }
}

struct PendingRequest {
    block: Block,
    result_hash: Hash,
    peer: ValidatorId,
    sent_at: Instant,
}

#[derive(Default)]
pub(crate) struct ExchangeState {
    /// Confirmed blocks, each with the time at which its receipts are requested.
    delayed_blocks: VecDeque<(Instant, Block, Box<Confirmation>)>,
    /// By height.
    requests: BTreeMap<u64, PendingRequest>,
    /// The peer that answered last. Asking it again keeps the replies in order.
    preferred_peer: Option<ValidatorId>,
    /// The highest height that each peer has been served. No block is served twice, which bounds the cost.
    served_heights: FxHashMap<ValidatorId, u64>,
}

pub(crate) struct ReceiptExchange {
    /// How long our own executors get after a confirmation, before a peer is asked.
    pub request_delay: Duration,
    pub network: NetworkHandle,
    pub store: Arc<ChainStore>,
    pub execution: Execution,
    pub server: RpcServer,
    pub metrics: Arc<Metrics>,
    pub state: ExchangeState,
}

impl ReceiptExchange {
    pub fn run(mut self, events: Receiver<Event>) -> anyhow::Result<()> {
        loop {
            while let Some((_, block, confirmation)) =
                self.state.delayed_blocks.pop_front_if(|(due_at, ..)| *due_at <= Instant::now())
            {
                self.request_receipts(block, &confirmation);
            }
            let due_at = self.state.delayed_blocks.front().map(|(due_at, ..)| *due_at);
            match events.recv_deadline(due_at.unwrap_or_else(|| Instant::now() + IDLE_TIMEOUT)) {
                Ok(Event::Confirmed(block, confirmation)) => self.delay_request(block, confirmation),
                Ok(Event::Frame(from, frame)) => match ReceiptMessage::decode(&frame) {
                    Some(ReceiptMessage::Request { height, block_id }) => {
                        self.serve_receipts(from, height, block_id)
                    }
                    Some(ReceiptMessage::Reply { result, receipts }) => {
                        self.handle_reply(from, result, receipts)
                    }
                    None => tracing::debug!(%from, "receipt frame discarded"),
                },
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }

    fn delay_request(&mut self, block: Block, confirmation: Box<Confirmation>) {
        let is_useful = !block.get_payload().is_empty() && self.server.has_early_watchers();
        if is_useful && self.state.delayed_blocks.len() < QUEUE_CAPACITY {
            self.state.delayed_blocks.push_back((Instant::now() + self.request_delay, block, confirmation));
        }
    }

    fn is_executed(&self, block: &Block) -> bool {
        self.execution.get_result(&block.get_id()).is_some()
            || block.get_header().height <= self.store.get_position(ReadLevel::Confirmed).height
    }

    /// Asks one of the validators that voted for `block`, since they have executed it.
    fn request_receipts(&mut self, block: Block, confirmation: &Confirmation) {
        // A peer that our own executors outran has lost its turn.
        let confirmed_height = self.store.get_position(ReadLevel::Confirmed).height;
        for (_, unanswered) in self.state.requests.extract_if(..=confirmed_height, |_, _| true) {
            self.state.preferred_peer.take_if(|peer| *peer == unanswered.peer);
        }
        if self.is_executed(&block) || self.state.requests.len() >= QUEUE_CAPACITY {
            return;
        }
        let signers = &confirmation.signature.signers;
        let is_candidate = |peer: &ValidatorId| signers.contains(*peer) && self.network.is_connected(*peer);
        let preferred_peer = self.state.preferred_peer.filter(is_candidate);
        let Some(peer) =
            preferred_peer.or_else(|| signers.iter().filter(is_candidate).choose(&mut rand::rng()))
        else {
            return;
        };
        let (height, result_hash) = (block.get_header().height, confirmation.vote.result_hash);
        let request = ReceiptMessage::Request { height, block_id: block.get_id() };
        self.network.send_frame(peer, Channel::Sync, request.encode());
        self.state
            .requests
            .insert(height, PendingRequest { block, result_hash, peer, sent_at: Instant::now() });
    }

    fn serve_receipts(&mut self, peer: ValidatorId, height: u64, block_id: BlockId) {
        let served_height = self.state.served_heights.entry(peer).or_default();
        let executed = self.execution.get_result(&block_id).or_else(|| self.store.get_recent_block(height));
        if let Some(executed) = executed.filter(|executed| {
            executed.block.get_id() == block_id && executed.block.get_header().height > *served_height
        }) {
            *served_height = executed.block.get_header().height;
            let receipts = executed.receipts.as_bytes().to_vec();
            let reply = ReceiptMessage::Reply { result: executed.result, receipts };
            self.network.send_frame(peer, Channel::Sync, reply.encode());
        }
    }

    fn handle_reply(&mut self, from: ValidatorId, result: BlockResult, receipts: Vec<u8>) {
        let is_answered = |_: &u64, request: &mut PendingRequest| {
            request.peer == from && request.block.get_id() == result.block_id
        };
        let Some((_, request)) = self.state.requests.extract_if(.., is_answered).next() else { return };
        if self.is_executed(&request.block) {
            return;
        }
        let verified = verify_receipts(request.block, request.result_hash, result, receipts);
        self.state.preferred_peer = verified.is_some().then_some(from);
        match verified {
            Some(block) => {
                self.server.notify_early_receipts(block.into());
                self.metrics.observe_stage(Stage::ReceiptFetch, request.sent_at.elapsed());
            }
            None => tracing::warn!(peer = %from, "the peer's receipts do not match the confirmation"),
        }
    }
}
