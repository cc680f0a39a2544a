//! Sorts table indexes.

/// Below this length a comparison sort is faster.
const MIN_RADIX_LENGTH: usize = 256;
/// Three digits cover 134M records.
const DIGIT_BITS: usize = 9;
const BUCKET_COUNT: usize = 1 << DIGIT_BITS;

/// Sorts `indexes` and removes repeats.
pub(crate) fn sort_distinct(indexes: &mut Vec<u32>) {
    if indexes.len() < MIN_RADIX_LENGTH {
        indexes.sort_unstable();
    } else {
        let bit_count = u32::BITS - indexes.iter().fold(0, |bits, index| bits | index).leading_zeros();
        let mut sorted = vec![0; indexes.len()];
        for shift in (0..bit_count).step_by(DIGIT_BITS) {
            let get_digit = |index: u32| (index >> shift) as usize % BUCKET_COUNT;
            let mut positions = [0u32; BUCKET_COUNT];
            indexes.iter().for_each(|index| positions[get_digit(*index)] += 1);
            positions.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
            for &index in indexes.iter() {
                sorted[positions[get_digit(index)] as usize] = index;
                positions[get_digit(index)] += 1;
            }
            std::mem::swap(indexes, &mut sorted);
        }
    }
    indexes.dedup();
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_result_is_the_ordered_set_for_every_index_width() {
        for shift in 0..=32 {
            for length in [0, MIN_RADIX_LENGTH - 1, MIN_RADIX_LENGTH, 3000] {
                let scrambled = (0..length as u32).map(|value| (value % 2000).wrapping_mul(2_654_435_761));
                let mut indexes = Vec::from_iter(scrambled.map(|value| value.unbounded_shr(shift)));
                let expected = Vec::from_iter(BTreeSet::from_iter(indexes.iter().copied()));
                sort_distinct(&mut indexes);
                assert_eq!(indexes, expected);
            }
        }
    }
}
