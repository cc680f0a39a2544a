//! The state that a [`crate::ChainStore`] shares with its background threads, and the threads' loops.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;

use crate::background::{StopSignal, lower_thread_priority};
use crate::chain::{Chain, ChainEntry};
use crate::error::{Result, StorageError};

use crate::history::History;
use crate::segments::publication::BatchCollector;
use crate::segments::rotation::Rotation;
use crate::state::BaseState;
use crate::state::change_index::ChangeIndexes;
use crate::state::pins::HeightPins;
use crate::time_descents::TimeDescents;
use crate::{DataDirectory, LogReader, StateAuditor, StorageEvent, StoreHooks};

/// The number of finalized blocks that stay in memory for subscribers.
const RECENT_FINALIZED_BLOCKS: u64 = 32;
/// The log finds the proposals of this many finalized heights by id, and of all above the older snapshot.
const INDEXED_FINALIZED_PROPOSALS: u64 = 16_384;
/// The state thread notices a stop within this time while it waits for the executors to finalize a block.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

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

    pub pins: HeightPins,
    pub changes: ChangeIndexes,
    /// The last height that the history thread has stored.
    pub history_height: AtomicU64,
    /// The height of the older snapshot, or of the one that the store started from.
    pub older_snapshot_height: AtomicU64,
    pub rotation: Rotation,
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

    pub fn get_auditor(&self) -> &dyn StateAuditor {
        self.history.config.auditor.as_deref().expect("only a store with an auditor writes snapshots")
    }

    pub fn run_state_thread(&self, queue: Receiver<Task>, mut collector: BatchCollector) {
        self.consume_queue(queue, |entry| {
            while !self.base.wait_for_next_height(STOP_POLL_INTERVAL) {
                self.stop.check_signal()?;
            }
            self.pins.wait_until_unpinned_below(entry.get_position().height);
            self.base.apply_delta(&entry.executed.delta);
            collector.add_block(self, entry)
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

    /// The store has loaded the snapshot at `loaded_height`.
    pub fn run_rotation_thread(&self, requests: Receiver<()>, loaded_height: u64) -> Result<()> {
        lower_thread_priority();
        self.scan_loaded_state(loaded_height)?;
        loop {
            self.maintain_segments()?;
            requests.recv().map_err(|_| StorageError::Closed)?;
            self.stop.check_signal()?;
        }
    }
}
