//! Bulk I/O that bypasses the page cache, where the file system supports that.
//!
//! On a virtual machine, each page that the cache has never used faults into the host, which costs more than the
//! write itself (`journal/block-log.md`). Direct I/O needs aligned offsets, lengths and buffers.

use std::io::{self, Read};
use std::ops::Range;
use std::path::Path;

use bytemuck::{Pod, Zeroable};

use crate::error::{IoContext, Result};
use crate::files::NamedFile;

pub(crate) const ALIGNMENT: usize = 4096;
const READ_AHEAD_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4096))]
struct AlignedBlock([u8; ALIGNMENT]);

/// Aligned memory that only grows.
#[derive(Default)]
struct AlignedBuffer(Vec<AlignedBlock>);

impl AlignedBuffer {
    fn get_bytes(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }

    /// Returns the first `length` bytes, growing the buffer if needed.
    fn reserve_bytes(&mut self, length: usize) -> &mut [u8] {
        self.0.resize(self.0.len().max(length.div_ceil(ALIGNMENT)), AlignedBlock::zeroed());
        &mut bytemuck::cast_slice_mut(&mut self.0)[..length]
    }

    /// Reads the blocks that have the `length` bytes at `offset`, up to the end of `file`, and returns their range.
    fn read_file(&mut self, file: &NamedFile, offset: u64, length: usize) -> io::Result<Range<u64>> {
        let skipped = offset as usize % ALIGNMENT;
        let (start, mut filled) = (offset - skipped as u64, 0);
        let bytes = self.reserve_bytes((skipped + length).next_multiple_of(ALIGNMENT));
        // Only the end of the file yields an unaligned count.
        while filled < bytes.len() && filled.is_multiple_of(ALIGNMENT) {
            match file.file.read_bytes(&mut bytes[filled..], start + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(start..start + filled as u64)
    }
}

/// Switches `file` to direct I/O and returns whether that succeeded. If not, the aligned calls go through the page
/// cache, which [`crate::FileSystemInfo`] reports.
#[cfg(target_os = "linux")]
pub(crate) fn enable_direct_io(file: &NamedFile) -> bool {
    file.file
        .get_descriptor()
        .is_some_and(|file| rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::DIRECT).is_ok())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn enable_direct_io(_file: &NamedFile) -> bool {
    false
}

/// Overwrites each unreadable block of `path` that overlaps `range` with zeros, and returns the offset of the first.
/// A partial write or a truncation reads the block first, so only this makes it usable again. The file may grow to the
/// end of that block.
pub(crate) fn reset_unreadable_blocks(path: &Path, range: Range<u64>) -> Result<Option<u64>> {
    let (mut reader, mut first_offset) = (DirectReader::open(path)?, None);
    for offset in (range.start - range.start % ALIGNMENT as u64..range.end).step_by(ALIGNMENT) {
        match reader.fill_buffer(offset, ALIGNMENT).add_context("read", path) {
            Err(error) if error.is_damage() => {
                tracing::warn!(offset, %error, "overwriting an unreadable block");
                let writer = NamedFile::open_writable(path)?;
                enable_direct_io(&writer);
                writer.write_at(&AlignedBlock::zeroed().0, offset)?;
                first_offset.get_or_insert(offset);
            }
            result => result?,
        }
    }
    Ok(first_offset)
}

/// Reads a file through one reusable buffer.
pub struct DirectReader {
    pub(crate) file: NamedFile,
    buffer: AlignedBuffer,
    /// The file range that `buffer` holds.
    buffered: Range<u64>,
    /// The offset of the next [`Read::read`].
    position: u64,
    read_byte_count: u64,
}

impl DirectReader {
    /// Opens the file at `path`.
    pub fn open(path: &Path) -> Result<Self> {
        NamedFile::open(path).map(Self::new)
    }

    pub(crate) fn new(file: NamedFile) -> Self {
        enable_direct_io(&file);
        Self { file, buffer: AlignedBuffer::default(), buffered: 0..0, position: 0, read_byte_count: 0 }
    }

    /// Opens `path`, and takes over the buffer of `previous`.
    pub(crate) fn open_reusing(path: &Path, previous: Option<Self>) -> Result<Self> {
        Ok(Self { buffer: previous.map(|reader| reader.buffer).unwrap_or_default(), ..Self::open(path)? })
    }

    /// Returns the number of bytes that were read from the file since the last call.
    pub(crate) fn take_read_byte_count(&mut self) -> u64 {
        std::mem::take(&mut self.read_byte_count)
    }

    /// Returns the file's length.
    pub fn get_length(&self) -> Result<u64> {
        self.file.get_length()
    }

    /// Returns the `length` bytes at `offset`.
    pub fn read_range(&mut self, offset: u64, length: usize) -> Result<&[u8]> {
        self.read_ahead(offset, length, length)
    }

    /// Like [`Self::read_range`], but fetches `fetch_length` bytes if it has to read the file.
    pub(crate) fn read_ahead(&mut self, offset: u64, length: usize, fetch_length: usize) -> Result<&[u8]> {
        let end = offset + length as u64;
        if offset < self.buffered.start || end > self.buffered.end {
            // An unreadable sector that only the read-ahead reaches must not fail this read.
            let mut result = self.fill_buffer(offset, fetch_length);
            if result.is_err() && fetch_length > length {
                result = self.fill_buffer(offset, length);
            }
            result.add_context("read", &self.file.path)?;
        }
        if end > self.buffered.end {
            return Err(io::ErrorKind::UnexpectedEof.into()).add_context("read", &self.file.path);
        }
        Ok(&self.buffer.get_bytes()[(offset - self.buffered.start) as usize..][..length])
    }

    /// Returns the whole file. Each unreadable block is replaced by zeros.
    pub(crate) fn read_readable_blocks(&mut self) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.get_length()? as usize];
        for (offset, block) in (0..).step_by(ALIGNMENT).zip(bytes.chunks_mut(ALIGNMENT)) {
            match self.read_range(offset, block.len()) {
                Err(error) if error.is_damage() => {}
                result => block.copy_from_slice(result?),
            }
        }
        Ok(bytes)
    }

    /// Buffers at least `length` bytes at `offset`, or up to the end of the file.
    fn fill_buffer(&mut self, offset: u64, length: usize) -> io::Result<()> {
        self.buffered = 0..0;
        self.buffered = self.buffer.read_file(&self.file, offset, length)?;
        self.read_byte_count += self.buffered.end - self.buffered.start;
        Ok(())
    }
}

/// Passes the `length` bytes at `offset` of `file`, which may use direct I/O, to `use_bytes`.
pub(crate) fn read_unaligned<T>(
    file: &NamedFile,
    offset: u64,
    length: usize,
    use_bytes: impl FnOnce(&[u8]) -> T,
) -> Result<T> {
    let mut buffer = AlignedBuffer::default();
    let buffered = buffer.read_file(file, offset, length).add_context("read", &file.path)?;
    if offset + length as u64 > buffered.end {
        return Err(io::ErrorKind::UnexpectedEof.into()).add_context("read", &file.path);
    }
    Ok(use_bytes(&buffer.get_bytes()[(offset - buffered.start) as usize..][..length]))
}

impl Read for DirectReader {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        if !self.buffered.contains(&self.position) {
            self.fill_buffer(self.position, READ_AHEAD_BYTES)?;
        }
        let (start, end) = (self.position - self.buffered.start, self.buffered.end - self.buffered.start);
        let count =
            self.buffer.get_bytes().get(start as usize..end as usize).unwrap_or_default().read(output)?;
        self.position += count as u64;
        Ok(count)
    }
}

/// Collects bytes for the end of a file, and writes them in whole aligned blocks.
#[derive(Default)]
pub(crate) struct AppendBuffer {
    buffer: AlignedBuffer,
    /// The aligned file offset of the buffer.
    start: u64,
    length: usize,
}

impl AppendBuffer {
    /// Prepares to append to `file` at `offset`, and switches it to direct I/O.
    pub fn attach_file(&mut self, file: &NamedFile, offset: u64) -> Result<()> {
        self.length = offset as usize % ALIGNMENT;
        self.start = offset - self.length as u64;
        file.read_into(self.buffer.reserve_bytes(self.length), self.start)?;
        enable_direct_io(file);
        Ok(())
    }

    /// Returns the file offset of the next byte.
    pub fn get_offset(&self) -> u64 {
        self.start + self.length as u64
    }

    pub fn get_buffered_length(&self) -> usize {
        self.length
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.reserve_bytes(self.length + bytes.len())[self.length..].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    /// Moves the start of `bytes` into the buffer until that holds `length` bytes. Returns whether it does.
    pub fn fill_to(&mut self, length: usize, bytes: &mut &[u8]) -> bool {
        let head;
        (head, *bytes) = bytes.split_at(bytes.len().min(length - self.length));
        self.push(head);
        self.length == length
    }

    /// Frees the memory beyond the buffered bytes.
    pub fn shrink_buffer(&mut self) {
        self.buffer.0.truncate(self.length.div_ceil(ALIGNMENT));
        self.buffer.0.shrink_to_fit();
    }

    /// Returns the bytes that were pushed at `offset` and later, which must not have been written yet.
    pub fn get_pushed_bytes(&mut self, offset: u64) -> &mut [u8] {
        &mut self.buffer.reserve_bytes(self.length)[(offset - self.start) as usize..]
    }

    /// Writes the buffer and at least `zero_count` zeros, and returns the end of those. The next write repeats the
    /// last partial block.
    pub fn write_to(&mut self, file: &NamedFile, zero_count: usize) -> Result<u64> {
        let bytes = self.buffer.reserve_bytes((self.length + zero_count).next_multiple_of(ALIGNMENT));
        bytes[self.length..].fill(0);
        file.write_at(bytes, self.start)?;
        let (end, whole_length) = (self.start + bytes.len() as u64, self.length - self.length % ALIGNMENT);
        bytes.copy_within(whole_length..self.length, 0);
        self.start += whole_length as u64;
        self.length -= whole_length;
        Ok(end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unaligned_appends_and_reads_round_trip() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let mut expected = b"existing".to_vec();
        std::fs::write(&path, &expected).unwrap();
        let (file, mut buffer) = (NamedFile::open_writable(&path).unwrap(), AppendBuffer::default());
        buffer.attach_file(&file, 8).unwrap();
        for length in [0, 1, 4087, 4096, 5000, 3 << 20, 7] {
            let bytes: Vec<_> = (0..length).map(|index| (index % 251) as u8).collect();
            buffer.push(&bytes);
            buffer.write_to(&file, 100).unwrap();
            let mut reader = DirectReader::open(&path).unwrap();
            assert!(reader.read_range(expected.len() as u64, length).unwrap() == bytes);
            expected.extend(bytes);
        }
        file.set_length(buffer.get_offset()).unwrap();
        let (mut reader, mut actual) = (DirectReader::open(&path).unwrap(), Vec::new());
        reader.read_to_end(&mut actual).unwrap();
        assert!(actual == expected);
        assert!(reader.read_range(expected.len() as u64 - 1, 2).unwrap_err().is_damage());
    }
}
