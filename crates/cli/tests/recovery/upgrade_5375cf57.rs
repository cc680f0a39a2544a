//! The nodes' directories, the history store and the clients' files of release 5375cf57 open whole.
//! `fixtures/create-5375cf57` has written them.

use std::os::unix::fs::MetadataExt;

use serde_json::{Value, json};

use crate::released_network::{Fixture, Nodes};

const GATEWAY_PORT_OFFSET: u16 = 6;
const NODES: Nodes = [("validator-0", 0), ("validator-1", 1), ("gateway", GATEWAY_PORT_OFFSET)];

fn unpack_network() -> Fixture {
    Fixture::unpack_network("5375cf57", "network", NODES)
}

fn assert_gateway_answers(fixture: &mut Fixture) {
    let recorded = fixture.read_json("answers.json");
    let answers = recorded["answers"].as_array().unwrap();
    assert!(answers.iter().any(|answer| answer["method"] == "getTransaction"));
    // A gateway serves the store once both have a block in common.
    fixture.wait_until(|fixture| {
        let params = json!({"height": 1, "commitment": "confirmed", "minContextSlot": 0});
        let response = fixture.call_method(GATEWAY_PORT_OFFSET, &json!("getBlock"), params);
        response.is_some_and(|response| response["result"].is_object())
    });
    fixture.assert_answers(GATEWAY_PORT_OFFSET, answers);
}

#[test]
fn an_old_and_a_new_gateway_serve_the_history_store_of_5375cf57() {
    let mut fixture = unpack_network();
    // No validator can supply what the gateway fails to read.
    fixture.start_node("gateway");
    assert_gateway_answers(&mut fixture);
    fixture.kill_nodes();

    std::fs::remove_dir_all(fixture.get_path("gateway/data")).unwrap();
    fixture.activate_latest_rules(NODES);
    assert_gateway_answers(&mut fixture);
    let port = fixture.ports.base_port + GATEWAY_PORT_OFFSET;
    fixture.run_command(&format!("audit --genesis genesis.json --rpc 127.0.0.1:{port}"));
    let log = fixture.read_log();
    assert!(!log.contains("is damaged") && !log.contains("the signer state is lost"), "{log}");
}

#[test]
fn the_interrupted_commands_and_the_export_of_5375cf57_resume() {
    let mut fixture = unpack_network();
    // Unpacking has given the export's output another inode.
    let mut cursor = fixture.read_json("postings.cursor");
    cursor["output_inode"] = json!(fixture.get_path("postings.jsonl").metadata().unwrap().ino());
    std::fs::write(fixture.get_path("postings.cursor"), cursor.to_string()).unwrap();
    fixture.activate_latest_rules(NODES);
    assert_gateway_answers(&mut fixture);

    let rpc = format!("--rpc 127.0.0.1:{}", fixture.ports.base_port + GATEWAY_PORT_OFFSET);
    for (wallet, command) in [
        ("alice", "resolve"),
        ("operator", "resolve"),
        ("carol", "payout payroll.csv --id payroll --expect-total 3"),
    ] {
        fixture.run_command(&format!(
            "{command} --key wallets/{wallet}.json --state-dir state --trust-node {rpc}"
        ));
    }
    fixture.run_command(&format!("export postings --cursor-file postings.cursor --out postings.jsonl {rpc}"));
    fixture.run_command(&format!("export postings --out expected.jsonl {rpc}"));
    let [postings, expected] = ["postings.jsonl", "expected.jsonl"].map(|name| {
        let text = std::fs::read_to_string(fixture.get_path(name)).unwrap();
        Vec::from_iter(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()))
    });
    assert_eq!(postings, expected);

    let log = fixture.read_log();
    let count_debits = |reference: &str| {
        postings
            .iter()
            .filter(|posting| posting["type"] == "debit" && posting["reference"] == reference)
            .count()
    };
    assert_eq!(["delivered", "salary-1", "salary-2"].map(count_debits), [1; 3], "{log}{postings:?}");
    // Whether the undelivered transfer has expired depends on how fast the nodes started.
    let applied_count = count_debits("undelivered");
    let report_counts = [" applied in slot ", " will never apply"].map(|report| log.matches(report).count());
    assert_eq!(report_counts, [1 + applied_count, 1 - applied_count], "{log}");
}
