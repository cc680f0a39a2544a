//! The archive's TOML configuration. `docs/archive.md` lists every key.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use mesa_node::{NodeSettings, Tuning};
use mesa_types::{Genesis, Hash};
use serde::Deserialize;

/// One archive's settings. Relative paths are relative to the configuration file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// The network's `genesis.json`.
    pub genesis_file: PathBuf,
    /// The network's `genesis.snapshot`.
    pub genesis_snapshot_file: PathBuf,
    /// The `genesis.json` of the chain that replaced this one. The archive then ends at the block that it names, and
    /// ignores `validator_addresses` and `trusted_set`.
    pub successor_genesis_file: Option<PathBuf>,
    /// Holds the block log, snapshots, history and incident bundles.
    pub data_directory: PathBuf,
    /// Where clients connect.
    pub rpc_listen: SocketAddr,
    /// Where metrics and health checks are served, if anywhere.
    pub monitoring_listen: Option<SocketAddr>,
    /// Each validator's RPC address by validator id, or an empty string for one that offers none.
    #[serde(default)]
    pub validator_addresses: Vec<String>,
    /// The RPC addresses of further sources of blocks, such as other archives.
    #[serde(default)]
    pub source_addresses: Vec<String>,
    /// The hash of a validator set. The archive starts only from sets that lead to it, whatever retired keys sign.
    pub trusted_set: Option<Hash>,
    /// Results that the operator knows to be on the chain. Their ancestors are stored even if no later block links to them.
    #[serde(default)]
    pub trusted_results: Vec<mesa_sync::TrustedResult>,
    /// A validator's tuning. The keys about the mempool and peers have no effect.
    #[serde(default)]
    pub tuning: Tuning,
}

impl ArchiveConfig {
    /// Reads the file at `path` and resolves its relative paths.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let context = || format!("cannot read config file {}", path.display());
        let mut config =
            Self::parse_text(&std::fs::read_to_string(path).with_context(context)?).with_context(context)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        for field in [&mut config.genesis_file, &mut config.genesis_snapshot_file, &mut config.data_directory]
            .into_iter()
            .chain(&mut config.successor_genesis_file)
        {
            *field = directory.join(&field);
        }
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

    fn parse_text(text: &str) -> anyhow::Result<Self> {
        let mut config: Self = toml::from_str(text)?;
        if config.successor_genesis_file.is_some() {
            (config.validator_addresses, config.trusted_set) = Default::default();
        }
        config.tuning.rpc.check_values().map_err(|cause| anyhow!("in [tuning.rpc], {cause}"))?;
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
    fn a_retention_is_refused() {
        let text = "genesis_file = 'a'\ngenesis_snapshot_file = 'b'\ndata_directory = 'c'\n\
            rpc_listen = '127.0.0.1:8900'\nvalidator_addresses = []\n[tuning]\n";
        ArchiveConfig::parse_text(text).unwrap();
        let error = ArchiveConfig::parse_text(&format!("{text}history_retention_blocks = 9")).unwrap_err();
        assert!(error.to_string().contains("keeps all history"), "{error}");
    }
}
