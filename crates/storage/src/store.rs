//! The read view of the confirmed chain, and the calls that advance it.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;

use crossbeam_channel::{Receiver, Sender, bounded};
use mesa_types::{BlockId, Confirmation, ExecutedBlock};
use parking_lot::Mutex;

use crate::background::StopSignal;
use crate::chain::{Chain, ChainEntry};
use crate::error::{IoContext, Result, StorageError};
use crate::history::History;
use crate::history::block_file::BlockParts;
use crate::history::scrub::Scrub;
use crate::history::sealed::HistoryStore;
use crate::history::sealed::merge::IndexMerger;
use crate::history::sealed::verification::StoreVerifier;
use crate::snapshot::capture::SnapshotCapture;
use crate::snapshot::schedule::SnapshotSchedule;
use crate::state::BaseState;
use crate::state::change_index::{ChangeIndex, ChangeIndexes};
use crate::time_descents::TimeDescents;
use crate::workers::{Shared, Task, wait_for_queue};
use crate::{
    ChainPosition, DataDirectory, HeightSet, LogReader, PackedSnapshot, ReadLevel, SnapshotSidecar,
    StateView, StorageHealth, StoreConfig, StoreHooks, StoredBlock,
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
        directory.restore_reserve(&config, 0, header.height)?;
        let mut stored_history = History::open(directory, log.clone(), &config, maintenance_sender)?;
        stored_history.checkpoints.base = Some((header.height, header.get_result().compute_hash()));
        let shared = Shared {
            directory: directory.clone(),
            history: stored_history,
            history_store: (config.history_store.clone())
                .map(|store_config| {
                    HistoryStore::new(store_config, header.chain_id, config.compute_receipts_hash)
                })
                .transpose()?,
            median_bounds: Default::default(),
            time_descents: TimeDescents::open(directory, config.block_time_rule)?,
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

    /// Appends the child of the confirmed block. A block at or below the confirmed height is ignored.
    pub fn confirm_block(&self, block: Arc<ExecutedBlock>) -> Result<()> {
        self.shared.stop.check_signal()?;
        let (height, parent_id) = (block.block.get_header().height, block.block.get_header().parent_id);
        let _writer_guard = self.queues.lock();
        let chain = self.shared.load_chain();
        let tip = chain.get_position(ReadLevel::Confirmed);
        if height <= tip.height {
            return match chain.get_entry(height).map(|entry| entry.executed.block.get_id()) {
                Some(expected) if expected != block.block.get_id() => {
                    Err(StorageError::Conflict { height, expected, actual: block.block.get_id() })
                }
                _ => Ok(()),
            };
        }
        if (height, parent_id) != (tip.height + 1, tip.block_id) {
            return Err(StorageError::OutOfOrder { height, expected: tip.block_id, actual: parent_id });
        }
        drop(chain);
        self.shared.changes.wallets.add_delta(height, &block.delta.wallets);
        self.shared.changes.accounts.add_delta(height, &block.delta.accounts);
        self.shared.base.add_books(&block.delta);
        Arc::make_mut(&mut self.shared.chain.lock()).entries.push(Arc::new(ChainEntry::new(block)));
        Ok(())
    }

    /// Keeps a verified confirmation for proofs and snapshots. Call it after `confirm_block` of the block that it names,
    /// and call it before `finalize_block` of its root.
    pub fn record_confirmation(&self, confirmation: &Confirmation) {
        let (chain, vote) = (self.shared.load_chain(), &confirmation.vote);
        let find_entry = |block_id, result_hash| {
            chain.find_entry(block_id).filter(|entry| entry.executed.result.compute_hash() == result_hash)
        };
        if let Some(entry) = find_entry(&vote.block_id, vote.result_hash) {
            entry.confirmation.get_or_init(|| confirmation.clone());
        }
        if let Some(entry) = find_entry(&vote.root_id, vote.root_result_hash) {
            entry.finality.get_or_init(|| confirmation.clone());
        }
    }

    /// Returns the recorded confirmation with the lowest root at or above `height`, among the blocks in memory.
    pub fn find_finality(&self, height: u64) -> Option<Confirmation> {
        let chain = self.shared.load_chain();
        let entries = chain.entries.iter().filter(|entry| entry.get_position().height >= height);
        entries.filter_map(|entry| entry.finality.get()).next().cloned()
    }

    /// Finalizes a confirmed block and its ancestors. A block that is not above the finalized one is ignored.
    /// The call blocks while the background queues are full.
    pub fn finalize_block(&self, block_id: &BlockId) -> Result<()> {
        self.shared.stop.check_signal()?;
        let queues = self.queues.lock();
        let queues = queues.as_ref().ok_or(StorageError::Closed)?;
        let entries = {
            let mut chain = self.shared.chain.lock();
            let height = chain.find_entry(block_id).map_or(0, |entry| entry.get_position().height);
            if height <= chain.finalized_height {
                return Ok(());
            }
            let previous_height = std::mem::replace(&mut Arc::make_mut(&mut chain).finalized_height, height);
            chain.get_entries(previous_height, height).to_vec()
        };
        for entry in entries {
            // History comes first: a snapshot of this block waits for what is in the history queue.
            for queue in [&queues.history, &queues.state] {
                queue.send(Task::Block(entry.clone())).map_err(|_| StorageError::Closed)?;
            }
        }
        Ok(())
    }

    pub(crate) fn wait_for_block_threads(&self) {
        if let Some(queues) = self.queues.lock().as_ref() {
            wait_for_queue(&queues.state);
            wait_for_queue(&queues.history);
        }
    }

    /// Waits until the finalized blocks are applied to the base state and are durable in the history.
    pub fn flush(&self) -> Result<()> {
        self.wait_for_block_threads();
        self.shared.stop.check_signal()?;
        self.shared
            .history
            .write_checkpoint(&self.shared.stop)
            .inspect_err(|error| self.shared.report_failure(error.clone()))
    }

    /// Makes the confirmed blocks up to `snapshot_height` durable in the history. Call it before a peer's snapshot at that
    /// height is published: it finalizes them, and no later start replays them.
    pub fn flush_below_snapshot(&self, snapshot_height: u64) -> Result<()> {
        let (queues, Shared { history, stop, .. }) = (self.queues.lock(), &*self.shared);
        // The history thread is idle from here on, because the lock excludes `finalize_block`.
        wait_for_queue(&queues.as_ref().ok_or(StorageError::Closed)?.history);
        stop.check_signal()?;
        let chain = self.shared.load_chain();
        let unfinalized =
            chain.get_entries(chain.finalized_height, chain.get_position(ReadLevel::Confirmed).height);
        let parts: Vec<_> = unfinalized
            .iter()
            .take_while(|entry| entry.get_position().height <= snapshot_height)
            .map(|entry| entry.get_parts(entry.confirmation.get()))
            .collect();
        let result = history.store_blocks(&parts, None, stop).and_then(|()| history.write_checkpoint(stop));
        result.inspect_err(|error| self.shared.report_failure(error.clone()))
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

    /// Returns the ranges of finalized heights that are not served, pruned and unlinked ones included, ascending.
    pub fn list_history_gaps(&self) -> Vec<Range<u64>> {
        self.shared.list_history_gaps()
    }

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

    /// Limits pruning to the blocks that are in each of `heights`, which has one set per archive. The sets may shrink,
    /// and are not kept across a restart.
    pub fn set_archived_heights(&self, heights: Vec<HeightSet>) {
        self.shared.history.set_archived_heights(heights);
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

    /// Returns consecutive heights up to `last_height`, from the lowest one that is not in `verified`, whose pruning waits
    /// only for [`Self::set_archived_heights`].
    pub fn find_expired_heights(&self, verified: &HeightSet, last_height: u64) -> Result<Option<Range<u64>>> {
        self.shared.history.find_expired_heights(verified, last_height, self.shared.get_history_height())
    }

    /// Spares the backfill of `heights`, of which no holder remains, durably. That applies only to the lowest
    /// of [`Self::list_backfill_heights`], and only beyond the retention. Returns whether it applied.
    pub fn record_pruned_heights(&self, heights: Range<u64>) -> bool {
        self.shared.history.record_pruned_heights(heights, self.shared.get_history_height())
    }

    /// Returns what is known to be missing or damaged. It does not read the disk.
    pub fn get_health(&self) -> StorageHealth {
        self.shared.history.get_health(self.shared.get_history_height())
    }

    /// Returns the lowest height from which [`Self::read_proposal`] is expected to have every block.
    pub fn get_first_proposal_height(&self) -> u64 {
        self.shared.history.find_first_proposal_height(self.shared.get_history_height())
    }

    /// Returns the heights to fetch from peers for [`Self::backfill_blocks`], as disjoint ranges: the damaged
    /// and the missing ones, ascending. Of trimmed heights, it returns only the highest.
    pub fn list_backfill_heights(&self) -> Vec<Range<u64>> {
        let [mut ranges, missing] = self.shared.history.list_defects(self.shared.get_history_height());
        if let Some(first) = ranges.first_mut() {
            first.start = self.shared.history.find_repair_start(first);
        }
        ranges.extend(missing);
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.into_iter().flat_map(|range| self.shared.history.list_storable_heights(range)).collect()
    }

    /// Returns the damaged heights up to `last_height` whose receipts are readable but wrong, ascending. Peers may have
    /// the same wrong receipts.
    pub fn list_wrong_receipt_heights(&self, last_height: u64) -> Vec<Range<u64>> {
        self.shared.history.list_wrong_receipt_heights(last_height)
    }

    /// Stores consecutive finalized blocks that the history lacks or has damaged. The caller has verified them.
    pub fn backfill_blocks(&self, blocks: &[StoredBlock]) -> Result<()> {
        let (history, stop) = (&self.shared.history, &self.shared.stop);
        stop.check_signal()?;
        let heights = 1..=self.shared.get_history_height();
        let blocks = blocks.iter().filter(|stored| heights.contains(&stored.block.get_header().height));
        let parts: Vec<_> = blocks
            .map(|StoredBlock { block, result, receipts, confirmation }| BlockParts {
                block,
                result,
                receipts,
                confirmation: confirmation.as_ref(),
            })
            .collect();
        let are_linked = (parts.first()).is_some_and(|parts| {
            !history.has_unlinked_blocks(parts.block.get_header().height, *heights.end())
        });
        let result = history.store_trimmed_blocks(&parts, stop).and_then(|()| {
            let _guard = history.backfill_lock.lock();
            stop.check_signal()?;
            history.store_blocks(&parts, None, stop)?;
            // Peers delete their copies once this node is complete, and no later volume may exist to mark the gap's end.
            // An index rebuild or the expiry of a lower defect can complete the history without another backfill.
            let is_last = parts.last().is_some_and(|parts| parts.block.get_header().height == *heights.end())
                || self.list_backfill_heights().is_empty();
            if is_last { history.write_checkpoint(stop) } else { Ok(()) }
        });
        result.inspect_err(|error| self.shared.report_failure(error.clone()))?;
        let hashes = parts.iter().map(|parts| (parts.block.get_header().height, parts.result.compute_hash()));
        history.link_results(hashes.clone().next_back().filter(|_| are_linked), *heights.end());
        history.checkpoints.store_hashes(hashes);
        // Neither a restart nor a peer can replay a block without its proposal, so a snapshot must follow it.
        let snapshot_height = self.shared.older_snapshot_height.load(Ordering::Relaxed);
        let is_unreplayable =
            |height| height > snapshot_height && !matches!(self.read_proposal(height), Ok(Some(_)));
        if parts.iter().any(|parts| is_unreplayable(parts.block.get_header().height)) {
            self.shared.is_snapshot_requested.store(true, Ordering::Relaxed);
        }
        Ok(())
    }
}

impl Drop for ChainStore {
    fn drop(&mut self) {
        self.close();
    }
}
