//! Stands in for the guard. It checks the replica's commands, and answers with the real guard's events.

use std::collections::VecDeque;
use std::time::Duration;

use mesa_guard::GuardEvent;
use mesa_types::{Block, BlockId, Hash};

use crate::checkers::Violation;
use crate::ledger::LedgerState;

/// A result for the model checker, which has no state.
pub(crate) fn compute_result_hash(parent_result_hash: Hash, block_id: BlockId) -> Hash {
    Hash::digest(&[&parent_result_hash.0, &block_id.0])
}

/// Faults that are armed for coming executions.
#[derive(Clone, Copy, Default)]
pub(crate) struct GuardFaults {
    pub has_scheduler_race: bool,
    pub corrupts_result: bool,
    pub is_auditor_refusing: bool,
    /// Blocks from this height fail the tie-break. It survives a restart.
    pub bug_height: Option<u64>,
}

/// Work on the guard's thread, and the events at its end.
pub(crate) struct GuardStep {
    pub duration: Duration,
    pub events: Vec<GuardEvent>,
}

struct ChainEntry {
    state: LedgerState,
    is_rerun: bool,
}

/// Executes at once, and returns the steps that the real guard would take.
pub(crate) struct Guard {
    /// The finalized state, then the state after each later block.
    chain: VecDeque<ChainEntry>,
    confirmed_height: u64,
    rerun_duration: Duration,
    has_failed: bool,
}

fn report_misuse(description: String) -> Violation {
    Violation::ExecutorContract { description }
}

impl Guard {
    pub fn new(base: LedgerState, rerun_duration: Duration) -> Self {
        Self {
            chain: VecDeque::from([ChainEntry { state: base, is_rerun: false }]),
            confirmed_height: base.height,
            rerun_duration,
            has_failed: false,
        }
    }

    pub fn get_finalized(&self) -> &LedgerState {
        &self.chain[0].state
    }

    pub fn get_tip_height(&self) -> u64 {
        self.chain[self.chain.len() - 1].state.height
    }

    fn find_index(&self, block_id: BlockId) -> Result<usize, Violation> {
        let index = self.chain.iter().rposition(|entry| entry.state.block_id == block_id);
        index.ok_or_else(|| report_misuse(format!("block {block_id} is not on the executors' chain")))
    }

    pub fn execute_block(
        &mut self,
        block: &Block,
        faults: &mut GuardFaults,
        duration: Duration,
    ) -> Result<Vec<GuardStep>, Violation> {
        let parent_index = self.find_index(block.get_header().parent_id)?;
        let parent = self.chain[parent_index].state;
        if parent.height < self.confirmed_height {
            return Err(report_misuse(format!("block {} rolls back a confirmed block", block.get_id())));
        }
        self.chain.truncate(parent_index + 1);
        let mut executed = parent.execute_block(block);
        executed.result.state_hash.0[0] ^= u8::from(std::mem::take(&mut faults.corrupts_result));
        let state = LedgerState::from_executed(&executed);
        self.chain.push_back(ChainEntry { state, is_rerun: faults.has_scheduler_race });
        let (block_id, result_hash) = (state.block_id, state.result_hash);
        let executed = GuardEvent::Executed(executed.into());
        let tie_break_events = if self.has_failed {
            return Ok(Vec::new());
        } else if faults.is_auditor_refusing || faults.bug_height.is_some_and(|height| state.height >= height)
        {
            self.has_failed = true;
            vec![GuardEvent::Halted(format!("the injected bug affects height {}", state.height))]
        } else if std::mem::take(&mut faults.has_scheduler_race) {
            vec![GuardEvent::Settled { block_id, result_hash }, executed]
        } else {
            return Ok(vec![GuardStep { duration, events: vec![executed] }]);
        };
        let auditor_result_hash = if faults.is_auditor_refusing { Hash::ZERO } else { result_hash };
        Ok(vec![
            GuardStep { duration, events: vec![GuardEvent::Veto { block_id, auditor_result_hash }] },
            GuardStep { duration: self.rerun_duration, events: tie_break_events },
        ])
    }

    /// Unless the block was re-run before, re-runs every unfinalized block that was not, oldest first.
    pub fn recheck_block(&mut self, block_id: BlockId) -> Result<Vec<GuardStep>, Violation> {
        let index = self.find_index(block_id)?;
        if index == 0 {
            return Err(report_misuse(format!("block {block_id} is finalized, so it cannot be re-run")));
        }
        if self.has_failed {
            return Ok(Vec::new());
        }
        let settled = GuardEvent::Settled { block_id, result_hash: self.chain[index].state.result_hash };
        let end = if self.chain[index].is_rerun { 1 } else { self.chain.len() };
        let rerun_count: u32 = self
            .chain
            .range_mut(1..end)
            .map(|entry| u32::from(!std::mem::replace(&mut entry.is_rerun, true)))
            .sum();
        Ok(vec![GuardStep { duration: self.rerun_duration * rerun_count, events: vec![settled] }])
    }

    pub fn confirm_block(&mut self, block_id: BlockId) -> Result<(), Violation> {
        self.confirmed_height += 1;
        let (expected, actual) = (self.confirmed_height, self.chain[self.find_index(block_id)?].state.height);
        (expected == actual)
            .then_some(())
            .ok_or_else(|| report_misuse(format!("height {actual} is confirmed, expected {expected}")))
    }

    pub fn finalize_block(&mut self, block_id: BlockId) -> Result<(), Violation> {
        if self.find_index(block_id)? != 1 || self.chain[1].state.height > self.confirmed_height {
            return Err(report_misuse(format!("block {block_id} is finalized out of order")));
        }
        self.chain.pop_front();
        Ok(())
    }
}
