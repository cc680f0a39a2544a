//! A stable radix sort by a `u32` key, for the lists of table indexes that every block produces.

const DIGIT_BITS: u32 = 9;
const BUCKET_COUNT: usize = 1 << DIGIT_BITS;
/// Below this length, clearing and summing the buckets costs more than a comparison sort.
const MIN_RADIX_LENGTH: usize = 64;

/// Sorts `items` by ascending key. Items with equal keys keep their order.
pub fn sort_by_index<T: Copy>(items: &mut Vec<T>, get_key: impl Fn(&T) -> u32) {
    if items.len() < MIN_RADIX_LENGTH {
        return items.sort_by_key(get_key);
    }
    let key_bit_count = u32::BITS - items.iter().fold(0, |bits, item| bits | get_key(item)).leading_zeros();
    let mut sorted = items.clone();
    for shift in (0..key_bit_count).step_by(DIGIT_BITS as usize) {
        let get_bucket = |item: &T| (get_key(item) >> shift) as usize % BUCKET_COUNT;
        let mut offsets = [0u32; BUCKET_COUNT];
        items.iter().for_each(|item| offsets[get_bucket(item)] += 1);
        let mut total = 0;
        for offset in &mut offsets {
            total += std::mem::replace(offset, total);
        }
        for item in items.iter() {
            let offset = &mut offsets[get_bucket(item)];
            sorted[*offset as usize] = *item;
            *offset += 1;
        }
        std::mem::swap(items, &mut sorted);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn order_matches_the_standard_stable_sort() {
        let mut rng = StdRng::seed_from_u64(1);
        for length in [0, 1, MIN_RADIX_LENGTH - 1, MIN_RADIX_LENGTH, 5000] {
            for max_key in [0, 1, 511, 512, 1 << 27, u32::MAX] {
                let mut actual: Vec<(u32, usize)> =
                    (0..length).map(|position| (rng.random_range(0..=max_key), position)).collect();
                let mut expected = actual.clone();
                expected.sort_by_key(|item| item.0);
                sort_by_index(&mut actual, |item| item.0);
                assert_eq!(actual, expected, "length {length}, max_key {max_key}");
            }
        }
    }
}
