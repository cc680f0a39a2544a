//! The receipt messages, which share the Sync channel with state sync, and their verification.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_types::{Block, BlockId, BlockResult, ExecutedBlock, Hash, ReceiptList};

/// The first byte of a frame. State sync uses the versions below 128.
const VERSION: u8 = 129;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum ReceiptMessage {
    Request { height: u64, block_id: BlockId },
    Reply { result: BlockResult, receipts: Vec<u8> },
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

/// Returns `block` with a peer's receipts and an empty delta, if they hash to the confirmed `result_hash`.
pub(super) fn verify_receipts(
    block: Block,
    result_hash: Hash,
    result: BlockResult,
    receipts: Vec<u8>,
) -> Option<ExecutedBlock> {
    let receipts = ReceiptList::decode(receipts).ok()?;
    let is_valid = result.block_id == block.get_id()
        && result.compute_hash() == result_hash
        && receipts.len() == block.iter_entries().count() + 1
        && mesa_ledger::compute_receipts_hash(&receipts) == result.receipts_hash;
    is_valid.then(|| ExecutedBlock { block, result, receipts, delta: Default::default() })
}

#[cfg(test)]
mod tests {
    use mesa_types::Code;

    use super::*;
    use crate::test_blocks::{build_block, build_executed_block};

    fn build_result(block: &Block, codes: &[Code]) -> (BlockResult, Vec<u8>) {
        let executed = build_executed_block(block, codes);
        (executed.result, executed.receipts.as_bytes().to_vec())
    }

    #[test]
    fn only_the_confirmed_receipts_verify() {
        let block = build_block(4, 1);
        let (result, receipts) = build_result(&block, &[Code::InvalidSignature, Code::Applied]);
        let (forged_result, forged_receipts) = build_result(&block, &[Code::Applied, Code::Applied]);
        let confirmed_hash = result.compute_hash();
        let verify = |block: &Block, result, receipts: &[u8]| {
            verify_receipts(block.clone(), confirmed_hash, result, receipts.to_vec())
        };
        assert_eq!(verify(&block, result, &receipts).unwrap().receipts.as_bytes(), receipts);
        assert!(verify(&block, result, &forged_receipts).is_none());
        assert!(verify(&block, forged_result, &forged_receipts).is_none());
        assert!(verify(&block, result, &receipts[1..]).is_none());
        assert!(verify(&build_block(5, 1), result, &receipts).is_none());
    }

    #[test]
    fn messages_keep_their_encoding() {
        let request = ReceiptMessage::Request { height: 7, block_id: BlockId([1; 32]) };
        let result = BlockResult {
            parent_result_hash: Hash([2; 32]),
            block_id: BlockId([3; 32]),
            state_hash: Hash([4; 32]),
            receipts_hash: Hash([5; 32]),
        };
        let reply = ReceiptMessage::Reply { result, receipts: vec![6, 7] };
        let request_bytes = [&[129, 0, 7, 0, 0, 0, 0, 0, 0, 0][..], &[1; 32]].concat();
        let reply_bytes =
            [&[129, 1][..], &[2; 32], &[3; 32], &[4; 32], &[5; 32], &[2, 0, 0, 0, 6, 7]].concat();
        for (message, expected) in [(request, request_bytes), (reply, reply_bytes)] {
            assert_eq!(message.encode(), expected);
            assert_eq!(ReceiptMessage::decode(&expected), Some(message));
        }
    }
}
