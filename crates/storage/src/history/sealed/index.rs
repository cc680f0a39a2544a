//! The leaves of an index, whose entries are `key:56 bits || height:48 bits || receipt index:24 bits`, ascending.
//!
//! A leaf has each entry's difference from its predecessor. It stores the first byte of every difference, then the
//! second, and so on, which leaves Zstandard little but the random bytes.

use std::ops::Range;

use super::tree::{Key, PageReference, PageStore, TreeCursor, TreeWriter};
use crate::error::Result;
use crate::history::keys::{Query, visit_queries};
use crate::{ReceiptLocation, StoredBlock};

const ENTRY_BYTES: usize = size_of::<Key>();
const INDEX_BITS: u32 = 24;
const HEIGHT_BITS: u32 = 48;
const LOCATION_BITS: u32 = HEIGHT_BITS + INDEX_BITS;
const MAX_INDEX: u32 = (1 << INDEX_BITS) - 1;
const MAX_HEIGHT: u64 = (1 << HEIGHT_BITS) - 1;

/// No receipt has the highest index, so the entry of a client's excessive `location` is still a correct bound.
pub(super) fn build_entry(query: &Query<'_>, location: ReceiptLocation) -> Key {
    Key::from(query.compute_wide_key()) << LOCATION_BITS
        | Key::from(location.height.min(MAX_HEIGHT)) << INDEX_BITS
        | Key::from(location.index.min(MAX_INDEX))
}

pub(super) fn get_location(entry: Key) -> ReceiptLocation {
    ReceiptLocation { height: (entry >> INDEX_BITS) as u64 & MAX_HEIGHT, index: entry as u32 & MAX_INDEX }
}

/// Appends the entries of a block, some of them repeatedly.
pub(super) fn append_entries(StoredBlock { block, receipts, .. }: &StoredBlock, entries: &mut Vec<Key>) {
    let (header, mut transactions) = (block.get_header(), block.iter_entries());
    for (index, receipt) in (0..).zip(receipts.iter()) {
        let (transaction, location) = (transactions.next(), ReceiptLocation { height: header.height, index });
        if !receipt.get_code().is_rejection() {
            visit_queries(transaction, receipt, header.rules_version, |query| {
                entries.push(build_entry(&query, location))
            });
        }
    }
}

/// Returns the value from which the successor of `previous` is stored as a difference.
fn compute_base(previous: Key, has_same_key: bool) -> Key {
    previous & Key::MAX << if has_same_key { INDEX_BITS } else { LOCATION_BITS }
}

fn encode_leaf(entries: &[Key]) -> Vec<u8> {
    let (mut bytes, mut previous) = (vec![0; size_of_val(entries)], 0);
    for (index, &entry) in entries.iter().enumerate() {
        let difference = entry - compute_base(previous, (entry ^ previous) >> LOCATION_BITS == 0);
        for (byte_index, byte) in difference.to_le_bytes().into_iter().enumerate() {
            bytes[byte_index * entries.len() + index] = byte;
        }
        previous = entry;
    }
    bytes
}

fn decode_leaf(bytes: &[u8]) -> Vec<Key> {
    let (count, mut entry) = (bytes.len() / ENTRY_BYTES, 0);
    let decode_entry = |index| {
        let difference =
            Key::from_le_bytes(std::array::from_fn(|byte_index| bytes[byte_index * count + index]));
        entry = compute_base(entry, difference >> LOCATION_BITS == 0).wrapping_add(difference);
        entry
    };
    (0..count).map(decode_entry).collect()
}

/// Returns the first `limit` entries in `bounds`, from either end.
pub(super) fn find_entries(
    cursor: &mut TreeCursor<'_>,
    mut bounds: Range<Key>,
    is_descending: bool,
    limit: usize,
) -> Result<Vec<Key>> {
    let mut found = Vec::new();
    while !bounds.is_empty() && found.len() < limit {
        let leaf = cursor.find_leaf(if is_descending { bounds.end - 1 } else { bounds.start })?;
        let entries = decode_leaf(&leaf.content).into_iter().filter(|entry| bounds.contains(entry));
        if is_descending {
            found.extend(entries.rev());
            bounds.end = leaf.keys.start;
        } else {
            found.extend(entries);
            bounds.start = leaf.keys.end;
        }
    }
    found.truncate(limit);
    Ok(found)
}

/// Reads all entries of an index in order.
pub(super) struct IndexStream<'a> {
    cursor: TreeCursor<'a>,
    next_key: Key,
    /// The entries that are read but not consumed yet.
    pub entries: Vec<Key>,
}

impl<'a> IndexStream<'a> {
    pub fn new(pages: &'a PageStore, root: PageReference) -> Self {
        Self { cursor: TreeCursor::open_sequential(pages, root), next_key: 0, entries: Vec::new() }
    }

    /// Afterwards, `entries` is empty only at the end.
    pub fn fill_entries(&mut self) -> Result<()> {
        while self.entries.is_empty() && self.next_key < Key::MAX {
            let leaf = self.cursor.find_leaf(self.next_key)?;
            (self.entries, self.next_key) = (decode_leaf(&leaf.content), leaf.keys.end);
        }
        Ok(())
    }
}

pub(super) struct IndexWriter<'a> {
    tree: TreeWriter<'a>,
    entries: Vec<Key>,
}

impl<'a> IndexWriter<'a> {
    pub fn new(pages: &'a PageStore, heights: &Range<u64>) -> Self {
        Self { tree: TreeWriter::new(pages, pages.create_index_prefix(heights)), entries: Vec::new() }
    }

    /// Writes the index of `entries`, which are in any order.
    pub fn write_index(
        pages: &'a PageStore,
        heights: &Range<u64>,
        mut entries: Vec<Key>,
    ) -> Result<PageReference> {
        entries.sort_unstable();
        entries.dedup();
        let mut writer = Self::new(pages, heights);
        writer.add_entries(&entries)?;
        writer.finish_tree()
    }

    fn write_leaf(&mut self) -> Result<()> {
        self.tree.add_leaf(self.entries.first().copied().unwrap_or(0), &encode_leaf(&self.entries))?;
        self.entries.clear();
        Ok(())
    }

    pub fn add_entries(&mut self, entries: &[Key]) -> Result<()> {
        for entry in entries {
            if size_of_val(&self.entries[..]) >= self.tree.get_page_bytes() {
                self.write_leaf()?;
            }
            self.entries.push(*entry);
        }
        Ok(())
    }

    /// See [`TreeWriter::finish_tree`].
    pub fn finish_tree(mut self) -> Result<PageReference> {
        self.write_leaf()?;
        self.tree.finish_tree()
    }
}
