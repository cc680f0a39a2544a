//! Reads the history for a replay, which needs the stored blocks above its own height.

use std::sync::Arc;

use crate::error::Result;
use crate::history::History;
use crate::workers::Shared;
use crate::{ChainStore, DataDirectory, LogReader, StoreConfig, StoredBlock};

/// The finalized blocks on the disk, whatever height a [`ChainStore`] has reached.
pub struct HistoryReader(Owner);

enum Owner {
    Reader(Box<History>),
    Store(Arc<Shared>),
}

impl HistoryReader {
    /// Opens the history of a directory that has no open store.
    pub fn open(directory: &DataDirectory, log: LogReader, config: &StoreConfig) -> Result<Self> {
        let history = History::open(directory, log, config, crossbeam_channel::bounded(1).0)?;
        Ok(Self(Owner::Reader(Box::new(history))))
    }

    /// Returns `None` if the block at `height` is missing or damaged. Its `receipts` are empty.
    pub fn find_block_without_receipts(&self, height: u64) -> Result<Option<StoredBlock>> {
        match &self.0 {
            Owner::Reader(history) => history.find_block_without_receipts(height),
            Owner::Store(shared) => shared.history.find_block_without_receipts(height),
        }
    }
}

impl ChainStore {
    /// Returns a reader of this store's history.
    pub fn get_history_reader(&self) -> HistoryReader {
        HistoryReader(Owner::Store(self.shared.clone()))
    }
}
