//! Derives the ids of missing blocks from a later block of the node's own chain, by following parent ids.
//!
//! A confirmation does not show that a restart has kept its block (rule R4), but a descendant on the own chain does.

use std::collections::BTreeMap;
use std::ops::Range;

use mesa_types::{BlockHeader, BlockId, ChainId};

/// The limit on the headers of one request. Far above the needed heights, one id per this many is kept.
pub const MAX_HEADER_COUNT: u64 = 1_024;
/// Every id is kept for this many heights from the lowest needed one.
const DENSE_HEIGHT_COUNT: u64 = 32 * MAX_HEADER_COUNT;

/// Proven block ids, by height.
#[derive(Default)]
pub struct LinkedIds(BTreeMap<u64, BlockId>);

impl LinkedIds {
    /// Adds a block that is known to be on the chain.
    pub fn insert_id(&mut self, height: u64, block_id: BlockId) {
        self.0.insert(height, block_id);
    }

    /// Adds the id at the end of the first of the missing `ranges` for which `find_stored_id` has one.
    pub fn insert_next_stored_id(
        &mut self,
        ranges: &[Range<u64>],
        find_stored_id: impl Fn(u64) -> Option<BlockId>,
    ) {
        self.0.extend(ranges.iter().find_map(|range| Some((range.end - 1, find_stored_id(range.end - 1)?))));
    }

    /// Returns the id of the block at `height`, if it is proven and kept.
    pub fn get_id(&self, height: u64) -> Option<BlockId> {
        self.0.get(&height).copied()
    }

    /// Returns the lowest height from `height` on that has an id.
    pub fn find_next_height(&self, height: u64) -> Option<u64> {
        self.0.range(height..).next().map(|(height, _)| *height)
    }

    /// Drops the ids below `height`, except those from which the others can be derived again.
    pub fn discard_ids_below(&mut self, height: u64) {
        self.0.retain(|other, _| *other >= height || other.is_multiple_of(MAX_HEADER_COUNT));
    }

    /// Returns the heights of the next headers to fetch for `needed`, or `None` if no header would add an id to it.
    pub fn find_header_heights(&self, needed: &Range<u64>) -> Option<Range<u64>> {
        let unknown_height = needed.clone().rfind(|height| !self.0.contains_key(height))?;
        let end_height = self.find_next_height(unknown_height)? + 1;
        Some(end_height.saturating_sub(MAX_HEADER_COUNT).max(needed.start + 1)..end_height)
    }

    /// Adds the parents of `headers`, newest first, which a peer has sent for the result `heights` of
    /// [`Self::find_header_heights`]. Returns the number of leading ones that are on the chain.
    pub fn add_headers(
        &mut self,
        chain_id: &ChainId,
        needed: &Range<u64>,
        heights: &Range<u64>,
        headers: &[BlockHeader],
    ) -> u64 {
        let mut linked_count = 0;
        for (height, header) in heights.clone().rev().zip(headers) {
            if self.get_id(height) != Some(header.compute_id(chain_id)) {
                break;
            }
            if height >= needed.end.max(needed.start + DENSE_HEIGHT_COUNT)
                && !height.is_multiple_of(MAX_HEADER_COUNT)
                && self.find_next_height(height + 1).is_some()
            {
                self.0.remove(&height);
            }
            self.0.insert(height - 1, header.parent_id);
            linked_count += 1;
        }
        linked_count
    }
}
