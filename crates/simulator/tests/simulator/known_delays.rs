//! Faults that delay confirmations beyond the target of 150 ms, in virtual time.

use std::collections::BTreeSet;

use mesa_mempool::LaneFault;
use mesa_simulator::{BehaviorKind, Fault, Scenario, Simulation, StallScope, from_millis};
use rayon::prelude::*;

use crate::byzantine_latency::RUN_DURATION_MS;
use crate::censorship::{build_scenario, list_skipped_leaders};

fn add_floods(mut scenario: Scenario) -> Scenario {
    let kind = BehaviorKind::Lane(LaneFault::Flood(1 << 10));
    scenario.byzantine.extend(scenario.byzantine.clone().into_iter().map(|(index, _)| (index, kind)));
    scenario
}

#[test]
fn thirteen_flooding_censors_keep_p99_under_150_ms() {
    let byzantine = (1..40).step_by(3).map(|index| (index, BehaviorKind::Censoring)).collect();
    check_flooding_censors(Scenario { byzantine, ..build_scenario(40) });
}

/// The clients of the last 13 validators all use validator 0, whose lane then exceeds its share of the full blocks.
#[test]
#[should_panic(expected = "flooding censors give a p99 of")]
fn known_issue_thirteen_flooding_censors_exceed_a_p99_of_150_ms() {
    check_flooding_censors(build_scenario(40));
}

fn check_flooding_censors(scenario: Scenario) {
    let mut simulation = Simulation::new(add_floods(scenario));
    simulation.run_for(from_millis(1_750)).unwrap();
    let p99 = simulation.measure_latency(from_millis(3_200)).unwrap().p99;
    assert!(p99 < from_millis(150), "flooding censors give a p99 of {p99:.0?}, expected under 150 ms");
}

#[test]
fn a_flood_does_not_protect_three_censors_of_ten() {
    for seed in 1..=3 {
        let control = Scenario { seed, ..build_scenario(10) };
        for scenario in [add_floods(control.clone()), control] {
            let expected = BTreeSet::from([7, 8, 9]);
            assert_eq!(list_skipped_leaders(&scenario), expected, "seed {seed}: {:?}", scenario.byzantine);
        }
    }
}

/// It includes no transaction, and withholds the last block of every second window of its own.
#[test]
fn a_marginal_leader_is_replaced() {
    let mut simulation = Simulation::new(Scenario {
        byzantine: vec![(7, BehaviorKind::MarginalLeader { delay_ms: 25, padding_bytes: 0 })],
        min_broadcast_bytes: usize::MAX,
        ..Scenario::new(1, 13)
    });
    simulation.run_to_window(10 * 13).unwrap();
    let mut windows = simulation.list_missed_windows();
    windows.retain(|window| *window >= 6 * 13);
    assert!(windows.is_empty(), "the marginal leader still misses windows {windows:?} after six rotations");
}

#[test]
fn a_wrong_veto_delays_no_confirmation_beyond_150_ms() {
    let mut simulation = Simulation::new(Scenario::new_reference(1, vec![(7, BehaviorKind::DeepWrongVeto)]));
    let max = simulation.measure_latency(from_millis(RUN_DURATION_MS)).unwrap().max;
    assert!(max < from_millis(150), "a wrong veto delays a confirmation by {max:.0?}, expected under 150 ms");
}

/// The first confirmation after the stall restores the substitutes (S5), which changes the current window's leader.
#[test]
fn a_stall_that_precedes_a_change_is_not_repeated() {
    // The stall's duration, and a validator with the time of its crash.
    let cases = [(400, Some((1, 400))), (100, None), (150, Some((2, 150)))];
    cases.into_par_iter().for_each(|(stall_seconds, crash)| {
        let mut simulation = Simulation::new(Scenario {
            later_stakes: vec![vec![0, 1, 1, 1, 1]],
            epoch_length_windows: 16,
            transaction_interval: from_millis(500),
            read_interval: from_millis(500),
            ..Scenario::new(1, 4)
        });
        simulation.run_to_window(2).unwrap();
        let duration = from_millis(1_000 * stall_seconds);
        simulation.inject_fault(Fault::Stall(vec![0, 1, 2, 3], StallScope::Executor, duration)).unwrap();
        let crash_delay = crash.map_or(duration, |(_, seconds)| from_millis(1_000 * seconds));
        simulation.run_for(crash_delay).unwrap();
        simulation.inject_fault(Fault::Kill(Vec::from_iter(crash.map(|(index, _)| index)))).unwrap();
        simulation.run_for(duration - crash_delay + from_millis(5_000)).unwrap();
        assert_eq!(
            simulation.get_latest_set().number,
            1,
            "the change is not finalized 5 s after a stall of {stall_seconds} s with crash {crash:?}"
        );
    });
}
