//! Routing around slow, dead and Byzantine leaders (W4 to W6, S3, S4), in virtual time.

use std::collections::BTreeSet;
use std::time::Duration;

use mesa_simulator::{
    BehaviorKind, Fault, LinkQuality, PayloadCosts, Scenario, Simulation, StallScope, from_millis,
    get_percentile,
};
use rayon::prelude::*;

/// The validators have measured their delays by then.
const WARM_UP: Duration = from_millis(800);
/// The window that follows the warm-up.
const FIRST_WINDOW: u64 = 14;

fn start_network(scenario: Scenario) -> Simulation {
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(WARM_UP).unwrap();
    simulation
}

/// Returns for how long the transactions that took over `limit_ms` were being submitted.
fn measure_affected_time(simulation: &Simulation, scenario: &Scenario, limit_ms: u64) -> Duration {
    let latencies = simulation.list_latencies(WARM_UP);
    scenario.transaction_interval
        * latencies.iter().filter(|latency| **latency > from_millis(limit_ms)).count() as u32
}

#[test]
fn one_delayed_validator_costs_at_most_one_slot_deadline() {
    [40, 80, 150, 500].into_par_iter().for_each(|delay_ms| {
        let scenario = Scenario::new_reference(1, Vec::new());
        let leader = scenario.list_leaders(FIRST_WINDOW..).next().unwrap();
        let mut simulation = start_network(scenario);
        simulation.inject_fault(Fault::Delay(vec![leader], from_millis(delay_ms))).unwrap();
        let first = simulation.measure_latency(from_millis(300)).unwrap();
        let later = simulation.measure_latency(from_millis(3_500)).unwrap();
        assert!(
            first.max < from_millis(110) && later.max < from_millis(50),
            "{delay_ms}: {first:?} {later:?}"
        );
    });
}

#[test]
fn thirteen_consecutive_slow_or_dead_leaders_do_not_each_cost_a_deadline() {
    let scenario = Scenario::new_reference(2, Vec::new());
    let group: Vec<_> = scenario.list_leaders(FIRST_WINDOW..).take(13).collect();
    [Fault::Delay(group.clone(), from_millis(150)), Fault::Silence(group)].into_par_iter().for_each(
        |fault| {
            let mut simulation = start_network(scenario.clone());
            simulation.inject_fault(fault.clone()).unwrap();
            simulation.measure_latency(from_millis(700)).unwrap();
            let affected = measure_affected_time(&simulation, &scenario, 100);
            let later = simulation.measure_latency(from_millis(2_000)).unwrap();
            assert!(
                affected < from_millis(300) && later.max < from_millis(80),
                "{fault:?}: {affected:?} {later:?}"
            );
        },
    );
}

#[test]
fn three_sites_and_a_large_overlay_miss_no_window() {
    let sites = Scenario::new_reference(3, Vec::new()).with_three_sites(from_millis(20));
    [(sites, 3_000), (Scenario::new_large(3, 100), 8_000)].into_par_iter().for_each(
        |(scenario, duration_ms)| {
            let mut simulation = Simulation::new(scenario);
            simulation.run_for(from_millis(duration_ms)).unwrap();
            assert_eq!(
                simulation.list_confirmed_headers().last().unwrap().rules_version,
                mesa_types::block::LATEST_RULES_VERSION
            );
            assert_eq!(simulation.list_missed_windows(), [0; 0]);
        },
    );
}

#[test]
fn identical_stalls_below_the_window_timeout_miss_no_window() {
    [StallScope::Consensus, StallScope::Disk, StallScope::Process].into_par_iter().for_each(|scope| {
        let scenario = Scenario::new(4, 16);
        let (validators, mut simulation) = (scenario.list_validators(), start_network(scenario));
        // The pause of 203 ms moves each stall to another position in its window.
        for length_ms in [20, 35, 50, 70, 100].into_iter().flat_map(|length_ms| [length_ms; 4]) {
            simulation.inject_fault(Fault::Stall(validators.clone(), scope, from_millis(length_ms))).unwrap();
            simulation.run_for(from_millis(length_ms + 203)).unwrap();
            assert_eq!(simulation.list_missed_windows(), [0; 0], "{scope:?} stall of {length_ms} ms");
        }
    });
}

#[test]
fn deadlines_follow_a_sudden_rise_of_every_delay() {
    let mut simulation = start_network(Scenario::new(5, 16));
    let links = LinkQuality { delay: from_millis(30), jitter: from_millis(5), loss: 0.0, duplication: 0.0 };
    simulation.inject_fault(Fault::DegradeLinks(links)).unwrap();
    simulation.run_for(from_millis(2_000)).unwrap();
    let (missed_windows, height) =
        (simulation.list_missed_windows(), simulation.list_confirmed_headers().len());
    assert!(missed_windows.len() <= 4, "{missed_windows:?}");
    simulation.run_for(from_millis(2_000)).unwrap();
    assert_eq!(simulation.list_missed_windows(), missed_windows);
    assert!(simulation.list_confirmed_headers().len() > height + 50);
}

/// Ten validators with epochs of six rotations.
fn build_small_network(byzantine: Vec<(usize, BehaviorKind)>) -> Scenario {
    Scenario { byzantine, epoch_length_windows: 60, ..Scenario::new(6, 10) }
}

/// Runs until `window` is confirmed, and returns the validator that led each window as process 0 saw it.
fn record_leaders(simulation: &mut Simulation, window: u64) -> Vec<(u64, usize)> {
    let mut leaders = Vec::new();
    while simulation.get_status(0).unwrap().confirmed_slot.0 < window * 4 {
        simulation.run_for(from_millis(1)).unwrap();
        let status = simulation.get_status(0).unwrap();
        leaders.push((status.window, status.leader.to_index()));
    }
    leaders.dedup();
    leaders
}

#[test]
fn a_failing_leader_is_replaced_until_it_recovers() {
    let mut simulation = start_network(build_small_network(Vec::new()));
    simulation.inject_fault(Fault::Delay(vec![3], from_millis(80))).unwrap();
    record_leaders(&mut simulation, 170);
    simulation.inject_fault(Fault::HealNetwork).unwrap();
    let leaders = record_leaders(&mut simulation, 240);
    assert_eq!(
        leaders.iter().filter(|(window, leader)| (180..240).contains(window) && *leader == 3).count(),
        6
    );
    assert!(simulation.list_missed_windows().len() <= 1, "{:?}", simulation.list_missed_windows());
}

#[test]
fn under_rules_version_4_a_failing_leader_is_demoted_for_the_rest_of_each_epoch_and_returns() {
    let scenario = Scenario { rules_versions: [(0, 4)].into(), ..build_small_network(Vec::new()) };
    let mut simulation = start_network(scenario.clone());
    simulation.inject_fault(Fault::Delay(vec![3], from_millis(80))).unwrap();
    record_leaders(&mut simulation, 170);
    let missed_windows = simulation.list_missed_windows();
    let count_missed = |epoch| missed_windows.iter().filter(|window| *window / 60 == epoch).count();
    // It has six windows in an epoch. One more is lost if it follows the miss within the demotion's lag.
    assert!((2..=3).contains(&count_missed(0)) && (1..=2).contains(&count_missed(2)), "{missed_windows:?}");
    assert!(missed_windows.iter().all(|window| scenario.list_leaders(*window..).next() == Some(3)));

    simulation.inject_fault(Fault::HealNetwork).unwrap();
    let leaders = record_leaders(&mut simulation, 240);
    let count_led = |windows: std::ops::Range<u64>| {
        leaders.iter().filter(|(window, leader)| windows.contains(window) && *leader == 3).count()
    };
    assert_eq!((count_led(171..180), count_led(180..240)), (0, 6));
    assert_eq!(simulation.list_missed_windows(), missed_windows);
}

#[test]
fn byzantine_predecessors_get_no_honest_leader_demoted() {
    use BehaviorKind::*;
    [LastSlotEquivocation, WithheldBlocks, SelectiveCertificates, SplitProposals].into_par_iter().for_each(
        |kind| {
            let scenario = build_small_network([2, 5, 7].map(|index| (index, kind)).into());
            let mut simulation = start_network(scenario.clone());
            for (window, leader) in record_leaders(&mut simulation, 300) {
                let expected = scenario.list_leaders(window..).next().unwrap();
                assert!(
                    leader == expected || [2, 5, 7].contains(&expected),
                    "{kind:?}: {expected} lost window {window}"
                );
            }
        },
    );
}

#[test]
fn a_validator_that_starts_from_a_snapshot_derives_the_same_demotions() {
    let scenario =
        Scenario { prunes_history: true, ..build_small_network(vec![(3, BehaviorKind::NoProposals)]) };
    let mut simulation = start_network(scenario);
    for _ in 0..12 {
        simulation
            .inject_fault(Fault::InstallBuild(vec![1], mesa_types::block::LATEST_RULES_VERSION))
            .unwrap();
        for _ in 0..60 {
            simulation.run_for(from_millis(16)).unwrap();
            let [reference, restarted] = [0, 1].map(|process| simulation.get_status(process).unwrap());
            assert_eq!(restarted.counters.invalid_block_count, 0);
            let is_in_step =
                (reference.window, reference.confirmed_slot) == (restarted.window, restarted.confirmed_slot);
            assert!(!is_in_step || reference.leader == restarted.leader, "window {}", reference.window);
        }
    }
    simulation.check_liveness().unwrap();
}

#[test]
fn a_restarted_validator_catches_up_despite_thirteen_slow_servers() {
    // These are the first peers that validator 0 asks.
    let byzantine = (1..=13).map(|index| (index, BehaviorKind::SlowRangeServer)).collect();
    let mut simulation = start_network(Scenario { byzantine, has_clients: false, ..Scenario::new(7, 40) });
    simulation.inject_fault(Fault::Kill(vec![0])).unwrap();
    simulation.run_for(from_millis(3_000)).unwrap();
    simulation.inject_fault(Fault::Start(vec![0])).unwrap();
    simulation.run_for(from_millis(2_000)).unwrap();
    let status = simulation.get_status(0).unwrap();
    assert!(
        status.last_voted_slot.is_some_and(|slot| slot.0 + 2 >= status.network_confirmed_slot.0),
        "{status:?}"
    );
    assert_eq!(simulation.get_report().state_sync_count, 0);
}

#[test]
fn burst_windows_get_no_honest_leader_demoted() {
    let list_demoted = |(site_delay_ms, faulty_count): (u64, usize)| {
        let colluders = (0..faulty_count).map(|index| (3 * index + 1, BehaviorKind::BurstWindow)).collect();
        let scenario = Scenario::new_reference(1, colluders);
        let scenario = scenario.with_three_sites(from_millis(site_delay_ms));
        let base_leaders: Vec<_> = scenario.list_leaders(0..).take(700).collect();
        let mut simulation = Simulation::new(scenario);
        while simulation.get_status(0).is_none_or(|status| status.window < 4) {
            simulation.run_for(from_millis(4)).unwrap();
        }
        let mut demoted = [BTreeSet::new(), BTreeSet::new()];
        while let Some(status) = simulation.get_status(0).filter(|status| status.window < 640) {
            let base_leader = base_leaders[status.window as usize];
            if status.leader.to_index() != base_leader {
                demoted[status.window as usize / 320].insert(base_leader);
            }
            simulation.run_for(from_millis(2)).unwrap();
        }
        let p99 = get_percentile(&simulation.list_latencies(from_millis(100)), 99);
        println!(
            "site delay {site_delay_ms} ms, {faulty_count} faulty: demoted per epoch {demoted:?}, p99 {p99:.0?}"
        );
        demoted.into_iter().flatten().filter(|validator| validator % 3 != 1).collect::<Vec<_>>()
    };
    let honest_demoted: Vec<_> =
        [(0, 13), (10, 0), (10, 13)].into_par_iter().flat_map(list_demoted).collect();
    assert_eq!(honest_demoted, [0; 0]);
}

#[test]
fn a_slow_leader_is_bounded_while_blocks_are_large() {
    let measure_p99 = |(padded_block_bytes, delay_ms)| {
        let scenario = Scenario::new_reference(1, vec![(7, BehaviorKind::SlowLeader(delay_ms))]);
        let mut simulation =
            Simulation::new(Scenario { padded_block_bytes, max_block_bytes: 1 << 20, ..scenario });
        let latency = simulation.measure_latency(from_millis(2_800)).unwrap();
        let missed_windows = simulation.list_missed_windows();
        println!("{padded_block_bytes} bytes, delay {delay_ms} ms: {latency:.0?}, missed {missed_windows:?}");
        latency.p99
    };
    let latencies: Vec<_> =
        [(130_000, 175), (600_000, 0), (600_000, 175)].into_par_iter().map(measure_p99).collect();
    assert!(latencies.iter().all(|p99| *p99 <= from_millis(150)), "{latencies:.0?}");
}

/// The number of real transactions that a simulated one represents.
const TRANSACTION_WEIGHT: u32 = 500;

/// Starts an almost idle network of 16 validators with 10 ms slots.
fn start_weighted_network(byzantine: Vec<(usize, BehaviorKind)>) -> Simulation {
    let (slot_duration, transaction_interval) = (from_millis(10), from_millis(100));
    let mut scenario = Scenario { byzantine, slot_duration, transaction_interval, ..Scenario::new(8, 16) };
    scenario.costs.payload = PayloadCosts::with_weight(TRANSACTION_WEIGHT.into());
    start_network(scenario)
}

/// Offers `rate` real transactions a second for 2 s, and returns their p99.
fn measure_load(simulation: &mut Simulation, rate: u32) -> Duration {
    simulation.set_transaction_interval(Duration::from_secs(1) * TRANSACTION_WEIGHT / rate);
    let latency = simulation.measure_latency(from_millis(2_000)).unwrap();
    println!("{rate} tx/s: {latency:.0?}, missed windows {:?}", simulation.list_missed_windows());
    latency.p99
}

#[test]
fn a_sudden_load_misses_no_window() {
    let mut simulation = start_weighted_network(Vec::new());
    assert!(measure_load(&mut simulation, 500_000) < from_millis(150));
    assert_eq!(simulation.list_missed_windows(), [0; 0]);
}

#[test]
fn latency_collapses_above_capacity_and_recovers_without_a_missed_window() {
    let mut simulation = start_weighted_network(Vec::new());
    assert!(measure_load(&mut simulation, 900_000) > from_millis(300));
    measure_load(&mut simulation, 50_000);
    assert!(measure_load(&mut simulation, 50_000) < from_millis(50));
    assert_eq!(simulation.list_missed_windows(), [0; 0]);
}

#[test]
fn only_the_slow_leader_is_skipped_under_a_high_load() {
    let mut simulation = start_weighted_network(vec![(7, BehaviorKind::SlowLeader(140))]);
    assert!(measure_load(&mut simulation, 500_000) < from_millis(200));
    let get_leader = |window| Scenario::new(8, 16).list_leaders(window..).next().unwrap();
    assert_eq!(simulation.list_missed_windows().into_iter().map(get_leader).collect::<Vec<_>>(), [7, 7]);
}

#[test]
fn short_slots_tolerate_a_paused_leader_and_a_sudden_round_trip_of_20_ms() {
    let mut simulation = start_weighted_network(Vec::new());
    for _ in 0..10 {
        let leader = simulation.get_status(0).unwrap().leader.to_index();
        simulation.inject_fault(Fault::Stall(vec![leader], StallScope::Process, from_millis(30))).unwrap();
        simulation.run_for(from_millis(317)).unwrap();
    }
    let links = LinkQuality { delay: from_millis(10), jitter: from_millis(2), loss: 0.0, duplication: 0.0 };
    simulation.inject_fault(Fault::DegradeLinks(links)).unwrap();
    simulation.run_for(from_millis(1_000)).unwrap();
    assert_eq!(simulation.list_missed_windows(), [0; 0]);
}

#[test]
fn a_dead_leader_is_demoted_without_early_timeouts() {
    let scenario = Scenario { uses_early_timeouts: false, ..build_small_network(Vec::new()) };
    let mut simulation = start_network(scenario.clone());
    simulation.inject_fault(Fault::Silence(vec![3])).unwrap();
    record_leaders(&mut simulation, 180);
    let missed_windows = simulation.list_missed_windows();
    let count_missed = |epoch| missed_windows.iter().filter(|window| *window / 60 == epoch).count();
    assert!((2..=3).contains(&count_missed(0)) && (1..=2).contains(&count_missed(2)), "{missed_windows:?}");
    assert!(missed_windows.iter().all(|window| scenario.list_leaders(*window..).next() == Some(3)));
}

/// A full block takes over two slots to pack, and four to execute.
#[test]
fn a_sudden_load_on_machines_of_a_third_of_the_speed_misses_no_window() {
    let (slot_duration, transaction_interval) = (from_millis(10), from_millis(100));
    let mut scenario = Scenario { slot_duration, transaction_interval, ..Scenario::new(8, 16) };
    // A full block then represents 2 MB, like a real one.
    let weight = 2_000_000 / scenario.max_block_bytes;
    let fsync = PayloadCosts::with_weight(weight.into()).fsync;
    scenario.costs.payload = PayloadCosts { fsync, ..PayloadCosts::with_weight((3 * weight).into()) };
    let mut simulation = start_network(scenario);
    // This is three times their capacity, so the backlog only grows.
    simulation.set_transaction_interval(Duration::from_secs(1) * weight / 700_000);
    simulation.run_for(from_millis(3_000)).unwrap();
    assert_eq!(simulation.list_missed_windows(), [0; 0]);
}
