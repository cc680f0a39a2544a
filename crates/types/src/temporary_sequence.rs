//! The nonce sequences that workers open without coordination (specification, "Temporary sequences").

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};

use crate::encoding::{decode_uint, define_bytes, encode_uint};
use crate::{Hash, PublicKey, WalletId};

/// The maximum distance from a block's time to the deadline of a sequence that it uses.
pub const MAX_SEQUENCE_LIFETIME_MS: u64 = 120_000;
const DEADLINE_BITS: u32 = 48;

define_bytes!(
    /// With a wallet, it identifies a temporary sequence.
    SequenceName, 16
);

/// The fields by which a transaction names its temporary sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct TemporarySequenceId {
    /// A value that the worker chooses, usually at random.
    pub number: u64,
    /// No transaction of the sequence runs once the block's time has reached it.
    pub deadline_ms: u64,
}

impl TemporarySequenceId {
    /// Computes the name of the sequence that `sender_key` signs.
    pub fn compute_name(&self, sender_key: &PublicKey) -> SequenceName {
        let (number, deadline) = (self.number.to_le_bytes(), self.deadline_ms.to_le_bytes());
        let hash = Hash::digest(&[b"mesa-sequence", &sender_key.0, &number, &deadline]);
        SequenceName(*hash.0.first_chunk().expect("a hash has 32 bytes"))
    }

    /// Whether a block at `time_ms` rejects its transactions with `sequence_too_long`.
    pub fn is_too_long(&self, time_ms: u64) -> bool {
        self.deadline_ms.saturating_sub(time_ms) > MAX_SEQUENCE_LIFETIME_MS
            || self.deadline_ms >> DEADLINE_BITS != 0
    }
}

/// The state record of a temporary sequence. It is vacant if it is all zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(8))]
pub struct TemporarySequence {
    /// The sender.
    pub wallet: WalletId,
    /// See [`TemporarySequenceId::compute_name`].
    pub name: SequenceName,
    deadline_ms: [u8; 6],
    nonce: [u8; 6],
}

impl TemporarySequence {
    /// `deadline_ms` and `nonce` are below 2^48.
    pub fn new(wallet: WalletId, name: SequenceName, deadline_ms: u64, nonce: u64) -> Self {
        Self { wallet, name, deadline_ms: encode_uint(deadline_ms), nonce: encode_uint(nonce) }
    }

    /// Returns the time from which the end of a block removes the record.
    pub fn get_deadline_ms(&self) -> u64 {
        decode_uint(self.deadline_ms)
    }

    /// Returns the next nonce. It is 0 only in a vacant record.
    pub fn get_nonce(&self) -> u64 {
        decode_uint(self.nonce)
    }
}
