//! A read is as recent as it promises, and shows the state after exactly one block.

use std::collections::HashMap;

use mesa_api::{
    AccountBalance, AccountInfo, Commitment, EventInfo, HoldInfo, ReadOptions, TransactionKey,
    TransactionRecord, TransactionStatus, WalletInfo,
};
use mesa_types::{PublicKey, Resource, TransactionId};

use crate::model::State;
use crate::observations::{Answer, Call, Observations, Source};
use crate::replay::Replay;
use crate::report::CheckReport;

/// The responses that raised the highest finalized height, in order of arrival.
pub struct FinalizedHeights(Vec<(Source, u64)>);

impl FinalizedHeights {
    pub fn new(observations: &Observations) -> Self {
        let mut contexts = observations.list_contexts();
        contexts.retain(|(_, context)| context.commitment == Commitment::Finalized);
        contexts.sort_by_key(|(source, _)| source.time_us);
        contexts.dedup_by(|(_, later), (_, earlier)| later.height <= earlier.height);
        Self(contexts.into_iter().map(|(source, context)| (source, context.height)).collect())
    }

    /// Returns the highest height that was reported as finalized before `time_us`.
    pub fn find_latest(&self, time_us: u64) -> Option<(Source, u64)> {
        self.0[..self.0.partition_point(|(source, _)| source.time_us < time_us)].last().copied()
    }
}

/// A finalized read reflects every block that any response had shown as finalized before it was sent.
pub fn check_linearizable_reads(observations: &Observations, _: &Replay<'_>, report: &mut CheckReport) {
    let finalized_heights = FinalizedHeights::new(observations);
    for call in observations.calls.iter().filter(|call| call.options == Some(ReadOptions::FINALIZED)) {
        let Some((source, min_height)) = finalized_heights.find_latest(call.invoked_us) else { continue };
        let (_, height) = call.get_state_position();
        report.require_condition(height >= min_height, || {
            format!(
                "{}: a read sent at {} us has height {height}, expected at least {min_height} of {source}",
                call.source, call.invoked_us
            )
        });
    }
}

/// A read's context has the requested commitment and `minContextSlot`, and describes the value.
pub fn check_read_context(observations: &Observations, _: &Replay<'_>, report: &mut CheckReport) {
    for call @ Call { source, options, context, answer, .. } in &observations.calls {
        let Some(options) = options else { continue };
        let is_value_consistent = match answer {
            Answer::GetSlot(_, slot) => **slot == context.slot,
            Answer::GetBlock(method, block) => {
                block.height == method.height.unwrap_or(context.height) && block.height <= context.height
            }
            Answer::GetRawBlocks(method, blocks) => {
                let expected = (method.first_height <= context.height).then_some(method.first_height);
                blocks.first().map(|block| block.header.height) == expected
            }
            _ => true,
        };
        let is_requested = context.commitment >= options.commitment
            && Some(call.get_state_position().0) >= options.min_context_slot;
        report.require_condition(is_requested && is_value_consistent, || {
            format!("{source}: {context:?} does not match the value or {options:?}")
        });
    }
}

/// Iterates over the calls whose context has a known state.
pub fn iter_reads<'a>(
    observations: &'a Observations,
    replay: &'a Replay<'_>,
) -> impl Iterator<Item = (&'a Call, &'a State)> {
    observations.calls.iter().filter_map(|call| Some((call, replay.get_state(call.context.height)?)))
}

/// Balances, supplies, nonces, holds, orders and price levels equal the model's at the height of the context.
pub fn check_snapshot_reads(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    let mut hold_heights = HashMap::new();
    for (_, record) in replay.records.values() {
        if let Some(&EventInfo::HoldPlaced { from, hold_id, .. }) = record.receipt.events.last() {
            hold_heights.insert((from, hold_id), record.height);
        }
    }
    for (&Call { source, context, ref answer, .. }, state) in iter_reads(observations, replay) {
        match answer {
            Answer::GetBalance(method, account) => report.require_equal(
                source,
                "account",
                &Some(&**account),
                &state.find_account(method.account),
            ),
            Answer::GetBalances(method, accounts) => {
                let expected: Vec<_> =
                    method.accounts.iter().map(|id| state.find_account(*id).copied()).collect();
                let difference = accounts.iter().zip(&expected).find(|(actual, expected)| actual != expected);
                match difference {
                    Some((actual, expected)) => report.require_equal(source, "account", actual, expected),
                    None => report.require_equal(source, "account count", &accounts.len(), &expected.len()),
                }
            }
            Answer::GetBalancesAtHeight(method, wallets) => {
                let Some(past_state) = replay.get_state(method.height) else { continue };
                report.require_condition((1..=method.wallets.len()).contains(&wallets.len()), || {
                    format!(
                        "{source}: wallet count is {}, expected 1 to {}",
                        wallets.len(),
                        method.wallets.len()
                    )
                });
                for (owner, balances) in method.wallets.iter().zip(wallets.iter()) {
                    let mut actual = balances.clone().unwrap_or_default();
                    actual.sort_by_key(|account| account.id);
                    let accounts = past_state.accounts.iter().filter(|account| account.wallet == *owner);
                    let expected =
                        accounts.filter_map(|&AccountInfo { id, wallet, asset, balance, .. }| {
                            let is_requested = method.asset.is_none_or(|requested| requested == asset);
                            is_requested.then_some(AccountBalance { id, wallet, asset, balance })
                        });
                    report.require_equal(source, "past balances", &actual, &expected.collect());
                }
            }
            Answer::GetHold(method, value) => {
                let key = (method.from, method.hold_id);
                let hold = state.holds.iter().find(|hold| (hold.from, hold.hold_id) == key).copied();
                let is_closing = |event: &EventInfo| matches!(*event, EventInfo::HoldClosed { from, hold_id, .. } if (from, hold_id) == key);
                let closes_hold =
                    value.ending.as_ref().map(|record| record.receipt.events.iter().any(is_closing));
                let is_placed = hold_heights.get(&key).is_some_and(|height| *height <= context.height);
                let expected = (hold, (is_placed && hold.is_none()).then_some(true));
                report.require_equal(
                    source,
                    "(hold, ending closes it)",
                    &(value.hold, closes_hold),
                    &expected,
                );
            }
            Answer::GetNonces(method, nonces) => {
                let expected: Vec<_> =
                    method.wallets.iter().map(|id| state.nonces.get(id).copied()).collect();
                report.require_equal(source, "nonces", &**nonces, &expected);
            }
            Answer::GetWallet(method, wallet) => {
                let initial = observations.header.wallets.iter().find(|wallet| wallet.id == method.wallet);
                let expected = initial.map(|initial| WalletInfo {
                    nonce: state.nonces[&initial.id],
                    trade_nonce: state.find_next_nonce(initial.id, initial.trade_nonce).unwrap_or_default(),
                    is_trade_key_granted: state.granting_wallets.contains(&initial.id),
                    key: state.replaced_keys.get(&initial.id).copied().unwrap_or(initial.key),
                    policy: state.policies.get(&initial.id).cloned(),
                    trade_key: state
                        .trade_keys
                        .get(&initial.id)
                        .copied()
                        .filter(|key| *key != PublicKey::ZERO),
                    accounts: state
                        .accounts
                        .iter()
                        .filter(|account| account.wallet == initial.id)
                        .copied()
                        .collect(),
                    ..initial.clone()
                });
                report.require_equal(source, "wallet", &Some(&**wallet), &expected.as_ref());
            }
            Answer::GetAssets(_, assets) => {
                let header = &observations.header;
                // The workload neither mints nor burns.
                for id in [header.market.base_asset, header.market.quote_asset] {
                    let accounts = header.wallets.iter().filter_map(|wallet| wallet.find_account(id));
                    let expected = accounts.map(|account| account.balance).sum();
                    let actual = assets.iter().find(|asset| asset.id == id).map(|asset| asset.supply);
                    report.require_equal(source, "supply", &actual, &Some(expected));
                }
            }
            Answer::GetMarkets(_, markets) => {
                let expected = &observations.header.market;
                let actual = markets.iter().find(|market| market.id == expected.id);
                report.require_equal(source, "market", &actual, &Some(expected));
            }
            Answer::GetBook(_, book) => {
                report.require_equal(source, "book", &**book, &state.book.list_levels())
            }
            Answer::GetOrders(method, seat) => {
                report.require_equal(source, "seat", &**seat, &state.book.describe_seat(method.wallet));
            }
            Answer::GetHolds(method, page) => {
                let mut expected = state.holds.clone();
                expected.retain(|hold| hold.from == method.account || hold.to == method.account);
                // A page may end early, and the order of its items is not documented.
                expected.retain(|hold| page.next_cursor.is_none() || page.items.contains(hold));
                report.require_equal(source, "holds", &sort_holds(page.items.clone()), &sort_holds(expected));
            }
            _ => {}
        }
    }
}

fn sort_holds(mut holds: Vec<HoldInfo>) -> Vec<HoldInfo> {
    holds.sort_by_key(|hold| (hold.from, hold.hold_id));
    holds
}

/// A lookup by id, nonce or reference finds a transaction exactly if it executed at or below the context.
pub fn check_transaction_lookups(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    let mut ids_by_reference = HashMap::<_, Vec<_>>::new();
    for (id, signed) in &observations.transactions {
        ids_by_reference.entry(signed.body.instruction.get_reference()).or_default().push(*id);
    }
    for (call, state) in iter_reads(observations, replay) {
        let is_executed = |id: &TransactionId| {
            replay.find_record(id).is_some_and(|record| record.height <= call.context.height)
        };
        match &call.answer {
            Answer::GetTransaction(method, record) => {
                let actual = record.iter().map(|record| record.receipt.id).next();
                report.require_equal(
                    call.source,
                    "transaction",
                    &actual,
                    &Some(method.id).filter(is_executed),
                );
            }
            Answer::GetTransactionByNonce(method, record) => {
                let is_consumed = state
                    .find_next_nonce(method.wallet, method.nonce)
                    .is_some_and(|next_nonce| method.nonce < next_nonce);
                let actual = record.iter().map(|record| (record.wallet, record.nonce)).next();
                let expected = is_consumed.then_some((Some(method.wallet), Some(method.nonce)));
                report.require_equal(call.source, "(wallet, nonce)", &actual, &expected);
            }
            Answer::FindTransactions(method, page) => {
                let actual: Vec<_> = page.items.iter().map(|record| record.receipt.id).collect();
                let ids = ids_by_reference.get(method.reference.as_bytes()).into_iter().flatten();
                let mut expected = Vec::from_iter(ids.copied().filter(is_executed));
                let find_position =
                    |id: &_| replay.find_record(id).map(|record| (record.height, record.entry_index));
                expected.sort_by_key(|id| std::cmp::Reverse(find_position(id)));
                report.require_equal(call.source, "transactions", &actual, &expected);
            }
            Answer::GetTransactionStatuses(method, statuses) => {
                for (key, status) in method.transactions.iter().zip(statuses.iter()) {
                    let is_valid = is_status_valid(call, state, key, is_executed(&key.id), status);
                    report.require_condition(is_valid, || {
                        let execution_height = replay.find_record(&key.id).map(|record| record.height);
                        let (source, context, next_nonce) = (call.source, call.context, state.find_next_nonce(key.wallet, key.nonce));
                        format!("{source}: {key:?} has execution height {execution_height:?}, and the next nonce is {next_nonce:?} at {context:?}, but the status is {status:?}")
                    });
                }
            }
            _ => {}
        }
    }
}

pub fn is_status_valid(
    call: &Call,
    state: &State,
    key: &TransactionKey,
    is_executed: bool,
    status: &TransactionStatus,
) -> bool {
    let is_consumed =
        state.find_next_nonce(key.wallet, key.nonce).is_some_and(|next_nonce| key.nonce < next_nonce);
    match status {
        TransactionStatus::Executed(record) => is_executed && record.receipt.id == key.id,
        TransactionStatus::Superseded => is_consumed && !is_executed,
        TransactionStatus::Expired => !is_executed && call.context.slot >= key.expiry.get_last_slot(),
        _ => !is_consumed && call.context.slot <= key.expiry.get_last_slot(),
    }
}

/// The pages of an account's history, each from any validator, list exactly the records that changed its balance.
/// Those of a wallet's fills list exactly the records in which it traded.
pub fn check_history_pages(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    let get_position = |record: &TransactionRecord| (record.height, record.entry_index);
    let mut histories = HashMap::<Resource, Vec<_>>::new();
    for (_, record) in replay.list_ordered_records() {
        for event in &record.receipt.events {
            if let EventInfo::Fee(change) | EventInfo::Debit(change) | EventInfo::Credit(change) = event {
                histories.entry(Resource::Account(change.account)).or_default().push(get_position(record));
            } else if let EventInfo::Fill { maker, .. } = event {
                for wallet in record.wallet.into_iter().chain([maker.wallet]) {
                    histories.entry(Resource::Wallet(wallet)).or_default().push(get_position(record));
                }
            }
        }
    }
    histories.values_mut().for_each(Vec::dedup);
    // The position of the last record before each cursor.
    let mut cursors = HashMap::new();
    for (call, _) in iter_reads(observations, replay) {
        let (subject, oldest_first, min_height, request_cursor, page) = match &call.answer {
            Answer::GetHistory(method, page) => (
                Resource::Account(method.account),
                method.oldest_first,
                method.min_height,
                &method.cursor,
                page,
            ),
            Answer::GetFills(method, page) => {
                (Resource::Wallet(method.wallet), false, None, &method.cursor, page)
            }
            _ => continue,
        };
        let build_key = |cursor: &String| (subject, oldest_first, cursor.clone());
        let previous_position =
            request_cursor.as_ref().map(|cursor| cursors.get(&build_key(cursor)).copied());
        let previous_position = match previous_position {
            Some(None) => continue,
            known_position => known_position.flatten(),
        };
        let actual: Vec<_> = page.items.iter().map(get_position).collect();
        let heights = min_height.unwrap_or(0)..=call.context.height;
        let mut expected = histories.get(&subject).cloned().unwrap_or_default();
        expected.retain(|position| {
            let follows = |previous| *position != previous && (*position > previous) == oldest_first;
            heights.contains(&position.0) && previous_position.is_none_or(follows)
        });
        if !oldest_first {
            expected.reverse();
        }
        if let Some(cursor) = &page.next_cursor {
            if request_cursor.as_ref() == Some(cursor) {
                report.require_condition(false, || {
                    format!("{}: nextCursor equals cursor {cursor}, so the pages never end", call.source)
                });
            }
            expected.truncate(actual.len());
            cursors.extend(
                actual.last().copied().or(previous_position).map(|position| (build_key(cursor), position)),
            );
        }
        report.require_equal(call.source, "page of (height, entry index)", &actual, &expected);
    }
}
