//! The limits that keep a few wallets from filling the hold table.

use mesa_differential::get_account;
use mesa_types::{Code, Instruction, Slot};

use crate::support::*;

#[test]
fn a_hold_expires_within_2_to_the_28_slots() {
    let expiry_slots = [4 + (1 << 28), 5 + (1 << 28), u64::MAX];
    let executed = start_pair(|_| {}).execute_instructions(expiry_slots.map(|slot| build_hold(1, slot)));
    assert_eq!(list_codes(&executed), [Code::Applied, Code::InvalidParameter, Code::InvalidParameter]);
}

#[test]
fn an_account_has_16_384_live_holds() {
    let mut pair = start_pair(|tables| add_holds(tables, 16_383, Slot(100)));
    let genesis = pair.chain.clone();
    let void = (2, Instruction::VoidHold { from: get_account(1, 1), to: get_account(2, 1), hold_id: 0 });
    let instructions = [build_hold(1, 100), build_hold(1, 100), build_hold(3, 100), void, build_hold(1, 100)];
    for _ in 0..2 {
        let codes = list_codes(&pair.execute_instructions(instructions.clone()));
        assert_eq!(codes, [Code::Applied, Code::LimitExceeded, Code::Applied, Code::Applied, Code::Applied]);
        pair.roll_back_to(genesis.clone());
    }
}

#[test]
fn the_second_half_of_the_table_is_for_accounts_with_fewer_than_16_holds() {
    let mut pair = start_pair(|tables| add_holds(tables, (1 << 21) - 17, Slot(u64::MAX)));
    for (wallet, expected_count) in [(1, 0), (3, 17), (4, 16)] {
        let codes = list_codes(&pair.execute_instructions(vec![build_hold(wallet, 100); expected_count + 1]));
        assert_eq!(codes, [vec![Code::Applied; expected_count], vec![Code::LimitExceeded]].concat());
    }
}
