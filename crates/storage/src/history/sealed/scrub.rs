//! Selects the stored blocks that a writer without a retention reads back.
//!
//! It prunes nothing and does not know the validators' retention, but only it can repair the damage that stops their
//! pruning. So after every 2^k volumes it reads the last 2^k, which finds damage before the blocks' age has doubled twice.

use std::ops::Range;

/// A month of idle volumes at 10 ms slots. Each block is then read eight times on average.
const MAX_PASS_VOLUMES: u64 = 1 << 14;

#[derive(Default)]
pub(super) struct ScrubProgress {
    /// The number of stored volumes at the start of the last pass.
    volume_count: Option<u64>,
    remaining_heights: Range<u64>,
}

impl ScrubProgress {
    /// Returns at most `volume_blocks` heights of the current pass, or of one that is due at the stored `last_height`.
    pub fn find_next_heights(&mut self, last_height: u64, volume_blocks: u64) -> Option<Range<u64>> {
        let volume_count = last_height / volume_blocks;
        self.remaining_heights.end = self.remaining_heights.end.min(last_height + 1);
        if self.remaining_heights.is_empty() && volume_count > 0 {
            let previous_count = self.volume_count.replace(volume_count).unwrap_or(volume_count - 1);
            // The highest changed bit is the largest power of two with a multiple among the new counts.
            let pass_volumes = MAX_PASS_VOLUMES.min(1 << (previous_count ^ volume_count).checked_ilog2()?);
            let end_count = volume_count - volume_count % pass_volumes;
            self.remaining_heights =
                end_count.saturating_sub(pass_volumes) * volume_blocks + 1..last_height + 1;
        }
        let Range { start, end } = self.remaining_heights;
        (start < end).then(|| start..end.min(start + volume_blocks))
    }

    pub fn skip_to_height(&mut self, height: u64) {
        self.remaining_heights.start = height;
    }
}
