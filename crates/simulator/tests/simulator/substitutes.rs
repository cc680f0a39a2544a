//! Which leaders are replaced across five sites, and what that costs (S5, S6).

use std::collections::BTreeSet;

use mesa_simulator::{Fault, Machine, Simulation, from_millis};

use crate::peer_status::start_network;

/// Returns the leaders that `observer` expects during the next three seconds.
fn collect_leaders(simulation: &mut Simulation, observer: usize) -> Vec<usize> {
    let leaders = (0..600).map(|_| {
        simulation.run_for(from_millis(5)).unwrap();
        simulation.get_status(observer).unwrap().leader.to_index()
    });
    Vec::from_iter(BTreeSet::from_iter(leaders))
}

#[test]
fn only_the_three_sites_nearest_to_a_quorum_lead() {
    let mut simulation = start_network(vec![Machine::TYPICAL; 20], 10_000);
    assert_eq!(collect_leaders(&mut simulation, 19), Vec::from_iter(0..12));
    assert_eq!(simulation.list_missed_windows(), [0; 0]);
}

#[test]
fn a_lost_site_costs_no_window_after_its_detection_and_leads_again_after_its_return() {
    let mut simulation = start_network(vec![Machine::TYPICAL; 20], 10_000);
    let site = Vec::from_iter(0..4);
    simulation.inject_fault(Fault::Kill(site.clone())).unwrap();
    simulation.run_for(from_millis(1_000)).unwrap();
    let missed_windows = simulation.list_missed_windows();
    let leaders = collect_leaders(&mut simulation, 19);
    assert!(leaders[0] == 4 && leaders.len() >= 10, "{leaders:?}");
    simulation.inject_fault(Fault::Start(site)).unwrap();
    simulation.run_for(from_millis(5_000)).unwrap();
    assert_eq!(collect_leaders(&mut simulation, 19), Vec::from_iter(0..12));
    assert_eq!(simulation.list_missed_windows(), missed_windows);
}
