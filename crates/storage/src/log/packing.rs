//! The lossless encoding of a group of records. An empty block omits the hashes that the preceding ones imply.

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::{BlockHeader, BlockId, ChainId, Hash, Signature, Slot, ValidatorId};

use super::RecordLocation;
use super::format::SegmentName;
use super::thinning::SignedHeader;
use crate::files::encode;

/// An empty child of the group's preceding proposal.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct EmptyChild {
    slot_step: u16,
    /// The number of the group's proposals after `confirmed_id`.
    confirmed_depth: u8,
    timestamp_step_ms: i16,
    leader: ValidatorId,
    signature: Signature,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Content {
    Verbatim(Vec<u8>),
    EmptyChild(EmptyChild),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PackedRecord {
    /// The record's segment offset minus that of the preceding one.
    offset_step: u32,
    /// The length that the record had in the segment.
    length: u32,
    content: Content,
}

/// The proposals of the group so far.
struct Predecessors<'a> {
    chain_id: &'a ChainId,
    blocks: Vec<(BlockId, SignedHeader)>,
}

impl Predecessors<'_> {
    fn add_record(&mut self, record: &[u8]) {
        self.blocks.extend(SignedHeader::from_record(self.chain_id, record));
    }

    fn pack_child(&self, record: &[u8]) -> Option<EmptyChild> {
        let SignedHeader { header, leader, signature } = SignedHeader::from_record(self.chain_id, record)?.1;
        let parent = self.blocks.last()?.1.header;
        let confirmed_depth = self.blocks.iter().rev().position(|(id, _)| *id == header.confirmed_id)?;
        let timestamp_step_ms = header.timestamp_ms.wrapping_sub(parent.timestamp_ms) as i64;
        let child = EmptyChild {
            slot_step: header.slot.0.wrapping_sub(parent.slot.0).try_into().ok()?,
            confirmed_depth: confirmed_depth.try_into().ok()?,
            timestamp_step_ms: timestamp_step_ms.try_into().ok()?,
            leader,
            signature,
        };
        (self.unpack_child(child)? == record).then_some(child)
    }

    fn unpack_child(&self, child: EmptyChild) -> Option<Vec<u8>> {
        let (parent_id, SignedHeader { header: parent, .. }) = *self.blocks.last()?;
        let header = BlockHeader {
            rules_version: parent.rules_version,
            slot: Slot(parent.slot.0.wrapping_add(child.slot_step.into())),
            height: parent.height.wrapping_add(1),
            parent_id,
            confirmed_id: self.blocks.iter().nth_back(child.confirmed_depth.into())?.0,
            timestamp_ms: parent.timestamp_ms.wrapping_add_signed(child.timestamp_step_ms.into()),
            payload_hash: Hash::digest(&[]),
        };
        let signed = SignedHeader { header, leader: child.leader, signature: child.signature };
        Some(signed.encode_record(header.compute_id(self.chain_id)))
    }
}

/// Encodes `records`, whose locations ascend.
pub(super) fn pack_records(chain_id: &ChainId, records: &[(RecordLocation, impl AsRef<[u8]>)]) -> Vec<u8> {
    let (mut predecessors, mut offset) = (Predecessors { chain_id, blocks: Vec::new() }, 0);
    let packed = records.iter().map(|(location, record)| {
        let record = record.as_ref();
        let child = predecessors.pack_child(record);
        predecessors.add_record(record);
        PackedRecord {
            offset_step: (location.offset - std::mem::replace(&mut offset, location.offset)) as u32,
            length: location.length,
            content: child.map_or_else(|| Content::Verbatim(record.to_vec()), Content::EmptyChild),
        }
    });
    encode(&Vec::from_iter(packed))
}

/// Inverts [`pack_records`] for records of `segment`.
pub(super) fn unpack_records(
    chain_id: &ChainId,
    segment: SegmentName,
    bytes: &[u8],
) -> Option<Vec<(RecordLocation, Vec<u8>)>> {
    let (mut predecessors, mut offset) = (Predecessors { chain_id, blocks: Vec::new() }, 0);
    let unpack_record = |PackedRecord { offset_step, length, content }| {
        let record = match content {
            Content::Verbatim(record) => record,
            Content::EmptyChild(child) => predecessors.unpack_child(child)?,
        };
        predecessors.add_record(&record);
        offset += u64::from(offset_step);
        Some((RecordLocation { segment, offset, length }, record))
    };
    borsh::from_slice::<Vec<PackedRecord>>(bytes).ok()?.into_iter().map(unpack_record).collect()
}
