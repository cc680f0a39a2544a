//! The state's records, laid out as in section 2 of the specification.
#![allow(missing_docs, reason = "the specification describes each member")]

use bytemuck::{Pod, Zeroable};

use crate::Hash;
pub use crate::deadline::Deadline;
use crate::message_hash::hash_keyed_block;

pub const NONE: u32 = u32::MAX;
pub const BUY: u8 = 0;
pub const SELL: u8 = 1;
pub const ACTIVE: u32 = 1;
pub const FROZEN: u32 = 2;
pub const TRADE_NONCES: std::ops::Range<u64> = 1 << 52..1 << 53;

/// The `code` of a cancellation's payment record.
pub const PAYMENT_CANCELLED: u16 = crate::receipts::Code::PaymentCancelled as u16;
const TOP_BIT: u32 = 1 << 31;

/// A payment id, a terms hash or a chain value.
pub type ShortHash = [u8; 20];

pub(crate) fn truncate_hash<const N: usize>(hash: &Hash) -> [u8; N] {
    *hash.first_chunk().expect("N is at most 32")
}

/// Returns the low `N` bytes of `value`.
pub(crate) fn encode_integer<const N: usize>(value: u64) -> [u8; N] {
    *value.to_le_bytes().first_chunk().expect("N is at most 8")
}

fn decode_integer<const N: usize>(bytes: [u8; N]) -> u64 {
    let mut padded = [0; 8];
    padded[..N].copy_from_slice(&bytes);
    u64::from_le_bytes(padded)
}

/// The most wallets, and the most accounts.
pub const MAX_TABLE_LENGTH: usize = 1 << 31;
pub const MAX_ASSETS: usize = 1024;
pub const MAX_MARKETS: usize = 1024;
/// The highest limit of any rules version, which is version 5's. A state of a later version may still have this many.
pub const MAX_LIVE_HOLDS: usize = 1 << 28;
pub const MAX_MARKET_ORDERS: usize = 250_000;
pub const MAX_PAYMENT_PAGES: usize = 1 << 27;

/// The item of a table.
pub(crate) trait Record: Pod + Sync {
    /// The length up to which the table and the structures derived from it grow in place.
    const MAX_COUNT: usize;
}

macro_rules! implement_record {
    ($($record:ty: $max_count:expr,)+) => {
        $(impl Record for $record {
            const MAX_COUNT: usize = $max_count;
        })+
    };
}

implement_record! {
    Wallet: MAX_TABLE_LENGTH,
    Account: MAX_TABLE_LENGTH,
    Policy: MAX_TABLE_LENGTH,
    TradeSequence: MAX_TABLE_LENGTH,
    Asset: MAX_ASSETS,
    Hold: MAX_LIVE_HOLDS,
    Market: MAX_MARKETS,
    // A seat for every possible wallet in every market would exceed the address space.
    Seat: 1 << 28,
    Order: MAX_MARKET_ORDERS,
    Limits: 1,
    HoldTerms: MAX_LIVE_HOLDS,
    TemporarySequence: 1 << 28,
    PaymentLog: 1 << 28,
    PaymentPage: MAX_PAYMENT_PAGES,
    PaymentRecord: MAX_TABLE_LENGTH,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Global {
    pub operator: u32,
    pub treasury: u32,
    pub min_fee: u64,
    pub block_cost_limit: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Wallet {
    pub key: [u8; 32],
    pub trade_key: [u8; 32],
    pub nonce: u64,
    pub last_account: u32,
    /// The index of its policy plus 1, or 0.
    pub policy: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Policy {
    pub threshold: u8,
    pub guardian_count: u8,
    pub requires_approval: u8,
    /// `REQUIRES_ACCEPTANCE` and `IS_REGISTRAR`.
    pub flags: u8,
    pub guardians: [u32; 7],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct TradeSequence {
    pub wallet: u32,
    pub is_granted: u8,
    pub pad: [u8; 3],
    pub nonce: u64,
    pub end_pad: [u8; 16],
}

impl Policy {
    pub const REQUIRES_ACCEPTANCE: u8 = 1;
    pub const IS_REGISTRAR: u8 = 2;

    pub fn requires_acceptance(&self) -> bool {
        self.flags & Self::REQUIRES_ACCEPTANCE != 0
    }

    pub fn is_registrar(&self) -> bool {
        self.flags & Self::IS_REGISTRAR != 0
    }

    pub(crate) fn set_flag(&mut self, flag: u8, is_set: bool) {
        self.flags = if is_set { self.flags | flag } else { self.flags & !flag };
    }

    pub fn iter_guardians(&self) -> impl Iterator<Item = u32> {
        self.guardians.iter().copied().take(self.guardian_count.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Account {
    pub wallet: u32,
    pub asset: u32,
    pub balance: u64,
    pub held: u64,
    pub previous_account: u32,
    pub status: u32,
}

impl Account {
    pub fn is_frozen(&self) -> bool {
        self.status == FROZEN
    }

    pub fn get_available(&self) -> u64 {
        self.balance.saturating_sub(self.held)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Asset {
    pub issuer: u32,
    pub decimals: u8,
    pub is_freezable: u8,
    pub pad: [u8; 2],
    pub supply: u64,
    pub symbol: [u8; 16],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Hold {
    from_and_has_terms: u32,
    to_and_is_timed: u32,
    pub hold_id: u64,
    pub amount: u64,
    expiry_value: u64,
}

impl Hold {
    /// Returns a hold without terms. `from` and `to` are below 2^31.
    pub fn new(from: u32, to: u32, hold_id: u64, amount: u64, expiry: Deadline) -> Self {
        let to_and_is_timed = to | if expiry.is_timed { TOP_BIT } else { 0 };
        Self { from_and_has_terms: from, to_and_is_timed, hold_id, amount, expiry_value: expiry.value }
    }

    #[must_use]
    pub fn with_terms(self, has_terms: bool) -> Self {
        Self { from_and_has_terms: self.get_from() | if has_terms { TOP_BIT } else { 0 }, ..self }
    }

    #[must_use]
    pub(crate) fn with_amount(self, amount: u64) -> Self {
        Self { amount, ..self }
    }

    /// `value` has the hold's unit.
    #[must_use]
    pub(crate) fn with_expiry_value(self, value: u64) -> Self {
        Self { expiry_value: value, ..self }
    }

    pub fn get_from(&self) -> u32 {
        self.from_and_has_terms & !TOP_BIT
    }

    pub fn get_to(&self) -> u32 {
        self.to_and_is_timed & !TOP_BIT
    }

    /// Returns `from`, `to` and `hold_id`.
    pub fn get_key(&self) -> (u32, u32, u64) {
        (self.get_from(), self.get_to(), self.hold_id)
    }

    pub fn has_terms(&self) -> bool {
        self.from_and_has_terms & TOP_BIT != 0
    }

    pub fn get_expiry(&self) -> Deadline {
        Deadline { is_timed: self.to_and_is_timed & TOP_BIT != 0, value: self.expiry_value }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Market {
    pub base_asset: u32,
    pub quote_asset: u32,
    pub tick_size: u64,
    pub lot_size: u64,
    pub next_sequence_bytes: [u8; 7],
    pub is_cancel_only: u8,
}

impl Market {
    /// Returns the record that `create_market` appends.
    pub(crate) fn new(base_asset: u32, quote_asset: u32, tick_size: u64, lot_size: u64) -> Self {
        Self { base_asset, quote_asset, tick_size, lot_size, ..Self::zeroed() }
    }

    /// Returns this market's record as of its creation.
    pub(crate) fn get_initial_record(&self) -> Self {
        Self::new(self.base_asset, self.quote_asset, self.tick_size, self.lot_size)
    }

    #[inline]
    pub fn get_next_sequence(&self) -> u64 {
        bytemuck::cast_ref::<Self, [u64; 4]>(self)[3] & (u64::MAX >> 8)
    }

    /// Returns `next_sequence` and increments it.
    #[inline]
    pub(crate) fn take_sequence(&mut self) -> u64 {
        let sequence = self.get_next_sequence();
        let [bytes @ .., _] = (sequence + 1).to_le_bytes();
        self.next_sequence_bytes = bytes;
        sequence
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Funds {
    pub free: u64,
    pub locked: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Seat {
    pub wallet: u32,
    /// `order_count` never reaches the top bit, so it is changed by adding to this field.
    pub(crate) order_count_and_is_timed: u16,
    pub is_base_frozen: u8,
    pub is_quote_frozen: u8,
    pub base: Funds,
    pub quote: Funds,
    pub(crate) cancel_value: u64,
}

impl Seat {
    pub fn is_frozen(&self) -> bool {
        self.is_base_frozen | self.is_quote_frozen != 0
    }

    #[inline]
    pub fn get_order_count(&self) -> u16 {
        self.order_count_and_is_timed & (u16::MAX >> 1)
    }

    /// Returns `cancel_at_slot` and `is_timed`.
    #[inline]
    pub fn get_cancel_deadline(&self) -> Deadline {
        Deadline { is_timed: self.order_count_and_is_timed >> 15 == 1, value: self.cancel_value }
    }

    pub(crate) fn set_cancel_deadline(&mut self, Deadline { is_timed, value }: Deadline) {
        self.order_count_and_is_timed = self.get_order_count() | u16::from(is_timed && value != 0) << 15;
        self.cancel_value = value;
    }

    /// Returns the funds that an order of `side` pays with.
    pub fn get_funds_mut(&mut self, side: u8) -> &mut Funds {
        if side == BUY { &mut self.quote } else { &mut self.base }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Order {
    pub price: u64,
    pub quantity: u64,
    pub sequence: u64,
    pub client_order_id: u64,
    pub seat: u32,
    pub wallet: u32,
    /// The result of `Order::pack_fields`.
    pub(crate) side_and_expiry: u64,
}

impl Order {
    /// Returns `side`, `is_timed` and the low 56 bits of the deadline.
    #[inline]
    pub(crate) fn pack_fields(side: u8, expiry: Deadline) -> u64 {
        u64::from(side) | u64::from(expiry.is_timed) << 7 | expiry.value << 8
    }

    #[inline]
    pub fn get_side(&self) -> u8 {
        self.side_and_expiry as u8 & (u8::MAX >> 1)
    }

    /// The value is 0 if the order does not expire.
    #[inline]
    pub fn get_expiry(&self) -> Deadline {
        Deadline { is_timed: self.side_and_expiry >> 7 & 1 == 1, value: self.side_and_expiry >> 8 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Capacity {
    pub max_wallets: u32,
    pub max_accounts: u32,
    pub max_policies: u32,
    pub max_payment_logs: u32,
    pub max_payment_pages: u32,
    pub max_seats: u32,
}

impl Capacity {
    /// Whether no table would outgrow its ids.
    pub(crate) fn is_in_range(&self) -> bool {
        let values: [u32; 6] = bytemuck::cast(*self);
        self.max_payment_pages as usize <= MAX_PAYMENT_PAGES
            && values.iter().all(|value| *value as usize <= MAX_TABLE_LENGTH)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Limits {
    pub number: u32,
    pub capacity: Capacity,
    pub is_opening_restricted: u8,
    pub pad: [u8; 3],
}

impl Limits {
    /// What the rules use without a limits record.
    pub const DEFAULT: Self = Self {
        number: 0,
        capacity: Capacity {
            max_wallets: 220_000_000,
            max_accounts: 440_000_000,
            max_policies: 1 << 23,
            max_payment_logs: 1 << 22,
            max_payment_pages: 1 << 19,
            max_seats: 1 << 24,
        },
        is_opening_restricted: 0,
        pad: [0; 3],
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct HoldTerms {
    /// The hold's table index plus 1.
    pub hold: u32,
    pub terms_hash: ShortHash,
    pub pad: [u8; 8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct TemporarySequence {
    pub wallet: u32,
    pub name: [u8; 16],
    deadline_bytes: [u8; 6],
    nonce_bytes: [u8; 6],
}

impl TemporarySequence {
    pub(crate) fn new(wallet: u32, name: [u8; 16], deadline_ms: u64, nonce: u64) -> Self {
        Self { wallet, name, deadline_bytes: encode_integer(deadline_ms), nonce_bytes: encode_integer(nonce) }
    }

    pub fn get_deadline_ms(&self) -> u64 {
        decode_integer(self.deadline_bytes)
    }

    /// Returns the next nonce.
    pub fn get_nonce(&self) -> u64 {
        decode_integer(self.nonce_bytes)
    }

    pub(crate) fn increment_nonce(&mut self) {
        self.nonce_bytes = encode_integer(self.get_nonce() + 1);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct PaymentLog {
    pub wallet: u32,
    pub page_count: u32,
    pub length: u64,
    pub first_index: u64,
    pub deposit: u64,
    pub chain_value: ShortHash,
    pub pad: [u8; 12],
}

impl PaymentLog {
    /// Returns the `first_index` of the page of the record at `index`, which is at least the log's `first_index`.
    pub(crate) fn get_page_start(&self, index: u64) -> u64 {
        index - (index - self.first_index) % u64::from(PaymentPage::LENGTH)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct PaymentPage {
    pub wallet: u32,
    pub status: u8,
    first_index_bytes: [u8; 7],
    pub chain_value: ShortHash,
}

impl PaymentPage {
    /// The number of records.
    pub const LENGTH: u32 = 16;
    pub const SPARE: u8 = 1;
    pub const USED: u8 = 2;

    pub(crate) fn create_spare(wallet: u32) -> Self {
        Self { wallet, status: Self::SPARE, ..Self::zeroed() }
    }

    pub(crate) fn create_used(wallet: u32, first_index: u64, chain_value: ShortHash) -> Self {
        Self { wallet, status: Self::USED, first_index_bytes: encode_integer(first_index), chain_value }
    }

    pub fn get_first_index(&self) -> u64 {
        decode_integer(self.first_index_bytes)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct PaymentRecord {
    pub payment_id: ShortHash,
    pub terms_hash: ShortHash,
    pub transaction_prefix: [u8; 8],
    pub time_ms: u64,
    pub height_bytes: [u8; 6],
    pub code: u16,
}

impl PaymentRecord {
    pub fn get_height(&self) -> u64 {
        decode_integer(self.height_bytes)
    }

    /// Whether the id was applied or cancelled.
    pub fn is_final(&self) -> bool {
        matches!(self.code, 0 | PAYMENT_CANCELLED)
    }

    /// Returns the chain value after this record, from the one before it.
    pub fn advance_chain(&self, chain_value: &ShortHash) -> ShortHash {
        let mut key = [0; 32];
        key[..20].copy_from_slice(chain_value);
        truncate_hash(&hash_keyed_block(&key, bytemuck::cast_ref(self)))
    }
}

#[inline]
pub fn is_vacant<T: Pod>(record: &T) -> bool {
    const { assert!(size_of::<T>().is_multiple_of(8)) };
    bytemuck::bytes_of(record).as_chunks::<8>().0.iter().all(|word| *word == [0; 8])
}
