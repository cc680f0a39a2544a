//! Per-block checks of the invariants in section 2 of the specification.
//!
//! They call no program code, and use none of the programs' indexes of seats, orders and deadlines. Their inputs are the changed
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
mod market_steps;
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
use crate::book_changes::{BookChanges, MarketChanges};
use crate::book_copies::BookCopy;
use crate::events::{Event, Events, Receipt};
use crate::fault::Fault;
use crate::receipts::Receipts;
use crate::records::{Account, Market, Wallet};
use crate::state::{MinorChanges, State};
use crate::table::Changes;
pub use excerpt::StateExcerpt;
pub use history::History;
pub use market_steps::MarketSteps;
pub use payment_logs::ExpectedLogs;
pub use summaries::{BookDeadlines, BookSummaries, Summaries};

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

/// A block that the programs have run. Its checks are independent and may run concurrently.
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

/// What the markets' checks read besides the books.
pub struct MarketExcerpt<'a> {
    /// After the block.
    pub markets: &'a [Market],
    pub accounts: &'a Changes<Account>,
}

impl MarketExcerpt<'_> {
    /// Returns an account that an applied instruction wrote.
    fn get_account(&self, id: u32) -> Verdict<&Account> {
        match self.accounts.indexes.binary_search(&id) {
            Ok(position) => Ok(&self.accounts.after[position]),
            Err(_) => violate_invariant!(8, "account {id} was not written, expected a change"),
        }
    }
}

impl<'a> Execution<'a, &'a MarketExcerpt<'a>> {
    /// Checks supplies and held amounts.
    pub fn check_totals(self, books: &MarketChanges) -> Verdict {
        conservation::check_supplies(self.state, self.changes, books)?;
        conservation::check_holds(self.state.accounts, self.changes)
    }

    /// Checks one market, whose copy has followed `changes`. Without `steps`, it checks no event.
    pub fn check_book(
        self,
        book: &'a BookCopy,
        changes: &'a BookChanges<'a>,
        steps: Option<&MarketSteps>,
    ) -> Verdict {
        conservation::check_book(book, self.state.markets[changes.market as usize].lot_size, changes)?;
        book.summaries.check_spread(changes.market)?;
        steps.map_or(Ok(()), |steps| markets::check_market(self, book, changes, steps))
    }
}

impl Execution<'_> {
    /// Checks the holds' deadlines and the owners of trade sequences. It updates `summaries` whatever the verdict.
    pub fn check_summaries(self, summaries: &mut Summaries) -> Verdict {
        summaries.update_tables(self.state, self.changes);
        summaries.sequence_owners.check_distinct()?;
        summaries.check_hold_deadlines(self.state, &self.block.header, self.get_block_receipt()?)
    }
}

impl<'a, S: Copy> Execution<'a, S> {
    pub fn with_state<T>(self, state: T) -> Execution<'a, T> {
        let Self { changes, block, receipts, fault, .. } = self;
        Execution { state, changes, block, receipts, fault }
    }

    fn get_receipt(self, index: usize) -> Verdict<Receipt<'a>> {
        match self.receipts.find_receipt(index).and_then(Receipt::decode) {
            Some(receipt) => Ok(receipt),
            None => violate_invariant!(7, "receipt {index} is missing"),
        }
    }

    pub fn get_block_receipt(self) -> Verdict<Receipt<'a>> {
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
