//! The capacities, and the restriction on who opens records.

use mesa_differential::{build_capacity_approval, get_account, get_key};
use mesa_types::capacity::{Capacity, CapacityChange};
use mesa_types::state::Limits;
use mesa_types::{AssetId, Code, Event, Instruction, Slot, WalletId};

use crate::support::*;

fn build_opening() -> Instruction {
    Instruction::OpenWallet { key: get_key(0) }
}

fn build_deposit(wallet: u32) -> Instruction {
    Instruction::Deposit { market: MARKET, account: get_account(wallet, 1), amount: 1 }
}

#[test]
fn each_capacity_stops_growth_and_nothing_else() {
    let capacity = Capacity {
        max_wallets: 41,
        max_accounts: 122,
        max_policies: 1,
        max_payment_logs: 1,
        max_payment_pages: 0,
        max_seats: 5,
    };
    let configure = |tables: &mut mesa_types::state::StateTables| {
        tables.limits.push(Limits { capacity, ..Limits::default() })
    };
    let open_account = |asset| Instruction::OpenAccount { wallet: WalletId(40), asset: AssetId(asset) };
    let require_acceptance = Instruction::SetAcceptance { requires_acceptance: true };
    let guardians =
        Instruction::SetGuardians { guardians: Default::default(), threshold: 0, requires_approval: false };
    let (applied, exhausted) = (Code::Applied, Code::CapacityExhausted);
    assert_codes(
        &mut start_pair(configure),
        [
            (1, build_opening(), applied),
            (1, build_opening(), exhausted),
            (1, open_account(1), applied),
            (1, open_account(2), exhausted),
            (1, require_acceptance.clone(), applied),
            (1, guardians.clone(), applied),
            (2, require_acceptance, exhausted),
            (2, guardians, exhausted),
            (0, Instruction::SetRegistrar { wallet: WalletId(2), is_registrar: true }, exhausted),
            (1, build_reservation(1, 1), exhausted),
            (1, build_reservation(1, 0), applied),
            (1, build_reservation(1, 0), applied),
            (2, build_reservation(2, 0), exhausted),
            (3, build_deposit(3), applied),
            (4, build_deposit(4), applied),
            (5, build_deposit(5), exhausted),
            (4, build_deposit(4), applied),
        ],
    );
    assert_codes(
        &mut start_pair_under(6, configure),
        [(1, build_opening(), applied), (1, build_opening(), applied)],
    );
}

#[test]
fn a_new_market_lowers_the_seat_limit_for_the_rest_of_its_block() {
    let capacity = Capacity { max_seats: 5, ..Capacity::DEFAULT };
    let creation = Instruction::CreateMarket {
        base_asset: AssetId(2),
        quote_asset: AssetId(0),
        tick_size: 1,
        lot_size: 1,
    };
    assert_codes(
        &mut start_pair(|tables| tables.limits.push(Limits { capacity, ..Limits::default() })),
        [
            (3, build_deposit(3), Code::Applied),
            (0, creation, Code::Applied),
            (4, build_deposit(4), Code::CapacityExhausted),
        ],
    );
}

#[test]
fn over_two_thirds_of_the_stake_set_the_capacity_once() {
    let mut pair = start_pair(|_| {});
    let change = CapacityChange {
        set_number: 0,
        number: 1,
        proposal_slot: Slot(4),
        capacity: Capacity { max_wallets: 0, ..Capacity::DEFAULT },
    };
    let approve =
        |change, validator: u16| build_capacity_approval(change, validator, get_key(validator.into()));
    let with_capacity = |capacity| CapacityChange { capacity, ..change };
    assert_codes(
        &mut pair,
        [
            (9, approve(CapacityChange { set_number: 1, ..change }, 3), Code::InvalidParameter),
            (9, approve(CapacityChange { number: 2, ..change }, 3), Code::InvalidParameter),
            (9, approve(CapacityChange { proposal_slot: Slot(5), ..change }, 3), Code::InvalidParameter),
            (
                9,
                approve(with_capacity(Capacity { max_payment_pages: (1 << 27) + 1, ..Capacity::DEFAULT }), 3),
                Code::InvalidParameter,
            ),
            (
                9,
                approve(with_capacity(Capacity { max_seats: (1 << 31) + 1, ..Capacity::DEFAULT }), 3),
                Code::InvalidParameter,
            ),
            (9, build_capacity_approval(change, 3, get_key(2)), Code::NotAuthorized),
            (9, approve(change, 3), Code::Applied),
            (9, approve(change, 3), Code::NotAuthorized),
            (9, approve(change, 1), Code::Applied),
            (9, build_opening(), Code::Applied),
        ],
    );
    assert_eq!(pair.chain.tables.limits, []);
    let executed = assert_codes(
        &mut pair,
        [
            (9, approve(change, 0), Code::Applied),
            (9, approve(change, 2), Code::InvalidParameter),
            (9, approve(CapacityChange { number: 2, ..change }, 0), Code::NotAuthorized),
            (9, build_opening(), Code::CapacityExhausted),
        ],
    );
    assert_eq!(list_effects(&executed, 0), [Event::CapacitySet { number: 1 }]);
    pair.restart_executors();
}

#[test]
fn under_a_restriction_the_operator_and_registrars_open_wallets() {
    let mut pair = start_pair(|_| {});
    let restrict = |is_opening_restricted| Instruction::RestrictOpening { is_opening_restricted };
    let set_registrar = |is_registrar| Instruction::SetRegistrar { wallet: WalletId(2), is_registrar };
    let open_account = Instruction::OpenAccount { wallet: WalletId(40), asset: AssetId(1) };
    for (signers, sponsor, instruction, expected) in [
        (&[1][..], None, restrict(true), Code::NotAuthorized),
        (&[0], None, restrict(true), Code::Applied),
        (&[2], None, set_registrar(true), Code::NotAuthorized),
        (&[2], None, build_opening(), Code::NotAuthorized),
        (&[0], None, build_opening(), Code::Applied),
        (&[0], None, set_registrar(true), Code::Applied),
        (&[2], None, Instruction::SetAcceptance { requires_acceptance: true }, Code::Applied),
        (&[1], Some(2), build_opening(), Code::NotAuthorized),
        (&[1, 2], None, build_opening(), Code::Applied),
        (&[1], None, open_account.clone(), Code::NotAuthorized),
        (&[1, 40], None, open_account, Code::Applied),
        (&[0], None, set_registrar(false), Code::Applied),
        (&[2], None, build_opening(), Code::NotAuthorized),
        (&[0], None, restrict(false), Code::Applied),
        (&[1], None, build_opening(), Code::Applied),
    ] {
        assert_eq!(
            execute_signed(&mut pair, signers, sponsor, instruction.clone()),
            expected,
            "{signers:?} {instruction:?}"
        );
    }
}
