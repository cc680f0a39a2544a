//! Deposits, matching and cancellation in market 0, whose `tick_size` is 5 and `lot_size` 10.

use mesa_auditor::{Auditor, Table};

use crate::support::instructions::*;
use crate::support::*;

const DEPOSIT: u64 = 500_000;

/// Wallets 1 and 2 have seats 0 and 1, each with `DEPOSIT` of both assets.
fn build_seated_chain() -> Chain {
    let mut chain = Chain::new();
    for account in [4, 5, 7, 8] {
        chain.apply_instruction(account / 3, encode_deposit(account, DEPOSIT));
    }
    chain
}

fn encode_order_event(tag: u8, wallet: u32, (client_order_id, side, price, quantity): Quote) -> Vec<u8> {
    encode![tag, 0u32, wallet, client_order_id, side, price, quantity]
}

fn encode_fill_event(wallet: u32, filled: Quote, remaining: u64) -> Vec<u8> {
    [encode_order_event(9, wallet, filled), encode![remaining]].concat()
}

/// Returns `base_free`, `base_locked`, `quote_free` and `quote_locked`.
fn get_seat_funds(chain: &Chain, seat: u32) -> [u64; 4] {
    bytemuck::pod_read_unaligned(&chain.auditor.get_record(Table::Seats(0), seat).unwrap()[8..40])
}

#[test]
fn unknown_market_is_checked_first() {
    let instructions = [
        encode_deposit(4, 0),
        encode_withdraw(4, 0),
        encode_order((1, BUY, 0, 0), GTC),
        encode_cancel_order(1),
        encode_replace_quotes(&[]),
        encode_schedule_cancel(1),
    ];
    let address_market_1 = |instruction: Vec<u8>| [&[instruction[0], 1], &instruction[2..]].concat();
    Chain::new().assert_failures(1, instructions.map(|instruction| (address_market_1(instruction), 107)));
}

#[test]
fn deposit_and_withdraw_move_free_funds() {
    let mut chain = Chain::new();
    for encode_instruction in [encode_deposit, encode_withdraw] {
        let cases = [(15, 0, 103), (15, 1, 105), (6, 1, 109), (3, 1, 108)];
        chain.assert_failures(
            1,
            cases.map(|(account, amount, code)| (encode_instruction(account, amount), code)),
        );
    }
    chain.assert_failures(1, [(encode_deposit(4, INITIAL_BALANCE + 1), 110), (encode_withdraw(4, 1), 116)]);
    assert_eq!(
        chain.apply_instruction(1, encode_deposit(4, 30)),
        encode![1u8, 4u32, 30u64, INITIAL_BALANCE - 30]
    );
    chain.apply_instruction(1, encode_order((1, SELL, 5, 1), GTC));
    chain.assert_failures(1, [(encode_withdraw(4, 21), 110), (encode_withdraw(5, 1), 110)]);
    assert_eq!(
        chain.apply_instruction(1, encode_withdraw(4, 20)),
        encode![2u8, 4u32, 20u64, INITIAL_BALANCE - 10]
    );
    assert_eq!(get_seat_funds(&chain, 0), [0, 10, 0, 0]);
}

#[test]
fn place_order_checks_follow_the_stated_order() {
    let mut chain = build_seated_chain();
    chain.apply_instruction(1, encode_order((1, SELL, 50, 1), GTC));
    chain.assert_failures(3, [(encode_order((1, BUY, 5, 1), GTC), 116)]);
    let encode_funded = |quantity, time_in_force, accounts| {
        encode_full_order((2, BUY, 5, quantity), time_in_force, 0, Some(accounts))
    };
    chain.assert_failures(
        1,
        [
            (encode_order((1, BUY, 0, 0), GTC), 103),
            (encode_order((1, BUY, 0, 1), GTC), 115),
            (encode_order((1, BUY, 7, 1), GTC), 115),
            (encode_order((1, BUY, 5, u64::MAX / 5), GTC), 111),
            (encode_order((1, SELL, u64::MAX, 2), GTC), 111),
            (encode_funded(1, GTC, [4, 15]), 114),
            (encode_funded(1, IOC, [7, 15]), 105),
            (encode_funded(1, IOC, [4, 7]), 109),
            (encode_funded(1, IOC, [5, 4]), 108),
            (encode_funded(DEPOSIT / 5 + 1, IOC, [4, 5]), 110),
            (encode_order((1, BUY, 50, DEPOSIT), POST_ONLY), 117),
            (encode_order((1, BUY, 50, DEPOSIT), IOC), 110),
            (encode_order((2, BUY, 50, DEPOSIT), POST_ONLY), 110),
            (encode_order((2, BUY, 50, 1), POST_ONLY), 118),
        ],
    );
    assert_eq!(
        chain.apply_instruction(1, encode_order((2, BUY, 45, 1), POST_ONLY)),
        encode_order_event(7, 1, (2, BUY, 45, 1))
    );
}

#[test]
fn matching_follows_price_then_time() {
    let mut chain = build_seated_chain();
    chain.apply_instruction(
        1,
        encode_replace_quotes(&[(9, SELL, 55, 1), (8, SELL, 50, 2), (7, SELL, 50, 3), (6, SELL, 60, 1)]),
    );
    let expected = [
        encode_fill_event(1, (8, SELL, 50, 2), 0),
        encode_fill_event(1, (7, SELL, 50, 3), 0),
        encode_fill_event(1, (9, SELL, 55, 1), 0),
        encode_order_event(7, 2, (1, BUY, 55, 4)),
    ];
    assert_eq!(chain.apply_instruction(2, encode_order((1, BUY, 55, 10), GTC)), expected.concat());
    assert_eq!(get_seat_funds(&chain, 0), [DEPOSIT - 70, 10, DEPOSIT + 305, 0]);
    assert_eq!(get_seat_funds(&chain, 1), [DEPOSIT + 60, 0, DEPOSIT - 305 - 220, 220]);
    let expected = encode![55u64, 4u64, 4u64, 1u64, 1u32, 2u32, BUY, [0u8; 7]];
    assert_eq!(chain.auditor.get_record(Table::Orders(0), 0).unwrap(), expected);

    chain.apply_instruction(2, encode_order((2, BUY, 50, 5), GTC));
    let expected = [
        encode_fill_event(2, (1, BUY, 55, 4), 0),
        encode_fill_event(2, (2, BUY, 50, 1), 4),
        encode![1u8, 10u32, 50u64, INITIAL_BALANCE - 50, 2u8, 11u32, 270u64, INITIAL_BALANCE + 270],
    ];
    assert_eq!(
        chain.apply_instruction(3, encode_full_order((1, SELL, 5, 5), IOC, 0, Some([10, 11]))),
        expected.concat()
    );
    assert!(
        chain.apply_instruction(3, encode_full_order((1, SELL, 55, 5), IOC, 0, Some([10, 11]))).is_empty()
    );
    assert_eq!(
        chain.apply_instruction(1, encode_order((1, SELL, 50, 9), IOC)),
        encode_fill_event(2, (2, BUY, 50, 4), 0)
    );
}

#[test]
fn self_trade_cancels_the_resting_or_the_taking_order() {
    let mut chain = build_seated_chain();
    chain.apply_instruction(2, encode_order((1, SELL, 45, 1), GTC));
    chain.apply_instruction(1, encode_order((1, SELL, 50, 3), GTC));
    let events = chain.apply_instruction(1, encode_full_order((2, BUY, 50, 2), GTC, 1, None));
    assert_eq!(events, encode_fill_event(2, (1, SELL, 45, 1), 0));
    let expected = [encode_order_event(8, 1, (1, SELL, 50, 3)), encode_order_event(7, 1, (2, BUY, 50, 2))];
    assert_eq!(chain.apply_instruction(1, encode_order((2, BUY, 50, 2), GTC)), expected.concat());
    chain.assert_failures(2, [(encode_cancel_order(2), 119)]);
    assert_eq!(chain.apply_instruction(1, encode_cancel_order(2)), encode_order_event(8, 1, (2, BUY, 50, 2)));
}

#[test]
fn seat_and_fill_limits_hold() {
    let mut chain = build_seated_chain();
    let receipts = chain.run_instructions(1, (0..20_001).map(|id| encode_order((id, SELL, 5, 1), GTC)));
    assert_eq!([receipts[19_999].code, receipts[20_000].code], [0, 112]);
    assert_eq!(chain.run_instruction(2, encode_order((1, BUY, 5, 5000), GTC)).event_count, 1 + 4096);
    assert_eq!(get_seat_funds(&chain, 1), [DEPOSIT + 40_960, 0, DEPOSIT - 5 * 4096, 0]);
}

#[test]
fn replace_quotes_checks_as_if_the_old_orders_were_cancelled() {
    let mut chain = build_seated_chain();
    let old_quotes = [(9, SELL, 50, DEPOSIT / 10), (3, BUY, 20, 1)];
    chain.apply_instruction(1, encode_replace_quotes(&old_quotes));
    chain.apply_instruction(2, encode_order((1, SELL, 70, 1), GTC));
    let cases: [(&[Quote], u16); 5] = [
        (&[(1, BUY, 70, 1), (2, BUY, 7, 1)], 115),
        (&[(1, BUY, 5, 1), (1, BUY, 5, 1)], 117),
        (&[(1, SELL, 50, DEPOSIT / 10), (2, SELL, 50, 1)], 110),
        (&[(1, BUY, 65, 1), (2, BUY, 70, 1)], 118),
        (&[(1, BUY, 30, 1), (2, SELL, 30, 1)], 118),
    ];
    for (quotes, code) in cases {
        let receipt = chain.run_instruction(1, encode_replace_quotes(quotes));
        assert_eq!((receipt.code, receipt.index, receipt.event_count), (code, 1, 1));
    }
    let new_quotes = [(3, BUY, 60, 1), (9, SELL, 65, DEPOSIT / 10)];
    let expected = [
        old_quotes.map(|quote| encode_order_event(8, 1, quote)),
        new_quotes.map(|quote| encode_order_event(7, 1, quote)),
    ];
    assert_eq!(chain.apply_instruction(1, encode_replace_quotes(&new_quotes)), expected.concat().concat());
    chain.apply_instruction(1, encode_replace_quotes(&[]));
    assert_eq!(get_seat_funds(&chain, 0), [DEPOSIT, 0, DEPOSIT, 0]);
}

#[test]
fn scheduled_cancels_run_earliest_first_within_the_event_limit() {
    let mut chain = build_seated_chain();
    for (wallet, order_count, cancel_at_slot) in
        [(1, 1, 101), (2, 20_000, 100), (3, 20_000, 100), (0, 10_000, 99)]
    {
        let orders = (0..order_count).map(|id| encode_order((id, SELL, 5, 1), GTC));
        let setup = [encode_deposit(3 * wallet + 1, 200_000), encode_schedule_cancel(cancel_at_slot)];
        assert!(
            chain
                .run_instructions(wallet, setup.into_iter().chain(orders))
                .iter()
                .all(|receipt| receipt.code == 0)
        );
    }
    chain.slot = 101;
    for (event_count, first_wallet) in [(50_000, 0), (1, 1)] {
        chain.run_entries(&[]);
        let receipt = chain.block_receipt.take().unwrap();
        assert_eq!(receipt.event_count, event_count);
        assert!(receipt.events.starts_with(&encode_order_event(8, first_wallet, (0, SELL, 5, 1))));
    }
    chain.apply_instruction(1, encode_order((1, SELL, 5, 1), GTC));
    assert_eq!(get_seat_funds(&chain, 0)[1], 10);
}

#[test]
fn market_holds_at_most_250000_orders() {
    let snapshot = build_snapshot(&(0..13).map(derive_key).collect::<Vec<_>>(), 3, u64::MAX);
    let mut chain = Chain { auditor: Auditor::load_snapshot(&snapshot[..]).unwrap(), ..Chain::new() };
    for wallet in (0..13).rev() {
        let orders =
            (0..if wallet == 0 { 9_999 } else { 20_000 }).map(|id| encode_order((id, SELL, 5, 1), GTC));
        chain.run_instructions(wallet, [encode_deposit(3 * wallet + 1, DEPOSIT)].into_iter().chain(orders));
    }
    chain.apply_instruction(0, encode_order((9_999, SELL, 5, 1), GTC));
    chain.assert_failures(0, [(encode_order((10_000, SELL, 5, 1), GTC), 112)]);
    chain.apply_instruction(0, encode_replace_quotes(&[(1, SELL, 5, 1)]));
}

#[test]
fn reduced_order_keeps_its_priority() {
    let mut chain = Chain { version: 3, ..build_seated_chain() };
    chain.apply_instruction(1, encode_replace_quotes(&[(1, SELL, 10, 5), (2, SELL, 10, 5)]));
    chain.assert_failures(1, [(encode_reduce_order(3, 0), 103), (encode_reduce_order(3, 1), 119)]);
    assert!(chain.apply_instruction(1, encode_reduce_order(1, 5)).is_empty());
    let expected = [encode_order_event(16, 1, (1, SELL, 10, 3)), encode![2u64]].concat();
    assert_eq!(chain.apply_instruction(1, encode_reduce_order(1, 2)), expected);
    assert_eq!(get_seat_funds(&chain, 0), [DEPOSIT - 70, 70, DEPOSIT, 0]);
    assert_eq!(
        chain.apply_instruction(2, encode_order((1, BUY, 10, 1), IOC)),
        encode_fill_event(1, (1, SELL, 10, 1), 1)
    );
}

#[test]
fn fill_or_kill_needs_its_whole_quantity_within_256_orders() {
    let mut chain = Chain { version: 3, ..build_seated_chain() };
    chain.apply_instruction(2, encode_order((1, SELL, 10, 9), GTC));
    chain.run_instructions(1, (0..300).map(|id| encode_order((id, SELL, 1500 - 5 * id, 1), GTC)));
    let cases = [(1500, 256, 0, None), (50, 11, 0, Some([7, 8])), (1500, 2, 1, None)];
    let encode_taker = |(price, quantity, self_trade, accounts)| {
        encode_full_order((1, BUY, price, quantity), FOK, self_trade, accounts)
    };
    chain.assert_failures(2, cases.map(|case| (encode_taker(case), 126)));
    let receipt = chain.run_instruction(2, encode_taker((1500, 255, 0, None)));
    assert_eq!((receipt.code, receipt.event_count), (0, 257));
}

#[test]
fn order_trades_until_its_expiry_slot() {
    let mut chain = Chain { version: 3, ..build_seated_chain() };
    let quote = (1, SELL, 10, 2);
    let cases = [(IOC, 99, 114), (FOK, 99, 114), (GTC, 0, 114), (GTC, 1 << 56, 114), (GTC, 9, 127)];
    chain.assert_failures(
        1,
        cases.map(|(time_in_force, slot, code)| (encode_expiring_order(quote, time_in_force, slot), code)),
    );
    chain.assert_failures(1, [(encode_expiring_order((1, SELL, 10, u64::MAX), GTC, 99), 111)]);
    chain.apply_instruction(1, encode_expiring_order(quote, GTC, 100));
    chain.apply_instruction(1, encode_expiring_order((2, SELL, 10, 2), POST_ONLY, 200));
    chain.slot = 100;
    let taker = encode_order((1, BUY, 10, 1), IOC);
    assert_eq!(chain.apply_instruction(2, taker.clone()), encode_fill_event(1, (1, SELL, 10, 1), 1));
    assert_eq!(chain.block_receipt.take().unwrap().events[21..], encode_order_event(17, 1, (1, SELL, 10, 1)));
    chain.slot = 201;
    assert_eq!(chain.apply_instruction(2, taker), encode_order_event(17, 1, (2, SELL, 10, 2)));

    chain.apply_instruction(1, encode_expiring_order(quote, GTC, (1 << 56) - 1));
    let expected = [8, 7].map(|tag| encode_order_event(tag, 1, quote)).concat();
    assert_eq!(chain.apply_instruction(1, encode_replace_quotes(&[quote])), expected);
}
