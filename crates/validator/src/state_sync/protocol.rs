//! The messages on the Sync channel. A client reads byte ranges of objects, so the server keeps no session.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_storage::BlockSummary;
use mesa_types::{BlockResult, Confirmation};

const VERSION: u8 = 1;
/// The length of every chunk of an object except the last.
pub(super) const CHUNK_BYTES: u64 = 1 << 20;

/// Something that a validator serves.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Object {
    /// A list of [`SnapshotOffer`].
    Offers,
    /// The sidecar of the snapshot at `height`.
    Sidecar { height: u64 },
    /// The snapshot file at `height`.
    Snapshot { height: u64 },
    /// A [`BlockBatch`] with a prefix of `heights`.
    Blocks { heights: Range<u64> },
    /// A list of the headers of a suffix of `heights`, newest first.
    Headers { heights: Range<u64> },
    /// An unused tag.
    Reserved,
    /// The lowest slot from which a restart plan of the server has resumed, as an `Option<Slot>`.
    RestartSlot,
    /// Like `Headers`, for the blocks' results.
    Results { heights: Range<u64> },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Request {
    /// Chosen by the client, and repeated in the reply.
    pub id: u64,
    pub object: Object,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Reply {
    pub id: u64,
    /// `None` if the server does not have the object.
    pub chunk: Option<Chunk>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Chunk {
    pub object_length: u64,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum SyncMessage {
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

pub(super) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// A peer's unverified claim to have a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct SnapshotOffer {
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
pub(super) enum BlockBatch {
    /// Consecutive blocks. `results` start with that of the last one and end with the one that `confirmation` names.
    Blocks { blocks: Vec<BatchBlock>, results: Vec<BlockResult>, confirmation: Confirmation },
    /// The server's history lacks the first height, and resumes at `next_height`.
    Gap { next_height: u64 },
    /// Replaces `Gap` while the server's history is incomplete, so it does not show that the block is archived or pruned.
    GapWhileRepairing { next_height: u64 },
}
