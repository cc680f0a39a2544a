//! The missing and the damaged history, and the call that stores its blocks again.

use std::ops::Range;
use std::sync::atomic::Ordering;

use mesa_types::Hash;

use super::ChainStore;
use crate::error::Result;
use crate::history::block_file::BlockParts;
use crate::{CHECKPOINT_INTERVAL, StorageHealth, StoredBlock};

/// A batch of [`ChainStore::read_replacement_blocks`] ends once its payloads and receipts have this many bytes.
const REPLACEMENT_BYTE_TARGET: usize = 16 << 20;

impl ChainStore {
    /// Returns the ranges of finalized heights that are not served, pruned and unlinked ones included, ascending.
    pub fn list_history_gaps(&self) -> Vec<Range<u64>> {
        self.shared.list_history_gaps()
    }

    /// Returns what is known to be missing or damaged. It does not read the disk.
    pub fn get_health(&self) -> StorageHealth {
        let completes_history =
            self.shared.history_store.as_ref().is_some_and(|store| store.get_config().completes_history);
        let sealed = self.shared.get_sealed_view().filter(|_| completes_history);
        self.shared
            .history
            .get_health(sealed.map_or(1, |view| view.end_height), self.shared.get_history_height())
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

    /// Returns the retained heights whose local blocks are damaged, ascending.
    pub fn list_damaged_heights(&self) -> Vec<Range<u64>> {
        let [damaged, _] = self.shared.history.list_defects(self.shared.get_history_height());
        damaged
    }

    /// Reads a batch of consecutive blocks of `heights` from the history store. It ends at the highest one whose result hash
    /// the local blocks or checkpoints give, and is returned with that hash. The caller must verify it.
    pub fn read_replacement_blocks(&self, heights: &Range<u64>) -> Option<(Vec<StoredBlock>, Hash)> {
        let view = self.shared.get_sealed_view()?;
        let list_highest = |end_height| (heights.start..end_height).rev().take(CHECKPOINT_INTERVAL as usize);
        let (last_height, result_hash) = list_highest(heights.end.min(view.end_height))
            .find_map(|height| Some((height, self.shared.find_own_result_hash(height)?)))?;
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        for height in list_highest(last_height + 1) {
            let Ok(stored) = view.read_height(height, |reader, head| reader.read_content(height, head))
            else {
                break;
            };
            byte_count += stored.block.get_payload().len() + stored.receipts.as_bytes().len();
            blocks.push(stored);
            if byte_count >= REPLACEMENT_BYTE_TARGET {
                break;
            }
        }
        blocks.reverse();
        (!blocks.is_empty()).then_some((blocks, result_hash))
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
