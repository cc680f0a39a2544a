//! A row that matches an earlier payment is sent only if the user confirmed that row against that payment.

use std::time::Duration;

use mesa_api::methods::GetSlot;
use mesa_api::{Commitment, ReadOptions};
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_types::{AccountId, Instruction, Leg, Slot, WalletId};
use serde_json::{Value, json};

use super::{get_state_path, interrupt_payout, write_list};
use crate::proxy::Proxy;
use crate::shell::Shell;

const PAY: &str = "payout pay.csv --key alice";

fn transfer_from_other_machine(shell: &Shell, amount: u32, reference: &str) {
    shell.run_text(&format!(
        "transfer --key alice --to bob --amount {amount} --asset EUR --reference {reference} --state-dir other"
    ));
}

#[test]
fn row_that_repeats_another_row_needs_its_own_confirmation() {
    let shell = Shell::start(1);
    let mut rows = vec!["2,1,EUR,0071", "2,20,EUR,b"];
    write_list(&shell, "pay.csv", &rows);
    shell.run_text(PAY);
    for copy in ["2,1,EUR,0071", "2,1,EUR,71", "2,1,EUR,"] {
        write_list(&shell, "pay.csv", &[&rows[..], &[copy, "2,300,EUR,c"]].concat());
        shell.assert_failure(PAY, "line 4: matches line 2");
        shell.assert_failure(&format!("{PAY} --skip-paid"), "line 4: matches line 2");
    }
    rows.push("2,1,EUR,0071");
    write_list(&shell, "pay.csv", &rows);
    interrupt_payout(&shell, "pay.csv --pay-again=4", false);
    shell.run_text("resolve --key alice --cancel");
    write_list(&shell, "pay.csv", &["2,20,EUR,b", "2,1,EUR,0071", "2,20,EUR,b", "2,1,EUR,0071"]);
    shell.assert_failure(&format!("{PAY} --pay-again=4"), "line 4: matches line 2");
    write_list(&shell, "pay.csv", &rows);
    assert_eq!(shell.run_json(PAY)["paid"], 1);

    write_list(&shell, "doubled.csv", &["2,4000,EUR,d", "2,4000,EUR,d"]);
    shell.assert_failure("payout doubled.csv --key alice", "line 3: matches line 2");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000022.00");
}

#[test]
fn reference_in_another_normalization_form_matches_its_payment() {
    let shell = Shell::start(1);
    transfer_from_other_machine(&shell, 1, "май");
    write_list(&shell, "pay.csv", &["2,1,EUR,маи\u{306}"]);
    shell.assert_failure(PAY, "already shows 1 of the 1 unpaid rows");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000001.00");
}

#[test]
fn confirmation_covers_no_later_payment() {
    let shell = Shell::start(1);
    transfer_from_other_machine(&shell, 1, "rent");
    write_list(&shell, "pay.csv", &["2,1,EUR,rent", "2,20,EUR,b", "2,300,EUR,c"]);
    interrupt_payout(&shell, "pay.csv --pay-again", false);
    transfer_from_other_machine(&shell, 1, "rent");
    transfer_from_other_machine(&shell, 20, "b");
    for option in ["", "--pay-again"] {
        shell.assert_failure(&format!("{PAY} {option}"), "already shows 2 of the 3 unpaid rows");
    }
    let results = shell.read_file("pay.result.csv");
    assert_eq!([",unresolved,", ",unpaid,"].map(|status| results.matches(status).count()), [2, 1]);
    let summary = shell.run_json(&format!("{PAY} --skip-paid --pay-again=3"));
    assert_eq!([&summary["paid"], &summary["already_paid"]], [2, 1]);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000342.00");
}

#[test]
fn options_of_an_interrupted_run_cover_no_later_row() {
    let shell = Shell::start(1);
    transfer_from_other_machine(&shell, 500, "rent");
    let record = shell.run_json("transfer --key alice --to carol --amount 1")["record"].take();
    while shell.run_json("status")["finalizedHeight"].as_u64()
        < record["height"].as_u64().map(|height| height + 300)
    {}
    let record = shell.run_json("transfer --key alice --to carol --amount 1")["record"].take();
    let since = jiff::Timestamp::from_millisecond(record["timestampMs"].as_i64().unwrap()).unwrap();
    let options = ["--skip-paid".into(), "--pay-again".into(), format!("--since {since}")];
    for (index, option) in options.iter().enumerate() {
        let (name, row) = (format!("{index}.csv"), format!("3,{},EUR,a", index + 1));
        write_list(&shell, &name, &[&row]);
        interrupt_payout(&shell, &format!("{name} {option}"), false);
        shell.run_text("resolve --key alice");
        write_list(&shell, &name, &[&row, "2,500,EUR,rent"]);
        let repeated_option = if option == "--pay-again" { option } else { "" };
        shell.assert_failure(&format!("payout {name} --key alice {repeated_option}"), "line 3: paid at");
    }
    assert_eq!(shell.read_balance("bob", "EUR"), "1000500.00");
}

#[test]
fn since_includes_the_blocks_that_an_outage_may_have_misdated() {
    let shell = Shell::start(1);
    let command = "transfer --key alice --to bob --amount 5 --asset EUR --reference a";
    let timestamp_ms = shell.run_json(command)["record"]["timestampMs"].as_i64().unwrap();
    let since = jiff::Timestamp::from_millisecond(timestamp_ms + 1).unwrap();
    write_list(&shell, "pay.csv", &["2,5,EUR,a"]);
    shell.assert_failure(&format!("{PAY} --since {since}"), "line 2: paid at");
}

#[test]
fn settlements_holds_and_rewritten_references_are_earlier_payments() {
    let shell = Shell::start(1);
    for command in [
        "hold place --key alice --to bob --amount 1 --asset EUR --reference captured --expires-in 1h",
        "hold capture --key bob --from alice --id 0",
        "hold place --key alice --to bob --amount 20 --asset EUR --reference held --expires-in 1h",
        "settle create deal.json --leg bob,alice,1,USD --leg alice,bob,300,EUR --leg alice,carol,4000,EUR --reference deal",
        "settle sign deal.json --key alice --yes",
        "settle sign deal.json --key bob --yes",
        "settle submit deal.json",
    ] {
        shell.run_text(command);
    }
    transfer_from_other_machine(&shell, 7, "0071");
    for row in ["2,1,EUR,captured", "2,20,EUR,held", "2,300,EUR,deal", "2,7,EUR,71", "2,7,EUR,"] {
        write_list(&shell, "pay.csv", &[row, "3,5,EUR,new", "3,6,EUR,new"]);
        shell.assert_failure(PAY, "already shows 1 of the 3 unpaid rows");
    }
    write_list(&shell, "pay.csv", &["2,20,EUR,held"]);
    shell.assert_failure(&format!("{PAY} --skip-paid"), "line 2: held for capture");
    write_list(&shell, "pay.csv", &["2,300,EUR,deal"]);
    assert_eq!(shell.run_json(&format!("{PAY} --skip-paid"))["already_paid"], 1);
    write_list(&shell, "pay.csv", &["2,300,EUR,deal", "3,4000,EUR,deal"]);
    shell.assert_failure(PAY, "line 3: paid at");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000308.00");
}

#[test]
fn validator_cannot_hide_an_extended_hold_after_its_first_expiry_slot() {
    let shell = Shell::start(1);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            Client::connect(&shell.cluster.list_client_addresses(), ClientOptions::default()).await.unwrap();
        let key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
        let wallet = Wallet::open(client.clone(), WalletId(1), key).await.unwrap();
        let (from, to) = (AccountId(4), AccountId(7));
        let expiry_slot = client.estimate_slot_after(Duration::from_secs(10)).await.unwrap();
        let instructions = [
            Instruction::PlaceHold {
                leg: Leg { from, to, amount: 2000 },
                expiry_slot,
                reference: Default::default(),
            },
            Instruction::ExtendHold { from, to, hold_id: 0, added_amount: 0, expiry_slot: Slot(1 << 28) },
            Instruction::PlaceHold {
                leg: Leg { from, to, amount: 3000 },
                expiry_slot,
                reference: Default::default(),
            },
        ];
        let read_key = |name| shell.cluster.get_directory().read_wallet(name).unwrap().key;
        let mut recipient = Wallet::open(client.clone(), WalletId(2), read_key("bob")).await.unwrap();
        recipient.add_cosigner(WalletId(1), Some(read_key("alice"))).unwrap();
        let transactions = wallet.sign_instructions(instructions).await.unwrap();
        let mut outcomes = wallet.submit_transactions(&transactions, Commitment::Confirmed).await.unwrap();
        let extension =
            Instruction::ExtendHold { from, to, hold_id: 2, added_amount: 0, expiry_slot: Slot(1 << 28) };
        outcomes.push(recipient.execute_instruction(extension, Commitment::Confirmed).await.unwrap());
        assert!(outcomes.iter().all(|outcome| outcome.get_applied().is_some()), "{outcomes:?}");
        while client.read(&GetSlot {}, ReadOptions::FINALIZED).await.unwrap().value <= expiry_slot {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    // The recipient's extension has neither a nonce nor a posting of the payer.
    write_list(&shell, "pay.csv", &["2,30,EUR,"]);
    shell.assert_failure(PAY, "line 2: held for capture");
    write_list(&shell, "pay.csv", &["2,20,EUR,"]);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.alter_values("getHolds", |page| page["items"] = json!([]));
    shell.assert_failure(&format!("{PAY} --rpc {}", proxy.address), "line 2: held for capture");
    // The amount of the voided hold differs from that of its placement.
    shell.run_text("hold extend --key alice --to bob --id 0 --add 1");
    shell.run_text("hold void --key bob --from alice --id 0");
    shell.run_text(PAY);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000020.00");
}

#[test]
fn partial_captures_and_applied_payments_of_a_batch_are_earlier_payments() {
    let shell = Shell::start(1);
    shell.run_text(
        "hold place --key alice --to bob --amount 100 --asset EUR --reference held --expires-in 1h",
    );
    shell.run_text("hold capture --key bob --from alice --id 0 --amount 40 --keep-remainder");
    shell.run_text("hold capture --key bob --from alice --id 0 --amount 60");
    write_list(&shell, "pay.csv", &["2,100,EUR,held"]);
    shell.assert_failure(PAY, "line 2: paid at");
    write_list(&shell, "pay.csv", &["2,100,EUR,held", "2,40,EUR,held"]);
    shell.assert_failure(&format!("{PAY} --skip-paid"), "line 2: paid at");

    shell.assert_failure(
        "transfer-batch --key alice --asset EUR --payment bob,999000,paid --payment carol,1000,failed",
        "1 of the batch's payments failed",
    );
    shell.run_text("transfer --key bob --to alice --amount 5000 --asset EUR");
    write_list(&shell, "batch.csv", &["2,999000,EUR,paid", "3,1000,EUR,failed"]);
    assert_eq!(shell.run_json("payout batch.csv --key alice --skip-paid")["already_paid"], 1);
    assert_eq!(shell.read_balance("carol", "EUR"), "1001000.00");
}

#[test]
fn skipped_payment_of_a_batch_hides_no_other_with_its_amount() {
    let shell = Shell::start(1);
    shell.run_text("transfer-batch --key alice --asset EUR --payment bob,5,a --payment bob,5,b");
    write_list(&shell, "pay.csv", &["2,5,EUR,b"]);
    assert_eq!(shell.run_json(&format!("{PAY} --skip-paid"))["already_paid"], 1);
    write_list(&shell, "pay.csv", &["2,5,EUR,b", "2,5,EUR,a"]);
    shell.assert_failure(PAY, "line 3: paid at");
}

#[test]
fn resumed_batch_is_not_sent_again_after_one_of_its_rows_was_paid() {
    let shell = Shell::start(1);
    for (index, command) in ["payout 0.csv --skip-paid", "resolve"].iter().enumerate() {
        let name = format!("{index}.csv");
        write_list(&shell, &name, &[&format!("2,{},EUR,a", index + 1), &format!("2,20,EUR,b{index}")]);
        interrupt_payout(&shell, &name, false);
        // This leaves the nonces of the batch unconsumed.
        for command in [
            format!("settle create {index}.json --leg alice,bob,20,EUR --sender bob --reference b{index}"),
            format!("settle sign {index}.json --key alice --yes"),
            format!("settle sign {index}.json --key bob --yes"),
            format!("settle submit {index}.json --state-dir other"),
        ] {
            shell.run_text(&command);
        }
        shell.run_text(&format!("{command} --key alice"));
    }
    assert_eq!(shell.read_balance("bob", "EUR"), "1000041.00");
}

/// Replaces each line of the interrupted payout's journal, and returns the journal's path.
fn rewrite_journal(shell: &Shell, rewrite: impl Fn(Value) -> Vec<Value>) -> std::path::PathBuf {
    let mut paths = get_state_path(shell, "state").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension() == Some("pending".as_ref())).unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    let records = text.lines().flat_map(|line| rewrite(serde_json::from_str(line).unwrap()));
    std::fs::write(&path, String::from_iter(records.map(|record| format!("{record}\n")))).unwrap();
    path
}

#[test]
fn confirmation_in_a_version_2_journal_covers_only_the_payments_before_it() {
    let shell = Shell::start(1);
    write_list(&shell, "january.csv", &["2,1,EUR,wage", "2,20,EUR,wage"]);
    shell.run_text("payout january.csv --key alice");
    write_list(&shell, "pay.csv", &["2,1,EUR,wage", "2,20,EUR,wage"]);
    interrupt_payout(&shell, "pay.csv --pay-again", false);
    rewrite_journal(&shell, |mut record| {
        if let Some(header) = record.get_mut("header") {
            header["version"] = json!(2);
        } else if let Some(decisions) = record.get("decisions") {
            let rows =
                Vec::from_iter(decisions["confirmations"].as_array().unwrap().iter().map(|pair| &pair[0]));
            record = json!({ "options": { "confirmed_rows": rows, "skip_paid": true, "since_ms": null } });
        }
        vec![record]
    });
    transfer_from_other_machine(&shell, 20, "wage");
    for option in ["", "--pay-again", "--pay-again=2,3"] {
        shell.assert_failure(&format!("{PAY} {option}"), "already shows 1 of the 2 unpaid rows");
    }
    assert_eq!(shell.run_json(&format!("{PAY} --skip-paid"))["paid"], 1);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000042.00");
}

#[test]
fn imported_payout_skips_no_payment_that_it_may_have_confirmed() {
    let shell = Shell::start(1);
    write_list(&shell, "january.csv", &["2,1,EUR,wage", "2,20,EUR,wage"]);
    shell.run_text("payout january.csv --key alice");
    write_list(&shell, "pay.csv", &["2,1,EUR,wage"]);
    interrupt_payout(&shell, "pay.csv --pay-again", true);
    let chain_id = shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let path = rewrite_journal(&shell, |record| match record.get("signed") {
        Some(entries) => vec![
            json!({ "header": { "version": 1, "chain_id": chain_id, "payer": 1 } }),
            json!({ "signed": entries[0] }),
        ],
        None => Vec::new(),
    });
    std::fs::rename(path, shell.directory.path().join("pay.csv.journal")).unwrap();
    write_list(&shell, "pay.csv", &["2,1,EUR,wage", "2,20,EUR,wage"]);
    shell.assert_failure(&format!("{PAY} --skip-paid"), "An earlier release began this payout");
    assert_eq!(shell.run_json(&format!("{PAY} --pay-again"))["paid"], 1);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000042.00");
}

#[test]
fn since_limits_the_search_after_a_journaled_confirmation() {
    let shell = Shell::start(1);
    let send_transfer = |options: &str| {
        let record = shell.run_json(&format!("transfer --key alice --amount 1 {options}"))["record"].take();
        let time = jiff::Timestamp::from_millisecond(record["timestampMs"].as_i64().unwrap()).unwrap();
        (record["height"].as_u64().unwrap(), time)
    };
    write_list(&shell, "pay.csv", &["2,1,EUR,rent"]);
    interrupt_payout(&shell, "pay.csv --pay-again", false);
    shell.run_text("resolve --key alice --cancel");
    // This payment shows whether the search includes the blocks after the confirmation.
    let (height, payment_time) = send_transfer("--to bob --asset EUR --reference rent --state-dir other");
    let early_time = payment_time + Duration::from_millis(1);
    while shell.run_json("status")["finalizedHeight"].as_u64() < Some(height + 300) {}
    let (_, late_time) = send_transfer("--to carol");
    for option in [String::new(), format!("--since {early_time}"), "--since 2999-01-01".into()] {
        shell.assert_failure(&format!("{PAY} --pay-again {option}"), "line 2: paid at");
    }
    assert_eq!(shell.run_json(&format!("{PAY} --pay-again --since {late_time}"))["paid"], 1);
}
