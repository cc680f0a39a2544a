//! Eight points of the curve -x^2 + y^2 = 1 + d x^2 y^2.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson for extended coordinates. They are complete on this
//! curve, so equal points, the identity and points of small order need no special case.

use macro_rules_attribute::apply;

use super::field::{Reduced, TWICE_CURVE_D, Unreduced};
use super::lanes::Lanes;
use super::{LANE_COUNT, LaneMask};

/// One lane of each group of four.
const LANE_0: LaneMask = 0x11;
const LANE_1: LaneMask = 0x22;
const LANE_2: LaneMask = 0x44;
const LANE_3: LaneMask = 0x88;

/// Encodes the permutation of four lanes that sets lane `i` to lane `sources[i]`.
const fn encode_order(sources: [i32; 4]) -> i32 {
    sources[0] | sources[1] << 2 | sources[2] << 4 | sources[3] << 6
}

/// x = X / Z, y = Y / Z and x y = T / Z. Each coordinate is within the limb bound of a product.
#[derive(Clone, Copy)]
pub(super) struct Points {
    x: Unreduced,
    y: Unreduced,
    z: Unreduced,
    t: Unreduced,
}

/// The second operand of an addition, with Z = 1.
#[derive(Clone, Copy)]
pub(super) struct AffineAddends {
    y_plus_x: Reduced,
    y_minus_x: Reduced,
    twice_d_t: Reduced,
}

/// The second operand of an addition, with any Z.
#[derive(Clone, Copy)]
pub(super) struct ProjectiveAddends {
    numerators: AffineAddends,
    z: Reduced,
}

/// One lane of [`Points`] in three cache lines: 20 limbs and padding.
pub(super) type StoredPoint = [Lanes; 3];

/// One lane of [`AffineAddends`] in two cache lines: 15 limbs and padding.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct StoredAddend([[u64; LANE_COUNT]; 2]);

impl Points {
    #[inline(always)]
    pub(super) fn build_identity() -> Self {
        let (zero, one) = (Reduced::from_integer(0).widen(), Reduced::from_integer(1).widen());
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// Builds the points (e / g, h / f).
    #[inline(always)]
    fn from_fractions(e: Reduced, f: Reduced, g: Reduced, h: Reduced) -> Self {
        Self { x: e * f, y: g * h, z: f * g, t: e * h }
    }

    /// Adds `addends`, or subtracts them in the lanes of `negate`. It takes 7 multiplications.
    #[inline(always)]
    pub(super) fn add_affine(&self, addends: &AffineAddends, negate: LaneMask) -> Self {
        self.add_numerators(addends, self.z, negate)
    }

    /// Like [`Self::add_affine`], with 8 multiplications.
    #[apply(enable_features)]
    pub(super) fn add_projective(&self, addends: &ProjectiveAddends, negate: LaneMask) -> Self {
        self.add_numerators(&addends.numerators, self.z.carry() * addends.z, negate)
    }

    #[apply(enable_features)]
    pub(super) fn add(&self, other: &Self) -> Self {
        self.add_projective(&other.to_addends(), 0)
    }

    #[inline(always)]
    fn add_numerators(&self, addends: &AffineAddends, z_product: Unreduced, negate: LaneMask) -> Self {
        let (y_plus_x, y_minus_x) = addends.y_plus_x.swap(negate, addends.y_minus_x);
        let (difference, sum, t) = ((self.y - self.x).carry(), (self.y + self.x).carry(), self.t.carry());
        let a = difference * y_minus_x;
        let b = sum * y_plus_x;
        let c = t * addends.twice_d_t;
        let d = z_product + z_product;
        let (e, h) = ((b - a).carry(), (b + a).carry());
        let (f, g) = (d - c).carry().swap(negate, (d + c).carry());
        Self::from_fractions(e, f, g, h)
    }

    /// Multiplies by 2^`doubling_count`, which is at least 1. Only the last doubling computes T.
    #[apply(enable_features)]
    pub(super) fn double_repeatedly(&self, doubling_count: u32) -> Self {
        let (mut x, mut y, mut z) = (self.x, self.y, self.z);
        let mut remaining_count = doubling_count;
        loop {
            let (x_squared, y_squared) = (x.carry().square(), y.carry().square());
            let (z_squared, sum_squared) = (z.carry().square(), (x + y).carry().square());
            let h = x_squared + y_squared;
            let g = (y_squared - x_squared).carry();
            let f = (z_squared + z_squared + x_squared - y_squared).carry();
            let (e, h) = ((sum_squared - h).carry(), h.carry());
            (y, z, x) = (g * h, f * g, e * f);
            remaining_count -= 1;
            if remaining_count == 0 {
                return Self { x, y, z, t: e * h };
            }
        }
    }

    /// Like [`Self::double_repeatedly`] for a point that is the same in every lane. It puts the four coordinates into
    /// four lanes, so a doubling takes one squaring and one multiplication instead of four and three.
    #[apply(enable_features)]
    pub(super) fn double_broadcast_point(&self, doubling_count: u32) -> Self {
        let zero = Reduced::from_integer(0).widen();
        let mut point = self.x.blend(LANE_1, self.y).blend(LANE_2, self.z);
        for _ in 0..doubling_count {
            let y = point.permute_groups::<{ encode_order([1; 4]) }>();
            let bases = point.permute_groups::<{ encode_order([0, 1, 2, 0]) }>() + zero.blend(LANE_3, y);
            // (A, B, C, D) = (X^2, Y^2, Z^2, (X + Y)^2)
            let squares = bases.carry().square();
            let a = squares.permute_groups::<{ encode_order([0; 4]) }>();
            let b = squares.permute_groups::<{ encode_order([1; 4]) }>();
            // (e, g, f, h) = (D, B, 2 C + A, B + A) - (A + B, A, B, 0)
            let minuends = squares.permute_groups::<{ encode_order([3, 1, 2, 1]) }>()
                + (zero.blend(LANE_2, squares) + zero.blend(LANE_2 | LANE_3, a));
            let subtrahends = zero.blend(LANE_0 | LANE_1, a) + zero.blend(LANE_0 | LANE_2, b);
            let factors = (minuends - subtrahends).carry();
            // (X, Y, Z, T) = (e f, g h, f g, e h)
            point = factors.permute_groups::<{ encode_order([0, 1, 2, 0]) }>()
                * factors.permute_groups::<{ encode_order([2, 3, 1, 3]) }>();
        }
        Self { x: point.broadcast(0), y: point.broadcast(1), z: point.broadcast(2), t: point.broadcast(3) }
    }

    /// Finds the lanes whose multiple by the cofactor 8 is the identity.
    #[apply(enable_features)]
    pub(super) fn find_small_order(&self) -> LaneMask {
        let multiple = self.double_repeatedly(3);
        // Z is never zero on the curve. Checking it makes an arithmetic fault reject instead of accept.
        multiple.x.find_zero() & (multiple.y - multiple.z).find_zero() & !multiple.z.find_zero()
    }

    #[inline(always)]
    pub(super) fn to_addends(self) -> ProjectiveAddends {
        ProjectiveAddends { numerators: AffineAddends::new(self.x, self.y, self.t), z: self.z.carry() }
    }

    #[inline(always)]
    pub(super) fn broadcast(&self, lane: usize) -> Self {
        let Self { x, y, z, t } = self;
        Self { x: x.broadcast(lane), y: y.broadcast(lane), z: z.broadcast(lane), t: t.broadcast(lane) }
    }

    /// Reads lane `i` from `table[indices[i]]`.
    #[inline(always)]
    pub(super) fn gather(table: &[StoredPoint], indices: &[u64; LANE_COUNT]) -> Self {
        let mut rows = [[Lanes::splat(0); LANE_COUNT]; 3];
        unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] {
            [rows[0][lane], rows[1][lane], rows[2][lane]] = table[indices[lane] as usize];
        });
        let [x0, x1, x2, x3, x4, y0, y1, y2] = Lanes::transpose(rows[0]);
        let [y3, y4, z0, z1, z2, z3, z4, t0] = Lanes::transpose(rows[1]);
        let [t1, t2, t3, t4, ..] = Lanes::transpose(rows[2]);
        Self {
            x: Unreduced([x0, x1, x2, x3, x4]),
            y: Unreduced([y0, y1, y2, y3, y4]),
            z: Unreduced([z0, z1, z2, z3, z4]),
            t: Unreduced([t0, t1, t2, t3, t4]),
        }
    }

    /// Writes lane `i` to `table[indices[i]]`.
    #[inline(always)]
    pub(super) fn scatter(&self, table: &mut [StoredPoint], indices: &[u64; LANE_COUNT]) {
        let (x, y, z, t) = (self.x.0, self.y.0, self.z.0, self.t.0);
        let first = Lanes::transpose([x[0], x[1], x[2], x[3], x[4], y[0], y[1], y[2]]);
        let second = Lanes::transpose([y[3], y[4], z[0], z[1], z[2], z[3], z[4], t[0]]);
        let third = Lanes::transpose([t[1], t[2], t[3], t[4], t[1], t[2], t[3], t[4]]);
        unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] {
            table[indices[lane] as usize] = [first[lane], second[lane], third[lane]];
        });
    }
}

impl AffineAddends {
    #[inline(always)]
    pub(super) fn new(x: Unreduced, y: Unreduced, t: Unreduced) -> Self {
        let twice_d_t = (t.carry() * Reduced::splat(TWICE_CURVE_D)).carry();
        Self { y_plus_x: (y + x).carry(), y_minus_x: (y - x).carry(), twice_d_t }
    }

    #[inline(always)]
    fn from_limbs(first: [Lanes; LANE_COUNT], second: [Lanes; LANE_COUNT]) -> Self {
        Self {
            y_plus_x: Reduced([first[0], first[1], first[2], first[3], first[4]]),
            y_minus_x: Reduced([first[5], first[6], first[7], second[0], second[1]]),
            twice_d_t: Reduced([second[2], second[3], second[4], second[5], second[6]]),
        }
    }

    /// Copies `addend` to every lane.
    #[inline(always)]
    pub(super) fn splat(addend: &StoredAddend) -> Self {
        let [mut first, mut second] = [[Lanes::splat(0); LANE_COUNT]; 2];
        unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7] {
            (first[i], second[i]) = (Lanes::splat(addend.0[0][i]), Lanes::splat(addend.0[1][i]));
        });
        Self::from_limbs(first, second)
    }

    #[inline(always)]
    pub(super) fn load(addends: [&StoredAddend; LANE_COUNT]) -> Self {
        let [mut first, mut second] = [[Lanes::splat(0); LANE_COUNT]; 2];
        unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] {
            first[lane] = Lanes::from_array(addends[lane].0[0]);
            second[lane] = Lanes::from_array(addends[lane].0[1]);
        });
        Self::from_limbs(Lanes::transpose(first), Lanes::transpose(second))
    }

    #[inline(always)]
    pub(super) fn store(&self) -> [StoredAddend; LANE_COUNT] {
        let (sum, difference, t) = (self.y_plus_x.0, self.y_minus_x.0, self.twice_d_t.0);
        let first = Lanes::transpose([
            sum[0],
            sum[1],
            sum[2],
            sum[3],
            sum[4],
            difference[0],
            difference[1],
            difference[2],
        ]);
        let second = Lanes::transpose([difference[3], difference[4], t[0], t[1], t[2], t[3], t[4], t[4]]);
        let mut addends = [StoredAddend([[0; LANE_COUNT]; 2]); LANE_COUNT];
        unroll!(lane in [0, 1, 2, 3, 4, 5, 6, 7] {
            addends[lane].0 = [first[lane].to_array(), second[lane].to_array()];
        });
        addends
    }
}

impl ProjectiveAddends {
    /// Reads lane `i` from `table[indices[i]]`, which [`Self::scatter`] wrote.
    #[inline(always)]
    pub(super) fn gather(table: &[StoredPoint], indices: &[u64; LANE_COUNT]) -> Self {
        let Points { x, y, z, t } = Points::gather(table, indices);
        let numerators =
            AffineAddends { y_plus_x: Reduced(x.0), y_minus_x: Reduced(y.0), twice_d_t: Reduced(t.0) };
        Self { numerators, z: Reduced(z.0) }
    }

    /// Writes lane `i` to `table[indices[i]]`.
    #[inline(always)]
    pub(super) fn scatter(&self, table: &mut [StoredPoint], indices: &[u64; LANE_COUNT]) {
        let AffineAddends { y_plus_x, y_minus_x, twice_d_t } = self.numerators;
        Points { x: y_plus_x.widen(), y: y_minus_x.widen(), z: self.z.widen(), t: twice_d_t.widen() }
            .scatter(table, indices);
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(super) fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        let (own, others) = (&self.numerators, &other.numerators);
        let numerators = AffineAddends {
            y_plus_x: own.y_plus_x.blend(mask, others.y_plus_x),
            y_minus_x: own.y_minus_x.blend(mask, others.y_minus_x),
            twice_d_t: own.twice_d_t.blend(mask, others.twice_d_t),
        };
        Self { numerators, z: self.z.blend(mask, other.z) }
    }
}
