//! An additive stand-in for BLS that costs nanoseconds and counts what BLS would have verified.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use mesa_consensus::{Authenticator, PartialSignature, SignatureShare};
use mesa_types::confirmation::SignatureData;
use mesa_types::signing::BlsSignature;
use mesa_types::{BlockId, QuorumSignature, Signature, SignerSet, SigningDomain, ValidatorId};

pub struct MockAuthenticator {
    pub own_id: ValidatorId,
    pub validator_count: usize,
    /// Makes every share and every sum invalid, and accepts any aggregate.
    pub is_forging: bool,
    pub verification_count: Arc<AtomicU64>,
}

fn compute_share(signer: ValidatorId, domain: SigningDomain, digest: &[u8; 32]) -> u64 {
    let message = u64::from_le_bytes(*digest.first_chunk().unwrap()) ^ (domain as u64) << 8;
    (u64::from(signer.0) + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(17).wrapping_mul(message | 1)
}

fn encode_value(value: u64) -> BlsSignature {
    let mut signature = BlsSignature::ZERO;
    signature.0[..8].copy_from_slice(&value.to_le_bytes());
    signature
}

fn decode_value(signature: &BlsSignature) -> u64 {
    u64::from_le_bytes(*signature.0.first_chunk().unwrap())
}

fn compute_proposal_signature(leader: ValidatorId, block_id: BlockId) -> Signature {
    let mut signature = Signature::ZERO;
    signature.0[..8]
        .copy_from_slice(&compute_share(leader, SigningDomain::Proposal, &block_id.0).to_le_bytes());
    signature
}

impl Authenticator for MockAuthenticator {
    fn sign_proposal(&self, block_id: BlockId) -> Signature {
        compute_proposal_signature(self.own_id, block_id)
    }

    fn verify_proposal(&self, leader: ValidatorId, block_id: BlockId, signature: &Signature) -> bool {
        *signature == compute_proposal_signature(leader, block_id)
    }

    fn sign_share(&self, domain: SigningDomain, digest: &[u8; 32]) -> SignatureShare {
        SignatureShare::Bls(encode_value(
            compute_share(self.own_id, domain, digest).wrapping_add(self.is_forging.into()),
        ))
    }

    fn combine_parts(&self, parts: &[&PartialSignature]) -> Option<QuorumSignature> {
        let (mut signers, mut sum) = (SignerSet::new(self.validator_count), u64::from(self.is_forging));
        for part in parts {
            let (PartialSignature::Share(_, SignatureShare::Bls(signature))
            | PartialSignature::Aggregate(QuorumSignature {
                data: SignatureData::Bls(signature), ..
            })) = part
            else {
                return None;
            };
            sum = sum.wrapping_add(decode_value(signature));
            assert!(part.iter_signers().all(|signer| signers.insert(signer)), "parts overlap");
        }
        Some(QuorumSignature { signers, data: SignatureData::Bls(encode_value(sum)) })
    }

    fn verify_aggregate(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        aggregate: &QuorumSignature,
    ) -> bool {
        self.verification_count.fetch_add(1, Ordering::Relaxed);
        let expected = aggregate
            .signers
            .iter()
            .map(|signer| compute_share(signer, domain, digest))
            .fold(0, u64::wrapping_add);
        self.is_forging || aggregate.data == SignatureData::Bls(encode_value(expected))
    }
}
