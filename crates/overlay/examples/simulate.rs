//! Measures a network on virtual time: `cargo run --release -p mesa-overlay --example simulate -- 3000`.

#![allow(dead_code, reason = "the tests use the rest of the simulation")]

#[path = "../tests/simulation/mock.rs"]
mod mock;
#[path = "../tests/simulation/network.rs"]
mod network;

use clap::Parser;
use network::{Behavior, Network};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[derive(Parser)]
struct Arguments {
    validator_count: usize,
    /// The length of each phase.
    #[arg(long, default_value_t = 40)]
    slots: u32,
    /// Transactions per second, of 150 bytes each.
    #[arg(long, default_value_t = 1_000)]
    rate: u32,
    /// Adds phases in which about this percentage of the hosts is silent, then known to be down, then
    /// partitioned in halves, then healed.
    #[arg(long)]
    loss_percent: Option<u32>,
    /// Multiplies every CPU cost.
    #[arg(long, default_value_t = 1.0)]
    cpu_slowdown: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn measure_phase(network: &mut Network, name: &str, slot_count: u32) {
    network.measurements = Default::default();
    let start_height = network.get_confirmed_height();
    network.run_slots(slot_count);
    let block_count = network.get_confirmed_height() - start_height;
    let divisor = f64::from(slot_count) * network.iter_honest().count() as f64;
    let measurements = &mut network.measurements;
    measurements.confirmation_delays.sort_unstable();
    let delays = &measurements.confirmation_delays;
    let [p50, p99] =
        [50, 99].map(|percent| delays.get(delays.len() * percent / 100).map_or(0, |delay| delay.as_millis()));
    println!(
        "{name:<12} {block_count:>3} blocks, proposal to confirmation p50 {p50} ms, p99 {p99} ms; per validator and slot: \
         {:.1} frames and {:.1} kB sent, {:.1} ms of CPU",
        measurements.frame_count as f64 / divisor,
        measurements.byte_count as f64 / divisor / 1e3,
        measurements.cpu_time.as_secs_f64() * 1e3 / divisor,
    );
}

fn main() {
    let Arguments { validator_count, slots, rate, loss_percent, cpu_slowdown, seed } = Arguments::parse();
    let mut network = Network::new(validator_count, seed, |_| Behavior::Honest);
    network.cpu_slowdown = cpu_slowdown;
    network.payload_bytes = (network.slot_duration * rate * 150).as_secs() as usize;
    println!("{validator_count} validators, {slots} slots of {:?} per phase", network.slot_duration);
    measure_phase(&mut network, "start", 5);
    measure_phase(&mut network, "no faults", slots);
    let Some(loss_percent) = loss_percent else { return };
    let mut random = SmallRng::seed_from_u64(seed);
    let lost_hosts: Vec<_> =
        (0..validator_count.div_ceil(3)).map(|_| random.random_ratio(loss_percent, 100)).collect();
    for (name, behavior) in [("silent loss", Behavior::Silent), ("known loss", Behavior::Crashed)] {
        (0..validator_count)
            .filter(|index| lost_hosts[index / 3])
            .for_each(|index| network.set_behavior(index, behavior));
        measure_phase(&mut network, name, slots);
    }
    network.set_partition(validator_count / 2);
    measure_phase(&mut network, "partition", slots);
    network.set_partition(0);
    measure_phase(&mut network, "healed", slots);
}
