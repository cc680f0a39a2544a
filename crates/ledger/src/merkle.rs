//! Incrementally updated 4-ary Merkle trees (specification, section 2).

use std::ops::Range;

use mesa_memory::MappedVec;
use mesa_types::Hash;
use mesa_types::merkle::{ARITY, DEPTH};
use mesa_types::state::TableCommitment;
use rayon::prelude::*;

use crate::hashing::{BATCH_SIZE, NODE_BYTES, hash_batch};
use crate::memory::prefetch_aligned;

/// The number of leaves whose lower levels are hashed together, while their nodes are in the cache and the TLB.
const PART_LEAF_COUNT: usize = 512;
/// Fewer leaves are hashed on one thread.
const PARALLEL_LEAF_COUNT: usize = 1024;
/// Levels with at most this many nodes are hashed on one thread.
const SERIAL_LEVEL_NODE_COUNT: usize = 2048;

/// Consecutive nodes of one level, which one thread owns.
pub(crate) struct Window<'a> {
    first_index: usize,
    nodes: &'a mut [Hash],
}

impl<'a> Window<'a> {
    fn new(nodes: &'a mut [Hash]) -> Self {
        Self { first_index: 0, nodes }
    }

    /// Removes and returns the nodes below `end_index`.
    fn split_front(&mut self, end_index: usize) -> Self {
        let (first_index, length) = (self.first_index, self.nodes.len().min(end_index - self.first_index));
        self.first_index += length;
        Self { first_index, nodes: self.nodes.split_off_mut(..length).expect("length is within the window") }
    }

    #[inline]
    pub(crate) fn set_node(&mut self, index: u32, node: Hash) {
        self.nodes[index as usize - self.first_index] = node;
    }

    #[inline]
    fn get_children(&self, parent_index: u32) -> &[u8; NODE_BYTES] {
        &bytemuck::cast_slice(self.nodes).as_chunks().0[parent_index as usize - self.first_index / ARITY]
    }

    /// Starts loading the node at `index` and its siblings.
    #[inline]
    pub(crate) fn prefetch_siblings(&self, index: u32) {
        let first_sibling = (index as usize / ARITY * ARITY).wrapping_sub(self.first_index);
        prefetch_aligned(self.nodes.as_ptr().wrapping_add(first_sibling).cast::<[Hash; ARITY]>());
    }
}

/// The levels of nodes over leaves that the caller stores, padded with `ZERO` to a multiple of [`ARITY`].
pub(crate) struct MerkleTree {
    /// The first level holds the leaves' parents, and the last one the root.
    levels: Vec<MappedVec<Hash>>,
    commitment: TableCommitment,
}

impl MerkleTree {
    pub(crate) fn new(height: usize) -> Self {
        Self {
            levels: (0..height).map(|_| MappedVec::new()).collect(),
            commitment: TableCommitment::default(),
        }
    }

    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.commitment
    }

    /// Calls `refresh_leaves` with consecutive parts of the sorted `candidates` and their leaves, possibly from
    /// several threads, and rehashes the ancestors of the indexes that it returns. Returns its other results in order.
    pub(crate) fn update_parts<T: Send>(
        &mut self,
        leaves: &mut [Hash],
        leaf_count: u32,
        candidates: &[u32],
        refresh_leaves: impl Fn(&[u32], &mut Window<'_>) -> (Vec<u32>, T) + Sync,
    ) -> Vec<T> {
        self.commitment.length = leaf_count;
        let Some(&last_index) = candidates.last() else { return Vec::new() };
        let count_nodes = |level: usize| (last_index as usize >> (2 * level)) + 1;
        for (level, nodes) in (1..).zip(&mut self.levels) {
            nodes.grow_zeroed(count_nodes(level).next_multiple_of(ARITY));
        }
        let height = self.levels.len();
        let split_level =
            (1..height).find(|level| count_nodes(*level) <= SERIAL_LEVEL_NODE_COUNT).unwrap_or(1);
        let update_subtrees = |(part, mut windows): (&[u32], Vec<Window<'_>>)| {
            let (changed, result) = refresh_leaves(part, &mut windows[0]);
            (update_levels(&mut windows, changed), result)
        };
        let mut windows = self.open_windows(leaves, 0..split_level + 1);
        let parts = split_by_subtree(candidates, split_level).map(|part| {
            let end_index = (part[part.len() - 1] as usize >> (2 * split_level)) + 1;
            let split_window = |(level, window): (usize, &mut _)| {
                Window::split_front(window, end_index << (2 * (split_level - level)))
            };
            (part, Vec::from_iter(windows.iter_mut().enumerate().map(split_window)))
        });
        let (subtree_roots, results): (Vec<_>, _) =
            if candidates.len() < PARALLEL_LEAF_COUNT || rayon::current_num_threads() == 1 {
                parts.map(update_subtrees).unzip()
            } else {
                Vec::from_iter(parts).into_par_iter().map(update_subtrees).unzip()
            };
        update_levels(&mut self.open_windows(leaves, split_level..height + 1), subtree_roots.concat());
        self.commitment.root = self.levels[height - 1][0];
        results
    }

    /// Returns all nodes of `levels`, where level 0 holds the leaves.
    fn open_windows<'a>(&'a mut self, leaves: &'a mut [Hash], levels: Range<usize>) -> Vec<Window<'a>> {
        let all_levels = std::iter::once(leaves).chain(self.levels.iter_mut().map(|nodes| &mut nodes[..]));
        all_levels.take(levels.end).skip(levels.start).map(Window::new).collect()
    }

    /// Returns an existing node or its sibling. `level` is 1 for the leaves' parents.
    pub(crate) fn get_node(&self, level: usize, index: usize) -> Hash {
        self.levels[level - 1][index]
    }
}

/// Rehashes the ancestors in `windows` of the sorted `indexes` of its first level. Returns those in its last level.
fn update_levels(windows: &mut [Window<'_>], mut indexes: Vec<u32>) -> Vec<u32> {
    let (mut inputs, mut outputs) = ([[0; NODE_BYTES]; BATCH_SIZE], [Hash::ZERO; BATCH_SIZE]);
    for level in 1..windows.len() {
        let [.., children, parents] = &mut windows[..=level] else { unreachable!("level is at least 1") };
        replace_with_parents(&mut indexes);
        let mut upcoming = indexes.iter();
        let mut prefetch_batch = |parents: &Window<'_>| {
            for index in upcoming.by_ref().take(BATCH_SIZE) {
                children.prefetch_siblings(index * ARITY as u32);
                parents.prefetch_siblings(*index);
            }
        };
        prefetch_batch(parents);
        for batch in indexes.chunks(BATCH_SIZE) {
            // Hashing in place is slower, because the library prefetches the 128 bytes after each input.
            inputs.iter_mut().zip(batch).for_each(|(input, index)| *input = *children.get_children(*index));
            prefetch_batch(parents);
            hash_batch(&inputs[..batch.len()], &mut outputs);
            batch.iter().zip(&outputs).for_each(|(index, output)| parents.set_node(*index, *output));
        }
    }
    indexes
}

/// Replaces the sorted `indexes` with their distinct parents. `Vec::dedup` would mispredict a branch on many of them.
pub(crate) fn replace_with_parents(indexes: &mut Vec<u32>) {
    let (mut length, mut previous_parent) = (0, u32::MAX);
    let slice = &mut indexes[..];
    for position in 0..slice.len() {
        let parent = slice[position] / ARITY as u32;
        slice[length] = parent;
        length += usize::from(parent != previous_parent);
        previous_parent = parent;
    }
    indexes.truncate(length);
}

/// Splits the sorted `indexes` into parts that share no node at or below `level`.
fn split_by_subtree(mut indexes: &[u32], level: usize) -> impl Iterator<Item = &[u32]> {
    std::iter::from_fn(move || {
        let last_index = indexes.get(PART_LEAF_COUNT).or(indexes.last())?;
        let end = indexes.partition_point(|index| index >> (2 * level) <= last_index >> (2 * level));
        indexes.split_off(..end)
    })
}

/// A tree that also stores its leaves, for the markets.
pub(crate) struct HashedTree {
    leaves: MappedVec<Hash>,
    tree: MerkleTree,
}

impl Default for HashedTree {
    fn default() -> Self {
        Self { leaves: MappedVec::new(), tree: MerkleTree::new(DEPTH) }
    }
}

impl HashedTree {
    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.tree.get_commitment()
    }

    /// Replaces the leaves at the sorted `changed` indexes with those that `compute_leaves` writes.
    pub(crate) fn update_leaves(
        &mut self,
        length: u32,
        changed: &[u32],
        compute_leaves: impl Fn(&[u32], &mut [Hash]) + Sync,
    ) {
        self.leaves.grow_zeroed((length as usize).next_multiple_of(ARITY));
        self.tree.update_parts(&mut self.leaves, length, changed, |part, window| {
            write_leaves(window, part, &compute_leaves);
            (part.to_vec(), ())
        });
    }
}

fn write_leaves(
    window: &mut Window<'_>,
    indexes: &[u32],
    mut compute_leaves: impl FnMut(&[u32], &mut [Hash]),
) {
    let mut outputs = [Hash::ZERO; BATCH_SIZE];
    for batch in indexes.chunks(BATCH_SIZE) {
        batch.iter().for_each(|index| window.prefetch_siblings(*index));
        compute_leaves(batch, &mut outputs[..batch.len()]);
        batch.iter().zip(&outputs).for_each(|(index, leaf)| window.set_node(*index, *leaf));
    }
}
