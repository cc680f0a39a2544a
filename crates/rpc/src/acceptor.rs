//! Accepts TCP connections, bounds them per address, and runs their TLS handshakes (`journal/tls-in-the-nodes.md`).
//!
//! A connection enters the server's table only after its handshake, so unfinished ones displace only each other. Their
//! CPU time is that of a low-priority pool, which divides it among the addresses.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::server::TlsStream;

use crate::backend::Backend;
use crate::client_table::{ClientTable, get_source_address};
use crate::fair_queue::QueueId;
use crate::large_messages::run_connection_task;
use crate::listener::{INACTIVITY_TIMEOUT, serve_connection};
use crate::read_pool::ReadPool;
use crate::{RpcConfig, ServerTls};

/// The limit for a TLS handshake, together with the request of a connection that is refused.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The pause after `accept` fails, as it does while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The kernel accepts no write beyond this many unsent bytes. It would otherwise buffer megabytes, and report a slow
/// reader's progress only after a third of them.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The first byte of a TLS connection.
const HANDSHAKE_RECORD_TYPE: u8 = 22;

type SocketCounts = Arc<Mutex<HashMap<IpAddr, usize>>>;

/// Counts one open socket of an address until it is dropped.
pub(crate) struct AddressPermit(SocketCounts, IpAddr);

impl Drop for AddressPermit {
    fn drop(&mut self) {
        let mut counts = self.0.lock();
        let count = counts.get_mut(&self.1).expect("each permit is counted");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.1);
        }
    }
}

/// What the connections of one listener share.
pub(crate) struct Acceptor {
    router: Router,
    clients: Arc<ClientTable>,
    /// That of the API, if `router` serves it.
    backend: Option<Arc<Backend>>,
    tls: Option<(Arc<ServerTls>, ReadPool)>,
    /// The connections that are not yet in `clients`, or are being refused.
    handshakes: Arc<ClientTable>,
    socket_counts: SocketCounts,
    max_address_connections: usize,
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(INACTIVITY_TIMEOUT))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(INACTIVITY_TIMEOUT))
}

/// Answers one request on `stream` with `status` and `message`, and returns the latter as an error.
async fn refuse_request(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    status: StatusCode,
    message: String,
) -> io::Error {
    let retry_header = (status == StatusCode::TOO_MANY_REQUESTS).then_some([(header::RETRY_AFTER, "1")]);
    let service = service_fn(|_| {
        std::future::ready(Ok::<_, Infallible>(
            (status, retry_header.clone(), message.clone()).into_response(),
        ))
    });
    let mut builder = hyper::server::conn::http1::Builder::new();
    // The client may have closed the connection.
    builder.keep_alive(false).serve_connection(TokioIo::new(stream), service).await.ok();
    io::Error::other(message)
}

impl Acceptor {
    pub fn new(router: Router, clients: Arc<ClientTable>, backend: Option<Arc<Backend>>) -> Arc<Self> {
        let config = backend.as_ref().map(|backend| &backend.config);
        let tls = clients.endpoint.tls.get().zip(config).map(|(tls, config)| {
            (
                tls.clone(),
                ReadPool::start(QueueId::LargeMessages, "rpc-handshake", config.read_threads.div_ceil(2)),
            )
        });
        let max_connections = clients.max_connections;
        Arc::new(Self {
            handshakes: ClientTable::new(&RpcConfig { max_connections, ..RpcConfig::default() }),
            socket_counts: SocketCounts::default(),
            max_address_connections: config.map_or(max_connections, |config| config.max_address_connections),
            router,
            clients,
            backend,
            tls,
        })
    }

    pub async fn accept_connections(self: Arc<Self>, listener: TcpListener) -> ! {
        loop {
            match listener.accept().await {
                Ok((socket, address)) => {
                    if let Err(error) = self.start_connection(socket, address.ip()) {
                        tracing::debug!(%error, %address, "cannot start an RPC connection");
                    }
                    // An evicted connection closes before the next one is accepted.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an RPC connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Also returns the number of the address's sockets that count against its limit, with the new one.
    fn count_socket(&self, address: IpAddr) -> (AddressPermit, usize) {
        let (source_address, mut counts) = (get_source_address(address), self.socket_counts.lock());
        let count = counts.entry(source_address).or_default();
        *count += 1;
        let permit = AddressPermit(self.socket_counts.clone(), source_address);
        (permit, if self.clients.is_trusted_proxy(address) { 0 } else { *count })
    }

    fn start_connection(self: &Arc<Self>, socket: TcpStream, address: IpAddr) -> io::Result<()> {
        let (permit, socket_count) = self.count_socket(address);
        let is_refused = socket_count > self.max_address_connections;
        self.clients.endpoint.refused_connection_count.fetch_add(is_refused.into(), Relaxed);
        if socket_count > self.max_address_connections.saturating_mul(2) {
            return Err(io::Error::other("its address has twice max_address_connections"));
        }
        configure_socket(&socket)?;
        if self.tls.is_none() && !is_refused {
            self.serve_stream(socket, address, permit);
            return Ok(());
        }
        let (acceptor, registration) = (self.clone(), self.handshakes.register_client(address));
        tokio::spawn(async move {
            let client = &registration.0;
            let open_stream = acceptor.clone().open_stream(socket, is_refused);
            let handshake = async {
                let Some((_, pool)) = &acceptor.tls else { return open_stream.await };
                // Every poll then runs on the pool.
                client.is_flooding.store(true, Relaxed);
                run_connection_task(pool, client, open_stream).await
            };
            let result = tokio::select! {
                result = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake) => result.unwrap_or_else(|error| Err(error.into())),
                _ = client.eviction.wait() => Err(io::Error::other("max_connections handshakes are in progress")),
            };
            match result {
                Ok(stream) => acceptor.serve_stream(stream, address, permit),
                Err(error) => {
                    acceptor.clients.endpoint.failed_handshake_count.fetch_add((!is_refused).into(), Relaxed);
                    tracing::debug!(%error, %address, "an RPC connection was not established");
                }
            }
        });
        Ok(())
    }

    /// Runs the TLS handshake. A connection that `is_refused` then gets HTTP 429, also on a listener without TLS.
    async fn open_stream(
        self: Arc<Self>,
        socket: TcpStream,
        is_refused: bool,
    ) -> io::Result<TlsStream<TcpStream>> {
        let build_limit_message = || {
            format!("this address already has {} connections, the node's limit", self.max_address_connections)
        };
        let Some((tls, _)) = &self.tls else {
            return Err(refuse_request(socket, StatusCode::TOO_MANY_REQUESTS, build_limit_message()).await);
        };
        let mut first_byte = [0];
        socket.peek(&mut first_byte).await?;
        if first_byte != [HANDSHAKE_RECORD_TYPE] {
            let message = "this port serves TLS, so its address needs the scheme https or wss".into();
            return Err(refuse_request(socket, StatusCode::BAD_REQUEST, message).await);
        }
        let stream = tls.get_acceptor().accept(socket).await?;
        if is_refused {
            return Err(refuse_request(stream, StatusCode::TOO_MANY_REQUESTS, build_limit_message()).await);
        }
        Ok(stream)
    }

    fn serve_stream(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        address: IpAddr,
        permit: AddressPermit,
    ) {
        let mut registration = self.clients.register_client(address);
        registration.1 = Some(permit);
        let (router, backend) = (self.router.clone(), self.backend.clone());
        tokio::spawn(serve_connection(stream, address, router, registration.into(), backend));
    }
}
