//! Checks and approves a change of the validator set.

use mesa_crypto::{Committee, SigningKey};
use mesa_types::governance::{ChangeApproval, GenesisValidators};
use mesa_types::validator_set::is_peer_address;
use mesa_types::{Genesis, SigningDomain, Slot, ValidatorChange, ValidatorSet};

use crate::ClientError;

/// Returns the set into which `change` turns that of `committee` if its last approval applies in `slot`.
///
/// Beyond the checks of `approve_change`, it verifies BLS proofs of possession, and requires that the joining
/// validators have addresses and under 1/3 of the stake: until they run, they count as faulty.
pub fn check_change(
    genesis: &Genesis,
    committee: &Committee,
    change: &ValidatorChange,
    slot: Slot,
) -> Result<ValidatorSet, ClientError> {
    let build_error = |cause: &dyn ToString| {
        ClientError::InvalidInput(format!("the change is invalid: {}", cause.to_string()))
    };
    let next = GenesisValidators::new(genesis)
        .apply_change(committee.get_set(), change, slot)
        .map_err(|error| build_error(&error))?;
    committee.check_proposed_set(next.clone()).map_err(|error| build_error(&error))?;
    let mut joining_stake = 0;
    for member in change.members.iter() {
        let (key, address) = (member.info.key, String::from_utf8_lossy(&member.address));
        let is_joining = committee.find_validator(&key).is_none_or(|id| committee.get_stake(id) == 0);
        joining_stake += if is_joining { member.info.stake } else { 0 };
        // Only a genesis validator has a configured address, and so can stay without one.
        let uses_configured_address = !is_joining
            && committee.find_validator(&key).is_some_and(|id| {
                genesis.validators.get(id.to_index()).is_some_and(|validator| validator.key == key)
                    && committee.get_set().members[id.to_index()].address.is_empty()
            });
        if !(is_peer_address(&member.address) || address.is_empty() && uses_configured_address) {
            return Err(build_error(&format!("member {key} has address {address:?}, expected HOST:PORT")));
        }
    }
    let total_stake: u64 = next.list_stakes().iter().sum();
    if 3 * joining_stake >= total_stake {
        return Err(build_error(&format!(
            "the joining validators hold {joining_stake} of {total_stake} stake, expected under 1/3"
        )));
    }
    Ok(next)
}

/// Checks `change` with [`check_change`], and signs it with the `key` of a validator of `committee`, the latest set.
/// Any wallet can send the result in an `approve_change`.
pub fn build_approval(
    genesis: &Genesis,
    committee: &Committee,
    change: &ValidatorChange,
    key: &SigningKey,
) -> Result<ChangeApproval, ClientError> {
    check_change(genesis, committee, change, change.proposal_slot)?;
    let (public_key, number) = (key.get_public_key(), committee.get_set().number);
    let validator =
        committee.find_validator(&public_key).filter(|id| committee.get_stake(*id) > 0).ok_or_else(|| {
            ClientError::InvalidInput(format!("key {public_key} has no stake in validator set {number}"))
        })?;
    let signature = key.sign_digest(SigningDomain::Change, &change.compute_digest(&committee.get_chain_id()));
    Ok(ChangeApproval { change: change.clone(), validator, signature })
}
