//! A clock that runs only while the network confirms transactions promptly.
//!
//! A validator counts as stalled when it is silent for a while on this clock. A pause of the whole network
//! therefore causes no failover, and a network with long slots gets a proportionally longer timeout.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The most that one confirmation advances the clock.
const MAX_STEP_US: u64 = 25_000;

/// Shared by all sender threads.
#[derive(Default)]
pub(crate) struct ProgressClock {
    last_confirmation_us: AtomicU64,
    progress_us: AtomicU64,
}

impl ProgressClock {
    /// Records that some validator reported a confirmation at `now_us`.
    pub fn record_confirmation(&self, now_us: u64) {
        if self.last_confirmation_us.load(Relaxed) < now_us {
            let elapsed_us = now_us.saturating_sub(self.last_confirmation_us.fetch_max(now_us, Relaxed));
            self.progress_us.fetch_add(elapsed_us.min(MAX_STEP_US), Relaxed);
        }
    }

    pub fn get_time_us(&self) -> u64 {
        self.progress_us.load(Relaxed)
    }
}
