//! Blocks and results for unit tests.

use mesa_types::block::FIRST_RULES_VERSION;
use mesa_types::{
    Block, BlockHeader, BlockId, BlockResult, ChainId, Code, ExecutedBlock, Hash, PayloadBuilder,
    ReceiptList, Slot, TransactionId,
};

/// Builds a block with one entry.
pub fn build_block(slot: u64, height: u64) -> Block {
    let mut payload = PayloadBuilder::default();
    payload.push(b"entry");
    build_block_with_payload(slot, height, payload.finish())
}

/// Builds a block with the framed entries of `payload`.
pub fn build_block_with_payload(slot: u64, height: u64, payload: bytes::Bytes) -> Block {
    let header = BlockHeader {
        rules_version: FIRST_RULES_VERSION,
        slot: Slot(slot),
        height,
        parent_id: BlockId([1; 32]),
        confirmed_id: BlockId([1; 32]),
        timestamp_ms: 0,
        payload_hash: Hash::digest(&[&payload]),
    };
    Block::new(&ChainId([2; 32]), header, payload).unwrap()
}

/// Gives `block` one receipt for each of `codes`.
pub fn build_executed_block(block: &Block, codes: &[Code]) -> ExecutedBlock {
    let mut receipts = ReceiptList::default();
    codes.iter().for_each(|code| receipts.push(TransactionId([3; 32]), *code, 0, &[]));
    let result = BlockResult {
        parent_result_hash: Hash([4; 32]),
        block_id: block.get_id(),
        state_hash: Hash([5; 32]),
        receipts_hash: mesa_ledger::compute_receipts_hash(&receipts),
    };
    ExecutedBlock { block: block.clone(), result, receipts, delta: Default::default() }
}
