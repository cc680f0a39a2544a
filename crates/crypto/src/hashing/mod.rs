//! BLAKE3 of many short inputs of any length. The `blake3` crate vectorizes only over whole 64-byte blocks of
//! inputs of one length, and a single short input is bound by the latency of its rounds.

#[cfg(target_arch = "x86_64")]
mod avx512;

use mesa_types::Hash;

/// Computes the BLAKE3 hash of each of `inputs`.
pub fn hash_inputs(inputs: &[&[u8]]) -> Vec<Hash> {
    hash_with_key(None, inputs)
}

/// Computes the keyed BLAKE3 hash of each of `inputs`.
pub fn hash_keyed_inputs(key: &[u8; 32], inputs: &[&[u8]]) -> Vec<Hash> {
    hash_with_key(Some(key), inputs)
}

/// Whether [`hash_inputs`] uses AVX-512 on this CPU.
pub fn has_avx512_hashing() -> bool {
    #[cfg(target_arch = "x86_64")]
    return avx512::is_supported();
    #[cfg(not(target_arch = "x86_64"))]
    false
}

fn hash_with_key(key: Option<&[u8; 32]>, inputs: &[&[u8]]) -> Vec<Hash> {
    #[cfg(target_arch = "x86_64")]
    if let Some(hashes) = avx512::try_hash_inputs(key, inputs) {
        return hashes;
    }
    inputs.iter().map(|input| hash_input(key, input)).collect()
}

fn hash_input(key: Option<&[u8; 32]>, input: &[u8]) -> Hash {
    Hash(key.map_or_else(|| blake3::hash(input), |key| blake3::keyed_hash(key, input)).into())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_length_and_input_count_matches_the_blake3_crate() {
        let mut random = StdRng::seed_from_u64(1);
        let bytes = Vec::from_iter((0..4096).map(|_| random.random::<u8>()));
        let mut cases = vec![Vec::from_iter((0..2100).map(|length| &bytes[length % 64..][..length]))];
        for input_count in 0..100 {
            let max_length = [64, 130, 1100][input_count % 3];
            let mut draw_input =
                || &bytes[random.random_range(0..1000)..][..random.random_range(0..=max_length)];
            cases.push(Vec::from_iter((0..input_count).map(|_| draw_input())));
        }
        let key = random.random();
        for inputs in cases {
            let expected = inputs.iter().map(|input| Hash(blake3::hash(input).into()));
            assert_eq!(hash_inputs(&inputs), Vec::from_iter(expected));
            let expected = inputs.iter().map(|input| Hash(blake3::keyed_hash(&key, input).into()));
            assert_eq!(hash_keyed_inputs(&key, &inputs), Vec::from_iter(expected));
        }
    }
}
