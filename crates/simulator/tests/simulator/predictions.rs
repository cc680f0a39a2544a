//! Predictions for deployments in five sites.

use mesa_consensus::TimeoutRule;
use mesa_replica::{LatencyCause, LatencyTable};
use mesa_simulator::{
    Deployment, Fault, Machine, Prediction, Processor, Scenario, Simulation, SiteMap, from_millis,
};
use rayon::prelude::*;

const VALIDATOR_COUNT: usize = 10;

fn build_scenario(machines: Vec<Machine>, loss_probability: f64) -> Scenario {
    let sites = SiteMap::parse_text(include_str!("../../../../docs/sites.json"), machines.len()).unwrap();
    let packet_loss = sites.build_packet_loss(loss_probability);
    Scenario::new_deployment(
        1,
        sites,
        Deployment { machines, processor: Processor::Avx2, rate: 10_000, packet_loss },
    )
}

fn predict_latency(scenario: Scenario) -> Prediction {
    Simulation::new(scenario).predict_latency(from_millis(4_000)).unwrap()
}

#[test]
fn packet_loss_delays_transactions_and_loses_none() {
    let [lossless, lossy] = [0.0, 0.02].map(|probability| {
        let prediction =
            predict_latency(build_scenario(vec![Machine::TYPICAL; VALIDATOR_COUNT], probability));
        assert_eq!(
            prediction.table.sum_slowest(1.0).count_transactions(),
            prediction.latencies.concat().len() as f64
        );
        prediction.summarize_clients(0..VALIDATOR_COUNT).unwrap()
    });
    assert!(
        lossless.p50 > from_millis(50) && lossy.p99 > lossless.p99 + from_millis(20),
        "{lossless:?}, {lossy:?}"
    );
}

#[test]
fn the_tail_is_attributed_to_a_starved_origin() {
    let prediction = predict_latency(build_scenario(Machine::list_machines(VALIDATOR_COUNT, 0, 1, 1.0), 0.0));
    let get_p99 = |index: &usize| prediction.summarize_clients(*index..index + 1).unwrap().p99;
    assert_eq!((0..VALIDATOR_COUNT).max_by_key(get_p99), Some(VALIDATOR_COUNT / 2));
    let tail = prediction.table.sum_slowest(LatencyTable::TAIL_SHARE);
    assert!(tail.compute_share(LatencyCause::OriginPause) > 0.5, "{tail:?}");
}

#[test]
fn timeouts_for_silent_leaders_are_counted_by_their_rule() {
    let mut scenario = build_scenario(vec![Machine::TYPICAL; VALIDATOR_COUNT], 0.0);
    // From version 5, these distant validators would lead no window.
    scenario.rules_versions = [(0, 4)].into();
    scenario.faults = vec![(from_millis(1_000), Fault::Silence(vec![7, 8, 9]))];
    let with_early_timeouts = predict_latency(scenario.clone());
    assert!(with_early_timeouts.summarize_clients(7..VALIDATOR_COUNT).is_none());
    let counts = with_early_timeouts.timeout_counts;
    assert!(counts[TimeoutRule::LateLeader as usize] > counts.iter().sum::<u64>() / 2, "{counts:?}");
    let counts = predict_latency(Scenario { uses_early_timeouts: false, ..scenario }).timeout_counts;
    let expired_count = counts[TimeoutRule::Expired as usize];
    assert!(expired_count > 0 && expired_count == counts.iter().sum::<u64>(), "{counts:?}");
}

/// Real machines had a higher latency without collectors, although that saves two hops.
#[test]
fn collectors_gain_on_busy_hosts_and_lose_where_packets_are_cheap() {
    let predict_p50 = |(contention, uses_collectors)| {
        let Scenario { sites, deployment, .. } =
            build_scenario(Machine::list_machines(40, 0, 0, contention), 0.0);
        let scenario =
            Scenario::new_deployment(1, sites, Deployment { rate: 100_000, ..deployment.unwrap() });
        let mut simulation = Simulation::new(Scenario { uses_collectors: Some(uses_collectors), ..scenario });
        simulation.predict_latency(from_millis(1_000)).unwrap().summarize_clients(0..40).unwrap().p50
    };
    let cases = [(1.8, true), (1.8, false), (0.3, true), (0.3, false)];
    let medians: Vec<_> = cases.into_par_iter().map(predict_p50).collect();
    assert!(medians[0] < medians[1] && medians[2] > medians[3], "{medians:?}");
}

/// A lane takes 39 writes per 16 ms, which is 2,440 a second, and proposals and collectors take about 2,300.
#[test]
fn deferred_messages_add_few_socket_writes_at_the_longest_broadcast_interval() {
    let Scenario { sites, deployment, .. } = build_scenario(Machine::list_machines(40, 0, 0, 1.0), 0.0);
    let scenario = Scenario {
        broadcast_interval: Some(from_millis(16)),
        ..Scenario::new_deployment(1, sites, Deployment { rate: 100_000, ..deployment.unwrap() })
    };
    let write_rate = Simulation::new(scenario).predict_latency(from_millis(1_000)).unwrap().write_rate;
    assert!((4_200.0..5_200.0).contains(&write_rate), "a validator writes {write_rate} times a second");
}
