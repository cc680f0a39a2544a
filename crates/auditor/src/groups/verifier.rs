//! Copies groups and verifies the copies. No other code reads the source or the overlay.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;
use rayon::prelude::*;

use super::hashing::{Children, hash_group_children};
use super::overlay::Overlay;
use super::{GroupMismatch, GroupNodes, GroupSource, GroupedRecord};
use crate::ZERO;
use crate::merkle::{BATCH_LENGTH, hash_parents};
use crate::prefetch::prefetch_addresses;

/// A long read copies this many groups at a time, which stay in the L2 cache.
const READ_GROUP_COUNT: usize = 256;
/// A walk over a table reads this many groups at a time, on the rayon pool.
const WALK_GROUP_COUNT: usize = 128 * READ_GROUP_COUNT;

/// Verified groups.
pub struct GroupCopies<T> {
    pub records: Vec<T>,
    /// For each group, as of its verification.
    pub children: Vec<Children>,
}

impl<T: GroupedRecord> GroupCopies<T> {
    pub fn create_placeholders(group_count: usize) -> Self {
        Self {
            records: vec![T::create_placeholder(); group_count * T::GROUP_LENGTH],
            children: vec![[ZERO; 4]; group_count],
        }
    }
}

/// One table as of the last block whose groups were stored.
pub struct GroupVerifier<T> {
    pub(super) source: Arc<dyn GroupSource>,
    /// A reader locks it from before it reads the source, so that no block is released in between.
    pub(super) overlay: RwLock<Overlay<T>>,
    pub(super) nodes: Arc<RwLock<GroupNodes>>,
}

impl<T: GroupedRecord> GroupVerifier<T> {
    pub fn new(source: Arc<dyn GroupSource>, nodes: Arc<RwLock<GroupNodes>>) -> Self {
        Self { source, overlay: Overlay::create_empty().into(), nodes }
    }

    pub fn get_length(&self) -> usize {
        self.nodes.read().get_length()
    }

    /// Returns `groups`, with zeroed records beyond the table's length.
    pub(super) fn copy_groups(&self, groups: &[u32]) -> Result<GroupCopies<T>, GroupMismatch> {
        // A source may return a torn record while it writes a neighbor.
        self.copy_groups_once(groups).or_else(|_| self.copy_groups_once(groups))
    }

    fn copy_groups_once(&self, groups: &[u32]) -> Result<GroupCopies<T>, GroupMismatch> {
        let (overlay, nodes) = (self.overlay.read(), self.nodes.read());
        let length = nodes.get_length();
        // A client can name any index, but the source is asked only for groups that exist.
        let last_group = (length.saturating_sub(1) / T::GROUP_LENGTH) as u32;
        let source_groups = Vec::from_iter(groups.iter().map(|group| last_group.min(*group)));
        let mut prefetch_batches = source_groups.chunks(4);
        let mut prefetch_batch = || {
            let Some(groups) = prefetch_batches.next() else { return };
            self.source.prefetch_groups(T::TABLE, groups);
            for group in groups {
                overlay.prefetch_group(*group);
                nodes.prefetch_node(*group);
            }
        };
        (0..BATCH_LENGTH / 4).for_each(|_| prefetch_batch());
        let (mut records, mut children) =
            (Vec::with_capacity(groups.len() * T::GROUP_LENGTH), Vec::with_capacity(groups.len()));
        for (groups, source_groups) in groups.chunks(BATCH_LENGTH).zip(source_groups.chunks(BATCH_LENGTH)) {
            let start = children.len();
            records.resize((start + groups.len()) * T::GROUP_LENGTH, T::zeroed());
            children.resize(start + groups.len(), [ZERO; 4]);
            let (records, children) = (&mut records[start * T::GROUP_LENGTH..], &mut children[start..]);
            self.source.copy_groups(T::TABLE, source_groups, bytemuck::cast_slice_mut(records));
            for (group, records) in groups.iter().zip(records.chunks_exact_mut(T::GROUP_LENGTH)) {
                overlay.patch_group(*group, records);
                if *group >= last_group {
                    records[length.saturating_sub(*group as usize * T::GROUP_LENGTH)..].fill(T::zeroed());
                }
            }
            for (records, children) in records.chunks(4 * T::GROUP_LENGTH).zip(children.chunks_mut(4)) {
                // The next batch's cache misses overlap this batch's hashing.
                prefetch_batch();
                let (records_end, children_end) = (records.as_ptr_range().end, children.as_ptr_range().end);
                prefetch_addresses(
                    records_end.wrapping_add((BATCH_LENGTH - 4) * T::GROUP_LENGTH),
                    4 * T::GROUP_LENGTH,
                );
                prefetch_addresses(children_end.wrapping_add(BATCH_LENGTH - 4), 4);
                hash_group_children::<T>(bytemuck::cast_slice(records), children);
            }
            for (&group, node) in groups.iter().zip(&hash_parents(children)) {
                if node != nodes.get_node(group) {
                    return Err(GroupMismatch { table: T::TABLE, group });
                }
            }
        }
        Ok(GroupCopies { records, children })
    }

    /// Fills `bytes` with the records from `first_index`, and with zeros beyond the table's length.
    pub fn read_records(&self, first_index: usize, mut bytes: &mut [u8]) -> Result<(), GroupMismatch> {
        let end_index = first_index + bytes.len() / size_of::<T>();
        let groups = (first_index / T::GROUP_LENGTH) as u32..end_index.div_ceil(T::GROUP_LENGTH) as u32;
        let mut skipped_count = first_index % T::GROUP_LENGTH;
        for groups in Vec::from_iter(groups).chunks(READ_GROUP_COUNT) {
            let records = self.copy_groups(groups)?.records;
            let copied: &[u8] = bytemuck::cast_slice(&records[std::mem::take(&mut skipped_count)..]);
            let length = copied.len().min(bytes.len());
            bytes.split_off_mut(..length).expect("length is in range").copy_from_slice(&copied[..length]);
        }
        Ok(())
    }

    /// Returns `None` if the record does not exist.
    pub fn read_record(&self, index: u32) -> Result<Option<T>, GroupMismatch> {
        if index as usize >= self.get_length() {
            return Ok(None);
        }
        let copies = self.copy_groups(&[index / T::GROUP_LENGTH as u32])?;
        Ok(Some(copies.records[index as usize % T::GROUP_LENGTH]))
    }

    /// Maps the records at `indexes`, which exist, in that order and on the rayon pool.
    pub fn map_records<R: Send>(
        &self,
        indexes: &[u32],
        map_record: impl Fn(&T) -> R + Sync,
    ) -> Result<Vec<R>, GroupMismatch> {
        let map_piece = |indexes: &[u32]| {
            let groups = Vec::from_iter(indexes.iter().map(|index| index / T::GROUP_LENGTH as u32));
            let records = self.copy_groups(&groups)?.records;
            let groups = indexes.iter().zip(records.chunks_exact(T::GROUP_LENGTH));
            Ok(Vec::from_iter(
                groups.map(|(index, records)| map_record(&records[*index as usize % T::GROUP_LENGTH])),
            ))
        };
        let pieces: Result<Vec<_>, _> = indexes.par_chunks(READ_GROUP_COUNT).map(map_piece).collect();
        Ok(pieces?.into_iter().flatten().collect())
    }

    /// Like `read_records`, on the rayon pool if `bytes` is long.
    fn read_in_parallel(&self, first_index: usize, bytes: &mut [u8]) -> Result<(), GroupMismatch> {
        let piece_length = READ_GROUP_COUNT * T::GROUP_LENGTH;
        let pieces = bytes.par_chunks_mut(piece_length * size_of::<T>()).enumerate();
        pieces.try_for_each(|(piece, bytes)| self.read_records(first_index + piece * piece_length, bytes))
    }

    pub fn encode_records(&self, range: Range<usize>) -> Result<Vec<u8>, GroupMismatch> {
        let mut bytes = vec![0; range.len() * size_of::<T>()];
        self.read_in_parallel(range.start, &mut bytes).map(|()| bytes)
    }

    /// Yields the whole table, in pieces of at most 16 MiB.
    pub fn iter_pieces(&self) -> impl Iterator<Item = Result<Vec<T>, GroupMismatch>> {
        let (length, piece_length) = (self.get_length(), WALK_GROUP_COUNT * T::GROUP_LENGTH);
        (0..length).step_by(piece_length).map(move |start| {
            let mut records = bytemuck::zeroed_vec(piece_length.min(length - start));
            self.read_in_parallel(start, bytemuck::cast_slice_mut(&mut records)).map(|()| records)
        })
    }
}
