//! The hosts' system clocks. They are independent of the skewed clocks that drive the timers.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use mesa_consensus::{ClockReading, ClockSource};

use crate::simulation::Simulation;

/// The true Unix time at a virtual time of zero.
const START_TIME_MS: u64 = 1_800_000_000_000;

/// Returns the true Unix time at the virtual time `now`.
pub(crate) fn get_true_time_ms(now: Duration) -> u64 {
    START_TIME_MS + now.as_millis() as u64
}

#[derive(Default)]
pub(crate) struct SystemClock {
    uptime_ms: AtomicU64,
    error_ms: AtomicI64,
    /// The time that the monotonic clock has not counted.
    uncounted_ms: AtomicU64,
}

impl SystemClock {
    pub fn advance_to(&self, now: Duration) {
        self.uptime_ms.store(now.as_millis() as u64, Ordering::Relaxed);
    }
}

impl ClockSource for SystemClock {
    fn read_clocks(&self) -> ClockReading {
        let (uptime_ms, error_ms) =
            (self.uptime_ms.load(Ordering::Relaxed), self.error_ms.load(Ordering::Relaxed));
        ClockReading {
            uptime_ms: uptime_ms.saturating_sub(self.uncounted_ms.load(Ordering::Relaxed)),
            system_time_ms: (START_TIME_MS + uptime_ms).saturating_add_signed(error_ms),
        }
    }
}

impl Simulation {
    /// Steps the system clock of `process` to the true time plus `error_ms`. The error outlasts a restart.
    pub fn set_clock_error(&mut self, process: usize, error_ms: i64) {
        self.processes[process].system_clock.error_ms.store(error_ms, Ordering::Relaxed);
    }

    /// Omits a stall of `duration_ms` from the uptime of `process`, as a hypervisor that pauses a virtual machine does.
    /// The system clock stays correct, so the process observes a step.
    pub fn pause_monotonic_clock(&mut self, process: usize, duration_ms: u64) {
        self.processes[process].system_clock.uncounted_ms.fetch_add(duration_ms, Ordering::Relaxed);
    }

    /// Makes `process` add `offset_ms` to its timestamps and ack every timestamp, until `offset_ms` is 0 again.
    pub fn forge_timestamps(&mut self, process: usize, offset_ms: i64) {
        let process = &mut self.processes[process];
        process.core_faults.timestamp_offset_ms = offset_ms;
        if let Some(running) = &mut process.running {
            running.replica.set_faults(process.core_faults.clone());
        }
    }

    /// Returns the true Unix time.
    pub fn get_true_time_ms(&self) -> u64 {
        get_true_time_ms(self.now)
    }

    /// Returns by how much the time of the highest confirmed block is ahead of the true time.
    pub fn get_time_error_ms(&self) -> i64 {
        let time_ms = self.list_confirmed_headers().last().map_or(0, |header| header.timestamp_ms);
        time_ms.wrapping_sub(get_true_time_ms(self.now)) as i64
    }
}
