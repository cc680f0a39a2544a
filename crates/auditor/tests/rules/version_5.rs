//! What rules version 5 changes.

use mesa_auditor::Table;
use mesa_auditor::records::{Seat, TRADE_NONCES};

use crate::support::instructions::*;
use crate::support::*;

const FIRST_NONCE: u64 = TRADE_NONCES.start;
const MAIN_KEY_SEED: u32 = 1;
const TRADE_KEY_SEED: u32 = 9;

fn create_chain() -> Chain {
    Chain { version: 5, ..Chain::with_version_3() }
}

/// Runs `instruction` for wallet 1, and returns its code.
fn run_signed(chain: &mut Chain, key_seed: u32, nonce: u64, instruction: Vec<u8>) -> u16 {
    chain
        .run_adjusted(1, instruction, |draft| (draft.signers, draft.nonce) = (vec![(1, key_seed)], nonce))
        .code
}

#[test]
fn new_encodings_are_malformed_in_version_4() {
    for (version, expected) in [(4, 2), (5, 0)] {
        let mut chain = Chain { version, ..create_chain() };
        let mut body = chain.draft_transaction(1, encode_noop()).encode_body();
        body[0] = 3;
        body.extend(encode![7u32, 9u16]);
        let id = blake3::keyed_hash(&chain.auditor.get_head().chain_id, &body).into();
        let entry = [body, derive_key(1).to_vec(), sign_digest(1, 0, id)].concat();
        assert_eq!(chain.run_entries(&[entry])[0].code, expected);
        assert_eq!(chain.run_instruction(1, encode_grant_trade_key(derive_key(9))).code, expected);
    }
}

#[test]
fn granted_key_uses_only_trade_nonces_and_never_replays() {
    let (mut chain, key) = (create_chain(), derive_key(TRADE_KEY_SEED));
    for (step, (key_seed, nonce, instruction, expected)) in [
        (MAIN_KEY_SEED, 0, encode_grant_trade_key(ZERO), 113),
        (MAIN_KEY_SEED, 1, encode_grant_trade_key(key), 0),
        (TRADE_KEY_SEED, 2, encode_noop(), 7),
        (TRADE_KEY_SEED, FIRST_NONCE + 1, encode_noop(), 8),
        (TRADE_KEY_SEED, FIRST_NONCE, encode_transfer(3, 6, 1), 7),
        (MAIN_KEY_SEED, FIRST_NONCE, encode_revoke_trade_key(key), 7),
        (TRADE_KEY_SEED, FIRST_NONCE, encode_noop(), 0),
        (TRADE_KEY_SEED, FIRST_NONCE + 1, encode_cancel_order(1), 119),
        (MAIN_KEY_SEED, 2, encode_revoke_trade_key(derive_key(8)), 113),
        (MAIN_KEY_SEED, 3, encode_revoke_trade_key(key), 0),
        (TRADE_KEY_SEED, FIRST_NONCE + 2, encode_noop(), 7),
        (MAIN_KEY_SEED, 4, encode_grant_trade_key(key), 0),
        (TRADE_KEY_SEED, FIRST_NONCE, encode_noop(), 8),
        (TRADE_KEY_SEED, FIRST_NONCE + 2, encode_noop(), 0),
        (MAIN_KEY_SEED, 5, encode_set_trade_key(key), 0),
        (TRADE_KEY_SEED, FIRST_NONCE + 3, encode_noop(), 7),
        (TRADE_KEY_SEED, 6, encode_noop(), 0),
        (MAIN_KEY_SEED, 7, encode_grant_trade_key(key), 0),
        (MAIN_KEY_SEED, 8, encode_rotate_key(derive_key(8)), 0),
        (TRADE_KEY_SEED, FIRST_NONCE + 3, encode_noop(), 7),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(run_signed(&mut chain, key_seed, nonce, instruction), expected, "step {step}");
    }
}

#[test]
fn owner_without_fee_funds_revokes_a_key_that_shares_its_nonces() {
    let (mut chain, key) = (create_chain(), derive_key(TRADE_KEY_SEED));
    chain.apply_instruction(1, encode_set_trade_key(key));
    chain.apply_instruction(1, encode_transfer(3, 6, INITIAL_BALANCE - 2));
    assert_eq!(run_signed(&mut chain, MAIN_KEY_SEED, FIRST_NONCE, encode_noop()), 7);
    let undeclared = chain.run_adjusted(1, encode_revoke_trade_key(key), |draft| {
        (draft.nonce, draft.writes) = (FIRST_NONCE, Vec::new())
    });
    assert_eq!(undeclared.code, 7);
    assert_eq!(run_signed(&mut chain, MAIN_KEY_SEED, FIRST_NONCE, encode_revoke_trade_key(key)), 0);
    assert_eq!(run_signed(&mut chain, TRADE_KEY_SEED, 2, encode_noop()), 7);
    assert_eq!(chain.auditor.get_nonce(1), Some(2));
}

#[test]
fn freeze_cancels_orders_up_to_its_quota_and_suspends_the_other_seats() {
    for (order_count, deferred_count) in [(4095u32, 0), (4096, 1)] {
        let mut chain = create_chain();
        chain.apply_instruction(0, encode_create_market(1, 0, 5, 10));
        for mut instruction in [encode_deposit(4, 10), encode_order((0, SELL, 10, 1), GTC)] {
            instruction[1] = 1;
            chain.apply_instruction(1, instruction);
        }
        chain.apply_instruction(1, encode_deposit(4, 100_000));
        chain.run_instructions(1, (0..order_count).map(|id| encode_order((id.into(), SELL, 10, 1), GTC)));
        for is_frozen in [true, false] {
            let receipt =
                chain.run_adjusted(0, encode_freeze_wallet(1, 4, is_frozen), |draft| draft.fee = 51);
            let expected =
                if is_frozen { (5 + order_count - deferred_count, 1 + deferred_count) } else { (4, 1) };
            assert_eq!((receipt.event_count, chain.block_receipt.as_ref().unwrap().event_count), expected);
            for market in 0..2 {
                let seat: Seat =
                    bytemuck::pod_read_unaligned(&chain.auditor.get_record(Table::Seats(market), 0).unwrap());
                assert_eq!((seat.is_base_frozen, seat.get_order_count()), (is_frozen.into(), 0));
            }
        }
    }
}

#[test]
fn hold_is_extended_and_captured_in_parts() {
    let mut chain = create_chain();
    let encode_hold_changed =
        |amount: u64, expiry_slot: u64| encode![20u8, 4u32, 7u32, 0u64, amount, expiry_slot];
    chain.apply_instruction(1, encode_place_hold(4, 7, 10, 100));
    assert_eq!(chain.apply_instruction(1, encode_extend_hold(4, 7, 0, 5, 0)), encode_hold_changed(15, 100));
    assert_eq!(chain.apply_instruction(1, encode_extend_hold(4, 7, 0, 0, 200)), encode_hold_changed(15, 200));
    chain.assert_failures(
        1,
        [
            (encode_extend_hold(4, 7, 1, 0, 0), 121),
            (encode_extend_hold(4, 7, 0, INITIAL_BALANCE - 14, 0), 110),
            (encode_extend_hold(4, 7, 0, 0, 1 << 29), 114),
            (encode_capture_hold_part(4, 7, 0, 1), 109),
        ],
    );
    chain.slot = 150;
    chain.assert_failures(
        2,
        [(encode_extend_hold(4, 7, 0, 1, 0), 109), (encode_capture_hold_part(4, 7, 0, 16), 103)],
    );
    assert!(
        chain
            .apply_instruction(2, encode_capture_hold_part(4, 7, 0, 6))
            .starts_with(&encode_hold_changed(9, 200))
    );
    let hold_closed = encode![11u8, 4u32, 7u32, 0u64, 9u64, 0u8];
    assert!(chain.apply_instruction(2, encode_capture_hold_part(4, 7, 0, 9)).starts_with(&hold_closed));
    assert_eq!(chain.auditor.get_balance(7), Some(INITIAL_BALANCE + 15));
    chain.apply_instruction(3, encode_place_hold(10, 7, 10, 300));
    chain.apply_instruction(0, encode_freeze_account(1, 7, true));
    chain.assert_failures(3, [(encode_extend_hold(10, 7, 0, 0, 400), 124)]);
    chain.slot = 301;
    chain.assert_failures(3, [(encode_extend_hold(10, 7, 0, 0, 400), 122)]);
}

#[test]
fn account_hold_limit_ends_with_version_4() {
    for (version, expected) in [(4, 112), (5, 0)] {
        let mut chain = Chain { version, ..create_chain() };
        let receipts = chain.run_instructions(1, (0..=16_384).map(|_| encode_place_hold(4, 1, 1, 100)));
        assert_eq!((receipts[16_383].code, receipts[16_384].code), (0, expected));
    }
}

#[test]
fn cancel_only_market_keeps_its_orders_and_accepts_no_new_one() {
    let mut chain = create_chain();
    chain.apply_instruction(1, encode_deposit(4, 1000));
    chain.apply_instruction(1, encode_order((1, SELL, 10, 4), GTC));
    assert_eq!(chain.apply_instruction(0, encode_set_market_status(true)), encode![21u8, 0u32, 1u8]);
    chain.assert_failures(
        1,
        [
            (encode_set_market_status(false), 109),
            (encode_order((2, SELL, 10, 0), IOC), 129),
            (encode_expiring_order((2, SELL, 10, 1), GTC, 0), 129),
        ],
    );
    let receipt = chain.run_instruction(1, encode_replace_quotes(&[(1, SELL, 10, 4), (2, SELL, 15, 1)]));
    assert_eq!((receipt.code, receipt.index, receipt.event_count), (0, 129, 2));
    for instruction in [encode_reduce_order(1, 2), encode_cancel_order(1), encode_withdraw(4, 1)] {
        chain.apply_instruction(1, instruction);
    }
    chain.apply_instruction(0, encode_set_market_status(false));
    chain.apply_instruction(1, encode_order((1, SELL, 10, 4), GTC));
}
