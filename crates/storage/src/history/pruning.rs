//! Deletes expired history: whole volumes, the prefix of a volume that is longer than the retention, and log segments.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::block_file::DATA_FILE;
use super::read_back::{PackNumbers, ReadBack, find_lost_pack};
use super::volume::Volume;
use super::{Context, History, PRUNED_EXTENSION, RETAINED_VOLUME_COUNT};
use crate::background::{StopSignal, remove_file_gradually};
use crate::error::Result;
use crate::files::{self, NamedFile};

/// A round reads back only the volumes that start within this many blocks, because its end discards the surplus.
const ROUND_BLOCKS: u64 = 16_384;

/// The stored blocks that one pruning deletes.
#[derive(Default)]
struct PruningPlan {
    /// Every stored block below this height is deleted. It is 0 if there is none.
    end_height: u64,
    whole_volumes: Vec<Arc<Volume>>,
    /// The volume that has blocks on both sides of `end_height`.
    trimmed_volume: Option<Arc<Volume>>,
}

impl History {
    /// Returns the lowest height that the retention, the older snapshot or a lagging history store keeps. A restart from that
    /// snapshot needs the blocks above it, and so does a peer that installs it.
    fn find_first_kept_height(&self, finalized_height: u64) -> Result<u64> {
        let snapshot_height = self.context.directory.find_older_snapshot_height()?;
        self.keep_unserved_blocks(self.get_first_retained_height(finalized_height).min(snapshot_height + 1))
    }

    /// Whether the snapshot at `height` only keeps expired blocks: the log cannot be replayed from it to the one at
    /// `newer_height`, as after a state sync, and no archive or history store lacks a block that needs it for a salvage.
    pub fn is_snapshot_obsolete(&self, height: u64, newer_height: u64, finalized_height: u64) -> bool {
        height + 1 < self.get_first_retained_height(finalized_height)
            && self.retention.get_archive_height() >= newer_height
            && self.find_first_proposal_height(finalized_height) > height + 1
    }

    /// Returns the height up to which pruning has made the log's records unnecessary.
    pub fn find_pruned_log_height(&self, finalized_height: u64) -> Result<u64> {
        let first_stored_height = self.volumes.read().first().map_or(1, |volume| volume.get_heights().start);
        let first_unarchived_height = self.find_first_unarchived_height(&self.retention.round.lock());
        let first_kept_height = self.find_first_kept_height(finalized_height)?.min(first_unarchived_height);
        let has_snapshot = self.context.directory.has_snapshot()?;
        Ok(if has_snapshot { first_stored_height.min(first_kept_height) - 1 } else { 0 })
    }

    /// The block before `first_kept_height` stays too, so that an archive's tip can be compared with it.
    fn plan_pruning(&self, first_kept_height: u64) -> PruningPlan {
        let mut plan = PruningPlan::default();
        let Some(retention_blocks) = self.config.history_retention_blocks else { return plan };
        let (volumes, end_height) = (self.list_volumes(), first_kept_height - 1);
        for (count, volume) in (1..).zip(&volumes) {
            let heights = volume.get_heights();
            if heights.end <= end_height && count < volumes.len() {
                plan.end_height = heights.end;
                plan.whole_volumes.push(volume.clone());
                continue;
            }
            let end_height = end_height.min(volume.get_durable_heights().end - 1);
            if heights.end - volume.files.first_height > retention_blocks
                && end_height > heights.start + retention_blocks / RETAINED_VOLUME_COUNT
            {
                (plan.end_height, plan.trimmed_volume) = (end_height, Some(volume.clone()));
            }
            break;
        }
        plan
    }

    /// Ends a round that is complete for a pruning, but too old for it, and then empties `read_back`. Otherwise every
    /// round would expire while the maintenance thread runs long steps between its prunings.
    fn restart_stale_round(&self, first_kept_height: u64, read_back: &mut ReadBack) {
        let mut round = self.retention.round.lock();
        if round.is_stale((self.config.read_clock)())
            && self.plan_pruning(first_kept_height.min(self.find_first_unarchived_height(&round))).end_height
                > 0
        {
            round.start_next_round();
            round.discard_outdated(read_back);
        }
    }

    /// Returns the next heights up to `last_height` that the destination of `read_back` must serve. It first empties a
    /// `read_back` of an earlier round.
    pub fn find_expired_heights(
        &self,
        read_back: &mut ReadBack,
        last_height: u64,
        finalized_height: u64,
    ) -> Result<Option<Range<u64>>> {
        self.retention.round.lock().discard_outdated(read_back);
        let first_kept_height = self.find_first_kept_height(finalized_height)?;
        self.restart_stale_round(first_kept_height, read_back);
        let plan = self.plan_pruning(first_kept_height.min(last_height + 1));
        let list_unverified = |heights: Range<u64>| {
            read_back.heights.find_next_absent(heights.start)..heights.end.min(plan.end_height) + 1
        };
        let mut volumes = plan
            .whole_volumes
            .iter()
            .chain(&plan.trimmed_volume)
            .map(|volume| volume.get_heights())
            .peekable();
        let max_height = volumes.peek().map_or(0, |heights| heights.start) + ROUND_BLOCKS;
        Ok(volumes
            .take_while(|heights| heights.start <= max_height)
            .map(list_unverified)
            .find(|heights| !heights.is_empty()))
    }

    /// Whether the history store still lists every object of the read-back. A read-back can take hours, and waiting for a
    /// core prolongs it, so the deleting thread asks again itself.
    fn has_store_kept_packs(&self, packs: &PackNumbers) -> bool {
        let Some(store) = &self.config.history_store else { return true };
        match find_lost_pack(&*store.objects, packs) {
            Ok(None) => return true,
            Ok(Some(prefix)) => {
                tracing::warn!(
                    prefix,
                    "the history store has lost an object since its read-back, which is repeated"
                );
                self.retention.round.lock().start_next_round();
            }
            Err(error) => tracing::warn!(%error, "cannot list the history store, so nothing is pruned"),
        }
        false
    }

    /// The caller holds `maintenance_lock`.
    pub(super) fn prune_expired(&self, finalized_height: u64, stop: &StopSignal) -> Result<()> {
        if self.config.history_retention_blocks.is_none() {
            return Ok(());
        }
        let Context { directory, log, .. } = &*self.context;
        // A backfill must not add a block between the check of the archives and the deletion.
        let backfill_guard = self.backfill_lock.lock();
        let round = self.retention.round.lock();
        let (first_unarchived_height, is_stale) =
            (self.find_first_unarchived_height(&round), round.is_stale((self.config.read_clock)()));
        let packs = round.sealed.packs.clone();
        drop(round);
        let first_kept_height = self.find_first_kept_height(finalized_height)?.min(first_unarchived_height);
        let plan = self.plan_pruning(first_kept_height);
        let first_remaining = self.volumes.read().get(plan.whole_volumes.len()).cloned();
        let first_stored_height = first_remaining.map_or(1, |volume| volume.get_heights().start);
        let log_height = first_stored_height.max(plan.end_height).min(first_kept_height) - 1;
        // Validating the sidecars hashes thousands of headers, so it precedes only a deletion.
        if (plan.end_height == 0 && log.list_expired_segments(log_height)?.is_empty())
            || !directory.has_snapshot()?
        {
            return Ok(());
        }
        if is_stale {
            tracing::debug!(
                end_height = plan.end_height,
                "the read-back is too old for a pruning, and is repeated"
            );
            self.retention.round.lock().start_next_round();
            return Ok(());
        }
        if plan.end_height > 0 {
            self.restore_checkpoints(plan.end_height, finalized_height, stop)?;
            if !self.has_store_kept_packs(&packs) {
                return Ok(());
            }
            self.record_pruning(&plan, stop)?;
        }
        self.volumes.write().drain(..plan.whole_volumes.len());
        plan.trimmed_volume.iter().for_each(|volume| volume.hide_blocks_below(plan.end_height));
        let mut round = self.retention.round.lock();
        round.pruned_height = round.pruned_height.max(log_height);
        round.start_next_round();
        drop((round, backfill_guard));
        for volume in plan.whole_volumes {
            // The checkpoint leaves a concurrent one nothing to write.
            volume.write_checkpoint(false, &StopSignal::default())?;
            volume.is_pruned.store(true, Ordering::SeqCst);
            let path = volume.path.with_extension(PRUNED_EXTENSION);
            files::rename_durably(&volume.path, &path)?;
            drop(volume);
            files::list_names(&path)?.iter().try_for_each(|name| remove_file_gradually(&path.join(name)))?;
            files::remove_directory(&path)?;
        }
        plan.trimmed_volume.iter().try_for_each(|volume| volume.delete_hidden_blocks())?;
        log.prune_segments(log_height)
    }

    /// Writes the records that must precede the deletion. They need only the rows, so on a full disk the blocks' data
    /// is freed first.
    fn record_pruning(&self, plan: &PruningPlan, stop: &StopSignal) -> Result<()> {
        let write_records = || {
            self.record_pruned_time(plan.end_height, stop)?;
            self.store_pruned_height(plan.end_height - 1)?;
            plan.trimmed_volume.iter().try_for_each(|volume| volume.write_trim_record(plan.end_height))
        };
        match write_records() {
            Err(error) if error.is_out_of_space() => {}
            result => return result,
        }
        for volume in &plan.whole_volumes {
            let file = NamedFile::open_writable(&volume.path.join(DATA_FILE))?;
            file.set_length(0)?;
            file.sync_data()?;
        }
        plan.trimmed_volume.iter().try_for_each(|volume| volume.free_data_below(plan.end_height))?;
        write_records()
    }
}
