//! Builds the proof of a validator set from the results of the block that schedules it and of its descendants.

use std::sync::Arc;

use mesa_types::{BlockId, BlockResult, Confirmation, ExecutedBlock, ScheduledSet, SetProof};

/// A chain has at most one scheduled set that is not finalized, because the next change must wait for its start.
#[derive(Default)]
pub(crate) struct SetProofBuilder {
    /// The set, and the results of the confirmed blocks from the one that schedules it.
    pending: Option<(Arc<ScheduledSet>, Vec<BlockResult>)>,
}

impl SetProofBuilder {
    pub fn record_confirmed(&mut self, executed: &ExecutedBlock) {
        if let Some(scheduled) = &executed.delta.scheduled_set {
            self.pending = Some((scheduled.clone(), Vec::new()));
        }
        if let Some((_, results)) = &mut self.pending {
            results.push(executed.result);
        }
    }

    /// Returns the proof if `block_id`, which `confirmation` finalizes, schedules a set.
    pub fn build_proof(&mut self, block_id: BlockId, confirmation: &Confirmation) -> Option<SetProof> {
        let (scheduled, mut results) =
            self.pending.take_if(|(_, results)| results[0].block_id == block_id)?;
        let root_index = results.iter().position(|result| result.block_id == confirmation.vote.root_id)?;
        results.truncate(root_index + 1);
        let ScheduledSet { set, opening } = Arc::unwrap_or_clone(scheduled);
        Some(SetProof { set, opening, results, confirmation: confirmation.clone() })
    }
}
