//! The files of a network on one host.
//!
//! ```text
//! genesis.json, genesis.snapshot, peers.json    public, and identical on every host
//! validator-<index>/                            config.toml, key.json, validator.log, data/
//! gateway-<index>/                              config.toml, gateway.log, data/
//! tls/                                          a test network's authority and certificates
//! wallets/<name>.json                           the demo wallets' keys
//! ```

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use mesa_crypto::KeyFile;
use mesa_node::tls::TlsConfig;
use mesa_storage::segments::GenesisState;
use mesa_storage::{Snapshot, SnapshotHeader};
use mesa_types::state::StateTables;
use mesa_types::{Genesis, Hash, ValidatorInfo};
use mesa_validator::{Config, Tuning};

use crate::ChainParameters;

pub(crate) const GENESIS_FILE: &str = "genesis.json";
pub(crate) const SNAPSHOT_FILE: &str = "genesis.snapshot";
pub(crate) const DATA_DIRECTORY: &str = "data";
const PEERS_FILE: &str = "peers.json";
const VALIDATOR_PREFIX: &str = "validator-";

/// A directory that holds, or will hold, a network's files.
#[derive(Clone, Debug)]
pub struct NetworkDirectory(PathBuf);

impl NetworkDirectory {
    /// Names the directory at `path` without accessing it.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// Returns the directory's path.
    pub fn get_path(&self) -> &Path {
        &self.0
    }

    /// Returns the path of `genesis.json`.
    pub fn get_genesis_path(&self) -> PathBuf {
        self.0.join(GENESIS_FILE)
    }

    /// Returns the path of `genesis.snapshot`.
    pub fn get_snapshot_path(&self) -> PathBuf {
        self.0.join(SNAPSHOT_FILE)
    }

    /// Returns the directory of a validator. `index` is its genesis index, or a higher number if it joined later.
    pub fn get_validator_path(&self, index: usize) -> PathBuf {
        self.0.join(format!("{VALIDATOR_PREFIX}{index}"))
    }

    /// Returns the directory of a gateway.
    pub fn get_gateway_path(&self, index: usize) -> PathBuf {
        self.0.join(format!("gateway-{index}"))
    }

    /// Returns the path of a validator's configuration.
    pub fn get_config_path(&self, index: usize) -> PathBuf {
        self.get_validator_path(index).join("config.toml")
    }

    /// Returns the file that receives a validator's output when a [`crate::LocalCluster`] runs it.
    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.get_validator_path(index).join("validator.log")
    }

    /// Returns the path of a demo wallet's key file.
    pub fn get_wallet_path(&self, name: &str) -> PathBuf {
        self.0.join("wallets").join(format!("{name}.json"))
    }

    /// Reads a demo wallet's key file.
    pub fn read_wallet(&self, name: &str) -> anyhow::Result<KeyFile> {
        Ok(KeyFile::read(&self.get_wallet_path(name))?)
    }

    /// Reads `genesis.json`.
    pub fn read_genesis(&self) -> anyhow::Result<Genesis> {
        let path = self.get_genesis_path();
        let context = || format!("cannot read {}", path.display());
        serde_json::from_slice(&fs::read(&path).with_context(context)?).with_context(context)
    }

    pub(crate) fn read_peer_addresses(&self) -> anyhow::Result<Vec<String>> {
        let path = self.0.join(PEERS_FILE);
        let context = || format!("cannot read {}", path.display());
        serde_json::from_slice(&fs::read(&path).with_context(context)?).with_context(context)
    }

    /// Lists the indexes of the validators that have a configuration here, in ascending order.
    pub fn list_validators(&self) -> anyhow::Result<Vec<usize>> {
        let entries = fs::read_dir(&self.0).with_context(|| format!("cannot list {}", self.0.display()))?;
        let mut indexes: Vec<usize> = entries
            .filter_map(|entry| {
                entry.ok()?.file_name().to_str()?.strip_prefix(VALIDATOR_PREFIX)?.parse().ok()
            })
            .filter(|index| self.get_config_path(*index).exists())
            .collect();
        indexes.sort_unstable();
        Ok(indexes)
    }

    /// Writes the public files, `genesis.json` last. `validators` pairs each one with its `host:port`.
    pub(crate) fn write_genesis(
        &self,
        parameters: &ChainParameters,
        state: InitialTables<'_>,
        validators: Vec<(ValidatorInfo, String)>,
    ) -> anyhow::Result<Genesis> {
        let (genesis_path, snapshot_path) = (self.get_genesis_path(), self.get_snapshot_path());
        ensure!(!genesis_path.exists(), "{} already exists and is never overwritten", genesis_path.display());
        let (validators, peers): (Vec<_>, Vec<_>) = validators.into_iter().unzip();
        // A wrong parameter must not cost the time of a large state.
        let mut genesis = parameters.build_genesis(Hash::ZERO, validators)?;
        create_directory(&self.0)?;
        let mut build_header = |state_hash| {
            genesis.state_hash = state_hash;
            SnapshotHeader::from_genesis(&genesis)
        };
        match state {
            InitialTables::Loaded(tables) => {
                let header = build_header(mesa_ledger::compute_state_hash(&tables));
                GenesisState::write_snapshot(Snapshot { header, tables }, &snapshot_path)?
            }
            InitialTables::Derived(state) => {
                state.write_segments(&snapshot_path, |hash| anyhow::Ok(build_header(hash)))?
            }
        }
        write_json(&self.0.join(PEERS_FILE), &peers)?;
        write_json(&genesis_path, &genesis)?;
        Ok(genesis)
    }

    /// Writes a validator's configuration and returns it with resolved paths.
    pub(crate) fn write_config(
        &self,
        index: usize,
        listeners: Listeners,
        bootstrap_peers: &[String],
        trusted_set: Option<Hash>,
        tuning: &Tuning,
    ) -> anyhow::Result<Config> {
        let path = self.get_config_path(index);
        ensure!(!path.exists(), "{} already exists and is never overwritten", path.display());
        create_directory(&self.get_validator_path(index))?;
        let shared_directory = Path::new("..");
        let config = Config {
            genesis_file: shared_directory.join(GENESIS_FILE),
            genesis_snapshot_file: shared_directory.join(SNAPSHOT_FILE),
            peers_file: shared_directory.join(PEERS_FILE),
            bootstrap_peers: bootstrap_peers.to_vec(),
            trusted_set,
            trusted_results: Vec::new(),
            key_file: "key.json".into(),
            data_directory: DATA_DIRECTORY.into(),
            block_directory: None,
            peer_listen: listeners.peer,
            rpc_listen: listeners.rpc,
            monitoring_listen: Some(listeners.monitoring),
            tls: listeners.tls,
            tuning: tuning.clone(),
        };
        config.save(&path)?;
        Config::load(&path)
    }
}

/// The state that [`NetworkDirectory::write_genesis`] writes.
pub(crate) enum InitialTables<'a> {
    Loaded(StateTables),
    Derived(GenesisState<'a>),
}

/// The addresses on which one validator listens.
pub(crate) struct Listeners {
    pub peer: SocketAddr,
    pub rpc: SocketAddr,
    pub monitoring: SocketAddr,
    pub tls: TlsConfig,
}

/// Returns the address on which a validator that peers reach at `host` listens for them.
pub(crate) fn select_peer_bind_address(host: &str) -> IpAddr {
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) if address.is_loopback() => address,
        Ok(IpAddr::V6(_)) => std::net::Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}

pub(crate) fn create_directory(path: &Path) -> anyhow::Result<()> {
    mesa_files::create_directory(path).with_context(|| format!("cannot create {}", path.display()))
}

pub(crate) fn write_json(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    mesa_files::replace_file(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}
