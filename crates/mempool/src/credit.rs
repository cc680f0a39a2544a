//! Lets a sender exceed the allowance that its fees have earned, while the chain has no recent unpaid entries.
//!
//! A burst of a new or idle wallet would otherwise wait for up to three confirmations. Each unpaid entry suspends the
//! credit of all senders for one block, so it adds at most one unpaid entry per block in the long run.

/// The unconfirmed entries of one sequence: 170 ms of 95,000 tx/s.
const CREDIT_ENTRIES: u32 = 16_384;
/// A start forgets the debt, so it begins with this one. Replayed blocks count against it.
const INITIAL_DEBT: u32 = 128;
/// About three hours of blocks, and over ten times the entries that can be unconfirmed at once.
const MAX_DEBT: u32 = 1 << 20;

pub(crate) struct Credit {
    /// The unpaid and rejected entries of confirmed blocks, less one for each block.
    debt: u32,
}

impl Default for Credit {
    fn default() -> Self {
        Self { debt: INITIAL_DEBT }
    }
}

impl Credit {
    pub fn record_block(&mut self, unpaid_count: u32) {
        self.debt = self.debt.saturating_sub(1).saturating_add(unpaid_count).min(MAX_DEBT);
    }

    /// Returns the unconfirmed entries that any sequence may have whose last transaction was paid.
    pub fn get_entry_count(&self) -> u32 {
        if self.debt == 0 { CREDIT_ENTRIES } else { 0 }
    }
}
