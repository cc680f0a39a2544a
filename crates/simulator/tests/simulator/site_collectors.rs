//! The latency of five sites with their own collectors, in virtual time.

use mesa_simulator::{
    BehaviorKind, Deployment, Fault, LatencySummary, Machine, Processor, Scenario, Simulation, SiteMap,
    from_millis,
};

const VALIDATOR_COUNT: usize = 25;
const SITE_SIZE: usize = 5;

fn build_scenario() -> Scenario {
    let sites = SiteMap::parse_text(include_str!("../../../../docs/sites.json"), VALIDATOR_COUNT).unwrap();
    let (machines, packet_loss) = (vec![Machine::TYPICAL; VALIDATOR_COUNT], sites.build_packet_loss(0.0));
    Scenario::new_deployment(
        1,
        sites,
        Deployment { machines, processor: Processor::Avx2, rate: 50_000, packet_loss },
    )
}

/// Returns the latency of the clients outside the first site.
fn predict_latency(scenario: Scenario) -> LatencySummary {
    let prediction = Simulation::new(scenario).predict_latency(from_millis(2_000)).unwrap();
    prediction.summarize_clients(SITE_SIZE..VALIDATOR_COUNT).unwrap()
}

#[test]
fn faulty_collector_in_each_site_costs_about_a_slot() {
    let control = predict_latency(build_scenario());
    for kind in [BehaviorKind::FalseSite, BehaviorKind::WithholdingCollector] {
        let byzantine = (0..VALIDATOR_COUNT).step_by(SITE_SIZE).map(|index| (index, kind)).collect();
        let latency = predict_latency(Scenario { byzantine, ..build_scenario() });
        assert!(
            latency.p50 < control.p50 + from_millis(10) && latency.p99 < control.p99 + from_millis(20),
            "{kind:?} gives {latency:.0?}, expected about {control:.0?}"
        );
    }
}

#[test]
fn collectors_cost_less_than_a_wide_area_hop_even_without_a_site_and_one_more_validator() {
    for faults in [Vec::new(), vec![(from_millis(700), Fault::Kill(Vec::from_iter(0..=SITE_SIZE)))]] {
        let [latency, broadcast_latency] = [None, Some(false)].map(|uses_collectors| {
            predict_latency(Scenario { faults: faults.clone(), uses_collectors, ..build_scenario() })
        });
        println!("{latency:.0?} with collectors, {broadcast_latency:.0?} without");
        assert!(latency.p50 < broadcast_latency.p50 + from_millis(6));
    }
}
