//! The limits that every rules version has, at their boundaries.

use mesa_differential::{INITIAL_BALANCE, Signing, get_account, get_key};
use mesa_executor::Strategy;
use mesa_types::{
    AssetId, Code, Instruction, Leg, Reference, ShortList, Side, Slot, TransactionBody, WalletId,
};

use crate::support::*;

#[test]
fn a_seat_holds_20_000_orders() {
    let mut pair = start_pair(|tables| add_seats(tables, &[19_999]));
    let executed = pair.execute_instructions([20_000, 20_001].map(|id| (0, build_order(id, Side::Sell, 1))));
    assert_eq!(list_codes(&executed), [Code::Applied, Code::LimitExceeded]);
}

#[test]
fn an_order_fills_4_096_times_and_rests_only_if_nothing_more_crosses() {
    for (resting_count, expected_taker_order_count) in [(4_096, 1), (4_097, 0)] {
        let mut pair = start_pair(|tables| add_seats(tables, &[resting_count, 0]));
        let genesis = pair.chain.clone();
        let executed = pair.execute_instructions([(1, build_order(0, Side::Buy, 5_000))]);
        assert_eq!(count_events(&executed, 0), 1 + 4_096 + expected_taker_order_count as usize);
        let taker = pair.chain.tables.markets[0].seats[1];
        assert_eq!(
            (taker.base_free, taker.get_order_count()),
            (SEAT_FUNDS + 4_096, expected_taker_order_count)
        );
        pair.roll_back_to(genesis);
    }
}

#[test]
fn entries_after_the_cost_limit_are_rejected() {
    // A noop has 133 bytes, one signature and one fee event.
    const NOOP_COST: u64 = 133 + 100 + 25;
    for (limit, expected_applied_count) in
        [(300 * NOOP_COST, 300), (300 * NOOP_COST + 1, 301), (1, 1), (0, 0)]
    {
        let mut pair = start_pair(|tables| tables.global.block_cost_limit = limit);
        let executed = pair.execute_instructions((0..400).map(|index| (index % 40, Instruction::Noop)));
        let mut expected = vec![Code::Applied; expected_applied_count];
        expected.resize(400, Code::BlockCostExceeded);
        assert_eq!(list_codes(&executed), expected, "limit {limit}");
    }
}

#[test]
fn a_block_closes_4_096_expired_holds() {
    let mut pair = start_pair(|tables| add_holds(tables, 4_097, Slot(4)));
    assert_eq!([(); 3].map(|()| count_events(&pair.execute_instructions([]), 0)), [4_096, 1, 0]);
}

#[test]
fn scheduled_cancels_stop_at_50_000_events() {
    for (third_order_count, expected_event_counts) in [(9_999, [50_004, 0]), (10_000, [50_000, 5])] {
        let mut pair = start_pair(|tables| {
            add_seats(tables, &[20_000, 20_000, third_order_count, 5]);
            tables.markets[0]
                .seats
                .iter_mut()
                .for_each(|seat| seat.set_scheduled_cancel(Some(mesa_types::Expiry::Slot(Slot(4)))));
        });
        assert_eq!([(); 2].map(|()| count_events(&pair.execute_instructions([]), 0)), expected_event_counts);
    }
}

#[test]
fn the_registry_holds_1_024_assets_and_1_024_markets() {
    let create_asset = Instruction::CreateAsset { issuer: WalletId(1), decimals: 18, symbol: [b'Z'; 16] };
    let create_market = Instruction::CreateMarket {
        base_asset: AssetId(0),
        quote_asset: AssetId(1),
        tick_size: 1,
        lot_size: 1,
    };
    for (instruction, existing_count) in [(create_asset, 3), (create_market, 2)] {
        let mut pair = start_pair(|_| {});
        let genesis = pair.chain.clone();
        let codes = list_codes(&pair.execute_instructions(vec![(0, instruction); 1_025 - existing_count]));
        assert_eq!(codes, [vec![Code::Applied; 1_024 - existing_count], vec![Code::LimitExceeded]].concat());
        pair.roll_back_to(genesis);
    }
}

#[test]
fn a_settlement_has_64_legs_and_32_signers_and_is_atomic() {
    for (last_amount, expected_code, expected_event_count) in
        [(1, Code::Applied, 129), (INITIAL_BALANCE, Code::InsufficientFunds, 1)]
    {
        let mut pair = start_pair(|_| {});
        let legs = (0..64).map(|index| Leg {
            from: get_account(index % 32, 1),
            to: get_account(39, 1),
            amount: if index == 63 { last_amount } else { 1 },
        });
        let settle = Instruction::Settle {
            legs: ShortList::try_from_iter(legs).unwrap(),
            reference: Reference::default(),
        };
        let cosigners = ShortList::try_from_iter((1..32).map(WalletId)).unwrap();
        let mut body = TransactionBody { cosigners, ..pair.chain.build_body(0, 0, settle) };
        body.envelope.fee = 12 * pair.chain.tables.global.min_fee;
        let entry = Signing::Simulated.sign_transaction(&body, |wallet| get_key(wallet.to_index()));
        let executed = pair.execute_block(pair.chain.build_block(&[entry]), Strategy::Serial);
        assert_eq!(
            (list_codes(&executed), count_events(&executed, 0)),
            (vec![expected_code], expected_event_count)
        );
        assert_eq!(executed.delta.accounts.0.len(), if expected_code == Code::Applied { 33 } else { 0 });
    }
}

#[test]
fn the_last_nonce_is_never_consumed() {
    let mut pair = start_pair(|tables| tables.wallets[1].nonce = u64::MAX - 1);
    let executed = pair.execute_instructions(vec![(1, Instruction::Noop); 2]);
    assert_eq!(list_codes(&executed), [Code::Applied, Code::WrongNonce]);
}

#[test]
fn the_supply_reaches_the_u64_maximum() {
    let mut pair = start_pair(|_| {});
    let mint = |amount| (0, Instruction::Mint { asset: AssetId(0), account: get_account(0, 0), amount });
    let executed = pair.execute_instructions([mint(u64::MAX - 40 * INITIAL_BALANCE), mint(1)]);
    assert_eq!(list_codes(&executed), [Code::Applied, Code::Overflow]);
}

#[test]
fn a_block_holds_32_768_empty_entries() {
    let mut pair = start_pair(|_| {});
    let executed = pair.execute_block(pair.chain.build_block(&vec![Vec::new(); 32_768]), Strategy::Parallel);
    assert_eq!(list_codes(&executed), vec![Code::Malformed; 32_768]);
}
