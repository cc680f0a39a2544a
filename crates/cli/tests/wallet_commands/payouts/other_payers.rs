//! A payout beside a program that pays from the same wallet.

use std::collections::BTreeMap;
use std::sync::Mutex;

use mesa_api::Commitment;
use mesa_api::encoding::Base64;
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_crypto::SigningKey;
use mesa_types::{Instruction, Transaction, WalletId};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::write_list;
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

/// The key of each other payer that has not sent yet, by the address of its validator.
static PAYER_KEYS: Mutex<BTreeMap<String, SigningKey>> = Mutex::new(BTreeMap::new());

/// Executes the other payer's transaction before `request` submits one with the same nonce.
fn supersede_second_row(address: &str, request: &mut Value) -> Option<Value> {
    let Base64(bytes) = serde_json::from_value(request["params"]["transactions"][0].clone()).ok()?;
    Transaction::decode(&bytes).ok().filter(|transaction| transaction.body.envelope.nonce == 1)?;
    let key = PAYER_KEYS.lock().unwrap().remove(address)?;
    let consume_nonce = async {
        let client = Client::connect(&[address], ClientOptions::default()).await?;
        let wallet = Wallet::open(client, WalletId(1), key).await?;
        wallet.execute_instruction(Instruction::Noop, Commitment::Confirmed).await
    };
    // This thread runs the proxy's runtime, so it cannot run another one.
    std::thread::scope(|scope| {
        drop(scope.spawn(|| Runtime::new().unwrap().block_on(consume_nonce).unwrap()))
    });
    None
}

/// Returns the summary of a payout of two rows, whose second nonce another payer consumes.
fn run_superseded_payout(shell: &Shell) -> Value {
    let address = shell.cluster.get_rpc_address(0);
    let proxy = Proxy::start(&address, None);
    PAYER_KEYS
        .lock()
        .unwrap()
        .insert(address, shell.cluster.get_directory().read_wallet("alice").unwrap().key);
    proxy.set_faults(Faults { intercept_request: Some(supersede_second_row), ..Faults::default() });
    write_list(shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    let command = format!("payout pay.csv --key alice --output json --rpc {}", proxy.address);
    serde_json::from_slice(&shell.build_command(&command).output().unwrap().stdout).unwrap()
}

#[test]
fn stopped_payout_reports_the_total_that_it_paid() {
    let shell = Shell::start(1);
    let summary = run_superseded_payout(&shell);
    // A stopped payout does not wait for finality.
    let balances = shell.run_json("balance bob --asset EUR --commitment confirmed");
    assert_eq!(balances["accounts"][0]["balance"], "1000001.00");
    assert_eq!(
        json!([summary["paid"], summary["totals"], summary["fees"]]),
        json!([1, ["1.00 EUR"], "0.01 USD"])
    );
}

#[test]
#[should_panic(expected = "another payer has stopped the payout")]
fn known_issue_another_payer_on_the_wallet_stops_a_payout() {
    assert_eq!(run_superseded_payout(&Shell::start(1))["paid"], 2, "another payer has stopped the payout");
}
