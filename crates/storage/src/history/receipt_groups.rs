//! The Merkle nodes above groups of receipts, with which one receipt is verified without its whole block.
//!
//! A large block's nodes directly precede its data, and no row refers to them. They need no checksum or version,
//! because a reader accepts them only if they hash to the block's `receipts_hash`. Earlier releases wrote none, and
//! a trim can remove those of the first block.

use mesa_crypto::hash_inputs;
use mesa_types::merkle::{ARITY, DEPTH};
use mesa_types::{Hash, ReceiptList};

use super::row::{CHUNK_RECEIPTS, Row};
use super::volume::Volume;
use crate::error::Result;
use crate::{BlockSummary, ChainStore, ReceiptLocation};

/// Hashing a whole block with fewer receipts takes as long as reading a group.
const MIN_BLOCK_RECEIPTS: usize = 128;

/// Consecutive receipts of a block, and the unverified nodes that link them to its `receipts_hash`.
pub struct ReceiptGroup {
    /// The block's header and result.
    pub summary: BlockSummary,
    /// The encoded receipts.
    pub receipts: Vec<Vec<u8>>,
    /// The node above each group of the block, or arbitrary bytes if none are stored.
    pub nodes: Vec<[u8; 32]>,
}

impl ReceiptGroup {
    /// The number of receipts in each group but the last.
    pub const RECEIPT_COUNT: usize = ARITY * ARITY;
}

pub(super) fn count_groups(row: &Row) -> usize {
    (row.receipt_count as usize).div_ceil(ReceiptGroup::RECEIPT_COUNT)
}

/// Returns the nodes to store for a block with `receipts`.
pub(super) fn compute_group_nodes(receipts: &ReceiptList) -> Vec<Hash> {
    if receipts.len() < MIN_BLOCK_RECEIPTS {
        return Vec::new();
    }
    hash_groups(receipts.iter().map(|receipt| receipt.as_bytes()))
}

fn hash_level(mut nodes: Vec<Hash>) -> Vec<Hash> {
    nodes.resize(nodes.len().next_multiple_of(ARITY), Hash::ZERO);
    let groups = nodes.as_chunks::<ARITY>().0;
    let mut parents =
        hash_inputs(&Vec::from_iter(groups.iter().map(|children| bytemuck::cast_slice(children))));
    for (parent, _) in
        parents.iter_mut().zip(groups).filter(|(_, children)| **children == [Hash::ZERO; ARITY])
    {
        *parent = Hash::ZERO;
    }
    parents
}

/// Returns the node above each group of the encoded `receipts`.
pub(super) fn hash_groups<'a>(receipts: impl Iterator<Item = &'a [u8]>) -> Vec<Hash> {
    hash_level(hash_level(hash_inputs(&Vec::from_iter(receipts))))
}

/// Whether `nodes` are those above the groups of a block with `receipts_hash`.
pub(super) fn has_receipts_hash(nodes: &[Hash], receipts_hash: Hash) -> bool {
    (2..DEPTH).fold(nodes.to_vec(), |nodes, _| hash_level(nodes)) == [receipts_hash]
}

impl Volume {
    /// `index` must be below the row's `receipt_count`.
    fn read_group_receipts(&self, row: &Row, index: usize) -> Result<Vec<Vec<u8>>> {
        let chunk = self.files.load_chunk(row, index / CHUNK_RECEIPTS, &self.context.chunk_cache)?;
        let first_index = index % CHUNK_RECEIPTS - index % ReceiptGroup::RECEIPT_COUNT;
        let receipts = chunk.receipts.iter().skip(first_index).take(ReceiptGroup::RECEIPT_COUNT);
        Ok(receipts.map(|receipt| receipt.as_bytes().to_vec()).collect())
    }
}

impl ChainStore {
    /// Reads only the `receipts` of [`Self::read_receipt_group`]. Returns `None` unless the local disk has them.
    pub fn read_group_receipts(
        &self,
        ReceiptLocation { height, index }: ReceiptLocation,
    ) -> Option<Vec<Vec<u8>>> {
        (height <= self.shared.get_history_height()).then_some(())?;
        let read_receipts = |volume: &Volume, row: &Row| {
            (index < row.receipt_count).then(|| volume.read_group_receipts(row, index as usize)).transpose()
        };
        self.shared.read_linked_row(height, read_receipts).ok()?
    }

    /// Reads the group of the receipt at `location`. Returns `None` if the block is small, only in memory or unreadable.
    pub fn read_receipt_group(
        &self,
        ReceiptLocation { height, index }: ReceiptLocation,
    ) -> Option<ReceiptGroup> {
        (height <= self.shared.get_history_height()).then_some(())?;
        let group = self.shared.read_linked_row(height, |volume, row| {
            let (index, receipt_count) = (index as usize, row.receipt_count as usize);
            let mut nodes = vec![[0; 32]; count_groups(row)];
            let offset = row.data_offset.checked_sub(size_of_val(&nodes[..]) as u64);
            let read_nodes = |offset| volume.files.data.read_into(nodes.as_flattened_mut(), offset).is_ok();
            if receipt_count < MIN_BLOCK_RECEIPTS.max(index + 1) || !offset.is_some_and(read_nodes) {
                return Ok(None);
            }
            let receipts = volume.read_group_receipts(row, index)?;
            Ok(Some(ReceiptGroup { summary: volume.files.read_metadata(row)?.summary, receipts, nodes }))
        });
        group.unwrap_or_else(|_| {
            let view = self.shared.get_sealed_view().filter(|view| height < view.end_height)?;
            view.read_receipt_group(ReceiptLocation { height, index })
        })
    }
}
