//! Block times with wrong clocks, steps, lying leaders and outages (A4, B5, K1, K2, P6, U5). The checker of the bound
//! watches every simulation.

use mesa_consensus::{ClockFault, SafetyRule, TimeoutRule};
use mesa_simulator::{
    Fault, Scenario, Simulation, Size, StallScope, Violation, from_millis, generate_scenario, get_percentile,
};
use mesa_types::block_time::BlockTimeRule;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rayon::prelude::*;

const HOUR_MS: i64 = 3_600_000;
const ERRORS_MS: [i64; 10] =
    [HOUR_MS, -HOUR_MS, 20_000, -20_000, 3_900, -3_900, 2_100, -2_100, 1_900, -1_900];
/// The error of a correct clock in the random scenarios.
const MAX_SKEW_MS: i64 = 100;

fn run_for(simulation: &mut Simulation, duration_ms: u64) {
    simulation.run_for(from_millis(duration_ms)).unwrap();
}

/// Runs for `duration_ms`, and returns the number of transactions that were submitted and confirmed meanwhile.
fn count_payments(simulation: &mut Simulation, duration_ms: u64) -> usize {
    let start_time = simulation.get_report().duration;
    run_for(simulation, duration_ms);
    simulation.list_latencies(start_time).len()
}

fn get_clock_fault(simulation: &Simulation, process: usize) -> Option<ClockFault> {
    simulation.get_status(process).unwrap().clock_fault
}

fn restart_processes(simulation: &mut Simulation, processes: impl IntoIterator<Item = usize>) {
    let processes = Vec::from_iter(processes);
    simulation.inject_fault(Fault::Kill(processes.clone())).unwrap();
    simulation.inject_fault(Fault::Start(processes)).unwrap();
}

fn stall_processes(
    simulation: &mut Simulation,
    processes: impl IntoIterator<Item = usize>,
    duration_ms: u64,
) {
    let fault = Fault::Stall(Vec::from_iter(processes), StallScope::Process, from_millis(duration_ms));
    simulation.inject_fault(fault).unwrap();
}

/// Draws validators with less than 1/3 of the stake, together with the Byzantine ones.
fn choose_minority(random: &mut impl Rng, scenario: &Scenario) -> Vec<usize> {
    let mut minority = Vec::from_iter(scenario.byzantine.iter().map(|(validator, _)| *validator));
    minority.sort_unstable();
    minority.dedup();
    let mut candidates = Vec::from_iter((0..scenario.stakes.len()).filter(|index| !minority.contains(index)));
    candidates.shuffle(random);
    for candidate in candidates {
        let stake: u64 = minority.iter().chain([&candidate]).map(|index| scenario.stakes[*index]).sum();
        minority.extend((3 * stake < scenario.stakes.iter().sum()).then_some(candidate));
    }
    minority
}

/// Adds clock faults of a minority to the random faults of `seed`. They persist while the network must recover.
fn run_with_wrong_clocks(seed: u64, size: Size, removed_rules: &[SafetyRule]) -> Result<(), Violation> {
    let scenario = Scenario { removed_rules: removed_rules.to_vec(), ..generate_scenario(seed, size) };
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let (minority, validator_count) = (choose_minority(&mut random, &scenario), scenario.stakes.len());
    let mut simulation = Simulation::new(scenario);
    simulation.tolerate_clock_error(MAX_SKEW_MS as u64);
    for process in 0..validator_count {
        simulation.set_clock_error(process, random.random_range(-MAX_SKEW_MS..=MAX_SKEW_MS));
    }
    for _ in 0..4 {
        for &process in &minority {
            match (*ERRORS_MS.choose(&mut random).unwrap(), random.random_bool(0.6)) {
                (error_ms, true) => simulation.set_clock_error(process, error_ms),
                (offset_ms, false) => simulation.forge_timestamps(process, offset_ms),
            }
        }
        simulation.run_for(from_millis(random.random_range(100..1_000)))?;
        // After an outage, the parent's time no longer limits how early a block can be dated.
        if random.random_bool(0.3) {
            let (processes, duration) = (Vec::from_iter(0..validator_count), from_millis(5_000));
            simulation.inject_fault(Fault::Stall(processes, StallScope::Process, duration))?;
            simulation.run_for(duration)?;
        }
    }
    simulation.run_to_completion().map(drop)
}

#[test]
fn wrong_clocks_steps_and_lying_leaders_of_a_minority_keep_every_property() {
    let seed_count = std::env::var("MESA_CLOCK_SEEDS").map_or(100, |count| count.parse().unwrap());
    (0..seed_count).into_par_iter().for_each(|seed: u64| {
        let size = if seed % 50 == 49 { Size::Overlay(16) } else { Size::Small };
        run_with_wrong_clocks(seed, size, &[]).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn the_checker_catches_a_removed_bound() {
    for rule in [SafetyRule::TimeIsNotAhead, SafetyRule::TimeIsNotBehind] {
        let is_caught = (0..200u32).into_par_iter().by_exponential_blocks().any(|seed| {
            matches!(
                run_with_wrong_clocks(seed.into(), Size::Exactly(4), &[rule]),
                Err(Violation::BlockTime { .. })
            )
        });
        assert!(is_caught, "no seed misdates a block without {rule:?}");
    }
}

/// The bound needs only one correct clock in every quorum.
#[test]
fn lying_leaders_and_wrong_clocks_that_agree_misdate_no_block_below_a_quorum() {
    for error_ms in [HOUR_MS, -HOUR_MS] {
        let mut simulation = Simulation::new(Scenario::new(1, 7));
        (0..2).for_each(|process| simulation.set_clock_error(process, error_ms));
        (2..4).for_each(|process| simulation.forge_timestamps(process, error_ms));
        assert!(count_payments(&mut simulation, 3_000) > 100, "error_ms = {error_ms}");
    }
}

#[test]
fn a_wrong_clock_is_reported_and_then_costs_no_window() {
    for error_ms in [HOUR_MS, -HOUR_MS, 2_500, -2_500] {
        let mut simulation = Simulation::new(Scenario::new(2, 4));
        simulation.set_clock_error(0, error_ms);
        run_for(&mut simulation, 3_000);
        let Some(ClockFault::Offset { offset_ms }) = get_clock_fault(&simulation, 0) else {
            panic!("an error of {error_ms} ms is not reported");
        };
        assert!(offset_ms.abs_diff(error_ms) < 50, "offset_ms is {offset_ms}, expected {error_ms}");
        let timeout_count = simulation.get_status(1).unwrap().counters.timeout_count;
        assert!(count_payments(&mut simulation, 2_000) > 100);
        assert_eq!(simulation.get_status(1).unwrap().counters.timeout_count, timeout_count);
        assert!(get_percentile(&simulation.list_latencies(from_millis(3_000)), 99) < from_millis(50));
        assert_eq!(Vec::from_iter((1..4).filter_map(|process| get_clock_fault(&simulation, process))), []);
    }
}

/// With epochs of 8 windows no demotion lasts, so the validator keeps leading.
#[test]
fn a_leader_whose_clock_is_ahead_dates_its_blocks_by_the_chain() {
    let mut simulation = Simulation::new(Scenario { epoch_length_windows: 8, ..Scenario::new(2, 4) });
    let count_refusals =
        |simulation: &Simulation| simulation.get_status(1).unwrap().counters.refused_timestamp_count;
    simulation.set_clock_error(0, HOUR_MS);
    run_for(&mut simulation, 3_000);
    let refusal_count = count_refusals(&simulation);
    assert!(refusal_count > 0);
    run_for(&mut simulation, 5_000);
    assert_eq!(count_refusals(&simulation), refusal_count);
}

/// Every validator stores the blocks that it refuses, so each window would add the whole backlog to its log.
#[test]
fn leaders_do_not_repeat_a_backlog_while_clocks_lack_a_quorum() {
    const BLOCK_BYTES: u64 = 200_000;
    for (error_ms, wrong_count) in [(HOUR_MS, 2), (-HOUR_MS, 2), (HOUR_MS, 1), (-HOUR_MS, 1)] {
        let mut simulation = Simulation::new(Scenario {
            max_block_bytes: BLOCK_BYTES as u32,
            padded_block_bytes: BLOCK_BYTES as usize,
            ..Scenario::new(3, 4)
        });
        run_for(&mut simulation, 300);
        simulation.inject_fault(Fault::Kill(Vec::from_iter(wrong_count..2))).unwrap();
        (0..wrong_count).for_each(|process| simulation.set_clock_error(process, error_ms));
        restart_processes(&mut simulation, 0..wrong_count);
        run_for(&mut simulation, 8_000);
        let get_progress = |simulation: &Simulation| {
            (simulation.get_report().logged_byte_count, simulation.get_status(3).unwrap().window)
        };
        let (first_byte_count, first_window) = get_progress(&simulation);
        assert_eq!(count_payments(&mut simulation, 4_000), 0);
        let (byte_count, window) = get_progress(&simulation);
        let bytes_per_window = (byte_count - first_byte_count) / (window - first_window);
        assert!(
            bytes_per_window < BLOCK_BYTES / 4,
            "bytes_per_window is {bytes_per_window} with {wrong_count} clocks that differ by {error_ms} ms"
        );
        (0..wrong_count).for_each(|process| simulation.set_clock_error(process, 0));
        run_for(&mut simulation, 1_000);
        assert!(count_payments(&mut simulation, 1_000) > 0, "{wrong_count} clocks differed by {error_ms} ms");
    }
}

#[test]
fn clocks_without_a_quorum_stop_payments_but_not_finalization() {
    let mut simulation = Simulation::new(Scenario::new(3, 4));
    run_for(&mut simulation, 1_000);
    (0..2).for_each(|process| simulation.set_clock_error(process, HOUR_MS));
    restart_processes(&mut simulation, 0..2);
    run_for(&mut simulation, 1_000);
    let confirmed_height = simulation.list_confirmed_headers().len() as u64;
    // Finalization takes 33 blocks, and each takes at most a window timeout.
    assert_eq!(count_payments(&mut simulation, 8_000), 0);
    assert!(simulation.get_finalized_height() > confirmed_height);
    for process in 0..4 {
        let fault = get_clock_fault(&simulation, process);
        assert!(matches!(fault, Some(ClockFault::NoQuorum { .. })), "process {process} reports {fault:?}");
    }
    // A clock that has never agreed with the chain follows its correction without a restart.
    simulation.set_clock_error(0, 0);
    simulation.check_liveness().unwrap();
    assert_eq!(get_clock_fault(&simulation, 0), None);
}

#[test]
fn a_common_step_is_ignored() {
    for (validator_count, step_ms) in [(1, HOUR_MS), (4, HOUR_MS), (4, -HOUR_MS), (4, 2_500)] {
        let mut simulation = Simulation::new(Scenario::new(4, validator_count));
        run_for(&mut simulation, 500);
        for (error_ms, expected) in [(step_ms, Some(ClockFault::IgnoredStep { step_ms })), (0, None)] {
            (0..validator_count).for_each(|process| simulation.set_clock_error(process, error_ms));
            assert!(count_payments(&mut simulation, 3_000) > 200);
            assert!(simulation.get_time_error_ms().abs() < 100);
            assert_eq!(get_clock_fault(&simulation, 0), expected);
        }
    }
}

/// Two small steps stand for a drift, or for a monotonic clock that has stopped.
#[test]
fn a_step_that_the_chain_agrees_with_is_followed() {
    let mut simulation = Simulation::new(Scenario::new(5, 4));
    for error_ms in [0, 1_500, 3_000, 0] {
        simulation.set_clock_error(0, error_ms);
        run_for(&mut simulation, 2_000);
    }
    assert_eq!(get_clock_fault(&simulation, 0), None);
    simulation.inject_fault(Fault::Kill(vec![1])).unwrap();
    assert!(count_payments(&mut simulation, 3_000) > 100);
}

/// Pauses the virtual machines of `paused_count` of four validators, while `stopped_count` others are down.
fn pause_virtual_machines(paused_count: usize, stopped_count: usize, pause_ms: u64) -> Simulation {
    let mut simulation = Simulation::new(Scenario::new(9, 4));
    run_for(&mut simulation, 1_000);
    simulation.inject_fault(Fault::Kill(Vec::from_iter(4 - stopped_count..4))).unwrap();
    stall_processes(&mut simulation, 0..paused_count, pause_ms);
    (0..paused_count).for_each(|process| simulation.pause_monotonic_clock(process, pause_ms));
    run_for(&mut simulation, pause_ms);
    simulation
}

/// Every system clock is correct, but no confirmed block can show that to the paused validators.
#[test]
fn payments_resume_after_a_pause_of_virtual_machines_that_the_quorum_needs() {
    for (paused_count, stopped_count) in [(2, 0), (1, 1), (2, 1)] {
        let mut simulation = pause_virtual_machines(paused_count, stopped_count, 10_000);
        run_for(&mut simulation, 10_000);
        let payment_count = count_payments(&mut simulation, 2_000);
        assert!(
            payment_count > 100,
            "{payment_count} payments, {paused_count} paused, {stopped_count} stopped"
        );
        assert_eq!(get_clock_fault(&simulation, 0), None);
    }
}

#[test]
fn a_long_common_step_stays_ignored_without_a_quorum() {
    let mut simulation = Simulation::new(Scenario::new(9, 4));
    run_for(&mut simulation, 1_000);
    (0..4).for_each(|process| simulation.set_clock_error(process, HOUR_MS));
    restart_processes(&mut simulation, 0..2);
    run_for(&mut simulation, 15_000);
    assert_eq!(get_clock_fault(&simulation, 3), Some(ClockFault::IgnoredStep { step_ms: HOUR_MS }));
    assert!(simulation.get_time_error_ms() < 0);
}

/// Only validator 1 acks the blocks of validator 0, so an early start on them (P3) would cost it its window.
#[test]
fn a_leader_at_the_tolerance_costs_no_other_leader_a_window() {
    for seed in 0..4 {
        let mut simulation = Simulation::new(Scenario {
            slot_duration: from_millis(10),
            epoch_length_windows: 8,
            ..Scenario::new(seed, 4)
        });
        for (process, error_ms) in [1_900, 0, -200, -200].into_iter().enumerate() {
            simulation.set_clock_error(process, error_ms);
        }
        run_for(&mut simulation, 5_000);
        let counters = simulation.get_status(2).unwrap().counters;
        let refused_window_count = counters.refused_timestamp_count.div_ceil(mesa_types::Slot::PER_WINDOW);
        assert!((1..=refused_window_count).contains(&counters.timeout_count), "seed {seed}: {counters:?}");
        let timeout_counts = simulation.get_status(1).unwrap().counters.timeout_counts_by_rule;
        assert_eq!(timeout_counts[TimeoutRule::OwnWindow as usize], 0, "seed {seed}");
    }
}

/// Such a start cannot be told from the end of an outage.
#[test]
fn payments_continue_after_a_quorum_has_started_with_clocks_that_are_ahead() {
    let mut simulation = Simulation::new(Scenario::new(6, 4));
    simulation.tolerate_clock_error(HOUR_MS as u64);
    (0..4).for_each(|process| simulation.set_clock_error(process, HOUR_MS));
    run_for(&mut simulation, 500);
    (0..4).for_each(|process| simulation.set_clock_error(process, 0));
    restart_processes(&mut simulation, 0..4);
    assert!(count_payments(&mut simulation, 5_000) > 300);
    assert!(matches!(get_clock_fault(&simulation, 0), Some(ClockFault::Offset { offset_ms: ..0 })));
}

#[test]
fn a_leader_just_within_the_tolerance_makes_no_other_clock_seem_wrong() {
    let mut simulation = Simulation::new(Scenario::new(8, 4));
    simulation.set_clock_error(0, 1_900);
    simulation.set_clock_error(1, -200);
    for _ in 0..600 {
        run_for(&mut simulation, 10);
        assert_eq!(get_clock_fault(&simulation, 1), None);
    }
    assert!(simulation.get_status(1).unwrap().counters.refused_timestamp_count > 0);
    let headers = simulation.list_confirmed_headers();
    assert!(headers.windows(2).all(|pair| pair[1].slot.0 == pair[0].slot.0 + 1), "a slot is skipped");
}

#[test]
fn a_backlog_is_no_clock_fault() {
    let mut simulation = Simulation::new(Scenario::new(7, 4));
    run_for(&mut simulation, 500);
    stall_processes(&mut simulation, [0], 6_000);
    for _ in 0..1_000 {
        run_for(&mut simulation, 10);
        assert_eq!(get_clock_fault(&simulation, 0), None);
    }
}

/// Three clocks are 1.5 s ahead, and so is the median. A lying leader undercuts it, by
/// timestamps that the clocks accept.
fn run_activation(seed: u64, removed_rules: &[SafetyRule]) -> Result<u8, Violation> {
    let (rules_versions, removed_rules) = ([(3, 4)].into(), removed_rules.to_vec());
    let mut simulation =
        Simulation::new(Scenario { rules_versions, removed_rules, ..Scenario::new(seed, 4) });
    (1..4).for_each(|process| simulation.set_clock_error(process, 1_500));
    simulation.forge_timestamps(0, -100);
    simulation.run_for(from_millis(1_500))?;
    simulation.inject_fault(Fault::InstallBuild(vec![3], 5))?;
    simulation.run_for(from_millis(500 + 16 * seed))?;
    simulation.inject_fault(Fault::ApproveRules(Vec::from_iter(0..4), 5))?;
    simulation.run_for(from_millis(5_000))?;
    Ok(simulation.list_confirmed_headers().last().unwrap().rules_version)
}

#[test]
fn the_first_time_of_version_5_is_not_below_the_last_median() {
    (0..16).into_par_iter().for_each(|seed| assert_eq!(run_activation(seed, &[]).unwrap(), 5, "seed {seed}"));
    let is_caught = (0..16u64).into_par_iter().any(|seed| {
        matches!(run_activation(seed, &[SafetyRule::TimeFollowsMedian]), Err(Violation::BlockTime { .. }))
    });
    assert!(is_caught, "no seed makes the time fall without rule U5");
}

/// Runs until `block_count` more blocks are confirmed. Returns the number of those with transactions that were proposed
/// after the call, and asserts that none of them is dated before it.
fn run_blocks(simulation: &mut Simulation, block_count: usize) -> usize {
    // At most the rest of a window and the start of the next one were proposed earlier.
    const MAX_PENDING_BLOCK_COUNT: usize = 8;
    let first_index = simulation.list_confirmed_headers().len();
    let start_time_ms = simulation.get_true_time_ms();
    while simulation.list_confirmed_headers().len() < first_index + block_count {
        assert!(simulation.get_true_time_ms() < start_time_ms + 60_000, "the chain has stopped");
        run_for(simulation, 10);
    }
    let empty_hash = mesa_types::Hash::digest(&[&[]]);
    let headers = simulation.list_confirmed_headers()[first_index + MAX_PENDING_BLOCK_COUNT..].iter();
    let loaded = Vec::from_iter(headers.filter(|header| header.payload_hash != empty_hash));
    for header in &loaded {
        let (time_ms, expected) =
            (header.get_time_ms().unwrap(), start_time_ms..=simulation.get_true_time_ms());
        assert!(
            expected.contains(&time_ms),
            "height {} has time {time_ms}, expected {expected:?}",
            header.height
        );
    }
    loaded.len()
}

/// Pauses half of the validators `pause_count` times, 24 blocks apart.
fn assert_dates_with_pauses(scenario: Scenario, pause_ms: u64, pause_count: usize) {
    let processes = Vec::from_iter(0..scenario.stakes.len() / 2);
    let mut simulation = Simulation::new(scenario);
    run_blocks(&mut simulation, 24);
    for index in 0..pause_count {
        stall_processes(&mut simulation, processes.clone(), pause_ms);
        run_for(&mut simulation, pause_ms);
        assert!(run_blocks(&mut simulation, 24) > 0, "the blocks after pause {index} are empty");
    }
}

/// With these stakes, the median of rules version 4 covers 129 blocks.
fn build_unequal_scenario() -> Scenario {
    Scenario { stakes: vec![10, 10, 10, 11], transaction_interval: from_millis(50), ..Scenario::new(0, 4) }
}

#[test]
fn short_pauses_do_not_accumulate_in_block_times() {
    assert_dates_with_pauses(build_unequal_scenario(), 600, 12);
}

#[test]
fn recurring_pauses_misdate_no_payment() {
    assert_dates_with_pauses(build_unequal_scenario(), 2_600, 12);
}

#[test]
fn long_recurring_pauses_misdate_no_payment() {
    assert_dates_with_pauses(build_unequal_scenario(), 20_000, 24);
}

#[test]
fn a_short_gap_misdates_no_payment_in_an_overlay() {
    let scenario = Scenario {
        slot_duration: from_millis(136),
        window_timeout: from_millis(1_360),
        padded_block_bytes: 300,
        ..Scenario::new_large(0, 65)
    };
    assert_dates_with_pauses(scenario, 10_000, 1);
}

/// With these stakes, the median of rules version 4 covers 257 blocks.
#[test]
fn recurring_restarts_of_all_validators_keep_no_block_empty() {
    let stakes = vec![10, 10, 10, 10, 10, 10, 10, 11];
    let mut simulation = Simulation::new(Scenario { stakes, padded_block_bytes: 300, ..Scenario::new(0, 8) });
    run_blocks(&mut simulation, 100);
    for index in 0..8 {
        simulation.inject_fault(Fault::Kill(Vec::from_iter(0..8))).unwrap();
        run_for(&mut simulation, 5_000);
        simulation.inject_fault(Fault::Start(Vec::from_iter(0..8))).unwrap();
        let loaded_count = run_blocks(&mut simulation, 100);
        assert!(
            loaded_count >= 92,
            "{loaded_count} blocks have transactions after restart {index}, expected 92"
        );
    }
}

/// The median's window with [`build_unequal_scenario`].
const MEDIAN_WINDOW: usize = 129;

fn start_with_median_times() -> Simulation {
    let (rules_versions, transaction_interval) = ([(0, 4)].into(), from_millis(5));
    let scenario = Scenario {
        rules_versions,
        transaction_interval,
        padded_block_bytes: 300,
        ..build_unequal_scenario()
    };
    let mut simulation = Simulation::new(scenario);
    run_for(&mut simulation, 5_000);
    simulation
}

/// Lists by how much each confirmed block's median lags its timestamp, or `None` for an empty block.
fn list_median_lags(simulation: &Simulation) -> Vec<Option<u64>> {
    let slot_duration_ms = build_unequal_scenario().slot_duration.as_millis() as u64;
    let rule = BlockTimeRule { window: MEDIAN_WINDOW as u64, slot_duration_ms };
    let headers = simulation.list_confirmed_headers();
    let timestamps = Vec::from_iter(headers.iter().map(|header| header.timestamp_ms));
    Vec::from_iter(headers.iter().map(|header| {
        let heights = rule.list_input_heights(header.height);
        let time_ms = rule.compute_time(&timestamps[heights.start as usize - 1..header.height as usize]);
        (header.payload_hash != mesa_types::Hash::digest(&[&[]]))
            .then(|| header.timestamp_ms.saturating_sub(time_ms))
    }))
}

#[test]
fn an_outage_misdates_no_payment_under_rules_version_4() {
    for is_restart in [false, true] {
        let mut simulation = start_with_median_times();
        // The second outage precedes the end of the first one's empty blocks.
        for run_ms in [1_000, 5_000] {
            stall_processes(&mut simulation, 0..4, 5_000);
            run_for(&mut simulation, 5_000);
            if is_restart {
                restart_processes(&mut simulation, 0..4);
            }
            run_for(&mut simulation, run_ms);
        }
        assert!(count_payments(&mut simulation, 1_000) > 100);
        let lag_ms = list_median_lags(&simulation).into_iter().flatten().max().unwrap();
        assert!(lag_ms <= 2_000, "a payment is dated {lag_ms} ms early, is_restart = {is_restart}");
        for process in 0..4 {
            let timeout_counts = simulation.get_status(process).unwrap().counters.timeout_counts_by_rule;
            assert_eq!(timeout_counts[TimeoutRule::Omission as usize], 0, "process {process}");
        }
    }
}

fn list_lags_with_recurring_pauses() -> Vec<Option<u64>> {
    let mut simulation = start_with_median_times();
    for _ in 0..20 {
        stall_processes(&mut simulation, 0..4, 2_600);
        run_for(&mut simulation, 3_100);
    }
    list_median_lags(&simulation)
}

#[test]
fn recurring_pauses_keep_a_bounded_number_of_blocks_empty_under_rules_version_4() {
    let empty_count = list_lags_with_recurring_pauses().split(Option::is_some).map(<[_]>::len).max().unwrap();
    assert!((MEDIAN_WINDOW..=3 * MEDIAN_WINDOW / 2).contains(&empty_count), "{empty_count} blocks are empty");
}

/// A median never passes such pauses. Rules version 5 is the fix.
#[test]
#[should_panic(expected = "recurring pauses misdate a payment")]
fn known_issue_recurring_pauses_misdate_a_payment_under_rules_version_4() {
    let lag_ms = list_lags_with_recurring_pauses().into_iter().flatten().max().unwrap();
    assert!(lag_ms <= 2_000, "recurring pauses misdate a payment by {lag_ms} ms");
}
