//! One validator of four lies, and the commands and the library act only on what a proof or the others confirm.

use std::sync::OnceLock;

use mesa_api::{Commitment, ErrorCode, ReadOptions, RpcError};
use mesa_client::{Client, ClientOptions, Outcome, Wallet};
use mesa_testnet::TestNetwork;
use mesa_types::{AccountId, Code, Instruction, Leg, Slot, WalletId};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::proxy::{Faults, Proxy};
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
        (network.parameters.slot_duration_ms, network.tuning.rpc.access) = (Some(20), access);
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

#[test]
fn payout_ignores_a_reference_without_the_transactions_bytes() {
    let network = FaultyNetwork::start_public();
    network.send_settlement("--leg alice,bob,50,EUR");
    network.shell.write_file("rows.csv", "wallet,amount,asset,reference\n2,50,EUR,INV-1\n");
    network.proxy.alter_values("getHistory", |page| {
        for record in page["items"].as_array_mut().unwrap() {
            remove_bytes(record);
            record["creditReferences"] = json!(["OTHER"]);
        }
    });
    let report = network.shell.run_json(&network.add_addresses("payout rows.csv --key alice --skip-paid"));
    assert_eq!(report["already_paid"], 1);
    assert_eq!(network.shell.read_balance("bob", "EUR"), "1000050.00");
}

#[test]
fn payout_keeps_a_leg_that_only_other_nodes_list() {
    let network = FaultyNetwork::start_public();
    network.send_settlement("--leg bob,alice,50,EUR --leg alice,carol,50,EUR --leg alice,carol,9,USD");
    network.shell.write_file("rows.csv", "wallet,amount,asset,reference\n3,50,EUR,INV-1\n3,9,USD,INV-1\n");
    let omit_eur_history = |_: &str, request: &mut Value| {
        (request["method"] == "getHistory" && request["params"]["account"] == ALICE_EUR.0).then(|| {
            let context = json!({"slot": u32::MAX, "height": u32::MAX, "commitment": "finalized"});
            let result = json!({"context": context, "value": {"items": [], "nextCursor": null}});
            json!({"jsonrpc": "2.0", "id": request["id"], "result": result})
        })
    };
    network.proxy.set_faults(Faults { intercept_request: Some(omit_eur_history), ..Faults::default() });
    let report = network.shell.run_json(&network.add_addresses("payout rows.csv --key alice --skip-paid"));
    assert_eq!(report["already_paid"], 2);
    assert_eq!(network.shell.read_balance("carol", "EUR"), "1000050.00");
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
        client.add_access_key(&network.shell.cluster.get_directory().read_wallet("bob").unwrap().key, None);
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
