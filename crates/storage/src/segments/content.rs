//! Reads the specification's encoding of a snapshot from a manifest, its segments and the change log.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use mesa_auditor::segments::TableLayout;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::batch::SegmentSource;
use super::manifest::SUBTREE_PAGES;
use super::{ChangeLog, Manifest, PAGE_RECORDS, Page, SegmentDirectory, SegmentId, SegmentReader};
use crate::error::{Result, StorageError};
use crate::files::raise_descriptor_limit;

/// The most segments whose changes are in memory. A reader needs one per thread.
const MAX_CACHED_SEGMENTS: usize = 64;
/// A rotation may rename or remove a file during the listing, or before it is opened.
const MAX_OPEN_ATTEMPTS: usize = 4;

enum Extent {
    Bytes(Vec<u8>),
    Records(TableLayout),
}

type CachedSegment = Arc<OnceLock<Result<SegmentReader>>>;

/// Holds every file open, so it stays readable while a rotation replaces them.
pub(crate) struct SegmentedContent {
    path: PathBuf,
    manifest: Manifest,
    log: ChangeLog,
    sources: FxHashMap<SegmentId, SegmentSource>,
    /// Each after its offset.
    extents: Vec<(u64, Extent)>,
    pub length: u64,
    segments: Mutex<VecDeque<(SegmentId, CachedSegment)>>,
    /// The last page of which a read took only a part.
    partial_page: Mutex<Option<(Page, Arc<Vec<u8>>)>>,
}

impl SegmentedContent {
    /// Opens the manifest at `path`. Its segments and batches must be beside it.
    pub fn open(path: &Path) -> Result<Self> {
        let (manifest, directory) =
            (Manifest::read(path)?, SegmentDirectory::new(mesa_files::get_parent(path)));
        raise_descriptor_limit();
        let open_files = || {
            let log = directory.open_changes(manifest.header.height)?;
            let open_source = |segment| Ok((segment, log.open_source(segment)?));
            Ok((manifest.list_segments().into_iter().map(open_source).collect::<Result<_>>()?, log))
        };
        let mut result = open_files();
        for _ in 1..MAX_OPEN_ATTEMPTS {
            if result.as_ref().is_err_and(StorageError::is_damage) {
                result = open_files();
            }
        }
        let (sources, log) = result?;
        let (extents, length) = (list_extents(&manifest), manifest.get_content_length());
        Ok(Self {
            path: path.to_owned(),
            manifest,
            log,
            sources,
            extents,
            length,
            segments: Mutex::default(),
            partial_page: Mutex::default(),
        })
    }

    fn read_page(&self, page: Page, records: &mut [u8]) -> Result<()> {
        let (segment, mut segments) = (SegmentId::from_page(page.table, page.index), self.segments.lock());
        let position = segments.iter().position(|entry| entry.0 == segment);
        let cached =
            position.and_then(|position| segments.remove(position)).map(|entry| entry.1).unwrap_or_default();
        // Readers ascend, so none needs a subtree again after its last page.
        if !(page.index + 1).is_multiple_of(SUBTREE_PAGES) {
            segments.push_front((segment, cached.clone()));
            segments.truncate(MAX_CACHED_SEGMENTS);
        }
        drop(segments);
        let reader = cached.get_or_init(|| self.log.read_source(segment, &self.sources[&segment]));
        reader.as_ref().map_err(Clone::clone)?.read_page(page, records)
    }

    /// Fills the start of `buffer` from `offset` in the records of a table, up to a page's end. Returns that length.
    fn read_records(&self, layout: TableLayout, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let page_bytes = u64::from(PAGE_RECORDS) * layout.record_size as u64;
        let page =
            Page::new(layout.number, (offset / page_bytes) as u32, self.manifest.get_length(layout.number));
        let start = (offset % page_bytes) as usize;
        if let Some(records) = buffer.get_mut(..page.get_byte_count()).filter(|_| start == 0) {
            return self.read_page(page, records).map(|()| records.len());
        }
        let cached = self.partial_page.lock().clone().filter(|entry| entry.0 == page);
        let records = match cached {
            Some((_, records)) => records,
            None => {
                let mut records = vec![0; page.get_byte_count()];
                self.read_page(page, &mut records)?;
                self.partial_page.lock().insert((page, records.into())).1.clone()
            }
        };
        Ok(copy_prefix(&records[start..], buffer))
    }

    /// Fills `buffer` with the encoding from `offset` on.
    pub fn read_into(&self, mut buffer: &mut [u8], mut offset: u64) -> Result<()> {
        if offset.saturating_add(buffer.len() as u64) > self.length {
            return Err(StorageError::from_corruption(&self.path, "a read ends beyond its content"));
        }
        while !buffer.is_empty() {
            let (start, extent) = &self.extents[self.extents.partition_point(|entry| entry.0 <= offset) - 1];
            let length = match extent {
                Extent::Bytes(bytes) => copy_prefix(&bytes[(offset - start) as usize..], buffer),
                Extent::Records(layout) => self.read_records(*layout, offset - start, buffer)?,
            };
            (buffer, offset) = (&mut buffer[length..], offset + length as u64);
        }
        Ok(())
    }
}

fn copy_prefix(source: &[u8], target: &mut [u8]) -> usize {
    let length = source.len().min(target.len());
    target[..length].copy_from_slice(&source[..length]);
    length
}

fn list_extents(manifest: &Manifest) -> Vec<(u64, Extent)> {
    let mut bytes = manifest.header.encode(manifest.select_version());
    bytes.extend_from_slice(bytemuck::bytes_of(&manifest.global));
    let (mut extents, mut offset) = (Vec::new(), 0);
    for layout in manifest.iter_layouts() {
        bytes.extend_from_slice(&manifest.get_length(layout.number).to_le_bytes());
        match manifest.tables.get(&layout.number) {
            Some(table) if layout.has_subtrees() => {
                let records_offset = offset + bytes.len() as u64;
                extents.push((offset, Extent::Bytes(std::mem::take(&mut bytes))));
                extents.push((records_offset, Extent::Records(layout)));
                offset = records_offset + u64::from(table.length) * layout.record_size as u64;
            }
            Some(table) => bytes.extend_from_slice(&table.content),
            None => {}
        }
    }
    extents.push((offset, Extent::Bytes(bytes)));
    extents
}
