//! A radix sort of index entries. The first pass splits them into buckets, which are then sorted in the CPU cache.

const DIGIT_BITS: u32 = 11;
/// A shorter bucket is not worth the fixed cost of a radix pass.
const MIN_RADIX_LENGTH: usize = 256;

/// Sorts `entries`, whose ordinals ascend, into `sorted`. Each pass is stable, so only the keys need sorting.
pub(super) fn sort_entries(entries: &[u64], sorted: &mut Vec<u64>, scratch: &mut Vec<u64>) {
    sorted.resize(entries.len(), 0);
    let mut start = 0;
    for end in sort_by_digit(entries, sorted, u64::BITS - DIGIT_BITS).map(|end| end as usize) {
        let bucket = &mut sorted[std::mem::replace(&mut start, end)..end];
        if bucket.len() < MIN_RADIX_LENGTH {
            bucket.sort_unstable();
            continue;
        }
        scratch.resize(bucket.len(), 0);
        sort_by_digit(bucket, scratch, u32::BITS);
        sort_by_digit(scratch, bucket, u32::BITS + DIGIT_BITS);
    }
}

/// Copies `source` to `target` in the order of the digit at bit `shift`. Returns the end offset of each digit.
fn sort_by_digit(source: &[u64], target: &mut [u64], shift: u32) -> [u32; 1 << DIGIT_BITS] {
    let get_digit = |entry: u64| (entry >> shift) as usize % (1 << DIGIT_BITS);
    let (mut offsets, mut total) = ([0; _], 0);
    source.iter().for_each(|entry| offsets[get_digit(*entry)] += 1);
    offsets.iter_mut().for_each(|count| total += std::mem::replace(count, total));
    for &entry in source {
        let offset = &mut offsets[get_digit(entry)];
        target[*offset as usize] = entry;
        *offset += 1;
    }
    offsets
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::keys::pack_entry;

    #[test]
    fn the_result_matches_a_comparison_sort_for_short_and_long_buckets() {
        let (mut sorted, mut scratch) = (Vec::new(), Vec::new());
        for entry_count in [100_000, 300, 1, 0] {
            let get_key = |ordinal: u32| ordinal.wrapping_mul(0x9E37_79B9) >> (ordinal % 4 * 9);
            let mut entries: Vec<_> =
                (0..entry_count).map(|ordinal| pack_entry(get_key(ordinal), ordinal)).collect();
            sort_entries(&entries, &mut sorted, &mut scratch);
            entries.sort_unstable();
            assert!(sorted == entries, "{entry_count} entries");
        }
    }
}
