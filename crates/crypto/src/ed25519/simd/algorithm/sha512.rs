//! SHA-512 (FIPS 180-4) of eight 102-byte inputs `R || A || message`, each of which fits one block.

use macro_rules_attribute::apply;
use mesa_types::signing::SIGNED_MESSAGE_LENGTH;

use super::LANE_COUNT;
use super::lanes::Lanes;
use crate::SignatureCheck;

const INPUT_LENGTH: usize = 64 + SIGNED_MESSAGE_LENGTH;

const INITIAL_STATE: [u64; 8] = [
    0x6a09e667f3bcc908,
    0xbb67ae8584caa73b,
    0x3c6ef372fe94f82b,
    0xa54ff53a5f1d36f1,
    0x510e527fade682d1,
    0x9b05688c2b3e6c1f,
    0x1f83d9abfb41bd6b,
    0x5be0cd19137e2179,
];

#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc,
    0x3956c25bf348b538, 0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118,
    0xd807aa98a3030242, 0x12835b0145706fbe, 0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2,
    0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235, 0xc19bf174cf692694,
    0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5,
    0x983e5152ee66dfab, 0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4,
    0xc6e00bf33da88fc2, 0xd5a79147930aa725, 0x06ca6351e003826f, 0x142929670a0e6e70,
    0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed, 0x53380d139d95b3df,
    0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30,
    0xd192e819d6ef5218, 0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8,
    0x19a4c116b8d2d0c8, 0x1e376c085141ab53, 0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8,
    0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373, 0x682e6ff3d6b2b8a3,
    0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b,
    0xca273eceea26619c, 0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178,
    0x06f067aa72176fba, 0x0a637dc5a2c898a6, 0x113f9804bef90dae, 0x1b710b35131c471b,
    0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc, 0x431d67c49c100d4c,
    0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

/// Hashes up to eight `checks`. Each digest is returned as a little-endian integer in 64-bit words.
#[apply(enable_features)]
pub(super) fn compute_challenges(checks: &[SignatureCheck]) -> [[u64; 8]; LANE_COUNT] {
    let mut schedule = [Lanes::splat(0); 80];
    let mut rows = [[Lanes::splat(0); LANE_COUNT]; 2];
    for (lane, check) in checks.iter().enumerate() {
        let [first, second] = bytemuck::must_cast(build_block(check));
        (rows[0][lane], rows[1][lane]) = (Lanes::from_array(first), Lanes::from_array(second));
    }
    for (words, rows) in schedule.chunks_exact_mut(8).zip(rows) {
        for (word, column) in words.iter_mut().zip(Lanes::transpose(rows)) {
            *word = swap_bytes(column);
        }
    }
    for round in 16..80 {
        let (early, late) = (schedule[round - 15], schedule[round - 2]);
        let sigma_0 = early.rotate_right::<1>() ^ early.rotate_right::<8>() ^ early.shift_right::<7>();
        let sigma_1 = late.rotate_right::<19>() ^ late.rotate_right::<61>() ^ late.shift_right::<6>();
        schedule[round] = schedule[round - 16] + sigma_0 + schedule[round - 7] + sigma_1;
    }

    let mut state = [Lanes::splat(0); 8];
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7] { state[i] = Lanes::splat(INITIAL_STATE[i]) });
    for (word, constant) in schedule.iter().zip(&ROUND_CONSTANTS) {
        let [a, b, c, d, e, f, g, h] = state;
        let sum_0 = a.rotate_right::<28>() ^ a.rotate_right::<34>() ^ a.rotate_right::<39>();
        let sum_1 = e.rotate_right::<14>() ^ e.rotate_right::<18>() ^ e.rotate_right::<41>();
        let (choice, majority) = (g ^ (e & (f ^ g)), (a & b) | (c & (a | b)));
        let temporary = h + *word + Lanes::splat(*constant) + choice + sum_1;
        state = [temporary + sum_0 + majority, a, b, c, d + temporary, e, f, g];
    }
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7] { state[i] = swap_bytes(state[i] + Lanes::splat(INITIAL_STATE[i])) });
    Lanes::transpose(state).map(Lanes::to_array)
}

fn build_block(check: &SignatureCheck) -> [u8; 128] {
    let mut block = [0; 128];
    block[..32].copy_from_slice(&check.signature.0[..32]);
    block[32..64].copy_from_slice(&check.public_key.0);
    block[64..INPUT_LENGTH].copy_from_slice(&check.build_message());
    block[INPUT_LENGTH] = 0x80;
    block[120..].copy_from_slice(&(8 * INPUT_LENGTH as u64).to_be_bytes());
    block
}

#[inline(always)]
fn swap_bytes(words: Lanes) -> Lanes {
    let byte_mask = Lanes::splat(0x0000_00ff_0000_00ff);
    (words.rotate_right::<56>() & byte_mask)
        | (words.rotate_right::<40>() & byte_mask.shift_left::<8>())
        | (words.rotate_right::<24>() & byte_mask.shift_left::<16>())
        | (words.rotate_right::<8>() & byte_mask.shift_left::<24>())
}
