//! Blocks, decoded and raw.
#![allow(missing_docs, reason = "the specification defines each field under the same name")]

use mesa_types::{BlockHeader, BlockId, BlockResult, Confirmation, Hash, Slot};

use crate::encoding::{Base64, Canonical};

define_objects! {
    /// A block's header and result.
    #[derive(Copy)]
    pub struct BlockSummary {
        pub id: BlockId,
        pub slot: Slot,
        pub height: u64,
        pub parent_id: BlockId,
        /// A median of recent leaders' clocks. The header has its own leader's clock.
        pub timestamp_ms: u64,
        pub state_hash: Hash,
        pub receipts_hash: Hash,
        pub result_hash: Hash,
    }

    /// A block in the encodings of the specification.
    pub struct RawBlock {
        #[serde(with = "Canonical")]
        pub header: BlockHeader,
        pub payload: Base64,
        /// The concatenated receipts. Empty if the request omitted them.
        pub receipts: Base64,
        /// `parent_result_hash || block_id || state_hash || receipts_hash`.
        #[serde(with = "Canonical")]
        pub result: BlockResult,
        /// Null if the block was confirmed only through a descendant.
        pub confirmation: Option<EncodedConfirmation>,
    }

    /// A block header in the encoding of the specification.
    pub struct EncodedHeader(#[serde(with = "Canonical")] pub BlockHeader);

    /// A confirmation in the encoding of the specification.
    pub struct EncodedConfirmation(#[serde(with = "Canonical")] pub Confirmation);
}

impl BlockSummary {
    pub fn new(header: &BlockHeader, result: &BlockResult, timestamp_ms: u64) -> Self {
        let BlockHeader { slot, height, parent_id, .. } = *header;
        Self {
            id: result.block_id,
            slot,
            height,
            parent_id,
            timestamp_ms,
            state_hash: result.state_hash,
            receipts_hash: result.receipts_hash,
            result_hash: result.compute_hash(),
        }
    }
}
