//! Derives the result hashes of missing blocks from later trusted ones, by following parent hashes.
//!
//! A confirmation does not show that an old block is on the chain, because the keys of a retired set can sign any. A
//! result hash covers its block, its receipts and all of its ancestors.

use std::collections::BTreeMap;
use std::ops::Range;

use mesa_storage::CHECKPOINT_INTERVAL;
use mesa_types::{BlockResult, Hash};
use serde::{Deserialize, Serialize};

use crate::LocalChain;

/// The limit on the results of one request. Far above the needed heights, one hash per this many is kept.
pub const MAX_RESULT_COUNT: u64 = 1_024;
/// Every hash is kept for this many heights from the lowest needed one.
const DENSE_HEIGHT_COUNT: u64 = 32 * MAX_RESULT_COUNT;

/// A result that the operator knows to be on the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustedResult {
    /// The height of its block.
    pub height: u64,
    /// The `resultHash` of `getBlock`.
    pub result_hash: Hash,
}

/// The untrusted nodes that supply results.
#[allow(async_fn_in_trait, reason = "no caller moves the future to another thread")]
pub trait ResultSource {
    /// Passes each node's results of a suffix of `heights`, newest first, to `link_results`, until that returns a
    /// positive count of linked ones. Returns whether it has.
    async fn fetch_results(
        &mut self,
        heights: Range<u64>,
        link_results: impl FnMut(&[BlockResult]) -> u64,
    ) -> bool;

    /// Whether the walk must pause.
    fn is_interrupted(&self) -> bool {
        false
    }
}

/// The result hashes that are trusted or linked to a trusted one.
#[derive(Default)]
pub struct ChainVerifier {
    hashes: BTreeMap<u64, Hash>,
}

impl ChainVerifier {
    /// Adds a result that is known to be on the chain, unless `height` has one.
    pub fn insert_hash(&mut self, height: u64, result_hash: Hash) {
        self.hashes.entry(height).or_insert(result_hash);
    }

    /// Adds the operator's `results`.
    pub fn insert_trusted_results(&mut self, results: &[TrustedResult]) {
        results.iter().for_each(|result| self.insert_hash(result.height, result.result_hash));
    }

    /// Adds the hashes of `chain` that can link `needed`, which is a part of the first of the missing `ranges`.
    pub fn insert_stored_hashes(
        &mut self,
        chain: &dyn LocalChain,
        needed: &Range<u64>,
        ranges: &[Range<u64>],
    ) {
        let find_last_hash =
            |range: &Range<u64>| Some((range.end - 1, chain.find_result_hash(range.end - 1)?));
        self.hashes.extend(ranges.iter().find_map(find_last_hash));
        let last_height =
            self.find_next_height(needed.end - 1).unwrap_or_else(|| chain.get_confirmed_height());
        let first_height = needed.start.next_multiple_of(CHECKPOINT_INTERVAL);
        for height in (first_height..=last_height).step_by(CHECKPOINT_INTERVAL as usize) {
            let Some(hash) = chain.find_checkpoint(height) else { continue };
            self.hashes.insert(height, hash);
            if height + 1 >= needed.end {
                break;
            }
        }
    }

    /// Returns the lowest height from `height` on that has a hash.
    pub fn find_next_height(&self, height: u64) -> Option<u64> {
        self.hashes.range(height..).next().map(|(height, _)| *height)
    }

    /// Returns the number of `results`, which start at `first_height`, up to the last one whose hash is known.
    /// [`crate::verify_linked_blocks`] checks that the others are its ancestors.
    pub fn find_linked_prefix<'a>(
        &self,
        first_height: u64,
        results: impl DoubleEndedIterator<Item = &'a BlockResult> + ExactSizeIterator,
    ) -> Option<usize> {
        results.enumerate().rev().find_map(|(index, result)| {
            let expected = *self.hashes.get(&(first_height + index as u64))?;
            (result.compute_hash() == expected).then_some(index + 1)
        })
    }

    /// Derives the hashes of `needed`, those below the lowest known one first. It stops if `source` is interrupted or
    /// lacks a result, because each failure can take a timeout. Returns the end of the heights that it has covered.
    pub async fn link_heights(&mut self, needed: Range<u64>, source: &mut impl ResultSource) -> u64 {
        while let Some(unknown_height) = needed.clone().find(|height| !self.hashes.contains_key(height))
            && let Some(known_height) = self.find_next_height(unknown_height)
        {
            if source.is_interrupted() {
                return unknown_height;
            }
            let end_height = known_height + 1;
            let heights = end_height.saturating_sub(MAX_RESULT_COUNT).max(unknown_height + 1)..end_height;
            let link_results = |results: &[BlockResult]| self.link_results(&needed, &heights, results);
            if !source.fetch_results(heights.clone(), link_results).await {
                return end_height.min(needed.end);
            }
        }
        needed.end
    }

    /// Drops the hashes below `height`, except those from which the others can be derived again.
    pub fn discard_hashes_below(&mut self, height: u64) {
        self.hashes.retain(|other, _| *other >= height || other.is_multiple_of(MAX_RESULT_COUNT));
    }

    /// Adds the parents of `results`, which a node has sent for `heights`, newest first. Returns the number of leading
    /// ones that are on the chain.
    fn link_results(&mut self, needed: &Range<u64>, heights: &Range<u64>, results: &[BlockResult]) -> u64 {
        let mut linked_count = 0;
        for (height, result) in heights.clone().rev().zip(results) {
            if self.hashes.get(&height) != Some(&result.compute_hash()) {
                break;
            }
            if height >= needed.end.max(needed.start + DENSE_HEIGHT_COUNT)
                && !height.is_multiple_of(MAX_RESULT_COUNT)
                && self.find_next_height(height + 1).is_some()
            {
                self.hashes.remove(&height);
            }
            self.hashes.insert(height - 1, result.parent_result_hash);
            linked_count += 1;
        }
        linked_count
    }
}
