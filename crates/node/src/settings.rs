//! The settings and the files that every kind of node reads.

use std::path::{Path, PathBuf};

use anyhow::Context;
use mesa_types::Genesis;

use crate::Tuning;

/// The settings that every kind of node has.
#[derive(Clone, Copy)]
pub struct NodeSettings<'a> {
    /// The content of `genesis_file`.
    pub genesis: &'a Genesis,
    /// The network's `genesis.json`.
    pub genesis_file: &'a Path,
    /// The network's `genesis.snapshot`.
    pub genesis_snapshot_file: &'a Path,
    /// Holds the block log, snapshots, history and incident bundles.
    pub data_directory: &'a Path,
    /// Resource limits and performance settings.
    pub tuning: &'a Tuning,
    /// Nodes with different indexes write snapshots at different times.
    pub stagger_index: u16,
}

impl NodeSettings<'_> {
    /// Returns the directory for incident bundles.
    pub fn get_incident_directory(&self) -> PathBuf {
        self.data_directory.join("incidents")
    }
}

/// Returns the default of `genesis_snapshot_file`.
pub fn get_default_genesis_snapshot_file() -> PathBuf {
    "genesis.snapshot".into()
}

/// Reads the JSON file at `path`.
pub fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let context = || format!("cannot read {}", path.display());
    serde_json::from_slice(&std::fs::read(path).with_context(context)?).with_context(context)
}

/// Reads and validates the `genesis.json` at `path`.
pub fn read_genesis(path: &Path) -> anyhow::Result<Genesis> {
    let genesis: Genesis = read_json(path)?;
    genesis.check_values()?;
    let version = genesis.get_initial_rules_version();
    anyhow::ensure!(
        (1..=mesa_types::block::MAX_SUPPORTED_RULES_VERSION).contains(&version),
        "the genesis has rules version {version}, which this build does not support"
    );
    Ok(genesis)
}
