//! The validator sets under which the sources' signatures are verified.
//!
//! The sources' proofs are only a first guess, because one may be of an abandoned fork and all may be lost. The
//! replayed state corrects it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use mesa_consensus::EvidenceVerifier;
use mesa_crypto::{Committee, SetHistory};
use mesa_types::{BlockResult, Genesis, ScheduledSet, SetProof, Slot, ValidatorSet};

use crate::index::Index;

pub(crate) struct Sets {
    committee: Arc<Committee>,
    /// The sets in replayed states, by number.
    replayed_sets: BTreeMap<u32, ValidatorSet>,
    /// The verified proofs, from that of set 1.
    pub proofs: Vec<Arc<SetProof>>,
    /// Indexed by number.
    pub sets: Vec<ValidatorSet>,
}

impl Sets {
    pub fn read(genesis: &Genesis, source_paths: &[PathBuf]) -> Result<Self> {
        let mut sets = Self {
            committee: Arc::new(Committee::new(genesis)?),
            replayed_sets: BTreeMap::new(),
            proofs: Vec::new(),
            sets: Vec::new(),
        };
        let mut first_offers = BTreeMap::new();
        for path in source_paths {
            let history = SetHistory::new(sets.committee.clone());
            let is_valid =
                |proof: &Arc<SetProof>| history.append_proof(proof.clone()).is_ok_and(|is_new| is_new);
            for proof in mesa_storage::read_set_proofs(path)?.into_iter().take_while(is_valid) {
                // Retired keys can prove a forged set, whose snapshot no header need link to the other sources.
                let (number, hash) = (proof.set.number, proof.set.compute_hash());
                let (first_path, first_hash) = *first_offers.entry(number).or_insert((path, hash));
                ensure!(
                    hash == first_hash,
                    "validator set {number} is {first_hash} in {}, but {hash} in {}; omit the sources of the abandoned or forged one",
                    first_path.display(),
                    path.display()
                );
                if number as usize > sets.proofs.len() {
                    sets.proofs.push(proof);
                }
            }
        }
        sets.select_sets();
        Ok(sets)
    }

    fn select_sets(&mut self) {
        self.sets = vec![self.committee.get_set().clone()];
        self.sets.extend(self.proofs.iter().map(|proof| proof.set.clone()));
        while let Some(set) = self.replayed_sets.get(&(self.sets.len() as u32)) {
            self.sets.push(set.clone());
        }
    }

    pub fn build_verifier(&self, genesis: &Genesis) -> Result<EvidenceVerifier> {
        EvidenceVerifier::new(genesis, self.committee.clone(), &self.sets[1..])
            .context("a validator set has an invalid key")
    }

    /// Takes the sets of a replay that ended at `tip_slot`, whose last state has the last of `replayed_sets`. Returns
    /// whether signatures must be verified again.
    pub fn correct_sets(&mut self, replayed_sets: &[ValidatorSet], tip_slot: Slot) -> Result<bool> {
        for set in replayed_sets {
            let known = self.replayed_sets.entry(set.number).or_insert_with(|| set.clone());
            ensure!(
                known == set,
                "the sources have two chains with different validator sets {}; omit those of one",
                set.number
            );
        }
        let last_number = replayed_sets.last().map_or(0, |set| set.number);
        let is_abandoned = |proof: &&Arc<SetProof>| match self.replayed_sets.get(&proof.set.number) {
            Some(set) => *set != proof.set,
            None => proof.set.number > last_number && proof.confirmation.vote.slot <= tip_slot,
        };
        self.proofs.truncate(self.proofs.iter().take_while(|proof| !is_abandoned(proof)).count());
        let previous_sets = std::mem::take(&mut self.sets);
        self.select_sets();
        Ok(self.sets != previous_sets)
    }
}

/// Builds the proof of the set that the chain's block at `height` scheduled, unless no confirmation finalizes it.
pub(crate) fn build_set_proof(
    index: &Index,
    height: u64,
    scheduled: &ScheduledSet,
) -> Result<Option<SetProof>> {
    let mut results = Vec::<BlockResult>::new();
    while let Some(entry) = index.chain.get(height + results.len() as u64)?
        && entry.header.slot < scheduled.set.start_slot
        && let Some(result) = index.get_result(&entry)?
    {
        results.push(result);
        if let Some(confirmation) = index.find_finality(entry.block_id)?
            && confirmation.vote.slot < scheduled.set.start_slot
        {
            return Ok(Some(SetProof {
                set: scheduled.set.clone(),
                opening: scheduled.opening,
                results,
                confirmation,
            }));
        }
    }
    Ok(None)
}
