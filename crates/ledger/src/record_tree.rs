//! The Merkle tree of a table, whose leaves are recomputed from the records instead of being stored.

use mesa_memory::{MappedVec, Record};
use mesa_types::Hash;
use mesa_types::merkle::{ARITY, DEPTH, MerklePath};
use mesa_types::state::TableCommitment;

use crate::hashing::{BATCH_SIZE, NODE_BYTES, hash_batch, hash_records};
use crate::merkle::{MerkleTree, Window, replace_with_parents};
use crate::table::Table;

/// A tree is built from this many groups at a time, which bounds the lists of indexes.
const BUILD_STEP_GROUPS: u32 = 1 << 20;

/// A **group** is [`ARITY`] sibling records.
#[derive(Default)]
pub(crate) struct RecordTree {
    /// The parent of each group.
    parents: MappedVec<Hash>,
    tree: MerkleTree<{ DEPTH - 1 }>,
}

impl RecordTree {
    pub(crate) fn build_tree<R: Record>(table: &Table<R>) -> Self {
        let (mut tree, group_count) = (Self::default(), table.len().div_ceil(ARITY as u32));
        for start in (0..group_count).step_by(BUILD_STEP_GROUPS as usize) {
            let groups = Vec::from_iter(start..group_count.min(start + BUILD_STEP_GROUPS));
            tree.update_groups(table, &groups, |part| (part.to_vec(), ()));
        }
        tree
    }

    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.tree.get_commitment()
    }

    /// Rehashes the ancestors of the sorted `changed` records. An index from the table's length on was truncated.
    pub(crate) fn update_table<R: Record>(&mut self, table: &Table<R>, changed: &[u32]) {
        self.update_parts(table, changed, |part| (part.to_vec(), ()));
    }

    /// Calls `find_changes` with consecutive parts of the sorted `candidates`, possibly from several threads, and
    /// rehashes the ancestors of the indexes that it returns. Returns its other results in order.
    pub(crate) fn update_parts<R: Record, T: Send>(
        &mut self,
        table: &Table<R>,
        candidates: &[u32],
        find_changes: impl Fn(&[u32]) -> (Vec<u32>, T) + Sync,
    ) -> Vec<T> {
        let mut groups = candidates.to_vec();
        replace_with_parents(&mut groups);
        let count_below = |group: u32| candidates.partition_point(|index| index / (ARITY as u32) < group);
        self.update_groups(table, &groups, |part| {
            let (mut changed, result) =
                find_changes(&candidates[count_below(part[0])..count_below(part[part.len() - 1] + 1)]);
            replace_with_parents(&mut changed);
            (changed, result)
        })
    }

    fn update_groups<R: Record, T: Send>(
        &mut self,
        table: &Table<R>,
        groups: &[u32],
        find_changed_groups: impl Fn(&[u32]) -> (Vec<u32>, T) + Sync,
    ) -> Vec<T> {
        self.parents.grow_zeroed((table.len() as usize).div_ceil(ARITY).next_multiple_of(ARITY));
        self.tree.update_parts(&mut self.parents, table.len(), groups, |part, parents| {
            let (changed, result) = find_changed_groups(part);
            write_parents(table, &changed, parents);
            (changed, result)
        })
    }

    /// Returns the path of the existing record at `index`.
    pub(crate) fn get_path<R: Record>(&self, table: &Table<R>, index: u32) -> MerklePath {
        let mut leaves = [[Hash::ZERO; ARITY]];
        compute_leaves(table, &[index / ARITY as u32], &mut leaves);
        MerklePath::collect_siblings(index, |level, node_index| match level {
            0 => leaves[0][node_index % ARITY],
            1 => self.parents[node_index],
            _ => self.tree.get_node(level - 1, node_index),
        })
    }
}

fn write_parents<R: Record>(table: &Table<R>, groups: &[u32], parents: &mut Window<'_>) {
    let (mut leaves, mut outputs) = ([[Hash::ZERO; ARITY]; BATCH_SIZE], [Hash::ZERO; BATCH_SIZE]);
    for batch in groups.chunks(BATCH_SIZE) {
        batch.iter().for_each(|group| parents.prefetch_siblings(*group));
        compute_leaves(table, batch, &mut leaves[..batch.len()]);
        hash_batch::<NODE_BYTES>(bytemuck::cast_slice(&leaves[..batch.len()]), &mut outputs);
        batch.iter().zip(&outputs).for_each(|(group, parent)| parents.set_node(*group, *parent));
    }
}

/// A record of 32 bytes is its own leaf.
#[inline]
fn compute_leaves<R: Record>(table: &Table<R>, groups: &[u32], leaves: &mut [[Hash; ARITY]]) {
    if size_of::<R>() == size_of::<Hash>() {
        for (group, leaves) in groups.iter().zip(leaves) {
            for (index, leaf) in (group * ARITY as u32..).zip(leaves) {
                *leaf = bytemuck::cast(table.read(index));
            }
        }
        return;
    }
    for (groups, leaves) in groups.chunks(BATCH_SIZE / ARITY).zip(leaves.chunks_mut(BATCH_SIZE / ARITY)) {
        let read_record =
            |position: usize| table.read(groups[position / ARITY] * ARITY as u32 + (position % ARITY) as u32);
        hash_records((0..ARITY * groups.len()).map(read_record), leaves.as_flattened_mut());
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::state::Account;

    use super::*;
    use crate::commitment::reduce_levels;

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
