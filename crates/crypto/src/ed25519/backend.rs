//! The implementations of the verifier, and the choice among them at run time.

use std::sync::LazyLock;

#[cfg(target_arch = "x86_64")]
use super::simd::{avx2, avx512};
use super::{SignatureCheck, VerdictScope, portable};

/// An implementation of Ed25519 verification. All give the same verdicts.
#[derive(Clone, Copy, Debug)]
pub struct Backend {
    name: &'static str,
    verify: fn(&[SignatureCheck], VerdictScope) -> Vec<bool>,
}

impl Backend {
    /// The third-party library.
    pub const LIBRARY: Self = Self { name: "ed25519-zebra", verify: portable::verify_signatures };

    /// Lists the backends that this CPU can run, fastest first. `MESA_DISABLE_AVX512=1` omits AVX-512.
    pub fn list_supported() -> Vec<Self> {
        let mut backends = Vec::new();
        #[cfg(target_arch = "x86_64")]
        if avx512::is_supported() && !crate::cpu::is_avx512_disabled() {
            backends.push(Self { name: "avx512-ifma", verify: avx512::verify_signatures });
        }
        #[cfg(target_arch = "x86_64")]
        if avx2::is_supported() {
            backends.push(Self { name: "avx2-fma", verify: avx2::verify_signatures });
        }
        backends.extend([Self::LIBRARY]);
        backends
    }

    pub(crate) fn get_fastest() -> Self {
        static FASTEST: LazyLock<Backend> = LazyLock::new(|| Backend::list_supported()[0]);
        *FASTEST
    }

    /// Returns the name that `mesa --version` prints.
    pub fn get_name(self) -> &'static str {
        self.name
    }

    /// Like [`verify_signatures_in_scope`](crate::verify_signatures_in_scope), on this backend.
    pub fn verify_signatures(self, checks: &[SignatureCheck], scope: VerdictScope) -> Vec<bool> {
        (self.verify)(checks, scope)
    }
}
