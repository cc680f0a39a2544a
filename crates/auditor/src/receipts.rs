//! Result codes and the encoding of receipts (specification section 5).

use crate::Hash;
use crate::merkle::{DEPTH, compute_root};
use crate::message_hash::hash_messages;
use crate::records::{Hold, Order, PaymentRecord};

const RECEIPT_HEADER_BYTES: usize = 40;
const SUBTREE_HEIGHT: usize = 3;
/// The initial capacity per receipt. A transfer takes 103 bytes, and a replacement of ten quotes 741.
const TYPICAL_RECEIPT_BYTES: usize = 176;

macro_rules! define_codes {
    ($($variant:ident = $number:literal $name:literal,)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Code {
            $($variant = $number,)+
        }

        /// Returns the specification's name of a receipt's `code`, and `applied` for 0.
        pub fn get_code_name(code: u16) -> Option<&'static str> {
            match code {
                $($number => Some($name),)+
                _ => None,
            }
        }
    };
}

define_codes! {
    Applied = 0 "applied",
    BlockCostExceeded = 1 "block_cost_exceeded",
    Malformed = 2 "malformed",
    InvalidSignature = 3 "invalid_signature",
    Expired = 4 "expired",
    FeeTooLow = 5 "fee_too_low",
    UnknownSigner = 6 "unknown_signer",
    UnauthorizedKey = 7 "unauthorized_key",
    WrongNonce = 8 "wrong_nonce",
    SequenceTooLong = 9 "sequence_too_long",
    InvalidFeeAccount = 100 "invalid_fee_account",
    InsufficientFeeFunds = 101 "insufficient_fee_funds",
    UndeclaredResource = 102 "undeclared_resource",
    InvalidAmount = 103 "invalid_amount",
    UnknownWallet = 104 "unknown_wallet",
    UnknownAccount = 105 "unknown_account",
    UnknownAsset = 106 "unknown_asset",
    UnknownMarket = 107 "unknown_market",
    AssetMismatch = 108 "asset_mismatch",
    NotAuthorized = 109 "not_authorized",
    InsufficientFunds = 110 "insufficient_funds",
    Overflow = 111 "overflow",
    LimitExceeded = 112 "limit_exceeded",
    InvalidKey = 113 "invalid_key",
    InvalidParameter = 114 "invalid_parameter",
    InvalidPrice = 115 "invalid_price",
    NoSeat = 116 "no_seat",
    DuplicateOrderId = 117 "duplicate_order_id",
    WouldCross = 118 "would_cross",
    UnknownOrder = 119 "unknown_order",
    AccountExists = 120 "account_exists",
    UnknownHold = 121 "unknown_hold",
    HoldExpired = 122 "hold_expired",
    SeatSuspended = 123 "seat_suspended",
    Frozen = 124 "frozen",
    ApprovalRequired = 125 "approval_required",
    NotFilled = 126 "not_filled",
    OrderExpired = 127 "order_expired",
    ChangePending = 128 "change_pending",
    CancelOnly = 129 "cancel_only",
    DuplicatePayment = 130 "duplicate_payment",
    PaymentConflict = 131 "payment_conflict",
    PaymentCancelled = 132 "payment_cancelled",
    PositionEvicted = 133 "position_evicted",
    InvalidPosition = 134 "invalid_position",
    NoPaymentLog = 135 "no_payment_log",
    AcceptanceRequired = 136 "acceptance_required",
    WrongHoldKind = 137 "wrong_hold_kind",
    CapacityExhausted = 138 "capacity_exhausted",
    EarlierFailure = 139 "earlier_failure",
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
    SetScheduled = 12,
    AccountFrozen = 13,
    SeatFrozen = 14,
    WalletRecovered = 15,
    OrderReduced = 16,
    OrderExpired = 17,
    PaymentFailed = 18,
    InstructionStarted = 19,
    HoldChanged = 20,
    MarketStatusSet = 21,
    TimedHoldPlaced = 22,
    TimedHoldChanged = 23,
    AcceptanceRequested = 24,
    HoldRejected = 25,
    AcceptanceSet = 26,
    GuardiansChanged = 27,
    PaymentRecorded = 28,
    PaymentRepeated = 29,
    PaymentLogResized = 30,
    CapacitySet = 31,
    RegistrarSet = 32,
    OpeningRestricted = 33,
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
#[derive(Default)]
pub struct Receipts {
    pub bytes: Vec<u8>,
    /// The offset of each receipt in `bytes`, followed by the end of the last one.
    pub offsets: Vec<usize>,
    pub event_count: u32,
}

impl Receipts {
    pub fn new(receipt_count: usize) -> Self {
        let mut offsets = Vec::with_capacity(receipt_count + 1);
        offsets.push(0);
        Self { bytes: Vec::with_capacity(receipt_count * TYPICAL_RECEIPT_BYTES), offsets, event_count: 0 }
    }

    pub fn open_receipt(&mut self) {
        self.bytes.extend_from_slice(&[0; RECEIPT_HEADER_BYTES]);
        self.event_count = 0;
    }

    pub fn close_receipt(&mut self, id: &Hash, code: Code, index: u16) {
        let header = &mut self.bytes[self.offsets[self.offsets.len() - 1]..][..RECEIPT_HEADER_BYTES];
        header[..32].copy_from_slice(id);
        header[32..34].copy_from_slice(&(code as u16).to_le_bytes());
        header[34..36].copy_from_slice(&index.to_le_bytes());
        header[36..].copy_from_slice(&self.event_count.to_le_bytes());
        self.offsets.push(self.bytes.len());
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

    /// Emits an event about `order`, whose last fields are `quantities`.
    #[inline(always)]
    pub fn emit_order(&mut self, tag: EventTag, market: u32, order: &Order, quantities: &[u64]) {
        self.append_event(&[
            &[tag as u8],
            bytemuck::cast_slice(&[market, order.wallet]),
            &order.client_order_id.to_le_bytes(),
            &[order.get_side()],
            &order.price.to_le_bytes(),
            bytemuck::cast_slice(quantities),
        ]);
    }

    /// Emits an event whose fields are `ids` and then `flag`.
    pub fn emit_flag(&mut self, tag: EventTag, ids: &[u32], flag: bool) {
        self.append_event(&[&[tag as u8], bytemuck::cast_slice(ids), &[flag.into()]]);
    }

    pub fn emit_payment_failed(&mut self, index: u8, code: Code) {
        self.append_event(&[&[EventTag::PaymentFailed as u8, index], &(code as u16).to_le_bytes()]);
    }

    pub fn emit_instruction_started(&mut self, index: u8) {
        self.append_event(&[&[EventTag::InstructionStarted as u8, index]]);
    }

    /// Emits an event whose fields are the accounts and the id of `hold`, and then `suffix`.
    pub fn emit_hold_event(&mut self, tag: EventTag, hold: &Hold, suffix: &[u8]) {
        let accounts = [hold.get_from(), hold.get_to()];
        self.append_event(&[
            &[tag as u8],
            bytemuck::bytes_of(&accounts),
            &hold.hold_id.to_le_bytes(),
            suffix,
        ]);
    }

    /// Emits the first of `tags` for a hold that expires at a slot, and the second for a timed one.
    pub fn emit_hold(&mut self, tags: [EventTag; 2], hold: &Hold) {
        let expiry = hold.get_expiry();
        self.emit_hold_event(
            tags[usize::from(expiry.is_timed)],
            hold,
            bytemuck::bytes_of(&[hold.amount, expiry.value]),
        );
    }

    pub fn emit_hold_closed(&mut self, hold: &Hold, reason: CloseReason) {
        self.emit_hold_event(EventTag::HoldClosed, hold, &hold.amount.to_le_bytes());
        self.bytes.push(reason as u8);
    }

    pub fn emit_payment_recorded(&mut self, wallet: u32, index: u64, record: &PaymentRecord) {
        self.append_event(&[
            &[EventTag::PaymentRecorded as u8],
            &wallet.to_le_bytes(),
            &index.to_le_bytes(),
            &record.payment_id,
            &record.terms_hash,
            &record.code.to_le_bytes(),
        ]);
    }

    pub fn emit_payment_repeated(&mut self, wallet: u32, index: u64, record: &PaymentRecord) {
        self.emit_event(EventTag::PaymentRepeated, &[wallet], &[index, record.get_height()]);
        self.bytes.extend(record.code.to_le_bytes());
    }

    #[inline]
    pub fn find_receipt(&self, index: usize) -> Option<&[u8]> {
        self.bytes.get(*self.offsets.get(index)?..*self.offsets.get(index + 1)?)
    }

    pub fn compute_hash(&self) -> Hash {
        let get_receipt = |index: usize| &self.bytes[self.offsets[index]..self.offsets[index + 1]];
        compute_root(&hash_messages(None, self.offsets.len() - 1, get_receipt), DEPTH)
    }
}

/// Returns the `receipts_hash` of a block's `receipts`, the block receipt last.
pub fn compute_receipts_hash(receipts: &[&[u8]]) -> Hash {
    compute_root(&hash_messages(None, receipts.len(), |index| receipts[index]), DEPTH)
}

/// Returns the node of the receipts' tree above at most 64 `receipts`, whose first index is a multiple of 64.
pub fn compute_receipt_subtree_root(receipts: &[&[u8]]) -> Hash {
    assert!(receipts.len() <= 1 << (2 * SUBTREE_HEIGHT), "{} receipts exceed one subtree", receipts.len());
    compute_root(&hash_messages(None, receipts.len(), |index| receipts[index]), SUBTREE_HEIGHT)
}

/// Returns the `receipts_hash` above the results of [`compute_receipt_subtree_root`], in order. Trailing roots of zero
/// bytes do not change it.
pub fn combine_receipt_subtree_roots(roots: &[Hash]) -> Hash {
    compute_root(roots, DEPTH - SUBTREE_HEIGHT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subtree_roots_combine_to_the_receipts_hash() {
        let bytes = Vec::from_iter(0..=255);
        for count in [0, 1, 64, 65, 257] {
            let receipts = Vec::from_iter((0..count).map(|length| &bytes[..length]));
            let roots = Vec::from_iter(receipts.chunks(64).map(compute_receipt_subtree_root));
            assert_eq!(
                combine_receipt_subtree_roots(&roots),
                compute_receipts_hash(&receipts),
                "count {count}"
            );
        }
    }
}
