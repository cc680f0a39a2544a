//! The rules that only version 1 has.

use mesa_types::{Code, Instruction, Side, Slot};

use crate::support::*;

fn build_equal_quotes(quote_count: u64, side: Side) -> Instruction {
    build_replace((0..quote_count).map(|client_order_id| build_quote(client_order_id, side, ASK_PRICE, 1)))
}

#[test]
fn a_market_holds_250_000_orders() {
    let mut pair =
        start_pair_under(1, |tables| add_seats(tables, &[&[30, 9_969][..], &[20_000; 12]].concat()));
    let executed = pair.execute_instructions([
        (0, build_equal_quotes(32, Side::Sell)),
        (0, build_equal_quotes(31, Side::Sell)),
        (1, build_order(20_000, Side::Sell, 1)),
    ]);
    assert_eq!(list_codes(&executed), [Code::LimitExceeded, Code::Applied, Code::LimitExceeded]);
    assert_eq!(executed.receipts.get(0).unwrap().get_index(), 31);
    assert_eq!(executed.delta.markets[0].orders.0.len(), 31, "the delta lists only the changed orders");
}

#[test]
fn a_crossing_replace_costs_its_resting_orders() {
    let mut pair = start_pair_under(1, |tables| {
        add_seats(tables, &[20_000, 1]);
        tables.global.block_cost_limit = 2 * 25 * 20_000;
    });
    let executed = pair.execute_instructions(vec![(0, build_equal_quotes(1, Side::Buy)); 3]);
    assert_eq!(list_codes(&executed), [Code::WouldCross, Code::WouldCross, Code::BlockCostExceeded]);
}

#[test]
fn the_ledger_holds_4_194_304_live_holds_under_both_versions() {
    let mut pair = start_pair_under(1, |tables| add_holds(tables, (1 << 22) - 2, Slot(u64::MAX)));
    assert_eq!(list_codes(&pair.execute_instructions([build_hold(1, u64::MAX)])), [Code::Applied]);
    let parent = pair.chain.clone();
    for rules_version in [1, 2] {
        pair.chain.rules_version = rules_version;
        let executed = pair.execute_instructions([build_hold(3, 100), build_hold(3, 100)]);
        assert_eq!(list_codes(&executed), [Code::Applied, Code::LimitExceeded]);
        pair.roll_back_to(parent.clone());
    }
}

#[test]
fn a_scheduled_cancel_fires_once_and_one_that_is_pending_at_the_activation_suspends() {
    let mut pair = start_pair_under(1, |tables| add_seats(tables, &[1, 1]));
    pair.execute_instructions([(0, build_schedule_cancel(4)), (1, build_schedule_cancel(5))]);
    pair.chain.rules_version = 2;
    let executed = pair.execute_instructions([0, 1].map(|wallet| (wallet, build_order(7, Side::Sell, 1))));
    assert_eq!(list_codes(&executed), [Code::Applied, Code::SeatSuspended]);
    assert_eq!(describe_order_events(&executed, 2), ["cancelled 1/0 1@100"]);
}
