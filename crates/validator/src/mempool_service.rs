//! The thread that appends accepted transactions to our lane, rebuilds other leaders' blocks and packs our own.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use mesa_consensus::{BlockTemplate, CommitteeAuthenticator, Input, LeaderView, PeerStatus};
use mesa_crypto::Committee;
use mesa_guard::ArrivalVerifier;
use mesa_mempool::{
    Action, ChainProgress, LaneCounters, Mempool, MempoolConfig, Outbox, WalletSource, WalletTable,
};
use mesa_network::NetworkHandle;
use mesa_replica::{LatencyCause, TraceEvent};
use mesa_rpc::{Admission, RpcServer};
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::state::{TradeSequence, Wallet};
use mesa_types::{Block, ExecutedBlock, ValidatorId, WalletId};
use parking_lot::Mutex;

use crate::Tuning;
use crate::identity::Identity;
use crate::inbox::Inbox;
use crate::mempool_frames::FrameQueue;
use crate::metrics::{Metrics, Stage};
use crate::routing::PeerSender;

/// The number of queued events at which their senders block.
const EVENT_CAPACITY: usize = 4_096;
/// This many confirmed blocks may wait while packing and other leaders' blocks go first.
const MAX_DEFERRED_BLOCKS: usize = 8;
/// While batches arrive, the thread collects them at this interval instead of waking for each one.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(2);
/// The longest sleep.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum Event {
    WakeUp,
    /// A batch of this origin has an invalid signature.
    InvalidBatch(ValidatorId),
    BlockStored(Block),
    ProgressRecorded(Vec<ChainProgress>),
    ViewChanged(LeaderView),
    PeersChanged(Arc<[PeerStatus]>),
    BuildPayload(BlockTemplate),
    CommitteeChanged(Arc<Committee>),
    Confirmed(Arc<ExecutedBlock>),
    #[cfg(feature = "fault-injection")]
    InjectFault(mesa_mempool::LaneFault, mesa_types::Slot),
}

#[derive(Default)]
struct SharedState {
    frames: FrameQueue,
    compact_proposals: FrameQueue,
    /// Whether the next submission, or the next frame of any kind, must wake the thread.
    awaits_submission: AtomicBool,
    awaits_frame: AtomicBool,
    counters: Mutex<LaneCounters>,
}

/// The other threads' side of the mempool.
#[derive(Clone)]
pub(crate) struct MempoolHandle {
    pub outbox: Arc<Mutex<Outbox>>,
    events: Sender<Event>,
    shared: Arc<SharedState>,
}

impl MempoolHandle {
    pub fn new(capacity: usize) -> (Self, Receiver<Event>) {
        let (events, receiver) = crossbeam_channel::bounded(EVENT_CAPACITY);
        (
            Self { outbox: Arc::new(Mutex::new(Outbox::new(capacity))), events, shared: Arc::default() },
            receiver,
        )
    }

    pub fn get_counters(&self) -> LaneCounters {
        *self.shared.counters.lock()
    }

    /// A closed queue means that the thread has reported a fatal error.
    pub fn post_event(&self, event: Event) {
        let _ = self.events.send(event);
    }

    /// Never blocks: a thread with a full queue is awake.
    fn wake_thread(&self) {
        let _ = self.events.try_send(Event::WakeUp);
    }

    /// Call after an insertion into the outbox.
    pub fn notify_submitted(&self) {
        if self.shared.awaits_submission.swap(false, Ordering::SeqCst) {
            self.wake_thread();
        }
    }

    pub fn notify_block_stored(&self, block: Block) {
        self.post_event(Event::BlockStored(block));
    }

    pub fn notify_progress(&self, progress: Vec<ChainProgress>) {
        self.post_event(Event::ProgressRecorded(progress));
    }

    pub fn notify_view_changed(&self, view: LeaderView) {
        self.post_event(Event::ViewChanged(view));
    }

    pub fn set_peer_statuses(&self, statuses: Arc<[PeerStatus]>) {
        self.post_event(Event::PeersChanged(statuses));
    }

    pub fn set_committee(&self, committee: Arc<Committee>) {
        self.post_event(Event::CommitteeChanged(committee));
    }

    pub fn request_payload(&self, template: BlockTemplate) {
        self.post_event(Event::BuildPayload(template));
    }

    /// Call after the chain store has `executed`.
    pub fn notify_confirmed(&self, executed: Arc<ExecutedBlock>) {
        self.post_event(Event::Confirmed(executed));
    }

    pub fn receive_frame(&self, peer: ValidatorId, frame: Bytes) {
        let is_urgent = Mempool::is_urgent_frame(&frame);
        self.shared.frames.push_frame(peer, frame);
        if self.shared.awaits_frame.swap(false, Ordering::SeqCst) || (is_urgent && self.events.is_empty()) {
            self.wake_thread();
        }
    }

    pub fn receive_proposal(&self, leader: ValidatorId, bytes: Bytes) {
        self.shared.compact_proposals.push_frame(leader, bytes);
        self.wake_thread();
    }
}

struct ConfirmedWallets(Arc<ChainStore>);

impl WalletSource for ConfirmedWallets {
    fn read_wallets(&self, wallets: &[WalletId]) -> Vec<Option<Wallet>> {
        self.0.read_state(ReadLevel::Confirmed).get_wallets(wallets)
    }

    fn read_trade_sequence(&self, wallet: WalletId) -> TradeSequence {
        self.0.read_state(ReadLevel::Confirmed).get_trade_sequence(wallet)
    }

    fn read_temporary_nonce(&self, sequence: mesa_types::SequenceId) -> u64 {
        self.0.read_state(ReadLevel::Confirmed).get_nonce(sequence).unwrap_or(0)
    }
}

/// Builds the mempool on the confirmed wallets. Call before the first block is confirmed in `store`.
pub(crate) fn create_mempool(
    identity: &Identity,
    tuning: &Tuning,
    store: &Arc<ChainStore>,
    network: NetworkHandle,
    outbox: Arc<Mutex<Outbox>>,
) -> Mempool {
    let state = store.read_state(ReadLevel::Confirmed);
    let wallets = WalletTable::new(state.get_global().min_fee, Box::new(ConfirmedWallets(store.clone())));
    let relay_network = network.clone();
    let config = MempoolConfig {
        committee: identity.sets.get_latest(),
        validator: identity.validator,
        authenticator: Arc::new(CommitteeAuthenticator::new(
            identity.sets.get_latest(),
            identity.keys.clone(),
        )),
        is_connected: Box::new(move |peer| network.is_connected(peer) || network.has_detour(peer)),
        needs_signed_relays: Box::new(move || relay_network.needs_signed_relays()),
        max_block_bytes: identity.genesis.max_block_bytes as usize,
        slot_duration: Duration::from_millis(identity.genesis.slot_duration_ms),
        block_cost_target: tuning.block_cost_target.min(state.get_global().block_cost_limit / 2),
        max_block_cost_target: (tuning.block_cost_target.saturating_mul(2))
            .min(state.get_global().block_cost_limit / 4 * 3),
        forward_interval: Duration::from_millis(tuning.forward_interval_ms),
        broadcast_interval: tuning.broadcast_interval_ms.map(u64::from).map(Duration::from_millis),
        min_broadcast_bytes: tuning.min_broadcast_bytes,
    };
    Mempool::new(config, outbox, wallets)
}

pub(crate) struct MempoolService {
    pub validator: ValidatorId,
    pub handle: MempoolHandle,
    pub events: Receiver<Event>,
    pub peer_sender: PeerSender,
    pub inbox: Inbox,
    pub server: RpcServer,
    pub verifier: ArrivalVerifier,
    pub metrics: Arc<Metrics>,
    pub mempool: Mempool,
}

impl MempoolService {
    pub fn run_event_loop(mut self) -> anyhow::Result<()> {
        let (start, shared) = (Instant::now(), self.handle.shared.clone());
        let (mut deadline, mut confirmed_blocks) = (Duration::ZERO, VecDeque::new());
        let mut assembly_start = None;
        loop {
            let event = match self.events.recv_deadline(start + deadline) {
                Ok(event) => event,
                Err(RecvTimeoutError::Timeout) => Event::WakeUp,
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            };
            let frame_count = self.collect_frames(start.elapsed());
            if self.mempool.is_assembling() {
                assembly_start.get_or_insert_with(Instant::now);
            } else if let Some(start) = assembly_start.take() {
                self.metrics.latency.record_delay(LatencyCause::MissingBatch, start);
            }
            confirmed_blocks.extend(self.handle_event(event, start));
            if (self.events.is_empty() || confirmed_blocks.len() > MAX_DEFERRED_BLOCKS)
                && let Some(executed) = confirmed_blocks.pop_front()
            {
                self.mempool.handle_confirmed(&executed);
            }
            shared.awaits_submission.store(true, Ordering::SeqCst);
            self.mempool.handle_deadline(start.elapsed());
            self.run_actions();
            #[cfg(feature = "fault-injection")]
            if self.mempool.has_crashed() {
                // The network threads send the last frames meanwhile.
                std::thread::sleep(COLLECTION_INTERVAL);
                anyhow::bail!("injected crash during a broadcast");
            }
            *shared.counters.lock() = self.mempool.get_counters();
            let mut outbox = self.handle.outbox.lock();
            if outbox.has_unsent() {
                shared.awaits_submission.store(false, Ordering::SeqCst);
            }
            let dropped = outbox.take_dropped();
            drop(outbox);
            let now = start.elapsed();
            let timeout = if !confirmed_blocks.is_empty() {
                Duration::ZERO
            } else if frame_count > 0 {
                COLLECTION_INTERVAL
            } else {
                IDLE_TIMEOUT
            };
            deadline = self.mempool.get_next_deadline().unwrap_or(Duration::MAX).min(now + timeout);
            if !dropped.is_empty() {
                let admissions =
                    dropped.iter().map(|pending| Admission { id: pending.id, summary: pending.summary });
                self.server.notify_dropped(&Vec::from_iter(admissions));
            }
        }
    }

    /// Passes the queued frames and proposals to the mempool, and returns the number of frames.
    fn collect_frames(&mut self, now: Duration) -> usize {
        let (shared, mempool) = (&self.handle.shared, &mut self.mempool);
        let receive_frames = |mempool: &mut Mempool| {
            shared.frames.take_frames().fold(0, |count, (peer, frame)| {
                mempool.receive_frame(peer, frame);
                count + 1
            })
        };
        let mut frame_count = receive_frames(mempool);
        for (leader, bytes) in shared.compact_proposals.take_frames() {
            mempool.receive_proposal(now, leader, &bytes);
        }
        if mempool.is_assembling() {
            // A frame that arrived before the flag was set has woken nobody.
            shared.awaits_frame.store(true, Ordering::SeqCst);
            frame_count += receive_frames(mempool);
        }
        self.run_actions();
        frame_count
    }

    /// Handles `event`, except that it returns a confirmed block.
    fn handle_event(&mut self, event: Event, start: Instant) -> Option<Arc<ExecutedBlock>> {
        match event {
            Event::WakeUp => {}
            #[cfg(feature = "fault-injection")]
            Event::InjectFault(fault, slot) => self.mempool.inject_fault(fault, slot),
            Event::InvalidBatch(origin) => self.mempool.ban_origin(origin),
            Event::BlockStored(block) => self.mempool.insert_block(block),
            Event::ProgressRecorded(progress) => self.mempool.handle_progress(&progress),
            Event::ViewChanged(view) => self.mempool.change_view(view),
            Event::PeersChanged(statuses) => self.mempool.set_peer_statuses(statuses),
            Event::CommitteeChanged(committee) => self.mempool.set_committee(committee),
            Event::BuildPayload(template) => {
                self.mempool.handle_deadline(start.elapsed());
                self.run_actions();
                self.build_block(template);
            }
            Event::Confirmed(executed) => return Some(executed),
        }
        None
    }

    fn run_actions(&mut self) {
        while let Some(action) = self.mempool.poll_action() {
            if let Some(entries) = action.get_sent_entries(self.validator) {
                self.metrics.latency.post_event(TraceEvent::Sent(entries));
            }
            match action {
                Action::Send(destination, frame) => {
                    if let Some(outbound) = self.inbox.offer_lane_frame(destination, frame) {
                        self.peer_sender.send_outbound(outbound);
                    }
                }
                Action::Deliver { leader, proposal } => self.peer_sender.deliver_proposal(leader, proposal),
                Action::ReportOmission { block_id, is_overdue } => {
                    self.inbox.post_local(Input::Omission { block_id, is_overdue })
                }
                Action::Verify { origin, entries } => {
                    let events = self.handle.events.clone();
                    self.verifier
                        .verify_ahead(entries, move || drop(events.try_send(Event::InvalidBatch(origin))));
                }
            }
        }
    }

    fn build_block(&mut self, template: BlockTemplate) {
        let start = Instant::now();
        let packed = self.mempool.pack_block(&template, |parts| self.verifier.verify_now(parts));
        self.inbox.post_local(Input::PayloadReady(self.peer_sender.routes.record_packed(packed)));
        self.metrics.observe_stage(Stage::Pack, start.elapsed());
    }
}
