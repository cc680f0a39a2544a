//! Replaces wrong receipts that an earlier build stored below the snapshots.
//!
//! No restart replays their blocks, and every peer may have the same ones. An archive computes its own. Without one, a
//! further copy of the primary executor replays the stored blocks from the genesis.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use mesa_api::methods::GetRawBlocks;
use mesa_client::Connection;
use mesa_executor::{Executor, PreparedBlock, Strategy};
use mesa_ledger::{State, compute_receipts_hash};
use mesa_storage::{ChainStore, Snapshot, StoredBlock};
use mesa_types::{GenesisValidators, ReceiptList};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::archive_watch::{REQUEST_TIMEOUT, fetch_blocks};
use crate::threads::build_background_pool;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// The number of replayed blocks between two searches for the remaining wrong receipts.
const RECHECK_BLOCK_COUNT: u64 = 1024;

pub(crate) struct ReceiptRepair {
    pub store: Arc<ChainStore>,
    /// The height of the snapshot that this process has loaded. It has computed the receipts above that itself.
    pub base_height: u64,
    pub genesis: GenesisValidators,
    pub genesis_snapshot_file: PathBuf,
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
                    tracing::warn!("cannot recompute wrong stored receipts: {error:#}");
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
                tracing::warn!(address, "an archive does not supply the right receipts: {error:#}");
            }
        }
        let Some(last_height) = self.find_last_height() else { return Ok(()) };
        if let Some(gap) = self.store.list_history_gaps().first().filter(|gap| gap.start < last_height) {
            anyhow::bail!("the replay up to block {last_height} needs the missing heights {gap:?}");
        }
        tracing::warn!(last_height, "replaying the blocks from the genesis to recompute wrong receipts");
        build_background_pool("receipt-replay")?.install(|| self.replay_blocks())
    }

    fn find_last_height(&self) -> Option<u64> {
        self.list_heights().last().map(|heights| heights.end - 1)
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

    fn replay_blocks(&self) -> anyhow::Result<()> {
        let Snapshot { header, tables } = Snapshot::read(&self.genesis_snapshot_file)?;
        let mut executor = Executor::new(State::new(&tables, self.genesis.clone())?, header.get_result());
        drop(tables);
        for height in iter_replay_heights(|| self.find_last_height()) {
            let stored = self.read_block(height)?;
            // The executor panics on a block that is not a child of its tip.
            let (actual, expected) = (stored.block.get_header().parent_id, executor.get_tip().block_id);
            ensure!(actual == expected, "the parent of block {height} is {actual}, expected {expected}");
            let prepared = PreparedBlock::new(&header.chain_id, stored.block.clone(), Strategy::Serial);
            let (executed, _) = executor.execute_block(&prepared, true);
            let (actual, expected) = (executed.result.compute_hash(), stored.result.compute_hash());
            ensure!(actual == expected, "block {height} has the result {actual}, expected {expected}");
            executor.finalize_block(stored.block.get_id());
            if self.store.read_block(height).is_err() {
                self.store_receipts(stored, executed.receipts)?;
            }
        }
        tracing::info!("wrong receipts recomputed");
        Ok(())
    }
}

/// Yields the heights from 1 to the result of `find_last_height`, which the scrub can raise and the backfill can lower.
fn iter_replay_heights(find_last_height: impl Fn() -> Option<u64>) -> impl Iterator<Item = u64> {
    let mut last_height = 0;
    (1..).take_while(move |height: &u64| {
        if *height > last_height || height.is_multiple_of(RECHECK_BLOCK_COUNT) {
            last_height = find_last_height().unwrap_or(0);
        }
        *height <= last_height
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_replay_ends_at_the_last_height_that_still_has_wrong_receipts() {
        for (later_height, expected) in
            [(None, RECHECK_BLOCK_COUNT - 1), (Some(3000), 3000), (Some(5000), 5000), (Some(5001), 5001)]
        {
            let last_height = Cell::new(Some(5000));
            let heights =
                iter_replay_heights(|| last_height.get()).inspect(|_| last_height.set(later_height));
            assert_eq!(heights.last(), Some(expected), "the last height changed to {later_height:?}");
        }
    }
}
