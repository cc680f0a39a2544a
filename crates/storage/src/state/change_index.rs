//! The height at which each record last changed, so that a read goes straight to one delta or to the base state.

use std::sync::atomic::{AtomicU16, AtomicU64, Ordering};

use mesa_types::state::TableDelta;

const MIN_ELEMENT_COUNT: usize = 1 << 20;
/// The unfinalized blocks change about 100,000 records, so few reads share an element with one of those.
const MAX_ELEMENT_COUNT: usize = 1 << 23;

/// Holds the low 16 bits of a height per record. Records share an element once the table outgrows the index.
pub(crate) struct ChangeIndex {
    heights: Box<[AtomicU16]>,
    /// At least every height in `heights`.
    newest_height: AtomicU64,
}

impl ChangeIndex {
    /// Builds the index of a table that has `record_count` records after the block at `height`.
    pub fn new(record_count: usize, height: u64) -> Self {
        let element_count = (record_count + record_count / 4).clamp(MIN_ELEMENT_COUNT, MAX_ELEMENT_COUNT);
        Self {
            heights: (0..element_count).map(|_| AtomicU16::new(height as u16)).collect(),
            newest_height: height.into(),
        }
    }

    /// Notes the changes of the next block, before any reader can see that block.
    pub fn add_delta<R>(&self, height: u64, delta: &TableDelta<R>) {
        self.newest_height.store(height, Ordering::Relaxed);
        for (index, _) in &delta.0 {
            self.heights[*index as usize % self.heights.len()].store(height as u16, Ordering::Release);
        }
    }

    /// Returns a height above which no visible block has changed the record at `index`.
    pub fn get_last_change_bound(&self, index: u32) -> u64 {
        let low_bits = self.heights[index as usize % self.heights.len()].load(Ordering::Acquire);
        let newest_height = self.newest_height.load(Ordering::Relaxed);
        newest_height - u64::from((newest_height as u16).wrapping_sub(low_bits))
    }
}

/// The indexes of the two tables that admission reads for every transaction.
pub(crate) struct ChangeIndexes {
    pub wallets: ChangeIndex,
    pub accounts: ChangeIndex,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bound_is_never_below_the_last_change() {
        let index = ChangeIndex::new(10, 65_530);
        index.add_delta(65_531, &TableDelta(vec![(1, ()), (2, ())]));
        index.add_delta(65_540, &TableDelta(vec![(2 + MIN_ELEMENT_COUNT as u32, ())]));
        assert_eq!([0, 1, 2].map(|record| index.get_last_change_bound(record)), [65_530, 65_531, 65_540]);
        index.add_delta::<()>(140_000, &TableDelta(vec![]));
        assert_eq!(index.get_last_change_bound(1), 65_531 + 65_536);
    }
}
