//! Finds a trusted result below lost blocks, through which no hash leads down from a checkpoint.

use std::ops::Range;

use mesa_types::Hash;

use super::HistoryStore;
use super::blocks::BlockHead;
use super::catalog::Catalog;
use super::confirmations::MAX_CONFIRMATION_DISTANCE;
use crate::BlockSummary;
use crate::error::Result;

/// Bounds the requests of a search in a store with many losses.
const MAX_SEARCHED_RUN_COUNT: usize = 16;

impl HistoryStore {
    pub(super) fn find_intact_head(&self, catalog: &Catalog, height: u64) -> Result<Option<BlockHead>> {
        match self.open_block_reader(catalog, height).and_then(|mut reader| reader.read_head(height)) {
            Err(error) if error.is_damage() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the end of some run of intact blocks in `heights`, or their start if the search meets none.
    fn find_run_end(&self, catalog: &Catalog, mut heights: Range<u64>) -> Result<u64> {
        while !heights.is_empty() {
            let height = heights.start.midpoint(heights.end);
            match self.find_intact_head(catalog, height)? {
                Some(_) => heights.start = height + 1,
                None => heights.end = height,
            }
        }
        Ok(heights.start)
    }

    /// Finds the end of some intact blocks in `heights`, and the last confirmation before it. If a lost block comes
    /// first, it searches below that. Returns the height and the result hash if the current validator set has signed it.
    pub(super) fn find_confirmed_anchor(
        &self,
        catalog: &Catalog,
        mut heights: Range<u64>,
    ) -> Result<Option<(u64, Hash)>> {
        let Some(verifier) = &self.get_config().confirmation_verifier else { return Ok(None) };
        'runs: for _ in 0..MAX_SEARCHED_RUN_COUNT {
            let run_end = self.find_run_end(catalog, heights.clone())?;
            for height in (heights.start..run_end).rev().take(MAX_CONFIRMATION_DISTANCE as usize) {
                let Some(head) = self.find_intact_head(catalog, height)? else {
                    heights.end = height;
                    continue 'runs;
                };
                let Some(confirmation) = head.confirmation else { continue };
                let BlockSummary { header, result } = head.summary;
                // A vote names no height, so only the header shows that the writer has not moved a genuine block.
                let is_trusted = header.height == height
                    && header.compute_id(&self.chain_id) == result.block_id
                    && result.compute_hash() == confirmation.vote.result_hash
                    && verifier.is_signed_by_current_set(&confirmation);
                return Ok(is_trusted.then_some((height, confirmation.vote.result_hash)));
            }
            break;
        }
        Ok(None)
    }
}
