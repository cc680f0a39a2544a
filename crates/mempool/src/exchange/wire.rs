//! The frames of lanes, format version 1.
//!
//! ```text
//! frame     = marker || header || batch                the last part only for headers 0 to 2
//! compact   = marker || length:u32 || proposal without its payload || layout
//! forwarded = window:u64 || entries                    a batch for one leader; no window equals the marker
//! marker    = 0xFF || "LANES" || version:u16 (1)
//! batch     = 0xB2 || origin:u16 || slot:u64 || entries
//! layout    = batch_id:32[] || (source:u16 || start:u32 || end:u32)[] || inline_entries:u8[]
//! ```
//!
//! `entries` are framed as in a block's payload. Lists have a `u32` count, and a header is a [`FrameHeader`].

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use foldhash::HashMap;
use mesa_consensus::Proposal;
use mesa_types::{BlockId, ChainId, Signature, Slot, ValidatorId};

use crate::maker_priority::build_payload;
use crate::packer::Segment;

const MARKER: [u8; 8] = *b"\xFFLANES\x01\x00";
/// A block id hashes 0xB1 first, so the signature of a batch is never that of a block.
const BATCH_PREFIX: u8 = 0xB2;

/// The keyed hash of a batch. An origin signs it in the same way as the id of a block.
pub(crate) type BatchId = BlockId;

/// Whether `bytes` are a lane frame or a compact proposal, and not a whole proposal or a forwarded batch.
pub fn is_lane_frame(bytes: &[u8]) -> bool {
    bytes.starts_with(&MARKER)
}

fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Splits `bytes` into a leading value and the remainder.
fn decode_prefix<T: BorshDeserialize>(bytes: &Bytes) -> Option<(T, Bytes)> {
    let mut remainder = bytes.as_ref();
    let value = T::deserialize(&mut remainder).ok()?;
    Some((value, bytes.slice(bytes.len() - remainder.len()..)))
}

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum FrameHeader {
    /// A batch of the sender.
    Direct,
    /// A batch that its origin signed. If the origin is the sender, the receiver passes it on to `targets`.
    Relayed { signature: Signature, targets: Vec<ValidatorId> },
    /// A batch that the receiver requested.
    Reply,
    /// Asks a leader for batches that its proposal names.
    Request(Vec<BatchId>),
    /// Asks which of these batches the receiver holds.
    Query(Vec<BatchId>),
    /// Answers a query.
    Held(Vec<BatchId>),
}

impl FrameHeader {
    pub fn encode_frame(&self, batch: &[u8]) -> Bytes {
        [&encode_value(&(MARKER, self)), batch].concat().into()
    }

    pub fn decode_frame(frame: &Bytes) -> Option<(Self, Bytes)> {
        let ((marker, header), batch) = decode_prefix::<([u8; 8], Self)>(frame)?;
        (marker == MARKER).then_some((header, batch))
    }

    /// Whether `frame` only carries a batch for the receiver itself.
    pub fn is_plain_batch(frame: &Bytes) -> bool {
        let header = frame.get(MARKER.len()..).unwrap_or_default();
        match header.split_first() {
            _ if !is_lane_frame(frame) => true,
            Some((0, _)) => true,
            Some((1, fields)) => fields.get(size_of::<Signature>()) == Some(&0),
            _ => false,
        }
    }
}

/// A broadcast part of a lane.
pub(crate) struct Batch {
    pub id: BatchId,
    pub origin: ValidatorId,
    /// The origin's next slot when it built the batch.
    pub slot: Slot,
    pub frames: Bytes,
    /// The whole encoding.
    pub bytes: Bytes,
}

impl Batch {
    pub fn new(chain_id: &ChainId, origin: ValidatorId, slot: Slot, frames: &[u8]) -> Self {
        let bytes = [&encode_value(&(BATCH_PREFIX, origin, slot)), frames].concat();
        Self::decode(chain_id, bytes.into()).expect("the encoding has a header")
    }

    pub fn decode(chain_id: &ChainId, bytes: Bytes) -> Option<Self> {
        let ((prefix, origin, slot), frames) = decode_prefix::<(u8, _, _)>(&bytes)?;
        (prefix == BATCH_PREFIX).then(|| Self {
            id: BlockId(chain_id.hash_keyed(&bytes)),
            origin,
            slot,
            frames,
            bytes,
        })
    }
}

/// A range of the framed entries of the batch with index `source`, or of the inline entries after the last batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Extent {
    source: u16,
    start: u32,
    end: u32,
}

/// A payload as ranges of batches, whose entries `maker_priority` orders.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Layout {
    pub(crate) batch_ids: Vec<BatchId>,
    extents: Vec<Extent>,
    inline_entries: Vec<u8>,
}

impl Layout {
    /// Returns `None` if the layout would be no shorter than the payload, which may be at its limit.
    pub(crate) fn from_segments(segments: &[Segment]) -> Option<Self> {
        segments.iter().find_map(|segment| segment.batch_id)?;
        let (mut layout, mut sources) = (Self::default(), HashMap::default());
        for segment in segments {
            layout.extents.push(match segment.batch_id {
                Some(id) => {
                    let source = *sources.entry(id).or_insert_with(|| {
                        layout.batch_ids.push(id);
                        layout.batch_ids.len() as u16 - 1
                    });
                    Extent { source, start: segment.range.start, end: segment.range.end }
                }
                None => {
                    let start = layout.inline_entries.len() as u32;
                    layout.inline_entries.extend_from_slice(segment.as_bytes());
                    Extent { source: u16::MAX, start, end: layout.inline_entries.len() as u32 }
                }
            });
        }
        let payload_bytes: usize = segments.iter().map(|segment| segment.range.len()).sum();
        (borsh::object_length(&layout).ok()? < payload_bytes).then_some(layout)
    }

    /// Iterates over the batch and the length of each range that is not inline.
    pub(crate) fn iter_named_ranges(&self) -> impl Iterator<Item = (&BatchId, usize)> {
        self.extents.iter().filter_map(|&Extent { source, start, end }| {
            Some((self.batch_ids.get(usize::from(source))?, (start..end).len()))
        })
    }

    /// Encodes `proposal`, whose payload this layout describes.
    pub fn encode_proposal(&self, proposal: &Proposal) -> Bytes {
        encode_value(&(MARKER, proposal.encode_prefix(), self)).into()
    }

    /// Returns the encoded proposal without its payload, and the payload's layout.
    pub(crate) fn decode_proposal(bytes: &[u8]) -> Option<(Vec<u8>, Self)> {
        borsh::from_slice(bytes.strip_prefix(&MARKER)?).ok()
    }

    /// Returns `prefix` followed by the payload. `batch_frames` has the framed entries of each named batch. Returns
    /// `None` if a range is out of bounds or the payload is longer than `max_payload_bytes`.
    pub(crate) fn assemble_proposal(
        &self,
        prefix: &[u8],
        batch_frames: &[&[u8]],
        max_payload_bytes: usize,
    ) -> Option<Bytes> {
        let mut parts = Vec::with_capacity(self.extents.len());
        for &Extent { source, start, end } in &self.extents {
            let frames = batch_frames.get(usize::from(source)).copied().unwrap_or(&self.inline_entries);
            parts.push(frames.get(start as usize..end as usize)?);
        }
        let payload_bytes: usize = parts.iter().map(|part| part.len()).sum();
        (payload_bytes <= max_payload_bytes).then(|| build_payload(prefix, &parts))
    }
}
