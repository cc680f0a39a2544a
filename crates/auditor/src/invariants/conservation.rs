//! Invariants 1 to 3: totals that must agree.

use foldhash::HashMap;

use super::{MarketExcerpt, Verdict, ensure_invariant, subtract_amount};
use crate::book_changes::{BookChanges, MarketChanges};
use crate::book_copies::BookCopy;
use crate::records::{Account, BUY, Funds, MAX_ASSETS, is_vacant};
use crate::state::MinorChanges;
use crate::table::Changes;

pub fn check_supplies(
    &MarketExcerpt { markets, accounts }: &MarketExcerpt,
    changes: &MinorChanges,
    books: &MarketChanges,
) -> Verdict {
    #[derive(Clone, Copy, Default)]
    struct Deltas {
        funds: i128,
        supply: i128,
    }
    let mut deltas = vec![Deltas::default(); (changes.assets.get_new_length() as usize).min(MAX_ASSETS)];
    for (id, before, after) in accounts.iter_pairs() {
        let keeps_asset = id >= accounts.old_length || before.asset == after.asset;
        let is_valid = keeps_asset && (after.asset as usize) < deltas.len();
        ensure_invariant!(
            1,
            is_valid,
            "the asset of account {id} changed from {} to {}",
            before.asset,
            after.asset
        );
        deltas[after.asset as usize].funds += subtract_amount(after.balance, before.balance);
    }
    for (id, before, after) in changes.markets.iter_pairs() {
        let [old_terms, new_terms] =
            [before, after].map(|market| (market.base_asset, market.quote_asset, market.lot_size));
        let is_valid = id >= changes.markets.old_length || old_terms == new_terms;
        ensure_invariant!(
            1,
            is_valid,
            "the assets and lot size of market {id} changed from {old_terms:?} to {new_terms:?}"
        );
    }
    let subtract_funds = |after: Funds, before: Funds| {
        subtract_amount(after.free, before.free) + subtract_amount(after.locked, before.locked)
    };
    for book_changes in books.iter_books() {
        let market = &markets[book_changes.market as usize];
        for (_, before, after) in book_changes.seats.iter_pairs() {
            deltas[market.base_asset as usize].funds += subtract_funds(after.base, before.base);
            deltas[market.quote_asset as usize].funds += subtract_funds(after.quote, before.quote);
        }
    }
    for (_, before, after) in changes.extensions.payment_logs.iter_pairs() {
        deltas[0].funds += subtract_amount(after.deposit, before.deposit);
    }
    for (id, before, after) in changes.assets.iter_pairs() {
        let keeps_issuer = id >= changes.assets.old_length || before.issuer == after.issuer;
        ensure_invariant!(
            1,
            keeps_issuer,
            "the issuer of asset {id} changed from {} to {}",
            before.issuer,
            after.issuer
        );
        deltas[id as usize].supply = subtract_amount(after.supply, before.supply);
    }
    for (id, Deltas { funds, supply }) in deltas.into_iter().enumerate() {
        ensure_invariant!(
            1,
            funds == supply,
            "the funds of asset {id} changed by {funds}, and its supply by {supply}"
        );
    }
    Ok(())
}

pub fn check_holds(accounts: &Changes<Account>, changes: &MinorChanges) -> Verdict {
    // For each account, the change of `held` less the change of its holds.
    let mut differences: HashMap<u32, i128> = HashMap::default();
    for (id, before, after) in accounts.iter_pairs() {
        ensure_invariant!(
            2,
            after.held <= after.balance,
            "account {id} has held {} above balance {}",
            after.held,
            after.balance
        );
        if before.held != after.held {
            differences.insert(id, subtract_amount(after.held, before.held));
        }
    }
    for (_, before, after) in changes.holds.iter_pairs() {
        *differences.entry(before.get_from()).or_default() += i128::from(before.amount);
        *differences.entry(after.get_from()).or_default() -= i128::from(after.amount);
    }
    for (id, difference) in differences {
        ensure_invariant!(
            2,
            difference == 0,
            "held of account {id} differs from the sum of its holds by {difference}"
        );
    }
    Ok(())
}

pub fn check_book(book: &BookCopy, lot_size: u64, changes: &BookChanges) -> Verdict {
    let market = changes.market;
    // For each written seat, the change of (order count, locked base, locked quote) less that of its orders.
    let mut differences: Vec<[i128; 3]> = Vec::with_capacity(changes.seats.indexes.len());
    // The same for the other seats.
    let mut other_differences: HashMap<u32, [i128; 3]> = HashMap::default();
    for (_, before, after) in changes.seats.iter_pairs() {
        let count_delta = subtract_amount(after.get_order_count().into(), before.get_order_count().into());
        let base_delta = subtract_amount(after.base.locked, before.base.locked);
        differences.push([count_delta, base_delta, subtract_amount(after.quote.locked, before.quote.locked)]);
    }
    for (index, before, after) in changes.orders.iter_pairs() {
        for (order, sign) in [(before, 1), (after, -1)].into_iter().filter(|(order, _)| !is_vacant(*order)) {
            let (column, unit_amount) =
                if order.get_side() == BUY { (2, order.price) } else { (1, lot_size) };
            let locked_amount = order.quantity.checked_mul(unit_amount).unwrap_or(0);
            let has_seat =
                book.seats.get(order.seat as usize).is_some_and(|seat| seat.wallet == order.wallet);
            ensure_invariant!(
                3,
                locked_amount > 0 && has_seat,
                "order {index} of market {market} is invalid: {order:?}"
            );
            let difference = match changes.seats.indexes.binary_search(&order.seat) {
                Ok(position) => &mut differences[position],
                Err(_) => other_differences.entry(order.seat).or_default(),
            };
            difference[0] += sign;
            difference[column] += sign * i128::from(locked_amount);
        }
    }
    for (index, [count, base, quote]) in
        changes.seats.indexes.iter().copied().zip(differences).chain(other_differences)
    {
        ensure_invariant!(
            3,
            [count, base, quote] == [0; 3],
            "seat {index} of market {market} differs from its orders by order_count {count}, base_locked {base}, quote_locked {quote}"
        );
    }
    Ok(())
}
