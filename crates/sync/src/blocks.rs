//! Verifies a peer's blocks, receipts and confirmations against a result hash.

use std::ops::Range;

use anyhow::{Context, ensure};
use mesa_crypto::SetHistory;
use mesa_storage::{BlockSummary, StoredBlock};
use mesa_types::{Block, BlockResult, Confirmation, Hash, ReceiptList};

use crate::BatchBlock;

/// What a verification does with the receipts of its blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReceiptCheck {
    /// They must have their result's `receipts_hash`.
    Verify,
    /// They are dropped, because the caller computes its own.
    Omit,
}

/// Checks that `blocks` are a prefix of `heights` on the chain that `confirmation` confirms. `results` are empty, or
/// lead from the last block to the confirmed one.
///
/// That suffices only for new blocks of the current validator set. Older ones need [`verify_linked_blocks`].
pub fn verify_batch(
    sets: &SetHistory,
    heights: &Range<u64>,
    mut blocks: Vec<BatchBlock>,
    (results, confirmation): (&[BlockResult], &Confirmation),
    receipt_check: ReceiptCheck,
) -> anyhow::Result<Vec<StoredBlock>> {
    let last = blocks.last_mut().context("the batch has no block")?;
    // The vote's slot selects the set, so a retired one could otherwise confirm any later block.
    let (slot, confirmed_slot) = (last.summary.header.slot, confirmation.vote.slot);
    ensure!(
        slot <= confirmed_slot,
        "the last block has slot {slot}, expected at most its confirmation's {confirmed_slot}"
    );
    if slot == confirmed_slot {
        last.confirmation.get_or_insert_with(|| confirmation.clone());
    }
    if last.confirmation.as_ref() != Some(confirmation) {
        sets.verify_confirmation(confirmation)?;
    }
    let mut result_hash = confirmation.vote.result_hash;
    for result in results.iter().skip(1).rev() {
        ensure!(
            result.compute_hash() == result_hash,
            "the result of block {} is not confirmed",
            result.block_id
        );
        result_hash = result.parent_result_hash;
    }
    verify_linked_blocks(sets, heights, blocks, result_hash, receipt_check)
}

/// Checks that `blocks` are a prefix of `heights`, that their results are a hash chain that ends with the trusted
/// `result_hash`, and that every part of them is what their results name.
pub fn verify_linked_blocks(
    sets: &SetHistory,
    heights: &Range<u64>,
    blocks: Vec<BatchBlock>,
    result_hash: Hash,
    receipt_check: ReceiptCheck,
) -> anyhow::Result<Vec<StoredBlock>> {
    ensure!(
        (1..=heights.end - heights.start).contains(&(blocks.len() as u64)),
        "the batch for heights {heights:?} has {} blocks",
        blocks.len()
    );
    verify_result_chain(blocks.iter().map(|block| &block.summary.result), result_hash)?;
    let verify_height = |(height, block)| {
        verify_block(sets, height, block, receipt_check)
            .with_context(|| format!("the block at height {height} is invalid"))
    };
    heights.clone().zip(blocks).map(verify_height).collect()
}

/// Verifies `blocks` from `first_height` on by the confirmation of the last one, without their receipts. That suffices only
/// for new blocks of the current validator set.
pub fn verify_pushed_blocks(
    sets: &SetHistory,
    first_height: u64,
    blocks: &[StoredBlock],
) -> anyhow::Result<()> {
    let confirmation = blocks.last().and_then(|last| last.confirmation.as_ref());
    let result_hash = confirmation.context("the last block has no confirmation")?.vote.result_hash;
    verify_result_chain(blocks.iter().map(|block| &block.result), result_hash)?;
    (first_height..).zip(blocks).try_for_each(|(height, block)| verify_position(sets, height, block))
}

/// Checks that each of `results` is the parent of the next, and that the last has `result_hash`.
fn verify_result_chain<'a>(
    results: impl DoubleEndedIterator<Item = &'a BlockResult>,
    mut result_hash: Hash,
) -> anyhow::Result<()> {
    for result in results.rev() {
        let actual = result.compute_hash();
        ensure!(
            actual == result_hash,
            "the result of block {} is {actual}, expected {result_hash}",
            result.block_id
        );
        result_hash = result.parent_result_hash;
    }
    Ok(())
}

/// Checks that the result and the confirmation of `stored` are those of its block, and that this is at `height`.
fn verify_position(sets: &SetHistory, height: u64, stored: &StoredBlock) -> anyhow::Result<()> {
    let (StoredBlock { block, result, confirmation, .. }, header) = (stored, stored.block.get_header());
    ensure!((header.height, block.get_id()) == (height, result.block_id), "its result is of another block");
    if let Some(confirmation) = confirmation {
        ensure!(
            (confirmation.vote.slot, confirmation.vote.result_hash) == (header.slot, result.compute_hash()),
            "its confirmation names another slot or result"
        );
        sets.verify_confirmation(confirmation).context("its confirmation is invalid")?;
    }
    Ok(())
}

/// Checks the parts of `block` against its verified result.
fn verify_block(
    sets: &SetHistory,
    height: u64,
    block: BatchBlock,
    receipt_check: ReceiptCheck,
) -> anyhow::Result<StoredBlock> {
    let BatchBlock { summary: BlockSummary { header, result }, payload, receipts, confirmation } = block;
    let block = Block::new(&sets.get_latest().get_chain_id(), header, payload.into())?;
    let stored = StoredBlock { block, result, receipts: ReceiptList::default(), confirmation };
    verify_position(sets, height, &stored)?;
    if receipt_check == ReceiptCheck::Omit {
        return Ok(stored);
    }
    let receipts = ReceiptList::decode(receipts)?;
    let (actual, expected) = (mesa_ledger::compute_receipts_hash(&receipts), result.receipts_hash);
    ensure!(actual == expected, "its receipts have hash {actual}, expected {expected}");
    Ok(StoredBlock { receipts, ..stored })
}
