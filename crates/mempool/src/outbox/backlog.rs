//! Bounds one sequence's unsent transactions by the rate at which the chain takes them.

/// A backlog is long if it exceeds what this many windows confirm, about 100 ms.
const MAX_BACKLOG_WINDOWS: u64 = 2;
/// A shorter one never is.
const MIN_BACKLOG_LENGTH: u64 = 64;
/// The limit applies once the backlog has been long for this many windows with progress, and ends as many after that.
const GRACE_WINDOWS: u8 = 8;
/// The first of those while the executors limit the blocks, because a backlog then drains slowly.
const THROTTLED_GRACE_WINDOWS: u8 = 3;

#[derive(Default)]
pub(super) struct BacklogLimit {
    /// The nonces that were confirmed in this window.
    consumed_count: u64,
    /// Their recent peak.
    window_rate: u64,
    long_window_count: u8,
    limited_window_count: u8,
}

impl BacklogLimit {
    fn get_max_length(&self) -> u64 {
        MIN_BACKLOG_LENGTH.max(self.window_rate.saturating_mul(MAX_BACKLOG_WINDOWS))
    }

    pub fn record_consumed(&mut self, nonce_count: u64) {
        self.consumed_count = self.consumed_count.saturating_add(nonce_count);
    }

    /// Ends a window, after which `length` runnable transactions are unsent. A stall is no overload, so it does not count.
    pub fn end_window(&mut self, length: u64, is_throttled: bool) {
        let consumed_count = std::mem::take(&mut self.consumed_count);
        if consumed_count == 0 {
            return;
        }
        self.window_rate = consumed_count.max(self.window_rate - self.window_rate / 4);
        let is_limited = self.limited_window_count > 0;
        // The limit itself keeps a backlog from staying above it.
        let is_long = length >= self.get_max_length() / if is_limited { 2 } else { 1 };
        self.long_window_count = if is_long { self.long_window_count.saturating_add(1) } else { 0 };
        let grace_windows = if is_throttled { THROTTLED_GRACE_WINDOWS } else { GRACE_WINDOWS };
        self.limited_window_count = match is_long && (is_limited || self.long_window_count >= grace_windows) {
            true => GRACE_WINDOWS,
            false => self.limited_window_count.saturating_sub(1),
        };
    }

    /// Whether a sequence with `length` unsent runnable transactions may add none.
    pub fn is_reached(&self, length: u64) -> bool {
        self.limited_window_count > 0 && length >= self.get_max_length()
    }
}
