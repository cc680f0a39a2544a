//! Runs the replica's latency tracer on its own thread, on a sample of this validator's transactions.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use mesa_replica::{LatencyCause, LatencyTable, LatencyTotals, LatencyTracer, TraceEvent};
use mesa_rpc::{Admission, Refusal};
use parking_lot::Mutex;

/// One in this many submitted transactions is traced.
const SAMPLING_INTERVAL: usize = 16;
/// The thread collects events at this interval, so that posting one wakes nobody.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(100);
/// Further events are dropped.
const QUEUE_CAPACITY: usize = 8_192;
/// The recent samples are those of the last one to two of these intervals.
const RECENT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Tables {
    total: LatencyTable,
    current: LatencyTable,
    previous: LatencyTable,
}

#[derive(Default)]
pub(crate) struct LatencyTrace {
    events: Mutex<Vec<(Instant, TraceEvent)>>,
    submitted_count: AtomicUsize,
    tables: Mutex<Tables>,
}

impl LatencyTrace {
    pub fn post_event(&self, event: TraceEvent) {
        let mut events = self.events.lock();
        if events.len() < QUEUE_CAPACITY {
            events.push((Instant::now(), event));
        }
    }

    /// Records a delay from `start` until now.
    pub fn record_delay(&self, cause: LatencyCause, start: Instant) {
        if let Some(event) = TraceEvent::from_delay(cause, start.elapsed()) {
            self.post_event(event);
        }
    }

    /// Traces a sample of the transactions whose admission began at `start`.
    pub fn sample_admissions(&self, results: &[Result<Admission, Refusal>], start: Instant) {
        let offset = self.submitted_count.fetch_add(results.len(), Ordering::Relaxed).wrapping_neg()
            % SAMPLING_INTERVAL;
        for Admission { summary, .. } in results.iter().skip(offset).step_by(SAMPLING_INTERVAL).flatten() {
            let (wallet, nonce) = (summary.sequence.wallet, summary.nonce);
            self.post_event(TraceEvent::Admitted { wallet, nonce, duration: start.elapsed() });
        }
    }

    /// Returns all samples since the start, and the sums of the slowest 1% of the recent ones.
    pub fn read_totals(&self) -> (LatencyTable, LatencyTotals) {
        let tables = self.tables.lock();
        let mut recent = tables.previous.clone();
        recent.merge_table(&tables.current);
        (tables.total.clone(), recent.sum_slowest(LatencyTable::TAIL_SHARE))
    }

    pub fn run_tracer(&self, start: Instant) -> ! {
        let (mut tracer, mut events, mut interval_start) = (LatencyTracer::default(), Vec::new(), start);
        loop {
            std::thread::sleep(COLLECTION_INTERVAL);
            std::mem::swap(&mut events, &mut self.events.lock());
            let mut tables = self.tables.lock();
            if interval_start.elapsed() >= RECENT_INTERVAL {
                (tables.previous, interval_start) = (std::mem::take(&mut tables.current), Instant::now());
            }
            for sample in events.drain(..).flat_map(|(time, event)| tracer.handle_event(time - start, event))
            {
                tables.total.add_sample(&sample);
                tables.current.add_sample(&sample);
            }
        }
    }
}
