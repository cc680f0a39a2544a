//! The main key revokes a trade key that keeps consuming nonces.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use mesa_api::encoding::Base64;
use mesa_api::methods::{GetWallet, Submit};
use mesa_api::{Commitment, ReadOptions};
use mesa_client::{Client, ClientError, ClientOptions, Outcome, Resolution, Revocation, Wallet};
use mesa_crypto::SigningKey;
use mesa_types::*;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use crate::freezes::start_version_4;
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const ALICE: WalletId = WalletId(1);
/// The trade key keeps this many nonces pending on each validator.
const BACKLOG_COUNT: u64 = 200;

async fn connect_client(addresses: &[String]) -> Client {
    Client::connect(addresses, ClientOptions::default()).await.unwrap()
}

/// Keeps the next nonces pending on the validator at `address`, and stores the wallet's nonce in `chain_nonce`.
async fn send_noops(address: String, key: SigningKey, is_granted: bool, chain_nonce: Arc<AtomicU64>) {
    let client = connect_client(&[address]).await;
    let chain_id = client.get_genesis().chain_id;
    loop {
        let Ok(info) = client.read(&GetWallet { wallet: ALICE }, ReadOptions::CONFIRMED).await else {
            continue;
        };
        let (next_nonce, fee_account) =
            (info.value.get_nonce(is_granted), info.value.find_account(AssetId::FEE).unwrap().id);
        chain_nonce.fetch_max(next_nonce, Ordering::Relaxed);
        let sign_noop = |nonce| {
            let envelope =
                Envelope { wallet: ALICE, nonce, expiry: Slot(u64::MAX).into(), fee: 1, fee_account };
            let body = TransactionBody::new(envelope, ShortList::default(), Instruction::Noop);
            Base64(body.encode_signed(&chain_id, |_, id| key.authorize_transaction(id)).1.into())
        };
        let transactions = (next_nonce..next_nonce + BACKLOG_COUNT).map(sign_noop).collect();
        client.call(&Submit { transactions }).await.ok();
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn set_public_trade_key(shell: &Shell, key: &SigningKey, is_granted: bool) {
    let option = if is_granted { "" } else { " --shared-nonces" };
    shell
        .run_text(&format!("wallet set-trade-key --key alice --public-key {}{option}", key.get_public_key()));
}

/// Sets a new trade key, and returns once its tasks have consumed several backlogs.
async fn start_trade_key(shell: &Shell, seed: u8, is_granted: bool) -> JoinSet<()> {
    let (key, addresses) = (SigningKey::from_seed([seed; 32]), shell.cluster.list_rpc_addresses());
    set_public_trade_key(shell, &key, is_granted);
    let info: mesa_api::WalletInfo = serde_json::from_value(shell.run_json("wallet show alice")).unwrap();
    assert_eq!(info.is_trade_key_granted, is_granted);
    let end_nonce = info.get_nonce(is_granted) + 3 * BACKLOG_COUNT;
    let chain_nonce = Arc::new(AtomicU64::new(0));
    let tasks = addresses
        .into_iter()
        .map(|address| send_noops(address, key.clone(), is_granted, chain_nonce.clone()))
        .collect();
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
    let assert_revoked = async |record: &mesa_api::TransactionRecord| {
        let options = ReadOptions::CONFIRMED.with_min_slot(Slot(record.slot.0 + 16));
        let (info, nonce) =
            (client.read(&GetWallet { wallet: ALICE }, options).await.unwrap().value, record.nonce.unwrap());
        assert_eq!((info.trade_key, info.get_nonce(is_trade_nonce(nonce))), (None, nonce + 1));
    };
    for is_granted in [false, true] {
        let tasks = start_trade_key(&shell, 1, is_granted).await;
        let key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
        let wallet = Wallet::open(client.clone(), ALICE, key).await.unwrap();
        let revocation = Instruction::SetTradeKey { key: PublicKey::ZERO };
        let outcome = wallet.execute_instruction(revocation, Commitment::Confirmed).await.unwrap();
        assert_revoked(outcome.get_applied().unwrap_or_else(|| panic!("{outcome}"))).await;
        drop(tasks);
        let (tasks, key) =
            (start_trade_key(&shell, 4, is_granted).await, SigningKey::from_seed([5; 32]).get_public_key());
        wallet.refresh_nonce(ReadOptions::CONFIRMED).await.unwrap();
        let outcome = wallet
            .execute_instruction(Instruction::SetTradeKey { key }, Commitment::Finalized)
            .await
            .unwrap();
        assert!(outcome.get_applied().is_some(), "{outcome}");
        assert_eq!(shell.run_json("wallet show alice")["tradeKey"], key.to_string());
        drop(tasks);
    }
    shell.run_text("keygen alice-2.json");
    for (seed, is_granted, command) in [
        (6, true, "revoke-trade-key"),
        (2, false, "revoke-trade-key"),
        (3, false, "rotate-key --new-key alice-2.json"),
    ] {
        let _tasks = start_trade_key(&shell, seed, is_granted).await;
        let mut report = shell.run_json(&format!("wallet {command} --key alice"));
        assert_revoked(&serde_json::from_value(report["record"].take()).unwrap()).await;
    }
}

async fn open_main_wallet(shell: &Shell, proxy: &Proxy) -> Wallet {
    let client = connect_client(std::slice::from_ref(&proxy.address)).await;
    let key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
    Wallet::open(client, ALICE, key).await.unwrap()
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
    proxy.alter_values("getAccountProof", |proof| {
        let record: mesa_api::encoding::Base64 =
            serde_json::from_value(proof["owner"]["record"].clone()).unwrap();
        let has_trade_key = record.0[32..64] != [0; 32];
        let decrement = |count: u64| count.checked_sub(1);
        if has_trade_key
            || REMAINING_CONFLICT_COUNT.fetch_update(Ordering::SeqCst, Ordering::SeqCst, decrement).is_ok()
        {
            MAIN_KEY_COMMAND.lock().unwrap().as_mut().unwrap().output().unwrap();
        }
    });
    let key = SigningKey::from_seed([1; 32]).get_public_key();
    let command = format!("wallet set-trade-key --key alice --public-key {key} --rpc {}", proxy.address);
    let prepare_conflicts = |count| {
        shell.run_text("wallet set-trade-key --key alice --new-key trading.json --shared-nonces");
        REMAINING_CONFLICT_COUNT.store(count, Ordering::SeqCst);
    };
    let execute_key_change = || {
        runtime.block_on(async {
            let owner = open_main_wallet(&shell, &proxy).await;
            owner.execute_instruction(Instruction::SetTradeKey { key }, Commitment::Finalized).await
        })
    };
    let read_trade_key = || shell.run_json("wallet show alice")["tradeKey"].take();

    prepare_conflicts(0);
    shell.run_text(&command);
    assert_eq!(read_trade_key(), key.to_string());
    prepare_conflicts(0);
    assert!(execute_key_change().unwrap().get_applied().is_some());
    assert_eq!(read_trade_key(), key.to_string());

    prepare_conflicts(u64::MAX);
    shell.assert_failure(&command, "revoked the trade key, but the key change is incomplete");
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
    shell.run_text("wallet set-trade-key --key alice --new-key trading.json --shared-nonces");
    shell.build_command("wallet skip-nonce --key trading.json --state-dir other --commitment confirmed")
}

#[test]
fn superseded_key_change_names_the_remedies_before_version_5() {
    static TRADE_COMMAND: Mutex<Option<Command>> = Mutex::new(None);
    let shell = start_version_4();
    *TRADE_COMMAND.lock().unwrap() = Some(set_trade_key(&shell));
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.alter_values("getAccountProof", |_| {
        _ = TRADE_COMMAND.lock().unwrap().as_mut().unwrap().output().unwrap()
    });
    for command in ["revoke-trade-key", "rotate-key --new-key new.json"] {
        shell.assert_failure(
            &format!("wallet {command} --key alice --rpc {}", proxy.address),
            "approve-rules 5",
        );
    }
    shell.run_text("wallet revoke-trade-key --key alice");
    assert!(shell.run_json("wallet show alice")["tradeKey"].is_null());
}

#[test]
fn interrupted_key_change_leaves_only_a_revocation_that_does_not_block_the_next() {
    static TRADE_COMMAND: Mutex<Option<Command>> = Mutex::new(None);
    let shell = Shell::start(1);
    *TRADE_COMMAND.lock().unwrap() = Some(set_trade_key(&shell));
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    // Each nonce that a command reads is consumed when it arrives.
    let consume_nonce = |_: &mut serde_json::Value| {
        TRADE_COMMAND.lock().unwrap().as_mut().unwrap().output().unwrap();
    };
    let faults = Faults { alteration: Some(("getAccountProof", consume_nonce)), ..Faults::default() };
    proxy.set_faults(faults);
    let rotation = format!("wallet rotate-key --key alice --new-key new.json --rpc {}", proxy.address);
    let mut child = shell.build_command(&rotation).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let has_revocation = lines.any(|line| line.contains("revoking the trade key first"));
    assert!(has_revocation && lines.next().unwrap().starts_with("Submitting"));
    child.kill().unwrap();
    child.wait().unwrap();
    let earlier = shell.run_json("wallet show alice");
    shell.run_text("wallet revoke-trade-key --key alice");
    let output = shell.run_text("resolve --key alice");
    assert!(output.contains("the new key is not set"), "{output}");
    let later = shell.run_json("wallet show alice");
    assert!(later["key"] == earlier["key"] && later["tradeKey"].is_null(), "{later}");

    shell.run_text("wallet set-trade-key --key alice --new-key trading.json --shared-nonces");
    proxy.set_faults(faults);
    let key = SigningKey::from_seed([1; 32]).get_public_key();
    shell.run_text(&format!("wallet set-trade-key --key alice --public-key {key} --rpc {}", proxy.address));
    assert_eq!(shell.run_json("wallet show alice")["tradeKey"], key.to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trade_key_cannot_outrun_its_revocation() {
    const BURST_BATCH_COUNT: usize = 9;
    let shell = Shell::start(1);
    let client = connect_client(&shell.cluster.list_rpc_addresses()).await;
    for is_granted in [false, true] {
        let trade_key = SigningKey::from_seed([1; 32]);
        set_public_trade_key(&shell, &trade_key, is_granted);
        let main_key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
        let owner = Wallet::open(client.clone(), ALICE, main_key).await.unwrap();
        let trader = Wallet::open(client.clone(), ALICE, trade_key).await.unwrap();
        let Revocation { instruction, trade_signer } = owner.prepare_revocation().await.unwrap();
        let signer = trade_signer.unwrap_or(owner);
        let revocation = signer.sign_instructions([instruction]).await.unwrap();
        // The revocation arrives after 18,432 more nonces.
        for _ in 0..BURST_BATCH_COUNT {
            let noops = trader.sign_instructions(vec![Instruction::Noop; 2048]).await.unwrap();
            let outcomes = trader.submit_transactions(&noops, Commitment::Confirmed).await.unwrap();
            assert!(outcomes.iter().all(|outcome| outcome.get_applied().is_some()));
        }
        let outcome = signer.submit_transactions(&revocation, Commitment::Confirmed).await.unwrap().remove(0);
        assert!(outcome.get_applied().is_some(), "{outcome}");
        let outcome = trader.execute_instruction(Instruction::Noop, Commitment::Confirmed).await.unwrap();
        assert!(matches!(outcome, Outcome::Refused(_)), "{outcome}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_needs_no_fee_funds_and_each_transaction_of_the_key_ends_with_a_proof() {
    let (shell, trade_key) = (Shell::start(1), SigningKey::from_seed([1; 32]));
    set_public_trade_key(&shell, &trade_key, true);
    shell.run_text("transfer --key alice --to bob --amount 999999.97");
    let open_trader = async |transaction_lifetime| {
        let options = ClientOptions { transaction_lifetime, ..ClientOptions::default() };
        let client = Client::connect(&shell.cluster.list_rpc_addresses(), options).await.unwrap();
        Wallet::open(client, ALICE, trade_key.clone()).await.unwrap()
    };
    let (trader, other_process) =
        (open_trader(Duration::from_secs(600)).await, open_trader(Duration::from_secs(1)).await);
    let mut transactions = trader.sign_instructions([Instruction::Noop]).await.unwrap();
    trader.submit_transactions(&transactions, Commitment::Confirmed).await.unwrap();
    transactions.extend(other_process.sign_instructions(vec![Instruction::Noop; 2]).await.unwrap());
    let report = shell.run_json("wallet revoke-trade-key --key alice");
    assert_eq!(report["record"]["receipt"]["events"], serde_json::json!([]));
    let resolutions = trader.resolve_transactions(&transactions, Commitment::Confirmed).await.unwrap();
    assert!(
        matches!(
            resolutions[..],
            [Resolution::Executed(_), Resolution::Superseded(_), Resolution::Expired(_)]
        ),
        "{resolutions:?}"
    );
}
