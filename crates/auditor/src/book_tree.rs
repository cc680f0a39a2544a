//! The Merkle trees of seats and orders. A block changes a few records in each of hundreds of small tables, so all trees
//! are updated together, a level at a time, which fills the SIMD lanes.

use std::ops::Range;

use crate::column::Column;
use crate::commitment::{Commit, encode_commit};
use crate::merkle::{BATCH_LENGTH, DEPTH, hash_batch, hash_parents};
use crate::prefetch::{prefetch_addresses, prefetch_all};
use crate::segments::SUBTREE_LEVEL_COUNT;
use crate::{Hash, ZERO};

/// A seat or an order.
pub type BookRecord = [u8; 48];

pub struct BookTree {
    /// From the leaves to the first level that has one node. Each node above that is the parent of its first child alone.
    levels: Vec<Column<Hash>>,
    max_length: usize,
    /// The node at level `SUBTREE_LEVEL_COUNT`, unless `levels` has that.
    subtree_root: Hash,
    root: Hash,
}

pub struct TreeUpdate<'a> {
    pub tree: &'a mut BookTree,
    pub records: &'a [BookRecord],
    /// The ascending indexes of all changed, appended and removed records.
    pub indexes: &'a [u32],
}

impl BookTree {
    /// Returns the tree of an empty table.
    pub fn new(max_length: usize) -> Self {
        Self { levels: vec![Column::new(max_length)], max_length, subtree_root: ZERO, root: ZERO }
    }

    pub fn get_length(&self) -> usize {
        self.levels[0].len()
    }

    pub fn get_commit(&self) -> Commit {
        encode_commit(self.get_length(), self.root)
    }

    /// Returns the nodes at level `SUBTREE_LEVEL_COUNT` that are above a record.
    pub fn get_subtree_roots(&self) -> &[Hash] {
        match self.levels.get(SUBTREE_LEVEL_COUNT) {
            Some(level) => level,
            None => &std::slice::from_ref(&self.subtree_root)[..self.get_length().min(1)],
        }
    }

    /// Starts to load the addresses of the levels.
    pub fn prefetch_levels(&self) {
        prefetch_all(&self.levels);
    }

    fn resize_levels(&mut self, mut length: usize) {
        if length == self.get_length() {
            return;
        }
        for height in 0.. {
            if height == self.levels.len() {
                self.levels.push(Column::new(self.max_length.div_ceil(1 << (2 * height))));
            }
            self.levels[height].resize(length);
            if length <= 1 {
                return self.levels.truncate(height + 1);
            }
            length = length.div_ceil(4);
        }
    }
}

fn hash_inputs<const N: usize>(inputs: &[[u8; N]]) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(inputs.len());
    for inputs in inputs.chunks(BATCH_LENGTH) {
        let batch: [_; BATCH_LENGTH] = std::array::from_fn(|lane| &inputs[lane.min(inputs.len() - 1)]);
        hashes.extend_from_slice(&hash_batch(&batch[..inputs.len()])[..inputs.len()]);
    }
    hashes
}

/// Returns the first `N` of `bytes`, padded with zeros.
#[inline]
fn pad_input<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut input = [0; N];
        input[..bytes.len()].copy_from_slice(bytes);
        input
    })
}

/// The stale nodes of one level of some trees, removed ones included.
struct StaleNodes {
    /// Each tree's position among the updates, and its range of `indexes`.
    trees: Vec<(usize, Range<usize>)>,
    indexes: Vec<u32>,
}

impl StaleNodes {
    /// Rehashes the nodes, which are at `height`, and replaces them with their parents. `get_input` takes the bytes below a
    /// tree's level, and a node's index.
    #[inline]
    fn update_level<const N: usize>(
        &mut self,
        updates: &mut [TreeUpdate],
        height: usize,
        get_input: impl Fn(&[u8], usize) -> [u8; N],
    ) {
        let mut inputs = Vec::with_capacity(self.trees.iter().map(|(_, range)| range.len()).sum());
        for (position, range) in &self.trees {
            let TreeUpdate { tree, records, .. } = &updates[*position];
            let level = &tree.levels[height][..];
            let children = height
                .checked_sub(1)
                .map_or(records.as_flattened(), |lower| tree.levels[lower].as_flattened());
            for index in self.indexes[range.clone()]
                .iter()
                .map(|index| *index as usize)
                .filter(|index| *index < level.len())
            {
                // The node is about to be written, and its siblings read.
                prefetch_addresses(&level[index & !3], 4);
                inputs.push(get_input(children, index));
            }
        }
        let mut hashes = hash_inputs(&inputs).into_iter();
        self.trees.retain_mut(|(position, range)| {
            let levels = &mut updates[*position].tree.levels;
            let (level, mut end, mut previous_parent) = (&mut levels[height][..], range.start, u32::MAX);
            for position in range.clone() {
                let index = self.indexes[position];
                if let Some(node) = level.get_mut(index as usize) {
                    *node = hashes.next().expect("each stored node has an input");
                }
                self.indexes[end] = index / 4;
                end += usize::from(index / 4 != std::mem::replace(&mut previous_parent, index / 4));
            }
            range.end = end;
            height + 1 < levels.len()
        });
    }
}

pub fn update_trees(updates: &mut [TreeUpdate]) {
    let mut stale = StaleNodes { trees: Vec::with_capacity(updates.len()), indexes: Vec::new() };
    for (position, update) in updates.iter_mut().enumerate() {
        update.tree.resize_levels(update.records.len());
        stale.indexes.extend_from_slice(update.indexes);
        stale.trees.push((position, stale.indexes.len() - update.indexes.len()..stale.indexes.len()));
    }
    const RECORD_BYTES: usize = size_of::<BookRecord>();
    stale.update_level::<64>(updates, 0, |records, index| {
        pad_input(&records[RECORD_BYTES * index..][..RECORD_BYTES])
    });
    for height in 1..=DEPTH {
        stale.update_level::<128>(updates, height, |children, index| pad_input(&children[128 * index..]));
    }
    let mut trees = Vec::from_iter(
        updates.iter_mut().filter(|update| !update.indexes.is_empty()).map(|update| &mut *update.tree),
    );
    trees
        .iter_mut()
        .for_each(|tree| tree.root = tree.levels[tree.levels.len() - 1].first().copied().unwrap_or(ZERO));
    trees.sort_unstable_by_key(|tree| tree.levels.len());
    let mut inputs = Vec::from_iter(trees.iter().map(|tree| [tree.root, ZERO, ZERO, ZERO]));
    for height in 1..=DEPTH {
        let count = trees.partition_point(|tree| tree.levels.len() <= height);
        for inputs in inputs[..count].chunks_mut(BATCH_LENGTH) {
            let hashes = hash_parents(inputs);
            inputs.iter_mut().zip(hashes).for_each(|(input, hash)| input[0] = hash);
        }
        if height == SUBTREE_LEVEL_COUNT {
            trees[..count].iter_mut().zip(&inputs).for_each(|(tree, input)| tree.subtree_root = input[0]);
        }
    }
    trees.iter_mut().zip(&inputs).for_each(|(tree, input)| tree.root = input[0]);
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::segments::compute_subtree_root;
    use crate::snapshot::compute_commit;

    #[test]
    fn roots_equal_those_of_the_whole_tables() {
        let (rng, subtree_length) = (&mut StdRng::seed_from_u64(1), 1 << (2 * SUBTREE_LEVEL_COUNT));
        let mut tables = [(); 5].map(|()| (BookTree::new(1 << 28), Vec::<BookRecord>::new(), Vec::new()));
        for round in 0..100 {
            for (position, (_, records, indexes)) in tables.iter_mut().enumerate() {
                let old_length = records.len();
                let length = match (round, position) {
                    (50, 0) => subtree_length + 1,
                    (51, 0) => subtree_length,
                    _ => [0, 1, 2, 4, 5, 16, 17, 70, old_length.min(70)][rng.random_range(0..9)],
                };
                let is_changed =
                    |index: &u32| *index as usize >= old_length.min(length) || rng.random_bool(0.1);
                *indexes = (0..old_length.max(length) as u32).filter(is_changed).collect();
                records.resize(length, [0; 48]);
                for index in indexes.iter().filter(|index| (**index as usize) < length) {
                    records[*index as usize] = [rng.random_range(0..4); 48];
                }
            }
            update_trees(&mut tables.each_mut().map(|(tree, records, indexes)| TreeUpdate {
                tree,
                records,
                indexes,
            }));
            for (tree, records, _) in &tables {
                assert_eq!(tree.get_commit(), compute_commit(records), "round {round}");
                let compute_root = |records: &[BookRecord]| {
                    compute_subtree_root(48, records.as_flattened(), SUBTREE_LEVEL_COUNT)
                };
                assert_eq!(
                    tree.get_subtree_roots(),
                    Vec::from_iter(records.chunks(subtree_length).map(compute_root))
                );
            }
        }
    }
}
