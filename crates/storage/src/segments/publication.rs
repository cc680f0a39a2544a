//! Writes the batches of a running store, and publishes their manifests.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use crossbeam_channel::Sender;

use super::Manifest;
use super::directory::Pacing;
use super::recorder::{PendingChanges, Recorder};
use crate::background::run_at_low_priority;
use crate::chain::ChainEntry;
use crate::error::{IoContext, Result, StorageError};
use crate::snapshot::schedule::SnapshotSchedule;
use crate::workers::{Shared, Task, wait_for_queue};
use crate::{SnapshotHeader, SnapshotSidecar, StorageEvent};

/// While the disk refuses batches, this many times `max_batch_words` wait in memory. Then the repair replaces them.
const MAX_UNWRITTEN_BATCH_COUNT: usize = 4;

/// The changes up to one finalized block.
pub(crate) struct BatchRequest {
    manifest: Manifest,
    changes: PendingChanges,
    /// `None` if the batch is written only to free its memory.
    sidecar: Option<SnapshotSidecar>,
    start_time: Instant,
}

/// The part that runs on the state thread.
pub(crate) struct BatchCollector {
    /// `None` without an auditor, and after a block for which it has no changes.
    pub recorder: Option<Recorder>,
    pub schedule: SnapshotSchedule,
    pub requests: Sender<BatchRequest>,
}

impl BatchCollector {
    pub fn add_block(&mut self, shared: &Shared, entry: &ChainEntry) -> Result<()> {
        let Some(auditor) = &shared.history.config.auditor else { return Ok(()) };
        let summary = entry.get_summary();
        let (slot, height) = (summary.header.slot, summary.header.height);
        // The auditor keeps each update until this call.
        let update = auditor.take_update(height, &summary.result);
        let Some(recorder) = &mut self.recorder else { return Ok(()) };
        let Some(update) = update else {
            self.recorder = None;
            let reason = "the auditor has not computed the block's result".into();
            (shared.hooks.handle_event)(StorageEvent::SnapshotRejected { height, reason });
            return Ok(());
        };
        recorder.record_block(
            SnapshotHeader::new(shared.directory.get_chain_id(), slot, height, &summary.result),
            &update,
        );
        self.schedule.add_block(summary, entry.executed.block.get_entry_count());
        if shared.is_snapshot_requested.swap(false, Ordering::Relaxed) {
            self.schedule.request_snapshot();
        }
        let finality = entry.finality.get().filter(|_| {
            self.schedule.offer_candidate(slot) && !shared.is_snapshot_running.swap(true, Ordering::AcqRel)
        });
        if finality.is_none() && recorder.changes.count_words() < shared.history.config.max_batch_words {
            return Ok(());
        }
        let request = BatchRequest {
            manifest: recorder.manifest.clone(),
            changes: std::mem::take(&mut recorder.changes),
            sidecar: finality.map(|finality| self.schedule.start_snapshot(finality.clone())),
            start_time: Instant::now(),
        };
        self.requests.send(request).map_err(|_| StorageError::Closed)
    }
}

/// The part that runs on its own thread.
pub(crate) struct Publisher {
    /// Dropping it lets the history thread end.
    history_queue: Sender<Task>,
    /// The state that `unwritten` starts from.
    parent: Arc<Manifest>,
    unwritten: PendingChanges,
    /// The lowest height whose stored receipts this process has computed but not verified.
    next_unverified_height: u64,
    published_height: u64,
}

impl Publisher {
    pub fn new(parent: Arc<Manifest>, history_queue: Sender<Task>) -> Self {
        let height = parent.header.height;
        Self {
            history_queue,
            parent,
            unwritten: Default::default(),
            next_unverified_height: height + 1,
            published_height: height,
        }
    }

    /// Fails only if the store must stop.
    pub fn process_request(&mut self, shared: &Shared, request: BatchRequest) -> Result<()> {
        let BatchRequest { manifest, changes, sidecar, start_time } = request;
        let (height, manifest) = (manifest.header.height, Arc::new(manifest));
        let result = self.write_batch(shared, &manifest, changes).and_then(|()| {
            let publish = |sidecar| self.publish_snapshot(shared, &manifest, sidecar);
            sidecar.as_ref().map_or(Ok(()), publish)
        });
        shared.stop.check_signal()?;
        let event = match result {
            Ok(()) => sidecar
                .as_ref()
                .map(|_| StorageEvent::SnapshotPublished { height, duration: start_time.elapsed() }),
            Err(StorageError::Inconsistent { reason }) => {
                Some(StorageEvent::SnapshotRejected { height, reason })
            }
            Err(error) if error.is_out_of_space() => {
                // The log may have used the space during the write, and would do so in every later attempt.
                shared.remove_older_snapshots()?;
                shared.history.request_maintenance();
                Some(StorageEvent::SnapshotSkipped { height, error })
            }
            Err(error) if error.is_read_failure() => Some(StorageEvent::SnapshotUnverified { height, error }),
            Err(error) => return Err(error),
        };
        shared.is_snapshot_running.fetch_and(sidecar.is_none(), Ordering::Release);
        event.into_iter().for_each(&shared.hooks.handle_event);
        Ok(())
    }

    fn write_batch(
        &mut self,
        shared: &Shared,
        manifest: &Arc<Manifest>,
        changes: PendingChanges,
    ) -> Result<()> {
        let config = &shared.history.config;
        let pacing =
            Pacing { bytes_per_second: config.snapshot_bytes_per_second, total_bytes: 0, stop: &shared.stop };
        self.unwritten.append_changes(changes);
        let write_words = || {
            self.unwritten.merge_words();
            #[cfg(feature = "fault-injection")]
            self.unwritten.plant_bug(config.planted_bug);
            self.unwritten.write_batch(&shared.directory.get_segments(), [&self.parent, manifest], pacing)
        };
        let result = run_at_low_priority("storage-batch", write_words)
            .add_context("verify", shared.directory.get_path())
            .flatten();
        // Wrong or dropped changes leave a gap in the log, for which the segments are repaired.
        if matches!(result, Ok(()) | Err(StorageError::Inconsistent { .. }))
            || self.unwritten.count_words() / MAX_UNWRITTEN_BATCH_COUNT > config.max_batch_words
        {
            (self.parent, self.unwritten) = (manifest.clone(), PendingChanges::default());
        }
        result
    }

    fn publish_snapshot(
        &mut self,
        shared: &Shared,
        manifest: &Arc<Manifest>,
        sidecar: &SnapshotSidecar,
    ) -> Result<()> {
        let (height, directory) = (manifest.header.height, &shared.directory);
        shared
            .get_auditor()
            .verify_manifest(manifest)
            .map_err(|reason| StorageError::Inconsistent { reason })?;
        self.secure_history(shared, height)?;

        let result = shared
            .rotation
            .check_repaired(directory)
            .and_then(|()| directory.publish_manifest(manifest, sidecar));
        if result.is_ok() {
            let previous_height = std::mem::replace(&mut self.published_height, height);
            if !shared.history.config.is_duplicated(manifest) {
                directory.set_min_replay_height(previous_height);
            }
            shared.older_snapshot_height.store(directory.find_older_snapshot_height()?, Ordering::Relaxed);
            shared.history.request_maintenance();
        }
        shared.rotation.advance_to(manifest.clone());
        result
    }

    /// A restart replays only the blocks above `height`, so the history up to there must be durable and right.
    fn secure_history(&mut self, shared: &Shared, height: u64) -> Result<()> {
        let Shared { history, stop, directory, .. } = shared;
        wait_for_queue(&self.history_queue);
        stop.check_signal()?;
        history.write_checkpoint(stop).inspect_err(|error| shared.report_failure(error.clone()))?;
        let heights = self.next_unverified_height..height + 1;
        let wrong_height =
            run_at_low_priority("storage-verify", || history.find_wrong_receipts(&heights, stop));
        let wrong_height = wrong_height.add_context("verify", directory.get_path())??;
        self.next_unverified_height = wrong_height.unwrap_or(heights.end);
        let describe_error = |height| StorageError::Inconsistent {
            reason: format!("the stored receipts of block {height} are wrong"),
        };
        wrong_height.map(describe_error).map_or(Ok(()), Err)
    }
}
