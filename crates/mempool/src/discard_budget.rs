//! Limits the work on resting orders that the failures of one block can discard (`docs/lanes.md`).
//!
//! A failure leaves the book unchanged, so a wallet can repeat it without end, and its cost bound does not cover that work.

use foldhash::HashMap;
use mesa_types::{Block, Transaction, WalletId};

/// The discard cost that one block can still take. It starts at half of the cost target.
pub(crate) struct DiscardBudget {
    max_cost: u64,
    spent_cost: u64,
    wallet_costs: HashMap<WalletId, u64>,
}

impl DiscardBudget {
    pub fn new(cost_target: u64) -> Self {
        Self { max_cost: cost_target.div_ceil(2), spent_cost: 0, wallet_costs: HashMap::default() }
    }

    pub fn get_spent_cost(&self) -> u64 {
        self.spent_cost
    }

    /// Charges `cost` to `wallet`, unless that already has as much as remains free.
    pub fn try_charge_cost(&mut self, wallet: WalletId, cost: u64) -> bool {
        if cost == 0 {
            return true;
        }
        let wallet_cost = self.wallet_costs.entry(wallet).or_default();
        let is_within_limit = *wallet_cost + self.spent_cost < self.max_cost;
        if is_within_limit {
            *wallet_cost += cost;
            self.spent_cost += cost;
        }
        is_within_limit
    }
}

/// Whether the budget of a correct leader may have excluded `entry` from `block`. It excludes none before it is half spent.
pub(crate) fn may_exceed_budget(entry: &[u8], block: &Block, cost_target: u64) -> bool {
    Transaction::peek_discard_cost(entry) > 0
        && block.iter_entries().map(Transaction::peek_discard_cost).sum::<u64>() >= cost_target / 4
}

/// Returns the discard cost that a lane may have pending. Four blocks take it, so its entries neither expire nor keep a
/// later wallet waiting for long.
pub(crate) fn get_lane_discard_limit(cost_target: u64) -> u64 {
    2 * cost_target
}

/// Whether a pool that has `occupancy` of `capacity` may admit `entry`. Blocks take few entries with a discard cost, so
/// those leave half of the capacity free, or a quarter if `is_first`, which means that no earlier nonce is pending.
///
/// `blocked_count` of the occupancy is behind nonce gaps and pays no fee, so the half is that of the remaining capacity.
pub fn has_discard_capacity(
    entry: &[u8],
    is_first: bool,
    occupancy: usize,
    blocked_count: usize,
    capacity: usize,
) -> bool {
    let free_count = if is_first { capacity / 4 } else { (capacity - blocked_count.min(capacity / 2)) / 2 };
    occupancy + free_count < capacity || Transaction::peek_discard_cost(entry) == 0
}
