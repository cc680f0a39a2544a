//! The pruned history, and the calls that limit pruning.

use std::ops::{Range, RangeInclusive};

use super::ChainStore;
use crate::ReadBack;
use crate::error::Result;

impl ChainStore {
    /// Whether the unavailable `heights` are the pruned history.
    pub fn is_pruned(&self, heights: &RangeInclusive<u64>) -> bool {
        let history = &self.shared.history;
        let first_retained_height = history.get_first_retained_height(self.shared.get_history_height());
        *heights.start() == 1 && *heights.end() < first_retained_height.max(history.get_trim_height())
    }

    /// If the unavailable `heights` are the pruned history and this store once had all of them, returns the highest
    /// time of those blocks, and of the blocks whose times depend on them.
    pub fn get_pruned_time(&self, heights: RangeInclusive<u64>) -> Option<u64> {
        self.shared.history.get_pruned_time(*heights.end()).filter(|_| self.is_pruned(&heights))
    }

    /// Limits pruning to the blocks that are in each of `read_backs`, which has one per archive. They permit at most one
    /// pruning, and only while they are recent.
    pub fn set_archived_heights(&self, read_backs: Vec<ReadBack>) {
        self.shared.history.set_archived_heights(read_backs);
    }

    /// Deletes the expired history in this call, instead of in the background.
    pub fn prune_history(&self) -> Result<()> {
        self.shared.release_older_snapshots()?;
        self.shared.history.prune_now(self.shared.get_history_height())
    }

    /// Spares the backfill of the blocks up to `height` that are beyond the retention. The limit may fall.
    pub fn set_archive_tip_height(&self, height: u64) {
        self.shared.history.set_archive_tip_height(height);
    }

    /// Returns consecutive heights up to `last_height`, from the lowest one that is not in `read_back`, whose pruning waits
    /// only for [`Self::set_archived_heights`]. It first empties a `read_back` that can permit no pruning any more.
    pub fn find_expired_heights(
        &self,
        read_back: &mut ReadBack,
        last_height: u64,
    ) -> Result<Option<Range<u64>>> {
        self.shared.history.find_expired_heights(read_back, last_height, self.shared.get_history_height())
    }

    /// Spares the backfill of `heights`, of which no holder remains, durably. That applies only to the lowest
    /// of [`Self::list_backfill_heights`], and only beyond the retention. Returns whether it applied.
    pub fn record_pruned_heights(&self, heights: Range<u64>) -> bool {
        self.shared.history.record_pruned_heights(heights, self.shared.get_history_height())
    }
}
