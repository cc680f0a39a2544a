//! The frames of the shard channel.
//!
//! ```text
//! frame  = 0:u8 || slot:u64 || proposal                                    sent whole to every peer
//!        | 1:u8 || header || signature:64 || proposal                      a whole copy of a sharded proposal
//!        | 2:u8 || header || signature:64 || index:u16 || proof || shard
//! header = leader:u16 || slot:u64 || proposal_length:u32 || shard_count:u16 || data_shard_count:u16 || root:32
//! proof  = count:u32 || hash:32 per level
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_types::{ChainId, Hash, Signature, Slot, ValidatorId};

/// What a leader signs about one version of a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardHeader {
    pub leader: ValidatorId,
    pub slot: Slot,
    pub proposal_length: u32,
    pub shard_count: u16,
    pub data_shard_count: u16,
    pub root: Hash,
}

impl ShardHeader {
    /// Computes the digest that is signed in the shard domain. It also identifies the version.
    pub fn compute_digest(&self, chain_id: &ChainId) -> [u8; 32] {
        chain_id.hash_keyed(&borsh::to_vec(self).expect("writing to a Vec cannot fail"))
    }
}

/// The part of a frame that precedes the proposal or shard.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FramePrefix {
    Direct { slot: Slot },
    WholeCopy { header: ShardHeader, signature: Signature },
    Shard { header: ShardHeader, signature: Signature, index: u16, proof: Vec<Hash> },
}

/// Whether `frame` of the shard channel is a shard. In a grid, all other frames there are the overlay's.
pub fn is_shard_frame(frame: &[u8]) -> bool {
    frame.first() == Some(&2)
}

impl FramePrefix {
    pub fn encode_frame(&self, body: &[u8]) -> Bytes {
        let prefix = borsh::to_vec(self).expect("writing to a Vec cannot fail");
        [&prefix, body].concat().into()
    }

    /// Splits `frame` into its prefix and its body.
    pub fn decode_frame(frame: &Bytes) -> Option<(Self, Bytes)> {
        let mut remainder = frame.as_ref();
        let prefix = Self::deserialize(&mut remainder).ok()?;
        Some((prefix, frame.slice_ref(remainder)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_matches_fixture() {
        let direct = FramePrefix::Direct { slot: Slot(9) };
        assert_eq!(hex::encode(direct.encode_frame(b"ab")), "0009000000000000006162");

        let header = ShardHeader {
            leader: ValidatorId(1),
            slot: Slot(2),
            proposal_length: 3,
            shard_count: 9,
            data_shard_count: 4,
            root: Hash([5; 32]),
        };
        let shard = FramePrefix::Shard {
            header,
            signature: Signature([6; 64]),
            index: 7,
            proof: vec![Hash([8; 32])],
        };
        let frame = shard.encode_frame(b"ab");
        let (root, signature, proof) = ("05".repeat(32), "06".repeat(64), "08".repeat(32));
        assert_eq!(
            hex::encode(&frame),
            format!("02010002000000000000000300000009000400{root}{signature}070001000000{proof}6162")
        );
        assert!(is_shard_frame(&frame) && !is_shard_frame(&direct.encode_frame(b"ab")));
        assert_eq!(FramePrefix::decode_frame(&frame), Some((shard, Bytes::from_static(b"ab"))));
    }
}
