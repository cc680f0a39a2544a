//! Stores the payments of this worker's callers in batches, and returns their outcomes from the store.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::store::PaymentResult;
use crate::terms::Terms;
use crate::{POLL_INTERVAL, PaymentOutcome, QueueError, RETRY_DELAY, Worker};

pub(crate) const MAX_INSERT_COUNT: usize = 2_048;
/// Bounds one read of outcomes after a long pause.
const MAX_REVISION_COUNT: i64 = 64;
/// How often the requests of callers that have stopped waiting are dropped.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Request {
    pub payment_id: String,
    pub terms: Terms,
    pub reply: oneshot::Sender<Result<PaymentOutcome, QueueError>>,
    pub _permit: OwnedSemaphorePermit,
}

struct Intake {
    worker: Arc<Worker>,
    /// The requests whose terms are stored, by payment id.
    waiting: HashMap<String, Vec<Request>>,
    /// No request of `waiting` has an outcome at or below this revision.
    revision: i64,
}

/// Runs until the queue is dropped.
pub(crate) async fn run_intake(worker: Arc<Worker>, mut receiver: mpsc::Receiver<Request>) {
    let mut intake = Intake { worker: worker.clone(), waiting: HashMap::new(), revision: 0 };
    let (mut requests, mut cleanup_time) = (Vec::new(), Instant::now());
    loop {
        let (capacity, is_idle) =
            (MAX_INSERT_COUNT - requests.len(), requests.is_empty() && intake.waiting.is_empty());
        tokio::select! {
            count = receiver.recv_many(&mut requests, capacity), if capacity > 0 => if count == 0 { return },
            () = worker.new_outcomes.notified(), if !is_idle => {}
            () = sleep(POLL_INTERVAL), if !is_idle => {}
        }
        match intake.process_requests(&mut requests).await {
            Ok(()) => {}
            Err(error @ (QueueError::WrongChain { .. } | QueueError::StoreIncomplete { .. })) => {
                for request in requests.drain(..).chain(intake.waiting.drain().flat_map(|(_, list)| list)) {
                    request.reply.send(Err(error.clone())).ok();
                }
            }
            Err(error) => {
                *worker.last_error.lock() = error.to_string();
                sleep(RETRY_DELAY).await;
            }
        }
        if cleanup_time.elapsed() >= CLEANUP_INTERVAL {
            cleanup_time = Instant::now();
            intake.waiting.retain(|_, list| {
                list.retain(|request| !request.reply.is_closed());
                !list.is_empty()
            });
        }
    }
}

impl Intake {
    /// Delivers the new outcomes, and then stores `requests`. After an error, `requests` holds those to repeat.
    async fn process_requests(&mut self, requests: &mut Vec<Request>) -> Result<(), QueueError> {
        let state = self.worker.read_state().await?;
        *self.worker.last_error.lock() = state.last_error;
        while self.revision < state.revision && !self.waiting.is_empty() {
            let last_revision = state.revision.min(self.revision + MAX_REVISION_COUNT);
            self.deliver_results(self.worker.store.read_new_results(self.revision, last_revision).await?);
            self.revision = last_revision;
        }
        self.revision = state.revision;
        // If the store refuses a value, ever smaller batches isolate its request.
        let mut batch_length = requests.len();
        while !requests.is_empty() {
            batch_length = batch_length.min(requests.len());
            match self.store_requests(requests, batch_length).await {
                Err(QueueError::InvalidInput(_)) if batch_length > 1 => batch_length /= 2,
                Err(QueueError::InvalidInput(cause)) => {
                    let Request { payment_id, reply, .. } = requests.remove(0);
                    let message = format!("payment_id {payment_id:?} cannot be stored: {cause}");
                    reply.send(Err(QueueError::InvalidInput(message))).ok();
                }
                result => {
                    result?;
                    batch_length *= 2;
                }
            }
        }
        Ok(())
    }

    /// Stores the first `count` of `requests`, and removes them unless that fails.
    async fn store_requests(&mut self, requests: &mut Vec<Request>, count: usize) -> Result<(), QueueError> {
        let store = &self.worker.store;
        let mut payments = BTreeMap::new();
        for request in &requests[..count] {
            payments.entry(request.payment_id.as_str()).or_insert(&request.terms);
        }
        let payment_ids = Vec::from_iter(payments.keys().copied());
        let inserted_count =
            store.insert_payments(self.worker.get_chain_id(), &Vec::from_iter(payments)).await?;
        self.worker.new_payments.notify_one();
        let (mut stored_instructions, mut results) = (HashMap::new(), Vec::new());
        if inserted_count < count {
            let rows = store.read_payments(&payment_ids).await?;
            let transaction_ids =
                rows.iter().filter_map(|row| Some((row.0.as_str(), row.2.as_deref()?))).collect();
            results = store.read_results(&transaction_ids).await?;
            stored_instructions
                .extend(rows.into_iter().map(|(payment_id, instruction, _)| (payment_id, instruction)));
        }
        for request in requests.drain(..count) {
            match stored_instructions.get(&request.payment_id) {
                Some(stored) if !stored.is_empty() && *stored != request.terms.instruction => {
                    let error =
                        QueueError::TermsChanged { payment_id: request.payment_id, stored: stored.clone() };
                    request.reply.send(Err(error)).ok();
                }
                _ => self.waiting.entry(request.payment_id.clone()).or_default().push(request),
            }
        }
        self.deliver_results(results);
        Ok(())
    }

    fn deliver_results(&mut self, results: Vec<PaymentResult>) {
        for (payment_id, result) in results {
            for request in self.waiting.remove(&payment_id).into_iter().flatten() {
                request.reply.send(result.clone()).ok();
            }
        }
    }
}
