//! Ed25519 verification under ZIP-215, with a library that the primary executor does not use.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;

use crate::Hash;

/// The library prefixes the namespace with its length, which yields the specification's `0x04 || "mesa"`.
const NAMESPACE: &[u8] = b"mesa";
/// A failed batch is retried in groups of this size, and a failed group one signature at a time. No input
/// therefore costs more than three verifications per signature.
const RETRY_GROUP_LENGTH: usize = 32;
/// Below this size a batch is slower than single verifications.
const MIN_BATCH_LENGTH: usize = 4;

/// A signature together with what it claims to sign.
pub struct SignedDigest {
    key: VerifyingKey,
    signature: Signature,
    message: [u8; 33],
}

impl SignedDigest {
    /// Claims that `signature` is by `key` over `0x04 || "mesa" || domain || digest`.
    pub fn new(key: &[u8; 32], signature: &[u8; 64], domain: u8, digest: &Hash) -> Self {
        let mut message = [domain; 33];
        message[1..].copy_from_slice(digest);
        Self {
            key: VerifyingKey::decode(Copying(key)).expect("any 32 bytes decode as a key"),
            signature: Signature::decode(Copying(signature)).expect("any 64 bytes decode as a signature"),
            message,
        }
    }
}

fn verify_batch(items: &[SignedDigest]) -> bool {
    VerifyingKey::verify_batch(
        &mut rand::rng(),
        items,
        |_, item| BatchEntry {
            namespace: NAMESPACE,
            message: &item.message,
            public_key: &item.key,
            signature: &item.signature,
        },
        &Sequential,
    )
}

/// Returns whether each signature is valid, using the calling thread.
pub fn verify_signatures(items: &[SignedDigest]) -> Vec<bool> {
    if items.len() >= MIN_BATCH_LENGTH && verify_batch(items) {
        vec![true; items.len()]
    } else if items.len() > RETRY_GROUP_LENGTH {
        items.chunks(RETRY_GROUP_LENGTH).flat_map(verify_signatures).collect()
    } else {
        items.iter().map(|item| item.key.verify(NAMESPACE, &item.message, &item.signature)).collect()
    }
}

/// Names the library and the arithmetic that it selects on this CPU. The library does not report its choice,
/// so this repeats the condition of its pinned version.
pub fn get_backend_name() -> &'static str {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512ifma")
    {
        return "commonware-curve25519 (avx512)";
    }
    if cfg!(target_arch = "aarch64") {
        "commonware-curve25519 (neon)"
    } else {
        "commonware-curve25519 (portable)"
    }
}
