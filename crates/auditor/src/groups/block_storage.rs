//! The wallets or the accounts as one block sees them: the verified copies of the groups that it has used. The programs
//! write to these copies, and the new nodes are computed from them.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::RwLock;

use super::hashing::{Children, hash_children};
use super::operands::GroupList;
use super::overlay::WrittenGroup;
use super::preparation::{CHUNK_GROUP_COUNT, Preparation, prepare_chunks};
use super::verifier::GroupCopies;
use super::{GroupMismatch, GroupVerifier, GroupedRecord, Operands};
use crate::Hash;
use crate::completion::HASH_POOL;
use crate::fault::Fault;
use crate::merkle::{BATCH_LENGTH, hash_parents, replace_with_parents};
use crate::prefetch::{prefetch_item, prefetch_struct};
use crate::records::{Account, Wallet};
use crate::table::Storage;

/// A helper is woken only for this many chunks, or about 400 transfers. With fewer, its wake-up costs more than it gains.
const CHUNKS_PER_HELPER: usize = 16;
/// In written records.
const LOCATION_PREFETCH_DISTANCE: usize = 32;

pub struct BlockStorage<T> {
    verifier: Arc<GroupVerifier<T>>,
    length: usize,
    operands: Arc<GroupList>,
    preparation: Arc<Preparation<T>>,
    /// The copies of `operands`. Each chunk is taken from `preparation` at its first use.
    chunks: Vec<OnceLock<GroupCopies<T>>>,
    /// The copies of the groups outside `operands`, which are verified one at a time.
    other_groups: RwLock<HashMap<u32, GroupCopies<T>>>,
    mismatch: OnceLock<GroupMismatch>,
    pub fault: Option<Fault>,
}

/// Starts to verify the `operands` of a block. Call it after `end_block` of its parent.
pub fn start_block(
    wallets: &mut BlockStorage<Wallet>,
    accounts: &mut BlockStorage<Account>,
    operands: &Operands,
) {
    wallets.set_operands(operands.wallets.clone());
    accounts.set_operands(operands.accounts.clone());
    let chunk_count = wallets.chunks.len() + accounts.chunks.len();
    for _ in 0..(chunk_count / CHUNKS_PER_HELPER).min(HASH_POOL.current_num_threads()) {
        let (wallets, accounts) = (wallets.preparation.clone(), accounts.preparation.clone());
        HASH_POOL.spawn(move || prepare_chunks(&wallets, &accounts));
    }
}

impl<T: GroupedRecord> BlockStorage<T> {
    pub fn new(verifier: GroupVerifier<T>) -> Self {
        let (verifier, operands) = (Arc::new(verifier), Arc::<GroupList>::default());
        Self {
            length: verifier.get_length(),
            preparation: Preparation::new(verifier.clone(), operands.clone()).into(),
            verifier,
            operands,
            chunks: Vec::new(),
            other_groups: RwLock::default(),
            mismatch: OnceLock::new(),
            fault: None,
        }
    }

    /// Between blocks, it reads the table as of the head.
    pub fn get_verifier(&self) -> &GroupVerifier<T> {
        &self.verifier
    }

    /// If there is one, a block has read placeholders, and neither its result nor the state may be used.
    pub fn find_mismatch(&self) -> Option<GroupMismatch> {
        self.mismatch.get().copied()
    }

    fn set_operands(&mut self, operands: Arc<GroupList>) {
        self.preparation.cancel_chunks();
        self.preparation = Preparation::new(self.verifier.clone(), operands.clone()).into();
        self.operands = operands;
        self.chunks.clear();
        self.chunks.resize_with(self.preparation.get_chunk_count(), OnceLock::new);
        self.other_groups.get_mut().clear();
    }

    /// Drops the copies.
    pub fn end_block(&mut self) {
        self.set_operands(Arc::default());
    }

    fn unwrap_copies(
        &self,
        result: Result<GroupCopies<T>, GroupMismatch>,
        group_count: usize,
    ) -> GroupCopies<T> {
        result.unwrap_or_else(|mismatch| {
            self.mismatch.get_or_init(|| mismatch);
            GroupCopies::create_placeholders(group_count)
        })
    }

    #[inline(always)]
    fn get_chunk(&self, chunk: usize) -> &GroupCopies<T> {
        self.chunks[chunk]
            .get_or_init(|| self.unwrap_copies(self.preparation.take_chunk(chunk), CHUNK_GROUP_COUNT))
    }

    /// Returns the chunk of an operand's group, and the position of the record at `index` in it.
    #[inline(always)]
    fn locate_operand(&self, index: usize) -> Option<(usize, usize)> {
        let position = self.operands.find_position((index / T::GROUP_LENGTH) as u32)?;
        Some((
            position / CHUNK_GROUP_COUNT,
            position % CHUNK_GROUP_COUNT * T::GROUP_LENGTH + index % T::GROUP_LENGTH,
        ))
    }

    #[inline(never)]
    fn get_other_record(&self, index: usize) -> T {
        let (group, position) = ((index / T::GROUP_LENGTH) as u32, index % T::GROUP_LENGTH);
        if let Some(copies) = self.other_groups.read().get(&group) {
            return copies.records[position];
        }
        let copies = self.unwrap_copies(self.verifier.copy_groups(&[group]), 1);
        self.other_groups.write().entry(group).or_insert(copies).records[position]
    }

    #[inline(never)]
    fn get_other_record_mut(&mut self, index: usize) -> &mut T {
        self.get_other_record(index);
        let copies = self.other_groups.get_mut().get_mut(&((index / T::GROUP_LENGTH) as u32));
        &mut copies.expect("get_other_record has inserted it").records[index % T::GROUP_LENGTH]
    }

    /// Makes the block the verifier's parent: it stores the nodes and the records of the groups with `written_indexes`,
    /// which ascend. Returns those groups. Reads of this block may run concurrently, because they verify only other groups.
    pub fn store_groups(&self, written_indexes: &[u32], height: u64, unfinalized_count: usize) -> Vec<u32> {
        let other_groups = self.other_groups.read();
        let (mut written_groups, mut old_children) =
            (Vec::with_capacity(written_indexes.len()), Vec::with_capacity(written_indexes.len()));
        let group_length = T::GROUP_LENGTH as u32;
        let mut later_indexes = written_indexes.iter().skip(LOCATION_PREFETCH_DISTANCE);
        for indexes in written_indexes.chunk_by(|first, second| first / group_length == second / group_length)
        {
            later_indexes
                .by_ref()
                .take(indexes.len())
                .for_each(|index| self.prefetch_location(*index as usize));
            let group = indexes[0] / group_length;
            let (copies, start) = match self.locate_operand(group as usize * T::GROUP_LENGTH) {
                Some((chunk, start)) => (self.get_chunk(chunk), start),
                None => (&other_groups[&group], 0),
            };
            let mask = indexes.iter().fold(0, |mask, index| mask | 1 << (index % group_length));
            written_groups.push(WrittenGroup {
                group,
                mask,
                records: &copies.records[start..][..T::GROUP_LENGTH],
            });
            old_children.push(&copies.children[start / T::GROUP_LENGTH]);
        }
        let nodes = compute_nodes(&written_groups, &old_children);
        let mut groups = written_indexes.to_vec();
        replace_with_parents(&mut groups, group_length);
        self.verifier.nodes.write().apply_block(&groups, nodes, self.length, unfinalized_count);
        let mut overlay = self.verifier.overlay.write();
        overlay.release_blocks(self.verifier.source.get_height(), unfinalized_count);
        overlay.append_block(height, &written_groups, self.fault);
        groups
    }

    /// Undoes the latest block that has not been undone, and returns the groups that it wrote.
    pub fn revert_block(&mut self) -> Vec<u32> {
        self.verifier.overlay.write().revert_block(self.fault);
        let groups = self.verifier.nodes.write().revert_block();
        self.length = self.verifier.get_length();
        groups
    }
}

/// Returns the node of each of `groups`. It rehashes only the children that have a written record.
fn compute_nodes<T: GroupedRecord>(groups: &[WrittenGroup<'_, T>], old_children: &[&Children]) -> Vec<Hash> {
    /// Enough groups that the last, incomplete batch of children matters little.
    const STEP_LENGTH: usize = 8 * BATCH_LENGTH;
    let (mut nodes, mut children, mut written_children) =
        (Vec::with_capacity(groups.len()), Vec::new(), Vec::new());
    for (groups, old_children) in groups.chunks(STEP_LENGTH).zip(old_children.chunks(STEP_LENGTH)) {
        written_children.clear();
        for (position, (written, old_children)) in groups.iter().zip(old_children).enumerate() {
            prefetch_struct(*old_children);
            let mut mask = written.mask;
            while mask != 0 {
                let child = mask.trailing_zeros() as usize / T::CHILD_LENGTH;
                let bytes: &[u8] =
                    bytemuck::cast_slice(&written.records[child * T::CHILD_LENGTH..][..T::CHILD_LENGTH]);
                [0, 64, bytes.len() - 1].into_iter().for_each(|offset| prefetch_item(bytes, offset));
                written_children.push((4 * position + child, bytes));
                mask &= u32::MAX << ((child + 1) * T::CHILD_LENGTH);
            }
        }
        children.clear();
        children.extend(old_children.iter().copied().copied());
        for batch in written_children.chunks(BATCH_LENGTH) {
            let hashes = hash_children::<T>(batch.iter().map(|(_, bytes)| *bytes));
            batch
                .iter()
                .zip(hashes)
                .for_each(|((position, _), hash)| children.as_flattened_mut()[*position] = hash);
        }
        children
            .chunks(BATCH_LENGTH)
            .for_each(|batch| nodes.extend_from_slice(&hash_parents(batch)[..batch.len()]));
    }
    nodes
}

impl<T: GroupedRecord> Storage<T> for BlockStorage<T> {
    #[inline]
    fn get_length(&self) -> usize {
        self.length
    }

    fn set_length(&mut self, length: usize) {
        (length..self.length).for_each(|index| self.update_record(index, |record| *record = T::zeroed()));
        self.length = length;
    }

    #[inline(always)]
    fn get_record(&self, index: usize) -> T {
        assert!(index < self.length, "index {index} is beyond the {}", T::TABLE);
        match self.locate_operand(index) {
            Some((chunk, position)) => self.get_chunk(chunk).records[position],
            None => self.get_other_record(index),
        }
    }

    #[inline(always)]
    fn update_record<R>(&mut self, index: usize, change: impl FnOnce(&mut T) -> R) -> R {
        assert!(index < self.length, "index {index} is beyond the {}", T::TABLE);
        change(match self.locate_operand(index) {
            Some((chunk, position)) => {
                self.get_chunk(chunk);
                &mut self.chunks[chunk].get_mut().expect("get_chunk has set it").records[position]
            }
            None => self.get_other_record_mut(index),
        })
    }

    #[inline]
    fn prefetch_location(&self, index: usize) {
        self.operands.prefetch_position((index / T::GROUP_LENGTH) as u32);
    }

    #[inline]
    fn prefetch_record(&self, index: usize) {
        if let Some((chunk, position)) = self.locate_operand(index) {
            prefetch_item(&self.get_chunk(chunk).records, position);
        }
    }
}
