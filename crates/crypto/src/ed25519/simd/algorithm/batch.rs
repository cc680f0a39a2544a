//! Decodes a batch once, and chooses between the combined equation and the individual equations.

use foldhash::{HashMap, HashMapExt};
use macro_rules_attribute::apply;
use rand::RngExt;

use super::LANE_COUNT;
use super::decompress::DecodedPoints;
use super::individual::verify_equations;
use super::multiscalar::{Term, has_small_order_sum};
use super::point::{AffineAddends, StoredAddend};
use super::root_cache::ROOT_CACHE;
use super::scalar::{Scalar, WideScalar};
use super::sha512::compute_challenges;
use crate::{SignatureCheck, VerdictScope};

/// After a large batch fails, parts of this size are checked, so that a few invalid signatures cost little.
const RETRY_BATCH_SIZE: usize = 128;
/// A smaller batch skips the cache, so that clients and idle validators do not allocate it.
const MIN_CACHED_BATCH_SIZE: usize = 128;

/// The encoding of the base point B, whose y is 4 / 5.
const BASE_POINT: [u8; 32] = {
    let mut encoding = [0x66; 32];
    encoding[0] = 0x58;
    encoding
};

/// The claim that 8 (R + h A - s B) is the identity, with valid encodings of R, A and s.
pub(super) struct Equation {
    /// The position in the batch, which is also the index of R in [`Batch::points`].
    index: usize,
    /// The index of A among the distinct keys.
    key_index: usize,
    /// h.
    challenge: Scalar,
    /// s.
    response: Scalar,
}

/// The decoded points of a batch: the R of each signature, each distinct key, and B.
pub(super) struct Batch {
    points: Vec<StoredAddend>,
    signature_count: usize,
}

/// Sets the element of `verdicts` of each valid signature in `checks` that `scope` covers.
#[apply(enable_features)]
pub(super) fn verify_batch(checks: &[SignatureCheck], verdicts: &mut [bool], scope: VerdictScope) {
    let (batch, equations) = Batch::decode(checks);
    batch.verify_with_retries(&equations, verdicts, scope);
}

/// Draws secret, independent weights of 126 bits.
pub(super) fn draw_weights() -> impl Iterator<Item = [u64; 2]> {
    let mut generator = rand::rng();
    std::iter::repeat_with(move || [generator.random(), generator.random::<u64>() >> 2])
}

impl Batch {
    /// A signature with an invalid encoding of R, A or s yields no equation.
    #[apply(enable_features)]
    pub(super) fn decode(checks: &[SignatureCheck]) -> (Self, Vec<Equation>) {
        let split_signature =
            |check: &SignatureCheck| bytemuck::must_cast::<_, [[u8; 32]; 2]>(check.signature.0);
        let mut encodings = Vec::with_capacity(2 * checks.len() + 1);
        encodings.extend(checks.iter().map(|check| split_signature(check)[0]));
        // The hasher is seeded randomly, because transactions choose the keys.
        let mut key_indices_by_key = HashMap::with_capacity(checks.len());
        let mut key_indices = Vec::with_capacity(checks.len());
        for check in checks {
            key_indices.push(*key_indices_by_key.entry(&check.public_key).or_insert_with(|| {
                encodings.push(check.public_key.0);
                encodings.len() - checks.len() - 1
            }));
        }
        encodings.push(BASE_POINT);
        let mut points = DecodedPoints::with_capacity(encodings.len());
        if checks.len() < MIN_CACHED_BATCH_SIZE {
            points.append_points(&encodings);
        } else {
            points.append_points(&encodings[..checks.len()]);
            points.append_keys(&encodings[checks.len()..], &ROOT_CACHE);
        }

        let mut equations = Vec::with_capacity(checks.len());
        for (group_index, group) in checks.chunks(LANE_COUNT).enumerate() {
            for (index, (check, hash)) in
                (group_index * LANE_COUNT..).zip(group.iter().zip(&compute_challenges(group)))
            {
                let key_index = key_indices[index];
                if points.is_on_curve[index]
                    && points.is_on_curve[checks.len() + key_index]
                    && let Some(response) = Scalar::from_canonical_bytes(split_signature(check)[1])
                {
                    equations.push(Equation { index, key_index, challenge: Scalar::reduce(hash), response });
                }
            }
        }
        (Self { points: points.addends, signature_count: checks.len() }, equations)
    }

    fn get_keys(&self) -> &[StoredAddend] {
        &self.points[self.signature_count..self.points.len() - 1]
    }

    fn get_base_point(&self) -> &StoredAddend {
        &self.points[self.points.len() - 1]
    }

    /// Returns whether all `equations` hold.
    #[apply(enable_features)]
    fn verify_with_retries(
        &self,
        equations: &[Equation],
        verdicts: &mut [bool],
        scope: VerdictScope,
    ) -> bool {
        if self.verify_combination(equations) {
            equations.iter().for_each(|equation| verdicts[equation.index] = true);
            true
        } else if equations.len() > 2 * RETRY_BATCH_SIZE {
            scope.retry_failed_batch(equations.chunks(RETRY_BATCH_SIZE), |part| {
                self.verify_with_retries(part, verdicts, scope)
            })
        } else {
            scope.retry_failed_batch(equations.chunks(LANE_COUNT), |group| {
                self.verify_individually(group, verdicts);
                group.iter().all(|equation| verdicts[equation.index])
            })
        }
    }

    /// Checks the sum of `equations`, each multiplied by a secret random 126-bit weight. It holds if they all
    /// hold, and otherwise with probability at most 2^-126. Equations with the same key share its term.
    #[apply(enable_features)]
    pub(super) fn verify_combination(&self, equations: &[Equation]) -> bool {
        let mut base_coefficient = WideScalar::default();
        let mut key_coefficients = vec![WideScalar::default(); self.get_keys().len()];
        let mut commitment_terms: Vec<Term> = Vec::with_capacity(equations.len());
        for (equation, weight) in equations.iter().zip(draw_weights()) {
            equation.response.accumulate_product(&weight, &mut base_coefficient);
            equation.challenge.accumulate_product(&weight, &mut key_coefficients[equation.key_index]);
            commitment_terms.push((&self.points[equation.index], Scalar([weight[0], weight[1], 0, 0])));
        }
        let mut full_terms: Vec<Term> = Vec::with_capacity(equations.len() + 1);
        full_terms.push((self.get_base_point(), Scalar::reduce(&base_coefficient).negate()));
        for (key, coefficient) in self.get_keys().iter().zip(&key_coefficients) {
            // This omits the keys that `equations` does not use, among them all that are not on the curve.
            if *coefficient != WideScalar::default() {
                full_terms.push((key, Scalar::reduce(coefficient)));
            }
        }
        has_small_order_sum(&full_terms, &commitment_terms)
    }

    /// `group` has 1 to 8 equations.
    #[apply(enable_features)]
    fn verify_individually(&self, group: &[Equation], verdicts: &mut [bool]) {
        let lanes: [&Equation; LANE_COUNT] = std::array::from_fn(|lane| group.get(lane).unwrap_or(&group[0]));
        let commitments = AffineAddends::load(lanes.map(|equation| &self.points[equation.index]));
        let keys = AffineAddends::load(lanes.map(|equation| &self.get_keys()[equation.key_index]));
        let valid_lanes = verify_equations(
            &commitments,
            (lanes.map(|equation| equation.challenge), &keys),
            (lanes.map(|equation| equation.response), &AffineAddends::splat(self.get_base_point())),
        );
        for (lane, equation) in group.iter().enumerate() {
            verdicts[equation.index] = valid_lanes >> lane & 1 == 1;
        }
    }
}
