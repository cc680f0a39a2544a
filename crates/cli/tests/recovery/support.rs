//! A cluster of real validator processes that remembers every confirmed payment.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use mesa_client::api::methods::{GetBalance, GetTransaction};
use mesa_client::api::{Commitment, ReadOptions, TransactionRecord};
use mesa_client::{Client, ClientOptions, Connection, Wallet};
use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::{AccountId, Instruction, Leg, Reference, TransactionId};
use mesa_validator::Tuning;
use tokio::runtime::Runtime;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_mesa");
pub const VALIDATOR_COUNT: usize = 4;
pub const PAYMENTS_PER_BATCH: usize = 20;
pub const ALICE_USD: AccountId = AccountId(3);
pub const BOB_USD: AccountId = AccountId(6);
/// 1,000,000 USD in cents.
pub const INITIAL_BALANCE: u64 = 100_000_000;

/// Settings that write a snapshot every second.
pub fn build_tuning() -> Tuning {
    Tuning {
        core_count: Some(1),
        snapshot_interval_blocks: 1,
        snapshot_min_interval_s: 1,
        ..Tuning::default()
    }
}

/// Returns the value of `series` at the monitoring `address`, or 0.
pub fn fetch_series(address: std::net::SocketAddr, series: &str) -> u64 {
    let request = ureq::get(format!("http://{address}/metrics")).config().proxy(None).build();
    let text = request.call().unwrap().body_mut().read_to_string().unwrap();
    text.lines().find_map(|line| line.strip_prefix(series)?.trim().parse().ok()).unwrap_or(0)
}

pub struct PaymentCluster {
    pub cluster: LocalCluster,
    pub runtime: Runtime,
    pub payments: Vec<(TransactionId, TransactionRecord)>,
}

impl PaymentCluster {
    pub fn start(tuning: Tuning) -> Self {
        let network = TestNetwork { tuning, ..TestNetwork::new_local(VALIDATOR_COUNT) };
        Self::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new())
    }

    /// Starts the validators of `cluster`, whose chain already has `payments`.
    pub fn resume(cluster: LocalCluster, payments: Vec<(TransactionId, TransactionRecord)>) -> Self {
        let mut network = Self::from_stopped(cluster, payments);
        network.cluster.start_stopped().unwrap();
        network.cluster.wait_until_ready().unwrap();
        network
    }

    /// Like [`Self::resume`], but starts nothing.
    pub fn from_stopped(
        mut cluster: LocalCluster,
        payments: Vec<(TransactionId, TransactionRecord)>,
    ) -> Self {
        cluster.set_wait_timeout(std::time::Duration::from_secs(90));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        Self { cluster, runtime, payments }
    }

    /// Sends a batch of payments of one cent through validator `index` and waits for their confirmation.
    pub fn confirm_payments(&mut self, index: usize) {
        self.confirm_payments_at(self.cluster.get_rpc_address(index));
    }

    pub fn confirm_payments_at(&mut self, address: String) {
        let key_file = self.cluster.get_directory().read_wallet("alice").unwrap();
        let transfer = Instruction::Transfer {
            leg: Leg { from: ALICE_USD, to: BOB_USD, amount: 1 },
            reference: Reference::default(),
        };
        self.runtime.block_on(async {
            let client = Client::connect(&[address], ClientOptions::default()).await.unwrap();
            let wallet = Wallet::open(client, key_file.wallet.unwrap(), key_file.key).await.unwrap();
            let transactions = wallet.sign_instructions(vec![transfer; PAYMENTS_PER_BATCH]).await.unwrap();
            let outcomes = wallet.submit_transactions(&transactions, Commitment::Confirmed).await.unwrap();
            for (transaction, outcome) in transactions.iter().zip(outcomes) {
                self.payments
                    .push((transaction.id, outcome.get_applied().expect("the payment applies").clone()));
            }
        });
    }

    /// Waits until validator `index` has finalized `block_count` blocks beyond its confirmed one.
    pub fn wait_for_blocks(&mut self, index: usize, block_count: u64) {
        let height = self.cluster.wait_until_status(index, |_| true).unwrap().confirmed_height + block_count;
        self.cluster.wait_until_status(index, |status| status.finalized_height >= height).unwrap();
    }

    /// Checks that validator `index` has every confirmed payment, once and at its original position.
    pub fn assert_has_payments(&mut self, index: usize) {
        let height = self.get_last_payment_height();
        self.cluster.wait_until_ready().unwrap();
        self.cluster.wait_until_status(index, |status| status.finalized_height >= height).unwrap();
        self.assert_serves_payments(&self.cluster.get_rpc_address(index));
    }

    pub fn get_last_payment_height(&self) -> u64 {
        self.payments.last().unwrap().1.height
    }

    /// Checks the payments on the node at `address`, which has finalized them.
    pub fn assert_serves_payments(&self, address: &str) {
        self.runtime.block_on(async {
            let connection = Connection::connect(address).await.unwrap();
            // A sealed archive refuses a read without a minimum slot.
            let end = connection.call(&mesa_api::methods::GetGenesis {}).await.unwrap().value.end;
            let options = ReadOptions {
                min_context_slot: end.map(|_| mesa_types::Slot::GENESIS),
                ..ReadOptions::CONFIRMED
            };
            let account = connection.read(&GetBalance { account: BOB_USD }, options).await.unwrap().value;
            assert_eq!(account.balance, INITIAL_BALANCE + self.payments.len() as u64);
            for (id, expected) in &self.payments {
                let record = connection.read(&GetTransaction { id: *id }, options).await.unwrap().value;
                assert_eq!(
                    record,
                    Some(TransactionRecord { commitment: Commitment::Finalized, ..expected.clone() })
                );
            }
        });
    }

    /// Checks that validator `index` votes: with another one stopped, no quorum exists without it.
    pub fn assert_votes(&mut self, index: usize) {
        self.cluster.wait_until_ready().unwrap();
        self.cluster.kill_validator((index + 1) % VALIDATOR_COUNT).unwrap();
        self.confirm_payments(index);
        self.assert_has_payments(index);
    }

    pub fn wait_for_log_line(&mut self, index: usize, text: &str) {
        let path = self.cluster.get_log_path(index);
        self.cluster
            .wait_until_status(index, |_| std::fs::read_to_string(&path).unwrap().contains(text))
            .unwrap();
    }

    /// Returns the signed bytes of the last confirmed payment.
    pub fn get_last_transaction(&self) -> Vec<u8> {
        self.payments.last().unwrap().1.transaction.0.to_vec()
    }

    /// Returns the lowest offset in `bytes` at which a confirmed payment starts.
    pub fn find_first_payment(&self, bytes: &[u8]) -> Option<usize> {
        let transactions = Vec::from_iter(self.payments.iter().map(|(_, record)| &record.transaction.0[..]));
        (0..bytes.len())
            .find(|offset| transactions.iter().any(|payment| bytes[*offset..].starts_with(payment)))
    }

    pub fn get_data_path(&self, index: usize) -> PathBuf {
        self.cluster.get_config(index).data_directory.clone()
    }

    /// Runs `mesa recover STEP` for validator `index`.
    pub fn run_recover(&self, index: usize, step: &str, arguments: &[&str]) -> Output {
        let mut command = Command::new(PROGRAM);
        command.args(["recover", step, "--config"]).arg(self.cluster.get_directory().get_config_path(index));
        command.args(arguments).current_dir(self.cluster.get_directory().get_path()).output().unwrap()
    }
}

/// Returns the files in `directory` with `extension`, sorted.
pub fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> =
        paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect();
    paths.sort();
    paths
}

/// Copies the regular files under `source`.
pub fn copy_directory(source: &Path, target: &Path) {
    std::fs::create_dir_all(target).unwrap();
    for entry in std::fs::read_dir(source).unwrap().map(Result::unwrap) {
        let (file_type, target) = (entry.file_type().unwrap(), target.join(entry.file_name()));
        if file_type.is_dir() {
            copy_directory(&entry.path(), &target);
        } else if file_type.is_file() {
            std::fs::copy(entry.path(), target).unwrap();
        }
    }
}

/// Inverts the byte of the file at `path` that `select_offset` chooses from its content.
pub fn corrupt_file(path: &Path, select_offset: impl Fn(&[u8]) -> usize) {
    let mut bytes = std::fs::read(path).unwrap();
    let offset = select_offset(&bytes);
    bytes[offset] ^= 0xFF;
    std::fs::write(path, bytes).unwrap();
}

/// Applies the upgrade step of a development cluster to the configuration at `path`.
pub fn make_node_public(path: &std::path::Path) {
    let mut document: toml::Table = std::fs::read_to_string(path).unwrap().parse().unwrap();
    let rpc = ["tuning", "rpc"].into_iter().fold(&mut document, |table, name| {
        table.entry(name).or_insert(toml::Table::new().into()).as_table_mut().unwrap()
    });
    rpc.insert("access".into(), "public".into());
    std::fs::write(path, document.to_string()).unwrap();
}
