//! Serves the files in `page/`, and the lookups that they request. Each kind of node adds its own `/status.json`.

use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use mesa_api::Method;
use mesa_api::methods::{
    FindTransactions, FindWallets, GetAssets, GetBalance, GetBalances, GetBlock, GetFills, GetHistory,
    GetHold, GetHolds, GetMarkets, GetOrders, GetTransaction, GetTransactionByNonce, GetWallet,
};
use mesa_rpc::RpcServer;
use mesa_types::Genesis;
use serde::Deserialize;
use serde_json::{Value, json};

/// The RPC methods that the page calls. None of them writes.
const LOOKUP_METHODS: [&str; 15] = [
    GetAssets::NAME,
    GetBalance::NAME,
    GetBalances::NAME,
    GetBlock::NAME,
    GetFills::NAME,
    GetHistory::NAME,
    GetHold::NAME,
    GetHolds::NAME,
    GetMarkets::NAME,
    GetOrders::NAME,
    GetTransaction::NAME,
    GetTransactionByNonce::NAME,
    GetWallet::NAME,
    FindTransactions::NAME,
    FindWallets::NAME,
];
/// Payment references are users' text, so the page may run no inline script and load nothing from elsewhere.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; frame-ancestors 'none'; require-trusted-types-for 'script'";
const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/style.css", "text/css", include_str!("page/style.css")),
    ("/dom.js", "text/javascript", include_str!("page/dom.js")),
    ("/status.js", "text/javascript", include_str!("page/status.js")),
    ("/records.js", "text/javascript", include_str!("page/records.js")),
    ("/instructions.js", "text/javascript", include_str!("page/instructions.js")),
    ("/holds.js", "text/javascript", include_str!("page/holds.js")),
    ("/catalog.js", "text/javascript", include_str!("page/catalog.js")),
    ("/queries.js", "text/javascript", include_str!("page/queries.js")),
    ("/lookup.js", "text/javascript", include_str!("page/lookup.js")),
];

/// Returns the status page's paths, except `/status.json`.
pub fn build_page_routes(server: RpcServer, genesis: &Genesis) -> Router {
    let mut router = Router::new().route("/lookup/{method}", get(answer_lookup)).with_state(server);
    for (path, content_type, content) in FILES {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router = router.route(path, get((headers, content)));
    }
    router.merge(super::addresses::build_routes(genesis))
}

#[derive(Deserialize)]
struct LookupQuery {
    /// The method's parameters as a JSON object.
    params: String,
}

async fn answer_lookup(
    State(server): State<RpcServer>,
    Path(method): Path<String>,
    Query(query): Query<LookupQuery>,
    headers: HeaderMap,
) -> Response {
    if let Err(error) = server.check_lookup(&headers) {
        return Json(json!({"jsonrpc": "2.0", "id": 0, "error": error})).into_response();
    }
    if !LOOKUP_METHODS.contains(&method.as_str()) {
        return (StatusCode::NOT_FOUND, format!("expected one of {LOOKUP_METHODS:?}")).into_response();
    }
    let params: Value = match serde_json::from_str(&query.params) {
        Ok(params) => params,
        Err(error) => {
            return (StatusCode::BAD_REQUEST, format!("params is not JSON: {error}")).into_response();
        }
    };
    let request = json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": params}).to_string();
    let response = server.handle_message(request.as_bytes()).await.unwrap_or_default();
    ([(header::CONTENT_TYPE, "application/json")], response).into_response()
}
