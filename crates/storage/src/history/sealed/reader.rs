//! Clients' reads of the store. Every failure is [`crate::StorageError::HistoryUnavailable`], never an absence.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::HistoryStore;
use super::blocks::{BlockHead, BlockReader};
use super::catalog::{Catalog, Segment};
use super::index::{build_entry, find_entries, get_location};
use super::tree::TreeCursor;
use crate::error::{Result, StorageError};
use crate::history::height_set::intersect_ranges;
use crate::history::keys::Query;
use crate::history::query::describe_gap;
use crate::workers::Shared;
use crate::{ReceiptGroup, ReceiptLocation, TransactionRecord};

/// The blocks from height 1 up to `end_height`.
#[derive(Clone)]
pub(crate) struct SealedView<'a> {
    store: &'a HistoryStore,
    shared: &'a Shared,
    catalog: Arc<Catalog>,
    pub end_height: u64,
}

impl Shared {
    /// Returns `None` unless this node serves reads from a history store.
    pub fn get_sealed_view(&self) -> Option<SealedView<'_>> {
        let store = self.history_store.as_ref().filter(|store| store.get_config().serves_reads)?;
        let (catalog, height) = store.linked.lock().clone();
        Some(SealedView { store, shared: self, catalog, end_height: height + 1 })
    }

    /// Returns the ranges of finalized heights that neither the disk nor the history store serves, ascending.
    pub fn list_history_gaps(&self) -> Vec<Range<u64>> {
        let gaps = self.history.list_unavailable_heights(self.get_history_height());
        let Some(view) = self.get_sealed_view() else { return gaps };
        let parts = gaps.into_iter().flat_map(|gap| view.split_heights(gap));
        parts.filter_map(|(heights, is_served)| (!is_served).then_some(heights)).collect()
    }
}

impl SealedView<'_> {
    /// Partitions `heights`, and returns each part with whether the store serves it.
    pub fn split_heights(&self, heights: Range<u64>) -> Vec<(Range<u64>, bool)> {
        let (mut parts, mut start) = (Vec::<(Range<u64>, bool)>::new(), 0);
        let gaps = self.catalog.iter_gaps().map(|gap| intersect_ranges(&gap.heights, &(0..self.end_height)));
        for gap in gaps.filter(|gap| !gap.is_empty()).chain(std::iter::once(self.end_height..u64::MAX)) {
            let served = std::mem::replace(&mut start, gap.end)..gap.start;
            for (part, is_served) in [(served, true), (gap, false)] {
                match (intersect_ranges(&part, &heights), parts.last_mut()) {
                    (part, _) if part.is_empty() => {}
                    (part, Some((last, false))) if !is_served => last.end = part.end,
                    (part, _) => parts.push((part, is_served)),
                }
            }
        }
        parts
    }

    fn run_read<T>(&self, heights: &Range<u64>, read: impl FnOnce() -> Result<T>) -> Result<T> {
        if self.store.pages.is_unreachable.load(Ordering::Relaxed) {
            return Err(describe_gap(heights));
        }
        read().map_err(|error| {
            self.store.pages.note_failure(&error);
            self.store.record_failure(&error);
            describe_gap(heights)
        })
    }

    pub fn map_concurrently<T: Sync, R: Send>(&self, items: &[T], map: impl Fn(&T) -> R + Sync) -> Vec<R> {
        self.store.read_threads.map_items(items, map)
    }

    /// Calls `read` with a reader and the head of the block at `height`, whose header and result are the chain's.
    pub fn read_height<T>(
        &self,
        height: u64,
        read: impl FnOnce(&mut BlockReader<'_>, BlockHead) -> Result<T>,
    ) -> Result<T> {
        if let Some(gap) = self.catalog.iter_gaps().find(|gap| gap.heights.contains(&height)) {
            return Err(describe_gap(&gap.heights));
        }
        let mut reader = self.store.open_block_reader(&self.catalog, height)?;
        self.run_read(&(height..height + 1), || {
            let head = reader.read_head(height)?;
            self.store.verify_summary(
                self.shared,
                &self.catalog,
                (height, self.end_height - 1),
                &head.summary,
            )?;
            read(&mut reader, head)
        })
    }

    pub fn read_timestamps(&self, heights: Range<u64>) -> Result<Vec<u64>> {
        let read_timestamp =
            |&height: &u64| self.read_height(height, |_, head| Ok(head.summary.header.timestamp_ms));
        self.map_concurrently(&Vec::from_iter(heights), read_timestamp).into_iter().collect()
    }

    /// Implements [`crate::ChainStore::read_receipt_group`].
    pub fn read_receipt_group(
        &self,
        ReceiptLocation { height, index }: ReceiptLocation,
    ) -> Option<ReceiptGroup> {
        let group = self.read_height(height, |reader, head| {
            let receipts =
                reader.read_group(&head, index)?.into_iter().map(|record| record.receipt).collect();
            Ok(ReceiptGroup {
                summary: head.summary,
                receipts,
                nodes: head.group_nodes.iter().map(|node| node.0).collect(),
            })
        });
        group.ok().filter(|group| !group.nodes.is_empty() && !group.receipts.is_empty())
    }

    /// Reads the receipts that the index lists at `locations`.
    pub fn read_records(&self, locations: &[ReceiptLocation]) -> Vec<Result<TransactionRecord>> {
        self.map_concurrently(locations, |&location| {
            self.read_height(location.height, |reader, head| {
                let record = reader.read_record(head, location.index)?;
                record.ok_or_else(|| reader.describe_damage(location.height, "it lacks an indexed receipt"))
            })
        })
    }

    /// Returns the first `limit` locations in `bounds` that the index lists under the key of `query`, from either end.
    pub fn find_locations(
        &self,
        query: &Query<'_>,
        bounds: &Range<ReceiptLocation>,
        is_descending: bool,
        limit: usize,
    ) -> Result<Vec<ReceiptLocation>> {
        let mut results = self.map_concurrently(&self.catalog.segments, |segment| {
            self.search_segment(segment, query, bounds, is_descending, limit)
        });
        if is_descending {
            results.reverse();
        }
        let mut locations = Vec::new();
        for result in results {
            if locations.len() < limit {
                locations.extend(result?);
            }
        }
        locations.truncate(limit);
        // A writer can repeat a segment or an entry, and no result hash covers either.
        let is_ordered =
            |pair: &[ReceiptLocation]| pair[0] != pair[1] && (pair[0] > pair[1]) == is_descending;
        if let Some(pair) = locations.windows(2).find(|pair| !is_ordered(pair)) {
            let reason = format!("its index lists {:?} after {:?}", pair[1], pair[0]);
            self.store.record_failure(&StorageError::from_corruption(Path::new("the history store"), reason));
            return Err(describe_gap(&(pair[1].height..pair[1].height + 1)));
        }
        Ok(locations)
    }

    fn search_segment(
        &self,
        Segment { heights, index, .. }: &Segment,
        query: &Query<'_>,
        bounds: &Range<ReceiptLocation>,
        is_descending: bool,
        limit: usize,
    ) -> Result<Vec<ReceiptLocation>> {
        let [start, end] = [heights.start, heights.end].map(|height| ReceiptLocation { height, index: 0 });
        let bounds = build_entry(query, bounds.start.max(start))..build_entry(query, bounds.end.min(end));
        if bounds.is_empty() {
            return Ok(Vec::new());
        }
        let entries = self.run_read(heights, || {
            find_entries(
                &mut TreeCursor::open_cached(&self.store.pages, *index),
                bounds,
                is_descending,
                limit,
            )
        });
        Ok(entries?.into_iter().map(get_location).collect())
    }

    /// Finds the record in `heights` of each of `queries`, which match at most one.
    pub fn find_unique(
        &self,
        queries: &[Query<'_>],
        heights: &Range<u64>,
    ) -> Vec<Result<Option<TransactionRecord>>> {
        let [start, end] = [heights.start, heights.end].map(|height| ReceiptLocation { height, index: 0 });
        let search_segment = |query: &Query<'_>, segment: &Segment| {
            let locations = self.search_segment(segment, query, &(start..end), false, usize::MAX)?;
            let records = self.read_records(&locations).into_iter();
            select_outcome(records.map(|record| query.check_candidate(record?)))
        };
        // A single query searches all segments at once. A batch occupies the threads anyway, so it saves requests.
        let group_size = (self.store.get_config().read_thread_count / queries.len().max(1)).max(1);
        self.map_concurrently(queries, |query| {
            // A client asks for transactions of about the same time, and otherwise the earlier segments are larger.
            let (mut segments, mut outcome) = (Vec::from_iter(&self.catalog.segments), Ok(None));
            let last_match_height = self.store.last_match_height.load(Ordering::Relaxed);
            segments.sort_by_key(|segment| !segment.heights.contains(&last_match_height));
            for group in segments.chunks(group_size) {
                let results = self.map_concurrently(group, |segment| search_segment(query, segment));
                outcome = select_outcome(results.into_iter().chain([outcome]));
                if let Ok(Some(record)) = &outcome {
                    self.store.last_match_height.store(record.block.height, Ordering::Relaxed);
                    break;
                }
            }
            outcome
        })
    }
}

/// Prefers a record to an error, and an error to an absence.
fn select_outcome<T>(outcomes: impl Iterator<Item = Result<Option<T>>>) -> Result<Option<T>> {
    outcomes.filter_map(Result::transpose).max_by_key(Result::is_ok).transpose()
}
