//! `mesa join`: writes the key and the configuration of a validator that is to join a running network.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU64;
use std::path::PathBuf;

use anyhow::Context;
use mesa_crypto::{KeyFile, SigningKey, ValidatorKeys};
use mesa_testnet::{JoiningValidator, NetworkDirectory};
use mesa_types::Hash;
use serde_json::json;

use crate::output::OutputFormat;
use crate::tls_arguments::ServerTlsArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// Holds the network's genesis.json and peers.json, and receives a new validator-* directory.
    #[arg(long = "data-dir", value_name = "DIR", default_value = "mesa-data")]
    directory: PathBuf,
    /// Where the other validators will reach this one.
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// A key file to copy [default: a new key].
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The stake that member.toml requests.
    #[arg(long)]
    stake: NonZeroU64,
    /// The peer addresses of current validators. They are required once no genesis validator remains.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', num_args = 1..)]
    bootstrap_peers: Vec<String>,
    /// The hash of the current validator set, from `mesa admin validators` [default: what the peers prove now].
    #[arg(long, value_name = "HASH")]
    trusted_set: Option<Hash>,
    /// The address on which RPC and monitoring listen.
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    rpc_bind: IpAddr,
    /// The RPC port. Monitoring uses the next one.
    #[arg(long, value_name = "PORT", default_value_t = 8900)]
    base_port: u16,
    #[command(flatten)]
    tls: ServerTlsArguments,
    /// Sets a key of the configuration's [tuning] table. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    tuning: Vec<String>,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let directory = NetworkDirectory::new(&arguments.directory);
    let key_file = arguments.key.as_deref().map(KeyFile::read).transpose()?;
    let tuning = mesa_testnet::parse_tuning(&arguments.tuning)?;
    let mut validator = JoiningValidator {
        key: key_file.map_or_else(SigningKey::generate, |file| file.key),
        address: arguments.address,
        bootstrap_peers: arguments.bootstrap_peers,
        trusted_set: None,
        rpc_address: SocketAddr::new(arguments.rpc_bind, arguments.base_port),
        tls: arguments.tls.get_mode().build_production_config(),
        tuning,
    };
    let trusted_set = arguments.trusted_set.map_or_else(|| validator.fetch_set_hash(&directory), Ok)?;
    validator.trusted_set = Some(trusted_set);
    let (index, _) = validator.write(&directory)?;
    let keys = ValidatorKeys::new(validator.key);
    let mut member = toml::Table::try_from(
        keys.to_validator_info(arguments.stake.get(), directory.read_genesis()?.scheme),
    )?;
    member.insert("address".into(), validator.address.into());
    let (config_path, member_path) =
        (directory.get_config_path(index), directory.get_validator_path(index).join("member.toml"));
    mesa_files::replace_file(&member_path, member.to_string().as_bytes())
        .with_context(|| format!("cannot write {}", member_path.display()))?;
    let result = json!({"config": config_path, "member": member_path, "key": member["key"], "trustedSet": trusted_set});
    output.print_result(&result, || {
        format!(
            "Wrote {}, with trusted_set {trusted_set}. Send {} to the operator who proposes the change.",
            config_path.display(),
            member_path.display()
        )
    })
}
