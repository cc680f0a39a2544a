//! The verifier, in terms of the enclosing backend's `lanes` and `products`.

mod batch;
mod decompress;
mod field;
mod individual;
mod multiscalar;
mod point;
mod sha512;
#[cfg(test)]
mod tests;

use super::{is_supported, lanes, products};
use crate::ed25519::simd::{LANE_COUNT, LIMB_MASK, LaneMask, root_cache, scalar};
use crate::{SignatureCheck, VerdictScope};

/// Bounds the memory of one call. Larger batches are not faster per signature.
const MAX_BATCH_SIZE: usize = 4096;

/// The backend's only entry point. Panics if the CPU lacks the backend's features.
#[allow(unsafe_code, reason = "calls a function with target features")]
pub(in crate::ed25519) fn verify_signatures(checks: &[SignatureCheck], scope: VerdictScope) -> Vec<bool> {
    assert!(is_supported(), "the CPU lacks the features of {}", module_path!());
    let mut verdicts = vec![false; checks.len()];
    let batches = checks.chunks(MAX_BATCH_SIZE).zip(verdicts.chunks_mut(MAX_BATCH_SIZE));
    scope.verify_parts(batches, |(checks, verdicts)| {
        // SAFETY: `is_supported` found the features that `verify_batch` enables.
        unsafe { batch::verify_batch(checks, verdicts, scope) };
        !verdicts.contains(&false)
    });
    verdicts
}
