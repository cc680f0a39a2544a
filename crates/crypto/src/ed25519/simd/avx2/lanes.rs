//! Eight `u64` lanes in two AVX2 registers, with the methods of the AVX-512 backend's `Lanes`.

#![allow(unsafe_code, reason = "SIMD intrinsics")]

use std::arch::x86_64::*;
use std::ops::{Add, BitAnd, BitOr, BitXor, Sub};

use crate::ed25519::simd::{LANE_COUNT, LaneMask};

#[derive(Clone, Copy)]
pub(super) struct Lanes(pub(super) [__m256i; 2]);

/// Builds lanes from an intrinsic call on the registers with index `$half`.
macro_rules! build_halves {
    ($half:ident => $call:expr) => {{
        let mut halves = [bytemuck::Zeroable::zeroed(); 2];
        unroll!($half in [0, 1] { halves[$half] = call_intrinsic!($call) });
        Lanes(halves)
    }};
}

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $intrinsic:ident) => {
        impl $operator for Lanes {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                build_halves!(i => $intrinsic(self.0[i], other.0[i]))
            }
        }
    };
}

implement_operator!(Add, add, _mm256_add_epi64);
implement_operator!(Sub, sub, _mm256_sub_epi64);
implement_operator!(BitAnd, bitand, _mm256_and_si256);
implement_operator!(BitOr, bitor, _mm256_or_si256);
implement_operator!(BitXor, bitxor, _mm256_xor_si256);

impl Lanes {
    #[inline(always)]
    pub(super) fn splat(value: u64) -> Self {
        Self([call_intrinsic!(_mm256_set1_epi64x(value as i64)); 2])
    }

    #[inline(always)]
    pub(super) fn from_array(values: [u64; LANE_COUNT]) -> Self {
        Self(bytemuck::must_cast(values))
    }

    #[inline(always)]
    pub(super) fn to_array(self) -> [u64; LANE_COUNT] {
        bytemuck::must_cast(self.0)
    }

    #[inline(always)]
    pub(super) fn shift_left<const BITS: u32>(self) -> Self {
        self.shift_left_by(BITS)
    }

    #[inline(always)]
    pub(super) fn shift_right<const BITS: u32>(self) -> Self {
        self.shift_right_by(BITS)
    }

    #[inline(always)]
    fn shift_left_by(self, bit_count: u32) -> Self {
        build_halves!(i => _mm256_sllv_epi64(self.0[i], Self::splat(bit_count.into()).0[i]))
    }

    #[inline(always)]
    pub(super) fn shift_right_by(self, bit_count: u32) -> Self {
        build_halves!(i => _mm256_srlv_epi64(self.0[i], Self::splat(bit_count.into()).0[i]))
    }

    #[inline(always)]
    pub(super) fn rotate_right<const BITS: i32>(self) -> Self {
        self.shift_right_by(BITS as u32) | self.shift_left_by(64 - BITS as u32)
    }

    /// Interprets the lanes as signed.
    #[inline(always)]
    pub(super) fn compute_absolute(self) -> Self {
        let signs = build_halves!(i => _mm256_cmpgt_epi64(_mm256_setzero_si256(), self.0[i]));
        (self ^ signs) - signs
    }

    /// Adds the product of `left` and `right`, which are below 2^26.
    #[inline(always)]
    pub(super) fn add_small_product(self, left: Self, right: Self) -> Self {
        self + build_halves!(i => _mm256_mul_epu32(left.0[i], right.0[i]))
    }

    #[inline(always)]
    pub(super) fn find_equal(self, other: Self) -> LaneMask {
        build_halves!(i => _mm256_cmpeq_epi64(self.0[i], other.0[i])).find_negative()
    }

    #[inline(always)]
    pub(super) fn find_negative(self) -> LaneMask {
        let low = call_intrinsic!(_mm256_movemask_pd(_mm256_castsi256_pd(self.0[0])));
        let high = call_intrinsic!(_mm256_movemask_pd(_mm256_castsi256_pd(self.0[1])));
        (low | high << 4) as LaneMask
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(super) fn blend(self, mask: LaneMask, other: Self) -> Self {
        let bits = Self::from_array([1, 2, 4, 8, 16, 32, 64, 128]);
        let selected_bits = Self::splat(mask.into()) & bits;
        build_halves!(i => {
            _mm256_blendv_epi8(self.0[i], other.0[i], _mm256_cmpeq_epi64(selected_bits.0[i], bits.0[i]))
        })
    }

    /// Copies `lane` to every lane.
    #[inline(always)]
    pub(super) fn broadcast(self, lane: usize) -> Self {
        Self::splat(self.to_array()[lane])
    }

    /// Permutes each group of four lanes: lane `i` takes the lane that bits `2 i` and `2 i + 1` of `ORDER` name.
    #[inline(always)]
    pub(super) fn permute_groups<const ORDER: i32>(self) -> Self {
        build_halves!(i => _mm256_permute4x64_epi64::<ORDER>(self.0[i]))
    }

    /// Transposes an 8x8 matrix as four 4x4 blocks.
    #[inline(always)]
    pub(super) fn transpose(rows: [Self; LANE_COUNT]) -> [Self; LANE_COUNT] {
        let mut columns = rows;
        unroll!(row_half in [0, 1] { unroll!(column_half in [0, 1] { unroll!(parity in [0, 1] {
            let mut pairs = [rows[0].0[0]; 2];
            unroll!(pair in [0, 1] {
                let first_row = 4 * row_half + 2 * pair;
                let (first, second) = (rows[first_row].0[column_half], rows[first_row + 1].0[column_half]);
                pairs[pair] = match parity {
                    0 => call_intrinsic!(_mm256_unpacklo_epi64(first, second)),
                    _ => call_intrinsic!(_mm256_unpackhi_epi64(first, second)),
                };
            });
            let column = 4 * column_half + parity;
            columns[column].0[row_half] = call_intrinsic!(_mm256_permute2x128_si256::<0x20>(pairs[0], pairs[1]));
            columns[column + 2].0[row_half] = call_intrinsic!(_mm256_permute2x128_si256::<0x31>(pairs[0], pairs[1]));
        }); }); });
        columns
    }
}
