//! Applies the rules of consensus to what stopped nodes have stored, for a disaster recovery (R4).

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use mesa_crypto::{Committee, ValidatorKeys};
use mesa_types::{Block, BlockHeader, BlockId, Genesis, Signature, Slot, ValidatorId, ValidatorSet};

use crate::authenticator::{CommitteeAuthenticator, SetAuthenticators};
use crate::budget::Work;
use crate::config::Restore;
use crate::message::Proposal;
use crate::protocol::Protocol;
use crate::rules::{BlockFacts, check_switch_proof};
use crate::safety_state::SafetyState;
use crate::statement::{Ack, BlockCertificate, TimeoutCertificate};
use crate::tree::BlockTree;
use crate::verification::Verifier;
use crate::window::{get_window, is_first_slot};

/// Verifies stored statements without a key of its own.
pub struct EvidenceVerifier {
    protocol: Arc<Protocol>,
    authenticators: SetAuthenticators,
    meter: Cell<Work>,
}

impl EvidenceVerifier {
    /// `committee` is that of `genesis`, and the trusted `later_sets` start with set 1. Returns `None` if one of them has
    /// an invalid key.
    pub fn new(genesis: &Genesis, committee: Arc<Committee>, later_sets: &[ValidatorSet]) -> Option<Self> {
        let protocol = Arc::new(Protocol::new(genesis).with_trusted_sets(later_sets));
        // The key signs nothing.
        let authenticator = CommitteeAuthenticator::new(committee, ValidatorKeys::from_seed([0; 32]));
        let authenticators = SetAuthenticators::new(&protocol, &authenticator)?;
        Some(Self { protocol, authenticators, meter: Cell::default() })
    }

    fn get_verifier(&self) -> Verifier<'_> {
        Verifier { protocol: &self.protocol, authenticators: &self.authenticators, meter: &self.meter }
    }

    /// Returns the validator set of `slot`.
    pub fn get_set(&self, slot: Slot) -> &ValidatorSet {
        self.protocol.get_set(get_window(slot))
    }

    /// Whether a quorum signed `certificate`. That of the genesis has no signature.
    pub fn verify_certificate(&self, certificate: &BlockCertificate) -> bool {
        match certificate {
            BlockCertificate::Genesis(_) => false,
            BlockCertificate::Acks(ack, quorum) => self.get_verifier().verify_quorum(ack, quorum),
            BlockCertificate::Votes(proof) => {
                self.get_verifier().verify_quorum(&proof.vote, &proof.signature)
            }
        }
    }

    /// Whether a quorum signed the TIMEOUTs of `proof`.
    pub fn verify_timeouts(&self, proof: &TimeoutCertificate) -> bool {
        self.get_verifier().verify_timeout_groups(proof)
    }

    /// Whether `proposal.leader` signed the block.
    pub fn verify_proposal(&self, proposal: &Proposal) -> bool {
        self.get_verifier().verify_proposal(proposal)
    }

    /// Whether the block with `header`, whose parent at `parent_slot` is certified, satisfies A3. `switch_slot` is the
    /// highest `high_slot` of a timeout certificate for the preceding window.
    pub fn has_switch_proof(header: &BlockHeader, parent_slot: Slot, switch_slot: Option<Slot>) -> bool {
        let &BlockHeader { slot, parent_id, .. } = header;
        let block = BlockFacts { slot, parent_id, parent_slot, is_parent_certified: true, switch_slot };
        is_first_slot(slot) && check_switch_proof(&block).is_empty()
    }

    /// Whether the consecutive `blocks`, each with the validators that signed it, are valid. `ancestors` starts with the
    /// parent of the first. Returns `None` if they are too few to compute the leaders. From rules version 5, any member
    /// is a valid signer (B1).
    pub fn check_blocks(
        &self,
        mut ancestors: impl Iterator<Item = BlockHeader>,
        blocks: &[(Block, Vec<ValidatorId>)],
    ) -> Option<bool> {
        let mut headers = Vec::from_iter(ancestors.next());
        while self.protocol.needs_older_header(&headers) {
            headers.push(ancestors.next()?);
        }
        let base_id = blocks.first()?.0.get_header().parent_id;
        let restore = Restore { base_id, headers, ..Restore::from_genesis(&self.protocol, None) };
        restore.validate(&self.protocol).ok()?;
        let mut tree = BlockTree::new(self.protocol.clone(), &restore);
        let mut insert_block = |block: &Block, leader| {
            let proposal =
                Proposal { block: block.clone(), leader, signature: Signature::ZERO, proofs: Arc::default() };
            tree.insert(proposal, Duration::ZERO, 0).is_ok()
        };
        Some(blocks.iter().all(|(block, signers)| signers.iter().any(|signer| insert_block(block, *signer))))
    }
}

impl SafetyState {
    /// Returns the last ACK. A fence (R3) is none.
    pub fn get_last_ack(&self) -> Option<Ack> {
        (self.last_acked.block_id != BlockId::ZERO).then_some(self.last_acked)
    }

    /// Returns the highest block certificate and the highest timeout certificate.
    pub fn get_certificates(&self) -> (&BlockCertificate, Option<&TimeoutCertificate>) {
        (&self.highest_certificate, self.highest_timeout_certificate.as_deref())
    }
}
