//! Invariant 5: an account or seat loses no more than its owner signed for.

use super::claims::{Allowance, Purpose};
use super::{Violation, ensure_invariant, subtract_amount};
use crate::records::{Account, Order, is_vacant};
use crate::state::{State, StateChanges};
use crate::table::Changes;

/// Returns by how much `allowance` may lower the balance and the available amount of an account of `owner`.
#[inline]
fn evaluate_allowance(allowance: &Allowance, owner: Option<u32>) -> Result<(u64, u64), Violation> {
    let Allowance { account, signer, amount, entry_index, purpose } = *allowance;
    if owner != Some(signer) && purpose != Purpose::Capture {
        ensure_invariant!(
            5,
            purpose == Purpose::Fee,
            "entry {entry_index} used account {account} without its owner's signature"
        );
        return Ok((0, 0));
    }
    Ok((
        if purpose == Purpose::Hold { 0 } else { amount },
        if purpose == Purpose::Capture { 0 } else { amount },
    ))
}

/// `allowances` ascend by account.
pub fn check_accounts(
    state: &State,
    changes: &Changes<Account>,
    allowances: &[Allowance],
) -> Result<(), Violation> {
    let check_unchanged_account = |allowance: &Allowance| {
        let owner = state.accounts.find_record(allowance.account).map(|account| account.wallet);
        evaluate_allowance(allowance, owner).map(drop)
    };
    let mut allowances = allowances.iter().peekable();
    let compute_available = |account: &Account| subtract_amount(account.balance, account.held);
    for (id, before, after) in changes.iter_pairs() {
        let keeps_owner = id >= changes.old_length || before.wallet == after.wallet;
        ensure_invariant!(
            5,
            keeps_owner,
            "the owner of account {id} changed from {} to {}",
            before.wallet,
            after.wallet
        );
        let (mut balance_limit, mut available_limit) = (0, 0);
        while let Some(allowance) = allowances.next_if(|allowance| allowance.account <= id) {
            if allowance.account < id {
                check_unchanged_account(allowance)?;
                continue;
            }
            let (balance_amount, available_amount) = evaluate_allowance(allowance, Some(after.wallet))?;
            balance_limit += i128::from(balance_amount);
            available_limit += i128::from(available_amount);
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
    allowances.try_for_each(check_unchanged_account)
}

/// Unless a seat's owner signed an instruction that spends from it, its free funds do not fall and its orders only
/// shrink. With invariant 3, whatever it loses then leaves through an order that was already resting.
pub fn check_seats(changes: &StateChanges, spenders: &[(u32, u32)]) -> Result<(), Violation> {
    for book_changes in &changes.books {
        let market = book_changes.market;
        let spenders = &spenders[spenders.partition_point(|spender| spender.0 < market)..];
        let spenders = &spenders[..spenders.partition_point(|spender| spender.0 == market)];
        let has_signed = |wallet| spenders.binary_search_by_key(&wallet, |spender| spender.1).is_ok();
        for (index, before, after) in book_changes.seats.iter_pairs() {
            let keeps_owner = index >= book_changes.seats.old_length || before.wallet == after.wallet;
            let keeps_free_funds =
                after.base.free >= before.base.free && after.quote.free >= before.quote.free;
            ensure_invariant!(
                5,
                keeps_owner && (keeps_free_funds || has_signed(after.wallet)),
                "seat {index} of market {market} changed from {before:?} to {after:?} without its owner's signature"
            );
        }
        for (index, before, after) in book_changes.orders.iter_pairs() {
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
