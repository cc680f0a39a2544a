//! The Merkle trees of the books' seats and orders.
//!
//! A block changes a few records in each of hundreds of small trees, so one tree cannot fill the SIMD lanes.
//! [`ForestUpdate`] therefore hashes each level of many trees together (`journal/many-markets.md`).

use bytemuck::Pod;
use mesa_memory::MappedVec;
use mesa_types::Hash;
use mesa_types::merkle::{ARITY, DEPTH};
use mesa_types::state::TableCommitment;

use crate::hashing::{BATCH_SIZE, NODE_BYTES, hash_batch};
use crate::memory::prefetch_aligned;

/// A seat or an order is padded to this length.
const RECORD_BYTES: usize = 64;

type Siblings = [Hash; ARITY];

#[derive(Default)]
pub(crate) struct BookTree {
    /// The leaves, and their ancestors up to the first level that has one group of siblings. Above it, each node is
    /// the only child of its parent, and is not stored.
    levels: Vec<MappedVec<Siblings>>,
    commitment: TableCommitment,
}

impl BookTree {
    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.commitment
    }

    /// Starts loading the addresses of the levels.
    #[inline]
    pub(crate) fn prefetch_levels(&self) {
        self.levels.iter().for_each(|groups| prefetch_aligned(groups));
    }

    /// Makes room for `leaf_count` leaves, and returns whether that added a level.
    fn reserve_leaves(&mut self, leaf_count: usize) -> bool {
        if leaf_count <= self.levels.first().map_or(0, |leaves| leaves.len() * ARITY) {
            return false;
        }
        let (prior_height, mut node_count) = (self.levels.len(), leaf_count);
        for level in 0.. {
            if level == self.levels.len() {
                self.levels.push(MappedVec::new());
            }
            node_count = node_count.div_ceil(ARITY);
            self.levels[level].grow_zeroed(node_count);
            if node_count == 1 {
                break;
            }
        }
        self.levels.len() > prior_height
    }

    #[inline]
    fn get_children(&self, level: usize, parent_index: u32) -> Siblings {
        match self.levels.get(level) {
            Some(groups) => groups[parent_index as usize],
            None => [self.commitment.root, Hash::ZERO, Hash::ZERO, Hash::ZERO],
        }
    }

    /// A node above the stored levels takes the root's field, until its parent replaces it.
    #[inline]
    fn set_node(&mut self, level: usize, index: u32, node: Hash) {
        match self.levels.get_mut(level) {
            Some(groups) => groups[index as usize / ARITY][index as usize % ARITY] = node,
            None => self.commitment.root = node,
        }
    }

    /// Starts loading the leaf at `index`, its stored ancestors and their siblings.
    #[inline]
    fn prefetch_path(&self, mut index: usize) {
        for groups in &self.levels {
            index /= ARITY;
            prefetch_aligned(groups.as_ptr().wrapping_add(index));
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct NodeId {
    tree_index: u32,
    index: u32,
}

/// The changed records of several trees.
#[derive(Default)]
pub(crate) struct ForestUpdate<'a> {
    trees: Vec<&'a mut BookTree>,
    /// Sorted by tree and then by index.
    leaves: Vec<NodeId>,
    /// The record of each of `leaves`.
    records: Vec<[u8; RECORD_BYTES]>,
}

impl<'a> ForestUpdate<'a> {
    /// Adds the `records` at the sorted `changed` indexes, which include the appended and the truncated ones.
    pub(crate) fn add_tree<R: Pod>(
        &mut self,
        tree: &'a mut BookTree,
        records: &[R],
        changed: impl IntoIterator<Item = u32>,
    ) {
        tree.commitment.length = records.len() as u32;
        let mut changed = changed.into_iter().peekable();
        // The first node of a new level has no appended descendant.
        let first_index = (tree.reserve_leaves(records.len()) && changed.peek() != Some(&0)).then_some(0);
        for index in first_index.into_iter().chain(changed) {
            tree.prefetch_path(index as usize);
            let mut padded = [0; RECORD_BYTES];
            if let Some(record) = records.get(index as usize) {
                padded[..size_of::<R>()].copy_from_slice(bytemuck::bytes_of(record));
            }
            self.leaves.push(NodeId { tree_index: self.trees.len() as u32, index });
            self.records.push(padded);
        }
        self.trees.push(tree);
    }

    /// Rehashes the added records and their ancestors.
    pub(crate) fn hash_trees(self) {
        let Self { mut trees, leaves: mut nodes, records } = self;
        let (mut inputs, mut outputs) = ([[Hash::ZERO; ARITY]; BATCH_SIZE], [Hash::ZERO; BATCH_SIZE]);
        for (batch, records) in nodes.chunks(BATCH_SIZE).zip(records.chunks(BATCH_SIZE)) {
            hash_batch(records, &mut outputs);
            store_nodes(&mut trees, 0, batch, &outputs);
        }
        for level in 0..DEPTH {
            nodes.iter_mut().for_each(|node| node.index /= ARITY as u32);
            nodes.dedup();
            for batch in nodes.chunks(BATCH_SIZE) {
                for (input, node) in inputs.iter_mut().zip(batch) {
                    *input = trees[node.tree_index as usize].get_children(level, node.index);
                }
                hash_batch::<NODE_BYTES>(bytemuck::cast_slice(&inputs[..batch.len()]), &mut outputs);
                store_nodes(&mut trees, level + 1, batch, &outputs);
            }
        }
    }
}

#[inline]
fn store_nodes(trees: &mut [&mut BookTree], level: usize, nodes: &[NodeId], hashes: &[Hash]) {
    for (node, hash) in nodes.iter().zip(hashes) {
        trees[node.tree_index as usize].set_node(level, node.index, *hash);
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::state::Order;

    use super::*;
    use crate::merkle::HashedTree;

    #[test]
    fn trees_of_different_heights_have_their_own_roots_after_writes_growth_and_truncation() {
        const LENGTHS: [usize; 9] = [0, 1, 4, 5, 16, 17, 3, 300, 1_025];
        let mut tables: [Vec<Order>; LENGTHS.len()] = Default::default();
        let mut trees: [BookTree; LENGTHS.len()] = Default::default();
        for step in 0..3 * LENGTHS.len() {
            let mut update = ForestUpdate::default();
            for (table_index, (orders, tree)) in tables.iter_mut().zip(&mut trees).enumerate() {
                let prior = orders.clone();
                orders.resize(LENGTHS[(table_index + step) % LENGTHS.len()], Order::default());
                for (index, order) in orders.iter_mut().enumerate().skip(1 + step % 3).step_by(1 + step % 7) {
                    order.quantity = ((index + step) % 5) as u64;
                }
                let changed = (0..prior.len().max(orders.len()))
                    .filter(|index| prior.get(*index) != orders.get(*index));
                update.add_tree(tree, orders, changed.map(|index| index as u32));
            }
            update.hash_trees();
            for (orders, tree) in tables.iter().zip(&trees) {
                let (mut expected, length) = (HashedTree::default(), orders.len() as u32);
                expected.update_leaves(length, &Vec::from_iter(0..length), |batch, leaves| {
                    crate::hashing::hash_records(batch.iter().map(|index| orders[*index as usize]), leaves)
                });
                assert_eq!(tree.get_commitment(), expected.get_commitment(), "step {step}");
            }
        }
    }
}
