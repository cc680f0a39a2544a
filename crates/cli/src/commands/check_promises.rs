//! `mesa check-promises`: records what clients see on a network and checks it against the documented promises.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::builder::ArgPredicate;
use mesa_checker::{
    FaultInjector, FaultKind, GatewayPartition, RecorderOptions, check_history, record_history,
};
use mesa_crypto::KeyFile;
use mesa_testnet::{
    ChainParameters, InitialState, LocalCluster, StateLayout, TestNetwork, parse_tuning,
    remove_clusters_on_interrupt,
};

use crate::output::OutputFormat;

const LOCAL_WALLET_COUNT: u32 = 3_000;
const LOCAL_ACCOUNT_COUNT: u64 = 20_000;
const DEFAULT_FAULTS_WITH_GATEWAYS: [&str; 8] = [
    "kill",
    "kill-all",
    "pause",
    "wipe",
    "kill-gateway",
    "pause-gateway",
    "wipe-gateway",
    "partition-gateway",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The history file. It is created with --rpc or --local, and otherwise only checked.
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// The RPC addresses of running validators, as host:port or https://host:port.
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',', num_args = 1..)]
    rpc: Vec<String>,
    /// The RPC addresses of validators that replace others during the run. As many addresses may miss the final audit.
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',', num_args = 1.., requires = "rpc")]
    replacement_rpc: Vec<String>,
    /// The operator's key file. A benchmark genesis needs none.
    #[arg(long, value_name = "FILE", requires = "rpc")]
    operator_key: Option<PathBuf>,
    /// The duration of the workload. The final audit follows it.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// The timeout of the setup, of the last transactions and of the final audit, each.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    recovery_seconds: u64,
    /// The number of validators that may miss the final audit.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    max_unreachable: usize,
    /// The number of wallets to open, each with its own client.
    #[arg(long, value_name = "COUNT", default_value_t = 16)]
    wallets: usize,
    /// The mean pause between two submissions of one wallet.
    #[arg(long, value_name = "MS", default_value_t = 50)]
    write_interval_ms: u64,
    /// The pause between the starts of two reads.
    #[arg(long, value_name = "MS", default_value_t = 5)]
    read_interval_ms: u64,
    /// Determines the clients' random draws and the faults.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    local: LocalArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Local cluster")]
struct LocalArguments {
    /// Starts a temporary cluster of this many validators, and applies --faults to it.
    #[arg(long, value_name = "COUNT", conflicts_with = "rpc")]
    local: Option<usize>,
    /// Adds this many gateways, which the clients use instead of the validators. Every second one follows the one before.
    #[arg(long, value_name = "COUNT", requires = "local")]
    gateways: Option<std::num::NonZeroUsize>,
    /// The kinds of fault. Each occurs at least once. With --gateways, the default includes the gateways' faults.
    #[arg(default_values_if("gateways", ArgPredicate::IsPresent, DEFAULT_FAULTS_WITH_GATEWAYS))]
    #[arg(long, value_delimiter = ',', default_value = "kill,kill-all,pause,wipe", requires = "local")]
    faults: Vec<FaultKind>,
    /// The longest fault, and the longest pause between two.
    #[arg(long, value_name = "MS", default_value_t = 3_000, requires = "local")]
    max_fault_ms: u64,
    /// Runs `mesa bench` at this many transactions per second meanwhile.
    #[arg(long, value_name = "RATE", requires = "local")]
    load_rate: Option<u64>,
    /// Sets a chain parameter. May be repeated.
    #[arg(long, value_name = "KEY=VALUE", requires = "local")]
    chain: Vec<String>,
    /// Sets a key of the [tuning] table in every validator's configuration. May be repeated.
    #[arg(long, value_name = "KEY=VALUE", requires = "local")]
    tuning: Vec<String>,
    /// Saves the validators' logs in this directory.
    #[arg(long, value_name = "DIR", requires = "local")]
    log_dir: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let mut fault_result = Ok(());
    if let Some(validator_count) = arguments.local.local {
        fault_result = record_local_cluster(&arguments, validator_count)?;
    } else if !arguments.rpc.is_empty() {
        let duration = Duration::from_secs(arguments.seconds);
        record_during(&arguments, arguments.rpc.clone(), || std::thread::sleep(duration))?;
    }
    let report = check_history(&arguments.history)?;
    output.print_result(&report, || report.to_string())?;
    fault_result?;
    ensure!(report.passed, "a check found a violation or was not exercised");
    Ok(())
}

/// Records a history whose workload lasts as long as `run_workload`.
fn record_during(
    arguments: &Arguments,
    addresses: Vec<String>,
    run_workload: impl FnOnce(),
) -> anyhow::Result<()> {
    let options = RecorderOptions {
        addresses: [addresses, arguments.replacement_rpc.clone()].concat(),
        history_path: arguments.history.clone(),
        seed: arguments.seed,
        wallet_count: arguments.wallets,
        round_interval: Duration::from_millis(arguments.write_interval_ms),
        read_interval: Duration::from_millis(arguments.read_interval_ms),
        recovery_timeout: Duration::from_secs(arguments.recovery_seconds),
        max_unreachable_count: arguments.max_unreachable + arguments.replacement_rpc.len(),
        operator_key: arguments.operator_key.as_deref().map(KeyFile::read).transpose()?.map(|file| file.key),
    };
    record_history(options, || {
        eprintln!("setup finalized; recording for {} s", arguments.seconds);
        run_workload();
        eprintln!("workload ended; waiting for the final audit");
    })
}

/// The inner result tells whether the cluster recovered from every fault.
fn record_local_cluster(arguments: &Arguments, validator_count: usize) -> anyhow::Result<anyhow::Result<()>> {
    let (local, program) = (&arguments.local, std::env::current_exe()?);
    remove_clusters_on_interrupt()?;
    let network = TestNetwork {
        state: InitialState::Workload(StateLayout::new(LOCAL_WALLET_COUNT, LOCAL_ACCOUNT_COUNT)?),
        parameters: ChainParameters::parse(&local.chain)?,
        tuning: parse_tuning(&local.tuning)?,
        ..TestNetwork::new_local(validator_count)
    };
    let mut cluster = LocalCluster::create(&program, network)?;
    let mut partitions = Vec::new();
    for index in 0..local.gateways.map_or(0, usize::from) {
        let source =
            cluster.get_gateways().last().filter(|_| index % 2 == 1).map(|gateway| gateway.get_rpc_address());
        let gateway = cluster.add_gateway(None)?;
        gateway.set_config_value("source_addresses", source.as_slice())?;
        partitions.push(GatewayPartition::install_proxies(gateway)?);
    }
    cluster.start_stopped()?;
    cluster.wait_until_ready()?;
    cluster.set_wait_timeout(Duration::from_secs(arguments.recovery_seconds));
    let addresses = cluster.list_client_addresses();
    let start_load = |rate: u64| {
        let settings = format!(
            "bench --check skip --wallets {LOCAL_WALLET_COUNT} --accounts {LOCAL_ACCOUNT_COUNT} --rate {rate} --seconds {} --rpc {}",
            arguments.seconds.max(1),
            addresses.join(",")
        );
        let mut command = std::process::Command::new(&program);
        command
            .args(settings.split(' '))
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("cannot run mesa bench")
    };
    let mut load = local.load_rate.map(start_load).transpose()?;
    let mut fault_result = Ok(());
    let record_result = record_during(arguments, addresses, || {
        let max_duration = Duration::from_millis(local.max_fault_ms);
        let mut injector =
            FaultInjector::new(&mut cluster, &partitions, &program, arguments.seed, max_duration);
        fault_result = injector.run_faults(&local.faults, Duration::from_secs(arguments.seconds));
    });
    if let Some(load) = &mut load {
        let failure = load.try_wait()?.filter(|status| !status.success());
        load.kill().and_then(|()| load.wait())?;
        fault_result =
            fault_result.and(failure.map_or(Ok(()), |status| Err(anyhow!("mesa bench ended with {status}"))));
    }
    if let Some(directory) = &local.log_dir {
        cluster.copy_logs(directory)?;
    }
    record_result?;
    Ok(fault_result.and_then(|()| cluster.check_processes()))
}
