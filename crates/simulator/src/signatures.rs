//! A cheap stand-in for BLS: signatures are integers that aggregate by addition. It detects a wrong signer, digest
//! or domain, which is all that the simulated adversaries attempt.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use mesa_consensus::{Authenticator, PartialSignature, SignatureShare, Signed, Statement};
use mesa_types::confirmation::SignatureData;
use mesa_types::signing::BlsSignature;
use mesa_types::{
    BlockId, ChainId, QuorumSignature, Signature, SignerSet, SigningDomain, ValidatorId, ValidatorSet,
};

use crate::costs::Costs;

/// More than the shares and sums in one aggregate. A signature of another statement is off by far more.
const MAX_FORGED_ERROR: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub(crate) struct FakeAuthenticator {
    pub validator: ValidatorId,
    pub validator_count: usize,
    pub set_number: u32,
}

fn read_value(bytes: &[u8]) -> u64 {
    bytes.first_chunk().map_or(0, |chunk| u64::from_le_bytes(*chunk))
}

fn write_value<const LENGTH: usize>(value: u64) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    bytes[..8].copy_from_slice(&value.to_le_bytes());
    bytes
}

fn compute_value(signer: ValidatorId, domain: SigningDomain, digest: &[u8; 32]) -> u64 {
    let mixed =
        (read_value(digest) ^ (u64::from(signer.0) << 8 | domain as u64)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (mixed ^ mixed >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9)
}

impl FakeAuthenticator {
    pub fn with_set(self, set: &ValidatorSet) -> Self {
        Self { validator_count: set.members.len(), set_number: set.number, ..self }
    }

    /// Makes a share valid under one set only.
    fn bind_digest(&self, digest: &[u8; 32]) -> [u8; 32] {
        write_value(read_value(digest) ^ u64::from(self.set_number) << 32)
    }

    pub fn sign_statement<S: Statement>(&self, chain_id: &ChainId, statement: S) -> Signed<S> {
        let share = self.sign_share(S::DOMAIN, &statement.compute_digest(chain_id));
        Signed { statement, signature: PartialSignature::Share(self.validator, share) }
    }

    /// Returns the value of `aggregate` minus the sum of its signers' genuine shares.
    fn compute_error(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        aggregate: &QuorumSignature,
    ) -> Option<u64> {
        let SignatureData::Bls(actual) = &aggregate.data else { return None };
        let values =
            aggregate.signers.iter().map(|signer| compute_value(signer, domain, &self.bind_digest(digest)));
        Some(values.fold(read_value(&actual.0), u64::wrapping_sub))
    }

    /// Signs for every validator. The model checker uses it once enough of them really have signed.
    pub fn sign_as_all<S: Statement>(&self, chain_id: &ChainId, statement: S) -> QuorumSignature {
        let validators = (0..self.validator_count as u16).map(ValidatorId);
        let parts: Vec<_> = validators
            .map(|validator| Self { validator, ..*self }.sign_statement(chain_id, statement).signature)
            .collect();
        self.combine_parts(&parts.iter().collect::<Vec<_>>()).expect("the signers are distinct")
    }
}

impl Authenticator for FakeAuthenticator {
    fn select_set(&self, set: &ValidatorSet) -> Option<Arc<dyn Authenticator>> {
        Some(Arc::new(self.with_set(set)))
    }

    fn sign_proposal(&self, block_id: BlockId) -> Signature {
        Signature(write_value(compute_value(self.validator, SigningDomain::Proposal, &block_id.0)))
    }

    fn verify_proposal(&self, leader: ValidatorId, block_id: BlockId, signature: &Signature) -> bool {
        read_value(&signature.0) == compute_value(leader, SigningDomain::Proposal, &block_id.0)
    }

    fn sign_share(&self, domain: SigningDomain, digest: &[u8; 32]) -> SignatureShare {
        SignatureShare::Bls(BlsSignature(write_value(compute_value(
            self.validator,
            domain,
            &self.bind_digest(digest),
        ))))
    }

    fn combine_parts(&self, parts: &[&PartialSignature]) -> Option<QuorumSignature> {
        let (mut signers, mut sum) = (SignerSet::new(self.validator_count), 0u64);
        for part in parts {
            let (PartialSignature::Share(_, SignatureShare::Bls(value))
            | PartialSignature::Aggregate(QuorumSignature { data: SignatureData::Bls(value), .. })) = part
            else {
                return None;
            };
            sum = sum.wrapping_add(read_value(&value.0));
            if !part
                .iter_signers()
                .all(|signer| signer.to_index() < self.validator_count && signers.insert(signer))
            {
                return None;
            }
        }
        Some(QuorumSignature { signers, data: SignatureData::Bls(BlsSignature(write_value(sum))) })
    }

    fn verify_aggregate(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        aggregate: &QuorumSignature,
    ) -> bool {
        self.compute_error(domain, digest, aggregate) == Some(0)
    }
}

/// Accumulates the virtual time of verifications.
#[derive(Clone, Default)]
pub(crate) struct CostMeter(Arc<AtomicU64>);

impl CostMeter {
    fn add_cost(&self, cost: Duration) {
        self.0.fetch_add(cost.as_nanos() as u64, Ordering::Relaxed);
    }

    /// Returns the cost since the last call.
    pub fn take_cost(&self) -> Duration {
        Duration::from_nanos(self.0.swap(0, Ordering::Relaxed))
    }
}

/// Records what each verification would cost with real keys.
pub(crate) struct MeteredAuthenticator {
    pub inner: FakeAuthenticator,
    /// Makes every share and every sum invalid, by adding 1, and accepts the aggregates that this yields.
    pub is_forging: bool,
    pub costs: Costs,
    pub meter: CostMeter,
}

impl MeteredAuthenticator {
    fn forge_signature(&self, signature: &mut BlsSignature) {
        signature.0 = write_value(read_value(&signature.0).wrapping_add(self.is_forging.into()));
    }
}

impl Authenticator for MeteredAuthenticator {
    fn select_set(&self, set: &ValidatorSet) -> Option<Arc<dyn Authenticator>> {
        Some(Arc::new(Self { inner: self.inner.with_set(set), meter: self.meter.clone(), ..*self }))
    }

    fn sign_proposal(&self, block_id: BlockId) -> Signature {
        self.inner.sign_proposal(block_id)
    }

    fn verify_proposal(&self, leader: ValidatorId, block_id: BlockId, signature: &Signature) -> bool {
        self.meter.add_cost(self.costs.signature);
        self.inner.verify_proposal(leader, block_id, signature)
    }

    fn sign_share(&self, domain: SigningDomain, digest: &[u8; 32]) -> SignatureShare {
        let mut share = self.inner.sign_share(domain, digest);
        if let SignatureShare::Bls(signature) = &mut share {
            self.forge_signature(signature);
        }
        share
    }

    fn combine_parts(&self, parts: &[&PartialSignature]) -> Option<QuorumSignature> {
        let mut aggregate = self.inner.combine_parts(parts)?;
        if let SignatureData::Bls(signature) = &mut aggregate.data {
            self.forge_signature(signature);
        }
        Some(aggregate)
    }

    fn verify_aggregate(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        aggregate: &QuorumSignature,
    ) -> bool {
        let signer_count = aggregate.signers.iter().count() as u32;
        self.meter.add_cost(self.costs.aggregate + self.costs.aggregate_per_signer * signer_count);
        let max_error = if self.is_forging { MAX_FORGED_ERROR } else { 0 };
        self.inner.compute_error(domain, digest, aggregate).is_some_and(|error| error <= max_error)
    }
}
