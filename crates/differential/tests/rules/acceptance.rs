//! Wallets that require acceptance, and the holds that await it.

use mesa_differential::{ExecutorPair, INITIAL_BALANCE, get_account};
use mesa_types::receipt::HoldCloseReason;
use mesa_types::{
    AssetId, Code, Event, Instruction, Leg, LogPosition, Reason, Reference, ShortList, TermsHash, WalletId,
};

use crate::support::*;

const PAYEE: u32 = 2;
const BANK: u32 = 3;

fn build_guardians(guardians: &[u32]) -> Instruction {
    let threshold = guardians.len().min(1) as u8;
    let guardians = ShortList::try_from_iter(guardians.iter().copied().map(WalletId)).unwrap();
    Instruction::SetGuardians { guardians, threshold, requires_approval: false }
}

fn start_with_bank() -> ExecutorPair {
    let mut pair = start_pair(mesa_differential::make_assets_freezable);
    assert_codes(
        &mut pair,
        [
            (PAYEE, build_guardians(&[BANK]), Code::Applied),
            (PAYEE, Instruction::SetAcceptance { requires_acceptance: true }, Code::Applied),
            (1, build_reservation(1, 1), Code::Applied),
        ],
    );
    pair
}

#[test]
fn a_credit_depends_on_the_policy_at_its_position_in_the_block() {
    let set_acceptance = |requires_acceptance| Instruction::SetAcceptance { requires_acceptance };
    // The asset 1 account of the payee is no fee account, so only its policy links these entries.
    assert_codes(
        &mut start_pair(|_| {}),
        [
            (1, build_transfer(1, PAYEE, 1), Code::Applied),
            (PAYEE, set_acceptance(true), Code::Applied),
            (4, build_transfer(4, PAYEE, 1), Code::AcceptanceRequired),
            (PAYEE, set_acceptance(false), Code::Applied),
            (5, build_transfer(5, PAYEE, 1), Code::Applied),
        ],
    );
}

#[test]
fn only_its_guardians_accept_for_a_wallet_that_has_them() {
    let mut pair = start_with_bank();
    let mint = Instruction::Mint { asset: AssetId(1), account: get_account(PAYEE, 1), amount: 1 };
    for (signers, sponsor, instruction, expected) in [
        (&[1, PAYEE][..], None, build_transfer(1, PAYEE, 1), Code::AcceptanceRequired),
        (&[1], Some(BANK), build_transfer(1, PAYEE, 1), Code::AcceptanceRequired),
        (&[1, BANK], None, build_transfer(1, PAYEE, 1), Code::Applied),
        (&[PAYEE], None, build_transfer(PAYEE, PAYEE, 1), Code::Applied),
        (&[0], None, mint.clone(), Code::AcceptanceRequired),
        (&[0, BANK], None, mint, Code::Applied),
        (&[PAYEE], None, Instruction::SetAcceptance { requires_acceptance: false }, Code::AcceptanceRequired),
        (&[PAYEE], None, build_guardians(&[]), Code::AcceptanceRequired),
        (&[PAYEE, BANK], None, build_guardians(&[]), Code::Applied),
        (&[1, BANK], None, build_transfer(1, PAYEE, 1), Code::AcceptanceRequired),
        (&[1, PAYEE], None, build_transfer(1, PAYEE, 1), Code::Applied),
    ] {
        assert_eq!(
            execute_signed(&mut pair, signers, sponsor, instruction.clone()),
            expected,
            "{signers:?} {instruction:?}"
        );
    }
}

#[test]
fn a_request_is_accepted_whole_or_rejected_before_its_deadline() {
    let (mut pair, from, to, hold_id) =
        (start_with_bank(), get_account(1, 1), get_account(PAYEE, 1), 1 << 51);
    let (leg, reference) = (Leg { from, to, amount: 9 }, Reference::default);
    let build_request =
        |deadline_ms| Instruction::RequestAcceptance { leg, deadline_ms, reference: reference() };
    let bodies = [100, 200].map(|deadline_ms| {
        build_with_ids(&pair.chain, 1, build_request(deadline_ms), LogPosition::default(), &[1])
    });
    let (executed, terms_hash) =
        (execute_bodies(&mut pair, bodies), build_request(0).compute_terms_hash(None));
    assert_eq!(list_codes(&executed), [Code::Applied, Code::DuplicatePayment]);
    assert_eq!(list_effects(&executed, 0)[1], Event::AcceptanceRequested { from, to, hold_id, terms_hash });
    pair.restart_executors();

    let reason = Reason::from_bytes(b"AC01").unwrap();
    let accept =
        |terms_hash| Instruction::AcceptHold { from, to, hold_id, terms_hash, reference: reference() };
    let reject = |terms_hash| Instruction::RejectHold { from, to, hold_id, terms_hash, reason };
    assert_codes(
        &mut pair,
        [
            (PAYEE, Instruction::CaptureHold { from, to, hold_id, amount: 9 }, Code::WrongHoldKind),
            (PAYEE, Instruction::VoidHold { from, to, hold_id }, Code::WrongHoldKind),
            (
                1,
                Instruction::ExtendTimedHold { from, to, hold_id, added_amount: 1, deadline_ms: 0 },
                Code::WrongHoldKind,
            ),
            (PAYEE, accept(terms_hash), Code::NotAuthorized),
            (PAYEE, reject(terms_hash), Code::NotAuthorized),
            (BANK, accept(TermsHash::ZERO), Code::PaymentConflict),
            (BANK, reject(TermsHash::ZERO), Code::PaymentConflict),
        ],
    );
    let parent = pair.chain.clone();
    let freeze = Instruction::FreezeAccount { asset: AssetId(1), account: from, is_frozen: true };
    assert_codes(
        &mut pair,
        [
            (0, freeze, Code::Applied),
            (BANK, accept(terms_hash), Code::Frozen),
            (BANK, reject(terms_hash), Code::Applied),
        ],
    );
    pair.roll_back_to(parent.clone());
    for (time_ms, instruction, expected_code, paid_amount) in [
        (99, accept(terms_hash), Code::Applied, 9),
        (99, reject(terms_hash), Code::Applied, 0),
        (100, accept(terms_hash), Code::HoldExpired, 0),
        (100, reject(terms_hash), Code::HoldExpired, 0),
    ] {
        pair.chain.time_ms = time_ms;
        let executed = assert_codes(&mut pair, [(BANK, instruction, expected_code)]);
        if (expected_code, paid_amount) == (Code::Applied, 0) {
            let closing = Event::HoldClosed { from, to, hold_id, amount: 9, reason: HoldCloseReason::Voided };
            assert_eq!(
                list_effects(&executed, 0),
                [closing, Event::HoldRejected { from, to, hold_id, reason }]
            );
        }
        assert_eq!(get_balance(&pair, PAYEE, 1), INITIAL_BALANCE + paid_amount);
        assert_eq!((pair.chain.tables.holds[0], pair.chain.tables.hold_terms[0]), Default::default());
        pair.roll_back_to(parent.clone());
    }
}

#[test]
fn a_change_of_guardians_has_events_from_version_7() {
    let changes = [(4, false), (6, false), (8, true), (7, true)];
    let events = changes.map(|(guardian, is_added)| Event::GuardiansChanged {
        wallet: WalletId(1),
        guardian: WalletId(guardian),
        is_added,
    });
    for (rules_version, expected) in [(6, &[][..]), (7, &events)] {
        let instructions = [[4, 5, 6], [8, 5, 7]].map(|guardians| (1, build_guardians(&guardians)));
        assert_eq!(
            list_effects(&start_pair_under(rules_version, |_| {}).execute_instructions(instructions), 1),
            expected
        );
    }
}
