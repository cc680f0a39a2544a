//! Incrementally updated 4-ary Merkle trees (specification, section 2).

use bytemuck::Pod;
use mesa_types::Hash;
use mesa_types::merkle::{DEPTH, MerklePath};
use mesa_types::state::{TableCommitment, TableDelta};
use rayon::prelude::*;

use crate::hashing::{BATCH_SIZE, NODE_BYTES, hash_batch, hash_records};
use crate::memory::SharedBuffer;
use crate::undo::list_indexes;

/// The number of leaves whose lower levels are hashed together, while their pages are in the TLB.
const PART_LEAF_COUNT: usize = 512;
/// Fewer leaves are hashed on one thread.
const PARALLEL_LEAF_COUNT: usize = 4096;
/// Levels with at most this many nodes are hashed on one thread.
const SERIAL_LEVEL_NODE_COUNT: usize = 2048;

type Siblings = [u8; NODE_BYTES];

/// The interior nodes over leaves that the caller stores.
#[derive(Default)]
pub(crate) struct MerkleTree {
    /// `levels[0]` holds the leaves' parents and `levels[DEPTH - 1]` the root.
    levels: [SharedBuffer; DEPTH],
    commitment: TableCommitment,
}

impl MerkleTree {
    /// Builds the tree over `leaf_count` leaves.
    pub(crate) fn build_tree(leaves: &SharedBuffer, leaf_count: u32) -> Self {
        let mut tree = Self::default();
        tree.update_tree(leaves, leaf_count, &(0..leaf_count).step_by(4).collect::<Vec<_>>());
        tree
    }

    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.commitment
    }

    /// Rehashes the ancestors of the sorted `changed` leaves.
    pub(crate) fn update_tree(&mut self, leaves: &SharedBuffer, leaf_count: u32, changed: &[u32]) {
        self.update_parts(leaves, leaf_count, changed, |part| (part.to_vec(), ()));
    }

    /// Calls `refresh_leaves` with consecutive parts of the sorted `candidates`, possibly from several threads, and
    /// rehashes the ancestors of the leaves that it returns. Returns its other results in order.
    pub(crate) fn update_parts<T: Send>(
        &mut self,
        leaves: &SharedBuffer,
        leaf_count: u32,
        candidates: &[u32],
        refresh_leaves: impl Fn(&[u32]) -> (Vec<u32>, T) + Sync,
    ) -> Vec<T> {
        self.commitment.length = leaf_count;
        let Some(&last_index) = candidates.last() else { return Vec::new() };
        let count_nodes = |level: usize| (last_index as usize >> (2 * level)) + 1;
        for (level, nodes) in (1..).zip(&mut self.levels) {
            nodes.reserve_bytes(count_nodes(level) * size_of::<Hash>());
        }
        let split_level =
            (1..DEPTH).find(|level| count_nodes(*level) <= SERIAL_LEVEL_NODE_COUNT).unwrap_or(1);
        let update_subtrees = |part: &[u32]| {
            let (changed, result) = refresh_leaves(part);
            (self.update_levels(leaves, 0..split_level, changed), result)
        };
        let parts = split_by_subtree(candidates, split_level);
        let (subtree_roots, results): (Vec<_>, _) =
            if candidates.len() < PARALLEL_LEAF_COUNT || rayon::current_num_threads() == 1 {
                parts.into_iter().map(update_subtrees).unzip()
            } else {
                parts.into_par_iter().map(update_subtrees).unzip()
            };
        self.update_levels(leaves, split_level..DEPTH, subtree_roots.concat());
        self.commitment.root = self.levels[DEPTH - 1].read(0);
        results
    }

    /// For each of `levels`, rehashes the parents of the changed nodes. Returns the last parents.
    fn update_levels(
        &self,
        leaves: &SharedBuffer,
        levels: std::ops::Range<usize>,
        mut indexes: Vec<u32>,
    ) -> Vec<u32> {
        let mut inputs = [[0; NODE_BYTES]; BATCH_SIZE];
        let mut outputs = [Hash::ZERO; BATCH_SIZE];
        for level in levels {
            let (children, parents) = (self.get_level(leaves, level), &self.levels[level]);
            indexes.iter_mut().for_each(|index| *index /= 4);
            indexes.dedup();
            let mut upcoming = indexes.iter().map(|index| *index as usize);
            let mut prefetch_batch = || {
                for index in upcoming.by_ref().take(BATCH_SIZE) {
                    children.prefetch_element::<Siblings>(index);
                    parents.prefetch_element::<Siblings>(index / 4);
                }
            };
            prefetch_batch();
            for batch in indexes.chunks(BATCH_SIZE) {
                for (input, index) in inputs.iter_mut().zip(batch) {
                    *input = children.read(*index as usize);
                }
                prefetch_batch();
                hash_batch(&inputs[..batch.len()], &mut outputs);
                for (output, index) in outputs.iter().zip(batch) {
                    parents.write(*index as usize, output);
                }
            }
        }
        indexes
    }

    fn get_level<'a>(&'a self, leaves: &'a SharedBuffer, level: usize) -> &'a SharedBuffer {
        level.checked_sub(1).map_or(leaves, |index| &self.levels[index])
    }

    /// Returns the path of the existing leaf at `index`.
    pub(crate) fn get_path(&self, leaves: &SharedBuffer, index: u32) -> MerklePath {
        MerklePath::collect_siblings(index, |level, node_index| {
            self.get_level(leaves, level).read(node_index)
        })
    }
}

/// Splits `changed` into parts that share no node at or below `level`.
fn split_by_subtree(mut changed: &[u32], level: usize) -> Vec<&[u32]> {
    let mut parts = Vec::new();
    while let Some(last_index) = changed.get(PART_LEAF_COUNT).or(changed.last()) {
        let end = changed.partition_point(|index| index >> (2 * level) <= last_index >> (2 * level));
        parts.extend(changed.split_off(..end));
    }
    parts
}

/// A tree that also stores its leaves, for tables whose leaves are hashes of their records.
#[derive(Default)]
pub(crate) struct HashedTree {
    leaves: SharedBuffer,
    tree: MerkleTree,
}

impl HashedTree {
    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.tree.get_commitment()
    }

    /// Rehashes the records at the sorted `changed` indexes. An index from `length` on was truncated.
    pub(crate) fn update_tree<R: Pod>(
        &mut self,
        length: u32,
        changed: &[u32],
        read: impl Fn(u32) -> R + Sync,
    ) {
        self.update_leaves(length, changed, |batch, leaves| {
            hash_records(
                batch.iter().map(|&index| if index < length { read(index) } else { R::zeroed() }),
                leaves,
            );
        });
    }

    /// Like [`MerkleTree::update_parts`]. `find_changes` returns the changed records of a part.
    pub(crate) fn commit_records<R: Pod + Send>(
        &mut self,
        length: u32,
        candidates: &[u32],
        find_changes: impl Fn(&[u32]) -> TableDelta<R> + Sync,
    ) -> Vec<TableDelta<R>> {
        self.leaves.reserve_bytes(length as usize * size_of::<Hash>());
        self.tree.update_parts(&self.leaves, length, candidates, |part| {
            let delta = find_changes(part);
            let (changed, mut records) = (list_indexes(&delta), delta.0.iter().map(|(_, record)| *record));
            write_leaves(&self.leaves, &changed, |batch, leaves| {
                hash_records(records.by_ref().take(batch.len()), leaves)
            });
            (changed, delta)
        })
    }

    /// Replaces the leaves at the sorted `changed` indexes with those that `compute_leaves` writes.
    pub(crate) fn update_leaves(
        &mut self,
        length: u32,
        changed: &[u32],
        compute_leaves: impl Fn(&[u32], &mut [Hash]) + Sync,
    ) {
        self.leaves.reserve_bytes(length as usize * size_of::<Hash>());
        self.tree.update_parts(&self.leaves, length, changed, |part| {
            write_leaves(&self.leaves, part, &compute_leaves);
            (part.to_vec(), ())
        });
    }
}

fn write_leaves(leaves: &SharedBuffer, indexes: &[u32], mut compute_leaves: impl FnMut(&[u32], &mut [Hash])) {
    let mut outputs = [Hash::ZERO; BATCH_SIZE];
    for batch in indexes.chunks(BATCH_SIZE) {
        batch.iter().for_each(|index| leaves.prefetch_element::<Siblings>(*index as usize / 4));
        compute_leaves(batch, &mut outputs[..batch.len()]);
        for (leaf, index) in outputs.iter().zip(batch) {
            leaves.write(*index as usize, leaf);
        }
    }
}
