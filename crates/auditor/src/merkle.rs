//! The 4-ary Merkle tree of depth 16, hashed many nodes at a time.
//!
//! `blake3::platform` is a hidden API with no stability guarantee, which is why the version of `blake3` is pinned.

use blake3::IncrementCounter;
use bytemuck::Pod;
use rayon::prelude::*;

use crate::column::Column;
use crate::cpu::KERNELS;
use crate::message_hash::{BLAKE3_IV, CHUNK_END_AND_ROOT, CHUNK_START};
use crate::prefetch::{PREFETCH_LENGTH, prefetch_item};
use crate::records::is_vacant;
use crate::{Hash, ZERO};

pub const DEPTH: usize = 16;
/// Inputs per call of `hash_many`: a multiple of every SIMD width.
pub const BATCH_LENGTH: usize = 16;
/// Nodes per task of a full build.
const TASK_LENGTH: usize = 16_384;

/// Returns the hash of each of at most `BATCH_LENGTH` inputs, or `ZERO` for an input that is all zero.
#[inline]
pub fn hash_batch<const N: usize>(inputs: &[&[u8; N]]) -> [Hash; BATCH_LENGTH] {
    let mut outputs = [ZERO; BATCH_LENGTH];
    KERNELS.tree_nodes.hash_many(
        inputs,
        &BLAKE3_IV,
        0,
        IncrementCounter::No,
        0,
        CHUNK_START,
        CHUNK_END_AND_ROOT,
        outputs.as_flattened_mut(),
    );
    for (output, input) in outputs.iter_mut().zip(inputs) {
        if is_vacant(*input) {
            *output = ZERO;
        }
    }
    outputs
}

/// Returns the parent of each of at most `BATCH_LENGTH` sets of children.
#[inline]
pub fn hash_parents(children: &[[Hash; 4]]) -> [Hash; BATCH_LENGTH] {
    let mut inputs = [&[0; 128]; BATCH_LENGTH];
    inputs.iter_mut().zip(children).for_each(|(input, children)| *input = bytemuck::cast_ref(children));
    hash_batch(&inputs[..children.len()])
}

/// Sets `leaves[index]` to the leaf of `records[index]` for the `count` indexes that `get_index` yields. The record
/// type is larger than a leaf.
pub fn hash_records<T: Pod>(
    leaves: &mut [Hash],
    records: &[T],
    count: usize,
    get_index: impl Fn(usize) -> usize,
) {
    if size_of::<T>() <= 64 {
        hash_padded_records::<T, 64>(leaves, records, count, get_index)
    } else {
        hash_padded_records::<T, 128>(leaves, records, count, get_index)
    }
}

fn hash_padded_records<T: Pod, const N: usize>(
    leaves: &mut [Hash],
    records: &[T],
    count: usize,
    get_index: impl Fn(usize) -> usize,
) {
    let mut buffers = [[0; N]; BATCH_LENGTH];
    for start in (0..count).step_by(BATCH_LENGTH) {
        let positions = start..count.min(start + BATCH_LENGTH);
        if start.is_multiple_of(PREFETCH_LENGTH) {
            for position in start..count.min(start + PREFETCH_LENGTH) {
                prefetch_item(records, get_index(position));
                prefetch_item(leaves, get_index(position));
            }
        }
        for (buffer, position) in buffers.iter_mut().zip(positions.clone()) {
            buffer[..size_of::<T>()].copy_from_slice(bytemuck::bytes_of(&records[get_index(position)]));
        }
        let outputs = hash_batch(&buffers.each_ref()[..positions.len()]);
        for (position, output) in positions.zip(&outputs) {
            leaves[get_index(position)] = *output;
        }
    }
}

/// Sets `nodes[index]` to the parent of the four `children` from `4 * index`, for the `count` indexes that `get_index`
/// yields.
fn hash_nodes(nodes: &mut [Hash], children: &[Hash], count: usize, get_index: impl Fn(usize) -> usize) {
    let (groups, remainder) = children.as_flattened().as_chunks::<128>();
    let mut last_group = [0; 128];
    last_group[..remainder.len()].copy_from_slice(remainder);
    let mut inputs = [&last_group; BATCH_LENGTH];
    for start in (0..count).step_by(BATCH_LENGTH) {
        let positions = start..count.min(start + BATCH_LENGTH);
        // The later batches' cache misses overlap this batch's hashing.
        for position in
            (if start == 0 { 0 } else { start + 2 * BATCH_LENGTH })..count.min(start + 3 * BATCH_LENGTH)
        {
            prefetch_item(groups, get_index(position));
            prefetch_item(nodes, get_index(position));
        }
        for (input, position) in inputs.iter_mut().zip(positions.clone()) {
            *input = groups.get(get_index(position)).unwrap_or(&last_group);
        }
        let outputs = hash_batch(&inputs[..positions.len()]);
        for (position, output) in positions.zip(&outputs) {
            nodes[get_index(position)] = *output;
        }
    }
}

/// Returns the first node that is `level_count` levels above `nodes`, using the calling thread.
pub fn compute_root(nodes: &[Hash], level_count: usize) -> Hash {
    if level_count == 0 {
        return nodes.first().copied().unwrap_or(ZERO);
    }
    compute_root(&compute_parents(nodes), level_count - 1)
}

pub fn compute_parents(nodes: &[Hash]) -> Vec<Hash> {
    let mut parents = vec![ZERO; nodes.len().div_ceil(4)];
    hash_nodes(&mut parents, nodes, nodes.len().div_ceil(4), |index| index);
    parents
}

/// Fills a new column on the rayon pool. `fill` receives the index of a chunk's first item, and the chunk.
pub fn build_column(
    length: usize,
    max_length: usize,
    fill: impl Fn(usize, &mut [Hash]) + Sync,
) -> Column<Hash> {
    let mut column = Column::new(max_length);
    column.resize(length);
    column.par_chunks_mut(TASK_LENGTH).enumerate().for_each(|(task, chunk)| fill(task * TASK_LENGTH, chunk));
    column
}

/// Replaces ascending `indexes` with the distinct indexes of their parents, which have `arity` children.
/// Unlike `Vec::dedup`, the loop has no data-dependent branch.
#[inline]
pub fn replace_with_parents(indexes: &mut Vec<u32>, arity: u32) {
    let (mut parent_count, mut previous_parent) = (0, u32::MAX);
    for position in 0..indexes.len() {
        let parent = indexes[position] / arity;
        indexes[parent_count] = parent;
        parent_count += usize::from(parent != previous_parent);
        previous_parent = parent;
    }
    indexes.truncate(parent_count);
}

/// Rehashes the parents of the `children` at `indexes`, and replaces `indexes` with those of the parents.
fn update_level(level: &mut Column<Hash>, children: &[Hash], indexes: &mut Vec<u32>) {
    if indexes.is_empty() {
        return;
    }
    level.resize(children.len().div_ceil(4));
    replace_with_parents(indexes, 4);
    let stored_count = indexes.partition_point(|index| (*index as usize) < level.len());
    hash_nodes(level, children, stored_count, |position| indexes[position] as usize);
}

/// The interior nodes over leaves that the caller stores.
pub struct Tree {
    /// From the leaves' parents to the root. A level omits the nodes that have no stored child.
    levels: Vec<Column<Hash>>,
}

impl Tree {
    /// The root is `level_count` levels above `leaves`.
    pub fn from_leaves(leaves: &[Hash], max_leaf_count: usize, level_count: usize) -> Self {
        let mut levels: Vec<Column<Hash>> = Vec::with_capacity(level_count);
        for height in 1..=level_count {
            let children = levels.last().map_or(leaves, |level| level);
            levels.push(build_column(
                children.len().div_ceil(4),
                max_leaf_count.div_ceil(1 << (2 * height)),
                |start, nodes| {
                    hash_nodes(nodes, &children[4 * start..], nodes.len(), |index| index);
                },
            ));
        }
        Self { levels }
    }

    /// Rehashes the ancestors of `indexes`: the ascending indexes of all written, appended and removed leaves.
    pub fn update_leaves(&mut self, leaves: &[Hash], indexes: &[u32]) {
        let mut indexes = indexes.to_vec();
        update_level(&mut self.levels[0], leaves, &mut indexes);
        for height in 1..self.levels.len() {
            let (lower_levels, upper_levels) = self.levels.split_at_mut(height);
            update_level(&mut upper_levels[0], &lower_levels[height - 1], &mut indexes);
        }
    }

    /// Returns the nodes that are `depth` levels below the root and have a stored descendant.
    pub fn get_nodes(&self, depth: usize) -> &[Hash] {
        &self.levels[self.levels.len() - 1 - depth]
    }

    pub fn get_root(&self) -> Hash {
        self.levels[self.levels.len() - 1].first().copied().unwrap_or(ZERO)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_reference_root(leaves: &[Hash], depth: u32) -> Hash {
        if depth == 0 || leaves.is_empty() {
            return leaves.first().copied().unwrap_or(ZERO);
        }
        let mut children = [ZERO; 4];
        for (child, subtree) in children.iter_mut().zip(leaves.chunks(4usize.pow(depth - 1))) {
            *child = compute_reference_root(subtree, depth - 1);
        }
        if children == [ZERO; 4] { ZERO } else { blake3::hash(children.as_flattened()).into() }
    }

    #[test]
    fn incremental_root_matches_the_definition() {
        let mut leaves: Vec<Hash> = Vec::new();
        let mut tree = Tree::from_leaves(&leaves, 1025, DEPTH);
        for (round, length) in [1, 4, 5, 300, 17, 16, 1025, 1024, 3, 0, 70].into_iter().enumerate() {
            let (shorter, longer) = (length.min(leaves.len()), length.max(leaves.len()));
            let changed: Vec<u32> =
                (0..shorter).step_by(7).chain(shorter..longer).map(|index| index as u32).collect();
            leaves.resize(length, ZERO);
            for &index in changed.iter().filter(|index| (**index as usize) < length) {
                let is_zero = (index / 20) % 3 == 1;
                leaves[index as usize] =
                    if is_zero { ZERO } else { [(index as usize + round) as u8 | 1; 32] };
            }
            tree.update_leaves(&leaves, &changed);
            let expected = compute_reference_root(&leaves, DEPTH as u32);
            assert_eq!(tree.get_root(), expected, "length {length}");
            assert_eq!(Tree::from_leaves(&leaves, 1025, DEPTH).get_root(), expected);
            assert_eq!(compute_root(&leaves, DEPTH), expected);
        }
    }
}
