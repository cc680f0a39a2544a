//! Finds the proofs of validator sets that only abandoned blocks scheduled. They stay valid after a restart (rule R4).

use std::cmp::Ordering;
use std::path::Path;

use mesa_crypto::SetHistory;
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::SetProof;

use crate::RestartRequired;

/// Whether the finalized chain shows that it did not schedule the set of `proof`.
pub(crate) fn is_abandoned(store: &ChainStore, proof: &SetProof) -> bool {
    let state = store.read_state(ReadLevel::Finalized);
    let governance = state.get_governance();
    match governance.as_ref().map_or(0, |governance| governance.set.number).cmp(&proof.set.number) {
        Ordering::Less => state.get_position().slot >= proof.confirmation.vote.slot,
        Ordering::Equal => governance.is_some_and(|governance| governance.set != proof.set),
        Ordering::Greater => false,
    }
}

/// Returns the number of the last set that the finalized chain has scheduled.
pub(super) fn get_finalized_set_number(store: &ChainStore) -> u32 {
    store.read_state(ReadLevel::Finalized).get_governance().map_or(0, |governance| governance.set.number)
}

/// Deletes the stored proofs from set `number` on, and fails with [`RestartRequired`], since every thread has adopted them.
pub(super) fn discard_sets(sets: &SetHistory, number: u32, data_directory: &Path) -> anyhow::Result<()> {
    mesa_storage::write_set_proofs(data_directory, &sets.list_proofs(1)[..number as usize - 1])?;
    Err(RestartRequired::AbandonedSet { number }.into())
}

/// Deletes the proofs that the finalized chain contradicts, if there are any, and then fails with [`RestartRequired`].
pub fn discard_abandoned_sets(
    sets: &SetHistory,
    store: &ChainStore,
    data_directory: &Path,
) -> anyhow::Result<()> {
    let proofs = sets.list_proofs(get_finalized_set_number(store));
    let abandoned = proofs.iter().find(|proof| is_abandoned(store, proof));
    abandoned.map_or(Ok(()), |proof| discard_sets(sets, proof.set.number, data_directory))
}
