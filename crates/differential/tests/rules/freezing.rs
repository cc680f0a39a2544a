//! Frozen accounts and seats.

use std::collections::HashSet;

use mesa_differential::{get_account, get_key, make_assets_freezable};
use mesa_types::Code::{Applied, Frozen, InvalidKey, NotAuthorized, SeatSuspended, UnauthorizedKey};
use mesa_types::{
    AssetId, Event, FIRST_TRADE_NONCE, Funding, Instruction, MarketId, SelfTrade, Side, Slot, TimeInForce,
    WalletId,
};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::guardians::build_guardians;
use crate::support::*;
use crate::trade_keys::{TRADER, build_grant, build_revocation, execute_bodies};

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

/// Starts with markets 0, 2 and 3 of asset 1, in which wallet 1 has `order_counts` asks.
fn start_with_three_markets(order_counts: [u16; 3]) -> mesa_differential::ExecutorPair {
    start_pair(|tables| {
        make_assets_freezable(tables);
        let empty_market = tables.markets[0].clone();
        for order_count in &order_counts[1..] {
            add_seats(tables, &[0, *order_count, 0]);
            let market = std::mem::replace(&mut tables.markets[0], empty_market.clone());
            tables.markets.push(market);
        }
        add_seats(tables, &[0, order_counts[0], 0]);
    })
}

fn build_wallet_freeze(is_frozen: bool) -> Instruction {
    Instruction::FreezeWallet { asset: AssetId(1), account: get_account(1, 1), is_frozen }
}

fn build_purchase(market: u32) -> Instruction {
    Instruction::PlaceOrder {
        market: MarketId(market),
        quote: build_quote(0, Side::Buy, ASK_PRICE, 1),
        time_in_force: TimeInForce::Ioc,
        self_trade: SelfTrade::CancelResting,
        funding: Funding::Seat,
    }
}

#[test]
fn a_wallet_freeze_reaches_the_account_and_every_seat_at_one_point_of_the_block() {
    let pair = &mut start_with_three_markets([1, 0, 3]);
    let withdraw =
        |market| Instruction::Withdraw { market: MarketId(market), account: get_account(1, 1), amount: 1 };
    // The purchases share no declared resource with the freeze.
    let executed = assert_codes(
        pair,
        [
            (2, build_purchase(3), Applied),
            (0, build_wallet_freeze(true), Applied),
            (2, build_purchase(3), Applied),
        ],
    );
    assert_eq!(describe_order_events(&executed, 0), ["filled 1/0 1@100"]);
    assert_eq!(
        describe_order_events(&executed, 1),
        ["cancelled 1/0 1@100", "cancelled 1/1 1@100", "cancelled 1/2 1@100"]
    );
    assert_eq!([1, 2].map(|index| count_events(&executed, index)), [2 + 3 + 3, 1]);
    assert_codes(
        pair,
        [
            (1, build_wallet_freeze(false), NotAuthorized),
            (1, build_transfer(1, 2, 1), Frozen),
            (1, build_purchase(0), Frozen),
            (1, build_purchase(2), Frozen),
            (0, build_wallet_freeze(false), Applied),
            (1, withdraw(0), Applied),
            (1, withdraw(2), Applied),
            (1, withdraw(3), Applied),
        ],
    );
}

#[test]
fn a_wallet_freeze_suspends_the_seats_that_follow_its_first_4096_cancellations() {
    for (first_count, cancelled_count, resume_code) in
        [(4_095, 4_098, Applied), (4_096, 4_096, SeatSuspended)]
    {
        let pair = &mut start_with_three_markets([first_count, 0, 3]);
        let resume = Instruction::ScheduleCancel { market: MarketId(3), cancel_at_slot: Slot(0) };
        let executed = assert_codes(
            pair,
            [
                (0, build_wallet_freeze(true), Applied),
                (1, resume, resume_code),
                (2, build_purchase(3), Applied),
            ],
        );
        assert_eq!(describe_order_events(&executed, 0).len(), cancelled_count);
        assert!(
            !executed.receipts.get(2).unwrap().iter_events().any(|event| matches!(event, Event::Fill { .. }))
        );
        let seats = [0, 2, 3].map(|market| pair.chain.tables.markets[market].seats[1]);
        assert_eq!(seats.map(|seat| (seat.is_frozen(), seat.get_order_count())), [(true, 0); 3]);
        assert_eq!(
            seats.map(|seat| seat.is_cancel_due(pair.chain.get_clock())),
            [false, false, resume_code == SeatSuspended]
        );
        pair.restart_executors();
    }
}

#[test]
fn a_frozen_seat_keeps_its_stale_orders_until_a_block_receipt_has_room() {
    let pair = &mut start_pair(|tables| {
        make_assets_freezable(tables);
        let empty_market = tables.markets[0].clone();
        for _ in 0..5 {
            add_seats(tables, &[0, 20_000, 0]);
            let market = std::mem::replace(&mut tables.markets[0], empty_market.clone());
            tables.markets.push(market);
        }
    });
    let executed = assert_codes(pair, [(0, build_wallet_freeze(true), Applied)]);
    assert_eq!([0, 1].map(|index| describe_order_events(&executed, index).len()), [20_000, 60_000]);
    pair.restart_executors();
    let executed = assert_codes(pair, [(2, build_purchase(6), Applied)]);
    assert!(describe_order_events(&executed, 0).iter().all(|event| event.starts_with("expired")));
    assert_eq!(pair.chain.tables.markets[6].seats[1].get_order_count(), 0);
}

/// The auditor executes each block serially, and the pair compares the results.
#[test]
fn parallel_execution_agrees_on_any_order_of_freezes_key_changes_and_trades() {
    let pair = &mut start_with_three_markets([4_096, 2, 3]);
    assert_eq!(execute_signed(pair, &[2], None, build_guardians(&[3], 1, false)), Applied);
    assert_codes(pair, [(1, build_grant(TRADER), Applied), (2, build_grant(TRADER), Applied)]);
    let (market, client_order_id) = (MarketId(3), 1);
    let deposit = Instruction::Deposit { market: MarketId(1), account: get_account(1, 2), amount: 1 };
    let new_market = Instruction::CreateMarket {
        base_asset: AssetId(1),
        quote_asset: AssetId(0),
        tick_size: 1,
        lot_size: 1,
    };
    // Each has the sender, the index of its key, and whether it takes a trade nonce.
    let mut cases = vec![
        (0, 0, false, build_wallet_freeze(true)),
        (0, 0, false, build_wallet_freeze(true)),
        (0, 0, false, build_wallet_freeze(false)),
        (0, 0, false, new_market),
        (1, 1, false, deposit),
        (1, 1, false, Instruction::Deposit { market: MarketId(4), account: get_account(1, 0), amount: 1 }),
        (1, 1, false, build_revocation(TRADER)),
        (1, TRADER, true, build_purchase(3)),
        (1, TRADER, true, Instruction::CancelOrder { market, client_order_id }),
        (1, TRADER, true, Instruction::ScheduleCancel { market, cancel_at_slot: Slot(0) }),
        (2, TRADER, true, build_purchase(0)),
        (2, TRADER, true, build_purchase(2)),
        (3, 3, false, Instruction::RecoverWallet { wallet: WalletId(2), key: get_key(2) }),
        (4, 4, false, build_grant(TRADER)),
        (4, TRADER, true, Instruction::Noop),
        (5, 5, true, build_revocation(TRADER)),
        (6, 6, false, Instruction::SetTradeKey { key: get_key(TRADER) }),
        (6, 6, true, build_revocation(TRADER)),
        (7, 7, false, build_transfer(7, 9, 1)),
    ];
    let (parent, mut random, mut codes) = (pair.chain.clone(), StdRng::seed_from_u64(0), HashSet::new());
    for _ in 0..200 {
        cases.shuffle(&mut random);
        let mut nonces =
            Vec::from_iter(parent.tables.wallets.iter().map(|wallet| [wallet.nonce, FIRST_TRADE_NONCE]));
        let bodies =
            Vec::from_iter(cases.iter().cloned().map(|(sender, key_index, is_trade, instruction)| {
                let nonce = &mut nonces[sender as usize][usize::from(is_trade)];
                *nonce += 1;
                (key_index, parent.build_body(sender, *nonce - 1, instruction))
            }));
        codes.extend(execute_bodies(pair, &bodies));
        assert!(pair.report.is_parallel);
        pair.roll_back_to(parent.clone());
    }
    let expected = HashSet::from([Applied, Frozen, InvalidKey, SeatSuspended, UnauthorizedKey]);
    assert!(codes.is_superset(&expected), "{codes:?}");
}
