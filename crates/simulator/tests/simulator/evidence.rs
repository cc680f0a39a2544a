//! Proofs of misbehavior name the offender. Every run checks that they name no honest validator.

use mesa_replica::Offense;
use mesa_simulator::{
    BehaviorKind, Fault, Report, Scenario, Simulation, Size, from_millis, generate_scenario,
};
use mesa_types::ValidatorId;
use rayon::prelude::*;

fn run_scenario(scenario: Scenario) -> Report {
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(from_millis(3_000)).unwrap();
    simulation.get_report()
}

#[test]
fn each_misbehavior_is_proven() {
    let cases = [
        (vec![BehaviorKind::Equivocation], Offense::DoubleProposal),
        (vec![BehaviorKind::Equivocation, BehaviorKind::DoubleSigning], Offense::DoubleProposal),
        (vec![BehaviorKind::Twin, BehaviorKind::DoubleSigning], Offense::DoubleAck),
        (vec![BehaviorKind::WrongHashes], Offense::WrongVote),
        (vec![BehaviorKind::FalseVetoes], Offense::WrongVeto),
        (vec![BehaviorKind::DeepWrongVeto], Offense::WrongVeto),
    ];
    cases.into_par_iter().for_each(|(kinds, offense)| {
        for validator_count in [4, 19] {
            // Among 19, about one run in ten has no proof of a twin's ACKs within its 3 s.
            let (seeds, min_count) =
                if offense == Offense::DoubleAck && validator_count == 19 { (1..9, 6) } else { (1..2, 1) };
            let is_proven = |seed: &u64| {
                let byzantine = kinds.iter().map(|kind| (3, *kind)).collect();
                let report = run_scenario(Scenario { byzantine, ..Scenario::new(*seed, validator_count) });
                report.proven_offenses.contains(&(ValidatorId(3), offense))
            };
            let count = seeds.into_par_iter().filter(is_proven).count();
            assert!(
                count >= min_count,
                "{kinds:?} of {validator_count}: {count} seeds, expected {min_count}"
            );
        }
    });
}

/// A restarted validator signs its last TIMEOUT again, and a validator whose scheduler raced sends a correct veto.
#[test]
fn restarts_lost_disks_and_vetoes_cause_no_conflict() {
    (0..16).into_par_iter().for_each(|seed| {
        let faults = vec![
            (from_millis(300 + seed), Fault::CutPower(vec![0, 1])),
            (from_millis(320), Fault::Start(vec![0, 1])),
            (from_millis(900 + seed), Fault::Wipe(vec![2])),
            (from_millis(920), Fault::Start(vec![2])),
            (from_millis(2_000), Fault::SchedulerRace(vec![3])),
        ];
        let report = run_scenario(Scenario { faults, ..Scenario::new(seed, 4) });
        assert_eq!((report.proven_offenses.len(), report.forged_conflict_count), (0, 0), "seed {seed}");
    });
}

#[test]
fn random_scenarios_reach_both_proofs_and_forgeries() {
    let run_seed = |seed| Simulation::new(generate_scenario(seed, Size::Small)).run_to_completion().unwrap();
    let reports: Vec<_> = (0..60).into_par_iter().map(run_seed).collect();
    assert!(reports.iter().any(|report| !report.proven_offenses.is_empty()), "no seed proved an offense");
    assert!(reports.iter().any(|report| report.forged_conflict_count > 0), "no seed forged a conflict");
}
