//! Ed25519 verification under ZIP-215, which gives a signature the same verdict alone and in a batch.

mod backend;
mod portable;
#[cfg(target_arch = "x86_64")]
mod simd;
mod weak_keys;

use std::sync::atomic::{AtomicU64, Ordering};

use mesa_types::signing::SIGNED_MESSAGE_LENGTH;
use mesa_types::{PublicKey, Signature, SigningDomain, build_signed_message};

pub use backend::Backend;
pub use weak_keys::is_weak_key;

/// Maps the 16 MiB cache of decoded keys, so that a load's first second takes no page faults on it.
pub fn prefault_key_cache() {
    #[cfg(target_arch = "x86_64")]
    simd::root_cache::allocate_cache();
}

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

/// The signatures of a batch that get a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VerdictScope {
    /// Every signature.
    All,
    /// Those up to the first invalid one. A later signature may be reported as invalid although it is valid.
    UntilInvalid,
}

impl VerdictScope {
    /// Calls `verify_part`, which returns whether its part is valid, for as many of `parts` as the scope needs.
    /// Returns whether all are valid.
    fn verify_parts<P>(
        self,
        mut parts: impl Iterator<Item = P>,
        mut verify_part: impl FnMut(P) -> bool,
    ) -> bool {
        match self {
            Self::All => parts.fold(true, |are_valid, part| are_valid & verify_part(part)),
            Self::UntilInvalid => parts.all(verify_part),
        }
    }

    /// Like [`Self::verify_parts`], for the parts of a batch whose combined equation failed.
    fn retry_failed_batch<P>(
        self,
        parts: impl Iterator<Item = P>,
        verify_part: impl FnMut(P) -> bool,
    ) -> bool {
        let are_valid = self.verify_parts(parts, verify_part);
        if are_valid {
            let failure_count = FALSE_BATCH_FAILURE_COUNT.fetch_add(1, Ordering::Relaxed) + 1;
            if failure_count.is_power_of_two() {
                tracing::error!(
                    failure_count,
                    "a batch failed in the primary's Ed25519 verifier, but each of its signatures is valid"
                );
            }
        }
        are_valid
    }
}

static FALSE_BATCH_FAILURE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns how often a batch failed in this process although all its parts passed. That is a bug or a hardware fault.
pub fn get_false_batch_failure_count() -> u64 {
    FALSE_BATCH_FAILURE_COUNT.load(Ordering::Relaxed)
}

/// Verifies one signature. With AVX-512, [`verify_signatures`] checks eight in under twice the time.
pub fn verify_signature(check: &SignatureCheck) -> bool {
    verify_signatures(std::slice::from_ref(check))[0]
}

/// Returns one verdict for each of `checks`, computed on the calling thread.
///
/// The cost per signature falls with the batch size up to about 2,048.
pub fn verify_signatures(checks: &[SignatureCheck]) -> Vec<bool> {
    verify_signatures_in_scope(checks, VerdictScope::All)
}

/// Like [`verify_signatures`], but it stops once the signatures in `scope` have their verdicts.
pub fn verify_signatures_in_scope(checks: &[SignatureCheck], scope: VerdictScope) -> Vec<bool> {
    Backend::get_fastest().verify_signatures(checks, scope)
}

/// Returns the name of the implementation that [`verify_signatures`] uses on this CPU.
pub fn get_backend_name() -> &'static str {
    Backend::get_fastest().get_name()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_batch_is_counted_only_if_all_its_parts_pass() {
        for (verdicts, expected_count) in [([true, false], 0), ([true, true], 1)] {
            VerdictScope::All.retry_failed_batch(verdicts.into_iter(), |verdict| verdict);
            assert_eq!(get_false_batch_failure_count(), expected_count);
        }
    }
}
