//! Removes the certificates that a replay of finalized blocks does not need.
//!
//! A block id covers its ancestors, so one confirmation proves every block below it. The proofs that travel with a
//! proposal are outside its signature, and consensus accepts a proposal without them.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_types::{BlockHeader, BlockId, ChainId, Hash, Signature, ValidatorId};

use super::format::{DecodedRecord, PROPOSAL_PREFIX_BYTES, decode_record, encode_proposal_record};
use super::{LogRecord, RecordLocation};
use crate::files::encode;

/// A compacted segment keeps one confirmation record per this many heights.
pub(super) const CONFIRMATION_INTERVAL: u64 = 128;
const PROPOSAL_FORMAT_VERSION: u8 = 1;
/// The encoding of a proposal's three optional proofs if it has none.
const NO_PROOFS: [u8; 3] = [0; 3];

/// The fields that precede the proofs of a `mesa_consensus::Proposal`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct SignedHeader {
    pub header: BlockHeader,
    pub leader: ValidatorId,
    pub signature: Signature,
}

impl SignedHeader {
    /// Returns `None` unless `record` is a proposal in a validator's format.
    pub fn from_record(chain_id: &ChainId, record: &[u8]) -> Option<(BlockId, Self)> {
        let (prefix, proposal) = record.split_at_checked(PROPOSAL_PREFIX_BYTES)?;
        let signed = Self::deserialize(&mut proposal.strip_prefix(&[PROPOSAL_FORMAT_VERSION])?).ok()?;
        let block_id = signed.header.compute_id(chain_id);
        prefix.ends_with(&block_id.0).then_some((block_id, signed))
    }

    /// Returns the record of the proposal without proofs and payload.
    pub fn encode_record(&self, block_id: BlockId) -> Vec<u8> {
        let proposal = encode(&(PROPOSAL_FORMAT_VERSION, self, NO_PROOFS));
        encode_proposal_record(self.header.height, block_id, &proposal)
    }
}

/// Returns what a compacted segment keeps of the records at `locations` of `segment`. A block with a payload keeps
/// its record unchanged, because the history refers to offsets in it.
pub(super) fn thin_records<'a>(
    chain_id: &ChainId,
    segment: &'a [u8],
    locations: &[RecordLocation],
) -> Vec<(RecordLocation, Cow<'a, [u8]>)> {
    let (mut next_confirmation_height, empty_hash) = (0, Hash::digest(&[]));
    let thin_record = |location: &RecordLocation| {
        let record = &segment[location.get_range()];
        if let Some((block_id, signed)) = SignedHeader::from_record(chain_id, record)
            && signed.header.payload_hash == empty_hash
        {
            return Some((*location, signed.encode_record(block_id).into()));
        }
        if let Some((DecodedRecord::Chain(decoded), _)) = decode_record(record, |_| Bytes::new())
            && let LogRecord::Confirmation { height, .. } = *decoded
        {
            if height < next_confirmation_height {
                return None;
            }
            next_confirmation_height = height + CONFIRMATION_INTERVAL;
        }
        Some((*location, record.into()))
    };
    locations.iter().filter_map(thin_record).collect()
}
