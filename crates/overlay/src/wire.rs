//! The overlay's frames: a version byte, then any number of [`Item`]s.

#![allow(clippy::large_enum_variant, reason = "items exist only while a frame is encoded or handled")]

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_consensus::{
    Ack, BlockCertificate, Message, PartialSignature, SignatureShare, Signed, Statement, Timeout,
    TimeoutCertificate, Veto,
};
use mesa_types::{ChainId, QuorumSignature, Signature, SigningDomain, ValidatorId, Vote};

/// The first byte of a frame. Shards begin with 2, so a later version must not.
pub const FRAME_VERSION: u8 = 1;

/// A statement whose signatures are aggregated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Topic {
    Ack(Ack),
    Vote(Vote),
    Timeout(Timeout),
    Veto(Veto),
}

impl Topic {
    /// Returns the domain and the digest that its signatures cover.
    pub fn compute_signed_digest(&self, chain_id: &ChainId) -> (SigningDomain, [u8; 32]) {
        match self {
            Self::Ack(ack) => (Ack::DOMAIN, ack.compute_digest(chain_id)),
            Self::Vote(vote) => (Vote::DOMAIN, vote.compute_digest(chain_id)),
            Self::Timeout(timeout) => (Timeout::DOMAIN, timeout.compute_digest(chain_id)),
            Self::Veto(veto) => (Veto::DOMAIN, veto.compute_digest(chain_id)),
        }
    }

    /// Selects the aggregating columns. Statements of one kind about one slot or window share them.
    pub fn get_rotation_seed(&self) -> u64 {
        let (position, kind) = match self {
            Self::Ack(ack) => (ack.slot.0, 0),
            Self::Vote(vote) => (vote.slot.0, 1),
            Self::Timeout(timeout) => (timeout.window, 2),
            Self::Veto(veto) => (veto.slot.0, 3),
        };
        position.wrapping_mul(5).wrapping_add(kind)
    }

    /// Builds the core's message. A TIMEOUT is accompanied by `certificate`.
    pub fn build_message(self, signature: PartialSignature, certificate: &Arc<BlockCertificate>) -> Message {
        match self {
            Self::Ack(statement) => Message::Ack(Signed { statement, signature }),
            Self::Vote(statement) => Message::Vote(Signed { statement, signature }),
            Self::Timeout(statement) => {
                Message::Timeout(Signed { statement, signature }, certificate.clone())
            }
            Self::Veto(statement) => Message::Veto(Signed { statement, signature }),
        }
    }
}

/// What an [`Envelope`] carries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    Message(Message),
    Transactions(Bytes),
}

/// A body that its origin signed, so that relays cannot forge it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub origin: ValidatorId,
    /// `None` addresses every validator.
    pub recipient: Option<ValidatorId>,
    pub body: Body,
    pub signature: Signature,
}

impl Envelope {
    /// Computes the digest that is signed in the reply domain.
    pub fn compute_digest(&self, chain_id: &ChainId) -> [u8; 32] {
        chain_id.hash_keyed(&encode(&(self.origin, self.recipient, &self.body)))
    }
}

/// An envelope on its way to one validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Routed {
    pub destination: ValidatorId,
    /// The relays that it must still pass, the next one last. If there is none, each relay chooses.
    pub route: Vec<ValidatorId>,
    /// The relays that it has passed, in order. They are the route of its reply.
    pub visited: Vec<ValidatorId>,
    pub envelope: Envelope,
}

/// Something that must reach every validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Broadcast {
    Proposal(Bytes),
    Request(Envelope),
}

/// Where the receiver of a [`Broadcast`] sends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Relay {
    /// Nowhere.
    None,
    /// To its own column.
    Column,
    /// To its row peer in `column`, which the sender could not reach.
    Bridge { column: u16, hops_left: u8 },
    /// To its successors in its column, whose number follows from the block's length. Used from rules version 3 on.
    Group,
}

/// One message between two connected validators. `is_retry` asks for the certificates that end `topic`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// A message for the receiver's core.
    Direct(Message),
    /// The sender's own signature, for a row peer to aggregate.
    Share {
        topic: Topic,
        share: SignatureShare,
        is_retry: bool,
    },
    /// At most one aggregate per row.
    Rows {
        topic: Topic,
        aggregates: Vec<QuorumSignature>,
        is_retry: bool,
    },
    Certificate(Arc<BlockCertificate>),
    TimeoutCertificate(Arc<TimeoutCertificate>),
    Broadcast {
        relay: Relay,
        broadcast: Broadcast,
    },
    Routed(Routed),
}

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Decodes a whole frame, or returns `None` if any part of it is malformed.
pub fn decode_frame(frame: &[u8]) -> Option<Vec<Item>> {
    let (mut remainder, mut items) = (frame.strip_prefix(&[FRAME_VERSION])?, Vec::new());
    while !remainder.is_empty() {
        items.push(Item::deserialize(&mut remainder).ok()?);
    }
    Some(items)
}

#[cfg(test)]
mod tests {
    use mesa_types::{BlockId, Slot};

    use super::*;

    #[test]
    fn encoding_matches_fixture() {
        let topic = Topic::Ack(Ack { slot: Slot(9), block_id: BlockId([0xAA; 32]) });
        let body = Body::Transactions(Bytes::from_static(b"t"));
        let envelope = Envelope {
            origin: ValidatorId(1),
            recipient: Some(ValidatorId(2)),
            body,
            signature: Signature([0xCC; 64]),
        };
        let items = vec![
            Item::Share { topic, share: SignatureShare::Ed25519(Signature([0xBB; 64])), is_retry: true },
            Item::Rows { topic, aggregates: Vec::new(), is_retry: false },
            Item::Broadcast {
                relay: Relay::Bridge { column: 5, hops_left: 3 },
                broadcast: Broadcast::Proposal(Bytes::from_static(b"p")),
            },
            Item::Routed(Routed {
                destination: ValidatorId(2),
                route: vec![ValidatorId(4)],
                visited: Vec::new(),
                envelope,
            }),
        ];
        let topic = format!("000900000000000000{}", "aa".repeat(32));
        let fixture = [
            format!("01 01{topic}00{}01", "bb".repeat(64)),
            format!("02{topic}0000000000"),
            "05 02050003 000100000070".into(),
            format!("06 0200 010000000400 00000000 0100 010200 010100000074 {}", "cc".repeat(64)),
        ];
        let frame = hex::decode(fixture.concat().replace(' ', "")).unwrap();
        assert_eq!(frame[1..], items.iter().flat_map(encode).collect::<Vec<_>>());
        assert_eq!(decode_frame(&frame), Some(items));
        assert_eq!(decode_frame(&frame[..frame.len() - 1]), None);
        assert_eq!(decode_frame(&[FRAME_VERSION + 1]), None);
    }
}
