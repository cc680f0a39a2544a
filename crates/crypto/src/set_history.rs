//! The validator sets of a chain, each verified against its predecessor.

use std::sync::Arc;

use mesa_types::{Confirmation, Hash, SetProof, Slot};
use parking_lot::RwLock;

use crate::{Committee, QuorumError, SetProofError};

#[derive(Clone, Debug)]
struct Sets {
    /// Indexed by set number.
    committees: Vec<Arc<Committee>>,
    /// The proofs of the sets from number 1 on.
    proofs: Vec<Arc<SetProof>>,
}

/// The genesis set and its proven successors. Clones share one list.
#[derive(Clone, Debug)]
pub struct SetHistory(Arc<RwLock<Sets>>);

impl SetHistory {
    /// Starts with the committee of the genesis.
    pub fn new(genesis_committee: Arc<Committee>) -> Self {
        Self(Arc::new(RwLock::new(Sets { committees: vec![genesis_committee], proofs: Vec::new() })))
    }

    /// Verifies and appends the successor of the latest set. Returns false, without a check, for a known set number.
    pub fn append_proof(&self, proof: Arc<SetProof>) -> Result<bool, SetProofError> {
        let latest = self.get_latest();
        if proof.set.number <= latest.get_set().number {
            return Ok(false);
        }
        let committee = Arc::new(latest.verify_successor(&proof)?);
        let mut sets = self.0.write();
        let is_new = sets.committees.len() == proof.set.number as usize;
        if is_new {
            sets.committees.push(committee);
            sets.proofs.push(proof);
        }
        Ok(is_new)
    }

    /// Returns an independent history that ends with set `last_number`.
    pub fn copy_prefix(&self, last_number: u32) -> Self {
        let (sets, count) = (self.0.read(), last_number as usize);
        let committees = sets.committees.iter().take(count + 1).cloned().collect();
        Self(Arc::new(RwLock::new(Sets {
            committees,
            proofs: sets.proofs.iter().take(count).cloned().collect(),
        })))
    }

    /// Returns the number of the set that has `hash`.
    pub fn find_number(&self, hash: Hash) -> Option<u32> {
        let committees = &self.0.read().committees;
        let mut sets = committees.iter().map(|committee| committee.get_set());
        sets.find(|set| set.compute_hash() == hash).map(|set| set.number)
    }

    /// Replaces the sets with those of `other`.
    pub fn replace_sets(&self, other: &Self) {
        let sets = other.0.read().clone();
        *self.0.write() = sets;
    }

    /// Returns the last known set that starts at or below `slot`.
    pub fn get_committee(&self, slot: Slot) -> Arc<Committee> {
        let committees = &self.0.read().committees;
        committees[committees[1..].partition_point(|committee| committee.get_set().start_slot <= slot)]
            .clone()
    }

    /// Returns the last known set, which may not have started. Its keys are also those of the preceding set's members.
    pub fn get_latest(&self) -> Arc<Committee> {
        self.get_committee(Slot(u64::MAX))
    }

    /// Lists the proofs of the sets from `first_number` on.
    pub fn list_proofs(&self, first_number: u32) -> Vec<Arc<SetProof>> {
        self.0.read().proofs.iter().skip(first_number.saturating_sub(1) as usize).cloned().collect()
    }

    /// Verifies `confirmation` with the set of its slot. That of an unknown later set fails.
    pub fn verify_confirmation(&self, confirmation: &Confirmation) -> Result<(), QuorumError> {
        self.get_committee(confirmation.vote.slot).verify_confirmation(confirmation)
    }
}
