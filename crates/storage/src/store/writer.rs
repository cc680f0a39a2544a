//! The calls with which one thread advances the chain.

use std::sync::Arc;

use mesa_types::{BlockId, Confirmation, ExecutedBlock};

use super::ChainStore;
use crate::ReadLevel;
use crate::chain::ChainEntry;
use crate::error::{Result, StorageError};
use crate::workers::{Shared, Task, wait_for_queue};

impl ChainStore {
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
        self.shared.base.extension_indexes.add_confirmed_keys(&block.delta);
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
}
