//! What the auditor trusts of wallets and accounts: a table's length, the node of each group, and the tree above those.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::RwLock;

use super::GroupedRecord;
use crate::column::Column;
use crate::commitment::{Commit, encode_commit};
use crate::merkle::{DEPTH, Tree};
use crate::prefetch::{PREFETCH_LENGTH, prefetch_item};
use crate::{Hash, ZERO};

/// What one block replaced.
struct SavedNodes {
    length: usize,
    groups: Vec<u32>,
    nodes: Vec<Hash>,
}

/// The lowest stored level of a table's tree.
pub struct GroupNodes {
    /// The number of records.
    length: usize,
    group_length: usize,
    nodes: Column<Hash>,
    /// For each block that can be undone, oldest first.
    undo_log: VecDeque<SavedNodes>,
}

impl GroupNodes {
    pub fn new<T: GroupedRecord>(nodes: Column<Hash>, length: usize) -> Self {
        assert_eq!(nodes.len(), length.div_ceil(T::GROUP_LENGTH), "each group has one node");
        Self { length, group_length: T::GROUP_LENGTH, nodes, undo_log: VecDeque::new() }
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn get_node(&self, group: u32) -> &Hash {
        self.nodes.get(group as usize).unwrap_or(&ZERO)
    }

    #[inline]
    pub fn prefetch_node(&self, group: u32) {
        prefetch_item(&self.nodes, group as usize);
    }

    /// Exchanges `nodes` with those of `groups`.
    fn swap_nodes(&mut self, groups: &[u32], nodes: &mut [Hash]) {
        let stored = &mut self.nodes[..];
        for (groups, nodes) in groups.chunks(PREFETCH_LENGTH).zip(nodes.chunks_mut(PREFETCH_LENGTH)) {
            groups.iter().for_each(|group| prefetch_item(stored, *group as usize));
            groups
                .iter()
                .zip(nodes)
                .for_each(|(group, node)| std::mem::swap(&mut stored[*group as usize], node));
        }
    }

    fn set_length(&mut self, length: usize) {
        self.length = length;
        self.nodes.resize(length.div_ceil(self.group_length));
    }

    /// Stores the new `nodes` of `groups`. It keeps the undo data of the block's `unfinalized_count` latest ancestors.
    pub fn apply_block(
        &mut self,
        groups: &[u32],
        mut nodes: Vec<Hash>,
        length: usize,
        unfinalized_count: usize,
    ) {
        self.undo_log.drain(..self.undo_log.len().saturating_sub(unfinalized_count));
        let old_length = self.length;
        self.set_length(length);
        self.swap_nodes(groups, &mut nodes);
        self.undo_log.push_back(SavedNodes { length: old_length, groups: groups.to_vec(), nodes });
    }

    /// Undoes the latest block that has not been undone, and returns the groups that it wrote. It reads no record.
    pub fn revert_block(&mut self) -> Vec<u32> {
        let SavedNodes { length, groups, mut nodes } =
            self.undo_log.pop_back().expect("the block was applied");
        self.swap_nodes(&groups, &mut nodes);
        self.set_length(length);
        groups
    }
}

/// The levels above [`GroupNodes`]. They follow a block while the next one already verifies its groups.
pub struct GroupTree {
    nodes: Arc<RwLock<GroupNodes>>,
    pub tree: Tree,
    pub length: usize,
}

impl GroupTree {
    pub fn new<T: GroupedRecord>(nodes: Arc<RwLock<GroupNodes>>) -> Self {
        let (max_count, level_count) =
            (T::MAX_COUNT / T::GROUP_LENGTH, DEPTH - T::GROUP_LENGTH.ilog(4) as usize);
        let (tree, length) = {
            let lowest = nodes.read();
            (Tree::from_leaves(&lowest.nodes, max_count, level_count), lowest.length)
        };
        Self { nodes, tree, length }
    }

    /// Rehashes the ancestors of `groups`, which ascend.
    pub fn update_groups(&mut self, groups: &[u32]) {
        let lowest = self.nodes.read();
        self.length = lowest.length;
        self.tree.update_leaves(&lowest.nodes, groups);
    }

    pub fn get_commit(&self) -> Commit {
        encode_commit(self.length, self.tree.get_root())
    }
}
