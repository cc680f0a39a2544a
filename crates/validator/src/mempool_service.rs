//! The thread that forwards accepted transactions to leaders and packs our own blocks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use mesa_consensus::{BlockTemplate, Input, LeaderView};
use mesa_mempool::{Mempool, Outbox, PackingLimits, WalletTable};
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::{Block, ChainId, ExecutedBlock, ValidatorId, WalletId};
use parking_lot::Mutex;

use crate::Tuning;
use crate::admission::verify_payloads;
use crate::forwarded_frames::ForwardedFrames;
use crate::identity::Identity;
use crate::inbox::Inbox;
use crate::metrics::{Metrics, Stage};
use crate::routing::Router;

/// The number of queued events at which their senders block.
const EVENT_CAPACITY: usize = 4_096;
/// A leader may receive this many full blocks' worth of transactions before origins' quotas adapt to their load.
const BASE_QUOTA_BLOCKS: usize = 8;
const MIN_BASE_QUOTA_BYTES: usize = 64 << 10;
/// The longest sleep while no transaction waits to be forwarded.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum Event {
    Submitted,
    BlockStored(Block),
    ViewChanged(LeaderView),
    BuildPayload(BlockTemplate),
    Confirmed(Arc<ExecutedBlock>),
}

/// The other threads' side of the mempool.
#[derive(Clone)]
pub(crate) struct MempoolHandle {
    pub outbox: Arc<Mutex<Outbox>>,
    has_submissions: Arc<AtomicBool>,
    events: Sender<Event>,
    forwarded_frames: Arc<ForwardedFrames>,
}

impl MempoolHandle {
    pub fn new(identity: &Identity, tuning: &Tuning) -> (Self, Receiver<Event>) {
        let limits = PackingLimits {
            byte_count: identity.genesis.max_block_bytes as usize,
            static_cost: tuning.block_cost_target,
        };
        let block_bytes = limits.byte_count.min(limits.static_cost as usize);
        let base_quota_bytes = BASE_QUOTA_BLOCKS * block_bytes / identity.genesis.validators.len();
        let outbox = Outbox::new(tuning.mempool_capacity, base_quota_bytes.max(MIN_BASE_QUOTA_BYTES))
            .with_full_block_bytes(limits.estimate_full_block_bytes());
        let (event_sender, events) = crossbeam_channel::bounded(EVENT_CAPACITY);
        let handle = Self {
            outbox: Arc::new(Mutex::new(outbox)),
            has_submissions: Arc::default(),
            events: event_sender,
            forwarded_frames: Arc::default(),
        };
        (handle, events)
    }

    /// A closed queue means that the thread has reported a fatal error.
    fn post_event(&self, event: Event) {
        let _ = self.events.send(event);
    }

    /// Schedules forwarding after an insertion into the outbox.
    pub fn notify_submitted(&self) {
        if !self.has_submissions.swap(true, Ordering::AcqRel) {
            self.post_event(Event::Submitted);
        }
    }

    pub fn notify_block_stored(&self, block: Block) {
        self.post_event(Event::BlockStored(block));
    }

    pub fn notify_view_changed(&self, view: LeaderView) {
        self.post_event(Event::ViewChanged(view));
    }

    pub fn request_payload(&self, template: BlockTemplate) {
        self.post_event(Event::BuildPayload(template));
    }

    /// Call after the chain store has `executed`.
    pub fn notify_confirmed(&self, executed: Arc<ExecutedBlock>) {
        self.post_event(Event::Confirmed(executed));
    }

    /// Queues a frame of `window:u64 || framed transactions` without waking the thread.
    pub fn receive_forwarded(&self, origin: ValidatorId, frame: Bytes) {
        self.forwarded_frames.push_frame(origin, frame);
    }
}

pub(crate) struct MempoolService {
    pub handle: MempoolHandle,
    pub events: Receiver<Event>,
    pub chain_id: ChainId,
    pub forward_interval: Duration,
    /// The static cost at which packing stops.
    pub block_cost_target: u64,
    pub router: Router,
    pub inbox: Inbox,
    pub metrics: Arc<Metrics>,
    pub mempool: Mempool,
}

/// Reads the confirmed wallets. Call before the first block is confirmed in `store`.
pub(crate) fn read_wallet_table(store: &ChainStore) -> WalletTable {
    let state = store.read_state(ReadLevel::Confirmed);
    let mut wallets = WalletTable::default();
    for (id, record) in (0..).map(WalletId).map_while(|id| Some((id, state.get_wallet(id)?))) {
        wallets.set_wallet(id, &record);
    }
    wallets
}

impl MempoolService {
    pub fn run(mut self) -> anyhow::Result<()> {
        let mut next_forward = Instant::now();
        loop {
            let has_submissions = self.handle.has_submissions.load(Ordering::Acquire);
            if has_submissions && Instant::now() >= next_forward {
                self.forward_transactions();
                next_forward = Instant::now() + self.forward_interval;
                continue;
            }
            let deadline = if has_submissions { next_forward } else { Instant::now() + IDLE_TIMEOUT };
            match self.events.recv_deadline(deadline) {
                Ok(event) => self.handle_event(event)?,
                Err(RecvTimeoutError::Timeout) => self.collect_forwarded(),
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }

    fn handle_event(&mut self, event: Event) -> anyhow::Result<()> {
        self.collect_forwarded();
        match event {
            Event::Submitted => {}
            Event::BlockStored(block) => self.mempool.insert_block(block),
            Event::ViewChanged(view) => self.change_view(view),
            Event::BuildPayload(template) => self.build_block(&template)?,
            Event::Confirmed(executed) => self.mempool.handle_confirmed(&executed),
        }
        Ok(())
    }

    fn change_view(&mut self, view: LeaderView) {
        self.handle.has_submissions.store(false, Ordering::Release);
        self.mempool.change_view(view, |leader, frame| self.router.forward_transactions(leader, frame));
    }

    fn forward_transactions(&mut self) {
        self.handle.has_submissions.store(false, Ordering::Release);
        self.mempool.forward_transactions(|leader, frame| self.router.forward_transactions(leader, frame));
    }

    fn collect_forwarded(&mut self) {
        let frames = self.handle.forwarded_frames.take_frames();
        self.mempool.receive_verified_frames(frames, |payloads| verify_payloads(&self.chain_id, payloads));
    }

    fn build_block(&mut self, template: &BlockTemplate) -> anyhow::Result<()> {
        let start = Instant::now();
        self.forward_transactions();
        let payload = self.mempool.pack_block(template, self.block_cost_target);
        let timestamp_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.inbox.post_local(Input::PayloadReady(template.build_block(
            &self.chain_id,
            payload,
            timestamp_ms,
        )?));
        self.metrics.observe_stage(Stage::Pack, start.elapsed());
        Ok(())
    }
}
