//! Samples the load machine every second, because a starved one sends late, and that counts as latency.

use std::sync::Arc;
use std::time::Duration;

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats, ProcResult, WithCurrentSystemInfo};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::LoadContext;
use crate::histogram::Percentiles;
use crate::measurements::{Measurements, SECOND_US};

/// What one load generator consumed and suffered during the timed phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GeneratorUsage {
    /// The index of its shard.
    pub shard: usize,
    /// The mean number of cores that the process used.
    pub busy_cores: f64,
    /// The mean number of the machine's cores that its hypervisor gave to others.
    pub stolen_cores: f64,
    pub peak_memory_bytes: u64,
    /// How late it sent.
    pub scheduling_lag_ms: Percentiles,
}

#[derive(Clone, Copy)]
struct Sample {
    time_us: u64,
    busy_us: u64,
    stolen_us: u64,
    memory_bytes: u64,
}

fn read_sample(time_us: u64) -> ProcResult<Sample> {
    let (process, machine) = (Process::myself()?.stat()?, KernelStats::current()?.total);
    Ok(Sample {
        time_us,
        busy_us: (process.utime + process.stime) * SECOND_US / procfs::ticks_per_second(),
        stolen_us: machine.steal_duration().unwrap_or_default().as_micros() as u64,
        memory_bytes: process.rss_bytes().get(),
    })
}

/// Samples until `stop_signal` closes. The result has one generator, without its scheduling lag.
pub(super) async fn monitor_machine(
    context: Arc<LoadContext>,
    mut stop_signal: watch::Receiver<()>,
) -> ProcResult<Measurements> {
    tokio::time::sleep_until(context.start_time.into()).await;
    let first = read_sample(context.get_time_us())?;
    let (mut measurements, mut last, mut is_stopped) = (Measurements::default(), first, false);
    while !is_stopped {
        let sample_time = context.start_time + Duration::from_secs(last.time_us / SECOND_US + 1);
        is_stopped = tokio::time::timeout_at(sample_time.into(), stop_signal.changed()).await.is_ok();
        let previous = std::mem::replace(&mut last, read_sample(context.get_time_us())?);
        let second = measurements.get_second(previous.time_us);
        second.generator_stolen_us = last.stolen_us.saturating_sub(previous.stolen_us);
        second.generator_memory_bytes = last.memory_bytes;
    }
    let compute_cores = |time_us: u64| (time_us * 100 / (last.time_us - first.time_us).max(1)) as f64 / 100.0;
    measurements.generators.push(GeneratorUsage {
        shard: context.shard.index,
        busy_cores: compute_cores(last.busy_us - first.busy_us),
        stolen_cores: compute_cores(last.stolen_us.saturating_sub(first.stolen_us)),
        peak_memory_bytes: measurements
            .seconds
            .iter()
            .map(|second| second.generator_memory_bytes)
            .max()
            .unwrap_or(0),
        scheduling_lag_ms: Percentiles::default(),
    });
    Ok(measurements)
}
