//! The state's records, laid out as in section 2 of the specification.
#![allow(missing_docs, reason = "the specification describes each member")]

use bytemuck::{Pod, Zeroable};

pub const NONE: u32 = u32::MAX;
pub const BUY: u8 = 0;
pub const SELL: u8 = 1;
pub const ACTIVE: u32 = 1;
pub const FROZEN: u32 = 2;
pub const TRADE_NONCES: std::ops::Range<u64> = 1 << 52..1 << 53;

/// The most wallets, and the most accounts.
pub const MAX_TABLE_LENGTH: usize = 1 << 31;
pub const MAX_ASSETS: usize = 1024;
pub const MAX_MARKETS: usize = 1024;
/// The highest limit of any rules version, which is version 5's. A state of a later version may still have this many.
pub const MAX_LIVE_HOLDS: usize = 1 << 28;
pub const MAX_MARKET_ORDERS: usize = 250_000;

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
    pub pad: u8,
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
    pub from: u32,
    pub to: u32,
    pub hold_id: u64,
    pub amount: u64,
    pub expiry_slot: u64,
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
    pub order_count: u16,
    pub is_base_frozen: u8,
    pub is_quote_frozen: u8,
    pub base: Funds,
    pub quote: Funds,
    pub cancel_at_slot: u64,
}

impl Seat {
    pub fn is_frozen(&self) -> bool {
        self.is_base_frozen | self.is_quote_frozen != 0
    }

    /// Whether `cancel_at_slot` is from 1 to `slot`.
    pub fn is_cancel_due(&self, slot: u64) -> bool {
        self.cancel_at_slot != 0 && self.cancel_at_slot <= slot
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
    pub side: u8,
    pub expiry_slot_bytes: [u8; 7],
}

impl Order {
    /// Returns 0 if the order does not expire.
    #[inline]
    pub fn get_expiry_slot(&self) -> u64 {
        bytemuck::cast_ref::<Self, [u64; 6]>(self)[5] >> 8
    }

    /// Returns the low 56 bits of `slot`.
    #[inline]
    pub(crate) fn encode_expiry_slot(slot: u64) -> [u8; 7] {
        let [bytes @ .., _] = slot.to_le_bytes();
        bytes
    }
}

#[inline]
pub fn is_vacant<T: Pod>(record: &T) -> bool {
    const { assert!(size_of::<T>().is_multiple_of(8)) };
    bytemuck::bytes_of(record).as_chunks::<8>().0.iter().all(|word| *word == [0; 8])
}
