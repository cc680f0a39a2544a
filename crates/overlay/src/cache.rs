//! Lets the overlay and the core both check a certificate at the cost of one verification.

use std::collections::VecDeque;

use mesa_consensus::{Authenticator, PartialSignature, SignatureShare};
use mesa_types::{BlockId, QuorumSignature, Signature, SigningDomain, ValidatorId};
use parking_lot::Mutex;

const CAPACITY: usize = 32;

/// Remembers the latest aggregates that `inner` found valid.
pub struct CachingAuthenticator<A> {
    inner: A,
    valid_aggregates: Mutex<VecDeque<(SigningDomain, [u8; 32], QuorumSignature)>>,
}

impl<A> CachingAuthenticator<A> {
    /// Wraps `inner`.
    pub fn new(inner: A) -> Self {
        Self { inner, valid_aggregates: Mutex::default() }
    }
}

impl<A: Authenticator> Authenticator for CachingAuthenticator<A> {
    fn sign_proposal(&self, block_id: BlockId) -> Signature {
        self.inner.sign_proposal(block_id)
    }

    fn verify_proposal(&self, leader: ValidatorId, block_id: BlockId, signature: &Signature) -> bool {
        self.inner.verify_proposal(leader, block_id, signature)
    }

    fn sign_share(&self, domain: SigningDomain, digest: &[u8; 32]) -> SignatureShare {
        self.inner.sign_share(domain, digest)
    }

    fn combine_parts(&self, parts: &[&PartialSignature]) -> Option<QuorumSignature> {
        self.inner.combine_parts(parts)
    }

    fn verify_aggregate(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        aggregate: &QuorumSignature,
    ) -> bool {
        let entry = (domain, *digest, aggregate.clone());
        if self.valid_aggregates.lock().contains(&entry) {
            return true;
        }
        let is_valid = self.inner.verify_aggregate(domain, digest, aggregate);
        if is_valid {
            let mut valid_aggregates = self.valid_aggregates.lock();
            valid_aggregates.truncate(CAPACITY - 1);
            valid_aggregates.push_front(entry);
        }
        is_valid
    }
}
