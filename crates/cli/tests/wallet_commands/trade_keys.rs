//! The main key revokes a trade key that keeps consuming the wallet's nonces.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use mesa_api::encoding::Base64;
use mesa_api::methods::{GetWallet, Submit};
use mesa_api::{Commitment, ReadOptions};
use mesa_client::{Client, ClientError, ClientOptions, Outcome, Wallet};
use mesa_crypto::SigningKey;
use mesa_types::*;
use tokio::runtime::Runtime;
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

async fn open_main_wallet(shell: &Shell, proxy: &Proxy) -> Wallet {
    let client = connect_client(std::slice::from_ref(&proxy.address)).await;
    let key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
    Wallet::open(client, ALICE, key).await.unwrap()
}

#[test]
fn key_change_fills_the_nonces_that_a_stopped_trade_key_leaves() {
    static TRADE_COMMAND: Mutex<Option<Command>> = Mutex::new(None);
    static PROXY: Mutex<Option<Proxy>> = Mutex::new(None);
    static TRADE_COUNT: AtomicU64 = AtomicU64::new(0);
    fn consume_nonce() {
        assert!(TRADE_COMMAND.lock().unwrap().as_mut().unwrap().output().unwrap().status.success());
        TRADE_COUNT.fetch_add(1, Ordering::SeqCst);
    }
    let (shell, runtime) = (Shell::start(1), Runtime::new().unwrap());
    *TRADE_COMMAND.lock().unwrap() = Some(set_trade_key(&shell));
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let owner = runtime.block_on(open_main_wallet(&shell, &proxy));
    (0..3).for_each(|_| consume_nonce());
    // The trade key consumes each nonce that is read, and stops once the first retry is submitted.
    proxy.alter_values("getWallet", |_| {
        let mut submissions = PROXY.lock().unwrap().as_ref().unwrap().list_parameters("submitAndWait");
        submissions.dedup_by_key(|parameters| parameters["transactions"].clone());
        if submissions.len() < 2 {
            consume_nonce();
        }
    });
    *PROXY.lock().unwrap() = Some(proxy);
    let revocation = Instruction::SetTradeKey { key: PublicKey::ZERO };
    let outcome = runtime.block_on(owner.execute_instruction(revocation, Commitment::Confirmed)).unwrap();
    // The first attempt had nonce 1, and the revocation skips twice as many as the trade key consumed.
    let expected_nonce = 1 + 3 * TRADE_COUNT.load(Ordering::SeqCst);
    assert_eq!(outcome.get_applied().and_then(|record| record.nonce), Some(expected_nonce));
}

#[test]
fn key_change_sets_the_new_key_after_its_revocation_or_reports_the_revocation() {
    static MAIN_KEY_COMMAND: Mutex<Option<Command>> = Mutex::new(None);
    static REMAINING_CONFLICT_COUNT: AtomicU64 = AtomicU64::new(0);
    let (shell, runtime) = (Shell::start(1), Runtime::new().unwrap());
    set_trade_key(&shell);
    let skip_nonce = "wallet skip-nonce --key alice --state-dir other --commitment confirmed";
    *MAIN_KEY_COMMAND.lock().unwrap() = Some(shell.build_command(skip_nonce));
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    // Each nonce that is read is consumed when it arrives; after the revocation, `REMAINING_CONFLICT_COUNT` are.
    proxy.alter_values("getWallet", |wallet| {
        let decrement = |count: u64| count.checked_sub(1);
        if !wallet["tradeKey"].is_null()
            || REMAINING_CONFLICT_COUNT.fetch_update(Ordering::SeqCst, Ordering::SeqCst, decrement).is_ok()
        {
            MAIN_KEY_COMMAND.lock().unwrap().as_mut().unwrap().output().unwrap();
        }
    });
    let key = SigningKey::from_seed([1; 32]).get_public_key();
    let command = format!("wallet set-trade-key --key alice --public-key {key} --rpc {}", proxy.address);
    let prepare_conflicts = |count| {
        shell.run_text("wallet set-trade-key --key alice --new-key trading.json");
        REMAINING_CONFLICT_COUNT.store(count, Ordering::SeqCst);
    };
    let execute_key_change = || {
        runtime.block_on(async {
            let owner = open_main_wallet(&shell, &proxy).await;
            owner.execute_instruction(Instruction::SetTradeKey { key }, Commitment::Finalized).await
        })
    };
    let read_trade_key = || shell.run_json("wallet show alice")["tradeKey"].take();

    prepare_conflicts(4);
    shell.run_text(&command);
    assert_eq!(read_trade_key(), key.to_string());
    prepare_conflicts(4);
    assert!(execute_key_change().unwrap().get_applied().is_some());
    assert_eq!(read_trade_key(), key.to_string());

    prepare_conflicts(u64::MAX);
    shell.assert_failure(&command, "revoked the trade key, but the new key is not set: superseded");
    assert!(read_trade_key().is_null());
    prepare_conflicts(u64::MAX);
    let result = execute_key_change();
    assert!(matches!(result, Err(ClientError::KeyChangeIncomplete(_))), "{result:?}");
    assert!(read_trade_key().is_null());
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

/// A revocation skips at most 16,384 nonces, because it must fill them if the trade key stops.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the trade key consumed the nonce of its revocation")]
async fn known_issue_a_trade_key_outruns_its_revocation() {
    const BURST_BATCH_COUNT: usize = 9;
    let shell = Shell::start(1);
    let client = connect_client(&shell.cluster.list_rpc_addresses()).await;
    let trade_key = SigningKey::from_seed([1; 32]);
    shell.run_text(&format!("wallet set-trade-key --key alice --public-key {}", trade_key.get_public_key()));
    let main_key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
    let owner = Wallet::open(client.clone(), ALICE, main_key).await.unwrap();
    let trader = Wallet::open(client.clone(), ALICE, trade_key).await.unwrap();
    // Each attempt arrives after 18,432 more nonces, which the doubled distance would exceed without the limit.
    let submit_after_burst = async |attempt| {
        for _ in 0..BURST_BATCH_COUNT {
            let noops = trader.sign_instructions(vec![Instruction::Noop; 2048]).await.unwrap();
            let outcomes = trader.submit_transactions(&noops, Commitment::Confirmed).await.unwrap();
            assert!(outcomes.iter().all(|outcome| outcome.get_applied().is_some()));
        }
        owner.submit_transactions(&[attempt], Commitment::Confirmed).await.unwrap().remove(0)
    };
    let revocation = Instruction::SetTradeKey { key: PublicKey::ZERO };
    let first = owner.sign_instructions([revocation]).await.unwrap().remove(0);
    assert!(submit_after_burst(first.clone()).await.get_applied().is_none());
    let retry = owner.sign_key_change_retry(&first, 1, false).await.unwrap().unwrap();
    let outcome = submit_after_burst(retry).await;
    assert!(outcome != Outcome::Superseded, "the trade key consumed the nonce of its revocation");
}
