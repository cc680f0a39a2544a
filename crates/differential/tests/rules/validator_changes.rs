//! Changes of the validator set and of `min_fee`.

use mesa_differential::{Chain, ExecutorPair, Signing, build_approval, build_member, get_key};
use mesa_executor::Strategy;
use mesa_types::Code::{Applied, ChangePending, InvalidParameter, NotAuthorized};
use mesa_types::validator_set::wrap_assets_root;
use mesa_types::{Code, Instruction, Member, PublicKey, ShortList, Slot, ValidatorChange, ValidatorId};

use crate::support::*;

fn build_change(number: u32, removed: &[u16], members: &[Member]) -> ValidatorChange {
    let removed = ShortList::try_from_iter(removed.iter().copied().map(ValidatorId)).unwrap();
    let members = ShortList::try_from_iter(members.iter().cloned()).unwrap();
    ValidatorChange { number, proposal_slot: Slot(1), delay_windows: 128, min_fee: 7, removed, members }
}

/// `validator` has its genesis key.
fn build_case(change: &ValidatorChange, validator: u16, expected: Code) -> (u32, Instruction, Code) {
    (9, build_approval(change.clone(), validator, get_key(validator.into())), expected)
}

#[test]
fn over_two_thirds_of_stake_schedule_a_set_and_its_min_fee() {
    let pair = &mut start_pair(|_| {});
    let (change, other) = (build_change(1, &[0], &[build_member(4, 1)]), build_change(1, &[], &[]));
    let change = ValidatorChange { proposal_slot: Slot(2), ..change };
    pair.chain.slot.0 += 1;
    let cases = [(&change, 0), (&change, 1), (&change, 2), (&other, 3)];
    let executed =
        assert_codes(pair, cases.map(|(change, validator)| build_case(change, validator, Applied)));
    assert_eq!(executed.delta.scheduled_set, None, "a stake of 6 in 10 is no quorum");
    assert_codes(pair, [build_case(&change, 2, NotAuthorized)]);
    pair.restart_executors();

    let forged = (9, build_approval(change.clone(), 3, get_key(2)), NotAuthorized);
    let executed = assert_codes(pair, [forged, build_case(&change, 3, Applied)]);
    let scheduled = executed.delta.scheduled_set.as_ref().unwrap();
    let (set, opening) = (&scheduled.set, &scheduled.opening);
    assert_eq!((set.list_stakes(), set.start_slot), (vec![0, 2, 3, 4, 1], Slot(4 * 136)));
    assert_eq!(opening.commitment.compute_hash(), executed.result.state_hash);
    let assets_root = wrap_assets_root(&opening.assets_root, &opening.approvals_hash, &set.compute_hash());
    assert_eq!(opening.commitment.assets.root, assets_root);

    let next = build_change(2, &[1], &[build_member(5, 8), build_member(6, 9)]);
    pair.chain.slot = Slot(set.start_slot.0 - 2);
    for expected in [None, Some(7)] {
        assert_eq!(assert_codes(pair, [build_case(&next, 3, ChangePending)]).delta.min_fee, expected);
    }
    let cases = [
        build_case(&change, 3, InvalidParameter),
        build_case(&next, 0, NotAuthorized),
        build_case(&next, 2, Applied),
        build_case(&next, 3, Applied),
    ];
    let delta = assert_codes(pair, cases).delta;
    assert_eq!(delta.scheduled_set.as_ref().unwrap().set.list_stakes(), [8, 0, 3, 4, 1, 9]);
}

#[test]
fn a_replayed_approval_neither_displaces_a_later_one_nor_revives_its_change() {
    let pair = &mut start_pair(|_| {});
    pair.chain.slot = Slot(9);
    let [abandoned, change, premature] = [5, 10, 11].map(|slot| ValidatorChange {
        proposal_slot: Slot(slot),
        min_fee: slot,
        ..build_change(1, &[], &[])
    });
    let cases = [
        build_case(&abandoned, 3, Applied),
        build_case(&premature, 3, InvalidParameter),
        build_case(&change, 3, Applied),
        build_case(&abandoned, 3, NotAuthorized),
        build_case(&abandoned, 2, Applied),
        build_case(&change, 2, Applied),
    ];
    assert_eq!(assert_codes(pair, cases).delta.scheduled_set.as_ref().unwrap().set.min_fee, change.min_fee);
}

#[test]
fn a_change_keeps_a_mesh_at_64_members_and_gives_each_a_required_bls_key() {
    for (member_count, requires_bls_keys, expected) in [
        (63, false, Applied),
        (64, false, InvalidParameter),
        (65, false, Applied),
        (4, true, InvalidParameter),
    ] {
        let mut chain = Chain::new(10, |_| {});
        chain.genesis.requires_bls_keys = requires_bls_keys;
        for index in 4..member_count {
            let mut member = build_member(0, 1);
            member.info.key = PublicKey([index; 32]);
            chain.genesis.set.members.push(member);
        }
        let case = build_case(&build_change(1, &[], &[build_member(4, 1)]), 0, expected);
        assert_codes(&mut ExecutorPair::new(chain, Signing::Simulated), [case]);
    }
}

/// Returns an `approve_change` with 31 cosigners, 510 resources and 16 members, whose other fields are 0.
fn encode_long_approval(last_address_length: u8) -> Vec<u8> {
    let encode_list = |count: u8, item_size| [vec![count], vec![0; usize::from(count) * item_size]].concat();
    let mut fields = vec![vec![1], vec![0; 32], encode_list(31, 4), encode_list(255, 5), encode_list(255, 5)];
    fields.extend([vec![20], vec![0; 25], vec![16]]);
    for address_length in [102; 15].into_iter().chain([last_address_length]) {
        fields.extend([vec![0; 41], encode_list(address_length, 1)]);
    }
    fields.push(vec![0; 66 + 32 * 96]);
    fields.concat()
}

#[test]
fn an_approval_of_over_8192_bytes_is_malformed() {
    let mut pair = start_pair(|_| {});
    let entries = [115, 116].map(encode_long_approval);
    assert_eq!(entries.each_ref().map(Vec::len), [8192, 8193]);
    let executed = pair.execute_block(pair.chain.build_block(&entries), Strategy::Serial);
    assert_eq!(list_codes(&executed), [Code::Expired, Code::Malformed]);
}
