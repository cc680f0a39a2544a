//! One client connection, and its share of each resource that connections hold (`journal/rpc-fairness.md`).
//!
//! A connection may take more of a resource while it holds less than what is still free, so heavy users leave room
//! however many they are. The connections of one address stop at four times what is free. Whatever others hold, every
//! connection may use a reserve of the capacity divided by the connection limit.

use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use mesa_api::{ErrorCode, RpcError};
use tokio::sync::{Semaphore, SetOnce};

use crate::admission::INITIAL_SLICE_SIZE;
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

/// An amount of each [`Resource`].
pub(crate) type Usage = [AtomicUsize; Resource::ALL.len()];

/// What the connections from one address have in common, closed ones included.
pub(crate) struct Source {
    pub address: Option<IpAddr>,
    usage: Usage,
    pub service_times: [ServiceTimes; QUEUE_COUNT],
    pub proof_permits: Semaphore,
    pub runtime_turns: Semaphore,
    /// The sum of the connections' `message_bytes`.
    pub message_bytes: AtomicUsize,
}

impl Source {
    pub fn new(address: Option<IpAddr>) -> Arc<Self> {
        Arc::new(Self {
            address,
            usage: Usage::default(),
            service_times: Default::default(),
            proof_permits: Semaphore::new(SOURCE_PROOF_LIMIT),
            runtime_turns: Semaphore::new(SOURCE_TURN_LIMIT),
            message_bytes: 0.into(),
        })
    }
}

pub(crate) struct ClientConnection {
    pub table: Arc<ClientTable>,
    socket_source: Arc<Source>,
    /// Set by the first request, before the client holds anything.
    pub client_source: OnceLock<Arc<Source>>,
    usage: Usage,
    /// The client's virtual time in each fair queue.
    pub virtual_times: [AtomicU64; QUEUE_COUNT],
    /// The number of its transactions that one signature check takes at most.
    pub slice_size: AtomicUsize,
    pub proof_permits: Semaphore,
    pub partial_response_permits: Semaphore,
    /// The total length of its `LargeMessage` values.
    pub message_bytes: AtomicUsize,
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
        Arc::new(Self {
            table: table.clone(),
            socket_source: source,
            client_source: OnceLock::new(),
            usage: Usage::default(),
            virtual_times: Default::default(),
            slice_size: INITIAL_SLICE_SIZE.into(),
            proof_permits: Semaphore::new(CONCURRENT_PROOF_LIMIT),
            partial_response_permits: Semaphore::new(PARTIAL_RESPONSE_LIMIT),
            message_bytes: 0.into(),
            activity_time_us: table.read_clock().into(),
            eviction: SetOnce::new(),
            is_closed: false.into(),
        })
    }

    pub fn get_source(&self) -> &Arc<Source> {
        self.client_source.get().unwrap_or(&self.socket_source)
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
        let [own, source, total] = self.list_counters(resource).map(|counter| counter.load(Relaxed));
        let free = self.table.capacities[resource as usize].saturating_sub(total);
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
        self.table.refusal_counts[resource as usize].fetch_add(1, Relaxed);
        let (name, usage) = (resource.get_name(), self.get_usage(resource));
        Err(RpcError::from_full_queue(
            &format!("the connection's share of {name}, with {usage} in use,"),
            RETRY_AFTER_MS,
        ))
    }

    pub fn acquire_amount(&self, resource: Resource, amount: usize) {
        self.list_counters(resource).iter().for_each(|counter| _ = counter.fetch_add(amount, Relaxed));
    }

    pub fn release_amount(&self, resource: Resource, amount: usize) {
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

    pub fn record_activity(&self) {
        self.activity_time_us.store(self.table.read_clock(), Relaxed);
    }

    pub fn get_idle_time(&self) -> Duration {
        Duration::from_micros(self.table.read_clock().saturating_sub(self.activity_time_us.load(Relaxed)))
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
