//! S6 and W7 replace or skip the leaders that omit transactions, and no honest leader that has them. The tests use 10 ms slots.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use mesa_mempool::LaneFault;
use mesa_simulator::{BehaviorKind, Fault, Scenario, Simulation, from_millis};
use rayon::prelude::*;

const VALIDATOR_COUNT: usize = 13;
const HONEST_COUNT: usize = VALIDATOR_COUNT * 2 / 3 + 1;
/// Six rotations.
const RUN_DURATION: Duration = from_millis(6 * 40 * VALIDATOR_COUNT as u64);

/// Builds a network in which most lanes have a transaction in every slot, and the last third of the leaders censors.
pub fn build_scenario(validator_count: usize) -> Scenario {
    let censors = validator_count * 2 / 3 + 1..validator_count;
    Scenario {
        byzantine: censors.map(|index| (index, BehaviorKind::Censoring)).collect(),
        slot_duration: from_millis(10),
        epoch_length_windows: 320,
        client_wallet_count: 64,
        transaction_interval: from_millis(16) / validator_count as u32,
        ..Scenario::new(1, validator_count)
    }
}

fn delay_batches(scenario: &mut Scenario, senders: Range<usize>, receivers: Range<usize>, delay: Duration) {
    for sender in senders {
        scenario.batch_delays.extend(receivers.clone().map(|receiver| ((sender, receiver), delay)));
    }
}

/// Runs `scenario`, and returns the leaders that missed two windows or lost them to substitutes.
pub fn list_skipped_leaders(scenario: &Scenario) -> BTreeSet<usize> {
    find_skipped_leaders(scenario, &mut Simulation::new(scenario.clone()))
}

fn find_skipped_leaders(scenario: &Scenario, simulation: &mut Simulation) -> BTreeSet<usize> {
    let mut lost_windows = BTreeSet::new();
    let base_leaders = Vec::from_iter(scenario.list_leaders(0..).take(1_000));
    for _ in 0..RUN_DURATION.as_millis() / 5 {
        simulation.run_for(from_millis(5)).unwrap();
        let status = simulation.get_status(0).unwrap();
        let has_substitute = status.leader.to_index() != base_leaders[status.window as usize];
        lost_windows.extend(has_substitute.then_some(status.window));
    }
    lost_windows.extend(simulation.list_missed_windows());
    let leaders = lost_windows.into_iter().map(|window| base_leaders[window as usize]);
    let mut previous_leaders = BTreeSet::new();
    leaders.filter(|leader| !previous_leaders.insert(*leader)).collect()
}

fn assert_only_censors_are_skipped(scenario: &Scenario) {
    let leaders = list_skipped_leaders(scenario);
    assert!(
        leaders.first() >= Some(&HONEST_COUNT),
        "{leaders:?} were skipped, expected some of {:?}",
        scenario.byzantine
    );
}

#[test]
fn thirteen_censoring_leaders_are_replaced_and_keep_p99_under_100_ms_after_the_first_rotation() {
    (1..=5).into_par_iter().for_each(|seed| {
        let mut simulation = Simulation::new(Scenario { seed, ..build_scenario(40) });
        simulation.run_for(from_millis(1_750)).unwrap();
        let latency = simulation.measure_latency(from_millis(6_400)).unwrap();
        println!("{latency:.0?}");
        assert!(latency.p99 < from_millis(100), "seed {seed}: {latency:.0?}, expected a p99 under 100 ms");
        let censor_windows = (0..40).filter(|_| {
            simulation.run_for(from_millis(40)).unwrap();
            simulation.get_status(0).unwrap().leader.to_index() >= 27
        });
        assert_eq!(censor_windows.count(), 0, "seed {seed}: censors still lead");
    });
}

#[test]
fn no_censor_is_skipped_without_early_timeouts_or_broadcast_lanes() {
    let scenario = build_scenario(VALIDATOR_COUNT);
    assert_only_censors_are_skipped(&scenario);
    for scenario in [
        Scenario { uses_early_timeouts: false, ..scenario.clone() },
        Scenario { min_broadcast_bytes: usize::MAX, ..scenario },
    ] {
        assert_eq!(list_skipped_leaders(&scenario), BTreeSet::new());
    }
}

/// Their blocks equal a censor's, so substitutes may replace them. Over 1/3 of slow receivers also make every leader
/// suspect every lane.
#[test]
fn leaders_that_receive_batches_60_ms_late_cause_no_timeout_and_no_skip_of_another_leader() {
    for slow_count in [VALIDATOR_COUNT / 3, VALIDATOR_COUNT / 2] {
        let mut scenario = build_scenario(VALIDATOR_COUNT);
        delay_batches(&mut scenario, 0..VALIDATOR_COUNT, 0..slow_count, from_millis(60));
        let honest_scenario = Scenario { byzantine: Vec::new(), ..scenario.clone() };
        let mut simulation = Simulation::new(honest_scenario.clone());
        let leaders = find_skipped_leaders(&honest_scenario, &mut simulation);
        assert_eq!(leaders.range(slow_count..).count(), 0, "{leaders:?} with slow_count {slow_count}");
        assert_eq!(simulation.list_missed_windows(), [0; 0], "slow_count is {slow_count}");
        let leaders = list_skipped_leaders(&scenario);
        assert_eq!(
            leaders.range(slow_count..HONEST_COUNT).count(),
            0,
            "{leaders:?} with slow_count {slow_count}"
        );
    }
}

#[test]
fn a_leader_that_receives_no_batch_of_the_faulty_origins_is_not_skipped() {
    for client_wallet_count in [1, 64] {
        let mut scenario = Scenario { client_wallet_count, ..build_scenario(VALIDATOR_COUNT) };
        // A lane fault gives each of these origins transactions of its own.
        let kind = BehaviorKind::Lane(LaneFault::Flood(0));
        scenario.byzantine.extend((HONEST_COUNT..VALIDATOR_COUNT).map(|index| (index, kind)));
        delay_batches(&mut scenario, HONEST_COUNT..VALIDATOR_COUNT, 0..1, RUN_DURATION);
        assert_eq!(list_skipped_leaders(&scenario).range(..HONEST_COUNT).next(), None);
    }
}

#[test]
fn leaders_that_omit_flooded_suspect_or_banned_lanes_are_not_skipped() {
    for fault in [LaneFault::Flood(1 << 10), LaneFault::Withhold, LaneFault::Forge] {
        let mut scenario = build_scenario(VALIDATOR_COUNT);
        scenario
            .byzantine
            .extend((HONEST_COUNT..VALIDATOR_COUNT).map(|index| (index, BehaviorKind::Lane(fault))));
        assert_only_censors_are_skipped(&scenario);
    }
}

/// The leader restarts with an empty pool at every second slot of the three windows before its own, which follows a censor's.
#[test]
fn a_restarted_leader_is_not_skipped_afterwards() {
    let scenario = build_scenario(10);
    let leaders = Vec::from_iter(scenario.list_leaders(0..).take(40));
    let window = (4..40).find(|window| leaders[window - 1] >= 7 && leaders[*window] < 7).unwrap();
    let leader = leaders[window];
    for slot in (4 * window as u64 - 16..4 * window as u64 - 4).step_by(2) {
        let mut simulation = Simulation::new(scenario.clone());
        simulation.run_for(from_millis(10 * slot)).unwrap();
        simulation.inject_fault(Fault::Kill(vec![leader])).unwrap();
        simulation.inject_fault(Fault::Start(vec![leader])).unwrap();
        simulation.run_for(from_millis(1_000)).unwrap();
        let mut missed = simulation.list_missed_windows();
        missed.retain(|missed| {
            *missed > window as u64 && scenario.list_leaders(*missed..).next() == Some(leader)
        });
        assert_eq!(missed, [0; 0], "leader {leader} restarted in slot {slot}");
    }
}

/// Gives the last third of the validators a lane fault that omits the first `lane_count` lanes, and a flood of their own.
fn build_partial_censors(lane_count: u16, max_block_bytes: u32) -> Scenario {
    let kind = BehaviorKind::Lane(LaneFault::Censor(lane_count));
    let byzantine = (HONEST_COUNT..VALIDATOR_COUNT).map(|index| (index, kind)).collect();
    let transaction_interval = Duration::from_micros(400);
    Scenario {
        byzantine,
        max_block_bytes,
        transaction_interval,
        client_wallet_count: 52,
        ..build_scenario(VALIDATOR_COUNT)
    }
}

#[test]
fn censors_of_under_half_of_the_lanes_and_censors_that_fill_their_blocks_are_replaced() {
    // Their floods have 14 kB per slot, which is most of the smaller block.
    [(6, 1 << 20), (HONEST_COUNT as u16, 16 << 10)].into_par_iter().for_each(
        |(lane_count, max_block_bytes)| {
            let leaders = list_skipped_leaders(&build_partial_censors(lane_count, max_block_bytes));
            assert_eq!(
                leaders,
                BTreeSet::from_iter(HONEST_COUNT..VALIDATOR_COUNT),
                "{lane_count} omitted lanes"
            );
            let leaders = list_skipped_leaders(&build_partial_censors(0, max_block_bytes));
            assert_eq!(
                leaders,
                BTreeSet::new(),
                "floods without censorship, in blocks of {max_block_bytes} bytes"
            );
        },
    );
}
