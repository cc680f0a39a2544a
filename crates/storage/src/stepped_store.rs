//! A store whose background work runs when the caller says, so that a seed decides the order of all I/O.

use mesa_types::BlockId;

use crate::error::Result;
use crate::history::scrub::Scrub;
use crate::history::sealed::merge::IndexMerger;
use crate::history::sealed::verification::{StoreVerifier, VerifierState};
use crate::store::BackgroundQueues;
use crate::{ChainStore, DataDirectory, LogReader, Snapshot, SnapshotSidecar, StoreConfig, StoreHooks};

/// A [`ChainStore`] that does no I/O between calls.
pub struct SteppedStore {
    /// Dropped first, because the history thread ends only once its queue has no sender.
    queues: BackgroundQueues,
    /// The store. Finalize its blocks with [`Self::finalize_block`].
    pub store: ChainStore,
    verifier_state: VerifierState,
}

impl SteppedStore {
    /// See [`ChainStore::open`].
    pub fn open(
        directory: &DataDirectory,
        log: LogReader,
        snapshot: Snapshot,
        sidecar: Option<&SnapshotSidecar>,
        config: StoreConfig,
        hooks: StoreHooks,
    ) -> Result<Self> {
        let config = StoreConfig { snapshot_bytes_per_second: u64::MAX, ..config };
        let (store, queues) =
            ChainStore::start_block_threads(directory, log, snapshot, sidecar, config, hooks)?;
        Ok(Self { queues, store, verifier_state: VerifierState::default() })
    }

    /// Finalizes a block, and waits until the state and the history have it. The history is not durable yet.
    pub fn finalize_block(&self, block_id: &BlockId) -> Result<()> {
        self.store.finalize_block(block_id)?;
        self.store.wait_for_block_threads();
        self.store.shared.stop.check_signal()
    }

    /// Writes, verifies and publishes the snapshot that has started, if there is one. It then repairs or rotates the segments.
    pub fn finish_snapshot(&self) -> Result<()> {
        self.publish_snapshot()?;
        self.store.shared.maintain_segments()
    }

    /// Like [`Self::finish_snapshot`], but it leaves the segments as they are.
    pub fn publish_snapshot(&self) -> Result<()> {
        match (self.queues.batches.try_recv(), &mut *self.queues.publisher.lock()) {
            (Ok(request), Some(publisher)) => publisher.process_request(&self.store.shared, request),
            _ => Ok(()),
        }
    }

    /// Prunes, merges and rebuilds runs and compacts the log, if the store has requested that.
    pub fn run_maintenance(&self) -> Result<()> {
        self.store.shared.run_maintenance_thread(self.queues.maintenance_requests.try_recv())
    }

    /// Polls the history store, seals the due volumes and reads the expired blocks back.
    pub fn run_sealing(&self) -> Result<()> {
        self.run_sealing_with_retries(0)
    }

    /// Like [`Self::run_sealing`], but it continues after `retry_count` failures, as its thread does.
    pub fn run_sealing_with_retries(&self, mut retry_count: usize) -> Result<()> {
        let shared = &*self.store.shared;
        let mut verifier =
            StoreVerifier::new(shared.history_store.as_ref().expect("it is configured"), shared);
        loop {
            match verifier.run_step() {
                Ok(true) => {}
                Err(_) if retry_count > 0 => retry_count -= 1,
                result => return result.map(drop),
            }
        }
    }

    /// Runs one step of [`Self::run_sealing`], which continues the read-back of the previous call. Returns whether more
    /// work may remain.
    pub fn run_sealing_step(&mut self) -> Result<bool> {
        let shared = &*self.store.shared;
        let mut verifier =
            StoreVerifier::new(shared.history_store.as_ref().expect("it is configured"), shared);
        verifier.state = std::mem::take(&mut self.verifier_state);
        let result = verifier.run_step();
        self.verifier_state = verifier.state;
        result
    }

    /// Rebuilds and merges the indexes of the history store, and removes the replaced ones at once.
    pub fn run_merges(&self) -> Result<()> {
        let shared = &*self.store.shared;
        let mut merger =
            IndexMerger::new(shared.history_store.as_ref().expect("it is configured"), &shared.stop);
        while merger.run_step()? {}
        merger.remove_replaced_indexes()?;
        merger.remove_replaced_indexes()
    }

    /// Copies the results that the history store has only in its blocks.
    pub fn complete_result_copies(&self) -> Result<()> {
        let (store, mut next_height) =
            (self.store.shared.history_store.as_ref().expect("it is configured"), 1);
        while store.complete_result_copies(&mut next_height)? {}
        Ok(())
    }

    /// Runs the scrub until `pass_count` passes have ended. The second one verifies the snapshots' content.
    pub fn run_scrub(&self, pass_count: u64) -> Result<()> {
        let (mut scrub, first_count) =
            (Scrub::new(&self.store.shared), self.store.get_health().scrub_pass_count);
        while self.store.get_health().scrub_pass_count < first_count + pass_count {
            scrub.run_step()?;
        }
        Ok(())
    }
}
