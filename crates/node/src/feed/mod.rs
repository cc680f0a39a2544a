//! Pushes a node's blocks to the gateways that follow it, and serves their snapshot and history requests.
//!
//! A block is sent when its execution starts, so a gateway has its own result when the confirmation arrives.

mod outcomes;
pub mod protocol;
mod session;

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use mesa_storage::{ChainStore, DataDirectory, ReadLevel};
use mesa_sync::SyncServer;
use mesa_sync::protocol::Request;
use mesa_types::{Block, ChainId, Confirmation, ExecutedBlock};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, broadcast, oneshot};

use self::outcomes::{Execution, OutcomeEvent};
use self::protocol::{FeedMessage, SAMPLE_INTERVAL_HEIGHTS, VotedRoot, encode_message};
use crate::threads::Supervisor;

/// Each subscriber receives the whole chain, which is 15 MB/s at 100,000 tx/s.
const MAX_SUBSCRIBERS: usize = 16;
/// The limits on the messages that a new or slow subscriber may lack. A block has two.
const MAX_RECENT_MESSAGES: usize = 256;
const MAX_RECENT_BYTES: usize = 32 << 20;
/// The backlogs of all new subscriptions together have at most this rate, after a burst of [`MAX_BACKLOG_LEAD`].
const BACKLOG_BYTES_PER_SECOND: usize = 16 << 20;
const MAX_BACKLOG_LEAD: Duration = Duration::from_secs(4);
/// What a message counts against that rate besides its payload.
const MESSAGE_OVERHEAD_BYTES: usize = 4 << 10;
/// A follower of outcomes that is further behind skips executions and results.
const MAX_OUTCOME_EVENTS: usize = 64;
/// Each connection queues one sync request at a time.
const SYNC_QUEUE_CAPACITY: usize = 256;
const EVICTION_INTERVAL: Duration = Duration::from_secs(10);

type SyncJob = (Request, oneshot::Sender<Bytes>);

/// A message that the first session to send it encodes, so that the publisher copies no payload.
struct FeedEntry {
    height: u64,
    message: FeedMessage,
    encoding: OnceLock<Bytes>,
}

impl FeedEntry {
    fn get_encoding(&self) -> Bytes {
        self.encoding.get_or_init(|| encode_message(&self.message)).clone()
    }

    fn get_payload_length(&self) -> usize {
        if let FeedMessage::Block { payload, .. } = &self.message { payload.len() } else { 0 }
    }
}

#[derive(Default)]
struct RecentEntries {
    entries: VecDeque<Arc<FeedEntry>>,
    byte_count: usize,
    /// `entries` has every message above this height.
    base_height: u64,
    sampled_height: u64,
    /// The time by which [`BACKLOG_BYTES_PER_SECOND`] covers all backlogs so far.
    backlog_end_time: Option<Instant>,
}

impl RecentEntries {
    /// Returns the messages above `height`, unless some are missing or they would exceed the rate limit at `now`.
    fn take_backlog(&mut self, height: u64, now: Instant) -> Option<VecDeque<Arc<FeedEntry>>> {
        let backlog = self.entries.iter().filter(|entry| entry.height > height);
        let byte_count: usize =
            backlog.clone().map(|entry| entry.get_payload_length() + MESSAGE_OVERHEAD_BYTES).sum();
        let end_time = self.backlog_end_time.map_or(now, |time| time.max(now))
            + Duration::from_secs_f64(byte_count as f64 / BACKLOG_BYTES_PER_SECOND as f64);
        (height >= self.base_height && end_time <= now + MAX_BACKLOG_LEAD).then(|| {
            self.backlog_end_time = Some(end_time);
            backlog.cloned().collect()
        })
    }
}

/// The publisher's side of the feed. No method waits for a follower.
pub struct BlockFeed {
    chain_id: ChainId,
    recent: Mutex<RecentEntries>,
    all_entries: broadcast::Sender<Arc<FeedEntry>>,
    sampled_entries: broadcast::Sender<Arc<FeedEntry>>,
    subscriber_permits: Semaphore,
    outcome_events: broadcast::Sender<OutcomeEvent>,
    outcome_permits: Semaphore,
    voted_root: Mutex<Option<VotedRoot>>,
    sync_jobs: Sender<SyncJob>,
}

impl BlockFeed {
    /// Starts the thread that serves `store` and the snapshots of `directory`. Call it before the first block executes.
    pub fn start(
        store: &Arc<ChainStore>,
        directory: &DataDirectory,
        supervisor: &Supervisor,
    ) -> std::io::Result<Arc<Self>> {
        let (sync_jobs, queue) = crossbeam_channel::bounded(SYNC_QUEUE_CAPACITY);
        let feed =
            Self::new(directory.get_chain_id(), store.get_position(ReadLevel::Confirmed).height, sync_jobs);
        let (store, directory) = (store.clone(), directory.clone());
        supervisor.spawn_thread("sync-gateways", move || {
            serve_sync_jobs(SyncServer::new(&store, &directory), &queue);
            Ok(())
        })?;
        Ok(Arc::new(feed))
    }

    fn new(chain_id: ChainId, base_height: u64, sync_jobs: Sender<SyncJob>) -> Self {
        Self {
            chain_id,
            recent: RecentEntries { base_height, ..Default::default() }.into(),
            all_entries: broadcast::Sender::new(MAX_RECENT_MESSAGES),
            sampled_entries: broadcast::Sender::new(1),
            subscriber_permits: Semaphore::new(MAX_SUBSCRIBERS),
            outcome_events: broadcast::Sender::new(MAX_OUTCOME_EVENTS),
            // A follower's cursor outlasts its subscription.
            outcome_permits: Semaphore::new(2 * MAX_SUBSCRIBERS),
            voted_root: Mutex::default(),
            sync_jobs,
        }
    }

    /// Call it when the execution of `block` starts.
    pub fn publish_block(&self, block: &Block) {
        let (header, payload) = (*block.get_header(), block.get_payload().clone());
        self.publish_message(header.height, FeedMessage::Block { header, payload });
    }

    /// Call it when both executors have agreed on `executed`.
    pub fn publish_execution(&self, executed: &Arc<ExecutedBlock>) {
        self.outcome_events.send(OutcomeEvent::Executed(Execution::new(executed.clone()).into())).ok();
    }

    /// Sets what a validator reports to gateways' finalized reads. Call it before any signed message leaves.
    pub fn set_voted_root(&self, root: Option<VotedRoot>) {
        *self.voted_root.lock() = root;
    }

    /// Call it for every confirmed block in order.
    pub fn publish_result(&self, executed: &ExecutedBlock, confirmation: Option<&Confirmation>) {
        let (height, confirmation) =
            (executed.block.get_header().height, confirmation.cloned().map(Box::new));
        self.publish_message(
            height,
            FeedMessage::Confirmed { height, result: executed.result, confirmation },
        );
    }

    fn publish_message(&self, height: u64, message: FeedMessage) {
        let has_confirmation = matches!(message, FeedMessage::Confirmed { confirmation: Some(_), .. });
        let entry = Arc::new(FeedEntry { height, message, encoding: OnceLock::new() });
        let mut recent = self.recent.lock();
        // A send fails only without a receiver.
        if matches!(entry.message, FeedMessage::Confirmed { .. }) {
            self.outcome_events.send(OutcomeEvent::Confirmed(entry.clone())).ok();
        }
        self.all_entries.send(entry.clone()).ok();
        if has_confirmation && height >= recent.sampled_height + SAMPLE_INTERVAL_HEIGHTS {
            recent.sampled_height = height;
            self.sampled_entries.send(entry.clone()).ok();
        }
        recent.byte_count += entry.get_payload_length();
        recent.entries.push_back(entry);
        while (recent.entries.len() > MAX_RECENT_MESSAGES || recent.byte_count > MAX_RECENT_BYTES)
            && let Some(oldest) = recent.entries.pop_front()
        {
            recent.byte_count -= oldest.get_payload_length();
            recent.base_height = recent.base_height.max(oldest.height);
        }
    }
}

fn serve_sync_jobs(mut server: SyncServer<'_>, queue: &Receiver<SyncJob>) {
    let start_time = Instant::now();
    loop {
        match queue.recv_timeout(EVICTION_INTERVAL) {
            Ok((request, sender)) => {
                let (reply, next_time) = server.answer_request(start_time.elapsed(), &request);
                sender.send(encode_message(&FeedMessage::Sync(reply))).ok();
                std::thread::sleep(next_time.saturating_sub(start_time.elapsed()));
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        server.evict_objects(start_time.elapsed());
    }
}
