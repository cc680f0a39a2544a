//! The consensus thread: feeds the replica, and hands each of its effects to the thread that carries it out.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use crossbeam_channel::Sender;
use mesa_consensus::{Input, Message, ReadTiming};
use mesa_guard::GuardEvent;
use mesa_node::feed::protocol::VotedRoot;
use mesa_replica::{
    Commit, Effect, Event, Evidence, LatencyCause, LogBatch, LogEntry, Outbound, PublishedChain, Replica,
    Topology, TraceEvent,
};
use mesa_storage::{ChainStore, LogReplay, ReadLevel};
use mesa_types::{ChainId, ValidatorId};

use crate::block_timer::BlockTimer;
use crate::detached_blocks::DetachedBlocks;
use crate::execution::Execution;
use crate::health::Health;
use crate::inbox::Inbox;
use crate::log_writer::read_entry;
use crate::membership::{Membership, is_unscheduled};
use crate::mempool_service::MempoolHandle;
use crate::metrics::{Metrics, Stage};
use crate::read_barrier::ReadBarriers;
use crate::receipt_exchange::ReceiptHandle;
use crate::routing::PeerSender;
use crate::rules_approval::log_rules_changes;
use crate::sole_quorum::is_start_permitted;
use crate::state_sync::SyncHandle;

/// The longest time for which the published status may be out of date.
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// A hole in the log counts as unfillable after this many snapshot requests without a new confirmed block. The core makes at
/// most one per second.
const STALLED_REQUEST_LIMIT: u32 = 5;
/// A snapshot does not wait for a longer hole. After the loss of a snapshot file, a hole can span the whole chain.
const MAX_AWAITED_HOLE_BLOCKS: u64 = 30_000;

struct PublishedStore<'a>(&'a ChainStore);

impl PublishedChain for PublishedStore<'_> {
    fn get_finalized_height(&self) -> u64 {
        self.0.get_position(ReadLevel::Finalized).height
    }
}

pub(crate) struct Driver {
    pub replica: Replica,
    pub chain_id: ChainId,
    pub validator: ValidatorId,
    /// The origin of the replica's clock.
    pub start: Instant,
    /// The log records that the replica has yet to replay, or `None` once it has.
    pub stored_records: Option<LogReplay>,
    pub log_progress: LogProgress,
    /// See [`crate::state_sync::StateSync::log_end_height`].
    pub log_end_height: Arc<AtomicU64>,
    pub replay_filter: Arc<mesa_sync::ReplayFilter>,
    pub detached_blocks: DetachedBlocks,
    pub inbox: Inbox,
    pub peer_sender: PeerSender,
    pub membership: Arc<Membership>,
    pub execution: Execution,
    pub feed: Arc<mesa_node::feed::BlockFeed>,
    pub mempool: MempoolHandle,
    pub sync: SyncHandle,
    pub receipts: ReceiptHandle,
    pub health: Arc<Health>,
    pub read_barriers: Arc<ReadBarriers>,
    pub store: Arc<ChainStore>,
    pub metrics: Arc<Metrics>,
    pub timer: BlockTimer,
    pub log_batches: Sender<LogBatch>,
    pub commits: Sender<Commit>,
    pub block_requests: Sender<(ValidatorId, Range<u64>)>,
    pub conflicts: Sender<Evidence>,
}

impl Driver {
    pub fn run_event_loop(mut self) -> anyhow::Result<()> {
        let mut events = VecDeque::new();
        let mut next_status = Instant::now();
        let mut logged_rules = Default::default();
        let mut quorum_slots = Default::default();
        loop {
            self.replay_stored_records()?;
            self.replica.handle_deadline(self.start.elapsed());
            let slots = self.replica.get_core().get_quorum_slots();
            if std::mem::replace(&mut quorum_slots, slots) != slots {
                self.metrics.latency.post_event(TraceEvent::QuorumSlots(slots));
            }
            // The core changes only with an event, and its votes leave only as effects.
            let root = self.replica.get_core().get_voted_root();
            self.feed.set_voted_root(root.map(|(height, set_number)| VotedRoot { height, set_number }));
            while let Some(effect) = self.replica.poll_effect(&PublishedStore(&self.store))? {
                self.run_effect(effect)?;
            }
            let has_linked_block = self.replay_detached_blocks()?;
            let log_end_height = self.log_progress.update_log_end_height(
                self.replica.get_core().get_confirmed_tip_height(),
                self.detached_blocks.get_heights(),
                has_linked_block,
            );
            self.log_end_height.store(log_end_height, Ordering::Relaxed);
            let core = self.replica.get_core();
            if Instant::now() >= next_status {
                let status = core.get_status();
                log_rules_changes(&mut logged_rules, &status.rules);
                self.health.update_status(status);
                self.health.update_slow_leaders(core.list_late_validators(), core.list_demoted_validators());
                next_status = Instant::now() + STATUS_INTERVAL;
            }
            let deadline = core
                .get_next_deadline()
                .map_or(next_status, |deadline| next_status.min(self.start + deadline));
            if !core.has_waiting_read() {
                self.read_barriers.request_wake_up();
            }
            self.inbox.receive_batch(&mut events, deadline, core.count_deferrable_read_frames());
            self.metrics.latency.record_delay(LatencyCause::OriginPause, deadline);
            let read_request = self.read_barriers.seal_batch().map(Event::Input);
            read_request.into_iter().chain(events.drain(..)).for_each(|event| self.handle_event(event));
        }
    }

    fn handle_event(&mut self, event: Event) {
        match &event {
            Event::Guard(GuardEvent::Executed(executed)) => {
                self.feed.publish_execution(executed);
                let executed_slot = executed.block.get_header().slot;
                self.timer.record_stage(executed_slot, Stage::UntilExecuted);
                self.metrics.latency.post_event(TraceEvent::Executed(executed.block.get_id()));
                let slot = self.execution.guard.get_divided_slot();
                if slot >= executed_slot {
                    self.replica
                        .handle_event(self.start.elapsed(), Event::Input(Input::ChecksDivided { slot }));
                }
            }
            // The proof stays valid after a restart (rule R4), and the core cannot read the finalized state.
            // During the replay, that state is below the blocks that may contradict the proof.
            Event::Input(Input::Message { message: Message::SetProof(proof), .. })
                if self.stored_records.is_some() || is_unscheduled(&self.store, proof) =>
            {
                return;
            }
            Event::Input(Input::Proposal { from, proposal }) => {
                let get_progress = || {
                    let governance = self.store.read_state(ReadLevel::Confirmed).get_governance();
                    (
                        governance.map_or(0, |governance| governance.set.number),
                        self.health.get_status().certified_slot,
                    )
                };
                let mut ancestor_id = self.replay_filter.record_ancestor(&proposal.block);
                let is_admitted = self.replay_filter.admit_block(&proposal.block, get_progress);
                if !is_admitted {
                    let certificate = self.replica.get_core().get_highest_certificate();
                    ancestor_id = self.replay_filter.resume_search(
                        *from,
                        certificate.get_slot(),
                        certificate.get_block_id(),
                    );
                }
                if let Some(id) = ancestor_id {
                    self.peer_sender
                        .send_outbound(Outbound::Message { to: *from, message: Message::BlockRequest(id) });
                }
                if !is_admitted {
                    return;
                }
            }
            Event::Input(Input::Message { from, message }) => self.health.record_veto(*from, message),
            _ => {}
        }
        self.replica.handle_event(self.start.elapsed(), event);
    }

    fn replay_stored_records(&mut self) -> anyhow::Result<()> {
        while self.replica.needs_stored_entry()
            && let Some(records) = &mut self.stored_records
        {
            let entry = read_entry(records, &self.chain_id)?;
            if entry.is_none() {
                // The core signs nothing until its replay has ended.
                let slot = self.store.get_position(ReadLevel::Confirmed).slot;
                let committee = self.membership.identity.sets.get_committee(slot);
                if !is_start_permitted(
                    &committee,
                    self.validator,
                    Topology::from_validator_count(self.membership.identity.genesis.validators.len()),
                    &self.peer_sender.network,
                    self.start.elapsed(),
                ) {
                    break;
                }
                self.stored_records = None;
            }
            if let Some(LogEntry::Proposal(proposal)) = &entry {
                self.detached_blocks.record_block(self.replica.get_core(), &proposal.block);
            }
            self.replica.handle_stored_entry(self.start.elapsed(), entry);
            self.log_progress.replayed_height = self.replica.get_core().get_confirmed_tip_height();
        }
        Ok(())
    }

    /// Replays the logged blocks whose parents have arrived since the replay. It logs each again, behind its parent.
    /// Returns whether there was one.
    fn replay_detached_blocks(&mut self) -> anyhow::Result<bool> {
        if self.stored_records.is_none()
            && let Some(proposal) =
                self.detached_blocks.take_linkable(self.replica.get_core(), &self.chain_id)
        {
            let batch = LogBatch { entries: vec![LogEntry::Proposal(proposal.clone())], sequence: None };
            self.run_effect(Effect::AppendLog(batch))?;
            self.replica.handle_event(self.start.elapsed(), Event::Input(Input::StoredProposal(proposal)));
            self.log_progress.replayed_height = self.replica.get_core().get_confirmed_tip_height();
            // It ends the wait for events, so the next block follows at once.
            self.inbox.post_local(Input::Tick);
            return Ok(true);
        }
        Ok(false)
    }

    fn run_effect(&mut self, effect: Effect) -> anyhow::Result<()> {
        match effect {
            Effect::Transmit(outbound) => {
                if let Outbound::Broadcast(messages) = &outbound {
                    self.timer.record_broadcast(messages);
                    messages.iter().for_each(|message| self.health.record_veto(self.validator, message));
                } else if let Outbound::DeferredBroadcast(message) = &outbound {
                    self.timer.record_broadcast(std::slice::from_ref(message));
                }
                self.peer_sender.send_outbound(outbound);
            }
            Effect::ServeStored { to, heights } => drop(self.block_requests.try_send((to, heights))),
            Effect::BuildPayload(template) => self.mempool.request_payload(template),
            Effect::BlockStored(block) => {
                self.timer.record_arrival(block.get_header());
                self.metrics.latency.post_event(TraceEvent::Stored(block.clone()));
                self.mempool.notify_block_stored(block);
            }
            Effect::ProgressRecorded(progress) => self.mempool.notify_progress(progress),
            Effect::ViewChanged(view) => {
                #[cfg(feature = "fault-injection")]
                for fault in self.inbox.take_due_faults(view.next_slot) {
                    fault.activate_fault(&mut self.replica);
                }
                self.peer_sender.update_view(&view);
                self.health.update_leaders(&view.leaders);
                self.mempool.notify_view_changed(view);
            }
            Effect::PeersChanged(statuses) => {
                self.peer_sender.set_peer_statuses(&statuses);
                self.mempool.set_peer_statuses(statuses)
            }
            Effect::AppendLog(batch) => {
                self.log_batches.send(batch).map_err(|_| anyhow!("the log is closed"))?
            }
            Effect::Execute(block) => {
                self.feed.publish_block(&block);
                self.execution.guard.execute_block(block)?
            }
            Effect::Replay { block, confirmed } => {
                self.feed.publish_block(&block);
                self.execution.guard.replay_block(block, confirmed)?
            }
            Effect::Recheck(block_id) => self.execution.guard.recheck_block(block_id)?,
            Effect::DropUndo(block_id) => self.execution.guard.finalize_block(block_id)?,
            Effect::NotifyReceipts(event) => self.receipts.post_event(event),
            Effect::Commit(commit) => {
                if let Commit::Confirmed(executed, confirmation) = &commit {
                    self.feed.publish_result(executed, confirmation.as_deref());
                    self.timer.record_stage(executed.block.get_header().slot, Stage::UntilConfirmed);
                }
                self.commits.send(commit).map_err(|_| anyhow!("the chain store is closed"))?;
            }
            Effect::ReleaseReads { request } => self.read_barriers.resolve_barriers(request, true),
            Effect::RecordReadTiming(ReadTiming { queue, round, root }) => {
                self.metrics.observe_stage(Stage::ReadQueue, queue);
                self.metrics.observe_stage(Stage::ReadRound, round);
                self.metrics.observe_stage(Stage::ReadRoot, root);
            }
            Effect::SetAdopted(proof) => {
                self.membership.adopt_set(proof.clone())?;
                self.peer_sender.route_set_proof(&proof);
            }
            Effect::CompareSnapshots => {
                self.log_progress.record_snapshot_request();
                self.sync.report_lag();
            }
            Effect::VerifyConflict(evidence) => drop(self.conflicts.try_send(*evidence)),
            Effect::HaltChanged(_) => self.health.update_status(self.replica.get_core().get_status()),
        }
        Ok(())
    }
}

/// Decides how long a snapshot waits for the logged blocks.
#[derive(Default)]
pub(crate) struct LogProgress {
    /// The core's confirmed tip when it was last within the logged blocks.
    replayed_height: u64,
    /// The core's confirmed tip at the last update.
    tip_height: u64,
    /// The snapshot requests since `tip_height` changed.
    stalled_request_count: u32,
}

impl LogProgress {
    fn record_snapshot_request(&mut self) {
        self.stalled_request_count = self.stalled_request_count.saturating_add(1);
    }

    /// Returns the height that the store must reach before a snapshot is installed. It is `u64::MAX` while the core's
    /// `tip_height` advances through a hole, or through the logged blocks above it, which are at `detached_heights`.
    fn update_log_end_height(
        &mut self,
        tip_height: u64,
        detached_heights: Option<RangeInclusive<u64>>,
        has_linked_block: bool,
    ) -> u64 {
        if std::mem::replace(&mut self.tip_height, tip_height) != tip_height {
            self.stalled_request_count = 0;
        }
        if let Some((first_height, last_height)) = detached_heights.map(RangeInclusive::into_inner)
            && first_height.saturating_sub(tip_height) <= MAX_AWAITED_HOLE_BLOCKS
        {
            // Peers may supply the blocks above a hole first, and still lack the later ones.
            self.replayed_height = self.replayed_height.max(tip_height.min(last_height));
            if tip_height < last_height && self.stalled_request_count < STALLED_REQUEST_LIMIT {
                return u64::MAX;
            }
        }
        if has_linked_block { u64::MAX } else { self.replayed_height }
    }
}

/// In each test, the log has the heights up to 400, and then a hole.
#[cfg(test)]
mod tests {
    use super::*;

    fn build_progress() -> LogProgress {
        LogProgress { replayed_height: 400, ..LogProgress::default() }
    }

    #[test]
    fn a_snapshot_waits_for_the_logged_blocks_above_a_filled_hole() {
        let mut progress = build_progress();
        for (case, tip_height, detached_heights, has_linked_block, expected) in [
            ("a peer is filling the hole", 405, Some(410..=15_000), false, u64::MAX),
            ("a peer's copies arrive first", 1785, Some(1750..=15_000), false, u64::MAX),
            ("a logged block is linked", 15_000, Some(14_990..=15_000), true, u64::MAX),
            ("the tip is beyond the log", 16_000, None, false, 15_000),
        ] {
            let actual = progress.update_log_end_height(tip_height, detached_heights, has_linked_block);
            assert_eq!(actual, expected, "{case}");
        }
    }

    #[test]
    fn a_snapshot_waits_for_no_block_beyond_the_log() {
        assert_eq!(build_progress().update_log_end_height(15_100, Some(14_990..=15_000), false), 15_000);
        // These blocks lack a parent because they precede the loaded snapshot.
        assert_eq!(build_progress().update_log_end_height(500, Some(290..=300), false), 400);
    }

    #[test]
    fn a_snapshot_waits_for_a_hole_only_while_the_tip_advances() {
        let mut progress = build_progress();
        for tip_height in [400, 405] {
            for _ in 0..STALLED_REQUEST_LIMIT {
                assert_eq!(progress.update_log_end_height(tip_height, Some(410..=15_000), false), u64::MAX);
                progress.record_snapshot_request();
            }
            assert_eq!(progress.update_log_end_height(tip_height, Some(410..=15_000), false), tip_height);
        }
    }

    #[test]
    fn a_snapshot_waits_for_no_hole_that_spans_the_chain() {
        assert_eq!(build_progress().update_log_end_height(405, Some(1_000_000..=1_000_100), false), 400);
    }
}
