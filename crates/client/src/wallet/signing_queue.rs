//! Signs the instructions of concurrent callers together, and early enough before their expiry slot.
//!
//! One batch is signed at a time, so the wait for a slow signer precedes the choice of nonces and of the expiry slot,
//! and a failure leaves no gap.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use mesa_types::{BlockClock, Expiry, Instruction, Slot, TransactionBody};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Wallet;
use crate::failover::compute_deadline;
use crate::nonces::NonceTracker;
use crate::{ClientError, SignedTransaction};

/// The longest time from signing to the first submission in which no `noop` takes a dropped transaction's nonce.
const MAX_STORAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A transaction that its caller still holds loses its nonce this long before the later ones would expire behind it.
/// It covers two reports of the gap and the `noop`.
const GAP_REPAIR_TIME: Duration = Duration::from_secs(6);
/// A batch is signed again if its signer has used over a quarter of its lifetime, and over this.
const MIN_SIGNING_TOLERANCE: Duration = Duration::from_millis(250);
const MAX_SIGNING_ATTEMPTS: usize = 4;
/// A batch takes no further request once it has this many instructions.
const MAX_COMBINED_COUNT: usize = 2_048;

struct Request {
    instructions: Vec<Instruction>,
    result: Mutex<Option<Result<Vec<SignedTransaction>, ClientError>>>,
    nonces: Arc<Mutex<NonceTracker>>,
}

/// Frees the nonces of a result that a cancelled caller has not taken.
impl Drop for Request {
    fn drop(&mut self) {
        for transaction in self.result.get_mut().iter().flatten().flatten() {
            self.nonces.lock().discard_transaction(transaction);
        }
    }
}

#[derive(Default)]
pub(super) struct SigningQueue {
    /// In the order of the calls. A request stays until it has a result, so a cancelled caller loses no other's.
    requests: Mutex<Vec<Weak<Request>>>,
    /// Its holder signs for all.
    lock: tokio::sync::Mutex<()>,
    /// The size and the duration of the latest slow batch.
    slow_batch: Mutex<Option<(usize, Duration)>>,
}

impl SigningQueue {
    /// Returns the first requests without a result.
    fn list_next_batch(&self) -> Vec<Arc<Request>> {
        let mut requests = self.requests.lock();
        requests.retain(|request| request.upgrade().is_some_and(|request| request.result.lock().is_none()));
        let mut count = 0;
        let is_included = |request: &Arc<Request>| {
            let has_room = count < MAX_COMBINED_COUNT;
            count += request.instructions.len();
            has_room
        };
        requests.iter().filter_map(Weak::upgrade).take_while(is_included).collect()
    }
}

/// Lowers `earliest` to the expiry of each order, hold and scheduled cancel of `instruction`.
fn lower_to_expiries(instruction: &Instruction, earliest: &mut BlockClock) {
    let expiry = match *instruction {
        Instruction::PlaceExpiringOrder { expiry_slot: slot, .. }
        | Instruction::PlaceHold { expiry_slot: slot, .. }
        | Instruction::ExtendHold { expiry_slot: slot, .. }
        | Instruction::ScheduleCancel { cancel_at_slot: slot, .. } => Expiry::Slot(slot),
        Instruction::PlaceTimedOrder { deadline_ms, .. }
        | Instruction::PlaceTimedHold { deadline_ms, .. }
        | Instruction::ExtendTimedHold { deadline_ms, .. }
        | Instruction::RequestAcceptance { deadline_ms, .. }
        | Instruction::ScheduleTimedCancel { deadline_ms, .. } => Expiry::Deadline(deadline_ms),
        Instruction::AtomicBatch(ref parts) => {
            return parts.iter().for_each(|part| lower_to_expiries(part, earliest));
        }
        _ => return,
    };
    if let Some(expiry) = expiry.to_nonzero() {
        earliest.lower_to(expiry);
    }
}

/// Frees those of its nonces that are still unsigned when it is dropped.
struct AssignedNonces<'a>(&'a Mutex<NonceTracker>, Range<u64>);

impl Drop for AssignedNonces<'_> {
    fn drop(&mut self) {
        self.0.lock().release_unsigned(self.1.clone());
    }
}

impl Wallet {
    pub(super) async fn sign_consecutively(
        &self,
        instructions: Vec<Instruction>,
    ) -> Result<Vec<SignedTransaction>, ClientError> {
        let lifetime = self.client.get_options().transaction_lifetime;
        self.check_keys()?;
        self.check_exit_funds(&instructions, self.client.estimate_slot_after(lifetime).await?).await?;
        let (queue, start_time) = (&self.signing_queue, Instant::now());
        let request = Arc::new(Request { instructions, result: None.into(), nonces: self.nonces.clone() });
        queue.requests.lock().push(Arc::downgrade(&request));
        let guard = queue.lock.lock().await;
        while request.result.lock().is_none() {
            let batch = queue.list_next_batch();
            let mut result = self.sign_requests(&batch, start_time).await.map(Vec::into_iter);
            for request in batch {
                // Those after a cancelled request are signed again, so its nonces leave no gap.
                if result.as_ref().is_ok_and(|transactions| transactions.len() < request.instructions.len()) {
                    break;
                }
                *request.result.lock() = Some(match &mut result {
                    Ok(transactions) => Ok(transactions.take(request.instructions.len()).collect()),
                    Err(error) => Err(error.clone()),
                });
            }
        }
        let mut request = Arc::into_inner(request).expect("only the lock's holder shares a request");
        drop(guard);
        let result = request.result.get_mut();
        if let Some(Ok(transactions)) = result {
            // A validator reports the gap if this fails.
            self.fill_discarded_nonces(transactions).await.ok();
        }
        result.take().expect("the loop has ended")
    }

    /// Returns the transactions of the requests that precede the first cancelled one.
    async fn sign_requests(
        &self,
        requests: &[Arc<Request>],
        start_time: Instant,
    ) -> Result<Vec<SignedTransaction>, ClientError> {
        let (lifetime, count) = (
            self.client.get_options().transaction_lifetime,
            requests.iter().map(|request| request.instructions.len()).sum(),
        );
        let nonces = AssignedNonces(&self.nonces, self.assign_nonces(count, lifetime, start_time).await?);
        let build_bodies = |expiry_slot| {
            let instructions = requests.iter().flat_map(|request| request.instructions.iter().cloned());
            let build_body =
                |(nonce, instruction)| self.build_body(nonce, expiry_slot, instruction, true, |_| true);
            nonces.1.clone().zip(instructions).map(build_body).collect()
        };
        let mut transactions = self.sign_before_expiry(count, lifetime, build_bodies).await?;
        let storage_deadline = compute_deadline(MAX_STORAGE_TIMEOUT.min(lifetime / 3));
        let retention_deadline = compute_deadline(lifetime.saturating_sub(GAP_REPAIR_TIME));
        // A cancelled caller has dropped its reference, and will never submit. Dropping `nonces` frees its nonces.
        let awaited = requests.iter().take_while(|request| Arc::strong_count(request) > 1);
        transactions.truncate(awaited.map(|request| request.instructions.len()).sum());
        for transaction in &transactions {
            self.nonces.lock().record_signed(transaction, storage_deadline, retention_deadline);
        }
        Ok(transactions)
    }

    /// Signs the `count` bodies that `build_bodies` returns for an expiry slot, so that most of `lifetime` remains
    /// afterwards. Signatures that came too late are discarded. They have the same nonces, so they cannot pay twice.
    /// The client must have read a slot.
    pub(super) async fn sign_before_expiry(
        &self,
        count: usize,
        lifetime: Duration,
        build_bodies: impl Fn(Slot) -> Vec<TransactionBody>,
    ) -> Result<Vec<SignedTransaction>, ClientError> {
        let (slow_batch, tolerance) =
            (&self.signing_queue.slow_batch, MIN_SIGNING_TOLERANCE.max(lifetime / 4));
        for _ in 0..MAX_SIGNING_ATTEMPTS {
            let allowance = slow_batch.lock().map_or(Duration::ZERO, |(slow_count, duration)| {
                duration.mul_f64(1.25 * (count as f64 / slow_count as f64).min(1.0))
            });
            let expiry_slot = self.client.extrapolate_slot(lifetime.saturating_add(allowance));
            let start_time = Instant::now();
            let bodies = build_bodies(expiry_slot.expect("a slot has been read"));
            let mut earliest_expiries = BlockClock::MAX;
            bodies.iter().for_each(|body| lower_to_expiries(&body.instruction, &mut earliest_expiries));
            let transactions = self.sign_bodies(bodies).await?;
            let elapsed = start_time.elapsed();
            if elapsed > tolerance {
                *slow_batch.lock() = Some((count.max(1), elapsed));
            } else {
                slow_batch.lock().take_if(|(slow_count, _)| *slow_count <= count);
            }
            // Another attempt would use up a near deadline, so a quarter of the lifetime suffices then.
            let has_near_deadline = {
                let end_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_add(lifetime);
                let slot = self.client.extrapolate_slot(lifetime).unwrap_or_default();
                BlockClock { slot, time_ms: end_time.as_millis() as u64 }.has_reached(earliest_expiries)
            };
            let tolerance =
                if has_near_deadline { tolerance.max(lifetime - lifetime / 4) } else { tolerance };
            if elapsed <= allowance.saturating_add(tolerance) {
                return Ok(transactions);
            }
        }
        Err(ClientError::Signer(format!(
            "each of {MAX_SIGNING_ATTEMPTS} attempts took much longer than the previous one"
        )))
    }
}
