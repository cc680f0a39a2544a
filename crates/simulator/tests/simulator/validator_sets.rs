//! Changes of the validator set (C1 to C5).

use std::ops::Range;

use mesa_consensus::Status;
use mesa_simulator::{
    BehaviorKind, Fault, Scenario, Simulation, Size, StallScope, from_millis, generate_changing_scenario,
    get_percentile,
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

#[test]
fn replacing_every_validator_at_once_loses_no_window_and_adds_no_latency() {
    let scenario = Scenario {
        uses_collectors: Some(true),
        read_interval: from_millis(10),
        ..build_scenario(8, Some(8..16))
    };
    let mut simulation = Simulation::new(scenario);
    let start_window = simulation.run_to_adoption(1).unwrap();
    simulation.run_to_window(start_window - 8).unwrap();
    let control_max = get_percentile(&simulation.list_latencies(from_millis(200)), 100);
    let (read_count, missed_windows) =
        (simulation.list_read_latencies().len(), simulation.list_missed_windows());
    let latency = simulation.measure_latency(from_millis(2_500)).unwrap();
    assert_eq!(simulation.list_honest_processes(), Vec::from_iter(8..16));
    assert_eq!(simulation.list_missed_windows(), missed_windows);
    assert!(
        latency.max <= control_max + from_millis(5),
        "{latency:?}, expected at most about {control_max:?}"
    );
    let reads = &simulation.list_read_latencies()[read_count..];
    assert!(reads.len() > 200 && reads.iter().all(|read| *read < from_millis(30)), "{reads:?}");
}

#[test]
fn every_validator_is_replaced_while_others_crash_and_lie() {
    let byzantine = vec![
        (5, BehaviorKind::Equivocation),
        (5, BehaviorKind::DoubleSigning),
        (12, BehaviorKind::FalseReplies),
        (12, BehaviorKind::WrongHashes),
    ];
    let mut simulation = Simulation::new(Scenario { byzantine, ..build_scenario(7, [3..10, 7..14]) });
    for (number, crashed) in [(1, 4), (2, 8)] {
        let start_window = simulation.run_to_adoption(number).unwrap();
        simulation.run_to_window(start_window - 2).unwrap();
        simulation.inject_fault(Fault::CutPower(vec![crashed])).unwrap();
        simulation.run_to_window(start_window + 20).unwrap();
        simulation.inject_fault(Fault::Start(vec![crashed])).unwrap();
    }
    simulation.check_liveness().unwrap();
    assert_eq!(simulation.list_honest_processes(), [7, 8, 9, 10, 11, 13]);
    let p99 = get_percentile(&simulation.list_latencies(from_millis(200)), 99);
    assert!(p99 < from_millis(150), "p99 is {p99:?}");
}

/// The joining validators form an extra column, and the removed ones leave vacant cells.
#[test]
fn an_overlay_replaces_validators_without_losing_a_window() {
    let mut stakes = vec![1; 14];
    (stakes[2], stakes[9]) = (0, 0);
    let scenario = Scenario {
        uses_overlay: true,
        // An overlay carries no broadcast lanes.
        min_broadcast_bytes: usize::MAX,
        later_stakes: vec![stakes],
        read_interval: from_millis(500),
        ..build_scenario(12, None)
    };
    let mut simulation = Simulation::new(scenario);
    let start_window = simulation.run_to_adoption(1).unwrap();
    simulation.run_to_window(start_window - 8).unwrap();
    let control_p99 = get_percentile(&simulation.list_latencies(from_millis(200)), 99);
    let missed_windows = simulation.list_missed_windows();
    let latency = simulation.measure_latency(from_millis(2_500)).unwrap();
    assert_eq!(simulation.list_missed_windows(), missed_windows);
    assert!(latency.p99 < from_millis(150), "{latency:?}, after p99 {control_p99:?} before the change");
    simulation.check_liveness().unwrap();
}

/// The removed validators are a quorum of their own set, and agree on a root that the new set has long passed.
#[test]
fn a_replaced_set_answers_no_finalized_read_by_itself() {
    let mut simulation = Simulation::new(Scenario { has_clients: false, ..build_scenario(4, Some(4..8)) });
    let start_window = simulation.run_to_adoption(1).unwrap();
    simulation.run_to_window(start_window).unwrap();
    // A vote that awaits its confirmation would block the read by its root alone.
    let has_pending_vote = |status: Status| status.certified_slot > status.confirmed_slot;
    simulation.inject_fault(Fault::DropBlocks(true)).unwrap();
    simulation.run_for(from_millis(30)).unwrap();
    simulation.inject_fault(Fault::DropBlocks(false)).unwrap();
    simulation.inject_fault(Fault::Partition(vec![0, 1, 2, 3])).unwrap();
    simulation.run_to_window(start_window + 3).unwrap();
    assert!(!(0..4).any(|process| simulation.get_status(process).is_none_or(has_pending_vote)));
    for (process, expected_count) in [(0, 0), (4, 1)] {
        simulation.request_read(process).unwrap();
        simulation.run_for(from_millis(500)).unwrap();
        assert_eq!(simulation.list_read_latencies().len(), expected_count);
    }
}

#[test]
fn removed_validators_repeat_the_entry_proof_that_the_new_set_missed() {
    let mut simulation = Simulation::new(build_scenario(4, Some(4..8)));
    let start_window = simulation.run_to_adoption(1).unwrap();
    simulation.run_to_window(start_window - 3).unwrap();
    simulation.inject_fault(Fault::Partition(vec![0, 1, 2, 3])).unwrap();
    simulation.run_for(from_millis(1_000)).unwrap();
    simulation.inject_fault(Fault::HealNetwork).unwrap();
    simulation.check_liveness().unwrap();
}

/// Half of the new stake first starts after the boundary, which is like a loss of its disks.
#[test]
fn a_set_whose_joining_validators_missed_its_start_confirms_nothing() {
    let mut simulation = Simulation::new(build_scenario(4, Some(2..6)));
    let start_window = simulation.run_to_adoption(1).unwrap();
    simulation.run_to_window(start_window - 8).unwrap();
    simulation.inject_fault(Fault::Wipe(vec![4, 5])).unwrap();
    simulation.run_for(from_millis(1_500)).unwrap();
    assert_eq!(simulation.get_confirmed_window(), start_window - 1);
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
            simulation.run_to_window(start_window - 8).unwrap();
            simulation.run_for(from_millis(2_000)).unwrap();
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
