//! A chain of the first release activates the latest rules version.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use mesa_client::Connection;
use mesa_client::api::ReadOptions;
use mesa_client::api::methods::GetRawBlocks;
use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::block::{FIRST_RULES_VERSION, LATEST_RULES_VERSION};
use mesa_types::{Code, ReceiptList};
use mesa_validator::admin::{AdminRequest, send_admin_request};

use crate::support::*;

/// Lists the rules version and the entries' codes of each confirmed block.
fn list_blocks(network: &PaymentCluster) -> Vec<(u8, Vec<Code>)> {
    network.runtime.block_on(async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(0)).await.unwrap();
        let height = network.cluster.fetch_status(0).unwrap().confirmed_height;
        let mut blocks = Vec::new();
        while (blocks.len() as u64) < height {
            let request =
                GetRawBlocks { first_height: blocks.len() as u64 + 1, limit: None, omit_receipts: false };
            for block in connection.read(&request, ReadOptions::CONFIRMED).await.unwrap().value {
                let receipts = ReceiptList::decode(block.receipts.0.to_vec()).unwrap();
                let codes = receipts.iter().take(receipts.len() - 1).map(|receipt| receipt.get_code());
                blocks.push((block.header.rules_version, codes.collect()));
            }
        }
        blocks
    })
}

/// The fixture is the disk of a one-validator network of the first release, without a snapshot. Three of its ten
/// transactions have other results under version 2: a hold for a year, a crossing `replace_quotes`, and a quote after
/// a scheduled cancel.
#[test]
fn blocks_of_version_1_replay_and_pass_the_audit_after_the_activation() {
    let network = TestNetwork { seed: "fixture".into(), tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let mut cluster = LocalCluster::create(PROGRAM, network).unwrap();
    cluster.wipe_validator(0).unwrap();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/recovery/fixtures/rules-version-1");
    copy_directory(&fixture.join("genesis"), cluster.get_directory().get_path());
    copy_directory(&fixture.join("data"), &cluster.get_config(0).data_directory);
    let mut network = PaymentCluster::resume(cluster, Vec::new());
    network.wait_for_blocks(0, 1);
    assert_eq!(network.cluster.fetch_status(0).unwrap().rules_version, FIRST_RULES_VERSION);
    let socket_path = network.cluster.get_config(0).get_admin_socket_path();
    let approve_version = |version| {
        send_admin_request(&socket_path, &AdminRequest::ApproveRules { version, allows_outdated: false })
    };
    assert!(approve_version(LATEST_RULES_VERSION + 1).is_err());
    approve_version(LATEST_RULES_VERSION).unwrap();
    let is_active = (0..1_000).any(|_| {
        network.wait_for_blocks(0, 1);
        network.cluster.fetch_status(0).unwrap().rules_version == LATEST_RULES_VERSION
    });
    assert!(is_active, "the approved version was not activated");
    network.confirm_payments(0);
    network.cluster.kill_validator(0).unwrap();
    network.cluster.restart_validator(0).unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.wait_for_blocks(0, 1);

    let blocks = list_blocks(&network);
    assert!(blocks.is_sorted_by_key(|(rules_version, _)| *rules_version));
    let list_codes = |expected_version| {
        let blocks = blocks.iter().filter(move |(rules_version, _)| *rules_version == expected_version);
        Vec::from_iter(blocks.flat_map(|(_, codes)| codes.iter().copied()))
    };
    assert_eq!(
        list_codes(FIRST_RULES_VERSION),
        [&[Code::Applied; 7][..], &[Code::WouldCross], &[Code::Applied; 2]].concat()
    );
    assert_eq!(list_codes(LATEST_RULES_VERSION), [Code::Applied; PAYMENTS_PER_BATCH]);

    let mut audit = Command::new(PROGRAM);
    audit.args(["audit", "--output", "json", "--rpc", &network.cluster.get_rpc_address(0), "--genesis"]);
    let output = audit.arg(network.cluster.get_directory().get_genesis_path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["start_height"], 0);
    assert!(report["confirmed_height"].as_u64().unwrap() >= blocks.len() as u64, "{report}");
}

#[test]
fn a_network_directory_of_cac4a66_resumes_with_its_configuration() {
    assert_network_resumes("network-cac4a66", 0);
}

#[test]
fn a_network_directory_of_772eec4_resumes_with_its_configuration() {
    assert_network_resumes("network-772eec4", 0);
}

/// Its history also has derived rows, a captured hold and a fill. `answers.json` has that release's answers for them.
#[test]
fn a_network_directory_of_4bffb0f_resumes_with_its_configuration_and_answers() {
    use mesa_client::api::methods::{GetFills, GetHold};
    use mesa_types::{AccountId, WalletId};

    let network = assert_network_resumes("network-4bffb0f", 5);
    let actual = network.runtime.block_on(async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(0)).await.unwrap();
        let hold = connection.read(&GetHold { from: AccountId(9), hold_id: 0 }, ReadOptions::FINALIZED).await;
        let fills_query = GetFills { wallet: WalletId(1), cursor: None, limit: None };
        let fills = connection.read(&fills_query, ReadOptions::FINALIZED).await;
        (hold.unwrap().value, fills.unwrap().value)
    });
    let answers = std::fs::read(network.cluster.get_directory().get_path().join("answers.json")).unwrap();
    assert_eq!(actual, serde_json::from_slice(&answers).unwrap());
}

/// The fixture is the directory of a released build's one-validator network, which was killed after two payments,
/// the second of them above its newest snapshot. Only its ports and its `access` are changed.
fn assert_network_resumes(fixture_name: &str, other_transaction_count: usize) -> PaymentCluster {
    let mut cluster = LocalCluster::create(PROGRAM, TestNetwork::new_local(1)).unwrap();
    cluster.wipe_validator(0).unwrap();
    let (path, config) = (cluster.get_directory().get_path(), cluster.get_config(0));
    copy_directory(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/recovery/fixtures").join(fixture_name),
        path,
    );
    for name in ["validator-0/key.json", "wallets/alice.json"] {
        std::fs::set_permissions(path.join(name), PermissionsExt::from_mode(0o600)).unwrap();
    }
    let addresses = [config.rpc_listen, config.peer_listen, config.monitoring_listen.unwrap()];
    for name in ["validator-0/config.toml", "peers.json"] {
        let text = std::fs::read_to_string(path.join(name)).unwrap();
        let replace_address = |part: &str| match part.strip_prefix("127.0.0.1:1570") {
            Some(index) => addresses[index.parse::<usize>().unwrap()].to_string(),
            None => part.to_owned(),
        };
        std::fs::write(path.join(name), Vec::from_iter(text.split('"').map(replace_address)).join("\""))
            .unwrap();
    }
    crate::support::make_node_public(&path.join("validator-0/config.toml"));
    let payments = serde_json::from_slice(&std::fs::read(path.join("payments.json")).unwrap()).unwrap();
    let mut network = PaymentCluster::resume(cluster, payments);
    network.confirm_payments(0);
    network.assert_has_payments(0);
    let codes: Vec<_> = list_blocks(&network).into_iter().flat_map(|(_, codes)| codes).collect();
    assert_eq!(codes, vec![Code::Applied; 2 + other_transaction_count + PAYMENTS_PER_BATCH]);
    assert!(!std::fs::read_to_string(network.cluster.get_log_path(0)).unwrap().contains("damaged"));
    network
}
