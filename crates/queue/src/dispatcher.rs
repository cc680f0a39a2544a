//! Signs, sends and resolves the stored payments of all workers, while this worker has the lease.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use mesa_client::api::ErrorCode;
use mesa_types::Instruction;
use mesa_types::batch::BATCH_RULES_VERSION;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::checkpoint::StoreCheck;
use crate::progress::Progress;
use crate::round::{Resolutions, group_payments, sign_groups, submit_bindings};
use crate::store::Ending;
use crate::{POLL_INTERVAL, QueueError, RETRY_DELAY, Worker, generate_lease_token};

/// The payments of one round are signed in one call of the signer, and bound in one commit.
const MAX_ROUND_PAYMENTS: usize = 2_040;
/// The shortest time between two rounds that are not full. A longer one saves fees and commits, and adds latency.
const ROUND_INTERVAL: Duration = Duration::from_millis(4);
const MAX_OPEN_TRANSACTIONS: usize = 4_096;
/// A round is open until it is finalized. With fewer than that time divided by [`ROUND_INTERVAL`], payments wait for one.
const MAX_OPEN_ROUNDS: usize = 256;
const MAX_OPEN_PAYMENTS: usize = 65_536;
/// A round's payments follow fewer than 2 to this power `noop`s.
const MAX_NOOP_EXPONENT: u32 = 6;
/// The interval of a dispatcher that has had no payment for 64 times as long, and of a worker without the lease.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Competes for the lease, and dispatches while it has it. It runs until the queue is dropped.
pub(crate) async fn run_dispatcher(worker: Arc<Worker>) {
    let progress = Mutex::new(Progress::new(worker.options.lease_timeout));
    loop {
        if let Err(error) = acquire_lease(&worker, &progress).await {
            tracing::warn!(%error, "the payment queue cannot acquire its lease");
        } else {
            let Err(error) =
                tokio::try_join!(renew_lease(&worker, &progress), dispatch_payments(&worker, &progress));
            let error = describe_failure(&error);
            tracing::warn!(%error, "the payment queue's dispatcher releases its lease");
            // After a failure, the lease times out instead.
            worker.store.release_lease(&worker.get_lease_token(), &error).await.ok();
        }
        // Another worker may have a working connection or signer, so it gets the first chance.
        sleep(RETRY_DELAY).await;
    }
}

/// Adds the remedy for pruned history, which no retry restores.
fn describe_failure(error: &QueueError) -> String {
    match error {
        QueueError::Client(cause) if cause.get_code() == Some(ErrorCode::HistoryUnavailable) => format!(
            "{error}; the queue sends no payment until it has proven the outcomes of its earlier transactions, so add \
             an archive or another node that has this history to the client's addresses"
        ),
        _ => error.to_string(),
    }
}

/// A lease has timed out once this worker has seen one revision for `lease_timeout`, so no clocks are compared.
async fn acquire_lease(worker: &Worker, progress: &Mutex<Progress>) -> Result<(), QueueError> {
    let (mut revision, mut change_time) = (None, Instant::now());
    loop {
        let state = worker.read_state().await?;
        if revision.replace(state.revision) != Some(state.revision) {
            change_time = Instant::now();
        }
        let is_available = ["", &worker.get_lease_token()].contains(&state.lease_token.as_str())
            || change_time.elapsed() >= worker.options.lease_timeout;
        if is_available {
            *worker.lease_token.lock() = generate_lease_token();
            if worker.store.acquire_lease(&worker.get_lease_token(), state.revision, state.chain_id).await? {
                progress.lock().start_lease(!state.last_error.is_empty());
                return Ok(());
            }
        }
        sleep(IDLE_POLL_INTERVAL).await;
    }
}

/// A stalled worker lets its lease time out, but continues until another one takes it.
async fn renew_lease(worker: &Worker, progress: &Mutex<Progress>) -> Result<Infallible, QueueError> {
    loop {
        sleep(worker.options.lease_timeout / 4).await;
        let stall = progress.lock().describe_stall();
        match stall {
            Some(stall) => worker.store.report_error(&worker.get_lease_token(), &stall).await?,
            None => {
                let start_time = SystemTime::now();
                worker.store.renew_lease(&worker.get_lease_token()).await?;
                progress.lock().record_renewal(start_time);
            }
        }
    }
}

/// Resolves what earlier dispatchers have left, and then dispatches until an error.
async fn dispatch_payments(worker: &Worker, progress: &Mutex<Progress>) -> Result<Infallible, QueueError> {
    // An earlier lease may have ended with nonces that were assigned and never stored.
    let wallet = worker.wallet.copy_with_chain_nonce().await?;
    let check = Box::pin(StoreCheck::start_check(worker, wallet, progress)).await?;
    progress.lock().finish_step();
    let dispatcher = Dispatcher { worker, check, progress, contention: Mutex::default() };
    let (sender, receiver) = mpsc::channel(MAX_OPEN_ROUNDS);
    Ok(tokio::try_join!(
        dispatcher.start_rounds(sender),
        dispatcher.record_rounds(receiver),
        Box::pin(dispatcher.check.follow_other_payers())
    )?
    .0)
}

/// Tracks the competition with other payers on the wallet. A busy one almost always has the next nonce pending, so a
/// repeatedly superseded round starts with `noop`s, which move its payments to nonces that are still free.
#[derive(Default)]
struct Contention {
    has_unbound_payment: bool,
    /// The rounds that have repeated a payment since one last executed.
    retry_count: u32,
}

impl Contention {
    fn take_noop_count(&mut self) -> usize {
        if !std::mem::take(&mut self.has_unbound_payment) {
            return 0;
        }
        self.retry_count += 1;
        (1 << (self.retry_count - 1).min(MAX_NOOP_EXPONENT)) - 1
    }
}

/// It includes the time at which the round started.
type RoundResult = (Result<Resolutions, QueueError>, Instant, OwnedSemaphorePermit);

struct Dispatcher<'a> {
    worker: &'a Worker,
    check: StoreCheck<'a>,
    progress: &'a Mutex<Progress>,
    contention: Mutex<Contention>,
}

impl Dispatcher<'_> {
    async fn start_rounds(&self, sender: mpsc::Sender<RoundResult>) -> Result<Infallible, QueueError> {
        let (worker, capacity) = (self.worker, Arc::new(Semaphore::new(MAX_OPEN_TRANSACTIONS)));
        let (mut rounds, mut round_time) = (JoinSet::new(), Instant::now());
        loop {
            while let Some(result) = rounds.try_join_next() {
                result.map_err(QueueError::from_store)?;
            }
            let payments = worker
                .store
                .select_payments(&worker.get_lease_token(), worker.get_chain_id(), MAX_ROUND_PAYMENTS)
                .await?;
            if payments.is_empty() {
                let interval = (round_time.elapsed() / 64).clamp(POLL_INTERVAL, IDLE_POLL_INTERVAL);
                timeout(interval, worker.new_payments.notified()).await.ok();
                continue;
            }
            round_time = Instant::now();
            self.progress.lock().start_step();
            let payment_count = payments.len();
            let uses_batches = worker.read_rules_version().await? >= BATCH_RULES_VERSION;
            let payment_groups = group_payments(payments, uses_batches, self.check.wallet.count_cosigners());
            if self.check.verify_store(payment_groups.first()).await? {
                self.progress.lock().finish_step();
                continue;
            }
            let mut groups = vec![(Instruction::Noop, Vec::new()); self.contention.lock().take_noop_count()];
            groups.extend(payment_groups);
            let weight = (groups.len().max(MAX_OPEN_TRANSACTIONS / MAX_OPEN_ROUNDS))
                .max(payment_count * MAX_OPEN_TRANSACTIONS / MAX_OPEN_PAYMENTS);
            let permit =
                capacity.clone().acquire_many_owned(weight as u32).await.expect("it is never closed");
            let bindings = sign_groups(&self.check.wallet, groups).await?;
            worker.store.bind_payments(&worker.get_lease_token(), worker.get_chain_id(), &bindings).await?;
            // The lease may have lapsed before that commit.
            self.check.verify_store(None).await?;
            let (wallet, sender) = (self.check.wallet.clone(), sender.clone());
            rounds.spawn(async move {
                sender.send((submit_bindings(&wallet, bindings).await, round_time, permit)).await.ok()
            });
            if payment_count < MAX_ROUND_PAYMENTS {
                sleep_until(round_time + ROUND_INTERVAL).await;
            }
        }
    }

    async fn record_rounds(
        &self,
        mut receiver: mpsc::Receiver<RoundResult>,
    ) -> Result<Infallible, QueueError> {
        loop {
            let (mut results, mut resolutions, mut start_times) = (Vec::new(), Vec::new(), Vec::new());
            receiver.recv_many(&mut results, MAX_OPEN_ROUNDS).await;
            for (result, start_time, _) in results {
                start_times.push(start_time);
                resolutions.extend(result?);
            }
            for (_, ending) in resolutions.iter().filter(|(binding, _)| !binding.payment_ids.is_empty()) {
                let mut contention = self.contention.lock();
                match ending {
                    Ending::Executed(_) => contention.retry_count = 0,
                    Ending::Excluded { .. } => contention.has_unbound_payment = true,
                }
            }
            let checked_nonce = self.check.check_rounds(&resolutions).await?;
            self.worker
                .store
                .record_resolutions(&self.worker.get_lease_token(), &resolutions, checked_nonce)
                .await?;
            start_times.iter().for_each(|start_time| self.progress.lock().finish_round(start_time.elapsed()));
            self.worker.new_outcomes.notify_one();
        }
    }
}
