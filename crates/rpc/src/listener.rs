//! Accepts TCP connections up to the limit and serves HTTP on them.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{State, WebSocketUpgrade};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use futures_util::StreamExt;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use mesa_api::limits::MAX_REQUEST_BYTES;
use mesa_api::{ErrorCode, RpcError};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::backend::{Backend, check_limit};
use crate::dispatch::{Responder, handle_message};
use crate::session::run_session;

/// Closes a connection that is idle between HTTP requests, sends a request too slowly, or acknowledges no data.
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause after `accept` fails, as it does while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The WebSocket library zeroes this many bytes before each read.
const READ_BUFFER_BYTES: usize = 32 << 10;
const TOO_MANY_CONNECTIONS_RESPONSE: &[u8] =
    b"HTTP/1.1 503 Service Unavailable\r\nRetry-After: 1\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

/// Counts a connection against the limit, also after it becomes a WebSocket.
type ConnectionPermit = Arc<OwnedSemaphorePermit>;

pub(crate) fn build_routes(backend: Arc<Backend>) -> Router {
    Router::new().route("/", get(upgrade_to_websocket).post(answer_post)).with_state(backend)
}

/// Serves `router` on at most `max_connections` connections, and closes inactive ones.
pub async fn serve_routes(listener: TcpListener, router: Router, max_connections: usize) {
    let permits = Arc::new(Semaphore::new(max_connections));
    loop {
        let mut socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an RPC connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        match permits.clone().try_acquire_owned() {
            Ok(permit) => drop(tokio::spawn(serve_connection(socket, router.clone(), permit.into()))),
            // The response fits the empty send buffer, so this does not wait for the client.
            Err(_) => drop(socket.write_all(TOO_MANY_CONNECTIONS_RESPONSE).await),
        }
    }
}

fn configure_socket(socket: &TcpStream) -> std::io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(INACTIVITY_TIMEOUT))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(INACTIVITY_TIMEOUT))
}

async fn serve_connection(socket: TcpStream, router: Router, permit: ConnectionPermit) {
    if let Err(error) = configure_socket(&socket) {
        return tracing::debug!(%error, "cannot configure an RPC connection");
    }
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(permit.clone());
        router.call(request)
    });
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(INACTIVITY_TIMEOUT)
        .serve_connection(TokioIo::new(socket), service)
        .with_upgrades();
    if let Err(error) = connection.await {
        tracing::debug!(%error, "an RPC connection failed");
    }
}

async fn upgrade_to_websocket(
    State(backend): State<Arc<Backend>>,
    Extension(permit): Extension<ConnectionPermit>,
    upgrade: WebSocketUpgrade,
) -> Response {
    let upgrade = upgrade
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_message_size(MAX_REQUEST_BYTES)
        .max_frame_size(MAX_REQUEST_BYTES);
    upgrade.on_upgrade(|socket| async move {
        let (writer, reader) = socket.split();
        run_session(backend, reader, writer).await;
        drop(permit);
    })
}

async fn answer_post(State(backend): State<Arc<Backend>>, headers: HeaderMap, body: Body) -> Response {
    let read_body = async {
        let length = headers.get(header::CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
        check_limit("the request length", length.unwrap_or(0), MAX_REQUEST_BYTES)?;
        let bytes =
            tokio::time::timeout(INACTIVITY_TIMEOUT, axum::body::to_bytes(body, MAX_REQUEST_BYTES)).await;
        bytes.ok().and_then(Result::ok).ok_or_else(|| {
            let message = format!("the body is incomplete, expected at most {MAX_REQUEST_BYTES} bytes within {INACTIVITY_TIMEOUT:?}");
            RpcError::new(ErrorCode::LimitExceeded, message)
        })
    };
    let (status, response) = match read_body.await {
        Ok(text) => (StatusCode::OK, handle_message(&backend, &text).await),
        Err(error) => (StatusCode::PAYLOAD_TOO_LARGE, Some(Responder::UNKNOWN.encode_error(&backend, error))),
    };
    match response {
        Some(json) => {
            backend.observe_answer(&json);
            (status, [(header::CONTENT_TYPE, "application/json")], json).into_response()
        }
        None => StatusCode::NO_CONTENT.into_response(),
    }
}
