//! The consensus wire formats.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_types::{
    Block, BlockError, BlockHeader, BlockId, ChainId, Confirmation, SetProof, Signature, ValidatorId, Vote,
};

use crate::activation::Announcement;
use crate::peer_status::Heartbeat;
use crate::statement::{Ack, BlockCertificate, Signed, Timeout, TimeoutCertificate, Veto, encode};
use crate::suspicion::Suspicion;

/// The first byte of every encoded message list, proposal and safety state.
pub const FORMAT_VERSION: u8 = 1;

/// Why bytes could not be decoded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum DecodeError {
    #[error("consensus format version is {actual}, expected {expected}")]
    Version { expected: u8, actual: u8 },
    #[error("malformed consensus encoding: {0}")]
    Malformed(#[from] std::io::Error),
    #[error(transparent)]
    Block(#[from] BlockError),
}

/// Consumes the version byte at the start of `bytes`.
pub(crate) fn strip_version(mut bytes: &[u8], expected: u8) -> Result<&[u8], DecodeError> {
    match u8::deserialize(&mut bytes)? {
        actual if actual == expected => Ok(bytes),
        actual => Err(DecodeError::Version { expected, actual }),
    }
}

/// Everything that validators exchange, except proposals.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// ACKs of one block.
    Ack(Signed<Ack>),
    /// Votes for one result.
    Vote(Signed<Vote>),
    /// TIMEOUTs, with a certificate at or above their `high_slot`.
    Timeout(Signed<Timeout>, Arc<BlockCertificate>),
    /// Vetoes of one block (H2).
    Veto(Signed<Veto>),
    /// An entry proof, or a confirmation (W1).
    Certificate(Arc<BlockCertificate>),
    /// An entry proof (W1).
    TimeoutCertificate(Arc<TimeoutCertificate>),
    /// Asks for one unfinalized block. The answer is a proposal, or silence.
    BlockRequest(BlockId),
    /// Asks for consecutive blocks. The answer is a [`RangeReply`] and that many proposals.
    RangeRequest(RangeRequest),
    /// Says how much of a [`RangeRequest`] is being served.
    RangeReply(RangeReply),
    /// The R2 request of a starting validator.
    StartupRequest {
        /// Ties replies to this start.
        nonce: u64,
    },
    /// The R2 reply.
    StartupReply(Arc<StartupReply>),
    /// Asks for the highest root that the receiver has voted for.
    RootRequest {
        /// Identifies the read-barrier round.
        nonce: u64,
    },
    /// Answers a [`Message::RootRequest`].
    RootReply {
        /// The request's nonce.
        nonce: u64,
        /// The height of the highest root that the sender has voted for. The bits from 40 on hold the number of the
        /// validator set of the sender's next window.
        root_height: u64,
    },
    /// Answers the [`Message::RootRequest`]s of many validators in one broadcast. Each entry is the requester, its
    /// nonce, and the `root_height` when its request arrived.
    RootReplies(Arc<Vec<(ValidatorId, u64, u64)>>),
    /// Asks for the proof of a validator set. The answer is a [`Message::SetProof`], or silence.
    SetRequest {
        /// The set's number.
        number: u32,
    },
    /// The proof of a validator set (C1).
    SetProof(Arc<SetProof>),
    /// The sender's rules versions (U2).
    Announcement(Announcement),
    /// The sender's health and nearby peers (N1 to N3).
    Heartbeat(Heartbeat),
    /// Measures a round trip (N3).
    Ping {
        /// A value that the receiver cannot predict.
        nonce: u64,
    },
    /// Answers a [`Message::Ping`].
    Pong {
        /// The ping's nonce.
        nonce: u64,
    },
    /// The validators that the sender suspects (S6).
    Suspicion(Suspicion),
}

impl Message {
    /// Whether the message serves only read barriers.
    pub fn is_read_message(&self) -> bool {
        matches!(self, Self::RootRequest { .. } | Self::RootReply { .. } | Self::RootReplies(_))
    }

    /// Encodes `messages` as one frame.
    pub fn encode_list(messages: &[Self]) -> Bytes {
        encode(&(FORMAT_VERSION, messages)).into()
    }

    /// Decodes a frame of [`Message::encode_list`].
    pub fn decode_list(bytes: &[u8]) -> Result<Vec<Self>, DecodeError> {
        Ok(borsh::from_slice(strip_version(bytes, FORMAT_VERSION)?)?)
    }
}

/// A request for the blocks at `block_count` heights from `first_height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RangeRequest {
    /// Selects the fork. A peer that lacks this block serves its highest certified chain.
    pub tip_id: BlockId,
    /// The lowest requested height.
    pub first_height: u64,
    /// The maximum number of blocks.
    pub block_count: u64,
}

/// The answer to a [`RangeRequest`]. It may arrive before or after the proposals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RangeReply {
    /// The request's `first_height`.
    pub first_height: u64,
    /// The number of proposals that are sent.
    pub block_count: u64,
    /// The lowest height that the sender stores.
    pub first_stored_height: u64,
    /// The height of the sender's chain.
    pub tip_height: u64,
}

/// The latest messages that one validator signed, as a peer received them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each field names its message")]
pub struct SignedHistory {
    pub ack: Option<Signed<Ack>>,
    pub vote: Option<Signed<Vote>>,
    pub timeout: Option<Signed<Timeout>>,
    pub proposal: Option<(BlockHeader, Signature)>,
}

/// What a peer tells a starting validator (R2).
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StartupReply {
    /// The request's nonce.
    pub nonce: u64,
    /// The peer's highest block certificate.
    pub certificate: Arc<BlockCertificate>,
    /// The peer's entry proof, unless `certificate` is one.
    pub timeout_certificate: Option<Arc<TimeoutCertificate>>,
    /// The requester's latest messages.
    pub history: SignedHistory,
}

/// The proofs that travel with a block, outside `block_id`. A receiver verifies only those that are new to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proofs {
    /// The confirmation of `confirmed_id`, if that differs from the parent's (B2).
    pub confirmation: Option<Confirmation>,
    /// The parent's certificate, in the first slot of a window (A3).
    pub certificate: Option<Arc<BlockCertificate>>,
    /// The switch proof (A3).
    pub timeout_certificate: Option<Arc<TimeoutCertificate>>,
}

/// A block as its leader signed it. Cloning shares the payload and the proofs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// The block.
    pub block: Block,
    /// The validator that signed it.
    pub leader: ValidatorId,
    /// The leader's signature of `block_id`.
    pub signature: Signature,
    /// The certificates that justify the block.
    pub proofs: Arc<Proofs>,
}

impl Proposal {
    /// Encodes everything except the payload. The whole encoding is this prefix followed by the payload.
    pub fn encode_prefix(&self) -> Vec<u8> {
        encode(&(FORMAT_VERSION, self.block.get_header(), self.leader, self.signature, &self.proofs))
    }

    /// Encodes the proposal into one buffer, which copies the payload once.
    pub fn encode(&self) -> Bytes {
        [self.encode_prefix().as_slice(), self.block.get_payload()].concat().into()
    }

    /// Decodes `bytes` and checks the payload against the header. The block shares `bytes`.
    /// It hashes the payload, so call it off the consensus thread.
    pub fn decode(chain_id: &ChainId, bytes: Bytes) -> Result<Self, DecodeError> {
        let mut remainder = strip_version(&bytes, FORMAT_VERSION)?;
        let (header, leader, signature, proofs) = BorshDeserialize::deserialize(&mut remainder)?;
        let payload = bytes.slice(bytes.len() - remainder.len()..);
        Ok(Self { block: Block::new(chain_id, header, payload)?, leader, signature, proofs })
    }
}
