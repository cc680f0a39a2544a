//! The directories of release ff3b092f open with that release's answers. `fixtures/create-ff3b092f` has written them.

use crate::released_network::{Fixture, Nodes};
use crate::support::*;

const NODES: Nodes = [("validator-0", 0), ("validator-1", 1), ("archive", 6)];

fn assert_network_opens_whole(name: &str) {
    let mut fixture = Fixture::unpack_network("ff3b092f", name, NODES);
    let recorded = fixture.read_json("answers.json");
    let mut answers = recorded["answers"].as_array().unwrap().clone();
    assert!(answers.iter().any(|answer| answer["method"] == "getTransaction"));
    // No peer can supply what a node fails to read.
    for (node, port_offset) in NODES {
        fixture.start_node(node);
        fixture.wait_until_status(port_offset, |status| {
            status["confirmedHeight"].as_u64() >= recorded["height"].as_u64()
        });
        fixture.assert_answers(port_offset, &answers);
        fixture.kill_nodes();
    }

    fixture.activate_latest_rules(NODES);
    // The next payment changes the wallets.
    answers.retain(|answer| answer["method"] != "getWallet");
    let (address, rpc) =
        (recorded["payeeAddress"].as_str().unwrap(), format!("--rpc 127.0.0.1:{}", fixture.ports.base_port));
    fixture.run_command(&format!(
        "transfer --key wallets/alice.json --to {address} --amount 1 --state-dir state {rpc}"
    ));
    NODES.iter().for_each(|(_, port_offset)| fixture.assert_answers(*port_offset, &answers));
    fixture.run_command(&format!("audit --genesis genesis.json {rpc}"));
    let log = fixture.read_log();
    assert!(!log.contains("damaged") && !log.contains("the signer state is lost"), "{log}");
}

#[test]
fn validators_and_an_archive_of_ff3b092f_open_whole() {
    assert_network_opens_whole("original");
}

#[test]
fn a_network_that_ran_the_restart_procedure_of_ff3b092f_opens_whole() {
    assert_network_opens_whole("restarted");
}

/// Its payee has an address of the chain before the restore.
#[test]
fn a_chain_that_ff3b092f_restored_from_an_archive_opens_whole() {
    assert_network_opens_whole("restored");
}

/// Validator 0 has exported its disk, and validator 1 has lost its own.
#[test]
fn a_pending_restart_plan_of_ff3b092f_is_refused_and_its_log_is_kept() {
    let mut fixture = Fixture::unpack_network("ff3b092f", "pending-restart", NODES);
    for (index, (node, _)) in NODES[..2].iter().enumerate() {
        let data_path = fixture.get_path(node).join("data");
        let read_files = || {
            let paths = list_files(&data_path.join("log"), "segment")
                .into_iter()
                .chain([data_path.join("restart-plan.json")]);
            // Opening a log may cut the zeros that follow its last batch.
            let trim_zeros =
                |bytes: Vec<u8>| bytes[..=bytes.iter().rposition(|byte| *byte != 0).unwrap()].to_vec();
            Vec::from_iter(paths.map(|path| trim_zeros(std::fs::read(path).unwrap())))
        };
        let expected = read_files();
        fixture.start_node(node);
        fixture.wait_until(|fixture| fixture.children[index].try_wait().unwrap().is_some());
        assert_eq!(fixture.children[index].wait().unwrap().code(), Some(1));
        let log = fixture.read_log();
        assert_eq!(log.matches("has a pending restart plan").count(), index + 1, "{log}");
        assert!(read_files() == expected, "the refused start changed the log of {node}");
    }
}
