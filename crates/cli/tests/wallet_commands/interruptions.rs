//! An interrupted payment reaches a definite end, and equal payments stay distinct.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};

use mesa_types::{AccountId, Instruction, Reference};
use serde_json::{Value, json};

use crate::proxy::{Alteration, Faults, Proxy};
use crate::shell::Shell;

const TRANSFER: &str = "transfer --key alice --to bob --amount 5 --asset EUR";

/// Kills a command whose submission is lost, and returns its transaction id.
pub fn interrupt_command(shell: &Shell, arguments: &str) -> String {
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    proxy.set_faults(Faults { dropped_method: Some("submitAndWait"), ..Faults::default() });
    let mut command = shell.build_command(&format!("{arguments} --rpc {}", proxy.address));
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let line = lines.find(|line| !line.starts_with("warning: ")).unwrap();
    child.kill().unwrap();
    child.wait().unwrap();
    line.strip_prefix("Submitting transaction ").expect(&line).to_owned()
}

/// Starts a proxy that reports the receipt of every nonce as pruned.
fn start_pruned_proxy(shell: &Shell) -> Proxy {
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let report_pruned_history: Alteration = |response| {
        response.as_object_mut().unwrap().remove("result");
        response["error"] = json!(mesa_api::RpcError::new(mesa_api::ErrorCode::HistoryUnavailable, "pruned"));
    };
    let response_alteration = Some(("getTransactionByNonce", report_pruned_history));
    proxy.set_faults(Faults { response_alteration, ..Faults::default() });
    proxy
}

#[test]
fn interrupted_transfer_blocks_its_repetition_until_it_is_resolved() {
    let shell = Shell::start(1);
    let id = interrupt_command(&shell, TRANSFER);
    shell.assert_failure(&format!("transaction {id}"), "can still apply");
    shell.assert_failure(
        &format!("transaction {id} --state-dir other"),
        "it may have applied or may still apply",
    );
    shell.assert_failure(TRANSFER, &format!("`mesa resolve {id}`"));
    shell.assert_failure(&format!("resolve {id} --key bob"), "is wallet 1, expected wallet 2");
    assert_eq!(shell.run_json("resolve --key alice")[0]["status"], "applied");
    assert_eq!(shell.run_json(&format!("resolve {id} --key alice --cancel"))[0]["status"], "applied");
    assert_eq!(shell.run_json("resolve --key alice"), Value::Array(Vec::new()));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000005.00");

    let id = interrupt_command(&shell, TRANSFER);
    assert!(shell.run_text("resolve --key alice --cancel").contains(&format!("{id} will never apply")));
    let id = interrupt_command(&shell, TRANSFER);
    shell.run_text("transfer --key alice --to carol --amount 1");
    shell.assert_failure(&format!("transaction {id}"), "will never apply: superseded");
    assert_eq!(shell.run_json(&format!("resolve {id} --key alice"))[0]["status"], "superseded");
    shell.run_text(TRANSFER);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000010.00");

    shell.write_file("file", "");
    shell.assert_failure(&format!("{TRANSFER} --state-dir file"), "set --state-dir");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000010.00");
}

#[test]
fn interrupted_capture_blocks_its_repetition_after_its_hold_is_pruned() {
    let shell = Shell::start(1);
    shell.run_text("hold place --key alice --to bob --amount 100 --reference HOTEL --expires-in 1h");
    let proxy = start_pruned_proxy(&shell);
    for option in ["--keep-remainder", ""] {
        let capture = format!("hold capture --key bob --from alice --id 0 --amount 40 {option}");
        interrupt_command(&shell, &capture);
        shell.assert_failure(&format!("{capture} --rpc {}", proxy.address), "could pay twice");
        assert_eq!(shell.run_json("resolve --key bob --cancel")[0]["status"], "superseded");
    }
}

#[test]
fn running_command_fails_resolve_and_blocks_its_repetition() {
    let shell = Shell::start(1);
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    proxy.set_faults(Faults { dropped_method: Some("getReceiptProof"), ..Faults::default() });
    let mut child = shell.build_command(&format!("{TRANSFER} --rpc {}", proxy.address)).spawn().unwrap();
    while shell.read_balance("bob", "EUR") != "1000005.00" {
        assert_eq!(child.try_wait().unwrap(), None);
    }
    // A stopped command keeps its journal locked without a timeout.
    let stop_arguments = ["-c", &format!("kill -STOP {}", child.id())];
    assert!(std::process::Command::new("sh").args(stop_arguments).status().unwrap().success());
    let outputs =
        ["resolve --key alice", TRANSFER].map(|command| shell.build_command(command).output().unwrap());
    child.kill().unwrap();
    child.wait().unwrap();
    for (output, expected) in outputs.iter().zip(["is still running", "could pay twice"]) {
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected),
            "{output:?}"
        );
    }
    assert_eq!(shell.run_json("resolve --key alice")[0]["status"], "applied");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000005.00");
}

#[test]
fn expired_draft_is_replaced_with_its_nonce_and_without_a_noop() {
    let shell = Shell::start(1);
    shell.run_text("wallet set-guardians bob --require-approval --key alice --cosigner bob");
    let write_draft = |name: &str, lifetime: &str| {
        shell.run_text(&format!("{TRANSFER} --cosigner 2 --draft {name} --draft-expires-in {lifetime}"));
        shell.run_json(&format!("draft sign {name} --key bob --yes"))["expiry_slot"].as_u64()
    };
    let expiry_slot = write_draft("first.json", "0s");
    interrupt_command(&shell, "draft submit first.json");
    while shell.run_json("balance bob")["accounts"][0]["slot"].as_u64() <= expiry_slot {}
    write_draft("second.json", "1h");
    shell.run_text("draft submit second.json");
    // The repetition has reported the payment, so no `superseded` may permit another one.
    assert_eq!(shell.run_json("resolve --key alice"), json!([]));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000005.00");
}

#[test]
fn cancelled_transfer_is_not_resolved_after_its_repetition() {
    let shell = Shell::start(1);
    interrupt_command(&shell, TRANSFER);
    shell.run_text("transfer --key alice --to carol --amount 1");
    shell.run_text(TRANSFER);
    assert_eq!(shell.run_json("resolve --key alice"), json!([]));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000005.00");
}

/// Interrupts the submission of `transfer`, and returns its transaction id once it has expired.
fn interrupt_expired(shell: &Shell, transfer: &str) -> String {
    let draft = shell.run_json(&format!("{transfer} --draft first.json --draft-expires-in 0s"));
    let id = interrupt_command(shell, "draft submit first.json");
    while shell.run_json("balance bob")["accounts"][0]["slot"].as_u64() <= draft["expiry_slot"].as_u64() {}
    id
}

#[test]
fn expired_transfer_resolves_as_its_repetition_on_another_machine() {
    let other_transfer = format!("{TRANSFER} --reference other");
    let batch = "transfer-batch --key alice --asset EUR --payment carol,1 --payment bob,5";
    for (command, expected) in [(TRANSFER, "applied"), (batch, "applied"), (&other_transfer, "superseded")] {
        let shell = Shell::start(1);
        interrupt_expired(&shell, TRANSFER);
        let id = shell.run_json(&format!("{command} --state-dir other"))["id"].take();
        let report = shell.run_json("resolve --key alice")[0].take();
        assert_eq!([&report["status"], &report["receipt"]["id"]], [&json!(expected), &id]);
    }
}

#[test]
fn expired_capture_resolves_only_as_a_capture_with_its_reference_or_none() {
    for (option, reference, expected) in [
        ("--reference HOTEL", "HOTEL", "applied"),
        ("--reference HOTEL", "", "applied"),
        ("--reference HOTEL", "MINIBAR", "superseded"),
        ("", "MINIBAR", "superseded"),
    ] {
        let shell = Shell::start(1);
        shell.run_text(&format!(
            "hold place --key bob --to alice --amount 100 --asset EUR --expires-in 1h {option}"
        ));
        interrupt_expired(&shell, "hold capture --key alice --from bob --id 0 --amount 40 --keep-remainder");
        let (runtime, wallet) = crate::payment_ids::open_wallet(&shell);
        let (from, to) = (AccountId(7), AccountId(4));
        let reference = Reference::try_from_iter(reference.bytes()).unwrap();
        let capture = Instruction::CaptureHoldPart { from, to, hold_id: 0, amount: 4000, reference };
        let outcome = runtime.block_on(wallet.execute_instruction(capture, mesa_api::Commitment::Confirmed));
        assert!(outcome.unwrap().get_applied().is_some());
        assert_eq!(shell.run_json("resolve --key alice")[0]["status"], expected);
    }
}

#[test]
fn expired_transfer_and_its_interrupted_repetition_permit_one_payment() {
    for selected_index in [None, Some(0), Some(1)] {
        let shell = Shell::start(1);
        let ids = [interrupt_expired(&shell, TRANSFER), interrupt_command(&shell, TRANSFER)];
        let selected_id = selected_index.map_or("", |index: usize| &ids[index]);
        let reports = shell.run_json(&format!("resolve {selected_id} --key alice --cancel"));
        assert_eq!(reports.as_array().unwrap().len(), 1, "{reports}");
        assert_eq!(
            [&reports[0]["id"], &reports[0]["status"]],
            [&*ids[selected_index.unwrap_or(1)], "superseded"]
        );
        assert_eq!(shell.run_json("resolve --key alice"), json!([]));
    }
}

#[test]
fn expired_transfer_resolves_as_its_interrupted_repetition() {
    for resolves_repetition_first in [false, true] {
        let shell = Shell::start(1);
        let first_id = interrupt_expired(&shell, TRANSFER);
        shell.run_text(&format!("{TRANSFER} --draft second.json"));
        let second_id = interrupt_command(&shell, "draft submit second.json");
        shell.run_text("draft submit second.json --state-dir other");
        let ids = if resolves_repetition_first { vec![&second_id] } else { vec![&first_id, &second_id] };
        for id in ids {
            let report = shell.run_json(&format!("resolve {id} --key alice"))[0].take();
            assert_eq!([&report["status"], &report["receipt"]["id"]], ["applied", &second_id]);
        }
        assert_eq!(shell.run_json("resolve --key alice"), json!([]));
        assert_eq!(shell.read_balance("bob", "EUR"), "1000005.00");
    }
}

#[test]
fn applied_draft_is_not_reported_as_refused_by_a_lagging_validator() {
    static IS_LAGGING: AtomicBool = AtomicBool::new(true);
    let shell = Shell::start(1);
    shell.run_text(&format!("{TRANSFER} --draft payment.json"));
    shell.run_text("draft submit payment.json");
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.alter_values("submitAndWait", |results| {
        if IS_LAGGING.swap(false, Ordering::Relaxed) {
            let error = mesa_api::RpcError::new(mesa_api::ErrorCode::FeeUnaffordable, "no funds");
            results[0] = json!({ "id": results[0]["id"], "status": "refused", "error": error });
        }
    });
    assert_eq!(
        shell.run_json(&format!("draft submit payment.json --rpc {}", proxy.address))["status"],
        "applied"
    );
}

#[test]
fn every_signing_command_applies_once_after_an_interruption() {
    let shell = Shell::start(1);
    for name in ["dave", "trade", "next"] {
        shell.run_text(&format!("keygen {name}.json"));
    }
    shell.run_text("settle create deal.json --leg operator,bob,1,USD");
    shell.run_text("settle sign deal.json --key operator --yes");
    for _ in 0..2 {
        shell.run_text("hold place --key bob --to operator --amount 1 --expires-in 1h");
    }
    let commands = [
        "settle submit deal.json",
        "transfer --to bob --amount 1",
        "hold place --to bob --amount 1 --expires-in 1h",
        "hold capture --from bob --id 0",
        "hold void --from bob --id 1",
        "order deposit --amount 100 --asset ACME",
        "order place --side sell --quantity 1 --price 10",
        "order place --side sell --quantity 1 --price 11 --id 1",
        "order place --side sell --quantity 1 --price 12 --expires-in 1h",
        "order reduce --id 1 --remaining 1",
        "order cancel --id 1",
        "order replace --ask 1@12",
        "order schedule-cancel --after 1h",
        "order withdraw --amount 1 --asset ACME",
        "asset create GOLD --decimals 0",
        "wallet open-account GOLD",
        "asset mint --asset GOLD --amount 5",
        "asset burn --asset GOLD --amount 1",
        "market create GOLD/USD --lot-size 1 --tick-size 0.05",
        "wallet open --new-key dave.json",
        "wallet set-trade-key --new-key trade.json",
        "wallet revoke-trade-key",
        "wallet rotate-key --new-key next.json",
    ];
    for command in commands {
        let key_option = if command.starts_with("settle") { "" } else { "--key operator" };
        let arguments = format!("{command} {key_option}");
        let id = interrupt_command(&shell, &arguments);
        let expected_status =
            if ["cancel", "reduce", "replace", "revoke"].iter().any(|verb| command.contains(verb)) {
                shell.run_text(&arguments);
                "superseded"
            } else {
                // Submitting a settlement again sends the same transaction.
                if !key_option.is_empty() {
                    shell.assert_failure(&arguments, &format!("`mesa resolve {id}`"));
                }
                "applied"
            };
        let reports = shell.run_json("resolve --key operator --commitment confirmed");
        assert_eq!([&reports[0]["id"], &reports[0]["status"]], [&*id, expected_status], "{command}");
    }
    shell.run_text("transfer --key next.json --to bob --amount 1");
    assert_eq!(shell.run_json("wallet show 0")["nonce"], commands.len() + 1);
}

#[test]
fn command_waits_until_the_validator_has_the_previous_transaction() {
    let shell = Shell::start(1);
    let run_transfer = || shell.run_json(TRANSFER)["record"]["slot"].as_u64().unwrap();
    let (slot, genesis) = (run_transfer(), shell.cluster.get_directory().read_genesis().unwrap());
    let path = format!("state/{}/1.slot-v1", genesis.compute_chain_id());
    assert_eq!(shell.read_file(&path), slot.to_string());
    // As if a validator that is 200 slots ahead had executed it.
    shell.write_file(&path, (slot + 200).to_string());
    assert!(run_transfer() > slot + 200);
}

#[test]
fn lookup_without_a_quorum_does_not_report_an_absence() {
    let mut shell = Shell::start(4);
    let id = interrupt_command(&shell, TRANSFER);
    (2..4).for_each(|index| shell.cluster.kill_validator(index).unwrap());
    let rpc = &shell.cluster.list_rpc_addresses()[0];
    shell.assert_failure(
        &format!("transaction {id} --rpc {rpc}"),
        &format!("the status of transaction {id} is unknown"),
    );
}

#[test]
fn each_successful_one_of_concurrent_equal_transfers_pays() {
    let shell = Shell::start(1);
    let mut success_count = 0;
    for _ in 0..10 {
        let start_transfer =
            |_| shell.build_command(TRANSFER).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        success_count += [0; 3]
            .map(start_transfer)
            .iter_mut()
            .filter_map(|child| child.wait().unwrap().success().then_some(()))
            .count();
    }
    assert!(success_count >= 10);
    assert_eq!(shell.read_balance("bob", "EUR"), format!("{}.00", 1_000_000 + 5 * success_count));
}

#[test]
fn skip_nonce_fails_if_it_may_leave_a_draft_of_the_trade_key_valid() {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key alice --amount 100");
    shell.run_text("keygen trade.json");
    shell.run_text("wallet set-trade-key --key alice --new-key trade.json");
    shell.run_text("order place --key alice --side buy --quantity 1 --price 1 --draft main.json");
    shell.run_text("wallet skip-nonce --key alice --main-key-only");
    shell.assert_failure("draft submit main.json", "had no effect");
    for (index, remedy) in ["skip-nonce --key trade.json", "revoke-trade-key --key alice"].iter().enumerate()
    {
        shell.run_text(&format!(
            "order place --key trade.json --side buy --quantity 1 --price 1 --draft {index}.json"
        ));
        shell.assert_failure("wallet skip-nonce --key alice", "nothing is voided");
        shell.run_text(&format!("wallet {remedy}"));
        shell.assert_failure(&format!("draft submit {index}.json"), "had no effect");
    }
    assert_eq!(shell.run_json("order list alice")["value"]["orders"], json!([]));
}

#[test]
fn reported_journal_is_removed_durably() {
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    let shell = Shell::start(1);
    shell.run_text(TRANSFER);
    let chain_id = shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let watcher = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap();
    let directory = shell.directory.path().join(format!("state/{chain_id}"));
    inotify::add_watch(&watcher, directory, WatchFlags::DELETE | WatchFlags::OPEN).unwrap();
    shell.run_text(TRANSFER);
    let mut buffer = [std::mem::MaybeUninit::uninit(); 4096];
    let mut reader = inotify::Reader::new(&watcher, &mut buffer);
    let events = Vec::from_iter(std::iter::from_fn(|| reader.next().ok().map(|event| event.events())));
    // Inotify reports no fsync, but only that opens the directory after the removal.
    assert!(events.ends_with(&[ReadFlags::DELETE, ReadFlags::OPEN | ReadFlags::ISDIR]), "{events:?}");
}

/// Writes a settlement of Alice's that Bob has signed too.
pub fn sign_settlement(shell: &Shell, name: &str) {
    shell.run_text(&format!(
        "settle create {name} --leg alice,bob,11,USD --leg bob,alice,10,EUR --expires-in 1h"
    ));
    for wallet in ["alice", "bob"] {
        shell.run_text(&format!("settle sign {name} --key {wallet} --yes"));
    }
}

#[test]
fn cosigner_resolves_an_interrupted_settlement() {
    let shell = Shell::start(1);
    for (name, expected) in [("first.json", "applied"), ("second.json", "superseded")] {
        sign_settlement(&shell, name);
        let id = interrupt_command(&shell, &format!("settle submit {name}"));
        shell.assert_failure("resolve --key bob --cancel", "only wallet 1 can cancel");
        if expected == "superseded" {
            shell.run_text("wallet skip-nonce --key alice --state-dir other");
        }
        assert_eq!(shell.run_json("resolve --key carol"), json!([]));
        let report = shell.run_json("resolve --key bob")[0].take();
        assert_eq!([&report["id"], &report["status"]], [&*id, expected]);
        assert_eq!(shell.run_json("resolve --key bob"), json!([]));
        assert_eq!(shell.read_balance("bob", "EUR"), "999990.00");
    }
}

#[test]
fn cosigned_settlement_prevents_no_cancellation_of_an_own_transaction() {
    let shell = Shell::start(1);
    shell.run_text("wallet skip-nonce --key bob");
    sign_settlement(&shell, "deal.json");
    let settlement_id = interrupt_command(&shell, "settle submit deal.json");
    let id = interrupt_command(&shell, "transfer --key bob --to carol --amount 3 --asset EUR");
    let output = shell.build_command("resolve --key bob --cancel").output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(!output.status.success() && stdout.contains(&format!("{id} will never apply")), "{output:?}");
    assert!(stderr.contains(&format!("`mesa resolve {settlement_id}`")), "{stderr}");
    shell.run_text("settle submit deal.json --state-dir other");
    let reports = shell.run_json("resolve --key bob --cancel");
    assert_eq!([&reports[0]["id"], &reports[0]["status"]], [&*settlement_id, "applied"]);
    assert_eq!(reports.as_array().unwrap().len(), 1);
}

#[test]
fn cancelling_cosigner_gets_one_report_of_an_expired_settlement_and_its_applied_repetition() {
    let shell = Shell::start(1);
    let draft = shell
        .run_json("settle create first.json --leg alice,bob,11,USD --leg bob,alice,10,EUR --expires-in 0s");
    for wallet in ["alice", "bob"] {
        shell.run_text(&format!("settle sign first.json --key {wallet} --yes"));
    }
    interrupt_command(&shell, "settle submit first.json");
    while shell.run_json("balance bob")["accounts"][0]["slot"].as_u64() <= draft["expiry_slot"].as_u64() {}
    sign_settlement(&shell, "second.json");
    let id = interrupt_command(&shell, "settle submit second.json");
    shell.run_text("settle submit second.json --state-dir other");
    let reports = shell.run_json("resolve --key bob --cancel");
    assert_eq!([&reports[0]["id"], &reports[0]["status"]], [&*id, "applied"]);
    assert_eq!(reports.as_array().unwrap().len(), 1);
    assert_eq!(shell.run_json("resolve --key bob"), json!([]));
}

#[test]
fn cancelling_cosigner_learns_of_each_unsent_settlement_and_of_each_void_one() {
    let shell = Shell::start(1);
    let senders = ["alice", "carol"];
    let ids = senders.map(|sender| {
        shell.run_text(&format!(
            "settle create {sender}.json --leg {sender},bob,11,USD --leg bob,{sender},10,EUR"
        ));
        for wallet in [sender, "bob"] {
            shell.run_text(&format!("settle sign {sender}.json --key {wallet} --yes"));
        }
        interrupt_command(&shell, &format!("settle submit {sender}.json"))
    });
    let output = shell.build_command("resolve --key bob --cancel").output().unwrap();
    let is_named = |id| String::from_utf8_lossy(&output.stderr).contains(&format!("`mesa resolve {id}`"));
    assert!(!output.status.success() && ids.iter().all(is_named), "{output:?}");
    for sender in senders {
        shell.run_text(&format!("wallet skip-nonce --key {sender} --state-dir other"));
    }
    let reports = shell.run_json("resolve --key bob --cancel");
    assert_eq!([&reports[0]["status"], &reports[1]["status"]], ["superseded"; 2]);
}

#[test]
fn sponsor_resolves_only_a_transfer_that_it_names() {
    let shell = Shell::start(1);
    let command = format!("{TRANSFER} --sponsor carol");
    interrupt_command(&shell, &command);
    assert_eq!(shell.run_json("resolve --key carol"), json!([]));
    assert_eq!(shell.run_json("resolve --key alice")[0]["status"], "applied");
    let id = interrupt_command(&shell, &command);
    assert_eq!(shell.run_json(&format!("resolve {id} --key carol"))[0]["status"], "applied");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000010.00");
}

#[test]
fn signer_needs_no_directory_at_its_state_path() {
    let shell = Shell::start(1);
    shell.run_text("settle create deal.json --leg alice,bob,11,USD --expires-in 1h");
    shell.run_text("settle sign deal.json --key alice --yes --state-dir /dev/null/state");
}

#[test]
fn an_order_or_an_extension_with_other_terms_is_no_repetition() {
    let order = "order place --key alice --side buy --quantity 1 --price 1";
    let extension = "hold extend --key alice --to bob --id 1";
    for (command, first, second, expected) in [
        (order, "--id 7", "--id 8", "superseded"),
        (order, "--id 7", "--id 7", "applied"),
        (order, "", "", "applied"),
        (extension, "--expires-in 96h", "--expires-in 2h", "superseded"),
        (extension, "--expires-in 96h", "--expires-in 96h", "applied"),
    ] {
        let shell = Shell::start(1);
        shell.run_text("order deposit --key alice --amount 10 --asset USD");
        shell.run_text("hold place --key alice --to bob --amount 1 --expires-in 1h");
        interrupt_expired(&shell, format!("{command} {first}").trim());
        shell.run_text(format!("{command} --state-dir other {second}").trim());
        assert_eq!(shell.run_json("resolve --key alice")[0]["status"], expected, "{first} and {second}");
    }
}

#[test]
fn interrupted_settlement_blocks_writing_and_signing_its_repetition() {
    let shell = Shell::start(1);
    sign_settlement(&shell, "first.json");
    let id = interrupt_command(&shell, "settle submit first.json");
    shell.run_text("settle submit first.json --state-dir other");
    let create = "settle create second.json --leg alice,bob,11,USD --leg bob,alice,10,EUR --expires-in 1h";
    shell.assert_failure(create, &format!("`mesa resolve {id}`"));
    shell.run_text(&format!("{create} --state-dir other"));
    for wallet in ["alice", "bob"] {
        shell.assert_failure(&format!("settle sign second.json --key {wallet} --yes"), "could pay twice");
    }
    shell.run_text("settle sign second.json --key alice --yes --state-dir unused");
    let entries = shell.directory.path().join("unused").read_dir().unwrap();
    assert_eq!(Vec::from_iter(entries.map(|entry| entry.unwrap().file_name())), ["pinned-chains"]);
    assert_eq!(shell.run_json("resolve --key alice")[0]["status"], "applied");
    shell.run_text("settle sign second.json --key bob --yes");
}

#[test]
fn cancelled_transfer_is_not_resolved_after_a_draft_of_its_repetition() {
    let shell = Shell::start(1);
    interrupt_command(&shell, TRANSFER);
    shell.run_text("transfer --key alice --to carol --amount 1");
    shell.run_text(&format!("{TRANSFER} --draft second.json"));
    shell.run_text("draft submit second.json --state-dir other");
    assert_eq!(shell.run_json("resolve --key alice"), json!([]));
}

#[test]
fn refused_transfer_resolves_as_its_repetition() {
    for (draft_option, expected) in [("", "applied"), (" --state-dir other", "superseded")] {
        let shell = Shell::start(1);
        shell.run_text("keygen dave.json");
        shell.run_text("wallet open --key alice --new-key dave.json");
        let transfer = "transfer --key dave.json --to bob --amount 5";
        let output = shell.build_command(&format!("{transfer} --output json")).output();
        let report: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        assert_eq!(report["status"], "refused");
        shell.run_text("transfer --key alice --to dave.json --amount 20");
        // Another machine's equal transfer is a distinct payment while the first has not expired.
        shell.run_text(&format!("{transfer} --draft second.json{draft_option}"));
        shell.run_text("draft submit second.json --state-dir other");
        let reports =
            shell.run_json(&format!("resolve {} --key dave.json --cancel", report["id"].as_str().unwrap()));
        assert_eq!(reports[0]["status"], expected);
    }
}

/// Lets a validator refuse a transfer of a new wallet, funds that wallet, and returns the command that cancels it.
pub fn refuse_transfer(shell: &Shell) -> String {
    shell.run_text("keygen dave.json");
    shell.run_text("wallet open --key alice --new-key dave.json");
    let transfer = "transfer --key dave.json --to bob --amount 5 --reference INV-1 --output json";
    let report: Value =
        serde_json::from_slice(&shell.build_command(transfer).output().unwrap().stdout).unwrap();
    assert_eq!(report["status"], "refused");
    shell.run_text("transfer --key alice --to dave.json --amount 20");
    format!("resolve {} --key dave.json --cancel", report["id"].as_str().unwrap())
}

#[test]
fn each_party_with_one_state_directory_gets_the_report_of_an_applied_settlement_once() {
    let shell = Shell::start(1);
    for [first, second] in [["bob", "alice"], ["alice", "bob"]] {
        sign_settlement(&shell, &format!("{first}.json"));
        interrupt_command(&shell, &format!("settle submit {first}.json"));
        let reports = shell.run_json(&format!("resolve --key {first}"));
        assert_eq!(reports[0]["status"], "applied");
        assert_eq!(shell.run_json("resolve --key carol"), json!([]));
        assert_eq!(shell.run_json(&format!("resolve --key {second} --cancel")), reports);
        for wallet in [first, second] {
            assert_eq!(shell.run_json(&format!("resolve --key {wallet}")), json!([]));
        }
    }
    assert_eq!(shell.read_balance("bob", "EUR"), "999980.00");
}

#[test]
fn only_one_party_with_one_state_directory_may_repeat_a_cancelled_settlement() {
    let shell = Shell::start(1);
    sign_settlement(&shell, "deal.json");
    interrupt_command(&shell, "settle submit deal.json");
    assert_eq!(shell.run_json("resolve --key alice --cancel")[0]["status"], "superseded");
    assert_eq!(shell.run_json("resolve --key bob"), json!([]));
}
