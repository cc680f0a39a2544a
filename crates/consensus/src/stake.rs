//! Stake arithmetic.

use mesa_types::{SignerSet, ValidatorId, ValidatorSet};

/// The voting weights of one validator set.
#[derive(Clone, Debug)]
pub struct StakeTable {
    stakes: Vec<u64>,
    members: Vec<ValidatorId>,
    total_stake: u64,
    quorum_stake: u64,
    max_stake: u64,
}

impl StakeTable {
    pub(crate) fn new(set: &ValidatorSet) -> Self {
        let stakes = set.list_stakes();
        let max_stake = stakes.iter().copied().fold(1, u64::max);
        Self {
            total_stake: stakes.iter().sum(),
            max_stake,
            quorum_stake: set.compute_quorum_stake(),
            members: (0..stakes.len() as u16)
                .map(ValidatorId)
                .filter(|id| stakes[id.to_index()] > 0)
                .collect(),
            stakes,
        }
    }

    /// Lists the validators whose stake is not 0.
    pub fn list_members(&self) -> &[ValidatorId] {
        &self.members
    }

    /// Returns the number of rows, including those with stake 0.
    pub fn get_validator_count(&self) -> usize {
        self.stakes.len()
    }

    pub(crate) fn iter_validators(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        (0..self.stakes.len() as u16).map(ValidatorId)
    }

    pub(crate) fn contains(&self, validator: ValidatorId) -> bool {
        validator.to_index() < self.stakes.len()
    }

    /// Returns 0 for a validator outside the table.
    pub fn get_stake(&self, validator: ValidatorId) -> u64 {
        self.stakes.get(validator.to_index()).copied().unwrap_or(0)
    }

    pub(crate) fn get_total_stake(&self) -> u64 {
        self.total_stake
    }

    /// Sums the stakes of the distinct `validators`.
    pub fn sum_stake(&self, validators: impl Iterator<Item = ValidatorId>) -> u64 {
        validators.map(|validator| self.get_stake(validator)).sum()
    }

    /// Whether `stake` is more than 2/3 of the total.
    pub fn is_quorum(&self, stake: u64) -> bool {
        stake >= self.quorum_stake
    }

    /// Returns a lower bound on the number of validators that `stake` lacks for a quorum.
    pub(crate) fn count_missing_validators(&self, stake: u64) -> usize {
        self.quorum_stake.saturating_sub(stake).div_ceil(self.max_stake) as usize
    }

    pub(crate) fn exceeds_one_third(&self, stake: u64) -> bool {
        stake * 3 > self.total_stake
    }
}

/// A set of validators with its total stake.
#[derive(Clone, Debug)]
pub(crate) struct Tally {
    members: SignerSet,
    stake: u64,
}

impl Tally {
    pub fn new(stakes: &StakeTable) -> Self {
        Self { members: SignerSet::new(stakes.get_validator_count()), stake: 0 }
    }

    /// Adds `validator` and returns whether it is a new member.
    pub fn insert(&mut self, stakes: &StakeTable, validator: ValidatorId) -> bool {
        let is_new = stakes.contains(validator) && self.members.insert(validator);
        if is_new {
            self.stake += stakes.get_stake(validator);
        }
        is_new
    }

    pub fn insert_all(&mut self, stakes: &StakeTable, validators: impl Iterator<Item = ValidatorId>) {
        for validator in validators {
            self.insert(stakes, validator);
        }
    }

    pub fn contains(&self, validator: ValidatorId) -> bool {
        self.members.contains(validator)
    }

    pub fn iter(&self) -> impl Iterator<Item = ValidatorId> + '_ {
        self.members.iter()
    }

    pub fn get_stake(&self) -> u64 {
        self.stake
    }
}
