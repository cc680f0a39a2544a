//! The limits that keep a few wallets from filling the hold table.

use mesa_differential::{Signing, get_account, get_key};
use mesa_executor::Strategy;
use mesa_types::{Code, Instruction, Slot};

use crate::support::*;

#[test]
fn a_hold_expires_within_2_to_the_28_slots() {
    let expiry_slots = [4 + (1 << 28), 5 + (1 << 28), u64::MAX];
    let executed = start_pair(|_| {}).execute_instructions(expiry_slots.map(|slot| build_hold(1, slot)));
    assert_eq!(list_codes(&executed), [Code::Applied, Code::InvalidParameter, Code::InvalidParameter]);
}

#[test]
fn before_version_5_an_account_has_16_384_live_holds() {
    let mut pair = start_pair_under(4, |tables| add_holds(tables, 16_383, Slot(100)));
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
fn before_version_5_the_second_half_of_the_table_is_for_accounts_with_fewer_than_16_holds() {
    let mut pair = start_pair_under(4, |tables| add_holds(tables, (1 << 21) - 17, Slot(u64::MAX)));
    for (wallet, expected_count) in [(1, 0), (3, 17), (4, 16)] {
        let codes = list_codes(&pair.execute_instructions(vec![build_hold(wallet, 100); expected_count + 1]));
        assert_eq!(codes, [vec![Code::Applied; expected_count], vec![Code::LimitExceeded]].concat());
    }
}

#[test]
fn from_262_144_live_holds_the_fee_grows_with_a_wallets_holds_and_the_lifetime() {
    const MAX_LIFETIME: u64 = 1 << 28;
    let mut pair = start_pair(|tables| {
        tables.global.min_fee = 5;
        add_holds(tables, (1 << 18) - 48, Slot(u64::MAX));
    });
    // Wallet 3 gets 47 holds on another account than that of the later ones.
    let (wallet, mut other_hold) = build_hold(3, 1_000);
    let Instruction::PlaceHold { leg, .. } = &mut other_hold else { unreachable!() };
    (leg.from, leg.to) = (get_account(3, 0), get_account(0, 0));
    assert_eq!(list_codes(&pair.execute_instructions(vec![(wallet, other_hold); 47])), [Code::Applied; 47]);
    pair.restart_executors();
    let parent = pair.chain.clone();
    let slot = parent.build_block(&[]).get_header().slot.0;
    let cases = [
        (MAX_LIFETIME, 5, Code::Applied),
        (MAX_LIFETIME, 14, Code::LimitExceeded),
        (MAX_LIFETIME - 1, 9, Code::LimitExceeded),
        (MAX_LIFETIME - 1, 10, Code::Applied),
        (MAX_LIFETIME, 15, Code::Applied),
        ((1 << 33) / 50 + 1, 5, Code::LimitExceeded),
        ((1 << 33) / 50, 5, Code::Applied),
    ];
    let entries = Vec::from_iter((47..).zip(cases).map(|(nonce, (lifetime, fee, _))| {
        let mut body = parent.build_body(wallet, nonce, build_hold(wallet, slot + lifetime).1);
        body.envelope.fee = fee;
        Signing::Simulated.sign_transaction(&body, |_| get_key(3))
    }));
    for rules_version in [3, 2, 3] {
        pair.chain.rules_version = rules_version;
        let executed = pair.execute_block(pair.chain.build_block(&entries), Strategy::Parallel);
        let expected = cases.map(|(.., code)| if rules_version == 2 { Code::Applied } else { code });
        assert_eq!(list_codes(&executed), expected);
        pair.roll_back_to(parent.clone());
    }
}

/// About 57,000 such wallets fill half of the table.
#[test]
fn min_fee_buys_32_holds_of_the_longest_lifetime_and_a_half_full_table_leaves_16_per_account() {
    let mut pair = start_pair_under(4, |tables| {
        tables.global.min_fee = 5;
        add_holds(tables, (1 << 21) - 64, Slot(u64::MAX));
    });
    for (wallet, expected_count) in [(3, 32), (4, 32), (5, 16)] {
        let codes =
            list_codes(&pair.execute_instructions(vec![
                build_hold(wallet, pair.chain.slot.0 + 1 + (1 << 28));
                expected_count + 1
            ]));
        assert_eq!(codes, [vec![Code::Applied; expected_count], vec![Code::LimitExceeded]].concat());
    }
}

#[test]
fn a_packed_state_with_a_live_hold_loads() {
    let chain = mesa_differential::Chain::new(3, |tables| add_holds(tables, 1, Slot(100)));
    let trees = mesa_ledger::TreeLoader::from_tables(&chain.tables);
    let packed = mesa_memory::PackedTables::new(0, chain.tables);
    let state = mesa_ledger::State::with_base(&packed, trees, chain.genesis).unwrap();
    assert_eq!(state.compute_hash(), chain.result.state_hash);
}
