//! The time that the API reports for a block, computed from the headers as `docs/api.md` defines it.

use std::collections::VecDeque;

use mesa_auditor::BlockHeader;
use serde::Deserialize;

/// About 44 minutes of blocks at 10 ms slots.
const MAX_KNOWN_TIMES: usize = 1 << 18;

/// The fields of `genesis.json` that block times depend on.
#[derive(Deserialize)]
pub(crate) struct ClockParameters {
    slot_duration_ms: u64,
    validators: Vec<Stake>,
}

#[derive(Deserialize, PartialEq)]
struct Stake {
    stake: u64,
}

/// The last values of a sequence.
struct Recent<T>(VecDeque<T>);

impl<T> Recent<T> {
    /// Appends `value`, and returns whether there are `capacity` values now.
    fn push_value(&mut self, value: T, capacity: usize) -> bool {
        if self.0.len() == capacity {
            self.0.pop_front();
        }
        self.0.push_back(value);
        self.0.len() == capacity
    }
}

pub(crate) struct Clock {
    /// The number of headers in a median, and of medians in a maximum.
    block_count: usize,
    slot_duration_ms: u64,
    last_height: u64,
    timestamps: Recent<u64>,
    medians: Recent<u128>,
    times: Recent<u64>,
}

impl Clock {
    pub fn new(ClockParameters { slot_duration_ms, validators }: ClockParameters) -> Self {
        let has_equal_stakes = validators.windows(2).all(|pair| pair[0] == pair[1]);
        let rotation_blocks = 4 * validators.len() * if has_equal_stakes { 1 } else { 8 };
        let block_count = if validators.len() == 1 { 1 } else { rotation_blocks.clamp(32, 256) + 1 };
        Self::with_block_count(block_count, slot_duration_ms)
    }

    fn with_block_count(block_count: usize, slot_duration_ms: u64) -> Self {
        let (timestamps, medians, times) = (Recent([].into()), Recent([].into()), Recent([].into()));
        Self { block_count, slot_duration_ms, last_height: 0, timestamps, medians, times }
    }

    pub fn add_header(&mut self, header: &BlockHeader) {
        if header.height != self.last_height + 1 {
            *self = Self::with_block_count(self.block_count, self.slot_duration_ms);
        }
        self.last_height = header.height;
        if !self.timestamps.push_value(header.timestamp_ms, self.block_count) {
            return;
        }
        let estimate_time =
            |(timestamp, age): (&u64, u128)| u128::from(*timestamp) + age * u128::from(self.slot_duration_ms);
        let mut estimates = Vec::from_iter(self.timestamps.0.iter().rev().zip(0..).map(estimate_time));
        let median = *estimates.select_nth_unstable(self.block_count / 2).1;
        if self.medians.push_value(median, self.block_count) {
            let time = self.medians.0.iter().copied().fold(0, u128::max);
            self.times.push_value(time.try_into().unwrap_or(u64::MAX), MAX_KNOWN_TIMES);
        }
    }

    pub fn is_in_first_window(&self, height: u64) -> bool {
        height <= self.block_count as u64
    }

    /// Returns `None` unless all headers that determine the time at `height` were added.
    pub fn find_time(&self, height: u64) -> Option<u64> {
        let age = usize::try_from(self.last_height.checked_sub(height)?).ok()?;
        self.times.0.iter().rev().nth(age).copied()
    }
}
