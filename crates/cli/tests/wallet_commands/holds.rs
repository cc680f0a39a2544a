//! Commands that read live holds from a validator that misreports them.

use serde_json::json;

use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

fn start_with_hold() -> (Shell, Proxy) {
    let shell = Shell::start(1);
    shell
        .run_text("hold place --key alice --to bob --amount 20 --asset EUR --reference held --expires-in 1h");
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    (shell, proxy)
}

#[test]
fn capture_of_a_whole_hold_proves_its_amount() {
    let (shell, proxy) = start_with_hold();
    let command = format!("hold capture --key bob --from alice --id 0 --rpc {}", proxy.address);
    let faults = Faults {
        alteration: Some(("getHolds", |page| {
            page["items"].as_array_mut().unwrap().iter_mut().for_each(|hold| hold["amount"] = json!("1"))
        })),
        ..Faults::default()
    };
    proxy.set_faults(faults);
    shell.assert_failure(&command, "differs from its proven receipt");
    proxy.set_faults(Faults {
        response_alteration: Some(("getTransactionByNonce", |response| {
            let name = "history_unavailable";
            response.as_object_mut().unwrap().remove("result");
            response["error"] = json!({ "code": 2005, "message": name, "data": { "name": name } });
        })),
        ..faults
    });
    shell.assert_failure(&command, "pass --amount");
    shell.run_text(&format!("{command} --amount 20"));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000020.00");
}

#[test]
fn partial_capture_needs_no_history() {
    let (shell, proxy) = start_with_hold();
    proxy.set_faults(Faults {
        response_alteration: Some(("getTransactionByNonce", |response| {
            let name = "history_unavailable";
            response.as_object_mut().unwrap().remove("result");
            response["error"] = json!({ "code": 2005, "message": name, "data": { "name": name } });
        })),
        ..Faults::default()
    });
    shell.run_text(&format!(
        "hold capture --key bob --from alice --id 0 --amount 5 --keep-remainder --rpc {}",
        proxy.address
    ));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000005.00");
    assert_eq!(shell.run_json("hold list bob")[0]["amount"], "15.00");
}

#[test]
fn search_by_reference_shows_how_a_hold_has_ended() {
    let shell = Shell::start(1);
    shell.run_text("hold place --key alice --to bob --amount 5 --reference R1 --expires-in 1h");
    assert!(shell.run_text("transaction --reference R1").contains("Hold 0 is still open"));
    for commitment in ["confirmed", "finalized"] {
        assert!(shell.run_text(&format!("hold list alice --commitment {commitment}")).contains("5.00"));
    }
    shell.run_text("hold void --key bob --from alice --id 0");
    assert!(shell.run_text("transaction --reference R1").contains("Hold 0 has ended"));
    let report = shell.run_json("transaction --reference R1");
    let events = report["holds"][0]["ending"]["receipt"]["events"].as_array().unwrap();
    assert_eq!(events.last().unwrap()["reason"], "voided");
}
