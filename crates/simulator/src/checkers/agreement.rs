//! All honest validators confirm and finalize one chain, with the results of executing it serially. The record
//! outlives crashes, so a confirmed block that a restart loses is a violation too.

use mesa_consensus::SettledBlock;
use mesa_types::BlockHeader;

use super::Violation;
use crate::guard::LedgerState;

pub(crate) struct Agreement {
    /// Indexed by height.
    states: Vec<LedgerState>,
    headers: Vec<BlockHeader>,
    pub finalized_height: u64,
}

impl Agreement {
    pub fn new(genesis_state: LedgerState) -> Self {
        Self { states: vec![genesis_state], headers: Vec::new(), finalized_height: 0 }
    }

    pub fn list_headers(&self) -> &[BlockHeader] {
        &self.headers
    }

    pub fn check_confirmed(&mut self, process: usize, settled: &SettledBlock) -> Result<(), Violation> {
        let header = settled.block.get_header();
        let parent = self.states[header.height as usize - 1];
        if header.parent_id != parent.block_id {
            return Err(Violation::Agreement {
                process,
                height: parent.height,
                expected: parent.block_id,
                actual: header.parent_id,
            });
        }
        if header.height == self.states.len() as u64 {
            self.states.push(parent.apply_block(&settled.block));
            self.headers.push(*header);
        }
        let LedgerState { block_id: expected, height, result_hash, .. } = self.states[header.height as usize];
        if settled.block.get_id() != expected {
            return Err(Violation::Agreement { process, height, expected, actual: settled.block.get_id() });
        }
        (settled.result_hash == result_hash).then_some(()).ok_or(Violation::WrongResult { process, height })
    }

    pub fn check_finalized(&mut self, process: usize, settled: &SettledBlock) -> Result<(), Violation> {
        let (height, vote) = (settled.block.get_header().height, settled.confirmation.vote);
        self.finalized_height = self.finalized_height.max(height);
        self.check_confirmed(process, settled)?;
        // Fresh reads rely on a quorum having voted for a root at or above every finalized block.
        let is_root = |state: &LedgerState| {
            (state.block_id, state.result_hash) == (vote.root_id, vote.root_result_hash)
        };
        let is_covered = self.states[height as usize..].iter().any(is_root);
        is_covered.then_some(()).ok_or(Violation::UncoveredFinality { process, height })
    }
}
