//! Some receipts of a block, with the hashes that link them to a confirmed result.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::ARITY;
use crate::{BlockResult, Hash, ReceiptList, ReceiptView};

/// An aligned subtree of a block's receipt tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptSubtree {
    /// The node [`Self::DEPTH`] levels above the leaves.
    pub root: Hash,
    /// All receipts below `root`, or none if they are omitted.
    pub receipts: ReceiptList,
}

impl ReceiptSubtree {
    /// The number of levels between a leaf and the subtree's root.
    pub const DEPTH: usize = 3;
    /// The number of receipts in each subtree but a block's last.
    pub const RECEIPT_COUNT: usize = ARITY.pow(Self::DEPTH as u32);
}

/// A Merkle range proof of receipts. It is unverified input from a peer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptProof {
    /// The result of the block that has the receipts.
    pub result: BlockResult,
    /// The results from that block's child up to the block that the confirmation names.
    pub descendants: Vec<BlockResult>,
    /// Every subtree of the block, in order.
    pub subtrees: Vec<ReceiptSubtree>,
}

impl ReceiptProof {
    /// Returns the receipt at `index` in the block, unless it is omitted.
    pub fn get_receipt(&self, index: usize) -> Option<ReceiptView<'_>> {
        let subtree = self.subtrees.get(index / ReceiptSubtree::RECEIPT_COUNT)?;
        subtree.receipts.get(index % ReceiptSubtree::RECEIPT_COUNT)
    }
}
