//! The manifest of a state, and the division of its tables into segments and pages.

use std::collections::BTreeMap;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_auditor::records::{MAX_MARKETS, MAX_TABLE_LENGTH};
use mesa_auditor::segments::{
    FIRST_BOOK_TABLE, MARKET_TABLE, SUBTREE_LEVEL_COUNT, TableLayout, compute_state_hash,
};
use mesa_types::Hash;
use mesa_types::state::Global;

use crate::SnapshotHeader;
use crate::error::{Result, StorageError};
use crate::files::{Metadata, NamedFile, encode};
use crate::snapshot::file::FIRST_TABLE_OFFSET;

pub(crate) const MANIFEST_MAGIC: [u8; 8] = *b"MESAMANI";
pub(super) const PAGE_LEVEL_COUNT: usize = 7;
/// The records of a full page.
pub const PAGE_RECORDS: u32 = 1 << (2 * PAGE_LEVEL_COUNT);
pub(super) const SUBTREE_RECORDS: u32 = 1 << (2 * SUBTREE_LEVEL_COUNT);
pub(super) const SUBTREE_PAGES: u32 = SUBTREE_RECORDS / PAGE_RECORDS;
/// The seats and the orders of 64 markets share a segment, because most are far smaller than a subtree.
const BOOK_SEGMENT_TABLES: u32 = 128;

/// Names one subtree of a table, or the books of consecutive markets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct SegmentId {
    /// The number of its first table.
    pub table: u32,
    /// The index of the subtree, or 0 for books.
    pub index: u32,
}

impl SegmentId {
    /// Returns the segment that has page `page_index` of `table`.
    pub fn from_page(table: u32, page_index: u32) -> Self {
        match table < FIRST_BOOK_TABLE {
            true => Self { table, index: page_index / SUBTREE_PAGES },
            false => Self { table: table - table % BOOK_SEGMENT_TABLES, index: 0 },
        }
    }
}

/// Consecutive records of one table, which are read together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    /// The table's number.
    pub table: u32,
    /// The index of the first record, divided by [`PAGE_RECORDS`].
    pub index: u32,
    /// Only a table's last page has fewer than [`PAGE_RECORDS`].
    pub record_count: u32,
}

impl Page {
    /// Returns page `index` of a table of `table_length` records, which must have it.
    pub(super) fn new(table: u32, index: u32, table_length: u32) -> Self {
        Self { table, index, record_count: PAGE_RECORDS.min(table_length - index * PAGE_RECORDS) }
    }

    /// Returns the bytes per record.
    pub fn get_record_size(self) -> usize {
        TableLayout::find(self.table).expect("a page belongs to a known table").record_size
    }

    /// Returns the length of the records in the specification's encoding.
    pub fn get_byte_count(self) -> usize {
        self.record_count as usize * self.get_record_size()
    }
}

/// What a manifest has of one table.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableSummary {
    /// The number of records.
    pub length: u32,
    /// The roots of its subtrees, or the records of a table that has none.
    pub content: Vec<u8>,
}

/// Everything that yields the `state_hash` of one block, down to the roots of the subtrees.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The block. It is first, so a manifest's file starts like a snapshot's.
    pub header: SnapshotHeader,
    /// The global record.
    pub global: Global,
    /// The tables that are not empty, by number.
    pub tables: BTreeMap<u32, TableSummary>,
}

impl Metadata for Manifest {
    const MAGIC: &'static [u8; 8] = &MANIFEST_MAGIC;
}

/// Whether the file at `path` is readable, and starts like a manifest.
pub fn is_manifest(path: &Path) -> bool {
    let mut magic = [0; 8];
    NamedFile::open(path).and_then(|file| file.read_into(&mut magic, 0)).is_ok() && magic == MANIFEST_MAGIC
}

impl Manifest {
    /// Reads the file at `path`, and checks its checksum and its shape.
    pub fn read(path: &Path) -> Result<Self> {
        let manifest = Self::read_file(path)?;
        manifest.check_shape().map_err(|reason| StorageError::from_corruption(path, reason))?;
        Ok(manifest)
    }

    /// Checks that the content yields the header's `state_hash`. Call it before any other method of a peer's manifest.
    pub fn verify(&self) -> Result<(), String> {
        self.check_shape()?;
        let get_table =
            |number| self.tables.get(&number).map_or((0, &[][..]), |table| (table.length, &table.content));
        let expected = self.header.state_hash;
        match compute_state_hash(bytemuck::bytes_of(&self.global), get_table).map(Hash) {
            Some(actual) if actual == expected => Ok(()),
            Some(actual) => Err(format!("the manifest hashes to {actual}, expected state_hash {expected}")),
            None => Err("the manifest has an invalid governance record".into()),
        }
    }

    pub(super) fn check_shape(&self) -> Result<(), String> {
        let market_count = self.get_length(MARKET_TABLE);
        if market_count as usize > MAX_MARKETS {
            return Err(format!("the manifest has {market_count} markets, expected at most {MAX_MARKETS}"));
        }
        for (&number, TableSummary { length, content }) in &self.tables {
            let layout = TableLayout::find(number).filter(|_| number < FIRST_BOOK_TABLE + 2 * market_count);
            let layout = layout.ok_or_else(|| format!("the manifest has the unknown table {number}"))?;
            let expected = match layout.has_subtrees() {
                true => length.div_ceil(SUBTREE_RECORDS) as usize * size_of::<Hash>(),
                false => *length as usize * layout.record_size,
            };
            if !(1..=MAX_TABLE_LENGTH).contains(&(*length as usize)) || content.len() != expected {
                let actual = content.len();
                return Err(format!(
                    "table {number} has {length} records and {actual} bytes, expected {expected}"
                ));
            }
        }
        Ok(())
    }

    /// Returns the number of records in `table`.
    pub fn get_length(&self, table: u32) -> u32 {
        self.tables.get(&table).map_or(0, |table| table.length)
    }

    /// Returns the lowest snapshot version that has all tables with a record.
    pub(super) fn select_version(&self) -> u32 {
        self.tables.keys().filter_map(|number| Some(TableLayout::find(*number)?.version)).max().unwrap_or(1)
    }

    /// Yields the tables of the specification's encoding, in its order.
    pub fn iter_layouts(&self) -> impl Iterator<Item = TableLayout> + use<> {
        TableLayout::iter_tables(self.select_version(), self.get_length(MARKET_TABLE))
    }

    /// Returns the length of the specification's encoding.
    pub fn get_content_length(&self) -> u64 {
        let count_bytes =
            |layout: TableLayout| 4 + u64::from(self.get_length(layout.number)) * layout.record_size as u64;
        FIRST_TABLE_OFFSET + self.iter_layouts().map(count_bytes).sum::<u64>()
    }

    /// Returns the segments that have a record, in the order of the specification's encoding.
    pub fn list_segments(&self) -> Vec<SegmentId> {
        let mut segments = Vec::new();
        for layout in self.iter_layouts().filter(|layout| layout.has_subtrees()) {
            let subtrees = 0..self.get_length(layout.number).div_ceil(SUBTREE_RECORDS);
            segments.extend(subtrees.map(|index| SegmentId::from_page(layout.number, index * SUBTREE_PAGES)));
        }
        segments.dedup();
        segments
    }

    /// Returns the pages of `segment`, ascending. The list is empty if the manifest has no such segment.
    pub fn list_pages(&self, segment: SegmentId) -> Vec<Page> {
        let mut pages = Vec::new();
        let table_count = if segment.table < FIRST_BOOK_TABLE { 1 } else { BOOK_SEGMENT_TABLES };
        for (&number, table) in self.tables.range(segment.table..segment.table.saturating_add(table_count)) {
            if TableLayout::find(number).is_some_and(TableLayout::has_subtrees) {
                let indexes =
                    segment.index.saturating_mul(SUBTREE_PAGES)..table.length.div_ceil(PAGE_RECORDS);
                let indexes = indexes.take_while(|index| SegmentId::from_page(number, *index) == segment);
                pages.extend(indexes.map(|index| Page::new(number, index, table.length)));
            }
        }
        pages
    }

    /// Returns the length of the records of `segment` in the specification's encoding.
    pub fn count_segment_bytes(&self, segment: SegmentId) -> u64 {
        self.list_pages(segment).iter().map(|page| page.get_byte_count() as u64).sum()
    }

    /// Returns a bound on the length of a file of `segment`.
    pub fn get_max_file_length(&self, segment: SegmentId) -> u64 {
        let count_bytes = |page: &Page| (page.get_byte_count() + page.get_byte_count() / 128 + 256) as u64;
        self.list_pages(segment).iter().map(count_bytes).sum::<u64>() + 256
    }

    /// Returns the root of the subtree that has `page`.
    pub(super) fn get_root(&self, page: Page) -> Hash {
        let roots: &[Hash] = bytemuck::cast_slice(&self.tables[&page.table].content);
        roots[(page.index / SUBTREE_PAGES) as usize]
    }

    /// Returns a hash of `segment` that is equal in two manifests only if its records are.
    pub fn compute_fingerprint(&self, segment: SegmentId) -> Hash {
        let pages = self.list_pages(segment).into_iter().map(|page| (page, self.get_root(page)));
        Hash::digest(&[&encode(&Vec::from_iter(pages))])
    }
}
