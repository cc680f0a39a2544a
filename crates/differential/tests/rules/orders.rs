//! Order reduction, fill-or-kill and expiry.

use mesa_types::Code::{Applied, InvalidParameter, NotFilled, OrderExpired};
use mesa_types::{Instruction, SelfTrade, Side, Slot, TimeInForce};

use crate::support::*;

fn build_fill_or_kill(quantity: u64) -> Instruction {
    build_placement(build_quote(0, Side::Buy, ASK_PRICE, quantity), TimeInForce::Fok)
}

pub fn build_expiring_ask(client_order_id: u64, expiry_slot: u64) -> Instruction {
    Instruction::PlaceExpiringOrder {
        market: MARKET,
        quote: build_quote(client_order_id, Side::Sell, ASK_PRICE, 1),
        time_in_force: TimeInForce::Gtc,
        self_trade: SelfTrade::CancelResting,
        expiry_slot: Slot(expiry_slot),
    }
}

#[test]
fn a_reduced_order_keeps_its_priority_and_never_grows() {
    let pair = &mut start_pair(|tables| add_seats(tables, &[0; 3]));
    let reduce = |quantity| Instruction::ReduceOrder { market: MARKET, client_order_id: 7, quantity };
    let executed = assert_codes(
        pair,
        [
            (0, build_order(7, Side::Sell, 10), Applied),
            (1, build_order(8, Side::Sell, 10), Applied),
            (0, reduce(3), Applied),
            (0, reduce(5), Applied),
            (2, build_order(9, Side::Buy, 4), Applied),
        ],
    );
    assert_eq!(describe_order_events(&executed, 2), ["reduced 0/7 7@100"]);
    assert_eq!(describe_order_events(&executed, 4), ["filled 0/7 3@100", "filled 1/8 1@100"]);
}

#[test]
fn a_fill_or_kill_order_fills_completely_from_at_most_256_orders() {
    let pair = &mut start_pair(|tables| add_seats(tables, &[300, 0]));
    let cases = [(257, NotFilled), (256, Applied), (45, NotFilled), (44, Applied)];
    assert_codes(pair, cases.map(|(quantity, code)| (1, build_fill_or_kill(quantity), code)));
    assert_eq!(pair.chain.tables.markets[0].seats[1].base_free, SEAT_FUNDS + 300);
}

#[test]
fn an_order_is_not_filled_after_its_expiry_slot_even_if_that_had_no_block() {
    let pair = &mut start_pair(|tables| add_seats(tables, &[0; 2]));
    let cases = [(3, OrderExpired), (1 << 56, InvalidParameter), (4, Applied), (9, Applied), (10, Applied)];
    let executed = assert_codes(pair, cases.map(|(slot, code)| (0, build_expiring_ask(slot, slot), code)));
    assert_eq!(describe_order_events(&executed, 5), ["expired 0/4 1@100"]);
    pair.restart_executors();
    pair.chain.slot = Slot(9);
    let executed =
        assert_codes(pair, [(1, build_fill_or_kill(2), NotFilled), (1, build_fill_or_kill(1), Applied)]);
    assert_eq!(describe_order_events(&executed, 1), ["expired 0/9 1@100", "filled 0/10 1@100"]);
}

#[test]
fn a_block_expires_at_most_50_000_orders() {
    let mut pair = start_pair(|tables| {
        add_seats(tables, &[20_000, 20_000, 10_001]);
        tables.markets[0]
            .orders
            .iter_mut()
            .for_each(|order| order.set_expiry(Some(mesa_types::Expiry::Slot(Slot(4)))));
    });
    assert_eq!([(); 3].map(|()| count_events(&pair.execute_instructions([]), 0)), [50_000, 1, 0]);
}
