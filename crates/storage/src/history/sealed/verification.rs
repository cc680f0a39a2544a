//! Follows the store's catalog, compares it with the node's own chain, and reads blocks back before they are pruned.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use mesa_types::Hash;

use super::blocks::BlockReader;
use super::catalog::Catalog;
use super::confirmations::ConfirmationCheck;
use super::scrub::ScrubProgress;
use super::sealing::WrittenVolume;
use super::snapshot_check::SnapshotCheck;
use super::tree::TreeCursor;
use super::{HistoryStore, POLL_INTERVAL};
use crate::error::{Result, StorageError};
use crate::history::height_set::intersect_ranges;
use crate::workers::Shared;
use crate::{CHECKPOINT_INTERVAL, ReadBack, SHARED_CHECKPOINT_INTERVAL};

/// A step reads back about this many receipts, so that sealing continues during a long read-back.
const STEP_RECEIPT_COUNT: usize = 1 << 22;

pub(super) fn describe_other_chain(height: u64, actual: Hash, expected: Hash) -> StorageError {
    let reason = format!("its result at height {height} is {actual}, but this node's is {expected}");
    StorageError::from_corruption(Path::new("the history store"), reason)
}

/// Returns the descending heights up to `last_height` at which to compare the store with the own chain. The distance
/// between the shared checkpoints grows, so their number is logarithmic.
fn list_link_heights(last_height: u64, trusted_results: &[(u64, Hash)]) -> Vec<u64> {
    let last_number = last_height / SHARED_CHECKPOINT_INTERVAL;
    let shared_heights = std::iter::successors(Some(0), |distance| Some(distance + 1 + distance / 16))
        .take_while(|distance| *distance < last_number)
        .map(|distance| (last_number - distance) * SHARED_CHECKPOINT_INTERVAL);
    let heights =
        [last_height, last_height - last_height % CHECKPOINT_INTERVAL].into_iter().chain(shared_heights);
    let heights = heights.chain(trusted_results.iter().map(|(height, _)| *height));
    let mut heights = Vec::from_iter(heights.filter(|height| (1..=last_height).contains(height)));
    heights.sort_unstable_by_key(|height| !height);
    heights.dedup();
    heights
}

/// What a [`StoreVerifier`] keeps between its steps.
#[derive(Default)]
pub(crate) struct VerifierState {
    /// It outlasts a failed request, because a volume can take hours to read.
    verified: ReadBack,
    /// The last height at which the store was damaged. Until that is read back, the node repairs its own blocks from there on.
    damaged_height: Option<u64>,
    unconfirmed_volume: Option<WrittenVolume>,
    scrub: ScrubProgress,
    snapshots: SnapshotCheck,
    /// On an ended chain, the lowest shared checkpoint that this process has looked up.
    lowest_checkpoint_height: Option<u64>,
}

/// The thread `storage-poll`.
pub(crate) struct StoreVerifier<'a> {
    store: &'a HistoryStore,
    shared: &'a Shared,
    pub state: VerifierState,
    /// Whether a step also seals. It is false while `storage-seal` runs.
    pub seals_volumes: bool,
}

impl<'a> StoreVerifier<'a> {
    pub fn new(store: &'a HistoryStore, shared: &'a Shared) -> Self {
        Self { store, shared, state: VerifierState::default(), seals_volumes: store.get_config().is_writer }
    }

    /// Polls the store, reads expired blocks back, and seals at most one volume. Returns whether more work may remain.
    pub fn run_step(&mut self) -> Result<bool> {
        let (store, history) = (self.store, &self.shared.history);
        let start_time = (history.config.read_clock)();
        // A store that does not answer may have lost its data.
        let (linked_height, catalog) =
            self.link_catalog().inspect_err(|_| history.set_sealed_heights(ReadBack::default()))?;
        let config = store.get_config();
        // Validators wait for the snapshot, also if the writer itself prunes nothing.
        let snapshot_result = match config.is_writer {
            true => self.ensure_snapshot(&catalog, linked_height),
            false => Ok(()),
        };
        let mut read_result = match config.limits_pruning {
            true => self.verify_expired_blocks(&catalog, linked_height, start_time),
            false => {
                history.set_served_tip_height(linked_height);
                Ok(false)
            }
        };
        if config.is_writer && history.config.history_retention_blocks.is_none() {
            read_result = read_result.and_then(|_| self.scrub_blocks(&catalog, linked_height));
        }
        history.set_sealed_heights(if read_result.is_ok() {
            self.state.verified.clone()
        } else {
            ReadBack::default()
        });
        if config.is_writer && store.append_gap(self.shared, &catalog, linked_height)? {
            return Ok(true);
        }
        let has_sealed = self.seals_volumes
            && store.seal_volume(self.shared, &catalog, &mut self.state.unconfirmed_volume)?;
        let has_derived = config.is_chain_ended && self.derive_checkpoints()?;
        snapshot_result.and(Ok(read_result? || has_sealed || has_derived))
    }

    /// Whether the store has a verified snapshot from which its blocks have no gap.
    fn has_snapshot(&mut self, catalog: &Catalog, linked_height: u64) -> Result<bool> {
        let (store, shared, mut check) = (self.store, self.shared, std::mem::take(&mut self.state.snapshots));
        let min_height = catalog.iter_gaps().map(|gap| gap.heights.end - 1).max().unwrap_or(0);
        let result = check.has_snapshot(store, shared, min_height, |height| {
            match shared.find_own_result_hash(height) {
                None if height <= linked_height => self.read_stored_result_hash(catalog, height).map(Some),
                own_hash => Ok(own_hash),
            }
        });
        self.state.snapshots = check;
        result
    }

    /// Has this writer store a snapshot, unless the store has a usable one.
    fn ensure_snapshot(&mut self, catalog: &Catalog, linked_height: u64) -> Result<()> {
        // While `storage-seal` runs, `storage-upload` does too.
        match !self.has_snapshot(catalog, linked_height)? && self.seals_volumes {
            true => self.store.store_snapshot(self.shared, &mut 0),
            false => Ok(()),
        }
    }

    /// Returns whether more of an ended chain's shared checkpoints may be absent.
    fn derive_checkpoints(&mut self) -> Result<bool> {
        let end_height = self.state.lowest_checkpoint_height.get_or_insert(u64::MAX);
        let start_time = Instant::now();
        // Each step also polls the store, which would take longer than the lookup of a known checkpoint.
        while start_time.elapsed() < POLL_INTERVAL {
            self.shared.stop.check_signal()?;
            if !self.store.derive_next_checkpoint(self.shared, end_height)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Links the newest catalog for reads, and returns it with its linked height. A rollback that the operator has not
    /// accepted is an error, but a node that serves reads links that catalog too.
    fn link_catalog(&mut self) -> Result<(u64, Arc<Catalog>)> {
        let store = self.store;
        let (catalog, watermark_result) = store.poll_catalog()?;
        let rollback_error = match watermark_result {
            Err(error) if error.is_damage() && store.get_config().serves_reads => Some(error),
            result => result.map(|()| None)?,
        };
        store.pages.is_unreachable.store(false, Ordering::Relaxed);
        let linked_height =
            self.find_linked_height(&catalog).map_err(|error| rollback_error.clone().unwrap_or(error))?;
        let (_, previous_height) =
            std::mem::replace(&mut *store.linked.lock(), (catalog.clone(), linked_height));
        // Warnings have a rate limit, and only that of the rollback names the remedy.
        if let Some(error) = rollback_error {
            self.state.verified = ReadBack::default();
            return Err(error);
        }
        if catalog.get_last_height() < previous_height {
            let reason =
                format!("it ends at height {}, but had {previous_height}", catalog.get_last_height());
            store.record_failure(&StorageError::from_corruption(Path::new("the history store"), reason));
            self.state.verified = ReadBack::default();
        }
        Ok((linked_height, catalog))
    }

    /// Returns a height at which the store has this node's result, or 0. A read links each lower block by itself.
    fn find_linked_height(&self, catalog: &Catalog) -> Result<u64> {
        let last_height = catalog.get_last_height().min(self.shared.get_history_height());
        let find_hash = |height| self.store.find_trusted_hash(self.shared, height);
        let mut own_hashes = list_link_heights(last_height, &self.store.get_config().trusted_results)
            .into_iter()
            .filter(|height| {
                catalog.iter_gaps().all(|gap| !gap.heights.contains(height))
                    || *height == catalog.get_last_height()
            })
            .filter_map(|height| Some((height, find_hash(height)?)));
        let Some((height, expected)) = own_hashes.next() else {
            // A running chain gets further checkpoints from its peers.
            if last_height > 0 && self.store.get_config().is_chain_ended {
                let reason = format!(
                    "it ends at height {last_height}, and no block or checkpoint of this archive links it"
                );
                self.store
                    .record_failure(&StorageError::from_corruption(Path::new("the history store"), reason));
            }
            return Ok(0);
        };
        let error = match self.compare_result_hash(catalog, height, expected) {
            Ok(result) => return result,
            Err(error) if error.is_damage() && self.store.get_config().serves_reads => error,
            Err(error) => return Err(error),
        };
        // A backup can lack its last volumes. An error keeps the previous link, so only a higher one is of use.
        let previous_height = self.store.linked.lock().1;
        let (mut linked_height, mut damaged_height) = (None, height);
        for (height, expected) in own_hashes.take_while(|(height, _)| *height > previous_height) {
            match self.compare_result_hash(catalog, height, expected) {
                Err(error) if error.is_damage() => damaged_height = height,
                result => {
                    linked_height = Some(result.flatten()?);
                    break;
                }
            }
        }
        let heights = linked_height.unwrap_or(previous_height) + 1..damaged_height;
        let anchor = self.store.find_confirmed_anchor(catalog, heights)?;
        anchor.map(|(height, _)| height).or(linked_height).ok_or(error)
    }

    /// Returns the linked height that the result at `height` gives. The outer error is that of the read at `height`.
    fn compare_result_hash(&self, catalog: &Catalog, height: u64, expected: Hash) -> Result<Result<u64>> {
        Ok(match self.read_stored_result_hash(catalog, height)? {
            actual if actual == expected => Ok(height),
            actual if self.store.get_config().is_chain_ended => {
                self.find_common_height(catalog, height).and_then(|common_height| {
                    common_height.ok_or(describe_other_chain(height, actual, expected))
                })
            }
            actual => Err(describe_other_chain(height, actual, expected)),
        })
    }

    fn read_stored_result_hash(&self, catalog: &Catalog, height: u64) -> Result<Hash> {
        if height == catalog.get_last_height() {
            return Ok(catalog.last_result_hash);
        }
        let result = match self.store.open_block_reader(catalog, height)?.read_head(height) {
            // A backup can have the results of the blocks that it lacks, which link the earlier ones.
            Err(error) if error.is_damage() && self.store.get_config().serves_reads => {
                self.store.read_result_copies(&(height..height + 1))?[0].ok_or(error)?
            }
            head => head?.summary.result,
        };
        Ok(result.compute_hash())
    }

    /// Returns the highest height below `end_height` at which the store has this node's result. A fork of an ended chain
    /// starts among its last blocks, so an unknown result is below it.
    fn find_common_height(&self, catalog: &Catalog, end_height: u64) -> Result<Option<u64>> {
        let (mut heights, mut common_height) = (1..end_height, None);
        while !heights.is_empty() {
            let height = heights.start.midpoint(heights.end);
            match self.shared.find_own_result_hash(height) {
                Some(expected) if self.read_stored_result_hash(catalog, height)? != expected => {
                    heights.end = height
                }
                Some(_) => (heights.start, common_height) = (height + 1, Some(height)),
                None => heights.start = height + 1,
            }
        }
        Ok(common_height)
    }

    /// Returns whether more blocks may be ready for a read-back.
    fn verify_expired_blocks(
        &mut self,
        catalog: &Catalog,
        linked_height: u64,
        mut start_time: Instant,
    ) -> Result<bool> {
        let (store, shared) = (self.store, self.shared);
        shared.history.set_sealed_tip_height(
            self.state.damaged_height.map_or(linked_height, |height| linked_height.min(height - 1)),
        );
        let expired = shared.history.find_expired_heights(
            &mut self.state.verified,
            linked_height,
            shared.get_history_height(),
        )?;
        let Some(heights) = expired else { return Ok(false) };
        if !self.has_snapshot(catalog, linked_height)? {
            let reason = "it has no verified snapshot, so nothing is pruned until a writer stores one";
            return Err(StorageError::from_corruption(Path::new("the history store"), reason));
        }
        let segment = catalog.find_segment(heights.start)?;
        let Range { start, end } = intersect_ranges(&heights, &segment.heights);
        if segment.is_gap() {
            // The block after a volume is requested too, although the node may lack it. Then it deletes no copy of it.
            if shared.history.find_volume(start).is_none() {
                self.state.verified.record_heights(start..start + 1, start_time..start_time);
                return Ok(true);
            }
            return if store.get_config().is_writer { Ok(false) } else { Err(segment.describe_gap()) };
        }
        // It has no fallback, so a writer repairs a damaged root while it still has the blocks.
        let mut reader = BlockReader::new(TreeCursor::open_sequential(&store.pages, segment.blocks), store);
        let (mut confirmations, mut receipt_count) = (ConfirmationCheck::new(store, shared, catalog), 0);
        for height in start..end {
            shared.stop.check_signal()?;
            match self.verify_block(&mut reader, &mut confirmations, height) {
                Ok(Some(count)) => receipt_count += count,
                Ok(None) => return Ok(false),
                Err(error) if error.is_damage() => {
                    self.state.damaged_height = Some(height);
                    shared.history.set_sealed_tip_height(height - 1);
                    if store.get_config().is_writer {
                        store.replace_blocks(shared, segment, height..end)?;
                    }
                    return Err(error);
                }
                Err(error) => return Err(error),
            }
            self.state.damaged_height.take_if(|damaged_height| *damaged_height == height);
            let end_time = (shared.history.config.read_clock)();
            self.state.verified.record_heights(height..height + 1, start_time..end_time);
            for (prefix, numbers) in std::mem::take(&mut reader.cursor.leaf_packs) {
                self.state.verified.packs.entry(prefix).or_default().extend(numbers);
            }
            start_time = end_time;
            if receipt_count >= STEP_RECEIPT_COUNT {
                break;
            }
        }
        Ok(true)
    }

    /// Reads the next blocks of the scrub back, and replaces damaged ones. Returns whether there were any.
    fn scrub_blocks(&mut self, catalog: &Catalog, linked_height: u64) -> Result<bool> {
        let (store, shared) = (self.store, self.shared);
        let Some(heights) =
            self.state.scrub.find_next_heights(linked_height, store.get_config().volume_blocks)
        else {
            return Ok(false);
        };
        let segment = catalog.find_segment(heights.start)?;
        if segment.is_gap() {
            self.state.scrub.skip_to_height(segment.heights.end);
            return Ok(true);
        }
        let Range { start, end } = intersect_ranges(&heights, &segment.heights);
        let mut reader = BlockReader::new(TreeCursor::open_sequential(&store.pages, segment.blocks), store);
        let (mut confirmations, mut receipt_count) = (ConfirmationCheck::new(store, shared, catalog), 0);
        for height in start..end {
            shared.stop.check_signal()?;
            match self.verify_block(&mut reader, &mut confirmations, height) {
                Ok(count) => receipt_count += count.unwrap_or(0),
                Err(error) if error.is_damage() => match store.replace_blocks(shared, segment, height..end) {
                    // This node lacks the block too, which must not delay the repair of later volumes.
                    Err(StorageError::HistoryUnavailable { .. }) => {
                        store.record_failure(&error);
                        self.state.scrub.skip_to_height(end);
                        break;
                    }
                    result => return result.and(Err(error)),
                },
                Err(error) => return Err(error),
            }
            self.state.scrub.skip_to_height(height + 1);
            if receipt_count >= STEP_RECEIPT_COUNT {
                break;
            }
        }
        Ok(true)
    }

    /// Checks that the block is whole, has the own result unless that is unreadable, and can be proven. Returns its receipt
    /// count, or `None` if its proof needs a later volume.
    fn verify_block(
        &self,
        reader: &mut BlockReader<'_>,
        confirmations: &mut ConfirmationCheck<'_>,
        height: u64,
    ) -> Result<Option<usize>> {
        let stored = reader.read_block(height)?;
        let actual = stored.result.compute_hash();
        match self.shared.find_own_result_hash(height) {
            Some(expected) if expected != actual => Err(describe_other_chain(height, actual, expected)),
            _ if stored.confirmation.is_none() && !confirmations.check_block(reader, height)? => Ok(None),
            _ => Ok(Some(stored.receipts.len())),
        }
    }

    /// While the disk is nearly full, seals, reads back and prunes. Call it before the first write of the log, whose
    /// failure would end the process. It returns as soon as the store fails.
    pub fn free_full_disk(&mut self) -> Result<()> {
        let Shared { directory, history, .. } = self.shared;
        let mut has_work =
            self.store.get_config().limits_pruning && history.config.history_retention_blocks.is_some();
        while has_work && directory.is_nearly_full()? {
            has_work = self.run_step().inspect_err(|error| self.store.record_failure(error)).unwrap_or(false);
            history.prune_now(self.shared.get_history_height())?;
        }
        Ok(())
    }
}
