//! Integers modulo the group order L = 2^252 + 27742317777372353535851937790883648493, in little-endian words.

const ORDER: [u64; 4] = [0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0x0, 0x1000000000000000];
/// floor(2^512 / L).
const ORDER_RECIPROCAL: [u64; 5] =
    [0xed9ce5a30a2c131b, 0x2106215d086329a7, 0xffffffffffffffeb, 0xffffffffffffffff, 0xf];

/// An integer below L.
#[derive(Clone, Copy)]
pub(super) struct Scalar(pub(super) [u64; 4]);

/// An integer below 2^512.
pub(super) type WideScalar = [u64; 8];

impl Scalar {
    /// Returns `None` if `bytes` encodes L or more.
    pub(super) fn from_canonical_bytes(bytes: [u8; 32]) -> Option<Self> {
        let words = bytemuck::must_cast(bytes);
        subtract_words(words, ORDER).1.then_some(Self(words))
    }

    /// Barrett reduction. The estimate of `value / L` is too low by less than 0.23 (the fraction that
    /// `ORDER_RECIPROCAL` drops) plus 2^-60 (the dropped low words), so its floor is too low by at most 1.
    #[inline]
    pub(super) fn reduce(value: &WideScalar) -> Self {
        let [_, _, _, _, _, quotient @ ..] = multiply_words::<5, 5, 10>(
            &[value[3], value[4], value[5], value[6], value[7]],
            &ORDER_RECIPROCAL,
        );
        let multiple = multiply_words::<5, 4, 4>(&quotient, &ORDER);
        let (remainder, _) = subtract_words([value[0], value[1], value[2], value[3]], multiple);
        let (difference, is_below_order) = subtract_words(remainder, ORDER);
        Self(if is_below_order { remainder } else { difference })
    }

    /// Computes the integer L - `self`, or 0 for 0.
    pub(super) fn negate(self) -> Self {
        if self.0 == [0; 4] { self } else { Self(subtract_words(ORDER, self.0).0) }
    }

    /// Adds `self * factor`, which is below 2^381, to `sum`.
    #[inline]
    pub(super) fn accumulate_product(&self, factor: &[u64; 2], sum: &mut WideScalar) {
        *sum = add_words(*sum, multiply_words(factor, &self.0));
    }

    /// Splits `self + offset` into 16-bit chunks. Signed digits are read from the result: if `offset` holds half
    /// the range of each window, then window value minus half the range is a digit of `self`.
    #[inline]
    pub(super) fn recode(&self, offset: [u16; 16]) -> [u16; 16] {
        bytemuck::must_cast(add_words::<4>(self.0, bytemuck::must_cast(offset)))
    }
}

/// Computes the low `N` words of the product.
#[inline(always)]
fn multiply_words<const LEFT: usize, const RIGHT: usize, const N: usize>(
    left: &[u64; LEFT],
    right: &[u64; RIGHT],
) -> [u64; N] {
    let mut product = [0; N];
    for i in 0..LEFT {
        let mut carry = 0;
        for j in 0..RIGHT {
            if i + j < N {
                (product[i + j], carry) = left[i].carrying_mul_add(right[j], product[i + j], carry);
            }
        }
        if i + RIGHT < N {
            product[i + RIGHT] = carry;
        }
    }
    product
}

/// The sum fits `N` words.
#[inline(always)]
fn add_words<const N: usize>(mut left: [u64; N], right: [u64; N]) -> [u64; N] {
    let mut carry = false;
    for i in 0..N {
        (left[i], carry) = left[i].carrying_add(right[i], carry);
    }
    debug_assert!(!carry, "sum exceeds {N} words");
    left
}

/// Returns the difference modulo 2^256 and whether `left` is below `right`.
#[inline(always)]
fn subtract_words(mut left: [u64; 4], right: [u64; 4]) -> ([u64; 4], bool) {
    let mut borrow = false;
    for i in 0..4 {
        (left[i], borrow) = left[i].borrowing_sub(right[i], borrow);
    }
    (left, borrow)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::Scalar as ReferenceScalar;
    use num_bigint::BigUint;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn scalar_reduction_matches_the_remainder() {
        let mut generator = StdRng::seed_from_u64(0);
        let order = BigUint::from_bytes_le((-ReferenceScalar::ONE).as_bytes()) + 1u8;
        for _ in 0..5000 {
            let words: [u64; 8] =
                std::array::from_fn(|_| *[0, u64::MAX, generator.random()].choose(&mut generator).unwrap());
            let value = BigUint::from_bytes_le(bytemuck::bytes_of(&words));
            let multiple = &value - &value % &order;
            for value in [value, multiple.clone().max(order.clone()) - 1u8, multiple] {
                let mut words = [0; 8];
                words.iter_mut().zip(value.iter_u64_digits()).for_each(|(word, digit)| *word = digit);
                let to_integer = |scalar: Scalar| BigUint::from_bytes_le(bytemuck::bytes_of(&scalar.0));
                assert_eq!(to_integer(Scalar::reduce(&words)), &value % &order);
                assert_eq!(to_integer(Scalar::reduce(&words).negate()), (&order - value % &order) % &order);
            }
        }
    }
}
