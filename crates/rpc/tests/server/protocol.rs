//! JSON-RPC as a client in another language sees it: the OpenRPC schemas, errors and limits.

use std::collections::BTreeSet;

use futures_util::{SinkExt, StreamExt};
use mesa_api::limits::MAX_REQUEST_BYTES;
use mesa_rpc::RpcConfig;
use mesa_types::{AccountId, Instruction, Leg, Reference, Side, Slot};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::chain::ROOT_DEPTH;
use crate::support::*;

/// Sends a POST that declares `length` bytes, and returns the status code and the JSON body.
async fn post_with_length(fixture: &Fixture, body: &str, length: usize) -> (u16, Value) {
    let mut socket = tokio::net::TcpStream::connect(&fixture.server.address).await.unwrap();
    let request = format!(
        "POST / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}"
    );
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    (
        response[9..12].parse().unwrap(),
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap_or_default(),
    )
}

async fn post_text(fixture: &Fixture, body: &str) -> Value {
    post_with_length(fixture, body, body.len()).await.1
}

fn build_request(method: &str, params: Value) -> Value {
    json!({ "jsonrpc": "2.0", "id": "a", "method": method, "params": params })
}

#[tokio::test]
async fn every_method_and_notification_conforms_to_the_openrpc_document() {
    let document: Value = serde_json::from_str(include_str!("../../../../docs/openrpc.json")).unwrap();
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.set_default_draft(boon::Draft::V7);
    compiler.add_resource("file:///openrpc.json", document.clone()).unwrap();
    let mut validate = |pointer: &str, value: &Value| {
        let schema = compiler.compile(&format!("file:///openrpc.json#{pointer}"), &mut schemas).unwrap();
        schemas
            .validate(value, schema)
            .unwrap_or_else(|error| panic!("{value} violates {pointer}: {error:#}"));
    };

    let fixture = Fixture::start().await;
    let leg = Leg { from: AccountId(3), to: AccountId(7), amount: 1 };
    let batch = [
        fixture.sign_transfer(1, 0, 5),
        fixture.sign_instruction(1, 1, build_order(u64::MAX, Side::Sell, 100, 5)),
        fixture.sign_instruction(2, 0, build_order(1, Side::Buy, 100, 2)),
        fixture.sign_instruction(
            1,
            2,
            Instruction::PlaceHold { leg, expiry_slot: Slot(1 << 30), reference: Reference::default() },
        ),
        "malformed".into(),
    ];
    // `getFills` needs this version.
    fixture.chain.controls.lock().rules_version = Some(3);
    fixture.chain.confirm_block(&batch);
    let ledger = crate::payments::Ledger::new(fixture);
    ledger.run_instruction(1, crate::payments::build_reservation(1, 1));
    ledger.run_payment(build_transfer(1, 5), [0]);
    let (fixture, payment_ids) = (ledger.fixture, [0, 1].map(crate::payments::build_id));
    fixture.confirm_empty_blocks(ROOT_DEPTH);
    let (key, transactions) = (fixture.compute_key(&batch[0]), encode_all(&batch));
    let build_subscription = |number: u32, topic: Value| {
        ("subscribe", json!({ "subscription": number, "topic": topic, "afterHeight": 0 }))
    };
    let calls = [
        ("getStatus", json!({})),
        ("getGenesis", json!({})),
        (
            "submit",
            json!({ "transactions": encode_all(&[fixture.sign_transfer(3, 5, 1), fixture.sign_transfer(1, 0, 6)]) }),
        ),
        (
            "submitAndWait",
            json!({ "transactions": transactions, "commitment": "finalized", "timeoutMs": 1000 }),
        ),
        ("streamTransactions", json!({ "firstSequence": 0, "transactions": transactions })),
        ("getSlot", json!({ "commitment": "confirmed", "minContextSlot": 3 })),
        ("getBalance", json!({ "account": 7 })),
        ("getBalances", json!({ "accounts": [7, 99] })),
        ("getBalancesAtHeight", json!({ "wallets": [1, 99], "height": 1 })),
        ("getGenesisBalance", json!({ "account": 7 })),
        ("getSetProofs", json!({ "firstNumber": 1 })),
        ("getSignedHeight", json!({ "nonce": key.id, "commitment": "finalized" })),
        ("getValidators", json!({})),
        ("lookUpTransaction", json!({ "key": key })),
        ("getWallet", json!({ "wallet": 1 })),
        ("getNonces", json!({ "wallets": [1, 99] })),
        ("getAssets", json!({})),
        ("getMarkets", json!({})),
        ("getBook", json!({ "market": 0, "depth": 5 })),
        ("getOrders", json!({ "market": 0, "wallet": 1 })),
        ("getHold", json!({ "from": 3, "holdId": 1 })),
        ("getFills", json!({ "wallet": 1, "limit": 5 })),
        ("findWallets", json!({ "key": crate::chain::derive_key(1).get_public_key() })),
        ("getHolds", json!({ "account": 7 })),
        ("getTransaction", json!({ "id": key.id })),
        ("getTransactionByNonce", json!({ "wallet": 1, "nonce": 0 })),
        ("getTransactionStatuses", json!({ "transactions": [key] })),
        (
            "getHistory",
            json!({ "account": 0, "oldestFirst": true, "minHeight": 1, "maxHeight": 9, "limit": 1 }),
        ),
        ("findTransactions", json!({ "reference": "invoice" })),
        ("getBlock", json!({ "height": 1 })),
        ("findHeight", json!({ "timestampMs": 1000 })),
        ("getRawBlocks", json!({ "firstHeight": 1 })),
        ("getAccountProof", json!({ "account": 7, "commitment": "confirmed" })),
        ("getAccountListProof", json!({ "wallets": [1, 2], "asset": 0, "commitment": "confirmed" })),
        ("getReceiptProof", json!({ "id": key.id })),
        ("getStateProof", json!({ "account": 0, "commitment": "confirmed" })),
        ("getHeaders", json!({ "firstHeight": 1, "limit": 2 })),
        ("getPostings", json!({ "afterHeight": 0, "asset": 1 })),
        ("getLimits", json!({})),
        ("getPaymentLog", json!({ "wallet": 1 })),
        ("getPaymentRecords", json!({ "wallet": 1, "firstIndex": 0, "limit": 5 })),
        ("getPayments", json!({ "wallet": 1, "paymentIds": payment_ids })),
        ("getTemporaryNonce", json!({ "wallet": 1, "sequence": "00".repeat(16) })),
        ("getChallenge", json!({})),
        ("authenticate", json!({ "tokens": [] })),
        build_subscription(0, json!({ "type": "postings" })),
        build_subscription(1, json!({ "type": "slots" })),
        build_subscription(2, json!({ "type": "blocks" })),
        build_subscription(3, json!({ "type": "accounts", "accounts": [7] })),
        build_subscription(4, json!({ "type": "book", "market": 0 })),
        build_subscription(5, json!({ "type": "trades", "market": 0 })),
        ("subscribe", json!({ "subscription": 6, "topic": { "type": "book", "market": 0 } })),
        ("unsubscribe", json!({ "subscription": 7 })),
    ];
    let methods = document["methods"].as_array().unwrap();
    assert!(methods.iter().all(|method| calls.iter().any(|call| method["name"] == call.0)));

    let (mut socket, _) =
        tokio_tungstenite::connect_async(format!("ws://{}", fixture.server.address)).await.unwrap();
    let mut method_indexes = Vec::new();
    for (name, params) in &calls {
        let index = methods.iter().position(|method| method["name"] == *name).unwrap();
        for (field, value) in params.as_object().unwrap() {
            let position = methods[index]["params"]
                .as_array()
                .unwrap()
                .iter()
                .position(|param| param["name"] == *field)
                .unwrap();
            validate(&format!("/methods/{index}/params/{position}/schema"), value);
        }
        let request =
            json!({ "jsonrpc": "2.0", "id": method_indexes.len(), "method": name, "params": params });
        socket.send(request.to_string().into()).await.unwrap();
        method_indexes.push(index);
    }
    let mut missing_kinds = BTreeSet::from([
        "outcomes",
        "refusals",
        "finalized",
        "slot",
        "block",
        "transactions",
        "book_snapshot",
        "book_delta",
        "postings",
        "trades",
    ]);
    let mut response_count = 0;
    while response_count < calls.len() || !missing_kinds.is_empty() {
        let frame = tokio::time::timeout(TEST_TIMEOUT, socket.next()).await.unwrap().unwrap().unwrap();
        let message: Value = serde_json::from_slice(&frame.into_data()).unwrap();
        assert_eq!((&message["jsonrpc"], &message["error"]), (&json!("2.0"), &Value::Null));
        if let Some(id) = message["id"].as_u64() {
            validate(&format!("/methods/{}/result/schema", method_indexes[id as usize]), &message["result"]);
            response_count += 1;
        } else {
            validate("/components/schemas/ServerMessage", &message);
            missing_kinds
                .remove(message["params"]["update"]["type"].as_str().or(message["method"].as_str()).unwrap());
        }
    }
    validate("/components/schemas/RpcError", &post_text(&fixture, "{").await["error"]);
}

#[tokio::test]
async fn bad_requests_get_stable_codes() {
    let fixture = Fixture::start().await;
    let oversized_batch = Value::from(vec![build_request("getSlot", json!({})); 101]).to_string();
    for (text, expected) in [
        ("{", -32700),
        ("", -32700),
        (r#"{"jsonrpc":"2.0","method":1,"params":"#, -32700),
        (r#"{"jsonrpc":"2.0","method":1e999}"#, -32600),
        (r#"{"jsonrpc":"2.0","id":null,"method":"getBalance","params":{"account":1e999}}"#, -32602),
        ("7", -32600),
        ("[]", -32600),
        (r#"{"jsonrpc":"1.0","id":1,"method":"getSlot"}"#, -32600),
        (&oversized_batch, 3001),
    ] {
        let response = post_text(&fixture, text).await;
        assert_eq!((&response["id"], &response["error"]["code"]), (&Value::Null, &json!(expected)), "{text}");
    }
    for (method, params, expected) in [
        ("getNothing", json!({}), "method_not_found"),
        ("subscribe", json!({}), "method_not_found"),
        ("getBalance", json!([7]), "invalid_params"),
        ("getBalance", json!({}), "invalid_params"),
        ("getBalance", json!({ "account": -1 }), "invalid_params"),
        ("getBalance", json!({ "account": 7, "comitment": "confirmed" }), "invalid_params"),
        ("getBalance", json!({ "account": 7, "commitment": "processed" }), "invalid_params"),
        ("getBalance", json!({ "account": u32::MAX }), "not_found"),
        ("getBalances", json!({ "accounts": vec![0; 1001] }), "limit_exceeded"),
        ("getBlock", json!({ "height": u64::MAX }), "not_found"),
        ("getBook", json!({ "market": 0, "depth": 0 }), "invalid_params"),
        ("getHistory", json!({ "account": 7, "cursor": "x" }), "invalid_params"),
        ("getRawBlocks", json!({ "firstHeight": 0 }), "invalid_params"),
        ("findTransactions", json!({ "reference": "" }), "invalid_params"),
        ("submit", json!({ "transactions": ["*"] }), "invalid_params"),
        ("submit", json!({ "transactions": vec![""; 2049] }), "limit_exceeded"),
        ("submitAndWait", json!({ "transactions": [], "timeoutMs": u64::MAX }), "limit_exceeded"),
    ] {
        let response = post_text(&fixture, &build_request(method, params).to_string()).await;
        assert_eq!(
            (&response["id"], &response["error"]["data"]["name"]),
            (&json!("a"), &json!(expected)),
            "{method}: {response}"
        );
    }
    let (status, response) = post_with_length(&fixture, "", MAX_REQUEST_BYTES + 1).await;
    assert_eq!((status, &response["error"]["data"]["actual"]), (413, &json!("1048577")));
}

#[tokio::test]
async fn extreme_parameters_give_empty_results() {
    let fixture = Fixture::start().await;
    fixture.chain.confirm_block(&[fixture.sign_transfer(1, 0, 5)]);
    fixture.confirm_empty_blocks(ROOT_DEPTH);
    let (max, empty_page) = (u64::MAX, json!({ "items": [], "nextCursor": null }));
    for (method, params, expected) in [
        ("getHistory", json!({ "account": 7, "minHeight": max }), &empty_page),
        ("getHistory", json!({ "account": 7, "maxHeight": 0 }), &empty_page),
        ("getHistory", json!({ "account": 7, "cursor": "0:0" }), &empty_page),
        (
            "getHistory",
            json!({ "account": 7, "cursor": format!("{max}:{}", u32::MAX), "oldestFirst": true }),
            &empty_page,
        ),
        ("getRawBlocks", json!({ "firstHeight": max }), &json!([])),
        ("findHeight", json!({ "timestampMs": max }), &Value::Null),
        ("getOrders", json!({ "market": 0, "wallet": u32::MAX }), &Value::Null),
        ("submitAndWait", json!({ "transactions": [] }), &json!([])),
    ] {
        let response = post_text(&fixture, &build_request(method, params).to_string()).await;
        assert_eq!(response["result"].get("value"), Some(expected), "{method}: {response}");
    }
}

#[tokio::test]
async fn batch_answers_each_call_except_notifications() {
    let fixture = Fixture::start().await;
    let notification = json!({ "jsonrpc": "2.0", "method": "getSlot" });
    let responses = post_text(
        &fixture,
        &json!([{ "jsonrpc": "2.0", "id": null, "method": "getSlot" }, notification, 1]).to_string(),
    )
    .await;
    assert_eq!(
        (&responses[0]["result"]["value"], &responses[1]["error"]["code"], responses.get(2)),
        (&json!(3), &json!(-32600), None)
    );
    let text = notification.to_string();
    assert_eq!(post_with_length(&fixture, &text, text.len()).await.0, 204);
}

/// Sends a request without a body, and returns the head of the response in lower case.
async fn send_head(fixture: &Fixture, method: &str, headers: &str) -> String {
    let mut socket = tokio::net::TcpStream::connect(&fixture.server.address).await.unwrap();
    socket.write_all(format!("{method} / HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).await.unwrap();
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(socket.read_u8().await.unwrap());
    }
    String::from_utf8(head).unwrap().to_lowercase()
}

#[tokio::test]
async fn only_allowed_origins_reach_the_api() {
    let allowed_origins = vec!["https://wallet.example".into()];
    let fixture = Fixture::start_with(RpcConfig { allowed_origins, ..build_config() }).await;
    let upgrade = "Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==";
    for (host, origin, is_allowed) in [
        ("127.0.0.1:8900", "https://wallet.example", true),
        ("127.0.0.1:8900", "http://127.0.0.1:8900", true),
        ("127.0.0.1:8900", "https://wallet.example.other.example", false),
        ("127.0.0.1:8900", "http://127.0.0.1:3000", false),
        ("127.0.0.1:8900", "null", false),
        ("rebound.example:8900", "http://rebound.example:8900", false),
    ] {
        for (method, headers, status) in
            [("GET", upgrade, 101), ("POST", "Content-Length: 0", 200), ("OPTIONS", "Accept: */*", 204)]
        {
            let head =
                send_head(&fixture, method, &format!("Host: {host}\r\nOrigin: {origin}\r\n{headers}")).await;
            assert!(
                head.starts_with(&format!("http/1.1 {}", if is_allowed { status } else { 403 })),
                "{origin}: {head}"
            );
            assert_eq!(
                head.contains(&format!("access-control-allow-origin: {origin}\r\n")),
                is_allowed,
                "{head}"
            );
        }
    }
    assert_eq!(fixture.get_server().get_statistics().refused_origin_count, 12);
}

#[test]
fn invalid_settings_are_named() {
    assert_eq!(RpcConfig::default().check_values(), Ok(()));
    let error = RpcConfig { read_threads: 0, ..RpcConfig::default() }.check_values().unwrap_err();
    assert_eq!(error, "read_threads is 0, expected at least 1");
    for origin in ["wallet.example", "https://wallet.example/", "https://*.example"] {
        let config = RpcConfig { allowed_origins: vec![origin.into()], ..RpcConfig::default() };
        assert!(config.check_values().unwrap_err().contains(origin));
    }
}

#[tokio::test]
async fn exhausted_response_share_admits_only_small_results() {
    let fixture = Fixture::start_with(RpcConfig { response_memory_bytes: 400_000, ..build_config() }).await;
    let mut calls = vec![build_request("getBalances", json!({ "accounts": vec![0; 1000] })); 20];
    calls.push(build_request("getSlot", json!({})));
    let responses = post_text(&fixture, &Value::from(calls).to_string()).await;
    let refused_count =
        responses.as_array().unwrap().iter().filter(|response| response["error"]["code"] == 2000).count();
    // Each result has over 50,000 bytes, so four fill the connection's half. Two threads may add one at the same time.
    assert!((15..20).contains(&refused_count), "{refused_count}");
    assert_eq!(responses[20]["result"]["value"], 3);
}

#[tokio::test]
async fn an_unreadable_message_closes_the_socket_with_its_code() {
    use tokio_tungstenite::tungstenite::Message;
    use tokio_tungstenite::tungstenite::protocol::frame::Frame;
    use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

    let fixture = Fixture::start().await;
    let build_frame =
        |data_type, bytes: &[u8], is_final| Frame::message(bytes.to_vec(), OpCode::Data(data_type), is_final);
    let longest_frame = build_frame(Data::Text, &vec![b' '; MAX_REQUEST_BYTES], false);
    for (frames, expected) in [
        (vec![longest_frame, build_frame(Data::Continue, b" ", true)], 1009),
        (vec![build_frame(Data::Text, b"\xff", true)], 1007),
        (vec![build_frame(Data::Continue, b" ", true)], 1002),
    ] {
        let mut socket = open_socket(&fixture).await;
        for frame in frames {
            socket.send(Message::Frame(frame)).await.unwrap();
        }
        assert_eq!(receive_json(&mut socket).await["params"]["error"]["code"], -32600);
        let Message::Close(frame) = socket.next().await.unwrap().unwrap() else {
            panic!("expected a Close frame")
        };
        assert_eq!(frame.map(|frame| u16::from(frame.code)), Some(expected));
    }
}

#[tokio::test]
async fn client_that_pings_without_reading_is_disconnected() {
    let write_timeout = std::time::Duration::from_millis(200);
    let fixture = Fixture::start_with(RpcConfig { write_timeout, ..build_config() }).await;
    let (mut socket, _) =
        tokio_tungstenite::connect_async(format!("ws://{}", fixture.server.address)).await.unwrap();
    let ping = tokio_tungstenite::tungstenite::Message::Ping(vec![0; 125].into());
    // 250 MB, which is far more than the socket buffers hold.
    let mut pings = futures_util::stream::repeat(ping).take(2_000_000).map(Ok);
    assert!(tokio::time::timeout(TEST_TIMEOUT, socket.send_all(&mut pings)).await.unwrap().is_err());
}
