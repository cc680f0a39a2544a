//! Holds our recent results, and builds the proofs that peers request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mesa_types::{BlockId, ExecutedBlock, Hash, ReceiptProof, ValidatorId};
use rustc_hash::FxHashMap;

use super::protocol::ReceiptRequest;
use super::{BLOCK_WINDOW, ReceiptHost};

#[derive(Default)]
pub(super) struct ReceiptServer {
    /// Our results above the published confirmed block. Consensus and the commit queue bound their number.
    results: FxHashMap<BlockId, Arc<ExecutedBlock>>,
    /// The subtree roots of the highest blocks that were served, by height and id.
    subtree_roots: BTreeMap<(u64, BlockId), Vec<Hash>>,
    /// The highest heights that each peer has been served. No height is served twice, which bounds the cost.
    served_heights: FxHashMap<ValidatorId, BTreeSet<u64>>,
}

impl ReceiptServer {
    pub fn insert_result(&mut self, executed: Arc<ExecutedBlock>, host: &impl ReceiptHost) {
        let confirmed_height = host.get_confirmed_height();
        self.results.insert(executed.block.get_id(), executed);
        self.results.retain(|_, executed| executed.block.get_header().height > confirmed_height);
    }

    /// Whether our executors have run the confirmed block `block_id` at `height`.
    pub fn is_executed(&self, height: u64, block_id: BlockId, host: &impl ReceiptHost) -> bool {
        self.results.contains_key(&block_id) || height <= host.get_confirmed_height()
    }

    fn find_result(
        &self,
        height: u64,
        block_id: BlockId,
        host: &impl ReceiptHost,
    ) -> Option<Arc<ExecutedBlock>> {
        let executed = self.results.get(&block_id).cloned().or_else(|| host.get_recent_block(height))?;
        ((executed.block.get_header().height, executed.block.get_id()) == (height, block_id))
            .then_some(executed)
    }

    /// Returns `None` if a result is not in memory, or if `peer` may have been served that height.
    pub fn build_proof(
        &mut self,
        peer: ValidatorId,
        ReceiptRequest { height, confirmed_id, subtree_mask }: ReceiptRequest,
        host: &impl ReceiptHost,
    ) -> Option<ReceiptProof> {
        let mut executed = (height..height.saturating_add(BLOCK_WINDOW as u64))
            .find_map(|height| self.find_result(height, confirmed_id, host))?;
        let mut descendants = Vec::new();
        for parent_height in (height..executed.block.get_header().height).rev() {
            descendants.push(executed.result);
            executed = self.find_result(parent_height, executed.block.get_header().parent_id, host)?;
        }
        descendants.reverse();

        let served = self.served_heights.entry(peer).or_default();
        if !served.insert(height) || (served.len() > BLOCK_WINDOW && served.pop_first() == Some(height)) {
            return None;
        }
        let roots = (self.subtree_roots.entry((height, executed.block.get_id())))
            .or_insert_with(|| mesa_ledger::compute_subtree_roots(&executed.receipts));
        let subtrees = mesa_ledger::select_subtrees(&executed.receipts, roots, &subtree_mask);
        if self.subtree_roots.len() > BLOCK_WINDOW {
            self.subtree_roots.pop_first();
        }
        Some(ReceiptProof { result: executed.result, descendants, subtrees })
    }
}
