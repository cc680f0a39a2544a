//! Exports and event streams are complete, and another party's text stays text.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use mesa_api::{ErrorCode, RpcError};
use serde_json::{Value, json};

use crate::proxy::{Alteration, Faults, Proxy};
use crate::shell::Shell;

#[test]
fn reference_reaches_no_terminal_as_a_control_sequence() {
    let shell = Shell::start(1);
    let (reference, controls) =
        ("\u{1b}]52;c;A\u{7}\u{9b}\u{202e}", ['\u{1b}', '\u{7}', '\u{9b}', '\u{202e}']);
    shell.run_text(&format!("transfer --key alice --to bob --amount 1 --reference {reference}"));
    for arguments in ["statement bob", "history bob", "statement bob --output json"] {
        let (program, rpc) = (env!("CARGO_BIN_EXE_mesa"), shell.cluster.get_rpc_address(0));
        // `script` provides a pseudoterminal.
        let mut command = Command::new("script");
        command.args(["-qec", &format!("'{program}' {arguments} --rpc {rpc}"), "/dev/null"]);
        let text = String::from_utf8(command.current_dir(&shell.directory).output().unwrap().stdout).unwrap();
        assert!(text.contains("]52;c;A") && !text.contains(controls), "{arguments}: {text:?}");
    }
    assert_eq!(shell.run_json("statement bob")["rows"][1]["reference"], reference);
    assert!(shell.run_text("statement bob").contains(reference));
}

#[test]
fn statement_of_a_past_period_needs_a_block_after_it() {
    let shell = Shell::start(1);
    let output = shell.build_command("statement bob --to 2999-01-01").output().unwrap();
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("still open"));
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.alter_values("findHeight", |height| *height = Value::Null);
    let command = format!("statement bob --to {} --rpc {}", jiff::Timestamp::now(), proxy.address);
    shell.assert_failure(&command, "which no finalized block has reached");
}

#[test]
fn balances_read_the_assets_from_the_slot_of_the_export() {
    let shell = Shell::start(1);
    let slot = shell.run_json("asset create GOLD --decimals 0 --key operator")["record"]["slot"].take();
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    shell.run_text(&format!("balances --rpc {}", proxy.address));
    // The assets are read from the slot of the markets.
    assert!(proxy.list_parameters("getMarkets")[0]["minContextSlot"].as_u64() >= slot.as_u64());
}

#[test]
fn printed_event_cursor_names_its_chain() {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key alice --amount 100");
    let output = shell.build_command("order events alice --after-height 0").output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    let cursor = message.trim_end().rsplit_once("pass ").unwrap().1;
    shell.run_text(&format!("order events alice {cursor}"));
    let (height_option, zeros) = (cursor.split_once(" --after-chain ").unwrap().0, "0".repeat(64));
    shell.assert_failure(
        &format!("order events alice {height_option} --after-chain {zeros}"),
        "does not name chain",
    );
    shell.run_text(&format!("order events alice {height_option} --after-slot 1 --after-block {zeros}"));
}

#[test]
fn printed_event_cursor_names_its_chain_without_a_replay() {
    let shell = Shell::start(1);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    // With this height as the latest, the command has no block to replay.
    let set_height: Alteration = |message| message["result"]["context"]["height"] = json!(1);
    proxy.set_faults(Faults { response_alteration: Some(("getWallet", set_height)), ..Faults::default() });
    let command = format!("order events 1 --after-height 1 --rpc {}", proxy.address);
    let output = shell.build_command(&command).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && message.contains("--after-chain"), "{message}");
}

#[test]
fn following_order_events_prints_its_cursor_after_a_signal() {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key alice --amount 100");
    let mut cursor = "--after-height 0".to_owned();
    for (id, signal) in [(1, "INT"), (2, "TERM")] {
        shell.run_text(&format!("order place --key alice --side buy --quantity 1 --price 10 --id {id}"));
        let mut command = shell.build_command(&format!("order events alice --follow {cursor}"));
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut events = BufReader::new(child.stdout.take().unwrap()).lines();
        assert!(events.next().unwrap().unwrap().contains(&format!("order {id} ")));
        let script = format!("kill -{signal} {}", child.id());
        assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
        let output = child.wait_with_output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        cursor = message.trim_end().rsplit_once("pass ").expect("no cursor is printed").1.to_owned();
        assert!(output.status.success(), "{message}");
    }
}

#[test]
fn long_statement_succeeds_on_a_slow_link() {
    check_statement_on_slow_link(1000, "--single-transfers");
}

#[test]
fn statement_of_batches_succeeds_after_two_timeouts() {
    let requests = check_statement_on_slow_link(2000, "");
    assert!(requests.iter().any(|request| request["limit"] == 4), "{requests:?}");
}

/// Reads the statement of a payout at 256 kbit/s, and returns the parameters of its `getHistory` requests.
fn check_statement_on_slow_link(row_count: usize, payout_option: &str) -> Vec<Value> {
    let shell = Shell::start(1);
    crate::payouts::write_invoices(&shell, "list.csv", row_count);
    shell.run_text(&format!("payout list.csv --key alice {payout_option}"));
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let arguments = format!("statement alice --asset EUR --rpc {}", proxy.address);
    shell.run_text("transfer --key alice --to bob --amount 1 --asset EUR --commitment finalized");
    assert!(shell.run_text(&arguments).contains("INV-999"));
    proxy.set_faults(Faults { delay_per_byte: Duration::from_secs(1) / 32_000, ..Faults::default() });
    assert!(shell.run_text(&arguments).contains("INV-999"));
    proxy.list_parameters("getHistory")
}

/// The link has 512 kbit/s.
#[test]
fn long_payout_succeeds_on_a_slow_link() {
    let shell = Shell::start(1);
    crate::payouts::write_invoices(&shell, "list.csv", 1000);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { delay_per_byte: Duration::from_secs(1) / 64_000, ..Faults::default() });
    let summary =
        shell.run_json(&format!("payout list.csv --key alice --single-transfers --rpc {}", proxy.address));
    assert_eq!(summary["paid"], 1000);
}

/// Ends the subscription of `order events --follow` as if its history were pruned, and returns the command's error.
fn interrupt_follower(alteration: Option<(&'static str, Alteration)>) -> String {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key alice --amount 100");
    shell.run_text("order place --key alice --side buy --quantity 1 --price 10 --id 1");
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    let mut command = shell.build_command(&format!("order events alice --follow --rpc {}", proxy.address));
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut events = BufReader::new(child.stdout.take().unwrap()).lines();
    events.next().unwrap().unwrap();
    let terminate_subscription: Alteration = |message| {
        let data = json!({ "name": "history_unavailable", "prunedTimestampMs": 1 });
        let error =
            json!({ "code": ErrorCode::HistoryUnavailable as i32, "message": "pruned", "data": data });
        *message = json!({ "method": "termination", "params": { "subscription": 0, "error": error } });
    };
    let response_alteration = Some(("subscription", terminate_subscription));
    proxy.set_faults(Faults { alteration, response_alteration, ..Faults::default() });
    let mut messages = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let first_message = messages.next().unwrap();
    if !first_message.starts_with("To continue") {
        child.kill().unwrap();
    }
    assert_eq!(child.wait().unwrap().code(), Some(1), "{first_message}");
    messages.collect()
}

#[test]
fn following_order_events_ends_on_another_chain() {
    let message = interrupt_follower(Some(("getGenesis", |info| info["genesis"]["name"] = json!("second"))));
    assert!(message.contains("serves chain"), "{message}");
}

#[test]
fn following_order_events_ends_at_pruned_history() {
    let message = interrupt_follower(None);
    assert!(message.contains("pruned"), "{message}");
}

#[test]
fn following_order_events_outlasts_an_outage() {
    let mut shell = Shell::start(1);
    shell.run_text("order deposit --key alice --amount 100");
    let place_order = |shell: &Shell, id: u32| {
        shell.run_text(&format!("order place --key alice --side buy --quantity 1 --price 10 --id {id}"))
    };
    let mut command = shell.build_command("order events alice --follow --after-height 0");
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut events = BufReader::new(child.stdout.take().unwrap()).lines();
    place_order(&shell, 1);
    assert!(events.next().unwrap().unwrap().contains("order 1 "));
    shell.cluster.kill_validator(0).unwrap();
    let mut messages = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(messages.next().unwrap().unwrap().contains("waiting for a validator"));
    shell.cluster.start_stopped().unwrap();
    shell.cluster.wait_until_ready().unwrap();
    place_order(&shell, 2);
    assert!(events.next().unwrap().unwrap().contains("order 2 "));
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
fn followers_wait_for_an_unavailable_node_while_another_has_pruned_the_history() {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key alice --amount 100");
    let place_order = |id: u32| {
        shell.run_text(&format!("order place --key alice --side buy --quantity 1 --price 10 --id {id}"))
    };
    place_order(1);
    let [pruning, complete] = [(); 2].map(|()| Proxy::start(&shell.cluster.get_rpc_address(0), None));
    let rpc = format!("--rpc {},{}", pruning.address, complete.address);
    let mut children = ["export postings", "order events alice"].map(|arguments| {
        let mut command = shell.build_command(&format!("{arguments} --follow --after-height 0 {rpc}"));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    });
    let mut outputs = children.each_mut().map(|child| BufReader::new(child.stdout.take().unwrap()).lines());
    outputs.iter_mut().for_each(|lines| _ = lines.next().unwrap().unwrap());
    fn terminate_subscription(message: &mut Value, code: ErrorCode) {
        let mut error = RpcError::new(code, "the subscription has ended");
        error.data.pruned_timestamp_ms = (code == ErrorCode::HistoryUnavailable).then_some(1);
        let params = json!({ "subscription": message["params"]["subscription"], "error": error });
        *message = json!({ "method": "termination", "params": params });
    }
    let alterations: [Alteration; 2] = [
        |message| terminate_subscription(message, ErrorCode::HistoryUnavailable),
        |message| terminate_subscription(message, ErrorCode::CatchingUp),
    ];
    for (proxy, alter) in [&pruning, &complete].into_iter().zip(alterations) {
        proxy.set_faults(Faults { response_alteration: Some(("subscription", alter)), ..Faults::default() });
    }
    let messages = children
        .each_mut()
        .map(|child| BufReader::new(child.stderr.take().unwrap()).lines().next().unwrap().unwrap());
    assert!(messages.iter().all(|message| message.starts_with("warning: waiting")), "{messages:?}");
    complete.set_faults(Faults::default());
    place_order(777);
    shell.run_text("transfer --key alice --to bob --amount 1 --reference INV-777");
    for ((mut lines, mut child), expected) in outputs.into_iter().zip(children).zip(["INV-777", "order 777 "])
    {
        assert!(lines.any(|line| line.unwrap().contains(expected)), "no line has {expected}");
        child.kill().unwrap();
        child.wait().unwrap();
    }
}
