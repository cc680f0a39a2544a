//! Samples a validator's progress and its server, for the inputs of its condition that depend on a duration.

use std::time::{Duration, Instant};

use mesa_types::{Genesis, Slot};

use super::Monitor;
use super::overload::{AdmissionSample, OverloadDetector};
use crate::health::ServiceObservations;

/// Longer than the longest window timeout (W3), so that one dead leader is not a stall.
const STALL_WINDOW_TIMEOUTS: u32 = 25;

pub(super) fn compute_stall_timeout(genesis: &Genesis) -> Duration {
    Duration::from_millis(genesis.window_timeout_ms) * STALL_WINDOW_TIMEOUTS
}

#[derive(Default)]
pub(super) struct ServiceObserver {
    overload_detector: OverloadDetector,
    /// The confirmed slot, and when it was first observed.
    progress: Option<(Slot, Instant)>,
    /// Since when the server has marked its answers as stale.
    stale_start_time: Option<Instant>,
}

impl ServiceObserver {
    pub fn observe_service(&mut self, monitor: &Monitor) -> ServiceObservations {
        let (node, server, now) = (&monitor.node, &monitor.sources.server, Instant::now());
        let has_timed_out = |time| now - time > compute_stall_timeout(&node.membership.identity.genesis);
        let slot = node.get_confirmed_slot();
        self.progress.take_if(|(observed_slot, _)| *observed_slot != slot);
        let (_, progress_time) = *self.progress.get_or_insert((slot, now));
        self.stale_start_time = server.get_staleness().map(|_| self.stale_start_time.unwrap_or(now));
        let statistics = server.get_statistics();
        let sample = AdmissionSample {
            is_mempool_full: node.mempool.outbox.lock().get_occupancy() >= monitor.mempool_capacity,
            admitted_count: statistics.admitted_count,
            overloaded_count: statistics.overloaded_count,
        };
        ServiceObservations {
            stalled_slot: has_timed_out(progress_time).then_some(slot),
            is_stale: self.stale_start_time.is_some_and(has_timed_out),
            is_overloaded: self.overload_detector.observe_sample(sample, now),
        }
    }
}
