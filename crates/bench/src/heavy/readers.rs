//! Heavy clients that read, or that only hold connections.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::{join_all, try_join_all};
use futures_util::{FutureExt, SinkExt, StreamExt, TryFutureExt};
use mesa_client::Connection;
use mesa_client::api::limits::{MAX_BATCH_CALLS, MAX_CONNECTION_SUBSCRIPTIONS, MAX_PAGE_ITEMS};
use mesa_client::api::methods::{
    GetAccountProof, GetBalances, GetBook, GetHistory, GetHolds, GetOrders, GetRawBlocks, Subscribe,
};
use mesa_client::api::{Commitment, Method, ReadMethod, Topic};
use mesa_types::WalletId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::Load;
use super::session::Session;
use super::writers::{MARKET, build_hold, fill_seat, open_makers};

/// The calls of each method that are in flight.
const CONCURRENT_CALL_COUNT: usize = 8;
const SLOW_READER_COUNT: usize = 8;
/// The connections of each transport that have one large batch in flight.
const BATCH_CONNECTION_COUNT: usize = 2;
const IDLE_CONNECTION_COUNT: usize = 1_000;
const POLL_INTERVAL: Duration = Duration::from_millis(500);

fn repeat_read<M: ReadMethod + Clone>(session: &Arc<Session>, method: M) -> Load {
    let read_in_loop = |_| {
        let (session, method) = (session.clone(), method.clone());
        async move {
            loop {
                session.read_value(&method).await?;
            }
        }
    };
    try_join_all((0..CONCURRENT_CALL_COUNT).map(read_in_loop)).map_ok(|_: Vec<()>| ()).boxed_local()
}

pub(super) async fn prepare_large_reads(session: Arc<Session>) -> anyhow::Result<Load> {
    let (wallets, slot) = (open_makers(&session, 12).await?, session.context.first_slot);
    let wallet = wallets[0];
    try_join_all(wallets.iter().map(|wallet| fill_seat(&session, *wallet, 80))).await?;
    session.execute_transactions(wallet, &[], (16_000, 2_000), move |_| build_hold(wallet, slot)).await?;
    let loads = [
        repeat_read(&session, GetBook { market: MARKET, depth: Some(1) }),
        repeat_read(&session, GetBook { market: MARKET, depth: Some(MAX_PAGE_ITEMS as u32) }),
        repeat_read(&session, GetOrders { market: MARKET, wallet: wallet.id }),
        repeat_read(&session, GetHolds { account: wallet.account, cursor: None }),
    ];
    Ok(try_join_all(loads).map_ok(drop).boxed_local())
}

/// Executes enough transfers to fill history pages and responses of raw blocks. Returns the paying account.
async fn write_history(session: &Arc<Session>) -> anyhow::Result<mesa_types::AccountId> {
    let wallet = session.open_wallets(1).await?.0[0];
    session
        .execute_transactions(wallet, &[], (40_000, 2_000), move |_| wallet.build_transfer(wallet.account, 1))
        .await?;
    Ok(wallet.account)
}

pub(super) async fn prepare_proofs_and_history(session: Arc<Session>) -> anyhow::Result<Load> {
    let (account, limit) = (write_history(&session).await?, Some(MAX_PAGE_ITEMS as u32));
    let history =
        GetHistory { account, min_height: None, max_height: None, oldest_first: true, cursor: None, limit };
    let loads = [repeat_read(&session, GetAccountProof { account }), repeat_read(&session, history)];
    Ok(try_join_all(loads).map_ok(drop).boxed_local())
}

fn get_host(session: &Session) -> anyhow::Result<String> {
    let has_tls = ["https://", "wss://"].iter().any(|scheme| session.address.starts_with(scheme));
    ensure!(
        !has_tls,
        "this heavy client writes plain HTTP without a token, so it needs a public node without TLS"
    );
    Ok(session.address.rsplit("://").next().unwrap_or_default().to_owned())
}

/// Returns a full JSON-RPC batch of calls of `method`.
fn encode_batch<M: Method>(method: &M) -> serde_json::Result<String> {
    let build_call =
        |id| serde_json::json!({"jsonrpc": "2.0", "id": id, "method": M::NAME, "params": method});
    serde_json::to_string(&(0..MAX_BATCH_CALLS).map(build_call).collect::<Vec<_>>())
}

fn encode_post(host: &str, connection_header: &str, body: &str) -> String {
    format!(
        "POST / HTTP/1.1\r\nHost: {host}\r\nConnection: {connection_header}\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

pub(super) fn prepare_large_batches(session: Arc<Session>) -> anyhow::Result<Load> {
    let layout = session.context.layout;
    let wallets = (0..layout.wallet_count).cycle().take(MAX_PAGE_ITEMS);
    let accounts = wallets.map(|wallet| layout.get_fee_account(WalletId(wallet))).collect();
    let (host, batch) = (get_host(&session)?, encode_batch(&GetBalances { accounts })?);
    let request = encode_post(&host, "close", &batch);
    // Responses are not parsed, which would cost this process more than it costs the validator.
    let check_response = |response: &[u8]| {
        ensure!(
            !std::str::from_utf8(response)?.contains(r#""error":"#) && response.ends_with(b"]"),
            "a call failed"
        );
        Ok(())
    };
    Ok(Box::pin(async move {
        let post_batch = async || {
            let (mut socket, mut response) = (TcpStream::connect(&host).await?, Vec::new());
            socket.write_all(request.as_bytes()).await?;
            socket.read_to_end(&mut response).await?;
            check_response(&response)
        };
        let send_batches = async || -> anyhow::Result<()> {
            let mut socket = tokio_tungstenite::connect_async(format!("ws://{host}")).await?.0;
            loop {
                socket.send(batch.as_str().into()).await?;
                let response = socket.next().await.context("the WebSocket is closed")??;
                session.record_request(check_response(&response.into_data())).await;
            }
        };
        let run_connection = async |index| loop {
            let result =
                if index < BATCH_CONNECTION_COUNT { post_batch().await } else { send_batches().await };
            session.record_request(result).await;
        };
        join_all((0..2 * BATCH_CONNECTION_COUNT).map(run_connection)).await;
        Ok(())
    }))
}

pub(super) async fn prepare_slow_reader(session: Arc<Session>) -> anyhow::Result<Load> {
    let first_height =
        session.read_value(&mesa_client::api::methods::GetBlock { height: None }).await?.height;
    write_history(&session).await?;
    let parameters = GetRawBlocks { first_height, limit: None, omit_receipts: false };
    let host = get_host(&session)?;
    let request = encode_post(&host, "keep-alive", &encode_batch(&parameters)?);
    Ok(Box::pin(async move {
        let read_slowly = async || -> std::io::Result<()> {
            let mut socket = TcpStream::connect(&host).await?;
            socket.write_all(request.as_bytes()).await?;
            while socket.read(&mut [0; 4096]).await? > 0 {
                session.record_request(Ok::<_, ()>(())).await;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        let read_in_loop = async |_| loop {
            session.record_request(read_slowly().await).await;
        };
        join_all((0..SLOW_READER_COUNT).map(read_in_loop)).await;
        Ok(())
    }))
}

pub(super) fn prepare_idle_connections(session: Arc<Session>) -> Load {
    Box::pin(async move {
        let hold_connection = async |_| loop {
            if let Some(connection) =
                session.record_request(Connection::connect(&session.address).await).await
            {
                for subscription in 0..MAX_CONNECTION_SUBSCRIPTIONS as u64 {
                    let topic = Topic::Fills { wallet: session.get_funding_wallet().id };
                    let method = Subscribe {
                        subscription,
                        topic,
                        commitment: Commitment::Confirmed,
                        after_height: None,
                        after_chain_id: None,
                    };
                    if session.record_request(connection.call(&method).await).await.is_none() {
                        break;
                    }
                }
                while connection.is_open() {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        join_all((0..IDLE_CONNECTION_COUNT).map(hold_connection)).await;
        Ok(())
    })
}
