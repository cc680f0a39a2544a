//! Multiscalar multiplication by Pippenger's bucket method, with one window per lane.
//!
//! A scalar has two halves of 128 bits, and lane `i` owns bits `16 i` to `16 i + 15` of a half. Those 16 bits
//! are split into two to four signed windows. One vector addition adds a point to a bucket of eight different
//! windows, so lanes never conflict and nothing is sorted.

use super::lanes::{LANE_COUNT, LaneMask, Lanes};
use super::point::{AffineAddends, Points, StoredAddend, StoredPoint};
use super::scalar::Scalar;

const LANE_INDICES: [u64; LANE_COUNT] = [0, 1, 2, 3, 4, 5, 6, 7];

/// The ways to split a lane's 16 bits into window widths, most significant first.
const WINDOW_PLANS: [&[u32]; 4] = [&[3, 3, 3, 3, 4], &[4, 4, 4, 4], &[6, 5, 5], &[8, 8]];

/// A point and its coefficient.
pub(super) type Term<'a> = (&'a StoredAddend, Scalar);

/// A point and the recoded 16-bit chunks of its coefficient.
type RecodedTerm<'a> = (&'a StoredAddend, [u16; 16]);

/// Whether 8 times the sum of all terms is the identity. The coefficients of `short_terms` are below 2^126.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub(super) fn has_small_order_sum(full_terms: &[Term], short_terms: &[Term]) -> bool {
    let low_plan = choose_plan(full_terms.len() + short_terms.len());
    let high_plan = choose_plan(full_terms.len());
    let offset = bytemuck::must_cast([low_plan, high_plan].map(|plan| [compute_offset(plan); LANE_COUNT]));
    // An offset is below 2^127 + 2^125, so a short coefficient does not carry into the high half.
    let terms: Vec<RecodedTerm> =
        full_terms.iter().chain(short_terms).map(|(point, scalar)| (*point, scalar.recode(offset))).collect();
    debug_assert!(
        terms[full_terms.len()..].iter().all(|(_, chunks)| chunks[8..] == [compute_offset(high_plan); 8]),
        "a short coefficient has a digit in the high half"
    );

    let mut buckets = Vec::new();
    let low_sums = sum_half(&terms, 0, low_plan, &mut buckets);
    let high_sums = sum_half(&terms[..full_terms.len()], 1, high_plan, &mut buckets);
    let mut sums = high_sums.double_repeatedly(128).add(&low_sums);
    for distance in [1, 2, 4] {
        let upper_sums = sums.permute(Lanes::from_array(LANE_INDICES) + Lanes::splat(distance.into()));
        sums = upper_sums.double_repeatedly(16 * distance).add(&sums);
    }
    sums.find_small_order() & 1 == 1
}

/// Minimizes field multiplications: 8 per term, including its transposition, and 18 per bucket, in each window.
fn choose_plan(term_count: usize) -> &'static [u32] {
    let compute_cost =
        |plan: &&[u32]| plan.iter().map(|width| 8 * term_count + (18 << (width - 1))).sum::<usize>();
    WINDOW_PLANS.into_iter().min_by_key(compute_cost).expect("WINDOW_PLANS is not empty")
}

/// Sets the top bit of each window.
fn compute_offset(plan: &[u32]) -> u16 {
    plan.iter().fold(0, |offset, width| offset << width | 1 << (width - 1))
}

/// Computes in lane `i` the sum of the points, each multiplied by the digits of chunk `8 * half + i`.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn sum_half(terms: &[RecodedTerm], half: usize, plan: &[u32], buckets: &mut Vec<StoredPoint>) -> Points {
    let mut sums = Points::build_identity();
    let mut shift = 16;
    for &width in plan {
        shift -= width;
        fill_buckets(terms, Window { half, shift, width }, buckets);
        sums = sums.double_repeatedly(width).add(&sum_buckets(buckets));
    }
    sums
}

/// The bits `shift..shift + width` of the eight chunks of `half`.
#[derive(Clone, Copy)]
struct Window {
    half: usize,
    shift: u32,
    width: u32,
}

impl Window {
    /// Returns each lane's bucket index, and the lanes whose digit is negative.
    #[inline(always)]
    fn locate_buckets(self, chunks: &[u16; 16]) -> ([u64; LANE_COUNT], LaneMask) {
        let chunks = chunks.as_chunks::<LANE_COUNT>().0[self.half];
        let values = Lanes::from_array(chunks.map(u64::from)).shift_right_by(self.shift);
        let digits = (values & Lanes::splat((1 << self.width) - 1)) - Lanes::splat(1 << (self.width - 1));
        (compute_bucket_indices(digits.compute_absolute()), digits.find_negative())
    }
}

#[inline(always)]
fn compute_bucket_indices(magnitudes: Lanes) -> [u64; LANE_COUNT] {
    (magnitudes.shift_left::<3>() + Lanes::from_array(LANE_INDICES)).to_array()
}

/// Adds each point to the bucket of its digit's magnitude. Bucket 0 is written and never read.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
#[inline(never)]
fn fill_buckets(terms: &[RecodedTerm], window: Window, buckets: &mut Vec<StoredPoint>) {
    let mut identity = [[Lanes::splat(0); 3]];
    Points::build_identity().scatter(&mut identity, &[0; LANE_COUNT]);
    buckets.clear();
    buckets.resize(((1 << (window.width - 1)) + 1) * LANE_COUNT, identity[0]);
    let buckets = buckets.as_mut_slice();
    for (point, chunks) in terms {
        let (indices, negate) = window.locate_buckets(chunks);
        Points::gather(buckets, &indices)
            .add_affine(&AffineAddends::splat(point), negate)
            .scatter(buckets, &indices);
    }
}

/// Computes the sum of the buckets, each multiplied by its magnitude, as a sum of suffix sums.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
#[inline(never)]
fn sum_buckets(buckets: &[StoredPoint]) -> Points {
    let largest_magnitude = (buckets.len() / LANE_COUNT - 1) as u64;
    let mut suffix_sums = Points::gather(buckets, &compute_bucket_indices(Lanes::splat(largest_magnitude)));
    let mut sums = suffix_sums;
    for magnitude in (1..largest_magnitude).rev() {
        suffix_sums =
            suffix_sums.add(&Points::gather(buckets, &compute_bucket_indices(Lanes::splat(magnitude))));
        sums = sums.add(&suffix_sums);
    }
    sums
}
