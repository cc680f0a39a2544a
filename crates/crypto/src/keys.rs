//! Secret keys and the signatures that they produce.

use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::signing::BlsSignature;
use mesa_types::transaction::Authorization;
use mesa_types::{
    PublicKey, Signature, SignatureScheme, SigningDomain, TransactionId, ValidatorInfo, build_signed_message,
};

use crate::bls;

/// An Ed25519 secret key. `Debug` prints only the public key.
#[derive(Clone)]
pub struct SigningKey {
    seed: [u8; 32],
    public_key: PublicKey,
    key_pair: Arc<Ed25519KeyPair>,
}

impl SigningKey {
    /// Generates a key from the operating system's random source.
    pub fn generate() -> Self {
        let mut seed = [0; 32];
        aws_lc_rs::rand::fill(&mut seed).expect("the operating system provides random bytes");
        Self::from_seed(seed)
    }

    /// Derives the key from its RFC 8032 `seed`.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("every 32-byte seed is valid");
        let public_key = bytemuck::pod_read_unaligned(key_pair.public_key().as_ref());
        Self { seed, public_key, key_pair: Arc::new(key_pair) }
    }

    /// The secret seed.
    pub fn get_seed(&self) -> [u8; 32] {
        self.seed
    }

    /// The public key.
    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs `digest` in `domain`. The signature is deterministic.
    pub fn sign_digest(&self, domain: SigningDomain, digest: &[u8; 32]) -> Signature {
        bytemuck::pod_read_unaligned(self.key_pair.sign(&build_signed_message(domain, digest)).as_ref())
    }

    /// Signs a transaction.
    pub fn authorize_transaction(&self, transaction_id: &TransactionId) -> Authorization {
        Authorization {
            public_key: self.public_key,
            signature: self.sign_digest(SigningDomain::Transaction, &transaction_id.0),
        }
    }
}

impl std::fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SigningKey").field("public_key", &self.public_key).finish_non_exhaustive()
    }
}

/// One validator's contribution to a [`mesa_types::QuorumSignature`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum SignatureShare {
    /// A share under [`SignatureScheme::Ed25519`].
    Ed25519(Signature),
    /// A share under [`SignatureScheme::Bls`].
    Bls(BlsSignature),
}

/// A validator's Ed25519 key and the BLS key that is derived from the same seed.
#[derive(Clone)]
pub struct ValidatorKeys {
    signing_key: SigningKey,
    bls_key: bls::SecretKey,
}

impl ValidatorKeys {
    /// Derives the BLS key from the seed of `signing_key`.
    pub fn new(signing_key: SigningKey) -> Self {
        Self { bls_key: bls::derive_secret_key(&signing_key.seed), signing_key }
    }

    /// Derives both keys from `seed`.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self::new(SigningKey::from_seed(seed))
    }

    /// The Ed25519 key, which signs proposals and shards and authenticates connections.
    pub fn get_signing_key(&self) -> &SigningKey {
        &self.signing_key
    }

    /// The Ed25519 public key.
    pub fn get_public_key(&self) -> PublicKey {
        self.signing_key.public_key
    }

    /// Signs `digest` in `domain` with the key of `scheme`.
    pub fn sign_share(
        &self,
        scheme: SignatureScheme,
        domain: SigningDomain,
        digest: &[u8; 32],
    ) -> SignatureShare {
        match scheme {
            SignatureScheme::Ed25519 => SignatureShare::Ed25519(self.signing_key.sign_digest(domain, digest)),
            SignatureScheme::Bls => {
                SignatureShare::Bls(bls::sign_message(&self.bls_key, &build_signed_message(domain, digest)))
            }
        }
    }

    /// Builds this validator's genesis entry. It has a BLS identity only if `scheme` is BLS.
    pub fn to_validator_info(&self, stake: u64, scheme: SignatureScheme) -> ValidatorInfo {
        let bls = (scheme == SignatureScheme::Bls).then(|| bls::build_identity(&self.bls_key));
        ValidatorInfo { stake, key: self.get_public_key(), bls }
    }
}

impl std::fmt::Debug for ValidatorKeys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ValidatorKeys")
            .field("public_key", &self.get_public_key())
            .finish_non_exhaustive()
    }
}
