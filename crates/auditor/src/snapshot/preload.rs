//! Loads and hashes the wallets and the accounts piece by piece, on the threads that read them.

use std::io;

use bytemuck::Pod;
use parking_lot::Mutex;

use super::{CHUNK_LENGTH, PROBED_ADDRESS_BYTES};
use crate::column::{Column, map_address_space};
use crate::commitment::{TableTree, is_leaf};
use crate::compact::{CompactColumn, Compactable};
use crate::merkle::{compute_parents, get_group_length, hash_records};
use crate::records::{Account, MAX_TABLE_LENGTH, Wallet};
use crate::{Hash, ZERO};

/// Takes the index of a first record and the encoding of consecutive ones, in any order and on any thread. The index is a
/// multiple of 4,096, and so is the number of records unless they end the table.
pub type RecordSink<'a> = &'a (dyn Fn(usize, &[u8]) + Sync);

/// The wallets or the accounts, with their tree. A record that was never supplied is zero in both.
pub(super) struct HashedTable<T: Compactable> {
    pub(super) records: CompactColumn<T>,
    pub(super) tree: TableTree,
}

/// The two tables that [`Auditor::load_confirmed_state`](crate::Auditor::load_confirmed_state) does not read itself.
pub struct PreloadedTables {
    pub(super) wallets: HashedTable<Wallet>,
    pub(super) accounts: HashedTable<Account>,
}

impl PreloadedTables {
    /// Builds the wallets and the accounts, which have `lengths`. `read_records` passes their records to the sinks in that
    /// order. Returns its result too.
    pub fn load<R>(
        lengths: [usize; 2],
        read_records: impl FnOnce([RecordSink<'_>; 2]) -> R,
    ) -> io::Result<(Self, R)> {
        drop(map_address_space(PROBED_ADDRESS_BYTES)?);
        let (wallets, inner) = HashedTable::load(lengths[0], |wallet_sink| {
            HashedTable::load(lengths[1], |account_sink| read_records([wallet_sink, account_sink]))
        })?;
        inner.map(|(accounts, result)| (Self { wallets, accounts }, result))
    }
}

struct Chunk<'a, T: Compactable> {
    items: &'a mut [T::Compact],
    nodes: &'a mut [Hash],
    /// The records without a compact form, each after its index.
    overflow_records: Vec<(usize, T)>,
}

fn compute_group_nodes<T: Pod>(records: &[T]) -> Vec<Hash> {
    if is_leaf::<T>() {
        return compute_parents(&compute_parents(bytemuck::cast_slice(records)));
    }
    let mut leaves = vec![ZERO; records.len()];
    hash_records(&mut leaves, records, records.len(), |index| index);
    compute_parents(&leaves)
}

impl<T: Compactable> Chunk<'_, T> {
    /// It hashes what the compact forms expand to, so the tree covers the stored records and not the supplied ones.
    fn store_records(&mut self, first_index: usize, bytes: &[u8]) {
        assert_eq!(bytes.len(), self.items.len() * size_of::<T>(), "a piece ends within a chunk");
        self.overflow_records.clear();
        let records = bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned::<T>);
        let store_record =
            |(offset, (item, record)): (usize, (&mut T::Compact, T))| match record.compact_record() {
                Some(compact) => {
                    *item = compact;
                    T::expand_record(item)
                }
                None => {
                    self.overflow_records.push((first_index + offset, record));
                    record
                }
            };
        let stored = Vec::from_iter(self.items.iter_mut().zip(records).enumerate().map(store_record));
        self.nodes.copy_from_slice(&compute_group_nodes(&stored));
    }
}

impl<T: Compactable> HashedTable<T> {
    /// Builds a table of `length` records, which `read_records` passes to its argument. Returns the result of that too.
    fn load<R>(length: usize, read_records: impl FnOnce(RecordSink<'_>) -> R) -> io::Result<(Self, R)> {
        if length > MAX_TABLE_LENGTH {
            return Err(io::Error::other(format!("length is {length}, expected at most {MAX_TABLE_LENGTH}")));
        }
        let (mut records, group_length) = (CompactColumn::<T>::create_empty(), get_group_length::<T>());
        let mut nodes = Column::<Hash>::new(T::MAX_COUNT / group_length);
        nodes.try_resize(length.div_ceil(group_length))?;
        let parts = records
            .append_items(length)?
            .chunks_mut(CHUNK_LENGTH)
            .zip(nodes.chunks_mut(CHUNK_LENGTH / group_length));
        let chunks = Vec::from_iter(
            parts.map(|(items, nodes)| Mutex::new(Chunk::<T> { items, nodes, overflow_records: Vec::new() })),
        );
        let result = read_records(&|first_index, bytes| {
            assert!(first_index.is_multiple_of(CHUNK_LENGTH), "a piece starts at index {first_index}");
            for (index, bytes) in
                (first_index / CHUNK_LENGTH..).zip(bytes.chunks(CHUNK_LENGTH * size_of::<T>()))
            {
                chunks[index].lock().store_records(index * CHUNK_LENGTH, bytes);
            }
        });
        let overflow_records =
            Vec::from_iter(chunks.into_iter().map(|chunk| chunk.into_inner().overflow_records));
        overflow_records.iter().flatten().for_each(|(index, record)| records.set_record(*index, record));
        Ok((Self { tree: TableTree::from_group_nodes::<T>(nodes, length), records }, result))
    }
}
