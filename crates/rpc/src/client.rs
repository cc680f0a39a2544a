//! One client connection, and its share of each resource that connections hold (`journal/rpc-fairness.md`).
//!
//! A connection may take more of a resource while it holds less than what is still free, so heavy users leave room
//! however many they are. The connections of one address stop at four times what is free. Whatever others hold, every
//! connection may use a reserve of the capacity divided by the connection limit.

use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use mesa_api::{ErrorCode, RpcError};
use mesa_types::PublicKey;
use parking_lot::RwLock;
use tokio::sync::{Semaphore, SetOnce};

use crate::access::Credentials;
use crate::admission::{ConnectionState, INITIAL_SLICE_SIZE, SourceLoad};
use crate::backend::{RETRY_AFTER_MS, RpcResult};
use crate::client_table::ClientTable;
use crate::fair_queue::{QUEUE_COUNT, ServiceTimes};
use crate::large_messages::SOURCE_TURN_LIMIT;

/// The responses that one connection builds in slices at once. More would fill its share with bytes that it cannot read.
const PARTIAL_RESPONSE_LIMIT: usize = 4;
/// The connections of one address may hold this multiple of what is free, which is at most 80% of the capacity.
const SOURCE_SHARE_FACTOR: usize = 4;
/// Closed connections can leave awaited transactions behind, so reserves too end at this multiple of the capacity.
const OVERCOMMIT_FACTOR: usize = 3;
/// The account proofs of one connection that may wait for the executor at once.
const CONCURRENT_PROOF_LIMIT: usize = 16;
/// The same for one address. It is a quarter of what a validator queues.
const SOURCE_PROOF_LIMIT: usize = 64;

/// Something that connections hold, and of which the server has a limited amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "`RpcConfig` describes the capacity of each")]
pub enum Resource {
    RequestBytes,
    SubmissionBytes,
    AwaitedTransactions,
    Subscriptions,
    ResponseBytes,
}

impl Resource {
    /// Every resource, in the order of the discriminants.
    pub const ALL: [Self; 5] = [
        Self::RequestBytes,
        Self::SubmissionBytes,
        Self::AwaitedTransactions,
        Self::Subscriptions,
        Self::ResponseBytes,
    ];

    /// Returns the name in metrics and errors.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::RequestBytes => "request_bytes",
            Self::SubmissionBytes => "submission_bytes",
            Self::AwaitedTransactions => "awaited_transactions",
            Self::Subscriptions => "subscriptions",
            Self::ResponseBytes => "response_bytes",
        }
    }
}

/// After this, a client that has abandoned a refused nonce gets `pending` for its successors, and so learns of the gap.
const GAP_REFUSAL_DURATION: Duration = Duration::from_secs(5);
/// This many refusals restart [`GAP_REFUSAL_DURATION`]. Refused successors cost so little that they cause no overload.
const GAP_REFUSAL_RESTART_COUNT: usize = 1_000;
/// No restart comes later than this after the overload.
const MAX_GAP_REFUSAL_RESTART_DELAY: Duration = Duration::from_secs(60);

/// The period after an overload in which a source's transactions behind nonce gaps are refused.
struct GapRefusalPeriod {
    overload_time: Instant,
    start_time: Instant,
    /// Since `start_time`.
    refused_count: usize,
}

impl GapRefusalPeriod {
    fn new(overload_time: Instant) -> Self {
        Self { overload_time, start_time: overload_time, refused_count: 0 }
    }

    fn contains_time(&self, now: Instant) -> bool {
        now < self.start_time + GAP_REFUSAL_DURATION
    }

    fn record_refusals(&mut self, count: usize, now: Instant) {
        if self.contains_time(now) && now < self.overload_time + MAX_GAP_REFUSAL_RESTART_DELAY {
            self.refused_count += count;
            if self.refused_count >= GAP_REFUSAL_RESTART_COUNT {
                (self.start_time, self.refused_count) = (now, 0);
            }
        }
    }
}

/// An amount of each [`Resource`].
pub(crate) type Usage = [AtomicUsize; Resource::ALL.len()];

/// Whose limits a connection shares: those of its first token's key, or else those of its address.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum SourceId {
    Address(IpAddr),
    Key(PublicKey),
}

/// What the connections with one [`SourceId`] have in common, closed ones included.
pub(crate) struct Source {
    pub id: Option<SourceId>,
    usage: Usage,
    pub service_times: [ServiceTimes; QUEUE_COUNT],
    /// The time by which its rate limit covers all its admitted transactions.
    pub admission_time: parking_lot::Mutex<Instant>,
    /// The same for its rate of calls, in microseconds on the table's clock.
    pub call_time_us: AtomicU64,
    pub load: parking_lot::Mutex<SourceLoad>,
    gap_refusal_period: parking_lot::Mutex<Option<GapRefusalPeriod>>,
    pub proof_permits: Semaphore,
    pub runtime_turns: Semaphore,
    /// The sum of the connections' `message_bytes`.
    pub message_bytes: AtomicUsize,
}

impl Source {
    pub fn new(id: Option<SourceId>) -> Arc<Self> {
        Arc::new(Self {
            id,
            admission_time: Instant::now().into(),
            call_time_us: 0.into(),
            load: Default::default(),
            gap_refusal_period: None.into(),
            usage: Usage::default(),
            service_times: Default::default(),
            proof_permits: Semaphore::new(SOURCE_PROOF_LIMIT),
            runtime_turns: Semaphore::new(SOURCE_TURN_LIMIT),
            message_bytes: 0.into(),
        })
    }

    /// Records a refusal for lack of capacity, which may leave a nonce gap.
    pub fn record_overload(&self) {
        *self.gap_refusal_period.lock() = Some(GapRefusalPeriod::new(Instant::now()));
    }

    /// Records `count` refusals with `overloaded`, including those of successors.
    pub fn record_refusals(&self, count: usize) {
        if let Some(period) = &mut *self.gap_refusal_period.lock() {
            period.record_refusals(count, Instant::now());
        }
    }

    /// Whether its nonce gaps are probably those of refusals, so that their successors would only wait until they expire.
    pub fn refuses_gaps(&self) -> bool {
        self.gap_refusal_period.lock().as_ref().is_some_and(|period| period.contains_time(Instant::now()))
    }
}

pub(crate) struct ClientConnection {
    pub table: Arc<ClientTable>,
    /// No other connection of this process has had it.
    pub number: u64,
    socket_source: Arc<Source>,
    /// Set by the first request, before the client holds anything.
    pub client_source: OnceLock<Arc<Source>>,
    /// Set by the first token of a wallet or a participant.
    key_source: OnceLock<Arc<Source>>,
    /// Locked for writing while the client's amounts move to `key_source`, and for reading while one changes.
    source_lock: RwLock<()>,
    pub credentials: RwLock<Credentials>,
    usage: Usage,
    /// The client's virtual time in each fair queue.
    pub virtual_times: [AtomicU64; QUEUE_COUNT],
    /// The number of its transactions that one signature check takes at most.
    pub slice_size: AtomicUsize,
    pub admission: parking_lot::Mutex<ConnectionState>,
    pub proof_permits: Semaphore,
    pub partial_response_permits: Semaphore,
    /// The total length of its `LargeMessage` values.
    pub message_bytes: AtomicUsize,
    /// Whether its last request exceeded its source's rate of calls.
    pub is_flooding: AtomicBool,
    /// When the last request arrived, on the table's clock.
    activity_time_us: AtomicU64,
    /// Why the server closes the connection.
    pub eviction: SetOnce<RpcError>,
    /// Whether the socket is closed. Queued submissions and awaited transactions can outlive it.
    pub is_closed: AtomicBool,
}

/// An amount that a client holds until this is dropped.
pub(crate) struct Charge {
    client: Arc<ClientConnection>,
    resource: Resource,
    amount: usize,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.client.release_amount(self.resource, self.amount);
    }
}

impl ClientConnection {
    pub fn new(table: &Arc<ClientTable>, source: Arc<Source>) -> Arc<Self> {
        static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
        Arc::new(Self {
            table: table.clone(),
            number: NEXT_NUMBER.fetch_add(1, Relaxed),
            socket_source: source,
            client_source: OnceLock::new(),
            key_source: OnceLock::new(),
            source_lock: RwLock::default(),
            credentials: RwLock::default(),
            usage: Usage::default(),
            virtual_times: Default::default(),
            slice_size: INITIAL_SLICE_SIZE.into(),
            admission: Default::default(),
            proof_permits: Semaphore::new(CONCURRENT_PROOF_LIMIT),
            partial_response_permits: Semaphore::new(PARTIAL_RESPONSE_LIMIT),
            message_bytes: 0.into(),
            is_flooding: false.into(),
            activity_time_us: table.read_clock().into(),
            eviction: SetOnce::new(),
            is_closed: false.into(),
        })
    }

    pub fn get_source(&self) -> &Arc<Source> {
        self.key_source.get().or(self.client_source.get()).unwrap_or(&self.socket_source)
    }

    /// Moves the client, with what it holds, from the limits of its address to those of `key`. Only the first call counts.
    pub fn assign_to_key(&self, key: PublicKey) {
        let (source, _guard) =
            (self.table.find_or_create_source(SourceId::Key(key)), self.source_lock.write());
        let previous = self.get_source();
        self.key_source.get_or_init(|| {
            let move_amount = |own: &AtomicUsize, from: &AtomicUsize, to: &AtomicUsize| {
                from.fetch_sub(own.load(Relaxed), Relaxed);
                to.fetch_add(own.load(Relaxed), Relaxed);
            };
            move_amount(&self.message_bytes, &previous.message_bytes, &source.message_bytes);
            for (index, own) in self.usage.iter().enumerate() {
                move_amount(own, &previous.usage[index], &source.usage[index]);
            }
            source
        });
    }

    /// Applies `change` to the message bytes of the client and of its source.
    pub fn change_message_bytes(&self, change: impl Fn(&AtomicUsize) -> usize) {
        let _guard = self.source_lock.read();
        change(&self.message_bytes);
        change(&self.get_source().message_bytes);
    }

    pub fn get_usage(&self, resource: Resource) -> usize {
        self.usage[resource as usize].load(Relaxed)
    }

    fn list_counters(&self, resource: Resource) -> [&AtomicUsize; 3] {
        [&self.usage, &self.get_source().usage, &self.table.usage].map(|usage| &usage[resource as usize])
    }

    /// Whether the client may take more without its reserve. It may overshoot by one amount, so that no request is too
    /// large for an idle server.
    pub fn has_fair_share(&self, resource: Resource) -> bool {
        self.has_share_of_capacity(resource, self.table.capacities[resource as usize])
    }

    fn has_share_of_capacity(&self, resource: Resource, capacity: usize) -> bool {
        let [own, source, total] = self.list_counters(resource).map(|counter| counter.load(Relaxed));
        let free = capacity.saturating_sub(total);
        own < free && source / SOURCE_SHARE_FACTOR < free
    }

    /// Whether the client may take `amount` more.
    pub fn has_share(&self, resource: Resource, amount: usize) -> bool {
        let [own, _, total] = self.list_counters(resource).map(|counter| counter.load(Relaxed));
        let capacity = self.table.capacities[resource as usize];
        let reserve = capacity.div_ceil(self.table.max_connections);
        self.has_fair_share(resource)
            || (own + amount <= reserve && total / OVERCOMMIT_FACTOR < capacity)
            || (resource == Resource::ResponseBytes && self.table.evict_slow_consumer(own + amount))
    }

    /// Like [`Self::has_share`], and counts a refusal.
    pub fn check_share(&self, resource: Resource, amount: usize) -> RpcResult<()> {
        if self.has_share(resource, amount) {
            return Ok(());
        }
        Err(self.record_refusal(resource))
    }

    fn record_refusal(&self, resource: Resource) -> RpcError {
        self.table.refusal_counts[resource as usize].fetch_add(1, Relaxed);
        let (name, usage) = (resource.get_name(), self.get_usage(resource));
        RpcError::from_full_queue(
            &format!("the connection's share of {name}, with {usage} in use,"),
            RETRY_AFTER_MS,
        )
    }

    pub fn acquire_amount(&self, resource: Resource, amount: usize) {
        let _guard = self.source_lock.read();
        self.list_counters(resource).iter().for_each(|counter| _ = counter.fetch_add(amount, Relaxed));
    }

    pub fn release_amount(&self, resource: Resource, amount: usize) {
        let _guard = self.source_lock.read();
        self.list_counters(resource).iter().for_each(|counter| _ = counter.fetch_sub(amount, Relaxed));
    }

    /// Takes `amount` whether or not it fits the client's share.
    pub fn force_charge(self: &Arc<Self>, resource: Resource, amount: usize) -> Charge {
        self.acquire_amount(resource, amount);
        Charge { client: self.clone(), resource, amount }
    }

    pub fn try_charge(self: &Arc<Self>, resource: Resource, amount: usize) -> RpcResult<Charge> {
        self.check_share(resource, amount).map(|()| self.force_charge(resource, amount))
    }

    /// Takes `amount` for an unlimited time. Such charges leave a quarter of the capacity to the short ones.
    pub fn try_charge_indefinitely(self: &Arc<Self>, resource: Resource, amount: usize) -> RpcResult<Charge> {
        match self.has_share_of_capacity(resource, self.table.capacities[resource as usize] / 4 * 3) {
            true => Ok(self.force_charge(resource, amount)),
            false => Err(self.record_refusal(resource)),
        }
    }

    pub fn record_activity(&self) {
        self.activity_time_us.store(self.table.read_clock(), Relaxed);
    }

    pub fn get_activity_time_us(&self) -> u64 {
        self.activity_time_us.load(Relaxed)
    }

    pub fn get_idle_time(&self) -> Duration {
        Duration::from_micros(self.table.read_clock().saturating_sub(self.get_activity_time_us()))
    }

    /// Whether the client waits for something from the server.
    pub fn has_work(&self) -> bool {
        Resource::ALL.into_iter().any(|resource| self.get_usage(resource) > 0)
    }

    /// Returns the error with which to close the connection once it has had no work and no request for `timeout`.
    pub async fn wait_until_idle(&self, timeout: Duration) -> RpcError {
        while self.has_work() || self.get_idle_time() < timeout {
            let remaining = timeout.checked_sub(self.get_idle_time());
            tokio::time::sleep(remaining.unwrap_or(timeout)).await;
        }
        self.table.idle_timeout_count.fetch_add(1, Relaxed);
        RpcError::new(ErrorCode::Timeout, format!("the connection was idle for {timeout:?}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_frequent_refusals_extend_the_gap_refusal_period() {
        let overload_time = Instant::now();
        let find_end_second = |count_per_second| {
            let mut period = GapRefusalPeriod::new(overload_time);
            (0..100).find(|second| {
                let now = overload_time + Duration::from_secs(*second);
                period.record_refusals(count_per_second, now);
                !period.contains_time(now)
            })
        };
        assert_eq!([0, 100, 1_000].map(find_end_second), [Some(5), Some(5), Some(64)]);
    }
}
