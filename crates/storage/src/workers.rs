//! The state that a [`crate::ChainStore`] shares with its background threads, and the threads' loops.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;

use crate::background::{PacedWriter, StopSignal, run_at_low_priority};
use crate::chain::{Chain, ChainEntry};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{self, NamedFile};
use crate::guardian_removals::GuardianRemovals;
use crate::history::History;
use crate::snapshot::capture::SnapshotCapture;
use crate::snapshot::diff::DiffParent;
use crate::snapshot::schedule::SnapshotSchedule;
use crate::state::BaseState;
use crate::state::change_index::ChangeIndexes;
use crate::state::pins::HeightPins;
use crate::time_descents::TimeDescents;
use crate::{DataDirectory, LogReader, SnapshotHeader, StorageEvent, StoreHooks};

/// The number of finalized blocks that stay in memory for subscribers.
const RECENT_FINALIZED_BLOCKS: u64 = 32;
/// The log finds the proposals of this many finalized heights by id, and of all above the older snapshot.
const INDEXED_FINALIZED_PROPOSALS: u64 = 16_384;

/// An item in the queue of a thread that consumes finalized blocks.
pub(crate) enum Task {
    Block(Arc<ChainEntry>),
    /// The thread drops the sender once it has processed the earlier items.
    Barrier(Sender<()>),
}

/// Waits until the consumer of `queue` has processed the items that are in it, or has stopped.
pub(crate) fn wait_for_queue(queue: &Sender<Task>) {
    let (sender, receiver) = crossbeam_channel::bounded(0);
    if queue.send(Task::Barrier(sender)).is_ok() {
        let _ = receiver.recv();
    }
}

pub(crate) struct Shared {
    pub directory: DataDirectory,
    pub log: LogReader,
    pub hooks: StoreHooks,
    pub stop: StopSignal,
    pub base: BaseState,
    pub chain: Mutex<Arc<Chain>>,
    pub history: History,
    pub history_store: Option<crate::history::sealed::HistoryStore>,
    pub median_bounds: crate::history::block_time::MedianBounds,
    pub time_descents: TimeDescents,
    pub guardian_removals: GuardianRemovals,
    pub pins: HeightPins,
    pub changes: ChangeIndexes,
    /// The last height that the history thread has stored.
    pub history_height: AtomicU64,
    /// The height of the older snapshot, or of the one that the store started from.
    pub older_snapshot_height: AtomicU64,
    pub is_snapshot_running: AtomicBool,
    /// Set when a snapshot is damaged, or the log has lost a block that follows it.
    pub is_snapshot_requested: AtomicBool,
}

impl Shared {
    pub fn load_chain(&self) -> Arc<Chain> {
        self.chain.lock().clone()
    }

    pub fn get_history_height(&self) -> u64 {
        self.history_height.load(Ordering::Acquire)
    }

    /// Stops the store, and reports `error` unless it was already stopped.
    pub fn report_failure(&self, error: StorageError) {
        if self.stop.raise_signal(error.clone()) {
            tracing::error!(%error, "storage failed");
            (self.hooks.handle_event)(StorageEvent::Failed(error));
        }
    }

    /// Calls `process_block` for each block in `queue`. After a failure it only drains the queue, so that no
    /// sender stays blocked.
    fn consume_queue(&self, queue: Receiver<Task>, mut process_block: impl FnMut(&ChainEntry) -> Result<()>) {
        for task in queue {
            match task {
                Task::Block(entry) => match self.stop.check_signal().and_then(|()| process_block(&entry)) {
                    Ok(()) => self.release_blocks(),
                    Err(error) => self.report_failure(error),
                },
                Task::Barrier(sender) => drop(sender),
            }
        }
    }

    /// Frees the old blocks that both the base state and the history have.
    fn release_blocks(&self) {
        let processed_height = self.base.get_height().min(self.get_history_height());
        let mut chain = self.chain.lock();
        let height = processed_height.min(chain.finalized_height.saturating_sub(RECENT_FINALIZED_BLOCKS));
        let removed =
            (height > chain.anchor.height).then(|| Arc::make_mut(&mut chain).remove_through(height));
        drop(chain);
        drop(removed);
    }

    pub fn run_state_thread(
        &self,
        queue: Receiver<Task>,
        mut schedule: SnapshotSchedule,
        captures: Sender<SnapshotCapture>,
    ) {
        let mut must_be_full = false;
        self.consume_queue(queue, |entry| {
            let summary = entry.get_summary();
            self.pins.wait_until_unpinned_below(summary.header.height);
            self.base.apply_delta(&entry.executed.delta);
            schedule.add_block(summary, entry.executed.block.get_entry_count());
            if self.is_snapshot_requested.swap(false, Ordering::Relaxed) {
                schedule.request_snapshot();
                must_be_full = true;
            }
            if let Some(finality) = entry.finality.get()
                && schedule.offer_candidate(summary.header.slot)
                && !self.is_snapshot_running.swap(true, Ordering::AcqRel)
            {
                let chain_id = self.directory.get_chain_id();
                let header = SnapshotHeader::new(
                    chain_id,
                    summary.header.slot,
                    summary.header.height,
                    &summary.result,
                );
                let sidecar = schedule.start_snapshot(finality.clone());
                let capture =
                    SnapshotCapture::start(&self.base, header, sidecar, std::mem::take(&mut must_be_full));
                captures.send(capture).map_err(|_| StorageError::Closed)?;
            }
            Ok(())
        });
    }

    pub fn run_history_thread(&self, queue: Receiver<Task>, empty_confirmation_interval: u64) {
        let mut next_confirmation_height = 0;
        self.consume_queue(queue, |entry| {
            let executed = &*entry.executed;
            let height = executed.block.get_header().height;
            // A result hash covers its parent's, so a later confirmation proves an empty block too.
            let needs_confirmation =
                executed.block.get_entry_count() > 0 || height >= next_confirmation_height;
            let confirmation = entry.confirmation.get().filter(|_| needs_confirmation);
            if confirmation.is_some() {
                next_confirmation_height = height + empty_confirmation_interval;
            }
            self.history.store_blocks(
                &[entry.get_parts(confirmation)],
                entry.index.get().map(|index| index.get_entries()),
                &self.stop,
            )?;
            self.history.checkpoints.store_hashes([(height, executed.result.compute_hash())]);
            self.log.add_finalized(height, executed.block.get_id());
            self.history_height.store(height, Ordering::Release);
            let first_replayed_height = self.older_snapshot_height.load(Ordering::Relaxed) + 1;
            self.log
                .evict_below(height.saturating_sub(INDEXED_FINALIZED_PROPOSALS).min(first_replayed_height));
            Ok(())
        });
    }

    pub fn run_maintenance_thread(&self, requests: impl IntoIterator<Item = ()>) -> Result<()> {
        let height = self.get_history_height();
        self.history.restore_checkpoints(height + 1, height, &self.stop)?;
        let mut next_compaction_sequence = 0;
        for () in requests {
            self.stop.check_signal()?;
            self.release_older_snapshots()?;
            while self.history.maintain_volumes(self.get_history_height(), &self.stop)?
                || self.history.compact_log(&mut next_compaction_sequence, &self.stop)?
            {}
        }
        Ok(())
    }

    pub fn run_snapshot_thread(
        &self,
        captures: impl IntoIterator<Item = SnapshotCapture>,
        history_queue: Sender<Task>,
        mut next_unverified_height: u64,
        bytes_per_second: u64,
    ) -> Result<()> {
        for capture in captures {
            let result =
                self.take_snapshot(&capture, &history_queue, &mut next_unverified_height, bytes_per_second);
            capture.visit_tables(&self.base, |table| table.cancel_capture());
            let event = match result {
                Err(error) if error.is_out_of_space() && self.stop.check_signal().is_ok() => {
                    self.is_snapshot_requested.fetch_or(capture.must_be_full, Ordering::Relaxed);
                    // The log may have used the space during the write, and would do so in every later attempt.
                    self.remove_older_snapshots()?;
                    self.history.request_maintenance();
                    StorageEvent::SnapshotSkipped { height: capture.header.height, error }
                }
                result => result?,
            };
            self.is_snapshot_running.store(false, Ordering::Release);
            (self.hooks.handle_event)(event);
        }
        Ok(())
    }

    /// Returns the previous snapshot, unless a full one is due. Without `has_space` for that, age does not make it due.
    fn select_parent(&self, capture: &SnapshotCapture, has_space: bool) -> Option<DiffParent> {
        let (height, config) = (capture.header.height, &self.history.config);
        let parent_height =
            self.directory.list_snapshot_heights().ok()?.into_iter().find(|other| *other <= height)?;
        if capture.must_be_full || parent_height == height {
            return None;
        }
        DiffParent::open(
            &self.directory.get_snapshot_path(parent_height),
            parent_height,
            |full_height, full_length| {
                let block_count = height.saturating_sub(full_height);
                // The blocks above the older of two full snapshots cannot be pruned.
                let is_recent = block_count.saturating_mul(config.full_snapshot_bytes_per_block)
                    < full_length
                    && config.history_retention_blocks.is_none_or(|retention| block_count < retention / 2);
                is_recent || !has_space
            },
        )
    }

    /// Writes a diff if one is permitted, or if the disk lacks the space for a full snapshot.
    fn write_snapshot(
        &self,
        capture: &SnapshotCapture,
        file: &NamedFile,
        bytes_per_second: u64,
    ) -> Result<()> {
        let (mut parent, mut byte_count) = (self.select_parent(capture, true), 0);
        capture.visit_tables(&self.base, |table| byte_count += table.count_bytes());
        if parent.is_none()
            && let Some(shortage) = self.reserve_snapshot_space(byte_count)?
        {
            parent = Some(self.select_parent(capture, false).ok_or(shortage)?);
        }
        // The copy keeps normal priority, because a preempted holder of a table's lock would delay the state thread.
        let mut writer = PacedWriter::new(file, bytes_per_second, &self.stop)?;
        writer.keeps_headroom = true;
        writer.raise_rate_for(byte_count);
        capture.write_file(&self.base, parent, &mut writer, &self.stop)?;
        writer.finish()?;
        file.sync_data()
    }

    fn take_snapshot(
        &self,
        capture: &SnapshotCapture,
        history_queue: &Sender<Task>,
        next_unverified_height: &mut u64,
        bytes_per_second: u64,
    ) -> Result<StorageEvent> {
        let file = NamedFile::create_temporary(&self.directory.get_snapshot_path(capture.header.height))?;
        let result = self.write_snapshot(capture, &file, bytes_per_second).and_then(|()| {
            self.publish_verified_snapshot(capture, &file, history_queue, next_unverified_height)
        });
        files::remove_file(&file.path)?;
        result
    }

    fn publish_verified_snapshot(
        &self,
        capture: &SnapshotCapture,
        file: &NamedFile,
        history_queue: &Sender<Task>,
        next_unverified_height: &mut u64,
    ) -> Result<StorageEvent> {
        let verdict = run_at_low_priority("storage-verify", || (self.hooks.verify_snapshot)(&file.path));
        let height = capture.header.height;
        match verdict.add_context("verify", &file.path).flatten() {
            Ok(()) => {}
            Err(StorageError::Corrupt { reason, .. }) => {
                return Ok(StorageEvent::SnapshotRejected { height, reason });
            }
            Err(error) => return Ok(StorageEvent::SnapshotUnverified { height, error }),
        }
        // A restart replays only the blocks above the snapshot, so history must be durable up to it.
        wait_for_queue(history_queue);
        self.stop.check_signal()?;
        self.history.write_checkpoint(&self.stop).inspect_err(|error| self.report_failure(error.clone()))?;
        let unverified_heights = *next_unverified_height..height + 1;
        let find_wrong_height = || self.history.find_wrong_receipts(&unverified_heights, &self.stop);
        match run_at_low_priority("storage-verify", find_wrong_height)
            .add_context("verify", &file.path)
            .flatten()
        {
            Ok(None) => *next_unverified_height = height + 1,
            Ok(Some(wrong_height)) => {
                *next_unverified_height = wrong_height;
                let reason = format!("the stored receipts of block {wrong_height} are wrong");
                return Ok(StorageEvent::SnapshotRejected { height, reason });
            }
            Err(error) => {
                self.stop.check_signal()?;
                return Ok(StorageEvent::SnapshotUnverified { height, error });
            }
        }
        self.guardian_removals.save_record(height);
        self.directory.publish_snapshot(&file.path, capture.sidecar.clone())?;
        let older_height = self.directory.list_snapshot_heights()?.pop().unwrap_or(0);
        self.older_snapshot_height.store(older_height, Ordering::Relaxed);
        self.history.request_maintenance();
        Ok(StorageEvent::SnapshotPublished { height, duration: capture.start_time.elapsed() })
    }
}
