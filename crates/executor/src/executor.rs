//! Executes prepared blocks on a chain of results that can be rolled back.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mesa_ledger::{
    ExecutionOutput, State, compute_receipts_hash, compute_receipts_hash_on_pool, prefetch_following_bytes,
};
use mesa_types::{BlockId, BlockResult, ExecutedBlock, Hash, ReceiptList, RuleSet};

use crate::masked_states::MaskedStates;
use crate::prepare::PreparedBlock;
use crate::schedule::Schedule;
use crate::tasks::{CostLimitReached, UnmergedReceipts, run_phases};

/// Prefetches that are issued together overlap their page table walks.
pub(crate) const PREFETCH_GROUP_LENGTH: usize = 16;
/// A smaller block is hashed on one thread, which still finishes before the auditor does.
const PARALLEL_HASH_RECEIPT_COUNT: usize = 2048;
/// The same in a replay, whose rate this thread limits.
const PARALLEL_REPLAY_RECEIPT_COUNT: usize = 128;

/// How one block was executed.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExecutionReport {
    /// Whether the result came from the scheduler.
    pub is_parallel: bool,
    /// Saving prior values and running the transactions.
    pub run_duration: Duration,
    /// Collecting the delta and hashing the state and the receipts.
    pub hash_duration: Duration,
}

/// The primary copy of the state.
pub struct Executor {
    state: State,
    /// The finalized block's result, then one per block that can be rolled back.
    results: VecDeque<BlockResult>,
    masked_states: Arc<MaskedStates>,
}

impl Executor {
    /// Starts from `state`, which is the finalized state that `result` commits to.
    pub fn new(state: State, result: BlockResult) -> Self {
        let masked_states = Arc::<MaskedStates>::default();
        masked_states.record_state(result.state_hash, state.get_masked_state());
        Self { state, results: VecDeque::from([result]), masked_states }
    }

    /// Returns the masked commitments, which other threads may read while a block executes.
    pub fn get_masked_states(&self) -> Arc<MaskedStates> {
        self.masked_states.clone()
    }

    /// Returns the state after the tip.
    pub fn as_state(&self) -> &State {
        &self.state
    }

    /// Arms `fault` for the next block, or disarms with `None`.
    #[cfg(feature = "fault-injection")]
    pub fn set_fault(&mut self, fault: Option<mesa_ledger::LedgerFault>) {
        self.state.set_fault(fault);
    }

    /// Returns the result of the latest block.
    pub fn get_tip(&self) -> &BlockResult {
        self.results.back().expect("the finalized result is never removed")
    }

    /// Whether `block_id` is the finalized block or one executed after it.
    pub fn contains_block(&self, block_id: BlockId) -> bool {
        self.results.iter().rev().any(|result| result.block_id == block_id)
    }

    /// Executes a child of the tip. If `is_serial`, the block's schedule is ignored.
    ///
    /// # Panics
    /// If the block's rules version is above [`RuleSet::MAX_VERSION`].
    pub fn execute_block(
        &mut self,
        prepared: &PreparedBlock,
        is_serial: bool,
    ) -> (ExecutedBlock, ExecutionReport) {
        let (block, parent) = (&prepared.block, *self.get_tip());
        assert_eq!(block.get_header().parent_id, parent.block_id, "the block's parent must be the tip");
        let rules_version = block.get_header().rules_version;
        assert!(
            rules_version <= RuleSet::MAX_VERSION,
            "rules_version is {rules_version}, expected at most {}",
            RuleSet::MAX_VERSION
        );
        let start_time = Instant::now();
        let schedule = prepared.schedule.as_ref().filter(|_| !is_serial);
        let (mut output, unmerged) = match schedule.and_then(|schedule| self.run_schedule(prepared, schedule))
        {
            Some((output, unmerged)) => (output, Some(unmerged)),
            None => (self.run_serially(prepared), None),
        };
        // Preparation dropped the entries after the first invalid signature.
        let prepared_count = prepared.batches.iter().map(Vec::len).sum();
        (prepared_count..block.get_entry_count()).for_each(|_| output.push_cost_exceeded());
        self.state.finish_block(block.get_header(), block.get_id(), &mut output);
        let (is_parallel, run_duration) = (unmerged.is_some(), start_time.elapsed());

        let commit_receipts = |compute_hash: fn(&ReceiptList) -> Hash| {
            let receipts = match unmerged {
                Some(unmerged) => unmerged.merge_receipts(&output.receipts),
                None => output.receipts,
            };
            (compute_hash(&receipts), receipts)
        };
        let min_entry_count =
            if prepared.is_replayed { PARALLEL_REPLAY_RECEIPT_COUNT } else { PARALLEL_HASH_RECEIPT_COUNT };
        let (delta, (receipts_hash, receipts)) = if is_parallel || block.get_entry_count() >= min_entry_count
        {
            rayon::join(
                || self.state.commit_block_with_threshold(0),
                || commit_receipts(compute_receipts_hash_on_pool),
            )
        } else {
            let committed_receipts = commit_receipts(compute_receipts_hash);
            (self.state.commit_block(), committed_receipts)
        };
        let result = BlockResult {
            parent_result_hash: parent.compute_hash(),
            block_id: block.get_id(),
            state_hash: self.state.compute_hash(),
            receipts_hash,
        };
        self.masked_states.record_state(result.state_hash, self.state.get_masked_state());
        self.results.push_back(result);
        let hash_duration = start_time.elapsed() - run_duration;
        let report = ExecutionReport { is_parallel, run_duration, hash_duration };
        (ExecutedBlock { block: block.clone(), result, receipts, delta: Arc::new(delta) }, report)
    }

    /// Begins the block and runs its tasks. If that reaches the cost limit, it is undone and the result is `None`.
    fn run_schedule(
        &mut self,
        prepared: &PreparedBlock,
        schedule: &Schedule,
    ) -> Option<(ExecutionOutput, UnmergedReceipts)> {
        let replacement = schedule.find_replacement(&self.state, &prepared.batches);
        let phases = replacement.as_ref().unwrap_or(schedule).split_phases(&self.state);
        let entries = Vec::from_iter(prepared.iter_entries());
        self.state.begin_block(&prepared.write_set, true);
        let mut output = ExecutionOutput::default();
        match run_phases(&mut self.state, prepared.block.get_header(), &entries, &phases, &mut output) {
            Ok(unmerged) => Some((output, unmerged)),
            Err(CostLimitReached) => {
                self.state.commit_block();
                self.state.roll_back_block();
                None
            }
        }
    }

    /// Begins the block and runs its entries in order.
    fn run_serially(&mut self, prepared: &PreparedBlock) -> ExecutionOutput {
        self.state.begin_block(&prepared.write_set, false);
        let (header, cost_limit) = (prepared.block.get_header(), self.state.get_global().block_cost_limit);
        let mut output = ExecutionOutput::with_capacity(prepared.block.get_entry_count());
        for group in prepared.batches.iter().flat_map(|entries| entries.chunks(PREFETCH_GROUP_LENGTH)) {
            group.iter().for_each(|entry| self.state.prefetch_entry(entry));
            self.state.prefetch_books(group.iter());
            for entry in group {
                prefetch_following_bytes(entry);
                if output.cost < cost_limit {
                    self.state.execute_exclusive(header, entry, &mut output);
                } else {
                    output.push_cost_exceeded();
                }
            }
        }
        output
    }

    /// Undoes every block after `block_id`.
    ///
    /// # Panics
    /// Unless [`Self::contains_block`] is true.
    pub fn roll_back_to(&mut self, block_id: BlockId) {
        assert!(self.contains_block(block_id), "block {block_id} is not on the executed chain");
        while self.results.pop_back_if(|result| result.block_id != block_id).is_some() {
            self.state.roll_back_block();
        }
    }

    /// Discards the undo of `block_id` and its ancestors.
    ///
    /// # Panics
    /// Unless [`Self::contains_block`] is true.
    pub fn finalize_block(&mut self, block_id: BlockId) {
        assert!(self.contains_block(block_id), "block {block_id} is not on the executed chain");
        while self.results.pop_front_if(|result| result.block_id != block_id).is_some() {
            self.state.discard_oldest_undo();
        }
    }
}
