//! Sorts accesses by record.

use crate::accesses::RecordAccess;

/// Below this length a comparison sort is faster.
const MIN_RADIX_LENGTH: usize = 256;
/// Three digits cover 134M records.
const DIGIT_BITS: usize = 9;
const BUCKET_COUNT: usize = 1 << DIGIT_BITS;

/// Sorts `accesses` by `record_index`. The sort is stable.
pub(crate) fn sort_by_record(accesses: &mut Vec<RecordAccess>) {
    if accesses.len() < MIN_RADIX_LENGTH {
        return accesses.sort_by_key(|access| access.record_index);
    }
    let used_bits = accesses.iter().fold(0, |bits, access| bits | access.record_index);
    let mut sorted = accesses.clone();
    for shift in (0..u32::BITS - used_bits.leading_zeros()).step_by(DIGIT_BITS) {
        let get_digit = |access: &RecordAccess| (access.record_index >> shift) as usize % BUCKET_COUNT;
        let mut positions = [0u32; BUCKET_COUNT];
        accesses.iter().for_each(|access| positions[get_digit(access)] += 1);
        positions.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for access in accesses.iter() {
            sorted[positions[get_digit(access)] as usize] = *access;
            positions[get_digit(access)] += 1;
        }
        std::mem::swap(accesses, &mut sorted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_result_equals_a_stable_sort_for_every_index_width() {
        for shift in 0..=32 {
            for length in [0, MIN_RADIX_LENGTH - 1, MIN_RADIX_LENGTH, 3000] {
                let mut accesses = Vec::from_iter((0..length as u32).map(|entry_index| RecordAccess {
                    record_index: (entry_index % 2000).wrapping_mul(2_654_435_761).unbounded_shr(shift),
                    entry_index,
                }));
                let mut expected = accesses.clone();
                expected.sort_by_key(|access| access.record_index);
                sort_by_record(&mut accesses);
                assert_eq!(accesses, expected);
            }
        }
    }
}
