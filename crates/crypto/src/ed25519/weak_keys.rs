//! The keys for which anyone can sign (specification, section 1).

use mesa_types::PublicKey;

const HIGH_HALF_OF_MODULUS: u128 = u128::MAX >> 1;

/// The 255-bit encodings of the y coordinates of the points of order 1, 2, 4 and 8, as (low, high) halves.
const SMALL_ORDER_Y: [(u128, u128); 7] = [
    (0, 0),
    (1, 0),
    (u128::MAX - 19, HIGH_HALF_OF_MODULUS), // p - 1
    (u128::MAX - 18, HIGH_HALF_OF_MODULUS), // p, which reduces to 0
    (u128::MAX - 17, HIGH_HALF_OF_MODULUS), // p + 1, which reduces to 1
    (0xf098eff2_89f4c345_b027b2c2_8f95e826, 0x05fc536d_880238b1_3933c6d3_05acdfd5),
    (0x0f67100d_760b3cba_4fd84d3d_706a17c7, 0x7a03ac92_77fdc74e_c6cc392c_fa53202a),
];

/// Whether `key` is one of the 14 encodings of a point of small order.
pub fn is_weak_key(key: &PublicKey) -> bool {
    let [low, high] = bytemuck::cast::<_, [[u8; 16]; 2]>(key.0).map(u128::from_le_bytes);
    SMALL_ORDER_Y.contains(&(low, high & HIGH_HALF_OF_MODULUS))
}
