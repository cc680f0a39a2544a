//! Ed25519 verification under ZIP-215, which gives a signature the same verdict alone and in a batch.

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

/// Verifies one signature.
pub fn verify_signature(check: &SignatureCheck) -> bool {
    portable::verify_signature(check)
}

/// Returns one verdict for each of `checks`, computed on the calling thread.
pub fn verify_signatures(checks: &[SignatureCheck]) -> Vec<bool> {
    portable::verify_signatures(checks)
}

/// Returns the name of the implementation that [`verify_signatures`] uses on this CPU.
pub fn get_backend_name() -> &'static str {
    "ed25519-zebra"
}
