//! A freeze reaches every deposit, despite an interruption or a lagging validator.

use serde_json::Value;

use crate::proxy::{Alteration, Faults, Proxy};
use crate::shell::Shell;

const FREEZE: &str = "asset freeze bob --asset CHF --key operator";

/// Starts a network that has neither `freeze_wallet` nor trade nonces.
pub fn start_version_4() -> Shell {
    let mut network = mesa_testnet::TestNetwork::new_local(1);
    (network.parameters.rules_version, network.parameters.slot_duration_ms) = (Some(4), Some(4));
    Shell::start_network(network)
}

fn add_deposit(shell: Shell) -> (Shell, Proxy) {
    for command in [
        "asset create CHF --decimals 2 --freezable --key operator",
        "market create CHF/USD --lot-size 1 --tick-size 0.01 --key operator",
        "wallet open-account CHF --key bob",
        "asset mint --asset CHF --amount 10 --to bob --key operator",
        "order deposit --amount 4 --asset CHF --market CHF/USD --key bob",
    ] {
        shell.run_text(&format!("{command} --commitment confirmed"));
    }
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    shell.run_text("wallet skip-nonce --key bob");
    (shell, proxy)
}

fn is_deposit_frozen(shell: &Shell) -> bool {
    shell.run_text("order list bob --market CHF/USD").contains("has frozen this deposit")
}

#[test]
fn deposit_is_frozen_no_later_than_the_account() {
    let (shell, proxy) = add_deposit(start_version_4());
    proxy.set_faults(Faults { dropped_method: Some("getReceiptProof"), ..Faults::default() });
    let mut child = shell.build_command(&format!("{FREEZE} --rpc {}", proxy.address)).spawn().unwrap();
    while shell.run_json("balance bob --asset CHF")["accounts"][0]["frozen"] != true {
        assert_eq!(child.try_wait().unwrap(), None);
    }
    child.kill().unwrap();
    child.wait().unwrap();
    assert!(is_deposit_frozen(&shell));
    shell.run_text(FREEZE);
    assert!(
        shell.run_text("resolve --key operator").contains("run it again, so that it covers every deposit")
    );
}

#[test]
fn deposits_are_read_again_from_the_slot_of_the_freeze() {
    let (shell, proxy) = add_deposit(start_version_4());
    let output = shell.run_text(&format!("{FREEZE} --rpc {} --output json", proxy.address));
    let report: Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    for method in ["getMarkets", "getOrders"] {
        assert_eq!(proxy.list_parameters(method).last().unwrap()["minContextSlot"], report["record"]["slot"]);
    }
}

#[test]
fn omitted_deposit_is_frozen_and_a_market_without_one_is_no_error() {
    let (shell, proxy) = add_deposit(start_version_4());
    shell.run_text("market create CHF/EUR --lot-size 1 --tick-size 0.01 --key operator");
    proxy.alter_values("getOrders", |seat| *seat = Value::Null);
    let output = shell.run_text(&format!("{FREEZE} --rpc {} --output json", proxy.address));
    assert!(is_deposit_frozen(&shell));
    assert_eq!(output.lines().count(), 2);
    assert!(shell.run_text("resolve --key operator").contains("has no interrupted transaction"));
}

#[test]
fn freeze_that_skips_a_market_fails_unless_enough_validators_confirm_it() {
    let mut network = mesa_testnet::TestNetwork::new_local(4);
    network.parameters.rules_version = Some(4);
    let shell = Shell::start_network(network);
    for command in [
        "asset create CHF --decimals 2 --freezable --issuer carol --key operator",
        "market create CHF/USD --lot-size 1 --tick-size 0.01 --key operator",
        "wallet open-account CHF --key bob",
        "asset mint --asset CHF --amount 10 --to bob --key carol",
        "order deposit --amount 4 --asset CHF --market CHF/USD --key bob",
        // Three fees remain.
        "transfer --key carol --to alice --amount 999999.95",
    ] {
        shell.run_text(&format!("{command} --commitment confirmed"));
    }
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.alter_values("getOrders", |seat| *seat = Value::Null);
    let command = format!("asset freeze bob --asset CHF --key carol --rpc {}", proxy.address);
    // A slow first node makes the command read the seat here, so this one shows it only in a signed response.
    let second_proxy = Proxy::start(&shell.cluster.get_rpc_address(1), None);
    let hide_unsigned_seat: Alteration = |response| {
        if response.get(mesa_api::Attestation::MEMBER_NAME).is_none() {
            response["result"]["value"] = Value::Null;
        }
    };
    second_proxy.set_faults(Faults {
        response_alteration: Some(("getOrders", hide_unsigned_seat)),
        ..Faults::default()
    });
    for options in [String::new(), format!("--trust-node --rpc {}", second_proxy.address)] {
        shell.assert_failure(
            &format!("{command} {options}"),
            "the account is frozen, but a deposit may not be",
        );
    }
}

#[test]
fn markets_without_a_deposit_leave_the_issuer_funds_to_unfreeze() {
    let shell = start_version_4();
    for command in [
        "asset create CHF --decimals 2 --freezable --issuer carol --key operator",
        "market create CHF/USD --lot-size 1 --tick-size 0.01 --key operator",
        "market create CHF/EUR --lot-size 1 --tick-size 0.01 --key operator",
        "wallet open-account CHF --key bob",
        "transfer --key carol --to alice --amount 999999.95",
    ] {
        shell.run_text(&format!("{command} --commitment confirmed"));
    }
    let output = shell.build_command("asset freeze bob --asset CHF --key carol").output().unwrap();
    assert!(output.status.success());
    assert_eq!(shell.read_balance("carol", "USD"), "0.03");
    assert!(String::from_utf8_lossy(&output.stderr).contains("only the deposits that the validator lists"));
    shell.run_text("transfer --key alice --to carol --amount 1");
    shell.run_text("asset unfreeze bob --asset CHF --key carol");
    assert_eq!(shell.read_balance("carol", "USD"), "1.02");
}

#[test]
fn a_freeze_is_atomic() {
    let (shell, _) = add_deposit(Shell::start(1));
    let output = shell.run_text(&format!("{FREEZE} --output json"));
    assert!(is_deposit_frozen(&shell));
    assert!(
        output.lines().any(|report| report.contains("account_frozen") && report.contains("seat_frozen")),
        "the account and the deposit are frozen by different transactions"
    );
    assert_eq!(
        shell.run_text("asset unfreeze bob --asset CHF --key operator --output json").lines().count(),
        1
    );
    assert!(!is_deposit_frozen(&shell));
}

#[test]
fn issuer_freezes_and_unfreezes_deposits_that_a_private_node_hides() {
    let mut network = mesa_testnet::TestNetwork::new_local(1);
    (network.parameters.rules_version, network.parameters.slot_duration_ms) = (Some(4), Some(4));
    network.tuning.rpc.access = Some(mesa_node::Access::Private);
    let (shell, _proxy) = add_deposit(Shell::start_network(network));
    shell.run_text("market create CHF/ACME --lot-size 1 --tick-size 1 --key operator");
    for (command, expected) in [("freeze", true), ("unfreeze", false)] {
        shell.run_text(&format!("asset {command} bob --asset CHF --key operator"));
        assert_eq!(is_deposit_frozen(&shell), expected);
        assert_eq!(shell.run_json("balance bob --asset CHF")["accounts"][0]["frozen"] == true, expected);
    }
}
