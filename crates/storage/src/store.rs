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

use crate::history::History;
use crate::history::scrub::Scrub;
use crate::history::sealed::HistoryStore;
use crate::history::sealed::merge::IndexMerger;
use crate::history::sealed::verification::StoreVerifier;
use crate::salvage::skip_damage;
use crate::segments::Manifest;
use crate::segments::publication::{BatchCollector, BatchRequest, Publisher};
use crate::segments::recorder::Recorder;
use crate::segments::rotation::Rotation;
use crate::snapshot::schedule::SnapshotSchedule;
use crate::state::BaseState;
use crate::state::change_index::{ChangeIndex, ChangeIndexes};
use crate::time_descents::TimeDescents;
use crate::workers::{Shared, Task};
use crate::{
    ChainPosition, DataDirectory, LogReader, PackedSnapshot, ReadLevel, SnapshotHeader, SnapshotSidecar,
    StateView, StoreConfig, StoreHooks,
};

/// `finalize_block` blocks while a background thread is this many blocks behind.
const QUEUE_BLOCKS: usize = 256;

struct Queues {
    state: Sender<Task>,
    history: Sender<Task>,
}

/// The inputs of the snapshot, rotation and maintenance threads.
pub(crate) struct BackgroundQueues {
    pub batches: Receiver<BatchRequest>,
    /// `None` without an auditor.
    pub publisher: Mutex<Option<Publisher>>,
    pub rotation_requests: Receiver<()>,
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
        let BackgroundQueues { batches, publisher, rotation_requests, maintenance_requests } = self.queues;
        let (config, height) = (&store.shared.history.config, store.shared.get_history_height());
        if let Some(mut publisher) = publisher.into_inner() {
            store.spawn_thread("storage-publish", move |shared| {
                batches.iter().try_for_each(|request| publisher.process_request(shared, request))
            })?;
            store.spawn_thread("storage-rotate", move |shared| {
                shared.run_rotation_thread(rotation_requests, height)
            })?;
        }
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
        let ((batch_sender, batches), (rotation_sender, rotation_requests)) = (bounded(1), bounded(1));
        let manifest = config.auditor.as_ref().map(|_| read_base_manifest(directory, &header)).transpose()?;
        if manifest.as_ref().is_some_and(|manifest| !config.is_duplicated(manifest)) {
            let lower_height =
                directory.list_snapshot_heights()?.into_iter().find(|height| *height < header.height);
            directory.set_min_replay_height(lower_height.unwrap_or(0));
        }
        let changes = ChangeIndexes {
            wallets: ChangeIndex::new(tables.base.wallets.get_length(), header.height),
            accounts: ChangeIndex::new(tables.base.accounts.get_length(), header.height),
        };
        // The caller has just verified the snapshot that remains.
        if directory.is_below_reserve(config.min_free_disk_bytes, 0)? {
            skip_damage(directory.remove_older_generation(header.height, |_| Ok(())))?;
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

            log,
            hooks,
            stop: StopSignal::default(),
            base: BaseState::new(tables),
            pins: Default::default(),
            changes,
            chain: Mutex::new(Arc::new(Chain {
                anchor,
                entries: Vec::new(),
                finalized_height: header.height,
            })),
            history_height: header.height.into(),
            older_snapshot_height: header.height.into(),
            rotation: Rotation::new(manifest.clone(), rotation_sender),
            is_snapshot_running: false.into(),
            is_snapshot_requested: false.into(),
        };
        let store = Self {
            shared: Arc::new(shared),
            queues: Mutex::new(Some(Queues { state, history: history.clone() })),
            threads: Mutex::default(),
        };
        let collector = BatchCollector {
            recorder: manifest
                .as_deref()
                .cloned()
                .map(|manifest| Recorder { manifest, changes: Default::default() }),
            schedule: SnapshotSchedule::new(&config, header.slot, sidecar),
            requests: batch_sender,
        };
        store.spawn_thread("storage-state", move |shared| {
            shared.run_state_thread(state_queue, collector);
            Ok(())
        })?;
        store.spawn_thread("storage-history", move |shared| {
            shared.run_history_thread(history_queue, config.empty_confirmation_interval);
            Ok(())
        })?;
        store.shared.history.request_maintenance();
        let publisher = manifest.map(|manifest| Publisher::new(manifest, history)).into();
        Ok((store, BackgroundQueues { batches, publisher, rotation_requests, maintenance_requests }))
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

    /// Repairs the segments, or rotates them if that is due, in this call instead of in the background.
    pub fn maintain_segments(&self) -> Result<()> {
        self.shared.maintain_segments()
    }

    /// Hands the segments over to a state sync. Once this returns, the store publishes no snapshot, and replaces or removes no
    /// segment or batch.
    pub fn stop_snapshots(&self) {
        self.shared.rotation.stop_rotations();
    }

    /// Stops and joins the background threads. Unfinished work is discarded, as in a crash.
    pub fn close(&self) {
        self.shared.stop.raise_signal(StorageError::Closed);
        self.queues.lock().take();
        self.shared.history.request_maintenance();
        self.shared.rotation.wake_thread();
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

fn read_base_manifest(directory: &DataDirectory, header: &SnapshotHeader) -> Result<Arc<Manifest>> {
    let path = directory.get_segments().get_manifest_path(header.height);
    let manifest = Manifest::read(&path)?;
    if manifest.header != *header {
        return Err(StorageError::from_corruption(&path, "its header is not that of the loaded state"));
    }
    Ok(manifest.into())
}

impl Drop for ChainStore {
    fn drop(&mut self) {
        self.close();
    }
}
