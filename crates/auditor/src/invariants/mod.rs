//! Per-block checks of the invariants in section 2 of the specification.
//!
//! They call no program code. Their inputs are the changed records before and after the block, the signed
//! transactions and each entry's code, so they hold against a bug that both executors share. They check
//! differences only: the snapshot scan establishes the base case.

mod authorization;
mod claims;
mod conservation;
mod signers;

use crate::block::CheckedBlock;
use crate::receipts::Code;
use crate::state::{State, StateChanges};
use claims::Claims;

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

/// Checks `state` after `block` made `changes` and yielded `codes`.
pub fn check_block(
    state: &State,
    changes: &StateChanges,
    block: &CheckedBlock,
    codes: &[Code],
) -> Result<(), Violation> {
    let claims = Claims::collect_claims(state, block, codes)?;
    conservation::check_supplies(state, changes, &claims.issuances)?;
    conservation::check_holds(changes)?;
    for book_changes in &changes.books {
        conservation::check_book(state, book_changes)?;
    }
    signers::check_wallets(state, &changes.wallets, block, &claims)?;
    authorization::check_accounts(state, &changes.accounts, &claims.allowances)?;
    authorization::check_seats(changes, &claims.seat_spenders)
}

fn subtract_amount(after: u64, before: u64) -> i128 {
    i128::from(after) - i128::from(before)
}

#[cfg(test)]
mod tests;
