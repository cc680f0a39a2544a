//! Converts between wallet ids and addresses for the status page, which has no Bech32 library.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Json, Router};
use mesa_api::{InheritedAddresses, WalletAddress, WalletName};
use mesa_types::{ChainId, Genesis};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
struct WalletQuery {
    /// An address or a wallet id.
    wallet: String,
}

pub(super) fn build_routes(genesis: &Genesis) -> Router {
    let chain = (genesis.compute_chain_id(), InheritedAddresses::from_genesis(genesis));
    Router::new().route("/address.json", get(resolve_wallet)).with_state(Arc::new(chain))
}

async fn resolve_wallet(
    State(chain): State<Arc<(ChainId, InheritedAddresses)>>,
    Query(query): Query<WalletQuery>,
) -> Json<Value> {
    let (chain_id, inherited) = &*chain;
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
