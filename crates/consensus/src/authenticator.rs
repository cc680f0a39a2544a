//! The signature operations that the core needs.

use std::sync::Arc;

use mesa_crypto::{Committee, SignatureShare, ValidatorKeys};
use mesa_types::{BlockId, QuorumSignature, Signature, SigningDomain, ValidatorId};

use crate::statement::PartialSignature;

/// Signs for one validator and verifies for all. The core checks stake itself.
pub trait Authenticator: Send + Sync {
    /// Signs a block as its leader.
    fn sign_proposal(&self, block_id: BlockId) -> Signature;

    /// Whether `leader` signed the block.
    fn verify_proposal(&self, leader: ValidatorId, block_id: BlockId, signature: &Signature) -> bool;

    /// Signs a statement's digest.
    fn sign_share(&self, domain: SigningDomain, digest: &[u8; 32]) -> SignatureShare;

    /// Combines `parts`, whose signers are disjoint, without verifying them. `None` if one is malformed.
    fn combine_parts(&self, parts: &[&PartialSignature]) -> Option<QuorumSignature>;

    /// Whether every signer of `aggregate` signed `digest`.
    fn verify_aggregate(&self, domain: SigningDomain, digest: &[u8; 32], aggregate: &QuorumSignature)
    -> bool;
}

/// The production [`Authenticator`], for Ed25519 and BLS networks.
pub struct CommitteeAuthenticator {
    committee: Arc<Committee>,
    keys: ValidatorKeys,
}

impl CommitteeAuthenticator {
    /// Signs with `keys`, which belong to a member of `committee`.
    pub fn new(committee: Arc<Committee>, keys: ValidatorKeys) -> Self {
        Self { committee, keys }
    }
}

impl Authenticator for CommitteeAuthenticator {
    fn sign_proposal(&self, block_id: BlockId) -> Signature {
        self.keys.get_signing_key().sign_digest(SigningDomain::Proposal, &block_id.0)
    }

    fn verify_proposal(&self, leader: ValidatorId, block_id: BlockId, signature: &Signature) -> bool {
        self.committee.verify_signature(leader, SigningDomain::Proposal, &block_id.0, signature)
    }

    fn sign_share(&self, domain: SigningDomain, digest: &[u8; 32]) -> SignatureShare {
        self.keys.sign_share(self.committee.get_scheme(), domain, digest)
    }

    fn combine_parts(&self, parts: &[&PartialSignature]) -> Option<QuorumSignature> {
        let (mut shares, mut aggregates) = (Vec::new(), Vec::new());
        for part in parts {
            match part {
                PartialSignature::Share(signer, share) => shares.push((*signer, *share)),
                PartialSignature::Aggregate(aggregate) => aggregates.push(aggregate),
            }
        }
        let of_shares =
            (!shares.is_empty()).then(|| self.committee.aggregate_shares(&shares)).transpose().ok()?;
        if aggregates.is_empty() {
            return of_shares;
        }
        self.committee.merge_aggregates(aggregates.into_iter().chain(&of_shares)).ok()
    }

    fn verify_aggregate(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        aggregate: &QuorumSignature,
    ) -> bool {
        self.committee.verify_aggregate(domain, digest, aggregate).is_ok()
    }
}
