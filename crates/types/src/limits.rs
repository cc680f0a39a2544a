//! The limits on holds, markets and orders (specification, section 4).

use crate::RuleSet;

/// The maximum number of live holds.
pub const MAX_LIVE_HOLDS: usize = 1 << 24;
/// The number of live holds from which the hold fee applies.
const HOLD_FEE_THRESHOLD: usize = 1 << 18;
/// From half of [`MAX_LIVE_HOLDS`], every wallet's hold fee doubles with each further this many holds.
const TABLE_FEE_STEP: usize = 1 << 19;
/// The maximum distance from a block's slot to the `expiry_slot` of a hold that it places: 31 days at 10 ms.
pub const MAX_HOLD_LIFETIME_SLOTS: u64 = 1 << 28;
/// A timed hold counts this many milliseconds as one slot, in its lifetime limit and in the hold fee.
pub const HOLD_MS_PER_SLOT: u64 = 10;
/// The maximum number of markets.
pub const MAX_MARKETS: usize = 1024;
/// The number of resting orders at which a market is full.
pub const MAX_MARKET_ORDERS: usize = 250_000;
/// The maximum number of resting orders of one seat.
pub const MAX_SEAT_ORDERS: u16 = 20_000;

/// Whether an account with `account_hold_count` live holds can place another while the ledger has `live_hold_count`.
pub fn has_hold_capacity(rules_version: u8, live_hold_count: usize, account_hold_count: u32) -> bool {
    let rules = RuleSet::from_version(rules_version);
    // The second half of the table is reserved for accounts with few holds.
    let account_limit = if live_hold_count < rules.max_live_holds / 2 { 16_384 } else { 16 };
    live_hold_count < rules.max_live_holds
        && (!rules.has_account_hold_limit || account_hold_count < account_limit)
}

/// Returns the multiple of `min_fee` that `lifetime_slots` of a hold require while the ledger has `live_hold_count`
/// holds and its wallet has `wallet_hold_count`. `lifetime_slots` is at most [`MAX_HOLD_LIFETIME_SLOTS`].
pub fn count_hold_fee_units(
    rules_version: u8,
    live_hold_count: usize,
    wallet_hold_count: u32,
    lifetime_slots: u64,
) -> u64 {
    let rules = RuleSet::from_version(rules_version);
    let Some(shift) = rules.hold_fee_shift.filter(|_| live_hold_count >= HOLD_FEE_THRESHOLD) else {
        return 0;
    };
    let wallet_factor = (u64::from(wallet_hold_count) * lifetime_slots) >> shift;
    let excess_count = live_hold_count
        .min(MAX_LIVE_HOLDS)
        .checked_sub(MAX_LIVE_HOLDS / 2)
        .filter(|_| rules.has_hold_table_fee);
    wallet_factor.max(excess_count.map_or(0, |count| 2 << (count / TABLE_FEE_STEP)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A full table is too large for a test of the executors.
    #[test]
    fn each_rules_version_limits_the_hold_table() {
        for (rules_version, limit) in [(1, 1 << 22), (4, 1 << 22), (5, 1 << 28), (6, 1 << 24)] {
            assert!(has_hold_capacity(rules_version, limit - 1, 0));
            assert!(!has_hold_capacity(rules_version, limit, 0));
        }
    }

    #[test]
    fn from_version_6_the_hold_fee_doubles_with_the_second_half_of_the_table() {
        let cases = [
            (8_388_607, 0),
            (8_388_608, 2),
            (8_912_895, 2),
            (8_912_896, 4),
            (16_777_215, 65_536),
            (1 << 28, 131_072),
        ];
        for (live_hold_count, expected) in cases {
            assert_eq!(
                [5, 6].map(|version| count_hold_fee_units(version, live_hold_count, 1, 1)),
                [0, expected]
            );
        }
        assert_eq!(count_hold_fee_units(6, 1 << 23, 3 << 10, 1 << 28), 3);
    }
}
