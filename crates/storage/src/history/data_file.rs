//! An append-only file that is written with direct I/O, and whose newest bytes are read from its write buffer.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::background::WRITE_PIECE_BYTES;
use crate::direct_io::AppendBuffer;
use crate::error::Result;
use crate::files::NamedFile;

pub(super) struct DataFile {
    /// Reads through the page cache, but only the blocks before `tail`, which no longer change.
    pub reader: NamedFile,
    writer: NamedFile,
    tail: Mutex<AppendBuffer>,
    /// At most the offset of `tail`, so that a read below it does not wait for a write.
    written_length: AtomicU64,
}

impl DataFile {
    /// Continues `writer`, which has `length` bytes.
    pub fn new(writer: NamedFile, length: u64) -> Result<Self> {
        let (reader, mut tail) = (NamedFile::open(&writer.path)?, AppendBuffer::default());
        // A read-ahead would cache the last block, which the next direct write replaces.
        #[cfg(target_os = "linux")]
        if let Some(descriptor) = reader.file.get_descriptor() {
            let _ = rustix::fs::fadvise(descriptor, 0, None, rustix::fs::Advice::Random);
        }
        tail.attach_file(&writer, length)?;
        Ok(Self { reader, writer, tail: tail.into(), written_length: 0.into() })
    }

    pub fn get_length(&self) -> u64 {
        self.tail.lock().get_offset()
    }

    pub fn append_bytes(&self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let mut tail = self.tail.lock();
            if tail.fill_to(WRITE_PIECE_BYTES, &mut bytes) {
                tail.write_to(&self.writer, 0)?;
            }
        }
        Ok(())
    }

    /// Makes the appended bytes durable. Unless `expects_more_bytes`, it frees the write buffer.
    pub fn sync_data(&self, expects_more_bytes: bool) -> Result<()> {
        let mut tail = self.tail.lock();
        tail.write_to(&self.writer, 0)?;
        self.writer.set_length(tail.get_offset())?;
        if !expects_more_bytes {
            tail.shrink_buffer();
        }
        drop(tail);
        self.writer.sync_data()
    }

    pub fn read_into(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        if offset.saturating_add(buffer.len() as u64) <= self.written_length.load(Ordering::Acquire) {
            return self.reader.read_into(buffer, offset);
        }
        let mut tail = self.tail.lock();
        let tail_start = tail.get_offset() - tail.get_buffered_length() as u64;
        self.written_length.store(tail_start, Ordering::Release);
        // A range that ends beyond the tail is read from the file, which reports that.
        let file_byte_count = match offset.saturating_add(buffer.len() as u64) {
            end if end <= tail_start || end > tail.get_offset() => buffer.len(),
            _ => {
                let file_byte_count = tail_start.saturating_sub(offset) as usize;
                let target = &mut buffer[file_byte_count..];
                target.copy_from_slice(&tail.get_pushed_bytes(offset.max(tail_start))[..target.len()]);
                file_byte_count
            }
        };
        drop(tail);
        self.reader.read_into(&mut buffer[..file_byte_count], offset)
    }

    /// Starts reading `length` bytes at `offset` into the page cache, if they are below the tail.
    pub fn prefetch_range(&self, offset: u64, length: u64) {
        #[cfg(target_os = "linux")]
        if let Some((descriptor, length)) =
            self.reader.file.get_descriptor().zip(std::num::NonZero::new(length))
            && offset.saturating_add(length.get()) <= self.written_length.load(Ordering::Acquire)
        {
            let _ = rustix::fs::fadvise(descriptor, offset, Some(length), rustix::fs::Advice::WillNeed);
        }
    }

    pub fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut buffer = vec![0; length];
        self.read_into(&mut buffer, offset)?;
        Ok(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appended_bytes_are_readable_at_once_and_stored_after_a_sync() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut expected) = (directory.path().join("data"), Vec::new());
        for expects_more_bytes in [true, false] {
            let file =
                DataFile::new(NamedFile::open_writable(&path).unwrap(), expected.len() as u64).unwrap();
            for length in [0, 1, 4095, 5000, WRITE_PIECE_BYTES, 3 * WRITE_PIECE_BYTES + 9, 7] {
                let bytes: Vec<_> = (0..length).map(|index| ((index + length) % 251) as u8).collect();
                file.append_bytes(&bytes).unwrap();
                assert!(file.read_at(expected.len() as u64, length).unwrap() == bytes);
                expected.extend(bytes);
                assert!(file.read_at(0, expected.len()).unwrap() == expected);
                assert!(file.read_at(expected.len() as u64, 1).unwrap_err().is_damage());
                if length % 2 == 1 {
                    file.sync_data(expects_more_bytes).unwrap();
                    assert!(std::fs::read(&path).unwrap() == expected);
                }
            }
        }
    }
}
