//! The height at which each record last changed, so that a read goes straight to one delta or to the base state.

use std::sync::atomic::{AtomicU64, Ordering};

use mesa_memory::{MappedVec, prefetch_line};
use mesa_types::state::TableDelta;

const MIN_ELEMENT_COUNT: usize = 1 << 20;
/// At the peak load, two records of the unfinalized blocks share about 0.3% of the elements.
const MAX_ELEMENT_COUNT: usize = 1 << 22;
const POSITION_BITS: u32 = 20;
const PREFETCH_DISTANCE: usize = 16;

/// What is known about the records whose indexes have the same low bits. Heights are reduced to their low 16 bits.
#[derive(Clone, Copy)]
struct Element {
    /// The high bits of the index of the record that changed last. It is below 2^12.
    tag: u32,
    /// The height of that change.
    height: u16,
    /// The low [`POSITION_BITS`] of its position in that block's delta.
    position: u32,
    /// The height of the last change of any other of the records.
    other_height: u16,
}

impl Element {
    fn encode(self) -> u64 {
        let location = u64::from((self.tag << POSITION_BITS) | (self.position % (1 << POSITION_BITS)));
        location << 32 | u64::from(self.height) << 16 | u64::from(self.other_height)
    }

    fn decode(word: u64) -> Self {
        let location = (word >> 32) as u32;
        Self {
            tag: location >> POSITION_BITS,
            height: (word >> 16) as u16,
            position: location % (1 << POSITION_BITS),
            other_height: word as u16,
        }
    }
}

/// Where a search for a record starts.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct ChangeBound {
    /// No visible block above it has changed the record.
    pub height: u64,
    /// Where the delta of that block probably has the record.
    pub position: usize,
}

/// Records share an element once the table outgrows the index.
pub(crate) struct ChangeIndex {
    /// Their number is a power of two.
    elements: MappedVec<AtomicU64>,
    /// At least every height in `elements`.
    newest_height: AtomicU64,
}

impl ChangeIndex {
    /// Builds the index of a table that has `record_count` records after the block at `height`.
    pub fn new(record_count: usize, height: u64) -> Self {
        let mut elements = MappedVec::<u64>::new();
        elements.grow_zeroed(record_count.next_power_of_two().clamp(MIN_ELEMENT_COUNT, MAX_ELEMENT_COUNT));
        elements.fill(
            Element { tag: 0, height: height as u16, position: 0, other_height: height as u16 }.encode(),
        );
        Self { elements: elements.into_atomic(), newest_height: height.into() }
    }

    /// Returns the element and the tag of the record at `index`.
    #[inline]
    fn locate_element(&self, index: u32) -> (&AtomicU64, u32) {
        (
            &self.elements[index as usize & (self.elements.len() - 1)],
            index >> self.elements.len().trailing_zeros(),
        )
    }

    #[inline]
    pub fn prefetch_element(&self, index: u32) {
        prefetch_line(self.locate_element(index).0.as_ptr().cast());
    }

    /// Notes the changes of the next block, before any reader can see that block. One thread calls it at a time.
    pub fn add_delta<R>(&self, height: u64, delta: &TableDelta<R>) {
        self.newest_height.store(height, Ordering::Relaxed);
        for (position, (index, _)) in delta.0.iter().enumerate() {
            delta.0.get(position + PREFETCH_DISTANCE).inspect(|(index, _)| self.prefetch_element(*index));
            let (word, tag) = self.locate_element(*index);
            let previous = Element::decode(word.load(Ordering::Relaxed));
            let other_height = if previous.tag == tag { previous.other_height } else { previous.height };
            let element = Element { tag, height: height as u16, position: position as u32, other_height };
            word.store(element.encode(), Ordering::Release);
        }
    }

    #[inline]
    pub fn get_change_bound(&self, index: u32) -> ChangeBound {
        let (word, tag) = self.locate_element(index);
        let element = Element::decode(word.load(Ordering::Acquire));
        let low_bits = if element.tag == tag { element.height } else { element.other_height };
        let newest_height = self.newest_height.load(Ordering::Relaxed);
        let height = newest_height - u64::from((newest_height as u16).wrapping_sub(low_bits));
        ChangeBound { height, position: element.position as usize }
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

    const ALIAS: u32 = MIN_ELEMENT_COUNT as u32;

    #[test]
    fn the_bound_is_never_below_the_last_change() {
        let index = ChangeIndex::new(10, 65_530);
        index.add_delta(65_531, &TableDelta(vec![(1, ()), (2, ())]));
        index.add_delta(65_540, &TableDelta(vec![(2 + ALIAS, ())]));
        index.add_delta(65_541, &TableDelta(vec![(2 + ALIAS, ()), (u32::MAX, ())]));
        let heights = [0, 1, 2, 2 + ALIAS, 2 + 2 * ALIAS].map(|record| index.get_change_bound(record).height);
        assert_eq!(heights, [65_530, 65_531, 65_531, 65_541, 65_531]);
        assert_eq!(index.get_change_bound(u32::MAX), ChangeBound { height: 65_541, position: 1 });
        index.add_delta::<()>(140_000, &TableDelta(vec![]));
        assert_eq!(index.get_change_bound(1).height, 65_531 + 65_536);
    }

    #[test]
    fn a_record_has_the_height_of_a_block_in_which_an_alias_follows_it() {
        let index = ChangeIndex::new(10, 0);
        index.add_delta(1, &TableDelta(vec![(5, ()), (5 + ALIAS, ()), (5 + 2 * ALIAS, ())]));
        assert_eq!([5, 5 + ALIAS, 5 + 2 * ALIAS].map(|record| index.get_change_bound(record).height), [1; 3]);
    }
}
