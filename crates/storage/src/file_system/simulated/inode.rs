//! One simulated file: its page cache, and what the device has of it.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use rand::Rng;
use rand::rngs::StdRng;

use crate::direct_io::ALIGNMENT;

/// The unit that a power loss keeps or drops as a whole.
const SECTOR_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct Inode {
    pub cached_bytes: Vec<u8>,
    pub durable_bytes: Vec<u8>,
    /// The sectors that the next sync writes. A failed sync forgets them, as Linux does.
    pub dirty_sectors: BTreeSet<usize>,
    /// Reading one of these blocks, or writing a part of it, fails until it is overwritten as a whole.
    pub unreadable_blocks: BTreeSet<usize>,
    /// The blocks that were freed and not written since.
    pub holes: BTreeSet<usize>,
}

impl Inode {
    fn count_blocks(&self) -> usize {
        self.cached_bytes.len().div_ceil(ALIGNMENT)
    }

    pub fn count_allocated_bytes(&self) -> u64 {
        ((self.count_blocks() - self.holes.range(..self.count_blocks()).count()) * ALIGNMENT) as u64
    }

    /// Returns the space that a write of `range` would allocate.
    pub fn count_unallocated_bytes(&self, range: Range<usize>) -> u64 {
        let blocks = range.start / ALIGNMENT..range.end.div_ceil(ALIGNMENT);
        (blocks.filter(|block| *block >= self.count_blocks() || self.holes.contains(block)).count()
            * ALIGNMENT) as u64
    }

    pub fn check_readable(&self, range: Range<usize>) -> io::Result<()> {
        let blocks = range.start / ALIGNMENT..range.end.div_ceil(ALIGNMENT);
        match !range.is_empty() && self.unreadable_blocks.range(blocks).next().is_some() {
            true => Err(io::Error::from_raw_os_error(libc::EIO)),
            false => Ok(()),
        }
    }

    fn mark_dirty(&mut self, range: Range<usize>) {
        self.dirty_sectors.extend(range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES));
    }

    pub fn write_bytes(&mut self, bytes: &[u8], offset: usize) -> io::Result<()> {
        let end = offset + bytes.len();
        self.unreadable_blocks.retain(|block| !(offset.div_ceil(ALIGNMENT)..end / ALIGNMENT).contains(block));
        self.check_readable(offset..end)?;
        if !bytes.is_empty() {
            self.cached_bytes.resize(self.cached_bytes.len().max(end), 0);
            self.cached_bytes[offset..end].copy_from_slice(bytes);
            self.mark_dirty(offset..end);
            self.holes.retain(|block| !(offset / ALIGNMENT..end.div_ceil(ALIGNMENT)).contains(block));
        }
        Ok(())
    }

    pub fn set_length(&mut self, length: usize) -> io::Result<()> {
        if length < self.cached_bytes.len() {
            self.check_readable(length - length % ALIGNMENT..length)?;
            self.unreadable_blocks.retain(|block| block * ALIGNMENT < length);
            self.mark_dirty(length..self.cached_bytes.len());
        }
        self.cached_bytes.resize(length, 0);
        Ok(())
    }

    /// Writes the dirty sectors that `is_written` selects to the device, within the device's length of the file.
    fn write_back(&mut self, mut is_written: impl FnMut() -> bool) {
        for sector in std::mem::take(&mut self.dirty_sectors) {
            let Some(durable) = self.durable_bytes.chunks_mut(SECTOR_BYTES).nth(sector) else { break };
            if is_written() {
                let cached = self.cached_bytes.chunks(SECTOR_BYTES).nth(sector).unwrap_or_default();
                let length = cached.len().min(durable.len());
                durable[..length].copy_from_slice(&cached[..length]);
                durable[length..].fill(0);
            }
        }
    }

    pub fn sync_data(&mut self) {
        self.durable_bytes.resize(self.cached_bytes.len(), 0);
        self.write_back(|| true);
    }

    pub fn evict_clean_pages(&mut self) {
        for (offset, byte) in self.cached_bytes.iter_mut().enumerate() {
            if !self.dirty_sectors.contains(&(offset / SECTOR_BYTES)) {
                *byte = self.durable_bytes.get(offset).copied().unwrap_or(0);
            }
        }
    }

    /// Keeps the old or the new length, and none, some or all of the dirty sectors.
    pub fn cut_power(&mut self, random: &mut StdRng) {
        if random.random() {
            self.durable_bytes.resize(self.cached_bytes.len(), 0);
        }
        let probability = [0.0, 0.5, 1.0][random.random_range(0..3)];
        self.write_back(|| random.random_bool(probability));
        self.cached_bytes.clone_from(&self.durable_bytes);
        self.unreadable_blocks.retain(|block| block * ALIGNMENT < self.durable_bytes.len());
    }
}
