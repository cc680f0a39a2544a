//! Attacks on the budgets, catch-up, rules approvals and deadlines, each by 1 and by 13 consecutive validators of 40.

use std::ops::Range;

use mesa_simulator::{BehaviorKind, Fault, PayloadCosts, Scenario, Simulation, from_millis, get_percentile};
use mesa_types::block::LATEST_RULES_VERSION;
use mesa_types::{Hash, PayloadBuilder};

use crate::byzantine_latency::RUN_DURATION_MS;

/// In the order of the genesis, the faulty validators would be the next ones that it asks for blocks.
const RESTARTED_VALIDATOR: usize = 5;

fn list_faulty(faulty_count: usize) -> Range<usize> {
    7..7 + faulty_count
}

fn build_scenario(kind: BehaviorKind, faulty_count: usize) -> Scenario {
    Scenario::new_reference(1, list_faulty(faulty_count).map(|index| (index, kind)).collect())
}

/// Runs one rotation, and requires a p99 under `limit_ms`.
fn check_p99(scenario: Scenario, limit_ms: u64) -> Simulation {
    let (kind, mut simulation) = (scenario.byzantine[0].1, Simulation::new(scenario));
    let latency = simulation.measure_latency(from_millis(RUN_DURATION_MS)).unwrap();
    println!("1 x {kind:?}: {latency:.0?}");
    assert!(latency.p99 < from_millis(limit_ms), "{latency:.0?}, expected a p99 under {limit_ms} ms");
    simulation
}

/// Stops an honest validator for 1 s. Requires a confirmed block in over half of those slots, and that the validator
/// then catches up within `limit_ms`.
fn check_catch_up(scenario: Scenario, limit_ms: u64) -> Simulation {
    let (kind, mut simulation) = (scenario.byzantine[0].1, Simulation::new(scenario));
    let get_height = |simulation: &Simulation| simulation.list_confirmed_headers().len() as u64;
    simulation.run_for(from_millis(400)).unwrap();
    simulation.inject_fault(Fault::Kill(vec![RESTARTED_VALIDATOR])).unwrap();
    let first_height = get_height(&simulation);
    simulation.run_for(from_millis(1_000)).unwrap();
    let block_count = get_height(&simulation) - first_height;
    assert!(block_count > 31, "block_count is {block_count} in 62 slots, expected over 31");
    simulation.inject_fault(Fault::Start(vec![RESTARTED_VALIDATOR])).unwrap();
    let mut elapsed_ms = 0;
    while simulation.get_status(RESTARTED_VALIDATOR).unwrap().confirmed_height + 2 < get_height(&simulation) {
        assert!(elapsed_ms < limit_ms, "the catch-up has not ended after {limit_ms} ms");
        simulation.run_for(from_millis(50)).unwrap();
        elapsed_ms += 50;
    }
    println!("13 x {kind:?}: {block_count} blocks in 1 s, and a catch-up of {elapsed_ms} ms");
    simulation
}

fn check_variant(build: impl Fn(usize) -> Scenario) -> [Simulation; 2] {
    [check_p99(build(1), 100), check_catch_up(build(13), 1_000)]
}

#[test]
fn a_flood_of_requests_is_charged_to_its_sender() {
    let simulations = check_variant(|count| build_scenario(BehaviorKind::RequestFlood, count));
    assert_eq!(simulations[0].list_missed_windows(), [0; 0]);
    for simulation in simulations {
        assert!(simulation.get_status(0).unwrap().counters.over_budget_count > 10_000);
    }
}

#[test]
fn overlapping_aggregates_cause_no_uncharged_verification() {
    let build =
        |count| build_scenario(BehaviorKind::OverlappingAggregates { colluder_count: count as u16 }, count);
    for simulation in check_variant(build) {
        let counters = simulation.get_status(0).unwrap().counters;
        assert!(counters.invalid_signature_count > 0 && counters.over_budget_count > 1_000, "{counters:?}");
    }
}

/// A single faulty server is rarely asked, so the p99 is measured with all 13.
#[test]
fn consecutive_servers_cannot_stall_a_catch_up() {
    for is_silent in [true, false] {
        let simulation =
            check_catch_up(build_scenario(BehaviorKind::StallingRangeServer { is_silent }, 13), 1_000);
        assert!(simulation.get_report().stalled_range_count > 0);
        let p99 = get_percentile(&simulation.list_latencies(from_millis(100)), 99);
        println!("p99 {p99:.0?}");
        assert!(p99 < from_millis(100), "p99 is {p99:.0?}, expected under 100 ms");
    }
}

#[test]
fn false_approvals_cost_one_window_per_rotation() {
    let build = |faulty_count| {
        let mut scenario = build_scenario(BehaviorKind::FalseApproval, faulty_count);
        scenario.rules_versions.insert(39, LATEST_RULES_VERSION - 1);
        let honest = (0..39).rev().filter(|index| !list_faulty(faulty_count).contains(index));
        let approval = Fault::ApproveRules(honest.take(27 - faulty_count).collect(), LATEST_RULES_VERSION);
        scenario.faults.push((from_millis(300), approval));
        scenario
    };
    for simulation in check_variant(build) {
        let rules = simulation.get_status(0).unwrap().rules;
        assert_eq!((rules.approvers.len(), rules.active_version), (27, LATEST_RULES_VERSION - 1));
        let is_running = |window: &u64| build(1).list_leaders(*window..).next() != Some(RESTARTED_VALIDATOR);
        assert_eq!(simulation.list_missed_windows().into_iter().filter(is_running).count(), 1);
    }
}

/// This attack exceeds a p99 of 100 ms, as the limits in `docs/consensus.md` state. Only the window timeout bounds it.
#[test]
fn a_leader_that_stops_the_deadline_clock_is_bounded_by_the_window_timeout() {
    let build = |faulty_count| {
        let kind = BehaviorKind::MarginalLeader { delay_ms: 25, padding_bytes: 65_000 };
        let mut scenario = Scenario { max_block_bytes: 1 << 16, ..build_scenario(kind, faulty_count) };
        // A full block then costs as much as one of 4 MiB.
        scenario.costs.payload = PayloadCosts::with_weight(64);
        scenario
    };
    let mut padding = PayloadBuilder::default();
    padding.push(&[0xFF; 65_000]);
    let padding_hash = Hash::digest(&[&padding.finish()]);
    for simulation in [check_p99(build(1), 200), check_catch_up(build(13), 2_000)] {
        assert!(simulation.list_confirmed_headers().iter().any(|header| header.payload_hash == padding_hash));
        assert_ne!(simulation.list_missed_windows(), [0; 0]);
    }
}
