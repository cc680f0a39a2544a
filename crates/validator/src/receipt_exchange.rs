//! The thread that runs the replica's receipt exchange on the store, the RPC server and the transport.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use mesa_network::{Channel, NetworkHandle};
use mesa_replica::{ReceiptEvent, ReceiptExchange, ReceiptHost, TraceEvent};
use mesa_rpc::RpcServer;
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::{Block, ExecutedBlock, Hash, ReceiptProof, ValidatorId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::metrics::{Metrics, Stage};

const QUEUE_CAPACITY: usize = 512;
/// One peer's share of the queue. A frame takes a permit for each [`PERMIT_BYTES`], or all of them if it is larger.
const PEER_PERMIT_COUNT: usize = 32;
const PERMIT_BYTES: usize = 128 << 10;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) type QueuedEvent = (ReceiptEvent, Option<OwnedSemaphorePermit>);

/// The input side of the exchange. An event that exceeds the queue, or its peer's share of it, is dropped.
#[derive(Clone)]
pub(crate) struct ReceiptHandle {
    sender: Sender<QueuedEvent>,
    peer_shares: Arc<Mutex<FxHashMap<ValidatorId, Arc<Semaphore>>>>,
}

impl ReceiptHandle {
    pub fn new() -> (Self, Receiver<QueuedEvent>) {
        let (sender, receiver) = crossbeam_channel::bounded(QUEUE_CAPACITY);
        (Self { sender, peer_shares: Arc::default() }, receiver)
    }

    pub fn post_event(&self, event: ReceiptEvent) {
        let mut permit = None;
        if let ReceiptEvent::Frame(peer, frame) = &event {
            let create_share = || Semaphore::new(PEER_PERMIT_COUNT).into();
            let share = self.peer_shares.lock().entry(*peer).or_insert_with(create_share).clone();
            let permit_count = frame.len().div_ceil(PERMIT_BYTES).min(PEER_PERMIT_COUNT);
            let Ok(acquired) = share.try_acquire_many_owned(permit_count as u32) else { return };
            permit = Some(acquired);
        }
        let _ = self.sender.try_send((event, permit));
    }
}

pub(crate) struct ReceiptService {
    pub network: NetworkHandle,
    pub store: Arc<ChainStore>,
    pub server: RpcServer,
    pub metrics: Arc<Metrics>,
}

impl ReceiptService {
    pub fn run_exchange(
        mut self,
        slot_duration: Duration,
        events: Receiver<QueuedEvent>,
    ) -> anyhow::Result<()> {
        let (mut exchange, start) = (ReceiptExchange::new(slot_duration, rand::random()), Instant::now());
        loop {
            let deadline = exchange.get_next_deadline().unwrap_or_else(|| start.elapsed() + IDLE_TIMEOUT);
            let event = match events.recv_deadline(start + deadline) {
                Ok((event, _permit)) => event,
                Err(RecvTimeoutError::Timeout) => ReceiptEvent::Tick,
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            };
            exchange.handle_event(start.elapsed(), event, &mut self);
        }
    }
}

impl ReceiptHost for ReceiptService {
    fn get_confirmed_height(&self) -> u64 {
        self.store.get_position(ReadLevel::Confirmed).height
    }

    fn get_recent_block(&self, height: u64) -> Option<Arc<ExecutedBlock>> {
        self.store.get_recent_block(height)
    }

    fn find_awaited_subtrees(&self, block: &Block) -> Vec<bool> {
        self.server.find_awaited_subtrees(block)
    }

    fn is_connected(&self, peer: ValidatorId) -> bool {
        self.network.is_connected(peer)
    }

    fn send_frame(&mut self, peer: ValidatorId, channel: Channel, frame: Bytes) {
        self.network.send_frame(peer, channel, frame);
    }

    fn publish_early_receipts(
        &mut self,
        block: Block,
        proof: ReceiptProof,
        result_hash: Hash,
        fetch_duration: Duration,
    ) {
        self.server.notify_early_receipts(&block, &proof, result_hash);
        self.metrics.latency.post_event(TraceEvent::Reported(block.get_id()));
        self.metrics.observe_stage(Stage::ReceiptFetch, fetch_duration);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_peer_cannot_fill_the_queue() {
        let (handle, events) = ReceiptHandle::new();
        for (frame_length, expected_count) in [(1, PEER_PERMIT_COUNT), (8 << 20, 1)] {
            let frame = Bytes::from(vec![0; frame_length]);
            (0..QUEUE_CAPACITY)
                .for_each(|_| handle.post_event(ReceiptEvent::Frame(ValidatorId(1), frame.clone())));
            handle.post_event(ReceiptEvent::Frame(ValidatorId(2), frame));
            assert_eq!(events.try_iter().count(), expected_count + 1);
        }
    }
}
