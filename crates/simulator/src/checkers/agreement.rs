//! All honest validators confirm and finalize one chain, with the results of executing it serially. The record
//! outlives crashes, so a confirmed block that a restart loses is a violation too.

use std::collections::BTreeMap;

use mesa_types::{Block, BlockHeader, BlockId, Hash, ReceiptList, ReceiptProof, Vote};

use super::Violation;
use crate::ledger::LedgerState;
use crate::validator_sets::SetPlan;

pub(crate) struct Agreement {
    plan: SetPlan,
    /// Indexed by height.
    states: Vec<LedgerState>,
    headers: Vec<BlockHeader>,
    /// By height, the reports of blocks that were confirmed ahead, and that no honest validator has confirmed yet.
    early_reports: BTreeMap<u64, Vec<(usize, BlockId, Option<Hash>)>>,
    pub early_report_count: u64,
    pub finalized_height: u64,
}

impl Agreement {
    pub fn new(genesis_state: LedgerState, plan: SetPlan) -> Self {
        Self {
            plan,
            states: vec![genesis_state],
            headers: Vec::new(),
            early_reports: BTreeMap::new(),
            early_report_count: 0,
            finalized_height: 0,
        }
    }

    pub fn list_headers(&self) -> &[BlockHeader] {
        &self.headers
    }

    pub fn check_confirmed(
        &mut self,
        process: usize,
        block: &Block,
        result_hash: Hash,
    ) -> Result<(), Violation> {
        let header = block.get_header();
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
            self.states.push(LedgerState::from_executed(&parent.execute_block(block, &self.plan)));
            self.headers.push(*header);
        }
        let reports = self.early_reports.remove(&header.height).unwrap_or_default();
        for (process, block_id, result_hash) in
            reports.into_iter().chain([(process, block.get_id(), Some(result_hash))])
        {
            self.check_result(process, header.height, block_id, result_hash)?;
        }
        Ok(())
    }

    /// Checks a block that `process` has not executed, from which it may report early outcomes. It has no
    /// `result_hash` if only a descendant's confirmation is known.
    pub fn check_confirmed_ahead(
        &mut self,
        process: usize,
        block: &Block,
        result_hash: Option<Hash>,
    ) -> Result<(), Violation> {
        let height = block.get_header().height;
        if height < self.states.len() as u64 {
            return self.check_result(process, height, block.get_id(), result_hash);
        }
        self.early_reports.entry(height).or_default().push((process, block.get_id(), result_hash));
        Ok(())
    }

    /// Checks the receipts of a peer that `process` gives to its clients.
    pub fn check_early_receipts(
        &mut self,
        process: usize,
        block: &Block,
        proof: &ReceiptProof,
    ) -> Result<(), Violation> {
        let mut receipts = ReceiptList::default();
        (0..).map_while(|index| proof.get_receipt(index)).for_each(|receipt| receipts.push_encoded(receipt));
        let receipts_hash = mesa_ledger::compute_receipts_hash(&receipts);
        let result = mesa_types::BlockResult { receipts_hash, ..proof.result };
        self.check_confirmed_ahead(process, block, Some(result.compute_hash()))
    }

    fn check_result(
        &self,
        process: usize,
        height: u64,
        block_id: BlockId,
        result_hash: Option<Hash>,
    ) -> Result<(), Violation> {
        let state = &self.states[height as usize];
        if block_id != state.block_id {
            return Err(Violation::Agreement { process, height, expected: state.block_id, actual: block_id });
        }
        result_hash
            .is_none_or(|hash| hash == state.result_hash)
            .then_some(())
            .ok_or(Violation::WrongResult { process, height })
    }

    /// Checks the finalization of `block_id`, after which the executors of `process` hold `state`.
    pub fn check_finalized(
        &mut self,
        process: usize,
        block_id: BlockId,
        state: &LedgerState,
        vote: &Vote,
    ) -> Result<(), Violation> {
        let height = state.height;
        self.finalized_height = self.finalized_height.max(height);
        self.check_result(process, height, block_id, Some(state.result_hash))?;
        // Fresh reads rely on a quorum having voted for a root at or above every finalized block.
        let is_root = |state: &LedgerState| {
            (state.block_id, state.result_hash) == (vote.root_id, vote.root_result_hash)
        };
        let is_covered = self.states[height as usize..].iter().any(is_root);
        is_covered.then_some(()).ok_or(Violation::UncoveredFinality { process, height })
    }
}
