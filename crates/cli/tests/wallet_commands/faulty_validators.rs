//! One validator of four lies, and the commands and the library act only on what a proof or the others confirm.

use std::sync::OnceLock;
use std::time::Duration;

use mesa_api::{Commitment, ErrorCode, ReadOptions, RpcError};
use mesa_client::{Client, ClientOptions, Outcome, Resolution, SignedTransaction, Wallet};
use mesa_testnet::TestNetwork;
use mesa_types::{AccountId, AssetId, Code, Envelope, Instruction, Leg, Slot, TransactionBody, WalletId};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::proxy::{Faults, Proxy, Signing};
use crate::shell::Shell;

const ALICE_EUR: AccountId = AccountId(4);
const BOB_EUR: AccountId = AccountId(7);

/// A cluster whose first listed node is `proxy`, in front of validator 0.
struct FaultyNetwork {
    shell: Shell,
    proxy: Proxy,
    addresses: Vec<String>,
}

impl FaultyNetwork {
    fn start(access: mesa_node::Access) -> Self {
        let mut network = TestNetwork::new_local(4);
        (network.parameters.slot_duration_ms, network.tuning.rpc.access) = (Some(20), Some(access));
        let shell = Shell::start_network(network);
        let mut addresses = shell.cluster.list_rpc_addresses();
        let proxy = Proxy::start(&addresses[0], None);
        addresses[0] = proxy.address.clone();
        Self { shell, proxy, addresses }
    }

    fn start_public() -> Self {
        Self::start(mesa_node::Access::Public)
    }

    fn add_addresses(&self, arguments: &str) -> String {
        format!("{arguments} --rpc {}", self.addresses.join(","))
    }

    async fn connect_client(&self) -> Client {
        Client::connect(&self.addresses, ClientOptions::default()).await.unwrap()
    }

    async fn open_wallet(&self) -> Wallet {
        let key = self.shell.cluster.get_directory().read_wallet("alice").unwrap().key;
        Wallet::open(self.connect_client().await, WalletId(1), key).await.unwrap()
    }

    /// Applies a settlement with the reference `INV-1`, which Bob sends.
    fn send_settlement(&self, legs: &str) {
        self.shell.run_text(&format!("settle create deal.json {legs} --sender bob --reference INV-1"));
        for name in ["alice", "bob"] {
            self.shell.run_text(&format!("settle sign deal.json --key {name} --yes"));
        }
        self.shell.run_text("settle submit deal.json");
    }
}

fn build_transfer(amount: u64) -> Instruction {
    Instruction::Transfer { leg: Leg { from: ALICE_EUR, to: BOB_EUR, amount }, reference: Default::default() }
}

fn replace_with_error(response: &mut Value, code: ErrorCode) {
    *response = json!({"jsonrpc": "2.0", "id": response["id"], "error": RpcError::new(code, "it is denied")});
}

fn withhold_proof(response: &mut Value) {
    replace_with_error(response, ErrorCode::Forbidden)
}

fn remove_bytes(record: &mut Value) {
    (record["transaction"], record["reference"]) = ("".into(), "".into());
    (record["wallet"], record["nonce"]) = (Value::Null, Value::Null);
}

/// Without a fee, a mint has only a credit, like a block receipt.
#[test]
fn transaction_does_not_pass_as_a_block_receipt() {
    let mut network = TestNetwork::new_local(1);
    network.parameters.min_fee = Some(0);
    let shell = Shell::start_network(network);
    let id = shell.run_json("asset mint --key operator --amount 1 --asset EUR")["id"].take();
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let command = format!("transaction {} --verify --rpc {}", id.as_str().unwrap(), proxy.address);
    shell.run_text(&command);
    proxy.alter_values("getTransaction", remove_bytes);
    shell.assert_failure(&command, "omits its bytes");
}

#[test]
fn validators_confirm_each_field_of_a_hidden_batch() {
    let network = FaultyNetwork::start(mesa_node::Access::Private);
    let command = "transfer-batch --key alice --payment bob,1,INV-1 --payment carol,2,INV-2";
    let id = serde_json::from_value(network.shell.run_json(command)["id"].take()).unwrap();
    Runtime::new().unwrap().block_on(async {
        let client = network.connect_client().await;
        client
            .add_access_key(&network.shell.cluster.get_directory().read_wallet("bob").unwrap().key, None)
            .unwrap();
        let method = mesa_api::methods::GetTransaction { id };
        let record = client.read(&method, ReadOptions::FINALIZED).await.unwrap().value.unwrap();
        assert!(record.transaction.0.is_empty());
        client.verify_record(&record).await.unwrap();
        let mut altered = [(); 4].map(|()| record.clone());
        altered[0].wallet = Some(WalletId(3));
        altered[1].nonce = Some(7);
        altered[2].reference = "OTHER".into();
        altered[3].credit_references = vec!["OTHER".into()];
        for record in altered {
            let error = client.verify_record(&record).await.unwrap_err();
            assert!(error.to_string().contains("disagree on the receipt"), "{error}");
        }
    });
}

#[test]
fn confirmed_balance_is_that_of_its_slot() {
    static OLD_RESULT: OnceLock<Value> = OnceLock::new();
    let network = FaultyNetwork::start_public();
    Runtime::new().unwrap().block_on(async {
        let wallet = network.open_wallet().await;
        let method = mesa_api::methods::GetBalance { account: ALICE_EUR };
        let old = wallet.get_client().read(&method, ReadOptions::FINALIZED).await.unwrap();
        OLD_RESULT.get_or_init(|| json!(old));
        let outcome = wallet.execute_instruction(build_transfer(5), Commitment::Finalized).await.unwrap();
        let slot: Slot = outcome.get_applied().unwrap().slot;
        let replay_balance = |_: &str, request: &mut Value| {
            (request["method"] == "getBalance").then(|| {
                let mut result = OLD_RESULT.get().unwrap().clone();
                result["context"]["slot"] = request["params"]["minContextSlot"].clone();
                json!({"jsonrpc": "2.0", "id": request["id"], "result": result})
            })
        };
        network.proxy.set_faults(Faults {
            intercept_request: Some(replay_balance),
            response_alteration: Some(("getAccountProof", withhold_proof)),
            ..Faults::default()
        });
        let (client, options) = (network.connect_client().await, ReadOptions::FINALIZED.with_min_slot(slot));
        let account = client.get_verified_balance(ALICE_EUR, options).await.unwrap().value;
        assert_eq!(account.balance, old.value.balance - 5);
    });
}

#[test]
fn failure_has_its_proven_code() {
    let network = FaultyNetwork::start_public();
    network.proxy.alter_values("submitAndWait", |results| results[0]["receipt"]["code"] = "frozen".into());
    let outcome = Runtime::new().unwrap().block_on(async {
        network.open_wallet().await.execute_instruction(build_transfer(1 << 40), Commitment::Finalized).await
    });
    assert!(
        matches!(&outcome, Ok(Outcome::Executed(record)) if record.receipt.code == Code::InsufficientFunds),
        "{outcome:?}"
    );
}

#[test]
fn stake_counts_in_the_latest_set_of_any_listed_node() {
    let mut network = FaultyNetwork::start_public();
    let shell = &network.shell;
    shell.run_text("admin propose-change change.json --delay 30m --stake 0=100 --stake 1=100");
    for index in 0..4 {
        let key = format!("mesa-data/validator-{index}/key.json");
        shell.run_text(&format!(
            "admin approve-change change.json {index}.json --validator-key {key} --allow-dominant-stake"
        ));
    }
    shell.run_text("admin submit-approvals 0.json 1.json 2.json 3.json --key carol");
    let second_proxy = Proxy::start(&network.addresses[1], None);
    network.addresses[1] = second_proxy.address.clone();
    let hide_sets = |_: &str, request: &mut Value| {
        let result = json!({"context": {"slot": 0, "height": 0, "commitment": "confirmed"}, "value": []});
        (request["method"] == "getSetProofs")
            .then(|| json!({"jsonrpc": "2.0", "id": request["id"], "result": result}))
    };
    for proxy in [&network.proxy, &second_proxy] {
        proxy.set_faults(Faults {
            intercept_request: Some(hide_sets),
            response_alteration: Some(("getAccountProof", withhold_proof)),
            alteration: Some(("getBalance", |account| account["balance"] = "1".into())),
            ..Faults::default()
        });
    }
    Runtime::new().unwrap().block_on(async {
        for address in &network.addresses[2..] {
            let client = Client::connect(&[address], ClientOptions::default()).await.unwrap();
            while client.refresh_sets().await.unwrap().get_set().number == 0 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        let client = network.connect_client().await;
        let account = client.get_verified_balance(BOB_EUR, ReadOptions::CONFIRMED).await.unwrap().value;
        assert_eq!(account.balance, 100_000_000);
        assert_eq!(client.count_required_validators().await, Ok(3));
    });
}

#[test]
fn relay_does_not_count_as_the_validator_that_it_asks() {
    let network = FaultyNetwork::start_public();
    network.send_settlement("--leg bob,alice,50,EUR --leg alice,carol,50,EUR");
    network.shell.run_text("payment cancel INV-1 --key alice");
    let relay = Proxy::start(&network.addresses[1], None);
    let addresses = [&network.proxy.address, &relay.address];
    for signing in [Signing::Relayed, Signing::Removed, Signing::UnsignedRelease] {
        let set_alteration = |method, alter: crate::proxy::Alteration| {
            network.proxy.alter_values(method, alter);
            relay.set_faults(Faults { alteration: Some((method, alter)), signing, ..Faults::default() });
        };
        set_alteration("getPayments", |items| items[0]["record"]["code"] = json!("applied"));
        let command = format!("payment status INV-1 --key alice --rpc {},{}", addresses[0], addresses[1]);
        network.shell.assert_failure(&command, "1 of the listed validators confirm it, expected 2");
        set_alteration("getHistory", |page| page["items"] = json!([]));
        Runtime::new().unwrap().block_on(async {
            let client = Client::connect(&addresses, ClientOptions::default()).await.unwrap();
            let method = mesa_api::methods::GetHistory {
                account: ALICE_EUR,
                min_height: None,
                max_height: None,
                oldest_first: true,
                cursor: None,
                limit: None,
            };
            let is_empty = async |connection: mesa_client::Connection| {
                Ok(connection.read(&method, ReadOptions::FINALIZED).await?.value.items.is_empty())
            };
            let error = client.confirm_by_stake("that the history is empty", is_empty).await.unwrap_err();
            assert!(error.to_string().contains("1 of the listed validators confirm it"), "{error}");
        });
    }
    assert_eq!(network.shell.read_balance("carol", "EUR"), "1000050.00");
}

#[test]
fn validator_of_a_release_without_signed_responses_needs_trust() {
    let network = FaultyNetwork::start(mesa_node::Access::Private);
    network.proxy.set_faults(Faults { signing: Signing::UnsignedRelease, ..Faults::default() });
    network.shell.write_file("rows.csv", "wallet,amount,asset,reference\n3,50,EUR,INV-1\n");
    let command = format!("payout rows.csv --key alice --rpc {}", network.addresses[..2].join(","));
    network.shell.assert_failure(&command, "list more validators of a release after 0.4.0");
    assert_eq!(network.shell.run_json(&format!("{command} --trust-node"))["paid"], 1);
}

#[test]
fn commands_use_other_nodes_after_a_wrong_account() {
    let network = FaultyNetwork::start_public();
    let alterations: [crate::proxy::Alteration; 3] = [
        |wallet| wallet["accounts"][1]["id"] = 1.into(),
        |wallet| wallet["accounts"].as_array_mut().unwrap().truncate(1),
        |wallet| wallet["accounts"][1]["isFrozen"] = true.into(),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        network.proxy.alter_values("getWallet", alter);
        network.shell.write_file("rows.csv", format!("wallet,amount,asset,reference\n2,1,EUR,INV-{index}\n"));
        for command in [
            "hold place --key alice --to bob --asset EUR --amount 1 --expires-in 1h",
            &format!("hold capture --key bob --from alice --id {}", 2 * index),
            "transfer --key alice --to bob --asset EUR --amount 1",
            &format!("payout rows.csv --key alice --id {index}"),
        ] {
            network.shell.run_text(&network.add_addresses(command));
        }
    }
    assert_eq!(network.shell.read_balance("bob", "EUR"), "1000009.00");
}

#[test]
fn omitted_trade_sequence_comes_from_another_node() {
    let network = FaultyNetwork::start_public();
    network.shell.run_text("keygen trading.json");
    network.shell.run_text("wallet set-trade-key --key alice --new-key trading.json");
    network.shell.run_text("order deposit --key alice --amount 5000");
    network.proxy.alter_values("getAccountProof", |proof| proof["tradeSequence"] = Value::Null);
    for price in [400, 401] {
        let command = format!("order place --key trading.json --side buy --quantity 1 --price {price}");
        network.shell.run_text(&network.add_addresses(&command));
    }
}

#[test]
fn confirmed_read_waits_for_no_overstated_outcome_slot() {
    const SLOT_OFFSET: u64 = 1_000_000;
    let shell = Shell::start(1);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let overstate_slot = |response: &mut Value| {
        let slot = &mut response["result"]["context"]["slot"];
        *slot = (slot.as_u64().unwrap() + SLOT_OFFSET).into();
    };
    proxy.set_faults(Faults {
        response_alteration: Some(("submitAndWait", overstate_slot)),
        ..Faults::default()
    });
    Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&[&proxy.address], ClientOptions::default()).await.unwrap();
        let key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
        let wallet = Wallet::open(client.clone(), WalletId(1), key).await.unwrap();
        wallet.execute_instruction(build_transfer(5), Commitment::Confirmed).await.unwrap();
        client.read(&mesa_api::methods::GetSlot {}, ReadOptions::CONFIRMED).await.unwrap();
    });
    let parameters = proxy.list_parameters("getSlot");
    assert!(parameters.iter().all(|request| request["minContextSlot"].as_u64() < Some(SLOT_OFFSET)));
}

#[test]
fn drafts_take_the_proven_nonce() {
    let network = FaultyNetwork::start_public();
    network.proxy.alter_values("getWallet", |wallet| wallet["nonce"] = 1.into());
    for command in [
        "transfer --key alice --to bob --amount 5 --draft transfer.json",
        "settle create deal.json --leg alice,bob,5,EUR",
    ] {
        network.shell.run_text(&network.add_addresses(command));
    }
    network.shell.run_text("settle sign deal.json --key alice --yes");
    network.shell.run_text("wallet skip-nonce --key alice");
    for command in ["draft submit transfer.json", "settle submit deal.json"] {
        network.shell.assert_failure(command, "superseded");
    }
}

#[test]
fn capture_of_a_whole_hold_needs_its_confirmed_amount() {
    let network = FaultyNetwork::start_public();
    network.shell.run_text("hold place --key alice --to bob --asset EUR --amount 100 --expires-in 48h");
    network.shell.run_text("hold extend --key alice --to bob --id 0 --add 800");
    network.shell.run_text("hold place --key alice --to bob --asset EUR --amount 100 --expires-in 48h");
    network.proxy.alter_values("getHolds", |page| {
        page["items"].as_array_mut().unwrap().iter_mut().for_each(|hold| hold["amount"] = "10000".into())
    });
    let command = network.add_addresses("hold capture --key bob --from alice");
    network.shell.assert_failure(&format!("{command} --id 0"), "pass --amount");
    network.shell.run_text(&format!("{command} --id 2"));
    assert_eq!(network.shell.read_balance("bob", "EUR"), "1000100.00");
}

#[test]
fn wallet_opens_with_a_proven_nonce_key_and_fee_account() {
    let network = FaultyNetwork::start_public();
    let alterations: [crate::proxy::Alteration; 4] = [
        |wallet| wallet["nonce"] = 1_000_000.into(),
        |wallet| wallet["accounts"][0]["id"] = 0.into(),
        |wallet| wallet["accounts"] = json!([]),
        |wallet| wallet["key"] = "11".repeat(32).into(),
    ];
    for (nonce, alteration) in (0..).zip(alterations) {
        network.proxy.alter_values("getWallet", alteration);
        Runtime::new().unwrap().block_on(async {
            let mut wallet = network.open_wallet().await;
            let transactions = wallet.sign_instructions([build_transfer(5)]).await.unwrap();
            let Envelope { nonce: actual, fee_account, .. } = transactions[0].envelope;
            assert_eq!((actual, fee_account), (nonce, AccountId(3)));
            wallet.submit_transactions(&transactions, Commitment::Finalized).await.unwrap();
            let key = network.shell.cluster.get_directory().read_wallet("bob").unwrap().key;
            wallet.set_sponsor(WalletId(2), Some(key)).await.unwrap();
            let sponsored = wallet.sign_instructions([build_transfer(5)]).await.unwrap();
            assert_eq!(sponsored[0].envelope.fee_account, AccountId(6));
        });
    }
}

#[test]
fn expired_transaction_with_a_far_nonce_resolves_without_a_noop() {
    let network = FaultyNetwork::start_public();
    Runtime::new().unwrap().block_on(async {
        let wallet = network.open_wallet().await;
        let (client, key) =
            (wallet.get_client(), network.shell.cluster.get_directory().read_wallet("alice").unwrap().key);
        let (chain_id, expiry_slot) =
            (client.get_genesis().chain_id, client.read_bounded_slot().await.unwrap());
        let envelope = Envelope {
            wallet: WalletId(1),
            nonce: 1_000_000,
            expiry: expiry_slot.into(),
            fee: 1,
            fee_account: AccountId(3),
        };
        let body = TransactionBody::new(envelope, Default::default(), build_transfer(5));
        let (_, bytes) = body.encode_signed(&chain_id, |_, id| key.authorize_transaction(id));
        let stored = SignedTransaction::decode(&chain_id, bytes.into()).unwrap();
        let resolution = wallet.resolve_transaction(&stored, Commitment::Finalized).await.unwrap();
        assert!(matches!(resolution, Resolution::Expired(_)), "{resolution:?}");
        let outcome = wallet.execute_instruction(build_transfer(5), Commitment::Finalized).await.unwrap();
        assert_eq!(outcome.get_applied().unwrap().nonce, Some(0));
    });
}

#[test]
fn verified_reads_ask_other_nodes_after_a_denial() {
    let network = FaultyNetwork::start_public();
    let id = network.shell.run_json("transfer --key alice --to bob --amount 5")["id"].take();
    let id = serde_json::from_value(id).unwrap();
    let deny_proofs = |_: &str, request: &mut Value| {
        let mut response = json!({"id": request["id"]});
        replace_with_error(&mut response, ErrorCode::NotFound);
        request["method"].as_str().unwrap().ends_with("Proof").then_some(response)
    };
    network.proxy.set_faults(Faults { intercept_request: Some(deny_proofs), ..Faults::default() });
    Runtime::new().unwrap().block_on(async {
        let client = network.connect_client().await;
        assert_eq!(client.get_verified_receipt(id, ReadOptions::FINALIZED).await.unwrap().value.id, id);
        assert_ne!(client.get_active_address(), network.proxy.address);
        let account = network.connect_client().await.get_verified_account(WalletId(2), AssetId(1)).await;
        assert_eq!(account.unwrap().id, BOB_EUR);
        network.connect_client().await.verify_owners(&[(BOB_EUR, WalletId(2), AssetId(1))]).await.unwrap();
    });
}

#[test]
fn resolution_leaves_a_node_that_forges_outcomes() {
    static CHAIN_ID: OnceLock<mesa_types::ChainId> = OnceLock::new();
    static SLOT: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(1);
    let network = FaultyNetwork::start_public();
    let forge_outcome = |_: &str, request: &mut Value| {
        if request["method"] != "submitAndWait" {
            return None;
        }
        let bytes: mesa_api::encoding::Base64 =
            serde_json::from_value(request["params"]["transactions"][0].clone()).unwrap();
        let id = SignedTransaction::decode(CHAIN_ID.get().unwrap(), bytes.0).unwrap().id;
        let slot = SLOT.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let fee = json!({"type": "fee", "account": 3, "amount": "1", "balance": "0", "isHidden": true});
        let record = json!({
            "id": id, "status": "executed", "slot": slot, "height": slot, "timestampMs": 0, "entryIndex": 0,
            "commitment": "finalized", "wallet": 1, "nonce": 0, "reference": "", "transaction": "",
            "receipt": {"id": id, "code": "applied", "index": 0, "events": [fee]},
        });
        let context = json!({"slot": slot, "height": slot, "commitment": "finalized"});
        Some(
            json!({"jsonrpc": "2.0", "id": request["id"], "result": {"context": context, "value": [record]}}),
        )
    };
    network.proxy.set_faults(Faults {
        intercept_request: Some(forge_outcome),
        dropped_method: Some("submitAndWait"),
        ..Faults::default()
    });
    Runtime::new().unwrap().block_on(async {
        let wallet = network.open_wallet().await;
        CHAIN_ID.get_or_init(|| wallet.get_client().get_genesis().chain_id);
        let transaction = wallet.sign_instructions([build_transfer(5)]).await.unwrap().remove(0);
        let resolution = wallet.resolve_transaction(&transaction, Commitment::Finalized).await.unwrap();
        let balance =
            wallet.get_client().get_verified_balance(BOB_EUR, ReadOptions::FINALIZED).await.unwrap();
        assert_eq!(balance.value.balance, 100_000_000 + 5 * u64::from(resolution.is_applied()));
        // The transaction and one `noop`.
        assert!(network.proxy.list_parameters("submitAndWait").len() <= 2);
    });
}

#[test]
fn confirmed_read_of_a_lagging_node_includes_the_latest_outcome() {
    let shell = Shell::start(1);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let report_old_state = |_: &str, request: &mut Value| {
        let result = json!({"context": {"slot": 3, "height": 0, "commitment": "confirmed"}, "value": null});
        let is_unbounded =
            request["method"] == "getTransaction" && request["params"]["minContextSlot"].is_null();
        is_unbounded.then(|| json!({"jsonrpc": "2.0", "id": request["id"], "result": result}))
    };
    proxy.set_faults(Faults { intercept_request: Some(report_old_state), ..Faults::default() });
    Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&[&proxy.address], ClientOptions::default()).await.unwrap();
        let key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
        let wallet = Wallet::open(client.clone(), WalletId(1), key).await.unwrap();
        let outcome = wallet.execute_instruction(build_transfer(5), Commitment::Confirmed).await.unwrap();
        let method = mesa_api::methods::GetTransaction { id: outcome.get_applied().unwrap().receipt.id };
        assert!(client.read(&method, ReadOptions::CONFIRMED).await.unwrap().value.is_some());
    });
}

#[test]
fn verified_account_has_a_confirmed_balance() {
    let network = FaultyNetwork::start_public();
    Runtime::new().unwrap().block_on(async {
        let read_account = async || {
            network.connect_client().await.get_verified_account(WalletId(1), AssetId(1)).await.unwrap()
        };
        let expected = read_account().await;
        let deny_proof = |_: &str, request: &mut Value| {
            (request["method"] == "getAccountProof").then(|| {
                let mut response = request.clone();
                withhold_proof(&mut response);
                response
            })
        };
        let forge_balance =
            |response: &mut Value| response["result"]["value"]["accounts"][1]["balance"] = "999".into();
        network.proxy.set_faults(Faults {
            intercept_request: Some(deny_proof),
            response_alteration: Some(("getWallet", forge_balance)),
            ..Faults::default()
        });
        assert_eq!(read_account().await, expected);
    });
}

#[test]
fn capture_takes_no_reference_of_another_wallets_hold() {
    let network = FaultyNetwork::start_public();
    for (payer, reference) in [("alice", "HOTEL-7"), ("carol", "ORDER-666")] {
        network.shell.run_text(&format!(
            "hold place --key {payer} --to bob --asset EUR --amount 9 --expires-in 1h --reference {reference}"
        ));
    }
    // Only the lookup of the placement asks for one account.
    network.proxy.alter_values("getBalances", |accounts| {
        if let [account] = &mut accounts.as_array_mut().unwrap()[..] {
            account["wallet"] = 3.into();
        }
    });
    let command = "hold capture --key bob --from alice --id 0 --amount 4 --keep-remainder";
    assert_eq!(network.shell.run_json(&network.add_addresses(command))["record"]["reference"], "HOTEL-7");
}

#[test]
fn verified_transaction_and_report_have_the_proven_payee_and_asset() {
    let network = FaultyNetwork::start_public();
    let command = "transfer --key alice --to carol --asset ACME --amount 1000";
    let id = network.shell.run_json(command)["id"].as_str().unwrap().to_owned();
    let alterations: [(_, crate::proxy::Alteration); 2] = [
        ("getBalances", |accounts| {
            for account in accounts.as_array_mut().unwrap() {
                (account["wallet"], account["asset"]) = (2.into(), 1.into());
            }
        }),
        ("getAssets", |assets| assets[2]["symbol"] = "GOLD".into()),
    ];
    for (method, alter) in alterations {
        network.proxy.alter_values(method, alter);
        for command in [&format!("transaction {id} --verify"), command] {
            let text = network.shell.run_text(&network.add_addresses(command));
            assert!(text.contains("credit 1000 ACME: wallet 3"), "{text}");
        }
    }
}
