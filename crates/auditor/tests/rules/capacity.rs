//! The limits record.

use mesa_auditor::Table;

use crate::support::instructions::*;
use crate::support::version_7::*;
use crate::support::*;

#[test]
fn capacity_changes_with_over_two_thirds_of_the_stake() {
    let (mut chain, capacity) = (Chain::with_version_7(), [1 << 31, 2, 3, 4, 1 << 27, 6]);
    for (number, capacity, validator, code, event_count) in [
        (2, capacity, 0, 114, 0),
        (1, [0, 0, 0, 0, (1 << 27) + 1, 0], 0, 114, 0),
        (1, [0, 0, 0, 0, 0, (1 << 31) + 1], 0, 114, 0),
        (1, capacity, 4, 109, 0),
        (1, capacity, 0, 0, 0),
        (1, capacity, 0, 109, 0),
        (1, [0; 6], 1, 0, 0),
        (1, capacity, 2, 0, 0),
        (1, capacity, 3, 0, 1),
        (1, capacity, 1, 114, 0),
    ] {
        let receipt = chain.run_signed(&[1], encode_capacity_approval(number, capacity, validator));
        assert_eq!((receipt.code, receipt.event_count), (code, event_count));
    }
    assert_eq!(chain.auditor.get_record(Table::Limits, 0).unwrap(), encode![1u32, capacity, 0u32]);
    assert!(
        chain.auditor.find_governance().unwrap().approvals.iter().all(|approval| approval.proposal_slot == 1)
    );
}

#[test]
fn each_capacity_stops_growth_from_version_7() {
    let list_instructions = || {
        [
            encode_open_wallet(derive_key(9)),
            encode_open_account(4, 1),
            encode_set_guardians(&[], 0, false),
            encode_deposit(7, 1),
        ]
    };
    let mut chain = Chain::with_version_7();
    chain.apply_instruction(0, encode_create_market(0, 1, 1, 1));
    chain.set_capacity([5, 13, 1, 0, 0, 3]);
    for instruction in [encode_open_wallet(derive_key(9)), encode_set_acceptance(false), encode_deposit(4, 1)]
    {
        chain.apply_instruction(1, instruction);
    }
    chain.assert_failures(
        2,
        list_instructions()
            .into_iter()
            .chain([encode_set_acceptance(true)])
            .map(|instruction| (instruction, 138)),
    );
    chain.assert_failures(0, [(encode_set_registrar(2, true), 138)]);
    for instruction in [encode_set_guardians(&[], 0, false), encode_deposit(4, 1)] {
        chain.apply_instruction(1, instruction);
    }
    chain.version = 6;
    for instruction in list_instructions() {
        chain.apply_instruction(2, instruction);
    }
}

#[test]
fn restriction_leaves_opening_to_the_operator_registrars_and_owners() {
    let mut chain = Chain::with_version_7();
    chain.assert_failures(1, [(encode_restrict_opening(true), 109), (encode_set_registrar(1, true), 109)]);
    chain.assert_failures(0, [(encode_set_registrar(5, true), 104)]);
    assert_eq!(chain.apply_instruction(0, encode_restrict_opening(true)), [33, 1]);
    let expected = encode![0u32, [220_000_000u32, 440_000_000, 1 << 23, 1 << 22, 1 << 19, 1 << 24], 1u32];
    assert_eq!(chain.auditor.get_record(Table::Limits, 0).unwrap(), expected);
    assert_eq!(chain.apply_instruction(0, encode_set_registrar(3, true)), encode![32u8, 3u32, true]);
    chain.apply_instruction(3, encode_set_guardians(&[1], 1, false));
    assert_eq!(chain.auditor.get_record(Table::Policies, 0).unwrap()[..4], [1, 1, 0, 2]);
    let open_wallet = |chain: &mut Chain, wallets: &[u32]| {
        chain.run_signed(wallets, encode_open_wallet(derive_key(4))).code
    };
    assert_eq!([&[1][..], &[1, 3], &[0]].map(|wallets| open_wallet(&mut chain, wallets)), [109, 0, 0]);
    assert_eq!(
        [&[1][..], &[1, 4]].map(|wallets| chain.run_signed(wallets, encode_open_account(4, 1)).code),
        [109, 0]
    );
    chain.apply_instruction(0, encode_set_registrar(3, false));
    assert_eq!(open_wallet(&mut chain, &[3]), 109);
}
