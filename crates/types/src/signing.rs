//! Key and signature bytes, and the message that a key signs. `mesa-crypto` implements the algorithms.

use crate::encoding::define_bytes;

define_bytes!(
    /// An Ed25519 public key.
    PublicKey, 32
);
define_bytes!(
    /// An Ed25519 signature.
    Signature, 64
);
define_bytes!(
    /// A compressed BLS12-381 public key in G2.
    BlsPublicKey, 96
);
define_bytes!(
    /// An uncompressed BLS12-381 signature or aggregate in G1.
    BlsSignature, 96
);
define_bytes!(
    /// A compressed BLS12-381 proof of possession.
    BlsProofOfPossession, 48
);

/// The length of every signed message. With `R` and `A` it fits one SHA-512 block.
pub const SIGNED_MESSAGE_LENGTH: usize = 38;

/// The message type that a signature covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "each variant names its message")]
pub enum SigningDomain {
    Transaction = 0,
    Proposal = 1,
    Ack = 2,
    Vote = 3,
    Timeout = 4,
    Veto = 5,
    Shard = 6,
    Reply = 7,
    Change = 8,
    Height = 9,
    Retirement = 10,
    Response = 11,
}

/// Builds the bytes that a key signs. `digest` is keyed with the chain id.
pub fn build_signed_message(domain: SigningDomain, digest: &[u8; 32]) -> [u8; SIGNED_MESSAGE_LENGTH] {
    let mut message = [0; SIGNED_MESSAGE_LENGTH];
    message[..5].copy_from_slice(b"\x04mesa");
    message[5] = domain as u8;
    message[6..].copy_from_slice(digest);
    message
}
