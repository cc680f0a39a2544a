//! BLAKE3 over many fixed-size inputs at once, one input per SIMD lane.

use blake3::IncrementCounter;
use blake3::platform::Platform;
use bytemuck::Pod;
use mesa_types::Hash;

/// The maximum number of inputs per call: the widest SIMD width.
pub(crate) const BATCH_SIZE: usize = 16;
/// The length of four Merkle siblings.
pub(crate) const NODE_BYTES: usize = 128;

const IV: [u32; 8] =
    [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;

/// Sets `outputs[i]` to `H(inputs[i])`, or to `ZERO` if that input is all zero. Later outputs are overwritten.
pub(crate) fn hash_batch<const N: usize>(inputs: &[[u8; N]], outputs: &mut [Hash; BATCH_SIZE]) {
    let mut references = [&[0; N]; BATCH_SIZE];
    references.iter_mut().zip(inputs).for_each(|(reference, input)| *reference = input);
    // The library hashes a remainder in groups of 8, 4, 2 and 1, each of which takes as long as a full group.
    Platform::detect().hash_many(
        &references[..inputs.len().next_power_of_two()],
        &IV,
        0,
        IncrementCounter::No,
        0,
        CHUNK_START,
        CHUNK_END | ROOT,
        bytemuck::cast_slice_mut(outputs),
    );
    for (input, output) in inputs.iter().zip(outputs) {
        if input.as_chunks::<8>().0.iter().all(|word| *word == [0; 8]) {
            *output = Hash::ZERO;
        }
    }
}

/// Computes the leaves of at most [`BATCH_SIZE`] records that are not their own leaves.
pub(crate) fn hash_records<R: Pod>(records: impl Iterator<Item = R>, leaves: &mut [Hash]) {
    match size_of::<R>() {
        ..=64 => hash_padded::<R, 64>(records, leaves),
        _ => hash_padded::<R, 128>(records, leaves),
    }
}

fn hash_padded<R: Pod, const N: usize>(records: impl Iterator<Item = R>, leaves: &mut [Hash]) {
    let mut inputs = [[0; N]; BATCH_SIZE];
    for (input, record) in inputs.iter_mut().zip(records) {
        input[..size_of::<R>()].copy_from_slice(bytemuck::bytes_of(&record));
    }
    let mut outputs = [Hash::ZERO; BATCH_SIZE];
    hash_batch(&inputs[..leaves.len()], &mut outputs);
    leaves.copy_from_slice(&outputs[..leaves.len()]);
}
