//! BLAKE3 of many short messages, one per SIMD lane.
//!
//! The library hashes several inputs at once only if their length is a multiple of 64 bytes, which receipts and
//! transaction bodies are not. Messages of more than one chunk are still passed to the library.

use pulp::{Simd, WithSimd};

use crate::cpu::KERNELS;
use crate::prefetch::prefetch_slice;
use crate::{Hash, ZERO};

const LANE_COUNT: usize = 16;
const BLOCK_BYTES: usize = 64;
const CHUNK_BLOCKS: usize = 16;
/// Fewer messages than this are hashed faster one at a time.
const MIN_USED_LANES: usize = 3;
/// In messages. Receipts come from the cache of another core.
const PREFETCH_DISTANCE: usize = 24;

pub const BLAKE3_IV: [u32; 8] =
    [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19];
pub const CHUNK_START: u8 = 1;
pub const CHUNK_END_AND_ROOT: u8 = 2 | 8;
const KEYED_HASH: u8 = 16;

/// One word of each message.
type Lanes = [u32; LANE_COUNT];

/// Returns the hash of `get_message(i)` for each `i` below `count`, keyed if there is a `key`.
pub fn hash_messages<'a>(
    key: Option<&Hash>,
    count: usize,
    get_message: impl Fn(usize) -> &'a [u8],
) -> Vec<Hash> {
    let arch = KERNELS.messages;
    let mut hashes = vec![ZERO; count];
    let mut hash_group = |indexes: &[usize]| {
        if indexes.len() < MIN_USED_LANES {
            return indexes.iter().for_each(|&index| hashes[index] = hash_message(key, get_message(index)));
        }
        let messages = std::array::from_fn(|lane| get_message(indexes[lane.min(indexes.len() - 1)]));
        let words = arch.dispatch(MessageGroup { key, messages: &messages });
        for (lane, &index) in indexes.iter().enumerate() {
            hashes[index] = bytemuck::cast(std::array::from_fn::<u32, 8, _>(|word| words[word][lane]));
        }
    };
    // Messages wait here, by block count, until they fill the lanes.
    let mut queues = [([0; LANE_COUNT], 0); CHUNK_BLOCKS];
    for index in 0..count {
        let Some((indexes, length)) = queues.get_mut(count_blocks(get_message(index)) - 1) else {
            hash_group(&[index]);
            continue;
        };
        prefetch_slice(get_message((index + PREFETCH_DISTANCE).min(count - 1)));
        indexes[*length] = index;
        *length = (*length + 1) % LANE_COUNT;
        if *length == 0 {
            hash_group(indexes);
        }
    }
    queues.iter().for_each(|(indexes, length)| hash_group(&indexes[..*length]));
    hashes
}

/// Equals `blake3::keyed_hash`, in half of its time.
#[inline]
pub fn hash_keyed_block(key: &Hash, block: &[u8; BLOCK_BYTES]) -> Hash {
    let mut words: [u32; 8] = bytemuck::cast(*key);
    KERNELS.tree_nodes.compress_in_place(
        &mut words,
        block,
        BLOCK_BYTES as u8,
        0,
        KEYED_HASH | CHUNK_START | CHUNK_END_AND_ROOT,
    );
    bytemuck::cast(words)
}

fn hash_message(key: Option<&Hash>, message: &[u8]) -> Hash {
    key.map_or_else(|| blake3::hash(message), |key| blake3::keyed_hash(key, message)).into()
}

fn count_blocks(message: &[u8]) -> usize {
    message.len().div_ceil(BLOCK_BYTES).max(1)
}

/// Messages with the same block count, which is at most `CHUNK_BLOCKS`.
struct MessageGroup<'a> {
    key: Option<&'a Hash>,
    messages: &'a [&'a [u8]; LANE_COUNT],
}

impl WithSimd for MessageGroup<'_> {
    type Output = [Lanes; 8];

    // This and the functions below are inlined into `Arch::dispatch`, which enables the CPU's widest vectors.
    #[inline(always)]
    fn with_simd<S: Simd>(self, _: S) -> Self::Output {
        let key_words: [u32; 8] = self.key.map_or(BLAKE3_IV, |key| bytemuck::cast(*key));
        let mut chaining_values = key_words.map(|word| [word; LANE_COUNT]);
        let block_count = count_blocks(self.messages[0]);
        for block_index in 0..block_count {
            let (mut blocks, mut lengths) = ([[0u32; 16]; LANE_COUNT], [0; LANE_COUNT]);
            for lane in 0..LANE_COUNT {
                let (block, remaining) = (
                    bytemuck::bytes_of_mut(&mut blocks[lane]),
                    &self.messages[lane][block_index * BLOCK_BYTES..],
                );
                match remaining.first_chunk::<BLOCK_BYTES>() {
                    Some(full_block) => block.copy_from_slice(full_block),
                    None => block[..remaining.len()].copy_from_slice(remaining),
                }
                lengths[lane] = remaining.len().min(BLOCK_BYTES) as u32;
            }
            let words = transpose_blocks(blocks);
            let flags = (u8::from(self.key.is_some()) * KEYED_HASH)
                | (u8::from(block_index == 0) * CHUNK_START)
                | (u8::from(block_index + 1 == block_count) * CHUNK_END_AND_ROOT);
            compress_lanes(&mut chaining_values, &words, &lengths, flags.into());
        }
        chaining_values
    }
}

/// Each pass moves the even words before the odd ones, which compiles to shuffles. A direct transposition compiles to
/// gathers, which are slower.
#[inline(always)]
fn transpose_blocks(mut words: [Lanes; 16]) -> [Lanes; 16] {
    for _ in 0..4 {
        let inputs = words;
        let (even_words, odd_words) = words.as_flattened_mut().split_at_mut(128);
        for (index, pair) in inputs.as_flattened().as_chunks::<2>().0.iter().enumerate() {
            (even_words[index], odd_words[index]) = (pair[0], pair[1]);
        }
    }
    words
}

/// The compression function with counter 0. The compiler vectorizes the loop over the lanes.
#[inline(always)]
fn compress_lanes(chaining_values: &mut [Lanes; 8], words: &[Lanes; 16], lengths: &Lanes, flags: u32) {
    for lane in 0..LANE_COUNT {
        let (mut state, mut block) = ([0; 16], [0; 16]);
        for index in 0..8 {
            state[index] = chaining_values[index][lane];
        }
        state[8..12].copy_from_slice(&BLAKE3_IV[..4]);
        (state[14], state[15]) = (lengths[lane], flags);
        for index in 0..16 {
            block[index] = words[index][lane];
        }
        // A loop over the seven rounds would not be unrolled, which prevents the vectorization.
        run_round(&mut state, &mut block);
        run_round(&mut state, &mut block);
        run_round(&mut state, &mut block);
        run_round(&mut state, &mut block);
        run_round(&mut state, &mut block);
        run_round(&mut state, &mut block);
        run_round(&mut state, &mut block);
        for index in 0..8 {
            chaining_values[index][lane] = state[index] ^ state[index + 8];
        }
    }
}

/// Mixes the columns and the diagonals of `state`, and permutes `block` for the next round.
#[inline(always)]
fn run_round(state: &mut [u32; 16], block: &mut [u32; 16]) {
    let m = *block;
    mix_words(state, [0, 4, 8, 12], m[0], m[1]);
    mix_words(state, [1, 5, 9, 13], m[2], m[3]);
    mix_words(state, [2, 6, 10, 14], m[4], m[5]);
    mix_words(state, [3, 7, 11, 15], m[6], m[7]);
    mix_words(state, [0, 5, 10, 15], m[8], m[9]);
    mix_words(state, [1, 6, 11, 12], m[10], m[11]);
    mix_words(state, [2, 7, 8, 13], m[12], m[13]);
    mix_words(state, [3, 4, 9, 14], m[14], m[15]);
    *block = [
        m[2], m[6], m[3], m[10], m[7], m[0], m[4], m[13], m[1], m[11], m[12], m[5], m[9], m[14], m[15], m[8],
    ];
}

#[inline(always)]
fn mix_words(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first_word: u32, second_word: u32) {
    for (word, d_rotation, b_rotation) in [(first_word, 16, 12), (second_word, 8, 7)] {
        state[a] = state[a].wrapping_add(word).wrapping_add(state[b]);
        state[d] = (state[d] ^ state[a]).rotate_right(d_rotation);
        state[c] = state[c].wrapping_add(state[d]);
        state[b] = (state[b] ^ state[c]).rotate_right(b_rotation);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_match_the_library_at_every_length() {
        let bytes: Vec<u8> = (0..4000u32).map(|index| (index * index % 251) as u8).collect();
        for key in [None, Some(&[9; 32])] {
            for count in [0, 1, 40, 100, 2200] {
                // The lengths are a permutation of 0 to 1099.
                let get_message = |index: usize| &bytes[index..][..index * 37 % 1100];
                let expected: Vec<Hash> =
                    (0..count).map(|index| hash_message(key, get_message(index))).collect();
                assert_eq!(hash_messages(key, count, get_message), expected, "count {count}");
            }
        }
    }
}
