//! Reads, hashes and encodes one segment. Its file has one blob of [packed](super::packing) records per page, and no
//! height, so an unchanged segment needs only a new name.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_auditor::segments::{SUBTREE_LEVEL_COUNT, compute_subtree_root};
use mesa_types::Hash;

use super::blobs::{Blob, BlobFile, BlobWriter};
use super::manifest::{PAGE_LEVEL_COUNT, SUBTREE_PAGES};
use super::packing::{pack_records, unpack_records};
use super::words::{Run, WORD_BYTES, list_runs, visit_words};
use super::{Manifest, PAGE_RECORDS, Page, SegmentId};
use crate::error::{Result, StorageError};
use crate::files::Metadata;

#[derive(BorshSerialize, BorshDeserialize)]
struct SegmentIndex {
    /// Ascending.
    pages: Vec<(Page, Blob)>,
}

impl Metadata for SegmentIndex {
    const MAGIC: &'static [u8; 8] = b"MESASEGM";
}

/// Passes a file of `pages` to `append_bytes`. `read_page` fills its buffer with the records of a page.
pub(super) fn write_pages(
    pages: &[Page],
    mut read_page: impl FnMut(Page, &mut [u8]) -> Result<()>,
    append_bytes: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    let (mut writer, mut index) = (BlobWriter::new(append_bytes), SegmentIndex { pages: Vec::new() });
    let (mut records, mut packed) = (Vec::new(), Vec::new());
    for &page in pages {
        records.resize(page.get_byte_count(), 0);
        read_page(page, &mut records)?;
        packed.clear();
        pack_records(&records, page.get_record_size(), &mut packed);
        index.pages.push((page, writer.write_blob(&packed)?));
    }
    writer.write_index(&index)
}

/// Has the auditor hash `pages`. Returns the first page and the root of each subtree.
pub(super) fn hash_pages(
    pages: &[Page],
    mut read_page: impl FnMut(Page, &mut [u8]) -> Result<()>,
) -> Result<Vec<(Page, Hash)>> {
    let (mut records, mut roots) = (Vec::new(), Vec::new());
    let get_subtree = |page: &Page| (page.table, page.index / SUBTREE_PAGES);
    for pages in pages.chunk_by(|first, second| get_subtree(first) == get_subtree(second)) {
        let mut nodes = Vec::new();
        for &page in pages {
            records.resize(page.get_byte_count(), 0);
            read_page(page, &mut records)?;
            nodes.extend(compute_subtree_root(page.get_record_size(), &records, PAGE_LEVEL_COUNT));
        }
        let root = compute_subtree_root(size_of::<Hash>(), &nodes, SUBTREE_LEVEL_COUNT - PAGE_LEVEL_COUNT);
        roots.push((pages[0], Hash(root)));
    }
    Ok(roots)
}

/// A segment's file under later changes. Every byte of both may come from a peer.
pub struct SegmentReader {
    /// The path that errors name.
    path: PathBuf,
    /// Without a file, all records start as zeros.
    file: Option<Arc<BlobFile>>,
    pages: Vec<(Page, Blob)>,
    changes: Vec<u8>,
    /// By table and page, and then in the order in which they apply.
    runs: Vec<Run>,
}

impl SegmentReader {
    pub(super) fn new(path: &Path, file: Option<Arc<BlobFile>>) -> Result<Self> {
        let index = file.as_ref().map(|file| file.read_index::<SegmentIndex>()).transpose()?;
        let pages = index.map_or(Vec::new(), |index| index.pages);
        Ok(Self { path: path.to_owned(), file, pages, changes: Vec::new(), runs: Vec::new() })
    }

    /// Opens the segment file at `path`.
    pub fn open(path: &Path) -> Result<Self> {
        Self::new(path, Some(BlobFile::open(path)?.into()))
    }

    /// Reads the result of [`Self::encode_segment`].
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self> {
        let path = Path::new("a downloaded segment");
        Self::new(path, Some(BlobFile::from_bytes(path, bytes).into()))
    }

    /// Returns a segment whose records are zeros.
    pub fn create_empty() -> Self {
        Self::new(Path::new("a new segment"), None).expect("no file is read")
    }

    /// Returns the path of the file, if no change follows it.
    pub(super) fn find_sole_path(&self) -> Option<&Path> {
        self.file.as_ref().filter(|_| self.changes.is_empty()).map(|file| &*file.path)
    }

    fn describe_malformed_changes(&self) -> StorageError {
        let reason = format!("the changes to {} are malformed", self.path.display());
        StorageError::Inconsistent { reason }
    }

    /// Applies `changes`, a result of [`super::ChangeLog::read_changes`], after those that it has.
    pub fn add_changes(&mut self, changes: &[u8]) -> Result<()> {
        let offset = self.changes.len();
        self.changes.extend_from_slice(changes);
        self.runs.extend(list_runs(&self.changes, offset).ok_or_else(|| self.describe_malformed_changes())?);
        self.runs.sort_by_key(|run| (run.table, run.page_index));
        Ok(())
    }

    /// Fills `records`, which has the length of `page`.
    pub fn read_page(&self, page: Page, records: &mut [u8]) -> Result<()> {
        assert_eq!(records.len(), page.get_byte_count());
        let key = (page.table, page.index);
        match (&self.file, self.pages.binary_search_by_key(&key, |(page, _)| (page.table, page.index))) {
            (Some(file), Ok(position)) => unpack_page(file, self.pages[position], records)?,
            _ => records.fill(0),
        }
        let words = records.as_chunks_mut::<WORD_BYTES>().0;
        let runs = &self.runs[self.runs.partition_point(|run| (run.table, run.page_index) < key)..];
        for run in runs.iter().take_while(|run| (run.table, run.page_index) == key) {
            let set_word = |index, value: u64| {
                words.get_mut(index).map(|word: &mut [u8; 8]| *word = value.to_le_bytes())
            };
            visit_words(&self.changes[run.bytes.clone()], set_word)
                .ok_or_else(|| self.describe_malformed_changes())?;
        }
        Ok(())
    }

    /// Returns a file of `segment` with the lengths of `manifest`.
    pub fn encode_segment(&self, manifest: &Manifest, segment: SegmentId) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let append_bytes = |part: &[u8]| {
            bytes.extend_from_slice(part);
            Ok(())
        };
        write_pages(
            &manifest.list_pages(segment),
            |page, records| self.read_page(page, records),
            append_bytes,
        )?;
        Ok(bytes)
    }

    /// Fails with [`StorageError::Inconsistent`] unless the auditor hashes the records to the roots that `manifest` has for
    /// `segment`. `visit_page` gets each page before that is known.
    pub fn verify_roots(
        &self,
        manifest: &Manifest,
        segment: SegmentId,
        mut visit_page: impl FnMut(Page, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let read_page =
            |page, records: &mut [u8]| self.read_page(page, records).and_then(|()| visit_page(page, records));
        for (page, actual) in hash_pages(&manifest.list_pages(segment), read_page)? {
            let (expected, height) = (manifest.get_root(page), manifest.header.height);
            if actual != expected {
                let (path, table) = (self.path.display(), page.table);
                let reason = format!(
                    "{path} gives table {table} the root {actual} at height {height}, expected {expected}"
                );
                return Err(StorageError::Inconsistent { reason });
            }
        }
        Ok(())
    }

    /// Reads the whole file, and calls `count_bytes` with the length of each part that has its checksum.
    pub(super) fn verify_checksums(&self, mut count_bytes: impl FnMut(u64) -> Result<()>) -> Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        self.pages
            .iter()
            .try_for_each(|(_, blob)| file.read_blob(*blob, |bytes| count_bytes(bytes.len() as u64)))
    }
}

/// `records` may be longer or shorter than the stored page.
fn unpack_page(file: &BlobFile, (page, blob): (Page, Blob), records: &mut [u8]) -> Result<()> {
    let describe_damage = || file.describe_damage(format!("{page:?} is malformed"));
    let unpack_into = |records: &mut [u8]| {
        file.read_blob(blob, |packed| {
            unpack_records(packed, page.get_record_size(), records).ok_or_else(describe_damage)
        })
    };
    if page.record_count > PAGE_RECORDS {
        return Err(describe_damage());
    }
    if let Some((stored, appended)) = records.split_at_mut_checked(page.get_byte_count()) {
        appended.fill(0);
        return unpack_into(stored);
    }
    let mut stored = vec![0; page.get_byte_count()];
    unpack_into(&mut stored)?;
    records.copy_from_slice(&stored[..records.len()]);
    Ok(())
}
