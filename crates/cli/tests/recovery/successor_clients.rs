//! What users see across disaster recoveries: interrupted payments, statements and sealed archives.

#[allow(dead_code, clippy::duplicate_mod, reason = "other tests include it too, and use the rest")]
#[path = "../wallet_commands/proxy.rs"]
mod proxy;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use mesa_client::api::methods::{GetBalance, GetBlock, GetGenesis, GetTransaction};
use mesa_client::api::{Commitment, ErrorCode, ReadOptions, StaleCause, Topic};
use mesa_client::{
    Client, ClientError, ClientOptions, Connection, Cursor, Resolution, SignedTransaction, Wallet,
};
use mesa_testnet::{LocalCluster, NetworkDirectory, PortReservation, TestNetwork, spawn_child};
use mesa_types::predecessor::Predecessor;
use mesa_types::{ChainId, Instruction, Leg, Slot};
use serde_json::Value;

use self::proxy::Proxy;
use crate::support::*;

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// A block this far below the last one is proven by a confirmation, and not by a link to the last one.
const CONFIRMATION_DISTANCE: u64 = 70;

/// A `mesa archive` process for the `predecessor` directory that a recovery wrote.
pub struct SealedArchive {
    child: Child,
    pub address: String,
    log_path: PathBuf,
    _port: PortReservation,
}

impl SealedArchive {
    /// Serves the predecessor in `directory`, up to the block that the genesis in `successor_directory` names.
    /// Returns the log if the process ends instead.
    pub fn start(
        directory: &Path,
        successor_directory: &Path,
        source_addresses: &[&str],
    ) -> Result<Self, String> {
        let port = PortReservation::reserve_ports(1).unwrap();
        let (address, config_path) =
            (format!("127.0.0.1:{}", port.base_port), directory.join("predecessor/test.toml"));
        let config = format!(
            "genesis_file = 'genesis.json'\ngenesis_snapshot_file = 'genesis.snapshot'\ndata_directory = 'data'\n\
             rpc_listen = {address:?}\nsuccessor_genesis_file = {:?}\nsource_addresses = {source_addresses:?}\n\
             [tuning]\ncore_count = 1\nrpc.access = 'public'\n",
            successor_directory.join("genesis.json")
        );
        std::fs::write(&config_path, config).unwrap();
        let (mut command, log_path) = (Command::new(PROGRAM), config_path.with_extension("log"));
        command.args(["archive", "--config"]).arg(config_path).stderr(File::create(&log_path).unwrap());
        let (mut archive, start_time) =
            (Self { child: spawn_child(command).unwrap(), address, log_path, _port: port }, Instant::now());
        while !Command::new(PROGRAM)
            .args(["status", "--rpc", &archive.address])
            .output()
            .unwrap()
            .status
            .success()
        {
            if archive.child.try_wait().unwrap().is_some() {
                return Err(archive.read_log());
            }
            assert!(start_time.elapsed() < WAIT_TIMEOUT, "{}", archive.read_log());
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(archive)
    }

    fn read_log(&self) -> String {
        std::fs::read_to_string(&self.log_path).unwrap()
    }
}

impl Drop for SealedArchive {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

/// Runs alice's commands in one directory, with one state directory and one RPC address for all chains.
#[derive(Clone)]
struct Shell {
    directory: PathBuf,
    rpc_address: String,
    old_archives: Option<String>,
}

impl Shell {
    fn new(network: &PaymentCluster) -> Self {
        let directory = network.cluster.get_directory().get_path().to_owned();
        Self { directory, rpc_address: network.cluster.get_rpc_address(0), old_archives: None }
    }

    fn with_archives(&self, addresses: &[&str]) -> Self {
        Self { old_archives: Some(addresses.join(",")), ..self.clone() }
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split(' ')).current_dir(&self.directory).env("MESA_RPC", &self.rpc_address);
        command.args(crate::control_total::list_total_options(&self.directory, arguments));
        command.envs([("MESA_STATE_DIR", "state"), ("MESA_KEY", "wallets/alice.json")]);
        command.envs(self.old_archives.iter().map(|addresses| ("MESA_OLD_ARCHIVE", addresses)));
        command
    }

    #[track_caller]
    fn run_json(&self, arguments: &str) -> Value {
        let output = self.build_command(&format!("{arguments} --output json")).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    #[track_caller]
    fn assert_failure(&self, arguments: &str, expected: &str) {
        let output = self.build_command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "{message:?}, expected {expected:?}");
    }

    /// Runs a command that cannot report its outcome. Returns the id of a transaction that it submitted alone.
    fn interrupt_command(&self, arguments: &str) -> String {
        let (_, closed_pipe) = std::io::pipe().unwrap();
        let output = self.build_command(arguments).stdout(closed_pipe).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(message.contains("Broken pipe"), "{message}");
        message.split_once("Submitting transaction ").map_or("", |(_, rest)| &rest[..64]).to_owned()
    }

    fn write_payout(&self, name: &str, references: &[&str]) {
        let rows = (2..)
            .zip(references)
            .map(|(amount, reference)| format!("2,{amount},EUR,{reference},{reference}\n"));
        std::fs::write(
            self.directory.join(name),
            format!("wallet,amount,asset,reference,payment_id\n{}", String::from_iter(rows)),
        )
        .unwrap();
    }
}

pub fn start_validator() -> PaymentCluster {
    let network = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) };
    PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new())
}

/// Writes a successor that ends at the validator's latest block, and starts the validator again. It may replace that
/// block, if it had only acked it.
pub fn write_early_successor(network: &mut PaymentCluster, name: &str) -> PathBuf {
    let directory = write_successor(network, name);
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    directory
}

fn write_successor(network: &mut PaymentCluster, name: &str) -> PathBuf {
    network.cluster.kill_all().unwrap();
    network.write_successor(name, &network.format_sources([0])).unwrap();
    network.cluster.get_directory().get_path().join(name)
}

fn format_transfer(amount: u32, reference: &str) -> String {
    format!("transfer --to 2 --asset EUR --amount {amount} --reference {reference} --commitment confirmed")
}

fn list_references(report: &Value) -> Vec<String> {
    let references = report["rows"].as_array().unwrap().iter().map(|row| row["reference"].as_str().unwrap());
    references.filter(|reference| !reference.is_empty()).map(String::from).collect()
}

#[test]
fn old_archive_that_withholds_a_proof_needs_trust() {
    let mut first = start_validator();
    let shell = Shell::new(&first);
    shell.interrupt_command(&format_transfer(10, "KEPT"));
    let directory = write_successor(&mut first, "second");
    let _second = first.start_successor("second");
    let archive = SealedArchive::start(&directory, &directory, &[]).unwrap();
    let archive_proxy = Proxy::start(&archive.address, None);
    let withhold_proof = |response: &mut Value| {
        let error = mesa_client::api::RpcError::new(ErrorCode::Forbidden, "the proof is withheld");
        *response = serde_json::json!({"jsonrpc": "2.0", "id": response["id"], "error": error});
    };
    archive_proxy.set_faults(proxy::Faults {
        response_alteration: Some(("getAccountProof", withhold_proof)),
        ..Default::default()
    });
    // The commands trust a local cluster's own address.
    let validator_proxy = Proxy::start(&shell.rpc_address, None);
    let shell = Shell {
        rpc_address: validator_proxy.address.clone(),
        ..shell.with_archives(&[&archive_proxy.address])
    };
    shell.assert_failure("resolve", "the proof is withheld");
    assert!(shell.run_json("resolve --trust-node").to_string().contains("applied"));
}

#[test]
fn commands_pay_each_payment_once_across_two_recoveries() {
    const PAYOUT: &str = "payout pay.csv --amend";
    const ROWS: [&str; 4] = ["ALPHA", "BRAVO", "MONTHLY", "DELTA"];
    let mut first = start_validator();
    let shell = Shell::new(&first);
    let (kept_transfer, lost_transfer) = (format_transfer(10, "KEPT"), format_transfer(11, "LOST"));
    shell.run_json(&format_transfer(4, "MONTHLY"));
    shell.write_payout("pay.csv", &ROWS[..2]);
    shell.run_json("payout pay.csv");
    let hold_id = shell.run_json("hold place --to 2 --amount 7 --expires-in 1h --reference HOTEL")["record"]
        ["nonce"]
        .take();
    let kept_id = shell.interrupt_command(&kept_transfer);
    first.wait_for_blocks(0, CONFIRMATION_DISTANCE);
    let last_id = shell.interrupt_command(&format_transfer(12, "LAST"));
    let second_directory = write_early_successor(&mut first, "second");
    let lost_id = shell.interrupt_command(&lost_transfer);
    let dropped_id = shell.interrupt_command(&format_transfer(13, "DROPPED"));
    shell.write_payout("pay.csv", &ROWS[..3]);
    shell.interrupt_command(PAYOUT);
    first.wait_for_blocks(0, CONFIRMATION_DISTANCE);
    let longer_directory = write_successor(&mut first, "longer");
    let mut second = first.start_successor("second");

    let lookup = format!("transaction {lost_id}");
    for arguments in [&kept_transfer, &lost_transfer, "resolve", "statement --asset EUR", &lookup] {
        shell.assert_failure(arguments, "--old-archive");
    }
    assert_eq!(shell.run_json("statement --asset EUR --since-restore")["row_count"], 0);
    let first_archive = SealedArchive::start(&second_directory, &second_directory, &[]).unwrap();
    let second_id = second.cluster.fetch_status(0).unwrap().chain_id.to_string();
    shell.assert_failure(&format!("balance --rpc {}", first_archive.address), &second_id);
    let stopped_node = PortReservation::reserve_ports(1).unwrap();
    let addresses = format!("127.0.0.1:{},{}", stopped_node.base_port, first_archive.address);
    shell.assert_failure(&format!("statement --rpc {addresses}"), &second_id);
    shell.run_json(&format!("statement --rpc {}", first_archive.address));
    shell.assert_failure("balance --genesis genesis.json", &second_id);

    // This archive has valid confirmations of the lost blocks, and claims to end where the successor starts.
    static GENESIS_INFO: OnceLock<Value> = OnceLock::new();
    let read_genesis =
        async { Connection::connect(&first_archive.address).await?.call(&GetGenesis {}).await };
    GENESIS_INFO
        .set(serde_json::to_value(first.runtime.block_on(read_genesis).unwrap().value).unwrap())
        .unwrap();
    let longer_archive = SealedArchive::start(&longer_directory, &longer_directory, &[]).unwrap();
    shell.with_archives(&[&longer_archive.address]).assert_failure("resolve", "does not end at height");
    let proxy = Proxy::start(&longer_archive.address, None);
    proxy.alter_values("getGenesis", |info| *info = GENESIS_INFO.get().unwrap().clone());
    for arguments in ["resolve", &lost_transfer, &format!("{lookup} --state-dir empty")] {
        shell.with_archives(&[&proxy.address]).assert_failure(arguments, "proof is invalid");
    }
    let proxy = Proxy::start(&first_archive.address, None);
    proxy.alter_values("getTransactionByNonce", |record| *record = Value::Null);
    shell.with_archives(&[&proxy.address]).assert_failure(&kept_transfer, "proof is invalid");

    let shell = shell.with_archives(&[&first_archive.address]);
    shell.assert_failure(&lookup, "will never apply");
    shell.assert_failure(&kept_transfer, "a proof shows");
    shell.run_json(&lost_transfer);
    assert_eq!(shell.run_json(PAYOUT)["paid"], 1);
    let third_directory = write_early_successor(&mut second, "third");
    shell.write_payout("pay.csv", &ROWS);
    assert_eq!(shell.run_json(PAYOUT)["paid"], 1);
    second.cluster.kill_all().unwrap();
    let _third = second.start_successor("third");

    shell.assert_failure("resolve", &format!("needs an archive of chain {second_id}"));
    let second_archive = SealedArchive::start(&third_directory, &third_directory, &[]).unwrap();
    let shell = shell.with_archives(&[&first_archive.address, &second_archive.address]);
    let reports = shell.run_json("resolve");
    let statuses = reports.as_array().unwrap().iter().map(|report| [&report["id"], &report["status"]]);
    assert_eq!(
        Vec::from_iter(statuses),
        [[&*kept_id, "applied"], [&last_id, "applied"], [&dropped_id, "expired"]]
    );
    assert_eq!(shell.run_json(&format!("resolve {kept_id}"))[0], reports[0]);
    let summary = shell.run_json(PAYOUT);
    assert_eq!([&summary["paid"], &summary["already_paid"]], [1, 3]);
    shell.write_payout("copy.csv", &ROWS);
    shell.assert_failure("payout copy.csv", "pass --pay-again");

    let capture = shell.run_json(&format!("hold capture --key wallets/bob.json --from 1 --id {hold_id}"));
    assert_eq!(capture["record"]["reference"], "HOTEL");

    let expected = ["MONTHLY", "ALPHA", "BRAVO", "KEPT", "LAST", "LOST", "MONTHLY", "DELTA"];
    let statement = shell.run_json("statement --asset EUR --from 2020-01-01");
    assert_eq!(list_references(&statement), expected);
    assert_eq!([&statement["opening_balance"], &statement["closing_balance"]], ["1000000.00", "999949.00"]);
    for index in [4, 5] {
        let time = statement["rows"][index + 1]["time"].as_str().unwrap();
        let [before, after] =
            ["to", "from"].map(|bound| shell.run_json(&format!("statement --asset EUR --{bound} {time}")));
        assert_eq!(
            [list_references(&before), list_references(&after)],
            [&expected[..index], &expected[index..]]
        );
        assert_eq!(before["closing_balance"], after["opening_balance"]);
    }
    let mut page = shell.run_json("history --asset EUR --limit 3");
    let mut references = list_references(&page);
    while let Some(cursor) = page["next_cursor"].as_str() {
        page = shell.run_json(&format!("history --asset EUR --limit 3 --cursor {cursor}"));
        references.extend(list_references(&page));
    }
    assert!(references.iter().rev().eq(expected), "{references:?}");
    assert_eq!(shell.run_json(&format!("transaction {last_id}"))["reference"], "LAST");
    assert_eq!(shell.run_json("transaction --reference MONTHLY")["items"].as_array().unwrap().len(), 2);
}

/// The first successor loses a payout's later rows and a transfer, and the second one loses nothing. No run needs an
/// archive or a state directory.
#[test]
fn reruns_after_recoveries_pay_exactly_the_lost_ids() {
    let mut first = start_validator();
    let shell = Shell::new(&first);
    let transfers = [(2, "ALPHA"), (4, "CHARLIE"), (9, "LATER")]
        .map(|(amount, id)| format!("{} --payment-id {id}", format_transfer(amount, id)));
    shell.write_payout("pay.csv", &["ALPHA", "BRAVO"]);
    shell.run_json("payout pay.csv");
    let directory = write_early_successor(&mut first, "second");
    shell.write_payout("pay.csv", &["ALPHA", "BRAVO", "CHARLIE", "DELTA"]);
    shell.run_json("payout pay.csv --amend");
    transfers.iter().for_each(|transfer| _ = shell.run_json(transfer));
    first.cluster.kill_all().unwrap();
    let mut second = first.start_successor("second");
    let summary = shell.run_json("payout pay.csv --amend --state-dir empty");
    assert_eq!([&summary["paid"], &summary["already_paid"]], [2, 2]);
    assert_eq!(
        transfers.each_ref().map(|transfer| shell.run_json(transfer)["is_repeated"].take()),
        [true, true, false]
    );

    // The records that the first chain has evicted are only in its archive.
    shell.run_json("payment log --records 0");
    let third_directory = write_successor(&mut second, "third");
    let _third = second.start_successor("third");
    shell.assert_failure(&format!("{} --state-dir new", transfers[0]), "history_unavailable");
    let archives = [directory, third_directory]
        .map(|directory| SealedArchive::start(&directory, &directory, &[]).unwrap());
    let shell = shell.with_archives(&[&archives[0].address, &archives[1].address]);
    shell.assert_failure("payout pay.csv --state-dir new", "every row was already paid");
    assert_eq!(shell.run_json(&transfers[2])["is_repeated"], true);
    assert_eq!(
        list_references(&shell.run_json("statement --asset EUR")),
        ["ALPHA", "BRAVO", "CHARLIE", "DELTA", "LATER"]
    );
}

/// The recovery keeps an earlier release's payment, and loses its import.
#[test]
fn import_is_repeated_after_a_recovery() {
    let mut first = start_validator();
    let shell = Shell::new(&first);
    let chain_id = first.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let record = shell.run_json(&format_transfer(2, "id=RENT"))["record"].take();
    let payment = serde_json::json!({"wallet": 2, "asset": 1, "amount": 200, "reference": "id=RENT"});
    let row = serde_json::json!({"payment": payment, "occurrence": 0, "payment_id": "RENT"});
    let header = serde_json::json!({"header": {"version": 3, "payout_id": "may"}});
    let signed =
        serde_json::json!({"signed": [{"transaction": record["transaction"], "row": row, "ending": null}]});
    std::fs::write(
        shell.directory.join(format!("state/{chain_id}/1.0.pending")),
        format!("{header}\n{signed}\n"),
    )
    .unwrap();
    std::fs::write(shell.directory.join("pay.csv"), "wallet,amount,asset,payment_id\n2,2,EUR,RENT\n")
        .unwrap();
    let directory = write_early_successor(&mut first, "second");
    shell.assert_failure("payout pay.csv --id may", "every row was already paid");
    first.cluster.kill_all().unwrap();
    let _second = first.start_successor("second");
    shell.assert_failure("payout pay.csv --id may", "--old-archive");
    let archive = SealedArchive::start(&directory, &directory, &[]).unwrap();
    shell
        .with_archives(&[&archive.address])
        .assert_failure("payout pay.csv --id may", "every row was already paid");
    assert_eq!(shell.run_json("balance --asset EUR")["accounts"][0]["balance"], "999998.00");
}

#[test]
fn a_wallet_resolves_its_transactions_of_the_ended_chain() {
    let mut first = start_validator();
    let (address, directory) = (first.cluster.get_rpc_address(0), first.cluster.get_directory().clone());
    let open_wallet = async |addresses: &[&str]| {
        let key_file = directory.read_wallet("alice").unwrap();
        let client = Client::connect(addresses, ClientOptions::default()).await.unwrap();
        Wallet::open(client, key_file.wallet.unwrap(), key_file.key).await.unwrap()
    };
    let transfer = Instruction::Transfer {
        leg: Leg { from: ALICE_USD, to: BOB_USD, amount: 1 },
        reference: Default::default(),
    };
    let (old_wallet, mut transactions) = first.runtime.block_on(async {
        let (wallet, other_wallet) = (open_wallet(&[&address]).await, open_wallet(&[&address]).await);
        let mut transactions = wallet.sign_instructions(vec![transfer.clone(); 2]).await.unwrap();
        transactions.extend(other_wallet.sign_instructions([transfer.clone()]).await.unwrap());
        wallet.submit_transactions(&transactions[..1], Commitment::Confirmed).await.unwrap();
        (wallet, transactions)
    });
    let second_directory = write_successor(&mut first, "second");
    let _second = first.start_successor("second");
    let archive = SealedArchive::start(&second_directory, &second_directory, &[]).unwrap();
    first.runtime.block_on(async {
        // The archive of the ended chain neither selects the chain nor answers for it.
        let wallet = open_wallet(&[&archive.address, &archive.address, &address]).await;
        let (client, successor) = (wallet.get_client(), wallet.get_client().get_genesis().chain_id);
        let error =
            old_wallet.submit_transactions(&transactions[1..2], Commitment::Confirmed).await.unwrap_err();
        assert!(!error.is_retryable() && error.to_string().contains(&successor.to_string()), "{error}");
        let error = wallet.resolve_transactions(&transactions, Commitment::Confirmed).await.unwrap_err();
        assert!(matches!(error, ClientError::ArchiveRequired { .. }), "{error}");

        client.set_old_archives(&[&archive.address]);
        let applied_id = transactions[0].id;
        transactions[0] = SignedTransaction::decode(&successor, transactions[0].bytes.clone()).unwrap();
        transactions.extend(wallet.sign_instructions([transfer]).await.unwrap());
        let resolutions = wallet.resolve_transactions(&transactions, Commitment::Confirmed).await.unwrap();
        use Resolution::*;
        assert!(
            matches!(&resolutions[..], [Executed(old), Expired(_), Superseded(_), Executed(new)]
                if [old.value.id, new.value.id] == [applied_id, transactions[3].id]),
            "{resolutions:?}"
        );

        let predecessor = client.connect_predecessor().await.unwrap().unwrap();
        let balance = predecessor
            .read_with_staleness(&GetBalance { account: BOB_USD }, ReadOptions::FINALIZED)
            .await
            .unwrap();
        let last_height = client.get_genesis().genesis.get_predecessor_tip().unwrap().height;
        assert_eq!(
            (balance.value.balance, balance.context.height, balance.stale.unwrap().cause),
            (INITIAL_BALANCE + 1, last_height, StaleCause::Ended)
        );
        // A client that ignores `end` must read neither an old balance nor the absence of a later payment.
        let connection = Connection::connect(&archive.address).await.unwrap();
        for options in [ReadOptions::CONFIRMED, ReadOptions::FINALIZED] {
            let errors = [
                connection.read(&GetBalance { account: BOB_USD }, options).await.unwrap_err(),
                connection.read(&GetTransaction { id: transactions[3].id }, options).await.unwrap_err(),
            ];
            assert_eq!(errors.map(|error| error.get_code()), [Some(ErrorCode::ChainEnded); 2]);
        }
        let error = predecessor.find_outcome(&transactions[1]).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::ChainEnded));
        let (info, height) = (predecessor.get_genesis(), last_height - 1);
        let cursor = Cursor {
            block_id: info.end.as_ref().unwrap().find_block_id(height),
            ..Cursor::new(info.chain_id, height)
        };
        let mut subscription =
            predecessor.subscribe_after(Topic::Slots, Commitment::Finalized, Some(cursor)).await.unwrap();
        assert_eq!(subscription.receive_notification().await.unwrap().context.height, last_height);
        assert_eq!(
            subscription.receive_notification().await.unwrap_err().get_code(),
            Some(ErrorCode::ChainEnded)
        );
    });
}

/// Without a fee, the receipt of an atomic batch looks like that of a batch whose bytes a private node omits.
#[test]
fn archive_cannot_assign_a_nonce_to_another_transaction() {
    static BATCH_RECORD: OnceLock<Value> = OnceLock::new();
    let mut network = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) };
    network.parameters.min_fee = Some(0);
    let mut first = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    let (address, key_file) =
        (first.cluster.get_rpc_address(0), first.cluster.get_directory().read_wallet("alice").unwrap());
    let connect_client = async || Client::connect(&[&address], ClientOptions::default()).await.unwrap();
    let transactions = first.runtime.block_on(async {
        let wallet =
            Wallet::open(connect_client().await, key_file.wallet.unwrap(), key_file.key).await.unwrap();
        let leg = Leg { from: ALICE_USD, to: BOB_USD, amount: 1 };
        let transfers = vec![Instruction::Transfer { leg, reference: Default::default() }; 2];
        let batch = Instruction::build_atomic_batch(transfers.clone()).unwrap();
        let outcome = wallet.execute_instruction(batch, Commitment::Finalized).await.unwrap();
        BATCH_RECORD.get_or_init(|| serde_json::json!(outcome.get_applied().unwrap()));
        let transactions = wallet.sign_instructions(transfers).await.unwrap();
        wallet.submit_transactions(&transactions, Commitment::Finalized).await.unwrap();
        transactions
    });
    let directory = write_successor(&mut first, "second");
    let _second = first.start_successor("second");
    let archive = SealedArchive::start(&directory, &directory, &[]).unwrap();
    let proxy = Proxy::start(&archive.address, None);
    proxy.alter_values("getTransactionByNonce", |record| {
        let nonce = record["nonce"].take();
        *record = BATCH_RECORD.get().unwrap().clone();
        (record["nonce"], record["transaction"]) = (nonce, "".into());
    });
    first.runtime.block_on(async {
        let client = connect_client().await;
        client.set_old_archives(&[&proxy.address, &archive.address]);
        let resolutions = client.resolve_earlier_transactions(&transactions).await.unwrap();
        assert_eq!(resolutions.iter().flatten().filter(|resolution| resolution.is_applied()).count(), 2);
    });
}

#[test]
fn an_unsent_first_revocation_resolves_after_a_recovery() {
    let mut first = start_validator();
    let (address, directory) = (first.cluster.get_rpc_address(0), first.cluster.get_directory().clone());
    let open_wallet = async |trusts_node| {
        let key_file = directory.read_wallet("alice").unwrap();
        let options = ClientOptions { trusts_node, ..ClientOptions::default() };
        let client = Client::connect(&[&address], options).await.unwrap();
        Wallet::open(client, key_file.wallet.unwrap(), key_file.key).await.unwrap()
    };
    let [key, other_key] = [0, 1].map(|_| mesa_crypto::SigningKey::generate().get_public_key());
    let revocations = first.runtime.block_on(async {
        let wallet = open_wallet(false).await;
        wallet.execute_instruction(Instruction::SetTradeKey { key }, Commitment::Finalized).await.unwrap();
        let signer = wallet.prepare_revocation().await.unwrap().trade_signer.unwrap();
        signer
            .sign_instructions([key, other_key].map(|key| Instruction::RevokeTradeKey { key }))
            .await
            .unwrap()
    });
    let second_directory = write_successor(&mut first, "second");
    let _second = first.start_successor("second");
    let archive = SealedArchive::start(&second_directory, &second_directory, &[]).unwrap();
    let resolve_revocation = |index: usize, trusts_node| {
        first.runtime.block_on(async {
            let wallet = open_wallet(trusts_node).await;
            wallet.get_client().set_old_archives(&[&archive.address]);
            wallet.resolve_transaction(&revocations[index], Commitment::Confirmed).await
        })
    };
    assert!(matches!(resolve_revocation(0, false), Ok(Resolution::Expired(_))));
    // The wallet's record does not show that the second one had no effect.
    assert!(matches!(resolve_revocation(1, false), Err(ClientError::InvalidProof(_))));
    assert!(matches!(resolve_revocation(1, true), Ok(Resolution::Expired(_))));
}

#[test]
fn an_archive_ends_at_the_block_that_the_successor_names() {
    let mut network = start_validator();
    let address = network.cluster.get_rpc_address(0);
    let read_block = async |address: &str, height| {
        Connection::connect(address)
            .await?
            .read(&GetBlock { height }, ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS))
            .await
    };
    // The history keeps the confirmation of no empty block that closely follows a payment.
    let [earlier_block, last_block] = [(); 2].map(|()| {
        network.confirm_payments(0);
        network.wait_for_blocks(0, 2);
        network
            .runtime
            .block_on(read_block(&address, Some(network.get_last_payment_height() + 2)))
            .unwrap()
            .value
    });
    let payments = network.payments.clone();
    network.confirm_payments(0);
    network.wait_for_blocks(0, 200);
    let longer_directory = write_successor(&mut network, "longer");
    network.payments = payments;
    let genesis = NetworkDirectory::new(&longer_directory).read_genesis().unwrap();
    let tip = genesis.get_predecessor_tip().unwrap();
    let write_genesis = |name: &str, chain_id, height, result_hash| {
        let (mut genesis, directory) = (genesis.clone(), longer_directory.with_file_name(name));
        genesis.predecessor =
            genesis.predecessor.map(|old| Predecessor { chain_id, height, result_hash, ..old });
        std::fs::create_dir_all(directory.join("predecessor")).unwrap();
        std::fs::write(directory.join("genesis.json"), serde_json::to_vec(&genesis).unwrap()).unwrap();
        directory
    };
    let successor_directory = write_genesis("next", tip.chain_id, last_block.height, last_block.result_hash);
    let assert_sealed = |archive: &SealedArchive| {
        network.assert_serves_payments(&archive.address);
        assert_eq!(network.runtime.block_on(read_block(&archive.address, None)).unwrap().value, last_block);
    };
    let longer_archive = SealedArchive::start(&longer_directory, &successor_directory, &[]).unwrap();
    assert_sealed(&longer_archive);

    let directory = write_genesis("shorter", tip.chain_id, earlier_block.height, earlier_block.result_hash);
    for name in ["predecessor/genesis.json", "predecessor/genesis.snapshot"] {
        std::fs::copy(longer_directory.join(name), directory.join(name)).unwrap();
    }
    let sources = [&*longer_archive.address];
    drop(SealedArchive::start(&directory, &directory, &sources).unwrap());
    let assert_refused = |successor_directory: &Path, expected: &str| {
        let log = SealedArchive::start(&directory, successor_directory, &[])
            .err()
            .expect("the archive serves the chain");
        assert!(log.contains(expected), "{log}");
    };
    assert_refused(&successor_directory, "source_addresses");
    for sources in [&sources[..], &[]] {
        assert_sealed(&SealedArchive::start(&directory, &successor_directory, sources).unwrap());
    }
    assert_refused(
        &write_genesis("fork", tip.chain_id, last_block.height, tip.result_hash),
        "continues other blocks",
    );
    assert_refused(
        &write_genesis("other", ChainId::ZERO, last_block.height, last_block.result_hash),
        "continues chain",
    );

    let audit_chain = |successor: &str| {
        network.try_command(&format!(
            "audit --genesis genesis.json --successor-genesis {successor}/genesis.json --rpc {}",
            longer_archive.address
        ))
    };
    assert!(audit_chain("fork").unwrap_err().contains("the last result_hash"));
    let report = audit_chain("next").unwrap();
    assert!(report.contains(&format!("Finalized height: {}", last_block.height)), "{report}");
    // A request for a slot after the last block would time out.
    assert!(report.contains(", 0 requests unanswered"), "{report}");
}
