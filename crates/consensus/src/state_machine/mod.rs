//! The state machine. Each submodule implements one group of rules on the shared [`Core`].

mod advance;
mod blocks;
mod catch_up;
mod certificates;
mod collectors;
mod early_timeouts;
mod execution;
#[cfg(feature = "fault-injection")]
mod fingerprint;
mod halting;
mod idle_leader;
mod leader;
mod misbehavior;
mod output_queue;
mod peer_status;
mod peers;
mod read_barrier;
mod recovery;
mod repair;
mod set_changes;
mod substitution;
mod timeouts;
mod timestamps;
mod upgrade;
mod voting;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use mesa_types::{BlockId, Slot, ValidatorId, Vote};

use crate::activation::Announcement;
use crate::aggregator::SignatureAggregator;
use crate::authenticator::{Authenticator, SetAuthenticators};
use crate::budget::Work;
use crate::config::{Config, Restore, RestoreError};
use crate::faults::Faults;
use crate::interface::{Counters, Input, MemoryUsage, Output, Status};
use crate::message::{Message, Proposal};
use crate::pacing::Pacing;
use crate::protocol::Protocol;
use crate::safety_state::{HaltReason, SafetyState};
use crate::statement::{Ack, PartialSignature, Signed, Statement, Timeout, Veto};
use crate::timers::{Timer, TimerTable};
use crate::tree::BlockTree;
use crate::verification::Verifier;

/// One validator's consensus state.
///
/// Call [`Core::handle_input`] for every available input, then [`Core::poll_output`] until it returns `None`, then sleep
/// until the next input or [`Core::get_next_deadline`]. Times are monotonic, from any origin.
#[derive(Clone)]
pub struct Core {
    config: Arc<Config>,
    protocol: Arc<Protocol>,
    authenticators: SetAuthenticators,
    faults: Faults,
    now: Duration,
    timers: TimerTable,
    counters: Counters,
    /// The verifications of the input that is being charged.
    meter: Cell<Work>,

    state: SafetyState,
    tree: BlockTree,
    acks: SignatureAggregator<Ack>,
    votes: SignatureAggregator<Vote>,
    timeouts: SignatureAggregator<Timeout>,
    vetoes: SignatureAggregator<Veto>,

    catch_up: catch_up::CatchUp,
    certificates: certificates::Certificates,
    delayed_proposals: misbehavior::DelayedProposals,
    disputes: halting::Disputes,
    execution: execution::Execution,
    leader: leader::Leader,
    monitor: peer_status::PeerMonitor,
    orphans: blocks::Orphans,
    outputs: output_queue::OutputQueue,
    pacing: Pacing,
    peers: peers::Peers,
    reads: read_barrier::ReadBarrier,
    recovery: recovery::Recovery,
    repair: repair::Repair,
    substitution: substitution::Substitution,
    timer: timeouts::WindowTimer,
    unlinked_stored_blocks: Vec<Proposal>,
    timestamps: timestamps::Timestamps,
    upgrade: upgrade::Upgrade,
    voting: voting::Voting,
}

impl Core {
    /// Starts a validator. It signs nothing until [`Input::ReplayFinished`] and the restart exchange (R2).
    pub fn new(
        config: Config,
        authenticator: Arc<dyn Authenticator>,
        restore: Restore,
        now: Duration,
    ) -> Result<Self, RestoreError> {
        let protocol = config.protocol.clone();
        restore.validate(&protocol)?;
        let authenticators =
            SetAuthenticators::new(&protocol, authenticator.as_ref()).ok_or(RestoreError::InvalidSet)?;
        let tree = BlockTree::new(protocol.clone(), &restore);
        let state = restore.safety_state.unwrap_or_else(|| SafetyState {
            is_recovering: true,
            ..SafetyState::for_genesis(&protocol.chain_id)
        });
        let mut core = Self {
            faults: Faults::default(),
            now,
            timers: TimerTable::default(),
            counters: Counters::default(),
            meter: Cell::default(),
            acks: SignatureAggregator::new(protocol.clone(), authenticators.clone()),
            votes: SignatureAggregator::new(protocol.clone(), authenticators.clone()),
            timeouts: SignatureAggregator::new(protocol.clone(), authenticators.clone()),
            vetoes: SignatureAggregator::new(protocol.clone(), authenticators.clone()),
            catch_up: Default::default(),
            certificates: certificates::Certificates::new(tree.get_base()),
            delayed_proposals: Default::default(),
            pacing: Pacing::new(&protocol),
            unlinked_stored_blocks: Vec::new(),
            upgrade: upgrade::Upgrade::new(&config),
            disputes: Default::default(),
            execution: execution::Execution::new(tree.get_base(), &state),
            leader: leader::Leader::new(&state),
            monitor: Default::default(),
            orphans: Default::default(),
            outputs: Default::default(),
            peers: peers::Peers::new(&config),
            reads: read_barrier::ReadBarrier::new(&config),
            recovery: recovery::Recovery::new(&state, now),
            repair: repair::Repair::new(restore.first_stored_height),
            substitution: Default::default(),
            timer: Default::default(),
            timestamps: timestamps::Timestamps::new(&protocol, &restore.headers),
            voting: voting::Voting::new(&state),
            config: Arc::new(config),
            protocol,
            authenticators,
            state,
            tree,
        };
        core.timers.set_expiry(Timer::Recovery, Some(now));
        core.restore_certificates();
        core.restore_halt();
        Ok(core)
    }

    /// Applies one input.
    pub fn handle_input(&mut self, now: Duration, input: Input) {
        let elapsed = now.saturating_sub(self.now);
        self.now += elapsed;
        self.pacing.advance_clock(elapsed, self.has_overdue_work());
        let (always_runs_rules, progress) = (self.always_runs_rules(&input), self.summarize_progress());
        match input {
            Input::Message { .. } | Input::Proposal { .. }
                if matches!(self.state.halt, Some(HaltReason::AbandonedCertificate { .. })) => {}
            Input::Message { from, message } if self.is_peer(from) => self.handle_peer_message(from, message),
            Input::Proposal { from, proposal } if self.has_row(from) => self.handle_proposal(from, proposal),
            Input::Certificate(message @ (Message::Certificate(_) | Message::TimeoutCertificate(_))) => {
                self.handle_message(self.config.validator, message)
            }
            Input::Message { .. } | Input::Proposal { .. } | Input::Certificate(_) | Input::Tick => {}
            Input::PayloadReady(block) => self.handle_payload(block),
            Input::Omission { block_id, is_overdue } => self.record_omission(block_id, is_overdue),
            Input::Durable { sequence } => self.handle_durable(sequence),
            Input::Executed { block_id, result_hash } => self.handle_executed(block_id, result_hash),
            Input::ChecksDivided { slot } => self.disputes.divided_slot = slot,
            Input::SetScheduled { block_id, start_slot } => self.record_scheduled_set(block_id, start_slot),
            Input::SetProof(proof) => drop(self.apply_set_proof(&proof)),
            Input::Vetoed { block_id, auditor_result_hash } => {
                self.handle_local_veto(block_id, auditor_result_hash)
            }
            Input::TieBreakResolved { block_id, result_hash } => self.handle_tie_break(block_id, result_hash),
            Input::TieBreakFailed { block_id } => self.handle_failed_tie_break(block_id),
            Input::Halt { description } => self.enter_halt(crate::HaltReason::Local { description }),
            Input::RulesApproved { rules_version } => self.upgrade.set_approval(&self.config, rules_version),
            Input::ReadBarrier { request } => self.enqueue_read_request(request),
            Input::StoredRangeChanged { first_stored_height } => {
                self.repair.first_stored_height = first_stored_height
            }
            Input::StoredProposal(proposal) => self.handle_stored_proposal(proposal),
            Input::StoredConfirmation(confirmation) => self.apply_confirmation(&confirmation),
            Input::ReplayFinished => self.recovery.is_replayed = true,
        }
        if always_runs_rules || self.summarize_progress() != progress {
            self.run_rules();
        }
        self.settle_shares();
    }

    /// Returns the next command or notification. Execute them in order.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.poll_output(&self.state, self.now)
    }

    /// Returns the time at which [`Input::Tick`] is due.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.get_next_timer().map(|(expiry, _)| expiry)
    }

    /// Returns the same time, with the timer that expires then.
    pub fn get_next_timer(&self) -> Option<(Duration, Timer)> {
        self.timers.get_next_expiry()
    }

    /// Whether execution has caught up enough for another [`Input::StoredProposal`].
    pub fn can_accept_stored(&self) -> bool {
        !self.is_backlogged() || (self.state.halt.is_some() && self.execution.is_idle())
    }

    /// Whether an [`Input::StoredProposal`] with a known parent would join the tree now, and be executed.
    pub fn can_link_blocks(&self) -> bool {
        !self.is_backlogged() && self.state.halt.is_none()
    }

    /// Whether the validator is halted (H1).
    pub fn is_halted(&self) -> bool {
        self.state.halt.is_some()
    }

    /// Returns the height of the last finalized block.
    pub fn get_finalized_height(&self) -> u64 {
        self.tree.get_base().height
    }

    /// Returns the height of the highest known block that a quorum has confirmed, executed or not.
    pub fn get_confirmed_tip_height(&self) -> u64 {
        self.tree.get_confirmed_tip().height
    }

    /// Returns the verified block certificate with the highest slot.
    pub fn get_highest_certificate(&self) -> &crate::BlockCertificate {
        &self.state.highest_certificate
    }

    /// Returns the highest slots that a quorum is known to have certified and confirmed.
    pub fn get_quorum_slots(&self) -> [Slot; 2] {
        [self.state.highest_certificate.get_slot(), self.certificates.highest_confirmed_slot]
    }

    /// Whether `block_id` is the last finalized block or a known descendant of it.
    pub fn has_block(&self, block_id: BlockId) -> bool {
        self.tree.get(block_id).is_some()
    }

    /// Summarizes the state, in time linear in the number of unfinalized blocks.
    pub fn get_status(&self) -> Status {
        let (window, base) = (self.state.get_window(), self.tree.get_base());
        let aggregators = [
            (self.acks.count_statements(), self.acks.get_invalid_count()),
            (self.votes.count_statements(), self.votes.get_invalid_count()),
            (self.timeouts.count_statements(), self.timeouts.get_invalid_count()),
            (self.vetoes.count_statements(), self.vetoes.get_invalid_count()),
        ];
        let mut counters = self.counters;
        counters.invalid_signature_count += aggregators.iter().map(|(_, count)| count).sum::<u64>();
        let mut usage = MemoryUsage {
            statement_count: aggregators.iter().map(|(count, _)| count).sum(),
            held_output_count: self.outputs.count_held(),
            ..MemoryUsage::default()
        };
        let linked = self.tree.iter_from(Slot(0)).filter_map(|node| node.proposal.as_ref());
        for proposal in linked.chain(self.orphans.iter()).chain(self.catch_up.iter_buffered()) {
            usage.block_count += 1;
            usage.payload_bytes += proposal.block.get_payload().len();
        }
        Status {
            window,
            leader: self.predict_leader(window),
            certified_slot: self.state.highest_certificate.get_slot(),
            network_confirmed_slot: self.certificates.highest_confirmed_slot,
            confirmed_slot: self.execution.reported_slot,
            confirmed_height: self.execution.reported_height,
            finalized_slot: base.slot,
            finalized_height: base.height,
            last_acked_slot: self.state.last_acked.slot,
            last_voted_slot: self.voting.last_voted_slot,
            tower_slots: self.state.tower.list_slots(),
            recovery: self.recovery.phase,
            is_catching_up: self.catch_up.is_active() || self.is_backlogged(),
            halt: self.state.halt.clone(),
            is_replaying_vetoed_block: self.disputes.awaits_replay,
            clock_fault: self.timestamps.clock.get_fault().filter(|_| self.is_following_tip()),
            rules: self.get_rules_status(),
            counters,
            usage,
        }
    }

    /// Returns what the validator has derived from its last finalized block.
    #[cfg(feature = "fault-injection")]
    pub fn get_derivation(&self) -> crate::Derivation {
        crate::Derivation::from_tree(&self.protocol, &self.tree)
    }

    /// Replaces the validator's misbehavior.
    #[cfg(feature = "fault-injection")]
    pub fn set_faults(&mut self, faults: Faults) {
        self.faults = faults;
    }

    /// Applies a message from a peer, or one of our own once it is sent.
    fn handle_message(&mut self, from: ValidatorId, message: Message) {
        match Announcement::from_message(&message).map_or(message, Message::Announcement) {
            Message::Ack(signed) => self.handle_ack(from, signed),
            Message::Vote(signed) => self.handle_vote(from, signed),
            Message::Timeout(signed, certificate) => self.handle_timeout(from, signed, &certificate),
            Message::Veto(signed) => self.handle_veto(from, signed),
            Message::Certificate(certificate) => self.apply_certificate(&certificate),
            Message::TimeoutCertificate(certificate) => self.apply_timeout_certificate(&certificate),
            Message::BlockRequest(block_id) => self.serve_block(from, block_id),
            Message::RangeRequest(request) => self.serve_range(from, request),
            Message::RangeReply(reply) => self.handle_range_reply(from, reply),
            Message::Announcement(announcement) => {
                self.upgrade.announcements.record_announcement(&self.config, from, announcement, self.now)
            }
            Message::Suspicion(suspicion) => self.handle_suspicion(from, suspicion),
            Message::StartupRequest { nonce } => self.serve_startup_request(from, nonce),
            Message::StartupReply(reply) => self.handle_startup_reply(from, &reply),
            Message::RootRequest { nonce } => self.serve_root_request(from, nonce),
            Message::RootReply { nonce, root_height } => self.handle_root_reply(from, nonce, root_height),
            Message::RootReplies(replies) => self.handle_root_replies(from, &replies),
            Message::SetRequest { number } => self.serve_set_proof(from, number),
            Message::SetProof(proof) => self.handle_set_proof(from, &proof),
            Message::Ping { nonce } => self.serve_ping(from, nonce),
            Message::Heartbeat(heartbeat) => self.record_lag(from, heartbeat.certified_slot),
            Message::Pong { .. } => {}
        }
    }

    fn get_verifier(&self) -> Verifier<'_> {
        Verifier { protocol: &self.protocol, authenticators: &self.authenticators, meter: &self.meter }
    }

    fn is_peer(&self, validator: ValidatorId) -> bool {
        validator != self.config.validator && self.has_row(validator)
    }

    fn has_row(&self, validator: ValidatorId) -> bool {
        validator.to_index() < self.protocol.get_latest_set().members.len()
    }

    /// Whether ACKs, votes, TIMEOUTs and proposals may be signed (H1, R2, R3).
    fn can_sign(&self) -> bool {
        self.recovery.is_active() && self.state.halt.is_none() && !self.outputs.is_full()
    }

    fn sign_statement<S: Statement>(&self, statement: S) -> Signed<S> {
        let authenticator = self.authenticators.get(statement.get_window());
        let share = authenticator.sign_share(S::DOMAIN, &statement.compute_digest(&self.protocol.chain_id));
        Signed { statement, signature: PartialSignature::Share(self.config.validator, share) }
    }
}
