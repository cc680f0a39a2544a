//! CRC-32C, the checksum of every stored format.

use crc_fast::{CrcAlgorithm, Digest};

pub(crate) fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Returns the checksum of the bytes that have `checksum`, followed by `bytes`.
pub(crate) fn extend_checksum(checksum: u32, bytes: &[u8]) -> u32 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, u64::from(!checksum));
    digest.update(bytes);
    digest.finalize() as u32
}

/// Returns the little-endian value to XOR into the first 4 of `byte_count` bytes, to XOR `difference` into their checksum.
pub(crate) fn compute_prefix(difference: u32, byte_count: usize) -> u32 {
    const POLYNOMIAL: u32 = 0x82F6_3B78;
    let unshift_bit = |state: u32, _| (state ^ ((state >> 31) * POLYNOMIAL)) << 1 | state >> 31;
    (0..8 * byte_count).fold(difference, unshift_bit)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn extend_bitwise(checksum: u32, bytes: &[u8]) -> u32 {
        let shift_bit = |state: u32, _| (state >> 1) ^ ((state & 1) * 0x82F6_3B78);
        !bytes.iter().fold(!checksum, |state, byte| (0..8).fold(state ^ u32::from(*byte), shift_bit))
    }

    #[test]
    fn checksums_match_the_bitwise_definition_at_every_length_and_alignment() {
        assert_eq!(compute_checksum(b"123456789"), 0xE306_9283);
        let bytes: Vec<u8> =
            (0..70_000u32).map(|index| (index.wrapping_mul(0x9E37_79B9) >> 24) as u8).collect();
        for length in (0..1500).chain([4088, 65_537]) {
            let (bytes, seed) = (&bytes[length % 67..][..length], length as u32);
            assert_eq!(compute_checksum(bytes), extend_bitwise(0, bytes), "length {length}");
            assert_eq!(extend_checksum(seed, bytes), extend_bitwise(seed, bytes), "length {length}");
        }
    }
}
