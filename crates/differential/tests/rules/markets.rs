//! Repricing, suspension and eviction.

use mesa_differential::{Profile, Scenario, Signing};
use mesa_types::Side::{Buy, Sell};
use mesa_types::state::StateTables;
use mesa_types::{Code, TimeInForce};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::*;

#[test]
fn a_reprice_cancels_the_stale_orders_and_skips_the_quotes_that_cannot_rest() {
    let mut pair = start_pair(|tables| add_seats(tables, &[1, 0]));
    pair.execute_instructions([(
        1,
        build_replace([build_quote(1, Buy, 97, 5), build_quote(2, Sell, 99, 5)]),
    )]);
    let reprice = build_replace([
        build_quote(1, Buy, 100, 5),
        build_quote(2, Sell, 110, 5),
        build_quote(3, Sell, 111, SEAT_FUNDS - 4),
    ]);
    let executed = pair.execute_instructions([(1, reprice)]);
    assert_eq!(
        (list_codes(&executed), get_receipt_index(&executed, 0)),
        (vec![Code::Applied], Code::WouldCross as u16)
    );
    assert_eq!(
        describe_order_events(&executed, 0),
        [
            "cancelled 1/1 5@97",
            "cancelled 1/2 5@99",
            "cancelled 1/1 0@100",
            "placed 1/2 5@110",
            "cancelled 1/3 0@111"
        ]
    );
}

#[test]
fn an_unchanged_quote_keeps_its_time_priority_and_a_changed_one_loses_it() {
    for (quantity, expected_fill) in [(1, "filled 0/0 1@100"), (2, "filled 1/0 1@100")] {
        let mut pair = start_pair(|tables| add_seats(tables, &[1, 1, 0]));
        let replace = build_replace([build_quote(0, Sell, ASK_PRICE, quantity)]);
        let executed = pair.execute_instructions([(0, replace), (2, build_order(0, Buy, 1))]);
        assert_eq!(describe_order_events(&executed, 0).is_empty(), quantity == 1);
        assert_eq!(describe_order_events(&executed, 1), [expected_fill]);
    }
}

#[test]
fn a_backlog_of_crossing_reprices_pays_for_the_resting_orders_once() {
    let mut pair = start_pair(|tables| {
        add_seats(tables, &[20_000, 1]);
        tables.global.block_cost_limit = 2 * 25 * 20_000;
    });
    let executed =
        pair.execute_instructions(vec![(0, build_replace([build_quote(0, Buy, ASK_PRICE, 1)])); 1_000]);
    assert_eq!(list_codes(&executed), [Code::Applied; 1_000]);
    assert_eq!([0, 1].map(|index| count_events(&executed, index)), [20_002, 2]);
}

#[test]
fn no_order_rests_after_a_scheduled_cancel_until_the_maker_sets_a_later_slot() {
    for later_slot in [0, 100] {
        let mut pair = start_pair(|tables| add_seats(tables, &[1, 1]));
        let executed = pair.execute_instructions([(0, build_schedule_cancel(4))]);
        assert_eq!(describe_order_events(&executed, 1), ["cancelled 0/0 1@100"]);
        pair.restart_executors();

        let replace = build_replace([build_quote(0, Sell, ASK_PRICE, 1)]);
        let taker = build_placement(build_quote(0, Buy, ASK_PRICE, 1), TimeInForce::Ioc);
        let in_flight = [build_schedule_cancel(5), replace.clone(), build_order(1, Sell, 1), taker];
        let executed = pair.execute_instructions(in_flight.map(|instruction| (0, instruction)));
        assert_eq!(list_codes(&executed), [Code::Applied, Code::Applied, Code::SeatSuspended, Code::Applied]);
        assert_eq!(get_receipt_index(&executed, 1), Code::SeatSuspended as u16);
        assert_eq!(describe_order_events(&executed, 1), ["cancelled 0/0 0@100"]);
        assert_eq!(describe_order_events(&executed, 3), ["filled 1/0 1@100"]);

        let executed = pair.execute_instructions([(0, build_schedule_cancel(later_slot)), (0, replace)]);
        assert_eq!(describe_order_events(&executed, 1), ["placed 0/0 1@100"]);
        assert_eq!(pair.chain.tables.markets[0].seats[0].get_order_count(), 1);
    }
}

#[test]
fn a_full_market_evicts_the_last_order_of_its_longer_side() {
    let mut pair = start_pair(fill_market);
    let place = |id, side, price| (14, build_placement(build_quote(id, side, price, 1), TimeInForce::Gtc));
    let executed = pair.execute_instructions([
        place(0, Sell, 100),
        place(1, Sell, 99),
        place(2, Buy, 1),
        (15, build_replace([build_quote(0, Sell, 101, 1), build_quote(1, Buy, 2, 1)])),
        (15, build_placement(build_quote(2, Buy, 99, 2), TimeInForce::Gtc)),
    ]);
    assert_eq!(list_codes(&executed), [&[Code::LimitExceeded][..], &[Code::Applied; 4]].concat());
    assert_eq!(get_receipt_index(&executed, 3), Code::LimitExceeded as u16);
    let expected: [&[&str]; 4] = [
        &["cancelled 13/19999 1@100", "placed 14/1 1@99"],
        &["cancelled 13/19998 1@100", "placed 14/2 1@1"],
        &["cancelled 15/0 0@101", "cancelled 13/19997 1@100", "placed 15/1 1@2"],
        &["filled 14/1 1@99", "placed 15/2 1@99"],
    ];
    assert_eq!([1, 2, 3, 4].map(|index| describe_order_events(&executed, index)), expected);
    assert_eq!(pair.chain.tables.markets[0].orders.len(), 250_000);
}

#[test]
fn a_full_market_with_equal_sides_evicts_from_the_side_of_the_quote() {
    let mut pair = start_pair(|tables| {
        fill_market(tables);
        let book = &mut tables.markets[0];
        for order in &mut book.orders[125_000..] {
            (order.side_field, order.price) = (Buy as u8, 1);
            let seat = &mut book.seats[order.seat as usize];
            (seat.base_locked, seat.base_free) = (seat.base_locked - 1, seat.base_free + 1);
            (seat.quote_locked, seat.quote_free) = (seat.quote_locked + 1, seat.quote_free - 1);
        }
    });
    let quotes = [build_quote(0, Buy, 1, 1), build_quote(1, Buy, 2, 1), build_quote(2, Sell, 99, 1)];
    assert_eq!(
        describe_order_events(&pair.execute_instructions([(14, build_replace(quotes))]), 0),
        [
            "cancelled 14/0 0@1",
            "cancelled 13/19999 1@1",
            "placed 14/1 1@2",
            "cancelled 7/14999 1@100",
            "placed 14/2 1@99"
        ]
    );
}

#[test]
fn executors_agree_on_random_blocks_in_a_full_market() {
    let profile = Profile {
        wallet_count: 40,
        max_entry_count: 300,
        error_rate: 1,
        block_cost_limit: u64::MAX,
        signing: Signing::Simulated,
    };
    let configure_genesis = |tables: &mut StateTables| {
        add_seats(tables, &[&[0; 20][..], &[20_000; 12], &[10_000]].concat());
        // These wallets can send nothing, so the market stays full.
        tables.wallets[20..].iter_mut().for_each(|wallet| wallet.nonce = u64::MAX);
        // Random buy orders do not reach this price, and random sell orders are on both sides of it.
        tables.markets[0].orders.iter_mut().for_each(|order| order.price = 105);
    };
    let scenario = Scenario { profile, block_count: 30, activation_height: 3, configure_genesis };
    let counts = scenario.run_history(&mut StdRng::seed_from_u64(0));
    assert!(counts[&Code::LimitExceeded] > 10, "{counts:?}");
}
