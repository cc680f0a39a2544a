//! Products modulo p = 2^255 - 19 of five limbs of radix 2^51, with IFMA.

use super::lanes::Lanes;

/// The largest limb of a factor. IFMA ignores higher bits.
#[cfg(test)]
pub(super) const MAX_FACTOR_LIMB: u64 = (1 << 52) - 1;

/// The high half of a limb product has weight 2^52, twice the radix, so those sums are doubled.
#[inline(always)]
pub(super) fn multiply_limbs(left: &[Lanes; 5], right: &[Lanes; 5]) -> [Lanes; 5] {
    let mut columns = [Lanes::splat(0); 10];
    unroll!(i in [0, 1, 2, 3, 4] { unroll!(j in [0, 1, 2, 3, 4] {
        columns[i + j + 1] = columns[i + j + 1].add_high_product(left[i], right[j]);
    }); });
    unroll!(i in [1, 2, 3, 4, 5, 6, 7, 8, 9] { columns[i] = columns[i] + columns[i] });
    unroll!(i in [0, 1, 2, 3, 4] { unroll!(j in [0, 1, 2, 3, 4] {
        columns[i + j] = columns[i + j].add_low_product(left[i], right[j]);
    }); });
    fold_columns(columns)
}

/// Each column is accumulated from its terms of weight 4, then 2, then 1, with a doubling in between.
#[inline(always)]
pub(super) fn square_limbs(limbs: &[Lanes; 5]) -> [Lanes; 5] {
    let mut columns = [Lanes::splat(0); 10];
    unroll!(i in [0, 1, 2, 3] { unroll!(j in [1, 2, 3, 4] {
        if i < j {
            columns[i + j + 1] = columns[i + j + 1].add_high_product(limbs[i], limbs[j]);
        }
    }); });
    unroll!(i in [2, 3, 4, 5, 6, 7, 8] { columns[i] = columns[i] + columns[i] });
    unroll!(i in [0, 1, 2, 3, 4] { unroll!(j in [0, 1, 2, 3, 4] {
        if i == j {
            columns[2 * i + 1] = columns[2 * i + 1].add_high_product(limbs[i], limbs[i]);
        } else if i < j {
            columns[i + j] = columns[i + j].add_low_product(limbs[i], limbs[j]);
        }
    }); });
    unroll!(i in [1, 2, 3, 4, 5, 6, 7, 8, 9] { columns[i] = columns[i] + columns[i] });
    unroll!(i in [0, 1, 2, 3, 4] { columns[2 * i] = columns[2 * i].add_low_product(limbs[i], limbs[i]) });
    fold_columns(columns)
}

/// Applies 2^255 = 19. The largest result is limb 0: 1 + 19 * 14 = 267 terms below 2^52.
#[inline(always)]
fn fold_columns(columns: [Lanes; 10]) -> [Lanes; 5] {
    build_limbs!(i => columns[i] + columns[i + 5].multiply_by(19))
}
