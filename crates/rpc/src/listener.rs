//! Accepts TCP connections and serves HTTP on them.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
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
use tokio::net::{TcpListener, TcpStream};

use crate::RpcConfig;
use crate::backend::{Backend, check_limit};
use crate::client_table::{ClientTable, Registration};
use crate::dispatch::handle_message;
use crate::follower::{check_follower, serve_follower};
use crate::large_messages::{LargeMessage, count_call, run_connection_task, wait_for_runtime_turn};
use crate::origin::check_origin;
use crate::responder::{Reply, Responder};
use crate::session::run_session;
use crate::websocket::accept_websocket;

/// Closes a connection that is idle between HTTP requests, sends a request too slowly, or acknowledges no data.
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause after `accept` fails, as it does while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The kernel accepts no write beyond this many unsent bytes. It would otherwise buffer megabytes, and report a slow
/// reader's progress only after a third of them.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 << 10;

pub(crate) fn build_routes(backend: Arc<Backend>) -> Router {
    let origin_check = axum::middleware::from_fn_with_state(backend.clone(), check_origin);
    Router::new()
        .route("/", get(upgrade_to_websocket).post(answer_post))
        .layer(axum::middleware::from_fn_with_state(backend.clone(), check_token))
        .layer(origin_check)
        .with_state(backend)
}

/// Serves `router` on at most `max_connections` connections, and closes inactive ones.
pub async fn serve_routes(listener: TcpListener, router: Router, max_connections: usize) {
    accept_connections(
        listener,
        router,
        &ClientTable::new(&RpcConfig { max_connections, ..RpcConfig::default() }),
        None,
    )
    .await
}

/// `backend` is that of the API, if `router` serves it.
pub(crate) async fn accept_connections(
    listener: TcpListener,
    router: Router,
    clients: &Arc<ClientTable>,
    backend: Option<&Arc<Backend>>,
) -> ! {
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                let registration = clients.register_client(address.ip()).into();
                tokio::spawn(serve_connection(
                    socket,
                    address.ip(),
                    router.clone(),
                    registration,
                    backend.cloned(),
                ));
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

fn configure_socket(socket: &TcpStream) -> std::io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(INACTIVITY_TIMEOUT))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(INACTIVITY_TIMEOUT))
}

async fn serve_connection(
    socket: TcpStream,
    address: IpAddr,
    router: Router,
    registration: Arc<Registration>,
    backend: Option<Arc<Backend>>,
) {
    if let Err(error) = configure_socket(&socket) {
        return tracing::debug!(%error, "cannot configure an RPC connection");
    }
    let (router, client) = (TowerToHyperService::new(router), registration.0.clone());
    let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        let forwarded_address =
            request.headers().get("x-real-ip").and_then(|value| value.to_str().ok()?.parse().ok());
        registration.0.table.identify_client(&registration.0, address, forwarded_address);
        registration.0.record_activity();
        count_call(&registration.0);
        request.extensions_mut().insert(registration.clone());
        router.call(request)
    });
    let connection = hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(INACTIVITY_TIMEOUT)
        .serve_connection(TokioIo::new(socket), service)
        .with_upgrades();
    let connection = async {
        match &backend {
            Some(backend) => run_connection_task(&backend.message_pool, &client, connection).await,
            None => connection.await,
        }
    };
    tokio::select! {
        result = connection => result.unwrap_or_else(|error| tracing::debug!(%error, "an RPC connection failed")),
        _ = client.eviction.wait() => {}
    }
}

/// Gives the connection the credentials of `request`, or refuses an invalid token.
async fn check_token(
    State(backend): State<Arc<Backend>>,
    Extension(registration): Extension<Arc<Registration>>,
    request: Request,
    next: Next,
) -> Response {
    wait_for_runtime_turn(&registration.0).await;
    let Err(error) = backend.authenticate_request(&registration.0, request.headers()) else {
        return next.run(request).await;
    };
    let headers = [(header::CONTENT_TYPE, "application/json"), (header::WWW_AUTHENTICATE, "Bearer")];
    let status =
        if error.is_retryable() { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::UNAUTHORIZED };
    (status, headers, Responder::new(&registration.0, None).encode_error(error)).into_response()
}

async fn upgrade_to_websocket(
    State(backend): State<Arc<Backend>>,
    Extension(registration): Extension<Arc<Registration>>,
    request: Request,
) -> Response {
    let is_follower =
        request.uri().query().is_some_and(|query| query.split('&').any(|part| part == crate::FOLLOWER_QUERY));
    if is_follower && let Err(error) = check_follower(&backend, &registration.0) {
        return (StatusCode::FORBIDDEN, error.message).into_response();
    }
    accept_websocket(request, move |socket| async move {
        if is_follower {
            return serve_follower(&backend, &registration.0, socket).await;
        }
        let (writer, reader) = socket.split();
        run_session(backend, registration.0.clone(), reader, writer).await;
        drop(registration);
    })
}

async fn answer_post(
    State(backend): State<Arc<Backend>>,
    Extension(registration): Extension<Arc<Registration>>,
    headers: HeaderMap,
    body: Body,
) -> Response {
    let client = &registration.0;
    let read_body = async {
        let length = headers.get(header::CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
        check_limit("the request length", length.unwrap_or(0), MAX_REQUEST_BYTES)?;
        let _large_body = LargeMessage::move_task(client, length.unwrap_or(MAX_REQUEST_BYTES)).await;
        let bytes =
            tokio::time::timeout(INACTIVITY_TIMEOUT, axum::body::to_bytes(body, MAX_REQUEST_BYTES)).await;
        bytes.ok().and_then(Result::ok).ok_or_else(|| {
            let message = format!("the body is incomplete, expected at most {MAX_REQUEST_BYTES} bytes within {INACTIVITY_TIMEOUT:?}");
            RpcError::new(ErrorCode::LimitExceeded, message)
        })
    };
    let (status, reply) = match read_body.await {
        Ok(text) => (StatusCode::OK, handle_message(&backend, client, &text).await),
        Err(error) => (
            StatusCode::PAYLOAD_TOO_LARGE,
            Some(Reply::Single(Responder::new(client, None).encode_error(error))),
        ),
    };
    let Some(reply) = reply else { return StatusCode::NO_CONTENT.into_response() };
    let response_bytes = reply.as_responses().iter().map(|response| response.len()).sum();
    let large_reply = LargeMessage::move_task(client, response_bytes).await;
    reply.as_responses().iter().for_each(|response| backend.observe_answer(client, response));
    let parts = reply.into_parts();
    let length = parts.iter().map(|part| part.len()).sum::<usize>();
    let headers = [
        (header::CONTENT_TYPE, HeaderValue::from_static("application/json")),
        (header::CONTENT_LENGTH, length.into()),
    ];
    let parts = futures_util::stream::iter(parts).map(move |part| {
        // The body owns it, because a large batch may consist of small responses.
        let _ = &large_reply;
        Ok::<_, Infallible>(part)
    });
    (status, headers, Body::from_stream(parts)).into_response()
}
