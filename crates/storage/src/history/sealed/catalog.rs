//! The catalogs, of which the one with the highest number lists the content of the store.
//!
//! A change creates the next number, which only one writer can do. No catalog is removed, so no number is free twice.
//!
//! The store has these objects below `LOCATION/CHAIN_ID/`:
//!
//! - `catalogs/*/NUMBER`: the format version, the last result hash, and each segment's heights and two roots. The
//!   highest number is current. None is ever changed or removed.
//! - `blocks/FIRST-END-NONCE/NUMBER`: the pages of a tree of headers, results, confirmations, transactions and
//!   receipts. A receipt's id is omitted if it is its transaction's hash.
//! - `index/FIRST-END-NONCE/NUMBER`: the pages of a tree of `key:56 bits, height:48 bits, receipt index:24 bits`. A
//!   writer removes a replaced index after one to two minutes.
//! - `results/*/FIRST-END`: a second copy of the results of those heights, without a header or compression.
//! - `snapshots/HEIGHT`: the root of a tree with the encoding of a snapshot, whose pages are below `blocks/`.
//! - `rollbacks/NUMBER`: an empty object, with which the operator accepts the loss of the newest catalogs.
//!
//! An object has about 4 MiB. Each page has about 16 KiB before Zstandard compresses it, and every reference to a page
//! has its BLAKE3 hash.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::{ChainId, Hash};

use super::HistoryStore;
use super::tree::PageReference;
use crate::error::{IoContext, Result, StorageError};
use crate::files::Metadata;

const CATALOG_PREFIX: &str = "catalogs";
/// Bounds the names that the search for the newest catalog lists.
const CATALOGS_PER_PREFIX: u64 = 1000;
/// Bounds the consecutive lost catalogs that the search for an earlier one reads.
const MAX_SKIPPED_CATALOGS: usize = 4;

/// The blocks and the index of consecutive heights: a sealed volume, several after a merge, or a gap.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Segment {
    pub heights: Range<u64>,
    /// The number of merges since the volumes.
    pub level: u8,
    /// Either tree may have further heights.
    pub blocks: PageReference,
    pub index: PageReference,
    /// Whether the index awaits a rebuild. Its intact pages are still read.
    pub is_index_damaged: bool,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Catalog {
    chain_id: ChainId,
    /// It is 0 for an empty store, which has no object.
    pub number: u64,
    pub last_result_hash: Hash,
    /// They cover consecutive heights from 1 on.
    pub segments: Vec<Segment>,
}

/// Its version is also that of the packs.
impl Metadata for Catalog {
    const MAGIC: &'static [u8; 8] = b"MESACTLG";
}

impl Catalog {
    pub fn new(chain_id: ChainId) -> Self {
        Self { chain_id, number: 0, last_result_hash: Hash::ZERO, segments: Vec::new() }
    }

    pub fn get_last_height(&self) -> u64 {
        self.segments.last().map_or(0, |segment| segment.heights.end - 1)
    }

    pub fn find_segment(&self, height: u64) -> Result<&Segment> {
        let segment = self.segments.iter().find(|segment| segment.heights.contains(&height));
        segment.ok_or(StorageError::HistoryUnavailable { first_height: height, last_height: height })
    }
}

pub(super) fn format_catalog_name(number: u64) -> String {
    format!("{CATALOG_PREFIX}/{:09}/{number:012}", number / CATALOGS_PER_PREFIX)
}

impl HistoryStore {
    fn read_catalog(&self, number: u64) -> Result<Option<Catalog>> {
        let name = format_catalog_name(number);
        let path = Path::new(&name);
        let catalog = match self.get_config().objects.read_object(&name, None) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => Catalog::decode_framed(&result.add_context("read", path)?, path)?,
        };
        let (expected, actual) = (self.chain_id, catalog.chain_id);
        if actual != expected {
            return Err(StorageError::WrongChain { path: path.into(), expected, actual });
        }
        if catalog.number != number {
            return Err(StorageError::from_corruption(path, format!("it has the number {}", catalog.number)));
        }
        Ok(Some(catalog))
    }

    /// Returns `None` if the catalog is absent or damaged.
    pub(super) fn find_intact_catalog(&self, number: u64) -> Result<Option<Catalog>> {
        match self.read_catalog(number) {
            Err(error) if error.is_damage() => Ok(None),
            result => result,
        }
    }

    /// Returns the last intact catalog before those in which `root` has `height`. Catalog `end_number` is one of those.
    pub(super) fn find_earlier_catalog(
        &self,
        root: &PageReference,
        height: u64,
        end_number: u64,
    ) -> Result<Arc<Catalog>> {
        if let Some(earlier) = self.earlier_catalogs.get(&root.hash) {
            return Ok(earlier);
        }
        let (mut earlier, mut numbers) = (Catalog::new(self.chain_id), 1..end_number);
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            let mut candidates = (middle..numbers.end).take(MAX_SKIPPED_CATALOGS);
            match candidates.find_map(|number| self.find_intact_catalog(number).transpose()).transpose()? {
                Some(catalog) if !catalog.find_segment(height).is_ok_and(|found| found.blocks == *root) => {
                    (numbers.start, earlier) = (catalog.number + 1, catalog);
                }
                _ => numbers.end = middle,
            }
        }
        let earlier = Arc::new(earlier);
        // An unmounted store has no catalog, but only temporarily.
        if earlier.number > 0 {
            self.earlier_catalogs.insert(root.hash, earlier.clone());
        }
        Ok(earlier)
    }

    /// Fails for a store that was emptied or unmounted during the commit of catalog `number`. A writer would otherwise
    /// extend it, and validators would prune blocks that the restored store lacks.
    fn check_earlier_catalogs(&self, number: u64) -> Result<()> {
        let is_absent = |number| match self.read_catalog(number) {
            Err(error) if error.is_damage() => Ok(false),
            result => result.map(|catalog| catalog.is_none()),
        };
        if number <= 1 {
            return Ok(());
        }
        // One unreadable catalog is harmless if the other is present.
        let is_first_absent = is_absent(1);
        if is_first_absent != Ok(false) && is_absent(number - 1)? && is_first_absent? {
            let reason =
                format!("catalogs 1 and {} are absent, so the store has lost its content", number - 1);
            return Err(StorageError::from_corruption(Path::new(&format_catalog_name(number)), reason));
        }
        Ok(())
    }

    fn find_newest_catalog(&self) -> Result<Catalog> {
        for prefix_number in self.pages.list_numbers(CATALOG_PREFIX)?.into_iter().rev() {
            if let Some(number) =
                self.pages.list_numbers(&format!("{CATALOG_PREFIX}/{prefix_number:09}"))?.pop()
            {
                let catalog = self.read_catalog(number)?.ok_or(ErrorKind::NotFound.into());
                return catalog.add_context("read", Path::new(&format_catalog_name(number)));
            }
        }
        Ok(Catalog::new(self.chain_id))
    }

    /// Reads the newest catalog. On a writer or a validator, it fails if the store has lost an earlier result.
    pub(super) fn load_catalog(&self) -> Result<Arc<Catalog>> {
        let (catalog, watermark_result) = self.poll_catalog()?;
        watermark_result.map(|()| catalog)
    }

    /// Returns the newest catalog, and the result of its check for a rollback. Only reads may use it if that has failed.
    pub(super) fn poll_catalog(&self) -> Result<(Arc<Catalog>, Result<()>)> {
        let mut known = self.catalog.lock();
        if known.number == 0 || self.read_catalog(known.number)?.as_ref() != Some(&known) {
            *known = self.find_newest_catalog()?.into();
        }
        while let Some(next) = self.read_catalog(known.number + 1)? {
            *known = next.into();
        }
        self.check_earlier_catalogs(known.number)?;
        let watermark_result =
            self.watermark.as_ref().map_or(Ok(()), |watermark| watermark.lock().record_catalog(self, &known));
        Ok((known.clone(), watermark_result))
    }

    /// Replaces `segment` by those of `parts` that have a height, unless the newest catalog no longer lists it.
    pub(super) fn replace_segment<const N: usize>(
        &self,
        segment: &Segment,
        parts: [Segment; N],
    ) -> Result<()> {
        self.commit_change(|catalog| {
            let Some(index) = catalog.segments.iter().position(|listed| listed == segment) else {
                return Ok(false);
            };
            catalog
                .segments
                .splice(index..=index, parts.iter().filter(|part| !part.heights.is_empty()).cloned());
            Ok(true)
        })
        .map(drop)
    }

    /// Commits the change that `apply_change` makes to the newest catalog, unless that returns `false`. Returns whether it
    /// did. After an error, the change may be committed.
    pub(super) fn commit_change(
        &self,
        mut apply_change: impl FnMut(&mut Catalog) -> Result<bool>,
    ) -> Result<bool> {
        loop {
            let mut catalog = Catalog::clone(&*self.load_catalog()?);
            catalog.number += 1;
            if !apply_change(&mut catalog)? {
                return Ok(false);
            }
            let name = format_catalog_name(catalog.number);
            let result = self.get_config().objects.create_object(&name, catalog.encode_framed().into());
            // A request that the client has repeated can conflict with itself, so only the content tells who has won.
            match self.read_catalog(catalog.number)? {
                Some(stored) if stored == catalog => return Ok(true),
                Some(_) => {}
                None => {
                    return result
                        .and(Err(ErrorKind::NotFound.into()))
                        .add_context("write", Path::new(&name));
                }
            }
        }
    }
}
