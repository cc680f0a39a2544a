//! Clients that reach nodes of two chains, and cursors from before a disaster recovery.

use std::time::Duration;

use mesa_api::methods::{GetHistory, GetStatus, Subscribe};
use mesa_api::{Commitment, ErrorCode, ReadOptions, Topic};
use mesa_client::{Client, ClientError, ClientOptions, Cursor};
use mesa_types::AccountId;
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

async fn start_chains() -> (Fixture, Fixture) {
    let old = Fixture::start().await;
    let new = Fixture::start_on(old.chain.create_successor(), build_config()).await;
    (old, new)
}

/// Returns the address of a relay to `upstream` that holds each new connection for `delay`.
async fn start_relay(upstream: &str, delay: Duration) -> String {
    let (listener, upstream) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), upstream.to_owned());
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let mut upstream = TcpStream::connect(&upstream).await.unwrap();
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                tokio::io::copy_bidirectional(&mut socket, &mut upstream).await
            });
        }
    });
    address
}

#[tokio::test]
async fn order_of_answers_does_not_select_the_chain() {
    let (old, new) = start_chains().await;
    let (old_address, new_address) = (&old.server.address, &new.server.address);
    let slow_address = &start_relay(new_address, Duration::from_millis(500)).await;
    let frozen_address = &start_relay(new_address, 10 * TEST_TIMEOUT).await;
    let select_chain = async |addresses: &[&String]| {
        Client::connect(addresses, build_options()).await.map(|client| client.get_genesis().chain_id)
    };
    for addresses in [[slow_address, old_address], [old_address, slow_address]] {
        let result = select_chain(&addresses).await;
        assert!(matches!(result, Err(ClientError::AmbiguousChain(_))), "{result:?}");
    }
    for addresses in [
        &[slow_address, old_address, new_address][..],
        &[old_address, slow_address, new_address],
        &[frozen_address, slow_address, new_address],
    ] {
        assert_eq!(select_chain(addresses).await, Ok(new.chain.chain_id));
    }
}

#[tokio::test]
async fn unresponsive_node_prevents_a_selection_without_a_majority() {
    let (old, new) = start_chains().await;
    let frozen_address = &start_relay(&new.server.address, 10 * TEST_TIMEOUT).await;
    // Its answer extends the selection's deadline beyond the handshake timeout of `frozen_address`.
    let slow_address = &start_relay(&old.server.address, Duration::from_millis(500)).await;
    for addresses in [[frozen_address, &old.server.address], [slow_address, frozen_address]] {
        let error = Client::connect(&addresses, build_options()).await.err();
        let expected = format!("{frozen_address} has not answered");
        assert!(
            matches!(&error, Some(ClientError::AmbiguousChain(nodes)) if nodes.contains(&expected)),
            "{error:?}"
        );
    }
    let options = ClientOptions { chain_id: Some(new.chain.chain_id), ..build_options() };
    Client::connect(&[frozen_address, &new.server.address], options).await.unwrap();
    // A bound socket that does not listen refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let addresses = [&socket.local_addr().unwrap().to_string(), &new.server.address];
    let client = Client::connect(&addresses, build_options()).await.unwrap();
    assert_eq!(client.get_genesis().chain_id, new.chain.chain_id);
}

#[tokio::test]
async fn dropped_validators_do_not_outvote_the_successor() {
    let (old, new) = start_chains().await;
    old.chain.controls.lock().unavailable = Some(mesa_rpc::Unavailable::CatchingUp);
    let (old_address, slow_address) =
        (&old.server.address, &start_relay(&new.server.address, Duration::from_millis(500)).await);
    let error = Client::connect(&[old_address, old_address, slow_address], build_options()).await.err();
    assert!(
        matches!(&error, Some(ClientError::AmbiguousChain(nodes)) if nodes.contains("(stale)")),
        "{error:?}"
    );
    // An outage of one chain does not prevent a connection.
    Client::connect(&[old_address, old_address], build_options()).await.unwrap();
}

#[tokio::test]
async fn client_of_a_predecessor_is_told_the_successor() {
    let (old, new) = start_chains().await;
    let (chain_id, address) = (old.chain.chain_id, new.server.address.clone());
    let old_server = old.chain.start_server(build_config());
    let options = ClientOptions { chain_id: Some(chain_id), ..build_options() };
    let client = Client::connect(&[&address, &old_server.address], options).await.unwrap();
    let mut subscription = client.subscribe(Topic::Slots, Commitment::Confirmed, None).await.unwrap();
    drop(old_server);
    let connection_error = Client::connect(&[&address], options).await.err();
    let expected = Some(ClientError::ChainEnded { address, chain_id, successor: new.chain.chain_id });
    assert_eq!(connection_error, expected);
    assert_eq!(subscription.receive_notification().await.err(), expected);
    assert_eq!(client.call(&GetStatus {}).await.err(), expected);
}

#[tokio::test]
async fn a_subscription_that_resumes_by_height_skips_no_payment() {
    let (old, new) = start_chains().await;
    let topic = Topic::Accounts { accounts: vec![AccountId(7)] };
    let subscribe = async |fixture: &Fixture, cursor| {
        fixture
            .connect_client()
            .await
            .subscribe_after(topic.clone(), Commitment::Confirmed, Some(cursor))
            .await
    };
    old.chain.confirm_block(&[old.sign_transfer(1, 0, 5)]);
    let mut subscription = subscribe(&old, Cursor::from_height(0)).await.unwrap();
    let height = subscription.receive_notification().await.unwrap().context.height;

    // Another payment has the height of the lost one.
    assert_eq!(new.chain.confirm_block(&[new.sign_transfer(1, 0, 6)]), height);
    new.chain.confirm_block(&[new.sign_transfer(1, 1, 7)]);
    for cursor in [Cursor::from_height(height), subscription.get_block_cursor().unwrap()] {
        let expected = ClientError::AbandonedCursor { chain_id: new.chain.chain_id, height };
        assert_eq!(subscribe(&new, cursor).await.err(), Some(expected));
        let request = Subscribe {
            subscription: 1,
            topic: topic.clone(),
            commitment: Commitment::Confirmed,
            after_height: Some(height),
            after_chain_id: cursor.chain_id,
        };
        assert_eq!(
            new.connection.call(&request).await.unwrap_err().get_code(),
            Some(ErrorCode::InvalidParams)
        );
    }
    let mut cursor = Cursor::from_height(0);
    for expected_height in [height, height + 1] {
        let mut subscription = subscribe(&new, cursor).await.unwrap();
        assert_eq!(subscription.receive_notification().await.unwrap().context.height, expected_height);
        cursor = subscription.get_block_cursor().unwrap();
    }
}

#[tokio::test]
async fn page_cursor_is_valid_only_on_its_chain() {
    let (first, second) = start_chains().await;
    let third = Fixture::start_on(second.chain.create_successor(), build_config()).await;
    let fixtures = [first, second, third];
    let read_page = async |fixture: &Fixture, cursor| {
        let (account, limit) = (AccountId(7), Some(1));
        let method =
            GetHistory { account, min_height: None, max_height: None, oldest_first: true, cursor, limit };
        fixture.connection.read(&method, ReadOptions::CONFIRMED).await.map(|response| response.value)
    };
    for fixture in &fixtures {
        fixture.chain.confirm_block(&[0, 1].map(|nonce| fixture.sign_transfer(1, nonce, 5)));
    }
    for source in &fixtures {
        let cursor = read_page(source, None).await.unwrap().next_cursor.unwrap();
        for target in &fixtures {
            let result = read_page(target, Some(cursor.clone())).await;
            let is_own = source.chain.chain_id == target.chain.chain_id;
            assert_eq!(
                result.map(|page| page.items[0].nonce).map_err(|error| error.get_code()),
                if is_own { Ok(Some(1)) } else { Err(Some(ErrorCode::InvalidParams)) }
            );
        }
    }
}

#[tokio::test]
async fn successor_denies_no_receipt_that_the_ended_chain_may_have() {
    let (old, new) = start_chains().await;
    let transaction = old.sign_transfer(1, 0, 5);
    let params = serde_json::json!({ "id": old.compute_key(&transaction).id, "commitment": "confirmed" });
    let fetch_error = async |fixture: &Fixture| {
        fixture.call_json("getReceiptProof", params.clone()).await["error"]["data"].take()
    };
    assert_eq!(fetch_error(&old).await["name"], "not_found");
    let error = fetch_error(&new).await;
    assert_eq!(
        (error["name"].as_str(), error["isPermanent"].as_bool()),
        (Some("history_unavailable"), Some(true))
    );
    // A lagging node may lack the successor's own receipt, which a retry finds.
    new.chain.controls.lock().unavailable = Some(mesa_rpc::Unavailable::CatchingUp);
    assert_eq!(fetch_error(&new).await["name"], "catching_up");
}
