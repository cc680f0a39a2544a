//! Dialing, accepting and authenticating.
//!
//! After the TLS handshake each side sends
//! `"MESA" || wire_version:u16 || chain_id:32 || process_id:u64`. The process id is random, and tells a
//! duplicate connection from one to a restarted peer or to a second process with the same key. The accepting side
//! answers such a second process with `"BUSY"` instead of `"MESA"`, and closes the connection.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::{ChainId, PublicKey, ValidatorId};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::connection::Connection;
use super::handle::SharedState;
use super::mailbox::Command;
use super::query::{QUERY_PROTOCOL, answer_query};
use super::socket::open_socket;
use super::tls::{TlsIdentity, get_peer_key};
use super::{TransportConfig, TransportError, WIRE_VERSION};

const HELLO_BYTES: usize = 46;
const MAGIC: [u8; 4] = *b"MESA";
const KEY_IN_USE_MAGIC: [u8; 4] = *b"BUSY";
/// Beyond this many unfinished inbound handshakes, the oldest is aborted.
const MAX_INBOUND_HANDSHAKES: usize = 256;
const LISTEN_BACKLOG: i32 = 1_024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    magic: [u8; 4],
    wire_version: u16,
    chain_id: ChainId,
    process_id: u64,
}

#[derive(Debug, thiserror::Error)]
enum HandshakeError {
    #[error("peer has wire version {0}, expected {WIRE_VERSION}")]
    WireVersion(u16),
    #[error("peer has chain id {actual}, expected {expected}")]
    ChainId { expected: ChainId, actual: ChainId },
    #[error("peer has the key of validator {actual}, expected validator {expected}")]
    WrongValidator { expected: ValidatorId, actual: ValidatorId },
    #[error("peer has this validator's own key")]
    OwnKey,
    #[error("peer has key {0}, which is not in the validator set")]
    UnknownKey(PublicKey),
    #[error("a second process has the key of validator {0}, whose first process is still connected")]
    SecondProcess(ValidatorId),
    #[error(
        "another process with this validator's key is connected to the peer; stop one of the two processes"
    )]
    KeyInUse,
    #[error("handshake timed out")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Hello {
    async fn write_hello(&self, stream: &mut TlsStream<TcpStream>) -> io::Result<()> {
        stream.write_all(&borsh::to_vec(self)?).await?;
        stream.flush().await
    }

    fn check_peer(&self, peer_hello: &Self) -> Result<(), HandshakeError> {
        if peer_hello.magic == KEY_IN_USE_MAGIC {
            return Err(HandshakeError::KeyInUse);
        }
        if (peer_hello.magic, peer_hello.wire_version) != (self.magic, self.wire_version) {
            return Err(HandshakeError::WireVersion(peer_hello.wire_version));
        }
        if peer_hello.chain_id != self.chain_id {
            return Err(HandshakeError::ChainId { expected: self.chain_id, actual: peer_hello.chain_id });
        }
        Ok(())
    }
}

/// What every handshake needs.
struct Handshaker {
    identity: TlsIdentity,
    hello: Hello,
    connect_timeout: Duration,
    handshake_timeout: Duration,
    /// Until then, a peer may refuse this process because the connection of its predecessor has yet to time out.
    predecessor_deadline: Instant,
    shared: Arc<SharedState>,
    last_warning_time: Mutex<Option<Instant>>,
}

impl Handshaker {
    async fn dial_peer(self: Arc<Self>, peer: ValidatorId) {
        let addresses = self.shared.peers.read().get_active(peer).map(|entry| entry.addresses.clone());
        let (dial_time, mut is_key_in_use, mut is_reachable) = (Instant::now(), false, false);
        for address in addresses.iter().flatten() {
            match open_socket(address, self.connect_timeout).await {
                Ok(socket) => match self.establish_connection(socket, address, Some(peer)).await {
                    Ok(true) => return,
                    result => {
                        is_key_in_use |= matches!(result, Err(HandshakeError::KeyInUse));
                        is_reachable = true;
                    }
                },
                Err(error) => tracing::debug!(%peer, address, %error, "dial failed"),
            }
        }
        self.shared.set_key_in_use(peer, is_key_in_use, dial_time <= self.predecessor_deadline);
        self.shared.set_reachable(peer, is_reachable);
        self.shared.get_mailbox(peer).post_command(Command::EndDial(peer));
    }

    /// Authenticates `socket` and passes it to its I/O thread, and returns whether it did. `dialed_peer` is `None` if it
    /// was accepted.
    async fn establish_connection(
        &self,
        socket: TcpStream,
        address: &str,
        dialed_peer: Option<ValidatorId>,
    ) -> Result<bool, HandshakeError> {
        let result = timeout(self.handshake_timeout, self.run_handshake(socket, dialed_peer)).await;
        match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(None) => Ok(false),
            Ok(Some((peer, connection))) => {
                self.shared.counters.connections_established.add(1);
                self.shared.set_key_in_use(peer, false, false);
                let command = Command::Adopt { peer, connection: Box::new(connection) };
                Ok(self.shared.get_mailbox(peer).post_command(command))
            }
            Err(error) => {
                self.shared.counters.handshakes_failed.add(1);
                let mut last_warning_time = self.last_warning_time.lock();
                if last_warning_time.is_none_or(|time| time.elapsed() > WARNING_INTERVAL) {
                    *last_warning_time = Some(Instant::now());
                    tracing::warn!(address, %error, "peer handshake failed");
                }
                Err(error)
            }
        }
    }

    /// Returns `None` if the connection carried a query.
    async fn run_handshake(
        &self,
        socket: TcpStream,
        dialed_peer: Option<ValidatorId>,
    ) -> Result<Option<(ValidatorId, Connection)>, HandshakeError> {
        socket.set_nodelay(true)?;
        let mut stream: TlsStream<TcpStream> = if dialed_peer.is_some() {
            let server_name = ServerName::from(socket.peer_addr()?.ip());
            TlsConnector::from(self.identity.client_config.clone()).connect(server_name, socket).await?.into()
        } else {
            TlsAcceptor::from(self.identity.server_config.clone()).accept(socket).await?.into()
        };
        if stream.get_ref().1.alpn_protocol() == Some(QUERY_PROTOCOL)
            && let Some(handler) = self.shared.query_handler.get()
        {
            answer_query(stream, handler).await?;
            return Ok(None);
        }
        let key = get_peer_key(stream.get_ref().1)?;
        let peer = self.shared.peers.read().find_active(key).ok_or(HandshakeError::UnknownKey(key))?;
        if peer == self.shared.own_id {
            return Err(HandshakeError::OwnKey);
        }
        if let Some(expected) = dialed_peer.filter(|expected| *expected != peer) {
            return Err(HandshakeError::WrongValidator { expected, actual: peer });
        }
        if dialed_peer.is_some() {
            self.hello.write_hello(&mut stream).await?;
        }
        let mut hello_bytes = [0; HELLO_BYTES];
        stream.read_exact(&mut hello_bytes).await?;
        let peer_hello: Hello = borsh::from_slice(&hello_bytes)?;
        if dialed_peer.is_none() {
            let SharedState { connected_flags, process_ids, .. } = &*self.shared;
            if connected_flags[peer.to_index()].load(Relaxed)
                && process_ids.lock().get(&peer) != Some(&peer_hello.process_id)
            {
                Hello { magic: KEY_IN_USE_MAGIC, ..self.hello }.write_hello(&mut stream).await?;
                return Err(HandshakeError::SecondProcess(peer));
            }
            self.hello.write_hello(&mut stream).await?;
        }
        self.hello.check_peer(&peer_hello)?;

        let (socket, session): (_, rustls::Connection) = match stream {
            TlsStream::Client(stream) => {
                let (socket, session) = stream.into_inner();
                (socket, session.into())
            }
            TlsStream::Server(stream) => {
                let (socket, session) = stream.into_inner();
                (socket, session.into())
            }
        };
        Ok(Some((peer, Connection::new(socket.into_std()?, session, key, peer_hello.process_id)?)))
    }
}

/// The connector thread's state.
pub struct Connector {
    handshaker: Arc<Handshaker>,
    listener: std::net::TcpListener,
}

impl Connector {
    pub fn new(
        config: &TransportConfig,
        listener: std::net::TcpListener,
        shared: Arc<SharedState>,
    ) -> Result<Self, TransportError> {
        listener.set_nonblocking(true)?;
        socket2::SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        let hello = Hello {
            magic: MAGIC,
            wire_version: WIRE_VERSION,
            chain_id: config.chain_id,
            process_id: rand::random(),
        };
        let handshaker = Handshaker {
            identity: TlsIdentity::new(config.key_seed)?,
            hello,
            connect_timeout: Duration::from_millis(config.options.connect_timeout_ms),
            handshake_timeout: Duration::from_millis(config.options.idle_timeout_ms),
            predecessor_deadline: Instant::now() + 2 * Duration::from_millis(config.options.idle_timeout_ms),
            shared,
            last_warning_time: Mutex::new(None),
        };
        Ok(Self { handshaker: Arc::new(handshaker), listener })
    }

    /// Serves until `dial_requests` closes. The I/O threads have at most one request open per peer.
    pub fn run_handshakes(self, dial_requests: UnboundedReceiver<ValidatorId>) {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_name("net-resolve")
            .max_blocking_threads(4)
            .build()
            .expect("the connector's runtime needs only an epoll instance");
        runtime.block_on(self.serve_connections(dial_requests));
        runtime.shutdown_background();
    }

    async fn serve_connections(self, mut dial_requests: UnboundedReceiver<ValidatorId>) {
        let listener = TcpListener::from_std(self.listener).expect("the listener is open and non-blocking");
        let mut inbound_handshakes: VecDeque<AbortHandle> = VecDeque::new();
        loop {
            let handshaker = self.handshaker.clone();
            tokio::select! {
                request = dial_requests.recv() => {
                    let Some(peer) = request else { return };
                    tokio::spawn(handshaker.dial_peer(peer));
                }
                accepted = listener.accept() => match accepted {
                    Ok((socket, address)) => {
                        inbound_handshakes.retain(|task| !task.is_finished());
                        if inbound_handshakes.len() >= MAX_INBOUND_HANDSHAKES {
                            inbound_handshakes.pop_front().inspect(|task| task.abort());
                        }
                        let task = async move { handshaker.establish_connection(socket, &address.to_string(), None).await };
                        inbound_handshakes.push_back(tokio::spawn(task).abort_handle());
                    }
                    Err(error) => {
                        tracing::warn!(%error, "accepting a peer connection failed");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_hello(wire_version: u16) -> Hello {
        Hello { magic: MAGIC, wire_version, chain_id: ChainId([0xAA; 32]), process_id: 7 }
    }

    #[test]
    fn hello_matches_fixture() {
        let bytes = borsh::to_vec(&build_hello(WIRE_VERSION)).unwrap();
        assert_eq!(bytes.len(), HELLO_BYTES);
        assert_eq!(hex::encode(bytes), format!("4d4553410100{}0700000000000000", "aa".repeat(32)));
    }

    #[test]
    fn other_wire_version_is_refused() {
        let error = build_hello(WIRE_VERSION).check_peer(&build_hello(9)).unwrap_err();
        assert_eq!(error.to_string(), "peer has wire version 9, expected 1");
    }
}
