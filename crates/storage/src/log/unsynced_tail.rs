//! Makes durable what the previous process wrote without a successful fdatasync.
//!
//! After a failed fdatasync, the kernel keeps the pages readable and marks them clean. Without direct I/O, the next
//! process would read those batches, and its own fdatasync would succeed without writing them.

use std::path::Path;

use super::format::{SegmentName, Watermark};
use crate::direct_io::{ALIGNMENT, DirectReader};
use crate::error::Result;
use crate::files::NamedFile;

const READ_AHEAD_BYTES: usize = 1 << 20;

/// Rewrites and syncs the bytes of the segment `name` beyond `watermark`. Call it before they are scanned, because the
/// kernel can evict such a page at any time. Only the last segment can have any.
pub(super) fn rewrite_unsynced_tail(
    log_path: &Path,
    name: SegmentName,
    watermark: Option<Watermark>,
) -> Result<()> {
    let path = name.get_path(log_path);
    let mut reader = match DirectReader::open(&path) {
        Err(error) if error.is_damage() => return Ok(()),
        result => result?,
    };
    let synced_length = watermark
        .filter(|watermark| watermark.sequence == name.sequence)
        .map_or(0, |watermark| watermark.length);
    let (writer, length) = (NamedFile::open_writable(&path)?, reader.get_length()?);
    for offset in (synced_length - synced_length % ALIGNMENT as u64..length).step_by(ALIGNMENT) {
        let block_length = (length - offset).min(ALIGNMENT as u64) as usize;
        let block = match reader.read_ahead(offset, block_length, READ_AHEAD_BYTES) {
            // The scan reports it.
            Err(error) if error.is_damage() => continue,
            result => result?,
        };
        // Beyond the synced length, the device has zeros already. So an ordinary start needs no free space.
        if block.iter().skip(synced_length.saturating_sub(offset) as usize).any(|byte| *byte != 0) {
            writer.write_at(block, offset)?;
        }
    }
    writer.sync_data()
}
