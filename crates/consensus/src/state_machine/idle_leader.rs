//! Abandons the window of a leader that sends no block, in an overlay (W8).
//!
//! The deadlines of W5 need a clock that ticks twice a slot, and they count the wait for certificates, which takes
//! several slots in an overlay when many aggregators are down. This rule counts only the wait for the leader.

use std::time::Duration;

use mesa_types::Slot;

use super::Core;
use crate::window::get_window;

/// The idle timeout is at least this fraction of the window's timeout: 2.5 slots by default.
const IDLE_TIMEOUT_DIVISOR: u32 = 4;
/// After this many TIMEOUTs without a confirmation, every leader gets the whole timeout again.
const MAX_IDLE_TIMEOUT_COUNT: u32 = 6;

/// Measures the waits for a leader's next block.
#[derive(Clone, Default)]
pub(super) struct IdleTimer {
    /// The highest acked or certified slot.
    slot: Slot,
    /// Since when no acked block of the current window has awaited its certificate.
    idle_since: Option<Duration>,
    /// The longest recent wait that a block ended. It loses a sixteenth per block.
    peak_wait: Duration,
}

impl Core {
    /// Follows our ACKs and certificates. The window's timer has run since `started_at`.
    pub(super) fn advance_idle_timer(&mut self, started_at: Duration) {
        let (acked_slot, certified_slot) =
            (self.state.last_acked.slot, self.state.highest_certificate.get_slot());
        let is_idle = acked_slot <= certified_slot || get_window(acked_slot) < self.state.get_window();
        let (timer, slot) = (&mut self.timer.idle, acked_slot.max(certified_slot));
        if std::mem::replace(&mut timer.slot, slot) < slot {
            let wait = timer.idle_since.take().map_or(Duration::ZERO, |time| self.now - time.max(started_at));
            timer.peak_wait = wait.max(timer.peak_wait * 15 / 16).min(self.protocol.window_timeout);
        }
        timer.idle_since = is_idle.then(|| timer.idle_since.unwrap_or(self.now).max(started_at));
    }

    /// W8: returns when the wait for the next block ends a window whose whole timeout is `timeout`.
    pub(super) fn compute_idle_expiry(&self, timeout: Duration) -> Option<Duration> {
        let IdleTimer { idle_since, peak_wait, .. } = self.timer.idle;
        let is_active =
            self.config.uses_idle_timeout && self.timer.get_backoff_steps() < MAX_IDLE_TIMEOUT_COUNT;
        let idle_timeout =
            (timeout / IDLE_TIMEOUT_DIVISOR).max(peak_wait.max(self.protocol.slot_duration) * 2);
        idle_since.filter(|_| is_active).map(|time| time + idle_timeout)
    }
}
