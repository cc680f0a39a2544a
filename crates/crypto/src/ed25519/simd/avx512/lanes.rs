//! Eight `u64` lanes in one AVX-512 register. Every intrinsic of the backend is called from this file.
//!
//! `#[inline(always)]` and operator traits cannot be combined with `#[target_feature]`, so these functions
//! carry no feature attribute and are inlined into callers that do. They are private to the `avx512` module,
//! whose only entry point checks the CPU's features.

#![allow(unsafe_code, reason = "SIMD intrinsics")]

use std::arch::x86_64::*;
use std::ops::{Add, BitAnd, BitOr, BitXor, Sub};

use crate::ed25519::simd::{LANE_COUNT, LaneMask};

#[derive(Clone, Copy)]
pub(super) struct Lanes(__m512i);

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $intrinsic:ident) => {
        impl $operator for Lanes {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(call_intrinsic!($intrinsic(self.0, other.0)))
            }
        }
    };
}

implement_operator!(Add, add, _mm512_add_epi64);
implement_operator!(Sub, sub, _mm512_sub_epi64);
implement_operator!(BitAnd, bitand, _mm512_and_si512);
implement_operator!(BitOr, bitor, _mm512_or_si512);
implement_operator!(BitXor, bitxor, _mm512_xor_si512);

impl Lanes {
    #[inline(always)]
    pub(super) fn splat(value: u64) -> Self {
        Self(call_intrinsic!(_mm512_set1_epi64(value as i64)))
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
        Self(call_intrinsic!(_mm512_slli_epi64::<BITS>(self.0)))
    }

    #[inline(always)]
    pub(super) fn shift_right<const BITS: u32>(self) -> Self {
        Self(call_intrinsic!(_mm512_srli_epi64::<BITS>(self.0)))
    }

    #[inline(always)]
    pub(super) fn shift_right_by(self, bit_count: u32) -> Self {
        Self(call_intrinsic!(_mm512_srlv_epi64(self.0, Self::splat(bit_count.into()).0)))
    }

    #[inline(always)]
    pub(super) fn rotate_right<const BITS: i32>(self) -> Self {
        Self(call_intrinsic!(_mm512_ror_epi64::<BITS>(self.0)))
    }

    /// Interprets the lanes as signed.
    #[inline(always)]
    pub(super) fn compute_absolute(self) -> Self {
        Self(call_intrinsic!(_mm512_abs_epi64(self.0)))
    }

    /// Multiplies modulo 2^64.
    #[inline(always)]
    pub(super) fn multiply_by(self, factor: u64) -> Self {
        Self(call_intrinsic!(_mm512_mullo_epi64(self.0, Self::splat(factor).0)))
    }

    /// Adds the product of `left` and `right`, which are below 2^26.
    #[inline(always)]
    pub(super) fn add_small_product(self, left: Self, right: Self) -> Self {
        self.add_low_product(left, right)
    }

    /// Adds bits 0 to 51 of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    pub(super) fn add_low_product(self, left: Self, right: Self) -> Self {
        Self(call_intrinsic!(_mm512_madd52lo_epu64(self.0, left.0, right.0)))
    }

    /// Adds bits 52 to 103 of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    pub(super) fn add_high_product(self, left: Self, right: Self) -> Self {
        Self(call_intrinsic!(_mm512_madd52hi_epu64(self.0, left.0, right.0)))
    }

    #[inline(always)]
    pub(super) fn find_equal(self, other: Self) -> LaneMask {
        call_intrinsic!(_mm512_cmpeq_epu64_mask(self.0, other.0))
    }

    #[inline(always)]
    pub(super) fn find_negative(self) -> LaneMask {
        call_intrinsic!(_mm512_movepi64_mask(self.0))
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(super) fn blend(self, mask: LaneMask, other: Self) -> Self {
        Self(call_intrinsic!(_mm512_mask_blend_epi64(mask, self.0, other.0)))
    }

    /// Copies `lane` to every lane.
    #[inline(always)]
    pub(super) fn broadcast(self, lane: usize) -> Self {
        Self(call_intrinsic!(_mm512_permutexvar_epi64(Self::splat(lane as u64).0, self.0)))
    }

    /// Permutes each group of four lanes: lane `i` takes the lane that bits `2 i` and `2 i + 1` of `ORDER` name.
    #[inline(always)]
    pub(super) fn permute_groups<const ORDER: i32>(self) -> Self {
        Self(call_intrinsic!(_mm512_permutex_epi64::<ORDER>(self.0)))
    }

    /// Transposes an 8x8 matrix by swapping blocks of size 1, 2 and 4.
    #[inline(always)]
    pub(super) fn transpose(mut rows: [Self; LANE_COUNT]) -> [Self; LANE_COUNT] {
        unroll!(i in [0, 2, 4, 6] {
            (rows[i], rows[i + 1]) = rows[i].exchange(rows[i + 1], [0, 8, 2, 10, 4, 12, 6, 14], 1);
        });
        unroll!(i in [0, 1, 4, 5] {
            (rows[i], rows[i + 2]) = rows[i].exchange(rows[i + 2], [0, 1, 8, 9, 4, 5, 12, 13], 2);
        });
        unroll!(i in [0, 1, 2, 3] {
            (rows[i], rows[i + 4]) = rows[i].exchange(rows[i + 4], [0, 1, 2, 3, 8, 9, 10, 11], 4);
        });
        rows
    }

    /// Selects `indices` and `indices + block_size` from the 16 lanes of `self` and `other`.
    #[inline(always)]
    fn exchange(self, other: Self, indices: [u64; LANE_COUNT], block_size: u64) -> (Self, Self) {
        let indices = Self::from_array(indices);
        let shifted_indices = indices + Self::splat(block_size);
        (
            Self(call_intrinsic!(_mm512_permutex2var_epi64(self.0, indices.0, other.0))),
            Self(call_intrinsic!(_mm512_permutex2var_epi64(self.0, shifted_indices.0, other.0))),
        )
    }
}
