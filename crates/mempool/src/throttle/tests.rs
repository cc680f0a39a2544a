//! Closes the loop with a model of pipelined executors, which are busy during a block's whole latency.

use super::*;

const INTERVAL_MS: u64 = 10;
const CERTIFICATE_MS: u64 = 20;
/// The time from a block's certificate to its confirmation on idle machines.
const VOTE_MS: u64 = 17;
/// In cost per millisecond.
const CAPACITY: f64 = 100_000.0;

/// A block's slot, and when it is certified, executed and confirmed.
type BlockTimes = (Slot, [u64; 3]);

struct Network {
    throttle: Throttle,
    time_ms: u64,
    blocks: VecDeque<BlockTimes>,
    /// When the slowest stage has finished the blocks so far.
    stage_end_ms: f64,
    capacity: f64,
}

impl Network {
    fn start() -> Self {
        let throttle = Throttle::new(4_000_000);
        let mut network =
            Self { throttle, time_ms: 0, blocks: VecDeque::new(), stage_end_ms: 0.0, capacity: CAPACITY };
        network.run_load(0.1, 0, 2_000);
        network
    }

    /// Offers `load` times [`CAPACITY`]. Waiting for cores adds half to all of `latency_ms` to a block, whatever its cost.
    /// Returns the packed fraction of [`CAPACITY`], and the longest time from packing a block until it is confirmed.
    fn run_load(&mut self, load: f64, latency_ms: u64, duration_ms: u64) -> (f64, u64) {
        let (mut total_cost, mut max_delay_ms) = (0.0, 0);
        for time_ms in self.time_ms..self.time_ms + duration_ms {
            let mut progress = self.throttle.progress;
            for (slot, [certified_ms, _, confirmed_ms]) in &self.blocks {
                progress.certified_slot =
                    if *certified_ms <= time_ms { *slot } else { progress.certified_slot };
                progress.confirmed_slot =
                    if *confirmed_ms <= time_ms { *slot } else { progress.confirmed_slot };
            }
            self.blocks.retain(|(_, times)| times[2] > time_ms);
            self.throttle.handle_progress(ChainProgress {
                time: Duration::from_millis(time_ms),
                is_executing: self.blocks.iter().any(|(_, times)| times[1] > time_ms),
                block_interval: Duration::from_millis(INTERVAL_MS),
                ..progress
            });
            if time_ms % INTERVAL_MS == 0 {
                let slot = Slot(time_ms / INTERVAL_MS + 1);
                let target = self.throttle.compute_target(Duration::ZERO).unwrap_or(u64::MAX);
                let cost = (load * CAPACITY * INTERVAL_MS as f64).min(target as f64);
                self.throttle.push_block(BlockId::default(), slot, cost, cost as usize / 2);
                self.stage_end_ms = self.stage_end_ms.max(time_ms as f64) + cost / self.capacity;
                let noise_ms = latency_ms * (slot.0 / 4 * 7 % 11) / 20;
                let executed_ms = self.stage_end_ms as u64 + latency_ms / 2 + noise_ms;
                let previous_ms = self.blocks.back().map_or(0, |(_, times)| times[2]);
                let confirmed_ms = previous_ms.max(executed_ms.max(time_ms + CERTIFICATE_MS) + VOTE_MS);
                self.blocks.push_back((slot, [time_ms + CERTIFICATE_MS, executed_ms, confirmed_ms]));
                (total_cost, max_delay_ms) = (total_cost + cost, max_delay_ms.max(confirmed_ms - time_ms));
            }
        }
        self.time_ms += duration_ms;
        (total_cost / duration_ms as f64 / CAPACITY, max_delay_ms)
    }
}

#[test]
fn latency_that_no_target_removes_keeps_the_rate() {
    for (load, latency_ms) in [(0.8, 60), (0.8, 100), (0.8, 160), (2.0, 60), (2.0, 100), (2.0, 160)] {
        let mut network = Network::start();
        network.run_load(load, latency_ms, 3_000);
        let (rate, _) = network.run_load(load, latency_ms, 20_000);
        assert!(rate >= 0.9 * load.min(1.0), "load {load}, latency {latency_ms} ms: rate {rate}");
    }
}

#[test]
fn overload_has_a_short_queue_also_after_the_capacity_has_fallen() {
    let mut network = Network::start();
    for capacity in [1.0, 0.5, 1.0] {
        network.capacity = capacity * CAPACITY;
        network.run_load(3.0, 0, 6_000);
        let (rate, max_delay_ms) = network.run_load(3.0, 0, 10_000);
        assert!(
            rate >= 0.95 * capacity && max_delay_ms <= 90,
            "capacity {capacity}: {rate}, {max_delay_ms} ms"
        );
    }
}
