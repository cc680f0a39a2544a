//! Converts between wallet ids and addresses for the status page, which has no Bech32 library.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Json, Router};
use mesa_api::{WalletAddress, WalletName};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Monitor;

#[derive(Deserialize)]
struct WalletQuery {
    /// An address or a wallet id.
    wallet: String,
}

pub(super) fn build_routes() -> Router<Arc<Monitor>> {
    Router::new().route("/address.json", get(resolve_wallet))
}

async fn resolve_wallet(
    State(monitor): State<Arc<Monitor>>,
    Query(query): Query<WalletQuery>,
) -> Json<Value> {
    let (chain_id, inherited) = (&monitor.node.chain_id, &monitor.inherited_addresses);
    // The page shows this chain's wallets and pays none, so every id is accepted.
    let resolve_name = |name| match name {
        WalletName::Id(wallet) => Ok(wallet),
        name => inherited.resolve_wallet(chain_id, name),
    };
    Json(match query.wallet.parse().and_then(resolve_name) {
        Ok(wallet) => json!({"wallet": wallet, "address": WalletAddress::new(chain_id, wallet)}),
        Err(error) => json!({"error": error.to_string()}),
    })
}
