//! The values that reads return.

use std::ops::RangeInclusive;

use bytes::Bytes;
use mesa_types::{Block, BlockId, BlockResult, Confirmation, ReceiptList, ReceiptView, Slot};

/// The block at which a read is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadLevel {
    /// The highest confirmed block.
    Confirmed,
    /// The highest finalized block.
    Finalized,
}

/// A block's position in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainPosition {
    /// The block's slot.
    pub slot: Slot,
    /// The block's height.
    pub height: u64,
    /// The block.
    pub block_id: BlockId,
    /// The leader's Unix time, or 0 for genesis.
    pub timestamp_ms: u64,
}

/// The resting orders of one side at one price.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PriceLevel {
    /// The price.
    pub price: u64,
    /// The sum of the orders' remaining quantities.
    pub quantity: u64,
    /// The number of orders.
    pub order_count: u32,
}

/// The best price levels of a market, best first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OrderBook {
    /// The buy side.
    pub bids: Vec<PriceLevel>,
    /// The sell side.
    pub asks: Vec<PriceLevel>,
}

/// A confirmed block with its receipts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredBlock {
    /// The block.
    pub block: Block,
    /// Its result.
    pub result: BlockResult,
    /// One receipt per entry, then the block receipt.
    pub receipts: ReceiptList,
    /// The confirmation of this very block, if the validator has seen one.
    pub confirmation: Option<Confirmation>,
}

/// The evidence that a block's result is confirmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConfirmationProof {
    /// The results of the block and of its descendants up to the one that `confirmation` names, ascending.
    pub results: Vec<BlockResult>,
    /// The confirmation of the last of `results`.
    pub confirmation: Confirmation,
}

/// The position of a receipt. It is the same on every validator, so it serves as a pagination cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReceiptLocation {
    /// The block's height.
    pub height: u64,
    /// The index in the block's receipts.
    pub index: u32,
}

/// One receipt with its entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionRecord {
    /// The block.
    pub block: ChainPosition,
    /// The index in the block's receipts.
    pub index: u32,
    /// The encoded transaction. It is empty for a block receipt.
    pub entry: Bytes,
    pub(crate) receipt: Vec<u8>,
}

impl TransactionRecord {
    /// Returns the receipt.
    pub fn get_receipt(&self) -> ReceiptView<'_> {
        ReceiptView::decode_prefix(&mut self.receipt.as_slice()).expect("the receipt was validated")
    }

    /// Returns the receipt's position.
    pub fn get_location(&self) -> ReceiptLocation {
        ReceiptLocation { height: self.block.height, index: self.index }
    }
}

/// Selects one page of receipts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageRequest {
    /// The highest block to consider.
    pub level: ReadLevel,
    /// The heights to consider.
    pub heights: RangeInclusive<u64>,
    /// The `next_cursor` of the preceding page. The page starts after it.
    pub cursor: Option<ReceiptLocation>,
    /// Whether the newest receipt comes first.
    pub is_descending: bool,
    /// The maximum number of receipts.
    pub limit: usize,
}

/// The completeness of the history, and counters since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StorageHealth {
    /// The stored blocks that are known to be damaged.
    pub damaged_block_count: u64,
    /// The finalized blocks that are not stored although the retention setting keeps them.
    pub missing_block_count: u64,
    /// The index runs that await a rebuild.
    pub damaged_index_count: u64,
    /// The blocks, index runs, manifests and snapshots that were found damaged.
    pub detected_damage_count: u64,
    /// The damaged blocks that were replaced.
    pub repaired_block_count: u64,
    /// The bytes that the scrub has verified.
    pub scrubbed_byte_count: u64,
    /// The passes that the scrub has completed.
    pub scrub_pass_count: u64,
}

impl StorageHealth {
    /// Whether no retained block or index is known to be missing or damaged.
    pub fn is_complete(&self) -> bool {
        self.damaged_block_count + self.missing_block_count + self.damaged_index_count == 0
    }
}

/// One page of receipts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// The block at the requested level when the page was read.
    pub position: ChainPosition,
    /// The receipts, in the requested order.
    pub records: Vec<TransactionRecord>,
    /// The cursor for the next page, or `None` if the requested heights have no more receipts. The work for one
    /// page is bounded, so a page with a cursor may be short, or empty if other references collide with the query's.
    pub next_cursor: Option<ReceiptLocation>,
    /// The length of the receipts that were read for the page, including those that it omits.
    pub receipt_byte_count: usize,
}
