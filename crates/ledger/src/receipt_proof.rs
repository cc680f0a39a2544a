//! Builds and verifies Merkle range proofs of receipts.

use mesa_types::merkle::DEPTH;
use mesa_types::{Hash, ReceiptList, ReceiptProof, ReceiptSubtree};

use crate::commitment::{compute_ancestors, hash_receipts, reduce_levels};

/// Computes the root of each [`ReceiptSubtree`] of `receipts`.
pub fn compute_subtree_roots(receipts: &ReceiptList) -> Vec<Hash> {
    compute_ancestors(hash_receipts(receipts, 0..receipts.len()), ReceiptSubtree::DEPTH)
}

/// Pairs the subtree `roots` of `receipts` with the receipts that `subtree_mask` selects.
pub fn select_subtrees(receipts: &ReceiptList, roots: &[Hash], subtree_mask: &[bool]) -> Vec<ReceiptSubtree> {
    let build_subtree = |(subtree_index, &root)| {
        let mut subtree = ReceiptSubtree { root, receipts: ReceiptList::default() };
        if subtree_mask.get(subtree_index) == Some(&true) {
            let indexes =
                (subtree_index * ReceiptSubtree::RECEIPT_COUNT..).take(ReceiptSubtree::RECEIPT_COUNT);
            indexes
                .map_while(|index| receipts.get(index))
                .for_each(|receipt| subtree.receipts.push_encoded(receipt));
        }
        subtree
    };
    roots.iter().enumerate().map(build_subtree).collect()
}

/// Returns the `result_hash` that commits to all of `proof`, or `None` if its parts do not match.
pub fn compute_proven_result_hash(proof: &ReceiptProof) -> Option<Hash> {
    let roots = proof.subtrees.iter().map(|subtree| subtree.root).collect();
    let is_consistent = reduce_levels(roots, DEPTH - ReceiptSubtree::DEPTH) == proof.result.receipts_hash
        && (proof.subtrees.iter()).all(|ReceiptSubtree { root, receipts }| {
            receipts.is_empty() || compute_subtree_roots(receipts) == [*root]
        });
    let result_hash = is_consistent.then(|| proof.result.compute_hash())?;
    proof.descendants.iter().try_fold(result_hash, |parent_result_hash, result| {
        (result.parent_result_hash == parent_result_hash).then(|| result.compute_hash())
    })
}
