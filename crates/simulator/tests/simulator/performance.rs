//! Latency and message counts on virtual time, with 16 ms slots and a 3 to 6 ms round trip.

use std::time::Duration;

use mesa_simulator::{Fault, Scenario, Simulation, StallScope, from_millis, get_percentile};
use rayon::prelude::*;

const SLOT: Duration = from_millis(16);
const WARM_UP: Duration = from_millis(1_000);

fn start_network(scenario: Scenario) -> Simulation {
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(WARM_UP).unwrap();
    simulation
}

fn count_skipped_slots(simulation: &Simulation) -> u64 {
    let headers = simulation.list_confirmed_headers();
    headers.windows(2).map(|pair| pair[1].slot.0 - pair[0].slot.0 - 1).sum()
}

#[test]
fn steady_state_has_two_broadcasts_per_slot_and_no_gap() {
    let mut scenario = Scenario::new(1, 40);
    scenario.dissemination.next_leader_max_bytes = 0;
    check_steady_state(scenario);
}

#[test]
fn whole_copy_for_the_next_leader_does_not_shorten_a_window() {
    check_steady_state(Scenario::new(1, 40));
}

fn check_steady_state(scenario: Scenario) {
    let mut simulation = start_network(scenario);
    let count_progress = |simulation: &Simulation| {
        let broadcast_count =
            simulation.get_report().broadcast_count - simulation.list_read_latencies().len() as u64;
        (simulation.list_confirmed_headers().len() as u64, broadcast_count)
    };
    let (first_height, first_count) = count_progress(&simulation);
    simulation.run_for(SLOT * 150).unwrap();
    let (height, broadcast_count) = count_progress(&simulation);
    assert!((147..=153).contains(&(height - first_height)), "{} blocks in 150 slots", height - first_height);
    assert!(broadcast_count - first_count <= 2 * 40 * (height - first_height + 1));
    assert_eq!(count_skipped_slots(&simulation), 0);
    assert!(height - simulation.get_finalized_height() <= 34);
    let [p99, max] = [99, 100].map(|percent| get_percentile(&simulation.list_latencies(WARM_UP), percent));
    assert!(p99 < SLOT + from_millis(25) && max < from_millis(45), "p99 is {p99:?} and max is {max:?}");
    let mut read_latencies = simulation.list_read_latencies()[5..].to_vec();
    read_latencies.sort_unstable();
    assert!(get_percentile(&read_latencies, 99) < from_millis(15));
}

fn count_unrelayed_packets(simulation: &Simulation) -> u64 {
    let report = simulation.get_report();
    report.packet_count - report.relayed_shard_count
}

/// Returns the packets other than relayed shards per validator and second, and the p99 of reads, while all of 40 validators read.
fn measure_shared_reads(shared_read_interval: Option<Duration>) -> (u64, Duration) {
    let read_interval = Duration::from_micros(20);
    let mut simulation =
        start_network(Scenario { read_interval, shared_read_interval, ..Scenario::new(1, 40) });
    let (first_count, first_read) =
        (count_unrelayed_packets(&simulation), simulation.list_read_latencies().len());
    simulation.run_for(from_millis(1_000)).unwrap();
    let mut latencies = simulation.list_read_latencies()[first_read..].to_vec();
    latencies.sort_unstable();
    ((count_unrelayed_packets(&simulation) - first_count) / 40, get_percentile(&latencies, 99))
}

#[test]
fn reads_on_every_validator_share_a_few_broadcasts_per_slot_of_four_intervals() {
    let (packet_count, p99) = measure_shared_reads(Some(from_millis(5)));
    assert!(packet_count < 11_000, "{packet_count} packets a second");
    assert!(p99 < from_millis(15));
}

#[test]
fn reads_on_every_validator_add_at_most_one_broadcast_per_slot_by_default() {
    let (packet_count, p99) = measure_shared_reads(None);
    assert!(packet_count < 3 * 40 * 50, "{packet_count} packets a second");
    assert!(p99 < from_millis(30), "{p99:?}");
}

#[test]
fn reads_leave_with_the_batches_of_busy_lanes() {
    let [idle_p99, busy_p99] = [from_millis(1_000), Duration::from_micros(200)].map(|transaction_interval| {
        let mut simulation = Simulation::new(Scenario {
            read_interval: Duration::from_micros(20),
            transaction_interval,
            client_wallet_count: 64,
            shared_read_interval: Some(from_millis(12)),
            ..Scenario::new(1, 20)
        });
        simulation.run_for(from_millis(300)).unwrap();
        let first_read = simulation.list_read_latencies().len();
        simulation.run_for(from_millis(500)).unwrap();
        let mut latencies = simulation.list_read_latencies()[first_read..].to_vec();
        latencies.sort_unstable();
        get_percentile(&latencies, 99)
    });
    assert!(busy_p99 < idle_p99 * 7 / 8, "{busy_p99:?} with busy lanes, {idle_p99:?} with idle ones");
}

#[test]
fn slow_dissemination_does_not_lengthen_the_handover_between_leaders() {
    let mut simulation = start_network(Scenario { packing_duration: from_millis(10), ..Scenario::new(1, 7) });
    let height = simulation.list_confirmed_headers().len();
    simulation.run_for(SLOT * 500).unwrap();
    let block_count = simulation.list_confirmed_headers().len() - height;
    assert!((490..=510).contains(&block_count), "{block_count} blocks in 500 slots");
}

#[test]
fn a_leader_killed_at_any_slot_costs_under_400_ms_once() {
    (0..8).into_par_iter().for_each(|offset| {
        let mut simulation = start_network(Scenario::new(offset, 10));
        simulation.run_for(from_millis(offset * 10)).unwrap();
        let leader = simulation.get_status(0).unwrap().leader;
        simulation.inject_fault(Fault::Kill(vec![leader.to_index()])).unwrap();
        simulation.run_for(from_millis(5_000)).unwrap();
        assert!(get_percentile(&simulation.list_latencies(WARM_UP), 100) < from_millis(400));
        assert!(get_percentile(&simulation.list_latencies(WARM_UP + from_millis(500)), 100) < SLOT * 3);
    });
}

#[test]
fn thirteen_of_forty_down_stay_fast_and_fourteen_stop_finalization() {
    let mut simulation = start_network(Scenario::new(2, 40));
    simulation.inject_fault(Fault::Kill((0..13).collect())).unwrap();
    simulation.run_for(from_millis(4_000)).unwrap();
    assert!(get_percentile(&simulation.list_latencies(WARM_UP), 100) < from_millis(400));
    assert!(get_percentile(&simulation.list_latencies(WARM_UP + from_millis(600)), 99) < from_millis(150));

    simulation.inject_fault(Fault::Kill(vec![13])).unwrap();
    simulation.run_for(from_millis(50)).unwrap();
    let finalized_height = simulation.get_finalized_height();
    simulation.run_for(from_millis(3_000)).unwrap();
    assert_eq!(simulation.get_finalized_height(), finalized_height);
    simulation.inject_fault(Fault::Start(vec![13])).unwrap();
    simulation.check_liveness().unwrap();
}

/// With a dead leader in the rotation, a validator that is catching up signs TIMEOUTs, so it is not silent.
#[test]
fn a_leader_that_is_catching_up_hands_over_its_window_at_once() {
    let mut simulation = start_network(Scenario::new(5, 7));
    simulation.inject_fault(Fault::Kill(vec![0])).unwrap();
    simulation.inject_fault(Fault::Stall(vec![1], StallScope::Executor, from_millis(10_000))).unwrap();
    simulation.run_for(from_millis(9_000)).unwrap();
    assert!(simulation.get_status(1).unwrap().is_catching_up);
    let height = simulation.list_confirmed_headers().len();
    simulation.run_for(SLOT * 50).unwrap();
    assert!(simulation.list_confirmed_headers().len() >= height + 45);
}

#[test]
fn reputation_removes_a_dead_leader_until_it_returns() {
    let scenario = Scenario {
        rules_versions: (0..7).map(|validator| (validator, 1)).collect(),
        epoch_length_windows: 28,
        uses_early_timeouts: false,
        ..Scenario::new(3, 7)
    };
    let mut simulation = start_network(scenario);
    // Counts the windows of an epoch that have no block.
    let count_missed = |simulation: &Simulation, epoch: u64| {
        let slots = epoch * 28 * 4..(epoch + 1) * 28 * 4;
        assert!(simulation.list_confirmed_headers().last().unwrap().slot.0 >= slots.end);
        28 - simulation
            .list_confirmed_headers()
            .iter()
            .filter(|header| slots.contains(&header.slot.0))
            .count()
            / 4
    };
    simulation.inject_fault(Fault::Kill(vec![2])).unwrap();
    simulation.run_for(from_millis(18_000)).unwrap();
    assert_eq!([1, 3, 4, 5].map(|epoch| count_missed(&simulation, epoch)), [4, 1, 1, 1]);
    simulation.inject_fault(Fault::Start(vec![2])).unwrap();
    simulation.run_for(from_millis(12_000)).unwrap();
    let mut led_windows = std::collections::BTreeSet::new();
    for _ in 0..28 * 4 {
        simulation.run_for(SLOT).unwrap();
        let status = simulation.get_status(0).unwrap();
        led_windows.extend((status.leader.0 == 2).then_some(status.window));
    }
    assert!(led_windows.len() >= 4, "validator 2 led {led_windows:?}");
}

/// Stalls all 40 validators at once, for each length at each slot of a window.
fn run_identical_stalls(scope: StallScope, check: impl Fn(&Simulation, Duration, Duration) + Sync) {
    [1, 5, 20, 100, 500].map(from_millis).into_par_iter().for_each(|length| {
        let scenario = Scenario::new(4, 40);
        let (validators, mut simulation) = (scenario.list_validators(), Simulation::new(scenario));
        simulation.run_for(from_millis(100)).unwrap();
        for position in 0..4 {
            while simulation.list_confirmed_headers().last().unwrap().slot.0 % 4 != position {
                simulation.run_for(from_millis(1)).unwrap();
            }
            let (start, height) =
                (simulation.get_report().duration, simulation.list_confirmed_headers().len());
            simulation.inject_fault(Fault::Stall(validators.clone(), scope, length)).unwrap();
            simulation.run_for(length + from_millis(300)).unwrap();
            assert!(simulation.list_confirmed_headers().len() >= height + 8, "{scope:?} stall of {length:?}");
            check(&simulation, start, length);
        }
    });
}

#[test]
fn identical_executor_stalls_skip_no_slot_and_add_only_their_length() {
    run_identical_stalls(StallScope::Executor, |simulation, start, length| {
        assert_eq!(count_skipped_slots(simulation), 0);
        let baseline = SLOT * 9 / 4;
        assert!(
            get_percentile(&simulation.list_latencies(start), 100) <= baseline + length + from_millis(50)
        );
    });
}

#[test]
fn voting_resumes_after_identical_consensus_stalls() {
    run_identical_stalls(StallScope::Consensus, |_, _, _| ());
}

#[test]
fn voting_resumes_after_identical_process_stalls() {
    run_identical_stalls(StallScope::Process, |_, _, _| ());
}

#[test]
fn collectors_save_packets_and_their_failure_costs_at_most_a_window() {
    let count_packets = |uses_collectors| {
        start_network(Scenario { uses_collectors: Some(uses_collectors), ..Scenario::new(1, 40) })
            .get_report()
            .packet_count
    };
    assert!(count_packets(true) * 4 < count_packets(false) * 3);

    // These are all the collectors of four slots in every 40.
    let mut simulation = start_network(Scenario::new(2, 40));
    let collectors = (0..4).flat_map(|slot| [slot, slot + 13, slot + 26]);
    simulation.inject_fault(Fault::Kill(collectors.collect())).unwrap();
    simulation.run_for(from_millis(4_000)).unwrap();
    let latencies = simulation.list_latencies(WARM_UP + from_millis(1_000));
    assert!(get_percentile(&latencies, 100) < from_millis(150), "{:?}", latencies.last());
}

#[test]
fn slots_last_16_ms_under_a_high_load_and_none_is_skipped() {
    [(300_000, 100), (1_000_000, 62)].into_par_iter().for_each(|(padded_block_bytes, expected_count)| {
        let (slot_duration, max_block_bytes) = (from_millis(10), 4 << 20);
        let mut simulation = start_network(Scenario {
            slot_duration,
            padded_block_bytes,
            max_block_bytes,
            ..Scenario::new(1, 4)
        });
        let first_count = simulation.list_confirmed_headers().len();
        simulation.run_for(from_millis(1_000)).unwrap();
        let block_count = simulation.list_confirmed_headers().len() - first_count;
        assert!(
            block_count.abs_diff(expected_count) <= 4,
            "block_count is {block_count}, expected {expected_count}"
        );
        assert_eq!(count_skipped_slots(&simulation), 0);
    });
}
