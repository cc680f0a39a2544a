//! Verifies a peer's blocks, receipts and results against a confirmation.

use std::ops::Range;

use anyhow::{Context, ensure};
use mesa_crypto::SetHistory;
use mesa_storage::{BlockSummary, StoredBlock};
use mesa_types::{Block, BlockResult, Confirmation, ReceiptList};

use crate::state_sync::protocol::BatchBlock;

/// Checks that `blocks` are a prefix of `heights` on the chain that `confirmation` confirms.
pub fn verify_batch(
    sets: &SetHistory,
    heights: &Range<u64>,
    mut blocks: Vec<BatchBlock>,
    results: &[BlockResult],
    confirmation: &Confirmation,
) -> anyhow::Result<Vec<StoredBlock>> {
    let receipt_bytes = Vec::from_iter(blocks.iter_mut().map(|block| std::mem::take(&mut block.receipts)));
    let blocks = verify_batch_without_receipts(sets, heights, blocks, results, confirmation)?;
    let add_receipts = |(stored, bytes): (StoredBlock, Vec<u8>)| {
        let receipts = ReceiptList::decode(bytes)?;
        ensure!(
            mesa_ledger::compute_receipts_hash(&receipts) == stored.result.receipts_hash,
            "the receipts at height {} are not the confirmed ones",
            stored.block.get_header().height
        );
        Ok(StoredBlock { receipts, ..stored })
    };
    blocks.into_iter().zip(receipt_bytes).map(add_receipts).collect()
}

/// Like [`verify_batch`], for a caller that computes the receipts. Those of the result are empty.
pub fn verify_batch_without_receipts(
    sets: &SetHistory,
    heights: &Range<u64>,
    blocks: Vec<BatchBlock>,
    results: &[BlockResult],
    confirmation: &Confirmation,
) -> anyhow::Result<Vec<StoredBlock>> {
    ensure!(
        (1..=heights.end - heights.start).contains(&(blocks.len() as u64)),
        "the batch for heights {heights:?} has {} blocks",
        blocks.len()
    );
    sets.verify_confirmation(confirmation)?;
    let (mut result_hash, confirmed_slot) = (confirmation.vote.result_hash, confirmation.vote.slot);
    let chain = blocks.iter().map(|block| &block.summary.result).chain(results.iter().skip(1));
    for result in chain.collect::<Vec<_>>().into_iter().rev() {
        ensure!(
            result.compute_hash() == result_hash,
            "the result of block {} is not confirmed",
            result.block_id
        );
        result_hash = result.parent_result_hash;
    }
    let verify_block = |(height, block): (u64, BatchBlock)| {
        let BatchBlock { summary: BlockSummary { header, result }, payload, confirmation, .. } = block;
        let block = Block::new(&sets.get_latest().get_chain_id(), header, payload.into())?;
        ensure!(
            (header.height, block.get_id()) == (height, result.block_id),
            "the block at height {height} is not the confirmed one"
        );
        // The vote's slot selects the set, so a retired one could otherwise confirm any later block.
        ensure!(
            header.slot <= confirmed_slot,
            "the block at height {height} has slot {}, expected at most its confirmation's {confirmed_slot}",
            header.slot
        );
        if let Some(confirmation) = &confirmation {
            ensure!(
                confirmation.vote.result_hash == result.compute_hash(),
                "the confirmation at height {height} names another result"
            );
            sets.verify_confirmation(confirmation).context("a block's own confirmation is invalid")?;
        }
        Ok(StoredBlock { block, result, receipts: ReceiptList::default(), confirmation })
    };
    heights.clone().zip(blocks).map(verify_block).collect()
}
