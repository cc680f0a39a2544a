//! Exports what the kernel and the hypervisor have withheld from the validator's threads.
//!
//! A value that the kernel does not provide is left out.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use procfs::process::{Process, Task};
use procfs::{CpuPressure, Current, CurrentSI, IoPressure, KernelStats, MemoryPressure};
use prometheus_client::metrics::counter::ConstCounter;

use super::Scrape;

/// Each thread counter's name and description, and the kernel's units per exported unit.
const THREAD_METRICS: [(&str, &str, f64); 4] = [
    ("thread_run_seconds", "Time on a processor", 1e9),
    ("thread_wait_seconds", "Time runnable without a processor", 1e9),
    ("thread_minor_faults", "Page faults without disk access", 1.0),
    ("thread_major_faults", "Page faults with disk access", 1.0),
];

type ThreadCounters = [u64; THREAD_METRICS.len()];

/// Sums the threads of each name. The counts of a thread that has ended stay in its sum, so that no sum falls.
struct ThreadTotals {
    by_id: BTreeMap<i32, ThreadCounters>,
    by_name: BTreeMap<String, ThreadCounters>,
}

static THREAD_TOTALS: Mutex<ThreadTotals> = Mutex::new(ThreadTotals::new());

impl ThreadTotals {
    const fn new() -> Self {
        Self { by_id: BTreeMap::new(), by_name: BTreeMap::new() }
    }

    fn update_totals(&mut self, threads: impl IntoIterator<Item = (i32, String, ThreadCounters)>) {
        let previous_by_id = std::mem::take(&mut self.by_id);
        for (id, name, counters) in threads {
            let name =
                name.trim_end_matches(|character: char| character.is_ascii_digit() || character == '-');
            let totals = self.by_name.entry(name.replace(['"', '\\', '\n'], "_")).or_default();
            let previous = previous_by_id.get(&id).copied().unwrap_or_default();
            (0..totals.len())
                .for_each(|index| totals[index] += counters[index].saturating_sub(previous[index]));
            self.by_id.insert(id, counters);
        }
    }
}

fn read_thread(task: Task) -> Option<(i32, String, ThreadCounters)> {
    let (status, times) = (task.stat().ok()?, task.schedstat().ok()?);
    Some((task.tid, status.comm, [times.sum_exec_runtime, times.run_delay, status.minflt, status.majflt]))
}

pub(super) fn collect_host(scrape: &mut Scrape) {
    let mut totals = THREAD_TOTALS.lock();
    if let Ok(tasks) = Process::myself().and_then(|process| process.tasks()) {
        totals.update_totals(tasks.flatten().filter_map(read_thread));
    }
    for (index, (name, help, divisor)) in THREAD_METRICS.into_iter().enumerate() {
        let threads = totals.by_name.iter();
        let threads =
            threads.map(|(thread, counters)| (thread, ConstCounter::new(counters[index] as f64 / divisor)));
        scrape.add_family(name, help, "thread", threads);
    }
    let steal_us = KernelStats::current().ok().and_then(|statistics| {
        Some(statistics.total.steal_duration()?.as_micros() as u64 / statistics.cpu_time.len().max(1) as u64)
    });
    let stalls = [
        ("steal", steal_us),
        ("cpu_pressure", CpuPressure::current().ok().map(|pressure| pressure.some.total)),
        ("io_pressure", IoPressure::current().ok().map(|pressure| pressure.some.total)),
        ("memory_pressure", MemoryPressure::current().ok().map(|pressure| pressure.some.total)),
    ];
    scrape.add_family(
        "host_stall_seconds",
        "The mean processor's steal time, and the time in which some task of the host waited for a resource",
        "kind",
        stalls
            .into_iter()
            .filter_map(|(kind, time_us)| Some((kind, ConstCounter::new(time_us? as f64 / 1e6)))),
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pool_has_one_sum_that_keeps_its_ended_threads() {
        let mut totals = ThreadTotals::new();
        totals.update_totals([(1, "worker-0".into(), [5; 4]), (2, "worker-11".into(), [7; 4])]);
        totals.update_totals([(1, "worker-0".into(), [6; 4]), (3, "consensus".into(), [2; 4])]);
        assert_eq!(totals.by_name, [("consensus".into(), [2; 4]), ("worker".into(), [13; 4])].into());
    }
}
