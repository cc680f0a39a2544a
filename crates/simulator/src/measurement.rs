//! Measurements on virtual time.

use std::time::Duration;

use mesa_simulator::{BehaviorKind, Costs, Fault, Scenario, Simulation, Violation, get_percentile};
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

const VALIDATORS_PER_HOST: usize = 3;
const TRANSACTION_BYTES: u32 = 150;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(value_parser = clap::value_parser!(u16).range(65..))]
    validator_count: u16,
    /// The length of each phase.
    #[arg(long, default_value_t = 40)]
    slots: u32,
    /// Transactions per second, of 150 bytes each.
    #[arg(long, default_value_t = 1_000)]
    rate: u32,
    /// Adds phases in which about this percentage of the hosts is silent, then known to be down, then
    /// partitioned in halves, then healed.
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=50))]
    loss_percent: Option<u32>,
    /// Multiplies every CPU cost.
    #[arg(long, default_value_t = 1.0)]
    cpu_slowdown: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn measure_phase(
    simulation: &mut Simulation,
    scenario: &Scenario,
    name: &str,
    slot_count: u32,
) -> Result<(), Violation> {
    let processes = simulation.list_honest_processes();
    let get_height = |simulation: &Simulation| {
        let statuses = processes.iter().filter_map(|index| simulation.get_status(*index));
        statuses.map(|status| status.confirmed_height).min().unwrap_or(0)
    };
    let (start, start_height) = (simulation.get_report(), get_height(simulation));
    simulation.run_for(scenario.slot_duration * slot_count)?;
    let (end, block_count) = (simulation.get_report(), get_height(simulation) - start_height);
    let divisor = f64::from(slot_count) * simulation.list_honest_processes().len() as f64;
    let delays = simulation.take_confirmation_delays();
    let [p50, p99] = [50, 99]
        .map(|percent| if delays.is_empty() { 0 } else { get_percentile(&delays, percent).as_millis() });
    println!(
        "{name:<12} {block_count:>3} blocks, proposal to confirmation p50 {p50} ms, p99 {p99} ms; per validator and slot: \
         {:.1} frames and {:.1} kB sent, {:.1} ms of CPU",
        (end.packet_count - start.packet_count) as f64 / divisor,
        (end.sent_byte_count - start.sent_byte_count) as f64 / divisor / 1e3,
        (end.cpu_time - start.cpu_time).as_secs_f64() * 1e3 / divisor,
    );
    Ok(())
}

pub fn measure_network(arguments: Arguments) -> Result<(), Violation> {
    let Arguments { validator_count, slots, rate, loss_percent, cpu_slowdown, seed } = arguments;
    let mut scenario = Scenario::new_large(seed, validator_count.into());
    scenario.costs = Costs::SHARED_CORE.scale_costs(cpu_slowdown);
    scenario.padded_block_bytes = (scenario.slot_duration * rate * TRANSACTION_BYTES).as_secs() as usize;
    println!("{validator_count} validators, {slots} slots of {:?} per phase", scenario.slot_duration);
    let simulation = &mut Simulation::new(scenario.clone());
    simulation.run_for(Default::default())?;
    measure_phase(simulation, &scenario, "start", 5)?;
    measure_phase(simulation, &scenario, "no faults", slots)?;
    let Some(loss_percent) = loss_percent else { return Ok(()) };
    let (validators, mut random) =
        (scenario.list_validators(), rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed));
    let lost_hosts =
        validators.chunks(VALIDATORS_PER_HOST).filter(|_| random.random_ratio(loss_percent, 100));
    let lost: Vec<_> = lost_hosts.flatten().copied().collect();
    let phases = [
        ("silent loss", Fault::Silence(lost.clone())),
        ("known loss", Fault::Kill(lost)),
        ("partition", Fault::Disconnect(validators[..validators.len() / 2].to_vec())),
        ("healed", Fault::HealNetwork),
    ];
    phases.into_iter().try_for_each(|(name, fault)| {
        simulation.inject_fault(fault)?;
        measure_phase(simulation, &scenario, name, slots)
    })
}

/// Prints the latency with `faulty_count` validators of each behavior, and returns whether every run kept all properties.
pub fn measure_behaviors(duration: Duration, faulty_count: usize) -> bool {
    let measure_behavior = |kind| {
        let byzantine = (7..).step_by(2).take(faulty_count).map(|index| (index, kind)).collect();
        (kind, Simulation::new(Scenario::new_reference(1, byzantine)).measure_latency(duration))
    };
    let outcomes: Vec<_> = BehaviorKind::ALL.into_par_iter().map(measure_behavior).collect();
    outcomes.iter().for_each(|(kind, outcome)| println!("{kind:?}: {outcome:.0?}"));
    outcomes.iter().all(|(_, outcome)| outcome.is_ok())
}
