//! The end of a lifetime, as a slot or as a block time (specification, "Deadlines").

use crate::{BlockHeader, Slot};

/// The slot and the time of a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockClock {
    /// The block's slot.
    pub slot: Slot,
    /// The block's time in Unix milliseconds.
    pub time_ms: u64,
}

impl BlockClock {
    /// The clock at which every expiry is due.
    pub const MAX: Self = Self { slot: Slot(u64::MAX), time_ms: u64::MAX };

    /// Returns the earliest clock that a child of this block can have.
    #[inline]
    pub fn get_next(self) -> Self {
        Self { slot: Slot(self.slot.0 + 1), ..self }
    }

    /// Lowers the field in the unit of `expiry` to it. From [`Self::MAX`], that keeps a lower bound of many expiries.
    #[inline]
    pub fn lower_to(&mut self, expiry: Expiry) {
        match expiry {
            Expiry::Slot(slot) => self.slot = self.slot.min(slot),
            Expiry::Deadline(deadline_ms) => self.time_ms = self.time_ms.min(deadline_ms),
        }
    }

    /// Whether an expiry that was passed to [`Self::lower_to`] of `bound` is due.
    #[inline]
    pub fn has_reached(self, bound: Self) -> bool {
        self.slot >= bound.slot || self.time_ms >= bound.time_ms
    }
}

impl BlockHeader {
    /// Returns the values with which this block's execution compares an [`Expiry`].
    #[inline]
    pub fn get_clock(&self) -> BlockClock {
        BlockClock { slot: self.slot, time_ms: self.timestamp_ms }
    }
}

/// When a transaction, hold or order ends, or a scheduled cancel runs. Every slot sorts before every deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Expiry {
    /// An `expiry_slot` or a `cancel_at_slot`.
    Slot(Slot),
    /// A `deadline_ms`, from rules version 7.
    Deadline(u64),
}

impl Expiry {
    /// Interprets a stored field by its `is_timed` flag.
    #[inline]
    pub fn from_field(value: u64, is_timed: bool) -> Self {
        if is_timed { Self::Deadline(value) } else { Self::Slot(Slot(value)) }
    }

    /// Returns the slot or the deadline.
    #[inline]
    pub fn get_value(self) -> u64 {
        let (Self::Slot(Slot(value)) | Self::Deadline(value)) = self;
        value
    }

    /// Returns the slot, unless it is a deadline.
    pub fn get_slot(self) -> Option<Slot> {
        (!self.is_timed()).then_some(Slot(self.get_value()))
    }

    /// Returns the last slot that does not end it. No slot ends a deadline, so code that has a block's time uses
    /// [`Self::is_due`] instead.
    #[inline]
    pub fn get_last_slot(self) -> Slot {
        self.get_slot().unwrap_or(Slot(u64::MAX))
    }

    /// Returns the deadline, unless it is a slot.
    pub fn get_deadline_ms(self) -> Option<u64> {
        self.is_timed().then_some(self.get_value())
    }

    /// Whether it is a deadline.
    #[inline]
    pub fn is_timed(self) -> bool {
        matches!(self, Self::Deadline(_))
    }

    /// Returns `None` for the value 0, which an order and a seat store if they have no expiry.
    #[inline]
    pub fn to_nonzero(self) -> Option<Self> {
        (self.get_value() != 0).then_some(self)
    }

    /// Whether it is too late to run, capture or fill in the block of `clock`. An `expiry_slot` itself is not.
    #[inline]
    pub fn has_passed(self, clock: BlockClock) -> bool {
        match self {
            Self::Slot(slot) => slot < clock.slot,
            Self::Deadline(deadline_ms) => deadline_ms <= clock.time_ms,
        }
    }

    /// Whether the block of `clock` has reached it, so that the end of that block removes its record.
    #[inline]
    pub fn is_due(self, clock: BlockClock) -> bool {
        self <= self.get_current(clock)
    }

    /// Returns the value of `clock` in this expiry's unit.
    #[inline]
    pub fn get_current(self, clock: BlockClock) -> Self {
        if self.is_timed() { Self::Deadline(clock.time_ms) } else { Self::Slot(clock.slot) }
    }
}

impl From<Slot> for Expiry {
    #[inline]
    fn from(slot: Slot) -> Self {
        Self::Slot(slot)
    }
}

impl std::fmt::Display for Expiry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Slot(slot) => write!(formatter, "slot {slot}"),
            Self::Deadline(deadline_ms) => write!(formatter, "block time {deadline_ms} ms"),
        }
    }
}
