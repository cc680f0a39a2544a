//! Blocks and their results (specification, sections 4 and 5).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::append_encoded;
use crate::{BlockId, ChainId, Hash, ReceiptList, Slot, StateDelta};

/// The rules version of the genesis block, and the lowest one that a header can have.
pub const FIRST_RULES_VERSION: u8 = 1;
/// The latest rules version that nodes run. The executors implement up to [`crate::RuleSet::MAX_VERSION`].
pub const LATEST_RULES_VERSION: u8 = 7;
/// The highest rules version that this build acks and executes. A header with a higher one still decodes.
pub const MAX_SUPPORTED_RULES_VERSION: u8 = LATEST_RULES_VERSION;
/// The maximum payload length. A genesis may set a lower one.
pub const MAX_BLOCK_BYTES: usize = 4 << 20;
/// The maximum number of entries in a payload.
pub const MAX_BLOCK_ENTRIES: usize = 32_768;
/// The number of entries between two of a block's stored offsets.
const OFFSET_STRIDE: usize = 32;
const BLOCK_ID_PREFIX: u8 = 0xB1;

/// The fields that `block_id` covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlockHeader {
    /// The version of the rules under which the block is ordered and executed. It is never below the parent's.
    pub rules_version: u8,
    /// The slot of the block.
    pub slot: Slot,
    /// The parent's height plus one.
    pub height: u64,
    /// The preceding block.
    pub parent_id: BlockId,
    /// The highest ancestor that the leader knew to be confirmed.
    pub confirmed_id: BlockId,
    /// The leader's Unix time, which is the block's time from rules version 5.
    pub timestamp_ms: u64,
    /// The hash of the payload.
    pub payload_hash: Hash,
}

impl BlockHeader {
    /// Encodes the header.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(size_of::<Self>());
        append_encoded(&mut bytes, self);
        bytes
    }

    /// Computes `block_id`.
    pub fn compute_id(&self, chain_id: &ChainId) -> BlockId {
        BlockId(chain_id.hash_keyed(&[&[BLOCK_ID_PREFIX], self.encode().as_slice()].concat()))
    }
}

/// Why a header and payload are not a valid block.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum BlockError {
    #[error("rules version is {actual}, expected at least {FIRST_RULES_VERSION}")]
    RulesVersion { actual: u8 },
    #[error("payload has {actual} bytes, expected at most {MAX_BLOCK_BYTES}")]
    PayloadTooLong { actual: usize },
    #[error("payload has {actual} entries, expected at most {MAX_BLOCK_ENTRIES}")]
    TooManyEntries { actual: usize },
    #[error("payload ends with {byte_count} bytes that are not a whole entry")]
    TruncatedEntry { byte_count: usize },
    #[error("payload hash is {actual}, expected {expected}")]
    PayloadHash { expected: Hash, actual: Hash },
}

/// A header with a payload that matches it and is correctly framed. Cloning shares the payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    id: BlockId,
    header: BlockHeader,
    payload: Bytes,
    entry_count: usize,
    /// The payload offset after each [`OFFSET_STRIDE`] entries.
    offsets: Arc<[u32]>,
}

impl Block {
    /// Validates `payload` against `header`.
    pub fn new(chain_id: &ChainId, header: BlockHeader, payload: Bytes) -> Result<Self, BlockError> {
        let block = Self::from_payload(chain_id, header, payload)?;
        let (expected, actual) = (header.payload_hash, block.header.payload_hash);
        if actual == expected { Ok(block) } else { Err(BlockError::PayloadHash { expected, actual }) }
    }

    /// Validates `payload`, and replaces `header.payload_hash` with its hash.
    pub fn from_payload(
        chain_id: &ChainId,
        mut header: BlockHeader,
        payload: Bytes,
    ) -> Result<Self, BlockError> {
        if header.rules_version < FIRST_RULES_VERSION {
            return Err(BlockError::RulesVersion { actual: header.rules_version });
        }
        if payload.len() > MAX_BLOCK_BYTES {
            return Err(BlockError::PayloadTooLong { actual: payload.len() });
        }
        let (mut entries, mut entry_count, mut offsets) = (Entries::new(&payload), 0usize, Vec::new());
        while entries.next().is_some() {
            entry_count += 1;
            if entry_count.is_multiple_of(OFFSET_STRIDE) {
                offsets.push((payload.len() - entries.remainder.len()) as u32);
            }
        }
        if !entries.remainder.is_empty() {
            return Err(BlockError::TruncatedEntry { byte_count: entries.remainder.len() });
        }
        if entry_count > MAX_BLOCK_ENTRIES {
            return Err(BlockError::TooManyEntries { actual: entry_count });
        }
        header.payload_hash = Hash::digest(&[&payload]);
        Ok(Self { id: header.compute_id(chain_id), header, payload, entry_count, offsets: offsets.into() })
    }

    /// Returns `block_id`.
    pub fn get_id(&self) -> BlockId {
        self.id
    }

    /// Returns the header.
    pub fn get_header(&self) -> &BlockHeader {
        &self.header
    }

    /// Returns the framed entries.
    pub fn get_payload(&self) -> &Bytes {
        &self.payload
    }

    /// Returns the number of entries.
    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Iterates over the entries.
    pub fn iter_entries(&self) -> Entries<'_> {
        Entries::new(&self.payload)
    }

    /// Iterates over the entries from `index` on, without reading more than 31 earlier ones.
    pub fn iter_entries_from(&self, index: usize) -> impl Iterator<Item = &[u8]> {
        let stride_count = (index / OFFSET_STRIDE).min(self.offsets.len());
        let offset = stride_count.checked_sub(1).map_or(0, |position| self.offsets[position] as usize);
        Entries::new(&self.payload[offset..]).skip(index - stride_count * OFFSET_STRIDE)
    }
}

/// An iterator over `length:u16 || entry` frames. It stops before a truncated frame.
#[derive(Clone, Debug)]
pub struct Entries<'a> {
    remainder: &'a [u8],
}

impl<'a> Entries<'a> {
    /// Starts at the first frame of `payload`.
    pub fn new(payload: &'a [u8]) -> Self {
        Self { remainder: payload }
    }
}

impl<'a> Iterator for Entries<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let (length, frames) = self.remainder.split_first_chunk()?;
        let (entry, remainder) = frames.split_at_checked(usize::from(u16::from_le_bytes(*length)))?;
        self.remainder = remainder;
        prefetch_frames(remainder);
        Some(entry)
    }
}

/// Starts loading the frames that follow the first few of `frames`. Each frame's offset depends on the previous length,
/// so a scan of bytes that another core wrote would otherwise wait for one cache miss per frame.
#[inline]
#[allow(unsafe_code, reason = "a prefetch has no safe interface")]
fn prefetch_frames(_frames: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    for offset in [2048, 2112, 2176, 2240] {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch is a hint; it does not fault or change memory, whatever the address.
        unsafe { _mm_prefetch(_frames.as_ptr().wrapping_add(offset).cast(), _MM_HINT_T0) };
    }
}

/// Frames entries into a payload.
#[derive(Clone, Debug, Default)]
pub struct PayloadBuilder {
    bytes: Vec<u8>,
}

impl PayloadBuilder {
    /// The bytes that framing adds to an entry.
    pub const FRAME_OVERHEAD_BYTES: usize = 2;

    /// Appends `entry`.
    ///
    /// # Panics
    /// If `entry` is longer than 65,535 bytes.
    pub fn push(&mut self, entry: &[u8]) {
        let length = u16::try_from(entry.len()).expect("an entry has at most 65,535 bytes");
        self.bytes.extend_from_slice(&length.to_le_bytes());
        self.bytes.extend_from_slice(entry);
    }

    /// Returns the payload length so far.
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the payload.
    pub fn finish(self) -> Bytes {
        self.bytes.into()
    }
}

/// The preimage of a block's `result_hash`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockResult {
    /// The parent's `result_hash`.
    pub parent_result_hash: Hash,
    /// The executed block.
    pub block_id: BlockId,
    /// The state after the block.
    pub state_hash: Hash,
    /// The Merkle root of the block's receipts.
    pub receipts_hash: Hash,
}

impl BlockResult {
    /// Computes `result_hash`.
    pub fn compute_hash(&self) -> Hash {
        let (parent, state, receipts) = (&self.parent_result_hash, &self.state_hash, &self.receipts_hash);
        Hash::digest(&[b"mesa-result", &parent.0, &self.block_id.0, &state.0, &receipts.0])
    }
}

/// A block with everything that executing it produced.
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    /// The block.
    pub block: Block,
    /// Its result.
    pub result: BlockResult,
    /// One receipt per entry, then the block receipt.
    pub receipts: ReceiptList,
    /// The records that the block changed, with their new values.
    pub delta: Arc<StateDelta>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn iteration_from_any_index_yields_the_remaining_entries() {
        for entry_count in [0, 1, OFFSET_STRIDE, 3 * OFFSET_STRIDE + 5] {
            let entries = Vec::from_iter((0..entry_count).map(|index| vec![index as u8; index % 7]));
            let mut builder = PayloadBuilder::default();
            entries.iter().for_each(|entry| builder.push(entry));
            let payload = builder.finish();
            let header = BlockHeader {
                rules_version: FIRST_RULES_VERSION,
                slot: Slot(4),
                height: 1,
                parent_id: BlockId::ZERO,
                confirmed_id: BlockId::ZERO,
                timestamp_ms: 0,
                payload_hash: Hash::digest(&[&payload]),
            };
            let block = Block::new(&ChainId::ZERO, header, payload).unwrap();
            for index in 0..entry_count + 2 * OFFSET_STRIDE {
                assert_eq!(Vec::from_iter(block.iter_entries_from(index)), entries[index.min(entry_count)..]);
            }
        }
    }
}
