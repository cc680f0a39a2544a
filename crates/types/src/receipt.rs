//! Receipts, result codes and events (specification, section 5).
#![allow(missing_docs, reason = "the specification defines each variant and field under the same name")]

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::append_encoded;
use crate::{
    AccountId, AssetId, MarketId, PaymentId, Reason, Side, Slot, TermsHash, TransactionId, WalletId,
};

/// The length of a receipt without events.
pub const RECEIPT_HEADER_BYTES: usize = 40;

/// The outcome of one entry. The `u16` on the wire is the discriminant.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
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
    SequenceTooLong = 9,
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
    SeatSuspended = 123,
    Frozen = 124,
    ApprovalRequired = 125,
    NotFilled = 126,
    OrderExpired = 127,
    ChangePending = 128,
    CancelOnly = 129,
    DuplicatePayment = 130,
    PaymentConflict = 131,
    PaymentCancelled = 132,
    PositionEvicted = 133,
    InvalidPosition = 134,
    NoPaymentLog = 135,
    AcceptanceRequired = 136,
    WrongHoldKind = 137,
    CapacityExhausted = 138,
    EarlierFailure = 139,
    // A client's name for a failure of a later rules version. It has no wire value.
    #[serde(other)]
    #[schemars(skip)]
    Unknown = 255,
}

impl Code {
    /// Whether the entry had no effect. The same bytes may apply in a later block.
    pub fn is_rejection(self) -> bool {
        (1..100).contains(&(self as u16))
    }

    /// Converts a wire value.
    pub fn from_number(number: u16) -> Option<Self> {
        borsh::from_slice(&[u8::try_from(number).ok()?]).ok().filter(|code| *code != Self::Unknown)
    }

    fn write_number<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        BorshSerialize::serialize(&(*self as u16), writer)
    }

    fn read_number<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::from_number(u16::deserialize_reader(reader)?).ok_or(std::io::ErrorKind::InvalidData.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceChange {
    pub account: AccountId,
    pub amount: u64,
    /// The balance after the change.
    pub balance: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderChange {
    pub market: MarketId,
    pub wallet: WalletId,
    pub client_order_id: u64,
    pub side: Side,
    pub price: u64,
    pub quantity: u64,
}

impl OrderChange {
    /// Whether this `order_cancelled` event reports a quote that never rested.
    pub fn is_skipped_quote(&self) -> bool {
        self.quantity == 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldCloseReason {
    Captured,
    Voided,
    Expired,
    // A client's name for a reason of a later rules version. It has no wire value.
    #[serde(other)]
    #[schemars(skip)]
    Unknown,
}

impl BorshDeserialize for HoldCloseReason {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let tag = usize::from(u8::deserialize_reader(reader)?);
        [Self::Captured, Self::Voided, Self::Expired]
            .get(tag)
            .copied()
            .ok_or(std::io::ErrorKind::InvalidData.into())
    }
}

/// One effect of a transaction. The variant order defines the tags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    Fee(BalanceChange),
    Debit(BalanceChange),
    Credit(BalanceChange),
    WalletOpened {
        wallet: WalletId,
    },
    AccountOpened {
        account: AccountId,
        wallet: WalletId,
        asset: AssetId,
    },
    AssetCreated {
        asset: AssetId,
    },
    MarketCreated {
        market: MarketId,
    },
    OrderPlaced(OrderChange),
    OrderCancelled(OrderChange),
    /// `maker` describes the resting order, with the filled quantity.
    Fill {
        maker: OrderChange,
        remaining: u64,
    },
    HoldPlaced {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        amount: u64,
        expiry_slot: Slot,
    },
    HoldClosed {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        amount: u64,
        reason: HoldCloseReason,
    },
    SetScheduled {
        number: u32,
        start_slot: Slot,
    },
    AccountFrozen {
        account: AccountId,
        is_frozen: bool,
    },
    SeatFrozen {
        market: MarketId,
        wallet: WalletId,
        asset: AssetId,
        is_frozen: bool,
    },
    WalletRecovered {
        wallet: WalletId,
    },
    /// `order` has the removed quantity.
    OrderReduced {
        order: OrderChange,
        remaining: u64,
    },
    OrderExpired(OrderChange),
    PaymentFailed {
        index: u8,
        #[borsh(serialize_with = "Code::write_number", deserialize_with = "Code::read_number")]
        code: Code,
    },
    InstructionStarted {
        index: u8,
    },
    /// It has the hold's values after the change.
    HoldChanged {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        amount: u64,
        expiry_slot: Slot,
    },
    MarketStatusSet {
        market: MarketId,
        is_cancel_only: bool,
    },
    TimedHoldPlaced {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        amount: u64,
        deadline_ms: u64,
    },
    /// It has the hold's values after the change.
    TimedHoldChanged {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        amount: u64,
        deadline_ms: u64,
    },
    AcceptanceRequested {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        terms_hash: TermsHash,
    },
    HoldRejected {
        from: AccountId,
        to: AccountId,
        hold_id: u64,
        reason: Reason,
    },
    AcceptanceSet {
        wallet: WalletId,
        requires_acceptance: bool,
    },
    GuardiansChanged {
        wallet: WalletId,
        guardian: WalletId,
        is_added: bool,
    },
    PaymentRecorded {
        wallet: WalletId,
        index: u64,
        payment_id: PaymentId,
        terms_hash: TermsHash,
        #[borsh(serialize_with = "Code::write_number", deserialize_with = "Code::read_number")]
        code: Code,
    },
    /// It describes the id's earlier record.
    PaymentRepeated {
        wallet: WalletId,
        index: u64,
        height: u64,
        #[borsh(serialize_with = "Code::write_number", deserialize_with = "Code::read_number")]
        code: Code,
    },
    /// It has the log's values after the change.
    PaymentLogResized {
        wallet: WalletId,
        page_count: u32,
        first_index: u64,
        deposit: u64,
    },
    CapacitySet {
        number: u32,
    },
    RegistrarSet {
        wallet: WalletId,
        is_registrar: bool,
    },
    OpeningRestricted {
        is_opening_restricted: bool,
    },
}

/// A byte string is not a receipt.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("receipt is malformed: {0}")]
pub struct MalformedReceipt(&'static str);

/// One receipt, borrowed from its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceiptView<'a>(&'a [u8]);

impl<'a> ReceiptView<'a> {
    /// Validates one receipt at the start of `bytes` and advances `bytes` past it.
    pub fn decode_prefix(bytes: &mut &'a [u8]) -> Result<Self, MalformedReceipt> {
        let mut remainder = *bytes;
        let (_, code, _, event_count) =
            <(TransactionId, u16, u16, u32) as BorshDeserialize>::deserialize(&mut remainder)
                .map_err(|_| MalformedReceipt("the header is truncated"))?;
        Code::from_number(code).ok_or(MalformedReceipt("the code is unknown"))?;
        for _ in 0..event_count {
            Event::deserialize(&mut remainder).map_err(|_| MalformedReceipt("an event is invalid"))?;
        }
        let receipt = Self(&bytes[..bytes.len() - remainder.len()]);
        *bytes = remainder;
        Ok(receipt)
    }

    /// Returns the encoding, whose hash is the receipt's Merkle leaf.
    pub fn as_bytes(&self) -> &'a [u8] {
        self.0
    }

    pub fn get_id(&self) -> TransactionId {
        *bytemuck::from_bytes(&self.0[..32])
    }

    pub fn get_code(&self) -> Code {
        Code::from_number(u16::from_le_bytes([self.0[32], self.0[33]])).expect("the code was validated")
    }

    /// Returns the index of the failing leg, quote or instruction. If the transaction applied, it is the code of the
    /// first skipped quote or failed payment, or 0.
    pub fn get_index(&self) -> u16 {
        u16::from_le_bytes([self.0[34], self.0[35]])
    }

    pub fn iter_events(&self) -> impl Iterator<Item = Event> + use<'a> {
        let mut remainder = &self.0[RECEIPT_HEADER_BYTES..];
        std::iter::from_fn(move || {
            (!remainder.is_empty())
                .then(|| Event::deserialize(&mut remainder).expect("the events were validated"))
        })
    }
}

/// Encoded receipts in one buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReceiptList {
    bytes: Vec<u8>,
    end_offsets: Vec<u32>,
}

impl BorshSerialize for ReceiptList {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        BorshSerialize::serialize(&self.bytes, writer)
    }
}

impl BorshDeserialize for ReceiptList {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::decode(Vec::deserialize_reader(reader)?).map_err(std::io::Error::other)
    }
}

impl ReceiptList {
    /// Validates concatenated receipts.
    pub fn decode(bytes: Vec<u8>) -> Result<Self, MalformedReceipt> {
        let mut end_offsets = Vec::new();
        let mut remainder = bytes.as_slice();
        while !remainder.is_empty() {
            ReceiptView::decode_prefix(&mut remainder)?;
            end_offsets.push((bytes.len() - remainder.len()) as u32);
        }
        Ok(Self { bytes, end_offsets })
    }

    pub fn with_capacity(receipt_count: usize, byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), end_offsets: Vec::with_capacity(receipt_count) }
    }

    /// Encodes and appends a receipt.
    pub fn push(&mut self, id: TransactionId, code: Code, index: u16, events: &[Event]) {
        append_encoded(&mut self.bytes, &(id, code as u16, index, events));
        self.end_offsets.push(self.bytes.len() as u32);
    }

    /// Appends an encoded receipt.
    pub fn push_encoded(&mut self, receipt: ReceiptView<'_>) {
        self.bytes.extend_from_slice(receipt.0);
        self.end_offsets.push(self.bytes.len() as u32);
    }

    pub fn len(&self) -> usize {
        self.end_offsets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.end_offsets.is_empty()
    }

    pub fn get(&self, index: usize) -> Option<ReceiptView<'_>> {
        let end = *self.end_offsets.get(index)?;
        let start = index.checked_sub(1).map_or(0, |previous| self.end_offsets[previous]);
        Some(ReceiptView(&self.bytes[start as usize..end as usize]))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = ReceiptView<'_>> {
        (0..self.len()).map(|index| self.get(index).expect("the index is below the length"))
    }

    /// Returns the concatenated receipts.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }
}
