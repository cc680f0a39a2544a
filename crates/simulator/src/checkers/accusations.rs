//! No proof of misbehavior names an honest validator, whoever collected it.

use mesa_consensus::window::get_window;
use mesa_consensus::{Authenticator, PartialSignature};
use mesa_replica::{ClaimVerifier, Evidence};
use mesa_types::{BlockId, ChainId, Confirmation, Signature, SigningDomain, ValidatorId};

use super::Violation;
use crate::signatures::FakeAuthenticator;
use crate::simulation::Simulation;

struct FakeVerifier<'a> {
    authenticator: FakeAuthenticator,
    chain_id: ChainId,
    stakes: &'a [u64],
}

impl ClaimVerifier for FakeVerifier<'_> {
    fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    fn verify_proposal(&self, leader: ValidatorId, block_id: BlockId, signature: &Signature) -> bool {
        leader.to_index() < self.stakes.len()
            && self.authenticator.verify_proposal(leader, block_id, signature)
    }

    fn verify_signature(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        signature: &PartialSignature,
    ) -> bool {
        let aggregate = self.authenticator.combine_parts(&[signature]);
        aggregate.is_some_and(|aggregate| self.authenticator.verify_aggregate(domain, digest, &aggregate))
    }

    fn verify_confirmation(&self, Confirmation { vote, signature }: &Confirmation) -> bool {
        let stake: u64 =
            signature.signers.iter().filter_map(|signer| self.stakes.get(signer.to_index())).sum();
        stake * 3 > self.stakes.iter().sum::<u64>() * 2
            && self.authenticator.verify_aggregate(
                SigningDomain::Vote,
                &vote.compute_digest(&self.chain_id),
                signature,
            )
    }
}

impl Simulation {
    /// Does what the `evidence` thread does with a conflict that `process` found.
    pub(crate) fn check_conflict(&mut self, process: usize, evidence: &Evidence) -> Result<(), Violation> {
        let set = self
            .protocol
            .get_set(evidence.derive_accusation().map_or(0, |accusation| get_window(accusation.slot)));
        let verifier = FakeVerifier {
            authenticator: self.processes[process].authenticator.with_set(set),
            chain_id: self.protocol.get_chain_id(),
            stakes: &set.list_stakes(),
        };
        let Ok(accusation) = evidence.verify(&verifier) else {
            self.report.forged_conflict_count += 1;
            return Ok(());
        };
        for validator in accusation.validators {
            if self.processes[validator.to_index()].is_honest {
                return Err(Violation::FalseAccusation { process, validator, offense: accusation.offense });
            }
            self.report.proven_offenses.insert((validator, accusation.offense));
        }
        Ok(())
    }
}
