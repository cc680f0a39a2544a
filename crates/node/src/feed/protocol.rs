//! The binary WebSocket messages between a node and a gateway that follows it.
#![allow(missing_docs, reason = "the comments of the variants describe their fields")]

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_sync::protocol::{Reply, Request, encode};
use mesa_types::{BlockHeader, BlockResult, Confirmation};

const VERSION: u8 = 1;
/// [`FeedRequest::Sample`] selects one confirmation per this many heights.
pub const SAMPLE_INTERVAL_HEIGHTS: u64 = 4;

/// A follower's message.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum FeedRequest {
    /// Requests every block and result above `confirmed_height`.
    Subscribe { confirmed_height: u64 },
    /// Requests only sampled confirmations.
    Sample,
    /// Reads a part of a snapshot or of the history.
    Sync(Request),
}

/// A message to a follower, which must verify it.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum FeedMessage {
    /// The node has started to execute this block, which may never be confirmed.
    Block { header: BlockHeader, payload: Bytes },
    /// The block at `height` has `result`. Without `confirmation`, that of a descendant follows.
    Confirmed { height: u64, result: BlockResult, confirmation: Option<Box<Confirmation>> },
    /// The subscription is refused or has ended: the follower is too far behind, or the node has too many.
    Unsubscribed,
    /// The answer to [`FeedRequest::Sync`].
    Sync(Reply),
}

/// Encodes a [`FeedRequest`] or a [`FeedMessage`].
pub fn encode_message(message: &impl BorshSerialize) -> Bytes {
    encode(&(VERSION, message)).into()
}

/// Reverses [`encode_message`].
pub fn decode_message<T: BorshDeserialize>(bytes: &[u8]) -> anyhow::Result<T> {
    let version = bytes.first();
    anyhow::ensure!(version == Some(&VERSION), "the feed message version is {version:?}, expected {VERSION}");
    Ok(borsh::from_slice(&bytes[1..])?)
}
