//! Runs the setup, the workload and the final audit, and writes the history.

mod audit;
mod instructions;
mod reader;
mod sender;
mod setup;
mod socket;
mod subscriber;
mod transport;
mod validator_sets;
mod versions;
mod writer;

use std::fs::File;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use mesa_api::{ReadOptions, TransactionKey};
use mesa_crypto::SigningKey;
use mesa_types::{AccountId, TransactionBody, WalletId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::sender::SignedTransaction;
use self::setup::Setup;
use self::transport::Transport;
pub(crate) use self::writer::guardians::GUARDED_WALLET_INDEX;
use crate::history::{Defect, Entry, HISTORY_VERSION, Header, HistoryWriter, MAX_MESH_VALIDATORS};

const ENTRY_QUEUE_CAPACITY: usize = 4_096;
const MAX_WALLET_COUNT: usize = 128;
/// The newest wallet has no client, so its nonce must stay 0. The `forged-signature` fault forges a `noop` of the
/// ledger's last wallet, which a client's transaction with the same nonce would supersede.
const IDLE_WALLET_COUNT: usize = 1;
const RECENT_TRANSACTION_COUNT: usize = 200;

/// The parameters of a recording.
pub struct RecorderOptions {
    /// The validators' RPC addresses, as `host:port`.
    pub addresses: Vec<String>,
    /// The file to create.
    pub history_path: PathBuf,
    /// Determines each client's random draws. Timing is not reproducible.
    pub seed: u64,
    /// The number of wallets, each with its own client.
    pub wallet_count: usize,
    /// The mean pause between two rounds of one wallet.
    pub round_interval: Duration,
    /// The pause between the starts of two reads.
    pub read_interval: Duration,
    /// The timeout of the setup, of the last transactions and of the audit, each.
    pub recovery_timeout: Duration,
    /// The number of validators that may miss the final audit.
    pub max_unreachable_count: usize,
    /// The operator's key, which then also pays for the setup. A benchmark genesis needs none.
    pub operator_key: Option<SigningKey>,
}

/// What the clients share.
struct Session {
    transport: Transport,
    setup: Setup,
    round_interval: Duration,
    is_running: AtomicBool,
    /// The height up to which the history holds every finalized block.
    followed_height: AtomicU64,
    rules_version: versions::VersionTracker,
    transactions: Mutex<Vec<SignedTransaction>>,
}

impl Session {
    fn is_running(&self) -> bool {
        self.is_running.load(Ordering::Relaxed)
    }

    /// Returns the options of a finalized read. In an overlay, a quorum round takes a signed reply from every validator,
    /// so a read has one only if it `is_sampled`.
    fn build_finalized_options(&self, is_sampled: bool) -> ReadOptions {
        if is_sampled || self.setup.genesis.genesis.validators.len() <= MAX_MESH_VALIDATORS {
            ReadOptions::FINALIZED
        } else {
            self.transport.build_local_options()
        }
    }

    fn lock_transactions(&self) -> MutexGuard<'_, Vec<SignedTransaction>> {
        self.transactions.lock().expect("no client panics while it holds the lock")
    }

    async fn sign_transaction(&self, body: &TransactionBody, defect: Option<Defect>) -> SignedTransaction {
        let transaction = self.setup.signer.sign_transaction(&self.transport, body, defect).await;
        self.lock_transactions().push(transaction.clone());
        transaction
    }

    /// Draws `sample_count` signed transactions, most of them recent, or none if there is none yet.
    fn sample_transactions(&self, rng: &mut StdRng, sample_count: usize) -> Vec<SignedTransaction> {
        let transactions = self.lock_transactions();
        let recent_index = transactions.len().saturating_sub(RECENT_TRANSACTION_COUNT);
        let draw_transaction = |_| {
            let first_index = if rng.random_ratio(2, 3) { recent_index } else { 0 };
            transactions[rng.random_range(first_index..transactions.len())].clone()
        };
        (0..sample_count.min(transactions.len())).map(draw_transaction).collect()
    }

    fn list_transaction_keys(&self) -> Vec<TransactionKey> {
        self.lock_transactions().iter().map(|transaction| transaction.key).collect()
    }

    fn list_wallets(&self) -> Vec<WalletId> {
        self.setup.wallets.iter().map(|wallet| wallet.id).collect()
    }

    fn list_accounts(&self) -> Vec<AccountId> {
        self.setup.wallets.iter().flat_map(|wallet| &wallet.accounts).map(|account| account.id).collect()
    }
}

/// Records a history. `run_workload` is called after the setup, and the clients run until it returns.
/// A network that does not recover is not an error here: the history shows it.
pub fn record_history(options: RecorderOptions, run_workload: impl FnOnce()) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    runtime.block_on(run_session(options, run_workload))
}

async fn run_session(options: RecorderOptions, run_workload: impl FnOnce()) -> anyhow::Result<()> {
    let RecorderOptions { addresses, history_path, seed, wallet_count, recovery_timeout, .. } = options;
    ensure!(!addresses.is_empty(), "address count is 0, expected at least 1");
    ensure!(
        (2..=MAX_WALLET_COUNT).contains(&wallet_count),
        "wallet count is {wallet_count}, expected 2 to {MAX_WALLET_COUNT}"
    );
    let file = File::create_new(&history_path)
        .with_context(|| format!("cannot create {}", history_path.display()))?;
    let start_unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let (transport, mut rng) = (Transport::new(addresses.clone()), StdRng::seed_from_u64(seed));
    let mut setup_rng = StdRng::from_rng(&mut rng);
    let setup =
        setup::run_setup(&transport, &mut setup_rng, wallet_count + IDLE_WALLET_COUNT, options.operator_key);
    let setup = (timeout(recovery_timeout, setup).await)
        .with_context(|| format!("the network did not finalize the setup within {recovery_timeout:?}"))
        .flatten()
        .inspect_err(|_| drop(std::fs::remove_file(&history_path)))?;
    let header = Header {
        promise_history_version: HISTORY_VERSION,
        seed,
        start_unix_ms,
        addresses,
        genesis: setup.genesis.clone(),
        max_unreachable_count: options.max_unreachable_count,
        initial_height: setup.initial_height,
        wallets: setup.wallets.clone(),
        market: setup.market,
        freezing_issuer: setup.freezing_issuer,
    };
    let (entry_sender, mut entry_receiver) = tokio::sync::mpsc::channel(ENTRY_QUEUE_CAPACITY);
    transport.start_recording(&entry_sender);
    let file_task = tokio::task::spawn_blocking(move || {
        let mut writer = HistoryWriter::new(file, &header)?;
        while let Some(entry) = entry_receiver.blocking_recv() {
            writer.write_entry(&entry)?;
        }
        writer.finish_history()
    });
    let session = Arc::new(Session {
        transport,
        followed_height: AtomicU64::new(setup.initial_height),
        setup,
        round_interval: options.round_interval,
        is_running: AtomicBool::new(true),
        rules_version: Default::default(),
        transactions: Mutex::default(),
    });

    let clients = spawn_clients(&session, &mut rng, options.read_interval);
    // This future runs on the caller's thread, so blocking it delays no client.
    run_workload();
    session.is_running.store(false, Ordering::Relaxed);
    let transport = &session.transport;
    transport.record_entry(Entry::WorkloadEnded { time_us: transport.get_time_us() }).await;
    if timeout(recovery_timeout, clients.join_all()).await.is_ok() {
        let audit = audit::run_audit(&session, &mut rng, options.max_unreachable_count);
        // After a timeout the history lacks the audit's last calls, which the `recovery` check reports.
        let _ = timeout(recovery_timeout, audit).await;
    }
    drop(entry_sender);
    file_task.await?.with_context(|| format!("cannot write {}", history_path.display()))
}

fn spawn_clients(session: &Arc<Session>, rng: &mut StdRng, read_interval: Duration) -> JoinSet<()> {
    let mut clients = JoinSet::new();
    for wallet_index in 0..session.setup.wallets.len() - IDLE_WALLET_COUNT {
        let (session, rng) = (session.clone(), StdRng::from_rng(rng));
        clients.spawn(async move { writer::Writer::new(&session, wallet_index, rng).run_rounds().await });
    }
    for method in subscriber::list_subscriptions(session) {
        let (session, mut rng) = (session.clone(), StdRng::from_rng(rng));
        clients.spawn(async move {
            subscriber::follow_topic(&session, &mut rng, method, |_| session.is_running()).await
        });
    }
    clients.spawn(versions::follow_versions(session.clone(), StdRng::from_rng(rng)));
    clients.spawn(validator_sets::follow_sets(session.clone(), StdRng::from_rng(rng)));
    clients.spawn(reader::run_reads(session.clone(), StdRng::from_rng(rng), read_interval));
    clients
}
