//! The server's settings. `mesa_api::limits` holds the fixed limits, and `docs/configuration.md` lists the keys.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZeroU32;
use std::time::Duration;

use mesa_api::MAX_TOKEN_LIFETIME_SECONDS;
use mesa_types::PublicKey;
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};

use crate::Access;

/// The table `[tuning.rpc]` of a validator's configuration, and the values that the validator derives.
///
/// Connections divide each capacity fairly (`docs/api.md`, "Limits").
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RpcConfig {
    /// A further connection replaces the longest idle one of the address that has the most.
    pub max_connections: usize,
    /// The connections of one IPv4 address or IPv6 /64 that is not in `trusted_proxies`, with unfinished handshakes. As
    /// many more get HTTP 429, and further ones are closed at once.
    pub max_address_connections: usize,
    /// The capacity for subscriptions.
    pub max_subscriptions: usize,
    /// The capacity for transactions whose outcome a client awaits.
    pub max_awaited_transactions: usize,
    /// The capacity for transactions that wait for their signature check.
    pub submission_queue_bytes: usize,
    /// The transactions per second that one address or token may submit, unless it is in `trusted_proxies`. Only
    /// gateways have a default, because a validator's clients include them (`journal/gateway-capacity.md`).
    pub max_client_transaction_rate: Option<NonZeroU32>,
    /// The capacity for requests in progress. A request counts as at least 2 KiB.
    pub request_memory_bytes: usize,
    /// The capacity for unsent responses.
    pub response_memory_bytes: usize,
    /// The threads for history lookups and large reads. One connection gets at most half of them.
    /// As many further threads parse and write large messages and floods of calls.
    pub read_threads: usize,
    /// A WebSocket without a request, ping, subscription or awaited outcome is closed after this time.
    pub idle_timeout_ms: u64,
    /// The web origins, such as `https://wallet.example`, whose pages may call the API. `*` allows all.
    pub allowed_origins: Vec<String>,
    /// A connection from one of these addresses belongs to the client in its first request's `X-Real-IP` header.
    pub trusted_proxies: Vec<IpAddr>,
    /// Whether requests need tokens (`docs/access.md`). A node without a value is private.
    pub access: Option<Access>,
    /// Permits an `rpc_listen` beyond loopback without TLS.
    pub allows_plaintext: bool,
    /// The names and IP addresses for which the node accepts tokens. They replace those of its certificate, or without
    /// TLS the address of `rpc_listen`.
    pub host_names: Vec<String>,
    /// How long a gateway that has received SIGTERM fails its health checks before it refuses calls.
    pub drain_delay_ms: u64,
    /// The keys, besides the validators', whose tokens may read everything.
    pub participant_keys: Vec<PublicKey>,
    /// The time from a challenge to the expiry of its token.
    pub token_lifetime_seconds: u64,
    /// Whether a stream may have standby copies. Only a gateway's may, because they double its transactions.
    #[serde(skip)]
    pub accepts_standby: bool,
    /// The threads that call [`Node::submit`](crate::Node::submit).
    #[serde(skip)]
    pub submission_threads: usize,
    /// A connection is refused once its submissions have waited over 100 ms for this long. It is a window timeout.
    #[serde(skip)]
    pub overload_grace_period: Duration,
    /// The longest wait of a read for a quorum, for `minContextSlot`, for a thread or for a proof's block.
    #[serde(skip)]
    pub read_timeout: Duration,
    /// A validator that confirms no block for this long counts as stale.
    #[serde(skip)]
    pub stall_timeout: Duration,
    /// A WebSocket that accepts no fragment of a message for this long is closed as a slow consumer.
    #[serde(skip)]
    pub write_timeout: Duration,
}

impl Default for RpcConfig {
    fn default() -> Self {
        Self {
            max_connections: 512,
            max_address_connections: 128,
            max_subscriptions: 2048,
            max_awaited_transactions: 500_000,
            submission_queue_bytes: 32 << 20,
            max_client_transaction_rate: None,
            request_memory_bytes: 128 << 20,
            response_memory_bytes: 256 << 20,
            read_threads: 4,
            idle_timeout_ms: 300_000,
            allowed_origins: Vec::new(),
            trusted_proxies: vec![Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()],
            access: None,
            allows_plaintext: false,
            host_names: Vec::new(),
            drain_delay_ms: 2000,
            participant_keys: Vec::new(),
            token_lifetime_seconds: 3600,
            accepts_standby: false,
            submission_threads: 2,
            overload_grace_period: Duration::from_millis(200),
            read_timeout: mesa_api::limits::MIN_READ_TIMEOUT,
            stall_timeout: Duration::from_secs(2),
            write_timeout: Duration::from_secs(10),
        }
    }
}

impl RpcConfig {
    /// Whether every value is the default.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Whether requests need tokens.
    pub fn is_private(&self) -> bool {
        self.access != Some(Access::Public)
    }

    /// Returns a message that names the first invalid key.
    pub fn check_values(&self) -> Result<(), String> {
        let limits = [
            ("max_connections", self.max_connections),
            ("max_address_connections", self.max_address_connections),
            ("max_subscriptions", self.max_subscriptions),
            ("max_awaited_transactions", self.max_awaited_transactions),
            ("submission_queue_bytes", self.submission_queue_bytes),
            ("request_memory_bytes", self.request_memory_bytes),
            ("response_memory_bytes", self.response_memory_bytes),
            ("read_threads", self.read_threads),
            ("idle_timeout_ms", self.idle_timeout_ms as usize),
        ];
        if let Some((key, _)) = limits.into_iter().find(|(_, value)| *value == 0) {
            return Err(format!("{key} is 0, expected at least 1"));
        }
        // The other half of the accepted lifetime allows for differences between the nodes' clocks.
        let (lifetime, max_lifetime) = (self.token_lifetime_seconds, MAX_TOKEN_LIFETIME_SECONDS / 2);
        if !(2..=max_lifetime).contains(&lifetime) {
            return Err(format!("token_lifetime_seconds is {lifetime}, expected 2 to {max_lifetime}"));
        }
        if let Some(name) = self.host_names.iter().find(|name| ServerName::try_from(name.as_str()).is_err()) {
            return Err(format!("host_names has {name:?}, expected a name or an IP address, without a port"));
        }
        let is_valid = |origin: &str| {
            let host = origin.split_once("://").map(|(_, host)| host);
            origin == "*" || host.is_some_and(|host| !host.is_empty() && !host.contains(['/', '*']))
        };
        match self.allowed_origins.iter().find(|origin| !is_valid(origin)) {
            Some(origin) => {
                Err(format!(r#"allowed_origins has {origin:?}, expected "*" or "scheme://host[:port]""#))
            }
            None => Ok(()),
        }
    }
}
