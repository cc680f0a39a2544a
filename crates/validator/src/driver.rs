//! The consensus thread: feeds the sans-IO core and carries out its outputs.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use crossbeam_channel::Sender;
use mesa_consensus::{Core, Input, Output, Proposal, ReadTiming, SettledBlock};
use mesa_storage::{ChainStore, LogRecord, LogReplay, ReadLevel};
use mesa_types::{ChainId, ValidatorId};

use crate::block_timer::BlockTimer;
use crate::committer::Commit;
use crate::execution::Execution;
use crate::health::Health;
use crate::inbox::{Command, Inbox};
use crate::log_writer::{LogBatch, LogWrite};
use crate::mempool_service::MempoolHandle;
use crate::metrics::{Metrics, Stage};
use crate::read_barrier::ReadBarriers;
use crate::receipt_exchange::{self, ReceiptHandle};
use crate::routing::Router;
use crate::state_sync::SyncHandle;

/// The longest time for which the published status may be out of date.
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Driver {
    pub core: Core,
    pub chain_id: ChainId,
    pub validator: ValidatorId,
    /// The origin of the core's clock.
    pub start: Instant,
    /// The log records that the core has yet to replay, or `None` once it has.
    pub stored_records: Option<LogReplay>,
    pub inbox: Inbox,
    pub router: Router,
    pub execution: Execution,
    pub mempool: MempoolHandle,
    pub sync: SyncHandle,
    pub receipts: ReceiptHandle,
    pub health: Arc<Health>,
    pub read_barriers: Arc<ReadBarriers>,
    pub store: Arc<ChainStore>,
    /// The height of the last block that was posted to the committer as finalized, or 0.
    pub finalized_height: u64,
    pub metrics: Arc<Metrics>,
    pub timer: BlockTimer,
    pub log_batch: LogBatch,
    pub log_batches: Sender<LogBatch>,
    pub commits: Sender<Commit>,
    pub block_requests: Sender<(ValidatorId, Range<u64>)>,
    #[cfg(feature = "fault-injection")]
    pub scheduled_faults: Vec<(mesa_types::Slot, crate::faults::ConsensusFault)>,
}

impl Driver {
    pub fn run(mut self) -> anyhow::Result<()> {
        let mut commands = VecDeque::new();
        let mut next_status = Instant::now();
        loop {
            self.replay_stored_records()?;
            if self.core.get_next_deadline().is_some_and(|deadline| deadline <= self.start.elapsed()) {
                self.handle_input(Input::Tick);
            }
            while let Some(output) = self.core.poll_output() {
                self.handle_output(output)?;
            }
            if self.log_batch.is_urgent() {
                self.log_batches
                    .send(std::mem::take(&mut self.log_batch))
                    .map_err(|_| anyhow!("the log is closed"))?;
            }
            if Instant::now() >= next_status {
                self.health.update_status(self.core.get_status());
                next_status = Instant::now() + STATUS_INTERVAL;
            }
            let deadline = self
                .core
                .get_next_deadline()
                .map_or(next_status, |deadline| next_status.min(self.start + deadline));
            if !self.core.has_waiting_read() {
                self.read_barriers.request_wake_up();
            }
            self.inbox.receive_batch(&mut commands, deadline, self.core.count_deferrable_read_frames());
            if let Some(request) = self.read_barriers.seal_batch() {
                self.handle_input(request);
            }
            for command in commands.drain(..) {
                match command {
                    Command::Handle(input) => self.handle_input(input),
                    #[cfg(feature = "fault-injection")]
                    Command::InjectFault(fault, slot) => self.scheduled_faults.push((slot, fault)),
                }
            }
        }
    }

    fn handle_input(&mut self, input: Input) {
        if let Input::Executed { block_id, .. } = &input
            && let Some(executed) = self.execution.get_result(block_id)
        {
            self.timer.record_stage(executed.block.get_header().slot, Stage::UntilExecuted);
        }
        if let Input::Message { from, message } = &input {
            self.health.record_veto(*from, message);
        }
        self.core.handle_input(self.start.elapsed(), input);
    }

    fn replay_stored_records(&mut self) -> anyhow::Result<()> {
        while self.core.can_accept_stored()
            && let Some(records) = &mut self.stored_records
        {
            let input = match records.next().transpose()? {
                Some(LogRecord::Proposal { bytes, height, .. }) => Input::StoredProposal(
                    Proposal::decode(&self.chain_id, bytes)
                        .with_context(|| format!("stored block {height} is invalid"))?,
                ),
                Some(LogRecord::Confirmation { confirmation, .. }) => Input::StoredConfirmation(confirmation),
                Some(LogRecord::SafetyState(_)) => continue,
                None => {
                    self.stored_records = None;
                    Input::ReplayFinished
                }
            };
            self.handle_input(input);
        }
        Ok(())
    }

    fn handle_output(&mut self, output: Output) -> anyhow::Result<()> {
        match output {
            Output::Send { to, message } => self.router.send_message(to, message),
            Output::Broadcast(messages) => {
                self.timer.record_broadcast(&messages);
                messages.iter().for_each(|message| self.health.record_veto(self.validator, message));
                self.router.broadcast_messages(messages);
            }
            Output::Disseminate(proposal) => self.router.disseminate_proposal(&proposal),
            Output::SendProposal { to, proposal } => self.router.send_proposal(to, proposal.encode()),
            Output::ServeStored { to, heights } => drop(self.block_requests.try_send((to, heights))),
            Output::BuildPayload(template) => self.mempool.request_payload(template),
            Output::StoreProposal(proposal) => {
                self.timer.record_arrival(proposal.block.get_header());
                self.mempool.notify_block_stored(proposal.block.clone());
                self.log_batch.writes.push(LogWrite::Proposal(proposal));
            }
            Output::Persist { sequence, state } => {
                self.log_batch.writes.push(LogWrite::Record(LogRecord::SafetyState(state.encode().into())));
                self.log_batch.sequence = Some(sequence);
            }
            Output::Execute(block) => self.execution.guard.execute_block(block)?,
            Output::Recheck(block_id) => {
                tracing::warn!(%block_id, "re-running a block that another validator disputes");
                self.execution.guard.recheck_block(block_id)?;
            }
            Output::ConfirmedAhead { block, confirmation } => {
                self.receipts.post_event(receipt_exchange::Event::Confirmed(block, confirmation))
            }
            Output::Confirmed(settled) => self.commit_confirmed(settled)?,
            Output::Finalized(SettledBlock { block, confirmation, .. }) => {
                self.finalized_height = block.get_header().height;
                self.execution.guard.finalize_block(block.get_id())?;
                self.post_commit(Commit::Finalized(block.get_id(), Box::new(confirmation)))?;
            }
            Output::ViewChanged(view) => {
                #[cfg(feature = "fault-injection")]
                for (_, fault) in self.scheduled_faults.extract_if(.., |(slot, _)| *slot <= view.next_slot) {
                    fault.activate_fault(&mut self.core);
                }
                self.router.update_view(&view);
                self.health.update_leaders(&view.leaders);
                self.mempool.notify_view_changed(view);
            }
            Output::ReadReady { request, timing } => self.release_reads(request, timing)?,
            Output::ReadFailed { request } => {
                self.post_commit(Commit::ReadBarrier { request, is_ready: false })?
            }
            Output::NeedSnapshot { .. } => self.sync.report_lag(),
            Output::Halted(reason) => {
                tracing::error!(%reason, "halted");
                self.health.update_status(self.core.get_status());
            }
            Output::Resumed => {
                tracing::warn!("resumed after a halt");
                self.health.update_status(self.core.get_status());
            }
        }
        Ok(())
    }

    fn commit_confirmed(
        &mut self,
        SettledBlock { block, result_hash, confirmation }: SettledBlock,
    ) -> anyhow::Result<()> {
        let (slot, height) = (block.get_header().slot, block.get_header().height);
        let executed =
            self.execution.take_confirmed_result(&block).context("a confirmed block has no result")?;
        assert_eq!(
            executed.result.compute_hash(),
            result_hash,
            "slot {slot} was confirmed with another result"
        );
        self.timer.record_stage(slot, Stage::UntilConfirmed);
        let confirmation = (confirmation.vote.block_id == block.get_id()).then_some(confirmation);
        if let Some(confirmation) = confirmation.clone().filter(|_| self.stored_records.is_none()) {
            self.log_batch.writes.push(LogWrite::Record(LogRecord::Confirmation { height, confirmation }));
        }
        self.post_commit(Commit::Confirmed(executed, confirmation.map(Box::new)))
    }

    /// Reads bypass the committer's queue if the store already has every finalized block.
    fn release_reads(
        &self,
        request: u64,
        ReadTiming { queue, round, root }: ReadTiming,
    ) -> anyhow::Result<()> {
        for (stage, duration) in
            [(Stage::ReadQueue, queue), (Stage::ReadRound, round), (Stage::ReadRoot, root)]
        {
            self.metrics.observe_stage(stage, duration);
        }
        if self.store.get_position(ReadLevel::Finalized).height < self.finalized_height {
            return self.post_commit(Commit::ReadBarrier { request, is_ready: true });
        }
        self.read_barriers.resolve_barriers(request, true);
        Ok(())
    }

    fn post_commit(&self, commit: Commit) -> anyhow::Result<()> {
        self.commits.send(commit).map_err(|_| anyhow!("the chain store is closed"))
    }
}
