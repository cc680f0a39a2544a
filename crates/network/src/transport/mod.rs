//! Mutual TLS 1.3 over TCP, with one connection per pair of validators.
//!
//! A connector thread resolves names, dials, accepts and authenticates, so that none of this delays a
//! frame. It passes each established connection to the I/O thread that owns the peer.

mod channel;
mod congestion;
mod connection;
mod connector;
mod forwarding;
mod framing;
mod handle;
mod io_thread;
mod mailbox;
mod peer;
mod peer_table;
mod query;
mod socket;
mod tls;

use std::io;
use std::net::{IpAddr, TcpListener};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use mesa_crypto::SigningKey;
use mesa_types::{ChainId, PublicKey, ValidatorId};
use serde::{Deserialize, Serialize};

pub use channel::Channel;
use connector::Connector;
pub use forwarding::LaneRelays;
use forwarding::SharedForwarder;
use handle::SharedState;
pub use handle::{NetworkHandle, NetworkStatistics};
use io_thread::IoThread;
use mailbox::{Command, Mailbox};
pub use peer_table::{PeerEntry, PeerRole, PeerTable};
pub use query::query_peer;

use crate::forwarding::is_forwarding_frame;

/// The version of everything that validators send each other. The handshake requires equal versions.
pub const WIRE_VERSION: u16 = 1;

type FrameHandler = Arc<dyn Fn(ValidatorId, Channel, Bytes) + Send + Sync>;

/// The settings that an operator may change. 0 selects the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransportOptions {
    /// The number of threads that encrypt, write, read and call the handler.
    pub io_thread_count: usize,
    /// The longest interval between writes on a connection. Failed dials are also retried at it.
    pub heartbeat_interval_ms: u64,
    /// A connection is closed when nothing has arrived on it for this long.
    pub idle_timeout_ms: u64,
    /// The limit for the TCP handshake. A new attempt avoids the kernel's SYN backoff.
    pub connect_timeout_ms: u64,
    /// Keeps the system's TCP congestion control in a mesh, as an overlay always does. It is off because restarted BBR
    /// has shorter delays between sites (`journal/packet-loss.md`). Turn it on if the network requires another algorithm.
    pub uses_system_congestion_control: bool,
    /// Which batches of this validator's lane go through relays.
    #[serde(skip_serializing_if = "LaneRelays::is_default")]
    pub lane_relays: LaneRelays,
    /// Takes no detour around a cut or slow connection (`journal/detours.md`). It is off because one such link then delays
    /// every site. Turn it on if this validator's traffic must not pass through a third site.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub uses_only_direct_routes: bool,
}

impl TransportOptions {
    /// Most connections of an overlay are idle, so frequent heartbeats would outnumber its messages.
    fn apply_defaults(&mut self, is_full_mesh: bool) {
        let defaults = if is_full_mesh { [400, 2_000, 600] } else { [4_000, 12_000, 5_000] };
        let fields =
            [&mut self.heartbeat_interval_ms, &mut self.idle_timeout_ms, &mut self.connect_timeout_ms];
        for (field, default) in fields.into_iter().zip(defaults).filter(|(field, _)| **field == 0) {
            *field = default;
        }
        self.io_thread_count = self.io_thread_count.max(1);
        self.uses_system_congestion_control |= !is_full_mesh;
    }
}

/// Who this validator is, and whom it talks to until [`NetworkHandle::update_peers`] is called.
#[derive(Clone)]
pub struct TransportConfig {
    /// Peers on another chain are refused.
    pub chain_id: ChainId,
    /// This validator.
    pub own_id: ValidatorId,
    /// The seed of this validator's Ed25519 key.
    pub key_seed: [u8; 32],
    /// The keys, indexed by validator id.
    pub validator_keys: Vec<PublicKey>,
    /// `host:port` of each validator, indexed by validator id. Names are resolved on every dial. One without an address
    /// is not dialed.
    pub addresses: Vec<Option<String>>,
    /// The peers that are kept connected and that a broadcast reaches; `None` means all. Any other
    /// validator is dialed when a frame is sent to it.
    pub neighbors: Option<Vec<ValidatorId>>,
    /// Tuning.
    pub options: TransportOptions,
}

/// Why a transport could not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum TransportError {
    #[error("{actual} peer addresses are configured, expected {expected} (one per genesis validator)")]
    AddressCount { expected: usize, actual: usize },
    #[error("address of validator {validator} is {actual:?}, expected host:port")]
    Address { validator: usize, actual: String },
    #[error("validator id is {actual}, expected less than {validator_count}")]
    UnknownValidator { actual: ValidatorId, validator_count: usize },
    #[error("the private key does not match the key {expected} of validator {validator}")]
    KeyMismatch { validator: ValidatorId, expected: PublicKey },
    #[error("heartbeat_interval_ms is {actual}, expected 10 to {maximum} (half of idle_timeout_ms)")]
    HeartbeatInterval { actual: u64, maximum: u64 },
    #[error("TLS setup failed: {0}")]
    Tls(#[from] rustls::Error),
    #[error("transport setup failed: {0}")]
    Io(#[from] io::Error),
}

impl TransportConfig {
    fn check_values(&self) -> Result<(), TransportError> {
        let validator_count = self.validator_keys.len();
        if self.addresses.len() != validator_count {
            return Err(TransportError::AddressCount {
                expected: validator_count,
                actual: self.addresses.len(),
            });
        }
        let has_port =
            |address: &str| address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        for (validator, address) in self.addresses.iter().enumerate() {
            if let Some(actual) = address.clone().filter(|address| !has_port(address)) {
                return Err(TransportError::Address { validator, actual });
            }
        }
        let mut ids = self.neighbors.iter().flatten().chain([&self.own_id]);
        if let Some(&actual) = ids.find(|id| id.to_index() >= validator_count) {
            return Err(TransportError::UnknownValidator { actual, validator_count });
        }
        let expected = self.validator_keys[self.own_id.to_index()];
        if SigningKey::from_seed(self.key_seed).get_public_key() != expected {
            return Err(TransportError::KeyMismatch { validator: self.own_id, expected });
        }
        let (actual, maximum) = (self.options.heartbeat_interval_ms, self.options.idle_timeout_ms / 2);
        if !(10..=maximum).contains(&actual) {
            return Err(TransportError::HeartbeatInterval { actual, maximum });
        }
        Ok(())
    }

    /// Returns the table that the transport starts with.
    pub fn build_peer_table(&self) -> PeerTable {
        let role = if self.neighbors.is_none() { PeerRole::Neighbor } else { PeerRole::OnDemand };
        let peers = self.validator_keys.iter().zip(self.addresses.clone());
        let mut entries: Vec<_> = peers
            .map(|(&key, address)| PeerEntry { key, addresses: Vec::from_iter(address), role })
            .collect();
        self.neighbors.iter().flatten().for_each(|id| entries[id.to_index()].role = PeerRole::Neighbor);
        PeerTable(entries)
    }
}

/// A transport whose threads have not started. Its handle already accepts frames, so that the
/// frame handler can hold one.
pub struct Transport {
    config: TransportConfig,
    shared: Arc<SharedState>,
    polls: Vec<mio::Poll>,
    connector: Connector,
}

impl Transport {
    /// Validates `config` and prepares to accept peers on `listener`.
    pub fn new(mut config: TransportConfig, listener: TcpListener) -> Result<Self, TransportError> {
        config.options.apply_defaults(config.neighbors.is_none());
        config.check_values()?;
        let thread_count = config.options.io_thread_count.min(config.validator_keys.len() - 1).max(1);
        let polls = (0..thread_count).map(|_| mio::Poll::new()).collect::<io::Result<Vec<_>>>()?;
        let mailboxes = polls.iter().map(Mailbox::new).collect::<io::Result<_>>()?;
        let shared = Arc::new(SharedState::new(config.own_id, config.build_peer_table(), mailboxes));
        let connector = Connector::new(&config, listener, shared.clone())?;
        Ok(Self { config, shared, polls, connector })
    }

    /// Returns a handle for sending.
    pub fn get_handle(&self) -> NetworkHandle {
        NetworkHandle(self.shared.clone())
    }

    /// Answers [`query_peer`] with `handler`, which gets the sender's address and must not block. Only the first call has an effect.
    pub fn serve_queries(&self, handler: impl Fn(u64, IpAddr) -> Vec<u8> + Send + Sync + 'static) {
        self.shared.query_handler.get_or_init(|| Box::new(handler));
    }

    /// Lets the validators of a mesh with several sites [forward](crate::forwarding) each other's frames.
    pub fn enable_forwarding(&self) {
        let create_forwarder = || SharedForwarder::new(self.config.own_id, &self.config.options);
        self.shared.forwarder.get_or_init(create_forwarder).set_peer_table(&self.shared.peers.read());
    }

    /// Starts the threads. `handler` receives each frame with its origin on an I/O thread and must not block.
    pub fn start(
        self,
        handler: impl Fn(ValidatorId, Channel, Bytes) + Send + Sync + 'static,
    ) -> Result<RunningTransport, TransportError> {
        let handle = self.get_handle();
        let handler: FrameHandler = Arc::new(move |peer, channel, frame| {
            if !is_forwarding_frame(&frame) {
                return handler(peer, channel, frame);
            }
            for (origin, channel, frame) in handle.open_forwarding_frame(peer, channel, frame) {
                handler(origin, channel, frame);
            }
        });
        let (dial_sender, dial_receiver) = tokio::sync::mpsc::unbounded_channel();
        let mut running = RunningTransport { shared: self.shared.clone(), threads: Vec::new() };
        for (index, poll) in self.polls.into_iter().enumerate() {
            let io_thread = IoThread::new(
                index,
                poll,
                &self.config,
                self.shared.clone(),
                handler.clone(),
                dial_sender.clone(),
            );
            running.threads.push(
                thread::Builder::new()
                    .name(format!("net-io-{index}"))
                    .spawn(|| io_thread.run_event_loop())?,
            );
        }
        let connector = self.connector;
        running.threads.push(
            thread::Builder::new()
                .name("net-connect".into())
                .spawn(|| connector.run_handshakes(dial_receiver))?,
        );
        Ok(running)
    }
}

/// Dropping this closes every connection and the listener, and joins the threads.
#[must_use = "dropping it stops the transport"]
pub struct RunningTransport {
    shared: Arc<SharedState>,
    threads: Vec<JoinHandle<()>>,
}

impl Drop for RunningTransport {
    fn drop(&mut self) {
        // The connector stops when the last I/O thread has dropped its dial sender.
        for mailbox in &self.shared.mailboxes {
            mailbox.post_command(Command::Stop);
        }
        for thread in self.threads.drain(..) {
            if thread.join().is_err() {
                tracing::error!("a transport thread panicked");
            }
        }
    }
}
