//! What rules version 2 changes. The other modules run version 1.

use mesa_auditor::Table;
use mesa_auditor::records::Seat;

use crate::support::instructions::*;
use crate::support::*;

/// Wallets 1 and 2 have seats with `deposit` in each asset.
pub fn create_chain(deposit: u64) -> Chain {
    let mut chain = Chain { version: 2, ..Chain::new() };
    for (wallet, account) in [(1, 4), (1, 5), (2, 7), (2, 8)] {
        chain.apply_instruction(wallet, encode_deposit(account, deposit));
    }
    chain
}

pub fn encode_order_event(tag: u8, wallet: u32, (id, side, price, quantity): Quote) -> Vec<u8> {
    encode![tag, 0u32, wallet, id, side, price, quantity]
}

/// The wallets from 1 have taken their seats in order.
pub fn get_seat(chain: &Chain, wallet: u32) -> Seat {
    bytemuck::pod_read_unaligned(&chain.auditor.get_record(Table::Seats(0), wallet - 1).unwrap())
}

#[test]
fn first_invalid_signature_ends_the_block() {
    for (version, expected) in [(1, [0, 2, 3, 0, 2]), (2, [0, 2, 3, 1, 1])] {
        let mut chain = Chain { version, ..Chain::new() };
        let [first, mut forged, last] =
            [1, 2, 3].map(|wallet| chain.sign_draft(&chain.draft_transaction(wallet, encode_noop())));
        *forged.last_mut().unwrap() ^= 1;
        let receipts = chain.run_entries(&[first, vec![9], forged, last, vec![9]]);
        assert_eq!(receipts.iter().map(|receipt| receipt.code).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn required_fee_counts_bytes_and_cosigners() {
    // A `noop` with no declaration has 133 bytes, a cosigner adds 100 and a declaration 5.
    for (instruction, cosigner_count, read_count, units) in [
        (encode_noop(), 0, 178, 1),
        (encode_noop(), 0, 179, 2),
        (encode_noop(), 3, 0, 1),
        (encode_noop(), 4, 0, 2),
        (encode_noop(), 31, 0, 11),
        (encode_open_wallet(derive_key(9)), 0, 0, 1),
    ] {
        for (version, fee, is_too_low) in [(2, units - 1, true), (2, units, false), (1, 1, false)] {
            let receipt = Chain { version, ..Chain::new() }.run_adjusted(1, instruction.clone(), |draft| {
                draft.signers.resize(1 + cosigner_count, (2, 2));
                (draft.fee, draft.writes, draft.reads) = (fee, Vec::new(), vec![(1, 0); read_count]);
            });
            assert_eq!(receipt.code == 5, is_too_low, "version {version}, fee {fee}, units {units}");
        }
    }
}

#[test]
fn exits_run_without_their_fee() {
    let mut chain = create_chain(100);
    chain.apply_instruction(1, encode_replace_quotes(&[(1, BUY, 5, 1), (2, BUY, 5, 1)]));
    chain.apply_instruction(1, encode_transfer(3, 6, chain.auditor.get_balance(3).unwrap() - 1));
    assert_eq!(chain.run_instruction(1, encode_replace_quotes(&[(1, BUY, 5, 1)])).code, 101);
    assert_eq!(chain.run_adjusted(1, encode_cancel_order(1), |draft| draft.fee = 2).code, 101);
    for instruction in [encode_cancel_order(1), encode_replace_quotes(&[]), encode_withdraw(4, 100)] {
        chain.version = 1;
        assert_eq!(chain.run_instruction(1, instruction.clone()).code, 101);
        chain.version = 2;
        let receipt = chain.run_instruction(1, instruction);
        assert_eq!((receipt.code, receipt.event_count), (0, 1));
    }
}

#[test]
fn holds_are_limited_in_time_and_per_account() {
    let mut chain = Chain { version: 2, ..Chain::new() };
    chain.assert_failures(1, [(encode_place_hold(4, 1, 1, chain.slot + (1 << 28) + 1), 114)]);
    let instruction = encode_place_hold(4, 1, 1, chain.slot + (1 << 28));
    let receipts = chain.run_instructions(1, vec![instruction.clone(); 16_385]);
    assert_eq!(receipts.iter().position(|receipt| receipt.code != 0), Some(16_384));
    assert_eq!(receipts[16_384].code, 112);
    chain.apply_instruction(0, encode_void_hold(4, 1, 1));
    chain.apply_instruction(1, instruction.clone());
    chain.version = 1;
    chain.apply_instruction(1, instruction);
}

#[test]
fn replacement_keeps_and_skips_single_quotes() {
    let mut chain = create_chain(100);
    chain.apply_instruction(2, encode_order((9, SELL, 20, 1), GTC));
    let (kept, stale) = ((1, BUY, 10, 2), (2, BUY, 5, 2));
    chain.apply_instruction(1, encode_replace_quotes(&[kept, stale]));
    let quotes = [(3, BUY, 15, 6), (4, BUY, 20, 1), (2, BUY, 5, 3), (5, SELL, 10, 1), kept];
    let receipt = chain.run_instruction(1, encode_replace_quotes(&quotes));
    let expected =
        [(8, stale), (8, (3, BUY, 15, 0)), (8, (4, BUY, 20, 0)), (7, quotes[2]), (8, (5, SELL, 10, 0))];
    assert_eq!((receipt.code, receipt.index), (0, 110));
    assert_eq!(receipt.events[21..], expected.map(|(tag, quote)| encode_order_event(tag, 1, quote)).concat());
    assert_eq!(chain.apply_instruction(1, encode_replace_quotes(&[quotes[2], kept])), [0u8; 0]);
    let receipt = chain.run_instruction(1, encode_replace_quotes(&[kept, stale, kept]));
    assert_eq!((receipt.code, receipt.index, get_seat(&chain, 1).get_order_count()), (117, 2, 2));
}

#[test]
fn seat_stays_suspended_until_it_is_rescheduled() {
    let mut chain = create_chain(100);
    let quote = (1, BUY, 10, 2);
    chain.apply_instruction(1, encode_order(quote, GTC));
    chain.apply_instruction(1, encode_schedule_cancel(chain.slot));
    assert_eq!(chain.block_receipt.take().unwrap().events[21..], encode_order_event(8, 1, quote));
    assert_eq!(get_seat(&chain, 1).get_cancel_deadline().value, chain.slot - 1);
    chain.assert_failures(1, [GTC, POST_ONLY].map(|time_in_force| (encode_order(quote, time_in_force), 123)));
    chain.apply_instruction(1, encode_order(quote, IOC));
    let receipt = chain.run_instruction(1, encode_replace_quotes(&[quote]));
    assert_eq!((receipt.code, receipt.index, get_seat(&chain, 1).get_order_count()), (0, 123, 0));
    chain.apply_instruction(1, encode_schedule_cancel(0));
    assert_eq!(chain.apply_instruction(1, encode_order(quote, GTC)), encode_order_event(7, 1, quote));
}

#[test]
fn full_market_evicts_the_last_order_of_its_longer_side() {
    // Wallets 1 to 13 rest 250,000 buys: the first two at 5, and the others at 10.
    let keys: Vec<_> = (0..15).map(derive_key).collect();
    let auditor = mesa_auditor::Auditor::load_snapshot(&build_snapshot(&keys, 3, u64::MAX)[..]).unwrap();
    let mut chain = Chain { auditor, version: 2, ..Chain::new() };
    for wallet in 1..15 {
        for account in [3 * wallet + 1, 3 * wallet + 2] {
            chain.run_adjusted(wallet, encode_deposit(account, 500_000), |draft| {
                draft.writes.push((1, account))
            });
        }
    }
    for (wallet, first_id) in (1..14).zip((0..).step_by(20_000)) {
        let ids = first_id..(first_id + 20_000).min(250_000);
        chain.run_instructions(
            wallet,
            ids.map(|id| encode_order((id, BUY, if id < 2 { 5 } else { 10 }, 1), GTC)),
        );
    }
    chain.assert_failures(14, [(encode_order((1, BUY, 5, 1), GTC), 112)]);
    chain.version = 1;
    chain.assert_failures(14, [(encode_order((1, BUY, 10, 1), GTC), 112)]);
    chain.version = 2;
    for (quote, owner, evicted) in [
        ((1, BUY, 10, 1), 1, (1, BUY, 5, 1)),
        ((2, SELL, 900, 1), 1, (0, BUY, 5, 1)),
        ((3, SELL, 900, 1), 14, (1, BUY, 10, 1)),
    ] {
        let expected = [encode_order_event(8, owner, evicted), encode_order_event(7, 14, quote)].concat();
        assert_eq!(chain.apply_instruction(14, encode_order(quote, GTC)), expected);
    }
    let receipt = chain.run_instruction(13, encode_replace_quotes(&[(1, BUY, 5, 1)]));
    assert_eq!((receipt.code, receipt.index, get_seat(&chain, 13).get_order_count()), (0, 0, 1));
}
