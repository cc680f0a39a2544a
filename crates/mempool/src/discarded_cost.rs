//! Limits the work on resting orders that the failures of one block can discard (`docs/lanes.md`).
//!
//! A failure leaves the book unchanged, so a wallet can repeat it without end, and its cost bound does not cover that work.
//! The estimates are the slower executor's worst times at a transfer's time per unit of cost
//! (`crates/differential/examples/measure_failures.rs`).

use foldhash::HashMap;
use mesa_types::{Block, Instruction, TimeInForce, Transaction, WalletId};

/// A `fok` order reads up to 256 orders.
const READ_COST: u64 = 10_000;
/// An atomic batch removes and restores up to 512 orders.
const REVERSAL_COST: u64 = 60_000;

/// Returns the cost of the work that a failure of `instruction` can discard.
fn estimate_discarded_cost(instruction: &Instruction) -> u64 {
    let can_remove_orders = |part: &Instruction| {
        matches!(
            part,
            Instruction::PlaceOrder { .. }
                | Instruction::PlaceExpiringOrder { .. }
                | Instruction::ReplaceQuotes { .. }
        )
    };
    match instruction {
        Instruction::PlaceOrder { time_in_force: TimeInForce::Fok, .. } => READ_COST,
        Instruction::AtomicBatch(parts) if parts.iter().any(can_remove_orders) => REVERSAL_COST,
        _ => 0,
    }
}

/// The discarded cost that one block can still take. It starts at half of the cost target.
pub(crate) struct DiscardBudget {
    free_cost: u64,
    wallet_costs: HashMap<WalletId, u64>,
}

impl DiscardBudget {
    pub fn new(cost_target: u64) -> Self {
        Self { free_cost: cost_target.div_ceil(2), wallet_costs: HashMap::default() }
    }

    /// Charges `instruction` to `wallet`, unless that already has as much as remains free.
    pub fn try_charge_entry(&mut self, wallet: WalletId, instruction: &Instruction) -> bool {
        let cost = estimate_discarded_cost(instruction);
        if cost == 0 {
            return true;
        }
        let wallet_cost = self.wallet_costs.entry(wallet).or_default();
        let is_within_limit = *wallet_cost < self.free_cost;
        if is_within_limit {
            *wallet_cost += cost;
            self.free_cost = self.free_cost.saturating_sub(cost);
        }
        is_within_limit
    }
}

/// Whether the budget of a correct leader may have excluded `entry` from `block`. It excludes none before it is half spent.
pub(crate) fn may_exceed_budget(entry: &[u8], block: &Block, cost_target: u64) -> bool {
    let estimate_cost = |entry| {
        Transaction::decode(entry)
            .map_or(0, |transaction| estimate_discarded_cost(&transaction.body.instruction))
    };
    estimate_cost(entry) > 0 && block.iter_entries().map(estimate_cost).sum::<u64>() >= cost_target / 4
}
