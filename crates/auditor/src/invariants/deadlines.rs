//! The invariants' own comparisons of a deadline with a block.

use crate::block::BlockHeader;
use crate::records::Deadline;

/// Whether nothing with this deadline may run, be captured or be filled in the block.
#[inline]
pub fn is_past(header: &BlockHeader, deadline: Deadline) -> bool {
    match deadline.is_timed {
        true => header.timestamp_ms >= deadline.value,
        false => header.slot > deadline.value,
    }
}

/// Whether the block has reached a deadline other than 0, so that its end may remove a record that has it.
#[inline]
pub fn is_reached(header: &BlockHeader, deadline: Deadline) -> bool {
    (1..=if deadline.is_timed { header.timestamp_ms } else { header.slot }).contains(&deadline.value)
}

/// The earliest slot and the earliest time among some deadlines, each less 1 so that `u64::MAX` can mean none.
pub type Earliest = [u64; 2];

pub const NO_DEADLINE: Earliest = [u64::MAX; 2];

#[inline]
pub fn summarize_deadline(deadline: Deadline) -> Earliest {
    let value = deadline.value.wrapping_sub(1);
    if deadline.is_timed { [u64::MAX, value] } else { [value, u64::MAX] }
}

#[inline]
pub fn merge_deadlines(left: Earliest, right: Earliest) -> Earliest {
    [left[0].min(right[0]), left[1].min(right[1])]
}

/// Whether `is_reached` holds for one of the deadlines.
#[inline]
pub fn is_any_reached(header: &BlockHeader, [slot, time_ms]: Earliest) -> bool {
    slot < header.slot || time_ms < header.timestamp_ms
}
