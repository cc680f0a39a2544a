//! What the core consumes and produces. The driver owns threads, clocks, disks and sockets, and decides nothing.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_types::{
    Block, BlockError, BlockHeader, BlockId, ChainId, Confirmation, Hash, SetProof, Slot, ValidatorId,
};

use crate::clock::ClockFault;
use crate::message::{Message, Proposal};
use crate::peer_status::PeerStatus;
use crate::safety_state::{HaltReason, SafetyState};
use crate::window::Window;

/// An event for [`Core::handle_input`](crate::Core::handle_input).
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
pub enum Input {
    /// A message from the authenticated peer `from`.
    Message { from: ValidatorId, message: Message },
    /// A [`Message::Certificate`] or [`Message::TimeoutCertificate`] from the local overlay. It is verified like a
    /// peer's, but never dropped because of who relayed it.
    Certificate(Message),
    /// A proposal that `from` disseminated, relayed or served.
    Proposal { from: ValidatorId, proposal: Proposal },
    /// [`Core::get_next_deadline`](crate::Core::get_next_deadline) has passed.
    Tick,
    /// Answers [`Output::BuildPayload`] with [`BlockTemplate::build_block`].
    PayloadReady(Block),
    /// The window that ends with this block omitted entries of most lanes (S6). If `is_overdue`, they are so old
    /// that no slow leader explains it (W7).
    Omission { block_id: BlockId, is_overdue: bool },
    /// Every log write up to the [`Output::Persist`] with this `sequence` is on disk.
    Durable { sequence: u64 },
    /// Answers [`Output::Execute`]: both executors computed `result_hash`.
    Executed { block_id: BlockId, result_hash: Hash },
    /// The guard divided the signature checks of a block at `slot` (H2). It precedes that block's [`Input::Executed`].
    ChecksDivided { slot: Slot },
    /// A block schedules a validator set from `start_slot` on (C3). It precedes that block's result.
    SetScheduled { block_id: BlockId, start_slot: Slot },
    /// The proof of a validator set (C1). It is verified, and ignored unless its set follows the latest one.
    SetProof(Arc<SetProof>),
    /// The executors disagree on a block, and the tie-break has started (H1).
    Vetoed { block_id: BlockId, auditor_result_hash: Hash },
    /// A re-run agreed with the auditor on `result_hash`. It answers [`Output::Recheck`], or follows
    /// [`Input::Vetoed`], where it also answers the [`Output::Execute`].
    TieBreakResolved { block_id: BlockId, result_hash: Hash },
    /// A re-run disagreed with the auditor. The halt ends when the block replays correctly after a restart.
    TieBreakFailed { block_id: BlockId },
    /// Any other fault, such as a failed invariant scan. Only an operator ends this halt.
    Halt { description: String },
    /// Replaces [`Config::approved_rules_version`](crate::Config::approved_rules_version).
    RulesApproved { rules_version: u8 },
    /// Starts a read barrier. `request` must increase; the barrier also covers every lower request.
    ReadBarrier { request: u64 },
    /// Blocks below `first_stored_height` were pruned, or those from it were backfilled.
    StoredRangeChanged { first_stored_height: u64 },
    /// A proposal from the local log, above the base. Feed records in log order, while
    /// [`Core::can_accept_stored`](crate::Core::can_accept_stored) holds.
    StoredProposal(Proposal),
    /// A confirmation from the local log.
    StoredConfirmation(Confirmation),
    /// The local log has no more records. Required after every start: the core signs nothing before it.
    ReplayFinished,
}

/// A command or notification from [`Core::poll_output`](crate::Core::poll_output).
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
pub enum Output {
    /// Send `message` to one peer. Any message may be lost.
    Send { to: ValidatorId, message: Message },
    /// Send the deferred messages and then these, if there are any, to every other validator in one frame.
    Broadcast(Vec<Message>),
    /// Send this message with the next [`Self::Broadcast`] or with other traffic. It is due within two slots.
    DeferredBroadcast(Message),
    /// All but the last `recent_count` deferred messages are due. If a due one is unsent, send all unsent ones.
    FlushDeferred { recent_count: usize },
    /// Send our own proposal to every other validator.
    Disseminate(Proposal),
    /// Send a whole proposal to one peer.
    SendProposal { to: ValidatorId, proposal: Proposal },
    /// Read the finalized proposals at `heights` from disk and send each to one peer.
    ServeStored { to: ValidatorId, heights: Range<u64> },
    /// Ask the mempool for a payload, and answer with [`Input::PayloadReady`].
    BuildPayload(BlockTemplate),
    /// Append a proposal to the log. It needs no fsync until the next [`Output::Persist`].
    StoreProposal(Proposal),
    /// Append `state` to the same log, fsync it, and answer with [`Input::Durable`].
    Persist { sequence: u64, state: Box<SafetyState> },
    /// Run a block on both executors. Its parent is the previous block, or an ancestor of that one at or above
    /// the last [`Output::Confirmed`]. Answers must arrive in order. A block may be executed again.
    Execute(Block),
    /// Re-run an unfinalized ancestor of the last [`Output::Execute`], or that block itself (H2).
    Recheck(BlockId),
    /// The next block of the chain is confirmed with our own result. The confirmation is of that block or of a
    /// descendant. Store it, without fsync, if `confirmation.vote.block_id` is the block's id.
    Confirmed(DecidedBlock),
    /// A quorum has confirmed `block`, or a descendant, before our executors ran it. [`Output::Confirmed`] follows once
    /// they agree.
    ConfirmedAhead { block: Block, confirmation: Box<Confirmation> },
    /// The next block of the chain is finalized. The confirmation's root is that block or a descendant.
    Finalized(DecidedBlock),
    /// The window or the newest block changed.
    ViewChanged(LeaderView),
    /// A validator's silence, health or site changed. The list is indexed by validator.
    PeersChanged(Arc<[PeerStatus]>),
    /// Every read barrier up to `request` may read the state after the preceding [`Output::Finalized`].
    ReadReady { request: u64, timing: ReadTiming },
    /// Every unanswered read barrier up to `request` timed out.
    ReadFailed { request: u64 },
    /// Peers pruned the blocks that we need, or are too far ahead. Load a snapshot and replace the core.
    /// It repeats at most once a second, and block repair continues meanwhile.
    NeedSnapshot,
    /// The validator stopped signing and reporting finalization. Refuse writes.
    Halted(HaltReason),
    /// The halt ended.
    Resumed,
}

/// A confirmed or finalized block with its proof.
#[derive(Clone, Debug)]
pub struct DecidedBlock {
    /// The block.
    pub block: Block,
    /// Its result.
    pub result_hash: Hash,
    /// The quorum of votes that decided it.
    pub confirmation: Confirmation,
}

/// The block that a leader is about to propose.
#[derive(Clone, Debug)]
pub struct BlockTemplate {
    /// The block's rules version.
    pub rules_version: u8,
    /// The block's slot.
    pub slot: Slot,
    /// The block's height.
    pub height: u64,
    /// The parent.
    pub parent_id: BlockId,
    /// The highest confirmed ancestor.
    pub confirmed_id: BlockId,
    /// The header's timestamp (P6).
    pub timestamp_ms: u64,
    /// The payload limit. It is 0 when B3 or P6 requires an empty block.
    pub max_payload_bytes: usize,
    /// The ancestors that [`Output::Confirmed`] has not reported, oldest first. The last one is the parent.
    pub pending_ancestors: Vec<Block>,
}

impl BlockTemplate {
    /// Completes the block. It hashes the payload, so call it off the consensus thread.
    pub fn build_block(&self, chain_id: &ChainId, payload: Bytes) -> Result<Block, BlockError> {
        let header = BlockHeader {
            rules_version: self.rules_version,
            slot: self.slot,
            height: self.height,
            parent_id: self.parent_id,
            confirmed_id: self.confirmed_id,
            timestamp_ms: self.timestamp_ms,
            payload_hash: Hash::ZERO,
        };
        Block::from_payload(chain_id, header, payload)
    }
}

/// Where transactions should be forwarded.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LeaderView {
    /// The newest block on the preferred fork.
    pub tip_id: BlockId,
    /// That block's slot.
    pub tip_slot: Slot,
    /// The slot of the highest certificate. It exceeds `tip_slot` while blocks are missing.
    pub certified_slot: Slot,
    /// The lowest slot that has no block yet and was not skipped.
    pub next_slot: Slot,
    /// The number of times that the tip has moved to another fork. Transactions in the abandoned blocks must be
    /// forwarded again.
    pub fork_switch_count: u64,
    /// The next windows with their leaders, from the window of `next_slot`. Windows that this validator has abandoned,
    /// or will abandon on entry (W4), are left out.
    pub leaders: Vec<(Window, ValidatorId)>,
}

/// How far a validator is through its start (R2, R3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RecoveryPhase {
    /// Replaying the local log, or waiting for R2 replies.
    Starting,
    /// The disk was lost; collecting replies from a quorum of other validators (R3).
    CollectingReplies,
    /// The disk was lost; waiting for a block certificate in a window above `fence` (R3).
    AwaitingCertificate {
        /// The highest window in which the validator may have signed.
        fence: Window,
    },
    /// Signing.
    Active,
}

/// A summary for operators and metrics.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The current window.
    pub window: Window,
    /// Its leader on the preferred fork.
    pub leader: ValidatorId,
    /// The slot of the highest block certificate.
    pub certified_slot: Slot,
    /// The slot of the highest confirmation seen, even if its block is missing.
    pub network_confirmed_slot: Slot,
    /// The slot of the last [`Output::Confirmed`].
    pub confirmed_slot: Slot,
    /// The height of the last [`Output::Confirmed`].
    pub confirmed_height: u64,
    /// The slot of the last [`Output::Finalized`].
    pub finalized_slot: Slot,
    /// The height of the last [`Output::Finalized`].
    pub finalized_height: u64,
    /// The slot of the last ACK, or the end of the fence after a recovery.
    pub last_acked_slot: Slot,
    /// The slot of the last vote since this start.
    pub last_voted_slot: Option<Slot>,
    /// The slots in the tower, from the root to the top. The top has confirmation count 1.
    pub tower_slots: Vec<Slot>,
    /// The start phase.
    pub recovery: RecoveryPhase,
    /// Whether blocks are being fetched by height, or execution is far behind the confirmed chain.
    pub is_catching_up: bool,
    /// Why the validator is halted, if it is.
    pub halt: Option<HaltReason>,
    /// Whether `halt` is that of an earlier process, and this one has yet to execute its block.
    pub is_replaying_vetoed_block: bool,
    /// What is wrong with the clocks (K1, K2). It is `None` during a start or a catch-up.
    pub clock_fault: Option<ClockFault>,
    /// The rules versions.
    pub rules: RulesStatus,
    /// Totals since this start.
    pub counters: Counters,
    /// The sizes of the core's buffers.
    pub usage: MemoryUsage,
}

impl Status {
    /// Returns the reason of the halt for operators and clients.
    pub fn describe_halt(&self) -> Option<String> {
        let reason = self.halt.as_ref()?;
        Some(match reason.get_replayable_block().filter(|_| self.is_replaying_vetoed_block) {
            Some(block_id) => {
                format!("replaying up to vetoed block {block_id}; the halt ends if the executors agree on it")
            }
            None => reason.to_string(),
        })
    }
}

/// The active rules version, and the progress toward this build's highest one. The lists are empty once that is active.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RulesStatus {
    /// The version of the confirmed chain, or 0 while the validator has no block of it.
    pub active_version: u8,
    /// The highest version that a peer has announced as supported, or 0.
    pub announced_version: u8,
    /// The validators that have approved this build's highest version.
    pub approvers: Vec<ValidatorId>,
    /// Their share of the stake, rounded down.
    pub approved_stake_percent: u8,
    /// The highest version that each direct peer has announced as supported, or 0.
    pub peer_versions: std::collections::BTreeMap<ValidatorId, u8>,
}

/// Event totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Windows for which we signed TIMEOUT.
    pub timeout_count: u64,
    /// The same, indexed by [`TimeoutRule`](crate::TimeoutRule).
    pub timeout_counts_by_rule: [u64; crate::TimeoutRule::ALL.len()],
    /// Signatures and certificates that failed verification.
    pub invalid_signature_count: u64,
    /// Proposals that broke a validity rule.
    pub invalid_block_count: u64,
    /// Current blocks whose timestamps were refused at their arrival (A4).
    pub refused_timestamp_count: u64,
    /// Block and range requests sent.
    pub repair_request_count: u64,
    /// Local vetoes.
    pub veto_count: u64,
    /// Re-runs that peers' dissent caused.
    pub recheck_count: u64,
    /// Peers' vetoes whose auditor result equals our own result. They need no re-run.
    pub agreeing_veto_count: u64,
    /// Messages and proposals that were dropped because their sender had exhausted its verification budget.
    pub over_budget_count: u64,
}

/// The sizes of the core's bounded buffers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryUsage {
    /// Unfinalized blocks, including those whose parent is missing.
    pub block_count: usize,
    /// The payload bytes of those blocks.
    pub payload_bytes: usize,
    /// Statements with collected signatures.
    pub statement_count: usize,
    /// Outputs that wait for an fsync.
    pub held_output_count: usize,
}

/// Where the time of one read-barrier round went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadTiming {
    /// From the round's first request until the round began.
    pub queue: Duration,
    /// From then until a quorum had replied.
    pub round: Duration,
    /// From then until a quorum's roots were finalized here.
    pub root: Duration,
}
