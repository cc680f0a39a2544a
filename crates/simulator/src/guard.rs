//! Stands in for both executors. The state is one nonce per wallet.

use std::collections::VecDeque;
use std::time::Duration;

use mesa_consensus::Input;
use mesa_types::{Block, BlockId, Envelope, Hash};

use crate::checkers::Violation;
use crate::from_millis;

pub(crate) const WALLET_COUNT: usize = 8;
const TIE_BREAK_DURATION: Duration = from_millis(5);

/// The state after one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LedgerState {
    pub block_id: BlockId,
    pub height: u64,
    pub result_hash: Hash,
    pub nonces: [u64; WALLET_COUNT],
}

impl LedgerState {
    pub fn apply_block(&self, block: &Block) -> Self {
        let mut nonces = self.nonces;
        for envelope in block.iter_entries().filter_map(Envelope::peek) {
            if let Some(nonce) =
                nonces.get_mut(envelope.wallet.to_index()).filter(|nonce| **nonce == envelope.nonce)
            {
                *nonce += 1;
            }
        }
        let result_hash = compute_result_hash(self.result_hash, block.get_id());
        Self { block_id: block.get_id(), height: self.height + 1, result_hash, nonces }
    }
}

pub(crate) fn compute_result_hash(parent_result_hash: Hash, block_id: BlockId) -> Hash {
    Hash::digest(&[&parent_result_hash.0, &block_id.0])
}

/// Faults that are armed for coming executions.
#[derive(Clone, Copy, Default)]
pub(crate) struct GuardFaults {
    pub has_scheduler_race: bool,
    pub corrupts_result: bool,
    /// Blocks from this height fail the tie-break. It survives a restart.
    pub bug_height: Option<u64>,
}

/// Executes at once, and says when each answer is due.
pub(crate) struct Guard {
    /// The finalized state, then the state after each later block.
    chain: VecDeque<LedgerState>,
    confirmed_height: u64,
    pub busy_until: Duration,
    has_failed: bool,
}

fn report_misuse(description: String) -> Violation {
    Violation::ExecutorContract { description }
}

impl Guard {
    pub fn new(base: LedgerState) -> Self {
        Self {
            chain: VecDeque::from([base]),
            confirmed_height: base.height,
            busy_until: Duration::ZERO,
            has_failed: false,
        }
    }

    pub fn get_finalized(&self) -> &LedgerState {
        &self.chain[0]
    }

    pub fn get_confirmed(&self) -> &LedgerState {
        &self.chain[(self.confirmed_height - self.chain[0].height) as usize]
    }

    pub fn get_tip_height(&self) -> u64 {
        self.chain[self.chain.len() - 1].height
    }

    fn find_index(&self, block_id: BlockId) -> Result<usize, Violation> {
        let index = self.chain.iter().rposition(|state| state.block_id == block_id);
        index.ok_or_else(|| report_misuse(format!("block {block_id} is not on the executors' chain")))
    }

    fn occupy_executor(&mut self, now: Duration, duration: Duration) -> Duration {
        self.busy_until = self.busy_until.max(now) + duration;
        self.busy_until
    }

    pub fn execute_block(
        &mut self,
        block: &Block,
        faults: &mut GuardFaults,
        now: Duration,
        duration: Duration,
    ) -> Result<Vec<(Duration, Input)>, Violation> {
        let parent_index = self.find_index(block.get_header().parent_id)?;
        if self.chain[parent_index].height < self.confirmed_height {
            return Err(report_misuse(format!("block {} rolls back a confirmed block", block.get_id())));
        }
        self.chain.truncate(parent_index + 1);
        let mut state = self.chain[parent_index].apply_block(block);
        if std::mem::take(&mut faults.corrupts_result) {
            state.result_hash.0[0] ^= 1;
        }
        self.chain.push_back(state);
        let (block_id, result_hash) = (state.block_id, state.result_hash);
        let veto = Input::Vetoed { block_id, auditor_result_hash: result_hash };
        let finished_at = self.occupy_executor(now, duration);
        Ok(if self.has_failed {
            Vec::new()
        } else if faults.bug_height.is_some_and(|height| state.height >= height) {
            self.has_failed = true;
            vec![
                (finished_at, veto),
                (self.occupy_executor(now, TIE_BREAK_DURATION), Input::TieBreakFailed { block_id }),
            ]
        } else if std::mem::take(&mut faults.has_scheduler_race) {
            let settled_at = self.occupy_executor(now, TIE_BREAK_DURATION);
            vec![(finished_at, veto), (settled_at, Input::TieBreakSettled { block_id, result_hash })]
        } else {
            vec![(finished_at, Input::Executed { block_id, result_hash })]
        })
    }

    pub fn recheck_block(
        &mut self,
        block_id: BlockId,
        now: Duration,
    ) -> Result<Option<(Duration, Input)>, Violation> {
        let index = self.find_index(block_id)?;
        if index == 0 {
            return Err(report_misuse(format!("block {block_id} is finalized, so it cannot be re-run")));
        }
        let answer = Input::TieBreakSettled { block_id, result_hash: self.chain[index].result_hash };
        Ok((!self.has_failed).then(|| (self.occupy_executor(now, TIE_BREAK_DURATION), answer)))
    }

    pub fn confirm_block(&mut self, block_id: BlockId) -> Result<LedgerState, Violation> {
        let state = self.chain[self.find_index(block_id)?];
        self.confirmed_height += 1;
        let (expected, actual) = (self.confirmed_height, state.height);
        (expected == actual)
            .then_some(state)
            .ok_or_else(|| report_misuse(format!("height {actual} is confirmed, expected {expected}")))
    }

    pub fn finalize_block(&mut self, block_id: BlockId) -> Result<(), Violation> {
        if self.find_index(block_id)? != 1 || self.chain[1].height > self.confirmed_height {
            return Err(report_misuse(format!("block {block_id} is finalized out of order")));
        }
        self.chain.pop_front();
        Ok(())
    }
}
