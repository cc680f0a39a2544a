//! Table indexes in the order in which the end of a block takes their records.

use std::collections::BTreeSet;

use mesa_types::{BlockClock, Expiry};

/// The `(slot, index)` pairs, and then the `(deadline, index)` pairs.
#[derive(Default)]
pub(crate) struct ExpiryQueue([BTreeSet<(u64, u32)>; 2]);

impl ExpiryQueue {
    pub(crate) fn insert_index(&mut self, expiry: Expiry, index: u32) {
        self.0[usize::from(expiry.is_timed())].insert((expiry.get_value(), index));
    }

    pub(crate) fn remove_index(&mut self, expiry: Expiry, index: u32) {
        self.0[usize::from(expiry.is_timed())].remove(&(expiry.get_value(), index));
    }

    /// Iterates over the indexes that are due in the block of `clock`, in order.
    pub(crate) fn iter_due(&self, clock: BlockClock) -> impl Iterator<Item = u32> {
        let [slots, deadlines] = &self.0;
        slots
            .range(..=(clock.slot.0, u32::MAX))
            .chain(deadlines.range(..=(clock.time_ms, u32::MAX)))
            .map(|(_, index)| *index)
    }

    /// Returns the first of [`Self::iter_due`], with its expiry.
    #[inline]
    pub(crate) fn find_due(&self, clock: BlockClock) -> Option<(Expiry, u32)> {
        [false, true].into_iter().find_map(|is_timed| {
            let (value, index) = *self.0[usize::from(is_timed)].first()?;
            Some((Expiry::from_field(value, is_timed), index)).filter(|(expiry, _)| expiry.is_due(clock))
        })
    }
}
