//! Opens and closes the [`ChainStore`], and reads what it has in memory. `history` has the reads of older blocks.

mod backfill;
mod retention;
mod writer;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;

use crossbeam_channel::{Receiver, Sender, bounded};
use mesa_types::{Confirmation, ExecutedBlock};
use parking_lot::Mutex;

use crate::background::StopSignal;
use crate::chain::Chain;
use crate::error::{IoContext, Result, StorageError};
use crate::guardian_removals::GuardianRemovals;
use crate::history::History;
use crate::history::scrub::Scrub;
use crate::history::sealed::HistoryStore;
use crate::history::sealed::merge::IndexMerger;
use crate::history::sealed::verification::StoreVerifier;
use crate::snapshot::capture::SnapshotCapture;
use crate::snapshot::schedule::SnapshotSchedule;
use crate::state::BaseState;
use crate::state::change_index::{ChangeIndex, ChangeIndexes};
use crate::time_descents::TimeDescents;
use crate::workers::{Shared, Task};
use crate::{
    ChainPosition, DataDirectory, LogReader, PackedSnapshot, ReadLevel, SnapshotSidecar, StateView,
    StoreConfig, StoreHooks,
};

/// `finalize_block` blocks while a background thread is this many blocks behind.
const QUEUE_BLOCKS: usize = 256;

struct Queues {
    state: Sender<Task>,
    history: Sender<Task>,
}

/// The inputs of the snapshot thread and the maintenance thread.
pub(crate) struct BackgroundQueues {
    pub captures: Receiver<SnapshotCapture>,
    pub history: Sender<Task>,
    pub maintenance_requests: Receiver<()>,
}

/// The confirmed and finalized state, the recent blocks and the history. One thread writes; any number read.
pub struct ChainStore {
    pub(crate) shared: Arc<Shared>,
    /// `None` once the store is closed. The lock also serializes the writer's calls.
    queues: Mutex<Option<Queues>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

/// A store whose snapshot, maintenance and scrub threads do not run yet.
pub struct IdleStore {
    /// Dropped first, because the history thread ends only once its queue has no sender.
    queues: BackgroundQueues,
    /// The store. It must get no block yet.
    pub store: Arc<ChainStore>,
}

impl IdleStore {
    /// Starts the remaining threads.
    pub fn start_threads(self) -> Result<Arc<ChainStore>> {
        let store = self.store;
        let BackgroundQueues { captures, history, maintenance_requests } = self.queues;
        let config = &store.shared.history.config;
        let (first_height, write_rate) =
            (store.shared.get_history_height() + 1, config.snapshot_bytes_per_second);
        store.spawn_thread("storage-copy", move |shared| {
            shared.run_snapshot_thread(captures, history, first_height, write_rate)
        })?;
        store.spawn_thread("storage-prune", move |shared| {
            shared.run_maintenance_thread(maintenance_requests)
        })?;
        store.spawn_thread("storage-times", |shared| shared.time_descents.run_scans(shared))?;
        if config.scrub_bytes_per_second > 0 {
            store.spawn_thread("storage-scrub", |shared| Scrub::new(shared).run_passes())?;
        }
        store.start_history_store_threads()?;
        Ok(store)
    }
}

impl ChainStore {
    /// Starts at the verified `snapshot`, which counts as finalized. `sidecar` is `None` for genesis.
    pub fn open(
        directory: &DataDirectory,
        log: LogReader,
        snapshot: impl Into<PackedSnapshot>,
        sidecar: Option<&SnapshotSidecar>,
        config: StoreConfig,
        hooks: StoreHooks,
    ) -> Result<Arc<Self>> {
        let idle = Self::open_idle(directory, log, snapshot, sidecar, config, hooks)?;
        idle.store.prune_sealed_blocks()?;
        idle.start_threads()
    }

    fn start_history_store_threads(&self) -> Result<()> {
        let Some(store) = &self.shared.history_store else { return Ok(()) };
        self.spawn_thread("storage-poll", |shared| {
            let store = shared.history_store.as_ref().expect("it is configured");
            let mut verifier = StoreVerifier::new(store, shared);
            verifier.seals_volumes = false;
            store.run_steps(&shared.stop, || verifier.run_step())
        })?;
        if !store.get_config().is_writer {
            return Ok(());
        }
        self.spawn_thread("storage-seal", |shared| {
            shared.history_store.as_ref().expect("it is configured").run_sealing(shared)
        })?;
        self.spawn_thread("storage-upload", |shared| {
            let (store, mut next_height) = (shared.history_store.as_ref().expect("it is configured"), 0);
            store.run_steps(&shared.stop, || store.store_snapshot(shared, &mut next_height).map(|()| false))
        })?;
        self.spawn_thread("storage-results", |shared| {
            let (store, mut next_height) = (shared.history_store.as_ref().expect("it is configured"), 1);
            store.run_steps(&shared.stop, || store.complete_result_copies(&mut next_height))
        })?;
        self.spawn_thread("storage-merge", |shared| {
            let store = shared.history_store.as_ref().expect("it is configured");
            let mut merger = IndexMerger::new(store, &shared.stop);
            store.run_steps(&shared.stop, || merger.run_step())
        })
    }

    /// Like [`Self::open`], but nothing is written in the background yet, so the caller can first free a full disk.
    pub fn open_idle(
        directory: &DataDirectory,
        log: LogReader,
        snapshot: impl Into<PackedSnapshot>,
        sidecar: Option<&SnapshotSidecar>,
        config: StoreConfig,
        hooks: StoreHooks,
    ) -> Result<IdleStore> {
        let (store, queues) = Self::start_block_threads(directory, log, snapshot, sidecar, config, hooks)?;
        Ok(IdleStore { queues, store: Arc::new(store) })
    }

    /// Opens the store with only the two threads that consume finalized blocks.
    pub(crate) fn start_block_threads(
        directory: &DataDirectory,
        log: LogReader,
        snapshot: impl Into<PackedSnapshot>,
        sidecar: Option<&SnapshotSidecar>,
        config: StoreConfig,
        hooks: StoreHooks,
    ) -> Result<(Self, BackgroundQueues)> {
        let PackedSnapshot { header, tables } = snapshot.into();
        directory.check_chain_id(&directory.get_snapshot_path(header.height), header.chain_id)?;
        let timestamp_ms =
            sidecar.and_then(|sidecar| sidecar.ancestors.last()).map_or(0, |last| last.header.timestamp_ms);
        let anchor = ChainPosition {
            slot: header.slot,
            height: header.height,
            block_id: header.block_id,
            timestamp_ms,
        };
        let (maintenance_sender, maintenance_requests) = bounded(1);
        let (state, state_queue) = bounded(QUEUE_BLOCKS);
        let (history, history_queue) = bounded(QUEUE_BLOCKS);
        let (capture_sender, captures) = bounded(1);
        let changes = ChangeIndexes {
            wallets: ChangeIndex::new(tables.wallets.get_length(), header.height),
            accounts: ChangeIndex::new(tables.accounts.get_length(), header.height),
        };
        // The caller has just verified the snapshot that remains.
        if directory.is_below_reserve(config.min_free_disk_bytes, 0)? {
            directory.remove_older_snapshots(header.height, |_| Ok(true))?;
        }
        let mut stored_history = History::open(directory, log.clone(), &config, maintenance_sender)?;
        stored_history.checkpoints.base = Some((header.height, header.get_result().compute_hash()));
        if directory.is_rebuilding.load(Ordering::Relaxed) {
            stored_history.record_rebuild(header.height);
        }
        let shared = Shared {
            directory: directory.clone(),
            history: stored_history,
            history_store: (config.history_store.clone())
                .map(|store_config| HistoryStore::new(store_config, directory, config.compute_receipts_hash))
                .transpose()?,
            median_bounds: Default::default(),
            time_descents: TimeDescents::open(directory, config.block_time_rule)?,
            guardian_removals: GuardianRemovals::open(directory, header.height)?,
            log,
            hooks,
            stop: StopSignal::default(),
            base: BaseState::new(header.height, tables),
            pins: Default::default(),
            changes,
            chain: Mutex::new(Arc::new(Chain {
                anchor,
                entries: Vec::new(),
                finalized_height: header.height,
            })),
            history_height: header.height.into(),
            older_snapshot_height: header.height.into(),
            is_snapshot_running: false.into(),
            is_snapshot_requested: false.into(),
        };
        let store = Self {
            shared: Arc::new(shared),
            queues: Mutex::new(Some(Queues { state, history: history.clone() })),
            threads: Mutex::default(),
        };
        let schedule = SnapshotSchedule::new(&config, header.slot, sidecar);
        store.spawn_thread("storage-state", move |shared| {
            shared.run_state_thread(state_queue, schedule, capture_sender);
            Ok(())
        })?;
        store.spawn_thread("storage-history", move |shared| {
            shared.run_history_thread(history_queue, config.empty_confirmation_interval);
            Ok(())
        })?;
        store.shared.history.request_maintenance();
        Ok((store, BackgroundQueues { captures, history, maintenance_requests }))
    }

    fn spawn_thread(
        &self,
        name: &str,
        run: impl FnOnce(&Shared) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let shared = self.shared.clone();
        let thread = std::thread::Builder::new()
            .name(name.to_owned())
            .spawn(move || run(&shared).unwrap_or_else(|error| shared.report_failure(error)));
        self.threads.lock().push(thread.add_context("start a thread for", self.shared.directory.get_path())?);
        Ok(())
    }

    /// Returns the recorded confirmation with the lowest root at or above `height`, among the blocks in memory.
    pub fn find_finality(&self, height: u64) -> Option<Confirmation> {
        let chain = self.shared.load_chain();
        let entries = chain.entries.iter().filter(|entry| entry.get_position().height >= height);
        entries.filter_map(|entry| entry.finality.get()).next().cloned()
    }

    /// Stops and joins the background threads. Unfinished work is discarded, as in a crash.
    pub fn close(&self) {
        self.shared.stop.raise_signal(StorageError::Closed);
        self.queues.lock().take();
        self.shared.history.request_maintenance();
        for thread in self.threads.lock().drain(..) {
            let _ = thread.join();
        }
    }

    /// Returns the highest block at `level`.
    pub fn get_position(&self, level: ReadLevel) -> ChainPosition {
        self.shared.chain.lock().get_position(level)
    }

    /// Returns the state after the highest block at `level`.
    pub fn read_state(&self, level: ReadLevel) -> StateView<'_> {
        StateView::new(&self.shared, level)
    }

    /// Returns a block that is still in memory: one that is not finalized, or one of the last 32 that are.
    pub fn get_recent_block(&self, height: u64) -> Option<Arc<ExecutedBlock>> {
        Some(self.shared.chain.lock().get_entry(height)?.executed.clone())
    }
}

impl Drop for ChainStore {
    fn drop(&mut self) {
        self.close();
    }
}
