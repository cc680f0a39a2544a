//! Recovers blocks from log records whose checksum fails.
//!
//! A proposal's record is `length:u32 || crc:u32 || tag:u8 || height:u64 || block_id || proposal`. A validator's proposal
//! is `version:u8 || header || leader || signature || proofs || payload`, and an archive's is `header || result || payload`.
//! A wrong guess is harmless, because nothing links to its hash.

use borsh::BorshDeserialize;
use mesa_consensus::Proofs;
use mesa_types::block::{Entries, MAX_BLOCK_ENTRIES};
use mesa_types::{BlockHeader, BlockId, BlockResult, ChainId, Hash, PayloadBuilder, Signature, ValidatorId};

const FRAME_BYTES: usize = 8;
/// Bounds the search for the start of a payload behind damaged proofs.
const MAX_PROOF_BYTES: usize = 32 << 10;
const PLAUSIBLE_POSITIONS: std::ops::Range<u64> = 1..1 << 40;
/// The years 2004 to 2248.
const PLAUSIBLE_TIMESTAMPS: std::ops::Range<u64> = 1 << 40..1 << 43;

/// What remains of one proposal.
pub(crate) struct DamagedProposal<'a> {
    pub header: BlockHeader,
    /// Present if it has the header's payload hash.
    pub payload: Option<&'a [u8]>,
    /// Unverified, like `proofs`.
    pub signer: Option<(ValidatorId, Signature)>,
    pub proofs: Proofs,
}

/// Tries each offset of `bytes` as the start of a proposal's record.
pub(crate) fn find_proposals(chain_id: ChainId, bytes: &[u8]) -> impl Iterator<Item = DamagedProposal<'_>> {
    let attempts = (0..bytes.len()).flat_map(|offset| [(offset, true), (offset, false)]);
    attempts.filter_map(move |(offset, is_signed)| decode_proposal(&chain_id, &bytes[offset..], is_signed))
}

fn decode_proposal<'a>(chain_id: &ChainId, record: &'a [u8], is_signed: bool) -> Option<DamagedProposal<'a>> {
    let mut remainder = record;
    let (length, _checksum, _tag, height, block_id) =
        <(u32, u32, u8, u64, BlockId)>::deserialize(&mut remainder).ok()?;
    remainder = remainder.get(usize::from(is_signed)..)?;
    let header = BlockHeader::deserialize(&mut remainder).ok()?;
    let precedes_slot = |height| (1..header.slot.0).contains(&height);
    let signs = [
        height == header.height && PLAUSIBLE_POSITIONS.contains(&height),
        PLAUSIBLE_POSITIONS.contains(&header.slot.0)
            && (precedes_slot(height) || precedes_slot(header.height)),
        PLAUSIBLE_TIMESTAMPS.contains(&header.timestamp_ms),
    ];
    if signs.into_iter().filter(|sign| *sign).count() < 2 {
        return None;
    }
    // One changed byte leaves at most one byte of difference between the two heights.
    let is_correctable =
        (height ^ header.height).to_le_bytes().iter().filter(|byte| **byte != 0).count() <= 1;
    let header =
        is_correctable.then(|| correct_header(chain_id, header, block_id)).flatten().unwrap_or(header);
    let after_header = remainder;
    let (signer, proofs) = match is_signed {
        true => {
            (BorshDeserialize::deserialize(&mut remainder).ok(), Proofs::deserialize(&mut remainder).ok())
        }
        false => (None, BlockResult::deserialize(&mut remainder).ok().map(|_| Proofs::default())),
    };
    let payload = find_payload_from_start(remainder, header.payload_hash).or_else(|| {
        let length = (FRAME_BYTES + length as usize).checked_sub(record.len() - after_header.len())?;
        find_payload_from_end(after_header.get(..length)?, header.payload_hash)
    });
    Some(DamagedProposal { header, payload, signer, proofs: proofs.unwrap_or_default() })
}

/// Returns the header of `block_id`, if it differs from `header` in at most one byte.
fn correct_header(chain_id: &ChainId, header: BlockHeader, block_id: BlockId) -> Option<BlockHeader> {
    let bytes = header.encode();
    let replace_byte = |(index, byte): (usize, u8)| {
        let mut bytes = bytes.clone();
        bytes[index] = byte;
        borsh::from_slice(&bytes).ok()
    };
    let changes = (0..bytes.len()).flat_map(|index| (0..=u8::MAX).map(move |byte| (index, byte)));
    [header]
        .into_iter()
        .chain(changes.filter_map(replace_byte))
        .find(|header| header.compute_id(chain_id) == block_id)
}

/// Iterates over the offset after each framed entry of `bytes`.
fn iter_entry_ends(bytes: &[u8]) -> impl Iterator<Item = usize> {
    Entries::new(bytes).take(MAX_BLOCK_ENTRIES).scan(0, |end, entry| {
        *end += PayloadBuilder::FRAME_OVERHEAD_BYTES + entry.len();
        Some(*end)
    })
}

/// Returns the prefix of `bytes` that has `payload_hash`.
fn find_payload_from_start(bytes: &[u8], payload_hash: Hash) -> Option<&[u8]> {
    let mut hasher = blake3::Hasher::new();
    let has_hash =
        |end: &usize| hasher.update(&bytes[hasher.count() as usize..*end]).finalize() == payload_hash.0;
    iter_entry_ends(bytes).find(has_hash).map(|end| &bytes[..end])
}

/// Returns the suffix of `bytes` that has `payload_hash`.
fn find_payload_from_end(bytes: &[u8], payload_hash: Hash) -> Option<&[u8]> {
    let mut suffixes = (0..bytes.len().min(MAX_PROOF_BYTES)).map(|start| &bytes[start..]);
    suffixes.find(|suffix| {
        iter_entry_ends(suffix).last() == Some(suffix.len()) && Hash::digest(&[suffix]) == payload_hash
    })
}
