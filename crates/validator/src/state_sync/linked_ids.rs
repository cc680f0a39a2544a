//! Derives the ids of missing blocks from a later block of the node's own chain, by following parent ids.
//!
//! A confirmation does not show that a restart has kept its block (rule R4), but a descendant on the own chain does.

use std::collections::BTreeMap;
use std::ops::Range;

use mesa_crypto::SetHistory;
use mesa_types::{BlockHeader, BlockId, BlockResult, ChainId};

use super::chain_conflict::{LocalChain, derive_block_id};

/// The limit on the headers of one request. Far above the needed heights, one id per this many is kept.
pub const MAX_HEADER_COUNT: u64 = 1_024;
/// Every id is kept for this many heights from the lowest needed one.
const DENSE_HEIGHT_COUNT: u64 = 32 * MAX_HEADER_COUNT;

/// What identifies a block and its parent.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum LinkKind {
    /// The block's id. Its result then rests on a confirmation alone.
    #[default]
    Header,
    /// The hash of the block's result, which covers its id. Retired keys can confirm any result for a genuine block.
    Result,
}

/// The id of a block and that of its parent, both of one [`LinkKind`].
#[derive(Clone, Copy)]
pub struct Link {
    /// The block's.
    pub id: BlockId,
    parent_id: BlockId,
}

impl Link {
    pub(super) fn from_header(chain_id: &ChainId, header: &BlockHeader) -> Self {
        Self { id: header.compute_id(chain_id), parent_id: header.parent_id }
    }

    pub(super) fn from_result(result: &BlockResult) -> Self {
        Self { id: BlockId(result.compute_hash().0), parent_id: BlockId(result.parent_result_hash.0) }
    }
}

impl LinkKind {
    /// Selects headers while no set can have retired, because the log has a second copy of those.
    pub fn select_for_history(sets: &SetHistory) -> Self {
        if sets.get_latest().get_set().number == 0 { Self::Header } else { Self::Result }
    }

    /// Computes the link of the block that has `header` and `result`.
    pub fn compute_link(self, chain_id: &ChainId, header: &BlockHeader, result: &BlockResult) -> Link {
        match self {
            Self::Header => Link::from_header(chain_id, header),
            Self::Result => Link::from_result(result),
        }
    }

    /// Returns the id of the block at `height` of `chain`, from that block or from its child.
    pub fn derive_id(self, chain: &dyn LocalChain, height: u64) -> Option<BlockId> {
        let find_link = |height| Some(Link::from_result(&chain.find_summary(height)?.result));
        match self {
            Self::Header => derive_block_id(chain, height),
            Self::Result => {
                find_link(height).map(|link| link.id).or_else(|| Some(find_link(height + 1)?.parent_id))
            }
        }
    }
}

/// Proven ids of one [`LinkKind`], by height.
#[derive(Default)]
pub struct LinkedIds(BTreeMap<u64, BlockId>, LinkKind);

impl LinkedIds {
    /// Returns the kind of the ids.
    pub fn get_kind(&self) -> LinkKind {
        self.1
    }

    /// Discards the ids unless they are of `kind`.
    pub fn set_kind(&mut self, kind: LinkKind) {
        if self.1 != kind {
            *self = Self(BTreeMap::new(), kind);
        }
    }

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
    pub fn add_headers(&mut self, needed: &Range<u64>, heights: &Range<u64>, headers: &[Link]) -> u64 {
        let mut linked_count = 0;
        for (height, header) in heights.clone().rev().zip(headers) {
            if self.get_id(height) != Some(header.id) {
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
