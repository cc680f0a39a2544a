//! Extensions, partial captures and the hold fee of version 5.

use mesa_differential::{INITIAL_BALANCE, Signing, get_account, get_key};
use mesa_executor::Strategy;
use mesa_types::block::LATEST_RULES_VERSION;
use mesa_types::limits::MAX_HOLD_LIFETIME_SLOTS;
use mesa_types::{Code, Event, Instruction, Leg, Reference, Slot};

use crate::support::*;

fn build_extension(added_amount: u64, expiry_slot: u64) -> Instruction {
    let (from, to) = (get_account(1, 1), get_account(2, 1));
    Instruction::ExtendHold { from, to, hold_id: 0, added_amount, expiry_slot: Slot(expiry_slot) }
}

fn build_capture(amount: u64) -> Instruction {
    let (from, to) = (get_account(1, 1), get_account(2, 1));
    Instruction::CaptureHoldPart { from, to, hold_id: 0, amount, reference: Reference::default() }
}

#[test]
fn the_payer_extends_a_hold_and_the_payee_captures_it_in_parts() {
    let mut pair = start_pair(|tables| add_holds(tables, 1, Slot(4)));
    let executed = assert_codes(
        &mut pair,
        [
            (1, build_extension(99, 6), Code::Applied),
            (1, build_extension(15, 0), Code::Applied),
            (2, build_capture(40), Code::Applied),
            (2, build_extension(1, 0), Code::NotAuthorized),
            (1, build_capture(1), Code::NotAuthorized),
            (2, build_capture(76), Code::InvalidAmount),
            (1, build_extension(INITIAL_BALANCE - 114, 0), Code::InsufficientFunds),
            (1, build_extension(0, 5 + MAX_HOLD_LIFETIME_SLOTS), Code::InvalidParameter),
        ],
    );
    let (from, to) = (get_account(1, 1), get_account(2, 1));
    for (index, amount) in [100, 115, 75].into_iter().enumerate() {
        let expected = Event::HoldChanged { from, to, hold_id: 0, amount, expiry_slot: Slot(6) };
        assert_eq!(executed.receipts.get(index).unwrap().iter_events().nth(1), Some(expected));
    }
    assert_eq!(pair.chain.tables.accounts[from.to_index()].held, 75);

    let parent = pair.chain.clone();
    assert_codes(
        &mut pair,
        [(2, build_capture(75), Code::Applied), (2, build_capture(1), Code::UnknownHold)],
    );
    assert_eq!(get_balance(&pair, 2, 1), INITIAL_BALANCE + 115);
    pair.roll_back_to(parent);
    pair.chain.slot = Slot(6);
    assert_codes(
        &mut pair,
        [(1, build_extension(0, 99), Code::HoldExpired), (2, build_capture(1), Code::HoldExpired)],
    );
    assert_eq!(pair.chain.tables.accounts[from.to_index()].held, 0);
}

#[test]
fn from_version_7_a_code_does_not_tell_other_wallets_whether_a_hold_exists() {
    for (rules_version, hold_count, expected) in [
        (6, 0, Code::UnknownHold),
        (6, 1, Code::NotAuthorized),
        (7, 0, Code::NotAuthorized),
        (7, 1, Code::NotAuthorized),
    ] {
        let mut pair = start_pair_under(rules_version, |tables| add_holds(tables, hold_count, Slot(99)));
        let (from, to, hold_id) = (get_account(1, 1), get_account(2, 1), 0);
        let instructions =
            [build_extension(1, 0), build_capture(1), Instruction::VoidHold { from, to, hold_id }];
        assert_codes(&mut pair, instructions.map(|instruction| (3, instruction, expected)));
    }
}

#[test]
fn under_the_nodes_rules_no_code_reveals_another_wallets_hold() {
    let mut pair = start_pair_under(LATEST_RULES_VERSION, |_| {});
    assert_codes(&mut pair, [(3, build_capture(1), Code::NotAuthorized)]);
}

#[test]
fn the_nodes_rules_have_deadlines_in_block_time() {
    let mut pair = start_pair_under(LATEST_RULES_VERSION, |_| {});
    let leg = Leg { from: get_account(1, 1), to: get_account(2, 1), amount: 1 };
    let instruction = Instruction::PlaceTimedHold { leg, deadline_ms: 0, reference: Reference::default() };
    assert_codes(&mut pair, [(1, instruction, Code::HoldExpired)]);
}

#[test]
fn a_rising_fee_replaces_the_account_limit() {
    const HOLD_COUNT: u64 = 1 << 18;
    // With 2^18 holds, 2^20 slots cost `min_fee`, which is 2.
    const LIFETIME: u64 = 3 << 20;
    let mut pair = start_pair(|tables| add_holds(tables, HOLD_COUNT - 1, Slot(100)));
    let cases = [
        (build_hold(1, 4 + MAX_HOLD_LIFETIME_SLOTS).1, 2, Code::Applied),
        (build_extension(0, 100 + LIFETIME), 5, Code::LimitExceeded),
        (build_extension(0, 99 + LIFETIME), 4, Code::Applied),
        (build_extension(1, 99 + LIFETIME), 2, Code::Applied),
        (build_hold(1, 4 + LIFETIME).1, 5, Code::LimitExceeded),
        (build_hold(1, 4 + LIFETIME).1, 6, Code::Applied),
    ];
    let entries = Vec::from_iter((HOLD_COUNT - 1..).zip(&cases).map(|(nonce, (instruction, fee, _))| {
        let mut body = pair.chain.build_body(1, nonce, instruction.clone());
        body.envelope.fee = *fee;
        Signing::Simulated.sign_transaction(&body, |_| get_key(1))
    }));
    let executed = pair.execute_block(pair.chain.build_block(&entries), Strategy::Parallel);
    assert_eq!(list_codes(&executed), cases.map(|(.., code)| code));
}

/// Version 4 permits 16 holds per account at this table size.
#[test]
fn min_fee_covers_a_wallets_first_2_048_holds_of_the_longest_lifetime() {
    let mut pair = start_pair(|tables| {
        tables.global.min_fee = 5;
        add_holds(tables, 1 << 21, Slot(u64::MAX));
    });
    let parent = pair.chain.clone();
    let build_longest_hold = |wallet| build_hold(wallet, parent.slot.0 + 1 + MAX_HOLD_LIFETIME_SLOTS);
    // The fee counts the holds of all the wallet's accounts, and no other wallet's.
    let mut other_account_hold = build_longest_hold(3);
    let Instruction::PlaceHold { leg, .. } = &mut other_account_hold.1 else { unreachable!() };
    (leg.from, leg.to) = (get_account(3, 0), get_account(0, 0));
    let mut instructions = vec![build_longest_hold(3); 2_049];
    instructions.extend([other_account_hold, build_longest_hold(4)]);
    let mut expected = vec![Code::Applied; 2_048];
    expected.extend([Code::LimitExceeded, Code::LimitExceeded, Code::Applied]);
    for _ in 0..2 {
        assert_eq!(list_codes(&pair.execute_instructions(instructions.clone())), expected);
        pair.roll_back_to(parent.clone());
    }
}
