//! Balances, wallets, assets, markets, books, seats and holds.

use mesa_api::Method;
use mesa_api::methods::{
    GetAssets, GetBalance, GetBalances, GetBalancesAtHeight, GetBook, GetHolds, GetMarkets, GetNonces,
    GetOrders, GetWallet,
};
use mesa_auditor::Table;
use mesa_auditor::records::TRADE_NONCES;
use mesa_auditor::records::{Hold, Market, Order, Seat};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::history::FIRST_INDEXED_RULES_VERSION;
use super::lookups::check_placed_hold;
use crate::expected::{
    encode_account, encode_asset, encode_book, encode_live_hold, encode_market, encode_order, encode_seat,
};
use crate::session::{Answer, Session, View};
use crate::targets::Targets;
use crate::verdict::{
    CheckResult, Failure, allow_inconclusive, compare_json, ensure_correct, read_list, require_known,
};
use crate::window::Window;

const DEFAULT_DEPTH: usize = 100;
const MAX_HOLD_PAGES: usize = 3;
/// A past balance is read fewer than this many blocks below the latest.
const MAX_PAST_DISTANCE: u64 = 64;
/// Of a list of accounts or wallets, this many are also read alone.
const SINGLE_READ_COUNT: usize = 2;

/// Whether a record exists at a height, or `None` if that is unknown.
type ExistenceTest = fn(&Window, u32, u64) -> Option<bool>;

const HAS_ACCOUNT: ExistenceTest = |window, id, height| Some(id < window.get_state(height)?.account_count);
const HAS_WALLET: ExistenceTest = |window, id, height| Some(id < window.get_state(height)?.wallet_count);
const HAS_MARKET: ExistenceTest =
    |window, id, height| Some((id as usize) < window.read_table::<Market>(Table::Markets, height)?.len());

pub(crate) fn check_targets(session: &mut Session, view: View, targets: &Targets) -> CheckResult {
    for &account in &targets.hold_accounts {
        allow_inconclusive(check_holds(session, view, account))?;
    }
    for (position, &(market, wallet)) in targets.seats.iter().enumerate() {
        if position == 0 || targets.seats[position - 1].0 != market {
            allow_inconclusive(check_book(session, view, market))?;
        }
        allow_inconclusive(check_seat(session, view, market, wallet))?;
    }
    if targets.has_registry {
        allow_inconclusive(check_registry(session, view))?;
    }
    if !targets.accounts.is_empty() {
        allow_inconclusive(check_balances(session, view, &targets.accounts))?;
    }
    for &account in targets.accounts.iter().rev().take(SINGLE_READ_COUNT) {
        allow_inconclusive(check_balance(session, view, account))?;
        allow_inconclusive(check_past_balance(session, view, account))?;
    }
    if !targets.wallets.is_empty() {
        allow_inconclusive(check_nonces(session, view, &targets.wallets))?;
    }
    targets
        .wallets
        .iter()
        .take(SINGLE_READ_COUNT)
        .try_for_each(|&wallet| allow_inconclusive(check_wallet(session, view, wallet)))
}

/// Reads something that belongs to the record `id`. The answer must be `not_found` exactly if that does not exist.
fn read_existing<M: Method>(
    session: &mut Session,
    view: View,
    params: Value,
    id: u32,
    exists: ExistenceTest,
) -> CheckResult<Answer> {
    let min_height = session.get_min_height(view);
    let Some(answer) = session.read_optional::<M>(view, params)? else {
        // An error names no height, but a record is never removed.
        let existed = require_known(exists(&session.window, id, min_height))?;
        ensure_correct!(
            !existed,
            "the error is not_found, expected record {id}, which exists at height {min_height}"
        );
        return Err(Failure::Inconclusive);
    };
    session.wait_for_height(answer.height)?;
    ensure_correct!(
        require_known(exists(&session.window, id, answer.height))?,
        "the answer is a value, expected not_found: record {id} does not exist at height {}",
        answer.height
    );
    Ok(answer)
}

pub(crate) fn check_balance(session: &mut Session, view: View, id: u32) -> CheckResult {
    let answer = read_existing::<GetBalance>(session, view, json!({"account": id}), id, HAS_ACCOUNT)?;
    let account = require_known(session.window.find_account(id, answer.height).flatten())?;
    compare_json("value", &answer.value, &encode_account(id, &account))
}

fn check_past_balance(session: &mut Session, view: View, id: u32) -> CheckResult {
    let height = session.get_min_height(view).saturating_sub(rand::random_range(0..MAX_PAST_DISTANCE));
    let account = require_known(session.window.find_account(id, height).flatten())?;
    let (wallet, asset) = (account.wallet, account.asset);
    let params = json!({"wallets": [wallet], "asset": asset, "height": height});
    let answer = session.read_state::<GetBalancesAtHeight>(view, params)?;
    let expected =
        json!([[{"id": id, "wallet": wallet, "asset": asset, "balance": account.balance.to_string()}]]);
    compare_json("value", &answer.value, &expected)
}

/// Compares a list that has one item for each of `ids`. `encode_item` returns `None` for an unknown one.
fn compare_items(actual: &Value, ids: &[u32], encode_item: impl Fn(u32) -> Option<Value>) -> CheckResult {
    let items =
        ids.iter().enumerate().map(|(index, id)| encode_item(*id).unwrap_or_else(|| actual[index].clone()));
    compare_json("value", actual, &items.collect())
}

fn check_balances(session: &mut Session, view: View, ids: &[u32]) -> CheckResult {
    let answer = session.read_state::<GetBalances>(view, json!({"accounts": ids}))?;
    compare_items(&answer.value, ids, |id| {
        Some(
            session
                .window
                .find_account(id, answer.height)?
                .map(|account| encode_account(id, &account))
                .into(),
        )
    })
}

fn check_nonces(session: &mut Session, view: View, ids: &[u32]) -> CheckResult {
    let answer = session.read_state::<GetNonces>(view, json!({"wallets": ids}))?;
    compare_items(&answer.value, ids, |id| {
        Some(session.window.find_wallet(id, answer.height)?.map(|wallet| wallet.nonce).into())
    })
}

fn check_wallet(session: &mut Session, view: View, id: u32) -> CheckResult {
    let answer = read_existing::<GetWallet>(session, view, json!({"wallet": id}), id, HAS_WALLET)?;
    let wallet = require_known(session.window.find_wallet(id, answer.height).flatten())?;
    let trade_key = (wallet.trade_key != [0; 32]).then(|| hex::encode(wallet.trade_key));
    let mut expected =
        json!({"id": id, "key": hex::encode(wallet.key), "tradeKey": trade_key, "nonce": wallet.nonce});
    let policy = wallet.policy.checked_sub(1).map(|index| session.window.find_policy(index, answer.height));
    if let Some(policy) = policy.unwrap_or(Some(bytemuck::Zeroable::zeroed())) {
        expected["policy"] = (policy.threshold > 0)
            .then(|| {
                json!({"guardians": policy.guardians[..policy.guardian_count.into()],
            "threshold": policy.threshold, "requiresApproval": policy.requires_approval != 0})
            })
            .into();
        expected["requiresAcceptance"] = policy.requires_acceptance().then_some(true).into();
        expected["isRegistrar"] = policy.is_registrar().then_some(true).into();
    }
    if let Some(sequence) = session.window.find_trade_sequence(id, answer.height) {
        expected["tradeNonce"] = Some(sequence.nonce).filter(|nonce| *nonce > TRADE_NONCES.start).into();
        expected["isTradeKeyGranted"] = (sequence.is_granted != 0).then_some(true).into();
    }
    if let Some(mut accounts) = session.window.list_accounts(&wallet, answer.height) {
        accounts.sort_by_key(|(_, account)| account.asset);
        expected["accounts"] = accounts.iter().map(|(id, account)| encode_account(*id, account)).collect();
    }
    compare_json("value", &answer.value, &expected)
}

fn check_registry(session: &mut Session, view: View) -> CheckResult {
    let answer = session.read_state::<GetAssets>(view, json!({}))?;
    let assets = require_known(session.window.read_table(Table::Assets, answer.height))?;
    compare_json(
        "value",
        &answer.value,
        &assets.iter().enumerate().map(|(id, asset)| encode_asset(id, asset)).collect(),
    )?;
    let answer = session.read_state::<GetMarkets>(view, json!({}))?;
    let markets = require_known(session.window.read_table(Table::Markets, answer.height))?;
    compare_json(
        "value",
        &answer.value,
        &markets.iter().enumerate().map(|(id, market)| encode_market(id, market)).collect(),
    )
}

fn check_book(session: &mut Session, view: View, market: u32) -> CheckResult {
    let depth = [None, None, Some(1), Some(2), Some(1000)].choose(&mut rand::rng()).copied().flatten();
    let answer = read_existing::<GetBook>(
        session,
        view,
        json!({"market": market, "depth": depth}),
        market,
        HAS_MARKET,
    )?;
    let orders = require_known(session.window.read_table(Table::Orders(market), answer.height))?;
    compare_json("value", &answer.value, &encode_book(&orders, depth.unwrap_or(DEFAULT_DEPTH)))
}

fn check_seat(session: &mut Session, view: View, market: u32, wallet: u32) -> CheckResult {
    let answer = read_existing::<GetOrders>(
        session,
        view,
        json!({"market": market, "wallet": wallet}),
        market,
        HAS_MARKET,
    )?;
    let seats = require_known(session.window.read_table::<Seat>(Table::Seats(market), answer.height))?;
    let Some(seat) = seats.iter().find(|seat| seat.wallet == wallet) else {
        return compare_json("value", &answer.value, &Value::Null);
    };
    let mut orders = require_known(session.window.read_table::<Order>(Table::Orders(market), answer.height))?;
    orders.retain(|order| order.quantity > 0 && order.wallet == wallet);
    orders.sort_by_key(|order| order.sequence);
    let mut expected = encode_seat(seat);
    expected["orders"] = orders.iter().map(encode_order).collect();
    compare_json("value", &answer.value, &expected)
}

fn check_holds(session: &mut Session, view: View, account: u32) -> CheckResult {
    let (mut cursor, mut last_key) = (Value::Null, None);
    let get_key = |hold: &Hold| Some((hold.hold_id, hold.get_from()));
    for _ in 0..MAX_HOLD_PAGES {
        let answer = read_existing::<GetHolds>(
            session,
            view,
            json!({"account": account, "cursor": cursor}),
            account,
            HAS_ACCOUNT,
        )?;
        let mut holds =
            Vec::from_iter(require_known(session.window.iter_live_holds(answer.height))?.filter(|hold| {
                [hold.get_from(), hold.get_to()].contains(&account) && get_key(hold) > last_key
            }));
        holds.sort_by_key(get_key);
        cursor = answer.value["nextCursor"].clone();
        if !cursor.is_null() {
            holds.truncate(read_list(&answer.value, "items")?.len());
        }
        compare_json(
            "items",
            &answer.value["items"],
            &holds.iter().map(|hold| encode_live_hold(hold, &session.window)).collect(),
        )?;
        if let Some(hold) = holds.choose(&mut rand::rng())
            && session
                .window
                .get_block(answer.height)
                .is_some_and(|block| block.header.version >= FIRST_INDEXED_RULES_VERSION)
        {
            let view = View { min_slot: Some(answer.slot), ..view };
            allow_inconclusive(check_placed_hold(session, view, hold.get_from(), hold.hold_id))?;
        }
        if cursor.is_null() {
            break;
        }
        last_key = holds.last().map_or(last_key, get_key);
    }
    Ok(())
}
