//! The commands, an audit and a gateway on a network whose nodes are all private.

use std::time::Duration;

use mesa_client::api::ReadOptions;
use mesa_client::{Client, ClientOptions};
use mesa_testnet::TestNetwork;
use mesa_types::AccountId;
use serde_json::{Value, json};

use crate::interruptions::{interrupt_command, sign_settlement};
use crate::proxy::{Alteration, Faults, Proxy};
use crate::shell::Shell;

fn start_private_network(validator_count: usize) -> Shell {
    let mut network = TestNetwork::new_local(validator_count);
    network.parameters.slot_duration_ms = Some(10);
    network.tuning.rpc.access = Some(mesa_node::Access::Private);
    Shell::start_network(network)
}

#[test]
fn commands_use_their_keys_and_validators_confirm_what_has_no_proof() {
    let shell = start_private_network(4);
    let first_address = shell.cluster.list_rpc_addresses().remove(0);
    shell.run_text("transfer --key alice --to bob --amount 12.50 --reference rent");
    shell.write_file("rows.csv", "wallet,amount,asset,reference\n2,1,USD,first\n3,2,USD,second\n");
    shell.run_text("payout rows.csv --key alice");
    shell.write_file("copy.csv", shell.read_file("rows.csv"));
    shell.assert_failure("payout copy.csv --key alice --state-dir other", "pass --pay-again");
    assert_eq!(shell.read_balance("bob", "USD"), "1000013.50");
    assert!(shell.run_text("statement bob --asset USD").contains("rent"));
    let text = shell.run_text("transaction --reference rent --access-key alice");
    assert!(text.contains("12.50") && !text.contains("1000012.50"), "{text}");
    shell.assert_failure("transaction --reference rent", "that this private node shows to --access-key");
    // The submitter of a draft has no party's key.
    shell.run_text("transfer --key alice --to bob --amount 1 --draft paid.json");
    shell.run_text("draft submit paid.json");
    shell.run_text("transfer --key alice --to bob --amount 9000000 --draft unpaid.json");
    shell.assert_failure("draft submit unpaid.json", "insufficient_funds");

    shell.assert_failure("balance 2 --key alice", "the node is private");
    shell.assert_failure("history 2 --key alice", "needs a token of its owner");
    shell.assert_failure(
        "export postings --access-key alice",
        "the guardian that it selects or a participant",
    );
    shell.assert_failure("balance bob --verify", "needs a token of a participant");
    shell.assert_failure(
        &format!("market list --rpc {first_address}"),
        "1 of the listed validators confirm it, expected 2",
    );
    shell.run_text(&format!("market list --rpc {first_address} --trust-node"));
    shell.run_text("balance bob --verify --access-key mesa-data/validator-0/key.json");
}

/// Gives wallet 1 the `NONCE` in an isolated proof, which stays consistent.
fn forge_nonce<const NONCE: u64>(value: &mut serde_json::Value) {
    use mesa_api::encoding::Base64;
    let mut proof: mesa_api::StateProofInfo = serde_json::from_value(value.take()).unwrap();
    let (owner, mut state) = (proof.owner.as_mut().unwrap(), proof.state.0.to_vec());
    let mut record = owner.record.0.to_vec();
    record[64..72].copy_from_slice(&NONCE.to_le_bytes());
    state[28..60]
        .copy_from_slice(&owner.path.compute_root(1, mesa_types::Hash::digest(&[&record, &[0; 48]])).0);
    (owner.record, proof.state) = (Base64(record.into()), Base64(state.into()));
    *value = serde_json::json!(proof);
}

#[test]
fn validators_refute_a_false_nonce_in_an_isolated_proof() {
    let shell = start_private_network(4);
    shell.run_text("transfer --key alice --to bob --amount 1 --commitment finalized");
    shell
        .run_text("wallet show 2 --access-key alice")
        .lines()
        .find(|line| *line == "Nonce      hidden")
        .unwrap();
    let proxies =
        Vec::from_iter(shell.cluster.list_rpc_addresses().iter().map(|address| Proxy::start(address, None)));
    let addresses = Vec::from_iter(proxies.iter().map(|proxy| proxy.address.as_str()));
    for alteration in [forge_nonce::<0> as crate::proxy::Alteration, forge_nonce::<2>] {
        proxies[0].set_faults(crate::proxy::Faults {
            alteration: Some(("getStateProof", alteration)),
            ..Default::default()
        });
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (key, wallet) =
                (shell.cluster.get_directory().read_wallet("alice").unwrap().key, mesa_types::WalletId(1));
            for (trusts_node, addresses) in [(true, &addresses[..1]), (false, &addresses)] {
                let client =
                    Client::connect(addresses, ClientOptions { trusts_node, ..ClientOptions::default() })
                        .await
                        .unwrap();
                client.add_access_key(&key, None).unwrap();
                let account = client.get_verified_account(wallet, mesa_types::AssetId::FEE).await.unwrap().id;
                let nonce =
                    client.get_verified_nonce(wallet.into(), account, mesa_api::ReadOptions::FINALIZED).await;
                assert_eq!(nonce.unwrap().value == 1, !trusts_node);
            }
        });
    }
}

#[test]
fn overstated_slot_does_not_prevent_the_confirmation_of_a_payee() {
    let shell = start_private_network(4);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let raise_slot: Alteration = |response| response["result"]["context"]["slot"] = json!(1_000_000_000);
    proxy.set_faults(Faults { response_alteration: Some(("getBalances", raise_slot)), ..Faults::default() });
    let others = shell.cluster.list_rpc_addresses()[1..].join(",");
    shell.run_text(&format!("transfer --key alice --to bob --amount 1 --rpc {},{others}", proxy.address));
}

#[test]
fn each_payment_of_a_batch_has_its_payer_and_its_own_reference() {
    let shell = start_private_network(1);
    shell.run_text(
        "transfer-batch --key alice --payment bob,1,INV-1 --payment carol,2,INV-2 --payment bob,3,INV-3",
    );
    for (payee, expected) in [("bob", &["INV-3", "INV-1"][..]), ("carol", &["INV-2"])] {
        let rows = shell.run_json(&format!("history {payee}"))["rows"].take();
        let select_fields = |row: &Value| json!([row["type"], row["counterparty"], row["reference"]]);
        assert_eq!(
            Vec::from_iter(rows.as_array().unwrap().iter().map(select_fields)),
            Vec::from_iter(expected.iter().map(|reference| json!(["transfer", 1, reference])))
        );
    }
    let statement = shell.run_text("statement bob");
    assert!(
        statement.contains(",transfer,1,INV-1,1.00,") && statement.contains(",transfer,1,INV-3,3.00,"),
        "{statement}"
    );
    assert!(
        !shell.run_text("transaction --reference INV-3 --access-key bob --output json").contains("INV-2")
    );
    assert!(shell.run_text("transaction --reference INV-3 --access-key bob").contains("credit 3.00"));
}

#[test]
fn payee_reads_a_batch_without_a_fee() {
    let mut network = TestNetwork::new_local(1);
    (network.parameters.min_fee, network.tuning.rpc.access) = (Some(0), Some(mesa_node::Access::Private));
    let shell = Shell::start_network(network);
    for command in [
        "transfer-batch --key alice --asset ACME --payment bob,1,INV-1 --payment carol,2,INV-2",
        "order deposit --key bob --amount 10 --asset ACME",
        "order replace --key bob --ask 10@20",
        "order convert --key alice --side buy --quantity 3 --price 20 --to carol --amount 3 --asset ACME --reference FX-1",
    ] {
        shell.run_text(command);
    }
    let rows = shell.run_json("history carol --asset ACME")["rows"].take();
    assert_eq!([&rows[0]["reference"], &rows[1]["reference"]], ["FX-1", "INV-2"]);
    assert_eq!([&rows[0]["counterparty"], &rows[1]["counterparty"]], [1, 1]);
}

#[test]
fn gateway_follows_with_a_participants_key_and_accepts_a_validators_challenge() {
    let mut shell = start_private_network(1);
    let gateway = shell.cluster.add_gateway(None).unwrap().get_rpc_address();
    shell.cluster.start_stopped().unwrap();
    shell.cluster.wait_until_ready().unwrap();
    shell.run_text(&format!("transfer --key alice --to bob --amount 1 --rpc {gateway} --trust-node"));
    let header = format!("Bearer {}", shell.run_text("token --key bob").trim());
    let request =
        ureq::post(format!("http://{gateway}")).config().proxy(None).build().header("Authorization", header);
    let call = r#"{"jsonrpc":"2.0","id":1,"method":"getWallet","params":{"wallet":2}}"#;
    let response = request.send(call).unwrap().body_mut().read_to_string().unwrap();
    assert!(response.contains(r#""balance":"100000100""#), "{response}");

    let audit = format!("audit --rpc {gateway} --genesis mesa-data/genesis.json");
    shell.assert_failure(&audit, "needs an access token");
    shell.run_text(&format!("{audit} --access-key mesa-data/validator-0/key.json"));
}

#[test]
fn gateway_of_a_cluster_follows_validators_that_listen_beyond_loopback() {
    let network =
        TestNetwork { rpc_bind: std::net::Ipv4Addr::UNSPECIFIED.into(), ..TestNetwork::new_local(1) };
    Shell::start_network(network).with_gateway().run_text("transfer --key alice --to bob --amount 1");
}

/// The commands trust a local cluster's own addresses, but not those of proxies.
#[test]
fn validators_confirm_a_payouts_records_and_the_held_amount() {
    let shell = start_private_network(4);
    let proxies =
        Vec::from_iter(shell.cluster.list_rpc_addresses().iter().map(|address| Proxy::start(address, None)));
    let addresses = Vec::from_iter(proxies.iter().map(|proxy| proxy.address.as_str()));
    let options = format!("--key alice --rpc {}", addresses.join(","));
    for name in ["rows.csv", "copy.csv"] {
        shell.write_file(name, "wallet,amount,asset,reference\n2,1,USD,first\n");
    }
    shell.run_text(&format!("payout rows.csv {options}"));
    shell.assert_failure(&format!("payout copy.csv {options} --state-dir other"), "pass --pay-again");

    shell.run_text("hold place --key alice --to bob --amount 5 --expires-in 1h");
    // The delay gives the other validators a later block, for which they report only a past balance.
    proxies[0].set_faults(crate::proxy::Faults {
        alteration: Some(("getBalance", |account| account["held"] = "0".into())),
        delay: std::time::Duration::from_millis(100),
        ..Default::default()
    });
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&addresses, ClientOptions::default()).await.unwrap();
        client
            .add_access_key(&shell.cluster.get_directory().read_wallet("alice").unwrap().key, None)
            .unwrap();
        let read_held = async |address| {
            let node = client.connect_node(address, std::time::Duration::from_secs(3)).await.unwrap();
            node.get_verified_balance(AccountId(3), ReadOptions::FINALIZED)
                .await
                .map(|account| account.value.held)
        };
        assert_eq!(read_held(addresses[1]).await.unwrap(), 500);
        let error = read_held(addresses[0]).await.unwrap_err().to_string();
        assert!(error.contains("disagree on the balance"), "{error}");
    });
}

#[test]
fn recipient_captures_and_voids_holds_with_only_its_own_key() {
    let shell = start_private_network(1);
    for _ in 0..3 {
        shell.run_text("hold place --key alice --to bob --amount 5 --expires-in 1h --reference order");
    }
    let ids = shell.run_json("hold list bob");
    for (index, action) in ["capture", "capture --amount 2 --keep-remainder", "void"].iter().enumerate() {
        shell.run_text(&format!("hold {action} --key bob --from 1 --id {}", ids[index]["id"]));
    }
    assert_eq!(shell.run_json("hold list bob")[0]["amount"], "3.00");
    assert_eq!(shell.run_text("statement bob --asset USD").matches(",capture_hold,1,order,").count(), 2);
}

#[test]
fn payee_reads_a_batch_with_a_failed_payment_as_partial() {
    let shell = start_private_network(1);
    shell.assert_failure(
        "transfer-batch --key alice --payment bob,1,INV-1 --payment carol,2,INV-2 --payment bob,9000000,INV-3",
        "index 2 with insufficient_funds; the first payment has index 0); every other one is paid",
    );
    for (payee, reference) in [("bob", "INV-1"), ("carol", "INV-2")] {
        let text = shell.run_text(&format!("transaction --reference {reference} --access-key {payee}"));
        assert!(text.contains("partial"), "{text}");
        assert_eq!(text.contains("payment 2 failed: insufficient_funds"), payee == "bob", "{text}");
    }
}

#[test]
fn payee_submits_the_draft_of_a_batch() {
    let shell = start_private_network(4);
    // The commands trust a local cluster's own addresses, but not those of proxies.
    let proxies =
        Vec::from_iter(shell.cluster.list_rpc_addresses().iter().map(|address| Proxy::start(address, None)));
    let addresses = Vec::from_iter(proxies.iter().map(|proxy| proxy.address.as_str())).join(",");
    let batch = "transfer-batch --key alice --asset EUR --payment bob,10,INV-1 --payment carol";
    shell.run_text(&format!("{batch},20,INV-2 --draft paid.json"));
    for options in [format!("--rpc {addresses}"), "--trust-node".into()] {
        shell.run_text(&format!("draft submit paid.json --access-key bob {options}"));
    }
    shell.run_text(&format!("{batch},9000000,INV-3 --draft partial.json"));
    shell.assert_failure(
        &format!("draft submit partial.json --access-key bob --rpc {addresses}"),
        "index 1 with insufficient_funds",
    );
    assert_eq!(shell.read_balance("bob", "EUR"), "1000020.00");
}

#[test]
fn a_cosigner_learns_that_a_settlement_is_void_and_submits_its_replacement() {
    let shell = start_private_network(4);
    let void_settlement = |name| {
        sign_settlement(&shell, name);
        shell.run_text("transfer --key alice --to carol --amount 1 --state-dir other");
    };
    void_settlement("first.json");
    shell.assert_failure(
        "settle submit first.json --access-key bob",
        "error: transaction had no effect: superseded",
    );

    void_settlement("second.json");
    interrupt_command(&shell, "settle submit second.json --access-key bob --trust-node");
    assert_eq!(shell.run_json("resolve --key bob")[0]["status"], "superseded");

    sign_settlement(&shell, "third.json");
    interrupt_command(&shell, "settle submit third.json --access-key bob --trust-node");
    shell.run_text("settle submit third.json --access-key bob --state-dir other");
    assert_eq!(shell.run_json("resolve --key bob --cancel")[0]["status"], "applied");
    assert_eq!(shell.read_balance("bob", "EUR"), "999990.00");
}

#[test]
fn distant_validators_confirm_a_balance_whose_held_amount_changes_in_every_block() {
    let mut network = TestNetwork::new_local(4);
    network.parameters.slot_duration_ms = Some(50);
    network.tuning.rpc.access = Some(mesa_node::Access::Private);
    let shell = Shell::start_network(network);
    let proxies =
        Vec::from_iter(shell.cluster.list_rpc_addresses().iter().map(|address| Proxy::start(address, None)));
    let change_held: Alteration = |response| {
        if let Some(result) = response.get_mut("result") {
            result["value"]["held"] = json!(result["context"]["height"].to_string());
        }
    };
    let faults = Faults {
        response_alteration: Some(("getBalance", change_held)),
        delay: Duration::from_millis(100),
        ..Faults::default()
    };
    proxies.iter().for_each(|proxy| proxy.set_faults(faults));
    let addresses = Vec::from_iter(proxies.iter().map(|proxy| &*proxy.address)).join(",");
    assert!(shell.run_text(&format!("statement alice --asset USD --rpc {addresses}")).contains("1000000.00"));
}
