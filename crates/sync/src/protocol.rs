//! The messages on the Sync channel. A client reads byte ranges of objects, so the server keeps no session.
#![allow(missing_docs, reason = "the comments of the types describe their fields")]

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_storage::BlockSummary;
use mesa_storage::segments::SegmentId;
use mesa_types::{BlockResult, Confirmation};

const VERSION: u8 = 1;
/// The length of every chunk of an object except the last.
pub const CHUNK_BYTES: u64 = 1 << 20;
pub const MAX_BATCH_BLOCKS: usize = 256;
/// A batch ends with the block that takes it past this size.
pub const TARGET_BATCH_BYTES: usize = 3 << 20;

/// Something that a validator serves. Earlier builds use the tags 5 and 6.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Object {
    /// A list of [`SnapshotOffer`], newest first. Only release 0.5.0 and earlier need it and `Snapshot`.
    Offers = 0,
    /// The sidecar of the snapshot at `height`.
    Sidecar { height: u64 } = 1,
    /// The specification's encoding of the snapshot at `height`.
    Snapshot { height: u64 } = 2,
    /// A [`BlockBatch`] with a prefix of `heights`.
    Blocks { heights: Range<u64> } = 3,
    /// Like `Results`, for the blocks' headers. Only builds without rules version 5 request it.
    Headers { heights: Range<u64> } = 4,
    /// A list of the results of a suffix of `heights`, newest first.
    Results { heights: Range<u64> } = 7,
    /// A list with an `Option<Hash>` for each of a prefix of `numbers`. Builds without rules version 5 do not answer.
    Checkpoints { numbers: Range<u64> } = 8,
    /// The manifest at `height`.
    Manifest { height: u64 } = 9,
    /// The [`mesa_storage::segments::SegmentUpdate`] that takes `segment` from `base_height` to `height`.
    Segment { height: u64, segment: SegmentId, base_height: Option<u64> } = 10,
}

/// Like [`Object::Offers`], for manifests. Only a node that answers it gets the tags 9 and 10: release 0.5.0 refuses this
/// object, but closes a feed connection at an unknown tag.
pub const SEGMENT_OFFERS: Object = Object::Snapshot { height: u64::MAX };

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// Chosen by the client, and repeated in the reply.
    pub id: u64,
    pub object: Object,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    pub id: u64,
    /// `None` if the server does not have the object.
    pub chunk: Option<Chunk>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    pub object_length: u64,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncMessage {
    Request(Request),
    Reply(Reply),
}

impl SyncMessage {
    pub fn encode(&self) -> Bytes {
        encode(&(VERSION, self)).into()
    }

    pub fn decode(frame: &[u8]) -> anyhow::Result<Self> {
        match frame.split_first() {
            Some((&VERSION, body)) => Ok(borsh::from_slice(body)?),
            other => {
                anyhow::bail!("sync message version is {:?}, expected {VERSION}", other.map(|parts| parts.0))
            }
        }
    }
}

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// A peer's unverified claim to have a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOffer {
    pub height: u64,
    pub length: u64,
}

/// A block as another node sent it, before verification.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of `StoredBlock`")]
pub struct BatchBlock {
    pub summary: BlockSummary,
    pub payload: Vec<u8>,
    pub receipts: Vec<u8>,
    pub confirmation: Option<Confirmation>,
}

/// The answer to [`Object::Blocks`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "one value exists at a time")]
pub enum BlockBatch {
    /// Consecutive blocks. `results` start with that of the last one and end with the one that `confirmation` names.
    Blocks { blocks: Vec<BatchBlock>, results: Vec<BlockResult>, confirmation: Confirmation },
    /// The server's history lacks the first height, and resumes at `next_height`.
    Gap { next_height: u64 },
    /// Replaces `Gap` while the server's history is incomplete, so it does not show that the block is archived or pruned.
    GapWhileRepairing { next_height: u64 },
}
