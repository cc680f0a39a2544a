//! The leaves of a tree of blocks. A block is its head, and then one chunk per 32 receipts.
//!
//! ```text
//! leaf  = (height:u64 || part:u32 || length:u32 || head or chunk) ...
//! chunk = (entry_length:u16 || body_length:u16 || entry || receipt) ...
//! ```
//!
//! Unless `body_length` is 0, the receipt's id is zeroed, because it is the hash of that many bytes of the entry.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_types::transaction::Authorization;
use mesa_types::{
    Block, ChainId, Confirmation, Hash, PayloadBuilder, ReceiptList, ReceiptView, TransactionId,
};

use super::HistoryStore;
use super::catalog::{Catalog, Segment};
use super::tree::{CompressedPage, Key, Leaf, PageReference, PageStore, TreeCursor, TreeWriter};
use crate::error::Result;
use crate::files::encode;
use crate::history::receipt_groups::{compute_group_nodes, has_receipts_hash, hash_groups};
use crate::history::row::CHUNK_RECEIPTS;
use crate::{BlockSummary, ChainPosition, ReceiptGroup, StoredBlock, TransactionRecord};

const ID_BYTES: usize = size_of::<TransactionId>();
const MAX_SIGNER_COUNT: usize = 32;

/// `part` is 0 for the head, and otherwise one more than the index of a chunk.
pub(super) fn build_block_key(height: u64, part: u32) -> Key {
    Key::from(height) << 32 | Key::from(part)
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockHead {
    pub summary: BlockSummary,
    pub confirmation: Option<Confirmation>,
    pub receipt_count: u32,
    pub group_nodes: Vec<Hash>,
}

/// It decodes nothing, so a later release with more instructions restores the same id.
fn find_body_length(chain_id: &ChainId, entry: &[u8], id: TransactionId) -> Option<u16> {
    (1..=MAX_SIGNER_COUNT)
        .filter_map(|count| u16::try_from(entry.len().checked_sub(count * size_of::<Authorization>())?).ok())
        .find(|length| *length > 0 && chain_id.hash_keyed(&entry[..usize::from(*length)]) == id.0)
}

fn append_part(leaf: &mut Vec<u8>, height: u64, part: u32, bytes: &[u8]) {
    (height, part, bytes).serialize(leaf).expect("writing to a Vec cannot fail");
}

/// The parts of one block. Encoding it needs no other block, so several threads can do that.
pub(super) struct EncodedBlock {
    height: u64,
    /// The head, and the chunks of a block that fills no leaf. They share a leaf with the blocks before.
    first_parts: Vec<u8>,
    /// The chunks of a larger block, with the key of each leaf. A read of its head then decompresses none of them.
    leaves: Vec<(Key, CompressedPage)>,
}

impl EncodedBlock {
    pub fn new(store: &HistoryStore, stored: &StoredBlock) -> Result<Self> {
        let StoredBlock { block, result, receipts, confirmation } = stored;
        let head = BlockHead {
            summary: BlockSummary { header: *block.get_header(), result: *result },
            confirmation: confirmation.clone(),
            receipt_count: receipts.len() as u32,
            group_nodes: compute_group_nodes(receipts),
        };
        let (height, last_part) = (block.get_header().height, receipts.len().div_ceil(CHUNK_RECEIPTS) as u32);
        let (mut first_parts, mut leaf, mut chunk, mut leaves) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        append_part(&mut first_parts, height, 0, &encode(&head));
        let (mut compressor, mut first_part) = (None, 1);
        // The block receipt, which is the last, has an empty entry.
        let mut records = block.iter_entries().chain([&[][..]]).zip(receipts.iter());
        for part in 1..=last_part {
            chunk.clear();
            for (entry, receipt) in records.by_ref().take(CHUNK_RECEIPTS) {
                let body_length = find_body_length(&store.chain_id, entry, receipt.get_id());
                chunk.extend_from_slice(&(entry.len() as u16).to_le_bytes());
                chunk.extend_from_slice(&body_length.unwrap_or(0).to_le_bytes());
                chunk.extend_from_slice(entry);
                chunk.extend_from_slice(&body_length.map_or(receipt.get_id().0, |_| [0; ID_BYTES]));
                chunk.extend_from_slice(&receipt.as_bytes()[ID_BYTES..]);
            }
            append_part(&mut leaf, height, part, &chunk);
            if leaf.len() >= store.get_config().page_bytes || (part == last_part && !leaves.is_empty()) {
                let page = CompressedPage::new(compressor.get_or_insert_default(), &leaf)?;
                leaves.push((build_block_key(height, std::mem::replace(&mut first_part, part + 1)), page));
                leaf.clear();
            }
        }
        first_parts.extend(leaf);
        Ok(Self { height, first_parts, leaves })
    }
}

pub(super) struct BlockWriter<'a> {
    tree: TreeWriter<'a>,
    first_key: Key,
    leaf: Vec<u8>,
}

impl<'a> BlockWriter<'a> {
    pub fn new(pages: &'a PageStore, heights: &Range<u64>) -> Self {
        Self {
            tree: TreeWriter::new(pages, pages.create_block_prefix(heights)),
            first_key: 0,
            leaf: Vec::new(),
        }
    }

    fn write_leaf(&mut self) -> Result<()> {
        let leaf = std::mem::take(&mut self.leaf);
        if leaf.is_empty() { Ok(()) } else { self.tree.add_leaf(self.first_key, &leaf) }
    }

    pub fn add_block(&mut self, EncodedBlock { height, first_parts, leaves }: EncodedBlock) -> Result<()> {
        if self.leaf.is_empty() {
            self.first_key = build_block_key(height, 0);
        }
        self.leaf.extend(first_parts);
        if !leaves.is_empty() || self.leaf.len() >= self.tree.get_page_bytes() {
            self.write_leaf()?;
        }
        leaves.into_iter().try_for_each(|(key, page)| self.tree.add_compressed_leaf(key, page))
    }

    /// See [`TreeWriter::finish_tree`].
    pub fn finish_tree(mut self) -> Result<PageReference> {
        self.write_leaf()?;
        self.tree.finish_tree()
    }
}

/// Reads the blocks of one segment.
pub(crate) struct BlockReader<'a> {
    pub(super) cursor: TreeCursor<'a>,
    store: &'a HistoryStore,
    /// The segment's root.
    root: PageReference,
    /// The heights for which the cursor's root is valid. After a fallback, it is that of an earlier catalog.
    cursor_heights: Range<u64>,
    /// The number of the catalog that lists the segment, if a read may fall back to earlier ones.
    catalog_number: Option<u64>,
}

impl HistoryStore {
    /// Returns a cached reader of the segment that has `height`.
    pub(super) fn open_block_reader(&self, catalog: &Catalog, height: u64) -> Result<BlockReader<'_>> {
        let segment = catalog.find_segment(height)?;
        if segment.is_gap() {
            return Err(segment.describe_gap());
        }
        let cursor = TreeCursor::open_cached(&self.pages, segment.blocks);
        Ok(BlockReader::new(cursor, self).with_fallback(catalog.number))
    }
}

impl<'a> BlockReader<'a> {
    pub(super) fn new(cursor: TreeCursor<'a>, store: &'a HistoryStore) -> Self {
        Self { root: cursor.root, cursor, store, cursor_heights: 0..u64::MAX, catalog_number: None }
    }

    /// After damage, reads through the roots of the catalogs before `catalog_number`. A merge or a repair puts the root of
    /// old blocks into a new object, which a backup of a live store can lack.
    pub(super) fn with_fallback(self, catalog_number: u64) -> Self {
        Self { catalog_number: Some(catalog_number), ..self }
    }

    fn find_leaf(&mut self, height: u64, part: u32) -> Result<Leaf> {
        if !self.cursor_heights.contains(&height) {
            (self.cursor.root, self.cursor_heights) = (self.root, 0..u64::MAX);
        }
        let key = build_block_key(height, part);
        let (error, mut end_number) = match (self.cursor.find_leaf(key), self.catalog_number) {
            (Err(error), Some(number)) if error.is_damage() => (error, number),
            (result, _) => return result,
        };
        let mut root = self.root;
        loop {
            let catalog = self.store.find_earlier_catalog(&root, height, end_number)?;
            let Some(Segment { heights, blocks, .. }) =
                catalog.find_segment(height).ok().filter(|_| catalog.number < end_number)
            else {
                return Err(error);
            };
            (root, end_number) = (*blocks, catalog.number);
            (self.cursor.root, self.cursor_heights) = (root, heights.clone());
            match self.cursor.find_leaf(key) {
                Err(error) if error.is_damage() => {}
                result => return result,
            }
        }
    }

    fn read_part<T>(&mut self, height: u64, part: u32, decode: impl FnOnce(&[u8]) -> Option<T>) -> Result<T> {
        let leaf = self.find_leaf(height, part)?;
        let mut bytes = &leaf.content[..];
        let mut parts = std::iter::from_fn(|| {
            let (height, part, length) = <(u64, u32, u32)>::deserialize(&mut bytes).ok()?;
            Some(((height, part), bytes.split_off(..length as usize)?))
        });
        let value = parts.find(|(key, _)| *key == (height, part)).and_then(|(_, bytes)| decode(bytes));
        value.ok_or_else(|| {
            leaf.reference.describe_damage(format!("it has no valid part {part} of block {height}"))
        })
    }

    pub fn read_head(&mut self, height: u64) -> Result<BlockHead> {
        self.read_part(height, 0, |bytes| borsh::from_slice(bytes).ok())
    }

    /// Reads the receipts at `indexes`, which are in one chunk, with their entries.
    fn read_records(&mut self, head: &BlockHead, indexes: Range<u32>) -> Result<Vec<TransactionRecord>> {
        let BlockSummary { header, result } = head.summary;
        let (slot, height, timestamp_ms) = (header.slot, header.height, header.timestamp_ms);
        let block = ChainPosition { slot, height, block_id: result.block_id, timestamp_ms };
        let (chain_id, chunk_index) = (self.store.chain_id, indexes.start / CHUNK_RECEIPTS as u32);
        if indexes.start >= head.receipt_count {
            return Ok(Vec::new());
        }
        self.read_part(height, chunk_index + 1, |mut bytes| {
            let mut records = Vec::new();
            for index in chunk_index * CHUNK_RECEIPTS as u32..indexes.end.min(head.receipt_count) {
                let (entry_length, body_length) = <(u16, u16)>::deserialize(&mut bytes).ok()?;
                let entry = bytes.split_off(..entry_length as usize)?;
                let receipt = ReceiptView::decode_prefix(&mut bytes).ok()?;
                if index < indexes.start {
                    continue;
                }
                let mut receipt = receipt.as_bytes().to_vec();
                if body_length > 0 {
                    receipt[..ID_BYTES]
                        .copy_from_slice(&chain_id.hash_keyed(entry.get(..body_length.into())?));
                }
                records.push(TransactionRecord {
                    block,
                    index,
                    entry: Bytes::copy_from_slice(entry),
                    receipt,
                });
            }
            Some(records)
        })
    }

    /// Reads the group of the receipt at `index`.
    pub fn read_group(&mut self, head: &BlockHead, index: u32) -> Result<Vec<TransactionRecord>> {
        let start = index - index % ReceiptGroup::RECEIPT_COUNT as u32;
        self.read_records(head, start..start.saturating_add(ReceiptGroup::RECEIPT_COUNT as u32))
    }

    /// Reads one record, whose receipt is verified against the result in `head`.
    pub fn read_record(&mut self, head: BlockHead, index: u32) -> Result<Option<TransactionRecord>> {
        let (group, BlockSummary { header, result }) = (self.read_group(&head, index)?, head.summary);
        if self.store.compute_receipts_hash.is_some() && !group.is_empty() {
            let nodes = hash_groups(group.iter().map(|record| &record.receipt[..]));
            // A small block has no nodes, so all of it is hashed.
            if head.group_nodes.get(index as usize / ReceiptGroup::RECEIPT_COUNT) != nodes.first()
                || !has_receipts_hash(&head.group_nodes, result.receipts_hash)
            {
                let (stored, position) = (self.read_content(header.height, head)?, group[0].block);
                let entry = Bytes::copy_from_slice(
                    stored.block.iter_entries().nth(index as usize).unwrap_or_default(),
                );
                let receipt = stored.receipts.get(index as usize).map(|receipt| receipt.as_bytes().to_vec());
                return Ok(receipt.map(|receipt| TransactionRecord {
                    block: position,
                    index,
                    entry,
                    receipt,
                }));
            }
        }
        Ok(group.into_iter().find(|record| record.index == index))
    }

    /// Reads a block, which is verified against its result.
    pub fn read_block(&mut self, height: u64) -> Result<StoredBlock> {
        let head = self.read_head(height)?;
        self.read_content(height, head)
    }

    /// Like [`Self::read_block`], with the block's `head`.
    pub fn read_content(&mut self, height: u64, head: BlockHead) -> Result<StoredBlock> {
        let (mut payload, mut receipts) = (PayloadBuilder::default(), ReceiptList::default());
        for start in (0..head.receipt_count).step_by(CHUNK_RECEIPTS) {
            for record in self.read_records(&head, start..start + CHUNK_RECEIPTS as u32)? {
                if record.index + 1 < head.receipt_count {
                    payload.push(&record.entry);
                }
                receipts.push_encoded(record.get_receipt());
            }
        }
        let BlockSummary { header, result } = head.summary;
        let are_receipts_intact = self
            .store
            .compute_receipts_hash
            .is_none_or(|compute_hash| compute_hash(&receipts) == result.receipts_hash);
        match Block::new(&self.store.chain_id, header, payload.finish()) {
            Ok(block)
                if are_receipts_intact && (header.height, block.get_id()) == (height, result.block_id) =>
            {
                Ok(StoredBlock { block, result, receipts, confirmation: head.confirmation })
            }
            _ => Err(self.describe_damage(height, "its content does not have the hashes in its result")),
        }
    }

    pub(super) fn describe_damage(&mut self, height: u64, reason: &str) -> crate::StorageError {
        match self.find_leaf(height, 0) {
            Ok(leaf) => leaf.reference.describe_damage(format!("block {height}: {reason}")),
            Err(error) => error,
        }
    }
}
