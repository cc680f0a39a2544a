//! `approve_change`, from four genesis validators with stake 1 and the key seeds 0 to 3.

use mesa_auditor::{Auditor, ExecuteError, verify_snapshot};

use crate::support::instructions::*;
use crate::support::*;

/// Returns the stake and the key of each member.
fn list_members(chain: &Chain) -> Vec<(u64, [u8; 32])> {
    let members = &chain.auditor.find_governance().unwrap().set.members;
    members.iter().map(|member| (member.stake, member.key)).collect()
}

fn set_proposal_slot(mut change: Vec<u8>, proposal_slot: u64) -> Vec<u8> {
    change[4..12].copy_from_slice(&proposal_slot.to_le_bytes());
    change
}

#[test]
fn proposal_slot_must_exceed_the_last_approval_and_not_the_block_slot() {
    let mut chain = Chain::with_version_3();
    // The first block has slot 10.
    for (proposal_slot, code) in [(11, 114), (0, 109), (12, 0), (12, 109), (11, 109), (13, 0), (12, 109)] {
        let change = set_proposal_slot(encode_change(1, 128, &[], &[]), proposal_slot);
        assert_eq!(chain.run_approval(&change, 0, 0).0, code, "proposal_slot {proposal_slot}");
    }
}

#[test]
fn checks_yield_their_codes() {
    let change = encode_change(1, 128, &[], &[]);
    let approve = |change: Vec<u8>| encode_approval(&change, 0, 0);
    let key = derive_key(9);
    let mut chain = Chain::with_version_3();
    for (case, (instruction, code)) in [
        (approve(encode_change(2, 128, &[], &[])), 114),
        (approve(encode_change(1, 127, &[], &[])), 114),
        (approve(encode_change(1, (1 << 24) + 1, &[], &[])), 114),
        (encode_approval(&change, 0, 1), 109),
        (encode_approval(&change, 4, 4), 109),
        (approve(encode_change(1, 128, &[4], &[(1, ZERO)])), 113),
        (approve(encode_change(1, 128, &[4], &[])), 114),
        (approve(encode_change(1, 128, &[0, 1, 2, 3], &[])), 114),
        (approve(encode_change(1, 128, &[], &[(0, key)])), 114),
        (approve(encode_change(1, 128, &[], &[(1, key), (2, key)])), 114),
        (approve(encode_change(1, 128, &[], &[((1 << 62) - 4, key)])), 114),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(chain.run_adjusted(1, instruction, |draft| draft.fee = 51).code, code, "case {case}");
    }
    assert_eq!(chain.run_adjusted(1, approve(change.clone()), |draft| draft.fee = 50).code, 5);
    assert_eq!(chain.auditor.find_governance(), None);

    let block = chain.check_entries(&[chain.sign_draft(&chain.draft_transaction(1, approve(change)))]);
    assert_eq!(
        Auditor::load_snapshot(&chain.write_snapshot()[..]).unwrap().execute_block(&block),
        Err(ExecuteError::MissingGenesis)
    );
}

#[test]
fn set_is_scheduled_by_over_two_thirds_and_sets_min_fee_from_its_start() {
    let mut chain = Chain::with_version_3();
    let change = set_proposal_slot(encode_change(1, 128, &[1], &[(2, derive_key(9))]), 2);
    for (change, validator) in [(&change, 0), (&encode_change(1, 129, &[], &[]), 1), (&change, 2)] {
        assert_eq!(chain.run_approval(change, validator, validator.into()), (0, Vec::new()));
    }
    assert_eq!(chain.run_approval(&change, 1, 1), (0, encode![12u8, 1u32, 768u64]));
    let derive_member = |(stake, seed)| (stake, derive_key(seed));
    assert_eq!(list_members(&chain), [(1, 0), (0, 1), (1, 2), (1, 3), (2, 9)].map(derive_member));

    let change = encode_change(2, 128, &[0], &[(1, 10), (1, 11), (5, 3)].map(derive_member));
    chain.slot = 767;
    assert_eq!((chain.run_approval(&change, 0, 0).0, chain.auditor.get_global().min_fee), (128, 1));
    assert_eq!(chain.run_approval(&change, 0, 0).0, 128);
    assert_eq!((chain.run_instruction(1, encode_noop()).code, chain.auditor.get_global().min_fee), (5, 2));

    assert_eq!(chain.run_approval(&change, 1, 1).0, 109);
    for (validator, seed) in [(0, 0), (4, 9), (2, 2)] {
        assert_eq!(chain.run_approval(&change, validator, seed).0, 0);
    }
    assert_eq!(list_members(&chain), [(0, 0), (1, 10), (1, 2), (5, 3), (2, 9), (1, 11)].map(derive_member));
}

#[test]
fn snapshot_commits_to_every_byte_of_policies_and_governance() {
    let mut chain = Chain::with_version_3();
    let extension_offset = chain.write_snapshot().len();
    chain.apply_instruction(1, encode_set_guardians(&[2], 1, false));
    chain.run_approval(&encode_change(1, 128, &[], &[]), 0, 0);
    let snapshot = chain.write_snapshot();
    let auditor = Auditor::load_snapshot(&snapshot[..]).unwrap();
    assert!(Chain { auditor, ..chain }.write_snapshot() == snapshot);
    for offset in extension_offset..snapshot.len() {
        let mut corrupted = snapshot.clone();
        corrupted[offset] ^= 1;
        assert!(verify_snapshot(&corrupted[..]).is_err(), "offset {offset}");
        assert!(verify_snapshot(&snapshot[..offset]).is_err(), "length {offset}");
    }
}
