//! Invariant 5: an account or seat loses no more than its owner signed for.

use super::{Executed, Violation, ensure_invariant, subtract_amount};
use crate::radix_sort::sort_by_index;
use crate::records::{Account, BUY, Order, is_vacant};
use crate::state::{State, StateChanges};
use crate::transaction::{Instruction, NewOrder};

/// A signed permission to lower an account's balance, its available amount, or both.
#[derive(Clone, Copy)]
struct Allowance {
    account: u32,
    amount: u64,
    lowers_balance: bool,
    lowers_available: bool,
}

fn collect_allowances(state: &State, executed: &[Executed]) -> Result<Vec<Allowance>, Violation> {
    use Instruction::*;
    let accounts = &state.accounts[..];
    let find_owner = |account: u32| accounts.get(account as usize).map(|account| account.wallet);
    let debit = |account, amount| Allowance { account, amount, lowers_balance: true, lowers_available: true };
    let mut allowances = Vec::with_capacity(2 * executed.len());
    for &Executed { entry_index, transaction, is_applied } in executed {
        if find_owner(transaction.fee_account) == Some(transaction.sender.wallet) {
            allowances.push(debit(transaction.fee_account, transaction.fee));
        }
        if !is_applied {
            continue;
        }
        let check_owner = |account: u32| -> Result<(), Violation> {
            let is_signed = find_owner(account).is_some_and(|owner| transaction.has_signer(owner));
            ensure_invariant!(
                5,
                is_signed,
                "entry {entry_index} used account {account} without its owner's signature"
            );
            Ok(())
        };
        let first_index = allowances.len();
        match transaction.instruction {
            Transfer(leg) => allowances.push(debit(leg.from, leg.amount)),
            Settle(ref legs) => allowances.extend(legs.iter().map(|leg| debit(leg.from, leg.amount))),
            Burn { account, amount, .. } | Deposit { account, amount, .. } => {
                allowances.push(debit(account, amount))
            }
            PlaceHold { leg, .. } => {
                allowances.push(Allowance { lowers_balance: false, ..debit(leg.from, leg.amount) })
            }
            PlaceOrder(NewOrder {
                market,
                quote,
                funding_accounts: Some([base_account, quote_account]),
                ..
            }) => {
                let lot_size = state.markets.find_record(market).map_or(0, |market| market.lot_size);
                let (account, unit_amount) =
                    if quote.side == BUY { (quote_account, quote.price) } else { (base_account, lot_size) };
                allowances.push(debit(account, quote.quantity.saturating_mul(unit_amount)));
            }
            // The payee signs a capture. It may take held funds only, so it cannot lower the available amount.
            CaptureHold { hold, amount } => {
                check_owner(hold.to)?;
                allowances.push(Allowance { lowers_available: false, ..debit(hold.from, amount) });
                continue;
            }
            _ => {}
        }
        allowances[first_index..].iter().try_for_each(|allowance| check_owner(allowance.account))?;
    }
    Ok(allowances)
}

pub fn check_accounts(state: &State, changes: &StateChanges, executed: &[Executed]) -> Result<(), Violation> {
    let mut allowances = collect_allowances(state, executed)?;
    sort_by_index(&mut allowances, |allowance| allowance.account);
    let mut allowances = allowances.iter().peekable();
    let compute_available = |account: &Account| subtract_amount(account.balance, account.held);
    for (id, before, after) in changes.accounts.iter_pairs(&state.accounts) {
        let keeps_owner = id >= changes.accounts.old_length || before.wallet == after.wallet;
        ensure_invariant!(
            5,
            keeps_owner,
            "the owner of account {id} changed from {} to {}",
            before.wallet,
            after.wallet
        );
        let (mut balance_limit, mut available_limit) = (0, 0);
        while let Some(allowance) = allowances.next_if(|allowance| allowance.account <= id) {
            let amount = if allowance.account == id { i128::from(allowance.amount) } else { 0 };
            balance_limit += if allowance.lowers_balance { amount } else { 0 };
            available_limit += if allowance.lowers_available { amount } else { 0 };
        }
        let loss = subtract_amount(before.balance, after.balance);
        ensure_invariant!(
            5,
            loss <= balance_limit,
            "the balance of account {id} fell by {loss}, expected at most {balance_limit}"
        );
        let loss = compute_available(before) - compute_available(after);
        ensure_invariant!(
            5,
            loss <= available_limit,
            "the available amount of account {id} fell by {loss}, expected at most {available_limit}"
        );
    }
    Ok(())
}

/// Unless a seat's owner signed an instruction that spends from it, its free funds do not fall and its orders only
/// shrink. With invariant 3, whatever it loses then leaves through an order that was already resting.
pub fn check_seats(state: &State, changes: &StateChanges, executed: &[Executed]) -> Result<(), Violation> {
    use Instruction::*;
    let mut spenders: Vec<(u32, u32)> = Vec::new();
    for entry in executed.iter().filter(|entry| entry.is_applied) {
        if let Withdraw { market, .. }
        | ReplaceQuotes { market, .. }
        | PlaceOrder(NewOrder { market, funding_accounts: None, .. }) = entry.transaction.instruction
        {
            spenders.push((market, entry.transaction.sender.wallet));
        }
    }
    spenders.sort_unstable();
    spenders.dedup();
    for book_changes in &changes.books {
        let (market, book) = (book_changes.market, &state.books[book_changes.market as usize]);
        let has_signed = |wallet| spenders.binary_search(&(market, wallet)).is_ok();
        for (index, before, after) in book_changes.seats.iter_pairs(&book.seats) {
            let keeps_owner = index >= book_changes.seats.old_length || before.wallet == after.wallet;
            let keeps_free_funds =
                after.base.free >= before.base.free && after.quote.free >= before.quote.free;
            ensure_invariant!(
                5,
                keeps_owner && (keeps_free_funds || has_signed(after.wallet)),
                "seat {index} of market {market} changed from {before:?} to {after:?} without its owner's signature"
            );
        }
        for (index, before, after) in book_changes.orders.iter_pairs(&book.orders) {
            let only_shrank =
                after.quantity <= before.quantity && Order { quantity: after.quantity, ..*before } == *after;
            ensure_invariant!(
                5,
                is_vacant(after) || only_shrank || has_signed(after.wallet),
                "order {index} of market {market} became {after:?} without its owner's signature"
            );
        }
    }
    Ok(())
}
