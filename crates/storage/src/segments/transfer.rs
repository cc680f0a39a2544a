//! What a node sends of one segment, so that a peer has it as of one height.
//!
//! ```text
//! update = is_whole:u8 || changes_length:u64 || changes || file
//! ```
//!
//! The changes apply to the receiver's own segment unless `is_whole` is 1. They then apply to `file`, or to zeros if that is
//! empty. The sender copies both from its disk as they are.

use super::{ChangeLog, Manifest, SegmentDirectory, SegmentId, SegmentReader};
use crate::direct_io::{enable_direct_io, read_unaligned};
use crate::error::{Result, StorageError};
use crate::files::NamedFile;

const HEADER_BYTES: usize = 9;
/// Changes that exceed the segment's file by more than this are not sent.
const MAX_EXCESS_BYTES: u64 = 1 << 20;

/// The stored state at one height, as a source of updates.
pub struct UpdateSource {
    directory: SegmentDirectory,
    height: u64,
    log: ChangeLog,
}

/// An update that is read in parts. It stays readable while a rotation replaces its files.
pub struct SegmentUpdate {
    prefix: Vec<u8>,
    file: Option<NamedFile>,
    length: u64,
}

impl UpdateSource {
    /// Opens the batches that lead to `height`. It needs no manifest, so a download outlasts that of its height.
    pub fn open(directory: &SegmentDirectory, height: u64) -> Result<Self> {
        Ok(Self { directory: directory.clone(), height, log: directory.open_changes(height)? })
    }

    /// Returns the height that its updates reach.
    pub fn get_height(&self) -> u64 {
        self.height
    }

    /// Opens the update of `segment` for a peer that has it as of `base_height`.
    pub fn open_update(&self, segment: SegmentId, base_height: Option<u64>) -> Result<SegmentUpdate> {
        let (file_height, has_file) = self.log.find_source_height(segment)?;
        let path = self.directory.get_segment_path(segment, file_height);
        let file = has_file.then(|| NamedFile::open(&path)).transpose()?;
        let file_length = file.as_ref().map_or(Ok(0), NamedFile::get_length)?;
        let read_changes = |height| -> Result<_> {
            let changes = self.log.read_changes(segment, height)?;
            Ok(changes.filter(|changes| changes.len() as u64 <= file_length + MAX_EXCESS_BYTES))
        };
        let build_update = |is_whole: bool, changes: &[u8], inline_file: &[u8]| {
            let prefix =
                [&[is_whole.into()], &(changes.len() as u64).to_le_bytes()[..], changes, inline_file]
                    .concat();
            SegmentUpdate { length: prefix.len() as u64, prefix, file: None }
        };
        if let Some(changes) = base_height.map(read_changes).transpose()?.flatten() {
            return Ok(build_update(false, &changes, &[]));
        }
        if let Some(changes) = read_changes(file_height)? {
            let update = build_update(true, &changes, &[]);
            file.iter().for_each(|file| _ = enable_direct_io(file));
            return Ok(SegmentUpdate { file, length: update.length + file_length, ..update });
        }
        let manifest = Manifest::read(&self.directory.get_manifest_path(self.height))?;
        Ok(build_update(true, &[], &self.log.open_segment(segment)?.encode_segment(&manifest, segment)?))
    }
}

impl SegmentUpdate {
    /// Returns a bound on the length of any update of `segment` to the height of `manifest`.
    pub fn compute_max_length(manifest: &Manifest, segment: SegmentId) -> u64 {
        HEADER_BYTES as u64 + 2 * manifest.get_max_file_length(segment) + MAX_EXCESS_BYTES
    }

    /// Returns the length of the update.
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Returns the length of the part that is in memory.
    pub fn count_loaded_bytes(&self) -> usize {
        self.prefix.len()
    }

    /// Fills `buffer` from `offset` on. Both must be within the length.
    pub fn read_into(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        let prefix = self.prefix.get(offset as usize..).unwrap_or_default();
        let (start, rest) = buffer.split_at_mut(prefix.len().min(buffer.len()));
        start.copy_from_slice(&prefix[..start.len()]);
        let Some(file) = self.file.as_ref().filter(|_| !rest.is_empty()) else { return Ok(()) };
        let file_offset = offset.saturating_sub(self.prefix.len() as u64);
        read_unaligned(file, file_offset, rest.len(), |bytes| rest.copy_from_slice(bytes))
    }
}

/// A peer's update, whose every byte may be wrong.
pub(super) struct ReceivedUpdate {
    /// `None` if the changes apply to the receiver's segment.
    pub base: Option<SegmentReader>,
    pub changes: Vec<u8>,
}

impl ReceivedUpdate {
    pub fn decode(mut bytes: Vec<u8>) -> Result<Self> {
        let describe_damage =
            || StorageError::Inconsistent { reason: "the update of a segment is malformed".into() };
        let [is_whole, length @ ..] = *bytes.first_chunk::<HEADER_BYTES>().ok_or_else(describe_damage)?;
        let changes = bytes[HEADER_BYTES..]
            .get(..u64::from_le_bytes(length) as usize)
            .ok_or_else(describe_damage)?
            .to_vec();
        bytes.drain(..HEADER_BYTES + changes.len());
        let base = match (is_whole, bytes.is_empty()) {
            (0, true) => None,
            (1, true) => Some(SegmentReader::create_empty()),
            (1, false) => Some(SegmentReader::from_bytes(bytes)?),
            _ => return Err(describe_damage()),
        };
        Ok(Self { base, changes })
    }
}
