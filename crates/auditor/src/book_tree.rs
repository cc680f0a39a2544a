//! The Merkle trees of seats and orders. A block changes a few records in each of hundreds of small tables, so all trees
//! are updated together, a level at a time, which fills the SIMD lanes.

use crate::column::Column;
use crate::commitment::{Commit, encode_commit};
use crate::merkle::{BATCH_LENGTH, DEPTH, hash_batch};
use crate::prefetch::prefetch_item;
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

/// Hashes the input that `fill_input` builds for each of `items`, in a zeroed buffer.
fn hash_items<T, const N: usize>(items: &[T], fill_input: impl Fn(&T, &mut [u8; N])) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(items.len());
    for items in items.chunks(BATCH_LENGTH) {
        let mut inputs = [[0; N]; BATCH_LENGTH];
        items.iter().zip(&mut inputs).for_each(|(item, input)| fill_input(item, input));
        hashes.extend_from_slice(&hash_batch(&inputs.each_ref()[..items.len()])[..items.len()]);
    }
    hashes
}

pub fn update_trees(updates: &mut [TreeUpdate]) {
    updates.iter_mut().for_each(|update| update.tree.resize_levels(update.records.len()));
    // The position in `updates` and the index of each stale node of the current level, removed ones included.
    let mut nodes: Vec<(usize, usize)> = Vec::new();
    for (position, update) in updates.iter().enumerate() {
        nodes.extend(update.indexes.iter().map(|index| (position, *index as usize)));
    }
    for height in 0..=DEPTH {
        nodes.retain(|(position, _)| height < updates[*position].tree.levels.len());
        let is_stored = |&(position, index): &(usize, usize)| {
            let level = &updates[position].tree.levels[height];
            // The node is about to be written, and its siblings read.
            prefetch_item(level, index & !3);
            prefetch_item(level, index | 3);
            prefetch_item(level, index);
            index < level.len()
        };
        let stored_nodes = Vec::from_iter(nodes.iter().copied().filter(is_stored));
        let hashes = match height.checked_sub(1) {
            None => hash_items::<_, 64>(&stored_nodes, |&(position, index), input| {
                input[..size_of::<BookRecord>()].copy_from_slice(&updates[position].records[index])
            }),
            Some(child_height) => hash_items::<_, 128>(&stored_nodes, |&(position, index), input| {
                let children = updates[position].tree.levels[child_height][4 * index..].as_flattened();
                match children.first_chunk() {
                    Some(group) => *input = *group,
                    None => input[..children.len()].copy_from_slice(children),
                }
            }),
        };
        for ((position, index), hash) in stored_nodes.into_iter().zip(hashes) {
            updates[position].tree.levels[height][index] = hash;
        }
        nodes.iter_mut().for_each(|(_, index)| *index /= 4);
        nodes.dedup();
    }
    let mut trees = Vec::from_iter(
        updates.iter_mut().filter(|update| !update.indexes.is_empty()).map(|update| &mut *update.tree),
    );
    trees
        .iter_mut()
        .for_each(|tree| tree.root = tree.levels[tree.levels.len() - 1].first().copied().unwrap_or(ZERO));
    trees.sort_unstable_by_key(|tree| tree.levels.len());
    for height in 1..=DEPTH {
        let count = trees.partition_point(|tree| tree.levels.len() <= height);
        let hashes =
            hash_items::<_, 128>(&trees[..count], |tree, input| input[..32].copy_from_slice(&tree.root));
        for (tree, hash) in trees.iter_mut().zip(hashes) {
            tree.root = hash;
            if height == SUBTREE_LEVEL_COUNT {
                tree.subtree_root = hash;
            }
        }
    }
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
