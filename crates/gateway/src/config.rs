//! The TOML configuration of a gateway or an archive. `docs/gateways.md` lists every key.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use mesa_node::tls::TlsConfig;
use mesa_node::{NodeSettings, Tuning};
use mesa_types::{Genesis, Hash, ValidatorId};
use serde::{Deserialize, Serialize};

/// An hour at 10 ms slots.
const DEFAULT_RETENTION_BLOCKS: u64 = 360_000;
/// A gateway's defaults in `[tuning.rpc]`. Clients cannot delay a vote there, so its capacities exceed a validator's.
const GATEWAY_RPC_DEFAULTS: [(&str, i64); 3] =
    [("max_connections", 20_000), ("max_subscriptions", 100_000), ("max_client_transaction_rate", 10_000)];

/// What a node that does not vote is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    /// It forwards transactions, starts from a snapshot, and keeps recent history.
    Gateway,
    /// It refuses transactions, verifies the chain from the genesis with a third-party library, and keeps all of it.
    #[default]
    Archive,
}

/// The settings of a gateway or an archive. Relative paths are relative to the configuration file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The command selects it.
    #[serde(skip)]
    pub role: Role,
    /// The network's `genesis.json`.
    pub genesis_file: PathBuf,
    /// The network's `genesis.snapshot`. A node that has a later state needs no such file.
    #[serde(default = "mesa_node::get_default_genesis_snapshot_file")]
    pub genesis_snapshot_file: PathBuf,
    /// The `genesis.json` of the chain that replaced this one. The archive then ends at the block that it names, and
    /// ignores `validator_addresses` and `trusted_set`.
    pub successor_genesis_file: Option<PathBuf>,
    /// Holds the block log, snapshots, history and incident bundles.
    pub data_directory: PathBuf,
    /// An existing directory on a second volume, for the block log and the history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub block_directory: Option<PathBuf>,
    /// Where clients connect.
    pub rpc_listen: SocketAddr,
    /// Where metrics and health checks are served, if anywhere.
    pub monitoring_listen: Option<SocketAddr>,
    /// Each validator's RPC address by validator id, or an empty string for one that offers none.
    #[serde(default)]
    pub validator_addresses: Vec<String>,
    /// The RPC addresses of further sources of blocks, such as gateways and archives.
    #[serde(default)]
    pub source_addresses: Vec<String>,
    /// The hash of a validator set. The node starts only from sets that lead to it, whatever retired keys sign.
    pub trusted_set: Option<Hash>,
    /// Results that the operator knows to be on the chain. Their ancestors are stored even if no later block links to them.
    #[serde(default)]
    pub trusted_results: Vec<mesa_sync::TrustedResult>,
    /// The certificates of `rpc_listen`, and of calls to other nodes.
    #[serde(default, skip_serializing_if = "TlsConfig::is_empty")]
    pub tls: TlsConfig,
    /// A validator's tuning. The keys about lanes and peers have no effect.
    #[serde(default)]
    pub tuning: Tuning,
}

impl GatewayConfig {
    /// Reads the file at `path` and resolves its relative paths.
    pub fn load(path: &Path, role: Role) -> anyhow::Result<Self> {
        let context = || format!("cannot read config file {}", path.display());
        let mut config = Self::parse_text(&std::fs::read_to_string(path).with_context(context)?, role)
            .with_context(context)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        for field in [&mut config.genesis_file, &mut config.genesis_snapshot_file, &mut config.data_directory]
            .into_iter()
            .chain(&mut config.successor_genesis_file)
        {
            *field = directory.join(&field);
        }
        // A successor's configuration copies it to another directory.
        config.block_directory =
            config.block_directory.map(|path| std::path::absolute(directory.join(path))).transpose()?;
        config.tls.resolve_paths(directory);
        config.tuning.history_store.iter_mut().for_each(|options| options.resolve_location(directory));
        Ok(config)
    }

    /// `genesis` is the content of `genesis_file`.
    pub(crate) fn get_settings<'a>(&'a self, genesis: &'a Genesis) -> NodeSettings<'a> {
        NodeSettings {
            genesis,
            genesis_file: &self.genesis_file,
            genesis_snapshot_file: &self.genesis_snapshot_file,
            data_directory: &self.data_directory,
            tuning: &self.tuning,
            stagger_index: 0,
        }
    }

    /// Lists the addresses of the validators with their ids, and then `source_addresses`.
    pub(crate) fn iter_sources(&self) -> impl Iterator<Item = (Option<ValidatorId>, &str)> {
        let validators = (0..).map(|id| Some(ValidatorId(id))).zip(&self.validator_addresses);
        let sources = validators.chain(self.source_addresses.iter().map(|address| (None, address)));
        sources.map(|(id, address)| (id, address.as_str())).filter(|(_, address)| !address.is_empty())
    }

    fn parse_text(text: &str, role: Role) -> anyhow::Result<Self> {
        let mut config = Self { role, ..toml::from_str(text)? };
        config.tuning.rpc.check_values().map_err(|cause| anyhow!("in [tuning.rpc], {cause}"))?;
        if role == Role::Gateway {
            ensure!(
                config.successor_genesis_file.is_none() && config.tuning.archive_addresses.is_empty(),
                "a gateway takes neither successor_genesis_file nor archive_addresses in [tuning]"
            );
            let table: toml::Table = text.parse()?;
            let rpc = table.get("tuning").and_then(|tuning| tuning.get("rpc")?.as_table());
            let read_threads = ("read_threads", config.tuning.get_core_count().max(4) as i64);
            let defaults = GATEWAY_RPC_DEFAULTS
                .into_iter()
                .chain([read_threads])
                .map(|(key, value)| (key.to_owned(), value.into()));
            config.tuning.rpc =
                toml::Table::from_iter(defaults.chain(rpc.cloned().unwrap_or_default())).try_into()?;
            config.tuning.rpc.accepts_standby = true;
            config.tuning.history_retention_blocks.get_or_insert(DEFAULT_RETENTION_BLOCKS);
            config.tuning.prunes_without_archive = true;
            return Ok(config);
        }
        if config.successor_genesis_file.is_some() {
            (config.validator_addresses, config.trusted_set) = Default::default();
        }
        ensure!(
            config.tuning.history_retention_blocks.is_none() && config.tuning.archive_addresses.is_empty(),
            "an archive keeps all history, so [tuning] must have neither history_retention_blocks nor archive_addresses"
        );
        Ok(config)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_gateway_has_a_retention() {
        let text = "genesis_file = 'a'\ngenesis_snapshot_file = 'b'\ndata_directory = 'c'\n\
            rpc_listen = '127.0.0.1:8900'\nvalidator_addresses = []\n[tuning]\n";
        GatewayConfig::parse_text(text, Role::Archive).unwrap();
        let error = GatewayConfig::parse_text(&format!("{text}history_retention_blocks = 9"), Role::Archive)
            .unwrap_err();
        assert!(error.to_string().contains("keeps all history"), "{error}");
        let text = format!("{text}rpc.max_connections = 7");
        let tuning = GatewayConfig::parse_text(&text, Role::Gateway).unwrap().tuning;
        assert_eq!((tuning.history_retention_blocks, tuning.prunes_only_archived()), (Some(360_000), false));
        assert_eq!((tuning.rpc.max_connections, tuning.rpc.max_subscriptions), (7, 100_000));
    }
}
