//! The heights that the store lacks and no node can supply, as after the restore of an old backup.
//!
//! A **gap** is a segment whose roots name no object. Release 0.4.0 takes it for a lost volume, so it answers correctly too.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering;

use super::HistoryStore;
use super::catalog::{Catalog, Segment};
use super::tree::PageReference;
use crate::SHARED_CHECKPOINT_INTERVAL;
use crate::error::{Result, StorageError};
use crate::workers::Shared;

impl Segment {
    fn new_gap(heights: Range<u64>) -> Self {
        let [blocks, index] = [false, true].map(|is_index| PageReference::new_absent(is_index, &heights));
        Self { heights, level: 0, blocks, index, is_index_damaged: true }
    }

    pub fn is_gap(&self) -> bool {
        self.blocks == PageReference::new_absent(false, &self.heights)
    }

    pub fn describe_gap(&self) -> StorageError {
        let Range { start, end } = self.heights;
        let reason =
            format!("it lacks the heights {start} to {}; make a node that has some a writer", end - 1);
        StorageError::from_corruption(Path::new("the history store"), reason)
    }
}

impl Catalog {
    pub fn iter_gaps(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().filter(|segment| segment.is_gap())
    }
}

impl HistoryStore {
    /// Ends the store with a gap if neither this node nor its peers have the blocks that follow `catalog`. Returns whether
    /// it did.
    pub(super) fn append_gap(&self, shared: &Shared, catalog: &Catalog, linked_height: u64) -> Result<bool> {
        let (history, last_height) = (&shared.history, catalog.get_last_height());
        let finalized_height = shared.get_history_height();
        let gap =
            history.list_gaps(finalized_height).into_iter().find(|gap| gap.contains(&(last_height + 1)));
        let Some(Range { end, .. }) = gap else { return Ok(false) };
        // Until the peers' checkpoints arrive, the store may have another chain. An empty one may be unmounted.
        if (linked_height == 0 && last_height >= SHARED_CHECKPOINT_INTERVAL)
            || (catalog.number == 0 && self.find_rollback_number()? == 0)
        {
            return Ok(false);
        }
        // A peer that has pruned less than this node can prune nothing until the store has its blocks.
        if self.refetched_height.swap(last_height + 1, Ordering::Relaxed) != last_height + 1 {
            history.lower_pruned_height(last_height);
        }
        let is_abandoned = history.get_first_required_height(finalized_height) >= end;
        let Some(result_hash) = shared.find_own_result_hash(end - 1).filter(|_| is_abandoned) else {
            return Ok(false);
        };
        let is_committed = self.commit_change(|newest| {
            newest.segments.push(Segment::new_gap(last_height + 1..end));
            Ok(std::mem::replace(&mut newest.last_result_hash, result_hash) == catalog.last_result_hash)
        })?;
        if is_committed {
            tracing::error!(
                first_height = last_height + 1,
                last_height = end - 1,
                previous_result_hash = %catalog.last_result_hash,
                "the history store continues without these blocks, which the peers have pruned; to add them, make an \
                 archive a writer"
            );
        }
        Ok(is_committed)
    }

    /// Seals one volume of the local blocks in a gap. Returns whether there were any.
    pub(super) fn fill_gap(&self, shared: &Shared, catalog: &Catalog) -> Result<bool> {
        let finalized_height = shared.get_history_height();
        for gap in catalog.iter_gaps() {
            let mut unavailable = shared.history.list_unavailable_heights(finalized_height).into_iter();
            let start = unavailable.find(|heights| heights.contains(&gap.heights.start));
            let start = start.map_or(gap.heights.start, |heights| heights.end);
            let heights = start..gap.heights.end.min(start + self.get_config().volume_blocks);
            if heights.is_empty() || heights.end > finalized_height + 1 {
                continue;
            }
            let (segment, _) = self.write_segment(shared, heights, None)?;
            let [before, after] = [gap.heights.start..start, segment.heights.end..gap.heights.end];
            self.replace_segment(gap, [Segment::new_gap(before), segment, Segment::new_gap(after)])?;
            return Ok(true);
        }
        Ok(false)
    }
}
