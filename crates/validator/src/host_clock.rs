//! The host's clocks, by which the consensus core dates and judges blocks.

use std::time::SystemTime;

use mesa_consensus::{ClockReading, ClockSource};

pub(crate) struct HostClock;

impl ClockSource for HostClock {
    fn read_clocks(&self) -> ClockReading {
        ClockReading {
            uptime_ms: mesa_rpc::read_uptime().as_millis() as u64,
            system_time_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        }
    }
}
