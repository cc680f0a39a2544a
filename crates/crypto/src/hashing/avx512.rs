//! BLAKE3 of 16 inputs of at most one chunk, one input per 32-bit lane.

use std::arch::x86_64::*;

use bytemuck::must_cast;
use mesa_types::Hash;

use super::hash_input;

const LANE_COUNT: usize = 16;
const BLOCK_BYTES: usize = 64;
const BLOCKS_PER_CHUNK: usize = 16;

const IV: [u32; 8] =
    [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19];
const CHUNK_START: i32 = 1;
const CHUNK_END: i32 = 2;
const ROOT: i32 = 8;
const KEYED_HASH: i32 = 16;

/// Returns `None` if the CPU lacks the instructions.
#[allow(unsafe_code, reason = "calls a function with target features")]
pub(super) fn try_hash_inputs(key: Option<&[u8; 32]>, inputs: &[&[u8]]) -> Option<Vec<Hash>> {
    // SAFETY: the closure runs only if the CPU has the features that `hash_inputs` enables.
    is_supported().then(|| unsafe { hash_inputs(key, inputs) })
}

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && !crate::cpu::is_avx512_disabled()
}

/// Groups the inputs by block count, so that few lanes are idle.
#[target_feature(enable = "avx512f,avx512bw")]
fn hash_inputs(key: Option<&[u8; 32]>, inputs: &[&[u8]]) -> Vec<Hash> {
    let mut hashes = vec![Hash::ZERO; inputs.len()];
    let mut groups = [([0; LANE_COUNT], 0); BLOCKS_PER_CHUNK];
    for (index, input) in inputs.iter().enumerate() {
        let Some((indexes, count)) = groups.get_mut(input.len().saturating_sub(1) / BLOCK_BYTES) else {
            hashes[index] = hash_input(key, input);
            continue;
        };
        indexes[*count] = index;
        *count = (*count + 1) % LANE_COUNT;
        if *count == 0 {
            hash_group(key, inputs, indexes, &mut hashes);
        }
    }
    let remainder = Vec::from_iter(groups.iter().flat_map(|(indexes, count)| &indexes[..*count]).copied());
    for indexes in remainder.rchunks(LANE_COUNT) {
        hash_group(key, inputs, indexes, &mut hashes);
    }
    hashes
}

/// Sets `hashes[i]` for each `i` in `indexes`, which has at most 16 elements.
#[target_feature(enable = "avx512f,avx512bw")]
fn hash_group(key: Option<&[u8; 32]>, inputs: &[&[u8]], indexes: &[usize], hashes: &mut [Hash]) {
    // An unused lane points at mapped memory, because a masked load from an unmapped page is slow.
    let (mut remainders, mut lengths) = ([&inputs[indexes[0]][..0]; LANE_COUNT], [0; LANE_COUNT]);
    for (lane, index) in indexes.iter().enumerate() {
        (remainders[lane], lengths[lane]) = (inputs[*index], inputs[*index].len() as u32);
    }
    let (key_words, mode_flag) = key.map_or((IV, 0), |key| (must_cast(*key), KEYED_HASH));
    let mut chaining_values = key_words.map(|word| must_cast([word; LANE_COUNT]));
    let mut remaining_lengths: __m512i = must_cast(lengths);
    let (mut active_lanes, mut flags) = (u16::MAX, _mm512_set1_epi32(mode_flag | CHUNK_START));
    let block_length = _mm512_set1_epi32(BLOCK_BYTES as i32);
    while active_lanes != 0 {
        let mut words = [_mm512_setzero_si512(); LANE_COUNT];
        for (row, remainder) in words.iter_mut().zip(&mut remainders) {
            *row = load_block(remainder);
            *remainder = &remainder[remainder.len().min(BLOCK_BYTES)..];
        }
        let last_lanes = _mm512_cmple_epi32_mask(remaining_lengths, block_length);
        flags = _mm512_mask_or_epi32(flags, last_lanes, flags, _mm512_set1_epi32(CHUNK_END | ROOT));
        let lengths = _mm512_min_epi32(remaining_lengths, block_length);
        let outputs = compress_blocks(&chaining_values, transpose_words(words), lengths, flags);
        for (value, output) in chaining_values.iter_mut().zip(outputs) {
            *value = _mm512_mask_blend_epi32(active_lanes, *value, output);
        }
        remaining_lengths = _mm512_sub_epi32(remaining_lengths, block_length);
        (active_lanes, flags) = (!last_lanes, _mm512_set1_epi32(mode_flag));
    }
    for (index, row) in indexes.iter().zip(transpose_words(must_cast([chaining_values; 2]))) {
        hashes[*index] = must_cast::<_, [Hash; 2]>(row)[0];
    }
}

/// Loads the first 64 of `bytes`, padded with zeros.
#[allow(unsafe_code, reason = "a masked load has no safe interface")]
#[target_feature(enable = "avx512f,avx512bw")]
#[inline]
fn load_block(bytes: &[u8]) -> __m512i {
    let mask = !u64::MAX.unbounded_shl(bytes.len().min(BLOCK_BYTES) as u32);
    // SAFETY: the instruction accesses only the bytes in `mask`, which are inside `bytes`.
    unsafe { _mm512_maskz_loadu_epi8(mask, bytes.as_ptr().cast()) }
}

/// Transposes a 16x16 matrix. Each step interleaves the two halves of the rows, which rotates the bits of an
/// element's row and column index by one.
#[target_feature(enable = "avx512f")]
#[inline]
fn transpose_words(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let low = must_cast([0u32, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    for _ in 0..4 {
        let previous = rows;
        for index in 0..LANE_COUNT / 2 {
            rows[2 * index] = _mm512_permutex2var_epi32(previous[index], low, previous[index + 8]);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(previous[index], high, previous[index + 8]);
        }
    }
    rows
}

/// The compression function with a chunk counter of 0.
#[target_feature(enable = "avx512f")]
#[inline]
fn compress_blocks(
    chaining_values: &[__m512i; 8],
    mut words: [__m512i; 16],
    lengths: __m512i,
    flags: __m512i,
) -> [__m512i; 8] {
    let [iv_0, iv_1, iv_2, iv_3, ..] = IV.map(|word| must_cast([word; LANE_COUNT]));
    let zero = _mm512_setzero_si512();
    let mut state: [__m512i; 16] =
        must_cast([*chaining_values, [iv_0, iv_1, iv_2, iv_3, zero, zero, lengths, flags]]);
    // Half of the function G on four columns or diagonals, whose instructions then overlap.
    macro_rules! mix_half {
        ($first:literal, $second:literal, $([$a:literal, $b:literal, $c:literal, $d:literal, $word:literal]),*) => {
            $(state[$a] = _mm512_add_epi32(_mm512_add_epi32(state[$a], words[$word]), state[$b]);)*
            $(state[$d] = _mm512_ror_epi32::<$first>(_mm512_xor_si512(state[$d], state[$a]));)*
            $(state[$c] = _mm512_add_epi32(state[$c], state[$d]);)*
            $(state[$b] = _mm512_ror_epi32::<$second>(_mm512_xor_si512(state[$b], state[$c]));)*
        };
    }
    for _ in 0..7 {
        mix_half!(16, 12, [0, 4, 8, 12, 0], [1, 5, 9, 13, 2], [2, 6, 10, 14, 4], [3, 7, 11, 15, 6]);
        mix_half!(8, 7, [0, 4, 8, 12, 1], [1, 5, 9, 13, 3], [2, 6, 10, 14, 5], [3, 7, 11, 15, 7]);
        mix_half!(16, 12, [0, 5, 10, 15, 8], [1, 6, 11, 12, 10], [2, 7, 8, 13, 12], [3, 4, 9, 14, 14]);
        mix_half!(8, 7, [0, 5, 10, 15, 9], [1, 6, 11, 12, 11], [2, 7, 8, 13, 13], [3, 4, 9, 14, 15]);
        let [w0, w1, w2, w3, w4, w5, w6, w7, w8, w9, w10, w11, w12, w13, w14, w15] = words;
        words = [w2, w6, w3, w10, w7, w0, w4, w13, w1, w11, w12, w5, w9, w14, w15, w8];
    }
    let mut outputs = [zero; 8];
    for (index, output) in outputs.iter_mut().enumerate() {
        *output = _mm512_xor_si512(state[index], state[index + 8]);
    }
    outputs
}
