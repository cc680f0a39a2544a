//! The limits on holds, markets and orders (specification, section 4).

/// The maximum number of live holds.
pub const MAX_LIVE_HOLDS: usize = 1 << 22;
/// The maximum distance from a block's slot to the `expiry_slot` of a hold that it places: 31 days at 10 ms.
pub const MAX_HOLD_LIFETIME_SLOTS: u64 = 1 << 28;
/// The maximum number of markets.
pub const MAX_MARKETS: usize = 1024;
/// The number of resting orders at which a market is full.
pub const MAX_MARKET_ORDERS: usize = 250_000;
/// The maximum number of resting orders of one seat.
pub const MAX_SEAT_ORDERS: u16 = 20_000;

/// Returns the maximum number of live holds on one account while the ledger has `live_hold_count`. The second half
/// of the table is reserved for accounts with few holds.
pub fn get_account_hold_limit(live_hold_count: usize) -> u32 {
    if live_hold_count < MAX_LIVE_HOLDS / 2 { 16_384 } else { 16 }
}

/// The first rules version with a hold fee.
pub const HOLD_FEE_RULES_VERSION: u8 = 3;

/// Returns the multiple of `min_fee` that a new hold requires while the ledger has `live_hold_count` holds and its
/// wallet has `wallet_hold_count`. `lifetime_slots` is at most [`MAX_HOLD_LIFETIME_SLOTS`].
pub fn count_hold_fee_units(live_hold_count: usize, wallet_hold_count: u32, lifetime_slots: u64) -> u64 {
    if live_hold_count < MAX_LIVE_HOLDS / 16 {
        0
    } else {
        (u64::from(wallet_hold_count) * lifetime_slots) >> 32
    }
}
