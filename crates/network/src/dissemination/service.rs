//! Runs dissemination on the transport. Shards are checked and relayed on the I/O threads; one
//! worker thread encodes and decodes, so that neither delays consensus or a frame.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;
use std::{io, thread};

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvError, Sender};
use mesa_crypto::{Committee, SigningKey};
use mesa_types::{Slot, ValidatorId};
use parking_lot::Mutex;
use serde::Serialize;

use super::routes::ShardRoutes;
use super::{
    DecodeJob, DisseminationOptions, Grid, OutgoingProposal, ProposalDecoder, ProposalEncoder, ShardAction,
    ShardDispatcher,
};
use crate::{Channel, NetworkHandle};

/// Jobs beyond this are dropped, and consensus repairs the proposal.
const MAX_QUEUED_JOBS: usize = 32;

/// The bytes that `leader` disseminated for `slot`. They have not been parsed or verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceivedProposal {
    /// The validator that sent the proposal or signed its shards.
    pub leader: ValidatorId,
    /// The slot that the leader claims.
    pub slot: Slot,
    /// The proposal.
    pub bytes: Bytes,
}

/// Who this validator is.
#[derive(Clone)]
pub struct DisseminationConfig {
    /// The validator set.
    pub committee: Arc<Committee>,
    /// This validator.
    pub own_id: ValidatorId,
    /// The arrangement of a network that is too large for a mesh.
    pub grid: Option<Grid>,
    /// Its key.
    pub key: SigningKey,
    /// The genesis limit of a block's payload. It bounds the length of a shard.
    pub max_block_bytes: usize,
    /// Tuning.
    pub options: DisseminationOptions,
}

impl DisseminationConfig {
    pub(super) fn get_routes(&self) -> ShardRoutes {
        ShardRoutes { own_id: self.own_id, grid: self.grid }
    }
}

/// Totals since the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct DisseminationStatistics {
    /// Proposals that arrived in one frame.
    pub whole_proposals: u64,
    /// Proposals that were rebuilt from shards.
    pub sharded_proposals: u64,
    /// Those of them that needed Reed-Solomon decoding.
    pub recovered_proposals: u64,
    /// Frames that were invalid, implausible or beyond a limit.
    pub discarded_frames: u64,
}

struct SharedState {
    network: NetworkHandle,
    dispatcher: ShardDispatcher,
    encoder: Mutex<ProposalEncoder>,
    /// The origin of the dispatcher's clock.
    start: Instant,
    deliver: Box<dyn Fn(ReceivedProposal) + Send + Sync>,
    whole_proposals: AtomicU64,
    sharded_proposals: AtomicU64,
    recovered_proposals: AtomicU64,
    discarded_frames: AtomicU64,
}

impl SharedState {
    fn send_frame(&self, peer: ValidatorId, frame: Bytes) {
        self.network.send_frame(peer, Channel::Shard, frame);
    }

    /// Our own proposals have their own queue and go first, so peers can neither displace nor starve them.
    fn run_worker(&self, proposals: Receiver<OutgoingProposal>, decode_jobs: Receiver<DecodeJob>) {
        let mut decoder = ProposalDecoder::default();
        loop {
            let result = crossbeam_channel::select_biased! {
                recv(proposals) -> proposal => proposal.map(|proposal| {
                    let is_connected = |peer| self.network.is_connected(peer);
                    self.encoder.lock().encode_proposal(&proposal, is_connected, |peer, frame| self.send_frame(peer, frame))
                }),
                recv(decode_jobs) -> job => job.map(|job| {
                    self.sharded_proposals.fetch_add(1, Relaxed);
                    self.recovered_proposals.fetch_add(job.needs_recovery().into(), Relaxed);
                    decoder.decode_proposal(&job).map(&self.deliver)
                }),
            };
            match result {
                Ok(Ok(())) => {}
                Ok(Err(error)) => tracing::error!(%error, "erasure coding failed"),
                Err(RecvError) => return,
            }
        }
    }
}

fn queue_job<T>(queue: &Sender<T>, job: T) {
    if queue.try_send(job).is_err() {
        tracing::warn!("{MAX_QUEUED_JOBS} erasure coding jobs are queued; a proposal is dropped");
    }
}

/// Sends and receives proposals. The worker thread ends when the last clone is dropped.
#[derive(Clone)]
pub struct Disseminator {
    shared: Arc<SharedState>,
    proposals: Sender<OutgoingProposal>,
    decode_jobs: Sender<DecodeJob>,
}

impl Disseminator {
    /// Starts the worker thread.
    ///
    /// `is_plausible(leader, slot)` runs on I/O threads; see [`ShardDispatcher::new`]. `deliver` receives
    /// each version of each peer's proposal once, on an I/O thread or the worker, and must not block.
    /// Consecutive slots can be delivered out of order.
    pub fn start(
        config: DisseminationConfig,
        network: NetworkHandle,
        is_plausible: impl Fn(ValidatorId, Slot) -> bool + Send + 'static,
        deliver: impl Fn(ReceivedProposal) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let shared = Arc::new(SharedState {
            network,
            dispatcher: ShardDispatcher::new(&config, is_plausible),
            encoder: Mutex::new(ProposalEncoder::new(config)),
            start: Instant::now(),
            deliver: Box::new(deliver),
            whole_proposals: AtomicU64::new(0),
            sharded_proposals: AtomicU64::new(0),
            recovered_proposals: AtomicU64::new(0),
            discarded_frames: AtomicU64::new(0),
        });
        let (proposals, proposal_queue) = crossbeam_channel::bounded(MAX_QUEUED_JOBS);
        let (decode_jobs, decode_queue) = crossbeam_channel::bounded(MAX_QUEUED_JOBS);
        let worker_state = shared.clone();
        thread::Builder::new()
            .name("net-coding".into())
            .spawn(move || worker_state.run_worker(proposal_queue, decode_queue))?;
        Ok(Self { shared, proposals, decode_jobs })
    }

    /// Adopts the next validator set, which need not have started.
    pub fn set_committee(&self, committee: Arc<Committee>) {
        self.shared.dispatcher.set_committee(committee.clone());
        self.shared.encoder.lock().set_committee(committee);
    }

    /// Sends this validator's proposal to all others without blocking.
    pub fn disseminate_proposal(&self, proposal: OutgoingProposal) {
        self.shared.dispatcher.send_proposal(proposal, |action| self.run_action(action));
    }

    /// Handles a frame of [`Channel::Shard`]. Call it from the transport's handler.
    pub fn handle_frame(&self, sender: ValidatorId, frame: Bytes) {
        let SharedState { dispatcher, start, discarded_frames, .. } = &*self.shared;
        if let Err(error) =
            dispatcher.receive_frame(start.elapsed(), sender, &frame, |action| self.run_action(action))
        {
            discarded_frames.fetch_add(1, Relaxed);
            tracing::debug!(%sender, %error, "shard frame discarded");
        }
    }

    fn run_action(&self, action: ShardAction) {
        match action {
            ShardAction::Send { to, frame } => self.shared.send_frame(to, frame),
            ShardAction::Deliver(proposal) => {
                self.shared.whole_proposals.fetch_add(1, Relaxed);
                (self.shared.deliver)(proposal);
            }
            ShardAction::Encode(proposal) => queue_job(&self.proposals, proposal),
            ShardAction::Decode(job) => queue_job(&self.decode_jobs, job),
        }
    }

    /// Reads the counters.
    pub fn get_statistics(&self) -> DisseminationStatistics {
        DisseminationStatistics {
            whole_proposals: self.shared.whole_proposals.load(Relaxed),
            sharded_proposals: self.shared.sharded_proposals.load(Relaxed),
            recovered_proposals: self.shared.recovered_proposals.load(Relaxed),
            discarded_frames: self.shared.discarded_frames.load(Relaxed),
        }
    }
}
