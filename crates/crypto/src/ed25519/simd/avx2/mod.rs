//! The backend for AVX2 with FMA.

macro_rules! enable_features {
    ($function:item) => {
        #[target_feature(enable = "avx2,fma")]
        $function
    };
}

#[allow(clippy::duplicate_mod, reason = "each backend compiles it with its own target features")]
#[path = "../algorithm/mod.rs"]
mod algorithm;
mod lanes;
mod products;

use crate::ed25519::portable;
use crate::{SignatureCheck, VerdictScope};

/// Below this size, `ed25519-zebra` is faster.
const MIN_BATCH_SIZE: usize = 3;

pub(in crate::ed25519) fn verify_signatures(checks: &[SignatureCheck], scope: VerdictScope) -> Vec<bool> {
    if checks.len() < MIN_BATCH_SIZE {
        return portable::verify_signatures(checks, scope);
    }
    algorithm::verify_signatures(checks, scope)
}

pub(in crate::ed25519) fn is_supported() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}
