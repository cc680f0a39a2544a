//! What a [`Mempool`](crate::Mempool) is built from, and what it produces.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::{Authenticator, MAX_FULL_MESH_VALIDATORS, compute_broadcast_interval};
use mesa_crypto::Committee;
use mesa_types::{Block, BlockId, ValidatorId};

use crate::Layout;

/// The broadcast interval doubles from an idle network to blocks of the full length divided by this.
const LOADED_BLOCK_DIVISOR: usize = 3;
/// If all lanes together carry less per block, sending it inside the proposal takes fewer frames and less time.
const INLINE_BLOCK_BYTES: usize = 16 << 10;
/// In an overlay, every frame is relayed and signed, and one leader receives those of all origins.
const MAX_OVERLAY_BATCHES_PER_SLOT: u32 = 8;

/// The settings of one validator's mempool. None of them affects results.
pub struct MempoolConfig {
    /// The validator set.
    pub committee: Arc<Committee>,
    /// This validator.
    pub validator: ValidatorId,
    /// Signs and verifies relayed batches.
    pub authenticator: Arc<dyn Authenticator>,
    /// Whether a peer can relay a batch now.
    pub is_connected: Box<dyn Fn(ValidatorId) -> bool + Send>,
    /// Whether a long lane needs signed relays now. In several sites, the transport relays each broadcast by itself.
    pub needs_signed_relays: Box<dyn Fn() -> bool + Send>,
    /// The genesis limit of a payload's length.
    pub max_block_bytes: usize,
    /// The genesis interval between blocks.
    pub slot_duration: Duration,
    /// Packing stops when the cost bounds sum to this, if the block follows its parent without a delay.
    pub block_cost_target: u64,
    /// The same for a block after any delay. It should leave a margin below `block_cost_limit` for the removal of older
    /// orders.
    pub max_block_cost_target: u64,
    /// The minimum time between two batches.
    pub forward_interval: Duration,
    /// The time between two broadcasts. `None` derives it from the validator count and the load.
    pub broadcast_interval: Option<Duration>,
    /// A lane that carries fewer bytes per block goes to the next leaders only. `None` selects the default.
    pub min_broadcast_bytes: Option<usize>,
}

impl MempoolConfig {
    /// Returns the cost target of a block that is built `elapsed` after its parent. A leader handover or a skipped window
    /// then lowers the capacity per second only once the target reaches its maximum.
    pub(crate) fn compute_cost_target(&self, elapsed: Duration) -> u64 {
        /// The slot of a loaded network (rule P5).
        const MIN_FULL_BLOCK_INTERVAL: Duration = Duration::from_millis(16);
        let factor = elapsed.div_duration_f64(self.slot_duration.max(MIN_FULL_BLOCK_INTERVAL)).max(1.0);
        self.max_block_cost_target.min((self.block_cost_target as f64 * factor) as u64)
    }

    /// Returns the length of a full block of transfers, whose cost bound is about twice their length.
    pub(crate) fn estimate_full_block_bytes(&self) -> usize {
        self.max_block_bytes.min(self.block_cost_target as usize / 2)
    }

    /// Returns the time between two broadcasts. A light load has CPU time for more frames, and a heavy one has not.
    pub(crate) fn get_broadcast_interval(&self, mean_block_bytes: usize) -> Duration {
        let load =
            (LOADED_BLOCK_DIVISOR * mean_block_bytes) as f64 / self.estimate_full_block_bytes().max(1) as f64;
        let interval = compute_broadcast_interval(self.committee.get_validator_count());
        self.forward_interval
            .max(self.broadcast_interval.unwrap_or(interval.mul_f64((1.0 + load.min(1.0)) / 2.0)))
    }

    /// Returns the time between two batches that go to the next leaders only.
    pub(crate) fn get_forward_interval(&self) -> Duration {
        if self.is_mesh() {
            self.forward_interval
        } else {
            self.forward_interval.max(self.slot_duration / MAX_OVERLAY_BATCHES_PER_SLOT)
        }
    }

    /// Whether every validator is connected to every other. An overlay never broadcasts a batch.
    pub(crate) fn is_mesh(&self) -> bool {
        self.committee.get_validator_count() <= MAX_FULL_MESH_VALIDATORS
    }

    pub(crate) fn is_peer(&self, validator: ValidatorId) -> bool {
        validator != self.validator && validator.to_index() < self.committee.get_validator_count()
    }

    pub(crate) fn get_min_broadcast_bytes(&self) -> usize {
        self.min_broadcast_bytes.unwrap_or(INLINE_BLOCK_BYTES / self.committee.get_validator_count())
    }
}

/// The receivers of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// An upcoming leader, in either topology.
    Leader(ValidatorId),
    /// Every peer of a mesh.
    AllPeers,
    /// Every peer of a mesh, and these upcoming leaders after the others. If the sender pauses meanwhile, no leader can
    /// name a batch that the others lack.
    AllPeersLeadersLast([ValidatorId; 2]),
    /// One peer of a mesh.
    Peer(ValidatorId),
    /// One peer of a mesh. A block waits for the frame, so it should overtake the queued batches.
    UrgentPeer(ValidatorId),
}

/// A command from [`Mempool::poll_action`](crate::Mempool::poll_action).
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
pub enum Action {
    /// Send the frame. Its receivers pass it to [`Mempool::receive_frame`](crate::Mempool::receive_frame). It may be lost.
    Send(Destination, Bytes),
    /// Pass the encoded proposal that `leader` disseminated to consensus. It has not been verified.
    Deliver { leader: ValidatorId, proposal: Bytes },
    /// Verify the signatures of the framed `entries` ahead of their block. It may be dropped.
    Verify { origin: ValidatorId, entries: Bytes },
    /// Pass [`Input::Omission`](mesa_consensus::Input::Omission) with these fields to consensus.
    ReportOmission { block_id: BlockId, is_overdue: bool },
}

impl Action {
    /// Returns the framed entries that `validator`, which produced this action, has just sent in its lane.
    pub fn get_sent_entries(&self, validator: ValidatorId) -> Option<Bytes> {
        match self {
            Self::Verify { origin, entries } if *origin == validator => Some(entries.clone()),
            Self::Send(Destination::Leader(_), frame) if !crate::is_lane_frame(frame) => {
                Some(frame.slice_ref(frame.get(size_of::<mesa_consensus::Window>()..)?))
            }
            _ => None,
        }
    }
}

/// A block of this validator.
#[derive(Clone, Debug)]
pub struct PackedBlock {
    /// The block.
    pub block: Block,
    /// How peers rebuild the payload, unless it uses no broadcast batch.
    pub layout: Option<Layout>,
}

/// Totals since the start, and the current cost target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneCounters {
    /// Proposals that were rebuilt from batches.
    pub assembled_block_count: u64,
    /// Those of them that waited over half a slot for a batch.
    pub delayed_block_count: u64,
    /// Batches that were requested from a peer in this validator's site.
    pub site_requested_batch_count: u64,
    /// Batches that were requested from a leader.
    pub requested_batch_count: u64,
    /// Batches of our blocks that over 1/3 of stake requested.
    pub withheld_batch_count: u64,
    /// Batches that left the pool with unordered entries, because of their age or their lane's limit.
    pub dropped_batch_count: u64,
    /// Peers that were banned for an invalid signature.
    pub ban_count: u64,
    /// The mean cost target of the recent blocks.
    pub cost_target: u64,
}
