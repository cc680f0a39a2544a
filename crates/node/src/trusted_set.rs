//! Keeps a node's validator sets those of the chain, because the keys of a retired set can still sign another successor.

use std::cmp::Ordering;
use std::path::Path;
use std::time::Duration;

use mesa_crypto::SetHistory;
use mesa_storage::{ChainStore, ReadLevel, write_set_proofs};
use mesa_types::{Hash, SetProof};

use crate::RestartRequired;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A waiting node logs its reason once in this many rounds.
const LOG_INTERVAL_ROUNDS: usize = 240;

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
pub fn is_unscheduled(store: &ChainStore, proof: &SetProof) -> bool {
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
