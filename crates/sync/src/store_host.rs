//! The [`SyncHost`] of a node whose data is in a [`ChainStore`].

use std::cell::RefCell;
use std::ops::Range;
use std::path::Path;

use mesa_storage::segments::StagedState;
use mesa_storage::{
    ChainStore, DataDirectory, DownloadFile, ReadLevel, SnapshotSidecar, StorageError, StoredBlock,
};
use mesa_types::{Hash, ValidatorId};

use crate::{
    BackfillTarget, CheckpointTarget, HostStatus, LocalChain, SnapshotTarget, StateTarget, SyncHost,
};

/// The parts of a node other than its storage.
pub trait SyncNode {
    /// See [`SyncHost::get_status`].
    fn get_status(&self) -> HostStatus;
    /// See [`BackfillTarget::is_catching_up`].
    fn is_catching_up(&self) -> bool;
    /// See [`SyncHost::list_peers`].
    fn list_peers(&self) -> Vec<ValidatorId>;
    /// Checks the snapshot file at `path` against the state hash in its header.
    fn verify_snapshot(&self, path: &Path) -> Result<(), String>;
}

/// Completes a store.
pub struct StoreHost<'a> {
    store: &'a ChainStore,
    directory: &'a DataDirectory,
    node: &'a dyn SyncNode,
    download: RefCell<DownloadFile>,
}

impl<'a> StoreHost<'a> {
    /// `directory` is that of `store`.
    pub fn new(store: &'a ChainStore, directory: &'a DataDirectory, node: &'a dyn SyncNode) -> Self {
        Self { store, directory, node, download: DownloadFile::new(directory).into() }
    }
}

impl SyncHost for StoreHost<'_> {
    fn get_status(&self) -> HostStatus {
        self.node.get_status()
    }

    fn list_peers(&self) -> Vec<ValidatorId> {
        self.node.list_peers()
    }

    fn get_staged_state(&self) -> Option<StagedState> {
        Some(StagedState::new(self.directory))
    }
}

impl BackfillTarget for StoreHost<'_> {
    fn get_chain(&self) -> &dyn LocalChain {
        self.store
    }

    fn list_heights(&self) -> Vec<Range<u64>> {
        self.store.list_backfill_heights()
    }

    fn store_blocks(&self, blocks: &[StoredBlock]) -> anyhow::Result<()> {
        Ok(self.store.backfill_blocks(blocks)?)
    }

    fn record_unavailable_heights(&self, heights: Range<u64>) -> bool {
        self.store.record_pruned_heights(heights)
    }

    fn is_catching_up(&self) -> bool {
        self.node.is_catching_up()
    }
}

impl CheckpointTarget for StoreHost<'_> {
    fn get_history_height(&self) -> u64 {
        self.store.get_position(ReadLevel::Finalized).height
    }

    fn read_checkpoints(&self, numbers: Range<u64>) -> Vec<Option<Hash>> {
        self.store.get_checkpoints().read_hashes(numbers)
    }

    fn store_checkpoints(&self, hashes: &[(u64, Hash)]) {
        self.store.get_checkpoints().store_hashes(hashes.iter().copied());
    }
}

impl StateTarget for StoreHost<'_> {
    fn reserve_space(&self, length: u64) -> Result<(), StorageError> {
        self.store.reserve_download_space(length)
    }

    fn prepare_publication(&self, height: u64) -> anyhow::Result<()> {
        Ok(self.store.flush_below_snapshot(height)?)
    }
}

impl SnapshotTarget for StoreHost<'_> {
    fn write_chunk(&self, offset: u64, bytes: &[u8]) -> anyhow::Result<()> {
        Ok(self.download.borrow_mut().write_chunk(offset, bytes)?)
    }

    fn verify_download(&self) -> Result<(), String> {
        let path = self.directory.get_download_path();
        if mesa_storage::is_diff_snapshot(&path) {
            return Err("the download is a diff, expected a full snapshot".into());
        }
        self.node.verify_snapshot(&path)
    }

    fn publish_download(&self, sidecar: SnapshotSidecar) -> Result<(), StorageError> {
        let directory = self.directory;
        directory.publish_snapshot(&directory.get_download_path(), sidecar).map(drop)
    }

    fn discard_download(&self) {
        self.download.borrow_mut().discard_file();
    }
}
