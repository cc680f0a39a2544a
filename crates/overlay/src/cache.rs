//! Lets the overlay and the core both check a certificate at the cost of one verification.

use std::collections::VecDeque;
use std::sync::Arc;

use mesa_consensus::{Authenticator, PartialSignature, SignatureShare};
use mesa_types::{BlockId, QuorumSignature, Signature, SigningDomain, ValidatorId, ValidatorSet};
use parking_lot::Mutex;

const CAPACITY: usize = 32;

type ValidAggregate = (u32, SigningDomain, [u8; 32], QuorumSignature);

/// Remembers the latest aggregates that `inner` found valid. The authenticators of all sets share them.
pub struct CachingAuthenticator {
    inner: Arc<dyn Authenticator>,
    set_number: u32,
    valid_aggregates: Arc<Mutex<VecDeque<ValidAggregate>>>,
}

impl CachingAuthenticator {
    /// Wraps `inner`.
    pub fn new(inner: impl Authenticator + 'static) -> Self {
        Self { inner: Arc::new(inner), set_number: u32::MAX, valid_aggregates: Arc::default() }
    }
}

impl Authenticator for CachingAuthenticator {
    fn select_set(&self, set: &ValidatorSet) -> Option<Arc<dyn Authenticator>> {
        let (inner, valid_aggregates) = (self.inner.select_set(set)?, self.valid_aggregates.clone());
        Some(Arc::new(Self { inner, set_number: set.number, valid_aggregates }))
    }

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
        let entry = (self.set_number, domain, *digest, aggregate.clone());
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
