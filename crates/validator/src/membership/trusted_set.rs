//! Anchors the validator sets at a trusted hash, because the keys of a retired set can still sign another successor.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, ensure};
use mesa_crypto::{Committee, SetHistory};
use mesa_storage::DataDirectory;
use mesa_types::{Genesis, Hash};
use serde::{Deserialize, Serialize};

use super::Discovery;
use crate::Config;

const FILE_NAME: &str = "trusted-set.json";
const FORMAT_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct TrustedSetFile {
    format_version: u8,
    trusted_set: Hash,
}

/// Returns the later of `config.trusted_set` and that of the previous starts, and stores it. So a catch-up stays
/// protected from retired keys if a service manager restarts it without `--trusted-set`.
pub(crate) fn update_trusted_set(config: &Config, sets: &SetHistory) -> anyhow::Result<Option<Hash>> {
    let path = config.data_directory.join(FILE_NAME);
    let stored = read_trusted_set(&path)
        .with_context(|| format!("cannot read {}; delete it, and pass --trusted-set", path.display()))?;
    let latest = stored.into_iter().chain(config.trusted_set).max_by_key(|hash| sets.find_number(*hash));
    // The genesis set has no predecessor.
    if let Some(trusted_set) = latest.filter(|hash| latest != stored && sets.find_number(*hash) > Some(0)) {
        let bytes = serde_json::to_vec(&TrustedSetFile { format_version: FORMAT_VERSION, trusted_set })?;
        mesa_files::replace_file(&path, &bytes)?;
    }
    Ok(latest)
}

fn read_trusted_set(path: &Path) -> anyhow::Result<Option<Hash>> {
    let TrustedSetFile { format_version, trusted_set } = match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => serde_json::from_slice(&bytes?)?,
    };
    ensure!(
        format_version == FORMAT_VERSION,
        "format_version is {format_version}, expected {FORMAT_VERSION}"
    );
    Ok(Some(trusted_set))
}

/// Returns `config.trusted_set`. It fails without one if `directory` is empty, because from the genesis alone the sets
/// and the blocks that retired keys sign verify like the genuine ones.
pub(crate) fn require_trusted_set(
    config: &Config,
    sets: &SetHistory,
    directory: &DataDirectory,
) -> anyhow::Result<Option<Hash>> {
    ensure!(
        config.trusted_set.is_some() || directory.has_chain()?,
        "{} is empty, so this start needs the hash of the current validator set. Run `mesa admin validators --rpc \
         HOST:PORT` against a running node that you trust, and pass the hash as --trusted-set HASH, or add \
         trusted_set = \"HASH\" at the top of the configuration. If the validator set has never changed, it is {}. \
         Use --initialize only if this chain has never started",
        config.data_directory.display(),
        sets.copy_prefix(0).get_latest().get_set().compute_hash()
    );
    Ok(config.trusted_set)
}

/// Returns the hash of the latest set that the validators at `peer_addresses` prove. It fails if none answers, or if two
/// prove different sets with one number.
pub fn fetch_latest_set_hash(genesis: &Genesis, peer_addresses: &[String]) -> anyhow::Result<Hash> {
    let sets = SetHistory::new(Committee::from_verified_genesis(genesis)?.into());
    let mut histories = Discovery::new(Vec::new(), Vec::new())?.fetch_histories(&sets, peer_addresses);
    histories.sort_by_key(|(_, history)| history.get_latest().get_set().number);
    let ((longest_address, _), longest) = histories
        .last()
        .with_context(|| format!("none of {} peer addresses answers", peer_addresses.len()))?;
    for ((address, _), history) in &histories {
        for (proof, other) in history.list_proofs(1).iter().zip(longest.list_proofs(1)) {
            ensure!(
                proof.set == other.set,
                "{address} and {longest_address} prove different validator sets with number {}",
                proof.set.number
            );
        }
    }
    Ok(longest.get_latest().get_set().compute_hash())
}
