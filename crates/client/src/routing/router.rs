//! Assigns senders to validators, and moves them when a validator is late or has failed.
//!
//! A validator sends a sender's transactions at full speed only if it holds all of the unconfirmed ones
//! (`docs/lanes.md`). So a sender has one validator at a time, and a **move** sends all of its pending transactions to
//! another one in nonce order. The earlier copies stay valid, and the first outcome wins. A move away from a validator
//! that has not failed is a **hedge**, and needs budget.
//!
//! After a burst of 250 ms of submissions, hedged copies are limited to 5% of the submissions plus 50 a second. A full
//! budget moves a sender of any size. A sender leaves a late validator only if it gains over 8 µs for each pending
//! transaction, and a refusing one only while most of the preferred validators refuse nothing.
//!
//! A second near gateway gets a **standby copy** of each transaction, which it neither verifies nor forwards, but whose
//! outcome it reports. A sender then stays on a late gateway that has already forwarded its transactions.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use mesa_api::{ErrorCode, RpcError};
use mesa_types::{SequenceId, WalletId};
use rustc_hash::FxHashMap;

use super::hedge_budget::HedgeBudget;
use super::selector::select_from;
use super::{ProbeReply, Selector};

/// With no budget left, a hedge needs this many times the late delay, so the budget goes to the longest delays.
const MAX_SCARCITY_FACTOR: f64 = 4.0;
/// The time in which a validator without AVX-512 admits one transaction of a connection. A moved sender's next
/// transactions wait for the admission of all its copies.
const ADMISSION_TIME: Duration = Duration::from_micros(8);
/// A gateway has forwarded a transaction if it answers a probe that was sent this much later.
const FORWARDING_TIME: Duration = Duration::from_millis(2);
/// The least interval between probes that travel with transactions.
const BATCH_PROBE_INTERVAL: Duration = Duration::from_millis(2);
/// The interval of separate probes while a validator has pending transactions.
const BUSY_PROBE_INTERVAL: Duration = Duration::from_millis(5);
/// Idle validators together get one probe in this interval, and each at most one in `MIN_IDLE_PROBE_INTERVAL`.
const IDLE_PROBE_SPACING: Duration = Duration::from_millis(5);
const MIN_IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The senders are scanned at this interval, plus `SCAN_INTERVAL_PER_SENDER` for each.
const SCAN_INTERVAL: Duration = Duration::from_millis(1);
const SCAN_INTERVAL_PER_SENDER: Duration = Duration::from_nanos(500);
/// A sender without progress for this long, and for four mean latencies, is hedged even if no other has any.
const MIN_PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
const REFUSAL_SUSPENSION: Duration = Duration::from_millis(500);
/// A validator counts as overloaded for this long after it has refused a light sender.
const OVERLOAD_DURATION: Duration = Duration::from_millis(250);
/// A refusal is reported, whatever its cause, once its sender has been on this many validators.
const MAX_REFUSED_COPY_COUNT: u32 = 4;
/// `overloaded` causes a hedge of a sender with at most this many pending transactions. A busier one has probably
/// exceeded its own share of the mempool, and would do so on any validator.
const MAX_LIGHT_SENDER_LENGTH: usize = 1_024;
/// The suspension of a validator whose transactions are not confirmed. It doubles when that recurs.
const MIN_STALL_SUSPENSION: Duration = Duration::from_secs(1);
const MAX_STALL_SUSPENSION: Duration = Duration::from_secs(32);

/// Whether `error` says that its validator will refuse every transaction for [`REFUSAL_SUSPENSION`]. A full disk is
/// `overloaded` with a longer retry delay than any queue's.
fn is_unavailability(error: &RpcError) -> bool {
    use ErrorCode::{CatchingUp, ChainEnded, Halted, InternalError, MethodNotFound};
    matches!(error.get_name(), CatchingUp | Halted | InternalError | MethodNotFound | ChainEnded)
        || error.data.retry_after_ms.map(Duration::from_millis) >= Some(REFUSAL_SUSPENSION)
}

/// Identifies one submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransactionKey {
    sequence: SequenceId,
    nonce: u64,
    serial_number: u64,
}

/// What to write to one validator.
#[derive(Debug)]
pub struct Batch<P> {
    /// The transactions, in sending order.
    pub transactions: Vec<(TransactionKey, P)>,
    /// The standby copies. Pass their outcomes to [`Router::handle_outcome`], and ignore their refusals.
    pub standby_copies: Vec<(TransactionKey, P)>,
    /// Whether to request a reply for [`Router::handle_reply`].
    pub has_probe: bool,
}

/// What a refusal means for the submitter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefusalAction {
    /// The transaction has ended, or is pending on another validator.
    Ignore,
    /// The router has dropped the transaction.
    Report {
        /// Whether an earlier copy may still apply.
        has_other_copy: bool,
    },
}

/// The counters of a [`Router`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RouterStatistics {
    /// The transactions that were submitted.
    pub submitted_count: u64,
    /// The copies that were sent because a validator was late or no longer preferred.
    pub hedged_count: u64,
    /// How often a validator in use failed.
    pub failover_count: u64,
    /// The copies that were sent after those failures.
    pub failed_over_count: u64,
    /// The transactions that await an outcome.
    pub pending_count: usize,
    /// The validators that get new senders. It is 0 if none is reachable.
    pub preferred_count: usize,
}

struct Transaction<P> {
    key: TransactionKey,
    payload: P,
    submit_time: Duration,
    copy_count: u32,
}

struct Sender<P> {
    /// In nonce order, and never empty.
    transactions: VecDeque<Transaction<P>>,
    /// `None` while no validator is usable.
    endpoint: Option<usize>,
    /// The time of its first submission, last move or last outcome.
    progress_time: Duration,
    /// The time of its first submission or last outcome.
    outcome_time: Duration,
    /// The time of its last submission or move, if every transaction since its first has a standby copy.
    standby_time: Option<Duration>,
    /// The lowest nonce whose refusal was reported, until it is submitted again. Its successors could only wait for it.
    refused_nonce: Option<u64>,
    /// The hedges for lack of progress since `outcome_time`, and the validator that it left in the last one.
    stall_count: u32,
    stalled_endpoint: Option<usize>,
}

struct Endpoint<P> {
    is_connected: bool,
    /// Whether it has had a sender since it last failed.
    is_in_use: bool,
    has_probe: bool,
    outbox: VecDeque<(TransactionKey, P)>,
    accepts_standby: bool,
    /// They leave with the next batch or probe.
    standby_outbox: VecDeque<(TransactionKey, P)>,
    sender_count: usize,
    /// The latest submit time of a transaction that was confirmed through this validator alone.
    delivered_time: Duration,
    stall_time: Duration,
    stall_suspension: Duration,
    overload_end_time: Duration,
}

/// The part of a [`Router`] that a move changes besides the sender.
struct Links<P> {
    selector: Selector,
    endpoints: Vec<Endpoint<P>>,
    /// The endpoints that get standby copies.
    standby_indexes: Vec<usize>,
    budget: HedgeBudget,
    statistics: RouterStatistics,
}

/// Tracks transactions with payloads of type `P` from their submission to their first outcome.
pub struct Router<P> {
    /// Whether any refusal of a transaction's only copy causes a hedge, because the submitter has validated it.
    pub hedges_refusals: bool,
    senders: FxHashMap<SequenceId, Sender<P>>,
    links: Links<P>,
    timeout: Duration,
    mean_latency: Duration,
    next_scan_time: Duration,
}

impl<P: Clone> Links<P> {
    fn move_sender(&mut self, sender: &mut Sender<P>, target: Option<usize>, now: Duration) {
        if let Some(index) = std::mem::replace(&mut sender.endpoint, target) {
            self.endpoints[index].sender_count -= 1;
        }
        let Some(endpoint) = target.map(|index| &mut self.endpoints[index]) else { return };
        endpoint.sender_count += 1;
        endpoint.is_in_use |= target.is_some_and(|index| !self.selector.is_silent(index, now));
        (sender.progress_time, sender.standby_time) = (now, sender.standby_time.map(|_| now));
        for transaction in &mut sender.transactions {
            transaction.copy_count += 1;
            endpoint.outbox.push_back((transaction.key, transaction.payload.clone()));
        }
    }

    fn count_failure(&mut self, index: usize) {
        self.statistics.failover_count += u64::from(std::mem::take(&mut self.endpoints[index].is_in_use));
    }

    fn fail_over(&mut self, sender: &mut Sender<P>, target: Option<usize>, now: Duration) {
        if let Some(index) = sender.endpoint {
            self.count_failure(index);
            self.statistics.failed_over_count += sender.transactions.len() as u64;
        }
        self.move_sender(sender, target, now);
    }

    /// Moves `sender` if `target` is responsive and the budget suffices, and returns whether it did. A full budget
    /// suffices for any sender.
    fn try_hedge(&mut self, sender: &mut Sender<P>, target: Option<usize>, now: Duration) -> bool {
        let is_allowed = target.is_some_and(|index| self.is_available(index, now))
            && self.budget.try_spend(sender.transactions.len());
        if is_allowed {
            self.statistics.hedged_count += sender.transactions.len() as u64;
            self.move_sender(sender, target, now);
        }
        is_allowed
    }

    /// Hedges `sender` from the slow validator `index` to its preferred one, unless its copies would delay it for longer
    /// than `index` does. Returns whether it did.
    fn hedge_if_faster(
        &mut self,
        sender: &mut Sender<P>,
        wallet: WalletId,
        index: usize,
        now: Duration,
    ) -> bool {
        let Some(target) = self.selector.select_endpoint(wallet) else { return false };
        let move_cost = ADMISSION_TIME * sender.transactions.len() as u32;
        let is_faster = !self.is_available(index, now)
            || self.selector.estimate_cost(target, now) + move_cost
                <= self.selector.estimate_cost(index, now);
        is_faster && self.try_hedge(sender, Some(target), now)
    }

    fn select_standby(&self, wallet: WalletId, primary_index: usize) -> Option<usize> {
        let mut indexes = (0..2).filter_map(|attempt| select_from(&self.standby_indexes, wallet, attempt));
        indexes.find(|index| *index != primary_index && self.endpoints[*index].accepts_standby)
    }

    /// Whether `index` has forwarded all transactions of `sender`, and a standby will report them.
    fn is_covered(&self, sender: &Sender<P>, index: usize) -> bool {
        sender
            .standby_time
            .is_some_and(|time| time + FORWARDING_TIME <= self.selector.get_answered_time(index))
    }

    fn is_available(&self, index: usize, now: Duration) -> bool {
        !self.selector.has_failed(index, now) && !self.selector.is_suspended(index, now)
    }

    /// Whether several validators, and most of the preferred ones, are overloaded. A hedge would then only add load.
    fn is_overload_common(&self, now: Duration) -> bool {
        let count = self.endpoints.iter().filter(|endpoint| now < endpoint.overload_end_time).count();
        count > 1 && 2 * count > self.selector.list_preferred().len()
    }

    /// Suspends a validator that answers probes, but whose transactions are confirmed only through others. Senders can
    /// imitate that with nonce gaps, so at most half of the validators are suspended for it.
    fn suspend_stalled(&mut self, index: usize, now: Duration) {
        let count = self.endpoints.len();
        let is_suspended = |index: &usize| self.selector.is_suspended(*index, now);
        if is_suspended(&index) || (0..count).filter(is_suspended).count() >= count / 2 {
            return;
        }
        let endpoint = &mut self.endpoints[index];
        let has_recurred = now < endpoint.stall_time + 2 * endpoint.stall_suspension;
        let suspension = if has_recurred { 2 * endpoint.stall_suspension } else { MIN_STALL_SUSPENSION };
        (endpoint.stall_time, endpoint.stall_suspension) = (now, suspension.min(MAX_STALL_SUSPENSION));
        self.selector.suspend_endpoint(index, now, endpoint.stall_suspension);
    }
}

impl<P: Clone> Router<P> {
    /// Starts with `endpoint_count` disconnected validators. A sender without an outcome for `timeout` is dropped.
    pub fn new(endpoint_count: usize, hedge_delay: Duration, timeout: Duration) -> Self {
        let build_endpoint = |_| Endpoint {
            is_connected: false,
            is_in_use: false,
            has_probe: false,
            outbox: VecDeque::new(),
            accepts_standby: false,
            standby_outbox: VecDeque::new(),
            sender_count: 0,
            delivered_time: Duration::ZERO,
            stall_time: Duration::ZERO,
            stall_suspension: Duration::ZERO,
            overload_end_time: Duration::ZERO,
        };
        let links = Links {
            selector: Selector::new(endpoint_count, hedge_delay),
            endpoints: (0..endpoint_count).map(build_endpoint).collect(),
            standby_indexes: Vec::new(),
            budget: HedgeBudget::default(),
            statistics: RouterStatistics::default(),
        };
        let (senders, mean_latency, next_scan_time) = Default::default();
        Self { hedges_refusals: false, senders, links, timeout, mean_latency, next_scan_time }
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> RouterStatistics {
        RouterStatistics {
            preferred_count: self.links.selector.list_preferred().len(),
            ..self.links.statistics
        }
    }

    /// Returns the measurements of the validators.
    pub fn get_selector(&mut self) -> &mut Selector {
        &mut self.links.selector
    }

    /// Queues a transaction, and returns the validator whose batch has it.
    pub fn submit_transaction(
        &mut self,
        sequence: SequenceId,
        nonce: u64,
        payload: P,
        now: Duration,
    ) -> Option<usize> {
        let links = &mut self.links;
        let key = TransactionKey { sequence, nonce, serial_number: links.statistics.submitted_count };
        links.statistics.submitted_count += 1;
        links.statistics.pending_count += 1;
        links.budget.record_submission();
        let sender = self.senders.entry(sequence).or_insert_with(|| Sender {
            transactions: VecDeque::with_capacity(1),
            endpoint: None,
            progress_time: now,
            outcome_time: now,
            standby_time: Some(now),
            refused_nonce: None,
            stall_count: 0,
            stalled_endpoint: None,
        });
        sender.refused_nonce.take_if(|refused_nonce| *refused_nonce == nonce);
        match sender.endpoint {
            None => links.move_sender(sender, links.selector.select_endpoint(sequence.wallet), now),
            // A busy sender always has pending transactions, so it would otherwise never leave. Half of the budget is
            // reserved for validators that are late.
            Some(index) if !links.selector.is_preferred(index) && links.budget.has_reserve() => {
                links.hedge_if_faster(sender, sequence.wallet, index, now);
            }
            Some(_) => {}
        }
        if let Some(index) = sender.endpoint {
            links.endpoints[index].outbox.push_back((key, payload.clone()));
        }
        let standby_index = sender.endpoint.and_then(|index| links.select_standby(sequence.wallet, index));
        sender.standby_time = sender.standby_time.and(standby_index).map(|_| now);
        if let Some(index) = standby_index {
            links.endpoints[index].standby_outbox.push_back((key, payload.clone()));
        }
        let transaction =
            Transaction { key, payload, submit_time: now, copy_count: sender.endpoint.is_some().into() };
        sender.transactions.insert(sender.transactions.partition_point(|other| other.key < key), transaction);
        sender.endpoint
    }

    /// Whether [`Self::take_batch`] has anything for `index`.
    pub fn has_batch(&self, index: usize) -> bool {
        let endpoint = &self.links.endpoints[index];
        !endpoint.outbox.is_empty() || endpoint.has_probe
    }

    /// Counts the transactions that wait to be written to `index`.
    pub fn count_queued(&self, index: usize) -> usize {
        self.links.endpoints[index].outbox.len() + self.links.endpoints[index].standby_outbox.len()
    }

    /// Removes up to `max_count` transactions to write to `index`.
    pub fn take_batch(&mut self, index: usize, max_count: usize, now: Duration) -> Batch<P> {
        let Endpoint { outbox, standby_outbox, has_probe, .. } = &mut self.links.endpoints[index];
        let transactions = Vec::from_iter(outbox.drain(..outbox.len().min(max_count)));
        let standby_copies = Vec::from(std::mem::take(standby_outbox));
        let has_probe = std::mem::take(has_probe)
            || !transactions.is_empty() && self.links.selector.start_probe(index, now, BATCH_PROBE_INTERVAL);
        Batch { transactions, standby_copies, has_probe }
    }

    /// Starts to probe `index`. It gets transactions once it has replied.
    pub fn handle_connection(&mut self, index: usize, now: Duration) {
        let endpoint = &mut self.links.endpoints[index];
        endpoint.is_connected = true;
        endpoint.has_probe = self.links.selector.start_probe(index, now, Duration::ZERO);
    }

    /// Records that the current connection to `index` accepts standby copies.
    pub fn enable_standby(&mut self, index: usize) {
        self.links.endpoints[index].accepts_standby = true;
    }

    /// Moves the senders of `index`, whose connection has ended.
    pub fn handle_disconnection(&mut self, index: usize, now: Duration) {
        let links = &mut self.links;
        links.selector.record_failure(index, now);
        let endpoint = &mut links.endpoints[index];
        (endpoint.is_connected, endpoint.has_probe, endpoint.outbox) = Default::default();
        (endpoint.accepts_standby, endpoint.standby_outbox) = Default::default();
        if endpoint.sender_count == 0 {
            return links.count_failure(index);
        }
        for (sequence, sender) in self.senders.iter_mut().filter(|(_, sender)| sender.endpoint == Some(index))
        {
            links.fail_over(sender, links.selector.select_endpoint(sequence.wallet), now);
        }
    }

    /// Records the reply of `index` to its probe.
    pub fn handle_reply(&mut self, index: usize, reply: ProbeReply, now: Duration) {
        self.links.selector.record_reply(index, now, reply);
    }

    /// Records that `index` reported the outcome of `key`, and returns whether the transaction was still pending.
    pub fn handle_outcome(&mut self, index: usize, key: TransactionKey, now: Duration) -> bool {
        let (mut stalled_endpoint, mut primary_index) = (None, index);
        let transaction = self.remove_transaction(key, |sender| {
            primary_index = sender.endpoint.unwrap_or(index);
            (sender.progress_time, sender.outcome_time, sender.stall_count) = (now, now, 0);
            stalled_endpoint = sender.stalled_endpoint.take();
            sender.refused_nonce.take_if(|nonce| *nonce <= key.nonce);
        });
        let Some(Transaction { submit_time, copy_count, .. }) = transaction else { return false };
        self.mean_latency = match self.mean_latency {
            Duration::ZERO => now.saturating_sub(submit_time),
            mean => (255 * mean + now.saturating_sub(submit_time)) / 256,
        };
        let endpoint = &mut self.links.endpoints[primary_index];
        if copy_count == 1 {
            endpoint.delivered_time = endpoint.delivered_time.max(submit_time);
        }
        if let Some(stalled) = stalled_endpoint
            && self.links.endpoints[stalled].delivered_time < submit_time
        {
            self.links.suspend_stalled(stalled, now);
        }
        true
    }

    /// Records that `index` refused `key`. If the cause is that validator's condition, the sender moves to another.
    pub fn handle_refusal(
        &mut self,
        index: usize,
        key: TransactionKey,
        error: &RpcError,
        now: Duration,
    ) -> RefusalAction {
        let links = &mut self.links;
        let Some(sender) =
            self.senders.get_mut(&key.sequence).filter(|sender| sender.endpoint == Some(index))
        else {
            return RefusalAction::Ignore;
        };
        let is_validator_full =
            error.get_name() == ErrorCode::Overloaded && sender.transactions.len() <= MAX_LIGHT_SENDER_LENGTH;
        if is_validator_full && !is_unavailability(error) {
            links.endpoints[index].overload_end_time = now + OVERLOAD_DURATION;
        }
        if is_unavailability(error) {
            if !links.selector.is_suspended(index, now) {
                links.selector.suspend_endpoint(index, now, REFUSAL_SUSPENSION);
            }
            let target = links.selector.select_endpoint(key.sequence.wallet);
            // The limit ends the search if every validator refuses.
            if target.is_some_and(|target| links.is_available(target, now))
                && sender.transactions[0].copy_count < MAX_REFUSED_COPY_COUNT
            {
                links.fail_over(sender, target, now);
                return RefusalAction::Ignore;
            }
        } else if (self.hedges_refusals || is_validator_full)
            && sender.refused_nonce.is_none_or(|nonce| key.nonce < nonce)
            && links.budget.has_reserve()
            && !(is_validator_full && links.is_overload_common(now))
            && let Ok(position) =
                sender.transactions.binary_search_by_key(&key, |transaction| transaction.key)
            && sender.transactions[position].copy_count == 1
            && links.try_hedge(sender, links.selector.select_other(key.sequence.wallet, index, 0, now), now)
        {
            sender.stalled_endpoint = Some(index);
            return RefusalAction::Ignore;
        }
        let record_gap = |sender: &mut Sender<P>| {
            sender.refused_nonce = Some(sender.refused_nonce.map_or(key.nonce, |nonce| nonce.min(key.nonce)))
        };
        match self.remove_transaction(key, record_gap) {
            Some(transaction) => RefusalAction::Report { has_other_copy: transaction.copy_count > 1 },
            None => RefusalAction::Ignore,
        }
    }

    /// Stops tracking the transactions of `sequence` from `first_nonce` on. Their queued copies are still sent.
    pub fn cancel_transactions(&mut self, sequence: SequenceId, first_nonce: u64) {
        while let Some(last) = self.senders.get(&sequence).and_then(|sender| sender.transactions.back())
            && last.key.nonce >= first_nonce
        {
            self.remove_transaction(last.key, |_| {});
        }
    }

    fn remove_transaction(
        &mut self,
        key: TransactionKey,
        update_sender: impl FnOnce(&mut Sender<P>),
    ) -> Option<Transaction<P>> {
        let Entry::Occupied(mut entry) = self.senders.entry(key.sequence) else { return None };
        let sender = entry.get_mut();
        let position = sender.transactions.binary_search_by_key(&key, |transaction| transaction.key).ok()?;
        let transaction = sender.transactions.remove(position);
        update_sender(sender);
        self.links.statistics.pending_count -= 1;
        if sender.transactions.is_empty() {
            self.links.move_sender(&mut entry.remove(), None, Duration::ZERO);
        }
        transaction
    }

    /// Queues the probes, hedges and failovers that are due, and returns the payloads that have timed out. Call it every
    /// few milliseconds.
    pub fn handle_tick(&mut self, now: Duration) -> Vec<P> {
        let Links { selector, endpoints, standby_indexes, .. } = &mut self.links;
        // Without any message, the client's own link may be what is late. A reply from another site excludes that.
        let is_isolated = selector.is_every_preferred_overdue(now);
        if selector.take_message_flag() {
            selector.update_preferences(now);
        }
        *standby_indexes =
            selector.list_near((0..endpoints.len()).filter(|index| endpoints[*index].accepts_standby), now);
        let idle_interval = MIN_IDLE_PROBE_INTERVAL.max(IDLE_PROBE_SPACING * endpoints.len() as u32);
        for (index, endpoint) in
            endpoints.iter_mut().enumerate().filter(|(_, endpoint)| endpoint.is_connected)
        {
            let interval = match endpoint.sender_count {
                1.. => BUSY_PROBE_INTERVAL,
                0 if is_isolated || !endpoint.standby_outbox.is_empty() => BUSY_PROBE_INTERVAL,
                0 if selector.is_healthy(index, now) => idle_interval,
                // Rare probes would miss most of its pauses, and notice its recovery late.
                0 => idle_interval / 5,
            };
            endpoint.has_probe |= selector.start_probe(index, now, interval);
        }
        self.links.budget.handle_tick(now);
        if now < self.next_scan_time {
            return Vec::new();
        }
        // A scan takes time in proportion to the capacity.
        self.senders.shrink_to(4 * self.senders.len());
        self.next_scan_time = now + SCAN_INTERVAL + SCAN_INTERVAL_PER_SENDER * self.senders.len() as u32;
        self.scan_senders(now)
    }

    fn scan_senders(&mut self, now: Duration) -> Vec<P> {
        let links = &mut self.links;
        let scarcity = links.budget.get_spent_fraction();
        let late_delay = links.selector.get_late_delay();
        let hedge_delay = late_delay.mul_f64(1.0 + (MAX_SCARCITY_FACTOR - 1.0) * scarcity);
        let conditions = Vec::from_iter((0..links.endpoints.len()).map(|index| {
            let is_avoided = !links.selector.is_preferred(index);
            let is_late = links.selector.get_delay(index, now) > hedge_delay;
            let is_silent = links.selector.is_silent(index, now);
            if is_avoided && is_silent {
                links.count_failure(index);
            }
            (is_avoided && is_silent, is_avoided && is_late)
        }));
        // As in TCP's RACK, a sender is stalled if clearly later transactions are confirmed. In a stall of the whole
        // network there are none.
        let delivered_time = links.endpoints.iter().map(|endpoint| endpoint.delivered_time).max();
        let reordering_window = (3 * late_delay).max(self.mean_latency / 2);
        let progress_timeout = MIN_PROGRESS_TIMEOUT.max(4 * self.mean_latency).max(late_delay);
        let mut timed_out = Vec::new();
        self.senders.retain(|SequenceId { wallet, .. }, sender| {
            if now.saturating_sub(sender.outcome_time) > self.timeout {
                links.move_sender(sender, None, now);
                timed_out.extend(sender.transactions.drain(..).map(|transaction| transaction.payload));
                return false;
            }
            let Some(index) = sender.endpoint.filter(|index| !conditions[*index].0) else {
                let target = links.selector.select_endpoint(*wallet);
                if target.is_some_and(|target| !links.selector.has_failed(target, now)) {
                    links.fail_over(sender, target, now);
                }
                return true;
            };
            let backoff = 4_u32.pow(sender.stall_count.min(4));
            if conditions[index].1
                && !links.is_covered(sender, index)
                && links.hedge_if_faster(sender, *wallet, index, now)
            {
                return true;
            }
            if (delivered_time > Some(sender.progress_time + reordering_window * backoff)
                || now > sender.progress_time + progress_timeout * backoff.isqrt())
                && links.budget.can_spend(1)
                && links.try_hedge(
                    sender,
                    links.selector.select_other(*wallet, index, sender.stall_count, now),
                    now,
                )
            {
                (sender.stall_count, sender.stalled_endpoint) = (sender.stall_count + 1, Some(index));
            }
            true
        });
        links.statistics.pending_count -= timed_out.len();
        timed_out
    }
}
