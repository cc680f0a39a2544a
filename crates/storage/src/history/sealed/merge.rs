//! Merges the indexes of adjacent segments, so that their number is logarithmic. It also rebuilds a damaged index from
//! the stored blocks, and removes replaced indexes.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use super::HistoryStore;
use super::blocks::{BlockReader, build_block_key};
use super::catalog::{Catalog, Segment};
use super::index::{IndexStream, IndexWriter, append_entries};
use super::tree::{INDEX_PREFIX, PackPrefix, PageReference, TreeCursor, TreeWriter};
use crate::background::StopSignal;
use crate::error::{IoContext, Result};

const MERGED_SEGMENT_COUNT: usize = 4;
/// A replaced index stays for at least this long, for the readers of an earlier catalog.
const REMOVAL_INTERVAL: Duration = Duration::from_secs(60);
/// Without probes, only a merge or a lookup on a writer would find a lost index.
const PROBE_INTERVAL: Duration = Duration::from_secs(60);

/// An unfinished merge.
struct Merge<'a> {
    /// Each index with its root.
    inputs: Vec<(PageReference, IndexStream<'a>)>,
    output: IndexWriter<'a>,
}

fn join_heights(segments: &[Segment]) -> Range<u64> {
    segments[0].heights.start..segments[segments.len() - 1].heights.end
}

impl<'a> Merge<'a> {
    fn new(store: &'a HistoryStore, segments: &[Segment]) -> Self {
        let open_input = |segment: &Segment| (segment.index, IndexStream::new(&store.pages, segment.index));
        Self {
            inputs: segments.iter().map(open_input).collect(),
            output: IndexWriter::new(&store.pages, &join_heights(segments)),
        }
    }

    fn has_inputs(&self, segments: &[Segment]) -> bool {
        are_indexes_intact(segments, self.inputs.iter().map(|input| input.0))
    }

    /// Merges about as many entries as a volume has. Returns whether none remain.
    fn merge_entries(&mut self, store: &HistoryStore, stop: &StopSignal) -> Result<bool> {
        let (mut batch, mut entry_count) = (Vec::new(), 0);
        while entry_count < store.get_config().volume_index_entries {
            stop.check_signal()?;
            self.inputs.iter_mut().try_for_each(|(_, stream)| stream.fill_entries())?;
            let last_entries = self.inputs.iter().filter_map(|(_, stream)| stream.entries.last().copied());
            let Some(bound) = last_entries.min() else { return Ok(true) };
            batch.clear();
            for (_, IndexStream { entries, .. }) in &mut self.inputs {
                batch.extend(entries.drain(..entries.partition_point(|entry| *entry <= bound)));
            }
            // The stable sort finds the sorted parts.
            batch.sort();
            self.output.add_entries(&batch)?;
            entry_count += batch.len();
        }
        Ok(false)
    }

    fn commit_segment(self, store: &HistoryStore) -> Result<()> {
        let (inputs, index) = (self.inputs, self.output.finish_tree()?);
        let has_inputs =
            |segments: &[Segment]| are_indexes_intact(segments, inputs.iter().map(|input| input.0));
        let replace_segments = |catalog: &mut Catalog| {
            let Some(start) = catalog.segments.windows(inputs.len()).position(has_inputs) else {
                return Ok(false);
            };
            let segments = &catalog.segments[start..start + inputs.len()];
            let (heights, level) = (join_heights(segments), segments[0].level + 1);
            let mut tree = TreeWriter::new(&store.pages, store.pages.create_block_prefix(&heights));
            for Segment { heights, blocks, .. } in segments {
                tree.inline_subtree(
                    build_block_key(heights.start, 0)..build_block_key(heights.end, 0),
                    *blocks,
                )?;
            }
            let merged =
                Segment { heights, level, blocks: tree.finish_tree()?, index, is_index_damaged: false };
            catalog.segments.splice(start..start + inputs.len(), [merged]);
            Ok(true)
        };
        store.commit_change(replace_segments).map(drop)
    }
}

fn are_indexes_intact(segments: &[Segment], roots: impl Iterator<Item = PageReference>) -> bool {
    segments
        .iter()
        .map(|segment| (segment.index, segment.is_index_damaged))
        .eq(roots.map(|root| (root, false)))
}

/// The state of the thread `storage-merge`.
pub(crate) struct IndexMerger<'a> {
    store: &'a HistoryStore,
    stop: &'a StopSignal,
    /// At most one per level.
    merges: Vec<Merge<'a>>,
    /// The indexes that the last search found replaced.
    replaced_indexes: Vec<PackPrefix>,
    next_removal_time: Instant,
    next_probe_time: Instant,
}

impl<'a> IndexMerger<'a> {
    pub fn new(store: &'a HistoryStore, stop: &'a StopSignal) -> Self {
        let next_removal_time = Instant::now() + REMOVAL_INTERVAL;
        Self {
            store,
            stop,
            merges: Vec::new(),
            replaced_indexes: Vec::new(),
            next_removal_time,
            next_probe_time: Instant::now(),
        }
    }

    /// Rebuilds one volume's index, and continues the smallest merge, so that a large one delays no other. Returns whether
    /// more work may remain.
    pub fn run_step(&mut self) -> Result<bool> {
        let store = self.store;
        if Instant::now() >= self.next_removal_time {
            self.next_removal_time = Instant::now() + REMOVAL_INTERVAL;
            self.remove_replaced_indexes()?;
        }
        let mut damaged_roots = Vec::new();
        if Instant::now() >= self.next_probe_time {
            self.next_probe_time = Instant::now() + PROBE_INTERVAL;
            let catalog = store.load_catalog()?;
            let intact = catalog.segments.iter().filter(|segment| !segment.is_index_damaged);
            damaged_roots = store.pages.probe_indexes(intact.map(|segment| segment.index))?;
        }
        for root in damaged_roots.into_iter().chain(store.pages.take_damaged_indexes()) {
            store.commit_change(|catalog| {
                let segment = catalog.segments.iter_mut().find(|segment| segment.index == root);
                Ok(segment.is_some_and(|segment| !std::mem::replace(&mut segment.is_index_damaged, true)))
            })?;
        }
        let catalog = store.load_catalog()?;
        let has_merged = self.continue_merge(&catalog)?;
        // Damaged blocks prevent a rebuild, but must delay neither another one nor the merges.
        let mut result = Ok(false);
        for segment in
            catalog.segments.iter().rev().filter(|segment| segment.is_index_damaged && !segment.is_gap())
        {
            result = self.rebuild_index(segment, catalog.number).map(|()| true);
            if result.is_ok() {
                break;
            }
        }
        if has_merged { Ok(true) } else { result }
    }

    fn continue_merge(&mut self, catalog: &Catalog) -> Result<bool> {
        let is_mergeable = |left: &Segment, right: &Segment| {
            left.level == right.level && !left.is_index_damaged && !right.is_index_damaged
        };
        let groups =
            catalog.segments.chunk_by(is_mergeable).filter_map(|group| group.get(..MERGED_SEGMENT_COUNT));
        let groups = Vec::from_iter(groups);
        // Another writer may have finished one.
        self.merges.retain(|merge| groups.iter().any(|segments| merge.has_inputs(segments)));
        let Some(segments) = groups.iter().min_by_key(|segments| segments[0].level) else { return Ok(false) };
        let mut merge = match self.merges.iter().position(|merge| merge.has_inputs(segments)) {
            Some(index) => self.merges.swap_remove(index),
            None => Merge::new(self.store, segments),
        };
        match merge.merge_entries(self.store, self.stop)? {
            true => merge.commit_segment(self.store)?,
            false => self.merges.push(merge),
        }
        Ok(true)
    }

    /// Splits a volume with a new index from the start of `segment`.
    fn rebuild_index(&self, segment: &Segment, catalog_number: u64) -> Result<()> {
        let (store, mut entries, mut heights) =
            (self.store, Vec::new(), segment.heights.start..segment.heights.start);
        let cursor = TreeCursor::open_sequential(&store.pages, segment.blocks);
        let mut reader = BlockReader::new(cursor, store).with_fallback(catalog_number);
        while heights.end < segment.heights.end && entries.len() < store.get_config().volume_index_entries {
            self.stop.check_signal()?;
            match reader.read_block(heights.end) {
                // A backup can lack the last blocks of a segment, which must not hide the records of the others.
                Err(error) if error.is_damage() && !heights.is_empty() => break,
                stored => append_entries(&stored?, &mut entries),
            }
            heights.end += 1;
        }
        let index = IndexWriter::write_index(&store.pages, &heights, entries)?;
        let remainder = Segment { heights: heights.end..segment.heights.end, ..*segment };
        let parts = [Segment { heights, level: 0, index, is_index_damaged: false, ..*segment }, remainder];
        store.replace_segment(segment, parts)
    }

    /// Removes the indexes that this call and the previous one find replaced.
    pub fn remove_replaced_indexes(&mut self) -> Result<()> {
        let objects = &self.store.get_config().objects;
        let names = objects.list_names(INDEX_PREFIX).add_context("list", Path::new(INDEX_PREFIX))?;
        // The catalog is newer than the names. So no writer can still commit a listed index whose start an intact segment
        // has passed, or whose heights it covers.
        let catalog = self.store.load_catalog()?;
        let is_replaced = |prefix: &PackPrefix| {
            catalog.segments.iter().all(|segment| segment.index.prefix != *prefix)
                && catalog.find_segment(prefix.first_height).is_ok_and(
                    |Segment { heights, is_index_damaged, .. }| {
                        !is_index_damaged
                            && (heights.start < prefix.first_height || prefix.end_height <= heights.end)
                    },
                )
        };
        let prefixes = names.iter().filter_map(|name| PackPrefix::parse_index_name(name));
        let previous = std::mem::replace(&mut self.replaced_indexes, prefixes.filter(is_replaced).collect());
        let mut expired = self.replaced_indexes.iter().filter(|prefix| previous.contains(prefix));
        expired.try_for_each(|prefix| self.store.pages.remove_packs(prefix))
    }
}
