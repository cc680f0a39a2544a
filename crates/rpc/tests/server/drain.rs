//! The shutdown of a server.

use futures_util::{SinkExt, StreamExt};
use mesa_rpc::{Resource, RpcConfig};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::access::{call_method, get_error_name};
use crate::support::*;

async fn send_request(address: &str, request: String) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test(flavor = "multi_thread")]
async fn stopping_server_fails_its_health_check_before_it_refuses_calls() {
    let fixture = Fixture::start_with(RpcConfig { drain_delay_ms: 600_000, ..build_config() }).await;
    let check_health =
        || send_request(&fixture.server.address, "GET /health/serving HTTP/1.0\r\n\r\n".into());
    assert!(check_health().await.starts_with("HTTP/1.0 200"));
    let server = fixture.get_server();
    tokio::spawn(async move { server.drain_connections().await });
    wait_until(|| fixture.get_server().is_stopping()).await;
    assert!(check_health().await.starts_with("HTTP/1.0 503"));
    assert_eq!(
        get_error_name(&call_method(&mut open_socket(&fixture).await, "getAssets", json!({})).await),
        ""
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn draining_server_answers_its_calls_and_then_closes_every_connection() {
    let fixture = Fixture::start_with(RpcConfig { drain_delay_ms: 0, ..build_config() }).await;
    let transfers = [1, 2].map(|wallet| fixture.sign_transfer(wallet, 0, 5));
    let [body, call] = [0, 1].map(|index| {
        encode_call(
            "submitAndWait",
            json!({"transactions": encode_all(&transfers[index..=index]), "commitment": "confirmed"}),
        )
    });
    let request = format!("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let address = fixture.server.address.clone();
    let http_response = tokio::spawn(async move { send_request(&address, request).await });
    let (mut socket, mut idle_socket) = (open_socket(&fixture).await, open_socket(&fixture).await);
    socket.send(call.into()).await.unwrap();
    let server = fixture.get_server();
    wait_until(|| server.get_statistics().resources[Resource::AwaitedTransactions as usize].used == 2).await;

    let drain = tokio::spawn(async move { server.drain_connections().await });
    assert_eq!(get_error_name(&receive_json(&mut idle_socket).await["params"]), "catching_up");
    assert_eq!(get_error_name(&call_method(&mut socket, "getAssets", json!({})).await), "catching_up");
    fixture.chain.confirm_block(&transfers);
    assert!(http_response.await.unwrap().contains(r#""status":"executed""#));
    assert_eq!(receive_json(&mut socket).await["result"]["value"][0]["status"], "executed");
    while let Some(Ok(_)) = socket.next().await {}
    assert_eq!(drain.await.unwrap(), 0);
    assert!(TcpStream::connect(&fixture.server.address).await.is_err());
}
