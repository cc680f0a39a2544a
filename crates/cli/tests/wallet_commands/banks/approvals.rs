//! `mesa admin submit-approvals` can be repeated, and leaves the network able to correct a change.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::Value;

use crate::proxy::Proxy;
use crate::shell::Shell;

fn approve_change(shell: &Shell, proposal: &str, validator_count: usize) {
    shell.run_text(&format!("admin propose-change change.json {proposal}"));
    for id in 0..validator_count {
        shell.run_text(&format!(
            "admin approve-change change.json {id}.json --validator-key mesa-data/validator-{id}/key.json"
        ));
    }
}

#[test]
fn fee_at_which_no_later_change_can_be_paid_is_refused() {
    let shell = Shell::start(1);
    approve_change(&shell, "--min-fee 1000000000000000000", 1);
    shell.assert_failure("admin submit-approvals 0.json --key carol", "a later change would cost");
    assert_eq!(shell.run_json("admin validators")["next"], Value::Null);
}

#[test]
fn approval_that_an_interrupted_run_applied_is_no_failure() {
    static IS_OUTDATED: AtomicBool = AtomicBool::new(true);
    let shell = Shell::start(2);
    approve_change(&shell, "--min-fee 2", 2);
    shell.run_text("admin submit-approvals 0.json --key carol");
    // The first read precedes the finalization of that approval.
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.alter_values("getValidators", |validators| {
        if IS_OUTDATED.swap(false, Ordering::SeqCst) {
            validators["current"]["members"][0]["approval"] = Value::Null;
        }
    });
    let command = format!("admin submit-approvals 0.json 1.json --key carol --rpc {}", proxy.address);
    assert_eq!(shell.run_json(&command)["next"]["number"], 1);
}
