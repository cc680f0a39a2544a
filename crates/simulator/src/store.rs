//! The chain as clients read it, and the committer thread that publishes to it.

use std::collections::VecDeque;
use std::sync::Arc;

use mesa_consensus::{Input, Protocol};
use mesa_mempool::MemoryWallets;
use mesa_replica::{Commit, Event, PublishedChain};
use mesa_types::{BlockHeader, BlockId, ExecutedBlock};

use crate::checkers::Violation;
use crate::costs::Thread;
use crate::disk::Snapshot;
use crate::ledger::LedgerState;
use crate::process::Process;
use crate::simulation::{LocalEvent, Simulation};

const SNAPSHOT_INTERVAL_BLOCKS: u64 = 48;
/// The number of queued commits at which the validator's consensus thread blocks.
const COMMIT_QUEUE_CAPACITY: usize = 512;

pub(crate) struct Store {
    pub confirmed: LedgerState,
    pub finalized: LedgerState,
    /// The records of `confirmed`, which the mempool reads.
    pub wallets: MemoryWallets,
    /// The confirmed blocks above the finalized one.
    recent_blocks: VecDeque<Arc<ExecutedBlock>>,
    /// The finalized headers that a snapshot needs, oldest first.
    headers: VecDeque<BlockHeader>,
    queued_commit_count: usize,
    /// See [`Scenario::skips_read_height_check`](crate::Scenario::skips_read_height_check).
    claims_every_height: bool,
}

impl PublishedChain for Store {
    fn get_finalized_height(&self) -> u64 {
        if self.claims_every_height { u64::MAX } else { self.finalized.height }
    }
}

impl Store {
    pub fn new(Snapshot { state, headers }: Snapshot, claims_every_height: bool) -> Self {
        let wallets = MemoryWallets::default();
        wallets.set_wallets(state.iter_wallets());
        Self {
            wallets,
            confirmed: state,
            finalized: state,
            recent_blocks: VecDeque::new(),
            headers: headers.into_iter().rev().collect(),
            queued_commit_count: 0,
            claims_every_height,
        }
    }

    pub fn get_recent_block(&self, height: u64) -> Option<Arc<ExecutedBlock>> {
        self.recent_blocks.get(height.checked_sub(self.finalized.height + 1)? as usize).cloned()
    }

    fn capture_snapshot(&mut self, protocol: &Protocol) -> Snapshot {
        let mut headers = Vec::new();
        for header in self.headers.iter().rev() {
            if headers.is_empty() || protocol.needs_older_header(&headers) {
                headers.push(*header);
            }
        }
        self.headers.drain(..self.headers.len() - headers.len());
        Snapshot { state: self.finalized, headers }
    }
}

impl Simulation {
    /// Puts `commit` behind the earlier ones on the committer's thread.
    pub(crate) fn queue_commit(&mut self, index: usize, commit: Commit) {
        let is_block = !matches!(commit, Commit::ReadBarrier { .. });
        let cost = self.scenario.costs.commit * u32::from(is_block);
        let start = self.now.max(self.get_running(index).committer_stalled_until);
        let time = self.cores.charge_thread(index, Thread::Committer, start, cost);
        let running = self.get_running(index);
        running.store.queued_commit_count += 1;
        if running.store.queued_commit_count > COMMIT_QUEUE_CAPACITY {
            running.consensus_busy_until = running.consensus_busy_until.max(start);
        }
        self.schedule_local(index, time, LocalEvent::Commit(commit));
    }

    pub(crate) fn publish_commit(&mut self, index: usize, commit: Commit) -> Result<(), Violation> {
        let running = self.get_running(index);
        running.store.queued_commit_count -= 1;
        match commit {
            Commit::Confirmed(executed, _) => {
                let state = LedgerState::from_executed(&executed);
                running.store.confirmed = state;
                running.store.wallets.apply_delta(&executed.delta);
                running.mempool.handle_confirmed(&executed);
                running.store.recent_blocks.push_back(executed);
                self.clients.observe_confirmed(index, &state, self.now);
                self.report_outcomes(index, state.block_id);
            }
            Commit::Finalized(block_id, _) => self.publish_finalized(index, block_id)?,
            Commit::ReadBarrier { request, is_ready: true } => self.answer_reads(index, request)?,
            Commit::ReadBarrier { request, is_ready: false } => {
                self.checkers.reads.record_failure(index, request)
            }
        }
        Ok(())
    }

    /// Answers the reads up to `request` from the published finalized state.
    pub(crate) fn answer_reads(&mut self, index: usize, request: u64) -> Result<(), Violation> {
        let height = self.get_running(index).store.finalized.height;
        if self.processes[index].is_honest {
            self.checkers.reads.check_ready(index, request, height, self.now)?;
        }
        Ok(())
    }

    fn publish_finalized(&mut self, index: usize, block_id: BlockId) -> Result<(), Violation> {
        let Process { disk, running: Some(running), .. } = &mut self.processes[index] else { return Ok(()) };
        let store = &mut running.store;
        let executed = store.recent_blocks.pop_front_if(|executed| executed.block.get_id() == block_id);
        let executed = executed.ok_or(Violation::CommitOrder { process: index, block_id })?;
        store.finalized = LedgerState::from_executed(&executed);
        store.headers.push_back(*executed.block.get_header());
        disk.index_finalized(block_id);
        if store.finalized.height.is_multiple_of(SNAPSHOT_INTERVAL_BLOCKS) {
            let first_stored_height =
                if self.scenario.prunes_history { store.finalized.height + 1 } else { 1 };
            disk.install_snapshot(store.capture_snapshot(&self.protocol), first_stored_height);
            let first_stored_height = disk.first_stored_height;
            running.queue.push_local(Event::Input(Input::StoredRangeChanged { first_stored_height }));
            self.check_derivation(index)?;
        }
        Ok(())
    }
}
