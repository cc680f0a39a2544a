//! Loads above what the executors can run.

use std::time::Duration;

use mesa_simulator::{
    BehaviorKind, Costs, Fault, FloodingClients, PayloadCosts, Scenario, Simulation, StallScope, from_millis,
    get_percentile,
};
use rayon::prelude::*;

const VALIDATOR_COUNT: usize = 7;
/// The transactions that the executors of [`build_scenario`] run in a millisecond.
const CAPACITY_PER_MS: usize = 34;
/// The cost of that many in one slot.
const CAPACITY_COST: u64 = 86_000;

fn build_scenario(site_delay_ms: u64) -> Scenario {
    let payload = PayloadCosts { execution: Duration::from_nanos(200), ..PayloadCosts::with_weight(1) };
    let scenario = Scenario {
        costs: Costs { payload, max_execution: from_millis(2), ..Costs::DEDICATED_MACHINE },
        slot_duration: from_millis(10),
        max_block_bytes: 4 << 20,
        outbox_capacity: 131_072,
        transaction_interval: from_millis(2),
        ..Scenario::new(1, VALIDATOR_COUNT)
    };
    scenario.with_three_sites(from_millis(site_delay_ms))
}

/// Returns a simulation whose wallets have credit, at 1.6 s.
fn start_simulation(scenario: Scenario) -> (Simulation, FloodingClients) {
    let (mut simulation, mut flood) = (Simulation::new(scenario), FloodingClients::default());
    simulation.run_for(from_millis(100)).unwrap();
    flood.submit_load(&mut simulation, 0..4, 1, 1_500).unwrap();
    (simulation, flood)
}

/// Returns the p99 of the scenario's own clients since the last call.
fn take_p99(simulation: &mut Simulation) -> Duration {
    let mut latencies = simulation.take_latencies();
    latencies.sort_unstable();
    get_percentile(&latencies, 99)
}

#[test]
fn overload_keeps_the_throughput_and_the_latency_of_light_clients_and_skips_no_slot() {
    [(0, 2), (0, 4), (12, 2), (12, 4)].into_par_iter().for_each(|(site_delay_ms, factor)| {
        let (mut simulation, mut flood) = start_simulation(build_scenario(site_delay_ms));
        let (normal_p99, normal_report) = (take_p99(&mut simulation), simulation.get_report());
        let mut run_load = |count_per_ms, duration_ms| {
            let report = flood.submit_load(&mut simulation, 0..VALIDATOR_COUNT, count_per_ms, duration_ms);
            (report.unwrap(), take_p99(&mut simulation))
        };
        let (_, onset_p99) = run_load(factor * CAPACITY_PER_MS, 1_500);
        let (report, p99) = run_load(factor * CAPACITY_PER_MS, 2_000);
        run_load(CAPACITY_PER_MS / 2, 1_000);
        let (later_report, later_p99) = run_load(CAPACITY_PER_MS / 2, 500);
        let context =
            format!("{site_delay_ms} ms, {factor} times: {report:?}, {:.0?}", [onset_p99, p99, later_p99]);
        println!("{context}");
        assert!(
            report.confirmed_count as usize >= 1_800 * CAPACITY_PER_MS && report.refused_count > 0,
            "{context}"
        );
        assert!(p99 < from_millis(150) && onset_p99 < from_millis(600), "{context}");
        assert!(later_report.refused_count == 0 && later_p99 < normal_p99 + from_millis(15), "{context}");
        assert_eq!(simulation.list_missed_windows(), [0_u64; 0], "{context}");
        assert_eq!(simulation.get_report().omission_count, normal_report.omission_count, "{context}");
    });
}

#[test]
fn a_busy_payer_keeps_its_rate_and_its_latency_while_makers_overload_the_executors() {
    [0, 12].into_par_iter().for_each(|site_delay_ms| {
        let (mut simulation, mut flood) = start_simulation(build_scenario(site_delay_ms));
        // It offers more than any maker.
        flood.payer_count_per_ms = 2;
        let mut run_load = |duration_ms| {
            flood.submit_load(&mut simulation, 0..VALIDATOR_COUNT, 2 * CAPACITY_PER_MS, duration_ms).unwrap()
        };
        run_load(2_500);
        let report = run_load(1_500);
        println!("{site_delay_ms} ms: {report:?}");
        assert!(
            report.refused_count > 0 && report.confirmed_count as usize >= 1_200 * CAPACITY_PER_MS,
            "{report:?}"
        );
        // The wallet's 3.2 transactions per millisecond then wait less than 150 ms.
        assert!(report.payer_refused_count == 0 && report.max_payer_pending_count < 480, "{report:?}");
    });
}

#[test]
fn censor_is_reported_while_the_leaders_throttle() {
    let byzantine = vec![(6, BehaviorKind::Censoring)];
    let (mut simulation, mut flood) =
        start_simulation(Scenario { byzantine, uses_early_timeouts: false, ..build_scenario(0) });
    flood.submit_load(&mut simulation, 0..6, 2 * CAPACITY_PER_MS, 1_000).unwrap();
    let omission_count = simulation.get_report().omission_count;
    let report = flood.submit_load(&mut simulation, 0..6, 2 * CAPACITY_PER_MS, 1_000).unwrap();
    assert!(report.min_cost_target < 2 * CAPACITY_COST, "{report:?}");
    assert!(simulation.get_report().omission_count > omission_count);
}

#[test]
fn window_timeout_causes_no_refusal() {
    let faults = vec![(
        from_millis(2_200),
        Fault::Stall((0..VALIDATOR_COUNT).collect(), StallScope::Consensus, from_millis(200)),
    )];
    let (mut simulation, mut flood) = start_simulation(Scenario { faults, ..build_scenario(12) });
    let report = flood.submit_load(&mut simulation, 0..VALIDATOR_COUNT, CAPACITY_PER_MS / 2, 2_000).unwrap();
    assert_eq!(report.refused_count, 0);
}

/// A minority that withholds its votes has the same effect, together with one slow validator.
#[test]
fn late_votes_do_not_throttle_a_load_that_leaves_our_executors_mostly_idle() {
    // The fault itself delays the end of the load. The shorter one stays within the initial queue.
    for (fsync_ms, delayed_ms, is_throttled) in [(70, 300, false), (100, 400, true)] {
        let faults = vec![(from_millis(2_500), Fault::SlowFsync(vec![4, 5, 6], from_millis(fsync_ms)))];
        let (mut simulation, mut flood) = start_simulation(Scenario { faults, ..build_scenario(0) });
        flood.submit_load(&mut simulation, 0..4, CAPACITY_PER_MS / 3, 900).unwrap();
        let report = flood.submit_load(&mut simulation, 0..4, CAPACITY_PER_MS / 3, 2_000).unwrap();
        assert_eq!(
            (report.min_cost_target < CAPACITY_COST, report.refused_count),
            (is_throttled, 0),
            "{report:?}"
        );
        assert!(
            report.confirmed_count as usize >= (2_000 - delayed_ms) * (CAPACITY_PER_MS / 3),
            "{report:?}"
        );
    }
}
