//! The switch that makes a CPU with AVX-512 run the code for AVX2.

use std::sync::LazyLock;

/// Whether `MESA_DISABLE_AVX512` is `1`. It only slows a validator down, so set it only to measure the code for
/// older CPUs (`journal/signature-verification.md`).
pub(crate) fn is_avx512_disabled() -> bool {
    static IS_DISABLED: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("MESA_DISABLE_AVX512").is_some_and(|value| value == "1"));
    *IS_DISABLED
}
