//! Frozen accounts and seats.

use mesa_differential::{get_account, make_assets_freezable};
use mesa_types::Code::{Applied, Frozen, NotAuthorized};
use mesa_types::{AssetId, Instruction, Side, Slot, WalletId};

use crate::support::*;

#[test]
fn a_frozen_account_neither_sends_nor_receives_and_its_holds_can_only_be_voided() {
    let pair = &mut start_pair(|tables| {
        tables.assets[1].is_freezable = 1;
        add_holds(tables, 2, Slot(100));
    });
    let (from, to) = (get_account(1, 1), get_account(2, 1));
    let freeze = |asset, is_frozen| Instruction::FreezeAccount {
        asset: AssetId(asset),
        account: get_account(1, asset),
        is_frozen,
    };
    let capture = || Instruction::CaptureHold { from, to, hold_id: 0, amount: 1 };
    assert_codes(
        pair,
        [
            (0, freeze(2, true), NotAuthorized),
            (0, freeze(1, true), Applied),
            (1, freeze(1, false), NotAuthorized),
            (1, build_transfer(1, 2, 1), Frozen),
            (2, build_transfer(2, 1, 1), Frozen),
            (1, build_transfer(1, 2, 2), Applied),
            (1, build_hold(1, 100).1, Frozen),
            (1, Instruction::Deposit { market: MARKET, account: from, amount: 1 }, Frozen),
            (2, capture(), Frozen),
            (2, Instruction::VoidHold { from, to, hold_id: 1 }, Applied),
            (0, freeze(1, false), Applied),
            (2, capture(), Applied),
        ],
    );
}

#[test]
fn a_frozen_seat_loses_its_orders_and_withdraws_only_the_other_asset() {
    let pair = &mut start_pair(|tables| {
        make_assets_freezable(tables);
        add_seats(tables, &[1, 2]);
    });
    let freeze = |is_frozen| Instruction::FreezeSeat {
        asset: AssetId(1),
        market: MARKET,
        wallet: WalletId(1),
        is_frozen,
    };
    let withdraw =
        |asset| Instruction::Withdraw { market: MARKET, account: get_account(1, asset), amount: 1 };
    let executed = assert_codes(
        pair,
        [
            (0, freeze(true), Applied),
            (1, build_order(5, Side::Buy, 1), Frozen),
            (1, build_replace([build_quote(5, Side::Sell, 200, 1)]), Frozen),
            (1, build_replace([]), Applied),
            (1, withdraw(1), Frozen),
            (1, withdraw(0), Applied),
            (0, freeze(false), Applied),
            (1, withdraw(1), Applied),
        ],
    );
    assert_eq!(describe_order_events(&executed, 0), ["cancelled 1/0 1@100", "cancelled 1/1 1@100"]);
}
