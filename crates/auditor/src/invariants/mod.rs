//! Per-block checks of the invariants in section 2 of the specification.
//!
//! They call no program code, and use neither the order heaps nor the expiry indexes. Their inputs are the changed
//! records before and after the block, the signed transactions and the receipts' bytes, so they hold against a bug
//! that both executors share. They check differences only: the snapshot scan establishes the base case.

mod book;
mod conservation;
mod deadlines;
mod excerpt;
mod expected_records;
mod governance;
mod history;
mod holds;
mod markets;
mod payment_ids;
mod payment_logs;
mod payments;
mod policies;
mod priority;
mod signers;
mod summaries;
mod temporary_sequences;
mod trade_sequences;

use crate::block::CheckedBlock;
use crate::events::{Event, Events, Receipt};
use crate::fault::Fault;
use crate::receipts::Receipts;
use crate::records::{Account, Wallet};
use crate::state::{MinorChanges, State};
use crate::table::Changes;
pub use excerpt::StateExcerpt;
pub use history::History;
pub use payment_logs::ExpectedLogs;
pub use summaries::Summaries;

/// A broken invariant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invariant {invariant} is violated: {detail}")]
pub struct Violation {
    /// The invariant's number in section 2 of the specification.
    pub invariant: u8,
    /// The offending record and values.
    pub detail: String,
}

impl Violation {
    #[cold]
    pub(crate) fn new(invariant: u8, detail: std::fmt::Arguments) -> Box<Self> {
        Box::new(Self { invariant, detail: detail.to_string() })
    }
}

/// The error is boxed so that a passed check returns in a register.
pub type Verdict<T = ()> = Result<T, Box<Violation>>;

/// Returns a [`Violation`] of the numbered invariant.
macro_rules! violate_invariant {
    ($invariant:expr, $($message:tt)+) => {
        return Err($crate::invariants::Violation::new($invariant, format_args!($($message)+)).into())
    };
}

/// Returns a [`Violation`] of the numbered invariant unless the condition holds.
macro_rules! ensure_invariant {
    ($invariant:expr, $condition:expr, $($message:tt)+) => {
        if !$condition {
            $crate::invariants::violate_invariant!($invariant, $($message)+);
        }
    };
}
pub(crate) use {ensure_invariant, violate_invariant};

/// A block that the programs have run. Its three checks are independent and may run concurrently.
#[derive(Clone, Copy)]
pub struct Execution<'a, S = &'a State> {
    /// The state after the block, or an excerpt of it.
    pub state: S,
    pub changes: &'a MinorChanges,
    pub block: &'a CheckedBlock,
    pub receipts: &'a Receipts,
    pub fault: Option<Fault>,
}

impl Execution<'_, &StateExcerpt> {
    /// Checks signers, nonces, fees, postings, holds, payment ids and the registry against the signed transactions.
    pub fn check_payments(
        self,
        wallets: &Changes<Wallet>,
        accounts: &Changes<Account>,
        payment_logs: ExpectedLogs,
        history: &mut History,
    ) -> Verdict {
        payments::check_payments(self, wallets, accounts, payment_logs, history)
    }
}

impl Execution<'_> {
    /// Checks supplies and held amounts.
    pub fn check_totals(self, accounts: &Changes<Account>) -> Verdict {
        conservation::check_supplies(self.state, accounts, self.changes)?;
        conservation::check_holds(accounts, self.changes)
    }

    /// Checks books, deadlines and the owners of trade sequences. It updates `summaries` whatever the verdict.
    pub fn check_markets(self, summaries: &mut Summaries) -> Verdict {
        summaries.update_tables(self.state, self.changes);
        summaries.sequence_owners.check_distinct()?;
        for book_changes in &self.changes.books {
            conservation::check_book(self.state, book_changes)?;
            summaries.check_spread(book_changes.market)?;
        }
        markets::check_markets(self, summaries)?;
        summaries.check_deadlines(self.state, &self.block.header, self.get_block_receipt()?)
    }
}

impl<'a, S: Copy> Execution<'a, S> {
    fn get_receipt(self, index: usize) -> Verdict<Receipt<'a>> {
        match self.receipts.find_receipt(index).and_then(Receipt::decode) {
            Some(receipt) => Ok(receipt),
            None => violate_invariant!(7, "receipt {index} is missing"),
        }
    }

    fn get_block_receipt(self) -> Verdict<Receipt<'a>> {
        self.get_receipt(self.block.entry_count)
    }

    /// Calls `check` with the receipt at `index`, and names the entry in a violation.
    #[inline]
    fn check_entry(self, index: usize, check: impl FnOnce(Receipt<'a>) -> Verdict) -> Verdict {
        check(self.get_receipt(index)?).map_err(|violation| {
            Violation::new(violation.invariant, format_args!("in entry {index}, {}", violation.detail))
        })
    }
}

/// Returns the violation with the lowest number, so that the report does not depend on the order of the checks.
pub fn merge_verdicts(verdicts: impl IntoIterator<Item = Verdict>) -> Verdict {
    verdicts
        .into_iter()
        .filter_map(Result::err)
        .min_by_key(|violation| violation.invariant)
        .map_or(Ok(()), Err)
}

#[inline(always)]
fn expect_event(events: &mut Events, expected: Event) -> Verdict {
    let actual = events.next();
    // The derived comparison is not inlined, although the variant of `expected` is a constant.
    let is_equal = match (actual, expected) {
        (Some(Event::Fee(actual)), Event::Fee(expected))
        | (Some(Event::Debit(actual)), Event::Debit(expected))
        | (Some(Event::Credit(actual)), Event::Credit(expected)) => actual == expected,
        _ => actual == Some(expected),
    };
    ensure_invariant!(7, is_equal, "the next event is {actual:?}, expected {expected:?}");
    Ok(())
}

#[inline]
fn expect_no_event(mut events: Events) -> Verdict {
    ensure_invariant!(7, events.is_exhausted(), "the next event is {:?}, expected none", events.next());
    Ok(())
}

fn subtract_amount(after: u64, before: u64) -> i128 {
    i128::from(after) - i128::from(before)
}

#[cfg(test)]
mod planted_bug_tests;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod version_7_tests;
