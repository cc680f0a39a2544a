//! A defect in a validator's answer makes the command fail instead of showing it.

use std::sync::OnceLock;

use mesa_api::encoding::Base64;
use mesa_client::SignedTransaction;
use serde_json::{Value, json};

use crate::proxy::{Alteration, Faults, Proxy};
use crate::shell::Shell;

/// The command, the method whose answer is altered, the alteration and the expected error.
type Case<'a> = (&'a str, &'static str, Alteration, &'a str);

fn assert_detected(shell: &Shell, cases: &[Case<'_>]) {
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    for (index, &(arguments, method, alter, expected)) in cases.iter().enumerate() {
        proxy.alter_values(method, alter);
        shell.assert_failure(
            &format!("{arguments} --rpc {} --state-dir state-{index}", proxy.address),
            expected,
        );
    }
}

fn remove_items(page: &mut Value, reference: &str) {
    page["items"].as_array_mut().unwrap().retain(|record| record["reference"] != reference);
}

fn replace_status(results: &mut Value, status: &str) {
    results[0] = json!({ "id": results[0]["id"], "status": status });
}

#[test]
fn wrong_outcomes_are_errors() {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key bob --amount 100 --asset ACME");
    shell.run_text("order place --key bob --side sell --quantity 100 --price 10");
    let pay = "transfer --key alice --to bob --amount 5 --commitment confirmed";
    let overdraw = "transfer --key alice --to bob --amount 2000000";
    let buy = "order place --key alice --side buy --quantity 4 --price 11 --ioc";
    let method = "submitAndWait";
    assert_detected(
        &shell,
        &[
            (
                overdraw,
                method,
                |value| value[0]["receipt"]["code"] = json!("applied"),
                "contradict its instruction",
            ),
            (
                pay,
                method,
                |value| value[0]["receipt"]["code"] = json!("overflow"),
                "contradict its instruction",
            ),
            (
                pay,
                method,
                |value| value[0]["receipt"]["events"][2]["amount"] = json!("50"),
                "contradict its instruction",
            ),
            (
                pay,
                method,
                |value| value[0]["receipt"]["events"][2]["balance"] = json!("500"),
                "differs from the proven one",
            ),
            (
                pay,
                method,
                |value| value[0]["receipt"]["events"][1]["balance"] = json!("500"),
                "contradict its amounts",
            ),
            (pay, method, |value| value[0]["receipt"]["id"] = json!("0".repeat(64)), "the receipt's id"),
            (pay, method, |value| value[0]["id"] = json!("0".repeat(64)), "the result's id"),
            (pay, method, |value| replace_status(value, "superseded"), "but it consumed nonce"),
            (pay, method, |value| replace_status(value, "expired"), "is reported expired in slot"),
            (
                buy,
                method,
                |value| value[0]["receipt"]["events"][1]["maker"]["quantity"] = json!("96"),
                "contradict its instruction",
            ),
            (
                buy,
                method,
                |value| value[0]["receipt"]["events"][1]["maker"]["price"] = json!("1100"),
                "contradict its instruction",
            ),
            (
                buy,
                method,
                |value| value[0]["receipt"]["events"][1]["remaining"] = json!("1"),
                "differs from the proven one",
            ),
        ],
    );
}

#[test]
fn receipt_without_a_proof_is_unresolved() {
    fn report_not_found(response: &mut Value) {
        let error = mesa_api::RpcError::new(mesa_api::ErrorCode::NotFound, "no receipt");
        *response = json!({ "jsonrpc": "2.0", "id": response["id"], "error": error });
    }
    let shell = Shell::start(1);
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    proxy.set_faults(Faults {
        response_alteration: Some(("getReceiptProof", report_not_found)),
        ..Faults::default()
    });
    let command = "transfer --key alice --to bob --amount 5 --commitment confirmed";
    shell
        .assert_failure(&format!("{command} --rpc {}", proxy.address), "no validator supplied a valid proof");
    shell.assert_failure(command, "mesa resolve");
    assert!(shell.run_text("resolve --key alice").contains("applied"));
}

fn report_refusal(results: &mut Value) {
    replace_status(results, "refused");
    results[0]["error"] = json!(mesa_api::RpcError::new(mesa_api::ErrorCode::FeeUnaffordable, "forged"));
}

fn count_unproven(shell: &Shell) -> usize {
    let chain_id = shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let entries = shell.directory.path().join(format!("state/{chain_id}")).read_dir().unwrap();
    entries.filter(|entry| entry.as_ref().unwrap().path().extension() == Some("unproven".as_ref())).count()
}

#[test]
fn payment_that_is_falsely_reported_as_unexecuted_applies_once() {
    static CHAIN_ID: OnceLock<mesa_types::ChainId> = OnceLock::new();
    /// Changes the record's transaction into another one with the same nonce.
    fn replace_reference(record: &mut Value) {
        let mut bytes = serde_json::from_value::<Base64>(record["transaction"].take()).unwrap().0.to_vec();
        let index = bytes.windows(7).position(|window| window == b"invoice").unwrap();
        bytes[index] = b'I';
        let other = SignedTransaction::decode(CHAIN_ID.get().unwrap(), bytes.into()).unwrap();
        record["transaction"] = json!(Base64(other.bytes));
        record["receipt"]["id"] = json!(other.id);
        record["reference"] = json!("Invoice");
    }
    let shell = Shell::start(1);
    CHAIN_ID.set(shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id()).unwrap();
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    let add_proxy = |command: &str| format!("{command} --rpc {}", proxy.address);
    let pay =
        "transfer --key alice --to bob --amount 5 --asset EUR --reference invoice --commitment confirmed";
    let refusal = Faults { alteration: Some(("submitAndWait", report_refusal)), ..Faults::default() };
    let refusal_without_record = Faults {
        response_alteration: Some(("getTransactionByNonce", |response| {
            response["result"]["value"] = Value::Null
        })),
        ..refusal
    };
    let supersession = Faults {
        alteration: Some(("getTransactionByNonce", replace_reference)),
        response_alteration: Some(("submitAndWait", |response| {
            replace_status(&mut response["result"]["value"], "superseded")
        })),
        ..Faults::default()
    };
    for (faults, outcome, expected_cause) in
        [(refusal, "refused", "applied in slot"), (refusal_without_record, "refused", "no validator proves")]
    {
        proxy.set_faults(faults);
        shell.assert_failure(
            &add_proxy(pay),
            &format!("reports that the transaction had no effect: {outcome}"),
        );
        shell.run_text("transfer --key alice --to carol --amount 1 --commitment confirmed");
        shell.assert_failure(&add_proxy(pay), expected_cause);
        shell.assert_failure(pay, "could pay twice");
        assert_eq!(shell.run_json("resolve --key alice")[0]["status"], "applied");
    }
    proxy.set_faults(supersession);
    shell.assert_failure(&add_proxy(pay), "the transaction is unresolved; do not pay again");
    shell.run_text("transfer --key alice --to carol --amount 1 --commitment confirmed");
    shell.assert_failure(&add_proxy(pay), "could pay twice");
    shell.assert_failure(pay, "could pay twice");
    assert_eq!(shell.run_json("resolve --key alice")[0]["status"], "applied");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000015.00");

    proxy.set_faults(refusal);
    shell.run_text(&format!("{pay} --draft first.json"));
    shell.assert_failure(&add_proxy("draft submit first.json"), "refused");
    shell.run_text(&format!("{pay} --draft second.json --state-dir other"));
    shell.assert_failure("draft submit second.json", "applied in slot");
    shell.run_text("resolve --key alice --commitment confirmed");

    shell.write_file("pay.csv", "wallet,amount,asset\n2,300,EUR\n");
    shell.assert_failure(&add_proxy("payout pay.csv --key alice"), "refused");
    shell.run_text("payout pay.csv --key alice");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000320.00");
}

#[test]
fn honest_refusal_blocks_nothing_and_consumes_no_nonce() {
    let shell = Shell::start(1);
    let approved = "--key alice --cosigner bob --cosigner carol";
    shell.run_text(&format!("wallet set-guardians bob carol --threshold 2 --require-approval {approved}"));
    let pay = "transfer --to bob --amount 5";
    let submit_refused = || {
        let arguments = format!("{pay} --key alice --cosigner bob --output json");
        let report: Value =
            serde_json::from_slice(&shell.build_command(&arguments).output().unwrap().stdout).unwrap();
        assert_eq!(report["status"], "refused");
        report["id"].as_str().unwrap().to_owned()
    };
    for expected_count in [1, 2] {
        submit_refused();
        assert_eq!(count_unproven(&shell), expected_count);
    }
    shell.run_text(&format!("{pay} {approved}"));
    assert_eq!(count_unproven(&shell), 0);

    submit_refused();
    shell.run_text(&format!("wallet skip-nonce {approved} --state-dir other"));
    shell.run_text(&format!("{pay} {approved}"));

    let id = submit_refused();
    assert_eq!(shell.run_json(&format!("resolve {id} --cancel {approved}"))[0]["status"], "superseded");
    assert_eq!(count_unproven(&shell), 0);
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 5);
}

#[test]
fn payout_proves_every_paid_row() {
    let shell = Shell::start(1);
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    // Only the amount of the last row begins with 4.
    proxy.alter_values("submitAndWait", |results| {
        let event_lists = results.as_array_mut().unwrap().iter_mut();
        let events = event_lists.filter_map(|result| result.pointer_mut("/receipt/events")?.as_array_mut());
        let is_last_row =
            |event: &&mut Value| event["amount"].as_str().is_some_and(|text| text.starts_with('4'));
        if let Some(event) = events.flatten().filter(|event| event["type"] == "credit").find(is_last_row) {
            event["balance"] = json!("500");
        }
    });
    for (asset, option) in [("EUR", "--single-transfers"), ("ACME", "")] {
        shell.write_file(&format!("{asset}.csv"), "wallet,amount\n0,1\n2,2\n3,4\n");
        let command =
            format!("payout {asset}.csv --asset {asset} --key alice {option} --rpc {}", proxy.address);
        // The altered receipts are not accepted, so the rows are sent again, and the ledger proves them paid.
        crate::payouts::run_paid_payout(&shell, &command);
    }
    assert_eq!(shell.read_balance("carol", "EUR"), "1000004.00");

    // If the block's receipts cannot be decoded, each row has its own proof.
    crate::payouts::write_invoices(&shell, "undecodable.csv", 40);
    proxy.alter_values("getRawBlocks", |blocks| blocks[0]["receipts"] = json!("AAAA"));
    let summary = shell
        .run_json(&format!("payout undecodable.csv --key alice --single-transfers --rpc {}", proxy.address));
    assert_eq!(summary["paid"], 40, "{summary}");
}

#[test]
fn wrong_reads_are_errors() {
    let shell = Shell::start(1);
    for reference in ["first", "middle", "last"] {
        shell.run_text(&format!(
            "transfer --key alice --to bob --amount 5 --asset EUR --reference {reference}"
        ));
    }
    shell.run_text("order deposit --key bob --amount 100 --asset ACME");
    shell.run_text("order replace --key bob --ask 1@10 --ask 1@11");
    let (statement, inconsistent) = ("statement bob --asset EUR", "history is inconsistent");
    assert_detected(
        &shell,
        &[
            (statement, "getHistory", |page| remove_items(page, "first"), inconsistent),
            (statement, "getHistory", |page| remove_items(page, "middle"), inconsistent),
            (statement, "getHistory", |page| remove_items(page, "last"), inconsistent),
            (statement, "getHistory", |page| page["items"] = json!([]), inconsistent),
            (statement, "getHistory", |page| page["items"].as_array_mut().unwrap().reverse(), "out of order"),
            (
                "statement bob --asset EUR --from 2999-01-01",
                "findHeight",
                |height| *height = json!(1),
                "begins at height 1, but block 1 is dated",
            ),
            ("history bob --asset EUR", "getHistory", |page| remove_items(page, "middle"), inconsistent),
            (
                "history bob --asset EUR",
                "getHistory",
                |page| page["items"][0]["reference"] = json!("x"),
                "reference is",
            ),
            (
                "balance bob",
                "getWallet",
                |info| info["accounts"][1]["balance"] = json!("1"),
                "from its history",
            ),
            (
                "balance carol",
                "getWallet",
                |info| info["accounts"][1]["balance"] = json!("1"),
                "from its history",
            ),
            ("balance bob", "getWallet", |info| info["id"] = json!(3), "the wallet id"),
            ("asset list", "getAssets", |assets| assets.as_array_mut().unwrap().swap(0, 1), "the asset id"),
            (
                "order book",
                "getBook",
                |book| book["asks"].as_array_mut().unwrap().reverse(),
                "crossed or unordered",
            ),
            ("order list bob", "getOrders", |seat| seat["orders"] = json!([]), "contradicts the seat's asks"),
        ],
    );
}

/// Starts a chain of rules version 4, whose block times can fall.
fn start_with_median_times() -> Shell {
    let mut network = mesa_testnet::TestNetwork::new_local(1);
    (network.parameters.rules_version, network.parameters.slot_duration_ms) = (Some(4), Some(4));
    Shell::start_network(network)
}

#[test]
fn statement_fails_if_the_height_of_a_bound_is_wrong() {
    let shell = Shell::start(1);
    shell.run_text("transfer --key alice --to bob --amount 5 --asset EUR");
    assert_eq!(
        shell.run_json("statement bob --asset EUR --from 2001-01-01 --to 2999-01-01")["credits"],
        "5.00"
    );
    assert_detected(
        &shell,
        &[
            (
                "statement bob --asset EUR --to 2999-01-01",
                "findHeight",
                |height| *height = json!(1),
                "is dated",
            ),
            (
                "statement bob --asset EUR --from 2001-01-01",
                "findHeight",
                |height| *height = Value::Null,
                "is dated",
            ),
        ],
    );
}

/// With disordered block times, `findHeight` may return any height at which they cross the bound.
#[test]
fn statement_is_complete_or_fails_when_block_times_are_wrong() {
    let shell = start_with_median_times();
    let record = shell.run_json("transfer --key alice --to bob --amount 5 --asset EUR")["record"].take();
    shell.run_text("transfer --key alice --to carol --amount 5");
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    let statement = format!("statement bob --asset EUR --rpc {}", proxy.address);
    proxy.alter_values("findHeight", |height| *height = json!(1));
    assert_eq!(shell.run_json(&format!("{statement} --to 2999-01-01"))["credits"], "5.00");
    shell.assert_failure(&format!("{statement} --from 2999-01-01"), "outside the period");
    proxy.alter_values("findHeight", |height| *height = Value::Null);
    assert_eq!(shell.run_json(&format!("{statement} --from 2001-01-01"))["credits"], "5.00");
    // The payment is dated at the start of an outage that includes the bound.
    proxy.alter_values("getHistory", |page| {
        page["items"]
            .as_array_mut()
            .unwrap()
            .iter_mut()
            .for_each(|record| record["timestampMs"] = json!(1000))
    });
    let bound = jiff::Timestamp::from_millisecond(record["timestampMs"].as_i64().unwrap()).unwrap();
    let outer_proxy = Proxy::start(&proxy.address, None);
    outer_proxy.alter_values("findHeight", |height| *height = json!(height.as_u64().unwrap() + 1));
    shell.assert_failure(
        &format!("statement bob --asset EUR --to {bound} --rpc {}", outer_proxy.address),
        "outage",
    );
}

#[test]
fn statement_finds_a_displaced_posting_more_than_a_page_beyond_either_bound() {
    fn set_timestamp(page: &mut Value, timestamp_ms: u64) {
        let records = page["items"].as_array_mut().unwrap().iter_mut();
        records
            .filter(|record| record["reference"] == "row 1020")
            .for_each(|record| record["timestampMs"] = json!(timestamp_ms));
    }
    let shell = start_with_median_times();
    let (runtime, wallet) = crate::payment_ids::open_wallet(&shell);
    let transfers =
        (0..2040).map(|index| crate::payment_ids::build_transfer(100, &format!("row {index:04}")));
    let transactions = runtime.block_on(wallet.sign_instructions(transfers)).unwrap();
    runtime.block_on(wallet.submit_transactions(&transactions, mesa_api::Commitment::Finalized)).unwrap();
    assert_detected(
        &shell,
        &[
            (
                "statement bob --asset EUR --to 2001-01-01",
                "getHistory",
                |page| set_timestamp(page, 1),
                "disordered",
            ),
            (
                "statement bob --asset EUR --from 2999-01-01",
                "getHistory",
                |page| set_timestamp(page, 1 << 46),
                "disordered",
            ),
        ],
    );
}

#[test]
fn statement_fails_only_if_pruned_blocks_are_dated_in_its_period() {
    fn report_pruned_history(response: &mut Value) {
        let mut error = mesa_api::RpcError::new(mesa_api::ErrorCode::HistoryUnavailable, "pruned");
        error.data.pruned_timestamp_ms = Some(4_102_444_800_000); // 2100-01-01
        *response = json!({ "jsonrpc": "2.0", "id": response["id"], "error": error });
    }
    let shell = start_with_median_times();
    shell.run_text("transfer --key alice --to bob --amount 5");
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    proxy.set_faults(Faults {
        response_alteration: Some(("getHistory", report_pruned_history)),
        ..Faults::default()
    });
    let command =
        format!("statement bob --asset EUR --opening-balance 1000000 --rpc {} --from", proxy.address);
    shell.assert_failure(&format!("{command} 2100-01-01"), "pruned blocks dated up to 2100-01-01");
    shell.run_text(&format!("{command} 2100-01-02"));
}
