//! Decides which web pages may call the API. A browser lets any page open a WebSocket or send a POST to a local port.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::backend::Backend;

/// Some WebSocket libraries send the server's own address as the origin. No page has that origin, because this port
/// serves none. A DNS name does not count, since its owner can point it at this machine after a page has loaded.
fn is_own_address(origin: &str, host: Option<&HeaderValue>) -> bool {
    origin.strip_prefix("http://").is_some_and(|authority| {
        host.is_some_and(|host| host == authority)
            && (authority.parse::<SocketAddr>().is_ok() || authority.starts_with("localhost:"))
    })
}

/// Refuses a request whose `Origin` is not allowed, and adds the CORS headers to the others.
pub(crate) async fn check_origin(
    State(backend): State<Arc<Backend>>,
    request: Request,
    next: Next,
) -> Response {
    let Some(origin) = request.headers().get(header::ORIGIN).cloned() else { return next.run(request).await };
    let is_allowed = origin.to_str().is_ok_and(|origin| {
        backend
            .config
            .allowed_origins
            .iter()
            .any(|allowed| allowed == "*" || allowed.eq_ignore_ascii_case(origin))
            || is_own_address(origin, request.headers().get(header::HOST))
    });
    if !is_allowed {
        backend.refused_origin_count.fetch_add(1, Relaxed);
        let message =
            format!("Origin is {origin:?}, expected one of the validator's tuning.rpc.allowed_origins");
        return (StatusCode::FORBIDDEN, message).into_response();
    }
    let response = if request.method() == Method::OPTIONS {
        let headers = [
            (header::ACCESS_CONTROL_ALLOW_METHODS, "POST"),
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type"),
            (header::ACCESS_CONTROL_MAX_AGE, "600"),
        ];
        (StatusCode::NO_CONTENT, headers).into_response()
    } else {
        next.run(request).await
    };
    let headers = [(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin), (header::VARY, header::ORIGIN.into())];
    (headers, response).into_response()
}
