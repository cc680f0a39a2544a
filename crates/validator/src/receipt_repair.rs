//! Replaces wrong receipts that an earlier build stored below the snapshots.
//!
//! No restart replays their blocks, and every peer may have the same ones. An archive computes its own.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use mesa_api::methods::GetRawBlocks;
use mesa_client::Connection;
use mesa_ledger::compute_receipts_hash;
use mesa_storage::{ChainStore, StoredBlock};
use mesa_types::ReceiptList;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::archive_watch::{REQUEST_TIMEOUT, fetch_blocks};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

pub(crate) struct ReceiptRepair {
    pub store: Arc<ChainStore>,
    /// The height of the snapshot that this process has loaded. It has computed the receipts above that itself.
    pub base_height: u64,
    pub archive_addresses: Vec<String>,
    pub runtime: Handle,
}

impl ReceiptRepair {
    pub fn run_repairs(self) -> ! {
        let mut delay = POLL_INTERVAL;
        loop {
            // Meanwhile the backfill asks the peers.
            let had_wrong_receipts = !self.list_heights().is_empty();
            std::thread::sleep(delay);
            delay = match had_wrong_receipts.then(|| self.repair_receipts()) {
                Some(Err(error)) => {
                    tracing::warn!("cannot replace wrong stored receipts: {error:#}");
                    MAX_RETRY_DELAY.min(2 * delay)
                }
                _ => POLL_INTERVAL,
            };
        }
    }

    fn list_heights(&self) -> Vec<Range<u64>> {
        self.store.list_wrong_receipt_heights(self.base_height)
    }

    fn repair_receipts(&self) -> anyhow::Result<()> {
        for address in &self.archive_addresses {
            if let Err(error) = self.copy_receipts(address) {
                tracing::warn!(
                    address = mesa_client::redact_address(address),
                    "an archive does not supply the right receipts: {error:#}"
                );
            }
        }
        let heights = self.list_heights();
        ensure!(
            heights.is_empty(),
            "no peer or archive has those of heights {heights:?}; start an archive, which recomputes them, and list it in \
             archive_addresses"
        );
        Ok(())
    }

    fn read_block(&self, height: u64) -> anyhow::Result<StoredBlock> {
        self.store.read_block_without_receipts(height)?.with_context(|| format!("block {height} is absent"))
    }

    /// Stores `receipts` if they are those of the confirmed result of `stored`.
    fn store_receipts(&self, stored: StoredBlock, receipts: ReceiptList) -> anyhow::Result<()> {
        let (height, actual, expected) =
            (stored.block.get_header().height, compute_receipts_hash(&receipts), stored.result.receipts_hash);
        ensure!(actual == expected, "the receipts of block {height} have hash {actual}, expected {expected}");
        Ok(self.store.backfill_blocks(&[StoredBlock { receipts, ..stored }])?)
    }

    fn copy_receipts(&self, address: &str) -> anyhow::Result<()> {
        let connect = async { timeout(REQUEST_TIMEOUT, Connection::connect(address)).await };
        let connection = self.runtime.block_on(connect)??;
        for height in self.list_heights().into_iter().flatten() {
            let method = GetRawBlocks { first_height: height, limit: Some(1), omit_receipts: false };
            let fetch = async { timeout(REQUEST_TIMEOUT, fetch_blocks(&connection, method)).await };
            let receipts = self.runtime.block_on(fetch)??.swap_remove(0).receipts;
            self.store_receipts(self.read_block(height)?, ReceiptList::decode(receipts.0.into())?)?;
        }
        Ok(())
    }
}
