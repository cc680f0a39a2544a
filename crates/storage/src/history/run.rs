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
use crate::background::{PacedWriter, StopSignal};
use crate::checksum::compute_checksum;
use crate::direct_io::DirectReader;
use crate::error::{Result, StorageError};
use crate::files::NamedFile;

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

pub(super) struct Run {
    pub info: RunInfo,
    /// Set when a read finds an invalid page.
    pub is_damaged: AtomicBool,
    file: NamedFile,
}

impl Run {
    /// Opens a run without reading it. An absent file becomes an empty one, which reads as damaged.
    pub fn open(directory: &Path, info: RunInfo) -> Result<Self> {
        let file = NamedFile::open_writable(&info.get_path(directory))?;
        Ok(Self { info, is_damaged: AtomicBool::new(false), file })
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
        let mut cursors = runs.iter().map(|run| Cursor::open_sequential(run)).collect::<Result<Vec<_>>>()?;
        let mut positions = vec![0; runs.len()];
        let mut heads = cursors.iter_mut().map(|cursor| cursor.get_entry(0)).collect::<Result<Vec<_>>>()?;
        Self::write(directory, heights, bytes_per_second, stop, || {
            let (index, entry) =
                heads.iter().copied().enumerate().min_by_key(|head| head.1).unwrap_or((0, PADDING));
            if entry == PADDING {
                return Ok(None);
            }
            positions[index] += 1;
            heads[index] = cursors[index].get_entry(positions[index])?;
            Ok(Some(entry))
        })
    }

    pub fn find_ordinals(&self, scan: &IndexScan) -> Result<Vec<u32>> {
        let bounds = pack_entry(scan.key, scan.start)..pack_entry(scan.key, scan.end);
        let mut cursor = Cursor::new(self);
        let (mut position, step) = match scan.is_descending {
            true => (cursor.count_entries_below(bounds.end)?.wrapping_sub(1), -1),
            false => (cursor.count_entries_below(bounds.start)?, 1),
        };
        let mut ordinals = Vec::new();
        while ordinals.len() < scan.limit {
            let entry = cursor.get_entry(position)?;
            if !bounds.contains(&entry) {
                break;
            }
            ordinals.push(entry as u32);
            position = position.wrapping_add_signed(step);
        }
        Ok(ordinals)
    }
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

/// Reads a run through a cache of one page.
struct Cursor<'a> {
    run: &'a Run,
    page: Page,
    page_index: Option<u64>,
    /// A merge reads around the page cache, and a lookup through it.
    sequential_reader: Option<DirectReader>,
}

impl<'a> Cursor<'a> {
    fn new(run: &'a Run) -> Self {
        Self { run, page: [0; _], page_index: None, sequential_reader: None }
    }

    fn open_sequential(run: &'a Run) -> Result<Self> {
        Ok(Self { sequential_reader: Some(DirectReader::open(&run.file.path)?), ..Self::new(run) })
    }

    #[inline(never)]
    fn load_page(&mut self, page_index: u64) -> Result<()> {
        let file = &self.run.file;
        self.page_index = None;
        let (page, offset) = (bytemuck::bytes_of_mut(&mut self.page), page_index * size_of::<Page>() as u64);
        let result = match &mut self.sequential_reader {
            Some(reader) => reader
                .read_ahead(offset, page.len(), MERGE_READ_BYTES)
                .map(|bytes| page.copy_from_slice(bytes)),
            None => file.read_into(page, offset),
        };
        let result = result.and_then(|()| {
            match self.page[PAGE_ENTRIES] == compute_page_checksum(&self.page, page_index) {
                true => Ok(()),
                false => Err(StorageError::from_corruption(
                    &file.path,
                    format!("page {page_index} has an invalid checksum"),
                )),
            }
        });
        match &result {
            Ok(()) => self.page_index = Some(page_index),
            Err(error) => _ = self.run.is_damaged.fetch_or(error.is_damage(), Ordering::Relaxed),
        }
        result
    }

    /// Returns the entry at `position`, or `PADDING` beyond the last.
    #[inline]
    fn get_entry(&mut self, position: u64) -> Result<u64> {
        if position >= self.run.info.entry_count {
            return Ok(PADDING);
        }
        let page_index = position / PAGE_ENTRIES as u64;
        if self.page_index != Some(page_index) {
            self.load_page(page_index)?;
        }
        Ok(self.page[(position % PAGE_ENTRIES as u64) as usize])
    }

    fn count_entries_below(&mut self, bound: u64) -> Result<u64> {
        let mut level_starts = Vec::new();
        let (mut next_start, mut entry_count) = (0, self.run.info.entry_count);
        while entry_count > u64::from(!level_starts.is_empty()) {
            level_starts.push(next_start);
            entry_count = entry_count.div_ceil(PAGE_ENTRIES as u64);
            next_start += entry_count;
        }
        // The count at one level is one more than the index of the page to read at the level below.
        let mut count = 0u64;
        for level_start in level_starts.into_iter().rev() {
            let page_offset = count.saturating_sub(1);
            self.load_page(level_start + page_offset)?;
            let page_count = self.page[..PAGE_ENTRIES].partition_point(|entry| *entry < bound);
            count = page_offset * PAGE_ENTRIES as u64 + page_count as u64;
        }
        Ok(count)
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
                        run.find_ordinals(&scan).unwrap(),
                        expected,
                        "{scan:?} of {entry_count} entries"
                    );
                }
            }
        }
    }
}
