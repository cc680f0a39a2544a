//! Refusals of a granted trade key, which are right only on a node that can lag behind the grant.

use mesa_api::encoding::Base64;
use mesa_checker::history::{Entry, Reply};
use mesa_types::Transaction;
use serde_json::json;

use crate::editing::{History, build_refusal};

/// A recording of one validator with rules version 6.
const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/version-6.jsonl.gz");

/// Refuses each submission of a trade nonce, whose start `select_start` derives from its completion time. Returns the
/// violations of `valid_responses`.
fn refuse_trades(select_start: fn(u64) -> u64) -> Vec<String> {
    let mut history = History::load_file(FIXTURE_PATH);
    for entry in &mut history.entries {
        if let Entry::Call { method, params, invoked_us, completed_us, reply: Reply::Body(body), .. } = entry
            && method == "submitAndWait"
            && let bytes = serde_json::from_value::<Base64>(params["transactions"][0].clone()).unwrap()
            && Transaction::decode(&bytes.0).unwrap().body.envelope.get_permanent_sequence().is_trade()
        {
            let result = &mut body["result"]["value"][0];
            (result["status"], result["error"]) = (json!("refused"), build_refusal("unauthorized_key", 1007));
            *invoked_us = select_start(*completed_us);
        }
    }
    let check = history.check_history().checks.into_iter().find(|check| check.name == "valid_responses");
    check.unwrap().violations
}

#[test]
fn the_recorded_history_passes() {
    let report = History::load_file(FIXTURE_PATH).check_history();
    assert!(report.passed, "{report}");
}

#[test]
fn refusal_by_a_node_that_has_shown_the_grant_is_a_violation() {
    let violations = refuse_trades(|completed_us| completed_us);
    assert!(violations.first().is_some_and(|violation| violation.contains("was refused")), "{violations:?}");
}

#[test]
fn refusal_of_a_request_that_can_precede_the_grant_is_right() {
    assert_eq!(refuse_trades(|_| 0), Vec::<String>::new());
}
