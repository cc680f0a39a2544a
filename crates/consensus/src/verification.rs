//! Verifies the signatures and the stake of certificates.

use std::cell::Cell;

use mesa_types::{QuorumSignature, SetProof, Slot};

use crate::authenticator::SetAuthenticators;
use crate::budget::Work;
use crate::message::Proposal;
use crate::protocol::Protocol;
use crate::stake::{StakeTable, Tally};
use crate::statement::{Statement, Timeout, TimeoutCertificate};
use crate::window::get_window;

/// Returns the `groups` that a timeout certificate may hold, if their signers are a quorum. It verifies no signature.
///
/// Each needs its own `high_slot` and must add stake, so one validator cannot supply many valid groups. A validator
/// that restarts or lies may be in several.
pub fn select_timeout_groups(
    stakes: &StakeTable,
    groups: &[(Slot, QuorumSignature)],
) -> Option<Vec<(Slot, QuorumSignature)>> {
    let (mut signers, mut selected) = (Tally::new(stakes), Vec::<(Slot, QuorumSignature)>::new());
    for (high_slot, group) in groups {
        let adds_stake = group.signers.iter().any(|id| stakes.get_stake(id) > 0 && !signers.contains(id));
        if adds_stake && selected.iter().all(|(slot, _)| slot != high_slot) {
            signers.insert_all(stakes, group.signers.iter());
            selected.push((*high_slot, group.clone()));
        }
    }
    stakes.is_quorum(signers.get_stake()).then_some(selected)
}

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
    pub fn verify_timeout_groups(&self, proof: &TimeoutCertificate) -> bool {
        select_timeout_groups(self.protocol.get_stakes(proof.window), &proof.groups)
            .is_some_and(|groups| groups.len() == proof.groups.len())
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
