//! Restarts, disk loss (R1 to R3), halts (H1) and dissent (H2).

use std::time::Duration;

use mesa_consensus::{HaltReason, RecoveryPhase};
use mesa_simulator::{BehaviorKind, Costs, Fault, Scenario, Simulation, from_millis};
use rayon::prelude::*;

/// Applies each fault, and then runs for the given number of milliseconds.
fn run_steps(simulation: &mut Simulation, steps: impl IntoIterator<Item = (Fault, u64)>) {
    for (fault, duration_ms) in steps {
        simulation.inject_fault(fault).unwrap();
        simulation.run_for(from_millis(duration_ms)).unwrap();
    }
}

fn start_network(scenario: Scenario) -> Simulation {
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(from_millis(1_500)).unwrap();
    simulation
}

fn get_phase(simulation: &Simulation, process: usize) -> RecoveryPhase {
    simulation.get_status(process).unwrap().recovery
}

#[test]
fn a_restarted_validator_fetches_150_blocks_and_votes_within_a_second() {
    let mut simulation = start_network(Scenario::new(1, 7));
    run_steps(&mut simulation, [(Fault::Kill(vec![3]), 3_000), (Fault::Start(vec![3]), 1_000)]);
    let status = simulation.get_status(3).unwrap();
    assert!(status.last_voted_slot >= Some(status.network_confirmed_slot), "{status:?}");
    assert_eq!(simulation.get_report().state_sync_count, 0);
}

#[test]
fn an_empty_disk_recovers_from_a_snapshot_when_peers_pruned() {
    let scenario = Scenario { prunes_history: true, epoch_length_windows: 12, ..Scenario::new(2, 4) };
    let mut simulation = start_network(scenario);
    run_steps(&mut simulation, [(Fault::Wipe(vec![1]), 2_000), (Fault::Start(vec![1]), 10)]);
    assert!(matches!(get_phase(&simulation, 1), RecoveryPhase::AwaitingCertificate { .. }));
    simulation.check_liveness().unwrap();
    assert!(simulation.get_report().state_sync_count > 0);
}

#[test]
fn a_stale_disk_is_detected_and_treated_as_lost() {
    // The 10 ms cover the exchange with the peers, but not the verification of the replayed log.
    let costs = Costs {
        signature: Duration::ZERO,
        aggregate: Duration::ZERO,
        aggregate_per_signer: Duration::ZERO,
        ..Costs::DEDICATED_MACHINE
    };
    let mut simulation = start_network(Scenario { costs, ..Scenario::new(3, 4) });
    run_steps(
        &mut simulation,
        [(Fault::BackUp(2), 200), (Fault::RestoreBackup(2), 0), (Fault::Start(vec![2]), 10)],
    );
    assert!(matches!(get_phase(&simulation, 2), RecoveryPhase::AwaitingCertificate { .. }));
    simulation.check_liveness().unwrap();
}

#[test]
fn a_stale_disk_is_never_active_before_it_is_detected() {
    let mut simulation = start_network(Scenario::new(3, 4));
    run_steps(
        &mut simulation,
        [(Fault::BackUp(2), 200), (Fault::RestoreBackup(2), 0), (Fault::Start(vec![2]), 0)],
    );
    let is_detected = (0..300).any(|_| {
        simulation.run_for(Duration::from_micros(100)).unwrap();
        assert_ne!(get_phase(&simulation, 2), RecoveryPhase::Active);
        matches!(get_phase(&simulation, 2), RecoveryPhase::AwaitingCertificate { .. })
    });
    assert!(is_detected);
    simulation.check_liveness().unwrap();
}

#[test]
fn losing_a_third_of_the_disks_halts_the_ledger() {
    for lost in [vec![0, 1], vec![0, 1, 2]] {
        let mut simulation = start_network(Scenario::new(4, 4));
        run_steps(&mut simulation, [(Fault::Wipe(lost.clone()), 100), (Fault::Start(lost), 100)]);
        let confirmed_count = simulation.list_confirmed_headers().len();
        simulation.run_for(from_millis(5_000)).unwrap();
        assert_eq!(simulation.list_confirmed_headers().len(), confirmed_count);
        assert_eq!(get_phase(&simulation, 0), RecoveryPhase::CollectingReplies);
    }
}

#[test]
fn a_shared_scheduler_race_is_vetoed_and_service_resumes_at_once() {
    let scenario = Scenario::new(5, 10);
    let validators = scenario.list_validators();
    let mut simulation = start_network(scenario);
    run_steps(&mut simulation, [(Fault::SchedulerRace(validators), 1_000)]);
    let status = simulation.get_status(0).unwrap();
    assert_eq!((status.counters.veto_count, status.halt), (1, None));
    assert!(*simulation.list_latencies(from_millis(1_000)).last().unwrap() < from_millis(100));
}

#[test]
fn a_program_bug_halts_across_restarts_until_a_fixed_build_replays_the_block() {
    let all = vec![0, 1, 2, 3];
    let mut simulation = start_network(Scenario::new(6, 4));
    run_steps(&mut simulation, [(Fault::ProgramBug(all.clone()), 500)]);
    let (confirmed_count, finalized_height) =
        (simulation.list_confirmed_headers().len(), simulation.get_status(0).unwrap().finalized_height);
    run_steps(&mut simulation, [(Fault::CutPower(all.clone()), 0), (Fault::Start(all.clone()), 3_000)]);
    let status = simulation.get_status(0).unwrap();
    assert!(matches!(status.halt, Some(HaltReason::TieBreakFailed { .. })), "{status:?}");
    assert_eq!(
        (simulation.list_confirmed_headers().len(), status.finalized_height),
        (confirmed_count, finalized_height)
    );
    run_steps(&mut simulation, [(Fault::FixBuild(all), 0)]);
    simulation.check_liveness().unwrap();
}

#[test]
fn a_validator_with_a_wrong_result_halts_alone_and_stays_halted() {
    let mut simulation = start_network(Scenario::new(7, 4));
    run_steps(
        &mut simulation,
        [(Fault::CorruptResult(1), 200), (Fault::CutPower(vec![1]), 0), (Fault::Start(vec![1]), 500)],
    );
    simulation.check_liveness().unwrap();
    let status = simulation.get_status(1).unwrap();
    assert!(matches!(status.halt, Some(HaltReason::ResultDisputed { .. })), "{status:?}");
    assert_eq!(status.last_voted_slot, None);
    assert_eq!(simulation.get_status(0).unwrap().counters.recheck_count, 1);
}

/// Runs 13 Byzantine validators among 40, and returns the number of re-runs that one honest validator performs.
fn count_rechecks(indexes: impl Iterator<Item = usize>, kind: BehaviorKind) -> u64 {
    let byzantine = indexes.take(13).map(|index| (index, kind)).collect();
    let mut simulation = start_network(Scenario { byzantine, ..Scenario::new(8, 40) });
    simulation.check_liveness().unwrap();
    assert!(*simulation.list_latencies(from_millis(500)).last().unwrap() < from_millis(100));
    let counters = simulation.get_status(38).unwrap().counters;
    assert!(counters.recheck_count + counters.agreeing_veto_count > 0, "validator 38 received no dissent");
    counters.recheck_count
}

#[test]
fn thirteen_false_dissenters_are_ignored_after_a_rerun() {
    assert!((1..=13).contains(&count_rechecks(0.., BehaviorKind::WrongHashes)));
    assert!((1..=13).contains(&count_rechecks((1..).step_by(2), BehaviorKind::FalseVetoes)));
}

#[test]
fn vetoes_with_the_correct_auditor_result_cause_no_rerun_and_cannot_stop_finalization() {
    assert_eq!(count_rechecks((0..).step_by(2), BehaviorKind::FalseVetoes), 0);
}

#[test]
fn dissent_that_only_collectors_received_reaches_every_validator() {
    // Each offset puts the wrong result in another slot of the window.
    for offset_ms in [0, 20, 40, 60] {
        let mut simulation = start_network(Scenario::new(7, 16));
        simulation.run_for(from_millis(offset_ms)).unwrap();
        run_steps(&mut simulation, [(Fault::CorruptResult(1), 400)]);
        for index in 2..16 {
            let recheck_count = simulation.get_status(index).unwrap().counters.recheck_count;
            assert!(recheck_count >= 1, "validator {index} re-ran nothing at offset {offset_ms} ms");
        }
    }
}

fn run_until_window(simulation: &mut Simulation, window: u64) {
    while simulation.get_status(0).is_none_or(|status| status.window < window) {
        simulation.run_for(from_millis(4)).unwrap();
    }
}

#[test]
fn a_restart_derives_the_same_schedule_after_an_epoch_without_blocks() {
    const EPOCH_LENGTH: u64 = 128;
    let scenario =
        Scenario { epoch_length_windows: EPOCH_LENGTH, has_clients: false, ..Scenario::new(1, 16) };
    // This leader's first window of epoch 3 follows the first finalized block of that epoch.
    let (missed_window, leader) = (3 * EPOCH_LENGTH + 11..)
        .zip(scenario.list_leaders(3 * EPOCH_LENGTH + 11..))
        .find(|(_, leader)| *leader != 0)
        .unwrap();
    let validators = scenario.list_validators();
    let count_blocks_after_restart = |(has_outage, restart_window): (bool, u64)| {
        let mut simulation = Simulation::new(scenario.clone());
        run_until_window(&mut simulation, EPOCH_LENGTH - 2);
        simulation.inject_fault(Fault::DropBlocks(has_outage)).unwrap();
        run_until_window(&mut simulation, 2 * EPOCH_LENGTH + 17);
        simulation.inject_fault(Fault::DropBlocks(false)).unwrap();
        run_until_window(&mut simulation, missed_window - 1);
        simulation.inject_fault(Fault::Partition(vec![leader])).unwrap();
        run_until_window(&mut simulation, missed_window + 1);
        simulation.inject_fault(Fault::HealNetwork).unwrap();
        run_until_window(&mut simulation, restart_window);
        simulation.inject_fault(Fault::Kill(validators.clone())).unwrap();
        simulation.inject_fault(Fault::Start(validators.clone())).unwrap();
        let height = simulation.list_confirmed_headers().len();
        simulation.run_for(from_millis(60_000)).unwrap();
        simulation.list_confirmed_headers().len() - height
    };
    let (next_window, _) = (missed_window + 8..)
        .zip(scenario.list_leaders(missed_window + 8..))
        .find(|(_, other)| *other == leader)
        .unwrap();
    let cases = [(false, next_window + 4), (true, next_window + 4)];
    let block_counts: Vec<_> = cases.into_par_iter().map(count_blocks_after_restart).collect();
    assert!(!block_counts.contains(&0), "block_counts is {block_counts:?}, expected no 0");
}

#[test]
fn a_restarted_validator_catches_up_despite_padded_range_replies() {
    let measure_catch_up = |server_count: usize| {
        let list_server = |index| (1 + index * 39 / server_count, BehaviorKind::PaddedRangeServer);
        let byzantine = (0..server_count).map(list_server).collect();
        let mut simulation = Simulation::new(Scenario {
            byzantine,
            has_clients: false,
            max_block_bytes: 4 << 20,
            ..Scenario::new(7, 40)
        });
        simulation.run_for(from_millis(800)).unwrap();
        simulation.inject_fault(Fault::Kill(vec![0])).unwrap();
        simulation.run_for(from_millis(3_000)).unwrap();
        simulation.inject_fault(Fault::Start(vec![0])).unwrap();
        let get_lag = |simulation: &Simulation| {
            simulation.list_confirmed_headers().len() as u64
                - simulation.get_status(0).unwrap().confirmed_height
        };
        let mut elapsed = Duration::ZERO;
        while get_lag(&simulation) > 2
            && simulation.get_report().state_sync_count == 0
            && elapsed.as_secs() < 30
        {
            simulation.run_for(from_millis(100)).unwrap();
            elapsed += from_millis(100);
        }
        let (lag, sync_count) = (get_lag(&simulation), simulation.get_report().state_sync_count);
        println!("{server_count} padding servers: lag {lag} after {elapsed:?}, {sync_count} state syncs");
        elapsed
    };
    let durations: Vec<_> = [0, 4, 13].into_par_iter().map(measure_catch_up).collect();
    assert!(durations.iter().all(|duration| *duration <= from_millis(2_000)), "{durations:?}");
}
