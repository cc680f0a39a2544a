//! Verifies the signatures and the stake of certificates.

use std::cell::Cell;

use mesa_types::{QuorumSignature, SetProof, Slot};

use crate::authenticator::SetAuthenticators;
use crate::budget::Work;
use crate::message::Proposal;
use crate::protocol::Protocol;
use crate::stake::Tally;
use crate::statement::{Statement, Timeout, TimeoutCertificate};
use crate::window::get_window;

/// Stateless checks against the validator set of each statement's window.
#[derive(Clone, Copy)]
pub(crate) struct Verifier<'a> {
    pub protocol: &'a Protocol,
    pub authenticators: &'a SetAuthenticators,
    /// Accumulates every verification.
    pub meter: &'a Cell<Work>,
}

impl Verifier<'_> {
    /// Whether every signer of `aggregate` signed `statement`.
    pub fn verify_aggregate<S: Statement>(&self, statement: &S, aggregate: &QuorumSignature) -> bool {
        let digest = statement.compute_digest(&self.protocol.chain_id);
        let is_valid =
            self.authenticators.get(statement.get_window()).verify_aggregate(S::DOMAIN, &digest, aggregate);
        self.record_verification(aggregate.signers.iter().count(), is_valid)
    }

    fn record_verification(&self, signer_count: usize, is_valid: bool) -> bool {
        self.meter.set(self.meter.get().add_verification(signer_count, is_valid));
        is_valid
    }

    /// Whether the signers of `aggregate` are a quorum, and each signed `statement`.
    pub fn verify_quorum<S: Statement>(&self, statement: &S, aggregate: &QuorumSignature) -> bool {
        let stakes = self.protocol.get_stakes(statement.get_window());
        if !stakes.is_quorum(stakes.sum_stake(aggregate.signers.iter())) {
            return self.record_verification(0, false);
        }
        self.verify_aggregate(statement, aggregate)
    }

    /// Whether a quorum signed the TIMEOUTs of `proof`. It does not verify `proof.certificate`.
    ///
    /// Each group needs its own `high_slot` and a new signer, so one validator cannot supply many valid groups.
    pub fn verify_timeout_groups(&self, proof: &TimeoutCertificate) -> bool {
        let stakes = self.protocol.get_stakes(proof.window);
        let (mut signers, mut high_slots) = (Tally::new(stakes), Vec::<Slot>::new());
        for (high_slot, group) in &proof.groups {
            let previous_stake = signers.get_stake();
            signers.insert_all(stakes, group.signers.iter());
            if signers.get_stake() == previous_stake || high_slots.contains(high_slot) {
                return false;
            }
            high_slots.push(*high_slot);
        }
        stakes.is_quorum(signers.get_stake())
            && proof.groups.iter().all(|(high_slot, group)| {
                self.verify_aggregate(&Timeout { window: proof.window, high_slot: *high_slot }, group)
            })
    }

    /// Whether `proposal.leader` signed the block. B1 decides whether that validator leads the window.
    pub fn verify_proposal(&self, proposal: &Proposal) -> bool {
        let Proposal { block, leader, signature, .. } = proposal;
        let authenticator = self.authenticators.get(get_window(block.get_header().slot));
        self.record_verification(1, authenticator.verify_proposal(*leader, block.get_id(), signature))
    }

    /// Whether the latest known set finalized the set of `proof`.
    pub fn verify_set_proof(&self, proof: &SetProof) -> bool {
        self.record_verification(0, proof.check_link(self.protocol.get_latest_set()).is_ok())
            && self.verify_quorum(&proof.confirmation.vote, &proof.confirmation.signature)
    }
}
