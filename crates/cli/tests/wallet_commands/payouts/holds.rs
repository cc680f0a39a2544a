//! A hold matches a row by its id and by each amount that it has had.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Mutex;

use serde_json::Value;

use super::write_list;
use crate::proxy::{Faults, IDENTITIES, Proxy};
use crate::shell::Shell;

const PAY: &str = "payout pay.csv --key alice";

fn place_hold(shell: &Shell, amount: u32, reference: &str) {
    shell.run_text(&format!(
        "hold place --key alice --to bob --amount {amount} --asset EUR --reference {reference} --expires-in 1h"
    ));
}

#[test]
fn id_of_a_live_or_captured_hold_is_not_paid_with_another_amount() {
    let shell = Shell::start(1);
    for reference in ["id=captured", "id=live", "id=voided"] {
        place_hold(&shell, 80, reference);
    }
    shell.run_text("hold capture --key bob --from alice --id 0 --amount 74.20");
    shell.run_text("hold void --key bob --from alice --id 2");
    for row in ["2,80,EUR,captured", "3,5,USD,captured", "2,81,EUR,live"] {
        shell.write_file("pay.csv", format!("to,amount,asset,payment_id\n{row}\n"));
        shell.assert_failure(&format!("{PAY} --pay-again"), "which has its payment_id and other terms");
    }
    shell.write_file("pay.csv", "to,amount,asset,payment_id\n2,81,EUR,voided\n2,1,EUR,new\n");
    assert_eq!(shell.run_json(PAY)["paid"], 2);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000156.20");
}

#[test]
fn extended_hold_matches_with_its_funds_and_its_captures() {
    let shell = Shell::start(1);
    place_hold(&shell, 100, "hotel");
    shell.run_text("hold extend --key alice --to bob --id 0 --add 15");
    write_list(&shell, "pay.csv", &["2,115,EUR,hotel", "2,100,EUR,other"]);
    shell.assert_failure(PAY, "line 2: held for capture");
    shell.run_text("hold capture --key bob --from alice --id 0 --amount 40 --keep-remainder");
    for amount in [115, 100, 75] {
        write_list(&shell, "pay.csv", &[&format!("2,{amount},EUR,hotel")]);
        shell.assert_failure(PAY, "line 2: held for capture");
    }
    assert_eq!(shell.read_balance("bob", "EUR"), "1000040.00");
}

#[test]
fn partial_capture_during_the_search_hides_no_hold() {
    static CAPTURE: Mutex<Option<Command>> = Mutex::new(None);
    let shell = Shell::start(1);
    // Only the list of holds shows the sum of 100.
    place_hold(&shell, 85, "hotel");
    shell.run_text("hold extend --key alice --to bob --id 0 --add 15");
    write_list(&shell, "pay.csv", &["2,100,EUR,hotel"]);
    let capture = "hold capture --key bob --from alice --id 0 --amount 40 --keep-remainder";
    *CAPTURE.lock().unwrap() = Some(shell.build_command(capture));
    let run_capture = |_: &mut Value| {
        if let Some(mut command) = CAPTURE.lock().unwrap().take() {
            command.output().unwrap();
        }
    };
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.alter_values("getHolds", run_capture);
    shell.assert_failure(&format!("{PAY} --trust-node --rpc {}", proxy.address), "line 2: held for capture");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000040.00");
}

#[test]
fn partial_capture_between_pages_of_holds_is_counted_once() {
    /// The capture, and the cursor that follows the only hold.
    static PAGE_END: Mutex<Option<(Command, String)>> = Mutex::new(None);
    let shell = Shell::start(1);
    place_hold(&shell, 85, "hotel");
    shell.run_text("hold extend --key alice --to bob --id 0 --add 15");
    write_list(&shell, "pay.csv", &["2,100,EUR,hotel"]);
    let capture = "hold capture --key bob --from alice --id 0 --amount 10 --keep-remainder";
    shell.run_text(capture);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let cursor = format!("0:4:{}", IDENTITIES.lock().unwrap()[&proxy.address].0);
    *PAGE_END.lock().unwrap() = Some((shell.build_command(capture), cursor));
    let split_list = |page: &mut Value| {
        if let Some((mut command, cursor)) = PAGE_END.lock().unwrap().take() {
            page["nextCursor"] = cursor.into();
            command.output().unwrap();
        }
    };
    proxy.alter_values("getHolds", split_list);
    shell.assert_failure(&format!("{PAY} --trust-node --rpc {}", proxy.address), "line 2: held for capture");
    assert!(proxy.list_parameters("getHolds")[1]["cursor"].is_string());
    assert_eq!(shell.read_balance("bob", "EUR"), "1000020.00");
}

/// Runs a payout of 100 EUR, and the command `arguments` before its first submission. Returns whether the payout succeeds.
fn run_payout_beside_command(shell: &Shell, arguments: &str) -> bool {
    /// By the address of the validator.
    static COMMANDS: Mutex<BTreeMap<String, Command>> = Mutex::new(BTreeMap::new());
    let run_command = |address: &str, request: &mut Value| {
        if request["method"] == "submitAndWait" {
            let mut command = COMMANDS.lock().unwrap().remove(address)?;
            command.output().unwrap();
        }
        None
    };
    let address = shell.cluster.get_rpc_address(0);
    let proxy = Proxy::start(&address, None);
    COMMANDS.lock().unwrap().insert(address, shell.build_command(&format!("{arguments} --state-dir other")));
    proxy.set_faults(Faults { intercept_request: Some(run_command), ..Faults::default() });
    write_list(shell, "pay.csv", &["2,100,EUR,hotel"]);
    let mut payout = shell.build_command(&format!("{PAY} --trust-node --rpc {}", proxy.address));
    payout.output().unwrap().status.success()
}

#[test]
#[should_panic(expected = "the row of the extended hold is paid twice")]
fn known_issue_payout_ignores_a_hold_extended_during_its_run() {
    let shell = Shell::start(1);
    place_hold(&shell, 85, "hotel");
    let is_success = run_payout_beside_command(&shell, "hold extend --key alice --to bob --id 0 --add 15");
    shell.run_text("hold capture --key bob --from alice --id 0 --amount 100");
    let is_paid_twice = shell.read_balance("bob", "EUR") == "1000200.00";
    assert!(!(is_success && is_paid_twice), "the row of the extended hold is paid twice");
}

#[test]
#[should_panic(expected = "the sum of the captures is not reported")]
fn known_issue_payout_ignores_captures_summed_across_its_start() {
    let shell = Shell::start(1);
    place_hold(&shell, 150, "hotel");
    shell.run_text("hold capture --key bob --from alice --id 0 --amount 60 --keep-remainder");
    let is_success =
        run_payout_beside_command(&shell, "hold capture --key bob --from alice --id 0 --amount 40");
    let is_paid_twice = shell.read_balance("bob", "EUR") == "1000200.00";
    assert!(!(is_success && is_paid_twice), "the sum of the captures is not reported");
}
