//! Pays each payment id exactly once, from any number of workers that share one wallet and one store.
//!
//! Each worker inserts its payments into the store and reads their outcomes from it. The worker with the lease signs and
//! sends for all. `docs/payment-queue.md` is the manual, and `journal/payment-queue.md` has the safety argument.

mod checkpoint;
mod database;
mod dispatcher;
mod error;
mod intake;
mod location;
mod progress;
mod round;
mod store;
mod succession;
mod terms;
mod warnings;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use mesa_client::{ClientError, Wallet};
use mesa_types::batch::BATCH_RULES_VERSION;
use mesa_types::{ChainId, Code, Instruction, Slot, TransactionId};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::Instant;

pub use self::error::QueueError;
use self::intake::Request;
use self::store::{QueueState, Store};
use self::terms::check_input;

/// How often a worker that expects a change reads the store.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Further calls of one worker wait before their payments are stored.
const MAX_WAITING_CALLS: usize = 65_536;
/// The first rules version with references of 64 bytes.
const MIN_RULES_VERSION: u8 = 3;
const RULES_VERSION_LIFETIME: Duration = Duration::from_secs(10);

/// The settings of a [`PaymentQueue`].
#[derive(Clone, Copy, Debug)]
pub struct QueueOptions {
    /// How long the signing worker may be silent before another one replaces it. It has no effect on safety. Use one
    /// value for all workers.
    pub lease_timeout: Duration,
}

impl Default for QueueOptions {
    fn default() -> Self {
        Self { lease_timeout: Duration::from_secs(2) }
    }
}

/// The finalized result of a payment, which the signing worker has checked against a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PaymentOutcome {
    /// `Applied`, or why this payment failed. A failure is final too, so another attempt needs a new payment id.
    pub code: Code,
    /// The chain that executed it.
    pub chain_id: ChainId,
    /// The transaction, which other payments may share.
    pub transaction_id: TransactionId,
    /// Its index in a `transfer_batch`, and otherwise 0.
    pub payment_index: usize,
    /// The slot of its block.
    pub slot: Slot,
    /// The height of its block.
    pub height: u64,
}

impl PaymentOutcome {
    /// Whether the payment took effect.
    pub fn is_applied(&self) -> bool {
        self.code == Code::Applied
    }
}

/// What the callers and the two tasks of a queue share.
struct Worker {
    wallet: Wallet,
    store: Store,
    options: QueueOptions,
    /// Each lease has a new one, so that a store that is restored to an earlier lease ends the current one.
    lease_token: parking_lot::Mutex<String>,
    /// The chain's rules version, and when it was read.
    rules_version: tokio::sync::Mutex<(u8, Instant)>,
    /// The latest error of the store or of any worker's dispatcher, or an empty string.
    last_error: Mutex<String>,
    new_payments: Notify,
    new_outcomes: Notify,
}

fn generate_lease_token() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}

impl Worker {
    fn get_lease_token(&self) -> String {
        self.lease_token.lock().clone()
    }

    fn get_chain_id(&self) -> ChainId {
        self.wallet.get_client().get_genesis().chain_id
    }

    /// Fails if another worker has moved the store to a successor chain, or has stopped the queue.
    async fn read_state(&self) -> Result<QueueState, QueueError> {
        let (state, expected) = (self.store.read_state().await?, self.get_chain_id());
        if state.chain_id != expected {
            return Err(QueueError::WrongChain { stored: state.chain_id, expected });
        }
        if let Some(transaction_id) = state.missing_transaction_id {
            self.store.clear_last_binding();
            return Err(QueueError::StoreIncomplete { transaction_id });
        }
        Ok(state)
    }

    async fn read_rules_version(&self) -> Result<u8, ClientError> {
        let mut reading = self.rules_version.lock().await;
        if reading.0 < BATCH_RULES_VERSION && reading.1.elapsed() >= RULES_VERSION_LIFETIME {
            *reading = (
                self.wallet.get_client().get_verified_rules_version(BATCH_RULES_VERSION).await?,
                Instant::now(),
            );
        }
        Ok(reading.0)
    }
}

/// Opens the store at `location`, and moves it to the chain of `wallet`.
async fn open_on_chain(wallet: &Wallet, location: &str, lock_timeout: Duration) -> Result<Store, QueueError> {
    let chain_id = wallet.get_client().get_genesis().chain_id;
    let store = Store::open(location, wallet.get_id(), chain_id, lock_timeout).await?;
    loop {
        let stored = store.read_state().await?.chain_id;
        if stored == chain_id {
            return Ok(store);
        }
        Box::pin(succession::move_store(wallet, &store, stored)).await?;
    }
}

/// One worker of a queue. Its methods may run concurrently. Dropping it is as safe as [`Self::close`], but the other
/// workers then wait for its lease to time out.
pub struct PaymentQueue {
    worker: Arc<Worker>,
    requests: mpsc::Sender<Request>,
    capacity: Arc<Semaphore>,
    tasks: JoinSet<()>,
}

impl PaymentQueue {
    /// Creates the empty store of a new queue, and fails if it exists. Call it once, and never when a worker starts: an
    /// empty store pays every id again.
    pub async fn create_store(wallet: &Wallet, store: &str) -> Result<(), QueueError> {
        let chain_id = wallet.get_client().get_genesis().chain_id;
        let nonce = wallet.read_wallet_nonce().await?;
        Store::create(store, wallet.get_id(), nonce, chain_id, QueueOptions::default().lease_timeout).await
    }

    /// Lets a queue continue after [`QueueError::StoreIncomplete`]. It never sends any of `paid_ids`. Call it once, and
    /// never when a worker starts: each forgotten id that `paid_ids` lacks is paid again. It cancels their open
    /// transactions, which can take `transaction_lifetime`. Repeat it if it fails.
    pub async fn resume_store(
        wallet: &Wallet,
        store: &str,
        paid_ids: &[impl AsRef<str>],
    ) -> Result<(), QueueError> {
        let paid_ids = BTreeSet::from_iter(paid_ids.iter().map(AsRef::as_ref));
        paid_ids.iter().try_for_each(|payment_id| terms::check_payment_id(payment_id))?;
        let store = open_on_chain(wallet, store, QueueOptions::default().lease_timeout).await?;
        let chain_id = wallet.get_client().get_genesis().chain_id;
        let resumption = async {
            // The next dispatcher must check the nonces that are consumed during the cancellation.
            let chain_nonce = wallet.read_wallet_nonce().await?;
            Box::pin(checkpoint::cancel_paid_transactions(wallet, &store, &paid_ids)).await?;
            store.resume_queue(chain_id, chain_nonce, &paid_ids).await
        };
        let result = resumption.await;
        store.close().await;
        result
    }

    /// Opens the existing queue of `wallet`. `store` is the path of an SQLite file, or a `postgres://` URL. A client of a
    /// successor chain moves the store to that chain, which needs its old archives.
    pub async fn open(wallet: Wallet, store: &str, options: QueueOptions) -> Result<Self, QueueError> {
        let (client, lease_timeout) = (wallet.get_client(), options.lease_timeout);
        check_input((100..=3_600_000).contains(&lease_timeout.as_millis()), || {
            format!("lease_timeout is {lease_timeout:?}, expected 100 ms to 1 h")
        })?;
        let rules_version = client.get_verified_rules_version(BATCH_RULES_VERSION).await?;
        check_input(rules_version >= MIN_RULES_VERSION, || {
            format!("the chain has rules version {rules_version}, expected at least {MIN_RULES_VERSION}")
        })?;
        let store = open_on_chain(&wallet, store, lease_timeout).await?;
        let worker = Arc::new(Worker {
            wallet,
            store,
            options,
            lease_token: generate_lease_token().into(),
            rules_version: (rules_version, Instant::now()).into(),
            last_error: Mutex::default(),
            new_payments: Notify::new(),
            new_outcomes: Notify::new(),
        });
        let ((requests, receiver), mut tasks) = (mpsc::channel(intake::MAX_INSERT_COUNT), JoinSet::new());
        tasks.spawn(intake::run_intake(worker.clone(), receiver));
        tasks.spawn(dispatcher::run_dispatcher(worker.clone()));
        Ok(Self { worker, requests, capacity: Semaphore::new(MAX_WAITING_CALLS).into(), tasks })
    }

    /// Executes `instruction` unless any worker has submitted `payment_id` before, and returns that id's one outcome.
    /// It fails with [`QueueError::OutcomePending`] after the client's `outcome_timeout`. Neither that nor dropping the
    /// future withdraws a stored payment, but one that this worker has not stored needs another call. Concurrent
    /// calls execute in any order.
    pub async fn submit_payment(
        &self,
        payment_id: &str,
        instruction: Instruction,
    ) -> Result<PaymentOutcome, QueueError> {
        terms::check_payment_id(payment_id)?;
        let (terms, min_version) = (terms::encode_terms(&instruction)?, instruction.get_min_rules_version());
        if min_version > MIN_RULES_VERSION {
            let version = Box::pin(self.worker.read_rules_version()).await?;
            check_input(version >= min_version, || {
                format!("the chain has rules version {version}, expected {min_version} for this instruction")
            })?;
        }
        let wait_for_outcome = async {
            let (reply, receiver) = oneshot::channel();
            let _permit = self.capacity.clone().acquire_owned().await.ok()?;
            self.requests
                .send(Request { payment_id: payment_id.into(), terms, reply, _permit })
                .await
                .ok()?;
            receiver.await.ok()
        };
        let timeout = self.worker.wallet.get_client().get_options().outcome_timeout;
        tokio::time::timeout(timeout, wait_for_outcome).await.ok().flatten().unwrap_or_else(|| {
            let last_error = self.worker.last_error.lock().clone();
            let last_status = if last_error.is_empty() { "pending".into() } else { last_error };
            Err(QueueError::OutcomePending { payment_id: payment_id.into(), last_status })
        })
    }

    /// Stops this worker and releases its lease. Any other or later worker completes the stored payments.
    pub async fn close(mut self) -> Result<(), QueueError> {
        self.tasks.shutdown().await;
        let result = self.worker.store.release_lease(&self.worker.get_lease_token(), "").await;
        self.worker.store.close().await;
        result
    }
}
