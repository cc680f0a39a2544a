//! The time that the API reports for a block, computed from the headers as `docs/api.md` defines it.

use std::collections::VecDeque;

use mesa_auditor::BlockHeader;
use serde::Deserialize;

/// About 44 minutes of blocks at 10 ms slots.
const MAX_KNOWN_TIMES: usize = 1 << 18;
/// From this rules version, a block's time is its header's timestamp.
const FIRST_VERSION_WITHOUT_MEDIANS: u8 = 5;

/// The fields of `genesis.json` that block times depend on.
#[derive(Deserialize)]
struct ClockParameters {
    slot_duration_ms: u64,
    validators: Vec<Stake>,
    predecessor: Option<Predecessor>,
}

#[derive(Deserialize)]
struct Predecessor {
    block_time_ms: u64,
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

/// The times of the last consecutive blocks.
pub struct Clock {
    /// The number of headers in a median, and of medians in a maximum.
    block_count: usize,
    slot_duration_ms: u64,
    /// The time of the predecessor chain's last block.
    genesis_time_ms: Option<u64>,
    last_height: u64,
    /// The lowest added height whose time is no median.
    first_direct_height: u64,
    timestamps: Recent<u64>,
    medians: Recent<u128>,
    times: Recent<u64>,
}

impl Clock {
    /// Creates the clock of the chain whose `genesis.json` is `json`.
    pub fn from_genesis_json(json: &[u8]) -> serde_json::Result<Self> {
        let ClockParameters { slot_duration_ms, validators, predecessor } = serde_json::from_slice(json)?;
        let has_equal_stakes = validators.windows(2).all(|pair| pair[0] == pair[1]);
        let rotation_blocks = 4 * validators.len() * if has_equal_stakes { 1 } else { 8 };
        let block_count = if validators.len() == 1 { 1 } else { rotation_blocks.clamp(32, 256) + 1 };
        let mut clock = Self::with_block_count(block_count, slot_duration_ms);
        clock.genesis_time_ms = predecessor.map(|predecessor| predecessor.block_time_ms);
        Ok(clock)
    }

    fn with_block_count(block_count: usize, slot_duration_ms: u64) -> Self {
        let (timestamps, medians, times) = (Recent([].into()), Recent([].into()), Recent([].into()));
        Self {
            block_count,
            slot_duration_ms,
            genesis_time_ms: None,
            last_height: 0,
            first_direct_height: u64::MAX,
            timestamps,
            medians,
            times,
        }
    }

    /// Checks that the next block's time is not below its parent's, if its rules version requires that.
    pub fn check_order(&self, header: &BlockHeader) -> Result<(), String> {
        let parent_time_ms = match header.height {
            0 | 1 => self.genesis_time_ms,
            height => self.find_time(height - 1),
        };
        match parent_time_ms.filter(|_| header.version >= FIRST_VERSION_WITHOUT_MEDIANS) {
            Some(time_ms) if header.timestamp_ms < time_ms => Err(format!(
                "its time is {}, expected at least the preceding block's {time_ms}",
                header.timestamp_ms
            )),
            _ => Ok(()),
        }
    }

    /// Adds the next block. After a gap in the heights, the earlier times are dropped.
    pub fn add_header(&mut self, header: &BlockHeader) {
        if header.height != self.last_height + 1 {
            *self = Self::with_block_count(self.block_count, self.slot_duration_ms);
        }
        self.last_height = header.height;
        if header.version >= FIRST_VERSION_WITHOUT_MEDIANS {
            self.first_direct_height = self.first_direct_height.min(header.height);
            self.times.push_value(header.timestamp_ms, MAX_KNOWN_TIMES);
            return;
        }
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

    pub(crate) fn is_in_first_window(&self, height: u64) -> bool {
        height <= self.block_count as u64 && height <= self.first_direct_height
    }

    /// Returns `None` unless all headers that determine the time at `height` were added.
    pub(crate) fn find_time(&self, height: u64) -> Option<u64> {
        let age = usize::try_from(self.last_height.checked_sub(height)?).ok()?;
        self.times.0.iter().rev().nth(age).copied()
    }
}
