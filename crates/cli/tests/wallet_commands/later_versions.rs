//! The commands pass the values of a later release through, and still check every known value.

use std::sync::OnceLock;

use mesa_api::encoding::Base64;
use mesa_types::transaction::Authorization;
use mesa_types::{ChainId, Transaction, TransactionId};
use serde_json::{Value, json};

use crate::proxy::{Alteration, Faults, Proxy};
use crate::shell::Shell;

/// The chain of `unknown_instructions_and_versions_are_postings`.
static CHAIN_ID: OnceLock<ChainId> = OnceLock::new();

fn alter_records(page: &mut Value, alter: impl Fn(&mut Value)) {
    page["items"].as_array_mut().unwrap().iter_mut().for_each(alter);
}

/// Alters the record's transaction, and computes its id again.
fn alter_transaction(record: &mut Value, alter: fn(&mut [u8])) {
    let mut bytes = serde_json::from_value::<Base64>(record["transaction"].take()).unwrap().0.to_vec();
    alter(&mut bytes);
    let body = &bytes[..bytes.len() - size_of::<Authorization>()];
    record["receipt"]["id"] = json!(TransactionId(CHAIN_ID.get().unwrap().hash_keyed(body)));
    record["transaction"] = json!(Base64(bytes.into()));
}

fn set_unknown_version(record: &mut Value) {
    alter_transaction(record, |bytes| bytes[0] = 200);
}

fn set_unknown_instruction(record: &mut Value) {
    alter_transaction(record, |bytes| {
        bytes[bytes.len() - Transaction::peek_instruction(bytes).unwrap().len()] = 200
    });
}

fn add_unknown_event(record: &mut Value) {
    record["receipt"]["events"].as_array_mut().unwrap().insert(2, json!({ "type": "screened", "score": 7 }));
}

#[test]
fn unknown_instructions_and_versions_are_postings() {
    let shell = Shell::start(1);
    shell.run_text("transfer --key alice --to bob --amount 5 --asset EUR --reference first");
    CHAIN_ID.set(serde_json::from_value(shell.run_json("status")["chainId"].take()).unwrap()).unwrap();
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    let [statement, history] = ["statement bob --asset EUR", "history bob --asset EUR"]
        .map(|command| format!("{command} --rpc {}", proxy.address));
    let alterations: [Alteration; 2] = [
        |page| alter_records(page, set_unknown_version),
        |page| alter_records(page, set_unknown_instruction),
    ];
    for alter in alterations {
        proxy.alter_values("getHistory", alter);
        let summary = shell.run_json(&statement);
        assert_eq!([&summary["credits"], &summary["rows"][1]["type"]], ["5.00", "unknown"]);
        assert_eq!(shell.run_json(&history)["rows"][0]["reference"], "first");
    }
    proxy.alter_values("getHistory", |page| {
        alter_records(page, |record| {
            let id = record["receipt"]["id"].take();
            set_unknown_version(record);
            record["receipt"]["id"] = id;
        })
    });
    shell.assert_failure(&history, "the receipt's id");
}

#[test]
fn unknown_events_codes_and_errors_are_shown() {
    let shell = Shell::start(1);
    shell.run_text("transfer --key alice --to bob --amount 5 --asset EUR --reference first");
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    let [statement, lookup, status] =
        ["statement bob --asset EUR", "transaction --reference first", "status"]
            .map(|command| format!("{command} --rpc {}", proxy.address));

    proxy.alter_values("getHistory", |page| alter_records(page, add_unknown_event));
    let summary = shell.run_json(&statement);
    assert_eq!([&summary["credits"], &summary["rows"][1]["counterparty"]], [&json!("5.00"), &json!(1)]);
    proxy.alter_values("getHistory", |page| {
        alter_records(page, |record| {
            record["receipt"]["events"][2]["balance"] = json!("900");
            add_unknown_event(record);
        })
    });
    shell.assert_failure(&statement, "cannot account for an unknown event");

    proxy.alter_values("findTransactions", |page| alter_records(page, add_unknown_event));
    assert!(shell.run_text(&lookup).contains("unknown event {"));
    assert_eq!(
        shell.run_json(&lookup)["items"][0]["receipt"]["events"][2],
        json!({ "type": "screened", "score": 7 })
    );
    proxy.alter_values("findTransactions", |page| {
        page["items"][0]["receipt"]["events"][2]["amount"] = json!("50");
        alter_records(page, add_unknown_event);
    });
    shell.assert_failure(&lookup, "contradict its instruction");
    proxy.alter_values("findTransactions", |page| {
        page["items"][0]["receipt"]["events"][2]["amount"] = json!("x")
    });
    shell.assert_failure(&lookup, "expected a 64-bit unsigned integer");

    proxy.alter_values("findTransactions", |page| page["items"][0]["receipt"]["code"] = json!("sanctioned"));
    shell.assert_failure(&lookup, "contradict its instruction");
    proxy.alter_values("findTransactions", |page| {
        let receipt = &mut page["items"][0]["receipt"];
        receipt["code"] = json!("sanctioned");
        receipt["events"].as_array_mut().unwrap().truncate(1);
    });
    assert!(shell.run_text(&lookup).contains(r#"failed with unknown code "sanctioned""#));

    proxy.alter_values("getStatus", |status| status["node"]["auditor"] = json!("replaying"));
    assert!(shell.run_text(&status).contains("unknown, 0 vetoes"));
    let report_unknown_error: Alteration = |response| {
        let error = json!({ "code": 3900, "message": "the quota is used", "data": { "name": "quota" } });
        *response = json!({ "jsonrpc": "2.0", "id": response["id"], "error": error });
    };
    proxy.set_faults(Faults {
        response_alteration: Some(("findTransactions", report_unknown_error)),
        ..Faults::default()
    });
    shell.assert_failure(&lookup, "the quota is used (unknown error 3900)");
}
