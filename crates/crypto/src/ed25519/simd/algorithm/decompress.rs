//! Point decoding under ZIP-215: a y of p or above, and a set sign bit with x = 0, are accepted.

use macro_rules_attribute::apply;

use super::field::{CURVE_D, Reduced, SQUARE_ROOT_OF_MINUS_ONE, raise_to_root_exponent};
use super::lanes::Lanes;
use super::point::{AffineAddends, StoredAddend};
use super::root_cache::{Limbs, RootCache};
use super::{LANE_COUNT, LaneMask};

/// The number of vectors whose square roots are computed together.
const CHAIN_COUNT: usize = 3;
const PREFETCH_DISTANCE: usize = 16;

/// Decoded points. `addends[i]` is arbitrary unless `is_on_curve[i]`.
pub(super) struct DecodedPoints {
    pub(super) addends: Vec<StoredAddend>,
    pub(super) is_on_curve: Vec<bool>,
}

impl DecodedPoints {
    pub(super) fn with_capacity(capacity: usize) -> Self {
        Self { addends: Vec::with_capacity(capacity), is_on_curve: Vec::with_capacity(capacity) }
    }

    /// Decodes and appends `encodings`.
    #[apply(enable_features)]
    pub(super) fn append_points(&mut self, encodings: &[[u8; 32]]) {
        visit_powers(encodings, |count, equations, power| {
            self.append_group(count, equations.solve_for_x(power))
        });
    }

    /// Like [`Self::append_points`], with the same result whatever `cache` holds.
    #[apply(enable_features)]
    pub(super) fn append_keys(&mut self, keys: &[[u8; 32]], cache: &RootCache) {
        let powers = collect_powers(keys, cache);
        for (group, powers) in keys.chunks(LANE_COUNT).zip(powers.chunks(LANE_COUNT)) {
            let mut limbs = [[0; LANE_COUNT]; 5];
            for (lane, power) in powers.iter().enumerate() {
                limbs.iter_mut().zip(power).for_each(|(lanes, limb)| lanes[lane] = *limb);
            }
            let solutions = CurveEquations::new(group).solve_for_x(&Reduced(limbs.map(Lanes::from_array)));
            // A solution is right whatever power gave it. A failure may be due to the cache.
            match solutions.1.trailing_ones() as usize >= group.len() {
                true => self.append_group(group.len(), solutions),
                false => self.append_points(group),
            }
        }
    }

    #[inline(always)]
    fn append_group(&mut self, count: usize, (addends, is_on_curve): ([StoredAddend; LANE_COUNT], LaneMask)) {
        self.addends.extend_from_slice(&addends[..count]);
        self.is_on_curve.extend((0..count).map(|lane| is_on_curve >> lane & 1 == 1));
    }
}

/// Returns the power of each key from `cache`, or computes it.
#[apply(enable_features)]
fn collect_powers(keys: &[[u8; 32]], cache: &RootCache) -> Vec<Limbs> {
    let (mut powers, mut missing_indices) = (Vec::with_capacity(keys.len()), Vec::with_capacity(keys.len()));
    for (index, key) in keys.iter().enumerate() {
        if let Some(upcoming) = keys.get(index + PREFETCH_DISTANCE) {
            cache.prefetch_entry(upcoming);
        }
        powers.push(cache.find_power(key).unwrap_or_else(|| {
            missing_indices.push(index);
            Limbs::default()
        }));
    }
    let missing_keys = Vec::from_iter(missing_indices.iter().map(|index| keys[*index]));
    let mut remaining_indices = missing_indices.into_iter();
    visit_powers(&missing_keys, |count, _, power| {
        let limbs = power.0.map(Lanes::to_array);
        for (lane, index) in (0..count).zip(&mut remaining_indices) {
            powers[index] = limbs.map(|lanes| lanes[lane]);
            cache.offer_power(&keys[index], powers[index]);
        }
    });
    powers
}

/// For each group of up to eight `encodings`, calls `visit` with its length, its equations and (u v)^((p - 5) / 8).
#[apply(enable_features)]
fn visit_powers(encodings: &[[u8; 32]], mut visit: impl FnMut(usize, &CurveEquations, &Reduced)) {
    for chunk in encodings.chunks(CHAIN_COUNT * LANE_COUNT) {
        match chunk.len().div_ceil(LANE_COUNT) {
            1 => visit_chunk::<1>(chunk, &mut visit),
            2 => visit_chunk::<2>(chunk, &mut visit),
            _ => visit_chunk::<CHAIN_COUNT>(chunk, &mut visit),
        }
    }
}

#[apply(enable_features)]
fn visit_chunk<const N: usize>(
    encodings: &[[u8; 32]],
    mut visit: impl FnMut(usize, &CurveEquations, &Reduced),
) {
    let zero = Reduced::from_integer(0);
    let mut equations = [CurveEquations { y: zero, u: zero, v: zero, is_x_odd: 0 }; N];
    let mut products = [zero; N];
    for (index, group) in encodings.chunks(LANE_COUNT).enumerate() {
        equations[index] = CurveEquations::new(group);
        products[index] = (equations[index].u * equations[index].v).carry();
    }
    let powers = raise_to_root_exponent(&products);
    for (index, group) in encodings.chunks(LANE_COUNT).enumerate() {
        visit(group.len(), &equations[index], &powers[index]);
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
    #[apply(enable_features)]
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
    #[apply(enable_features)]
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
