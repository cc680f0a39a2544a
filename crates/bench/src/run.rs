//! One benchmark run from start to end: prepare, sign, send, measure and check.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use mesa_client::api::methods::{GetGenesis, GetWallet};
use mesa_client::api::{GenesisInfo, ReadOptions, Status};
use mesa_crypto::KeyFile;
use mesa_emulation::SiteMap;
use mesa_testnet::{InitialState, LocalCluster, StateLayout, TestNetwork, TlsMode, derive_wallet_key};
use mesa_types::{AssetId, WalletId};
use tokio::runtime::Runtime;

use crate::checker::{Checker, ViolationKind, Violations};
use crate::counters::{CounterIncreases, scrape_validators};
use crate::endpoints::Endpoints;
use crate::history::{HISTORY_VERSION, HistoryHeader};
use crate::load::{
    LoadContext, LoadSettings, MeterSettings, Schedule, SenderPlan, Signers, SigningLimits, run_load,
};
use crate::measurements::Measurements;
use crate::nonces::NonceTable;
use crate::payment_logs::{self, LogPositions};
use crate::recorder::{OutcomeLog, Recorder, open_history_channel};
use crate::report::FaultReport;
use crate::schedule::SigningContext;
use crate::sites::SiteNetwork;
use crate::subscribers::{Subscribers, Timing};
use crate::{HeavyClient, Operations, PaymentCounts, Report, Shard};

/// The senders connect this long before the first transaction is due.
const CONNECT_LEAD_TIME: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A higher 99th percentile of the emulated delays' error causes a warning.
const MAX_EMULATION_LAG_MS: f64 = 2.0;

/// The network under test.
pub enum Target {
    /// A temporary cluster on this machine. Its state is replaced by the benchmark's.
    Local {
        /// The `mesa` binary.
        program: PathBuf,
        /// If present, `program genesis` writes the cluster's files with these arguments, which must select the same state.
        genesis_arguments: Option<Vec<std::ffi::OsString>>,
        /// The cluster's size and settings.
        network: Box<TestNetwork>,
        /// The number of gateways. If it is not 0, the clients use only those.
        gateway_count: usize,
        /// The sites whose round trips are emulated.
        sites: Option<SiteMap>,
        /// Receives a copy of each validator's log.
        log_directory: Option<PathBuf>,
        /// The faults to inject.
        #[cfg(feature = "fault-injection")]
        faults: crate::faults::FaultPlan,
    },
    /// Running validators.
    Remote {
        /// Their RPC addresses.
        addresses: Vec<String>,
        /// The RPC addresses of validators that may take over from the last of `addresses`, in the same order.
        replacement_addresses: Vec<String>,
        /// The monitoring addresses of the validators whose metrics the report breaks down.
        monitoring_addresses: Vec<String>,
        /// The chain's `genesis.snapshot`. Without it, the checker rebuilds the state.
        snapshot_path: Option<PathBuf>,
    },
}

/// When the history checker replays the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CheckMode {
    /// After the timed phase.
    After,
    /// During the timed phase, which costs CPU and works with validators that prune their history.
    Live,
    /// Never.
    Skip,
}

/// The inputs of a run.
pub struct Benchmark {
    /// The network under test.
    pub target: Target,
    /// Names the workload in the report.
    pub description: String,
    /// The genesis state. It must not be the demo state.
    pub state: InitialState,
    /// The whole workload.
    pub operations: Operations,
    /// The time before which every operation is due.
    pub duration_us: u64,
    /// The payment logs that the workload needs.
    pub payment_counts: PaymentCounts,
    /// The wallets of the light clients.
    pub light_wallets: std::ops::Range<u32>,
    /// The part of the workload to send. With a value, the report can be merged.
    pub shard: Option<Shard>,
    /// The start of the timed phase. The default is as soon as possible.
    pub start_time: Option<SystemTime>,
    /// How the load is sent.
    pub settings: LoadSettings,
    /// Runs beside the workload, against the first validator.
    pub heavy_client: Option<HeavyClient>,
    /// The subscriptions beside the workload.
    pub subscriptions: crate::SubscriptionSettings,
    /// When the history is checked.
    pub check_mode: CheckMode,
    /// Receives the history.
    pub history_path: Option<PathBuf>,
}

/// Runs `benchmark`, printing progress on stderr. Violations are part of the report, not errors.
pub fn run_benchmark(benchmark: Benchmark) -> anyhow::Result<Report> {
    let Benchmark {
        target,
        mut description,
        state,
        operations,
        duration_us,
        payment_counts,
        light_wallets,
        shard,
        start_time,
        settings,
        heavy_client,
        subscriptions,
        check_mode,
        history_path,
    } = benchmark;
    let (InitialState::Workload(layout) | InitialState::Trace(layout)) = state else {
        anyhow::bail!("the state is the demo state, expected a benchmark state");
    };
    ensure!(
        settings.warmup_seconds == 0 || settings.warmup_seconds * 1_000_000 < duration_us,
        "--warmup-seconds is {}, expected less than the workload's {:.1} s",
        settings.warmup_seconds,
        duration_us as f64 / 1e6
    );
    let history_file = history_path.as_deref().map(Recorder::create_history_file).transpose()?;
    let runtime = Runtime::new()?;
    let (mut running, mut addresses, snapshot_path) = open_target(&target, state)?;
    let (genesis, status) = runtime.block_on(fetch_genesis(&addresses, &layout))?;
    let context = SigningContext::new(&genesis, layout, status.confirmed_slot);
    let home_count = addresses.len();
    addresses.extend(prepare_replacements(&target, running.cluster.as_mut())?);
    let upstream_addresses = (running.cluster.as_ref().filter(|cluster| !cluster.get_gateways().is_empty()))
        .map_or(Vec::new(), LocalCluster::list_rpc_addresses);
    let all_addresses = [&addresses[..], &upstream_addresses].concat();
    let plan = match &running.site_network {
        Some(network) => SenderPlan::from_sites(network, home_count),
        None => SenderPlan::new(&addresses, home_count, settings.sender_thread_count),
    };
    let mut nonces = NonceTable::new(shard.unwrap_or(Shard::WHOLE), layout.wallet_count);
    if running.cluster.is_none() {
        let fetch_nonces =
            async { nonces.fetch_nonces(&wait_for_mempools(&addresses[..home_count]).await?).await };
        run_step("Fetching the nonces", || runtime.block_on(fetch_nonces))?;
    }
    let mut positions = LogPositions::default();
    let rules_version = status.rules_version.max(genesis.genesis.rules_version.unwrap_or(0));
    if !payment_counts.is_empty() && rules_version < payment_logs::FIRST_RULES_VERSION {
        eprintln!("warning: the chain runs rules version {rules_version}, so the payments have no ids");
        description.push_str(", without payment ids");
    } else if !payment_counts.is_empty() {
        let reserve_logs =
            LogPositions::reserve_logs(&addresses[..home_count], &context, &payment_counts, &mut nonces);
        positions = run_step("Reserving the payment logs", || runtime.block_on(reserve_logs))?;
    }
    let mut limits = SigningLimits { max_bytes: settings.sign_ahead_bytes, max_lead_us: u64::MAX };
    if !positions.is_empty() && Duration::from_micros(duration_us) > payment_logs::RETENTION {
        limits.max_lead_us = payment_logs::MAX_SIGNING_LEAD.as_micros() as u64;
        runtime.spawn(positions.clone().follow_logs(addresses.clone()));
    }
    let (_signers, schedules) = run_step("Signing the first transactions", || {
        let (signers, schedules) = Signers::start(context, operations, nonces, positions, &plan, limits)?;
        signers.wait_until_idle();
        Ok((signers, schedules))
    })?;
    let create_checker = || {
        run_step("Loading the genesis state into the checker", || {
            Checker::new(&all_addresses, &genesis, Some(layout), snapshot_path.as_deref(), None)
        })
    };
    let mut checker = (check_mode == CheckMode::Live).then(create_checker).transpose()?;
    let prepare_client = |client: HeavyClient| {
        run_step("Preparing the heavy client", || client.prepare_load(&addresses[0], layout))
    };
    let heavy_client = heavy_client.map(prepare_client).transpose()?;
    let subscribe = || Subscribers::start(subscriptions, &addresses[..home_count], genesis.chain_id, layout);
    let subscribers =
        (subscriptions.subscription_count > 0).then(|| run_step("Subscribing", subscribe)).transpose()?;
    let timeout_us = settings.get_timeout_us(genesis.genesis.slot_duration_ms);
    let load_context = Arc::new(LoadContext {
        settings,
        meter: MeterSettings {
            timeout_us,
            warmup_seconds: settings.warmup_seconds,
            retries_refusals: settings.retries_refusals,
            light_wallets,
        },
        shard: shard.unwrap_or(Shard::WHOLE),
        chain_id: genesis.chain_id,
        addresses: addresses.clone(),
        home_count,
        upstream_addresses,
        plan,
        layout,
        start_time: wait_for_start(start_time)?,
        duration_us,
        finalized_slot: 0.into(),
        last_outcome_us: 0.into(),
    });
    let time_range = load_context.start_time..load_context.start_time + Duration::from_micros(duration_us);
    let timing = get_timing(&load_context);
    let outcome_log = (check_mode != CheckMode::Skip).then(OutcomeLog::create).transpose()?;
    let mut recorder = Recorder { history_file, outcome_log, subscribers };
    let finish_heavy_client = heavy_client.map(|client| client.start_load(time_range));
    let result = run_step(&format!("Sending for {:.0} s", duration_us as f64 / 1e6), || {
        run_timed_phase(
            &runtime,
            load_context,
            schedules,
            &mut recorder,
            checker.as_mut(),
            &target,
            &mut running,
        )
    });
    let mut violations = Violations::default();
    if let Some(cluster) = &mut running.cluster {
        finish_cluster(cluster, &target, &mut violations)?;
    }
    let TimedPhase { measurements, read_violations, faults } = result?;
    let heavy_client = finish_heavy_client.map(|finish_client| finish_client()).transpose()?;
    violations.merge_violations(&read_violations);
    let mut report = Report::new(description, measurements, shard);
    (report.faults, report.heavy_client) = (faults, heavy_client);
    report.notifications =
        recorder.subscribers.map(|subscribers| subscribers.finish(timing, &mut violations));
    if let Some(outcome_log) = recorder.outcome_log {
        let run_check = || {
            let mut checker = checker.map_or_else(create_checker, Ok)?;
            run_step("Checking the history", || runtime.block_on(checker.check_chain()))?;
            outcome_log.visit_outcomes(|id, outcome| checker.check_outcome(id, outcome))?;
            anyhow::Ok(checker.finish_check())
        };
        match run_check() {
            Ok((check, found)) => {
                report.check = Some(check);
                violations.merge_violations(&found);
            }
            // The measurements are kept, and the run still fails.
            Err(error) => violations.add_violation(ViolationKind::IncompleteCheck, || format!("{error:#}")),
        }
    }
    if let Some(network) = &mut running.site_network {
        network.stop_relays()?;
    }
    if let Some(lag_ms) = report.emulation_lag_ms.filter(|lag_ms| lag_ms.p99 > MAX_EMULATION_LAG_MS) {
        eprintln!(
            "warning: 1% of the emulated delays may be off by over {:.1} ms, because this machine is overloaded",
            lag_ms.p99
        );
    }
    report.violations = violations.0;
    Ok(report)
}

fn run_step<T>(description: &str, step: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
    eprintln!("{description} ...");
    let start_time = Instant::now();
    let value = step()?;
    eprintln!("  done in {:.1} s", start_time.elapsed().as_secs_f64());
    Ok(value)
}

/// What the benchmark controls and observes of the network under test.
struct RunningTarget {
    cluster: Option<LocalCluster>,
    site_network: Option<SiteNetwork>,
    monitoring_addresses: Vec<String>,
}

/// Also returns the RPC addresses and the path of the genesis snapshot.
fn open_target(
    target: &Target,
    state: InitialState,
) -> anyhow::Result<(RunningTarget, Vec<String>, Option<PathBuf>)> {
    match target {
        Target::Local { program, genesis_arguments, network, gateway_count, sites, .. } => {
            let description =
                format!("Building the genesis and starting {} validators", network.validators_per_host);
            let (cluster, site_network) = run_step(&description, || {
                let mut cluster = match genesis_arguments {
                    Some(arguments) => {
                        LocalCluster::create_with_program(program, network.validators_per_host, arguments)?
                    }
                    None => LocalCluster::create(program, TestNetwork { state, ..*network.clone() })?,
                };
                // Private nodes show the nonces and the blocks to a participant, such as a validator.
                mesa_client::add_process_key(&KeyFile::read(&cluster.get_config(0).key_file)?.key, None);
                if network.tls != TlsMode::Off {
                    mesa_client::set_process_tls(&cluster.get_directory().get_tls_options())?;
                }
                (0..*gateway_count).try_for_each(|_| cluster.add_gateway(None).map(drop))?;
                let connect_sites = |sites| SiteNetwork::connect_cluster(sites, &mut cluster);
                let site_network = sites.clone().map(connect_sites).transpose()?;
                cluster.start_stopped()?;
                cluster.wait_until_ready()?;
                Ok((cluster, site_network))
            })?;
            let (addresses, snapshot_path) =
                (cluster.list_client_addresses(), cluster.get_directory().get_snapshot_path());
            let listeners = (0..cluster.get_validator_count())
                .filter_map(|index| cluster.get_config(index).monitoring_listen);
            let monitoring_addresses = listeners.map(|address| address.to_string()).collect();
            Ok((
                RunningTarget { cluster: Some(cluster), site_network, monitoring_addresses },
                addresses,
                Some(snapshot_path),
            ))
        }
        Target::Remote { addresses, monitoring_addresses, snapshot_path, .. } => {
            let running = RunningTarget {
                cluster: None,
                site_network: None,
                monitoring_addresses: monitoring_addresses.clone(),
            };
            Ok((running, addresses.clone(), snapshot_path.clone()))
        }
    }
}

/// Returns the RPC addresses of the validators that join during the run.
fn prepare_replacements(target: &Target, cluster: Option<&mut LocalCluster>) -> anyhow::Result<Vec<String>> {
    match (target, cluster) {
        (Target::Remote { replacement_addresses, .. }, _) => Ok(replacement_addresses.clone()),
        #[cfg(feature = "fault-injection")]
        (Target::Local { faults, .. }, Some(cluster)) => (0..faults.count_replacements())
            .map(|_| cluster.add_validator().map(|index| cluster.get_rpc_address(index)))
            .collect(),
        _ => Ok(Vec::new()),
    }
}

/// Fetches the chain's parameters and its latest status, and compares its last benchmark wallet with `layout`.
async fn fetch_genesis(addresses: &[String], layout: &StateLayout) -> anyhow::Result<(GenesisInfo, Status)> {
    let endpoints = Endpoints::open_connections(addresses).await?;
    let genesis = endpoints.0[0].connection.call(&GetGenesis {}).await?.value;
    for endpoint in &endpoints.0 {
        let (actual, expected) = (endpoint.status.chain_id, genesis.chain_id);
        ensure!(actual == expected, "{} serves chain {actual}, expected {expected}", endpoint.address);
    }
    let wallet = WalletId(layout.wallet_count - 1);
    let advice = || {
        format!(
            "the chain does not have the benchmark state of {} wallets and {} accounts; give `mesa genesis` and \
             `mesa bench` the same --wallets, --accounts and --markets, or the same --trace",
            layout.wallet_count, layout.account_count
        )
    };
    let info =
        endpoints.read(0, &GetWallet { wallet }, ReadOptions::CONFIRMED).await.with_context(advice)?.value;
    let fee_account = info.find_account(AssetId::FEE).map(|account| account.id);
    ensure!(
        info.key == derive_wallet_key(wallet).get_public_key()
            && fee_account == Some(layout.get_fee_account(wallet)),
        advice()
    );
    Ok((genesis, endpoints.find_highest_status(|status| status.confirmed_slot.0).clone()))
}

/// Waits while the transactions of an earlier run drain, because they would take this run's nonces.
async fn wait_for_mempools(addresses: &[String]) -> anyhow::Result<Endpoints> {
    let mut previous_count = u64::MAX;
    loop {
        let endpoints = Endpoints::open_connections(addresses).await?;
        let pending_count: u64 =
            endpoints.0.iter().map(|endpoint| endpoint.status.node.pending_transaction_count).sum();
        if pending_count >= previous_count {
            eprintln!(
                "warning: {pending_count} transactions are pending and may conflict with this run's nonces"
            );
        }
        if pending_count == 0 || pending_count >= previous_count {
            return Ok(endpoints);
        }
        previous_count = pending_count;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Sleeps until the senders should connect, and returns the start of the timed phase.
fn wait_for_start(start_time: Option<SystemTime>) -> anyhow::Result<Instant> {
    let delay = start_time.map_or(Ok(CONNECT_LEAD_TIME), |time| time.duration_since(SystemTime::now()));
    let delay = delay.map_err(|error| {
        anyhow::anyhow!(
            "the preparation ended {:.1} s after --start-at; choose a later time",
            error.duration().as_secs_f64()
        )
    })?;
    let start_time = Instant::now() + delay;
    std::thread::sleep(delay.saturating_sub(CONNECT_LEAD_TIME));
    Ok(start_time)
}

struct TimedPhase {
    measurements: Measurements,
    read_violations: Violations,
    faults: Vec<FaultReport>,
}

fn get_timing(context: &LoadContext) -> Timing {
    Timing {
        start_time: context.start_time,
        warmup: Duration::from_secs(context.meter.warmup_seconds),
        timeout: Duration::from_micros(context.meter.timeout_us),
    }
}

/// Measures from the end of the warm-up until `stop_signal` closes.
fn measure_environment(
    context: &LoadContext,
    monitoring_addresses: &[String],
    is_local: bool,
    site_network: Option<&SiteNetwork>,
    stop_signal: std::sync::mpsc::Receiver<()>,
) -> Measurements {
    // The scrape ends before the first measured transaction is due.
    let start_time = context.start_time + Duration::from_secs(context.settings.warmup_seconds);
    std::thread::sleep(start_time.saturating_duration_since(Instant::now() + CONNECT_LEAD_TIME / 2));
    let first_scrapes = scrape_validators(monitoring_addresses);
    site_network.map(SiteNetwork::take_lag);
    site_network.map(SiteNetwork::take_inter_site_bytes);
    let _ = stop_signal.recv();
    let inter_site_bytes = site_network.map(SiteNetwork::take_inter_site_bytes);
    let (emulation_lag, mut counters) =
        (site_network.map(SiteNetwork::take_lag).unwrap_or_default(), BTreeMap::new());
    let rpc_addresses =
        if context.upstream_addresses.is_empty() { &context.addresses } else { &context.upstream_addresses };
    let names = if is_local { rpc_addresses } else { monitoring_addresses };
    for (index, scrapes) in first_scrapes.into_iter().zip(scrape_validators(monitoring_addresses)).enumerate()
    {
        match scrapes {
            (Ok(before), Ok(after)) => {
                counters.insert(names[index].clone(), CounterIncreases::from_scrapes(&before, &after));
            }
            (Err(error), _) | (_, Err(error)) => {
                eprintln!(
                    "warning: the breakdown omits the metrics at {}: {error}",
                    monitoring_addresses[index]
                )
            }
        }
    }
    Measurements { emulation_lag, inter_site_bytes, counters, ..Measurements::default() }
}

#[cfg_attr(not(feature = "fault-injection"), allow(unused_variables, reason = "only faults use the cluster"))]
fn run_timed_phase(
    runtime: &Runtime,
    context: Arc<LoadContext>,
    schedules: Vec<Schedule>,
    recorder: &mut Recorder,
    live_checker: Option<&mut Checker>,
    target: &Target,
    RunningTarget { cluster, site_network, monitoring_addresses }: &mut RunningTarget,
) -> anyhow::Result<TimedPhase> {
    let (site_network, (stop_sender, stop_signal)) =
        (site_network.as_ref(), std::sync::mpsc::sync_channel(0));
    let is_finished = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        if let Some(checker) = live_checker {
            scope.spawn(move || {
                while !is_finished.load(Ordering::Relaxed) {
                    if let Err(error) = runtime.block_on(checker.replay_finalized_blocks()) {
                        eprintln!("warning: the checker will retry: {error:#}");
                    }
                    std::thread::sleep(POLL_INTERVAL);
                }
            });
        }
        #[cfg(feature = "fault-injection")]
        let injector = cluster.as_mut().map(|cluster| {
            let Target::Local { faults, .. } = target else {
                unreachable!("only a local target has a cluster")
            };
            let context = context.clone();
            scope.spawn(move || {
                faults
                    .run_schedule(runtime.handle(), cluster, site_network, &context, is_finished)
                    .inspect_err(|error| eprintln!("the run will fail: {error:#}"))
            })
        });
        let observer = scope.spawn(|| {
            measure_environment(
                &context,
                monitoring_addresses,
                matches!(target, Target::Local { .. }),
                site_network,
                stop_signal,
            )
        });
        let (history_sender, batches) = open_history_channel();
        let header = HistoryHeader {
            history_version: HISTORY_VERSION,
            chain_id: context.chain_id,
            layout: context.layout,
        };
        let timing = get_timing(&context);
        let recording = scope.spawn(move || recorder.record_batches(header, batches, timing));
        let result = run_load(runtime.handle(), context.clone(), schedules, history_sender);
        drop(stop_sender);
        let environment = observer.join().expect("the observing thread does not panic");
        is_finished.store(true, Ordering::Relaxed);
        recording.join().expect("the recording thread does not panic")?;
        let (mut measurements, read_violations) = result?;
        measurements.merge_measurements(&environment);
        #[cfg(feature = "fault-injection")]
        if let Some(injector) = injector {
            let mut reports = injector.join().expect("the fault thread does not panic")?;
            crate::faults::add_resume_times(&mut reports, &measurements);
            return Ok(TimedPhase { measurements, read_violations, faults: reports });
        }
        Ok(TimedPhase { measurements, read_violations, faults: Vec::new() })
    })
}

/// Reports validators that exited by themselves, and saves the logs.
fn finish_cluster(
    cluster: &mut LocalCluster,
    target: &Target,
    violations: &mut Violations,
) -> anyhow::Result<()> {
    while let Err(error) = cluster.check_processes() {
        violations.add_violation(ViolationKind::ValidatorFailure, || format!("{error:#}"));
    }
    if let Target::Local { log_directory: Some(directory), .. } = target {
        cluster.copy_logs(directory)?;
    }
    Ok(())
}
