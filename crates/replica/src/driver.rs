//! Feeds the consensus core and interprets its outputs.

use std::collections::VecDeque;
use std::time::Duration;

use mesa_consensus::{Core, DecidedBlock, Input, Output};
use mesa_guard::{ConfirmedResult, GuardEvent};
use mesa_mempool::{ChainProgress, Destination};
use mesa_types::Block;

use crate::commit::release_reads;
use crate::evidence::ConflictDetector;
use crate::execution::ExecutionResults;
use crate::publication::PublicationCheck;
use crate::set_proofs::SetProofBuilder;
use crate::{Commit, Effect, Event, LogBatch, LogEntry, Outbound, PublishedChain, ReceiptEvent, ResultError};

/// The progress travels with the next view, which saves the mempool's thread a wake-up, unless it has this many items.
const MAX_PROGRESS_LENGTH: usize = 16;

/// The state of the consensus thread.
///
/// One pass is: [`Replica::handle_event`] for every queued event, [`Replica::handle_stored_entry`] while
/// [`Replica::needs_stored_entry`] holds, [`Replica::handle_deadline`], and [`Replica::poll_effect`] until it returns
/// `None`. Then sleep until the next event or [`Core::get_next_deadline`].
pub struct Replica {
    core: Core,
    /// Whether the log has entries that the core has not read.
    is_replaying: bool,
    results: ExecutionResults,
    evidence: ConflictDetector,
    log_batch: LogBatch,
    /// The height of the last [`Commit::Finalized`], or 0.
    finalized_height: u64,
    effects: VecDeque<Effect>,
    publication: PublicationCheck,
    set_proofs: SetProofBuilder,
    /// The set of the last [`Effect::SetAdopted`], or the latest one at the start.
    reported_set_number: u32,
    last_progress: ChainProgress,
    /// The items of the next [`Effect::ProgressRecorded`].
    progress: Vec<ChainProgress>,
}

impl Replica {
    /// Wraps a `core` that has received no input.
    pub fn new(core: Core) -> Self {
        Self {
            evidence: ConflictDetector::new(core.get_protocol().get_latest_set().members.len()),
            set_proofs: SetProofBuilder::default(),
            reported_set_number: core.get_protocol().get_latest_set().number,
            core,
            is_replaying: true,
            results: ExecutionResults::default(),
            log_batch: LogBatch::default(),
            finalized_height: 0,
            effects: VecDeque::new(),
            publication: PublicationCheck::default(),
            last_progress: ChainProgress::default(),
            progress: Vec::new(),
        }
    }

    /// Returns the core, for its status and its deadline.
    pub fn get_core(&self) -> &Core {
        &self.core
    }

    /// Replaces the core's misbehavior.
    #[cfg(feature = "fault-injection")]
    pub fn set_faults(&mut self, faults: mesa_consensus::Faults) {
        self.core.set_faults(faults);
    }

    /// Applies one event.
    pub fn handle_event(&mut self, now: Duration, event: Event) {
        let input = match event {
            Event::Input(input) => Some(input),
            Event::LaneBroadcast(frame) => {
                self.core.send_reads_with_batch(now);
                self.effects
                    .push_back(Effect::Transmit(Outbound::Transactions(Destination::AllPeers, frame)));
                None
            }
            Event::Guard(event) => {
                if let GuardEvent::Executed(executed) = &event {
                    self.effects.push_back(Effect::NotifyReceipts(ReceiptEvent::Executed(executed.clone())));
                    if let Some(scheduled) = &executed.delta.scheduled_set {
                        let (block_id, start_slot) = (executed.block.get_id(), scheduled.set.start_slot);
                        self.core.handle_input(now, Input::SetScheduled { block_id, start_slot });
                    }
                }
                self.results.translate_event(event)
            }
        };
        if let Some(input) = input {
            self.evidence.observe_input(now, &input);
            self.core.handle_input(now, input);
            self.report_adopted_set();
            self.record_progress(now);
        }
    }

    fn record_progress(&mut self, time: Duration) {
        let [certified_slot, confirmed_slot] = self.core.get_quorum_slots();
        let (is_executing, block_interval) = (self.core.is_executing(), self.core.get_block_interval());
        let progress = ChainProgress { time, certified_slot, confirmed_slot, is_executing, block_interval };
        if (ChainProgress { time, ..self.last_progress }) != progress {
            self.last_progress = progress;
            self.progress.push(progress);
        }
        if self.progress.len() >= MAX_PROGRESS_LENGTH {
            self.report_progress();
        }
    }

    fn report_progress(&mut self) {
        if !self.progress.is_empty() {
            self.effects.push_back(Effect::ProgressRecorded(std::mem::take(&mut self.progress)));
        }
    }

    fn report_adopted_set(&mut self) {
        let protocol = self.core.get_protocol();
        if let Some(proof) = protocol.get_set_proof(self.reported_set_number + 1) {
            tracing::info!(number = proof.set.number, start_slot = %proof.set.start_slot, "validator set adopted");
            self.reported_set_number += 1;
            self.evidence.set_validator_count(proof.set.members.len());
            self.effects.push_back(Effect::SetAdopted(proof.clone()));
        }
    }

    /// Whether the log is being replayed, and execution has caught up enough for another entry.
    pub fn needs_stored_entry(&self) -> bool {
        self.is_replaying && self.core.can_accept_stored()
    }

    /// Applies the next entry of the log above the snapshot, or `None` at its end.
    pub fn handle_stored_entry(&mut self, now: Duration, entry: Option<LogEntry>) {
        self.is_replaying = entry.is_some();
        let input = match entry {
            Some(LogEntry::Proposal(proposal)) => Input::StoredProposal(proposal),
            Some(LogEntry::Confirmation { height, confirmation }) => {
                // The cause of a halt may be a verifier, which this build has corrected.
                if !self.core.is_halted() {
                    self.results.record_logged_result(height, &confirmation.vote);
                }
                Input::StoredConfirmation(confirmation)
            }
            // The core started from the last one.
            Some(LogEntry::SafetyState(_)) => return,
            None => Input::ReplayFinished,
        };
        self.core.handle_input(now, input);
    }

    /// Runs the core's timers if one is due.
    pub fn handle_deadline(&mut self, now: Duration) {
        if self.core.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            self.core.handle_input(now, Input::Tick);
        }
    }

    /// Returns the next command. The log batch comes last, so that one fsync covers the whole pass.
    pub fn poll_effect(&mut self, published: &impl PublishedChain) -> Result<Option<Effect>, ResultError> {
        while self.effects.is_empty()
            && let Some(output) = self.core.poll_output()
        {
            self.interpret_output(output, published)?;
        }
        if let Some(effect) = self.effects.front() {
            self.publication.check_effect(effect, published)?;
        }
        let effect = self.effects.pop_front();
        let effect =
            effect.or_else(|| self.evidence.take_conflict().map(Box::new).map(Effect::VerifyConflict));
        Ok(effect.or_else(|| self.log_batch.take_if_urgent().map(Effect::AppendLog)))
    }

    fn interpret_output(
        &mut self,
        output: Output,
        published: &impl PublishedChain,
    ) -> Result<(), ResultError> {
        let effect = match output {
            Output::Send { to, message } => Effect::Transmit(Outbound::Message { to, message }),
            Output::DeferredBroadcast(message) => Effect::Transmit(Outbound::DeferredBroadcast(message)),
            Output::FlushDeferred { recent_count } => {
                Effect::Transmit(Outbound::FlushDeferred { recent_count })
            }
            Output::Broadcast(messages) => Effect::Transmit(Outbound::Broadcast(messages)),
            Output::Disseminate(proposal) => Effect::Transmit(Outbound::Disseminate(proposal)),
            Output::SendProposal { to, proposal } => Effect::Transmit(Outbound::Proposal { to, proposal }),
            Output::ServeStored { to, heights } => Effect::ServeStored { to, heights },
            Output::BuildPayload(template) => {
                self.report_progress();
                Effect::BuildPayload(template)
            }
            Output::StoreProposal(proposal) => {
                let block = proposal.block.clone();
                self.log_batch.entries.push(LogEntry::Proposal(proposal));
                Effect::BlockStored(block)
            }
            Output::Persist { sequence, state } => {
                self.log_batch.entries.push(LogEntry::SafetyState(state));
                self.log_batch.sequence = Some(sequence);
                return Ok(());
            }
            Output::Execute(block) => match self.find_confirmed_result(&block) {
                Some(confirmed) => Effect::Replay { block, confirmed },
                None => Effect::Execute(block),
            },
            Output::Recheck(block_id) => {
                tracing::warn!(%block_id, "re-running a block that another validator disputes");
                Effect::Recheck(block_id)
            }
            Output::ConfirmedAhead { block, confirmation } => {
                Effect::NotifyReceipts(ReceiptEvent::ConfirmedAhead(block, confirmation))
            }
            Output::Confirmed(decided) => Effect::Commit(self.confirm_block(decided)?),
            Output::Finalized(DecidedBlock { block, confirmation, .. }) => {
                if let Some(proof) = self.set_proofs.build_proof(block.get_id(), &confirmation) {
                    // The core's clock never moves backward, so this input takes no time.
                    self.core.handle_input(Duration::ZERO, Input::SetProof(proof.into()));
                    self.report_adopted_set();
                }
                self.finalized_height = block.get_header().height;
                self.effects.push_back(Effect::DropUndo(block.get_id()));
                Effect::Commit(Commit::Finalized(block.get_id(), Box::new(confirmation)))
            }
            Output::ViewChanged(view) => {
                self.evidence.set_current_slot(view.next_slot);
                self.report_progress();
                Effect::ViewChanged(view)
            }
            Output::PeersChanged(statuses) => Effect::PeersChanged(statuses),
            Output::ReadReady { request, timing } => {
                self.effects.push_back(Effect::RecordReadTiming(timing));
                release_reads(request, self.finalized_height, published)
            }
            Output::ReadFailed { request } => {
                Effect::Commit(Commit::ReadBarrier { request, is_ready: false })
            }
            Output::NeedSnapshot => Effect::CompareSnapshots,
            Output::Halted(reason) => {
                tracing::error!(%reason, "halted");
                Effect::HaltChanged(Some(reason))
            }
            Output::Resumed => {
                tracing::warn!("resumed after a halt");
                Effect::HaltChanged(None)
            }
        };
        self.effects.push_back(effect);
        Ok(())
    }

    /// Returns the nearest result that may replace the signature checks of `block`. A halted validator has none.
    fn find_confirmed_result(&mut self, block: &Block) -> Option<ConfirmedResult> {
        let logged = self.results.find_logged_result(block);
        // The keys of a retired set could confirm any result.
        let slot = block.get_header().slot;
        let is_latest_set = slot >= self.core.get_protocol().get_latest_set().start_slot;
        let pending =
            self.core.find_pending_confirmation(slot).filter(|_| is_latest_set).map(|(height, vote)| {
                ConfirmedResult {
                    block_id: vote.block_id,
                    height,
                    result_hash: vote.result_hash,
                    is_logged: false,
                }
            });
        logged
            .into_iter()
            .chain(pending)
            .min_by_key(|result| result.height)
            .filter(|_| !self.core.is_halted())
    }

    fn confirm_block(&mut self, decided: DecidedBlock) -> Result<Commit, ResultError> {
        let DecidedBlock { block, result_hash, confirmation } = decided;
        let executed = self.results.take_confirmed_result(&block, result_hash)?;
        self.set_proofs.record_confirmed(&executed);
        let confirmation = (confirmation.vote.block_id == block.get_id()).then_some(confirmation);
        if let Some(confirmation) = confirmation.clone().filter(|_| !self.is_replaying) {
            self.evidence.observe_confirmation(&confirmation);
            let height = block.get_header().height;
            self.log_batch.entries.push(LogEntry::Confirmation { height, confirmation });
        }
        Ok(Commit::Confirmed(executed, confirmation.map(Box::new)))
    }
}
