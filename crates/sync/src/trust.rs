//! Decides what a node without its own record may trust: what validators with over 1/3 of the current stake report,
//! because one of them is correct.

use std::collections::BTreeSet;
use std::sync::Arc;

use mesa_crypto::{Committee, SetHistory};
use mesa_types::{Hash, Slot, ValidatorId};

/// Counts the stake that reports each value. Only a validator's first report counts.
pub struct StakeTally<T> {
    committee: Arc<Committee>,
    faulty_stake_limit: u64,
    reporters: BTreeSet<ValidatorId>,
    stakes: Vec<(T, u64)>,
}

impl<T: PartialEq> StakeTally<T> {
    /// Starts without a report.
    pub fn new(committee: Arc<Committee>) -> Self {
        let faulty_stake_limit = committee.get_stakes().iter().sum::<u64>() / 3;
        Self { committee, faulty_stake_limit, reporters: BTreeSet::new(), stakes: Vec::new() }
    }

    /// Records that `validator` reports `value`, and returns [`Self::get_trusted_value`].
    pub fn add_report(&mut self, validator: ValidatorId, value: T) -> Option<&T> {
        if self.reporters.insert(validator) {
            let stake = self.committee.get_stake(validator);
            match self.stakes.iter_mut().find(|(other, _)| *other == value) {
                Some((_, total)) => *total += stake,
                None => self.stakes.push((value, stake)),
            }
        }
        self.get_trusted_value()
    }

    /// Whether further reports with `pending_stake` can make a value trusted.
    pub fn can_succeed(&self, pending_stake: u64) -> bool {
        self.stakes.iter().map(|(_, stake)| *stake).max().unwrap_or(0) + pending_stake
            > self.faulty_stake_limit
    }

    /// Returns the value that over 1/3 of the stake has reported.
    pub fn get_trusted_value(&self) -> Option<&T> {
        self.stakes.iter().find(|(_, stake)| *stake > self.faulty_stake_limit).map(|(value, _)| value)
    }
}

/// Returns the earliest set that is not known to have retired, given that the chain has reached `slot`. The latest set
/// may only be scheduled, but its predecessor has started. Every set below `trusted_set` counts as retired.
pub fn get_current_committee(sets: &SetHistory, trusted_set: Option<Hash>, slot: Slot) -> Arc<Committee> {
    let latest = sets.get_latest();
    match trusted_set == Some(latest.get_set().compute_hash()) {
        true => latest,
        false => sets.get_committee(slot.max(Slot(latest.get_set().start_slot.0.saturating_sub(1)))),
    }
}

/// Returns the sets up to the one with `trusted_hash`, from `histories`, which have one entry per answering node.
/// `find_member` returns the id that a node has in a set.
///
/// A set's hash does not cover its predecessors, so retired keys can sign other sets between the genesis and the
/// trusted one. If there are any, members with over 1/3 of the stake of that set or of a later one must report the same.
pub fn select_trusted_sets<N>(
    trusted_hash: Hash,
    histories: &[(N, SetHistory)],
    find_member: impl Fn(&N, &Committee) -> Option<ValidatorId>,
) -> Option<SetHistory> {
    let candidates = Vec::from_iter(histories.iter().filter_map(|(node, history)| {
        let prefix = history.copy_prefix(history.find_number(trusted_hash)?);
        let hashes = Vec::from_iter(prefix.list_proofs(1).iter().map(|proof| proof.set.compute_hash()));
        Some((node, history, prefix, hashes))
    }));
    let (.., prefix, _) = candidates.iter().find(|(_, history, _, hashes)| {
        let is_reported_by = |committee: Arc<Committee>| {
            let mut tally = StakeTally::new(committee.clone());
            let nodes = candidates.iter().filter(|(.., other)| other == hashes).map(|(node, ..)| node);
            let mut members = nodes.filter_map(|node| find_member(node, &committee));
            members.any(|member| tally.add_report(member, ()).is_some())
        };
        let later_proofs = history.list_proofs(hashes.len() as u32);
        hashes.len() <= 1
            || later_proofs.iter().any(|proof| is_reported_by(history.get_committee(proof.set.start_slot)))
    })?;
    Some(prefix.clone())
}
