//! Finds the records of a log at any offset, without its segment headers and batch frames.

use std::path::Path;

use bytes::Bytes;
use mesa_types::ChainId;

use super::compacted::CompactedSegment;
use super::format::{
    DecodedRecord, FRAME_BYTES, PROPOSAL_PREFIX_BYTES, SECTOR_BYTES, SegmentHeader, SegmentName, Watermark,
    decode_frame, decode_record,
};
use super::packing::unpack_records;
use super::{LogRecord, NO_LOG_REASON, RecordLocation, StoredSafetyState, WATERMARK_FILE};
use crate::DirectoryOwner;
use crate::direct_io::DirectReader;
use crate::error::{Result, StorageError};
use crate::files::{Metadata, list_names};
use crate::history::salvage::find_logged_row_above;
use crate::salvage::{SalvagedItem, Visitor, skip_damage};

/// Bounds the bytes that are checksummed for a frame that is not a proposal's.
const MAX_SMALL_RECORD_BYTES: usize = 1 << 20;
/// A proposal's record has its prefix and a block header.
const MIN_PROPOSAL_BYTES: u64 = PROPOSAL_PREFIX_BYTES as u64 + 121;
/// A group has 256 KiB and one further record.
const MAX_GROUP_BYTES: usize = 2 * super::MAX_RECORD_BYTES;

pub(crate) fn salvage_log<E: From<StorageError>>(
    data_path: &Path,
    chain_id: ChainId,
    min_height: u64,
    visit: Visitor<'_, E>,
) -> Result<(), E> {
    let log_path = &data_path.join("log");
    let names = skip_damage(SegmentName::list_segments(log_path))?.unwrap_or_default();
    let first_index = names.iter().rposition(|name| name.prior_height < min_height).unwrap_or(0);
    let file_names = skip_damage(list_names(log_path))?.unwrap_or_default();
    let owners = Vec::from_iter(file_names.iter().filter_map(|name| DirectoryOwner::parse_validator(name)));
    let (mut end, mut later_end) = (Watermark::default(), None);
    let mut max_height = names.last().map_or(0, |name| name.prior_height);
    for name in &names[first_index..] {
        let visit = &mut |item: SalvagedItem<'_>| {
            if let SalvagedItem::Proposal { height, .. } = item {
                max_height = max_height.max(height);
            }
            visit(item)
        };
        let (path, compacted_path) = (name.get_path(log_path), name.get_compacted_path(log_path));
        if let Some(segment) = skip_damage(CompactedSegment::open(&compacted_path, *name))? {
            visit(SalvagedItem::ChainId(segment.index.header.chain_id))?;
        }
        salvage_compacted(&read_file(&compacted_path)?, chain_id, *name, visit)?;
        let segment = Bytes::from(read_file(&path)?);
        let length = salvage_segment(&segment, &path, !owners.is_empty(), visit)?;
        let header = skip_damage(SegmentHeader::decode(&segment, &path))?
            .or_else(|| SegmentHeader::reconstruct(&segment, chain_id, name.sequence));
        later_end = header
            .and_then(|header| find_later_batch_end(&header, &segment, length as usize))
            .map(|length| Watermark { sequence: name.sequence, length });
        end = Watermark { sequence: name.sequence, length };
    }
    let watermark = skip_damage(Watermark::read_file(&log_path.join(WATERMARK_FILE)))?;
    if watermark.is_none() && !names.is_empty() {
        visit(SalvagedItem::MissingWatermark)?;
    }
    // The watermark lags after a power loss, but a later batch also shows that the one at `end` was synced.
    if let Some(Watermark { sequence, length }) =
        watermark.max(later_end).filter(|watermark| *watermark > end)
    {
        // The last readable record can end anywhere in its sector.
        let max_block_count = match sequence == end.sequence {
            true => (length - end.length + SECTOR_BYTES as u64) / MIN_PROPOSAL_BYTES,
            false => u64::MAX,
        };
        visit(SalvagedItem::TruncatedLog { max_block_count })?;
    }
    // The watermark can be as outdated as the log's end. Lower rows can refer to a log that this one has replaced.
    let known_end = Some(end).max(watermark).max(later_end);
    let is_lost = |RecordLocation { segment, offset, .. }| {
        Some(Watermark { sequence: segment.sequence, length: offset }) >= known_end
    };
    if !names.is_empty()
        && skip_damage(find_logged_row_above(data_path, max_height, is_lost))?.flatten().is_some()
    {
        visit(SalvagedItem::TruncatedLog { max_block_count: u64::MAX })?;
    }
    owners.into_iter().map(SalvagedItem::Owner).try_for_each(visit)
}

/// Returns the end of the last batch of `segment` that starts after `offset`, which is a multiple of `SECTOR_BYTES`.
fn find_later_batch_end(header: &SegmentHeader, segment: &[u8], offset: usize) -> Option<u64> {
    (offset + SECTOR_BYTES..segment.len()).step_by(SECTOR_BYTES).rev().find_map(|start| {
        let length = header.decode_batch_length(segment, start)?;
        Some((start + FRAME_BYTES + length).next_multiple_of(SECTOR_BYTES) as u64)
    })
}

/// Unreadable sectors are zeros, and a missing file is empty.
fn read_file(path: &Path) -> Result<Vec<u8>> {
    let Some(mut file) = skip_damage(DirectReader::open(path))? else { return Ok(Vec::new()) };
    let length = file.get_length()? as usize;
    match skip_damage(file.read_range(0, length))? {
        Some(bytes) => Ok(bytes.to_vec()),
        None => file.read_readable_blocks(),
    }
}

/// Returns the end of the last sector that has a valid record. If `is_validator`, a record after a damaged range counts
/// only once a signer state follows, because no other record shows what was acked in that range.
fn salvage_segment<E: From<StorageError>>(
    segment: &Bytes,
    path: &Path,
    is_validator: bool,
    visit: Visitor<'_, E>,
) -> Result<u64, E> {
    if let Some(header) = skip_damage(SegmentHeader::decode(segment, path))? {
        visit(SalvagedItem::ChainId(header.chain_id))?;
    }
    let (mut offset, mut last_end, mut complete_end) = (0, 0usize, 0);
    while offset < segment.len() {
        let bytes = &segment[offset..];
        let decoded = may_be_record(bytes).then(|| decode_record(bytes, |bytes| segment.slice_ref(bytes)));
        let Some((record, length)) = decoded.flatten() else {
            offset += 1;
            continue;
        };
        visit_gap(&segment[last_end..offset], visit)?;
        let is_contiguous =
            complete_end == last_end && offset <= last_end.next_multiple_of(SECTOR_BYTES) + FRAME_BYTES;
        offset += length;
        last_end = offset;
        if !is_validator || is_contiguous || matches!(record, DecodedRecord::Safety(_)) {
            complete_end = offset;
        }
        visit_record(record, Some((path, offset as u64)), visit)?;
    }
    visit_gap(&segment[last_end..], visit)?;
    Ok(complete_end.next_multiple_of(SECTOR_BYTES) as u64)
}

/// Excludes most offsets without computing a checksum. A proposal has its height in the prefix and in the header, which
/// a validator's record starts one byte later than an archive's.
fn may_be_record(bytes: &[u8]) -> bool {
    let (Some((length, _)), Some(tag)) = (decode_frame(bytes), bytes.get(FRAME_BYTES)) else { return false };
    let read_height = |offset: usize| bytes.get(offset..offset + 8);
    let has_height = |offset| read_height(PROPOSAL_PREFIX_BYTES + offset) == read_height(FRAME_BYTES + 1);
    match tag {
        0 => length >= PROPOSAL_PREFIX_BYTES && (has_height(9) || has_height(10)),
        _ => *tag <= 4 && (1..=MAX_SMALL_RECORD_BYTES).contains(&length),
    }
}

fn visit_gap<E>(bytes: &[u8], visit: Visitor<'_, E>) -> Result<(), E> {
    let is_padding = bytes.iter().rev().skip(FRAME_BYTES).all(|byte| *byte == 0);
    if is_padding { Ok(()) } else { visit(SalvagedItem::DamagedBytes(bytes)) }
}

fn visit_record<E>(record: DecodedRecord, end: Option<(&Path, u64)>, visit: Visitor<'_, E>) -> Result<(), E> {
    let item = match record {
        DecodedRecord::Safety(StoredSafetyState::Intact(bytes)) => SalvagedItem::SafetyState(bytes),
        DecodedRecord::Safety(StoredSafetyState::Lost { reason }) => {
            // The start that found the damage has replaced the watermark, which showed where the log had ended.
            if reason != NO_LOG_REASON {
                visit(SalvagedItem::TruncatedLog { max_block_count: u64::MAX })?;
            }
            SalvagedItem::IncompleteLog(reason)
        }
        DecodedRecord::Safety(StoredSafetyState::Genesis) => return Ok(()),
        DecodedRecord::Chain(record) => match *record {
            LogRecord::Proposal { height, bytes, .. } => SalvagedItem::Proposal { height, bytes, end },
            LogRecord::Confirmation { confirmation, .. } => SalvagedItem::Confirmation(confirmation),
            _ => return Ok(()),
        },
    };
    visit(item)
}

/// Finds the groups by the magic number of their Zstandard frames, so a damaged index loses none.
fn salvage_compacted<E>(
    file: &[u8],
    chain_id: ChainId,
    name: SegmentName,
    visit: Visitor<'_, E>,
) -> Result<(), E> {
    let magic = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
    let unpack_group = |bytes: &[u8]| {
        let frame = bytes.get(..zstd::zstd_safe::find_frame_compressed_size(bytes).ok()?)?;
        unpack_records(&chain_id, name, &zstd::bulk::decompress(frame, MAX_GROUP_BYTES).ok()?)
    };
    let frames = (0..file.len()).map(|offset| &file[offset..]).filter(|bytes| bytes.starts_with(&magic));
    for (_, bytes) in frames.filter_map(unpack_group).flatten() {
        match decode_record(&bytes, Bytes::copy_from_slice) {
            Some((record, _)) => visit_record(record, None, visit)?,
            None => visit(SalvagedItem::DamagedBytes(&bytes))?,
        }
    }
    Ok(())
}
