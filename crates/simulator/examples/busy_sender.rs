//! Prints the latency of a wallet that moves between origins, among 40 validators in five sites, in virtual time.
//!
//! Arguments: its transactions per millisecond (default 95), the hosts' contention (default 1), and the seed (default 1).

use std::time::Duration;

use mesa_simulator::{
    BusySender, Deployment, Machine, Processor, Scenario, Simulation, SiteMap, from_millis, get_percentile,
};

const ORIGINS: [usize; 2] = [9, 12];

fn format_percentiles(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| get_percentile(&latencies, percent).as_millis());
    format!("{p50:>4} /{p99:>4}")
}

fn measure_seed(seed: u64, count_per_ms: usize, contention: f64) -> anyhow::Result<String> {
    let sites = SiteMap::parse_text(include_str!("../../../docs/sites.json"), 40)?;
    let (machines, packet_loss) =
        (Machine::list_machines(40, 3, 0, contention), sites.build_packet_loss(0.0));
    let deployment = Deployment { machines, processor: Processor::Avx2, rate: 5_000, packet_loss };
    let mut simulation = Simulation::new(Scenario {
        outbox_capacity: 1 << 17,
        ..Scenario::new_deployment(seed, sites, deployment)
    });
    simulation.run_for(from_millis(1_600))?;
    let (mut sender, [mut start, mut moves, mut steady]) = (BusySender::default(), [const { Vec::new() }; 3]);
    for (index, origin) in ORIGINS.into_iter().enumerate() {
        let latencies = if index == 0 { &mut start } else { &mut moves };
        latencies.extend(sender.submit_load(
            &mut simulation,
            origin,
            count_per_ms,
            if index == 0 { 1_000 } else { 400 },
        )?);
        steady.extend(sender.submit_load(&mut simulation, origin, count_per_ms, 200)?);
    }
    let request_count = simulation
        .sum_lane_counter(|counters| counters.requested_batch_count + counters.site_requested_batch_count);
    let others = simulation.collect_prediction(from_millis(1_600)..from_millis(2_900)).latencies.concat();
    let [start, moves, steady, others] = [start, moves, steady, others].map(format_percentiles);
    Ok(format!(
        "seed {seed}: first second {start}, after a move {moves}, steady {steady}, other clients {others}, \
         {request_count} batch requests"
    ))
}

fn main() -> anyhow::Result<()> {
    let get_argument =
        |index, default: &str| std::env::args().nth(index).unwrap_or_else(|| default.to_owned());
    let (count_per_ms, contention) = (get_argument(1, "95").parse()?, get_argument(2, "1").parse()?);
    println!("p50 / p99 in ms of {}", measure_seed(get_argument(3, "1").parse()?, count_per_ms, contention)?);
    Ok(())
}
