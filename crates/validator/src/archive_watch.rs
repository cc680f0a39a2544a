//! Asks the listed archives what they have stored, and limits pruning to that (`docs/archive.md`).

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use mesa_api::ReadOptions;
use mesa_api::methods::{GetRawBlocks, GetStatus};
use mesa_client::Connection;
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::Slot;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::Tuning;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLL_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct ArchiveWatch {
    addresses: Vec<String>,
    /// By archive, the height up to which its last answer showed that it stores this chain.
    stored_heights: Mutex<Vec<u64>>,
}

impl ArchiveWatch {
    pub fn new(tuning: &Tuning) -> Arc<Self> {
        let addresses = tuning.archive_addresses.clone();
        if let Some(block_count) = tuning.history_retention_blocks.filter(|_| addresses.is_empty()) {
            tracing::warn!(
                "history_retention_blocks is {block_count} and archive_addresses is empty, so older history is \
                 deleted even if no other node has it"
            );
        }
        Arc::new(Self { stored_heights: Mutex::new(vec![0; addresses.len()]), addresses })
    }

    /// Returns the height that every listed archive has stored, or `None` if none is listed.
    pub fn get_archived_height(&self) -> Option<u64> {
        self.stored_heights.lock().iter().min().copied()
    }

    /// Starts one task per archive on `runtime`.
    pub fn start_polling(self: &Arc<Self>, store: &Arc<ChainStore>, runtime: &Handle) {
        for index in 0..self.addresses.len() {
            runtime.spawn(self.clone().poll_archive(index, store.clone()));
        }
    }

    async fn poll_archive(self: Arc<Self>, index: usize, store: Arc<ChainStore>) {
        let (address, mut has_failed) = (&self.addresses[index], false);
        loop {
            let result = tokio::time::timeout(POLL_TIMEOUT, fetch_stored_height(address, &store)).await;
            let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
            match (&result, std::mem::replace(&mut has_failed, result.is_err())) {
                (Err(error), false) => tracing::warn!(address, "an archive suspends pruning: {error:#}"),
                (Ok(height), true) => tracing::info!(address, height, "an archive permits pruning again"),
                _ => {}
            }
            // An archive that does not answer may have lost its disk, so its earlier reports no longer count.
            self.record_height(index, result.unwrap_or(0), &store);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn record_height(&self, index: usize, height: u64, store: &ChainStore) {
        // The lock orders the updates of the store.
        let mut heights = self.stored_heights.lock();
        heights[index] = height;
        store.set_archived_height(heights.iter().copied().fold(height, u64::min));
    }
}

/// Returns a height up to which the archive at `address` durably stores the chain of `store`.
async fn fetch_stored_height(address: &str, store: &Arc<ChainStore>) -> anyhow::Result<u64> {
    let connection = Connection::connect(address).await?;
    let status = connection.call(&GetStatus {}).await?.value;
    ensure!(status.node.is_archive, "it is a validator, expected an archive");
    ensure!(!status.is_repairing, "its history is damaged");
    // An archive syncs each block to its log before it executes it.
    let height = status.finalized_height.min(store.get_position(ReadLevel::Finalized).height);
    if height == 0 {
        return Ok(0);
    }
    let method = GetRawBlocks { first_height: height, limit: Some(1), omit_receipts: true };
    let blocks = connection.read(&method, ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS)).await?.value;
    // A result's hash covers the chain id and every earlier block.
    let actual = blocks
        .first()
        .with_context(|| format!("it served no block at height {height}"))?
        .result
        .compute_hash();
    let store = store.clone();
    let summary = tokio::task::spawn_blocking(move || store.read_summary(height)).await??;
    let expected = summary
        .with_context(|| format!("this validator has no block at height {height}"))?
        .result
        .compute_hash();
    ensure!(actual == expected, "its result at height {height} is {actual}, expected {expected}");
    Ok(height)
}
