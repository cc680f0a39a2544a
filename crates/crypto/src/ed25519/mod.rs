//! Ed25519 verification under ZIP-215, which gives a signature the same verdict alone and in a batch.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;
mod weak_keys;

use mesa_types::signing::SIGNED_MESSAGE_LENGTH;
use mesa_types::{PublicKey, Signature, SigningDomain, build_signed_message};

pub use weak_keys::is_weak_key;

/// The claim that `public_key` signed `digest` in `domain`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignatureCheck {
    /// The signer.
    pub public_key: PublicKey,
    /// The signature.
    pub signature: Signature,
    /// The message type.
    pub domain: SigningDomain,
    /// The message's keyed hash.
    pub digest: [u8; 32],
}

impl SignatureCheck {
    fn build_message(&self) -> [u8; SIGNED_MESSAGE_LENGTH] {
        build_signed_message(self.domain, &self.digest)
    }
}

/// Verifies one signature. With AVX-512, [`verify_signatures`] checks eight in under twice the time.
pub fn verify_signature(check: &SignatureCheck) -> bool {
    portable::verify_signature(check)
}

/// Returns one verdict for each of `checks`, computed on the calling thread.
///
/// The cost per signature falls with the batch size up to about 2,048.
pub fn verify_signatures(checks: &[SignatureCheck]) -> Vec<bool> {
    #[cfg(target_arch = "x86_64")]
    if checks.len() > 1
        && let Some(backend) = avx512::Avx512::detect()
    {
        return backend.verify_signatures(checks);
    }
    portable::verify_signatures(checks)
}

/// Returns the name of the implementation that [`verify_signatures`] uses on this CPU for two or more signatures.
pub fn get_backend_name() -> &'static str {
    #[cfg(target_arch = "x86_64")]
    if avx512::Avx512::detect().is_some() {
        return "avx512-ifma";
    }
    "ed25519-zebra"
}
