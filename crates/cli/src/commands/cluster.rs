//! `mesa cluster`: runs a directory's validators as child processes, creating a local network if needed.

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use mesa_testnet::{
    DEMO_WALLET_NAMES, LocalCluster, NetworkDirectory, PORTS_PER_GATEWAY, TestNetwork, TlsMode,
};
use serde_json::{Value, json};

use crate::network_arguments::{OverrideArguments, StateArguments};
use crate::output::OutputFormat;
use crate::tls_arguments::ServerTlsArguments;

const DEFAULT_VALIDATOR_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of validator processes [default: 4].
    #[arg(long, value_name = "COUNT")]
    validators: Option<usize>,
    /// The number of gateway processes. Each takes 2 ports after the validators'.
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    gateways: usize,
    /// Holds the genesis, the validators' data and the demo wallets' keys. An existing network resumes.
    #[arg(long = "data-dir", value_name = "DIR", default_value = "mesa-data")]
    directory: PathBuf,
    /// The first validator's RPC port. The cluster uses 3 ports per validator from here [default: 8900].
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    #[command(flatten)]
    tls: ServerTlsArguments,
    #[command(flatten)]
    overrides: OverrideArguments,
    #[command(flatten, next_help_heading = "A benchmark state instead of the demo wallets")]
    state: StateArguments,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let directory = NetworkDirectory::new(&arguments.directory);
    if directory.get_genesis_path().exists() {
        eprintln!("Resuming {}", directory.get_path().display());
        if arguments.overrides != OverrideArguments::default() || arguments.state != StateArguments::default()
        {
            eprintln!("warning: an existing network keeps its state, chain parameters and tuning");
        }
    } else {
        eprintln!("Creating {}", directory.get_path().display());
        let network =
            arguments.overrides.build_network(arguments.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT))?;
        let base_port = arguments.base_port.unwrap_or(network.base_port);
        TestNetwork {
            base_port,
            tls: arguments.tls.get_mode(),
            state: arguments.state.build_state()?,
            ..network
        }
        .write_all(&directory)?;
    }
    let mut cluster = LocalCluster::open(std::env::current_exe()?, directory)?;
    check_arguments(&arguments, &cluster)?;
    let configs = (0..cluster.get_validator_count()).map(|index| cluster.get_config(index));
    let listeners = configs
        .flat_map(|config| [Some(config.rpc_listen), Some(config.peer_listen), config.monitoring_listen]);
    let last_port = listeners.flatten().map(|address| address.port()).max().unwrap_or(0);
    let mut ports = (last_port..u16::MAX).skip(1).step_by(PORTS_PER_GATEWAY.into());
    for index in 0..arguments.gateways {
        let port =
            ports.next().with_context(|| format!("no port below 65536 is left for gateway {index}"))?;
        cluster.add_gateway(Some(port))?;
    }
    mesa_testnet::defer_interrupts()?;
    cluster.start_stopped()?;
    // On a network of several hosts, readiness depends on when the others start.
    cluster.set_wait_timeout(Duration::MAX);
    cluster.wait_until_ready()?;
    print_cluster(&cluster, output)?;
    report_exits(&mut cluster)
}

fn check_arguments(arguments: &Arguments, cluster: &LocalCluster) -> anyhow::Result<()> {
    let (mode, tls) = (arguments.tls.get_mode(), &cluster.get_config(0).tls);
    ensure!(
        (mode == TlsMode::Off || tls.certificate_file.is_some())
            && (mode != TlsMode::Mutual || tls.client_ca_file.is_some()),
        "the existing {} was created without these TLS options; use another --data-dir",
        arguments.directory.display()
    );
    let port = usize::from(cluster.get_config(0).rpc_listen.port());
    for (flag, requested, expected) in [
        ("--validators", arguments.validators, cluster.get_validator_count()),
        ("--base-port", arguments.base_port.map(usize::from), port),
    ] {
        let (actual, path) = (requested.unwrap_or(expected), arguments.directory.display());
        ensure!(actual == expected, "{flag} is {actual}, expected {expected} as in the existing {path}");
    }
    Ok(())
}

/// Returns a node's line of text and its JSON object.
fn describe_node(
    rpc_address: &str,
    monitoring_address: Option<SocketAddr>,
    process_id: Option<u32>,
    log: PathBuf,
) -> (String, Value) {
    let scheme = if rpc_address.contains("://") { "" } else { "http://" };
    let (rpc, process_id) = (format!("{scheme}{rpc_address}"), process_id.unwrap_or_default());
    let monitoring = monitoring_address.map(|address| format!("http://{address}"));
    let monitoring_text = monitoring.as_deref().unwrap_or("off");
    (
        format!("{rpc}  monitoring {monitoring_text}  pid {process_id}  log {}", log.display()),
        json!({"rpc": rpc, "monitoring": monitoring, "pid": process_id, "log": log}),
    )
}

fn print_cluster(cluster: &LocalCluster, output: OutputFormat) -> anyhow::Result<()> {
    let chain_id = cluster.get_directory().read_genesis()?.compute_chain_id();
    let mut lines = vec![format!("chain {chain_id}")];
    let ca_file = cluster.get_directory().get_tls_options().ca_file.filter(|path| path.exists());
    lines.extend(ca_file.iter().map(|path| format!("--tls-ca {}", path.display())));
    let mut validators = Vec::new();
    for index in (0..cluster.get_validator_count()).filter(|index| !cluster.is_retired(*index)) {
        let listener = cluster.get_config(index).monitoring_listen;
        let (line, object) = describe_node(
            &cluster.get_rpc_address(index),
            listener,
            cluster.get_process_id(index),
            cluster.get_log_path(index),
        );
        lines.push(format!("rpc {line}"));
        validators.push(object);
    }
    let mut gateways = Vec::new();
    for gateway in cluster.get_gateways() {
        let listener = gateway.get_config().monitoring_listen;
        let (line, object) = describe_node(
            &gateway.get_rpc_address(),
            listener,
            gateway.get_process_id(),
            gateway.get_log_path(),
        );
        lines.push(format!("gateway {line}"));
        gateways.push(object);
    }
    let wallet_paths = DEMO_WALLET_NAMES.map(|name| cluster.get_directory().get_wallet_path(name));
    let wallets: Vec<_> = wallet_paths.into_iter().filter(|path| path.exists()).collect();
    let addresses: Vec<_> = (0..wallets.len() as u32)
        .map(|id| mesa_api::WalletAddress::new(&chain_id, mesa_types::WalletId(id)))
        .collect();
    for (id, (path, address)) in wallets.iter().zip(&addresses).enumerate() {
        lines.push(format!("wallet {id}  key {}  address {address}", path.display()));
    }
    output.print_result(
        &json!({"chain_id": chain_id, "validators": validators, "gateways": gateways, "tls_ca": ca_file, "wallets": wallets, "addresses": addresses}),
        || lines.join("\n"),
    )?;
    eprintln!("The cluster is ready. Press Ctrl-C to stop it.");
    Ok(())
}

/// Runs until every validator has exited or a signal arrives. The rest of the cluster outlives a single exit.
fn report_exits(cluster: &mut LocalCluster) -> anyhow::Result<()> {
    while !mesa_testnet::is_interrupted() {
        for index in 0..cluster.get_validator_count() {
            if let Some(status) = cluster.take_exit_status(index)? {
                let cause = if status.success() {
                    "left the validator set".into()
                } else {
                    format!("exited with {status}")
                };
                // A closed stderr must not end this process, and with it the other validators.
                let _ = writeln!(
                    std::io::stderr(),
                    "A validator {cause}; see {}",
                    cluster.get_log_path(index).display()
                );
            }
        }
        for gateway in cluster.get_gateways_mut() {
            if let Some(status) = gateway.take_exit_status()? {
                let _ = writeln!(
                    std::io::stderr(),
                    "A gateway exited with {status}; see {}",
                    gateway.get_log_path().display()
                );
            }
        }
        ensure!(
            (0..cluster.get_validator_count()).any(|index| cluster.get_process_id(index).is_some()),
            "every validator has exited"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
