//! Networks whose builds support different rules versions (U1 to U4). A version 1 build announces nothing.

use mesa_consensus::HaltReason;
use mesa_simulator::{BehaviorKind, Fault, Scenario, Simulation, Size, from_millis, generate_scenario};
use mesa_types::ValidatorId;
use mesa_types::block::LATEST_RULES_VERSION;
use rayon::prelude::*;

fn with_old_builds(scenario: Scenario, validators: impl IntoIterator<Item = usize>) -> Scenario {
    Scenario { rules_versions: validators.into_iter().map(|validator| (validator, 1)).collect(), ..scenario }
}

/// Runs for `duration_ms`, and returns the rules version of the highest confirmed block.
fn run_and_get_version(simulation: &mut Simulation, duration_ms: u64) -> u8 {
    let height = simulation.list_confirmed_headers().len();
    simulation.run_for(from_millis(duration_ms)).unwrap();
    let headers = simulation.list_confirmed_headers();
    assert!(headers.len() > height, "no block was confirmed in {duration_ms} ms");
    assert!(headers.is_sorted_by_key(|header| header.rules_version));
    headers[headers.len() - 1].rules_version
}

fn approve_rules(simulation: &mut Simulation, validators: impl IntoIterator<Item = usize>) {
    simulation
        .inject_fault(Fault::ApproveRules(validators.into_iter().collect(), LATEST_RULES_VERSION))
        .unwrap();
}

#[test]
fn a_new_network_starts_at_the_latest_version() {
    for (uses_overlay, validator_count, duration_ms) in
        [(false, 1, 150), (false, 4, 150), (false, 40, 150), (true, 25, 600)]
    {
        let mut simulation = Simulation::new(Scenario { uses_overlay, ..Scenario::new(1, validator_count) });
        run_and_get_version(&mut simulation, duration_ms);
        assert_eq!(simulation.list_confirmed_headers()[0].rules_version, LATEST_RULES_VERSION);
    }
}

#[test]
fn a_rolling_upgrade_activates_only_when_a_quorum_has_approved() {
    for (uses_overlay, validator_count) in [(false, 7), (true, 16)] {
        let scenario = Scenario { uses_overlay, ..Scenario::new(2, validator_count) };
        let mut simulation = Simulation::new(with_old_builds(scenario, 0..validator_count));
        for validator in 0..validator_count {
            simulation.inject_fault(Fault::InstallBuild(vec![validator], LATEST_RULES_VERSION)).unwrap();
            assert_eq!(run_and_get_version(&mut simulation, 700), 1, "after upgrading validator {validator}");
        }
        let last_approver = validator_count * 2 / 3;
        approve_rules(&mut simulation, 0..last_approver);
        assert_eq!(run_and_get_version(&mut simulation, 3_000), 1);
        approve_rules(&mut simulation, [last_approver]);
        assert_eq!(run_and_get_version(&mut simulation, 3_000), LATEST_RULES_VERSION);
        simulation.check_liveness().unwrap();
    }
}

#[test]
fn an_old_build_halts_at_the_activation_and_resumes_on_a_new_one() {
    for (uses_overlay, validator_count) in [(false, 4), (true, 16)] {
        let scenario = Scenario { uses_overlay, ..Scenario::new(3, validator_count) };
        let mut simulation = Simulation::new(with_old_builds(scenario, [2]));
        assert_eq!(run_and_get_version(&mut simulation, 1_900), 1);
        approve_rules(&mut simulation, 0..validator_count);
        assert_eq!(run_and_get_version(&mut simulation, 3_000), LATEST_RULES_VERSION);
        let expected =
            Some(HaltReason::UnsupportedRulesVersion { certified: LATEST_RULES_VERSION, supported: 1 });
        let headers = simulation.list_confirmed_headers();
        let first = *headers.iter().find(|header| header.rules_version > 1).unwrap();
        for _ in 0..2 {
            let status = simulation.get_status(2).unwrap();
            assert_eq!(status.halt, expected);
            assert!(
                status.confirmed_height < first.height && status.last_acked_slot < first.slot,
                "{status:?}"
            );
            simulation.inject_fault(Fault::InstallBuild(vec![2], 1)).unwrap();
            simulation.run_for(from_millis(300)).unwrap();
        }
        simulation.inject_fault(Fault::InstallBuild(vec![2], LATEST_RULES_VERSION)).unwrap();
        simulation.check_liveness().unwrap();
    }
}

#[test]
fn the_outage_of_an_old_build_activates_nothing_and_does_not_delay_an_approval() {
    let mut simulation = Simulation::new(with_old_builds(Scenario::new(4, 4), [2]));
    assert_eq!(run_and_get_version(&mut simulation, 500), 1);
    simulation.inject_fault(Fault::Kill(vec![2])).unwrap();
    approve_rules(&mut simulation, [0, 1]);
    assert_eq!(run_and_get_version(&mut simulation, 10_000), 1);
    let rules = simulation.get_status(3).unwrap().rules;
    assert_eq!(
        (
            rules.approvers.clone(),
            rules.approved_stake_percent,
            rules.list_outdated_peers(LATEST_RULES_VERSION)
        ),
        (vec![ValidatorId(0), ValidatorId(1)], 50, vec![ValidatorId(2)])
    );
    approve_rules(&mut simulation, [3]);
    assert_eq!(run_and_get_version(&mut simulation, 4_500), LATEST_RULES_VERSION);
}

#[test]
fn without_a_quorum_of_approvals_no_window_is_lost_to_the_new_version() {
    let mut simulation = Simulation::new(with_old_builds(Scenario::new(5, 7), [0, 1]));
    approve_rules(&mut simulation, 2..6);
    assert_eq!(run_and_get_version(&mut simulation, 500), 1);
    // Its announcement must not outlive the rollback.
    simulation.inject_fault(Fault::InstallBuild(vec![2], 1)).unwrap();
    simulation.run_for(from_millis(1_000)).unwrap();
    let missed_windows = simulation.list_missed_windows();
    approve_rules(&mut simulation, [6]);
    assert_eq!(run_and_get_version(&mut simulation, 4_000), 1);
    assert_eq!(simulation.list_missed_windows(), missed_windows);
}

#[test]
fn announcers_that_withhold_their_acks_cannot_stop_the_old_version() {
    let byzantine = vec![(5, BehaviorKind::SelectiveCertificates), (6, BehaviorKind::SelectiveCertificates)];
    let scenario = Scenario { byzantine, ..Scenario::new(6, 7) };
    let mut simulation = Simulation::new(with_old_builds(scenario, [0, 1]));
    approve_rules(&mut simulation, 2..7);
    simulation.run_for(from_millis(3_000)).unwrap();
    let height = simulation.list_confirmed_headers().len();
    assert_eq!(run_and_get_version(&mut simulation, 3_000), 1);
    assert!(simulation.list_confirmed_headers().len() > height + 90);
}

/// The random scenarios of `seeds.rs`, on version 1 builds that are upgraded one at a time during the faults.
#[test]
fn upgrades_during_random_faults_keep_every_property() {
    let run_seed = |seed| {
        let scenario = generate_scenario(seed, Size::Small);
        let validators = scenario.list_validators();
        let mut scenario = with_old_builds(scenario, validators.clone());
        scenario.approved_rules_versions =
            validators.iter().map(|index| (*index, LATEST_RULES_VERSION)).collect();
        let end = scenario.faults.iter().map(|(time, _)| *time).max().unwrap_or_default();
        for (step, validator) in (1..).zip(&validators) {
            let time = end / 2 + end * step / (2 * validators.len() as u32 + 1);
            scenario.faults.push((time, Fault::InstallBuild(vec![*validator], LATEST_RULES_VERSION)));
        }
        let mut simulation = Simulation::new(scenario);
        simulation.run_to_completion().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        let versions = simulation.list_confirmed_headers().iter().map(|header| header.rules_version);
        (versions.clone().min(), versions.max()) == (Some(1), Some(LATEST_RULES_VERSION))
    };
    assert!((0..100).into_par_iter().filter(|seed| run_seed(*seed)).count() >= 50);
}

#[test]
fn one_faulty_leader_cannot_activate_a_version() {
    let count_blocks_after_crash = |byzantine: Vec<(usize, BehaviorKind)>| {
        let rules_versions = (27..40).map(|validator| (validator, 1)).collect();
        let scenario = Scenario::new_reference(1, byzantine);
        let mut simulation = Simulation::new(Scenario { rules_versions, has_clients: false, ..scenario });
        simulation.run_for(from_millis(4_500)).unwrap();
        let halted_count =
            (0..40).filter(|index| simulation.get_status(*index).unwrap().halt.is_some()).count();
        simulation.inject_fault(Fault::Kill(vec![7])).unwrap();
        simulation.run_for(from_millis(200)).unwrap();
        let height = simulation.list_confirmed_headers().len();
        simulation.run_for(from_millis(5_000)).unwrap();
        let block_count = simulation.list_confirmed_headers().len() - height;
        assert_eq!(halted_count, 0);
        block_count
    };
    let (control_count, block_count) = rayon::join(
        || count_blocks_after_crash(Vec::new()),
        || count_blocks_after_crash(vec![(7, BehaviorKind::EarlyActivation)]),
    );
    // 5 s have 312 slots, of which the crashed leader's windows are empty.
    assert!(control_count >= 290, "control_count is {control_count}");
    assert!(block_count + 4 >= control_count, "block_count is {block_count}, expected about {control_count}");
}

/// The third approval, which completes the quorum, is that of a validator that then stops.
#[test]
#[should_panic(expected = "no block was confirmed")]
fn known_issue_an_approver_that_stops_beside_an_outdated_validator_stops_the_ledger() {
    let mut simulation = Simulation::new(with_old_builds(Scenario::new(3, 4), [2]));
    simulation.run_for(from_millis(500)).unwrap();
    approve_rules(&mut simulation, [0, 1, 3]);
    simulation.run_for(from_millis(3_000)).unwrap();
    assert_eq!(simulation.list_confirmed_headers().last().unwrap().rules_version, LATEST_RULES_VERSION);
    simulation.inject_fault(Fault::Kill(vec![3])).unwrap();
    simulation.run_for(from_millis(200)).unwrap();
    run_and_get_version(&mut simulation, 10_000);
}
