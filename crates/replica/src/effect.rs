//! What a [`Replica`](crate::Replica) consumes and produces.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mesa_consensus::{BlockTemplate, HaltReason, Input, LeaderView, PeerStatus, ReadTiming};
use mesa_guard::{ConfirmedResult, GuardEvent};
use mesa_mempool::ChainProgress;
use mesa_types::{Block, BlockId, SetProof, ValidatorId};

use crate::{Commit, Evidence, LogBatch, Outbound, ReceiptEvent};

/// An argument of [`Replica::handle_event`](crate::Replica::handle_event).
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "almost every event is an input")]
pub enum Event {
    /// An input of the core, other than an execution result or a stored entry.
    Input(Input),
    /// An answer to [`Effect::Execute`] or [`Effect::Recheck`].
    Guard(GuardEvent),
    /// A frame of the mempool for every peer. The waiting read messages share its writes.
    LaneBroadcast(Bytes),
}

/// A command from [`Replica::poll_effect`](crate::Replica::poll_effect). Run them in order.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
pub enum Effect {
    /// Pass it to [`Router::route_outbound`](crate::Router::route_outbound).
    Transmit(Outbound),
    /// Read the finalized proposals at `heights` from disk, and send each as an [`Outbound::StoredProposal`].
    ServeStored { to: ValidatorId, heights: Range<u64> },
    /// Ask the mempool for a payload, and answer with [`Input::PayloadReady`].
    BuildPayload(BlockTemplate),
    /// Tell the mempool that a block has joined the tree.
    BlockStored(Block),
    /// Tell the router and the mempool that the window or the newest block changed.
    ViewChanged(LeaderView),
    /// Tell the mempool how consensus has progressed since the last of these.
    ProgressRecorded(Vec<ChainProgress>),
    /// A validator's silence, health or site changed. The list is indexed by validator.
    PeersChanged(Arc<[PeerStatus]>),
    /// Append the batch to the log and fsync it. Answer with [`Input::Durable`] if it has a sequence.
    AppendLog(LogBatch),
    /// Have the guard run a block.
    Execute(Block),
    /// The same for a block that a quorum has already confirmed, itself or through a descendant.
    Replay { block: Block, confirmed: ConfirmedResult },
    /// Have the guard re-run a disputed block (H2).
    Recheck(BlockId),
    /// Have the guard drop the undo data of a finalized block.
    DropUndo(BlockId),
    /// Pass it to the [`ReceiptExchange`](crate::ReceiptExchange). It may be dropped.
    NotifyReceipts(ReceiptEvent),
    /// Queue it behind all earlier commits.
    Commit(Commit),
    /// Every read barrier up to `request` may read the published finalized state now.
    ReleaseReads { request: u64 },
    /// A read round has ended, for metrics.
    RecordReadTiming(ReadTiming),
    /// Start a [`ReplaySample`](crate::ReplaySample), unless a state sync is in progress.
    CompareSnapshots,
    /// Verify it off the consensus thread, and store it if it is a proof. It may be dropped.
    VerifyConflict(Box<Evidence>),
    /// The core adopted the next validator set. Store the proof durably before the next effect, and pass it to
    /// [`Router::route_set_proof`](crate::Router::route_set_proof), the transport and the mempool.
    SetAdopted(Arc<SetProof>),
    /// The validator halted for this reason, or resumed.
    HaltChanged(Option<HaltReason>),
}
