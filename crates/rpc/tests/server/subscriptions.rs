//! Subscriptions deliver each block's changes once, across reconnections.

use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use mesa_api::methods::GetBook;
use mesa_api::{Commitment, ErrorCode, Notification, ReadOptions, Topic, Update};
use mesa_client::{Client, LocalBook, LocalOrders, Subscription};
use mesa_rpc::RpcConfig;
use mesa_types::*;
use serde_json::{Value, json};

use crate::chain::ROOT_DEPTH;
use crate::support::*;

const MARKET: MarketId = MarketId(0);

/// Returns the next notification that is not a heartbeat.
async fn receive_change(subscription: &mut Subscription) -> Notification {
    loop {
        let notification = subscription.receive_notification().await.unwrap();
        if notification.update != Update::Slot {
            return notification;
        }
    }
}

#[tokio::test]
async fn book_deltas_reproduce_the_book_across_a_failover() {
    let fixture = Fixture::start().await;
    let mut first_server = Some(fixture.chain.start_server(build_config()));
    let client =
        Client::connect(&[&first_server.as_ref().unwrap().address, &fixture.server.address], build_options())
            .await
            .unwrap();
    let mut random = 1u64;
    let mut confirm_orders = |nonce: u64| {
        fixture.chain.confirm_block(&[0, 1, 2].map(|wallet| {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            let side = if random >> 63 == 0 { Side::Buy } else { Side::Sell };
            let instruction = match (random >> 40) % 5 {
                0 => Instruction::CancelOrder { market: MARKET, client_order_id: nonce.saturating_sub(2) },
                _ => build_order(nonce, side, 100 + (random >> 32) % 8, 1 + (random >> 48) % 9),
            };
            fixture.sign_instruction(wallet, nonce, instruction)
        }))
    };
    (0..10).for_each(|nonce| _ = confirm_orders(nonce));
    let mut subscription =
        client.subscribe(Topic::Book { market: MARKET }, Commitment::Confirmed, None).await.unwrap();
    let mut book = LocalBook::default();
    book.apply_update(&receive_change(&mut subscription).await.update).unwrap();
    for nonce in 10..400 {
        confirm_orders(nonce);
        // The subscription resumes from blocks that are no longer in memory.
        first_server.take_if(|_| nonce == 30);
    }
    let last_height =
        fixture.chain.confirm_block(&[fixture.sign_instruction(3, 0, build_order(1, Side::Buy, 1, 1))]);
    while subscription.get_cursor() < Some(last_height) {
        book.apply_update(&receive_change(&mut subscription).await.update).unwrap();
    }
    let expected =
        client.read(&GetBook { market: MARKET, depth: None }, ReadOptions::CONFIRMED).await.unwrap().value;
    assert!(expected.bids.len() > 1 && !expected.asks.is_empty());
    assert_eq!(book.get_levels(100), expected);
}

#[tokio::test]
async fn topics_select_their_own_events() {
    let fixture = Fixture::start().await;
    let client = fixture.connect_client().await;
    fixture.chain.confirm_block(&[fixture.sign_instruction(1, 0, build_order(11, Side::Sell, 100, 5))]);
    fixture.chain.confirm_block(&[fixture.sign_instruction(2, 0, build_order(22, Side::Buy, 101, 2))]);
    fixture.chain.confirm_block(&[
        fixture.sign_transfer(2, 1, 9),
        fixture.sign_instruction(3, 0, build_order(33, Side::Buy, 100, 3)),
    ]);
    fixture.confirm_empty_blocks(ROOT_DEPTH);
    let read_first_update = async |topic| {
        let notification =
            receive_change(&mut client.subscribe(topic, Commitment::Finalized, Some(0)).await.unwrap()).await;
        (notification.context.height, notification.update)
    };
    for (topic, expected) in [
        (Topic::Trades { market: MARKET }, (2, 22, 2, 3)),
        (Topic::Fills { wallet: WalletId(1) }, (2, 22, 2, 3)),
        (Topic::Fills { wallet: WalletId(3) }, (3, 33, 3, 0)),
    ] {
        let (height, Update::Trades { trades }) = read_first_update(topic).await else {
            panic!("expected trades")
        };
        let [trade] = trades[..] else { panic!("expected one trade") };
        assert_eq!((height, trade.taker_order_id, trade.quantity, trade.maker_remaining), expected);
        assert_eq!((trade.price, trade.maker_order_id, trade.maker_side), (100, 11, Side::Sell));
    }
    // Account 0 is the treasury, which only block receipts credit.
    for (accounts, expected) in [(vec![7, 5], (3, Some(WalletId(2)))), (vec![0], (1, None))] {
        let topic = Topic::Accounts { accounts: accounts.into_iter().map(AccountId).collect() };
        let (height, Update::Transactions { transactions }) = read_first_update(topic).await else {
            panic!("expected transactions")
        };
        assert_eq!(((height, transactions[0].wallet), transactions.len()), (expected, 1));
    }
    assert!(
        matches!(read_first_update(Topic::Blocks).await, (1, Update::Block(block)) if block.timestamp_ms == 1000)
    );
    let unknown_market =
        client.subscribe(Topic::Book { market: MarketId(9) }, Commitment::Confirmed, None).await;
    assert_eq!(unknown_market.err().unwrap().get_code(), Some(ErrorCode::NotFound));
}

#[tokio::test]
async fn order_events_are_complete_and_ordered_across_a_failover() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().rules_version = Some(3);
    let mut first_server = Some(fixture.chain.start_server(build_config()));
    let addresses = [&first_server.as_ref().unwrap().address, &fixture.server.address];
    let client = Client::connect(&addresses, build_options()).await.unwrap();
    let subscribe_to_orders = async |wallet| {
        client.subscribe(Topic::Orders { wallet: WalletId(wallet) }, Commitment::Confirmed, None).await
    };
    assert_eq!(subscribe_to_orders(99).await.err().unwrap().get_code(), Some(ErrorCode::NotFound));
    fixture.chain.confirm_block(&[fixture.sign_instruction(1, 0, build_order(1, Side::Sell, 100, 9))]);
    let (mut subscription, mut orders) = (subscribe_to_orders(1).await.unwrap(), LocalOrders::default());
    orders.apply_update(&receive_change(&mut subscription).await.update).unwrap();

    let market = MARKET;
    let build_bid =
        |client_order_id, price, quantity| Quote { client_order_id, side: Side::Buy, price, quantity };
    let place_bid = |quote, time_in_force| Instruction::PlaceOrder {
        market,
        quote,
        time_in_force,
        self_trade: SelfTrade::CancelResting,
        funding: Funding::Seat,
    };
    let quotes = ShortList::try_from_iter([build_bid(5, 200, 2), build_bid(6, 90, 3)]).unwrap();
    let place_until = |quote, expiry_slot| Instruction::PlaceExpiringOrder {
        market,
        quote,
        time_in_force: TimeInForce::Gtc,
        self_trade: SelfTrade::CancelResting,
        expiry_slot: Slot(expiry_slot),
    };
    // An event is its kind, cause, id, price, quantity and remaining lots.
    let steps = [
        (2, build_order(1, Side::Buy, 101, 2), "maker_fill - 1 100 2 7"),
        (2, build_order(2, Side::Sell, 101, 3), ""),
        (
            1,
            build_order(2, Side::Buy, 102, 5),
            "cancelled self_trade 1 100 7 0, taker_fill - 2 101 3 2, placed - 2 102 2 2",
        ),
        (2, build_order(3, Side::Sell, 110, 1), ""),
        (1, place_bid(build_bid(3, 110, 4), TimeInForce::PostOnly), "discarded would_cross 3 110 4 0"),
        (
            1,
            place_bid(build_bid(4, 111, 4), TimeInForce::Ioc),
            "taker_fill - 4 110 1 3, discarded unfilled 4 111 3 0",
        ),
        (2, build_order(4, Side::Sell, 200, 1), ""),
        (
            1,
            Instruction::ReplaceQuotes { market, quotes },
            "cancelled requested 2 102 2 0, discarded skipped 5 200 2 0, placed - 6 90 3 3",
        ),
        (1, place_bid(build_bid(7, 200, 2), TimeInForce::Fok), "discarded not_filled 7 200 2 0"),
        // This block has slot 25.
        (
            1,
            place_until(build_bid(8, 200, 3), 25),
            "taker_fill - 8 200 1 2, placed - 8 200 2 2, cancelled expired 8 200 2 0",
        ),
        (1, Instruction::ReduceOrder { market, client_order_id: 6, quantity: 1 }, "reduced - 6 90 2 1"),
        (1, Instruction::ScheduleCancel { market, cancel_at_slot: Slot(1) }, "cancelled scheduled 6 90 1 0"),
    ];
    let mut nonces = [0, 1, 0];
    for (index, (wallet, instruction, expected)) in steps.into_iter().enumerate() {
        let transaction = fixture.sign_instruction(wallet as u32, nonces[wallet], instruction);
        nonces[wallet] += 1;
        first_server.take_if(|_| index == 2);
        // The second copy is rejected, and has no event.
        fixture.chain.confirm_block(&[transaction.clone(), transaction]);
        if !expected.is_empty() {
            let update = receive_change(&mut subscription).await.update;
            let format_event = |event: &Value| {
                let names = ["kind", "cause", "clientOrderId", "price", "quantity", "remaining"];
                names.map(|name| event[name].as_str().unwrap_or("-")).join(" ")
            };
            let events = Vec::from_iter(json!(update)["events"].as_array().unwrap().iter().map(format_event));
            assert_eq!(events.join(", "), expected);
            orders.apply_update(&update).unwrap();
            if index == 0 {
                assert!(orders.clone().apply_update(&update).is_err(), "a repeated fill is detected");
            }
        }
        let mut snapshot = LocalOrders::default();
        snapshot
            .apply_update(&receive_change(&mut subscribe_to_orders(1).await.unwrap()).await.update)
            .unwrap();
        assert_eq!(orders, snapshot);
    }
    // The other topics report the expiring order's fill, its expiry and the reduction too.
    let replay_topic = async |topic| client.subscribe(topic, Commitment::Confirmed, Some(0)).await.unwrap();
    let (mut deltas, mut book) = (replay_topic(Topic::Book { market }).await, LocalBook::default());
    while deltas.get_cursor() < subscription.get_cursor() {
        book.apply_update(&receive_change(&mut deltas).await.update).unwrap();
    }
    assert_eq!(book, LocalBook::default());
    // No later block brings a heartbeat, so a replay without events must report its end by itself.
    let mut idle = replay_topic(Topic::Orders { wallet: WalletId(3) }).await;
    while idle.get_cursor() < subscription.get_cursor() {
        assert_eq!(idle.receive_notification().await.unwrap().update, Update::Slot);
    }
    let mut trades = replay_topic(Topic::Trades { market }).await;
    for taker_order_id in ["1", "2", "4", "8"] {
        let notification = receive_change(&mut trades).await;
        assert_eq!(json!(notification.update)["trades"][0]["takerOrderId"], taker_order_id);
        let method = mesa_api::methods::GetBlock { height: Some(notification.context.height) };
        let block = client.read(&method, ReadOptions::CONFIRMED).await;
        assert_eq!(notification.timestamp_ms, Some(block.unwrap().value.timestamp_ms));
    }
}

/// Takes the 64 subscriptions of a connection, reads nothing while they produce about 90 MB, and waits until the
/// server has ended them. Returns the last message that the client then finds on its socket.
async fn stall_consumer(config: RpcConfig) -> Value {
    let fixture = Fixture::start_with(config).await;
    let (mut socket, _) =
        tokio_tungstenite::connect_async(format!("ws://{}", fixture.server.address)).await.unwrap();
    for subscription in 0..65 {
        let params = json!({ "subscription": subscription, "topic": { "type": "accounts", "accounts": [7] }, "commitment": "confirmed" });
        socket
            .send(
                json!({ "jsonrpc": "2.0", "id": 1, "method": "subscribe", "params": params })
                    .to_string()
                    .into(),
            )
            .await
            .unwrap();
        let response: Value =
            serde_json::from_slice(&socket.next().await.unwrap().unwrap().into_data()).unwrap();
        assert_eq!(
            response["error"]["data"]["name"].as_str(),
            (subscription == 64).then_some("limit_exceeded")
        );
    }
    fixture.chain.confirm_block(&Vec::from_iter((0..2000).map(|nonce| fixture.sign_transfer(1, nonce, 1))));
    wait_until(|| fixture.get_usage(mesa_rpc::Resource::Subscriptions) == 0).await;
    let mut last_message = Value::Null;
    while let Some(Ok(frame)) = socket.next().await {
        last_message = serde_json::from_slice(&frame.into_data()).unwrap_or(last_message);
    }
    last_message
}

#[tokio::test]
async fn consumer_that_accepts_no_write_is_disconnected() {
    let last_message =
        stall_consumer(RpcConfig { write_timeout: Duration::from_millis(500), ..build_config() }).await;
    assert_ne!(last_message["method"], Value::Null);
}

#[tokio::test]
async fn consumer_with_an_overflowing_backlog_is_told_why() {
    let last_message = stall_consumer(RpcConfig { response_memory_bytes: 1 << 20, ..build_config() }).await;
    assert_eq!(last_message["params"]["error"]["data"]["name"], "slow_consumer");
}
