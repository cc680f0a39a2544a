//! The thread that runs the replica's receipt exchange on the store, the RPC server and the transport.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use mesa_network::{Channel, NetworkHandle};
use mesa_replica::{ReceiptEvent, ReceiptExchange, ReceiptHost};
use mesa_rpc::RpcServer;
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::{ExecutedBlock, Hash, ValidatorId};

use crate::metrics::{Metrics, Stage};

const QUEUE_CAPACITY: usize = 64;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The input side of the exchange. An event that does not fit the queue is dropped.
#[derive(Clone)]
pub(crate) struct ReceiptHandle(Sender<ReceiptEvent>);

impl ReceiptHandle {
    pub fn new() -> (Self, Receiver<ReceiptEvent>) {
        let (sender, receiver) = crossbeam_channel::bounded(QUEUE_CAPACITY);
        (Self(sender), receiver)
    }

    pub fn post_event(&self, event: ReceiptEvent) {
        let _ = self.0.try_send(event);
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
        events: Receiver<ReceiptEvent>,
    ) -> anyhow::Result<()> {
        let (mut exchange, start) = (ReceiptExchange::new(slot_duration, rand::random()), Instant::now());
        loop {
            let deadline = exchange.get_next_deadline().unwrap_or_else(|| start.elapsed() + IDLE_TIMEOUT);
            let event = match events.recv_deadline(start + deadline) {
                Ok(event) => event,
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

    fn has_early_watchers(&self) -> bool {
        self.server.has_early_watchers()
    }

    fn is_connected(&self, peer: ValidatorId) -> bool {
        self.network.is_connected(peer)
    }

    fn send_frame(&mut self, peer: ValidatorId, channel: Channel, frame: Bytes) {
        self.network.send_frame(peer, channel, frame);
    }

    fn publish_early_receipts(
        &mut self,
        executed: ExecutedBlock,
        result_hash: Hash,
        fetch_duration: Duration,
    ) {
        self.server.notify_early_receipts(executed.into(), result_hash);
        self.metrics.observe_stage(Stage::ReceiptFetch, fetch_duration);
    }
}
