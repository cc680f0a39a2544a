//! Anchors the validator sets at a trusted hash, because the keys of a retired set can still sign another successor.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use mesa_crypto::{Committee, SetHistory};
use mesa_types::{Genesis, Hash};

use super::Discovery;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A waiting node logs its reason once in this many rounds.
const LOG_INTERVAL_ROUNDS: usize = 240;

/// Returns once `sets` includes the set with `trusted_hash`. Until then it calls `fetch_histories`, which returns one
/// history per peer, and replaces `sets` and their file with the first that leads to that set.
pub fn wait_for_trusted_set(
    sets: &SetHistory,
    trusted_hash: Hash,
    data_directory: &Path,
    mut fetch_histories: impl FnMut() -> anyhow::Result<Vec<SetHistory>>,
) -> anyhow::Result<()> {
    let mut round_index = 0;
    while sets.find_number(trusted_hash).is_none() {
        let histories = fetch_histories()?;
        let copy_trusted =
            |history: &SetHistory| Some(history.copy_prefix(history.find_number(trusted_hash)?));
        if let Some(history) = histories.iter().find_map(copy_trusted) {
            mesa_storage::write_set_proofs(data_directory, &history.list_proofs(1))?;
            sets.replace_sets(&history);
            break;
        }
        if round_index % LOG_INTERVAL_ROUNDS == 0 {
            let answer_count = histories.len();
            tracing::warn!(
                answer_count,
                "waiting for a peer that proves trusted_set {trusted_hash}; remove that key if it predates a restore"
            );
        }
        round_index += 1;
        std::thread::sleep(RETRY_INTERVAL);
    }
    Ok(())
}

/// Returns the hash of the latest set that the validators at `peer_addresses` prove. It fails if none answers, or if two
/// prove different sets with one number.
pub fn fetch_latest_set_hash(genesis: &Genesis, peer_addresses: &[String]) -> anyhow::Result<Hash> {
    let sets = SetHistory::new(Committee::from_verified_genesis(genesis)?.into());
    let mut histories = Discovery::new(Vec::new(), Vec::new())?.fetch_histories(&sets, peer_addresses);
    histories.sort_by_key(|(_, history)| history.get_latest().get_set().number);
    let (longest_address, longest) = histories
        .last()
        .with_context(|| format!("none of {} peer addresses answers", peer_addresses.len()))?;
    for (address, history) in &histories {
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
