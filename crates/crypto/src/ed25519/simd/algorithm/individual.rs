//! Eight independent verification equations, one per lane, with signed 4-bit windows.

use macro_rules_attribute::apply;

use super::lanes::Lanes;
use super::point::{AffineAddends, Points, ProjectiveAddends};
use super::scalar::Scalar;
use super::{LANE_COUNT, LaneMask};

/// Finds the lanes in which 8 (R + h A - s B) is the identity.
#[apply(enable_features)]
pub(super) fn verify_equations(
    commitments: &AffineAddends,
    (challenges, keys): ([Scalar; LANE_COUNT], &AffineAddends),
    (responses, base_points): ([Scalar; LANE_COUNT], &AffineAddends),
) -> LaneMask {
    let key_terms = WindowedTerms::new(challenges, keys);
    let base_terms = WindowedTerms::new(responses, base_points);
    let mut sums = Points::build_identity();
    for window in (0..64).rev() {
        let (key_multiples, is_key_digit_negative) = key_terms.select_multiples(window);
        let (base_multiples, is_base_digit_negative) = base_terms.select_multiples(window);
        sums = sums.double_repeatedly(4);
        sums = sums.add_projective(&key_multiples, is_key_digit_negative);
        sums = sums.add_projective(&base_multiples, !is_base_digit_negative);
    }
    sums.add_affine(commitments, 0).find_small_order()
}

/// Eight recoded scalars, and the multiples 0 to 8 of their points.
struct WindowedTerms {
    words: [Lanes; LANE_COUNT],
    multiples: [ProjectiveAddends; 9],
}

impl WindowedTerms {
    #[apply(enable_features)]
    fn new(scalars: [Scalar; LANE_COUNT], points: &AffineAddends) -> Self {
        let rows = scalars
            .map(|scalar| Lanes::from_array(bytemuck::must_cast([scalar.recode([0x8888; 16]), [0; 16]])));
        let mut sums = Points::build_identity();
        let mut multiples = [sums.to_addends(); 9];
        for multiple in &mut multiples[1..] {
            sums = sums.add_affine(points, 0);
            *multiple = sums.to_addends();
        }
        Self { words: Lanes::transpose(rows), multiples }
    }

    /// Returns the multiples by the magnitude of digit `window`, and the lanes whose digit is negative.
    #[inline(always)]
    fn select_multiples(&self, window: u32) -> (ProjectiveAddends, LaneMask) {
        let values = self.words[window as usize / 16].shift_right_by(window % 16 * 4);
        let digits = (values & Lanes::splat(15)) - Lanes::splat(8);
        let magnitudes = digits.compute_absolute();
        let mut selected = self.multiples[0];
        unroll!(magnitude in [1, 2, 3, 4, 5, 6, 7, 8] {
            selected = selected.blend(magnitudes.find_equal(Lanes::splat(magnitude as u64)), &self.multiples[magnitude]);
        });
        (selected, digits.find_negative())
    }
}
