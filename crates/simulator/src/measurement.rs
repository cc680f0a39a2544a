//! Measurements on virtual time.

use std::time::Duration;

use mesa_network::DisseminationOptions;
use mesa_simulator::{BehaviorKind, Costs, Fault, Scenario, Simulation, Violation, get_percentile};
use mesa_types::block::LATEST_RULES_VERSION;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

const VALIDATORS_PER_HOST: usize = 3;
const TRANSACTION_BYTES: u32 = 150;
/// The resolution of the longest gap between confirmations.
const SAMPLES_PER_SLOT: u32 = 8;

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
    /// The part of --rate that one wallet sends through one validator. The clients' latency is then that wallet's.
    #[arg(long, default_value_t = 0)]
    busy_wallet_rate: u32,
    /// Adds phases in which about this percentage of the hosts is silent, then known to be down, then
    /// partitioned in halves, then healed.
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=50))]
    loss_percent: Option<u32>,
    /// The number of those four phases that run.
    #[arg(long, default_value_t = 4, requires = "loss_percent")]
    fault_phases: usize,
    /// Finalized reads per second, each at a random validator.
    #[arg(long, default_value_t = 0)]
    read_rate: u32,
    /// Replaces the default slot duration.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    slot_duration_ms: Option<u64>,
    /// The number of shards of a long block. 0 selects the default.
    #[arg(long, default_value_t = 0)]
    relay_count: usize,
    /// The total length of those shards as a percentage of the block's.
    #[arg(long, default_value_t = DisseminationOptions::default().expansion_percent)]
    expansion_percent: usize,
    /// The chain's rules version.
    #[arg(long, default_value_t = LATEST_RULES_VERSION, value_parser = clap::value_parser!(u8).range(1..=i64::from(LATEST_RULES_VERSION)))]
    rules_version: u8,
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
    let count_blocks = |simulation: &Simulation| simulation.list_confirmed_headers().len();
    let (start, start_count) = (simulation.get_report(), count_blocks(simulation));
    let (step, mut gap, mut max_gap) =
        (scenario.slot_duration / SAMPLES_PER_SLOT, Duration::ZERO, Duration::ZERO);
    for _ in 0..slot_count * SAMPLES_PER_SLOT {
        let previous_count = count_blocks(simulation);
        simulation.run_for(step)?;
        max_gap = max_gap.max(gap + step);
        gap = if count_blocks(simulation) > previous_count { Duration::ZERO } else { gap + step };
    }
    let (end, block_count) = (simulation.get_report(), count_blocks(simulation) - start_count);
    let divisor = f64::from(slot_count) * simulation.list_honest_processes().len() as f64;
    let format_percentiles = |times: Vec<Duration>| match times.is_empty() {
        true => "none".to_owned(),
        false => [50, 99].map(|percent| get_percentile(&times, percent).as_millis().to_string()).join(" / "),
    };
    println!(
        "{name:<12} {block_count:>3} blocks, longest gap {} ms; p50 / p99 ms: clients {}, from the proposal {}; per \
         validator and slot: {:.1} frames and {:.1} kB sent, {:.1} ms of CPU",
        max_gap.as_millis(),
        format_percentiles(simulation.take_latencies()),
        format_percentiles(simulation.take_confirmation_delays()),
        (end.packet_count - start.packet_count) as f64 / divisor,
        (end.sent_byte_count - start.sent_byte_count) as f64 / divisor / 1e3,
        (end.cpu_time - start.cpu_time).as_secs_f64() * 1e3 / divisor,
    );
    Ok(())
}

fn build_scenario(arguments: &Arguments) -> Scenario {
    let defaults = Scenario::new_large(arguments.seed, arguments.validator_count.into());
    let slot_duration = arguments.slot_duration_ms.map_or(defaults.slot_duration, Duration::from_millis);
    let padding_rate = arguments.rate.saturating_sub(arguments.busy_wallet_rate);
    let busy_interval = Duration::from_secs(1).checked_div(arguments.busy_wallet_rate);
    Scenario {
        slot_duration,
        window_timeout: slot_duration * 10,
        costs: Costs::SHARED_CORE.scale_costs(arguments.cpu_slowdown),
        padded_block_bytes: (slot_duration * padding_rate * TRANSACTION_BYTES).as_secs() as usize,
        has_padding_backlog: true,
        dissemination: DisseminationOptions {
            relay_count: arguments.relay_count,
            expansion_percent: arguments.expansion_percent,
            ..Default::default()
        },
        has_clients: true,
        client_wallet_count: if busy_interval.is_some() { 1 } else { 20 },
        transaction_interval: busy_interval.unwrap_or(defaults.transaction_interval),
        client_failover_timeout: slot_duration * 25,
        client_max_pending_count: usize::MAX,
        outbox_capacity: 1 << 17,
        read_interval: Duration::from_secs(1)
            .checked_div(arguments.read_rate)
            .unwrap_or(Duration::from_secs(1 << 20)),
        rules_versions: defaults
            .list_validators()
            .into_iter()
            .map(|index| (index, arguments.rules_version))
            .collect(),
        ..defaults
    }
}

pub fn measure_network(arguments: Arguments) -> Result<(), Violation> {
    let Arguments { validator_count, slots, loss_percent, seed, .. } = arguments;
    let scenario = build_scenario(&arguments);
    println!("{validator_count} validators, {slots} slots of {:?} per phase", scenario.slot_duration);
    let simulation = &mut Simulation::new(scenario.clone());
    simulation.run_for(Default::default())?;
    measure_phase(simulation, &scenario, "start", 10)?;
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
    phases.into_iter().take(arguments.fault_phases).try_for_each(|(name, fault)| {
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
