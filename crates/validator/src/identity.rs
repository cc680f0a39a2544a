//! Loads the files that say which network this is and which of its validators we are.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use mesa_crypto::{Committee, KeyFile, ValidatorKeys};
use mesa_storage::{BlockLog, DataDirectory, DirectoryOwner};
use mesa_types::{ChainId, Genesis, ValidatorId};

use crate::Config;
use crate::node_parts::NodeSettings;

/// The network and our place in its stake table.
pub(crate) struct Identity {
    pub genesis: Genesis,
    pub chain_id: ChainId,
    pub committee: Arc<Committee>,
    pub validator: ValidatorId,
    pub keys: ValidatorKeys,
    pub peer_addresses: Vec<String>,
}

fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let context = || format!("cannot read {}", path.display());
    serde_json::from_slice(&std::fs::read(path).with_context(context)?).with_context(context)
}

/// Reads and validates the `genesis.json` at `path`.
pub fn read_genesis(path: &Path) -> anyhow::Result<Genesis> {
    let genesis: Genesis = read_json(path)?;
    genesis.validate()?;
    Ok(genesis)
}

impl Identity {
    pub fn load(config: &Config) -> anyhow::Result<Self> {
        let genesis = read_genesis(&config.genesis_file)?;
        let committee = Arc::new(Committee::new(&genesis)?);
        let keys = ValidatorKeys::new(KeyFile::read(&config.key_file)?.key);
        let validator = committee.find_validator(&keys.get_public_key()).with_context(|| {
            format!(
                "key {} of {} is not a genesis validator",
                keys.get_public_key(),
                config.key_file.display()
            )
        })?;
        let peer_addresses = read_json(&config.peers_file)?;
        Ok(Self { chain_id: committee.get_chain_id(), genesis, committee, validator, keys, peer_addresses })
    }

    pub fn get_settings<'a>(&'a self, config: &'a Config) -> NodeSettings<'a> {
        NodeSettings {
            genesis: &self.genesis,
            genesis_file: &config.genesis_file,
            genesis_snapshot_file: &config.genesis_snapshot_file,
            data_directory: &config.data_directory,
            tuning: &config.tuning,
            stagger_index: self.validator.0,
        }
    }
}

/// Marks the data directory as that of a validator that has never signed (rule R2).
///
/// Run it once, before the network's first start. A validator that lost its disk must start without it, so
/// that it recovers under rule R3 instead of signing twice.
pub fn initialize_data_directory(config: &Config) -> anyhow::Result<()> {
    let identity = Identity::load(config)?;
    let directory = DataDirectory::open(&config.data_directory, identity.chain_id)?;
    ensure!(
        directory.list_snapshots()?.is_empty(),
        "{} already holds a chain",
        config.data_directory.display()
    );
    BlockLog::initialize(&directory)?;
    Ok(directory.bind_owner(DirectoryOwner::Validator(identity.validator))?)
}
