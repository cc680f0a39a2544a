//! Result codes and the encoding of receipts (specification section 5).

use crate::Hash;
use crate::merkle::{DEPTH, compute_root};
use crate::message_hash::hash_messages;
use crate::records::{Hold, Order};

const RECEIPT_HEADER_BYTES: usize = 40;
/// The initial capacity per receipt. A transfer takes 103 bytes, and a replacement of ten quotes 741.
const TYPICAL_RECEIPT_BYTES: usize = 176;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    Applied = 0,
    BlockCostExceeded = 1,
    Malformed = 2,
    InvalidSignature = 3,
    Expired = 4,
    FeeTooLow = 5,
    UnknownSigner = 6,
    UnauthorizedKey = 7,
    WrongNonce = 8,
    InvalidFeeAccount = 100,
    InsufficientFeeFunds = 101,
    UndeclaredResource = 102,
    InvalidAmount = 103,
    UnknownWallet = 104,
    UnknownAccount = 105,
    UnknownAsset = 106,
    UnknownMarket = 107,
    AssetMismatch = 108,
    NotAuthorized = 109,
    InsufficientFunds = 110,
    Overflow = 111,
    LimitExceeded = 112,
    InvalidKey = 113,
    InvalidParameter = 114,
    InvalidPrice = 115,
    NoSeat = 116,
    DuplicateOrderId = 117,
    WouldCross = 118,
    UnknownOrder = 119,
    AccountExists = 120,
    UnknownHold = 121,
    HoldExpired = 122,
}

impl Code {
    pub fn is_rejection(self) -> bool {
        (1..100).contains(&(self as u16))
    }
}

#[derive(Clone, Copy)]
pub enum EventTag {
    Fee = 0,
    Debit = 1,
    Credit = 2,
    WalletOpened = 3,
    AccountOpened = 4,
    AssetCreated = 5,
    MarketCreated = 6,
    OrderPlaced = 7,
    OrderCancelled = 8,
    Fill = 9,
    HoldPlaced = 10,
    HoldClosed = 11,
}

#[derive(Clone, Copy)]
pub enum CloseReason {
    Captured = 0,
    Voided = 1,
    Expired = 2,
}

/// A position in the open receipt.
#[derive(Clone, Copy)]
pub struct Savepoint {
    byte_count: usize,
    event_count: u32,
}

/// The receipts of one block. Events are added to the open receipt.
pub struct Receipts {
    pub bytes: Vec<u8>,
    /// The offset of each receipt in `bytes`, followed by the end of the last one.
    pub offsets: Vec<usize>,
    pub codes: Vec<Code>,
    pub event_count: u32,
}

impl Receipts {
    pub fn new(receipt_count: usize) -> Self {
        let mut offsets = Vec::with_capacity(receipt_count + 1);
        offsets.push(0);
        Self {
            bytes: Vec::with_capacity(receipt_count * TYPICAL_RECEIPT_BYTES),
            offsets,
            codes: Vec::with_capacity(receipt_count),
            event_count: 0,
        }
    }

    pub fn open_receipt(&mut self) {
        self.bytes.extend_from_slice(&[0; RECEIPT_HEADER_BYTES]);
        self.event_count = 0;
    }

    pub fn close_receipt(&mut self, id: &Hash, code: Code, index: u16) {
        let header = &mut self.bytes[self.offsets[self.codes.len()]..][..RECEIPT_HEADER_BYTES];
        header[..32].copy_from_slice(id);
        header[32..34].copy_from_slice(&(code as u16).to_le_bytes());
        header[34..36].copy_from_slice(&index.to_le_bytes());
        header[36..].copy_from_slice(&self.event_count.to_le_bytes());
        self.offsets.push(self.bytes.len());
        self.codes.push(code);
    }

    pub fn get_savepoint(&self) -> Savepoint {
        Savepoint { byte_count: self.bytes.len(), event_count: self.event_count }
    }

    pub fn discard_events(&mut self, savepoint: Savepoint) {
        self.bytes.truncate(savepoint.byte_count);
        self.event_count = savepoint.event_count;
    }

    /// Emits an event whose first fields are `ids` and then `values`.
    #[inline(always)]
    pub fn emit_event(&mut self, tag: EventTag, ids: &[u32], values: &[u64]) {
        self.append_event(&[&[tag as u8], bytemuck::cast_slice(ids), bytemuck::cast_slice(values)]);
    }

    /// Inlined, so that the lengths of `fields` are constants and the capacity is checked once.
    #[inline(always)]
    fn append_event(&mut self, fields: &[&[u8]]) {
        self.event_count += 1;
        let start = self.bytes.len();
        self.bytes.resize(start + fields.iter().map(|field| field.len()).sum::<usize>(), 0);
        let mut remaining = &mut self.bytes[start..];
        for field in fields {
            let (destination, rest) = remaining.split_at_mut(field.len());
            destination.copy_from_slice(field);
            remaining = rest;
        }
    }

    /// Emits `order_placed`, `order_cancelled` or `fill`, whose last fields are `quantities`.
    #[inline(always)]
    pub fn emit_order(&mut self, tag: EventTag, market: u32, order: &Order, quantities: &[u64]) {
        self.append_event(&[
            &[tag as u8],
            bytemuck::cast_slice(&[market, order.wallet]),
            &order.client_order_id.to_le_bytes(),
            &[order.side],
            &order.price.to_le_bytes(),
            bytemuck::cast_slice(quantities),
        ]);
    }

    pub fn emit_hold_closed(&mut self, hold: &Hold, reason: CloseReason) {
        self.emit_event(EventTag::HoldClosed, &[hold.from, hold.to], &[hold.hold_id, hold.amount]);
        self.bytes.push(reason as u8);
    }

    pub fn compute_hash(&self) -> Hash {
        let get_receipt = |index: usize| &self.bytes[self.offsets[index]..self.offsets[index + 1]];
        compute_root(&hash_messages(None, self.codes.len(), get_receipt), DEPTH)
    }
}
