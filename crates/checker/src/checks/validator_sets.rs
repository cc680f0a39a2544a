//! One chain of validator sets follows from the genesis, as `docs/api.md` describes, and every validator reports it.

use anyhow::{Context, ensure};
use mesa_api::SetInfo;
use mesa_crypto::Committee;
use mesa_types::validator_set::SetProof;
use mesa_types::{Hash, Slot};

use super::proofs::link_results;
use crate::observations::{Answer, Call, Observations};
use crate::replay::Replay;
use crate::report::CheckReport;

const STATE_LENGTH: usize = 204;
/// The offset in a proof's `state` of the root of the third commitment.
const GOVERNANCE_ROOT_OFFSET: usize = 24 + 2 * 36 + 4;

/// The proven sets, indexed by number.
pub struct ValidatorSets(Vec<Committee>);

impl ValidatorSets {
    /// Follows the valid set proofs in the history, and passes the result of each to `report`.
    pub fn new(observations: &Observations, report: &mut CheckReport) -> Option<Self> {
        let mut sets = match Committee::from_verified_genesis(&observations.header.genesis.genesis) {
            Ok(committee) => Self(vec![committee]),
            Err(error) => {
                report.require_condition(false, || format!("the genesis is invalid: {error}"));
                return None;
            }
        };
        for Call { source, answer, .. } in &observations.calls {
            let Answer::GetSetProofs(method, proofs) = answer else { continue };
            for (number, proof) in (method.first_number..).zip(proofs.iter()) {
                let result = sets.add_proof(number, &proof.0);
                report.require_none(result.err().map(|error| format!("{source}: set {number}: {error:#}")));
            }
        }
        Some(sets)
    }

    /// Returns the set that votes in `slot`.
    pub fn get_committee(&self, slot: Slot) -> &Committee {
        self.0
            .iter()
            .rfind(|committee| committee.get_set().start_slot <= slot)
            .expect("set 0 starts at slot 0")
    }

    fn add_proof(&mut self, number: u32, bytes: &[u8]) -> anyhow::Result<()> {
        let SetProof { set, opening, results, confirmation } = SetProof::decode(bytes)?;
        ensure!(set.number == number, "the number is {}", set.number);
        let predecessor =
            self.0.get((number as usize).wrapping_sub(1)).context("the predecessor is unproven")?;
        let member_lengths = set
            .members
            .iter()
            .map(|member| 42 + 144 * usize::from(member.info.bls.is_some()) + member.address.len());
        let (set_bytes, suffix) = bytes[1..].split_at(24 + member_lengths.sum::<usize>());
        let (set_hash, state) = (Hash::digest(&[b"mesa-set", set_bytes]), &suffix[..STATE_LENGTH]);
        let root = Hash::digest(&[
            b"mesa-validators",
            &opening.assets_root.0,
            &opening.approvals_hash.0,
            &set_hash.0,
        ]);
        let ((first, last_hash), vote) = (link_results(&results)?, confirmation.vote);
        let is_committed = state[GOVERNANCE_ROOT_OFFSET..].starts_with(&root.0)
            && Hash::digest(&[b"mesa-state", state]) == first.state_hash;
        ensure!(is_committed, "state_hash {} does not cover set_hash {set_hash}", first.state_hash);
        ensure!(last_hash == vote.root_result_hash, "{vote:?} does not finalize {last_hash}");
        let slots = predecessor.get_set().start_slot..set.start_slot;
        ensure!(slots.contains(&vote.slot), "the vote has slot {}, expected {slots:?}", vote.slot);
        predecessor.verify_confirmation(&confirmation)?;
        match self.0.get(number as usize) {
            Some(known) => {
                ensure!(*known.get_set() == set, "a quorum also signed another set with this number")
            }
            None => self.0.push(predecessor.with_proven_set(set)?),
        }
        Ok(())
    }
}

/// Every set proof verifies, `getValidators` agrees with the proofs, and the audit gets the proof of each started set.
pub fn check_validator_sets(observations: &Observations, _: &Replay<'_>, report: &mut CheckReport) {
    let Some(sets) = ValidatorSets::new(observations, report) else { return };
    for &Call { source, context, ref answer, is_audit, .. } in &observations.calls {
        let current_number = sets.get_committee(context.slot).get_set().number;
        match answer {
            Answer::GetValidators(_, validators) => {
                report.require_equal(source, "current set", &validators.current.number, &current_number);
                let reported_sets = [&validators.current].into_iter().chain(&validators.next).cloned();
                for (mut actual, proven) in reported_sets.zip(&sets.0[current_number as usize..]) {
                    actual.members.iter_mut().for_each(|member| member.approval = None);
                    let approvals = vec![Hash::ZERO; proven.get_validator_count()];
                    let mut expected = SetInfo::new(proven.get_set(), &approvals);
                    if expected.number == 0 {
                        expected.min_fee = observations.header.genesis.min_fee;
                    }
                    report.require_equal(source, "set", &actual, &expected);
                }
            }
            Answer::GetSetProofs(method, proofs) if is_audit && proofs.is_empty() => {
                report.require_condition(method.first_number > current_number, || {
                    format!("{source}: set {} has started, but its proof is missing", method.first_number)
                });
            }
            _ => {}
        }
    }
}
