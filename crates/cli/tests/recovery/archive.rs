//! Archive processes that follow clusters of real validators.

mod abandoned_blocks;
mod changes;
mod distant_validators;
pub mod forged_reports;
mod history_loss;
mod restored_answers;
mod retired_keys;
mod stripped_confirmations;
mod validator_outage;
mod wrong_receipts;

use std::fs::File;
use std::io::{Read, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use mesa_client::api::encoding::Base64;
use mesa_client::api::methods::{
    GetBalance, GetHolds, GetRawBlocks, GetStatus, GetTransactionByNonce, Submit,
};
use mesa_client::api::{ErrorCode, ReadMethod, ReadOptions, Readiness, Status, TransactionStatus};
use mesa_client::{ClientError, Connection};
use mesa_testnet::{LocalCluster, PortReservation, TestNetwork, spawn_child};
use mesa_types::{Slot, WalletId};
use mesa_validator::Tuning;

use crate::support::*;

const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const HOLDS_QUERY: GetHolds = GetHolds { account: ALICE_USD, cursor: None };
const FIRST_VOLUME: &str = "history/0000000000000001";

struct Archive {
    directory: tempfile::TempDir,
    port: PortReservation,
    child: Option<Child>,
    /// Further lines above `[tuning]`.
    extra_settings: String,
    /// Further lines of `[tuning]`.
    extra_tuning: &'static str,
    is_private: bool,
    notify_socket_path: Option<std::path::PathBuf>,
}

/// Returns a line of a configuration that trusts the last block of the node at `address`.
fn format_trusted_results(network: &PaymentCluster, address: &str) -> String {
    let (method, options) =
        (mesa_api::methods::GetBlock { height: None }, ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS));
    let read = async { Connection::connect(address).await?.read(&method, options).await };
    let block = network.runtime.block_on(read).unwrap().value;
    format!("trusted_results = [{{ height = {}, result_hash = '{}' }}]\n", block.height, block.result_hash)
}

impl Archive {
    fn new() -> Self {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        Self {
            directory,
            port: PortReservation::reserve_ports(2).unwrap(),
            child: None,
            extra_settings: String::new(),
            extra_tuning: "",
            is_private: false,
            notify_socket_path: None,
        }
    }

    fn get_address(&self) -> String {
        format!("127.0.0.1:{}", self.port.base_port)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Starts the archive for the genesis of `cluster`, on its existing data.
    fn start_process(&mut self, cluster: &LocalCluster, source_addresses: &[String]) {
        self.start_with_validators(cluster, &cluster.list_rpc_addresses(), source_addresses);
    }

    fn start_with_validators(
        &mut self,
        cluster: &LocalCluster,
        validator_addresses: &[String],
        source_addresses: &[String],
    ) {
        let config = format!(
            "genesis_file = {:?}\ngenesis_snapshot_file = {:?}\ndata_directory = 'data'\nrpc_listen = {:?}\n\
             monitoring_listen = '127.0.0.1:{}'\nvalidator_addresses = {:?}\nsource_addresses = {source_addresses:?}\n\
             {}[tuning]\ncore_count = 1\nrpc.access = {:?}\n{}snapshot_interval_blocks = 1\nsnapshot_min_interval_s = 1\n",
            cluster.get_directory().get_genesis_path(),
            cluster.get_directory().get_snapshot_path(),
            self.get_address(),
            self.port.base_port + 1,
            validator_addresses,
            self.extra_settings,
            if self.is_private { "private" } else { "public" },
            self.extra_tuning,
        );
        std::fs::write(self.get_path("config.toml"), config).unwrap();
        let log = File::options().create(true).append(true).open(self.get_path("log")).unwrap();
        let mut command = Command::new(PROGRAM);
        command.args(["archive", "--config"]).arg(self.get_path("config.toml")).stderr(log);
        command.envs(self.notify_socket_path.iter().map(|path| ("NOTIFY_SOCKET", path)));
        self.child = Some(spawn_child(command).unwrap());
    }

    fn kill_process(&mut self) {
        if let Some(mut child) = self.child.take() {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    /// Returns the whole HTTP response of the monitoring port.
    fn fetch_path(&self, path: &str) -> String {
        let mut stream = std::net::TcpStream::connect(("127.0.0.1", self.port.base_port + 1)).unwrap();
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    fn read_log(&self) -> String {
        std::fs::read_to_string(self.get_path("log")).unwrap_or_default()
    }

    fn wait_until_status(&mut self, network: &PaymentCluster, condition: impl Fn(&Status) -> bool) -> Status {
        let (start_time, address) = (Instant::now(), self.get_address());
        loop {
            assert_eq!(self.child.as_mut().unwrap().try_wait().unwrap(), None);
            let fetch_status = async { Connection::connect(&address).await?.call(&GetStatus {}).await };
            match network.runtime.block_on(fetch_status) {
                Ok(response) if condition(&response.value) => return response.value,
                result => assert!(start_time.elapsed() < WAIT_TIMEOUT, "{result:?}"),
            }
            std::thread::sleep(Duration::from_millis(25));
        }
    }

    /// Waits until the archive is ready and has finalized every payment, and then checks them.
    fn assert_has_payments(&mut self, network: &PaymentCluster) {
        let height = network.get_last_payment_height();
        self.wait_until_status(network, |status| {
            status.node.readiness == Readiness::Ready
                && status.finalized_height >= height
                && !status.is_repairing
        });
        network.assert_serves_payments(&self.get_address());
    }

    fn read_value<M: ReadMethod>(
        &self,
        network: &PaymentCluster,
        method: &M,
        options: ReadOptions,
    ) -> Result<M::Output, ClientError> {
        let read = async { Connection::connect(&self.get_address()).await?.read(method, options).await };
        Ok(network.runtime.block_on(read)?.value)
    }

    /// Runs `mesa` against the archive, in the cluster's directory.
    fn run_command(&self, network: &PaymentCluster, arguments: &str) -> Output {
        let mut command = Command::new(PROGRAM);
        command
            .args(arguments.split(' '))
            .args(["--rpc", &self.get_address()])
            .env("MESA_STATE_DIR", "state");
        command.current_dir(network.cluster.get_directory().get_path()).output().unwrap()
    }

    fn expect_success(&self, network: &PaymentCluster, arguments: &str) -> String {
        let output = self.run_command(network, arguments);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }
}

impl Drop for Archive {
    fn drop(&mut self) {
        self.kill_process();
        if std::thread::panicking() {
            eprintln!("--- archive\n{}", self.read_log());
        }
    }
}

fn get_wallet_path(network: &PaymentCluster, name: &str) -> String {
    let directory = network.cluster.get_directory();
    directory.get_wallet_path(name).strip_prefix(directory.get_path()).unwrap().display().to_string()
}

#[test]
fn an_archive_serves_reads_and_refuses_submissions() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    network.confirm_payments(0);
    archive.start_process(&network.cluster, &[]);
    archive.assert_has_payments(&network);
    archive.wait_until_status(&network, |status| status.node.disk.is_some());
    network.cluster.wait_until_status(0, |_| archive.fetch_path("/health/ready").contains("200 OK")).unwrap();
    let metrics = archive.fetch_path("/metrics");
    for name in ["mesa_slot{level=\"finalized\"}", "mesa_disk_available_bytes", "mesa_history_damaged_blocks"]
    {
        assert!(metrics.contains(name), "{metrics}");
    }
    let key_path = get_wallet_path(&network, "alice");
    let statement = archive.expect_success(&network, &format!("statement --key {key_path}"));
    assert!(statement.lines().count() > PAYMENTS_PER_BATCH, "{statement}");
    archive.expect_success(&network, "audit --genesis genesis.json");
    let output = archive.run_command(&network, &format!("transfer --key {key_path} --to 2 --amount 1"));
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("is an archive"), "{message}");
    let addresses = format!("{},{}", archive.get_address(), network.cluster.get_rpc_address(0));
    let payer_path = get_wallet_path(&network, "carol");
    archive.expect_success(
        &network,
        &format!("transfer --key {payer_path} --to 0 --amount 1 --rpc {addresses}"),
    );

    // A finalized read reflects what a validator has finalized, although the archive learns it later.
    network.confirm_payments(1);
    let height = network.get_last_payment_height();
    network.cluster.wait_until_status(1, |status| status.finalized_height >= height).unwrap();
    let account =
        archive.read_value(&network, &GetBalance { account: BOB_USD }, ReadOptions::FINALIZED).unwrap();
    assert_eq!(account.balance, INITIAL_BALANCE + 2 * PAYMENTS_PER_BATCH as u64);
}

#[test]
fn an_archive_survives_kills_and_damage_and_outlives_the_validators() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    for index in 0..2 {
        archive.start_process(&network.cluster, &[]);
        network.confirm_payments(index);
        archive.assert_has_payments(&network);
        archive.kill_process();
    }
    archive.start_process(&network.cluster, &[]);
    let snapshot_path = archive.get_path("data/snapshots");
    archive.wait_until_status(&network, |_| !list_files(&snapshot_path, "snapshot").is_empty());
    archive.kill_process();
    std::fs::remove_dir_all(archive.get_path("data/history")).unwrap();
    network.cluster.kill_validator(0).unwrap();
    archive.start_process(&network.cluster, &[]);
    network.confirm_payments(1);
    archive.assert_has_payments(&network);
    // The blocks are readable before they are durable, which this line follows.
    let log_path = archive.get_path("log");
    archive.wait_until_status(&network, |_| {
        std::fs::read_to_string(&log_path).unwrap().contains("history repaired")
    });

    network.cluster.kill_all().unwrap();
    let stored = archive.wait_until_status(&network, |status| status.node.readiness == Readiness::CatchingUp);
    archive.kill_process();
    archive.start_process(&network.cluster, &[]);
    let status =
        archive.wait_until_status(&network, |status| status.finalized_height >= stored.finalized_height);
    assert_eq!(status.node.readiness, Readiness::CatchingUp);
    let method = GetBalance { account: BOB_USD };
    for options in [ReadOptions::CONFIRMED, ReadOptions::FINALIZED] {
        let code = archive.read_value(&network, &method, options).unwrap_err().get_code();
        assert!(matches!(code, Some(ErrorCode::CatchingUp | ErrorCode::QuorumUnavailable)), "{code:?}");
    }
    let account =
        archive.read_value(&network, &method, ReadOptions::FINALIZED.with_min_slot(Slot::GENESIS)).unwrap();
    assert_eq!(account.balance, INITIAL_BALANCE + 3 * PAYMENTS_PER_BATCH as u64);
    let method = mesa_api::methods::GetBlock { height: Some(stored.finalized_height) };
    let block =
        archive.read_value(&network, &method, ReadOptions::FINALIZED.with_min_slot(Slot::GENESIS)).unwrap();
    let end_time = jiff::Timestamp::from_millisecond(block.timestamp_ms as i64).unwrap();
    let statement = archive
        .expect_success(&network, &format!("statement {} --to {end_time}", get_wallet_path(&network, "bob")));
    assert!(statement.lines().count() > 2 * PAYMENTS_PER_BATCH, "{statement}");
}

#[test]
fn an_archive_stores_no_block_that_its_own_validators_did_not_confirm() {
    let mut network = PaymentCluster::start(build_tuning());
    network.wait_for_blocks(0, 1);
    let (other_cluster, mut archive) =
        (LocalCluster::create(PROGRAM, TestNetwork::new_local(4)).unwrap(), Archive::new());
    // Not even its operator's trust makes it store a block of another chain.
    archive.extra_settings = format_trusted_results(&network, &network.cluster.get_rpc_address(0));
    archive.start_process(&other_cluster, &network.cluster.list_rpc_addresses());
    let log_path = archive.get_path("log");
    let status = archive.wait_until_status(&network, |_| {
        std::fs::read_to_string(&log_path).unwrap().contains("no source supplies")
    });
    assert_eq!((status.confirmed_height, status.node.readiness), (0, Readiness::CatchingUp));
    assert!(archive.read_log().contains("height 1 is invalid"), "{}", archive.read_log());
}

#[test]
fn only_the_listed_validators_of_its_own_chain_make_an_archive_current() {
    let network = PaymentCluster::start(build_tuning());
    let other_cluster = LocalCluster::create(PROGRAM, TestNetwork::new_local(4)).unwrap();
    for (cluster, rotation, expected) in
        [(&other_cluster, 0, "has chain"), (&network.cluster, 1, "is validator")]
    {
        let (mut archive, mut addresses) = (Archive::new(), network.cluster.list_rpc_addresses());
        addresses.rotate_left(rotation);
        archive.start_with_validators(cluster, &addresses, &[]);
        let log_path = archive.get_path("log");
        let status = archive.wait_until_status(&network, |_| {
            std::fs::read_to_string(&log_path).unwrap().matches(expected).count() >= VALIDATOR_COUNT
        });
        assert_eq!(status.node.readiness, Readiness::CatchingUp);
        assert!(archive.fetch_path("/health/ready").contains("503 Service Unavailable"));
    }
}

#[test]
fn validators_prune_only_what_the_archive_has_stored() {
    let mut archive = Archive::new();
    let archive_addresses = vec![archive.get_address()];
    let tuning = Tuning { history_retention_blocks: Some(100), archive_addresses, ..build_tuning() };
    let mut network = PaymentCluster::start(tuning);
    network.confirm_payments(0);
    network.wait_for_blocks(0, 300);
    network.wait_for_log_line(0, "an archive suspends pruning");
    let first_volumes =
        Vec::from_iter((0..VALIDATOR_COUNT).map(|index| network.get_data_path(index).join(FIRST_VOLUME)));
    assert!(first_volumes.iter().all(|path| path.exists()));

    archive.start_process(&network.cluster, &[]);
    network.cluster.wait_until_status(0, |_| !first_volumes.iter().any(|path| path.exists())).unwrap();
    archive.assert_has_payments(&network);

    // The validators keep what the archive misses, and a second archive gets the pruned blocks from the first.
    archive.kill_process();
    network.confirm_payments(0);
    network.wait_for_blocks(0, 300);
    // A statement's search for displaced postings ends at the pruned history.
    let (address, time) = (network.cluster.get_rpc_address(0), jiff::Timestamp::now().to_string());
    let output =
        Command::new(PROGRAM).args(["statement", "2", "--rpc", &address, "--from", &time]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    archive.start_process(&network.cluster, &[]);
    archive.assert_has_payments(&network);
    let mut second_archive = Archive::new();
    second_archive.start_process(&network.cluster, &[archive.get_address()]);
    second_archive.assert_has_payments(&network);
    let method = GetRawBlocks { first_height: 1, limit: Some(1), omit_receipts: false };
    assert_eq!(
        second_archive.read_value(&network, &method, ReadOptions::CONFIRMED).unwrap()[0].header.height,
        1
    );
}

#[test]
fn a_network_is_restored_from_an_archive_after_every_disk_is_lost() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    let (directory, rpc_address) =
        (network.cluster.get_directory().clone(), network.cluster.get_rpc_address(0));
    let build_command = |arguments: &str| {
        let mut command = Command::new(PROGRAM);
        command
            .args(arguments.split(' '))
            .env("MESA_RPC", &rpc_address)
            .env("MESA_STATE_DIR", "state")
            .current_dir(directory.get_path());
        command
    };
    let run_command = |arguments: &str| {
        let output = build_command(arguments).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        if output.status.success() { Ok(stdout) } else { Err(stderr) }
    };
    let read_holds = |network: &PaymentCluster| {
        let read = async {
            Connection::connect(&rpc_address).await?.read(&HOLDS_QUERY, ReadOptions::CONFIRMED).await
        };
        network.runtime.block_on(read).unwrap().value.items
    };
    archive.start_process(&network.cluster, &[]);
    let key_path = get_wallet_path(&network, "alice");
    run_command(&format!("hold place --key {key_path} --to 2 --amount 5 --expires-in 1h")).unwrap();
    std::fs::write(directory.get_path().join("pay.csv"), "wallet,amount,asset\n3,7,EUR\n").unwrap();
    let payout = format!("payout pay.csv --id may --expect-total 7 --key {key_path} --trust-node");
    run_command(&payout).unwrap();
    let [archived_transfer, lost_transfer] =
        [1, 2].map(|amount| format!("transfer --key {key_path} --to 3 --asset EUR --amount {amount}"));
    // The transaction applies, but the command cannot report that.
    let interrupt_command = |arguments: &str| {
        let (_, closed_pipe) = std::io::pipe().unwrap();
        assert!(!build_command(arguments).stdout(closed_pipe).output().unwrap().status.success());
    };
    interrupt_command(&archived_transfer);
    network.confirm_payments(0);
    archive.assert_has_payments(&network);
    let old_holds = read_holds(&network);
    let old_chain_id = archive.wait_until_status(&network, |_| true).chain_id;
    let restore_command = format!(
        "recover successor --output json --genesis genesis.json {} --output-dir restored",
        archive.get_path("data").display()
    );
    assert!(run_command(&restore_command).unwrap_err().contains("stop every node"));
    let archived_height = archive.wait_until_status(&network, |_| true).confirmed_height;
    archive.kill_process();
    // These payments are confirmed but not archived, so the restored chain lacks them.
    interrupt_command(&lost_transfer);
    network.confirm_payments(0);
    let unarchived_transaction = network.get_last_transaction();
    network.cluster.kill_all().unwrap();

    let successor: serde_json::Value = serde_json::from_str(&run_command(&restore_command).unwrap()).unwrap();
    assert!(successor["predecessor"]["height"].as_u64().unwrap() >= archived_height, "{successor}");
    assert!(run_command(&restore_command).unwrap_err().contains("never overwritten"));
    std::fs::remove_dir_all(archive.get_path("data/log")).unwrap();
    let message = run_command(&format!("{restore_command}-2")).unwrap_err();
    let (_, height) = message.trim_end().rsplit_once("--accept-height ").expect(&message);
    assert!(
        run_command(&format!("{restore_command}-2 --accept-height {height}1"))
            .unwrap_err()
            .contains("expected")
    );
    run_command(&format!("{restore_command}-2 --accept-height {height}")).unwrap();
    let mut network = network.start_successor("restored");
    // A deadline in block time is not rebased.
    assert!(matches!(&old_holds[..], [hold] if hold.get_expiry().is_timed()), "{old_holds:?}");
    assert_eq!(read_holds(&network), old_holds);
    network.confirm_payments(0);
    network.runtime.block_on(async {
        let connection = Connection::connect(&rpc_address).await.unwrap();
        let account = connection.read(&GetBalance { account: BOB_USD }, ReadOptions::CONFIRMED).await.unwrap().value;
        assert_eq!(account.balance, INITIAL_BALANCE + 2 * PAYMENTS_PER_BATCH as u64);
        let method = GetTransactionByNonce { wallet: WalletId(1), nonce: 0 };
        let error = connection.read(&method, ReadOptions::CONFIRMED).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::HistoryUnavailable), "{error}");
        let method = Submit { transactions: vec![Base64(unarchived_transaction.into())] };
        let status = connection.call(&method).await.unwrap().value.remove(0).status;
        assert!(matches!(&status, TransactionStatus::Refused { error } if error.get_name() == ErrorCode::InvalidSignature), "{status:?}");
    });
    let [kept_address, lost_address] =
        [2, 4].map(|id| mesa_api::WalletAddress::new(&old_chain_id, WalletId(id)));
    run_command(&format!("balance {kept_address}")).unwrap();
    assert!(run_command(&format!("balance {lost_address}")).unwrap_err().contains("another chain"));
    run_command(&format!("statement --key {key_path} --since-restore")).unwrap();
    for period in ["--from 2020-01-01", "--to 2020-01-01"] {
        let message = run_command(&format!("statement --key {key_path} {period}")).unwrap_err();
        assert!(message.contains("--old-archive"), "{message}");
    }
    run_command("audit --genesis restored/genesis.json").unwrap();
    for arguments in ["--reference INV-1", &"0".repeat(64)] {
        let message = run_command(&format!("transaction {arguments}")).unwrap_err();
        assert!(message.contains(&format!("an archive of chain {old_chain_id}")), "{message}");
    }

    assert!(run_command(&payout).unwrap_err().contains("every row was already paid"));
    for transfer in [&archived_transfer, &lost_transfer] {
        assert!(run_command(transfer).unwrap_err().contains("could pay twice"));
    }
}

/// Two clusters with the same keys confirm different blocks, as if their validators had signed twice.
#[test]
fn a_conflicting_history_halts_the_archive_and_permits_no_pruning() {
    let (mut archive, first_network) =
        (Archive::new(), TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) });
    let archive_addresses = vec![archive.get_address()];
    let tuning = Tuning { history_retention_blocks: Some(8), archive_addresses, ..build_tuning() };
    let second_network = TestNetwork { tuning, ..first_network.clone() };
    let start_network =
        |network| PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    let mut network = start_network(first_network);
    archive.start_process(&network.cluster, &[]);
    network.confirm_payments(0);
    archive.assert_has_payments(&network);
    archive.kill_process();

    network = start_network(second_network);
    archive.start_process(&network.cluster, &[]);
    let status = archive.wait_until_status(&network, |status| {
        status.node.readiness == Readiness::Halted && status.finalized_height > 0
    });
    // The follower or the freshness check finds the conflict first.
    let reason = status.node.halt_reason.unwrap();
    assert!(reason.starts_with("a quorum confirmed") && reason.contains(" at height "), "{reason}");
    let error =
        archive.read_value(&network, &GetBalance { account: BOB_USD }, ReadOptions::CONFIRMED).unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Halted), "{error}");
    network.cluster.restart_validator(0).unwrap();
    network.wait_for_log_line(0, "its result at height");
    assert!(network.get_data_path(0).join(FIRST_VOLUME).exists());
}
