//! Hashes the wallets and the accounts piece by piece, on the threads that read them, and keeps only the groups' nodes.

use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;

use super::{CHUNK_LENGTH, probe_address_space};
use crate::Hash;
use crate::column::Column;
use crate::compact::{CompactColumn, Compactable};
use crate::groups::{GroupNodes, GroupedRecord, hash_groups};
use crate::records::{Account, MAX_TABLE_LENGTH, Wallet};

/// Takes the index of a first record and the encoding of consecutive ones, in any order and on any thread. The index is a
/// multiple of 4,096, and so is the number of records unless they end the table.
pub type RecordSink<'a> = &'a (dyn Fn(usize, &[u8]) + Sync);

/// The hashes of the two tables that [`Auditor::load_with_source`](crate::Auditor::load_with_source) does not read itself.
/// A record that was never supplied counts as zero.
pub struct HashedTables {
    pub(super) wallets: Arc<RwLock<GroupNodes>>,
    pub(super) accounts: Arc<RwLock<GroupNodes>>,
    /// The id and the `policy` of each wallet that has one.
    pub(super) wallet_policies: Vec<(u32, u32)>,
}

impl HashedTables {
    /// Hashes the wallets and the accounts, which have `lengths`. `read_records` passes their records to the sinks in that
    /// order. Returns its result too.
    pub fn load<R>(
        lengths: [usize; 2],
        read_records: impl FnOnce([RecordSink<'_>; 2]) -> R,
    ) -> io::Result<(Self, R)> {
        probe_address_space()?;
        let (mut wallet_nodes, mut account_nodes) =
            (create_nodes::<Wallet>(lengths[0])?, create_nodes::<Account>(lengths[1])?);
        let (wallet_chunks, account_chunks) =
            (split_nodes::<Wallet>(&mut wallet_nodes), split_nodes::<Account>(&mut account_nodes));
        let result = read_records([
            &|first_index, bytes| {
                hash_piece::<Wallet>(&wallet_chunks, lengths[0], first_index, bytes, list_policies)
            },
            &|first_index, bytes| {
                hash_piece::<Account>(&account_chunks, lengths[1], first_index, bytes, |_, _| Vec::new())
            },
        ]);
        let wallet_policies =
            wallet_chunks.into_iter().flat_map(|chunk| chunk.into_inner().policies).collect();
        drop(account_chunks);
        let wallets = Arc::new(GroupNodes::new::<Wallet>(wallet_nodes, lengths[0]).into());
        let accounts = Arc::new(GroupNodes::new::<Account>(account_nodes, lengths[1]).into());
        Ok((Self { wallets, accounts, wallet_policies }, result))
    }

    /// Hashes the columns on the rayon pool.
    pub(super) fn from_columns(
        wallets: &CompactColumn<Wallet>,
        accounts: &CompactColumn<Account>,
    ) -> io::Result<Self> {
        fn pass_records<T: Compactable>(column: &CompactColumn<T>, sink: RecordSink<'_>) {
            (0..column.get_length()).into_par_iter().step_by(CHUNK_LENGTH).for_each(|start| {
                sink(
                    start,
                    bytemuck::cast_slice(&Vec::from_iter(column.iter_range(start..start + CHUNK_LENGTH))),
                )
            });
        }
        let (tables, ()) =
            Self::load([wallets.get_length(), accounts.get_length()], |[wallet_sink, account_sink]| {
                pass_records(wallets, wallet_sink);
                pass_records(accounts, account_sink);
            })?;
        Ok(tables)
    }
}

/// What is kept of `CHUNK_LENGTH` records.
struct Chunk<'a> {
    nodes: &'a mut [Hash],
    policies: Vec<(u32, u32)>,
}

fn create_nodes<T: GroupedRecord>(length: usize) -> io::Result<Column<Hash>> {
    if length > MAX_TABLE_LENGTH {
        return Err(io::Error::other(format!("length is {length}, expected at most {MAX_TABLE_LENGTH}")));
    }
    let mut nodes = Column::new(T::MAX_COUNT / T::GROUP_LENGTH);
    nodes.try_resize(length.div_ceil(T::GROUP_LENGTH))?;
    Ok(nodes)
}

fn split_nodes<T: GroupedRecord>(nodes: &mut [Hash]) -> Vec<Mutex<Chunk<'_>>> {
    let chunks = nodes.chunks_mut(CHUNK_LENGTH / T::GROUP_LENGTH);
    chunks.map(|nodes| Mutex::new(Chunk { nodes, policies: Vec::new() })).collect()
}

fn list_policies(first_index: usize, bytes: &[u8]) -> Vec<(u32, u32)> {
    let wallets = bytes.chunks_exact(size_of::<Wallet>()).map(bytemuck::pod_read_unaligned::<Wallet>);
    (first_index as u32..)
        .zip(wallets.map(|wallet| wallet.policy))
        .filter(|(_, policy)| *policy != 0)
        .collect()
}

fn hash_piece<T: GroupedRecord>(
    chunks: &[Mutex<Chunk<'_>>],
    table_length: usize,
    first_index: usize,
    bytes: &[u8],
    list_policies: impl Fn(usize, &[u8]) -> Vec<(u32, u32)>,
) {
    assert!(first_index.is_multiple_of(CHUNK_LENGTH), "a piece starts at index {first_index}");
    for (start, bytes) in
        (first_index..).step_by(CHUNK_LENGTH).zip(bytes.chunks(CHUNK_LENGTH * size_of::<T>()))
    {
        let expected_length = CHUNK_LENGTH.min(table_length.saturating_sub(start));
        assert_eq!(bytes.len(), expected_length * size_of::<T>(), "a piece ends within a chunk");
        let mut chunk = chunks[start / CHUNK_LENGTH].lock();
        hash_groups::<T>(bytes, chunk.nodes);
        chunk.policies = list_policies(start, bytes);
    }
}
