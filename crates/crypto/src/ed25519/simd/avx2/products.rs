//! Products modulo p = 2^255 - 19 of five limbs of radix 2^51, with double-precision FMA (Emmart, Zheng and Weems).
//!
//! AVX2 multiplies integers of only 32 bits, but an FMA forms the exact product of two 53-bit significands before it
//! rounds. For limbs a and b with a b < 2^103 - 2^50, and the default rounding to nearest:
//!
//! - `high` = fma(a, b, 2^103) is in [2^103, 2^104), where doubles are 2^51 apart. So it is 2^103 + 2^51 H for an
//!   integer H, and L = a b - 2^51 H is in [-2^50, 2^50].
//! - 2^103 + 3 * 2^51 - `high` = 2^51 (3 - H) is exact.
//! - `low` = fma(a, b, 2^51 (3 - H)) = 3 * 2^51 + L is an integer in [2^52, 2^53), so it is exact too.
//!
//! The bit patterns of `high` and `low` are therefore H and L plus constants, and are summed as integers modulo 2^64.

#![allow(unsafe_code, reason = "target features and inline assembly")]

use std::arch::asm;
use std::arch::x86_64::*;

use macro_rules_attribute::apply;

use super::lanes::Lanes;
use crate::ed25519::simd::LIMB_MASK;

/// The largest limb of a factor: 1.25 * 2^51.
#[cfg(test)]
pub(super) const MAX_FACTOR_LIMB: u64 = 5 << 49;

const INTEGER_OFFSET: f64 = (1u64 << 52) as f64;
const HIGH_OFFSET: f64 = (1u128 << 103) as f64;
const LOW_OFFSET: f64 = (3u64 << 51) as f64;

/// Removes the offsets from each limb, and adds 2^6 p. The sum of a limb's L is above -77 * 2^50, so the result is
/// positive, and it is below 2^59.
const CORRECTIONS: [u64; 5] = {
    let mut corrections =
        [(LIMB_MASK - 18) << 6, LIMB_MASK << 6, LIMB_MASK << 6, LIMB_MASK << 6, LIMB_MASK << 6];
    unroll!(i in [0, 1, 2, 3, 4] { unroll!(j in [0, 1, 2, 3, 4] { unroll!(is_high in [0, 1] {
        let (column, offset) = (i + j + is_high, [LOW_OFFSET, HIGH_OFFSET][is_high].to_bits());
        let weighted_offset = offset.wrapping_mul([1, 19][column / 5]);
        corrections[column % 5] = corrections[column % 5].wrapping_sub(weighted_offset);
    }); }); });
    corrections
};

#[inline(always)]
pub(super) fn multiply_limbs(left: &[Lanes; 5], right: &[Lanes; 5]) -> [Lanes; 5] {
    call_intrinsic!(multiply_halves(left, right))
}

#[inline(always)]
pub(super) fn square_limbs(limbs: &[Lanes; 5]) -> [Lanes; 5] {
    call_intrinsic!(square_halves(limbs))
}

/// One half uses all 16 registers, so inlining would only enlarge the code.
#[apply(enable_features)]
#[inline(never)]
fn multiply_halves(left: &[Lanes; 5], right: &[Lanes; 5]) -> [Lanes; 5] {
    let mut product = [Lanes::splat(0); 5];
    unroll!(half in [0, 1] {
        let (left, right) = (convert_half(left, half), convert_half(right, half));
        let mut columns = [_mm256_setzero_si256(); 10];
        unroll!(column in [0, 1, 2, 3, 4, 5, 6, 7, 8] { unroll!(i in [0, 1, 2, 3, 4] {
            if let Some(right) = right.get(column.wrapping_sub(i)) {
                accumulate_product(&mut columns, column, left[i], *right);
            }
        }); });
        fold_columns(columns, &mut product, half);
    });
    product
}

#[apply(enable_features)]
#[inline(never)]
fn square_halves(limbs: &[Lanes; 5]) -> [Lanes; 5] {
    let mut product = [Lanes::splat(0); 5];
    unroll!(half in [0, 1] {
        let limbs = convert_half(limbs, half);
        let mut columns = [_mm256_setzero_si256(); 10];
        unroll!(i in [0, 1, 2, 3] { unroll!(j in [1, 2, 3, 4] {
            if i < j {
                accumulate_product(&mut columns, i + j, limbs[i], limbs[j]);
            }
        }); });
        unroll!(i in [1, 2, 3, 4, 5, 6, 7, 8] { columns[i] = _mm256_add_epi64(columns[i], columns[i]) });
        unroll!(i in [0, 1, 2, 3, 4] { accumulate_product(&mut columns, 2 * i, limbs[i], limbs[i]) });
        fold_columns(columns, &mut product, half);
    });
    product
}

/// Converts limbs below 2^52 to doubles.
#[apply(enable_features)]
#[inline]
fn convert_half(limbs: &[Lanes; 5], half: usize) -> [__m256d; 5] {
    let offset = _mm256_set1_pd(INTEGER_OFFSET);
    let mut values = [offset; 5];
    unroll!(i in [0, 1, 2, 3, 4] {
        values[i] = _mm256_sub_pd(_mm256_or_pd(_mm256_castsi256_pd(limbs[i].0[half]), offset), offset);
    });
    values
}

/// Adds the bits of `low` to `columns[index]`, and those of `high` to the next column.
#[apply(enable_features)]
#[inline]
fn accumulate_product(columns: &mut [__m256i; 10], index: usize, left: __m256d, right: __m256d) {
    // With intrinsics, the optimizer computes all products before any sum, and spills them.
    // SAFETY: the instructions access only the listed registers.
    unsafe {
        asm!(
            "vfmadd231pd {high}, {left}, {right}",
            "vsubpd {low}, {offsets}, {high}",
            "vfmadd231pd {low}, {left}, {right}",
            "vpaddq {high_sum}, {high_sum}, {high}",
            "vpaddq {low_sum}, {low_sum}, {low}",
            left = in(ymm_reg) left,
            right = in(ymm_reg) right,
            offsets = in(ymm_reg) _mm256_set1_pd(HIGH_OFFSET + LOW_OFFSET),
            high = inout(ymm_reg) _mm256_set1_pd(HIGH_OFFSET) => _,
            low = out(ymm_reg) _,
            low_sum = inout(ymm_reg) columns[index],
            high_sum = inout(ymm_reg) columns[index + 1],
            options(nomem, nostack),
        );
    }
}

/// Applies 2^255 = 19.
#[apply(enable_features)]
#[inline]
fn fold_columns(columns: [__m256i; 10], product: &mut [Lanes; 5], half: usize) {
    unroll!(i in [0, 1, 2, 3, 4] {
        let upper = columns[i + 5];
        let triple = _mm256_add_epi64(hide_value(_mm256_add_epi64(upper, upper)), upper);
        let multiple = _mm256_add_epi64(hide_value(_mm256_slli_epi64::<4>(upper)), triple);
        let corrected = _mm256_add_epi64(columns[i], _mm256_set1_epi64x(CORRECTIONS[i] as i64));
        product[i].0[half] = _mm256_add_epi64(corrected, multiple);
    });
}

/// Returns `value`, which the optimizer cannot see through. Otherwise it merges shifts into slower multiplications.
#[apply(enable_features)]
#[inline]
fn hide_value(mut value: __m256i) -> __m256i {
    // SAFETY: the block has no instruction.
    unsafe { asm!("/* {0} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags)) };
    value
}
