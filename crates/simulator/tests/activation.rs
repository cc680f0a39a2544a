//! Networks whose builds support different rules versions (U1 to U4). A version 1 build announces nothing.

use mesa_consensus::HaltReason;
use mesa_simulator::{BehaviorKind, Fault, Scenario, Simulation, Size, from_millis, generate_scenario};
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

#[test]
fn a_new_network_activates_at_once() {
    for validator_count in [1, 4, 40] {
        let mut simulation = Simulation::new(Scenario::new(1, validator_count));
        assert_eq!(run_and_get_version(&mut simulation, 150), 3, "{validator_count} validators");
    }
    let mut simulation = Simulation::new(Scenario { uses_overlay: true, ..Scenario::new(1, 25) });
    assert_eq!(run_and_get_version(&mut simulation, 600), 3);
}

#[test]
fn a_rolling_upgrade_activates_when_no_live_validator_lacks_the_version() {
    for (uses_overlay, validator_count) in [(false, 7), (true, 16)] {
        let scenario = Scenario {
            uses_overlay,
            activation_grace: from_millis(60_000),
            ..Scenario::new(2, validator_count)
        };
        let mut simulation = Simulation::new(with_old_builds(scenario, 0..validator_count));
        for validator in 0..validator_count {
            assert_eq!(
                run_and_get_version(&mut simulation, 700),
                1,
                "before upgrading validator {validator}"
            );
            simulation.inject_fault(Fault::InstallBuild(vec![validator], 3)).unwrap();
        }
        assert_eq!(run_and_get_version(&mut simulation, 3_000), 3);
        simulation.check_liveness().unwrap();
    }
}

#[test]
fn an_old_build_halts_after_the_grace_period_and_resumes_on_a_new_one() {
    for (uses_overlay, validator_count) in [(false, 4), (true, 16)] {
        let scenario = Scenario {
            uses_overlay,
            activation_grace: from_millis(2_000),
            ..Scenario::new(3, validator_count)
        };
        let mut simulation = Simulation::new(with_old_builds(scenario, [2]));
        assert_eq!(run_and_get_version(&mut simulation, 1_900), 1);
        assert_eq!(run_and_get_version(&mut simulation, 3_000), 3);
        let expected = Some(HaltReason::UnsupportedRulesVersion { certified: 3, supported: 1 });
        let headers = simulation.list_confirmed_headers();
        let first = *headers.iter().find(|header| header.rules_version == 3).unwrap();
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
        simulation.inject_fault(Fault::InstallBuild(vec![2], 3)).unwrap();
        simulation.check_liveness().unwrap();
    }
}

#[test]
fn a_dead_old_build_does_not_delay_activation() {
    let scenario = Scenario { activation_grace: from_millis(60_000), ..Scenario::new(4, 4) };
    let mut simulation = Simulation::new(with_old_builds(scenario, [2]));
    assert_eq!(run_and_get_version(&mut simulation, 500), 1);
    simulation.inject_fault(Fault::Kill(vec![2])).unwrap();
    assert_eq!(run_and_get_version(&mut simulation, 4_500), 3);
}

#[test]
fn without_a_quorum_of_support_no_window_is_lost_to_the_new_version() {
    let scenario = Scenario { activation_grace: from_millis(2_000), ..Scenario::new(5, 7) };
    let mut simulation = Simulation::new(with_old_builds(scenario, [0, 1]));
    assert_eq!(run_and_get_version(&mut simulation, 500), 1);
    // Its announcement must not outlive the rollback.
    simulation.inject_fault(Fault::InstallBuild(vec![2], 1)).unwrap();
    simulation.run_for(from_millis(1_000)).unwrap();
    let missed_windows = simulation.list_missed_windows();
    assert_eq!(run_and_get_version(&mut simulation, 4_000), 1);
    assert_eq!(simulation.list_missed_windows(), missed_windows);
}

#[test]
fn announcers_that_withhold_their_acks_cannot_stop_the_old_version() {
    let byzantine = vec![(5, BehaviorKind::SelectiveCertificates), (6, BehaviorKind::SelectiveCertificates)];
    let scenario = Scenario { byzantine, activation_grace: from_millis(1_000), ..Scenario::new(6, 7) };
    let mut simulation = Simulation::new(with_old_builds(scenario, [0, 1]));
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
        let end = scenario.faults.iter().map(|(time, _)| *time).max().unwrap_or_default();
        for (step, validator) in (1..).zip(&validators) {
            let time = end / 2 + end * step / (2 * validators.len() as u32 + 1);
            scenario.faults.push((time, Fault::InstallBuild(vec![*validator], 3)));
        }
        let mut simulation = Simulation::new(scenario);
        simulation.run_to_completion().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        let versions = simulation.list_confirmed_headers().iter().map(|header| header.rules_version);
        (versions.clone().min(), versions.max()) == (Some(1), Some(3))
    };
    assert!((0..100).into_par_iter().filter(|seed| run_seed(*seed)).count() >= 50);
}
