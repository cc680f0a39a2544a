//! What rules version 4 changes. Each test also gives the result of version 3.

use crate::support::instructions::*;
use crate::support::*;
use crate::version_2::{create_chain, encode_order_event, get_seat};

const PLACED: u8 = 7;
const CANCELLED: u8 = 8;
const FILL: u8 = 9;
const EXPIRED: u8 = 17;
const TRADE_KEY_SEED: u32 = 9;
/// No block has this slot. Both `Cause`s make an order stale in the next one.
const DEADLINE_SLOT: u64 = 1000;
const STALE_SELL: Quote = (0, SELL, 10, 1);
const LIVE_SELL: Quote = (50, SELL, 15, 1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    Expiry,
    Suspension,
}

pub const CAUSES: [Cause; 2] = [Cause::Expiry, Cause::Suspension];

/// Wallet 2 has `LIVE_SELL`. Wallet 1 has `stale_count` orders like `STALE_SELL`, with ids from 0.
pub fn create_book(version: u8, cause: Cause, stale_count: u64) -> Chain {
    let mut chain = Chain { version, ..create_chain(100_000) };
    chain.apply_instruction(3, encode_deposit(11, 100_000));
    chain.apply_instruction(2, encode_order(LIVE_SELL, GTC));
    let encode_sell = |id| match cause {
        Cause::Expiry => encode_expiring_order((id, SELL, 10, 1), GTC, DEADLINE_SLOT),
        Cause::Suspension => encode_order((id, SELL, 10, 1), GTC),
    };
    let receipts = chain.run_instructions(1, (0..stale_count).map(encode_sell));
    assert!(receipts.iter().all(|receipt| receipt.code == 0));
    if cause == Cause::Suspension {
        chain.apply_instruction(1, encode_schedule_cancel(DEADLINE_SLOT));
    }
    Chain { slot: DEADLINE_SLOT + 1, ..chain }
}

/// The fill of a whole order.
fn encode_fill(wallet: u32, quote: Quote) -> Vec<u8> {
    [encode_order_event(FILL, wallet, quote), encode![0u64]].concat()
}

#[test]
fn taker_expires_the_orders_of_a_suspended_seat() {
    let skipped = [encode_order_event(EXPIRED, 1, STALE_SELL), encode_fill(2, LIVE_SELL)].concat();
    let filled = encode_fill(1, STALE_SELL);
    for time_in_force in [GTC, IOC, FOK] {
        for (version, slot, expected) in [
            (4, DEADLINE_SLOT - 1, &filled),
            (4, DEADLINE_SLOT, &skipped),
            (4, DEADLINE_SLOT + 1, &skipped),
            (3, DEADLINE_SLOT + 1, &filled),
        ] {
            let mut chain = Chain { slot, ..create_book(version, Cause::Suspension, 1) };
            assert_eq!(&chain.apply_instruction(3, encode_order((7, BUY, 15, 1), time_in_force)), expected);
        }
    }
}

#[test]
fn fill_or_kill_counts_stale_orders_as_steps_but_not_as_quantity() {
    for (stale_count, quantity, codes) in [(1, 2, [0, 126]), (255, 1, [0, 0]), (256, 1, [0, 126])] {
        let run = |version| {
            let instruction = encode_order((7, BUY, 15, quantity), FOK);
            create_book(version, Cause::Suspension, stale_count).run_instruction(3, instruction).code
        };
        assert_eq!([3, 4].map(run), codes, "{stale_count} stale orders");
    }
}

#[test]
fn own_stale_order_does_not_stop_a_taker() {
    let expected = [encode_order_event(EXPIRED, 1, STALE_SELL), encode_fill(2, LIVE_SELL)].concat();
    let run = |version| {
        let instruction = encode_full_order((7, BUY, 15, 1), IOC, 1, None);
        create_book(version, Cause::Suspension, 1).apply_instruction(1, instruction)
    };
    assert_eq!([3, 4].map(run), [Vec::new(), expected]);
}

#[test]
fn post_only_order_expires_the_stale_orders_that_it_crosses() {
    let quote = (7, BUY, 10, 1);
    let expected =
        [encode_order_event(EXPIRED, 1, STALE_SELL), encode_order_event(PLACED, 3, quote)].concat();
    for cause in CAUSES {
        for instruction in [encode_order(quote, POST_ONLY), encode_expiring_order(quote, POST_ONLY, 5000)] {
            assert_eq!(create_book(4, cause, 1).apply_instruction(3, instruction.clone()), expected);
            create_book(3, cause, 1).assert_failures(3, [(instruction, 118)]);
        }
    }
    // An order is live in its `expiry_slot`.
    Chain { slot: DEADLINE_SLOT, ..create_book(4, Cause::Expiry, 1) }
        .assert_failures(3, [(encode_order(quote, POST_ONLY), 118)]);
}

#[test]
fn post_only_order_examines_at_most_256_orders() {
    for cause in CAUSES {
        // A buy at 15 also crosses `LIVE_SELL`. The first event is the fee.
        for (stale_count, price, expected) in
            [(256, 10, (0, 258)), (257, 10, (112, 1)), (255, 15, (118, 1)), (256, 15, (112, 1))]
        {
            let instruction = encode_order((7, BUY, price, 1), POST_ONLY);
            let receipt = create_book(4, cause, stale_count).run_instruction(3, instruction);
            assert_eq!((receipt.code, receipt.event_count), expected, "{cause:?}, {stale_count} orders");
        }
    }
}

#[test]
fn replacement_cancels_stale_orders_even_for_a_skipped_quote() {
    let cancellation = encode_order_event(CANCELLED, 1, STALE_SELL);
    for cause in CAUSES {
        for (version, price, quantity, index) in
            [(4, 10, 1, 0), (4, 15, 1, 118), (4, 10, 10_001, 110), (3, 10, 1, 118)]
        {
            let instruction = encode_replace_quotes(&[(7, BUY, price, quantity)]);
            let receipt = create_book(version, cause, 1).run_instruction(3, instruction);
            let last_event = match index {
                0 => encode_order_event(PLACED, 3, (7, BUY, price, quantity)),
                _ => encode_order_event(CANCELLED, 3, (7, BUY, price, 0)),
            };
            let expected = [if version == 4 { &cancellation[..] } else { &[] }, &last_event].concat();
            assert_eq!((receipt.code, receipt.index, &receipt.events[21..]), (0, index, &expected[..]));
        }
    }
}

#[test]
fn replacement_cancels_at_most_4096_stale_orders_for_all_quotes() {
    let instruction = encode_replace_quotes(&[(7, BUY, 10, 1), (8, BUY, 10, 1)]);
    for (stale_count, index) in [(4096, 0), (4097, 112)] {
        let receipt = create_book(4, Cause::Suspension, stale_count).run_instruction(3, instruction.clone());
        assert_eq!((receipt.code, receipt.index, receipt.event_count), (0, index, 1 + 4096 + 2));
    }
}

#[test]
fn suspended_seat_cancels_no_stale_order_of_another_wallet() {
    let mut chain = Chain { slot: 500, ..create_book(4, Cause::Expiry, 1) };
    chain.apply_instruction(3, encode_schedule_cancel(1));
    chain.slot = DEADLINE_SLOT + 1;
    let receipt = chain.run_instruction(3, encode_replace_quotes(&[(7, BUY, 10, 1)]));
    assert_eq!((receipt.code, receipt.index, receipt.event_count), (0, 123, 2));
}

#[test]
fn suspension_ends_only_while_the_seat_has_no_order() {
    for (version, slot, code, order_count) in
        [(4, DEADLINE_SLOT - 1, 0, 1), (4, DEADLINE_SLOT, 123, 0), (3, DEADLINE_SLOT, 0, 1)]
    {
        let mut chain = Chain { slot, ..create_book(version, Cause::Suspension, 1) };
        assert_eq!(chain.run_instruction(1, encode_schedule_cancel(5000)).code, code);
        assert_eq!(get_seat(&chain, 1).get_order_count(), order_count);
        chain.apply_instruction(1, encode_schedule_cancel(0));
    }
    let instructions = [encode_replace_quotes(&[]), encode_schedule_cancel(0), encode_order(STALE_SELL, GTC)];
    let receipts = create_book(4, Cause::Suspension, 1).run_instructions(1, instructions);
    assert!(receipts.iter().all(|receipt| receipt.code == 0));
}

/// Returns the code of a transaction of wallet 1 whose four cosigners make it two units.
fn run_two_units(chain: &mut Chain, instruction: Vec<u8>, key_seed: u32, fee: u64) -> u16 {
    let signers = vec![(1, key_seed), (2, 2), (2, 2), (2, 2), (2, 2)];
    chain.run_adjusted(1, instruction, |draft| (draft.signers, draft.fee) = (signers, fee)).code
}

#[test]
fn trade_key_signs_exactly_the_required_fee() {
    for (version, codes) in [(3, [5, 7, 7]), (4, [5, 0, 7])] {
        let mut chain = Chain { version, ..Chain::new() };
        chain.apply_instruction(1, encode_set_trade_key(derive_key(TRADE_KEY_SEED)));
        assert_eq!([1, 2, 3].map(|fee| run_two_units(&mut chain, encode_noop(), TRADE_KEY_SEED, fee)), codes);
    }
}

#[test]
fn exit_has_exactly_the_required_fee() {
    for (version, codes) in [(3, [5, 101, 101]), (4, [5, 0, 101])] {
        let mut chain = Chain { version, ..create_chain(100) };
        chain.apply_instruction(1, encode_order(STALE_SELL, GTC));
        chain.apply_instruction(1, encode_transfer(3, 6, chain.auditor.get_balance(3).unwrap() - 1));
        for instruction in [encode_cancel_order(0), encode_replace_quotes(&[]), encode_withdraw(4, 1)] {
            assert_eq!([1, 2, 3].map(|fee| run_two_units(&mut chain, instruction.clone(), 1, fee)), codes);
        }
    }
}

#[test]
fn trade_key_gives_no_approval() {
    // Wallet 1 is the guardian of wallet 2. The first cosigner is the sponsor.
    for (signers, codes) in [
        (vec![(1, TRADE_KEY_SEED), (2, 2)], [0, 125]),
        (vec![(1, TRADE_KEY_SEED), (1, 1), (2, 2)], [0, 125]),
        (vec![(1, TRADE_KEY_SEED), (2, 2), (1, 1)], [0, 0]),
        (vec![(1, 1), (2, 2)], [0, 0]),
    ] {
        let run = |version| {
            let mut chain = Chain { version, ..Chain::new() };
            chain.apply_instruction(1, encode_set_trade_key(derive_key(TRADE_KEY_SEED)));
            chain.run_adjusted(2, encode_set_guardians(&[1], 1, true), |draft| draft.signers.push((1, 1)));
            let sponsor = |draft: &mut Draft| {
                (draft.is_sponsored, draft.fee_account, draft.signers) =
                    (true, 3 * signers[1].0, signers.clone())
            };
            chain.run_adjusted(1, encode_noop(), sponsor).code
        };
        assert_eq!([3, 4].map(run), codes, "{signers:?}");
    }
}
