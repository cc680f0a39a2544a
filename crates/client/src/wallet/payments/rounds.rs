//! Sends the attempts of concurrent calls in rounds. Each round has a temporary nonce sequence to itself.
//!
//! After any doubt the sequence is dropped, and the ids are signed again in another. So no round needs a `noop`, and
//! none waits for another. The caller whose turn it is runs the round, so there is no background task.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, TryStreamExt};
use mesa_api::{Commitment, EventInfo, TransactionRecord};
use mesa_types::temporary_sequence::TemporarySequenceId;
use mesa_types::transaction::ClientFields;
use mesa_types::{Identity, Instruction, Slot, TransactionBody};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

use super::PAYMENT_ID_RULES_VERSION;
use super::attempts::{Attempt, AttemptResult, Group, group_attempts, read_results};
use crate::{ClientError, Outcome, Wallet, generate_salt};

pub(super) const MAX_ROUND_ATTEMPTS: usize = 2048;
const MAX_CONCURRENT_ROUNDS: usize = 128;
/// A round that is not full starts this long after the previous one, so that a high rate of calls shares transactions.
const ROUND_INTERVAL: Duration = Duration::from_millis(2);
/// It leaves 20 s of the ledger's limit for a block time that has fallen behind the estimate.
const SEQUENCE_LIFETIME_MS: u64 = 100_000;
const MAX_TRANSACTION_LIFETIME: Duration = Duration::from_secs(60);
const BLOCK_TIME_LIFETIME: Duration = Duration::from_secs(10);
/// More receipts of one round are proven by downloading their blocks.
const MAX_SINGLE_PROOFS: usize = 32;

/// A temporary sequence in which every signed transaction has executed.
#[derive(Clone, Copy)]
pub(super) struct Sequence {
    pub id: TemporarySequenceId,
    pub next_nonce: u64,
}

struct Request {
    attempts: Vec<Attempt>,
    reply: oneshot::Sender<Vec<AttemptResult>>,
    /// Dropped when a round takes the request.
    _queue_marker: oneshot::Receiver<()>,
}

pub(super) struct Rounds {
    /// It has at most one request per [`MAX_ROUND_ATTEMPTS`] ids of each waiting call.
    queue: Mutex<VecDeque<Request>>,
    /// The earliest start of the next round. Its holder starts that round.
    next_start: tokio::sync::Mutex<Instant>,
    permits: Semaphore,
    idle_sequences: Mutex<Vec<Sequence>>,
    /// A proven block time, and when it was read.
    block_time: tokio::sync::Mutex<Option<(u64, Instant)>>,
}

impl Default for Rounds {
    fn default() -> Self {
        Self {
            queue: Mutex::default(),
            next_start: Instant::now().into(),
            permits: Semaphore::new(MAX_CONCURRENT_ROUNDS),
            idle_sequences: Mutex::default(),
            block_time: None.into(),
        }
    }
}

impl Rounds {
    /// Returns the requests of one round, and whether others remain.
    fn take_requests(&self) -> (Vec<Request>, bool) {
        let (mut queue, mut requests, mut count) = (self.queue.lock(), Vec::new(), 0);
        while let Some(request) = queue.pop_front_if(|next| count + next.attempts.len() <= MAX_ROUND_ATTEMPTS)
        {
            if !request.reply.is_closed() {
                count += request.attempts.len();
                requests.push(request);
            }
        }
        (requests, !queue.is_empty())
    }

    fn take_sequence(&self, time_ms: u64, deadline_ms: u64) -> Sequence {
        let mut sequences = self.idle_sequences.lock();
        sequences.retain(|sequence| sequence.id.deadline_ms >= deadline_ms);
        sequences.pop().unwrap_or_else(|| {
            let id =
                TemporarySequenceId { number: rand::random(), deadline_ms: time_ms + SEQUENCE_LIFETIME_MS };
            Sequence { id, next_nonce: 0 }
        })
    }
}

/// A proven transaction, or the result of each of its attempts.
pub(super) type SendResult = Result<Arc<TransactionRecord>, AttemptResult>;

impl Wallet {
    /// Returns a proven block time and its age, which is at most `max_age`.
    pub(super) async fn read_block_time(&self, max_age: Duration) -> Result<(u64, Duration), ClientError> {
        let start_time = Instant::now();
        let mut reading = self.payments.rounds.block_time.lock().await;
        let (time_ms, read_time) = match *reading {
            Some(reading @ (_, read_time)) if read_time + max_age >= start_time => reading,
            _ => *reading.insert((self.client.prove_block_time().boxed().await?, Instant::now())),
        };
        Ok((time_ms, read_time.elapsed()))
    }

    /// Sends up to [`MAX_ROUND_ATTEMPTS`] `attempts` once.
    pub(super) async fn send_attempts(&self, attempts: Vec<Attempt>) -> Vec<AttemptResult> {
        let (rounds, count) = (&self.payments.rounds, attempts.len());
        assert!(count <= MAX_ROUND_ATTEMPTS, "{count} attempts exceed a round");
        let ((reply, receiver), (mut marker, _queue_marker)) = (oneshot::channel(), oneshot::channel());
        rounds.queue.lock().push_back(Request { attempts, reply, _queue_marker });
        while !marker.is_closed() {
            let mut next_start = tokio::select! {
                biased;
                () = marker.closed() => break,
                next_start = rounds.next_start.lock() => next_start,
            };
            if *next_start > Instant::now() {
                tokio::time::sleep_until(*next_start).await;
            }
            let _permit = rounds.permits.acquire().await;
            let (requests, has_more) = rounds.take_requests();
            *next_start = Instant::now() + if has_more { Duration::ZERO } else { ROUND_INTERVAL };
            let (mut attempts, mut replies) = (Vec::new(), Vec::new());
            for request in requests {
                replies.push((request.attempts.len(), request.reply));
                attempts.extend(request.attempts);
            }
            drop(next_start);
            let mut results = self.run_round(attempts).boxed().await.into_iter();
            for (count, reply) in replies {
                reply.send(results.by_ref().take(count).collect()).ok();
            }
        }
        let build_results =
            |_| vec![AttemptResult::Unknown("the call that sent it was cancelled".into()); count];
        receiver.await.unwrap_or_else(build_results)
    }

    pub(super) fn group_attempts(&self, attempts: &[Attempt]) -> Vec<Group> {
        group_attempts(attempts, self.count_cosigners(), !self.payments.options.sends_single_transfers)
    }

    async fn run_round(&self, attempts: Vec<Attempt>) -> Vec<AttemptResult> {
        let groups = self.group_attempts(&attempts).into_iter();
        let (contents, index_lists): (Vec<_>, Vec<_>) =
            groups.map(|group| ((group.instruction, group.identity), group.indexes)).unzip();
        let mut results = vec![AttemptResult::Unknown(String::new()); attempts.len()];
        for (indexes, result) in index_lists.into_iter().zip(self.send_in_sequence(contents).await) {
            let ids = Vec::from_iter(indexes.iter().map(|index| attempts[*index].id));
            let own_results = result
                .and_then(|record| read_results(&ids, &record).map_err(AttemptResult::Refused))
                .unwrap_or_else(|result| vec![result; ids.len()]);
            indexes.into_iter().zip(own_results).for_each(|(index, result)| results[index] = result);
        }
        results
    }

    pub(super) fn build_sequence_body(
        &self,
        sequence: Sequence,
        deadline_ms: u64,
        expiry_slot: Slot,
        (instruction, identity): (Instruction, Identity),
    ) -> TransactionBody {
        let mut body = self.build_body(sequence.next_nonce, expiry_slot, instruction, false, |_| true);
        body.client_fields = Some(ClientFields { salt: generate_salt(), reserved_nonce_count: 0 });
        let extension = body.set_deadline(deadline_ms);
        (extension.sequence, extension.identity) = (Some(sequence.id), identity);
        let required_fee =
            body.compute_required_fee(PAYMENT_ID_RULES_VERSION, self.client.get_min_fee(expiry_slot));
        body.envelope.fee = body.envelope.fee.max(required_fee);
        body
    }

    /// Signs `contents` in one temporary sequence, sends them, and proves their receipts.
    pub(super) async fn send_in_sequence(&self, contents: Vec<(Instruction, Identity)>) -> Vec<SendResult> {
        let count = contents.len();
        let results = self.try_sequence(contents).await.unwrap_or_else(|error| {
            let result = match error.is_retryable() {
                true => AttemptResult::Unknown(error.to_string()),
                false => AttemptResult::Refused(error),
            };
            vec![Err(result); count]
        });
        if results.iter().any(Result::is_err) {
            // The estimate of the block time, or the fee, may be the cause.
            *self.payments.rounds.block_time.lock().await = None;
            self.client.refresh_sets().await.ok();
        }
        results
    }

    async fn try_sequence(
        &self,
        contents: Vec<(Instruction, Identity)>,
    ) -> Result<Vec<SendResult>, ClientError> {
        let (client, rounds) = (&self.client, &self.payments.rounds);
        let lifetime = client.get_options().transaction_lifetime.min(MAX_TRANSACTION_LIFETIME);
        let expiry_slot = client.estimate_slot_after(lifetime).await?;
        // The client's clock is not used, so it may be wrong. After an outage, one round expires.
        let (block_time_ms, age) = self.read_block_time(BLOCK_TIME_LIFETIME).await?;
        let time_ms = block_time_ms + age.as_millis() as u64;
        let deadline_ms = time_ms + lifetime.as_millis() as u64;
        let (mut sequence, mut bodies) = (rounds.take_sequence(time_ms, deadline_ms), Vec::new());
        for content in contents {
            bodies.push(self.build_sequence_body(sequence, deadline_ms, expiry_slot, content));
            sequence.next_nonce += 1;
        }
        let mut tracker = client.track_transactions(self.sign_bodies(bodies).await?, false);
        let cause = match tracker.wait_for_reports(Commitment::Confirmed).await {
            Err(ClientError::OutcomeUnknown { last_status, .. }) => last_status,
            _ => "an earlier transaction of its sequence was refused".into(),
        };
        let results = Vec::from_iter(tracker.into_reports().map(|outcome| match outcome {
            Some(Outcome::Executed(record)) => Ok(Arc::from(record)),
            Some(Outcome::Refused(error)) => Err(AttemptResult::Refused(ClientError::Rpc(error))),
            Some(outcome) => {
                client.get_endpoints().avoid_reporter();
                Err(AttemptResult::Unknown(format!("a node reports it as {outcome}")))
            }
            None => Err(AttemptResult::Unknown(cause.clone())),
        }));
        let records = Vec::from_iter(results.iter().flatten().map(|record| &**record));
        if let Err(error) = self.prove_records(&records).await {
            client.get_endpoints().avoid_reporter();
            return Ok(vec![Err(AttemptResult::Unknown(error.to_string())); results.len()]);
        }
        let fees = records.iter().filter_map(|record| match record.receipt.events.first()? {
            EventInfo::Fee(fee) => Some(fee.amount),
            _ => None,
        });
        self.payments.spent.lock().fees += fees.sum::<u64>();
        if records.len() == results.len() {
            rounds.idle_sequences.lock().push(sequence);
        }
        Ok(results)
    }

    async fn prove_records(&self, records: &[&TransactionRecord]) -> Result<(), ClientError> {
        if records.len() > MAX_SINGLE_PROOFS {
            return self.client.verify_records(records).await;
        }
        let proofs = futures_util::stream::iter(0..records.len())
            .map(|index| async move { self.client.verify_record(records[index]).await.map(drop) });
        proofs.buffer_unordered(MAX_SINGLE_PROOFS).try_collect().await
    }
}
