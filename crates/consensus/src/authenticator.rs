//! The signature operations that the core needs.

use std::sync::Arc;

use mesa_crypto::{Committee, SignatureShare, ValidatorKeys};
use mesa_types::{BlockId, QuorumSignature, Signature, SigningDomain, ValidatorId, ValidatorSet};

use crate::protocol::Protocol;
use crate::statement::PartialSignature;
use crate::window::{Window, get_window};

/// Signs for one validator and verifies for all, under one validator set. The core checks stake itself.
pub trait Authenticator: Send + Sync {
    /// Returns this validator's authenticator under the proven `set`, or `None` if one of its keys is invalid.
    fn select_set(&self, set: &ValidatorSet) -> Option<Arc<dyn Authenticator>>;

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

/// One validator's authenticator for each known set.
#[derive(Clone)]
pub struct SetAuthenticators(Arc<Vec<(Window, Arc<dyn Authenticator>)>>);

impl SetAuthenticators {
    /// Selects every set of `protocol` from `authenticator`. Returns `None` if one has an invalid key.
    pub fn new(protocol: &Protocol, authenticator: &dyn Authenticator) -> Option<Self> {
        let select_set =
            |set: &ValidatorSet| Some((get_window(set.start_slot), authenticator.select_set(set)?));
        protocol.iter_sets().map(select_set).collect::<Option<_>>().map(Arc::new).map(Self)
    }

    /// Returns the authenticator of the last known set that starts at or before `window`.
    pub fn get(&self, window: Window) -> &dyn Authenticator {
        self.0[self.0[1..].partition_point(|(start, _)| *start <= window)].1.as_ref()
    }

    /// Appends the successor `set` of the last one. Returns false if it has an invalid key.
    pub fn append_set(&mut self, set: &ValidatorSet) -> bool {
        let Some(authenticator) = self.get(Window::MAX).select_set(set) else { return false };
        Arc::make_mut(&mut self.0).push((get_window(set.start_slot), authenticator));
        true
    }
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
    fn select_set(&self, set: &ValidatorSet) -> Option<Arc<dyn Authenticator>> {
        let committee = if set == self.committee.get_set() {
            self.committee.clone()
        } else {
            Arc::new(self.committee.with_proven_set(set.clone()).ok()?)
        };
        Some(Arc::new(Self::new(committee, self.keys.clone())))
    }

    fn sign_proposal(&self, block_id: BlockId) -> Signature {
        self.keys.get_signing_key().sign_digest(SigningDomain::Proposal, &block_id.0)
    }

    fn verify_proposal(&self, leader: ValidatorId, block_id: BlockId, signature: &Signature) -> bool {
        self.committee.verify_signature(leader, SigningDomain::Proposal, &block_id.0, signature)
    }

    fn sign_share(&self, domain: SigningDomain, digest: &[u8; 32]) -> SignatureShare {
        self.keys.sign_share(self.committee.get_scheme(), domain, &self.committee.bind_digest(digest))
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
