//! The Merkle tree of a table, whose lowest levels are recomputed from the records instead of being stored.

use mesa_memory::{MappedVec, Record};
use mesa_types::Hash;
use mesa_types::merkle::{ARITY, DEPTH, MerklePath, hash_node};
use mesa_types::state::TableCommitment;
use rayon::prelude::*;

use crate::hashing::{BATCH_SIZE, NODE_BYTES, hash_batch, hash_records};
use crate::memory::SharedBuffer;
use crate::merkle::{MerkleTree, Window, replace_with_parents};
use crate::table::{RecordStorage, Table};

/// A tree is built from this many groups at a time, which bounds the lists of indexes.
const BUILD_STEP_GROUPS: u32 = 1 << 20;
/// The records that one task of a build copies and hashes.
const BUILD_TASK_RECORDS: u32 = 1 << 10;
/// A table that is loaded with more records has a `group_depth` of 2. Its tree then takes a quarter of the memory, and
/// a change hashes four times as many records (`journal/full-state.md`).
const MAX_SMALL_TABLE_LENGTH: u32 = 1 << 25;

/// The lowest stored level of a tree, which several threads compute from pieces of the table in any order.
pub(crate) struct GroupRoots {
    group_depth: usize,
    record_count: u32,
    roots: SharedBuffer,
}

impl GroupRoots {
    pub(crate) fn new(record_count: u32) -> Self {
        Self::with_depth(record_count, if record_count <= MAX_SMALL_TABLE_LENGTH { 1 } else { 2 })
    }

    fn with_depth(record_count: u32, group_depth: usize) -> Self {
        let mut roots = SharedBuffer::new(MappedVec::new());
        let group_count = record_count.div_ceil(count_descendants(group_depth)) as usize;
        roots.reserve_bytes(group_count.next_multiple_of(ARITY) * size_of::<Hash>());
        Self { group_depth, record_count, roots }
    }

    /// Hashes `records`, which start a group at `first_index`, and end one unless they end the table.
    pub(crate) fn add_records<R: Record>(&self, first_index: u32, records: &[R]) {
        let (group_size, end) = (count_descendants(self.group_depth), first_index + records.len() as u32);
        assert!(
            first_index.is_multiple_of(group_size)
                && (end.is_multiple_of(group_size) || end == self.record_count),
            "the records {first_index}..{end} are not whole groups of {group_size}"
        );
        let read_siblings = |parent: u32| {
            let offset = (parent * ARITY as u32 - first_index) as usize;
            std::array::from_fn(|position| records.get(offset + position).copied().unwrap_or(R::zeroed()))
        };
        let groups = Vec::from_iter(first_index / group_size..end.div_ceil(group_size));
        for batch in groups.chunks(BATCH_SIZE) {
            let roots = compute_group_roots(&read_siblings, self.group_depth, batch);
            batch.iter().zip(&roots).for_each(|(group, root)| self.roots.write(*group as usize, root));
        }
    }

    /// Hashes all of `table` on the current rayon pool.
    fn add_table<R: Record>(self, table: &Table<R, impl RecordStorage<R>>) -> Self {
        (0..table.len().div_ceil(BUILD_TASK_RECORDS)).into_par_iter().for_each(|task_index| {
            let start = task_index * BUILD_TASK_RECORDS;
            let indexes = start..table.len().min(start.saturating_add(BUILD_TASK_RECORDS));
            self.add_records(start, &Vec::from_iter(indexes.map(|index| table.read(index))));
        });
        self
    }
}

/// A **group** is the records below one node of level `group_depth`, which is the lowest stored level.
pub(crate) struct RecordTree {
    /// 1 or 2.
    group_depth: usize,
    group_roots: MappedVec<Hash>,
    tree: MerkleTree,
}

impl From<GroupRoots> for RecordTree {
    fn from(GroupRoots { group_depth, record_count, roots }: GroupRoots) -> Self {
        let (mut group_roots, mut tree) = (roots.into_elements(), MerkleTree::new(DEPTH - group_depth));
        let group_count = record_count.div_ceil(count_descendants(group_depth));
        for start in (0..group_count).step_by(BUILD_STEP_GROUPS as usize) {
            let groups = Vec::from_iter(start..group_count.min(start + BUILD_STEP_GROUPS));
            tree.update_parts(&mut group_roots, record_count, &groups, |part, _| (part.to_vec(), ()));
        }
        Self { group_depth, group_roots, tree }
    }
}

impl RecordTree {
    pub(crate) fn build_tree<R: Record>(table: &Table<R, impl RecordStorage<R>>) -> Self {
        GroupRoots::new(table.len()).add_table(table).into()
    }

    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.tree.get_commitment()
    }

    /// Rehashes the ancestors of the sorted `changed` records. An index from the table's length on was truncated.
    pub(crate) fn update_table<R: Record>(
        &mut self,
        table: &Table<R, impl RecordStorage<R>>,
        changed: &[u32],
    ) {
        self.update_parts(table, changed, |part| (part.to_vec(), ()));
    }

    /// Calls `find_changes` with consecutive parts of the sorted `candidates`, possibly from several threads, and
    /// rehashes the ancestors of the indexes that it returns. Returns its other results in order.
    pub(crate) fn update_parts<R: Record, T: Send>(
        &mut self,
        table: &Table<R, impl RecordStorage<R>>,
        candidates: &[u32],
        find_changes: impl Fn(&[u32]) -> (Vec<u32>, T) + Sync,
    ) -> Vec<T> {
        let group_depth = self.group_depth;
        let list_groups = |mut indexes: Vec<u32>| {
            (0..group_depth).for_each(|_| replace_with_parents(&mut indexes));
            indexes
        };
        let count_below = |group: u32| candidates.partition_point(|index| index >> (2 * group_depth) < group);
        let group_count = table.len().div_ceil(count_descendants(group_depth));
        self.group_roots.grow_zeroed((group_count as usize).next_multiple_of(ARITY));
        let groups = list_groups(candidates.to_vec());
        self.tree.update_parts(&mut self.group_roots, table.len(), &groups, |part, group_roots| {
            let (changed, result) =
                find_changes(&candidates[count_below(part[0])..count_below(part[part.len() - 1] + 1)]);
            let changed_groups = list_groups(changed);
            write_group_roots(table, group_depth, &changed_groups, group_roots);
            (changed_groups, result)
        })
    }

    /// Returns the path of the existing record at `index`.
    pub(crate) fn get_path<R: Record>(
        &self,
        table: &Table<R, impl RecordStorage<R>>,
        index: u32,
    ) -> MerklePath {
        MerklePath::collect_siblings(index, |level, node_index| self.get_node(table, level, node_index))
    }

    /// Returns a node whose parent is an ancestor of an existing record. Level 0 holds the leaves.
    pub(crate) fn get_node<R: Record>(
        &self,
        table: &Table<R, impl RecordStorage<R>>,
        level: usize,
        index: usize,
    ) -> Hash {
        let read_leaves = |parent: usize| {
            let mut leaves = [[Hash::ZERO; ARITY]];
            compute_leaves(&|parent| table.read_siblings(parent), &[parent as u32], &mut leaves);
            leaves[0]
        };
        match level.checked_sub(self.group_depth) {
            None if level == 0 => read_leaves(index / ARITY)[index % ARITY],
            None => hash_node(&read_leaves(index)),
            Some(0) => self.group_roots[index],
            Some(stored_level) => self.tree.get_node(stored_level, index),
        }
    }
}

/// Returns the number of nodes that are `depth` levels below one node.
fn count_descendants(depth: usize) -> u32 {
    ARITY.pow(depth as u32) as u32
}

fn write_group_roots<R: Record>(
    table: &Table<R, impl RecordStorage<R>>,
    group_depth: usize,
    groups: &[u32],
    roots: &mut Window<'_>,
) {
    let (group_size, mut upcoming) = (count_descendants(group_depth), groups.iter());
    let mut prefetch_batch = |roots: &Window<'_>| {
        for group in upcoming.by_ref().take(BATCH_SIZE) {
            table.prefetch_group(group * group_size, group_size);
            roots.prefetch_siblings(*group);
        }
    };
    prefetch_batch(roots);
    for batch in groups.chunks(BATCH_SIZE) {
        prefetch_batch(roots);
        let outputs = compute_group_roots(&|parent| table.read_siblings(parent), group_depth, batch);
        batch.iter().zip(&outputs).for_each(|(group, root)| roots.set_node(*group, *root));
    }
}

/// Computes the roots of at most [`BATCH_SIZE`] groups.
#[inline]
fn compute_group_roots<R: Record>(
    read_siblings: &impl Fn(u32) -> [R; ARITY],
    group_depth: usize,
    groups: &[u32],
) -> [Hash; BATCH_SIZE] {
    let (mut children, mut outputs) = ([[Hash::ZERO; ARITY]; BATCH_SIZE], [Hash::ZERO; BATCH_SIZE]);
    let children = &mut children[..groups.len()];
    match group_depth {
        1 => compute_leaves(read_siblings, groups, children),
        _ => compute_leaf_parents(read_siblings, groups, children),
    }
    hash_batch::<NODE_BYTES>(bytemuck::cast_slice(children), &mut outputs);
    outputs
}

/// Computes the children of `grandparents`, which are nodes of level 2.
fn compute_leaf_parents<R: Record>(
    read_siblings: &impl Fn(u32) -> [R; ARITY],
    grandparents: &[u32],
    parents: &mut [[Hash; ARITY]],
) {
    let (mut leaves, mut outputs) = ([[Hash::ZERO; ARITY]; BATCH_SIZE], [Hash::ZERO; BATCH_SIZE]);
    for (batch, parents) in
        grandparents.chunks(BATCH_SIZE / ARITY).zip(parents.chunks_mut(BATCH_SIZE / ARITY))
    {
        let (mut indexes, parent_count) = ([0; BATCH_SIZE], ARITY * batch.len());
        for (position, index) in indexes[..parent_count].iter_mut().enumerate() {
            *index = get_child_index(batch, position);
        }
        compute_leaves(read_siblings, &indexes[..parent_count], &mut leaves[..parent_count]);
        hash_batch::<NODE_BYTES>(bytemuck::cast_slice(&leaves[..parent_count]), &mut outputs);
        parents.as_flattened_mut().copy_from_slice(&outputs[..parent_count]);
    }
}

/// Returns the index of the node at `position` among all children of `parents`.
#[inline]
fn get_child_index(parents: &[u32], position: usize) -> u32 {
    parents[position / ARITY] * ARITY as u32 + (position % ARITY) as u32
}

/// Computes the children of `parents`, which are nodes of level 1. A record of 32 bytes is its own leaf.
#[inline]
fn compute_leaves<R: Record>(
    read_siblings: &impl Fn(u32) -> [R; ARITY],
    parents: &[u32],
    leaves: &mut [[Hash; ARITY]],
) {
    if size_of::<R>() == size_of::<Hash>() {
        for (parent, leaves) in parents.iter().zip(leaves) {
            *leaves = read_siblings(*parent).map(bytemuck::cast);
        }
        return;
    }
    for (batch, leaves) in parents.chunks(BATCH_SIZE / ARITY).zip(leaves.chunks_mut(BATCH_SIZE / ARITY)) {
        let mut records = [[R::zeroed(); ARITY]; BATCH_SIZE / ARITY];
        records.iter_mut().zip(batch).for_each(|(siblings, parent)| *siblings = read_siblings(*parent));
        hash_records(records[..batch.len()].as_flattened().iter().copied(), leaves.as_flattened_mut());
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::state::{Account, Wallet};

    use super::*;
    use crate::commitment::reduce_levels;

    fn compare_group_depths<R: Record>(build_record: fn(u64) -> R) {
        for initial_length in [0, 1, 4, 15, 16, 17, 65, 70_001] {
            let mut table =
                Table::from_records(&Vec::from_iter((1..=initial_length.into()).map(build_record)));
            let mut trees = [1, 2].map(|group_depth| {
                RecordTree::from(GroupRoots::with_depth(table.len(), group_depth).add_table(&table))
            });
            let mut update_and_compare = |table: &Table<R>, changed: &[u32]| {
                trees.iter_mut().for_each(|tree| tree.update_table(table, changed));
                let [expected, actual] = &trees;
                assert_eq!(actual.get_commitment(), expected.get_commitment());
                for index in (0..table.len()).rev().take(70).chain((0..table.len()).step_by(997)) {
                    assert_eq!(actual.get_path(table, index), expected.get_path(table, index));
                }
            };
            update_and_compare(&table, &[]);
            for step in [3, 29, 1001] {
                let changed = Vec::from_iter((0..initial_length).step_by(step));
                changed
                    .iter()
                    .for_each(|index| table.write(*index, &build_record(u64::from(*index) * step as u64)));
                update_and_compare(&table, &changed);
            }
            let appended = Vec::from_iter((1..=37).map(|value| table.push(&build_record(u64::MAX - value))));
            update_and_compare(&table, &appended);
            table.truncate(initial_length);
            update_and_compare(&table, &appended);
        }
    }

    #[test]
    fn both_group_depths_have_the_same_root_and_paths_after_writes_appends_and_truncation() {
        compare_group_depths(|balance| Account { balance, ..Account::default() });
        compare_group_depths(|nonce| Wallet { nonce, ..Wallet::default() });
    }

    #[test]
    fn a_tree_that_is_built_in_several_steps_has_the_root_and_the_paths_of_its_leaves() {
        let record_count = BUILD_STEP_GROUPS * ARITY as u32 + 5;
        let build_account =
            |index| Account { balance: index, held: u64::from(index % 4096 == 0), ..Account::default() };
        let accounts = Vec::from_iter((0..record_count.into()).map(build_account));
        let table = Table::from_records(&accounts);
        let tree = RecordTree::build_tree(&table);
        let root = reduce_levels(bytemuck::cast_slice(&accounts).to_vec(), DEPTH);
        assert_eq!(tree.get_commitment(), TableCommitment { length: record_count, root });
        for index in [0, 1, record_count - 6, record_count - 1] {
            let leaf = bytemuck::cast(accounts[index as usize]);
            assert_eq!(tree.get_path(&table, index).compute_root(index, leaf), root);
        }
    }
}
