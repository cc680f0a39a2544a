//! The time of a block (`journal/block-time.md`). From rules version 5, it is the header's timestamp.
//!
//! An earlier block's time is derived from its ancestors. Each of the last `window` headers estimates it: its timestamp,
//! plus one slot duration per block in between. The time is the highest of the last `window` medians of those estimates.

use std::ops::Range;

use crate::{BlockHeader, Genesis, Slot};

/// From this rules version, a block's time is its header's timestamp, and is never below its parent's time.
pub const HEADER_TIME_RULES_VERSION: u8 = 5;
/// The bounds of the window, in leader windows. Below the maximum, it covers the whole leader rotation.
const MIN_LEADER_WINDOWS: u64 = 8;
const MAX_LEADER_WINDOWS: u64 = 64;
/// The longest rotation that unequal stakes cause, in leader windows per validator.
const UNEQUAL_STAKE_ROTATION_FACTOR: u64 = 8;

impl BlockHeader {
    /// Returns the block's time, or `None` if [`BlockTimeRule`] derives it.
    pub fn get_time_ms(&self) -> Option<u64> {
        (self.rules_version >= HEADER_TIME_RULES_VERSION).then_some(self.timestamp_ms)
    }
}

/// Derives the times of the blocks of rules versions 1 to 4 from header timestamps.
#[derive(Clone, Copy, Debug)]
pub struct BlockTimeRule {
    /// An odd number of blocks.
    pub window: u64,
    /// The genesis parameter.
    pub slot_duration_ms: u64,
}

impl BlockTimeRule {
    /// Returns the rule of the chain of `genesis`.
    pub fn new(genesis: &Genesis) -> Self {
        let validators = &genesis.validators;
        let has_equal_stakes = validators.iter().all(|validator| validator.stake == validators[0].stake);
        let factor = if has_equal_stakes { 1 } else { UNEQUAL_STAKE_ROTATION_FACTOR };
        let window = match validators.len() as u64 {
            1 => 1,
            count => (count * factor).clamp(MIN_LEADER_WINDOWS, MAX_LEADER_WINDOWS) * Slot::PER_WINDOW + 1,
        };
        Self { window, slot_duration_ms: genesis.slot_duration_ms }
    }

    /// Returns the highest number of timestamps that one time depends on.
    pub fn get_input_count(&self) -> usize {
        2 * self.window as usize - 1
    }

    /// Returns the heights whose timestamps give the time of `height`.
    pub fn list_input_heights(&self, height: u64) -> Range<u64> {
        (height + 2).saturating_sub(2 * self.window).max(1)..height + 1
    }

    /// Computes the highest median of the `timestamps` of consecutive blocks.
    pub fn compute_time(&self, timestamps: &[u64]) -> u64 {
        self.iter_medians(timestamps).max().expect("there is a timestamp")
    }

    /// Lists each fall of the time within the `timestamps` of consecutive blocks, as the index of the first block after
    /// it, and the times after and before it.
    pub fn list_descents(&self, timestamps: &[u64]) -> Vec<(usize, (u64, u64))> {
        let (medians, window) = (Vec::from_iter(self.iter_medians(timestamps)), self.window as usize);
        let find_descent = |(index, medians): (usize, &[u64])| {
            let (oldest, others) = medians.split_first()?;
            others
                .iter()
                .all(|median| median < oldest)
                .then(|| Some((index, (*others.iter().max()?, *oldest))))?
        };
        (2 * window - 1..).zip(medians.windows(window + 1)).filter_map(find_descent).collect()
    }

    /// Yields the median of each full window of `timestamps`, or that of all if there is none.
    fn iter_medians(&self, timestamps: &[u64]) -> impl Iterator<Item = u64> {
        let slot_duration_ms = i128::from(self.slot_duration_ms);
        let get_offset = move |index: usize| i128::from(timestamps[index]) - index as i128 * slot_duration_ms;
        let window = timestamps.len().min(self.window as usize);
        let mut offsets: Vec<_> = (0..window).map(get_offset).collect();
        offsets.sort_unstable();
        (window - 1..timestamps.len()).map(move |index| {
            if index >= window {
                offsets.remove(offsets.partition_point(|offset| *offset < get_offset(index - window)));
                offsets
                    .insert(offsets.partition_point(|offset| *offset < get_offset(index)), get_offset(index));
            }
            (offsets[(window - 1) / 2] + index as i128 * slot_duration_ms).clamp(0, u64::MAX.into()) as u64
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_800_000_000_000;
    const SLOT_DURATION_MS: u64 = 16;
    const DAY_MS: u64 = 86_400_000;

    /// Returns the times of the blocks from the first full window on, with their heights.
    fn compute_times(window: u64, timestamps: &[u64]) -> Vec<(u64, u64)> {
        let rule = BlockTimeRule { window, slot_duration_ms: SLOT_DURATION_MS };
        let compute_time = |height| {
            let heights = rule.list_input_heights(height);
            (height, rule.compute_time(&timestamps[heights.start as usize - 1..heights.end as usize - 1]))
        };
        (window..=timestamps.len() as u64).map(compute_time).collect()
    }

    #[test]
    fn faulty_third_of_the_leaders_cannot_move_or_reverse_the_time() {
        let attacks: [fn(u64, u64) -> u64; 5] = [
            |_, time| time + 2 * DAY_MS,
            |_, _| 0,
            |_, _| u64::MAX,
            |height, _| if height / 50 % 2 == 0 { u64::MAX } else { 0 },
            |height, time| time - 500 + height * 7919 % 1000,
        ];
        for (validator_count, window) in [(4, 33), (7, 33), (40, 161), (64, 257)] {
            for (index, attack) in attacks.into_iter().enumerate() {
                // Blocks take 1 ms more than a slot, and honest clocks differ by up to 10 ms.
                let get_true_time = |height: u64| START_MS + height * (SLOT_DURATION_MS + 1);
                let build_timestamp = |height: u64| match height / Slot::PER_WINDOW % validator_count {
                    leader if leader < (validator_count - 1) / 3 => attack(height, get_true_time(height)),
                    leader => get_true_time(height) + leader * 7 % 11,
                };
                let times = compute_times(window, &Vec::from_iter((1..=1500).map(build_timestamp)));
                assert!(times.is_sorted_by_key(|(_, time)| time), "attack {index} on {validator_count}");
                for (height, time) in times {
                    let error_ms = time.abs_diff(get_true_time(height));
                    assert!(error_ms <= window, "attack {index} moves height {height} by {error_ms} ms");
                }
            }
        }
    }

    #[test]
    fn descents_are_the_falls_of_the_computed_times() {
        for window in [1, 5, 33] {
            let build_timestamp = |height: u64| {
                START_MS + height * SLOT_DURATION_MS + height / 50 % 3 * DAY_MS + height * 7919 % 40
            };
            let timestamps = Vec::from_iter((1..=600).map(build_timestamp));
            let times = compute_times(window, &timestamps);
            let pairs = times.windows(2).map(|pair| (pair[1].0 as usize - 1, (pair[1].1, pair[0].1)));
            let expected = Vec::from_iter(pairs.filter(|(_, (after, before))| after < before));
            assert!(expected.len() >= 3, "window {window}");
            let rule = BlockTimeRule { window, slot_duration_ms: SLOT_DURATION_MS };
            assert_eq!(rule.list_descents(&timestamps), expected, "window {window}");
        }
    }

    #[test]
    fn time_passes_an_outage_within_half_a_window() {
        let get_true_time =
            |height| START_MS + height * SLOT_DURATION_MS + if height > 100 { DAY_MS } else { 0 };
        for (height, time) in compute_times(33, &Vec::from_iter((1..=200).map(get_true_time))) {
            let lag_ms = if (101..=116).contains(&height) { DAY_MS } else { 0 };
            assert_eq!(time, get_true_time(height) - lag_ms, "height {height}");
        }
    }
}
