//! Fills a batch from the connections' queues, and selects the transactions that are refused without a signature check.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::TransactionSummary;
use parking_lot::Mutex;

use super::load::RecentLoad;
use super::refused_nonces::RefusedNonces;
use super::{BATCH_SIZE, Job, SharedJob};
use crate::Node;
use crate::client::ClientConnection;
use crate::fair_queue::FairQueue;

/// A connection with a backlog may fill a batch of up to this size alone, in which a signature costs less.
const MAX_BATCH_SIZE: usize = 1_024;
/// Such batches of all waiting connections sum to at most this, which bounds a round.
const MAX_ROUND_SIZE: usize = 4_096;
/// A batch ends after this many refusals, which take about as long as its signature checks.
const MAX_REFUSED_COUNT: usize = 2_048;
/// The expired transactions that one turn admits because they are urgent. Anyone can forge such ones.
const MAX_EXEMPT_COUNT: usize = 64;
/// A longer transaction has several signatures, and counts once for each started multiple of this length.
const TYPICAL_TRANSACTION_BYTES: usize = 256;
/// The approximate CPU time for a typical transaction, for a refusal, and for finding an invalid signature in a batch.
const TRANSACTION_COST_US: u64 = 4;
const REFUSAL_COST_US: u64 = 1;
const INVALID_SIGNATURE_COST_US: u64 = 100;
/// This leaves a sender of invalid signatures about a tenth of one thread.
const INVALID_SIGNATURE_PAUSE: Duration = Duration::from_millis(1);
/// A heavy connection is paused for this long while the node is congested, plus the second for each waiting connection.
const CONGESTION_PAUSE: Duration = Duration::from_millis(1);
const CONGESTION_PAUSE_PER_FLOW: Duration = Duration::from_micros(20);

/// Consecutive transactions of one job.
pub(super) struct Slice {
    pub job: Arc<SharedJob>,
    pub first_index: u64,
    /// The refused transactions, and `None` for each that is in the batch.
    pub refused: Vec<Option<Bytes>>,
}

/// One connection's part of a batch.
pub(super) struct Turn {
    pub client: Arc<ClientConnection>,
    pub slices: Vec<Slice>,
    /// That of the transactions in the batch.
    pub weight: usize,
    refused_count: usize,
    exempt_count: usize,
    pause: Duration,
    /// Whether the connection's next turn may have started.
    pub has_ended: bool,
}

impl Turn {
    /// Charges the connection, and lets its next turn start.
    pub fn end_turn(&mut self, queue: &FairQueue<Job>) {
        let client = &self.client;
        let invalid_count = std::mem::take(&mut client.admission.lock().uncharged_invalid_count);
        let cost_us = self.weight as u64 * TRANSACTION_COST_US
            + self.refused_count as u64 * REFUSAL_COST_US
            + u64::from(invalid_count) * INVALID_SIGNATURE_COST_US;
        let rate_pause = client.table.charge_transactions(client.get_source(), self.weight, Instant::now());
        if !rate_pause.is_zero() {
            queue.pause_source(client);
        }
        let pause = rate_pause.max(self.pause).max(INVALID_SIGNATURE_PAUSE * invalid_count);
        queue.end_turn(client, cost_us, pause, None);
        self.has_ended = true;
    }
}

#[derive(Default)]
pub(super) struct Batch {
    /// The transactions for the node.
    pub transactions: Vec<Bytes>,
    pub turns: Vec<Turn>,
    /// The insertion locks of the earlier batches that have transactions of the same connections.
    pub predecessors: Vec<Arc<Mutex<()>>>,
    refused_count: usize,
}

/// One thread at a time fills a batch, so the batches have a total order.
pub(super) struct BatchFiller {
    pub node: Arc<dyn Node>,
    pub store: Arc<ChainStore>,
    pub queue: Arc<FairQueue<Job>>,
    pub refused_nonces: Arc<Mutex<RefusedNonces>>,
    pub grace_period: Duration,
    /// The batches of one connection that may be in progress at once.
    pub pipeline_depth: usize,
    pub source_peak: RecentLoad,
}

impl BatchFiller {
    /// Returns the batch that starts with `first_turn`. The caller holds `insertion_lock` until the node has that batch.
    pub fn fill_batch(
        &mut self,
        first_turn: (Arc<ClientConnection>, Job),
        insertion_lock: &Arc<Mutex<()>>,
    ) -> Batch {
        // Only jobs that are already queued are merged, so a lone job waits for nothing.
        let (mut next_turn, mut batch, mut free_capacity) = (Some(first_turn), Batch::default(), BATCH_SIZE);
        while let Some((client, first_job)) = next_turn {
            let slice_size = client.slice_size.load(Relaxed);
            let max_weight = match (free_capacity, slice_size) {
                (BATCH_SIZE, BATCH_SIZE) => {
                    (MAX_ROUND_SIZE / self.queue.count_flows()).clamp(BATCH_SIZE, MAX_BATCH_SIZE)
                }
                _ => (free_capacity * slice_size).div_ceil(BATCH_SIZE),
            };
            let mut turn = self.fill_turn(client, first_job, max_weight, &mut batch);
            let weight = turn.weight.max(turn.slices.len());
            free_capacity = free_capacity.saturating_sub((weight * BATCH_SIZE).div_ceil(slice_size));
            let mut state = turn.client.admission.lock();
            if turn.weight > 0 {
                batch.predecessors.extend(state.insertion_lock.replace(insertion_lock.clone()));
            }
            state.batch_count += 1;
            // A short batch keeps its turn, so that the next one collects what arrives meanwhile.
            let is_pipelined = turn.weight >= BATCH_SIZE && state.batch_count < self.pipeline_depth;
            drop(state);
            if is_pipelined {
                turn.end_turn(&self.queue);
                self.queue.wake_worker();
            }
            batch.turns.push(turn);
            let has_capacity = free_capacity > 0 && batch.refused_count < MAX_REFUSED_COUNT;
            next_turn = has_capacity.then(|| self.queue.try_start_turn()).flatten();
        }
        batch
    }

    /// Moves transactions of `client` to `batch`, up to `max_weight`, starting with `first_job`.
    fn fill_turn(
        &mut self,
        client: Arc<ClientConnection>,
        first_job: Job,
        max_weight: usize,
        batch: &mut Batch,
    ) -> Turn {
        let (now, source) = (Instant::now(), client.get_source().clone());
        let is_rate_limited = *source.admission_time.lock() > now;
        let (mut state, mut source_load) = (client.admission.lock().policy, source.load.lock());
        let is_paused = self.node.is_congested()
            && source_load.own.is_heavy(self.source_peak, now)
            && state.load.is_heavy(source_load.connection_peak, now);
        let (slices, weight, refused_count, exempt_count, pause, has_ended) = Default::default();
        let mut turn = Turn { client, slices, weight, refused_count, exempt_count, pause, has_ended };
        let mut next_job = Some(first_job);
        while let Some(mut job) = next_job {
            let delay = now.saturating_duration_since(job.queue_time);
            let is_expired = state.queue.check_expiry(now, delay, self.grace_period, is_rate_limited);
            let is_full = turn.weight.max(turn.slices.len()) >= max_weight;
            if is_paused && !is_expired {
                turn.pause = CONGESTION_PAUSE + CONGESTION_PAUSE_PER_FLOW * self.queue.count_flows() as u32;
            }
            if !turn.pause.is_zero() || is_full || batch.refused_count >= MAX_REFUSED_COUNT {
                self.queue.return_job(&turn.client, job);
                break;
            }
            let remaining = job.transactions.as_slice();
            let count = match is_expired {
                true => remaining.len().min(MAX_REFUSED_COUNT),
                false => count_transactions(remaining, max_weight - turn.weight),
            };
            if is_expired {
                source.record_overload();
            }
            let refusals = self.select_refusals(&remaining[..count], is_expired, &mut turn);
            take_slice(&mut job, refusals, &mut turn, batch);
            next_job = if job.transactions.len() > 0 { Some(job) } else { self.queue.pop_job(&turn.client) };
            if next_job.is_none() {
                state.queue.handle_empty_queue();
            }
        }
        state.load.add_weight(turn.weight, &mut source_load.connection_peak, now);
        source_load.own.add_weight(turn.weight, &mut self.source_peak, now);
        turn.client.admission.lock().policy = state;
        turn
    }

    /// Returns for each of `transactions` whether it is refused.
    fn select_refusals(&self, transactions: &[Bytes], is_expired: bool, turn: &mut Turn) -> Vec<bool> {
        let mut refusals =
            if is_expired { vec![true; transactions.len()] } else { self.node.find_backlogged(transactions) };
        let (mut nonces, connection) = (self.refused_nonces.lock(), turn.client.number);
        nonces.remove_expired(Instant::now());
        if nonces.is_empty() && !refusals.contains(&true) {
            return refusals;
        }
        let mut urgent_flags = None;
        for (index, (bytes, is_refused)) in transactions.iter().zip(&mut refusals).enumerate() {
            let Some(summary) = TransactionSummary::peek(bytes) else { continue };
            let read_nonce =
                || self.store.read_state(ReadLevel::Confirmed).get_nonce(summary.sequence).unwrap_or(0);
            let is_successor = nonces.check_successor(connection, &summary, read_nonce);
            let is_exempt = (*is_refused || is_successor)
                && turn.exempt_count < MAX_EXEMPT_COUNT
                && urgent_flags.get_or_insert_with(|| self.node.find_urgent(transactions))[index];
            turn.exempt_count += usize::from(is_exempt);
            *is_refused = (*is_refused || is_successor) && !is_exempt;
            if *is_refused && !is_successor {
                nonces.record_refusal(connection, &summary);
            }
        }
        refusals
    }
}

/// Takes one transaction of `job` for each of `refusals`, and moves it to `batch` unless it is refused.
fn take_slice(job: &mut Job, refusals: Vec<bool>, turn: &mut Turn, batch: &mut Batch) {
    let mut refused = Vec::with_capacity(refusals.len());
    for (is_refused, bytes) in refusals.into_iter().zip(&mut job.transactions) {
        if is_refused {
            (turn.refused_count, batch.refused_count) = (turn.refused_count + 1, batch.refused_count + 1);
            refused.push(Some(bytes));
        } else {
            turn.weight += compute_weight(&bytes);
            batch.transactions.push(bytes);
            refused.push(None);
        }
    }
    let first_index = job.next_index;
    job.next_index += refused.len() as u64;
    turn.slices.push(Slice { job: job.shared.clone(), first_index, refused });
}

fn compute_weight(transaction: &Bytes) -> usize {
    transaction.len().div_ceil(TYPICAL_TRANSACTION_BYTES).max(1)
}

/// Counts the first of `transactions` that reach `max_weight`.
fn count_transactions(transactions: &[Bytes], max_weight: usize) -> usize {
    let preceding_weights =
        transactions.iter().scan(0, |sum, bytes| Some(std::mem::replace(sum, *sum + compute_weight(bytes))));
    preceding_weights.take_while(|weight| *weight < max_weight).count()
}
