//! Simulates unreadable sectors for unit tests, as a file system with checksums presents them: reading the block or
//! writing a part of it fails with EIO, until it is overwritten as a whole.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::files::NamedFile;

const BLOCK_BYTES: u64 = 4096;

static BAD_BLOCKS: Mutex<Vec<(PathBuf, Range<u64>)>> = Mutex::new(Vec::new());

/// Makes the block of `path` that contains `offset` unreadable.
pub(crate) fn add_bad_block(path: &Path, offset: u64) {
    let start = offset - offset % BLOCK_BYTES;
    BAD_BLOCKS.lock().push((path.to_owned(), start..start + BLOCK_BYTES));
}

pub(crate) fn check_read(file: &NamedFile, offset: u64, length: usize) -> io::Result<()> {
    let end = offset + length as u64;
    let overlaps = |block: &Range<u64>| block.start.max(offset) < block.end.min(end);
    match BAD_BLOCKS.lock().iter().any(|(path, block)| *path == file.path && overlaps(block)) {
        true => Err(io::Error::from_raw_os_error(libc::EIO)),
        false => Ok(()),
    }
}

pub(crate) fn check_write(file: &NamedFile, offset: u64, length: usize) -> io::Result<()> {
    let is_covered = |block: &Range<u64>| offset <= block.start && block.end <= offset + length as u64;
    BAD_BLOCKS.lock().retain(|(path, block)| *path != file.path || !is_covered(block));
    check_read(file, offset, length)
}
