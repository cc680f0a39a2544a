//! The format of a compacted segment: the thinned records of a segment, found by their offsets in it.
//!
//! `file = index length:u32 || index || group ...`. A group is one Zstandard frame of packed records.

use std::borrow::Cow;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::RecordLocation;
use super::format::{SegmentHeader, SegmentName};
use super::packing::{pack_records, unpack_records};
use crate::checksum::compute_checksum;
use crate::direct_io::DirectReader;
use crate::error::{IoContext, Result, StorageError};
use crate::files::{self, Metadata};

/// A group ends once its records have this many bytes. A read decompresses one group, and a changed byte loses one.
const GROUP_BYTES: usize = 256 << 10;
const COMPRESSION_LEVEL: i32 = 7;
const INDEX_LENGTH_BYTES: usize = size_of::<u32>();

#[derive(BorshSerialize, BorshDeserialize)]
struct GroupInfo {
    /// The segment offset at which the group's last record ends.
    end_offset: u64,
    compressed_bytes: u32,
    uncompressed_bytes: u32,
    /// Covers the compressed bytes.
    checksum: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct CompactedIndex {
    pub header: SegmentHeader,
    /// The end of the segment's last batch.
    pub segment_length: u64,
    groups: Vec<GroupInfo>,
}

impl Metadata for CompactedIndex {
    const MAGIC: &'static [u8; 8] = b"MESACLOG";
}

/// Records with their frames, each with the location that it had in the segment, ascending.
pub(super) struct RecordGroup(Vec<(RecordLocation, Vec<u8>)>);

impl RecordGroup {
    pub fn iter_records(&self) -> impl Iterator<Item = (RecordLocation, &[u8])> {
        self.0.iter().map(|(location, bytes)| (*location, &bytes[..]))
    }

    pub fn find_record(&self, location: &RecordLocation) -> Option<&[u8]> {
        self.iter_records().find(|(actual, _)| actual == location).map(|(_, bytes)| bytes)
    }
}

/// Returns the content of the file at `path` that keeps `records`, whose locations ascend.
pub(super) fn encode_compacted(
    path: &Path,
    header: SegmentHeader,
    segment_length: u64,
    records: &[(RecordLocation, Cow<'_, [u8]>)],
) -> Result<Vec<u8>> {
    let mut index = CompactedIndex { header, segment_length, groups: Vec::new() };
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL).add_context("compress", path)?;
    let (mut body, mut start, mut byte_count) = (Vec::new(), 0, 0);
    for (end, (location, record)) in (1..).zip(records) {
        byte_count += record.len();
        if byte_count >= GROUP_BYTES || end == records.len() {
            let uncompressed = pack_records(&header.chain_id, &records[start..end]);
            let compressed = compressor.compress(&uncompressed).add_context("compress", path)?;
            index.groups.push(GroupInfo {
                end_offset: location.get_range().end as u64,
                compressed_bytes: compressed.len() as u32,
                uncompressed_bytes: uncompressed.len() as u32,
                checksum: compute_checksum(&compressed),
            });
            body.extend(compressed);
            (start, byte_count) = (end, 0);
        }
    }
    Ok([files::encode(&index.encode_framed()), body].concat())
}

pub(super) struct CompactedSegment {
    name: SegmentName,
    pub file: DirectReader,
    pub index: CompactedIndex,
    /// The file offset of each group, and then the end of the last one.
    file_offsets: Vec<u64>,
}

impl CompactedSegment {
    pub fn open(path: &Path, name: SegmentName) -> Result<Self> {
        let mut file = DirectReader::open(path)?;
        let index_length: u32 = bytemuck::pod_read_unaligned(file.read_range(0, INDEX_LENGTH_BYTES)?);
        // The length has no checksum, so the file's length bounds the allocation.
        let index_length = u64::from(index_length).min(file.get_length()?);
        let index_bytes = file.read_range(INDEX_LENGTH_BYTES as u64, index_length as usize)?;
        let index = CompactedIndex::decode_framed(index_bytes, path)?;
        let (actual, expected) = (index.header.sequence, name.sequence);
        if actual != expected {
            let reason = format!("its index has sequence {actual}, expected {expected}");
            return Err(StorageError::from_corruption(path, reason));
        }
        let mut file_offsets = vec![INDEX_LENGTH_BYTES as u64 + index_length];
        for (group_index, group) in index.groups.iter().enumerate() {
            file_offsets.push(file_offsets[group_index] + u64::from(group.compressed_bytes));
        }
        Ok(Self { name, file, index, file_offsets })
    }

    /// Returns the length of the segment, or the end of the records that remain if the file is truncated.
    pub fn compute_stored_length(&self) -> Result<u64> {
        let file_length = self.file.get_length()?;
        let group_count = self.file_offsets[1..].partition_point(|end| *end <= file_length);
        Ok(match self.index.groups.split_at(group_count) {
            (_, []) => self.index.segment_length,
            (stored, _) => stored.last().map_or(0, |group| group.end_offset),
        })
    }

    pub fn iter_groups(&mut self) -> impl Iterator<Item = Result<RecordGroup>> {
        (0..self.index.groups.len()).map(|group_index| self.read_group(group_index))
    }

    /// Reads the group that has the record at the segment offset `offset`, if any has it.
    pub fn read_group_at(&mut self, offset: u64) -> Result<RecordGroup> {
        self.read_group(self.index.groups.partition_point(|group| group.end_offset <= offset))
    }

    fn read_group(&mut self, group_index: usize) -> Result<RecordGroup> {
        let path = self.file.file.path.clone();
        let describe_damage =
            || StorageError::from_corruption(&path, format!("group {group_index} is invalid"));
        let info = self.index.groups.get(group_index).ok_or_else(describe_damage)?;
        let compressed =
            self.file.read_range(self.file_offsets[group_index], info.compressed_bytes as usize)?;
        if compute_checksum(compressed) != info.checksum {
            return Err(describe_damage());
        }
        let bytes = zstd::bulk::decompress(compressed, info.uncompressed_bytes as usize).ok();
        let records = bytes.and_then(|bytes| unpack_records(&self.index.header.chain_id, self.name, &bytes));
        records.map(RecordGroup).ok_or_else(describe_damage)
    }
}
