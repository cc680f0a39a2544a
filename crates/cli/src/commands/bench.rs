//! `mesa bench`: sends a workload open loop, measures it and checks the history.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use mesa_bench::{
    Benchmark, CheckMode, HeavyClient, LoadSettings, LoadShape, Operations, Report, Shard, SiteMap, Target,
    Workload, WorkloadName,
};
use mesa_client::routing::DEFAULT_HEDGE_DELAY;
use mesa_testnet::{DEFAULT_MARKET_COUNT, InitialState, StateLayout, TlsMode};

use crate::network_arguments::{OverrideArguments, StateArguments};
use crate::output::OutputFormat;

const MAX_DEFAULT_SENDER_THREADS: usize = 4;
/// Each further thread costs the validators more and smaller messages.
const RATE_PER_SENDER_THREAD: u64 = 25_000;
const MAX_SECONDS: f64 = 86_400.0;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("target").required(true).args(["local", "rpc", "write_trace"]))]
pub struct Arguments {
    /// Starts a temporary cluster of this many validator processes on free ports.
    #[arg(long, value_name = "COUNT")]
    local: Option<usize>,
    /// The RPC addresses of running validators.
    #[arg(long, value_name = "URL", num_args = 1.., value_delimiter = ',')]
    rpc: Vec<String>,
    /// The RPC addresses of validators that join during the run. They take over the wallets of the last --rpc
    /// addresses, in the same order.
    #[arg(long, value_name = "URL", num_args = 1.., value_delimiter = ',', conflicts_with = "local")]
    replacement_rpc: Vec<String>,
    /// The monitoring addresses of some or all validators. The report then shows where the time went.
    #[arg(long, value_name = "HOST:PORT", num_args = 1.., value_delimiter = ',', conflicts_with_all = ["local", "write_trace"])]
    monitoring: Vec<String>,
    /// Uses TLS. A --local cluster gets certificates and private nodes, and an --rpc address without a scheme gets
    /// https://.
    #[arg(long, conflicts_with = "write_trace")]
    tls: bool,
    /// Writes the workload as a trace and sends nothing.
    #[arg(long, value_name = "FILE", conflicts_with = "trace")]
    write_trace: Option<PathBuf>,

    /// The traffic pattern.
    #[arg(
        long,
        value_enum,
        default_value = "reference",
        conflicts_with = "trace",
        help_heading = "Workload"
    )]
    workload: WorkloadName,
    /// Transactions per second, summed over all shards.
    #[arg(long, default_value_t = 10_000, conflicts_with = "trace", help_heading = "Workload")]
    rate: u64,
    #[command(flatten, next_help_heading = "Workload")]
    shape: LoadShape,
    /// The length of the workload.
    #[arg(long, default_value_t = 10.0, conflicts_with = "trace", help_heading = "Workload")]
    seconds: f64,
    /// Leaves the workload's first seconds out of the confirmation and finality percentiles.
    #[arg(long, value_name = "SECONDS", default_value_t = 0, help_heading = "Workload")]
    warmup_seconds: u32,
    /// Selects the busy wallets and every random draw.
    #[arg(long, default_value_t = 1, conflicts_with = "trace", help_heading = "Workload")]
    seed: u64,
    /// Finalized balance reads per second on each validator [default: 200 for growth, otherwise 0].
    #[arg(long, value_name = "RATE", help_heading = "Workload")]
    read_rate: Option<u32>,
    /// Sets --read-rate to this many reads per transaction of --rate.
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["read_rate", "trace"], help_heading = "Workload")]
    reads_per_write: Option<u8>,
    /// Runs this client against the first validator, beside the workload. It is in no latency.
    #[arg(long, value_enum, value_name = "NAME", help_heading = "Workload")]
    heavy_client: Option<HeavyClient>,
    #[command(flatten, next_help_heading = "Workload")]
    subscriptions: mesa_bench::SubscriptionSettings,
    #[command(flatten, next_help_heading = "State [default: 100000 wallets]")]
    state: StateArguments,

    /// Sends only part I of N, counted from 0, and makes the JSON report mergeable with `mesa bench-merge`.
    #[arg(long, value_name = "I/N", help_heading = "Sending")]
    shard: Option<Shard>,
    /// Starts sending at this Unix time in seconds.
    #[arg(long, value_name = "TIME", help_heading = "Sending")]
    start_at: Option<f64>,
    /// A transaction that is not confirmed within this time is a miss [default: 10000, or 128 slots if longer].
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u32).range(1..), help_heading = "Sending")]
    timeout_ms: Option<u32>,
    /// The least delay of a validator at which its transactions also go to another. A large value turns hedging off.
    #[arg(long, alias = "failover-ms", value_name = "MS", default_value_t = DEFAULT_HEDGE_DELAY.as_millis() as u32, help_heading = "Sending")]
    hedge_ms: u32,
    /// Transactions that fall due within this interval share one message per validator.
    #[arg(long, value_name = "US", default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(50..), help_heading = "Sending")]
    send_interval_us: u32,
    /// Takes each outcome only once the validator that reports it has executed its block.
    #[arg(long, help_heading = "Sending")]
    no_early_outcomes: bool,
    /// Sends no standby copy to a second gateway, so that only hedging covers a late one.
    #[arg(long, help_heading = "Sending")]
    no_standby: bool,
    /// Divides the wallets among this many clients, rounded up to a multiple of the sender threads. Each has its own
    /// connections, and presents the token of its own wallet.
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..), help_heading = "Sending")]
    clients: u16,
    /// Sends a refused transaction again until the timeout, instead of counting it as a miss at once. --fault implies it.
    #[arg(long, help_heading = "Sending")]
    retry_refused: bool,
    /// The memory for transactions that are signed before they are due. A longer workload is signed while it is sent.
    #[arg(long, value_name = "MIB", default_value_t = 1_024, value_parser = clap::value_parser!(u32).range(1..), help_heading = "Sending")]
    sign_ahead_mib: u32,
    /// [default: one per 25,000 tx/s, at most 4 and half the cores]
    #[arg(long, value_name = "COUNT", help_heading = "Sending")]
    sender_threads: Option<usize>,

    /// When the chain is replayed and compared with what the clients saw.
    #[arg(long, value_enum, value_name = "WHEN", default_value = "after", help_heading = "History check")]
    check: CheckMode,
    /// Writes what the clients sent and received, for `mesa bench-check`.
    #[arg(long, value_name = "FILE", help_heading = "History check")]
    history: Option<PathBuf>,
    /// The chain's genesis.snapshot [default: rebuilt from the workload's state].
    #[arg(long, value_name = "FILE", requires = "rpc", help_heading = "History check")]
    genesis_snapshot: Option<PathBuf>,

    #[command(flatten, next_help_heading = "Local cluster")]
    overrides: OverrideArguments,
    /// Adds this many gateway processes, which the clients use instead of the validators.
    #[arg(long, value_name = "COUNT", default_value_t = 0, conflicts_with_all = ["rpc", "write_trace"])]
    gateways: usize,
    /// Divides the validators, the gateways and their clients among the sites of this JSON file, and delays their traffic by its round
    /// trips. Example: {"sites": ["paris", "milan"], "round_trip_ms": [[2, 21], [21, 2]]}
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rpc", "write_trace", "sender_threads"])]
    sites: Option<PathBuf>,
    /// The mesa binary that the validators run, such as an earlier release [default: this one].
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rpc", "write_trace"])]
    validator_program: Option<PathBuf>,
    /// Saves the validators' logs in this directory.
    #[arg(long = "log-dir", value_name = "DIR", conflicts_with = "rpc")]
    log_directory: Option<PathBuf>,
    /// Injects a fault. SPEC@COUNT sets the number of validators. May be repeated.
    ///
    /// Machines and links:
    ///   kill:COUNT                  Kills validators, and restarts them after the load
    ///   restart:COUNT, wipe:COUNT   Kills them, and restarts them at once with or without their data
    ///   power-loss                  Kills and restarts all validators. The page cache survives
    ///   pause:MS                    Stops all validators with SIGSTOP
    ///   starve:COUNT                Stops evenly spaced validators for 30% of the time, 15 ms at a time on average
    ///   slow-fsync:MS               Adds this time to each fsync of every validator's block log
    ///   site-loss:INDEX             With --sites, stops a site's validators (from 0) without closing a connection,
    ///                               and kills and restarts them when the fault ends
    ///   site-cut:A-B                With --sites, nothing passes between two sites (from 0), and no connection is reset
    ///   slow-link:A-B:MBIT          With --sites, all connections between two sites share this rate in each direction
    ///   packet-loss:PERCENT         With --sites, delays every connection as if it lost this share of its packets
    ///   replace-validator:COUNT     Replaces validators from the start of the run, under a third at a time, and then
    ///                               verifies a balance from the genesis. A change takes 10 to 20 s, plus 4 s per
    ///                               million accounts, and replacing all validators takes at least 4 changes
    ///
    /// Validators that lie, each followed by :COUNT:
    ///   equivocate, wrong-hash      Propose conflicting blocks, or vote for wrong results
    ///   false-veto, deep-veto       Veto correct results, or every unfinalized block
    ///   invalid-proofs              Flood proposals with invalid proofs
    ///   censor, withhold-blocks     Send empty blocks, or none. slow-leader:MS sends late ones
    ///   split-last-block            Send another last block to the next leader
    ///   withhold-lane               Send batches to the next two leaders only
    ///   equivocate-lane             Send another version of a batch to each peer
    ///   flood-lane, duplicate-lane  Send 512 KiB of useless entries per slot, or all other lanes' entries
    ///   forge-lane                  Broadcast invalid signatures. forge-forwarded-lane forwards them to leaders
    ///   crash-lane                  Exit during a broadcast, which the report lists as a violation
    ///
    /// Bugs that every validator gets at the same slot: scheduler-race, program-bug, stall:MS and the others of
    /// docs/guard.md.
    #[cfg(feature = "fault-injection")]
    #[arg(long, value_name = "SPEC", conflicts_with = "rpc", verbatim_doc_comment)]
    fault: Vec<mesa_bench::faults::Fault>,
    /// When the faults other than replace-validator start [default: the middle of the run].
    #[cfg(feature = "fault-injection")]
    #[arg(long, value_name = "MS", requires = "fault")]
    fault_at_ms: Option<u64>,
    /// How long site-loss, site-cut, slow-link, packet-loss, starve and slow-fsync last [default: the rest of the load].
    #[cfg(feature = "fault-injection")]
    #[arg(long, value_name = "MS", requires = "fault")]
    fault_duration_ms: Option<u64>,
    /// Repeats an in-process fault after this many transactions.
    #[cfg(feature = "fault-injection")]
    #[arg(long, value_name = "COUNT", requires = "fault")]
    fault_repeat: Option<u64>,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let LoadedWorkload { description, state, operations, duration_us, payment_counts, light_wallets } =
        load_workload(&arguments)?;
    if let (Some(path), InitialState::Workload(layout)) = (&arguments.write_trace, state) {
        let mut count = 0;
        mesa_bench::write_json_lines(path, &layout, operations.inspect(|_| count += 1))?;
        let result = serde_json::json!({"trace": path, "operation_count": count});
        return output.print_result(&result, || format!("wrote {count} operations to {}", path.display()));
    }
    let parse_start_time = |seconds| {
        let time = Duration::try_from_secs_f64(seconds)
            .ok()
            .and_then(|offset| SystemTime::UNIX_EPOCH.checked_add(offset));
        time.with_context(|| format!("--start-at is {seconds}, expected a Unix time in seconds"))
    };
    let half_core_count = std::thread::available_parallelism().map_or(1, usize::from) / 2;
    let shard_count = arguments.shard.unwrap_or(Shard::WHOLE).count as u64;
    let needed_thread_count = match arguments.state.trace {
        Some(_) => usize::MAX,
        None => arguments.shape.find_max_rate(arguments.rate).div_ceil(RATE_PER_SENDER_THREAD * shard_count)
            as usize,
    };
    let endpoint_count = match (arguments.local, arguments.gateways) {
        (None, _) => arguments.rpc.len(),
        (Some(count), 0) | (_, count) => count,
    };
    let read_rate = match arguments.reads_per_write {
        Some(count) => {
            arguments.rate.saturating_mul(count.into()) / shard_count / endpoint_count.max(1) as u64
        }
        None => arguments.read_rate.unwrap_or(arguments.workload.get_read_rate()).into(),
    };
    let retries_refusals = arguments.retry_refused;
    #[cfg(feature = "fault-injection")]
    let retries_refusals = retries_refusals || !arguments.fault.is_empty();
    let report = mesa_bench::run_benchmark(Benchmark {
        target: build_target(&arguments, state)?,
        description,
        state,
        operations,
        duration_us,
        payment_counts,
        light_wallets,
        shard: arguments.shard,
        start_time: arguments.start_at.map(parse_start_time).transpose()?,
        settings: LoadSettings {
            timeout: arguments.timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms.into())),
            hedge_delay: Duration::from_millis(arguments.hedge_ms.into()),
            send_interval: Duration::from_micros(arguments.send_interval_us.into()),
            early_outcomes: !arguments.no_early_outcomes,
            uses_standby: !arguments.no_standby,
            sender_thread_count: arguments
                .sender_threads
                .unwrap_or(half_core_count.min(MAX_DEFAULT_SENDER_THREADS).min(needed_thread_count)),
            client_count: arguments.clients.into(),
            retries_refusals,
            sign_ahead_bytes: (arguments.sign_ahead_mib as usize) << 20,
            read_rate,
            warmup_seconds: arguments.warmup_seconds.into(),
        },
        heavy_client: arguments.heavy_client,
        subscriptions: arguments.subscriptions,
        check_mode: arguments.check,
        history_path: arguments.history,
    })?;
    print_report(&report, output)
}

/// Prints `report`, and fails if it has a violation or no confirmation.
pub fn print_report(report: &Report, output: OutputFormat) -> anyhow::Result<()> {
    output.print_result(report, || report.to_string())?;
    ensure!(
        report.violations.is_empty(),
        "the report has {} violations, expected 0",
        report.violations.len()
    );
    let (submitted, confirmed) = (report.counts.submitted, report.counts.confirmed);
    ensure!(confirmed > 0 || submitted == 0, "0 of {submitted} transactions were confirmed");
    Ok(())
}

/// The fields of a [`Benchmark`] that the workload determines.
struct LoadedWorkload {
    description: String,
    state: InitialState,
    operations: Operations,
    duration_us: u64,
    payment_counts: mesa_bench::PaymentCounts,
    light_wallets: std::ops::Range<u32>,
}

fn load_workload(arguments: &Arguments) -> anyhow::Result<LoadedWorkload> {
    if let Some(path) = &arguments.state.trace {
        let (layout, operations) = mesa_bench::read_trace(path)?;
        return Ok(LoadedWorkload {
            description: format!("trace of {} operations, {}", operations.len(), describe_layout(&layout)),
            state: InitialState::Trace(layout),
            duration_us: operations.last().map_or(0, |last| last.time_us + 1),
            payment_counts: mesa_bench::count_payment_ids(&operations),
            operations: Box::new(operations.into_iter()),
            light_wallets: 0..0,
        });
    }
    let Arguments { workload: name, rate, seconds, seed, ref shape, .. } = *arguments;
    ensure!(seconds <= MAX_SECONDS, "--seconds is {seconds}, expected at most {MAX_SECONDS}");
    let count = rate as f64 * seconds;
    ensure!(count >= 1.0, "--rate times --seconds is {count}, expected at least 1");
    let (layout, duration_us) =
        (arguments.state.build_layout(name.get_market_count())?, (seconds * 1e6) as u64);
    let description = format!(
        "{} at {rate} tx/s for {seconds} s{shape}, seed {seed}, {}",
        name.to_possible_value().expect("no workload is hidden").get_name(),
        describe_layout(&layout)
    );
    let workload = Workload { name, rate, duration_us, seed };
    Ok(LoadedWorkload {
        description,
        state: InitialState::Workload(layout),
        payment_counts: workload.estimate_payment_counts(layout, shape)?,
        operations: workload.generate_shaped_operations(layout, shape)?,
        duration_us,
        light_wallets: shape.list_light_wallets(&layout),
    })
}

fn describe_layout(layout: &StateLayout) -> String {
    let StateLayout { wallet_count, account_count, market_count, .. } = layout;
    format!("{wallet_count} wallets, {account_count} accounts, {market_count} markets")
}

/// Lists the arguments with which `mesa genesis` builds `state` and applies the overrides.
fn list_genesis_arguments(arguments: &Arguments, state: InitialState) -> Vec<OsString> {
    let OverrideArguments { chain, tuning } = &arguments.overrides;
    let mut list = Vec::from_iter(chain.iter().map(|setting| format!("--chain={setting}")));
    list.extend(tuning.iter().map(|setting| format!("--tuning={setting}")));
    if arguments.tls {
        list.insert(0, "--tuning=rpc.access=private".into());
        list.push("--tls".into());
    }
    if let InitialState::Workload(layout) = state {
        list.extend([
            format!("--wallets={}", layout.wallet_count),
            format!("--accounts={}", layout.account_count),
        ]);
        // Releases up to 0.5.0 lack this option.
        let market_count = layout.market_count;
        list.extend((market_count != DEFAULT_MARKET_COUNT).then(|| format!("--markets={market_count}")));
    }
    let trace = arguments.state.trace.iter().flat_map(|path| ["--trace".into(), path.into()]);
    list.into_iter().map(OsString::from).chain(trace).collect()
}

fn build_target(arguments: &Arguments, state: InitialState) -> anyhow::Result<Target> {
    let Some(validator_count) = arguments.local else {
        ensure!(arguments.overrides == OverrideArguments::default(), "--chain and --tuning require --local");
        let (actual, limit) = (arguments.replacement_rpc.len(), arguments.rpc.len());
        ensure!(
            actual <= limit,
            "--replacement-rpc has {actual} addresses, expected at most the {limit} of --rpc"
        );
        let add_scheme = |address: &String| match arguments.tls && !address.contains("://") {
            true => format!("https://{address}"),
            false => address.clone(),
        };
        return Ok(Target::Remote {
            monitoring_addresses: arguments.monitoring.clone(),
            replacement_addresses: arguments.replacement_rpc.iter().map(add_scheme).collect(),
            addresses: arguments.rpc.iter().map(add_scheme).collect(),
            snapshot_path: arguments.genesis_snapshot.clone(),
        });
    };
    let sites = arguments.sites.as_ref().map(|path| SiteMap::read_file(path, validator_count)).transpose()?;
    let (gateway_count, site_count) =
        (arguments.gateways, sites.as_ref().map_or(0, |sites| sites.list_names().len()));
    ensure!(
        gateway_count == 0 || gateway_count >= site_count,
        "--gateways is {gateway_count}, expected at least one for each of the {site_count} sites"
    );
    #[cfg(feature = "fault-injection")]
    let faults = mesa_bench::faults::FaultPlan {
        faults: arguments.fault.clone(),
        start_offset: arguments.fault_at_ms.map(Duration::from_millis),
        duration: arguments.fault_duration_ms.map(Duration::from_millis),
        repeat_interval_transactions: arguments.fault_repeat,
    };
    #[cfg(feature = "fault-injection")]
    faults.validate_faults(validator_count, sites.as_ref())?;
    #[cfg(feature = "fault-injection")]
    ensure!(
        gateway_count == 0 || faults.count_replacements() == 0,
        "--fault replace-validator cannot be used with --gateways, because it does not update their validator_addresses"
    );
    let mut network = arguments.overrides.build_network(validator_count)?;
    if arguments.tls {
        network.tls = TlsMode::Server;
        network.tuning.rpc.access.get_or_insert(mesa_node::Access::Private);
    }
    mesa_testnet::remove_clusters_on_interrupt()?;
    Ok(Target::Local {
        program: arguments
            .validator_program
            .as_ref()
            .map_or_else(std::env::current_exe, std::path::absolute)?,
        genesis_arguments: arguments
            .validator_program
            .is_some()
            .then(|| list_genesis_arguments(arguments, state)),
        sites,
        gateway_count,
        network: Box::new(network),
        log_directory: arguments.log_directory.clone(),
        #[cfg(feature = "fault-injection")]
        faults,
    })
}
