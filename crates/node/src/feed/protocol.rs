//! The binary WebSocket messages between a node and a gateway that follows it.
#![allow(missing_docs, reason = "the comments of the variants describe their fields")]

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_sync::protocol::{Reply, Request, encode};
use mesa_types::{BlockHeader, BlockId, BlockResult, ChainId, Confirmation, Hash, ReceiptProof, Signature};

const VERSION: u8 = 1;
/// [`FeedRequest::Sample`] selects one confirmation per this many heights.
pub const SAMPLE_INTERVAL_HEIGHTS: u64 = 4;

/// A follower's message. A node of 0.5.0 closes the connection at `Receipts` and `Root`.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum FeedRequest {
    /// Requests every block and result above `confirmed_height`.
    Subscribe { confirmed_height: u64 },
    /// Requests only sampled confirmations.
    Sample,
    /// Reads a part of a snapshot or of the history.
    Sync(Request),
    /// Requests the selected receipt subtrees of a block once it is executed, and every result for about a second.
    Receipts { block_id: BlockId, subtree_mask: Vec<bool> },
    /// Requests a validator's [`RootReport`]. It gets no answer while the validator does not know that root.
    Root { nonce: Hash },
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
    /// The answer to [`FeedRequest::Receipts`]. Its result may never be confirmed.
    Receipts(ReceiptProof),
    /// The answer to [`FeedRequest::Root`].
    Root(RootReport),
}

/// What a validator's votes can have finalized.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct VotedRoot {
    /// At least the height of the root of every vote that it has sent.
    pub height: u64,
    /// The validator set of its next window.
    pub set_number: u32,
}

impl VotedRoot {
    /// Computes `K(nonce || 2:u8 || height:u64 || set_number:u32)`. The digest of a signed height has 0 or 1 there.
    pub fn compute_digest(&self, chain_id: &ChainId, nonce: Hash) -> [u8; 32] {
        chain_id.hash_keyed(&[&nonce.0[..], &[2], &encode(self)].concat())
    }
}

/// A validator's `root` at a time after `nonce` was drawn.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct RootReport {
    pub nonce: Hash,
    pub root: VotedRoot,
    /// In the domain of heights.
    pub signature: Signature,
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
