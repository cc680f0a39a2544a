//! Point decoding under ZIP-215: a y of p or above, and a set sign bit with x = 0, are accepted.

use super::field::{CURVE_D, Reduced, SQUARE_ROOT_OF_MINUS_ONE, raise_to_root_exponent};
use super::lanes::{LANE_COUNT, LaneMask, Lanes};
use super::point::{AffineAddends, StoredAddend};

/// The number of vectors whose square roots are computed together.
const CHAIN_COUNT: usize = 3;

/// Decoded points. `addends[i]` is arbitrary unless `is_on_curve[i]`.
pub(super) struct DecodedPoints {
    pub(super) addends: Vec<StoredAddend>,
    pub(super) is_on_curve: Vec<bool>,
}

#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub(super) fn decompress_points(encodings: &[[u8; 32]]) -> DecodedPoints {
    let capacity = encodings.len();
    let mut points =
        DecodedPoints { addends: Vec::with_capacity(capacity), is_on_curve: Vec::with_capacity(capacity) };
    for chunk in encodings.chunks(CHAIN_COUNT * LANE_COUNT) {
        match chunk.len().div_ceil(LANE_COUNT) {
            1 => decompress_chunk::<1>(chunk, &mut points),
            2 => decompress_chunk::<2>(chunk, &mut points),
            _ => decompress_chunk::<CHAIN_COUNT>(chunk, &mut points),
        }
    }
    points
}

#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn decompress_chunk<const N: usize>(encodings: &[[u8; 32]], points: &mut DecodedPoints) {
    let zero = Reduced::from_integer(0);
    let mut equations = [CurveEquations { y: zero, u: zero, v: zero, is_x_odd: 0 }; N];
    let mut products = [zero; N];
    for (index, group) in encodings.chunks(LANE_COUNT).enumerate() {
        equations[index] = CurveEquations::new(group);
        products[index] = (equations[index].u * equations[index].v).carry();
    }
    let powers = raise_to_root_exponent(&products);
    for (index, group) in encodings.chunks(LANE_COUNT).enumerate() {
        let (addends, is_on_curve) = equations[index].solve_for_x(&powers[index]);
        points.addends.extend_from_slice(&addends[..group.len()]);
        points.is_on_curve.extend((0..group.len()).map(|lane| is_on_curve >> lane & 1 == 1));
    }
}

/// v x^2 = u, with u = y^2 - 1 and v = d y^2 + 1. Since -1 / d is not a square, v is not zero.
#[derive(Clone, Copy)]
struct CurveEquations {
    y: Reduced,
    u: Reduced,
    v: Reduced,
    is_x_odd: LaneMask,
}

impl CurveEquations {
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn new(encodings: &[[u8; 32]]) -> Self {
        let mut rows = [Lanes::splat(0); LANE_COUNT];
        for (row, encoding) in rows.iter_mut().zip(encodings) {
            *row = Lanes::from_array(bytemuck::must_cast([*encoding, [0; 32]]));
        }
        let [word_0, word_1, word_2, word_3, ..] = Lanes::transpose(rows);
        let y = Reduced::from_words([word_0, word_1, word_2, word_3]);
        let (y_squared, one) = (y.square(), Reduced::from_integer(1).widen());
        let v = y_squared.carry() * Reduced::splat(CURVE_D) + one;
        Self { y, u: (y_squared - one).carry(), v: v.carry(), is_x_odd: word_3.find_negative() }
    }

    /// `power` is (u v)^((p - 5) / 8). For x = u * power, v x^2 / u = (u v)^((p - 1) / 4), which is 1 or -1 if
    /// and only if u / v is a nonzero square.
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn solve_for_x(&self, power: &Reduced) -> ([StoredAddend; LANE_COUNT], LaneMask) {
        let x = (self.u * *power).carry();
        let left_side = x.square().carry() * self.v;
        let is_root = (left_side - self.u.widen()).find_zero();
        let is_root_of_negation = (left_side + self.u.widen()).find_zero();
        let x = x.blend(!is_root, (x * Reduced::splat(SQUARE_ROOT_OF_MINUS_ONE)).carry());
        let is_odd = x.compute_canonical_limbs()[0].shift_left::<63>().find_negative();
        let x = x.blend(is_odd ^ self.is_x_odd, (Reduced::from_integer(0).widen() - x.widen()).carry());
        (AffineAddends::new(x.widen(), self.y.widen(), x * self.y).store(), is_root | is_root_of_negation)
    }
}
