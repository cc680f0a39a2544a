//! Ed25519 verification with AVX-512 IFMA, selected at run time. It handles only public data, so it is not
//! constant-time. `journal/signature-verification.md` has the design and the measurements.

mod batch;
mod decompress;
mod field;
mod individual;
mod lanes;
mod multiscalar;
mod point;
mod root_cache;
mod scalar;
mod sha512;
#[cfg(test)]
mod tests;

use crate::{SignatureCheck, VerdictScope};

/// Bounds the memory of one call. Larger batches are not faster per signature.
const MAX_BATCH_SIZE: usize = 4096;

/// Proof that the CPU has the features that this module requires.
#[derive(Clone, Copy)]
pub(super) struct Avx512(());

impl Avx512 {
    pub(super) fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        is_supported.then_some(Self(()))
    }

    #[allow(unsafe_code, reason = "calls a function with target features")]
    pub(super) fn verify_signatures(self, checks: &[SignatureCheck], scope: VerdictScope) -> Vec<bool> {
        let mut verdicts = vec![false; checks.len()];
        let batches = checks.chunks(MAX_BATCH_SIZE).zip(verdicts.chunks_mut(MAX_BATCH_SIZE));
        scope.verify_parts(batches, |(checks, verdicts)| {
            // SAFETY: `self` exists only if `detect` found the features that `verify_batch` enables.
            unsafe { batch::verify_batch(checks, verdicts, scope) };
            !verdicts.contains(&false)
        });
        verdicts
    }
}
