//! The 4-ary Merkle tree of depth 16, hashed many nodes at a time.

use blake3::IncrementCounter;
use blake3::platform::Platform;
use bytemuck::Pod;
use rayon::prelude::*;

use crate::column::Column;
use crate::records::is_vacant;
use crate::{Hash, ZERO};

pub const DEPTH: usize = 16;
/// Inputs per call of `hash_many`: a multiple of every SIMD width, and enough loads to overlap cache misses.
const BATCH_LENGTH: usize = 64;
/// Nodes per task of a full build.
const TASK_LENGTH: usize = 16_384;

const BLAKE3_IV: [u32; 8] =
    [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19];
const CHUNK_START: u8 = 1;
const CHUNK_END_AND_ROOT: u8 = 2 | 8;

/// Sets `outputs[i]` to the hash of `get_input(i)` padded with zeros to `N` bytes, or to `ZERO` if that is all zero.
fn hash_inputs<'a, const N: usize>(outputs: &mut [Hash], get_input: impl Fn(usize) -> &'a [u8])
where
    [u8; N]: Pod,
{
    let platform = Platform::detect();
    let mut buffers = vec![[0; N]; outputs.len().min(BATCH_LENGTH)];
    for (batch_index, batch) in outputs.chunks_mut(BATCH_LENGTH).enumerate() {
        let buffers = &mut buffers[..batch.len()];
        for (offset, buffer) in buffers.iter_mut().enumerate() {
            let input = get_input(batch_index * BATCH_LENGTH + offset);
            if let Ok(full_input) = input.try_into() {
                *buffer = full_input;
            } else {
                *buffer = [0; N];
                buffer[..input.len()].copy_from_slice(input);
            }
        }
        let inputs: [&[u8; N]; BATCH_LENGTH] =
            std::array::from_fn(|offset| &buffers[offset.min(batch.len() - 1)]);
        platform.hash_many(
            &inputs[..batch.len()],
            &BLAKE3_IV,
            0,
            IncrementCounter::No,
            0,
            CHUNK_START,
            CHUNK_END_AND_ROOT,
            batch.as_flattened_mut(),
        );
        for (output, buffer) in batch.iter_mut().zip(buffers) {
            if is_vacant(buffer) {
                *output = ZERO;
            }
        }
    }
}

/// Sets `leaves[i]` to the leaf of `get_record(i)`, for a record type that is larger than a leaf.
pub fn hash_records<'a, T: Pod>(leaves: &mut [Hash], get_record: impl Fn(usize) -> &'a T) {
    let get_input = |position| bytemuck::bytes_of(get_record(position));
    if size_of::<T>() <= 64 {
        hash_inputs::<64>(leaves, get_input)
    } else {
        hash_inputs::<128>(leaves, get_input)
    }
}

/// Sets `nodes[i]` to the node at `get_index(i)` of the level above `children`.
fn hash_nodes(nodes: &mut [Hash], children: &[Hash], get_index: impl Fn(usize) -> usize) {
    hash_inputs::<128>(nodes, |position| {
        let start = 4 * get_index(position);
        children[start..children.len().min(start + 4)].as_flattened()
    });
}

/// Returns the first node that is `level_count` levels above `nodes`, using the calling thread.
pub fn compute_root(nodes: &[Hash], level_count: usize) -> Hash {
    if level_count == 0 {
        return nodes.first().copied().unwrap_or(ZERO);
    }
    let mut parents = vec![ZERO; nodes.len().div_ceil(4)];
    hash_nodes(&mut parents, nodes, |index| index);
    compute_root(&parents, level_count - 1)
}

/// Fills a new column on the rayon pool. `fill` receives the index of a chunk's first item, and the chunk.
pub fn build_column(length: usize, fill: impl Fn(usize, &mut [Hash]) + Sync) -> Column<Hash> {
    let mut column = Column::default();
    column.resize(length);
    column.par_chunks_mut(TASK_LENGTH).enumerate().for_each(|(task, chunk)| fill(task * TASK_LENGTH, chunk));
    column
}

/// The interior nodes over leaves that the caller stores.
pub struct Tree {
    /// From the leaves' parents to the root. A level omits the nodes that have no stored child.
    levels: Vec<Column<Hash>>,
}

impl Tree {
    pub fn build_tree(leaves: &[Hash]) -> Self {
        let mut levels: Vec<Column<Hash>> = Vec::with_capacity(DEPTH);
        for _ in 0..DEPTH {
            let children = levels.last().map_or(leaves, |level| level);
            levels.push(build_column(children.len().div_ceil(4), |start, nodes| {
                hash_nodes(nodes, children, |offset| start + offset);
            }));
        }
        Self { levels }
    }

    /// Rehashes the paths above `changed_indexes`: the ascending indexes of all written, appended and removed leaves.
    pub fn update_paths(&mut self, leaves: &[Hash], changed_indexes: &[u32]) {
        if changed_indexes.is_empty() {
            return;
        }
        let mut indexes = changed_indexes.to_vec();
        let mut nodes = vec![ZERO; indexes.len()];
        let mut children = leaves;
        for level in &mut self.levels {
            level.resize(children.len().div_ceil(4));
            indexes.iter_mut().for_each(|index| *index /= 4);
            indexes.dedup();
            let stored_count = indexes.partition_point(|index| (*index as usize) < level.len());
            hash_nodes(&mut nodes[..stored_count], children, |position| indexes[position] as usize);
            let level = &mut level[..];
            for (&index, node) in indexes[..stored_count].iter().zip(&nodes) {
                level[index as usize] = *node;
            }
            children = level;
        }
    }

    pub fn get_root(&self) -> Hash {
        self.levels[DEPTH - 1].first().copied().unwrap_or(ZERO)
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
        let mut tree = Tree::build_tree(&leaves);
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
            tree.update_paths(&leaves, &changed);
            let expected = compute_reference_root(&leaves, DEPTH as u32);
            assert_eq!(tree.get_root(), expected, "length {length}");
            assert_eq!(Tree::build_tree(&leaves).get_root(), expected);
            assert_eq!(compute_root(&leaves, DEPTH), expected);
        }
    }
}
