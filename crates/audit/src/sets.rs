//! Fetches the validator sets that precede a snapshot, whose own state is not trusted.

use mesa_auditor::ValidatorSet;
use mesa_client::{ClientError, Connection};
use mesa_crypto::{Backend, Committee, SetHistory};

/// Returns the sets that the validator at `address` proves from the genesis.
pub(crate) async fn fetch_proven_sets(
    genesis_json: &[u8],
    address: &str,
) -> Result<Vec<ValidatorSet>, ClientError> {
    let mut committee = Committee::from_verified_genesis(&serde_json::from_slice(genesis_json)?)
        .map_err(|error| ClientError::InvalidInput(error.to_string()))?;
    committee.quorum_backend = Backend::LIBRARY;
    let history = SetHistory::new(committee.into());
    Connection::connect(address).await?.fetch_set_proofs(&history).await?;
    let sets = history
        .list_proofs(1)
        .into_iter()
        .map(|proof| ValidatorSet::decode(&borsh::to_vec(&proof.set).ok()?));
    sets.collect::<Option<_>>()
        .ok_or_else(|| ClientError::InvalidProof("the auditor cannot decode a validator set".into()))
}
