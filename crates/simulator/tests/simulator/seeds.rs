//! Random scenarios. `mesa-simulator replay SEED` reproduces a failure.

use std::time::Duration;

use mesa_consensus::SafetyRule;
use mesa_simulator::{Report, Scenario, Simulation, Size, Violation, from_millis, generate_scenario};
use rayon::prelude::*;

/// Panics if the run violates a property.
fn run_seed(seed: u64, size: Size) -> Report {
    let outcome = Simulation::new(generate_scenario(seed, size)).run_to_completion();
    outcome.unwrap_or_else(|violation| panic!("seed {seed} with {size:?} validators: {violation}"))
}

#[test]
fn small_networks_keep_every_property() {
    let reports: Vec<_> = (0..400).into_par_iter().map(|seed| run_seed(seed, Size::Small)).collect();
    assert!(reports.iter().any(|report| report.wipe_count > 0), "no seed lost a disk");
    assert!(reports.iter().any(|report| report.state_sync_count > 0), "no seed loaded a snapshot");
    assert!(reports.iter().any(|report| report.early_report_count > 0), "no seed confirmed a block ahead");
    assert!(reports.iter().any(|report| report.early_outcome_count > 0), "no seed used a peer's receipts");
    assert!(reports.iter().any(|report| report.decoded_proposal_count > 0), "no seed decoded shards");
    assert!(reports.iter().any(|report| report.discarded_shard_count > 0), "no seed refused a shard");
}

/// The slot duration of new networks. The other scenarios have 16 ms.
#[test]
fn networks_with_10_ms_slots_keep_every_property() {
    (400..500).into_par_iter().for_each(|seed| {
        let size = if seed % 50 == 0 { Size::Exactly(40) } else { Size::Small };
        let scenario = Scenario { slot_duration: Duration::from_millis(10), ..generate_scenario(seed, size) };
        let outcome = Simulation::new(scenario).run_to_completion();
        outcome.unwrap_or_else(|violation| panic!("seed {seed} with {size:?} validators: {violation}"));
    });
}

#[test]
fn forty_validators_keep_every_property() {
    (0..6)
        .into_par_iter()
        .for_each(|seed| assert!(run_seed(seed, Size::Exactly(40)).decoded_proposal_count > 0));
}

#[test]
fn overlay_networks_keep_every_property() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut simulation = Simulation::new(generate_scenario(seed, Size::Overlay(16)));
        let report =
            simulation.run_to_completion().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        // Every confirmed block is finalized within 10 s, and none came through the mesh's decoder.
        let confirmed_height = simulation.list_confirmed_headers().len() as u64;
        let is_finalized = (0..100).any(|_| {
            simulation
                .run_for(from_millis(100))
                .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
            simulation.get_finalized_height() >= confirmed_height
        });
        assert!(
            confirmed_height > 32 && is_finalized,
            "seed {seed} did not finalize {confirmed_height} blocks"
        );
        assert_eq!(report.decoded_proposal_count, 0);
    });
}

#[test]
fn a_seed_determines_its_run() {
    assert_eq!(run_seed(0, Size::Overlay(9)), run_seed(0, Size::Overlay(9)));
    for seed in 0..10 {
        assert_eq!(run_seed(seed, Size::Small), run_seed(seed, Size::Small));
    }
    assert_ne!(run_seed(0, Size::Small).digest, run_seed(1, Size::Small).digest);
}

/// Shows that the scenarios reach the dangerous states and that the checkers see the damage.
#[test]
fn random_scenarios_catch_a_removed_rule() {
    let rules = [
        SafetyRule::AckSlotIncreases,
        SafetyRule::VoteNeedsCertificate,
        SafetyRule::NoVoteAfterTimeout,
        SafetyRule::TimeoutReportsCertificate,
        SafetyRule::PersistBeforeSend,
        SafetyRule::RecoverAfterDiskLoss,
    ];
    for rule in rules {
        let is_caught = (0..3_000u32).into_par_iter().by_exponential_blocks().any(|seed| {
            let mut scenario = generate_scenario(seed.into(), Size::Exactly(4));
            scenario.removed_rules.push(rule);
            let outcome = Simulation::new(scenario).run_to_completion();
            outcome.is_err_and(|violation| !matches!(violation, Violation::Liveness { .. }))
        });
        assert!(is_caught, "no seed breaks a safety property without {rule:?}");
    }
}

#[test]
fn random_scenarios_catch_reads_that_overtake_the_commit_queue() {
    let is_caught = (0..400u32).into_par_iter().by_exponential_blocks().any(|seed| {
        let scenario =
            Scenario { skips_read_height_check: true, ..generate_scenario(seed.into(), Size::Small) };
        matches!(Simulation::new(scenario).run_to_completion(), Err(Violation::StaleRead { .. }))
    });
    assert!(is_caught, "no seed serves a stale read without the height check in release_reads");
}
