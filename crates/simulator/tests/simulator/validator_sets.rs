//! Changes of the validator set (C1 to C5).

use std::ops::Range;

use mesa_simulator::{
    Fault, Scenario, Simulation, Size, StallScope, from_millis, generate_changing_scenario,
};
use rayon::prelude::*;

/// Returns equal stakes for `members`, and 0 for the lower ids.
fn build_stakes(members: Range<usize>) -> Vec<u64> {
    (0..members.end).map(|index| members.contains(&index).into()).collect()
}

fn build_scenario(validator_count: usize, later_members: impl IntoIterator<Item = Range<usize>>) -> Scenario {
    let later_stakes = later_members.into_iter().map(build_stakes).collect();
    Scenario { later_stakes, epoch_length_windows: 16, ..Scenario::new(1, validator_count) }
}

/// Validator 3 misses the whole change, and the new set has no quorum without it.
#[test]
fn a_validator_that_missed_a_change_fetches_its_proof() {
    let outages =
        [(Fault::Kill(vec![3]), Fault::Start(vec![3])), (Fault::Partition(vec![3]), Fault::HealNetwork)];
    for (fault, repair) in outages {
        for uses_overlay in [false, true] {
            let later_stakes = vec![vec![1, 1, 1, 2, 1]];
            let mut simulation =
                Simulation::new(Scenario { uses_overlay, later_stakes, ..build_scenario(4, None) });
            simulation.run_to_window(3).unwrap();
            simulation.inject_fault(fault.clone()).unwrap();
            let start_window = simulation.run_to_adoption(1).unwrap();
            simulation.run_to_window(start_window - 2).unwrap();
            simulation.run_for(from_millis(1_000)).unwrap();
            assert!(simulation.get_confirmed_window() < start_window);
            simulation.inject_fault(repair.clone()).unwrap();
            simulation.check_liveness().unwrap();
        }
    }
}

/// Without C4, timeouts or ACKs would use up the windows in which the change can be finalized.
#[test]
fn a_long_executor_stall_before_a_change_is_finalized_causes_no_deadlock() {
    let scenario = Scenario {
        transaction_interval: from_millis(500),
        read_interval: from_millis(500),
        ..build_scenario(4, Some(1..5))
    };
    let mut simulation = Simulation::new(scenario.clone());
    simulation.run_to_adoption(1).unwrap();
    let adoption_window = simulation.get_confirmed_window();
    for stall_window in [1, adoption_window - 4] {
        let mut simulation = Simulation::new(scenario.clone());
        simulation.run_to_window(stall_window).unwrap();
        let duration = from_millis(400_000);
        simulation.inject_fault(Fault::Stall(vec![0, 1, 2, 3], StallScope::Executor, duration)).unwrap();
        simulation.run_for(duration).unwrap();
        assert_eq!(simulation.get_latest_set().number, 0);
        let start_window = simulation.run_to_adoption(1).unwrap();
        simulation.run_to_window(start_window + 1).unwrap();
    }
}

#[test]
fn changes_during_random_faults_keep_every_property() {
    (0..16).into_par_iter().for_each(|seed| {
        let size = if seed == 0 { Size::Overlay(13) } else { Size::Small };
        let (scenario, faults) = generate_changing_scenario(seed, size);
        let outcome = Simulation::new(scenario).run_across_changes(&faults);
        outcome.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}
