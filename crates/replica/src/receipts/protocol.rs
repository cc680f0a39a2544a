//! The receipt messages, which share the Sync channel with state sync, and their verification.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_types::{BlockId, Hash, ReceiptProof};

/// The first byte of a frame. State sync uses the versions below 128.
const VERSION: u8 = 130;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ReceiptRequest {
    pub height: u64,
    /// The block that the confirmation names: the one at `height`, or a descendant.
    pub confirmed_id: BlockId,
    /// For each subtree, whether its receipts are requested.
    pub subtree_mask: Vec<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum ReceiptMessage {
    Request(ReceiptRequest),
    Reply(ReceiptProof),
}

/// Whether a frame of the Sync channel is a receipt message.
pub(crate) fn is_receipt_frame(frame: &[u8]) -> bool {
    frame.first() == Some(&VERSION)
}

impl ReceiptMessage {
    pub fn encode(&self) -> Bytes {
        borsh::to_vec(&(VERSION, self)).expect("writing to a Vec cannot fail").into()
    }

    pub fn decode(frame: &[u8]) -> Option<Self> {
        borsh::from_slice(frame.strip_prefix(&[VERSION])?).ok()
    }
}

/// Whether `proof` has the subtrees of `subtree_mask`, and hashes to the confirmed `result_hash`.
pub(super) fn verify_proof(proof: &ReceiptProof, subtree_mask: &[bool], result_hash: Hash) -> bool {
    let has_subtree =
        |index: usize| proof.subtrees.get(index).is_some_and(|subtree| !subtree.receipts.is_empty());
    subtree_mask.iter().enumerate().all(|(index, is_requested)| !is_requested || has_subtree(index))
        && mesa_ledger::compute_proven_result_hash(proof) == Some(result_hash)
}
