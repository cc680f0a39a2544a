//! Site relays and detours: safety and progress with cut, one-way and slow links, and with lying relays.

use std::time::Duration;

use mesa_simulator::{
    BehaviorKind, Deployment, Fault, ForwardingOptions, Machine, Processor, RelayFault, Scenario, Simulation,
    SiteMap, Size, from_millis, generate_scenario,
};
use rayon::prelude::*;

const VALIDATOR_COUNT: usize = 12;
const SITE_SIZE: usize = 4;
/// The validators have measured their sites and exchanged their keys by then.
const WARM_UP: Duration = from_millis(1_000);

/// Every quorum needs all three sites.
fn build_scenario(seed: u64) -> Scenario {
    let forwarding = Some(ForwardingOptions { min_relayed_rate: 0, ..ForwardingOptions::default() });
    Scenario { forwarding, client_wallet_count: VALIDATOR_COUNT, ..Scenario::new(seed, VALIDATOR_COUNT) }
        .with_three_sites(from_millis(7))
}

fn start_simulation(scenario: Scenario) -> Simulation {
    let mut simulation = Simulation::new(scenario);
    simulation.run_for(WARM_UP).unwrap();
    simulation
}

/// Returns the peers on a detour and the route changes, summed over all validators.
fn count_routes(simulation: &Simulation) -> (usize, u64) {
    let statistics = (0..VALIDATOR_COUNT).map(|index| simulation.get_forwarding_statistics(index).unwrap());
    statistics.fold((0, 0), |(peer_count, change_count), statistics| {
        (peer_count + statistics.detoured_peer_count, change_count + statistics.route_change_count)
    })
}

/// Checks that the transactions of `duration` are confirmed, and that no window is lost meanwhile.
fn check_progress(simulation: &mut Simulation, duration: Duration, description: &str) {
    let previous_windows = simulation.list_missed_windows();
    simulation.measure_latency(duration).unwrap_or_else(|violation| panic!("{description}: {violation}"));
    assert_eq!(simulation.list_missed_windows(), previous_windows, "{description} loses windows");
}

#[test]
fn random_faults_between_sites_keep_every_property() {
    let run_seed = |seed| {
        let mut simulation = Simulation::new(generate_scenario(seed, Size::Sites(10)));
        let report =
            simulation.run_to_completion().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        let mut statistics = (0..10).filter_map(|index| simulation.get_forwarding_statistics(index));
        (report.mishandled_envelope_count > 0, statistics.any(|statistics| statistics.route_change_count > 0))
    };
    let results: Vec<_> = (0..32).into_par_iter().map(run_seed).collect();
    assert!(results.contains(&(true, true)), "no seed had both a lying relay and a detour");
}

#[test]
fn every_window_completes_with_a_cut_one_way_or_slow_link_and_direct_routes_return() {
    let cases = [("a cut", 0, 2), ("a one-way link", 0, 1), ("a slow link", 2_000_000, 2)];
    cases.into_par_iter().for_each(|(description, bits_per_second, direction_count)| {
        let mut simulation = start_simulation(build_scenario(1));
        for sites in [[0, 1], [1, 0]].into_iter().take(direction_count) {
            simulation.inject_fault(Fault::LimitLink(sites, bits_per_second)).unwrap();
        }
        simulation.run_for(from_millis(2_000)).unwrap();
        check_progress(&mut simulation, from_millis(4_000), description);
        let pair_count = 2 * SITE_SIZE * SITE_SIZE;
        assert_eq!(count_routes(&simulation), (pair_count, pair_count as u64), "{description}");
        simulation.inject_fault(Fault::HealNetwork).unwrap();
        check_progress(&mut simulation, from_millis(7_000), description);
        assert_eq!(count_routes(&simulation), (0, 2 * pair_count as u64), "{description}");
    });
}

#[test]
fn a_cut_loses_windows_without_detours() {
    let mut simulation = start_simulation(Scenario { forwarding: None, ..build_scenario(1) });
    [[0, 1], [1, 0]]
        .into_iter()
        .for_each(|sites| simulation.inject_fault(Fault::LimitLink(sites, 0)).unwrap());
    simulation.run_for(from_millis(2_000)).unwrap();
    let confirmed_count = simulation.list_confirmed_headers().len();
    simulation.run_for(from_millis(1_600)).unwrap();
    assert!(simulation.list_confirmed_headers().len() < confirmed_count + 90, "the cut delays no block");
}

/// One validator of each site lies, or three of the one site through which a detour can pass.
#[test]
fn lying_relays_neither_stall_a_lane_nor_frame_its_origin() {
    let cases = RelayFault::ALL.into_par_iter().flat_map_iter(|fault| [(fault, false), (fault, true)]);
    cases.for_each(|(fault, has_cut)| {
        let (description, liars) =
            (format!("{fault:?} with cut {has_cut}"), if has_cut { [8, 9, 10] } else { [0, 5, 10] });
        let byzantine = liars.map(|index| (index, BehaviorKind::FaultyRelay(fault))).into();
        let mut simulation = start_simulation(Scenario { byzantine, ..build_scenario(2) });
        for sites in [[0, 1], [1, 0]].into_iter().filter(|_| has_cut) {
            simulation.inject_fault(Fault::LimitLink(sites, 0)).unwrap();
        }
        simulation
            .measure_latency(from_millis(2_500))
            .unwrap_or_else(|violation| panic!("{description}: {violation}"));
        check_progress(&mut simulation, from_millis(1_500), &description);
        let report = simulation.get_report();
        assert!(report.mishandled_envelope_count > 0 && report.proven_offenses.is_empty(), "{description}");
        assert_eq!(simulation.sum_lane_counter(|counters| counters.ban_count), 0, "{description}");
        let withheld_count = simulation.sum_lane_counter(|counters| counters.withheld_batch_count);
        assert!(has_cut || withheld_count == 0, "{description} makes {withheld_count} batches seem withheld");
    });
}

#[test]
fn site_relays_divide_the_bytes_between_sites() {
    let measure_bytes = |has_forwarding: bool| {
        let sites = SiteMap::new_uniform(3, from_millis(2), from_millis(16));
        let (machines, packet_loss) = (vec![Machine::TYPICAL; 24], sites.build_packet_loss(0.0));
        let deployment = Deployment { machines, processor: Processor::Avx512, rate: 180_000, packet_loss };
        let mut scenario = Scenario::new_deployment(1, sites, deployment);
        scenario.forwarding = scenario.forwarding.filter(|_| has_forwarding);
        let mut simulation = start_simulation(scenario);
        let first_byte_count = simulation.get_report().inter_site_byte_count;
        simulation.run_for(from_millis(300)).unwrap();
        simulation.get_report().inter_site_byte_count - first_byte_count
    };
    let (relayed_bytes, direct_bytes) = rayon::join(|| measure_bytes(true), || measure_bytes(false));
    assert!(
        relayed_bytes * 7 < direct_bytes * 2,
        "relays send {relayed_bytes} bytes instead of {direct_bytes}"
    );
}
