//! Rebuilds a block that changed nothing from the rows, so that it needs no bytes in `data`.
//!
//! The **anchor** of such a block is the nearest earlier one that was stored with its data. It supplies the rules
//! version, the state hash and the start of the chain of result hashes.

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::merkle::MerklePath;
use mesa_types::{BlockHeader, BlockId, BlockResult, Code, Hash, ReceiptList, TransactionId};

use super::block_file::{BlockFiles, BlockParts};
use super::row::Row;
use crate::BlockSummary;
use crate::checksum::compute_checksum;
use crate::error::Result;
use crate::files::encode;

/// Bounds the work of a read, and the blocks that one damaged row makes unreadable.
const MAX_ANCHOR_DISTANCE: u32 = 31;
const MAX_CONFIRMED_DISTANCE: u64 = 32;
/// A derived block depends on no block that is further below it.
pub(super) const MAX_DEPENDENCY_DISTANCE: u64 = MAX_CONFIRMED_DISTANCE;
const _: () = assert!(MAX_ANCHOR_DISTANCE as u64 <= MAX_DEPENDENCY_DISTANCE);

/// What the row of a derived block has instead of the lengths of its data. Distances are differences of heights.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Derivation {
    anchor_distance: u32,
    pub(super) confirmed_distance: u32,
    /// Covers the header and the result.
    checksum: u32,
}

/// Returns the receipts of a block without entries and events.
pub(super) fn build_empty_receipts(block_id: BlockId) -> ReceiptList {
    let mut receipts = ReceiptList::default();
    receipts.push(TransactionId(block_id.0), Code::Applied, 0, &[]);
    receipts
}

pub(super) fn compute_empty_result(parent: BlockResult, row: &Row) -> BlockResult {
    let leaf = Hash::digest(&[build_empty_receipts(row.block_id).as_bytes()]);
    BlockResult {
        parent_result_hash: parent.compute_hash(),
        block_id: row.block_id,
        state_hash: parent.state_hash,
        receipts_hash: MerklePath::from_leaves(Vec::new(), 0).compute_root(0, leaf),
    }
}

impl BlockFiles {
    /// Returns how to derive the next block, which has `row`, if that reproduces it exactly.
    pub(super) fn find_derivation(&self, parts: BlockParts<'_>, row: &Row) -> Option<Derivation> {
        let header = *parts.block.get_header();
        if parts.confirmation.is_some() || *parts.receipts != build_empty_receipts(row.block_id) {
            return None;
        }
        let first_height = row.height.saturating_sub(MAX_CONFIRMED_DISTANCE).max(self.first_height);
        let rows = self.read_valid_rows(first_height, row).ok()?;
        let parent_distance = rows.iter().nth_back(1)?.derivation.map_or(0, |parent| parent.anchor_distance);
        let expected = BlockSummary { header, result: *parts.result };
        let derivation = Derivation {
            anchor_distance: Some(parent_distance + 1).filter(|distance| *distance <= MAX_ANCHOR_DISTANCE)?,
            confirmed_distance: rows.iter().rev().position(|row| row.block_id == header.confirmed_id)? as u32,
            checksum: compute_checksum(&encode(&expected)),
        };
        (self.derive_summary(row, derivation).ok()? == expected).then_some(derivation)
    }

    /// Returns the rows from `first_height` through `last`.
    fn read_valid_rows(&self, first_height: u64, last: &Row) -> Result<Vec<Row>> {
        self.read_rows(first_height..last.height)?.into_iter().chain([Ok(*last)]).collect()
    }

    pub(super) fn derive_summary(&self, row: &Row, derivation: Derivation) -> Result<BlockSummary> {
        let Derivation { anchor_distance, confirmed_distance, checksum } = derivation;
        let own_index = anchor_distance.max(confirmed_distance) as usize;
        let rows = self.read_valid_rows(row.height - own_index as u64, row)?;
        let anchor_index = own_index - anchor_distance as usize;
        let anchor = self.read_metadata(&rows[anchor_index])?.summary;
        let header = BlockHeader {
            rules_version: anchor.header.rules_version,
            slot: row.slot,
            height: row.height,
            parent_id: rows[own_index - 1].block_id,
            confirmed_id: rows[own_index - confirmed_distance as usize].block_id,
            timestamp_ms: row.timestamp_ms,
            payload_hash: Hash::digest(&[]),
        };
        let result = rows[anchor_index + 1..].iter().fold(anchor.result, compute_empty_result);
        let summary = BlockSummary { header, result };
        match compute_checksum(&encode(&summary)) == checksum {
            true => Ok(summary),
            false => {
                Err(self.describe_damage(&summary, "the derived header and result have another checksum"))
            }
        }
    }
}
