//! Markets that accept only cancellations.

use mesa_differential::get_account;
use mesa_types::{Code, Instruction, MarketId, Side};

use crate::support::*;

fn build_status(is_cancel_only: bool) -> Instruction {
    Instruction::SetMarketStatus { market: MARKET, is_cancel_only }
}

#[test]
fn a_cancel_only_market_keeps_and_cancels_orders_but_places_none() {
    let mut pair = start_pair(|tables| add_seats(tables, &[0, 3, 0]));
    assert_codes(
        &mut pair,
        [
            (1, build_status(true), Code::NotAuthorized),
            (
                1,
                Instruction::SetMarketStatus { market: MarketId(9), is_cancel_only: true },
                Code::UnknownMarket,
            ),
            (0, build_status(true), Code::Applied),
        ],
    );
    pair.restart_executors();
    let executed = assert_codes(
        &mut pair,
        [
            (2, build_order(7, Side::Buy, 1), Code::CancelOnly),
            (2, build_order(7, Side::Buy, 0), Code::CancelOnly),
            (1, Instruction::CancelOrder { market: MARKET, client_order_id: 2 }, Code::Applied),
            (1, build_replace([0, 8].map(|id| build_quote(id, Side::Sell, ASK_PRICE, 1))), Code::Applied),
            (
                1,
                Instruction::Withdraw { market: MARKET, account: get_account(1, 1), amount: 1 },
                Code::Applied,
            ),
        ],
    );
    assert_eq!(describe_order_events(&executed, 3), ["cancelled 1/1 1@100", "cancelled 1/8 0@100"]);
    assert_eq!(get_receipt_index(&executed, 3), Code::CancelOnly as u16);

    let parent = pair.chain.clone();
    assert_codes(&mut pair, [(0, build_status(false), Code::Applied)]);
    pair.roll_back_to(parent);
    let order = build_order(7, Side::Buy, 1);
    let executed = assert_codes(
        &mut pair,
        [
            (2, order.clone(), Code::CancelOnly),
            (0, build_status(false), Code::Applied),
            (2, order, Code::Applied),
        ],
    );
    assert_eq!(describe_order_events(&executed, 2), ["filled 1/0 1@100"]);
}
