//! Per-block checks of the invariants in section 2 of the specification.
//!
//! They call no program code. Their inputs are the changed records before and after the block, the signed
//! transactions and each entry's code, so they hold against a bug that both executors share. They check
//! differences only: the snapshot scan establishes the base case.

mod authorization;
mod conservation;
mod signers;

use crate::block::CheckedBlock;
use crate::receipts::Code;
use crate::state::{State, StateChanges};
use crate::transaction::Transaction;

/// A broken invariant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invariant {invariant} is violated: {detail}")]
pub struct Violation {
    /// The invariant's number in section 2 of the specification.
    pub invariant: u8,
    /// The offending record and values.
    pub detail: String,
}

/// Returns a [`Violation`] of the numbered invariant unless the condition holds.
macro_rules! ensure_invariant {
    ($invariant:literal, $condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::invariants::Violation { invariant: $invariant, detail: format!($($message)+) }.into());
        }
    };
}
pub(crate) use ensure_invariant;

/// An entry that was applied or failed.
struct Executed<'a> {
    entry_index: usize,
    transaction: &'a Transaction,
    is_applied: bool,
}

/// Checks `state` after `block` made `changes` and yielded `codes`.
pub fn check_block(
    state: &State,
    changes: &StateChanges,
    block: &CheckedBlock,
    codes: &[Code],
) -> Result<(), Violation> {
    let mut executed = Vec::with_capacity(block.entries.len());
    for (entry_index, (entry, code)) in block.entries.iter().zip(codes).enumerate() {
        if !code.is_rejection() {
            let transaction = entry.transaction.as_ref().filter(|_| entry.has_valid_signatures);
            ensure_invariant!(5, transaction.is_some(), "entry {entry_index} ran without valid signatures");
            let is_applied = *code == Code::Applied;
            executed.extend(transaction.map(|transaction| Executed { entry_index, transaction, is_applied }));
        }
    }
    conservation::check_supplies(state, changes, &executed)?;
    conservation::check_holds(state, changes)?;
    for book_changes in &changes.books {
        conservation::check_book(state, book_changes)?;
    }
    signers::check_wallets(state, &changes.wallets, &executed)?;
    authorization::check_accounts(state, changes, &executed)?;
    authorization::check_seats(state, changes, &executed)
}

fn subtract_amount(after: u64, before: u64) -> i128 {
    i128::from(after) - i128::from(before)
}

#[cfg(test)]
mod tests;
