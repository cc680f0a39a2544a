//! What validators learn about each other's sites, silence and health (N1 to N3).

use std::ops::Range;

use mesa_consensus::PeerStatus;
use mesa_simulator::{
    Deployment, Fault, Machine, Processor, Scenario, Simulation, SiteMap, StallScope, from_millis,
};
use mesa_types::ValidatorId;

const VALIDATOR_COUNT: usize = 20;
const ALL_VALIDATORS: Range<usize> = 0..VALIDATOR_COUNT;

/// Runs five sites of four `machines` for a second.
pub fn start_network(machines: Vec<Machine>, rate: u32) -> Simulation {
    let sites = SiteMap::parse_text(include_str!("../../../../docs/sites.json"), machines.len()).unwrap();
    let packet_loss = sites.build_packet_loss(0.0);
    let deployment = Deployment { machines, processor: Processor::Avx2, rate, packet_loss };
    let mut simulation = Simulation::new(Scenario::new_deployment(1, sites, deployment));
    simulation.run_for(from_millis(1_000)).unwrap();
    simulation
}

/// Checks that for each of the `observers`, exactly the `expected` validators satisfy `predicate`.
#[track_caller]
fn assert_matching_peers(
    simulation: &Simulation,
    observers: Range<usize>,
    predicate: impl Fn(PeerStatus) -> bool,
    expected: impl IntoIterator<Item = usize>,
) {
    let expected = Vec::from_iter(expected);
    for observer in observers {
        let get_status =
            |peer: usize| simulation.get_peer_status(observer, ValidatorId(peer as u16)).unwrap();
        let actual = Vec::from_iter(ALL_VALIDATORS.filter(|peer| predicate(get_status(*peer))));
        assert_eq!(actual, expected, "observer {observer}");
    }
}

#[test]
fn validators_agree_on_the_sites_and_on_a_lost_site() {
    let mut simulation = start_network(vec![Machine::TYPICAL; VALIDATOR_COUNT], 50_000);
    for lowest in ALL_VALIDATORS.step_by(4) {
        let is_member = |status: PeerStatus| status.site.to_index() == lowest;
        assert_matching_peers(&simulation, ALL_VALIDATORS, is_member, lowest..lowest + 4);
    }
    // Milan and Dublin need 29 and 28 ms, and the other sites at most 21.
    let is_distant = |status: PeerStatus| status.quorum_round_trip.unwrap() >= from_millis(28);
    assert_matching_peers(&simulation, ALL_VALIDATORS, is_distant, 12..20);

    simulation.inject_fault(Fault::Silence(Vec::from_iter(0..4))).unwrap();
    simulation.run_for(from_millis(160)).unwrap();
    assert_matching_peers(&simulation, 4..20, |status| status.is_silent, 0..4);
    simulation.inject_fault(Fault::Start(Vec::from_iter(0..4))).unwrap();
    simulation.run_for(from_millis(2_000)).unwrap();
    assert_matching_peers(&simulation, ALL_VALIDATORS, |status| !status.is_available(), []);
}

#[test]
fn only_starved_and_overloaded_machines_are_unhealthy() {
    let mut machines = vec![Machine::TYPICAL; VALIDATOR_COUNT];
    machines[3] = Machine::STARVED;
    machines[9].execution_slowdown = 5.0;
    let mut simulation = start_network(machines, 50_000);
    for _ in 0..10 {
        simulation.run_for(from_millis(200)).unwrap();
        assert_matching_peers(&simulation, ALL_VALIDATORS, |status| status.is_unhealthy, [3, 9]);
    }
}

#[test]
fn shared_pause_marks_nobody_and_an_own_pause_expires() {
    // At a high rate, a large block follows the pause, and some executors really fall behind the others.
    let mut simulation = start_network(vec![Machine::TYPICAL; VALIDATOR_COUNT], 5_000);
    let build_pause =
        |group: Range<usize>| Fault::Stall(group.collect(), StallScope::Process, from_millis(300));
    simulation.inject_fault(build_pause(ALL_VALIDATORS)).unwrap();
    for _ in 0..500 {
        simulation.run_for(from_millis(10)).unwrap();
        assert_matching_peers(&simulation, ALL_VALIDATORS, |status| !status.is_available(), []);
    }
    simulation.inject_fault(build_pause(5..6)).unwrap();
    simulation.run_for(from_millis(600)).unwrap();
    assert_matching_peers(&simulation, ALL_VALIDATORS, |status| status.is_unhealthy, [5]);
    simulation.run_for(from_millis(5_000)).unwrap();
    assert_matching_peers(&simulation, ALL_VALIDATORS, |status| !status.is_available(), []);
}
