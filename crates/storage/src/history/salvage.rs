//! Reads the blocks of a history from its valid rows, durable or not, without its manifests.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::{BlockHeader, BlockId, BlockResult, ChainId, Confirmation, Hash};

use super::block_file::{BlockMetadata, DATA_FILE};
use super::derivation::{MAX_DEPENDENCY_DISTANCE, build_empty_receipts, compute_empty_result};
use super::manifest::{MANIFEST_FILE, Manifest};
use super::row::{ROW_BYTES, ROWS_FILE, Row};
use crate::direct_io::DirectReader;
use crate::error::{Result, StorageError};
use crate::files::{self, Metadata};
use crate::log::RecordLocation;
use crate::salvage::{Content, SalvagedItem, Visitor, skip_damage};
use crate::{ChainPosition, DataDirectory};

const READ_AHEAD_BYTES: usize = 1 << 20;
/// The rows above a log that a start searches at each of their two ends.
const SEARCHED_ROW_COUNT: u64 = 8192;
const CUT_ROWS_SUFFIX: &str = ".cut-rows";

/// What a row and its metadata add to a damaged log.
#[derive(BorshSerialize, BorshDeserialize)]
struct RowSummary {
    header: BlockHeader,
    result: Option<BlockResult>,
    confirmation: Option<Confirmation>,
    /// The record that ends with the payload, and the payload's length.
    logged_payload: Option<(RecordLocation, u32)>,
}

impl Metadata for Vec<RowSummary> {
    const MAGIC: &'static [u8; 8] = b"MESACUTR";
}

impl RowSummary {
    /// `payload` is that in the volume's `data`.
    fn visit_items<E>(
        self,
        log_path: &Path,
        payload: Option<Content>,
        receipts: Option<Content>,
        visit: Visitor<'_, E>,
    ) -> Result<(), E> {
        let Self { header, result, confirmation, logged_payload } = self;
        let locate_payload = |(record, length): (RecordLocation, u32)| {
            let offset = record.get_suffix_offset(length as usize)?;
            Some(Content::Extent { path: record.get_segment_path(log_path), offset, length })
        };
        let payload = logged_payload.map_or(payload, locate_payload);
        visit(SalvagedItem::Block { header, result, payload, receipts })?;
        confirmation.map(SalvagedItem::Confirmation).map_or(Ok(()), visit)
    }
}

/// Returns the first height and the path of each volume, ascending.
fn list_volumes(data_directory: &Path) -> Result<Vec<(u64, PathBuf)>> {
    let path = data_directory.join("history");
    let names = skip_damage(files::list_names(&path))?.unwrap_or_default();
    Ok(names.iter().filter_map(|name| Some((name.parse().ok()?, path.join(name)))).collect())
}

pub(crate) fn salvage_history<E: From<StorageError>>(
    data_directory: &Path,
    chain_id: ChainId,
    min_height: u64,
    visit: Visitor<'_, E>,
) -> Result<(), E> {
    let log_path = data_directory.join("log");
    for (first_height, path) in list_volumes(data_directory)? {
        read_rows(&path, chain_id, first_height, min_height, |row, summary| {
            visit(SalvagedItem::Row(row.get_position(row.height)))?;
            let locate_data = |offset, length| Content::Extent { path: path.join(DATA_FILE), offset, length };
            let (payload, receipts) = match (row.derivation, row.get_receipts_offset()) {
                (Some(_), _) => {
                    (None, Content::Inline(build_empty_receipts(row.block_id).as_bytes().to_vec()))
                }
                (None, offset) => (
                    Some(locate_data(offset + u64::from(row.receipts_bytes), row.payload_bytes)),
                    locate_data(offset, row.receipts_bytes),
                ),
            };
            summary.map_or(Ok(()), |summary| summary.visit_items(&log_path, payload, Some(receipts), visit))
        })?;
    }
    let names = skip_damage(files::list_names(&log_path))?.unwrap_or_default();
    for name in names.iter().filter(|name| name.ends_with(CUT_ROWS_SUFFIX)) {
        for summary in skip_damage(Vec::<RowSummary>::read_file(&log_path.join(name)))?.unwrap_or_default() {
            let header @ BlockHeader { slot, height, timestamp_ms, .. } = summary.header;
            let block_id = header.compute_id(&chain_id);
            visit(SalvagedItem::Row(ChainPosition { slot, height, block_id, timestamp_ms }))?;
            summary.visit_items(&log_path, None, None, visit)?;
        }
    }
    Ok(())
}

/// Returns the height of a row above `max_height` whose proposal the log once had, at a location that `is_match`. A row
/// gets that location only after the proposal's fdatasync, and a backfilled one has none.
///
/// A log without blocks is below a whole history, so only the lowest and the highest of those rows are read. The former
/// continue the remaining log, and the latter are the last that the node has finalized.
pub(crate) fn find_logged_row_above(
    data_path: &Path,
    max_height: u64,
    is_match: impl Fn(RecordLocation) -> bool,
) -> Result<Option<u64>> {
    let mut volumes = Vec::new();
    for (first_height, path) in list_volumes(data_path)?.into_iter().rev() {
        let first_index = max_height.saturating_add(1).saturating_sub(first_height);
        let length = skip_damage(files::find_length(&path.join(ROWS_FILE)))?.flatten().unwrap_or(0);
        volumes.push((first_height, path, first_index..first_index.max(length / ROW_BYTES as u64)));
        if first_index > 0 {
            break;
        }
    }
    for is_highest in [true, false] {
        let mut remaining_count = SEARCHED_ROW_COUNT;
        for (first_height, path, indexes) in &volumes {
            let count = remaining_count.min(indexes.end - indexes.start);
            if count == 0 {
                continue;
            }
            let Some(mut rows) = skip_damage(DirectReader::open(&path.join(ROWS_FILE)))? else { continue };
            remaining_count -= count;
            let start = if is_highest { indexes.end - count } else { indexes.start };
            for index in start..start + count {
                let row = read_row(&mut rows, path, *first_height, index)?;
                if let Some(row) = row.filter(|row| row.get_proposal().is_some_and(&is_match)) {
                    return Ok(Some(row.height));
                }
            }
        }
        volumes.reverse();
    }
    Ok(None)
}

/// Returns `None` if the row is damaged.
fn read_row(rows: &mut DirectReader, path: &Path, first_height: u64, index: u64) -> Result<Option<Row>> {
    let bytes = rows.read_ahead(index * ROW_BYTES as u64, ROW_BYTES, READ_AHEAD_BYTES);
    skip_damage(bytes.and_then(|bytes| Row::decode(first_height.saturating_add(index), bytes, path)))
}

/// Saves the rows that opening the history will cut because they are not durable. A replay normally stores them
/// again, but a damaged log may lack their headers.
pub(crate) fn preserve_cut_rows(directory: &DataDirectory) -> Result<()> {
    for (first_height, path) in list_volumes(directory.get_path())? {
        let Some(manifest) = skip_damage(Manifest::read_file(&path.join(MANIFEST_FILE)))? else { continue };
        let mut summaries = Vec::new();
        read_rows::<StorageError>(
            &path,
            directory.get_chain_id(),
            first_height,
            manifest.heights.end,
            |_, summary| {
                summaries.extend(summary);
                Ok(())
            },
        )?;
        if let Some(last) = summaries.last() {
            let name = format!("{:016}-{:016}{CUT_ROWS_SUFFIX}", manifest.heights.end, last.header.height);
            summaries.write_file(&directory.get_log_path().join(name))?;
        }
    }
    Ok(())
}

/// Passes each valid row from `min_height` of the volume at `path` to `visit`, with its summary if the header is known.
fn read_rows<E: From<StorageError>>(
    path: &Path,
    chain_id: ChainId,
    first_height: u64,
    min_height: u64,
    mut visit: impl FnMut(&Row, Option<RowSummary>) -> Result<(), E>,
) -> Result<(), E> {
    let Some(mut rows) = skip_damage(DirectReader::open(&path.join(ROWS_FILE)))? else { return Ok(()) };
    let (mut recent_ids, mut last_result) = (BTreeMap::new(), None::<BlockResult>);
    let first_index = min_height.saturating_sub(first_height.saturating_add(MAX_DEPENDENCY_DISTANCE));
    for index in first_index..rows.get_length()? / ROW_BYTES as u64 {
        let Some(row) = read_row(&mut rows, path, first_height, index)? else { continue };
        let (header, result, confirmation) = if row.derivation.is_some() {
            let header = derive_header(&row, chain_id, &recent_ids);
            let parent =
                last_result.filter(|last| header.is_some_and(|header| header.parent_id == last.block_id));
            (header, parent.map(|parent| compute_empty_result(parent, &row)), None)
        } else {
            let extent = Content::Extent {
                path: path.join(DATA_FILE),
                offset: row.data_offset,
                length: row.metadata_bytes,
            };
            match skip_damage(BlockMetadata::decode(&extent.read_bytes()?.unwrap_or_default(), &row, path))? {
                Some(BlockMetadata { summary, confirmation, .. }) => {
                    (Some(summary.header), Some(summary.result), confirmation)
                }
                None => (None, None, None),
            }
        };
        last_result = result;
        recent_ids.insert(row.height, row.block_id);
        if recent_ids.len() as u64 > MAX_DEPENDENCY_DISTANCE {
            recent_ids.pop_first();
        }
        if row.height >= min_height {
            let logged_payload = row.is_payload_in_log.then_some((row.proposal, row.payload_bytes));
            visit(&row, header.map(|header| RowSummary { header, result, confirmation, logged_payload }))?;
        }
    }
    Ok(())
}

/// Unlike a normal read, it needs no intact anchor: the block id shows the rules version.
fn derive_header(row: &Row, chain_id: ChainId, recent_ids: &BTreeMap<u64, BlockId>) -> Option<BlockHeader> {
    let find_id = |distance: u32| recent_ids.get(&row.height.checked_sub(distance.into())?).copied();
    let (parent_id, confirmed_id) = (find_id(1)?, find_id(row.derivation?.confirmed_distance)?);
    let &Row { slot, height, timestamp_ms, .. } = row;
    let payload_hash = Hash::digest(&[]);
    (mesa_types::block::FIRST_RULES_VERSION..=u8::MAX)
        .map(|rules_version| BlockHeader {
            rules_version,
            slot,
            height,
            parent_id,
            confirmed_id,
            timestamp_ms,
            payload_hash,
        })
        .find(|header| header.compute_id(&chain_id) == row.block_id)
}
