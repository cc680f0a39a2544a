//! Runs many seeds, or the model checker, for longer than the tests do.

mod measurement;
mod predict;

use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use mesa_simulator::model::{Bounds, check_model};
use mesa_simulator::{Fault, Scenario, Simulation, Size, generate_changing_scenario, generate_scenario};
use rayon::prelude::*;

/// Set RAYON_NUM_THREADS to limit the number of threads.
#[derive(Parser)]
enum Command {
    /// Simulates a range of seeds, and lists those that break a property.
    Seeds {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 1_000)]
        count: u64,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Explores every interleaving of four validators, one of them Byzantine, on every forked block tree.
    Model(Bounds),
    /// Measures latency, frames and CPU time in a network above 64 validators, three to a core.
    Measure(measurement::Arguments),
    /// Measures other clients' latency among 40 validators, for each Byzantine behavior.
    Latency {
        /// The virtual time of each run.
        #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
        seconds: u64,
        /// The number of validators with the behavior.
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(..=13))]
        faulty: u16,
    },
    /// Predicts the clients' latency on virtual machines, and shows its stages and causes.
    Predict(predict::Arguments),
    /// Prints the scenario of one seed, runs it, and prints every process's final status.
    Replay {
        seed: u64,
        #[command(flatten)]
        network: NetworkArguments,
    },
}

#[derive(clap::Args)]
struct NetworkArguments {
    /// The number of validators. By default each seed picks 1 to 10.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    validators: Option<u16>,
    /// Connects them through the grid overlay, whatever their number.
    #[arg(long, requires = "validators")]
    overlay: bool,
    /// Divides them among three sites, whose links and relays also fail.
    #[arg(long, requires = "validators", conflicts_with = "overlay")]
    sites: bool,
    /// Changes the validator set twice, and injects the faults around each change.
    #[arg(long)]
    set_changes: bool,
}

impl NetworkArguments {
    /// Returns the scenario of `seed`, and the faults to inject around its validator set changes.
    fn generate_scenario(&self, seed: u64) -> (Scenario, Vec<(Duration, Fault)>) {
        let build_size = match (self.overlay, self.sites) {
            (true, _) => Size::Overlay,
            (false, true) => Size::Sites,
            (false, false) => Size::Exactly,
        };
        let size = self.validators.map_or(Size::Small, |count| build_size(count.into()));
        if self.set_changes {
            generate_changing_scenario(seed, size)
        } else {
            (generate_scenario(seed, size), Vec::new())
        }
    }
}

fn run_seeds(seeds: std::ops::Range<u64>, network: &NetworkArguments) -> bool {
    let run_seed = |seed| {
        let (scenario, faults) = network.generate_scenario(seed);
        let outcome = std::panic::catch_unwind(|| Simulation::new(scenario).run_across_changes(&faults));
        match outcome {
            Ok(Ok(report)) => return Some(report),
            Ok(Err(violation)) => println!("seed {seed}: {violation}"),
            Err(_) => println!("seed {seed}: panicked"),
        }
        None
    };
    let outcomes: Vec<_> = seeds.clone().into_par_iter().map(run_seed).collect();
    let reports = || outcomes.iter().flatten();
    println!(
        "{} of {} seeds passed: {:.0} s of virtual time, {} events, {} disk losses, {} state syncs, at most {} blocks in memory",
        reports().count(),
        outcomes.len(),
        reports().map(|report| report.duration).sum::<Duration>().as_secs_f64(),
        reports().map(|report| report.event_count).sum::<u64>(),
        reports().map(|report| report.wipe_count).sum::<u64>(),
        reports().map(|report| report.state_sync_count).sum::<u64>(),
        reports().map(|report| report.peak_usage.block_count).max().unwrap_or(0),
    );
    let recovery_times =
        seeds.zip(&outcomes).filter_map(|(seed, report)| Some((report.as_ref()?.recovery_time, seed)));
    let mut recovery_times: Vec<_> = recovery_times.collect();
    recovery_times.sort_unstable();
    println!(
        "slowest recoveries and their seeds: {:?}",
        &recovery_times[recovery_times.len().saturating_sub(5)..]
    );
    reports().count() == outcomes.len()
}

fn replay_seed(seed: u64, network: &NetworkArguments) -> bool {
    let (scenario, faults) = network.generate_scenario(seed);
    println!("{scenario:?}\n{faults:?}");
    let mut simulation = Simulation::new(scenario.clone());
    let outcome = simulation.run_across_changes(&faults);
    for process in scenario.list_validators() {
        println!("process {process}: {:?}", simulation.get_status(process));
    }
    println!("{outcome:?}");
    outcome.is_ok()
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Seeds { first, count, network } => run_seeds(first..first.saturating_add(count), &network),
        Command::Model(bounds) => {
            let outcome = check_model(&bounds);
            println!("{outcome:?}");
            outcome.is_ok()
        }
        Command::Measure(arguments) => {
            measurement::measure_network(arguments).inspect_err(|violation| println!("{violation}")).is_ok()
        }
        Command::Latency { seconds, faulty } => {
            measurement::measure_behaviors(Duration::from_secs(seconds), faulty.into())
        }
        Command::Predict(arguments) => {
            predict::print_prediction(&arguments).inspect_err(|error| eprintln!("error: {error:#}")).is_ok()
        }
        Command::Replay { seed, network } => replay_seed(seed, &network),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
