//! The metadata that accompanies a snapshot.

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::{BlockHeader, BlockResult, Confirmation};

use crate::SnapshotHeader;
use crate::files::Metadata;

/// A block's header and result. `result.block_id` is its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockSummary {
    /// The header.
    pub header: BlockHeader,
    /// The result.
    pub result: BlockResult,
}

/// What consensus needs, besides the state, to resume from a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotSidecar {
    /// A confirmation whose root is the snapshot's block.
    pub finality: Confirmation,
    /// Consecutive blocks in ascending order. The last is the snapshot's block; genesis is never listed.
    pub ancestors: Vec<BlockSummary>,
}

impl Metadata for SnapshotSidecar {
    const MAGIC: &'static [u8; 8] = b"MESASIDE";
}

impl SnapshotSidecar {
    /// Checks that `ancestors` is a hash chain that ends at `header` and that `finality` names its last block.
    /// The caller verifies the signatures of `finality`.
    pub fn check_ancestors(&self, header: &SnapshotHeader) -> Result<(), String> {
        let vote = &self.finality.vote;
        let (mut block_id, mut result_hash) = (vote.root_id, vote.root_result_hash);
        for BlockSummary { header: ancestor, result } in self.ancestors.iter().rev() {
            if ancestor.compute_id(&header.chain_id) != block_id || result.block_id != block_id {
                return Err(format!("the ancestor at height {} is not block {block_id}", ancestor.height));
            }
            if result.compute_hash() != result_hash {
                return Err(format!("the result at height {} is not {result_hash}", ancestor.height));
            }
            (block_id, result_hash) = (ancestor.parent_id, result.parent_result_hash);
        }
        let last = self.ancestors.last().ok_or("the list of ancestors is empty")?;
        if SnapshotHeader::new(header.chain_id, last.header.slot, last.header.height, &last.result) != *header
        {
            return Err(format!(
                "the snapshot header does not describe the finalized block {}",
                vote.root_id
            ));
        }
        Ok(())
    }
}
