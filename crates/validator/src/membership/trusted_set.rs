//! Anchors the validator sets at a trusted hash, because the keys of a retired set can still sign another successor.

use std::cmp::Ordering;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use mesa_crypto::{Committee, SetHistory};
use mesa_storage::{ChainStore, DataDirectory, ReadLevel, write_set_proofs};
use mesa_types::{Genesis, Hash, SetProof};
use serde::{Deserialize, Serialize};

use super::Discovery;
use crate::{Config, RestartRequired};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A waiting node logs its reason once in this many rounds.
const LOG_INTERVAL_ROUNDS: usize = 240;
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

/// Returns once `sets` includes the set with `trusted_hash`. Until then it calls `fetch_sets`, which returns the result
/// of [`mesa_sync::select_trusted_sets`], and replaces `sets` and their file with that.
pub fn wait_for_trusted_set(
    sets: &SetHistory,
    trusted_hash: Hash,
    data_directory: &Path,
    mut fetch_sets: impl FnMut() -> anyhow::Result<Option<SetHistory>>,
) -> anyhow::Result<()> {
    let mut round_index = 0;
    while sets.find_number(trusted_hash).is_none() {
        if let Some(history) = fetch_sets()? {
            write_set_proofs(data_directory, &history.list_proofs(1))?;
            sets.replace_sets(&history);
            break;
        }
        if round_index % LOG_INTERVAL_ROUNDS == 0 {
            tracing::warn!(
                "waiting for a peer that proves trusted_set {trusted_hash}, and for over 1/3 of its stake to report \
                 the same earlier sets. If they cannot, copy the file validator-sets from a node that you trust. \
                 Remove trusted_set if it is of an earlier chain"
            );
        }
        round_index += 1;
        std::thread::sleep(RETRY_INTERVAL);
    }
    Ok(())
}

/// Whether the finalized chain shows that it has not scheduled the set of `proof`, whoever has signed that.
pub(crate) fn is_unscheduled(store: &ChainStore, proof: &SetProof) -> bool {
    let state = store.read_state(ReadLevel::Finalized);
    let governance = state.get_governance();
    match governance.as_ref().map_or(0, |governance| governance.set.number).cmp(&proof.set.number) {
        Ordering::Less => state.get_position().slot >= proof.confirmation.vote.slot,
        Ordering::Equal => governance.is_some_and(|governance| governance.set != proof.set),
        Ordering::Greater => false,
    }
}

/// Deletes the stored proofs from the first unscheduled one on, if there is one. It then fails with
/// [`RestartRequired`], since every thread has adopted them.
pub fn discard_unscheduled_sets(
    sets: &SetHistory,
    store: &ChainStore,
    data_directory: &Path,
) -> anyhow::Result<()> {
    let proofs = sets.list_proofs(1);
    let Some(index) = proofs.iter().position(|proof| is_unscheduled(store, proof)) else { return Ok(()) };
    write_set_proofs(data_directory, &proofs[..index])?;
    Err(RestartRequired::UnscheduledSet { number: proofs[index].set.number }.into())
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
