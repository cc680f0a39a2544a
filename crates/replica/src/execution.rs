//! Translates the guard's events into inputs of the core, and owns the results until they are confirmed.

use std::collections::BTreeMap;
use std::sync::Arc;

use mesa_consensus::Input;
use mesa_guard::{ConfirmedResult, GuardEvent};
use mesa_types::{Block, BlockId, ExecutedBlock, Hash, Slot, Vote};
use rustc_hash::FxHashMap;

/// Several times the core's backlog. Above a hole, the log is read without being executed.
const MAX_LOGGED_RESULTS: usize = 1_024;

/// The replica was about to publish what the guard or a quorum did not report. The validator must stop.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum ResultError {
    #[error("block {block_id} of slot {slot} is confirmed, but the guard reported no result for it")]
    Missing { slot: Slot, block_id: BlockId },
    #[error("slot {slot} has the local result_hash {actual}, expected the confirmed {expected}")]
    Mismatch { slot: Slot, expected: Hash, actual: Hash },
    #[error(
        "block {block_id} is about to be finalized, expected a confirmed block up to the signed root {root_id}"
    )]
    UnprovenFinality { block_id: BlockId, root_id: BlockId },
    #[error("finalized reads are about to be answered at height {actual}, expected at least {expected}")]
    StaleRead { expected: u64, actual: u64 },
}

#[derive(Default)]
pub(crate) struct ExecutionResults {
    /// The results above the confirmed block. Consensus bounds the number of such blocks.
    results: FxHashMap<BlockId, Arc<ExecutedBlock>>,
    /// The block whose veto the tie-break has not yet resolved.
    vetoed_block: Option<BlockId>,
    /// The logged results that have been read and not executed, by height.
    logged_results: BTreeMap<u64, ConfirmedResult>,
}

impl ExecutionResults {
    /// Records the `vote` of a [`crate::LogEntry::Confirmation`] at `height`.
    pub fn record_logged_result(&mut self, height: u64, vote: &Vote) {
        let Vote { block_id, result_hash, .. } = *vote;
        self.logged_results
            .insert(height, ConfirmedResult { block_id, height, result_hash, is_logged: true });
        if self.logged_results.len() > MAX_LOGGED_RESULTS {
            self.logged_results.pop_last();
        }
    }

    /// Returns the lowest logged result from the height of `block` on, and drops those below. The guard checks
    /// whether it belongs to `block` or a descendant.
    pub fn find_logged_result(&mut self, block: &Block) -> Option<ConfirmedResult> {
        self.logged_results = self.logged_results.split_off(&block.get_header().height);
        self.logged_results.values().next().copied()
    }

    pub fn translate_event(&mut self, event: GuardEvent) -> Option<Input> {
        match event {
            GuardEvent::Executed(executed) => {
                let (block_id, result_hash) = (executed.block.get_id(), executed.result.compute_hash());
                self.results.insert(block_id, executed);
                Some(match self.vetoed_block.take_if(|vetoed| *vetoed == block_id) {
                    Some(_) => Input::TieBreakResolved { block_id, result_hash },
                    None => Input::Executed { block_id, result_hash },
                })
            }
            GuardEvent::Veto { block_id, auditor_result_hash } => {
                tracing::error!(%block_id, %auditor_result_hash, "vetoed");
                self.vetoed_block = Some(block_id);
                Some(Input::Vetoed { block_id, auditor_result_hash })
            }
            // A vetoed block is settled by the `Executed` event that follows, which carries its receipts.
            GuardEvent::RerunAgreed { block_id, result_hash } => (self.vetoed_block != Some(block_id))
                .then_some(Input::TieBreakResolved { block_id, result_hash }),
            GuardEvent::Discarded { block_id } => {
                tracing::warn!(%block_id, "the guard discarded a block whose parent it does not hold");
                None
            }
            GuardEvent::Halted(description) => {
                tracing::error!(description, "the guard halted");
                Some(
                    self.vetoed_block
                        .map_or(Input::Halt { description }, |block_id| Input::TieBreakFailed { block_id }),
                )
            }
        }
    }

    /// Returns the result of `block`, and drops those of blocks that can no longer be confirmed.
    pub fn take_confirmed_result(
        &mut self,
        block: &Block,
        expected: Hash,
    ) -> Result<Arc<ExecutedBlock>, ResultError> {
        let (header, block_id) = (block.get_header(), block.get_id());
        let executed =
            self.results.remove(&block_id).ok_or(ResultError::Missing { slot: header.slot, block_id })?;
        self.results.retain(|_, other| other.block.get_header().height > header.height);
        let actual = executed.result.compute_hash();
        (actual == expected).then_some(executed).ok_or(ResultError::Mismatch {
            slot: header.slot,
            expected,
            actual,
        })
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::Code;

    use super::*;
    use crate::test_blocks::{build_block, build_executed_block};

    fn execute_block(results: &mut ExecutionResults, block: &Block) -> (Option<Input>, Hash) {
        let executed = build_executed_block(block, &[Code::Applied; 2]);
        let result_hash = executed.result.compute_hash();
        (results.translate_event(GuardEvent::Executed(executed.into())), result_hash)
    }

    #[test]
    fn tie_break_is_reported_once_and_only_with_its_result() {
        let (mut results, block) = (ExecutionResults::default(), build_block(4, 1));
        let block_id = block.get_id();
        let veto = results.translate_event(GuardEvent::Veto { block_id, auditor_result_hash: Hash::ZERO });
        assert!(matches!(veto, Some(Input::Vetoed { .. })));
        let agreed = GuardEvent::RerunAgreed { block_id, result_hash: Hash::ZERO };
        assert!(results.translate_event(agreed.clone()).is_none());
        assert!(matches!(execute_block(&mut results, &block).0, Some(Input::TieBreakResolved { .. })));
        assert!(matches!(execute_block(&mut results, &block).0, Some(Input::Executed { .. })));
        assert!(matches!(results.translate_event(agreed), Some(Input::TieBreakResolved { .. })));
    }

    #[test]
    fn a_block_gets_the_lowest_logged_result_from_its_height_on() {
        let mut results = ExecutionResults::default();
        for height in (3..=6 * MAX_LOGGED_RESULTS as u64).step_by(3) {
            let block_id = build_block(height, height).get_id();
            let (result_hash, root_result_hash) = (Hash(block_id.0), Hash::ZERO);
            let vote =
                Vote { slot: Slot(height), block_id, result_hash, root_id: block_id, root_result_hash };
            results.record_logged_result(height, &vote);
        }
        assert_eq!(results.logged_results.len(), MAX_LOGGED_RESULTS);
        for (block_height, height) in [(1, 3), (3, 3), (4, 6), (3, 6)] {
            let block_id = build_block(height, height).get_id();
            let expected =
                ConfirmedResult { block_id, height, result_hash: Hash(block_id.0), is_logged: true };
            assert_eq!(results.find_logged_result(&build_block(block_height, block_height)), Some(expected));
        }
    }

    #[test]
    fn halt_is_replayable_only_during_a_tie_break() {
        let (mut results, block_id) = (ExecutionResults::default(), BlockId([1; 32]));
        let halted = GuardEvent::Halted("reason".into());
        assert!(matches!(results.translate_event(halted.clone()), Some(Input::Halt { .. })));
        results.translate_event(GuardEvent::Veto { block_id, auditor_result_hash: Hash::ZERO });
        let input = results.translate_event(halted);
        assert!(matches!(input, Some(Input::TieBreakFailed { block_id: actual }) if actual == block_id));
    }

    #[test]
    fn confirmation_drops_forks_and_requires_the_local_result() {
        let mut results = ExecutionResults::default();
        let blocks = [build_block(4, 1), build_block(8, 1), build_block(5, 2)];
        let hashes = blocks.each_ref().map(|block| execute_block(&mut results, block).1);
        assert!(results.take_confirmed_result(&blocks[0], hashes[0]).is_ok());
        assert_eq!(
            results.take_confirmed_result(&blocks[1], hashes[1]).unwrap_err(),
            ResultError::Missing { slot: Slot(8), block_id: blocks[1].get_id() }
        );
        assert_eq!(
            results.take_confirmed_result(&blocks[2], Hash::ZERO).unwrap_err(),
            ResultError::Mismatch { slot: Slot(5), expected: Hash::ZERO, actual: hashes[2] }
        );
    }
}
