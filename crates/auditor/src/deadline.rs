//! Deadlines, which are slots or times (specification, "Deadlines").

use std::collections::BTreeSet;

/// The value of an `expiry_slot`, `cancel_at_slot` or `deadline_ms` field, with its unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Deadline {
    /// Whether `value` is in milliseconds since the Unix epoch, and not a slot.
    pub is_timed: bool,
    /// In a seat or an order, 0 means that there is no deadline.
    pub value: u64,
}

impl Deadline {
    pub(crate) const NONE: Self = Self::from_slot(0);

    pub(crate) const fn from_slot(value: u64) -> Self {
        Self { is_timed: false, value }
    }

    pub(crate) const fn from_time(value: u64) -> Self {
        Self { is_timed: true, value }
    }
}

/// A block's slot and time, as the programs compare them with deadlines.
#[derive(Clone, Copy)]
pub struct Clock {
    pub slot: u64,
    pub time_ms: u64,
}

impl Clock {
    /// Returns the slot or the time, in the unit of `deadline`.
    #[inline]
    pub fn get_now(self, deadline: Deadline) -> u64 {
        if deadline.is_timed { self.time_ms } else { self.slot }
    }

    /// The specification's "below the block's slot".
    #[inline]
    pub fn has_expired(self, deadline: Deadline) -> bool {
        if deadline.is_timed { deadline.value <= self.time_ms } else { deadline.value < self.slot }
    }

    /// The specification's "from 1 to the block's slot".
    #[inline]
    pub fn is_due(self, deadline: Deadline) -> bool {
        deadline.value != 0 && deadline.value <= self.get_now(deadline)
    }
}

/// Table indexes by ascending (`is_timed`, deadline, index). It is boxed, because most markets have no deadline.
#[derive(Default)]
pub struct DeadlineQueue(Option<Box<[DeadlineSet; 2]>>);

type DeadlineSet = BTreeSet<(u64, u32)>;

impl DeadlineQueue {
    pub fn insert(&mut self, deadline: Deadline, index: u32) {
        self.0.get_or_insert_default()[usize::from(deadline.is_timed)].insert((deadline.value, index));
    }

    pub fn remove(&mut self, deadline: Deadline, index: u32) {
        if let Some(sets) = &mut self.0 {
            sets[usize::from(deadline.is_timed)].remove(&(deadline.value, index));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.as_ref().is_none_or(|sets| sets.iter().all(BTreeSet::is_empty))
    }

    /// Returns the first index whose deadline is at most the block's slot or time.
    #[inline]
    pub fn find_due(&self, clock: Clock) -> Option<u32> {
        let find_first = |(entries, now): (&DeadlineSet, u64)| {
            entries.first().filter(|(value, _)| *value <= now).map(|(_, index)| *index)
        };
        self.0.as_ref()?.iter().zip([clock.slot, clock.time_ms]).find_map(find_first)
    }
}
