//! Multiscalar multiplication with one window per lane, by Pippenger's bucket method or, for few terms, by Straus's.
//!
//! A scalar has two halves of 128 bits, and lane `i` owns bits `16 i` to `16 i + 15` of a half. Those 16 bits
//! are split into two to four signed windows. One vector addition adds a point to a bucket of eight different
//! windows, so lanes never conflict and nothing is sorted. Straus's method instead adds eight multiples of the point
//! from a table, and has no buckets to sum.

use macro_rules_attribute::apply;

use super::lanes::Lanes;
use super::point::{AffineAddends, Points, ProjectiveAddends, StoredAddend, StoredPoint};
use super::scalar::Scalar;
use super::{LANE_COUNT, LaneMask};

const LANE_INDICES: [u64; LANE_COUNT] = [0, 1, 2, 3, 4, 5, 6, 7];

/// The ways to split a lane's 16 bits into window widths, most significant first.
const WINDOW_PLANS: [&[u32]; 3] = [&[4, 4, 4, 4], &[6, 5, 5], &[8, 8]];

/// Up to this many terms, tables of multiples cost less than the sums of the buckets.
const MAX_TABLE_TERMS: usize = 44;
const TABLE_PLAN: &[u32] = &[4, 4, 4, 4];
/// The multiples 0 to 8 of one point.
const TABLE_LENGTH: usize = 9;

/// A point and its coefficient.
pub(super) type Term<'a> = (&'a StoredAddend, Scalar);

/// A point and the recoded 16-bit chunks of its coefficient.
type RecodedTerm<'a> = (&'a StoredAddend, [u16; 16]);

/// Whether 8 times the sum of all terms is the identity. The coefficients of `short_terms` are below 2^126.
#[apply(enable_features)]
pub(super) fn has_small_order_sum(full_terms: &[Term], short_terms: &[Term]) -> bool {
    let term_counts = [full_terms.len() + short_terms.len(), full_terms.len()];
    let uses_tables = term_counts[0] <= MAX_TABLE_TERMS;
    let [low_plan, high_plan] = if uses_tables { [TABLE_PLAN; 2] } else { term_counts.map(choose_plan) };
    let offset = bytemuck::must_cast([low_plan, high_plan].map(|plan| [compute_offset(plan); LANE_COUNT]));
    // An offset is below 2^127 + 2^125, so a short coefficient does not carry into the high half.
    let terms: Vec<RecodedTerm> =
        full_terms.iter().chain(short_terms).map(|(point, scalar)| (*point, scalar.recode(offset))).collect();
    debug_assert!(
        terms[full_terms.len()..].iter().all(|(_, chunks)| chunks[8..] == [compute_offset(high_plan); 8]),
        "a short coefficient has a digit in the high half"
    );

    let halves = [(&terms[..], low_plan), (&terms[..full_terms.len()], high_plan)];
    let (mut half_sums, mut buckets) = ([Points::build_identity(); 2], Vec::new());
    let multiples = uses_tables.then(|| build_multiples(&terms));
    for (half, ((terms, plan), sums)) in halves.into_iter().zip(&mut half_sums).enumerate() {
        let mut shift = 16;
        for &width in plan {
            if shift < 16 {
                *sums = sums.double_repeatedly(width);
            }
            shift -= width;
            let window = Window { half, shift, width };
            if let Some(multiples) = &multiples {
                add_multiples(terms, window, multiples, sums);
            } else {
                fill_buckets(terms, window, &mut buckets);
                *sums = sums.add(&sum_buckets(&buckets));
            }
        }
    }
    // Lane `i` of half `h` has the weight 2^(128 h + 16 i).
    let mut sums = half_sums[1].broadcast(LANE_COUNT - 1);
    for chunk in (0..2 * LANE_COUNT - 1).rev() {
        sums =
            sums.double_broadcast_point(16).add(&half_sums[chunk / LANE_COUNT].broadcast(chunk % LANE_COUNT));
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

/// Returns a table of multiples for each of `terms`.
#[apply(enable_features)]
#[inline(never)]
fn build_multiples(terms: &[RecodedTerm]) -> Vec<StoredPoint> {
    let mut tables = vec![[Lanes::splat(0); 3]; terms.len().next_multiple_of(LANE_COUNT) * TABLE_LENGTH];
    for (group, tables) in terms.chunks(LANE_COUNT).zip(tables.chunks_mut(LANE_COUNT * TABLE_LENGTH)) {
        let points = AffineAddends::load(std::array::from_fn(|lane| group.get(lane).unwrap_or(&group[0]).0));
        let mut multiples = Points::build_identity();
        for magnitude in 0..TABLE_LENGTH as u64 {
            if magnitude > 0 {
                multiples = multiples.add_affine(&points, 0);
            }
            multiples
                .to_addends()
                .scatter(tables, &LANE_INDICES.map(|lane| lane * TABLE_LENGTH as u64 + magnitude));
        }
    }
    tables
}

/// Adds to `sums` each point, multiplied by its digits in `window`.
#[apply(enable_features)]
#[inline(never)]
fn add_multiples(terms: &[RecodedTerm], window: Window, tables: &[StoredPoint], sums: &mut Points) {
    for ((_, chunks), table) in terms.iter().zip(tables.chunks(TABLE_LENGTH)) {
        let (magnitudes, negate) = window.extract_digits(chunks);
        *sums = sums.add_projective(&ProjectiveAddends::gather(table, &magnitudes.to_array()), negate);
    }
}

/// The bits `shift..shift + width` of the eight chunks of `half`.
#[derive(Clone, Copy)]
struct Window {
    half: usize,
    shift: u32,
    width: u32,
}

impl Window {
    /// Returns each lane's digit's magnitude, and the lanes whose digit is negative.
    #[inline(always)]
    fn extract_digits(self, chunks: &[u16; 16]) -> (Lanes, LaneMask) {
        let chunks = chunks.as_chunks::<LANE_COUNT>().0[self.half];
        let values = Lanes::from_array(chunks.map(u64::from)).shift_right_by(self.shift);
        let digits = (values & Lanes::splat((1 << self.width) - 1)) - Lanes::splat(1 << (self.width - 1));
        (digits.compute_absolute(), digits.find_negative())
    }
}

#[inline(always)]
fn compute_bucket_indices(magnitudes: Lanes) -> [u64; LANE_COUNT] {
    (magnitudes.shift_left::<3>() + Lanes::from_array(LANE_INDICES)).to_array()
}

/// Adds each point to the bucket of its digit's magnitude. Bucket 0 is written and never read.
#[apply(enable_features)]
#[inline(never)]
fn fill_buckets(terms: &[RecodedTerm], window: Window, buckets: &mut Vec<StoredPoint>) {
    let mut identity = [[Lanes::splat(0); 3]];
    Points::build_identity().scatter(&mut identity, &[0; LANE_COUNT]);
    buckets.clear();
    buckets.resize(((1 << (window.width - 1)) + 1) * LANE_COUNT, identity[0]);
    let buckets = buckets.as_mut_slice();
    for (point, chunks) in terms {
        let (magnitudes, negate) = window.extract_digits(chunks);
        let indices = compute_bucket_indices(magnitudes);
        Points::gather(buckets, &indices)
            .add_affine(&AffineAddends::splat(point), negate)
            .scatter(buckets, &indices);
    }
}

/// Computes the sum of the buckets, each multiplied by its magnitude, as a sum of suffix sums.
#[apply(enable_features)]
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
