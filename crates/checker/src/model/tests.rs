//! The stale orders of rules version 4, which a recorded workload reaches only by chance.

use mesa_types::{Funding, Quote, SelfTrade, Side, TimeInForce};
use serde_json::json;

use super::*;

const SELLER: WalletId = WalletId(1);
const BUYER: WalletId = WalletId(2);
const DEADLINE_SLOT: Slot = Slot(10);
const NEXT_SLOT: Slot = Slot(11);
const BUY: Quote = Quote { client_order_id: 1, side: Side::Buy, price: 5, quantity: 1 };

fn build_order(quote: Quote, time_in_force: TimeInForce, expiry_slot: Option<Slot>) -> NewOrder {
    NewOrder {
        quote,
        time_in_force,
        self_trade: SelfTrade::CancelResting,
        funding: Funding::Seat,
        expiry_slot,
    }
}

/// `SELLER` has an order that `BUY` crosses. `DEADLINE_SLOT` is its expiry slot, or else its seat's `cancel_at_slot`.
fn create_state(rules_version: u8, is_expiring: bool) -> State {
    let accounts = [1, 2].map(|id| json!({"id": id, "wallet": id, "asset": id, "balance": "9", "held": "0"}));
    let market = json!({"id": 0, "baseAsset": 1, "quoteAsset": 2, "tickSize": "1", "lotSize": "1"});
    let mut state = State {
        accounts: serde_json::from_value(json!(accounts)).unwrap(),
        nonces: BTreeMap::new(),
        trade_nonces: BTreeMap::new(),
        granting_wallets: Default::default(),
        trade_keys: BTreeMap::new(),
        replaced_keys: BTreeMap::new(),
        policies: BTreeMap::new(),
        order_updates: Vec::new(),
        holds: Vec::new(),
        book: OrderBook::default(),
        rules_version,
        height: 0,
        payment_logs: BTreeMap::new(),
        market: serde_json::from_value(market).unwrap(),
        min_fee: 1,
        freezing_issuer: None,
        transaction_id: TransactionId::ZERO,
        events: Vec::new(),
    };
    state.deposit_funds(SELLER, AccountId(1), 9).unwrap();
    state.deposit_funds(BUYER, AccountId(2), 9).unwrap();
    let sell = Quote { side: Side::Sell, ..BUY };
    let order = build_order(sell, TimeInForce::Gtc, is_expiring.then_some(DEADLINE_SLOT));
    state.place_order(SELLER, order, Slot(1)).unwrap();
    if !is_expiring {
        state.schedule_cancel(SELLER, DEADLINE_SLOT, Slot(1)).unwrap();
    }
    State { events: Vec::new(), order_updates: Vec::new(), ..state }
}

#[test]
fn taker_expires_the_order_of_a_suspended_seat() {
    let run_taker = |version| {
        let mut state = create_state(version, false);
        state.place_order(BUYER, build_order(BUY, TimeInForce::Ioc, None), DEADLINE_SLOT).unwrap();
        state.events
    };
    assert!(matches!(run_taker(3)[..], [EventInfo::Fill { .. }]));
    assert!(matches!(run_taker(4)[..], [EventInfo::OrderExpired(_)]));
}

#[test]
fn makers_remove_stale_orders() {
    let order = build_order(BUY, TimeInForce::PostOnly, None);
    for is_expiring in [false, true] {
        for (version, slot) in [(3, NEXT_SLOT), (4, Slot(9))] {
            let mut state = create_state(version, is_expiring);
            assert_eq!(state.place_order(BUYER, order, slot), Err(Code::WouldCross));
            assert_eq!(state.replace_changed_quotes(BUYER, &[BUY], slot).ok(), Some(Code::WouldCross as u16));
        }
        let mut state = create_state(4, is_expiring);
        state.place_order(BUYER, order, NEXT_SLOT).unwrap();
        assert!(matches!(state.events[..], [EventInfo::OrderExpired(_), EventInfo::OrderPlaced(_)]));

        let mut state = create_state(4, is_expiring);
        assert_eq!(state.replace_changed_quotes(BUYER, &[BUY], NEXT_SLOT).ok(), Some(0));
        assert!(matches!(state.events[..], [EventInfo::OrderCancelled(_), EventInfo::OrderPlaced(_)]));
        assert_eq!(json!(state.order_updates[0].1.cause), "expired");
    }
}

#[test]
fn post_only_order_crosses_at_most_16_stale_orders_from_version_6() {
    for (version, stale_count, expected) in
        [(5, 17, Ok(())), (6, 16, Ok(())), (6, 17, Err(Code::LimitExceeded))]
    {
        let mut state = create_state(version, true);
        state.accounts[0].balance += stale_count;
        state.deposit_funds(SELLER, AccountId(1), stale_count).unwrap();
        for client_order_id in 2..=stale_count {
            let sell = Quote { client_order_id, side: Side::Sell, ..BUY };
            state
                .place_order(SELLER, build_order(sell, TimeInForce::Gtc, Some(DEADLINE_SLOT)), Slot(1))
                .unwrap();
        }
        assert_eq!(
            state.place_order(BUYER, build_order(BUY, TimeInForce::PostOnly, None), NEXT_SLOT),
            expected
        );
    }
}

#[test]
fn the_model_implements_the_latest_rules_version() {
    assert_eq!(MAX_MODEL_RULES_VERSION, mesa_types::block::LATEST_RULES_VERSION);
}

#[test]
fn suspension_ends_only_while_the_seat_has_no_order() {
    assert_eq!(create_state(3, false).schedule_cancel(SELLER, Slot(0), DEADLINE_SLOT), Ok(()));
    let mut state = create_state(4, false);
    assert_eq!(state.schedule_cancel(SELLER, Slot(0), DEADLINE_SLOT), Err(Code::SeatSuspended));
    state.end_block(DEADLINE_SLOT);
    assert_eq!(state.schedule_cancel(SELLER, Slot(0), NEXT_SLOT), Ok(()));
}
