//! The lockout signer (L1, L2).
//!
//! It shares no code with the A, V and W rules, so finalization stays consistent even if one of them has a bug on
//! every validator. It sees a block only as a [`Lineage`].

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::{BlockId, Slot};

/// A block and its ancestors.
pub(crate) trait Lineage {
    /// Returns the block's height.
    fn get_height(&self) -> u64;
    /// Returns the height of the block's `confirmed` ancestor.
    fn get_confirmed_height(&self) -> u64;
    /// Returns the block itself or its ancestor at `height`. `None` only far below a verified finalized block.
    fn get_entry(&self, height: u64) -> Option<(Slot, BlockId)>;
}

/// Consecutive confirmed blocks. The last has confirmation count 1, and the first is the root (L1).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tower {
    root_height: u64,
    entries: Vec<(Slot, BlockId)>,
}

impl Tower {
    /// Adopts the tower of `block` if it is higher (L1). The caller has checked [`Tower::permits_block`].
    pub fn adopt_tower(&mut self, block: &impl Lineage, depth: u64) {
        let top_height = block.get_confirmed_height();
        if top_height < self.root_height + self.entries.len() as u64 {
            return;
        }
        let root_height = (top_height + 1).saturating_sub(depth);
        if let Some(entries) = (root_height..=top_height).map(|height| block.get_entry(height)).collect() {
            *self = Self { root_height, entries };
        }
    }

    /// Whether an ACK or VOTE for `block` respects every lockout (L2).
    pub fn permits_block(&self, block: &impl Lineage) -> bool {
        let Some((slot, _)) = block.get_entry(block.get_height()) else { return false };
        if self.entries.is_empty() {
            return true;
        }
        // The entries form a chain, so a block that conflicts with one conflicts with all higher ones.
        let locked_index =
            (1..self.entries.len()).rev().find(|index| self.covers_slot(*index, slot)).unwrap_or(0);
        let common_height = block.get_height().min(self.root_height + locked_index as u64);
        let Some(index) = common_height.checked_sub(self.root_height) else { return false };
        block.get_entry(common_height).is_none_or(|entry| entry == self.entries[index as usize])
    }

    /// Whether the lockout of the entry at `index`, which is not the root, extends to `slot`.
    fn covers_slot(&self, index: usize, slot: Slot) -> bool {
        let confirmation_count = (self.entries.len() - index) as u32;
        slot.0 <= self.entries[index].0.0.saturating_add(2u64.saturating_pow(confirmation_count))
    }

    /// Returns the root's height, unless no tower was ever adopted.
    pub fn get_root_height(&self) -> Option<u64> {
        (!self.entries.is_empty()).then_some(self.root_height)
    }

    pub fn list_slots(&self) -> Vec<Slot> {
        self.entries.iter().map(|(slot, _)| *slot).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A chain from height 0, whose `confirmed` is the parent.
    struct Chain(Vec<(Slot, BlockId)>);

    impl Chain {
        /// Builds `length` blocks in consecutive slots, optionally followed by a fork block at `fork_slot`.
        fn new(length: u8, fork_slot: Option<u64>) -> Self {
            let shared = (0..length).map(|height| (Slot(height.into()), BlockId([height; 32])));
            Self(shared.chain(fork_slot.map(|slot| (Slot(slot), BlockId([255; 32])))).collect())
        }
    }

    impl Lineage for Chain {
        fn get_height(&self) -> u64 {
            self.0.len() as u64 - 1
        }

        fn get_confirmed_height(&self) -> u64 {
            self.get_height() - 1
        }

        fn get_entry(&self, height: u64) -> Option<(Slot, BlockId)> {
            self.0.get(height as usize).copied()
        }
    }

    /// Returns a tower with its top at height 40 and its root at height 9.
    fn build_tower() -> Tower {
        let mut tower = Tower::default();
        tower.adopt_tower(&Chain::new(42, None), 32);
        tower
    }

    #[test]
    fn lockout_doubles_with_each_confirmation() {
        let tower = build_tower();
        for count in 1..32u8 {
            let abandoned_height = 41 - count;
            let expiry = u64::from(abandoned_height) + (1 << count);
            assert!(!tower.permits_block(&Chain::new(abandoned_height, Some(expiry))), "count {count}");
            assert!(tower.permits_block(&Chain::new(abandoned_height, Some(expiry + 1))), "count {count}");
        }
    }

    #[test]
    fn root_lockout_never_expires() {
        let tower = build_tower();
        assert_eq!(tower.get_root_height(), Some(9));
        assert!(!tower.permits_block(&Chain::new(9, Some(u64::MAX))));
    }

    #[test]
    fn ancestors_and_descendants_are_permitted() {
        assert!((10..50).all(|length| build_tower().permits_block(&Chain::new(length, None))));
    }

    #[test]
    fn lower_tower_is_not_adopted() {
        let mut tower = build_tower();
        tower.adopt_tower(&Chain::new(41, None), 32);
        assert_eq!(tower, build_tower());
    }
}
