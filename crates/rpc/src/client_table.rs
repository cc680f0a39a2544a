//! The open connections of one port, what they hold together, and the choice of one to evict.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use mesa_api::{ErrorCode, RpcError};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::RpcConfig;
use crate::acceptor::AddressPermit;
use crate::backend::RETRY_AFTER_MS;
use crate::client::{ClientConnection, Resource, Source, SourceId, Usage};
use crate::endpoint::Endpoint;

/// In the choice of a connection to evict, one that awaits something counts as idle for at most this long.
const MAX_IDLE_TIME_WITH_WORK: Duration = Duration::from_secs(1);
/// A source may submit the transactions of this interval at once.
const MAX_ADMISSION_LEAD: Duration = Duration::from_millis(100);

pub(crate) struct ClientTable {
    pub endpoint: Endpoint,
    pub max_connections: usize,
    pub capacities: [usize; Resource::ALL.len()],
    /// Whether the clients are the validator's own checks.
    pub is_internal: bool,
    pub usage: Usage,
    pub refusal_counts: [AtomicU64; Resource::ALL.len()],
    pub method_metrics: crate::MethodMetrics,
    pub eviction_count: AtomicU64,
    pub idle_timeout_count: AtomicU64,
    trusted_proxies: Vec<IpAddr>,
    max_transaction_rate: Option<NonZeroU32>,
    origin: Instant,
    clients: Mutex<Vec<Arc<ClientConnection>>>,
    /// A source lasts while any of its connections is open or holds a charge, and until its rates cover its requests.
    sources: Mutex<HashMap<SourceId, Arc<Source>>>,
}

/// Keeps a client in its table until its socket is closed.
pub(crate) struct Registration(pub Arc<ClientConnection>, pub Option<AddressPermit>);

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.is_closed.store(true, Relaxed);
        self.0.table.clients.lock().retain(|client| !Arc::ptr_eq(client, &self.0));
    }
}

/// One IPv6 host usually owns a whole /64 prefix.
pub(crate) fn get_source_address(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl ClientTable {
    pub fn new(config: &RpcConfig) -> Arc<Self> {
        let capacities = Resource::ALL.map(|resource| match resource {
            Resource::RequestBytes => config.request_memory_bytes,
            Resource::SubmissionBytes => config.submission_queue_bytes,
            Resource::AwaitedTransactions => config.max_awaited_transactions,
            Resource::Subscriptions => config.max_subscriptions,
            Resource::ResponseBytes => config.response_memory_bytes,
        });
        Arc::new(Self {
            endpoint: Endpoint::default(),
            max_connections: config.max_connections,
            capacities,
            is_internal: false,
            usage: Usage::default(),
            refusal_counts: Default::default(),
            method_metrics: Default::default(),
            eviction_count: AtomicU64::default(),
            idle_timeout_count: AtomicU64::default(),
            trusted_proxies: config.trusted_proxies.iter().map(IpAddr::to_canonical).collect(),
            max_transaction_rate: config.max_client_transaction_rate,
            origin: Instant::now(),
            clients: Mutex::default(),
            sources: Mutex::default(),
        })
    }

    /// Builds a client that has a table with the default capacities to itself, so it takes nothing from clients.
    pub fn build_internal_client() -> Arc<ClientConnection> {
        let table = Arc::into_inner(Self::new(&RpcConfig::default())).expect("a new table is not shared");
        ClientConnection::new(&Arc::new(Self { is_internal: true, ..table }), Source::new(None))
    }

    /// Returns the microseconds since the table was built.
    pub fn read_clock(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    pub fn is_trusted_proxy(&self, address: IpAddr) -> bool {
        self.trusted_proxies.contains(&address.to_canonical())
    }

    pub fn count_connections(&self) -> usize {
        self.clients.lock().len()
    }

    /// Whether all clients together hold the capacity of `resource`.
    pub fn is_exhausted(&self, resource: Resource) -> bool {
        self.usage[resource as usize].load(Relaxed) >= self.capacities[resource as usize]
    }

    /// Counts `transaction_count` against the rate limit of `source` at `now`, and returns how long it must then pause.
    pub fn charge_transactions(&self, source: &Source, transaction_count: usize, now: Instant) -> Duration {
        let is_proxy = |address: &IpAddr| source.id == Some(SourceId::Address(get_source_address(*address)));
        let Some(rate) = self.max_transaction_rate.filter(|_| !self.trusted_proxies.iter().any(is_proxy))
        else {
            return Duration::ZERO;
        };
        let mut time = source.admission_time.lock();
        *time = now.max(*time) + Duration::from_secs(transaction_count as u64) / rate.get();
        time.saturating_duration_since(now + MAX_ADMISSION_LEAD)
    }

    pub fn find_or_create_source(&self, id: SourceId) -> Arc<Source> {
        let mut sources = self.sources.lock();
        sources.get(&id).cloned().unwrap_or_else(|| {
            if sources.len() == sources.capacity() {
                let (now, now_us) = (Instant::now(), self.read_clock());
                sources.retain(|_, source| {
                    Arc::strong_count(source) > 1
                        || *source.admission_time.lock() > now
                        || source.call_time_us.load(Relaxed) > now_us
                });
                let live_count = sources.len();
                sources.reserve(live_count);
            }
            let source = Source::new(Some(id));
            sources.insert(id, source.clone());
            source
        })
    }

    /// Adds a connection from `address`. At the limit, it evicts the longest idle one of the address that has the most.
    pub fn register_client(self: &Arc<Self>, address: IpAddr) -> Registration {
        let source = self.find_or_create_source(SourceId::Address(get_source_address(address)));
        let mut clients = self.clients.lock();
        let open_clients = || clients.iter().filter(|client| !client.eviction.initialized());
        if clients.len() >= self.max_connections && open_clients().count() >= self.max_connections {
            let mut counts = FxHashMap::from_iter([(source.id, 1)]);
            open_clients().for_each(|client| *counts.entry(client.get_source().id).or_default() += 1);
            let get_rank = |client: &&Arc<ClientConnection>| {
                let max_idle_time = if client.has_work() { MAX_IDLE_TIME_WITH_WORK } else { Duration::MAX };
                (counts[&client.get_source().id], client.get_idle_time().min(max_idle_time))
            };
            // The reversal makes the oldest connection win a tie.
            if let Some(client) = open_clients().rev().max_by_key(get_rank) {
                let subject = format!("the table of {} connections", self.max_connections);
                self.evict_client(client, RpcError::from_full_queue(&subject, RETRY_AFTER_MS));
            }
        }
        let client = ClientConnection::new(self, source);
        clients.push(client.clone());
        Registration(client, None)
    }

    /// Assigns `client` to `forwarded_address` if `socket_address` is a trusted proxy. Only a client's first call counts.
    pub fn identify_client(
        &self,
        client: &ClientConnection,
        socket_address: IpAddr,
        forwarded_address: Option<IpAddr>,
    ) {
        client.client_source.get_or_init(|| match forwarded_address {
            Some(address) if self.is_trusted_proxy(socket_address) => {
                self.find_or_create_source(SourceId::Address(get_source_address(address)))
            }
            _ => client.get_source().clone(),
        });
    }

    /// Evicts the connection with the most unsent responses if it has over twice `byte_count`. Returns whether it has.
    pub fn evict_slow_consumer(&self, byte_count: usize) -> bool {
        let get_usage = |client: &&Arc<ClientConnection>| client.get_usage(Resource::ResponseBytes);
        let clients = self.clients.lock();
        let Some(client) =
            clients.iter().max_by_key(get_usage).filter(|client| get_usage(client) / 2 > byte_count)
        else {
            return false;
        };
        let message =
            format!("the client reads too slowly: others need its {} unsent bytes", get_usage(&client));
        self.evict_client(client, RpcError::new(ErrorCode::SlowConsumer, message));
        true
    }

    fn evict_client(&self, client: &ClientConnection, error: RpcError) {
        if client.eviction.set(error).is_ok() {
            self.eviction_count.fetch_add(1, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESSES: [[u8; 4]; 2] = [[10, 0, 0, 1], [10, 0, 0, 2]];

    #[test]
    fn greedy_connections_leave_a_reserve_to_their_address_and_a_share_to_others() {
        let config = RpcConfig { max_connections: 100, max_subscriptions: 10_000, ..RpcConfig::default() };
        let table = ClientTable::new(&config);
        let (mut registrations, mut charges) = (Vec::new(), Vec::new());
        let mut take_all = |address: [u8; 4]| {
            let registration = table.register_client(address.into());
            let client = registration.0.clone();
            registrations.push(registration);
            charges.extend(std::iter::from_fn(|| client.try_charge(Resource::Subscriptions, 1).ok()));
            client.get_usage(Resource::Subscriptions)
        };
        let amounts = [0, 0, 0, 0, 0, 1].map(|index| take_all(ADDRESSES[index]));
        assert_eq!(amounts, [5000, 2500, 500, 100, 100, 900]);
        charges.clear();
        assert_eq!(table.usage[Resource::Subscriptions as usize].load(Relaxed), 0);
    }

    #[test]
    fn address_with_the_most_connections_loses_its_longest_idle_one() {
        let table = ClientTable::new(&RpcConfig { max_connections: 4, ..RpcConfig::default() });
        let registrations = [0, 1, 1, 1].map(|index| table.register_client(ADDRESSES[index].into()));
        std::thread::sleep(Duration::from_millis(200));
        registrations[1].0.record_activity();
        registrations[3].0.record_activity();
        let _newcomer = table.register_client(ADDRESSES[1].into());
        let evictions = registrations.each_ref().map(|registration| registration.0.eviction.initialized());
        assert_eq!(evictions, [false, false, true, false]);
    }

    #[test]
    fn connections_of_one_address_share_a_transaction_rate_unless_it_is_a_proxy() {
        let config = RpcConfig { max_client_transaction_rate: NonZeroU32::new(1000), ..RpcConfig::default() };
        let table = ClientTable::new(&config);
        let clients = [ADDRESSES[0], ADDRESSES[0], ADDRESSES[1], [127, 0, 0, 1]]
            .map(|address| table.register_client(address.into()));
        let start_time = Instant::now();
        let list_pauses_ms = |time| {
            clients
                .each_ref()
                .map(|client| table.charge_transactions(client.0.get_source(), 300, time).as_millis())
        };
        assert_eq!(list_pauses_ms(start_time), [200, 500, 200, 0]);
        assert_eq!(list_pauses_ms(start_time + Duration::from_millis(500)), [300, 600, 200, 0]);
    }

    #[test]
    fn hosts_of_one_ipv6_prefix_are_one_source() {
        let parse = |text: &str| get_source_address(text.parse().unwrap());
        assert_eq!(parse("2001:db8:0:1::1"), parse("2001:db8:0:1:ffff::2"));
        assert_ne!(parse("2001:db8:0:1::1"), parse("2001:db8:0:2::1"));
        assert_ne!(parse("::ffff:10.0.0.1"), parse("::ffff:10.0.0.2"));
    }

    #[test]
    fn transaction_rate_outlasts_the_connections_of_its_address() {
        let config = RpcConfig { max_client_transaction_rate: NonZeroU32::new(1), ..RpcConfig::default() };
        let (table, time) = (ClientTable::new(&config), Instant::now() + Duration::from_secs(3600));
        let pauses_s = [(); 3].map(|()| {
            (0..=255).for_each(|host| drop(table.register_client([10, 0, 1, host].into())));
            let client = table.register_client(ADDRESSES[0].into());
            table.charge_transactions(client.0.get_source(), 10, time).as_secs()
        });
        assert_eq!(pauses_s, [9, 19, 29]);
        assert!(table.sources.lock().len() < 256);
    }
}
