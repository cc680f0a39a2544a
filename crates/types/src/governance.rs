//! The approvals of validator changes, and the set that a change yields (specification, "Validator changes").

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};

use crate::validator_set::{MAX_DELAY_WINDOWS, MIN_DELAY_WINDOWS};
use crate::{
    ChainId, Genesis, Hash, Signature, SignatureScheme, Slot, ValidatorChange, ValidatorId, ValidatorSet,
};

/// A network that starts as a full mesh stays one.
const MAX_MESH_MEMBERS: usize = 64;
const MAX_TOTAL_STAKE: u128 = (1 << 62) - 1;

/// The fields of `approve_change`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeApproval {
    /// The approved change.
    pub change: ValidatorChange,
    /// The approving member of the current set.
    pub validator: ValidatorId,
    /// Its signature of the change's digest in the change domain.
    pub signature: Signature,
}

/// The change that a member last approved. It is all zero if there is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable, BorshSerialize, BorshDeserialize)]
#[repr(C)]
pub struct RecordedApproval {
    /// The change's digest.
    pub digest: Hash,
    /// The change's `proposal_slot`.
    pub proposal_slot: Slot,
}

/// The governance record of the state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Governance {
    /// The latest scheduled set.
    pub set: ValidatorSet,
    /// Indexed by validator id.
    pub approvals: Vec<RecordedApproval>,
}

impl Governance {
    /// Builds the record of `set` without approvals.
    pub fn new(set: ValidatorSet) -> Self {
        Self { approvals: vec![RecordedApproval::zeroed(); set.members.len()], set }
    }

    /// Computes the hash of the approvals.
    pub fn compute_approvals_hash(&self) -> Hash {
        Hash::digest(&[bytemuck::cast_slice(&self.approvals)])
    }

    /// Sums the stake of the members whose approval has `digest`.
    pub fn sum_approving_stake(&self, digest: Hash) -> u64 {
        let approvers =
            self.set.members.iter().zip(&self.approvals).filter(|(_, approval)| approval.digest == digest);
        approvers.map(|(member, _)| member.info.stake).sum()
    }
}

/// The part of the genesis on which `approve_change` depends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenesisValidators {
    /// Keys the digest of a change.
    pub chain_id: ChainId,
    /// Whether the scheme is BLS.
    pub requires_bls_keys: bool,
    /// A set starts at a multiple of this many windows.
    pub epoch_length_windows: u64,
    /// Set 0.
    pub set: ValidatorSet,
}

/// Why a change fails with `invalid_parameter`.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct InvalidChange(String);

macro_rules! require_condition {
    ($condition:expr, $message:literal) => {
        if !$condition {
            return Err(InvalidChange(format!($message)));
        }
    };
}

impl GenesisValidators {
    /// Extracts the fields from `genesis`.
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            chain_id: genesis.compute_chain_id(),
            requires_bls_keys: genesis.scheme == SignatureScheme::Bls,
            epoch_length_windows: genesis.epoch_length_windows,
            set: ValidatorSet::from_genesis(genesis),
        }
    }

    /// Builds the genesis of a chain on which no approval applies.
    pub fn without_validators(chain_id: ChainId) -> Self {
        let set = ValidatorSet { number: 0, start_slot: Slot(0), min_fee: 0, members: Vec::new() };
        Self { chain_id, requires_bls_keys: false, epoch_length_windows: 1, set }
    }

    /// Builds the set that follows `set` if `change` is scheduled in `slot`. It does not check for weak keys.
    pub fn apply_change(
        &self,
        set: &ValidatorSet,
        change: &ValidatorChange,
        slot: Slot,
    ) -> Result<ValidatorSet, InvalidChange> {
        change.check_schedule(set, slot)?;
        let (mut members, prior_count) = (set.members.clone(), set.members.len());
        for id in change.removed.iter() {
            require_condition!(
                id.to_index() < prior_count,
                "a removed id is {id}, expected below {prior_count}"
            );
            members[id.to_index()].info.stake = 0;
        }
        let (mut keys, mut joiners) = (BTreeSet::new(), Vec::new());
        for member in change.members.iter() {
            let (key, bls) = (member.info.key, member.info.bls);
            require_condition!(keys.insert(key), "member {key} is listed twice");
            require_condition!(member.info.stake > 0, "the stake of member {key} is 0, expected at least 1");
            require_condition!(bls.is_some() || !self.requires_bls_keys, "member {key} has no BLS key");
            if let Some(id) = set.find_validator(&key) {
                require_condition!(
                    members[id.to_index()].info.bls == bls,
                    "member {key} has another BLS key than validator {id}"
                );
                members[id.to_index()] = member.clone();
            } else {
                joiners.push(member.clone());
            }
        }
        for joiner in joiners {
            let is_vacant =
                |index: &usize| set.members[*index].info.stake == 0 && members[*index].info.stake == 0;
            match (0..prior_count).find(is_vacant) {
                Some(index) => members[index] = joiner,
                None => members.push(joiner),
            }
        }
        let mut bls_keys = BTreeSet::new();
        for key in members.iter().filter_map(|member| Some(&member.info.bls.as_ref()?.key)) {
            require_condition!(bls_keys.insert(key), "two members have the BLS key {key}");
        }
        let stake: u128 = members.iter().map(|member| u128::from(member.info.stake)).sum();
        require_condition!(
            (1..=MAX_TOTAL_STAKE).contains(&stake),
            "the total stake is {stake}, expected 1 to {MAX_TOTAL_STAKE}"
        );
        let limit =
            if self.set.members.len() <= MAX_MESH_MEMBERS { MAX_MESH_MEMBERS } else { u16::MAX.into() };
        let member_count = members.len();
        require_condition!(
            member_count <= limit,
            "the set has {member_count} members, expected at most {limit}"
        );
        let start_window = (slot.0 / Slot::PER_WINDOW + u64::from(change.delay_windows))
            .next_multiple_of(self.epoch_length_windows);
        let start_slot = Slot(start_window.saturating_mul(Slot::PER_WINDOW));
        Ok(ValidatorSet { number: change.number, start_slot, min_fee: change.min_fee, members })
    }
}

impl ValidatorChange {
    /// Checks `number` against the current `set`, `proposal_slot` against the current `slot`, and `delay_windows`.
    pub fn check_schedule(&self, set: &ValidatorSet, slot: Slot) -> Result<(), InvalidChange> {
        let (Self { number, proposal_slot, delay_windows, .. }, expected) = (self, u64::from(set.number) + 1);
        require_condition!(
            *proposal_slot <= slot,
            "proposal_slot is {proposal_slot}, expected at most {slot}"
        );
        require_condition!(
            u64::from(*number) == expected,
            "the change's number is {number}, expected {expected}"
        );
        require_condition!(
            (MIN_DELAY_WINDOWS..=MAX_DELAY_WINDOWS).contains(delay_windows),
            "delay_windows is {delay_windows}, expected {MIN_DELAY_WINDOWS} to {MAX_DELAY_WINDOWS}"
        );
        Ok(())
    }
}
