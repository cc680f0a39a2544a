//! What a private node shows to whom.

use std::collections::BTreeSet;

use futures_util::{SinkExt, StreamExt};
use mesa_api::methods::*;
use mesa_api::{Challenge, Commitment, ErrorCode, ReadOptions, TokenClaims, Topic, Update, read_token_clock};
use mesa_client::{Client, ClientOptions, Outcome, Wallet, sign_challenge};
use mesa_rpc::{Access, Resource, RpcConfig};
use mesa_types::*;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::chain::{INITIAL_BALANCE, TestChain, derive_key};
use crate::support::*;

pub const OWNER: u32 = 1;
pub const UNRELATED_WALLET: u32 = 2;
/// The payee of [`build_transfer`], and the owner's counterparty in the market.
pub const PAYEE: u32 = 3;
pub const GUARDIAN: u32 = 4;
/// It has no wallet.
const PARTICIPANT: u32 = 99;
const AMOUNT: u64 = 7_654_321;
const ORDER_ID: u64 = 918_273_645;

pub fn build_private_config() -> RpcConfig {
    RpcConfig {
        access: Some(Access::Private),
        participant_keys: vec![derive_key(PARTICIPANT).get_public_key()],
        ..build_config()
    }
}

pub async fn start_fixture(config: RpcConfig) -> Fixture {
    let fixture = Fixture::start_on(TestChain::new("test", 5), config).await;
    fixture.chain.controls.lock().rules_version = Some(4);
    fixture
}

fn build_challenge(fixture: &Fixture) -> Challenge {
    Challenge { chain_id: fixture.chain.chain_id, expiry_time: read_token_clock() + 3600 }
}

pub fn sign_token(fixture: &Fixture, wallet: u32) -> String {
    let challenge = build_challenge(fixture);
    sign_challenge(
        &fixture.server.address,
        challenge,
        challenge.chain_id,
        &derive_key(wallet),
        Some(WalletId(wallet)),
    )
    .unwrap()
}

pub async fn call_method(socket: &mut Socket, method: &str, params: Value) -> Value {
    socket.send(encode_call(method, params).into()).await.unwrap();
    receive_json(socket).await
}

pub async fn open_socket_as(fixture: &Fixture, wallet: Option<u32>) -> Socket {
    let (mut socket, tokens) =
        (open_socket(fixture).await, Vec::from_iter(wallet.map(|wallet| sign_token(fixture, wallet))));
    assert_eq!(
        call_method(&mut socket, "authenticate", json!({"tokens": tokens})).await["error"],
        Value::Null
    );
    socket
}

pub fn get_error_name(response: &Value) -> &str {
    response["error"]["data"]["name"].as_str().unwrap_or_default()
}

pub fn build_guardians(guardians: &[u32]) -> Instruction {
    let (threshold, guardians) = (guardians.len() as u8, guardians.iter().copied().map(WalletId));
    Instruction::SetGuardians {
        guardians: ShortList::try_from_iter(guardians).unwrap(),
        threshold,
        requires_approval: false,
    }
}

/// Confirms a payment, a hold and a trade of the owner at height 1. Returns a request of each method and topic for them.
fn confirm_activity(fixture: &Fixture) -> Vec<(&'static str, Value)> {
    let Instruction::Transfer { leg, reference } = build_transfer(OWNER, AMOUNT) else { unreachable!() };
    let transfer = fixture.sign_transfer(OWNER, 0, AMOUNT);
    fixture.chain.confirm_block(&[
        transfer.clone(),
        fixture.sign_instruction(
            OWNER,
            1,
            Instruction::PlaceHold { leg, reference, expiry_slot: Slot(100_000) },
        ),
        fixture.sign_instruction(OWNER, 2, build_order(ORDER_ID, Side::Sell, 10, 5)),
        fixture.sign_instruction(PAYEE, 0, build_order(1, Side::Buy, 10, 2)),
        fixture.sign_instruction(OWNER, 3, build_guardians(&[GUARDIAN])),
    ]);
    fixture.confirm_empty_blocks(5);
    let (key, account) = (fixture.compute_key(&transfer), leg.from);
    // The other wallet pays the owner, so this receipt has the owner's balance.
    let leg = Leg { from: AccountId(2 * UNRELATED_WALLET + 1), to: account, amount: 1 };
    let probe = fixture.sign_instruction(
        UNRELATED_WALLET,
        0,
        Instruction::Transfer { leg, reference: Reference::default() },
    );
    fixture.chain.confirm_block(&[probe.clone(), fixture.sign_transfer(OWNER, 4, 1)]);
    fixture.confirm_empty_blocks(5);
    let (probe_key, probes) = (fixture.compute_key(&probe), encode_all(&[probe]));
    let requests: [(&[&str], Value); _] = [
        (
            &[
                "getStatus",
                "getGenesis",
                "getChallenge",
                "getSlot",
                "getAssets",
                "getMarkets",
                "getValidators",
                "getLimits",
            ],
            json!({}),
        ),
        (
            &[
                "getBalance",
                "getGenesisBalance",
                "getHolds",
                "getHistory",
                "getAccountProof",
                "getStateProof",
            ],
            json!({"account": account}),
        ),
        (&["getHistory", "getAccountProof", "getStateProof"], json!({"account": leg.from})),
        (&["getAccountProof", "getStateProof"], json!({"account": 0})),
        (&["getAccountListProof"], json!({"wallets": [OWNER], "asset": 1})),
        (&["getWallet", "getFills", "getPaymentLog"], json!({"wallet": OWNER})),
        (&["getPaymentRecords"], json!({"wallet": OWNER, "firstIndex": 0})),
        (&["getPayments"], json!({"wallet": OWNER, "paymentIds": [PaymentId::ZERO]})),
        (&["getTemporaryNonce"], json!({"wallet": OWNER, "sequence": "00".repeat(16)})),
        (&["getTransaction", "getReceiptProof"], json!({"id": key.id})),
        (&["getTransaction", "getReceiptProof"], json!({"id": probe_key.id})),
        (&["getRawBlocks", "getHeaders"], json!({"firstHeight": 1})),
        (&["submit", "submitAndWait"], json!({"transactions": probes})),
        (&["streamTransactions"], json!({"firstSequence": 0, "transactions": probes})),
        (&["getTransactionStatuses"], json!({"transactions": [key]})),
        (&["getTransactionStatuses"], json!({"transactions": [probe_key]})),
        (&["lookUpTransaction"], json!({"key": key})),
        (&["lookUpTransaction"], json!({"key": probe_key})),
        (&["getTransactionByNonce"], json!({"wallet": OWNER, "nonce": 0})),
        (&["getTransactionByNonce"], json!({"wallet": UNRELATED_WALLET, "nonce": 0})),
        (&["getBalances"], json!({"accounts": [account]})),
        (&["getBalancesAtHeight"], json!({"wallets": [OWNER], "height": 1})),
        (&["getNonces"], json!({"wallets": [OWNER]})),
        (&["getBook"], json!({"market": 0})),
        (&["getOrders"], json!({"market": 0, "wallet": OWNER})),
        (&["getHold"], json!({"from": account, "holdId": 1})),
        (&["findWallets"], json!({"key": derive_key(OWNER).get_public_key()})),
        (&["findTransactions"], json!({"reference": "invoice"})),
        (&["getPostings"], json!({"afterHeight": 0})),
        (&["getPostings"], json!({"afterHeight": 0, "guardian": GUARDIAN})),
        (&["getPostings"], json!({"afterHeight": 0, "guardian": UNRELATED_WALLET})),
        (&["getBlock"], json!({"height": 1})),
        (&["findHeight"], json!({"timestampMs": 0})),
        (&["getSetProofs"], json!({"firstNumber": 1})),
        (&["getSignedHeight"], json!({"nonce": Hash::ZERO})),
        (&["authenticate"], json!({"tokens": []})),
        (&["unsubscribe"], json!({"subscription": 0})),
    ];
    let topics = [
        json!({"type": "slots"}),
        json!({"type": "blocks"}),
        json!({"type": "accounts", "accounts": [account]}),
        json!({"type": "accounts", "accounts": [leg.from]}),
        json!({"type": "book", "market": 0}),
        json!({"type": "trades", "market": 0}),
        json!({"type": "fills", "wallet": OWNER}),
        json!({"type": "orders", "wallet": OWNER}),
        json!({"type": "postings"}),
        json!({"type": "postings", "guardian": GUARDIAN}),
    ];
    let calls = requests
        .into_iter()
        .flat_map(|(methods, params)| methods.iter().map(move |method| (*method, params.clone())));
    calls
        .chain(
            topics.map(|topic| ("subscribe", json!({"subscription": 0, "topic": topic, "afterHeight": 0}))),
        )
        .collect()
}

/// Whether a string in `value` is one of `secrets` in decimal or hexadecimal, or holds one in base64.
fn has_secret(value: &Value, secrets: &[(String, Vec<u8>)]) -> bool {
    match value {
        Value::Object(fields) => fields.values().any(|value| has_secret(value, secrets)),
        Value::Array(items) => items.iter().any(|value| has_secret(value, secrets)),
        Value::String(text) => {
            let bytes = serde_json::from_value(value.clone())
                .map(|mesa_api::encoding::Base64(bytes)| bytes)
                .unwrap_or_default();
            secrets.iter().any(|secret| {
                text.contains(&secret.0) || bytes.windows(secret.1.len()).any(|window| window == secret.1)
            })
        }
        _ => false,
    }
}

fn get_subject<'a>((method, params): &'a (&str, Value)) -> &'a str {
    params["topic"]["type"].as_str().unwrap_or(method)
}

/// Returns the methods and topics whose answers show `wallet` an amount, a balance, an order or a receipts hash of the owner.
async fn list_disclosures(fixture: &Fixture, requests: &[(&str, Value)], wallet: Option<u32>) -> String {
    let result = fixture.chain.store.read_summary(1).unwrap().unwrap().result;
    let numbers = [AMOUNT, ORDER_ID, INITIAL_BALANCE - AMOUNT, INITIAL_BALANCE - AMOUNT + 1];
    let mut secrets = numbers.map(|number| (number.to_string(), number.to_le_bytes().to_vec())).to_vec();
    secrets.extend(
        [result.receipts_hash, result.compute_hash()].map(|hash| (hash.to_string(), hash.0.to_vec())),
    );
    let mut subjects = BTreeSet::new();
    for request @ (method, params) in requests {
        let mut socket = open_socket_as(fixture, wallet).await;
        let mut messages =
            vec![fixture.run_with_blocks(call_method(&mut socket, method, params.clone())).await];
        let error_name = get_error_name(&messages[0]);
        assert!(
            ["", "unauthorized", "forbidden"].contains(&error_name)
                || ["getSignedHeight", "getPaymentRecords"].contains(method),
            "{request:?}: {messages:?}"
        );
        if let Some(height) =
            messages[0]["result"]["context"]["height"].as_u64().filter(|_| *method == "subscribe")
        {
            while messages.last().unwrap()["params"]["context"]["height"] != height {
                messages.push(receive_json(&mut socket).await);
            }
        }
        subjects.extend(has_secret(&messages.into(), &secrets).then(|| get_subject(request)));
    }
    Vec::from_iter(subjects).join(" ")
}

#[tokio::test(flavor = "multi_thread")]
async fn each_method_and_topic_shows_a_wallet_only_to_its_owner_its_guardian_and_participants() {
    let fixture = start_fixture(build_private_config()).await;
    fixture.chain.controls.lock().rules_version = Some(7);
    let requests = confirm_activity(&fixture);
    let document = mesa_api::build_openrpc_document();
    let topics = document["components"]["schemas"]["Topic"]["oneOf"].as_array().unwrap().iter();
    let mut expected =
        BTreeSet::from_iter(topics.map(|topic| topic["properties"]["type"]["const"].as_str().unwrap()));
    iter_method_names().for_each(|name| _ = expected.insert(name));
    assert_eq!(BTreeSet::from_iter(requests.iter().map(get_subject).chain(["subscribe"])), expected);

    for wallet in [None, Some(UNRELATED_WALLET), Some(PARTICIPANT + 1)] {
        assert_eq!(list_disclosures(&fixture, &requests, wallet).await, "", "wallet is {wallet:?}");
    }
    let mut expected = BTreeSet::new();
    for (wallet, further_subjects) in [
        (
            OWNER,
            "accounts fills findTransactions getBalance getBalances getBalancesAtHeight getFills getHistory getHold getHolds \
         getOrders getTransaction getTransactionByNonce getTransactionStatuses getWallet lookUpTransaction orders submit \
         submitAndWait trades",
        ),
        (GUARDIAN, "getPostings postings"),
        (PARTICIPANT, "blocks getAccountListProof getAccountProof getBlock getRawBlocks getReceiptProof"),
    ] {
        expected.extend(further_subjects.split(' '));
        assert_eq!(
            list_disclosures(&fixture, &requests, Some(wallet)).await,
            Vec::from_iter(expected.clone()).join(" ")
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn block_receipt_keeps_only_the_events_of_its_reader() {
    let fixture = start_fixture(build_private_config()).await;
    let place_hold = |wallet| {
        let Instruction::Transfer { leg, reference } = build_transfer(wallet, 5) else { unreachable!() };
        fixture.sign_instruction(wallet, 0, Instruction::PlaceHold { leg, reference, expiry_slot: Slot(10) })
    };
    fixture.chain.confirm_block(&[OWNER, UNRELATED_WALLET].map(place_hold));
    fixture.confirm_empty_blocks(20);
    for (wallet, expected) in [(OWNER, 1), (PAYEE, 2), (GUARDIAN, 0), (UNRELATED_WALLET, 0)] {
        let mut socket = open_socket_as(&fixture, Some(wallet)).await;
        let response = call_method(&mut socket, "getHold", json!({"from": 3, "holdId": 0})).await;
        assert_eq!(
            response["result"]["value"]["ending"]["receipt"]["events"].as_array().map_or(0, Vec::len),
            expected,
            "{response}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn payee_of_a_batch_sees_only_its_own_payment() {
    let fixture = start_fixture(build_private_config()).await;
    fixture.chain.controls.lock().rules_version = Some(5);
    let payments =
        [(PAYEE, AMOUNT, "salary"), (UNRELATED_WALLET, 5, "tip")].map(|(wallet, amount, reference)| {
            batch::Payment {
                to: AccountId(2 * wallet + 1),
                amount,
                reference: Reference::try_from_iter(reference.bytes()).unwrap(),
            }
        });
    let batch = Instruction::TransferBatch {
        from: AccountId(3),
        payments: ShortList::try_from_iter(payments).unwrap(),
    };
    fixture.chain.confirm_block(&[fixture.sign_instruction(OWNER, 0, batch)]);
    fixture.confirm_empty_blocks(5);
    let client = fixture.connect_client().await;
    client.add_access_key(&derive_key(UNRELATED_WALLET), None).unwrap();
    let find_records = async |reference: &str| {
        let method = FindTransactions {
            reference: reference.into(),
            cursor: None,
            limit: None,
            include_failed: false,
        };
        let page = client.call(&method).await.unwrap().value;
        assert_eq!(page.is_restricted, Some(true));
        page.items
    };
    assert_eq!(find_records("salary").await, []);
    let record = find_records("tip").await.remove(0);
    assert_eq!((record.receipt.events.len(), record.transaction.0.len()), (3, 0));
    assert!(!json!(record).to_string().contains(&AMOUNT.to_string()), "{record:?}");
    let method = GetTransaction { id: record.receipt.id };
    assert_eq!(client.call(&method).await.unwrap().value.unwrap().reference, "tip");
    client.add_access_key(&derive_key(PAYEE), None).unwrap();
    assert_eq!(client.call(&method).await.unwrap().value.unwrap().reference, "");
    assert_eq!(find_records("tip").await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_guardian_loses_its_reads_and_its_subscriptions() {
    let fixture = start_fixture(build_private_config()).await;
    fixture.chain.confirm_block(&[fixture.sign_instruction(OWNER, 0, build_guardians(&[GUARDIAN]))]);
    let mut socket = open_socket_as(&fixture, Some(GUARDIAN)).await;
    for (account, expected) in [(1000, "forbidden"), (3, "")] {
        let params = json!({"subscription": 0, "topic": {"type": "accounts", "accounts": [account]}, "commitment": "confirmed"});
        assert_eq!(get_error_name(&call_method(&mut socket, "subscribe", params).await), expected);
    }
    fixture.chain.confirm_block(&[
        fixture.sign_instruction(OWNER, 1, build_guardians(&[])),
        fixture.sign_transfer(OWNER, 2, 5),
    ]);
    let mut message = receive_json(&mut socket).await;
    while message["params"]["update"]["type"] == "slot" {
        message = receive_json(&mut socket).await;
    }
    assert_eq!(get_error_name(&message["params"]), "forbidden", "{message}");
    assert_eq!(
        get_error_name(&call_method(&mut socket, "getBalance", json!({"account": 3})).await),
        "forbidden"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_tokens_are_refused() {
    let fixture = start_fixture(build_private_config()).await;
    let (challenge, key, now) = (build_challenge(&fixture), derive_key(OWNER), read_token_clock());
    let claims = TokenClaims { key: key.get_public_key(), wallet: None, host: None, challenge };
    let sign_claims = |challenge| TokenClaims { challenge, ..claims.clone() }.sign_token(&key.get_seed());
    let mut tokens = vec![
        "text".into(),
        sign_claims(Challenge { chain_id: ChainId([1; 32]), ..challenge }),
        sign_claims(Challenge { expiry_time: now, ..challenge }),
        sign_claims(Challenge { expiry_time: 0, ..challenge }),
        sign_claims(Challenge { expiry_time: now + 2 * mesa_api::MAX_TOKEN_LIFETIME_SECONDS, ..challenge }),
        claims.sign_token(&derive_key(UNRELATED_WALLET).get_seed()),
        // The header is {"alg":"none"}.
        format!("eyJhbGciOiJub25lIn0.{}.", sign_claims(challenge).split('.').nth(1).unwrap()),
    ];
    // The zero key is every wallet's absent trade key. The signature (identity, 0) is valid for a quarter of its messages.
    tokens.extend((0..40).map(|wallet| {
        let token =
            TokenClaims { key: PublicKey::ZERO, wallet: Some(WalletId(wallet)), host: None, challenge }
                .sign_token(&[0; 32]);
        format!("{}.AQ{}", token.rsplit_once('.').unwrap().0, "A".repeat(84))
    }));
    let mut socket = open_socket(&fixture).await;
    for token in tokens {
        assert_eq!(
            get_error_name(&call_method(&mut socket, "authenticate", json!({"tokens": [token]})).await),
            "unauthorized",
            "{token}"
        );
    }
    assert_eq!(
        get_error_name(&call_method(&mut socket, "getBalance", json!({"account": 3})).await),
        "unauthorized"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn each_request_of_a_connection_needs_its_own_token() {
    let fixture = start_fixture(build_private_config()).await;
    let mut stream = tokio::net::TcpStream::connect(&fixture.server.address).await.unwrap();
    let body = encode_call("getBalance", json!({"account": 3}));
    let build_headers = |token: &str| format!("X-Real-IP: 192.0.2.1\r\nAuthorization: Bearer {token}\r\n");
    for (headers, expected) in [
        (String::new(), "unauthorized"),
        ("X-Forwarded-For: 192.0.2.1\r\n".into(), "unauthorized"),
        (build_headers(&sign_token(&fixture, OWNER)), r#""balance""#),
        ("X-Real-IP: 192.0.2.1\r\n".into(), "unauthorized"),
        (build_headers(&sign_token(&fixture, UNRELATED_WALLET)), "forbidden"),
        (build_headers("text"), "HTTP/1.1 401"),
    ] {
        let request = format!(
            "POST / HTTP/1.1\r\nHost: localhost\r\n{headers}Content-Length: {}\r\n\r\n{body}",
            body.len()
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = Vec::new();
        while !response.ends_with(b"}}}") {
            assert_ne!(stream.read_buf(&mut response).await.unwrap(), 0);
        }
        let response = String::from_utf8(response).unwrap();
        assert!(response.contains(expected), "response is {response:?}, expected {expected:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_participant_can_follow_the_node() {
    use tokio_tungstenite::tungstenite::client::IntoClientRequest;
    let fixture = start_fixture(build_private_config()).await;
    for wallet in [None, Some(OWNER), Some(PARTICIPANT)] {
        let mut request = format!("ws://{}/?follow", fixture.server.address).into_client_request().unwrap();
        if let Some(wallet) = wallet {
            request
                .headers_mut()
                .insert("authorization", format!("Bearer {}", sign_token(&fixture, wallet)).parse().unwrap());
        }
        assert_eq!(tokio_tungstenite::connect_async(request).await.is_ok(), wallet == Some(PARTICIPANT));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_of_one_token_share_its_limits() {
    let fixture = start_fixture(RpcConfig { max_subscriptions: 100, ..build_private_config() }).await;
    let (mut sockets, mut counts) = (Vec::new(), Vec::new());
    for wallet in [OWNER, OWNER, OWNER, OWNER, UNRELATED_WALLET] {
        let (mut socket, mut count) = (open_socket_as(&fixture, Some(wallet)).await, 0);
        let build_params = |number| json!({"subscription": number, "topic": {"type": "slots"}});
        while get_error_name(&call_method(&mut socket, "subscribe", build_params(count)).await)
            != "overloaded"
        {
            count += 1;
        }
        counts.push(count);
        sockets.push(socket);
    }
    assert_eq!((counts, fixture.get_usage(Resource::Subscriptions)), (vec![50, 25, 5, 1, 10], 91));
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_pays_and_is_notified_across_the_expiry_of_its_tokens() {
    let fixture = start_fixture(RpcConfig { token_lifetime_seconds: 4, ..build_private_config() }).await;
    let client =
        Client::connect(&[&fixture.server.address], ClientOptions { trusts_node: true, ..build_options() })
            .await
            .unwrap();
    let method = GetBalance { account: AccountId(3) };
    assert_eq!(client.call(&method).await.unwrap_err().get_code(), Some(ErrorCode::Unauthorized));
    let run_wallet = async {
        let wallet = Wallet::open(client.clone(), WalletId(OWNER), derive_key(OWNER)).await.unwrap();
        let topic = Topic::Accounts { accounts: vec![method.account] };
        let mut subscription = client.subscribe(topic, Commitment::Confirmed, None).await.unwrap();
        for nonce in 0..2 {
            tokio::time::sleep(std::time::Duration::from_secs(4 * nonce)).await;
            let outcome =
                wallet.execute_instruction(build_transfer(OWNER, 5), Commitment::Confirmed).await.unwrap();
            let transactions = loop {
                if let Update::Transactions { transactions } =
                    subscription.receive_notification().await.unwrap().update
                {
                    break transactions;
                }
            };
            assert!(
                matches!(outcome, Outcome::Executed(record) if record.receipt == transactions[0].receipt && record.nonce == Some(nonce))
            );
        }
        client.get_verified_balance(method.account, ReadOptions::CONFIRMED).await.unwrap().value.balance
    };
    assert_eq!(fixture.run_with_blocks(run_wallet).await, INITIAL_BALANCE - 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn client_signs_no_token_for_another_chain() {
    let fixture = start_fixture(build_private_config()).await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, url) =
        (listener.local_addr().unwrap().to_string(), format!("ws://{}", fixture.server.address));
    let claims = [fixture.chain.chain_id, ChainId([1; 32])].map(|chain_id| format!(r#""aud":"{chain_id}""#));
    let relay_calls = async |stream, url: String, claims: [String; 2]| {
        let mut socket = tokio_tungstenite::accept_async(stream).await.unwrap();
        let mut upstream = tokio_tungstenite::connect_async(url).await.unwrap().0;
        while let Some(Ok(request)) = socket.next().await
            && request.is_text()
        {
            upstream.send(request).await.unwrap();
            let response = receive_json(&mut upstream).await.to_string();
            socket.send(response.replace(&claims[0], &claims[1]).into()).await.ok();
        }
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(relay_calls(stream, url.clone(), claims.clone()));
        }
    });
    let client = Client::connect(
        &[address],
        ClientOptions { retry_timeout: std::time::Duration::ZERO, ..build_options() },
    )
    .await
    .unwrap();
    client.add_access_key(&derive_key(OWNER), Some(WalletId(OWNER))).unwrap();
    let error = client.call(&GetBalance { account: AccountId(2 * OWNER) }).await.unwrap_err();
    assert!(error.to_string().contains("the challenge's aud is 0101"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn lookup_with_a_wrong_key_does_not_name_the_sender() {
    let fixture = start_fixture(build_private_config()).await;
    let transfer = fixture.sign_transfer(OWNER, 0, 5);
    let key = mesa_api::TransactionKey {
        wallet: WalletId(PAYEE),
        expiry: Slot(1).into(),
        ..fixture.compute_key(&transfer)
    };
    fixture.chain.confirm_block(&[transfer]);
    fixture.confirm_empty_blocks(5);
    let mut socket = open_socket_as(&fixture, Some(PAYEE)).await;
    for (method, params) in [
        ("lookUpTransaction", json!({"key": key})),
        ("getTransactionStatuses", json!({"transactions": [key]})),
    ] {
        let response = call_method(&mut socket, method, params).await;
        assert_eq!(get_error_name(&response), "invalid_params", "{response}");
        assert!(!response.to_string().contains(&format!("wallet {OWNER}")), "{response}");
    }
}

/// Returns the state proofs of the owner and of the catalog that `wallet` gets after `count` orders and holds of the
/// owner, whose amounts depend on `count` too.
async fn read_state_proofs(count: u64, wallet: u32) -> Vec<Value> {
    let fixture = start_fixture(build_private_config()).await;
    fixture.chain.controls.lock().rules_version = Some(6);
    let Instruction::Transfer { leg, reference } = build_transfer(OWNER, count) else { unreachable!() };
    let trade_key = derive_key(77).get_public_key();
    let mut instructions = vec![build_guardians(&[GUARDIAN]), Instruction::GrantTradeKey { key: trade_key }];
    for index in 0..count {
        let hold = Instruction::PlaceHold { leg, reference: reference.clone(), expiry_slot: Slot(100_000) };
        instructions.extend([hold, build_order(1 + index, Side::Sell, 10, count)]);
    }
    // The owner sees its nonce.
    instructions.resize(8, build_transfer(OWNER, count));
    let entries = (0..).zip(instructions).map(|(nonce, item)| fixture.sign_instruction(OWNER, nonce, item));
    fixture.chain.confirm_block(&Vec::from_iter(entries));

    let (mut socket, mut proofs) = (open_socket_as(&fixture, Some(wallet)).await, Vec::new());
    let block = call_method(&mut socket, "getBlock", json!({"commitment": "confirmed"})).await;
    for account in [leg.from, AccountId(0)] {
        let params = json!({"account": account, "commitment": "confirmed"});
        let proof = call_method(&mut socket, "getStateProof", params).await["result"]["value"].take();
        let mesa_api::encoding::Base64(state) = serde_json::from_value(proof["state"].clone()).unwrap();
        // A wallet's own proof is isolated.
        if wallet == PARTICIPANT || account == AccountId(0) {
            assert_eq!(block["result"]["value"]["stateHash"], json!(Hash::digest(&[b"mesa-state", &state])));
        }
        proofs.push(proof);
    }
    let options = ClientOptions { trusts_node: true, ..build_options() };
    let client = Client::connect(&[&fixture.server.address], options).await.unwrap();
    client.add_access_key(&derive_key(wallet), None).unwrap();
    let info = client.get_verified_wallet(WalletId(OWNER)).await.unwrap();
    assert!(info.policy.is_some() && info.is_trade_key_granted, "{info:?}");
    assert_eq!(client.get_verified_catalog(ReadOptions::CONFIRMED).await.unwrap().value.markets.len(), 1);
    proofs
}

#[tokio::test(flavor = "multi_thread")]
async fn state_proof_and_state_hash_depend_on_no_balance_hold_or_order() {
    assert_eq!(read_state_proofs(1, OWNER).await, read_state_proofs(2, OWNER).await);
    assert_ne!(read_state_proofs(1, PARTICIPANT).await, read_state_proofs(2, PARTICIPANT).await);
}

/// A validator of release 0.4.0 gives every client the participants' `stateHash`, and a client compares the two releases.
#[tokio::test(flavor = "multi_thread")]
async fn state_is_masked_from_the_first_block_of_rules_version_6() {
    let fixture = start_fixture(build_private_config()).await;
    let mut socket = open_socket_as(&fixture, Some(UNRELATED_WALLET)).await;
    let mut participant_socket = open_socket_as(&fixture, Some(PARTICIPANT)).await;
    let mut heights = Vec::new();
    for rules_version in [5, 6] {
        fixture.chain.controls.lock().rules_version = Some(rules_version);
        fixture.chain.confirm_block(&[]);
        let params = json!({"account": 0, "commitment": "confirmed"});
        let actual = call_method(&mut socket, "getStateProof", params.clone()).await["result"].take();
        let unmasked = call_method(&mut participant_socket, "getStateProof", params).await["result"].take();
        assert_eq!(
            actual["value"]["state"] == unmasked["value"]["state"],
            rules_version == 5,
            "rules version {rules_version}"
        );
        heights.push(actual["context"]["height"].clone());
    }
    for (height, is_masked) in heights.into_iter().zip([false, true]) {
        let params = json!({"height": height, "commitment": "confirmed"});
        let actual = call_method(&mut socket, "getBlock", params.clone()).await["result"]["value"].take();
        let unmasked =
            call_method(&mut participant_socket, "getBlock", params).await["result"]["value"].take();
        assert_eq!(actual["stateHash"] != unmasked["stateHash"], is_masked, "height {height}");
    }
}
