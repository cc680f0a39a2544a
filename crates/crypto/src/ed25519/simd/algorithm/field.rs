//! Arithmetic modulo p = 2^255 - 19 on eight values at once, in five limbs of radix 2^51.
//!
//! The multipliers need limbs of little more than 51 bits, so the limb bound is part of the type: only a [`Reduced`] can be
//! multiplied, every operation yields an [`Unreduced`], and [`Unreduced::carry`] converts back.

use std::ops::{Add, Mul, Sub};

use macro_rules_attribute::apply;

use super::lanes::Lanes;
use super::products::{multiply_limbs, square_limbs};
use super::{LIMB_MASK, LaneMask};

/// The curve constant d = -121665 / 121666.
pub(super) const CURVE_D: [u64; 5] =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
pub(super) const TWICE_CURVE_D: [u64; 5] =
    [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];
/// 2^((p - 1) / 4).
pub(super) const SQUARE_ROOT_OF_MINUS_ONE: [u64; 5] =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// 2^11 p, with limbs just below 2^62.
const SUBTRACTION_BIAS: [u64; 5] =
    [(LIMB_MASK - 18) << 11, LIMB_MASK << 11, LIMB_MASK << 11, LIMB_MASK << 11, LIMB_MASK << 11];

/// Limbs are below 2^51 + 2^18.
#[derive(Clone, Copy)]
pub(super) struct Reduced(pub(super) [Lanes; 5]);

/// Limbs use up to 64 bits. Those of a product are below 267 * 2^52, so a sum of up to three products is a valid
/// minuend and a valid subtrahend. A difference is not a valid subtrahend.
#[derive(Clone, Copy)]
pub(super) struct Unreduced(pub(super) [Lanes; 5]);

impl Reduced {
    #[inline(always)]
    pub(super) fn splat(limbs: [u64; 5]) -> Self {
        Self(build_limbs!(i => Lanes::splat(limbs[i])))
    }

    #[inline(always)]
    pub(super) fn from_integer(value: u32) -> Self {
        Self::splat([value.into(), 0, 0, 0, 0])
    }

    /// Reads the low 255 bits of little-endian `words`. Values of p and above are accepted.
    #[inline(always)]
    pub(super) fn from_words(words: [Lanes; 4]) -> Self {
        let limbs = [
            words[0],
            words[0].shift_right::<51>() | words[1].shift_left::<13>(),
            words[1].shift_right::<38>() | words[2].shift_left::<26>(),
            words[2].shift_right::<25>() | words[3].shift_left::<39>(),
            words[3].shift_right::<12>(),
        ];
        Self(build_limbs!(i => limbs[i] & Lanes::splat(LIMB_MASK)))
    }

    #[inline(always)]
    pub(super) fn widen(self) -> Unreduced {
        Unreduced(self.0)
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(super) fn blend(self, mask: LaneMask, other: Self) -> Self {
        Self(build_limbs!(i => self.0[i].blend(mask, other.0[i])))
    }

    #[inline(always)]
    pub(super) fn permute_groups<const ORDER: i32>(self) -> Self {
        Self(self.widen().permute_groups::<ORDER>().0)
    }

    /// Exchanges the lanes in `mask` between `self` and `other`.
    #[inline(always)]
    pub(super) fn swap(self, mask: LaneMask, other: Self) -> (Self, Self) {
        (self.blend(mask, other), other.blend(mask, self))
    }

    #[inline(always)]
    pub(super) fn square(self) -> Unreduced {
        Unreduced(square_limbs(&self.0))
    }

    /// Computes the representative below p. It requires a value below 2p, which the limb bound ensures.
    #[inline(always)]
    pub(super) fn compute_canonical_limbs(self) -> [Lanes; 5] {
        let mut limbs = self.0;
        // The value is at least p if and only if adding 19 carries into bit 255.
        let mut quotient = Lanes::splat(19);
        unroll!(i in [0, 1, 2, 3, 4] { quotient = (limbs[i] + quotient).shift_right::<51>() });
        limbs[0] = limbs[0].add_small_product(quotient, Lanes::splat(19));
        unroll!(i in [0, 1, 2, 3] { limbs[i + 1] = limbs[i + 1] + limbs[i].shift_right::<51>() });
        build_limbs!(i => limbs[i] & Lanes::splat(LIMB_MASK))
    }
}

impl Mul for Reduced {
    type Output = Unreduced;

    #[inline(always)]
    fn mul(self, other: Self) -> Unreduced {
        Unreduced(multiply_limbs(&self.0, &other.0))
    }
}

impl Unreduced {
    /// Moves each limb's top 13 bits into the next limb, in parallel. Any limb values are accepted.
    #[inline(always)]
    pub(super) fn carry(self) -> Reduced {
        let mut limbs = build_limbs!(i => self.0[i] & Lanes::splat(LIMB_MASK));
        limbs[0] = limbs[0].add_small_product(self.0[4].shift_right::<51>(), Lanes::splat(19));
        unroll!(i in [0, 1, 2, 3] { limbs[i + 1] = limbs[i + 1] + self.0[i].shift_right::<51>() });
        Reduced(limbs)
    }

    #[inline(always)]
    pub(super) fn find_zero(self) -> LaneMask {
        let limbs = self.carry().compute_canonical_limbs();
        (limbs[0] | limbs[1] | limbs[2] | limbs[3] | limbs[4]).find_equal(Lanes::splat(0))
    }

    #[inline(always)]
    pub(super) fn broadcast(self, lane: usize) -> Self {
        Self(build_limbs!(i => self.0[i].broadcast(lane)))
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(super) fn blend(self, mask: LaneMask, other: Self) -> Self {
        Self(build_limbs!(i => self.0[i].blend(mask, other.0[i])))
    }

    #[inline(always)]
    pub(super) fn permute_groups<const ORDER: i32>(self) -> Self {
        Self(build_limbs!(i => self.0[i].permute_groups::<ORDER>()))
    }
}

impl Add for Unreduced {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(build_limbs!(i => self.0[i] + other.0[i]))
    }
}

impl Sub for Unreduced {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        #[cfg(test)]
        for (limb, bias) in other.0.iter().zip(SUBTRACTION_BIAS) {
            assert!(limb.to_array().iter().all(|lane| *lane <= bias), "a subtrahend exceeds the bias {bias}");
        }
        Self(build_limbs!(i => self.0[i] + Lanes::splat(SUBTRACTION_BIAS[i]) - other.0[i]))
    }
}

/// Raises `bases` to the power (p - 5) / 8 = 2^252 - 3. The `N` dependency chains overlap in the pipeline.
#[apply(enable_features)]
pub(super) fn raise_to_root_exponent<const N: usize>(bases: &[Reduced; N]) -> [Reduced; N] {
    // `ones_k` is the power 2^k - 1.
    let ones_2 = square_and_multiply(bases, 1, bases);
    let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(&ones_4, 1, bases);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
    let ones_25 = square_and_multiply(&ones_20, 5, &ones_5);
    let ones_50 = square_and_multiply(&ones_25, 25, &ones_25);
    let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply(&ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply(&ones_200, 50, &ones_50);
    square_and_multiply(&ones_250, 2, bases)
}

/// Computes `bases ^ (2 ^ square_count) * factors`.
#[apply(enable_features)]
#[inline(never)]
fn square_and_multiply<const N: usize>(
    bases: &[Reduced; N],
    square_count: u32,
    factors: &[Reduced; N],
) -> [Reduced; N] {
    let mut powers = *bases;
    for _ in 0..square_count {
        for power in &mut powers {
            *power = power.square().carry();
        }
    }
    for (power, factor) in powers.iter_mut().zip(factors) {
        *power = (*power * *factor).carry();
    }
    powers
}
