//! A validator that omits or misdates the payer's transactions makes no payout repeat one.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use mesa_api::{Commitment, ErrorCode, RpcError};
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_types::{AccountId, Instruction, Reference, WalletId};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::later_payments::{run_before_next_submission, sign_settlement};
use super::{interrupt_payout, write_list};
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const PAYMENT: &str = "transfer --key alice --to carol --amount 5 --asset EUR --reference hidden";
const HOLD: &str =
    "hold place --key alice --to carol --amount 5 --asset EUR --reference hidden --expires-in 1h";

fn remove_hidden_records(page: &mut Value) {
    page["items"].as_array_mut().unwrap().retain(|record| record["reference"] != "hidden")
}

fn report_pruned_history(response: &mut Value) {
    let name = "history_unavailable";
    response.as_object_mut().unwrap().remove("result");
    response["error"] = json!({ "code": 2005, "message": name, "data": { "name": name } });
}

/// Returns a proxy and the command that pays the row of [`PAYMENT`] through it.
fn prepare_payout(shell: &Shell) -> (Proxy, String) {
    write_list(shell, "pay.csv", &["3,5,EUR,hidden"]);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let command = format!("payout pay.csv --key alice --rpc {}", proxy.address);
    (proxy, command)
}

/// Waits until the blocks that `--since` adds exclude `record`, and returns a later record.
fn send_later_transfer(shell: &Shell, record: &Value) -> Value {
    while shell.run_json("status")["finalizedHeight"].as_u64()
        < Some(record["height"].as_u64().unwrap() + 150)
    {}
    shell.run_json("transfer --key bob --to operator --amount 1")["record"].take()
}

fn format_since(record: &Value) -> String {
    format!("--since {}", jiff::Timestamp::from_millisecond(record["timestampMs"].as_i64().unwrap()).unwrap())
}

#[test]
fn validator_cannot_hide_a_payment_with_an_equal_credit() {
    let shell = Shell::start(1);
    shell.run_text("transfer --key bob --to alice --amount 5 --asset EUR --reference hidden");
    shell.run_text(PAYMENT);
    shell.run_text("wallet skip-nonce --key alice");
    let (proxy, command) = prepare_payout(&shell);
    let faults = Faults { alteration: Some(("getHistory", remove_hidden_records)), ..Faults::default() };
    proxy.set_faults(faults);
    shell.assert_failure(&command, "omits transaction");
    let response_alteration = |response: &mut Value| response["result"]["value"] = Value::Null;
    proxy.set_faults(Faults {
        response_alteration: Some(("getTransactionByNonce", response_alteration)),
        ..faults
    });
    shell.assert_failure(&command, "shows no transaction with nonce 1");
    assert_eq!(shell.read_balance("carol", "EUR"), "1000005.00");
}

#[test]
fn validator_cannot_move_the_start_of_a_search() {
    static FALSE_HEIGHT: AtomicU64 = AtomicU64::new(0);
    let shell = Shell::start(1);
    let record = shell.run_json(PAYMENT)["record"].take();
    FALSE_HEIGHT.store(send_later_transfer(&shell, &record)["height"].as_u64().unwrap(), Ordering::Relaxed);
    let (proxy, command) = prepare_payout(&shell);
    proxy.alter_values("findHeight", |height| *height = json!(FALSE_HEIGHT.load(Ordering::Relaxed)));
    shell.assert_failure(&format!("{command} {}", format_since(&record)), "but the preceding block is dated");
    assert_eq!(shell.read_balance("carol", "EUR"), "1000005.00");
}

/// A confirmation covers the payments below that height.
#[test]
fn validator_cannot_raise_the_height_of_a_confirmation() {
    let shell = Shell::start(1);
    let (proxy, command) = prepare_payout(&shell);
    let raise_height = |response: &mut Value| response["result"]["context"]["height"] = json!(1_000_000_000);
    let command = format!("{command} --pay-again");
    // The confirmation is journaled, and its row fails because the funds are spent before its submission.
    let spend_funds = sign_settlement(&shell, 1_000_000, "unrelated");
    let intercept_request = run_before_next_submission(&shell, spend_funds);
    let response_alteration = Some(("getWallet", raise_height as fn(&mut Value)));
    proxy.set_faults(Faults { response_alteration, intercept_request, ..Faults::default() });
    shell.assert_failure(&command, "failed with insufficient_funds");
    shell.run_text("transfer --key bob --to alice --amount 10 --asset EUR");
    shell.run_text(PAYMENT);
    shell.assert_failure(&command, "whose repetition does not cover it");
}

#[test]
fn validator_cannot_make_a_recent_list_old() {
    let shell = Shell::start(1);
    write_list(&shell, "first.csv", &["2,1,EUR,a", "3,2,EUR,b"]);
    shell.run_text("payout first.csv --key alice");
    let (proxy, command) = prepare_payout(&shell);
    write_list(&shell, "pay.csv", &["2,1,EUR,c", "3,2,EUR,d"]);
    proxy.alter_values("getHistory", |page| {
        page["items"].as_array_mut().unwrap().iter_mut().for_each(|record| record["timestampMs"] = json!(1))
    });
    shell.assert_failure(&command, "but the proven times are");
}

#[test]
fn pruned_nonce_needs_an_earlier_proof_a_third_of_the_stake_or_the_user() {
    let shell = Shell::start(4);
    let first_record = shell.run_json("transfer --key bob --to operator --amount 1")["record"].take();
    send_later_transfer(&shell, &first_record);
    let record = shell.run_json(PAYMENT)["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    let (proxy, command) = prepare_payout(&shell);
    let [second_proxy, alias] = [1, 0].map(|index| Proxy::start(&shell.cluster.get_rpc_address(index), None));
    let command = format!("{command} --dry-run --rpc {}", second_proxy.address);
    let new_machine_command = format!("{command} --state-dir other {since}");
    shell.run_text(&new_machine_command);
    let faults = Faults {
        alteration: Some(("getHistory", remove_hidden_records)),
        response_alteration: Some(("getTransactionByNonce", report_pruned_history)),
        ..Faults::default()
    };
    [&proxy, &alias].iter().for_each(|proxy| proxy.set_faults(faults));
    // This validator serves the search, and does not confirm the nonce.
    second_proxy
        .set_faults(Faults { alteration: Some(("getRawBlocks", |blocks| *blocks = json!(0))), ..faults });
    let expected = "pass --first-nonce 1";
    // The search includes this payment.
    shell.assert_failure(&format!("{command} {}", format_since(&record)), expected);
    shell.assert_failure(&new_machine_command, expected);
    shell.assert_failure(&format!("{new_machine_command} --rpc {}", alias.address), expected);
    shell.run_text(&format!("{new_machine_command} --first-nonce 1"));
    shell.run_text(&format!("{new_machine_command} --trust-node"));
    shell.run_text(&format!("{command} {since}"));
    second_proxy.set_faults(faults);
    shell.run_text(&new_machine_command);
}

#[test]
fn live_hold_with_a_pruned_record_stops_its_row_until_it_is_confirmed() {
    let shell = Shell::start(1);
    let record = shell.run_json(HOLD)["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    let (proxy, command) = prepare_payout(&shell);
    let command = format!("{command} --dry-run --first-nonce 1 {since}");
    let response_alteration = Some(("getTransactionByNonce", report_pruned_history as fn(&mut Value)));
    proxy.set_faults(Faults { response_alteration, ..Faults::default() });
    shell.assert_failure(&command, "line 2: live hold 0 has its recipient and amount");
    // The second row is unconfirmed, so each run searches.
    write_list(&shell, "pay.csv", &["3,5,EUR,other", "3,6,EUR,other"]);
    for option in ["", "--skip-paid", "--pay-again=3"] {
        shell.assert_failure(&format!("{command} {option}"), "line 2: live hold 0 has");
    }
    shell.run_text(&format!("{command} --pay-again=2"));
    write_list(&shell, "pay.csv", &["3,6,EUR,other"]);
    shell.run_text(&command);
}

#[test]
fn hold_with_a_pruned_record_stops_a_payment_id_of_its_recipient_with_any_amount() {
    let shell = Shell::start(1);
    let record = shell.run_json(&HOLD.replace("hidden", "id=A"))["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    let (proxy, command) = prepare_payout(&shell);
    let command = format!("{command} --dry-run --first-nonce 1 {since}");
    let response_alteration = Some(("getTransactionByNonce", report_pruned_history as fn(&mut Value)));
    proxy.set_faults(Faults { response_alteration, ..Faults::default() });
    shell.write_file("pay.csv", "to,amount,asset,payment_id\n3,6,EUR,A\n3,7,EUR,B\n2,6,EUR,C\n");
    for expected in ["line 2: live hold 0 has its recipient,", "line 2: a hold that was captured"] {
        shell.assert_failure(&format!("{command} --pay-again=3"), expected);
        shell.run_text(&format!("{command} --pay-again=2,3"));
        if expected.contains("live") {
            shell.run_text("hold capture --key carol --from alice --id 0 --amount 4");
        }
    }
}

#[test]
fn capture_of_a_hold_with_a_pruned_record_stops_its_row_until_it_is_confirmed() {
    let shell = Shell::start(1);
    let record = shell.run_json(HOLD)["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    let (proxy, command) = prepare_payout(&shell);
    let command = format!("{command} --dry-run --first-nonce 1 {since}");
    let response_alteration = Some(("getTransactionByNonce", report_pruned_history as fn(&mut Value)));
    proxy.set_faults(Faults { response_alteration, ..Faults::default() });
    // Without the hold's record, the capture cannot repeat its reference.
    shell.run_text(&format!(
        "hold capture --key carol --from alice --id 0 --amount 5 --rpc {}",
        proxy.address
    ));
    // The second row is unconfirmed, so each run searches.
    write_list(&shell, "pay.csv", &["3,5,EUR,hidden", "3,6,EUR,other"]);
    for option in ["", "--skip-paid", "--pay-again=3"] {
        shell.assert_failure(&format!("{command} {option}"), "line 2: a hold that was captured");
    }
    shell.run_text(&format!("{command} --pay-again=2"));
    // The capture's time is proven like that of any payment.
    let outer_proxy = Proxy::start(&proxy.address, None);
    outer_proxy.alter_values("getBlock", |block| {
        block["timestampMs"] = json!(block["timestampMs"].as_u64().unwrap() + 6 * 86_400_000)
    });
    let command = command.replace(&proxy.address, &outer_proxy.address);
    shell.assert_failure(&format!("{command} --pay-again=2"), "five days before its latest block");
}

/// Lets Carol capture hold 0 of [`HOLD`] with a reference of her own.
fn capture_with_reference(shell: &Shell, reference: &str) {
    let (from, to) = (AccountId(4), AccountId(10));
    let reference = Reference::try_from_iter(reference.bytes()).unwrap();
    let capture = Instruction::CaptureHoldWithReference { from, to, hold_id: 0, amount: 500, reference };
    let key = shell.cluster.get_directory().read_wallet("carol").unwrap().key;
    let outcome = Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&shell.cluster.list_rpc_addresses(), ClientOptions::default()).await?;
        Wallet::open(client, WalletId(3), key)
            .await?
            .execute_instruction(capture, Commitment::Finalized)
            .await
    });
    assert!(outcome.as_ref().is_ok_and(|outcome| outcome.get_applied().is_some()), "{outcome:?}");
}

#[test]
fn capture_matches_the_reference_of_its_hold_and_its_own() {
    let shell = Shell::start(1);
    let record = shell.run_json(HOLD)["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    capture_with_reference(&shell, "order");
    let (proxy, command) = prepare_payout(&shell);
    let command = format!("{command} --dry-run --first-nonce 1 {since}");
    let count_skipped = || shell.run_json(&format!("{command} --skip-paid"))["already_paid"].take();
    write_list(&shell, "pay.csv", &["3,5,EUR,hidden"]);
    shell.assert_failure(&command, "line 2: paid at");
    assert_eq!(count_skipped(), 1);
    // One capture pays one row, in one file or in two.
    write_list(&shell, "pay.csv", &["3,5,EUR,order"]);
    for option in ["", "--skip-paid"] {
        shell.assert_failure(&format!("{command} {option}"), "line 2: paid at");
    }
    write_list(&shell, "pay.csv", &["3,5,EUR,hidden", "3,5,EUR,order"]);
    shell.assert_failure(&format!("{command} --skip-paid"), "shows 1 of the 2 unpaid rows as paid");
    write_list(&shell, "pay.csv", &["3,5,EUR,other"]);
    assert_eq!(count_skipped(), 0);
    // A hold before `--trusted-set` has no proof either.
    proxy.alter_values("getTransactionByNonce", |record| record["height"] = json!(1));
    shell.assert_failure(&format!("{command} --skip-paid"), "line 2: a hold that was captured");
    // Without the hold's record, the payer's reference may be any.
    let response_alteration = Some(("getTransactionByNonce", report_pruned_history as fn(&mut Value)));
    proxy.set_faults(Faults { response_alteration, ..Faults::default() });
    shell.assert_failure(&format!("{command} --skip-paid"), "line 2: a hold that was captured");
    write_list(&shell, "pay.csv", &["3,5,EUR,order"]);
    shell.assert_failure(&format!("{command} --skip-paid"), "line 2: a hold that was captured");
}

#[test]
fn capture_of_a_hold_without_a_reference_pays_only_a_row_without_one() {
    let shell = Shell::start(1);
    shell.run_text(&HOLD.replace(" --reference hidden", ""));
    capture_with_reference(&shell, "order");
    let command = "payout pay.csv --key alice --dry-run --skip-paid";
    write_list(&shell, "pay.csv", &["3,5,EUR,"]);
    assert_eq!(shell.run_json(command)["already_paid"], 1);
    write_list(&shell, "pay.csv", &["3,5,EUR,order"]);
    shell.assert_failure(command, "line 2: paid at");
}

/// Nothing distinguishes this capture from one that repeats the reference of its pruned hold.
#[test]
fn capture_pays_no_second_row_after_its_hold_is_pruned() {
    let shell = Shell::start(1);
    let record = shell.run_json(HOLD)["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    capture_with_reference(&shell, "order");
    let (proxy, command) = prepare_payout(&shell);
    let command = format!("{command} --skip-paid --first-nonce 1 {since}");
    assert_eq!(shell.run_json(&command)["already_paid"], 1);
    let response_alteration = Some(("getTransactionByNonce", report_pruned_history as fn(&mut Value)));
    proxy.set_faults(Faults { response_alteration, ..Faults::default() });
    write_list(&shell, "second.csv", &["3,5,EUR,order"]);
    shell.assert_failure(&command.replace("pay.csv", "second.csv"), "line 2: a hold that was captured");
}

fn report_no_quorum(response: &mut Value) {
    response.as_object_mut().unwrap().remove("result");
    response["error"] = json!(RpcError::new(ErrorCode::QuorumUnavailable, "no quorum"));
}

/// Returns a node that reports no finalized slot.
fn start_partitioned_node(upstream: &str) -> Proxy {
    let proxy = Proxy::start(upstream, None);
    proxy
        .set_faults(Faults { response_alteration: Some(("getSlot", report_no_quorum)), ..Faults::default() });
    proxy
}

#[test]
fn partitioned_second_node_gets_few_retries() {
    let shell = Shell::start(1);
    let ((_proxy, command), partitioned_node) =
        (prepare_payout(&shell), start_partitioned_node(&shell.cluster.get_rpc_address(0)));
    shell.run_text(&format!("{command} --dry-run --rpc {}", partitioned_node.address));
    // Retries are at least 100 ms apart. Liveness probes request the confirmed slot.
    let requests = partitioned_node.list_parameters("getSlot");
    let request_count = requests.iter().filter(|request| request["commitment"] != "confirmed").count();
    assert!((1..50).contains(&request_count), "the node got {request_count} requests");
}

#[test]
fn lookups_of_pruned_holds_exclude_a_partitioned_node() {
    let shell = Shell::start(1);
    let record = shell.run_json(HOLD)["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    shell.run_text("hold capture --key carol --from alice --id 0");
    let ((proxy, command), partitioned_node) =
        (prepare_payout(&shell), start_partitioned_node(&shell.cluster.get_rpc_address(0)));
    let response_alteration = Some(("getTransactionByNonce", report_pruned_history as fn(&mut Value)));
    proxy.set_faults(Faults { response_alteration, ..Faults::default() });
    let command = format!("{command} --skip-paid --first-nonce 1 {since} --rpc {}", partitioned_node.address);
    partitioned_node.set_faults(Faults {
        alteration: Some(("getTransactionByNonce", |record| *record = Value::Null)),
        response_alteration: Some(("getSlot", report_no_quorum)),
        ..Faults::default()
    });
    // The second row is unconfirmed, so the run searches.
    write_list(&shell, "pay.csv", &["3,5,EUR,hidden", "3,6,EUR,other"]);
    assert_eq!(shell.run_json(&format!("{command} --pay-again=2"))["paid"], 2);
    // The unproven and the proven search both look the hold up.
    assert_eq!(partitioned_node.list_parameters("getTransactionByNonce").len(), 1);
}

/// Returns a proxy that has pruned an old hold, and the payout of a row that differs from that only in its reference.
fn prepare_payout_after_pruned_hold(shell: &Shell) -> (Proxy, String) {
    let record = shell.run_json(HOLD)["record"].take();
    let since = format_since(&send_later_transfer(shell, &record));
    let (proxy, command) = prepare_payout(shell);
    write_list(shell, "pay.csv", &["3,5,EUR,other"]);
    let response_alteration = Some(("getTransactionByNonce", report_pruned_history as fn(&mut Value)));
    proxy.set_faults(Faults { response_alteration, ..Faults::default() });
    (proxy, format!("{command} --first-nonce 1 {since}"))
}

#[test]
fn node_that_fails_the_probe_still_supplies_a_pruned_hold() {
    let shell = Shell::start(1);
    let (_proxy, command) = prepare_payout_after_pruned_hold(&shell);
    let slow_node = start_partitioned_node(&shell.cluster.get_rpc_address(0));
    assert_eq!(shell.run_json(&format!("{command} --rpc {}", slow_node.address))["paid"], 1);
}

#[test]
fn briefly_overloaded_node_does_not_fail_the_lookup_of_a_pruned_hold() {
    static REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);
    let shell = Shell::start(1);
    let (proxy, command) = prepare_payout_after_pruned_hold(&shell);
    let report_overload_first = |response: &mut Value| {
        report_pruned_history(response);
        if REQUEST_COUNT.fetch_add(1, Ordering::Relaxed) < 2 {
            response["error"] = json!(RpcError::from_full_queue("the queue", 1));
        }
    };
    let response_alteration = Some(("getTransactionByNonce", report_overload_first as fn(&mut Value)));
    proxy.set_faults(Faults { response_alteration, ..Faults::default() });
    shell.assert_failure(&command, "line 2:");
}

/// Pays the row of [`PAYMENT`] by a settlement that Bob sends, which leaves Alice's balance and nonce unchanged.
fn send_settlement(shell: &Shell) {
    for command in [
        "create deal.json --leg bob,alice,5,EUR --leg alice,carol,5,EUR --reference hidden",
        "sign deal.json --key alice --yes",
        "sign deal.json --key bob --yes",
        "submit deal.json",
    ] {
        shell.run_text(&format!("settle {command}"));
    }
}

#[test]
fn another_listed_node_reveals_another_senders_settlement() {
    let shell = Shell::start(4);
    send_settlement(&shell);
    let (proxy, command) = prepare_payout(&shell);
    proxy.alter_values("getHistory", remove_hidden_records);
    // Neither a second address of the lying validator nor an unreachable node ends the search.
    let alias = Proxy::start(&proxy.address, None);
    let closed_address = Proxy::start(&proxy.address, None).address;
    let honest_address = shell.cluster.get_rpc_address(1);
    let command = format!("{command} --rpc {},{closed_address},{honest_address}", alias.address);
    shell.assert_failure(&command, "line 2: paid at");
    assert_eq!(shell.run_json(&format!("{command} --skip-paid"))["already_paid"], 1);
    assert_eq!(shell.read_balance("carol", "EUR"), "1000005.00");
}

#[test]
fn another_listed_node_reveals_the_capture_of_a_hold_that_precedes_the_search() {
    let shell = Shell::start(4);
    let record = shell.run_json(HOLD)["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    shell.run_text("hold capture --key carol --from alice --id 0");
    let (proxy, command) = prepare_payout(&shell);
    // The balance before `--since` has no proof, so this omission needs no credit.
    proxy.alter_values("getHistory", |page| page["items"] = json!([]));
    let command = format!("{command} {since} --rpc {}", shell.cluster.get_rpc_address(1));
    shell.assert_failure(&command, "line 2: paid at");
}

#[test]
fn resumed_payout_asks_another_listed_node_before_it_resends() {
    let shell = Shell::start(4);
    let (proxy, command) = prepare_payout(&shell);
    interrupt_payout(&shell, "pay.csv", false);
    send_settlement(&shell);
    proxy.alter_values("getHistory", remove_hidden_records);
    shell.assert_failure(&format!("{command} --rpc {}", shell.cluster.get_rpc_address(1)), "line 2: paid at");
    assert_eq!(shell.read_balance("carol", "EUR"), "1000005.00");
}

#[test]
fn second_node_must_prove_its_payment_and_its_outage_needs_trust_in_the_first() {
    let shell = Shell::start(4);
    send_settlement(&shell);
    let (proxy, command) = prepare_payout(&shell);
    proxy.alter_values("getHistory", remove_hidden_records);
    let second_proxy = Proxy::start(&shell.cluster.get_rpc_address(1), None);
    second_proxy.alter_values("getReceiptProof", |proof| proof["block"]["results"] = json!([]));
    let command = format!("{command} --skip-paid --rpc {}", second_proxy.address);
    shell.assert_failure(&command, &format!("{} lists another payment", second_proxy.address));
    write_list(&shell, "pay.csv", &["3,6,EUR,other"]);
    drop(second_proxy);
    shell.assert_failure(&command, "pass --trust-node");
    shell.run_text(&format!("{command} --trust-node"));
    assert_eq!(shell.read_balance("carol", "EUR"), "1000011.00");
}

#[test]
fn node_that_does_not_prove_its_payment_stops_no_payout_that_two_others_confirm() {
    let shell = Shell::start(4);
    send_settlement(&shell);
    let (proxy, command) = prepare_payout(&shell);
    proxy.alter_values("getHistory", remove_hidden_records);
    let second_proxy = Proxy::start(&shell.cluster.get_rpc_address(1), None);
    second_proxy.alter_values("getReceiptProof", |proof| proof["block"]["results"] = json!([]));
    let slow_proxy = Proxy::start(&shell.cluster.get_rpc_address(2), None);
    slow_proxy.set_faults(Faults { delay: Duration::from_millis(100), ..Faults::default() });
    let command = format!("{command} --skip-paid --rpc {},{}", second_proxy.address, slow_proxy.address);
    assert_eq!(shell.run_json(&command)["already_paid"], 1);
}

#[test]
#[should_panic(expected = "an invented hold stops the payout")]
fn known_issue_node_invents_a_hold_with_a_pruned_record() {
    let shell = Shell::start(4);
    shell.run_text("hold place --key alice --to carol --amount 900 --asset EUR --expires-in 1h");
    let record = shell.run_json("transfer --key alice --to bob --amount 1")["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    write_list(&shell, "pay.csv", &["3,5,EUR,wage"]);
    let prune_first_nonce = |response: &mut Value| {
        if response["result"]["value"]["nonce"] == 0 {
            report_pruned_history(response)
        }
    };
    let response_alteration = Some(("getTransactionByNonce", prune_first_nonce as fn(&mut Value)));
    let faults = Faults { response_alteration, ..Faults::default() };
    let proxies =
        Vec::from_iter(shell.cluster.list_rpc_addresses().iter().map(|address| Proxy::start(address, None)));
    proxies.iter().for_each(|proxy| proxy.set_faults(faults));
    let addresses = Vec::from_iter(proxies.iter().map(|proxy| &*proxy.address)).join(",");
    let command = format!("payout pay.csv --key alice --dry-run {since} --rpc {addresses}");
    shell.run_text(&command);
    let set_row_amount = |page: &mut Value| page["items"][0]["amount"] = json!("500");
    proxies[0].set_faults(Faults { alteration: Some(("getHolds", set_row_amount)), ..faults });
    let error = String::from_utf8(shell.build_command(&command).output().unwrap().stderr).unwrap();
    assert!(!error.contains("line 2: live hold 0"), "an invented hold stops the payout");
}

#[test]
#[should_panic(expected = "a false amount of a hold stops the payout")]
fn known_issue_node_gives_a_hold_the_amount_of_a_row() {
    let shell = Shell::start(4);
    shell.run_text(
        "hold place --key alice --to carol --amount 900 --asset EUR --expires-in 1h --reference wage",
    );
    write_list(&shell, "pay.csv", &["3,5,EUR,wage"]);
    let mut addresses = shell.cluster.list_rpc_addresses();
    let proxy = Proxy::start(&addresses[0], None);
    addresses[0] = proxy.address.clone();
    let command = format!("payout pay.csv --key alice --dry-run --rpc {}", addresses.join(","));
    shell.run_text(&command);
    proxy.alter_values("getHolds", |page| page["items"][0]["amount"] = json!("500"));
    let error = String::from_utf8(shell.build_command(&command).output().unwrap().stderr).unwrap();
    assert!(!error.contains("line 2: held for capture"), "a false amount of a hold stops the payout");
}

#[test]
fn false_record_of_a_captured_hold_stops_no_payout() {
    let shell = Shell::start(4);
    shell.run_text(&HOLD.replace("hidden", "id=january"));
    shell.run_text("hold capture --key carol --from alice --id 0");
    let mut addresses = shell.cluster.list_rpc_addresses();
    let proxy = Proxy::start(&addresses[0], None);
    addresses[0] = proxy.address.clone();
    proxy.alter_values("getTransactionByNonce", |record| record["height"] = json!(1));
    let command = format!("payout pay.csv --key alice --dry-run --rpc {}", addresses.join(","));
    for (id, paid_count) in [("february", 0), ("january", 1)] {
        shell.write_file("pay.csv", format!("to,amount,asset,payment_id\n3,5,EUR,{id}\n"));
        assert_eq!(shell.run_json(&command)["already_paid"], paid_count);
    }
}

#[test]
#[should_panic(expected = "a withheld record of a hold stops the payout")]
fn known_issue_second_node_withholds_the_record_of_a_hold() {
    let shell = Shell::start(4);
    let record = shell.run_json(&HOLD.replace("hidden", "id=january"))["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    shell.run_text("hold capture --key carol --from alice --id 0");
    shell.write_file("pay.csv", "to,amount,asset,payment_id\n3,6,EUR,february\n");
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(1), None);
    let addresses = format!("{},{}", shell.cluster.get_rpc_address(0), proxy.address);
    let command = format!("payout pay.csv --key alice --dry-run {since} --rpc {addresses}");
    shell.run_text(&command);
    let response_alteration = Some(("getTransactionByNonce", report_pruned_history as fn(&mut Value)));
    proxy.set_faults(Faults { response_alteration, ..Faults::default() });
    let error = String::from_utf8(shell.build_command(&command).output().unwrap().stderr).unwrap();
    assert!(
        !error.contains("line 2: a hold that was captured"),
        "a withheld record of a hold stops the payout"
    );
}

#[test]
fn unrelated_live_hold_needs_no_nonce_before_the_search() {
    let shell = Shell::start(4);
    shell.run_text("hold place --key alice --to bob --amount 900 --asset EUR --expires-in 1h");
    let record = shell.run_json("transfer --key alice --to bob --amount 1")["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    let (proxy, command) = prepare_payout(&shell);
    let prune_first_nonce = |response: &mut Value| {
        if response["result"]["value"]["nonce"] == 0 {
            report_pruned_history(response)
        }
    };
    let response_alteration = Some(("getTransactionByNonce", prune_first_nonce as fn(&mut Value)));
    proxy.set_faults(Faults { response_alteration, ..Faults::default() });
    shell.run_text(&format!("{command} {since} --state-dir other --trust-node"));
    // The confirmation of a pruned nonce begins with a request for one block.
    assert!(proxy.list_parameters("getRawBlocks").iter().all(|request| request["limit"] != 1));
    assert_eq!(shell.read_balance("carol", "EUR"), "1000005.00");
}

#[test]
fn another_listed_node_reveals_a_hold_that_precedes_the_search() {
    let shell = Shell::start(4);
    let record = shell.run_json(HOLD)["record"].take();
    let since = format_since(&send_later_transfer(&shell, &record));
    let (proxy, command) = prepare_payout(&shell);
    let command = format!("{command} --dry-run {since} --rpc {}", shell.cluster.get_rpc_address(1));
    proxy.set_faults(Faults {
        alteration: Some(("getHolds", |page| page["items"] = json!([]))),
        response_alteration: Some(("getTransactionByNonce", report_pruned_history)),
        ..Faults::default()
    });
    shell.assert_failure(&command, "line 2: held for capture");
}

/// Checks that `command`, whose only node hides a payment that `description` names, never repeats it by default.
fn assert_hidden_payment_is_not_repeated(shell: &Shell, proxy: &Proxy, command: &str, description: &str) {
    let (balance, alias) = (shell.read_balance("carol", "EUR"), Proxy::start(&proxy.address, None));
    // Any of the three may answer first, so each hides the payment.
    let partitioned_node = start_partitioned_node(&proxy.address);
    for options in [String::new(), format!("--rpc {},{}", alias.address, partitioned_node.address)] {
        shell.assert_failure(
            &format!("{command} {options}"),
            "1 of the listed validators confirm it, expected 2",
        );
    }
    for option in ["", "--trust-node"] {
        shell.assert_failure(
            &format!("{command} {option} --rpc {}", shell.cluster.get_rpc_address(1)),
            description,
        );
    }
    assert_eq!(shell.read_balance("carol", "EUR"), balance);
}

/// The list of holds has no proof, and the search proves only the nonces from `--since` on.
#[test]
fn only_answering_node_cannot_hide_a_hold_that_precedes_the_search() {
    let shell = Shell::start(4);
    let record = shell.run_json(HOLD)["record"].take();
    let (proxy, command) = prepare_payout(&shell);
    let command = format!("{command} {}", format_since(&send_later_transfer(&shell, &record)));
    shell.assert_failure(&command, "line 2: held for capture");
    proxy.alter_values("getHolds", |page| page["items"] = json!([]));
    assert_hidden_payment_is_not_repeated(&shell, &proxy, &command, "line 2: held for capture");
}

/// Such a transaction consumes no nonce of the payer, so the state is the same without it.
#[test]
fn only_answering_node_cannot_hide_another_senders_settlement() {
    let shell = Shell::start(4);
    send_settlement(&shell);
    let (proxy, command) = prepare_payout(&shell);
    shell.assert_failure(&command, "line 2: paid at");
    proxy.alter_values("getHistory", remove_hidden_records);
    assert_hidden_payment_is_not_repeated(&shell, &proxy, &command, "line 2: paid at");
}

#[test]
fn one_node_suffices_if_the_user_trusts_or_runs_it() {
    let shell = Shell::start(4);
    let ((proxy, command), own_address) = (prepare_payout(&shell), shell.cluster.get_rpc_address(2));
    shell.run_text("transfer --key bob --to carol --amount 1 --sponsor 0 --draft draft.json");
    let sponsor_command = format!("draft sponsor draft.json --key operator --rpc {}", proxy.address);
    for command in [&command, &sponsor_command] {
        shell.assert_failure(command, "pass --trust-node");
        shell.run_text(&format!("{command} --trust-node"));
    }
    write_list(&shell, "second.csv", &["3,20,EUR,second"]);
    shell.run_text(&format!("payout second.csv --key alice --dry-run --rpc {own_address}"));
    std::fs::rename(shell.directory.path().join("mesa-data"), shell.directory.path().join("other")).unwrap();
    shell.run_text(&format!("payout second.csv --key other/wallets/alice.json --rpc {own_address}"));
    assert_eq!(shell.read_balance("3", "EUR"), "1000025.00");
}

#[test]
fn validator_that_reports_a_second_id_counts_once() {
    let shell = Shell::start(4);
    let ((proxy, command), alias) =
        (prepare_payout(&shell), Proxy::start(&shell.cluster.get_rpc_address(0), None));
    shell.run_text("transfer --key bob --to carol --amount 1 --sponsor 0 --draft draft.json");
    let sponsor_command = format!("draft sponsor draft.json --key operator --rpc {}", proxy.address);
    alias.alter_values("getStatus", |status| status["node"]["validator"] = json!(1));
    for command in [command, sponsor_command] {
        shell.assert_failure(
            &format!("{command},{}", alias.address),
            "1 of the listed validators confirm it, expected 2",
        );
        shell.run_text(&format!("{command},{}", shell.cluster.get_rpc_address(1)));
    }
}

/// The directory of a network on several hosts configures the port that a tunnel to any of them is likely to use.
#[test]
fn tunnel_on_a_configured_port_is_not_trusted() {
    let shell = Shell::start(4);
    let ((tunnel, command), path) =
        (prepare_payout(&shell), shell.cluster.get_directory().get_config_path(3));
    let mut config = mesa_validator::Config::load(&path).unwrap();
    config.rpc_listen = tunnel.address.parse().unwrap();
    config.peer_listen.set_ip(std::net::Ipv4Addr::UNSPECIFIED.into());
    config.save(&path).unwrap();
    shell.assert_failure(&command, "pass --trust-node");
}
