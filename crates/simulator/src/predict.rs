//! The `predict` command.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use mesa_consensus::TimeoutRule;
use mesa_emulation::{SiteMap, parse_loss_percent};
use mesa_mempool::LaneCounters;
use mesa_replica::{LatencyCause, LatencyStage, LatencyTable};
use mesa_simulator::{
    Deployment, Fault, LatencySummary, Machine, Prediction, Processor, Scenario, Simulation, from_millis,
};

/// The transport closes a silent connection after this time.
const IDLE_TIMEOUT: Duration = from_millis(2_000);
/// The validators have measured their sites by then.
const LINK_LIMIT_TIME: Duration = from_millis(1_000);
/// The time from the limit of a link until the measurement starts.
const LINK_LIMIT_DELAY: Duration = from_millis(2_000);

#[derive(clap::Args)]
pub struct Arguments {
    /// The sites and their round trips, as for `mesa bench` [default: one site, 2 ms].
    #[arg(long, value_name = "FILE")]
    sites: Option<PathBuf>,
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(4..=64))]
    validators: u16,
    /// Transactions per second.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1_000..=300_000))]
    rate: u32,
    /// The measured virtual time.
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u64).range(1..=600))]
    seconds: u64,
    #[arg(long, value_enum, default_value = "avx2")]
    processor: Processor,
    /// The number of machines with slow cores [default: 1 in 8].
    #[arg(long, value_name = "COUNT")]
    slow: Option<u16>,
    /// The number of further machines that pause for 30% of the time [default: 1 in 20].
    #[arg(long, value_name = "COUNT")]
    starved: Option<u16>,
    /// How busy the hosts are. It multiplies the cost of a packet, and the short pauses of every machine.
    #[arg(long, value_name = "FACTOR", default_value_t = 1.8)]
    contention: f64,
    /// The packets that each connection between validators loses.
    #[arg(long, value_name = "PERCENT", default_value = "0", value_parser = parse_loss_percent)]
    packet_loss: f64,
    /// Silences this site from 30% to 60% of the time, and then restarts it. Its clients are not measured.
    #[arg(long, value_name = "INDEX")]
    site_loss: Option<usize>,
    /// Limits both directions of the link between two sites to MBIT, from 2 s before the measurement. 0 cuts it.
    #[arg(long, num_args = 3, value_names = ["SITE", "SITE", "MBIT"])]
    limit_link: Vec<u32>,
    /// Sends every batch to each peer directly.
    #[arg(long)]
    no_site_relays: bool,
    /// Takes no detour around a cut or slow link.
    #[arg(long)]
    no_detours: bool,
    /// The clients of each site submit to its first validator.
    #[arg(long)]
    one_origin_per_site: bool,
    /// Broadcasts every ACK and vote.
    #[arg(long)]
    no_collectors: bool,
    /// Every validator's tuning key `broadcast_interval_ms` [default: derived].
    #[arg(long, value_name = "MS")]
    broadcast_interval_ms: Option<u8>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn build_scenario(arguments: &Arguments) -> anyhow::Result<Scenario> {
    let Arguments { validators, rate, processor, contention, .. } = *arguments;
    let count = usize::from(validators);
    let sites = match &arguments.sites {
        Some(path) => SiteMap::read_file(path, count)?,
        None => SiteMap::new_uniform(1, from_millis(2), Duration::ZERO),
    };
    let slow_count = usize::from(arguments.slow.unwrap_or(validators / 8));
    let starved_count = usize::from(arguments.starved.unwrap_or(validators / 20));
    let sum = slow_count + starved_count;
    ensure!(sum <= count, "--slow plus --starved is {sum}, expected at most the {count} validators");
    ensure!((0.1..=10.0).contains(&contention), "--contention is {contention}, expected 0.1 to 10");
    let machines = Machine::list_machines(count, slow_count, starved_count, contention);
    let packet_loss = sites.build_packet_loss(arguments.packet_loss);
    let mut scenario = Scenario::new_deployment(
        arguments.seed,
        sites,
        Deployment { machines, processor, rate, packet_loss },
    );
    scenario.uses_collectors = arguments.no_collectors.then_some(false);
    scenario.broadcast_interval = arguments.broadcast_interval_ms.map(u64::from).map(from_millis);
    scenario.has_one_origin_per_site = arguments.one_origin_per_site;
    if let Some(options) = &mut scenario.forwarding {
        options.uses_detours = !arguments.no_detours;
        options.min_relayed_rate =
            if arguments.no_site_relays { usize::MAX } else { options.min_relayed_rate };
    }
    if let [first, second, rate_mbit, ..] = arguments.limit_link[..] {
        let (sites, site_count) = ([first as usize, second as usize], scenario.sites.list_names().len());
        ensure!(
            first != second && sites.iter().all(|site| *site < site_count),
            "--limit-link has the sites {first} and {second}, expected two different indexes below {site_count}"
        );
        let build_fault =
            |sites| (LINK_LIMIT_TIME, Fault::LimitLink(sites, u64::from(rate_mbit) * 1_000_000));
        scenario.faults.extend([sites, [sites[1], sites[0]]].map(build_fault));
    }
    if let Some(site) = arguments.site_loss {
        let site_count = scenario.sites.list_names().len();
        ensure!(site_count > 1, "--site-loss requires --sites with at least 2 sites");
        ensure!(site < site_count, "--site-loss is {site}, expected 0 to {}", site_count - 1);
        let lost = Vec::from_iter(scenario.sites.list_validators(site, count));
        let duration = Duration::from_secs(arguments.seconds) * 3 / 10;
        let start = Prediction::WARM_UP + duration;
        scenario.faults.extend([
            (start, Fault::Silence(lost.clone())),
            (start + IDLE_TIMEOUT.min(duration), Fault::Kill(lost.clone())),
            (start + duration, Fault::Start(lost)),
        ]);
    }
    Ok(scenario)
}

fn print_latency(label: &str, summary: Option<LatencySummary>) {
    if let Some(LatencySummary { p50, p99, max }) = summary {
        println!("{label:<20}{:>8}{:>12}{:>8}", p50.as_millis(), p99.as_millis(), max.as_millis());
    }
}

pub fn print_prediction(arguments: &Arguments) -> anyhow::Result<()> {
    let scenario = build_scenario(arguments)?;
    let (sites, count) = (scenario.sites.clone(), scenario.stakes.len());
    let mut simulation = Simulation::new(scenario);
    let start = if arguments.limit_link.is_empty() {
        Prediction::WARM_UP
    } else {
        LINK_LIMIT_TIME + LINK_LIMIT_DELAY
    };
    simulation.run_for(start - Prediction::WARM_UP)?;
    let prediction = simulation.predict_latency(Duration::from_secs(arguments.seconds))?;

    println!("{:<20}{:>8}{:>12}{:>8}", "confirm, ms", "p50", "p99", "max");
    print_latency("all clients", prediction.summarize_clients(0..count));
    for (site, name) in sites.list_names().iter().enumerate() {
        let label = format!("site {}", name.escape_debug());
        print_latency(&label, prediction.summarize_clients(sites.list_validators(site, count)));
    }
    let mut validators =
        Vec::from_iter((0..count).filter_map(|index| prediction.summarize_clients(index..index + 1)));
    validators.sort_by_key(|summary| summary.p99);
    print_latency("median validator", validators.get(validators.len() / 2).copied());
    print_latency("slowest validator", validators.last().copied());

    let [all, tail] = [1.0, LatencyTable::TAIL_SHARE].map(|share| prediction.table.sum_slowest(share));
    println!("\n{:<20}{:>8}{:>12}", "mean stage, ms", "all", "slowest 1%");
    for stage in LatencyStage::ALL {
        let [all_ms, tail_ms] = [all, tail].map(|totals| 1e3 * totals.compute_mean_seconds(stage));
        println!("{:<20}{all_ms:>8.1}{tail_ms:>12.1}", stage.get_name());
    }
    let mut causes =
        LatencyCause::ALL.map(|cause| (cause.get_name(), (100.0 * tail.compute_share(cause)).round() as u64));
    let mut rules = TimeoutRule::ALL.map(|rule| (rule.get_name(), prediction.timeout_counts[rule as usize]));
    println!("\ncauses of the slowest 1%, in percent: {}", format_counts(&mut causes));
    println!("TIMEOUTs: {}", format_counts(&mut rules));
    println!("socket writes per validator and second: {:.0}", prediction.write_rate);
    println!(
        "bytes between sites per transaction: {:.0}",
        prediction.inter_site_byte_rate / f64::from(arguments.rate)
    );
    let statistics =
        Vec::from_iter((0..count).filter_map(|index| simulation.get_forwarding_statistics(index)));
    println!(
        "all validators: {} peers on a detour, {} route changes, {} failures of relays",
        statistics.iter().map(|statistics| statistics.detoured_peer_count).sum::<usize>(),
        statistics.iter().map(|statistics| statistics.route_change_count).sum::<u64>(),
        statistics.iter().map(|statistics| statistics.relay_failure_count).sum::<u64>(),
    );
    let block_count = simulation.sum_lane_counter(|counters| counters.assembled_block_count).max(1);
    let compute_rate = |select_counter: fn(LaneCounters) -> u64| {
        100.0 * simulation.sum_lane_counter(select_counter) as f64 / block_count as f64
    };
    println!(
        "per 100 rebuilt blocks: {:.1} delayed, {:.1} batches requested in the site, {:.1} from the leader, {:.2} withheld",
        compute_rate(|counters| counters.delayed_block_count),
        compute_rate(|counters| counters.site_requested_batch_count),
        compute_rate(|counters| counters.requested_batch_count),
        compute_rate(|counters| counters.withheld_batch_count),
    );
    Ok(())
}

/// Lists the names whose count is above 0, from the highest.
fn format_counts(counts: &mut [(&str, u64)]) -> String {
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    let parts = Vec::from_iter(
        counts.iter().filter(|(_, count)| *count > 0).map(|(name, count)| format!("{name} {count}")),
    );
    if parts.is_empty() { "none".to_owned() } else { parts.join(", ") }
}
