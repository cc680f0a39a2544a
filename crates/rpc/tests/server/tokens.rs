//! The rights of a connection while its tokens expire, its client gets keys and the validator set changes.

use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use mesa_api::methods::{GetBalance, GetWallet};
use mesa_api::{Challenge, Commitment, ReadOptions, TokenClaims, Topic, Update, read_token_clock};
use mesa_client::{Client, ClientError, ClientOptions, Wallet};
use mesa_crypto::{SigningKey, ValidatorKeys};
use mesa_rpc::RpcConfig;
use mesa_types::governance::ChangeApproval;
use mesa_types::*;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::access::*;
use crate::chain::{INITIAL_BALANCE, TestChain, derive_key};
use crate::support::*;

fn sign_expiring_token(fixture: &Fixture, key: &SigningKey, expiry_time: u64) -> String {
    let challenge = Challenge { chain_id: fixture.chain.chain_id, expiry_time };
    TokenClaims { key: key.get_public_key(), wallet: None, host: None, challenge }.sign_token(&key.get_seed())
}

async fn connect_trusting_client(address: &str) -> Client {
    Client::connect(&[address], ClientOptions { trusts_node: true, ..build_options() }).await.unwrap()
}

async fn read_wallet_balance(client: &Client, wallet: u32) -> u64 {
    let method = GetWallet { wallet: WalletId(wallet) };
    client.read(&method, ReadOptions::CONFIRMED).await.unwrap().value.accounts[0].balance
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_key_refuses_calls_until_its_own_token_is_renewed() {
    let fixture = start_fixture(build_private_config()).await;
    let (mut socket, expiry_time) = (open_socket(&fixture).await, read_token_clock() + 5);
    let tokens = json!({"tokens": [sign_expiring_token(&fixture, &derive_key(OWNER), expiry_time)]});
    assert_eq!(get_error_name(&call_method(&mut socket, "authenticate", tokens).await), "");
    wait_until(|| read_token_clock() >= expiry_time).await;
    for (wallet, expected) in [(PAYEE, "unauthorized"), (OWNER, "")] {
        call_method(&mut socket, "authenticate", json!({"tokens": [sign_token(&fixture, wallet)]})).await;
        let response = call_method(&mut socket, "getWallet", json!({"wallet": OWNER})).await;
        assert_eq!(get_error_name(&response), expected, "{response}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn key_that_is_added_after_the_expiry_hides_no_earlier_wallet() {
    let fixture = start_fixture(RpcConfig { token_lifetime_seconds: 4, ..build_private_config() }).await;
    let client = connect_trusting_client(&fixture.server.address).await;
    for wallet in [OWNER, PAYEE] {
        tokio::time::sleep(Duration::from_secs(if wallet == OWNER { 0 } else { 4 })).await;
        client.add_access_key(&derive_key(wallet), None).unwrap();
        assert_eq!(read_wallet_balance(&client, OWNER).await, INITIAL_BALANCE);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn later_key_is_presented_after_a_cancelled_authentication() {
    let fixture = start_fixture(build_private_config()).await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, url) =
        (listener.local_addr().unwrap().to_string(), format!("ws://{}", fixture.server.address));
    let (sender, mut withheld_responses) = tokio::sync::mpsc::unbounded_channel();
    // Withholds the response to the first `authenticate` of each socket.
    let relay_calls = async |stream, url: String, sender: tokio::sync::mpsc::UnboundedSender<()>| {
        let mut socket = tokio_tungstenite::accept_async(stream).await.unwrap();
        let (mut upstream, mut sender) =
            (tokio_tungstenite::connect_async(url).await.unwrap().0, Some(sender));
        while let Some(Ok(request)) = socket.next().await
            && request.is_text()
        {
            let is_authentication = request.to_text().unwrap().contains("authenticate");
            upstream.send(request).await.unwrap();
            let response = receive_json(&mut upstream).await.to_string();
            match sender.take_if(|_| is_authentication) {
                Some(sender) => _ = sender.send(()),
                None => _ = socket.send(response.into()).await,
            }
        }
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(relay_calls(stream, url.clone(), sender.clone()));
        }
    });
    let client = connect_trusting_client(&address).await;
    client.add_access_key(&derive_key(OWNER), None).unwrap();
    tokio::select! {
        _ = read_wallet_balance(&client, OWNER) => panic!("the read ended without a response to authenticate"),
        _ = withheld_responses.recv() => {}
    }
    client.add_access_key(&derive_key(PAYEE), None).unwrap();
    assert_eq!(read_wallet_balance(&client, PAYEE).await, INITIAL_BALANCE);
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_beyond_the_key_limit_opens_only_if_it_is_visible() {
    for (config, is_visible) in [(build_config(), true), (build_private_config(), false)] {
        let fixture = start_fixture(config).await;
        // A wallet opens with a proof, which needs a block.
        fixture.confirm_empty_blocks(1);
        let client = connect_trusting_client(&fixture.server.address).await;
        (1000..3048).for_each(|index| client.add_access_key(&derive_key(index), None).unwrap());
        assert!(matches!(client.add_access_key(&derive_key(PAYEE), None), Err(ClientError::InvalidInput(_))));
        let error = Wallet::open(client, WalletId(OWNER), derive_key(OWNER)).await.err();
        assert_eq!(
            error.map(|error| error.to_string().contains("2048 access keys")),
            (!is_visible).then_some(true)
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn subscription_uses_a_key_that_is_added_later() {
    let fixture = start_fixture(build_private_config()).await;
    let client = connect_trusting_client(&fixture.server.address).await;
    client.add_access_key(&derive_key(2), None).unwrap();
    let topic = Topic::Trades { market: MarketId(0) };
    let mut subscription = client.subscribe(topic, Commitment::Confirmed, None).await.unwrap();
    client.add_access_key(&derive_key(OWNER), None).unwrap();
    fixture.chain.confirm_block(&[
        fixture.sign_instruction(OWNER, 0, build_order(1, Side::Sell, 10, 5)),
        fixture.sign_instruction(PAYEE, 0, build_order(1, Side::Buy, 10, 2)),
    ]);
    let update = subscription.receive_notification().await.unwrap().update;
    assert!(
        matches!(&update, Update::Trades { trades } if trades[0].maker_wallet == WalletId(OWNER)),
        "{update:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn subscription_continues_with_the_new_key_of_a_rotation() {
    let fixture = start_fixture(build_private_config()).await;
    let (client, new_key) = (connect_trusting_client(&fixture.server.address).await, derive_key(77));
    client.add_access_key(&derive_key(OWNER), None).unwrap();
    let account = AccountId(2 * OWNER);
    let topic = Topic::Accounts { accounts: vec![account] };
    let mut subscription = client.subscribe(topic, Commitment::Confirmed, None).await.unwrap();
    client.add_access_key(&new_key, None).unwrap();
    let rotation = Instruction::RotateKey { key: new_key.get_public_key() };
    fixture.chain.confirm_block(&[fixture.sign_instruction(OWNER, 0, rotation)]);
    let update = subscription.receive_notification().await.unwrap().update;
    assert!(
        matches!(&update, Update::Transactions { transactions } if transactions[0].receipt.code == Code::Applied)
    );
    client.read(&GetBalance { account }, ReadOptions::CONFIRMED).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_validator_loses_its_rights_on_an_open_connection() {
    let chain = TestChain::with_stakes("test", 5, 0, |_| {}, Default::default(), &[10, 1]);
    let genesis_json = serde_json::to_vec(&chain.genesis).unwrap();
    chain.auditor.lock().set_genesis(&mesa_auditor::GenesisValidators::parse_json(&genesis_json).unwrap());
    let fixture = Fixture::start_on(chain, build_private_config()).await;
    fixture.chain.controls.lock().rules_version = Some(4);
    fixture.confirm_empty_blocks(5);
    let [approver, removed] = [1, 2].map(|seed| ValidatorKeys::from_seed([seed; 32]));
    let token = sign_expiring_token(&fixture, removed.get_signing_key(), read_token_clock() + 3600);
    let mut socket = open_socket(&fixture).await;
    call_method(&mut socket, "authenticate", json!({"tokens": [token]})).await;
    let mut assert_error_names = async |expected| {
        for (method, params) in
            [("getBalance", json!({"account": 3})), ("getRawBlocks", json!({"firstHeight": 1}))]
        {
            assert_eq!(get_error_name(&call_method(&mut socket, method, params).await), expected);
        }
    };
    assert_error_names("").await;

    // This read is admitted before the removal, and answered after it.
    let mut waiting_socket = open_socket(&fixture).await;
    call_method(&mut waiting_socket, "authenticate", json!({"tokens": [token]})).await;
    let params = json!({"firstHeight": 1, "commitment": "confirmed", "minContextSlot": 15});
    waiting_socket.send(encode_call("getRawBlocks", params).into()).await.unwrap();
    call_method(&mut waiting_socket, "getAssets", json!({"commitment": "confirmed"})).await;

    let change = ValidatorChange {
        number: 1,
        proposal_slot: Slot(10),
        delay_windows: 1000,
        min_fee: 1,
        removed: ShortList::try_from_iter([ValidatorId(1)]).unwrap(),
        members: ShortList::default(),
    };
    let digest = change.compute_digest(&fixture.chain.chain_id);
    let signature = approver.get_signing_key().sign_digest(SigningDomain::Change, &digest);
    let approval =
        Instruction::ApproveChange(ChangeApproval { change, validator: ValidatorId(0), signature }.into());
    let approval = fixture.sign_envelope(Envelope { fee: 100, ..build_envelope(OWNER, 0) }, approval);
    fixture.chain.confirm_block(std::slice::from_ref(&approval));
    let params = json!({"id": fixture.compute_key(&approval).id, "commitment": "confirmed"});
    let response =
        call_method(&mut open_socket_as(&fixture, Some(OWNER)).await, "getTransaction", params).await;
    assert_eq!(response["result"]["value"]["receipt"]["events"][1]["type"], "set_scheduled", "{response}");
    assert_error_names("forbidden").await;
    assert_eq!(get_error_name(&receive_json(&mut waiting_socket).await), "forbidden");
}

/// nginx's default `proxy_pass` sends the node's own address as `Host`, and no forwarding header.
#[tokio::test(flavor = "multi_thread")]
async fn request_that_looks_local_needs_a_token_by_default() {
    for access in [None, serde_json::from_value(json!("local")).unwrap()] {
        let fixture = start_fixture(mesa_rpc::RpcConfig { access, ..build_config() }).await;
        let (address, body) = (&fixture.server.address, encode_call("getBalance", json!({"account": 3})));
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        let headers = format!("Host: {address}\r\nConnection: close\r\nContent-Length: {}", body.len());
        stream.write_all(format!("POST / HTTP/1.0\r\n{headers}\r\n\r\n{body}").as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.contains("unauthorized"), "access is {access:?}, and the response is {response:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_a_wrong_clock_accepts_no_expired_token_and_calls_no_valid_one_invalid() {
    for offset_seconds in [7200, -7200] {
        let fixture = start_fixture(build_private_config()).await;
        let mut socket = open_socket(&fixture).await;
        let mut present_token = async |expiry_time| {
            let tokens = json!({"tokens": [sign_expiring_token(&fixture, &derive_key(OWNER), expiry_time)]});
            get_error_name(&call_method(&mut socket, "authenticate", tokens).await).to_owned()
        };
        // With the first offset it has expired, and with the second it is valid.
        let expiry_time = read_token_clock().strict_add_signed(offset_seconds / 2);
        let mut earlier_socket = open_socket(&fixture).await;
        let token = sign_expiring_token(&fixture, &derive_key(OWNER), read_token_clock() + 3600);
        call_method(&mut earlier_socket, "authenticate", json!({"tokens": [token]})).await;
        let confirm_blocks = async {
            for height in 1.. {
                if present_token(expiry_time).await == "catching_up" {
                    break;
                }
                let system_time_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
                fixture.chain.controls.lock().clock_offset_ms =
                    system_time_ms.strict_add_signed(1000 * (offset_seconds - height));
                fixture.confirm_empty_blocks(1);
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(TEST_TIMEOUT, confirm_blocks).await.unwrap();
        assert_eq!(present_token(read_token_clock() - 8000).await, "unauthorized");
        if offset_seconds > 0 {
            let message = call_method(&mut earlier_socket, "getWallet", json!({"wallet": OWNER})).await;
            let termination = message.get("params").unwrap_or(&message);
            assert_eq!(get_error_name(termination), "catching_up", "{message}");
            // A client renews its tokens only on a new connection, or after `unauthorized`.
            let wait_for_closure = async { while let Some(Ok(_)) = earlier_socket.next().await {} };
            tokio::time::timeout(TEST_TIMEOUT, wait_for_closure).await.unwrap();
        }
        let client = connect_trusting_client(&fixture.server.address).await;
        client.add_access_key(&derive_key(OWNER), None).unwrap();
        assert_eq!(read_wallet_balance(&client, OWNER).await, INITIAL_BALANCE);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn subscription_ends_instead_of_omitting_the_credit_of_an_account_whose_key_is_replaced() {
    let fixture = start_fixture(build_private_config()).await;
    fixture.chain.controls.lock().rules_version = Some(5);
    let mut socket = open_socket_as(&fixture, Some(PAYEE)).await;
    call_method(&mut socket, "authenticate", json!({"tokens": [sign_token(&fixture, 2)]})).await;
    let accounts = [AccountId(5), AccountId(2 * PAYEE + 1)];
    let params = json!({"subscription": 1, "commitment": "confirmed", "topic": Topic::Accounts { accounts: accounts.into() }});
    assert_eq!(get_error_name(&call_method(&mut socket, "subscribe", params).await), "");
    let payments = accounts.map(|to| batch::Payment { to, amount: 1, reference: Reference::default() });
    let batch = Instruction::TransferBatch {
        from: AccountId(3),
        payments: ShortList::try_from_iter(payments).unwrap(),
    };
    let rotation = Instruction::RotateKey { key: derive_key(77).get_public_key() };
    fixture.chain.confirm_block(&[
        fixture.sign_instruction(2, 0, rotation),
        fixture.sign_instruction(OWNER, 0, batch),
    ]);
    let message = receive_json(&mut socket).await;
    assert_eq!(get_error_name(&message["params"]), "forbidden", "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn lagging_node_does_not_forbid_a_key_that_it_has_not_seen() {
    let (fixture, new_key) = (start_fixture(build_private_config()).await, derive_key(77));
    fixture.confirm_empty_blocks(1);
    let (mut socket, account) = (open_socket_as(&fixture, Some(77)).await, AccountId(2 * OWNER));
    fixture.chain.controls.lock().unavailable = Some(mesa_rpc::Unavailable::CatchingUp);
    for method in ["getBalance", "getHistory"] {
        let response =
            call_method(&mut socket, method, json!({"account": account, "minContextSlot": 0})).await;
        assert_eq!(get_error_name(&response), "catching_up", "{response}");
    }
    fixture.chain.controls.lock().unavailable = None;
    let topic = Topic::Accounts { accounts: vec![account] };
    let params =
        json!({"subscription": 1, "afterHeight": 2, "afterChainId": fixture.chain.chain_id, "topic": topic});
    let (sender, mut barriers) = tokio::sync::mpsc::unbounded_channel();
    fixture.chain.controls.lock().barriers = Some(sender);
    let confirm_rotation = async {
        barriers.recv().await.unwrap().send(()).unwrap();
        let rotation = Instruction::RotateKey { key: new_key.get_public_key() };
        // The barrier covers only finalized blocks, so the node must also wait for the cursor.
        tokio::time::sleep(Duration::from_millis(50)).await;
        fixture.chain.confirm_block(&[fixture.sign_instruction(OWNER, 0, rotation)]);
        loop {
            barriers.recv().await.unwrap().send(()).ok();
        }
    };
    let response = tokio::select! {
        response = call_method(&mut socket, "subscribe", params) => response,
        never = confirm_rotation => never,
    };
    assert_eq!(get_error_name(&response), "", "{response}");
}

/// Starts a proxy that answers `method` with `unauthorized` after each of a socket's first `expiry_count` challenges.
async fn start_expiring_proxy(fixture: &Fixture, method: &'static str, expiry_count: u32) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, url) =
        (listener.local_addr().unwrap().to_string(), format!("ws://{}", fixture.server.address));
    let relay_calls = move |stream, url: String| async move {
        let mut socket = tokio_tungstenite::accept_async(stream).await.unwrap();
        let (mut upstream, mut challenge_count) = (tokio_tungstenite::connect_async(url).await.unwrap().0, 0);
        while let Some(Ok(message)) = socket.next().await
            && message.is_text()
        {
            let request: serde_json::Value = serde_json::from_str(message.to_text().unwrap()).unwrap();
            challenge_count += u32::from(request["method"] == "getChallenge");
            let response = if (1..=expiry_count).contains(&challenge_count) && request["method"] == method {
                let error = mesa_api::RpcError::new(mesa_api::ErrorCode::Unauthorized, "the token expired");
                json!({"jsonrpc": "2.0", "id": request["id"], "error": error})
            } else {
                upstream.send(message).await.unwrap();
                receive_json(&mut upstream).await
            };
            _ = socket.send(response.to_string().into()).await;
        }
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(relay_calls(stream, url.clone()));
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn token_that_expires_in_flight_is_renewed() {
    let fixture = start_fixture(build_private_config()).await;
    for (method, expiry_count) in
        [("authenticate", 1), ("getWallet", 1), ("authenticate", 9), ("getWallet", 9)]
    {
        let proxy_address = start_expiring_proxy(&fixture, method, expiry_count).await;
        let client = connect_trusting_client(&proxy_address).await;
        client.add_access_key(&derive_key(OWNER), None).unwrap();
        assert_eq!(read_wallet_balance(&client, OWNER).await, INITIAL_BALANCE);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_client_without_a_key_fails_with_unauthorized() {
    let fixture = start_fixture(build_private_config()).await;
    let client = connect_trusting_client(&fixture.server.address).await;
    let error =
        client.read(&GetWallet { wallet: WalletId(OWNER) }, ReadOptions::CONFIRMED).await.unwrap_err();
    assert_eq!(error.get_code(), Some(mesa_api::ErrorCode::Unauthorized), "{error}");
}
