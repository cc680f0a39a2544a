//! The validator's storage and status, as the sync engine uses them.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::Ordering;

use mesa_storage::{DownloadFile, SnapshotSidecar, StorageError, StoredBlock};
use mesa_sync::{BackfillTarget, CheckpointTarget, HostStatus, LocalChain, SnapshotTarget, SyncHost};
use mesa_types::{Hash, ValidatorId};

use super::StateSync;
use crate::restore::verify_snapshot_file;

pub(super) struct ValidatorHost<'a> {
    pub sync: &'a StateSync,
    pub download: RefCell<DownloadFile>,
}

impl SyncHost for ValidatorHost<'_> {
    fn get_status(&self) -> HostStatus {
        let StateSync { health, store, log_end_height, .. } = self.sync;
        let status = health.get_status();
        HostStatus {
            is_halted: status.halt.is_some(),
            certified_slot: status.certified_slot,
            is_log_replayed: store.get_confirmed_height() >= log_end_height.load(Ordering::Relaxed),
        }
    }

    fn list_peers(&self) -> Vec<ValidatorId> {
        let ids = (0..self.sync.sets.get_latest().get_validator_count() as u16).map(ValidatorId);
        ids.filter(|peer| self.sync.network.is_connected(*peer)).collect()
    }
}

impl BackfillTarget for ValidatorHost<'_> {
    fn get_chain(&self) -> &dyn LocalChain {
        &self.sync.store
    }

    fn list_heights(&self) -> Vec<Range<u64>> {
        self.sync.store.list_backfill_heights()
    }

    fn store_blocks(&self, blocks: &[StoredBlock]) -> anyhow::Result<()> {
        Ok(self.sync.store.backfill_blocks(blocks)?)
    }

    fn record_unavailable_heights(&self, heights: Range<u64>) -> bool {
        self.sync.store.record_pruned_heights(heights)
    }

    fn is_catching_up(&self) -> bool {
        self.sync.health.get_status().is_catching_up
    }
}

impl CheckpointTarget for ValidatorHost<'_> {
    fn get_history_height(&self) -> u64 {
        self.sync.store.get_position(mesa_storage::ReadLevel::Finalized).height
    }

    fn read_checkpoints(&self, numbers: Range<u64>) -> Vec<Option<Hash>> {
        self.sync.store.get_checkpoints().read_hashes(numbers)
    }

    fn store_checkpoints(&self, hashes: &[(u64, Hash)]) {
        self.sync.store.get_checkpoints().store_hashes(hashes.iter().copied());
    }
}

impl SnapshotTarget for ValidatorHost<'_> {
    fn write_chunk(&self, offset: u64, bytes: &[u8]) -> anyhow::Result<()> {
        Ok(self.download.borrow_mut().write_chunk(offset, bytes)?)
    }

    fn verify_download(&self) -> Result<(), String> {
        verify_snapshot_file(&self.sync.directory.get_download_path())
    }

    fn prepare_publication(&self, height: u64) -> anyhow::Result<()> {
        Ok(self.sync.store.flush_below_snapshot(height)?)
    }

    fn publish_download(&self, sidecar: SnapshotSidecar) -> Result<(), StorageError> {
        let directory = &self.sync.directory;
        directory.publish_snapshot(&directory.get_download_path(), sidecar).map(drop)
    }

    fn discard_download(&self) {
        self.download.borrow_mut().discard_file();
    }
}
