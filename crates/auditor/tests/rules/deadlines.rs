//! Deadlines in block time.

use mesa_auditor::Table;

use crate::support::instructions::*;
use crate::support::version_7::*;
use crate::support::*;

const DEADLINE_MS: u64 = START_TIME_MS + 1000;
const MAX_LIFETIME_MS: u64 = 10 << 28;

fn create_market_chain() -> Chain {
    let mut chain = Chain::with_version_7();
    for (wallet, account) in [(1, 4), (1, 5), (2, 7), (2, 8)] {
        chain.apply_instruction(wallet, encode_deposit(account, 1000));
    }
    chain
}

#[test]
fn transaction_expires_when_the_time_reaches_its_deadline() {
    let mut chain = Chain::with_version_7();
    for (deadline_ms, code) in [(START_TIME_MS, 4), (START_TIME_MS + 1, 0)] {
        let draft = chain.draft_enveloped(1, encode_noop(), Envelope::create_empty());
        assert_eq!(chain.run_draft(&Draft { expiry_slot: deadline_ms, ..draft }).code, code);
    }
}

#[test]
fn timed_hold_keeps_its_unit_and_is_not_captured_at_its_deadline() {
    let mut chain = Chain::with_version_7();
    let events = chain.apply_instruction(1, encode_timed_hold(4, 7, 9, DEADLINE_MS));
    assert_eq!(events, encode![22u8, 4u32, 7u32, 0u64, 9u64, DEADLINE_MS]);
    assert_eq!(
        chain.auditor.get_record(Table::Holds, 0).unwrap(),
        encode![4u32, 7u32 | 1 << 31, 0u64, 9u64, DEADLINE_MS]
    );
    chain.apply_instruction(1, encode_place_hold(4, 7, 9, 500));
    chain.assert_failures(
        1,
        [
            (encode_timed_hold(4, 7, 9, START_TIME_MS), 122),
            (encode_timed_hold(4, 7, 9, START_TIME_MS + MAX_LIFETIME_MS + 1), 114),
            (encode_timed_extension(4, 7, 0, 0, START_TIME_MS + MAX_LIFETIME_MS + 1), 114),
            (encode_extend_hold(4, 7, 0, 1, 1), 137),
            (encode_timed_extension(4, 7, 1, 1, 1), 137),
        ],
    );
    chain.apply_instruction(1, encode_timed_hold(4, 7, 9, START_TIME_MS + MAX_LIFETIME_MS));
    assert_eq!(chain.apply_instruction(1, encode_extend_hold(4, 7, 0, 1, 0))[0], 23);
    assert_eq!(chain.apply_instruction(1, encode_timed_extension(4, 7, 1, 1, 0))[0], 20);
    chain.time_ms = DEADLINE_MS - 1;
    assert_eq!(chain.apply_instruction(2, encode_capture_hold_part(4, 7, 0, 1))[0], 23);
    (chain.time_ms, chain.slot) = (DEADLINE_MS, 500);
    assert_eq!(chain.run_instruction(2, encode_capture_hold(4, 7, 0, 1)).code, 122);
    let expected = [(1u64, 10u64), (0, 9)].map(|(id, amount)| encode![11u8, 4u32, 7u32, id, amount, 2u8]);
    assert_eq!(chain.block_receipt.unwrap().events[21..], expected.concat());
}

#[test]
fn timed_order_is_not_filled_at_its_deadline() {
    let mut chain = create_market_chain();
    chain.assert_failures(
        1,
        [(0, 114), (1 << 56, 114), (START_TIME_MS, 127)]
            .map(|(time, code)| (encode_timed_order((1, SELL, 10, 1), GTC, time), code)),
    );
    chain.apply_instruction(1, encode_timed_order((1, SELL, 10, 2), GTC, DEADLINE_MS));
    assert_eq!(
        chain.auditor.get_record(Table::Orders(0), 0).unwrap()[40..],
        encode![DEADLINE_MS << 8 | 0x81]
    );
    chain.apply_instruction(1, encode_timed_order((2, SELL, 50, 1), GTC, DEADLINE_MS));
    chain.apply_instruction(1, encode_expiring_order((3, SELL, 50, 1), GTC, 500));
    chain.time_ms = DEADLINE_MS - 1;
    assert_eq!(chain.apply_instruction(2, encode_order((9, BUY, 10, 1), IOC))[0], 9);
    (chain.time_ms, chain.slot) = (DEADLINE_MS, 500);
    assert_eq!(
        chain.apply_instruction(2, encode_order((9, BUY, 10, 1), IOC)),
        encode![17u8, 0u32, 1u32, 1u64, SELL, 10u64, 1u64]
    );
    let expected = [3u64, 2].map(|id| encode![17u8, 0u32, 1u32, id, SELL, 50u64, 1u64]);
    assert_eq!(chain.block_receipt.unwrap().events[21..], expected.concat());
}

#[test]
fn timed_cancel_suspends_its_seat() {
    let mut chain = create_market_chain();
    chain.apply_instruction(1, encode_replace_quotes(&[(1, SELL, 10, 2), (2, SELL, 50, 1)]));
    chain.apply_instruction(1, encode_timed_cancel(DEADLINE_MS));
    assert_eq!(chain.auditor.get_record(Table::Seats(0), 0).unwrap()[4..6], [2, 0x80]);
    chain.time_ms = DEADLINE_MS - 1;
    assert_eq!(chain.apply_instruction(2, encode_order((9, BUY, 10, 1), IOC))[0], 9);
    chain.time_ms = DEADLINE_MS;
    assert_eq!(chain.apply_instruction(2, encode_order((9, BUY, 10, 1), IOC))[0], 17);
    assert_eq!(chain.block_receipt.take().unwrap().events[21], 8);
    chain.assert_failures(1, [(encode_order((1, SELL, 10, 1), GTC), 123)]);
    chain.apply_instruction(1, encode_timed_cancel(0));
    assert_eq!(chain.auditor.get_record(Table::Seats(0), 0).unwrap()[4..6], [0, 0]);
}
