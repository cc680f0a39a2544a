//! Serves HTTP on an established connection.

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
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;

use crate::RpcConfig;
use crate::acceptor::Acceptor;
use crate::backend::{Backend, check_limit};
use crate::client_table::{ClientTable, Registration};
use crate::dispatch::handle_message;
use crate::follower::{check_follower, serve_follower};
use crate::large_messages::{
    LargeMessage, count_call, leave_runtime, run_connection_task, wait_for_runtime_turn,
};
use crate::origin::check_origin;
use crate::responder::{Reply, Responder};
use crate::session::run_session;
use crate::websocket::accept_websocket;

/// Closes a connection that is idle between HTTP requests, sends a request too slowly, or acknowledges no data.
pub(crate) const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(30);
/// The check of a token costs as much as this many calls.
const TOKEN_CALL_COUNT: usize = 4;

pub(crate) fn build_routes(backend: Arc<Backend>) -> Router {
    let origin_check = axum::middleware::from_fn_with_state(backend.clone(), check_origin);
    Router::new()
        .route("/", get(upgrade_to_websocket).post(answer_post))
        .layer(axum::middleware::from_fn_with_state(backend.clone(), check_token))
        .layer(origin_check)
        .route("/health/serving", get(check_serving))
        .with_state(backend)
}

/// Serves `router` on at most `max_connections` connections, and closes inactive ones.
pub async fn serve_routes(listener: TcpListener, router: Router, max_connections: usize) {
    let clients = ClientTable::new(&RpcConfig { max_connections, ..RpcConfig::default() });
    Acceptor::new(router, clients, None).accept_connections(listener).await
}

async fn check_serving(State(backend): State<Arc<Backend>>) -> StatusCode {
    if backend.is_serving() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }
}

pub(crate) async fn serve_connection(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    address: IpAddr,
    router: Router,
    registration: Arc<Registration>,
    backend: Option<Arc<Backend>>,
) {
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
    let table = client.table.clone();
    let connection = async move {
        let mut connection = std::pin::pin!(connection);
        tokio::select! {
            result = &mut connection => return result,
            _ = table.endpoint.drain_start.wait() => connection.as_mut().graceful_shutdown(),
        }
        connection.await
    };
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
    if request.headers().contains_key(header::AUTHORIZATION) {
        (0..TOKEN_CALL_COUNT).for_each(|_| count_call(&registration.0));
    }
    leave_runtime(&registration.0).await;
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
