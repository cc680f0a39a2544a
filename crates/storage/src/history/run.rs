//! An immutable sorted run of index entries, stored as a static B+ tree of checksummed pages.
//!
//! The leaf pages come first. Each further level holds the first entry of each page of the level below, up to a
//! level of one page. A run keeps nothing in memory.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};

use super::keys::{IndexScan, pack_entry};
use super::query::describe_gap;
use crate::background::{PacedWriter, StopSignal};
use crate::checksum::compute_checksum;
use crate::direct_io::DirectReader;
use crate::error::{Result, StorageError};
use crate::files::{self, NamedFile};

/// A page is this many entries, padded with `PADDING`, and a checksum.
const PAGE_ENTRIES: usize = 511;
const MERGE_READ_BYTES: usize = 256 << 10;
const PADDING: u64 = u64::MAX;
type Page = [u64; PAGE_ENTRIES + 1];

fn compute_page_checksum(page: &Page, page_index: u64) -> u64 {
    page_index << 32 | u64::from(compute_checksum(bytemuck::cast_slice(&page[..PAGE_ENTRIES])))
}

/// What a volume's manifest records about a run.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct RunInfo {
    /// The heights whose receipts the run indexes. They are also its file name.
    pub heights: Range<u64>,
    pub entry_count: u64,
}

impl RunInfo {
    pub fn get_path(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{:016}-{:016}.run", self.heights.start, self.heights.end))
    }
}

/// Deletes every run of the volume in `directory`, durably.
pub(crate) fn remove_runs(directory: &Path) -> Result<()> {
    for name in files::list_names(directory)?.iter().filter(|name| name.ends_with(".run")) {
        files::remove_file(&directory.join(name))?;
    }
    files::sync_directory(directory)
}

pub(super) struct Run {
    pub info: RunInfo,
    is_damaged: AtomicBool,
    /// The page indexes of each level, from the leaves up.
    levels: Vec<Range<u64>>,
    file: NamedFile,
}

impl Run {
    /// Opens a run without reading it. One that is absent or has the wrong length is damaged.
    pub fn open(directory: &Path, info: RunInfo) -> Result<Self> {
        let (mut levels, mut start, mut entry_count) = (Vec::new(), 0, info.entry_count);
        while entry_count > u64::from(!levels.is_empty()) {
            entry_count = entry_count.div_ceil(PAGE_ENTRIES as u64);
            levels.push(start..start + entry_count);
            start += entry_count;
        }
        let file = NamedFile::open_writable(&info.get_path(directory))?;
        let (actual, expected) = (file.get_length()?, start * size_of::<Page>() as u64);
        let run = Self { info, is_damaged: AtomicBool::new(false), levels, file };
        if actual != expected {
            let reason = format!("the file has {actual} bytes, expected {expected}");
            run.note_damage(StorageError::from_corruption(&run.file.path, reason));
        }
        Ok(run)
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    pub fn get_page_count(&self) -> u64 {
        self.levels.last().map_or(0, |pages| pages.end)
    }

    /// Marks the run for a rebuild if `error` is damage, which readers then see as unavailable history.
    pub fn note_damage(&self, error: StorageError) -> StorageError {
        if !error.is_damage() {
            return error;
        }
        if !self.is_damaged.swap(true, Ordering::Relaxed) {
            tracing::warn!(heights = ?self.info.heights, %error, "a history index is damaged and will be rebuilt");
        }
        describe_gap(&self.info.heights)
    }

    /// Writes and publishes a run of the ascending entries that `get_next_entry` returns.
    pub fn write(
        directory: &Path,
        heights: Range<u64>,
        bytes_per_second: u64,
        stop: &StopSignal,
        mut get_next_entry: impl FnMut() -> Result<Option<u64>>,
    ) -> Result<Self> {
        let mut info = RunInfo { heights, entry_count: 0 };
        let path = info.get_path(directory);
        let file = NamedFile::create_temporary(&path)?;
        let mut pages =
            PageWriter { writer: PacedWriter::new(&file, bytes_per_second, stop)?, page_count: 0 };
        let mut first_entries;
        (info.entry_count, first_entries) = pages.write_level(&mut get_next_entry)?;
        while first_entries.len() > 1 {
            let mut entries = first_entries.into_iter();
            (_, first_entries) = pages.write_level(&mut || Ok(entries.next()))?;
        }
        pages.writer.finish()?;
        file.publish_file(&path)?;
        Self::open(directory, info)
    }

    /// Writes one run with the entries of `runs`, which cover consecutive heights.
    pub fn merge_runs(
        directory: &Path,
        runs: &[Arc<Run>],
        bytes_per_second: u64,
        stop: &StopSignal,
    ) -> Result<Self> {
        let heights = runs[0].info.heights.start..runs[runs.len() - 1].info.heights.end;
        let open_input = |run| {
            Ok(MergeInput { cursor: Cursor::open_sequential(run)?, page_index: 0, entries: Vec::new() })
        };
        let mut inputs = runs.iter().map(|run| open_input(run)).collect::<Result<Vec<_>>>()?;
        let (mut batch, mut position) = (Vec::new(), 0);
        Self::write(directory, heights, bytes_per_second, stop, || {
            if position >= batch.len() {
                merge_next_batch(&mut inputs, &mut batch)?;
                position = 0;
            }
            position += 1;
            Ok(batch.get(position - 1).copied())
        })
    }

    pub fn open_cursor(&self) -> Cursor<'_> {
        Cursor { run: self, pages: Vec::new(), sequential_reader: None }
    }
}

/// One run of a merge, with the entries that are read but not merged yet.
struct MergeInput<'a> {
    cursor: Cursor<'a>,
    /// The next leaf page.
    page_index: u64,
    entries: Vec<u64>,
}

/// Replaces `batch` by the lowest remaining entries of `inputs`, ascending. It is empty only after the last.
#[inline(never)]
fn merge_next_batch(inputs: &mut [MergeInput<'_>], batch: &mut Vec<u64>) -> Result<()> {
    for MergeInput { cursor, page_index, entries } in inputs.iter_mut() {
        let unread_count = cursor.run.info.entry_count.saturating_sub(*page_index * PAGE_ENTRIES as u64);
        if entries.len() < PAGE_ENTRIES && unread_count > 0 {
            entries.extend(&cursor.get_page(0, *page_index)?[..PAGE_ENTRIES.min(unread_count as usize)]);
            *page_index += 1;
        }
    }
    batch.clear();
    if let Some(bound) = inputs.iter().filter_map(|input| input.entries.last().copied()).min() {
        for MergeInput { entries, .. } in inputs {
            batch.extend(entries.drain(..entries.partition_point(|entry| *entry <= bound)));
        }
    }
    // The stable sort finds the sorted parts and merges them without branches.
    batch.sort();
    Ok(())
}

struct PageWriter<'a> {
    writer: PacedWriter<'a>,
    page_count: u64,
}

impl PageWriter<'_> {
    /// Writes one level. Returns its entry count and the first entry of each of its pages.
    fn write_level(
        &mut self,
        get_next_entry: &mut impl FnMut() -> Result<Option<u64>>,
    ) -> Result<(u64, Vec<u64>)> {
        let (mut entry_count, mut first_entries) = (0, Vec::new());
        while let Some(first_entry) = get_next_entry()? {
            let mut page: Page = [PADDING; _];
            page[0] = first_entry;
            entry_count += 1;
            for element in &mut page[1..PAGE_ENTRIES] {
                let Some(entry) = get_next_entry()? else { break };
                *element = entry;
                entry_count += 1;
            }
            page[PAGE_ENTRIES] = compute_page_checksum(&page, self.page_count);
            self.writer.append_bytes(bytemuck::bytes_of(&page))?;
            self.page_count += 1;
            first_entries.push(first_entry);
        }
        Ok((entry_count, first_entries))
    }
}

/// Reads a run through a cache of one page per level, so lookups of ascending keys read each page once.
pub(super) struct Cursor<'a> {
    run: &'a Run,
    /// Each page with its index, from the leaves up.
    pages: Vec<(Option<u64>, Page)>,
    /// A merge or a scrub reads around the page cache, and a lookup through it.
    sequential_reader: Option<DirectReader>,
}

impl<'a> Cursor<'a> {
    pub fn open_sequential(run: &'a Run) -> Result<Self> {
        Self::open_without_marking(run).map_err(|error| run.note_damage(error))
    }

    /// Like [`Self::open_sequential`], but a failure does not mark the run, which a pruning or a merge may have deleted.
    pub fn open_without_marking(run: &'a Run) -> Result<Self> {
        Ok(Self { sequential_reader: Some(DirectReader::open(&run.file.path)?), ..run.open_cursor() })
    }

    #[inline]
    pub fn get_page(&mut self, level: usize, page_index: u64) -> Result<&Page> {
        if self.pages.get(level).is_none_or(|cached| cached.0 != Some(page_index)) {
            self.load_page(level, page_index).map_err(|error| self.run.note_damage(error))?;
        }
        Ok(&self.pages[level].1)
    }

    #[inline(never)]
    fn load_page(&mut self, level: usize, page_index: u64) -> Result<()> {
        self.pages.resize(self.pages.len().max(level + 1), (None, [0; _]));
        let (file, (cached_index, page)) = (&self.run.file, &mut self.pages[level]);
        *cached_index = None;
        let (bytes, offset) = (bytemuck::bytes_of_mut(page), page_index * size_of::<Page>() as u64);
        match &mut self.sequential_reader {
            Some(reader) => {
                bytes.copy_from_slice(reader.read_ahead(offset, bytes.len(), MERGE_READ_BYTES)?)
            }
            None => file.read_into(bytes, offset)?,
        }
        if page[PAGE_ENTRIES] != compute_page_checksum(page, page_index) {
            return Err(StorageError::from_corruption(
                &file.path,
                format!("page {page_index} has an invalid checksum"),
            ));
        }
        *cached_index = Some(page_index);
        Ok(())
    }

    /// Returns the entry at `position`, or `PADDING` beyond the last.
    #[inline]
    fn get_entry(&mut self, position: u64) -> Result<u64> {
        if position >= self.run.info.entry_count {
            return Ok(PADDING);
        }
        Ok(self.get_page(0, position / PAGE_ENTRIES as u64)?[(position % PAGE_ENTRIES as u64) as usize])
    }

    fn count_entries_below(&mut self, bound: u64) -> Result<u64> {
        // The count at one level is one more than the index of the page to read at the level below.
        let mut count = 0u64;
        for (level, pages) in self.run.levels.iter().enumerate().rev() {
            let page_offset = count.saturating_sub(1);
            let page = self.get_page(level, pages.start + page_offset)?;
            count = page_offset * PAGE_ENTRIES as u64
                + page[..PAGE_ENTRIES].partition_point(|entry| *entry < bound) as u64;
        }
        Ok(count)
    }

    pub fn find_ordinals(&mut self, scan: &IndexScan) -> Result<Vec<u32>> {
        if self.run.is_damaged() {
            return Err(describe_gap(&self.run.info.heights));
        }
        let bounds = pack_entry(scan.key, scan.start)..pack_entry(scan.key, scan.end);
        let (mut position, step) = match scan.is_descending {
            true => (self.count_entries_below(bounds.end)?.wrapping_sub(1), -1),
            false => (self.count_entries_below(bounds.start)?, 1),
        };
        let mut ordinals = Vec::new();
        while ordinals.len() < scan.limit {
            let entry = self.get_entry(position)?;
            if !bounds.contains(&entry) {
                break;
            }
            ordinals.push(entry as u32);
            position = position.wrapping_add_signed(step);
        }
        Ok(ordinals)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_run(directory: &Path, heights: Range<u64>, entries: &[u64]) -> Arc<Run> {
        let mut entries = entries.iter().copied();
        Arc::new(
            Run::write(directory, heights, u64::MAX, &StopSignal::default(), || Ok(entries.next())).unwrap(),
        )
    }

    #[test]
    fn merged_run_matches_a_linear_search_at_every_tree_depth() {
        let directory = tempfile::tempdir().unwrap();
        for entry_count in [0, 1, 511, 512, 1022, 511 * 511, 511 * 511 + 1] {
            // Key 10 has half of the entries and spans many pages; odd keys are absent.
            let get_key = |ordinal: u32| if ordinal.is_multiple_of(2) { 10 } else { ordinal % 1009 * 2 };
            let runs = [(0..1, 0..entry_count / 3), (1..2, entry_count / 3..entry_count)].map(
                |(heights, ordinals)| {
                    let mut entries: Vec<_> =
                        ordinals.map(|ordinal| pack_entry(get_key(ordinal), ordinal)).collect();
                    entries.sort_unstable();
                    write_run(directory.path(), heights, &entries)
                },
            );
            let run = Run::merge_runs(directory.path(), &runs, u64::MAX, &StopSignal::default()).unwrap();
            assert_eq!(run.info, RunInfo { heights: 0..2, entry_count: entry_count.into() });
            for key in [0, 1, 2, 10, 11, 2016, u32::MAX] {
                for (start, end, is_descending) in
                    [(0, u32::MAX, false), (0, u32::MAX, true), (7, 900, false), (7, 900, true)]
                {
                    let mut expected: Vec<_> =
                        (start..end.min(entry_count)).filter(|ordinal| get_key(*ordinal) == key).collect();
                    if is_descending {
                        expected.reverse();
                    }
                    expected.truncate(1200);
                    let scan = IndexScan { key, start, end, is_descending, limit: 1200 };
                    assert_eq!(
                        run.open_cursor().find_ordinals(&scan).unwrap(),
                        expected,
                        "{scan:?} of {entry_count} entries"
                    );
                }
            }
        }
    }
}
