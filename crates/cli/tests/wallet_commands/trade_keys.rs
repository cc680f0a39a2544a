//! The main key revokes a trade key that keeps consuming the wallet's nonces.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use mesa_api::encoding::Base64;
use mesa_api::methods::{GetWallet, Submit};
use mesa_api::{Commitment, ReadOptions};
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_crypto::SigningKey;
use mesa_types::*;
use tokio::task::JoinSet;

use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const ALICE: WalletId = WalletId(1);
/// The trade key keeps this many nonces pending on each validator.
const BACKLOG_COUNT: u64 = 200;

async fn connect_client(addresses: &[String]) -> Client {
    Client::connect(addresses, ClientOptions::default()).await.unwrap()
}

/// Keeps the next nonces pending on the validator at `address`, and stores the wallet's nonce in `chain_nonce`.
async fn send_noops(address: String, key: SigningKey, chain_nonce: Arc<AtomicU64>) {
    let client = connect_client(&[address]).await;
    let chain_id = client.get_genesis().chain_id;
    loop {
        let Ok(info) = client.read(&GetWallet { wallet: ALICE }, ReadOptions::CONFIRMED).await else {
            continue;
        };
        let (next_nonce, fee_account) = (info.value.nonce, info.value.find_account(AssetId::FEE).unwrap().id);
        chain_nonce.fetch_max(next_nonce, Ordering::Relaxed);
        let sign_noop = |nonce| {
            let envelope =
                Envelope { wallet: ALICE, nonce, expiry_slot: Slot(u64::MAX), fee: 1, fee_account };
            let body = TransactionBody::new(envelope, ShortList::default(), Instruction::Noop);
            Base64(body.encode_signed(&chain_id, |_, id| key.authorize_transaction(id)).1.into())
        };
        let transactions = (next_nonce..next_nonce + BACKLOG_COUNT).map(sign_noop).collect();
        client.call(&Submit { transactions }).await.ok();
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Sets a new trade key, and returns once its tasks have consumed several backlogs.
async fn start_trade_key(shell: &Shell, seed: u8) -> JoinSet<()> {
    let (key, addresses) = (SigningKey::from_seed([seed; 32]), shell.cluster.list_rpc_addresses());
    shell.run_text(&format!("wallet set-trade-key --key alice --public-key {}", key.get_public_key()));
    let end_nonce = shell.run_json("wallet show alice")["nonce"].as_u64().unwrap() + 3 * BACKLOG_COUNT;
    let chain_nonce = Arc::new(AtomicU64::new(0));
    let tasks =
        addresses.into_iter().map(|address| send_noops(address, key.clone(), chain_nonce.clone())).collect();
    let wait_for_nonce = async {
        while chain_nonce.load(Ordering::Relaxed) < end_nonce {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait_for_nonce).await.unwrap();
    tasks
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn commands_and_the_client_revoke_a_trade_key_that_fills_nonces_on_every_validator() {
    let shell = Shell::start(4);
    let client = connect_client(&shell.cluster.list_rpc_addresses()).await;
    let assert_last_transaction = async |record: mesa_api::TransactionRecord| {
        let options = ReadOptions::CONFIRMED.with_min_slot(Slot(record.slot.0 + 16));
        let info = client.read(&GetWallet { wallet: ALICE }, options).await.unwrap().value;
        assert_eq!((info.trade_key, info.nonce), (None, record.nonce.unwrap() + 1));
    };
    let tasks = start_trade_key(&shell, 1).await;
    let key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
    let wallet = Wallet::open(client.clone(), ALICE, key).await.unwrap();
    let revocation = Instruction::SetTradeKey { key: PublicKey::ZERO };
    let outcome = wallet.execute_instruction(revocation, Commitment::Confirmed).await.unwrap();
    assert_last_transaction(outcome.get_applied().unwrap_or_else(|| panic!("{outcome}")).clone()).await;
    drop(tasks);
    let (tasks, key) = (start_trade_key(&shell, 4).await, SigningKey::from_seed([5; 32]).get_public_key());
    let outcome =
        wallet.execute_instruction(Instruction::SetTradeKey { key }, Commitment::Finalized).await.unwrap();
    assert!(outcome.get_applied().is_some(), "{outcome}");
    assert_eq!(shell.run_json("wallet show alice")["tradeKey"], key.to_string());
    drop(tasks);
    shell.run_text("keygen alice-2.json");
    for (seed, command) in [(2, "revoke-trade-key"), (3, "rotate-key --new-key alice-2.json")] {
        let _tasks = start_trade_key(&shell, seed).await;
        let mut report = shell.run_json(&format!("wallet {command} --key alice"));
        assert_last_transaction(serde_json::from_value(report["record"].take()).unwrap()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_change_fills_the_nonces_that_a_stopped_trade_key_leaves() {
    let (shell, trade_key) = (Shell::start(1), SigningKey::from_seed([1; 32]));
    shell.run_text(&format!("wallet set-trade-key --key alice --public-key {}", trade_key.get_public_key()));
    let client = connect_client(&shell.cluster.list_rpc_addresses()).await;
    let key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
    let owner = Wallet::open(client.clone(), ALICE, key).await.unwrap();
    let trader = Wallet::open(client, ALICE, trade_key).await.unwrap();
    let revocation = Instruction::SetTradeKey { key: PublicKey::ZERO };
    let first = owner.sign_instructions([revocation]).await.unwrap().remove(0);
    let noops = trader.sign_instructions(vec![Instruction::Noop; 5]).await.unwrap();
    trader.submit_transactions(&noops, Commitment::Confirmed).await.unwrap();
    let retry = owner.sign_key_change_retry(&first, 1, false).await.unwrap().unwrap();
    let outcome = owner.submit_transactions(&[retry], Commitment::Confirmed).await.unwrap().remove(0);
    assert_eq!(outcome.get_applied().and_then(|record| record.nonce), Some(16));
}

/// Gives Alice the trade key `trading.json`, and returns the command that consumes one nonce with it.
fn set_trade_key(shell: &Shell) -> Command {
    shell.run_text("keygen trading.json");
    shell.run_text("keygen new.json");
    shell.run_text("wallet set-trade-key --key alice --new-key trading.json");
    shell.build_command("wallet skip-nonce --key trading.json --state-dir other --commitment confirmed")
}

#[test]
fn key_change_skips_only_nonces_that_half_of_the_fee_funds_pay_for() {
    static TRADE_COMMAND: Mutex<Option<Command>> = Mutex::new(None);
    static BURST_COUNTS: Mutex<Vec<usize>> = Mutex::new(Vec::new());
    *BURST_COUNTS.lock().unwrap() = vec![1, 5];
    let shell = Shell::start(1);
    *TRADE_COMMAND.lock().unwrap() = Some(set_trade_key(&shell));
    shell.run_text("transfer --key alice --to bob --amount 999999.86");
    assert_eq!(shell.read_balance("alice", "USD"), "0.12");
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    // The first two nonces that the command reads are stale by 5 and by 1 when they arrive.
    proxy.alter_values("getWallet", |wallet| {
        if wallet["id"] == ALICE.0 {
            for _ in 0..BURST_COUNTS.lock().unwrap().pop().unwrap_or(0) {
                TRADE_COMMAND.lock().unwrap().as_mut().unwrap().output().unwrap();
            }
        }
    });
    shell.run_text(&format!("wallet rotate-key --key alice --new-key new.json --rpc {}", proxy.address));
    // Two `noop`s, the revocation and the rotation.
    assert_eq!(shell.read_balance("1", "USD"), "0.02");
    shell.run_text("wallet skip-nonce --key new.json");
}

#[test]
fn interrupted_key_change_leaves_only_a_revocation_that_resolves_without_fees() {
    static TRADE_COMMAND: Mutex<Option<Command>> = Mutex::new(None);
    let shell = Shell::start(1);
    *TRADE_COMMAND.lock().unwrap() = Some(set_trade_key(&shell));
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    // Each nonce that a command reads is consumed when it arrives.
    let consume_nonce = |_: &mut serde_json::Value| {
        TRADE_COMMAND.lock().unwrap().as_mut().unwrap().output().unwrap();
    };
    let faults = Faults { alteration: Some(("getWallet", consume_nonce)), ..Faults::default() };
    proxy.set_faults(Faults { dropped_method: Some("submit"), ..faults });
    let rotation = format!("wallet rotate-key --key alice --new-key new.json --rpc {}", proxy.address);
    let mut child = shell.build_command(&rotation).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let has_revocation = lines.any(|line| line.contains("revoking the trade key first"));
    assert!(has_revocation && lines.next().unwrap().starts_with("Submitting"));
    child.kill().unwrap();
    child.wait().unwrap();
    let earlier = shell.run_json("wallet show alice");
    let nonce = shell.run_json("wallet revoke-trade-key --key alice")["record"]["nonce"].as_u64().unwrap();
    let output = shell.run_text("resolve --key alice");
    assert!(output.contains("it has expired") && output.contains("the new key is not set"), "{output}");
    let later = shell.run_json("wallet show alice");
    assert_eq!((&later["key"], later["nonce"].as_u64()), (&earlier["key"], Some(nonce + 1)));

    shell.run_text("wallet set-trade-key --key alice --new-key trading.json");
    proxy.set_faults(faults);
    let key = SigningKey::from_seed([1; 32]).get_public_key();
    shell.run_text(&format!("wallet set-trade-key --key alice --public-key {key} --rpc {}", proxy.address));
    assert_eq!(shell.run_json("wallet show alice")["tradeKey"], key.to_string());
}
