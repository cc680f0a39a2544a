//! `mesa genesis`: writes a network's genesis and its validators' configurations.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::ensure;
use mesa_testnet::{NetworkDescription, NetworkDirectory, TestNetwork};
use mesa_types::Genesis;
use serde_json::json;

use crate::network_arguments::{OverrideArguments, StateArguments};
use crate::output::OutputFormat;
use crate::tls_arguments::ServerTlsArguments;

const DEFAULT_LOCAL_VALIDATOR_COUNT: usize = 4;
const TEST_NETWORK: &str = "Test networks";

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to write.
    #[arg(long = "data-dir", value_name = "DIR", default_value = "mesa-data")]
    directory: PathBuf,
    /// Builds a production network from a TOML file of public keys, stakes and addresses.
    #[arg(long, value_name = "FILE", conflicts_with_all = [
        "hosts", "hosts_file", "validators_per_host", "host_index", "public_only", "reuse_genesis", "seed",
        "stakes", "allow_dominant_stake", "wallets", "accounts", "trace", "chain",
    ])]
    description: Option<PathBuf>,
    /// The address on which RPC and monitoring listen.
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    rpc_bind: IpAddr,
    /// The RPC port of each host's first validator. A test network uses 3 ports per validator from here.
    #[arg(long, value_name = "PORT", default_value_t = 8900)]
    base_port: u16,
    #[command(flatten)]
    tls: ServerTlsArguments,
    #[command(flatten)]
    overrides: OverrideArguments,
    /// The hosts' names or addresses [default: 127.0.0.1].
    #[arg(long, value_name = "HOST", value_delimiter = ',', num_args = 1.., help_heading = TEST_NETWORK)]
    hosts: Vec<String>,
    /// A file of hosts, separated by white space, commas or semicolons. # starts a comment.
    #[arg(long, value_name = "FILE", conflicts_with = "hosts", help_heading = TEST_NETWORK)]
    hosts_file: Option<PathBuf>,
    /// [default: 1, or 4 without a host list]
    #[arg(long, value_name = "COUNT", help_heading = TEST_NETWORK)]
    validators_per_host: Option<usize>,
    /// Determines every private key. Hosts that use the same seed build the same genesis [default: random].
    #[arg(long, help_heading = TEST_NETWORK)]
    seed: Option<String>,
    /// The stakes of the first validators. The others get 1000.
    #[arg(long, value_name = "STAKE", value_delimiter = ',', help_heading = TEST_NETWORK)]
    stakes: Vec<u64>,
    /// Accepts a validator with 1/3 of the stake or more in a network of several hosts.
    #[arg(long, help_heading = TEST_NETWORK)]
    allow_dominant_stake: bool,
    /// Writes only the validators of the host at this index in the host list [default: all].
    #[arg(long, value_name = "INDEX", requires = "seed", help_heading = TEST_NETWORK)]
    host_index: Option<usize>,
    /// Writes no validator, only the files that all hosts share.
    #[arg(long, requires = "seed", conflicts_with = "host_index", help_heading = TEST_NETWORK)]
    public_only: bool,
    /// Uses the shared files that are already in the directory instead of building them.
    #[arg(long, requires = "host_index", help_heading = TEST_NETWORK)]
    reuse_genesis: bool,
    #[command(flatten, next_help_heading = TEST_NETWORK)]
    state: StateArguments,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let directory = NetworkDirectory::new(&arguments.directory);
    let genesis = match &arguments.description {
        Some(path) => {
            let rpc_address = SocketAddr::new(arguments.rpc_bind, arguments.base_port);
            let description = NetworkDescription::read(path)?;
            let tuning = mesa_testnet::parse_tuning(&arguments.overrides.tuning)?;
            description.write(
                &directory,
                rpc_address,
                &arguments.tls.get_mode().build_production_config(),
                &tuning,
            )?
        }
        None => write_test_network(&arguments, &directory)?,
    };
    let (chain_id, validator_count) = (genesis.compute_chain_id(), genesis.validators.len());
    let configs: Vec<_> =
        directory.list_validators()?.into_iter().map(|index| directory.get_config_path(index)).collect();
    let result = json!({
        "chain_id": chain_id,
        "validator_count": validator_count,
        "directory": directory.get_path(),
        "configs": configs,
    });
    output.print_result(&result, || {
        let path = directory.get_path().display();
        format!("chain {chain_id} has {validator_count} validators\n{path} holds the genesis and {} configurations", configs.len())
    })
}

fn write_test_network(arguments: &Arguments, directory: &NetworkDirectory) -> anyhow::Result<Genesis> {
    let mut network = arguments.overrides.build_network(DEFAULT_LOCAL_VALIDATOR_COUNT)?;
    if let Some(hosts) = read_hosts(arguments)? {
        (network.hosts, network.validators_per_host) = (hosts, 1);
    }
    let network = TestNetwork {
        validators_per_host: arguments.validators_per_host.unwrap_or(network.validators_per_host),
        base_port: arguments.base_port,
        rpc_bind: arguments.rpc_bind,
        tls: arguments.tls.get_mode(),
        seed: arguments.seed.clone().unwrap_or(network.seed),
        stakes: arguments.stakes.clone(),
        state: arguments.state.build_state()?,
        ..network
    };
    let host_count = network.hosts.len();
    if host_count > 1 && !arguments.allow_dominant_stake {
        let stakes = network.list_stakes()?;
        let (stake, total) = (
            stakes.iter().max().map_or(0, |stake| u128::from(*stake)),
            stakes.iter().copied().map(u128::from).sum::<u128>(),
        );
        ensure!(
            3 * stake < total,
            "a validator has stake {stake} of {total}, expected under 1/3; to accept that, pass --allow-dominant-stake"
        );
    }
    let host_indexes = match arguments.host_index {
        Some(index) => {
            ensure!(index < host_count, "--host-index is {index}, expected less than {host_count}");
            index..index + 1
        }
        None if arguments.public_only => 0..0,
        None => 0..host_count,
    };
    let genesis =
        if arguments.reuse_genesis { directory.read_genesis()? } else { network.write_genesis(directory)? };
    if !arguments.reuse_genesis {
        network.write_wallets(directory)?;
    }
    host_indexes.into_iter().try_for_each(|index| network.write_host(directory, index))?;
    Ok(genesis)
}

fn read_hosts(arguments: &Arguments) -> anyhow::Result<Option<Vec<String>>> {
    match &arguments.hosts_file {
        Some(path) => mesa_testnet::read_hosts_file(path).map(Some),
        None if arguments.hosts.is_empty() => Ok(None),
        None => mesa_testnet::parse_hosts(&arguments.hosts.join(",")).map(Some),
    }
}
