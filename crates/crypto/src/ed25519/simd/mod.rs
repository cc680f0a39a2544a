//! Ed25519 verification on eight 64-bit lanes. It handles only public data, so it is not constant-time.
//! `journal/signature-verification.md` has the design and the measurements.
//!
//! `algorithm` is compiled once per backend, as its submodule, because `#[target_feature]` cannot depend on a type
//! parameter. A backend supplies `lanes`, `products` and the attribute macro `enable_features`.

/// Repeats `$body` with `$index` bound to each listed value, so that array elements stay in registers.
macro_rules! unroll {
    ($index:ident in [$($value:literal),*] $body:block) => {
        $({
            let $index: usize = $value;
            $body
        })*
    };
}

/// Builds five limbs from an expression of the limb index.
macro_rules! build_limbs {
    ($index:ident => $limb:expr) => {{
        let mut limbs = [Lanes::splat(0); 5];
        unroll!($index in [0, 1, 2, 3, 4] { limbs[$index] = $limb });
        limbs
    }};
}

macro_rules! call_intrinsic {
    ($call:expr) => {
        // SAFETY: a backend runs only after its `is_supported` has found the required CPU features, and no intrinsic
        // that it calls dereferences a pointer.
        unsafe { $call }
    };
}

pub(super) mod avx2;
pub(super) mod avx512;
pub(super) mod root_cache;
mod scalar;

const LANE_COUNT: usize = 8;
const LIMB_MASK: u64 = (1 << 51) - 1;

/// One bit per lane.
type LaneMask = u8;
