//! The backend for AVX-512 IFMA.

macro_rules! enable_features {
    ($function:item) => {
        #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
        $function
    };
}

#[path = "../algorithm/mod.rs"]
mod algorithm;
mod lanes;
mod products;

pub(in crate::ed25519) use algorithm::verify_signatures;

pub(in crate::ed25519) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512ifma")
}
