//! Links each block that a read takes from the store to a result hash that the node trusts.
//!
//! Whoever can write to the store can also replace its hashes. But each result covers its parent's, so the stored results
//! lead from the next checkpoint or local block down to the only hash that the block may have. Below lost results, they
//! start at a confirmation ([`super::anchors`]).

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use mesa_types::{BlockResult, Hash};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use super::HistoryStore;
use super::catalog::Catalog;
use super::results::compute_window;
use crate::error::{Result, StorageError};
use crate::history::height_set::intersect_ranges;
use crate::workers::Shared;
use crate::{BlockSummary, CHECKPOINT_INTERVAL, SHARED_CHECKPOINT_INTERVAL};

/// Each takes 8 KiB.
const CACHED_WINDOW_COUNT: usize = 2048;
/// Bounds the results of one read if checkpoints are missing. The next read continues below them.
const MAX_LINKED_BLOCKS: u64 = 64 * SHARED_CHECKPOINT_INTERVAL;
const LOCK_COUNT: usize = 256;

/// The linked result hashes of the heights up to one checkpoint.
type Window = [Option<Hash>; CHECKPOINT_INTERVAL as usize];

pub(super) struct LinkCache {
    /// By their first height.
    windows: Cache<u64, Arc<Window>>,
    /// Reads below the same shared checkpoint take turns, so that only the first reads its results.
    locks: Vec<Mutex<()>>,
}

impl LinkCache {
    pub fn new() -> Self {
        Self {
            windows: Cache::new(CACHED_WINDOW_COUNT),
            locks: (0..LOCK_COUNT).map(|_| Mutex::default()).collect(),
        }
    }

    fn find_hash(&self, height: u64) -> Option<Hash> {
        let start = compute_window(height, CHECKPOINT_INTERVAL).start;
        self.windows.get(&start)?[(height - start) as usize]
    }

    /// `hashes` are those of descending heights.
    fn insert_hashes(&self, hashes: &[(u64, Hash)]) {
        let get_start = |(height, _): &(u64, Hash)| compute_window(*height, CHECKPOINT_INTERVAL).start;
        for hashes in hashes.chunk_by(|left, right| get_start(left) == get_start(right)) {
            let start = get_start(&hashes[0]);
            let mut window = self.windows.get(&start).map_or([None; _], |window| *window);
            hashes.iter().for_each(|(height, hash)| window[(height - start) as usize] = Some(*hash));
            self.windows.insert(start, window.into());
        }
    }
}

fn describe_unlinked(height: u64, reason: impl std::fmt::Display) -> StorageError {
    let reason = format!("its block {height} is not linked to this node's chain: {reason}");
    StorageError::from_corruption(Path::new("the history store"), reason)
}

impl Shared {
    /// Returns the result hash at `height` from the local blocks or the checkpoints.
    pub fn find_own_result_hash(&self, height: u64) -> Option<Hash> {
        let read_result = |height| {
            self.read_linked_row(height, |volume, row| Ok(volume.files.read_metadata(row)?.summary.result))
                .ok()
        };
        (read_result(height).map(|result| result.compute_hash()))
            .or_else(|| Some(read_result(height + 1)?.parent_result_hash))
            .or_else(|| self.history.checkpoints.find_hash(height))
    }
}

impl HistoryStore {
    /// Returns the result hash at `height` from any source other than the store.
    pub(super) fn find_trusted_hash(&self, shared: &Shared, height: u64) -> Option<Hash> {
        (shared.find_own_result_hash(height))
            .or_else(|| self.source_checkpoints.as_ref()?.find_hash(height))
            .or_else(|| Some(self.get_config().trusted_results.iter().find(|result| result.0 == height)?.1))
    }

    /// Returns the nearest height from `height` to `linked_height` whose result hash is known, with that hash.
    fn find_anchor(&self, shared: &Shared, height: u64, linked_height: u64) -> Option<(u64, Hash)> {
        let find_entry = |height| {
            Some((height, self.links.find_hash(height).or_else(|| self.find_trusted_hash(shared, height))?))
        };
        let shared_height = height.next_multiple_of(SHARED_CHECKPOINT_INTERVAL);
        let checkpoint = (height.next_multiple_of(CHECKPOINT_INTERVAL)..shared_height)
            .step_by(CHECKPOINT_INTERVAL as usize)
            .chain((shared_height..).step_by(SHARED_CHECKPOINT_INTERVAL as usize))
            .take_while(|height| *height < linked_height)
            .chain([linked_height])
            .find_map(find_entry);
        let local_heights = shared.history.list_gaps(linked_height).into_iter().map(|gap| gap.end - 1);
        let trusted_results =
            self.get_config().trusted_results.iter().chain(&shared.history.checkpoints.base);
        let heights = height..checkpoint.map_or(linked_height, |(height, _)| height);
        (local_heights.chain(trusted_results.map(|result| result.0)))
            .filter(|height| heights.contains(height))
            .filter_map(find_entry)
            .chain(checkpoint)
            .min_by_key(|(height, _)| *height)
    }

    /// Appends the result hash below each of the descending `heights` to `hashes`, which ends with that of the highest.
    /// `heights` span no shared checkpoint.
    fn extend_links(
        &self,
        catalog: &Catalog,
        heights: Range<u64>,
        hashes: &mut Vec<(u64, Hash)>,
    ) -> Result<()> {
        let (copies, mut heads) = (self.read_result_copies(&heights)?, Vec::new());
        for (height, copy) in heights.clone().rev().zip(copies.into_iter().rev()) {
            let (expected, head) = (hashes[hashes.len() - 1].1, heads.pop());
            let result = match copy.filter(|copy| copy.compute_hash() == expected) {
                Some(copy) => copy,
                None => head.unwrap_or_else(|| -> Result<BlockResult> {
                    let start = compute_window(height, CHECKPOINT_INTERVAL).start.max(heights.start);
                    heads = self.read_head_results(catalog, start..height + 1);
                    heads.pop().expect("the range has height")
                })?,
            };
            let actual = result.compute_hash();
            if actual != expected {
                return Err(describe_unlinked(
                    height,
                    format!("its result is {actual}, expected {expected}"),
                ));
            }
            hashes.push((height - 1, result.parent_result_hash));
        }
        Ok(())
    }

    /// Returns the chain's result hash at `height`, which is at most `linked_height`.
    fn derive_hash(
        &self,
        shared: &Shared,
        catalog: &Catalog,
        height: u64,
        linked_height: u64,
    ) -> Result<Hash> {
        let find_hash = || self.links.find_hash(height);
        if let Some(hash) = find_hash().or_else(|| self.find_trusted_hash(shared, height)) {
            return Ok(hash);
        }
        let _guard = self.links.locks[(height / SHARED_CHECKPOINT_INTERVAL) as usize % LOCK_COUNT].lock();
        if let Some(hash) = find_hash() {
            return Ok(hash);
        }
        self.pages.check_reachable()?;
        let anchor = match self.find_anchor(shared, height, linked_height) {
            None => self.find_confirmed_anchor(catalog, height..linked_height + 1)?,
            anchor => anchor,
        };
        let mut anchor = anchor.ok_or_else(|| describe_unlinked(height, "no later result is trusted"))?;
        let first_height =
            compute_window(height, CHECKPOINT_INTERVAL).start.max(anchor.0.saturating_sub(MAX_LINKED_BLOCKS));
        while anchor.0 > first_height {
            let window = compute_window(anchor.0, SHARED_CHECKPOINT_INTERVAL);
            let mut hashes = vec![anchor];
            let heights = intersect_ranges(&window, &(first_height + 1..anchor.0 + 1));
            let result = self.extend_links(catalog, heights, &mut hashes);
            self.links.insert_hashes(&hashes);
            // An ended chain's anchor may be a source's checkpoint, which no repair may trust.
            let checkpoints = self.source_checkpoints.as_ref().unwrap_or(&shared.history.checkpoints);
            let is_new = |(height, _): &(u64, Hash)| checkpoints.find_hash(*height).is_none();
            // An anchor that links no block may be a wrong `trusted_results` entry, which the operator will correct.
            if hashes.len() > 1 {
                checkpoints.store_hashes(hashes.iter().copied().filter(is_new));
            }
            // Damage below `height` does not concern this read.
            if let Some((_, hash)) = hashes.iter().find(|(linked, _)| *linked == height) {
                return Ok(*hash);
            }
            anchor = hashes[hashes.len() - 1];
            match result {
                // A block with another result is no loss, but shows that the store has another chain.
                Err(error) if error.is_damage() && self.find_intact_head(catalog, anchor.0)?.is_none() => {
                    anchor = self.find_confirmed_anchor(catalog, height..anchor.0)?.ok_or(error)?
                }
                result => result?,
            }
        }
        match anchor {
            (anchor_height, hash) if anchor_height == height => Ok(hash),
            (anchor_height, _) => {
                Err(describe_unlinked(height, format!("the links end at {anchor_height} so far")))
            }
        }
    }

    /// Derives the next shared checkpoint below `end_height` unless it is known, and lowers `end_height` to it. No peer
    /// supplies those of an ended chain, so a read would otherwise have to link every later block. Returns whether one
    /// remained.
    pub(super) fn derive_next_checkpoint(&self, shared: &Shared, end_height: &mut u64) -> Result<bool> {
        let (catalog, linked_height) = self.linked.lock().clone();
        let last_height = end_height.saturating_sub(1).min(linked_height);
        let height = last_height - last_height % SHARED_CHECKPOINT_INTERVAL;
        if height == 0 {
            return Ok(false);
        }
        *end_height = match self.derive_hash(shared, &catalog, height, linked_height) {
            // No hash leads to the earlier checkpoints either.
            Err(error) if error.is_damage() => {
                self.record_failure(&error);
                0
            }
            result => result.map(|_| height)?,
        };
        Ok(true)
    }

    /// Fails unless `summary` is that of the chain's block at `height`, which is at most `linked_height`.
    pub(super) fn verify_summary(
        &self,
        shared: &Shared,
        catalog: &Catalog,
        (height, linked_height): (u64, u64),
        BlockSummary { header, result }: &BlockSummary,
    ) -> Result<()> {
        let expected = self.derive_hash(shared, catalog, height, linked_height)?;
        let actual = BlockResult { block_id: header.compute_id(&self.chain_id), ..*result };
        if actual != *result || actual.compute_hash() != expected {
            let reason =
                format!("its header and its result yield {}, expected {expected}", actual.compute_hash());
            return Err(describe_unlinked(height, reason));
        }
        Ok(())
    }
}
