//! The check passes a correct server, and reports a change to any field of any answer.

mod chain;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mesa_differential::maximize_balances;
use mesa_served_check::{Checker, Mismatch};
use mesa_types::state::StateTables;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde_json::Value;

use crate::chain::{StoreFault, TestChain};

/// Only a failing test runs this long.
const TIMEOUT: Duration = Duration::from_secs(240);
const ROUND_COUNT: u64 = 8;

/// The methods and notifications that the check must examine.
const SUBJECTS: &str = "getSlot getBalance getBalances getWallet getNonces getAssets getMarkets getBook getOrders getHolds \
    getTransaction getTransactionByNonce lookUpTransaction getHistory findTransactions getBlock \
    findHeight getRawBlocks getAccountProof getReceiptProof getStatus getGenesis getGenesisBalance \
    getBalancesAtHeight getFills getHold findWallets getPostings \
    slot block transactions book_snapshot book_delta trades orders_snapshot orders";
const EVENTS: &str = "fee debit credit wallet_opened account_opened asset_created market_created order_placed \
    order_cancelled fill hold_placed hold_closed timed_hold_placed payment_recorded payment_log_resized";
/// Fields that state no fact about the ledger, or that only route a message.
const UNCHECKED_FIELDS: [&str; 8] =
    ["error", "node", "genesis", "stale", "nextCursor", "subscription", "missingNonce", "maxRulesVersion"];

fn run_sweep(checker: &mut Checker, start_time: Instant) -> Result<(), Box<Mismatch>> {
    checker.ingest_blocks(Duration::from_millis(100));
    checker.run_sweep(ROUND_COUNT, || start_time.elapsed() > TIMEOUT)
}

#[test]
fn a_correct_server_passes_across_forks_and_magnitudes() {
    let configurations: [fn(&mut StateTables); 2] = [|_| {}, maximize_balances];
    for configure in configurations {
        let (chain, start_time) = (TestChain::start(configure, |_| {}), Instant::now());
        let mut checker = chain.create_checker(Box::new(|_, text| text));
        while chain.feed.get_counters().answer_count.load(Ordering::Relaxed) < 8_000 {
            assert!(start_time.elapsed() < TIMEOUT);
            run_sweep(&mut checker, start_time).unwrap();
        }
        assert!(!chain.has_refused.load(Ordering::Relaxed));
    }
}

#[test]
fn a_store_that_loses_the_changes_to_any_table_is_reported() {
    let faults: [StoreFault; 7] = [
        |block| {
            Arc::make_mut(&mut block.delta)
                .trade_sequences
                .0
                .iter_mut()
                .for_each(|(_, sequence)| sequence.nonce = mesa_types::FIRST_TRADE_NONCE)
        },
        |block| {
            Arc::make_mut(&mut block.delta).accounts.0.iter_mut().for_each(|(_, account)| account.held = 0)
        },
        |block| {
            Arc::make_mut(&mut block.delta)
                .wallets
                .0
                .iter_mut()
                .for_each(|(_, wallet)| wallet.trade_key.0 = [0; 32])
        },
        |block| Arc::make_mut(&mut block.delta).assets.0.retain(|(id, _)| *id > 2),
        |block| Arc::make_mut(&mut block.delta).holds.0.retain(|(_, hold)| hold.amount > 0),
        |block| {
            let seats =
                Arc::make_mut(&mut block.delta).markets.iter_mut().flat_map(|market| &mut market.seats.0);
            seats.for_each(|(_, seat)| seat.set_scheduled_cancel(None));
        },
        |block| {
            let orders =
                Arc::make_mut(&mut block.delta).markets.iter_mut().flat_map(|market| &mut market.orders.0);
            orders.for_each(|(_, order)| order.quantity = order.quantity.min(1));
        },
    ];
    for (index, fault) in faults.into_iter().enumerate() {
        let (chain, start_time) = (TestChain::start(|_| {}, fault), Instant::now());
        let mut checker = chain.create_checker(Box::new(|_, text| text));
        while run_sweep(&mut checker, start_time).is_ok() && !chain.has_refused.load(Ordering::Relaxed) {
            assert!(start_time.elapsed() < TIMEOUT, "fault {index} was not reported");
        }
    }
}

#[test]
fn a_finalized_read_without_a_quorum_round_is_reported() {
    let (mut chain, start_time) = (TestChain::start(|_| {}, |_| {}), Instant::now());
    let run_checker = |chain: &TestChain| {
        chain.create_checker(Box::new(|_, text| text)).run_continuously(
            1.0,
            Duration::from_millis(50),
            || {
                assert!(start_time.elapsed() < TIMEOUT);
                chain.barrier_count.load(Ordering::Relaxed) >= 3
            },
        )
    };
    run_checker(&chain).unwrap();
    // The server's barriers no longer reach this counter.
    chain.barrier_count = Arc::default();
    let mismatch = run_checker(&chain).unwrap_err();
    assert_eq!(mismatch.difference, "the finalized read took no quorum round, expected one");
}

/// Returns another value that clients still decode, or `None` for a null or a name.
fn change_value(value: &Value) -> Option<Value> {
    Some(match value {
        Value::Number(number) => (number.as_u64()? ^ 1).into(),
        Value::Array(items) => items.get(1..)?.into(),
        Value::String(text) => match (text.as_str(), text.parse::<u64>()) {
            ("buy", _) => "sell".into(),
            ("applied", _) => "overflow".into(),
            ("maker_fill", _) => "taker_fill".into(),
            ("requested", _) => "evicted".into(),
            ("captured", _) => "voided".into(),
            ("executed" | "expired", _) => "superseded".into(),
            ("superseded", _) => "expired".into(),
            (_, Ok(number)) => (number ^ 1).to_string().into(),
            // A hash or base64.
            _ if text.len() >= 16 && !text.contains('_') && text.is_ascii() => {
                format!("{}{}{}", &text[..8], if &text[8..9] == "0" { 1 } else { 0 }, &text[9..]).into()
            }
            _ => return None,
        },
        _ => return None,
    })
}

/// Lists the name and the JSON pointer of each field that can be changed. An event has one name in every answer.
fn list_fields(value: &Value, name: &str, pointer: &str, fields: &mut Vec<(String, String)>) {
    match value {
        Value::Object(object) => {
            let name =
                if pointer.contains("/events/") { value["type"].as_str().unwrap_or(name) } else { name };
            for (key, child) in
                object.iter().filter(|(key, _)| !UNCHECKED_FIELDS.iter().any(|name| name == key))
            {
                list_fields(child, &format!("{name}.{key}"), &format!("{pointer}/{key}"), fields);
            }
        }
        Value::Array(items) => {
            for (index, item) in items.iter().enumerate() {
                list_fields(item, &format!("{name}[]"), &format!("{pointer}/{index}"), fields);
            }
        }
        _ => {}
    }
    fields.extend(change_value(value).map(|_| (name.into(), pointer.into())));
}

#[derive(Default)]
struct Mutations {
    seen: BTreeSet<String>,
    reported: BTreeSet<String>,
    /// The name of the field that was changed last, and the changed message.
    last: (String, String),
}

impl Mutations {
    /// Changes one field whose change has not been reported yet.
    fn change_message(&mut self, request: &Value, text: Bytes) -> Bytes {
        let method = request["method"].as_str().unwrap();
        let mut message: Value = serde_json::from_slice(&text).unwrap();
        let (name, pointer) = match message["method"].as_str() {
            None if message["id"] != request["id"] => return text,
            None if !SUBJECTS.split(' ').any(|subject| subject == method) => return text,
            None => (method, "/result"),
            Some("subscription") => (message["params"]["update"]["type"].as_str().unwrap(), "/params"),
            Some(notification) => (notification, "/params"),
        };
        let mut fields = Vec::new();
        list_fields(message.pointer(pointer).unwrap_or(&Value::Null), name, pointer, &mut fields);
        // One function compares the records of all methods, and these rarely return one with every optional field.
        let is_record_field = |name: &str| {
            ["getFills.value.items[].", "getHold.value.ending.", "getHold.value.placement."]
                .iter()
                .any(|prefix| name.starts_with(prefix))
        };
        fields.retain(|(name, _)| !is_record_field(name) || name.ends_with(".entryIndex"));
        self.seen.extend(fields.iter().map(|(name, _)| name.clone()));
        let unreported = fields.into_iter().filter(|(name, _)| !self.reported.contains(name));
        let Some((name, pointer)) = unreported.choose(&mut rand::rng()) else { return text };
        let field = message.pointer_mut(&pointer).unwrap();
        *field = change_value(field).unwrap();
        self.last = (name, message.to_string());
        self.last.1.clone().into()
    }

    /// Returns the fields whose change was not reported, and the subjects and events that were not seen.
    fn list_remaining(&self) -> Vec<&str> {
        let is_unseen = |prefix: &&str| !self.seen.iter().any(|name| name.split('.').next() == Some(prefix));
        let unseen = SUBJECTS.split(' ').chain(EVENTS.split(' ')).filter(is_unseen);
        self.seen.difference(&self.reported).map(String::as_str).chain(unseen).collect()
    }
}

#[test]
fn a_change_to_any_field_of_any_answer_is_reported() {
    let (chain, start_time) = (TestChain::start(|_| {}, |_| {}), Instant::now());
    let mutations = Arc::new(Mutex::new(Mutations::default()));
    let shared = mutations.clone();
    let mut checker =
        chain.create_checker(Box::new(move |request, text| shared.lock().change_message(request, text)));
    // A mismatch ends a pass, so each of the two kinds of pass repeats until it finds none.
    let mut is_sweep = true;
    loop {
        let is_stopping = || start_time.elapsed() > TIMEOUT;
        let result = if is_sweep {
            checker.run_sweep(0, is_stopping)
        } else {
            checker.run_rounds(ROUND_COUNT, is_stopping)
        };
        is_sweep ^= result.is_ok();
        let mutations = &mut *mutations.lock();
        if result.is_err_and(|mismatch| mismatch.answer == mutations.last.1) {
            mutations.reported.insert(mutations.last.0.clone());
        }
        let remaining = mutations.list_remaining();
        if remaining.is_empty() {
            break;
        }
        assert!(start_time.elapsed() < TIMEOUT, "no change was reported for {remaining:?}");
    }
}

#[test]
fn an_omission_in_a_search_is_reported() {
    let omissions = [
        ("findWallets", "/result/value/items", Value::Array(Vec::new())),
        ("getFills", "/result/value/items", Value::Array(Vec::new())),
        ("getHold", "/result/value/hold", Value::Null),
        ("getHold", "/result/value/ending", Value::Null),
        ("getPayments", "/result/value/0/status", "not_found".into()),
        ("getPaymentRecords", "/result/value/records", "".into()),
        ("getPayments", "/result/value/0/status", "not_found".into()),
        ("getPaymentRecords", "/result/value/records", "".into()),
    ];
    for (method, pointer, replacement) in omissions {
        let (chain, start_time) = (TestChain::start(|_| {}, |_| {}), Instant::now());
        let mut checker = chain.create_checker(Box::new(move |request, text| {
            let mut message: Value = serde_json::from_slice(&text).unwrap();
            match message.pointer_mut(pointer) {
                Some(field) if request["method"] == method => *field = replacement.clone(),
                _ => return text,
            }
            message.to_string().into()
        }));
        let mismatch = loop {
            assert!(
                start_time.elapsed() < TIMEOUT,
                "the check passed a server whose {method} omits {pointer}"
            );
            if let Err(mismatch) = run_sweep(&mut checker, start_time) {
                break mismatch;
            }
        };
        assert_eq!(mismatch.subject, method, "{mismatch}");
    }
}
