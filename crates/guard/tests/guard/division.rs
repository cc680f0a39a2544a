//! The division of signature checks: its coverage, and what a guard does with a signature that it skips or rejects.

use mesa_crypto::SigningKey;
use mesa_differential::{CHAIN_ID, Chain, Signing, get_key};
use mesa_guard::{DEFAULT_MIN_DIVIDED_SIGNATURES, DivisionConfig, GuardEvent};
use mesa_types::{
    Block, BlockHeader, ChangeApproval, ExecutedBlock, Instruction, PublicKey, ShortList, SigningDomain,
    ValidatorChange, ValidatorId,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::{TestGuard, append_block, assert_same_result, build_genesis, execute_child};

const FORGED_WALLET: u32 = 7;

/// Whether the primary and the auditor of one validator verify a signature.
type Roles = [bool; 2];

fn build_key(prefix: u16) -> PublicKey {
    let mut key = PublicKey([0xa5; 32]);
    key.0[..2].copy_from_slice(&prefix.to_le_bytes());
    key
}

/// Returns a function from a key to each validator's roles.
fn build_assignment(stakes: &[u64]) -> impl Fn(&PublicKey) -> Vec<Roles> + use<> {
    let assignments = Vec::from_iter((0..stakes.len()).map(|index| {
        (
            mesa_crypto::SignatureAssignment::new(stakes, index),
            mesa_auditor::SignatureAssignment::new(stakes, index),
        )
    }));
    move |key| {
        Vec::from_iter(
            assignments
                .iter()
                .map(|(primary, auditor)| [primary.is_assigned(key), auditor.is_assigned(&key.0)]),
        )
    }
}

/// Compares both implementations with a literal reading of the specification, for every pivot, and asserts the
/// premises of the proof in `docs/guard.md`. Returns the roles by pivot.
fn assert_coverage(stakes: &[u64]) -> Vec<Vec<Roles>> {
    let (validator_count, get_roles) = (stakes.len(), build_assignment(stakes));
    let total_stake: u128 = stakes.iter().copied().map(u128::from).sum();
    let check_pivot = |pivot: usize| {
        let mut expected = vec![[false; 2]; validator_count];
        for executor in 0..2 {
            let (mut offset, mut stake) = (0, 0);
            while 3 * stake <= 2 * total_stake {
                let index =
                    [pivot + offset, pivot + validator_count - 1 - offset][executor] % validator_count;
                expected[index][executor] = true;
                (offset, stake) = (offset + 1, stake + u128::from(stakes[index]));
            }
        }
        assert_eq!(get_roles(&build_key(pivot as u16)), expected, "pivot {pivot} of stakes {stakes:?}");
        assert!(!expected.contains(&[false; 2]), "a validator skips pivot {pivot} of stakes {stakes:?}");
        expected
    };
    (0..validator_count).map(check_pivot).collect()
}

#[test]
fn every_quorum_has_an_honest_user_of_each_verifier_for_all_small_stake_tables() {
    const STAKES: [u64; 4] = [1, 2, 3, 7];
    for validator_count in 1..=6 {
        for table_index in 0..STAKES.len().pow(validator_count) {
            let stakes =
                Vec::from_iter((0..validator_count).map(|index| STAKES[table_index >> (2 * index) & 3]));
            let compute_stake = |set: &u32| -> u64 {
                (0..stakes.len()).filter(|index| set >> index & 1 == 1).map(|index| stakes[index]).sum()
            };
            let (sets, total_stake) = (0..1 << validator_count, stakes.iter().sum::<u64>());
            let quorums = Vec::from_iter(sets.clone().filter(|set| 3 * compute_stake(set) > 2 * total_stake));
            let faulty_sets = Vec::from_iter(sets.filter(|set| 3 * compute_stake(set) < total_stake));
            for roles in assert_coverage(&stakes) {
                for executor in 0..2 {
                    let verifiers: u32 = roles
                        .iter()
                        .enumerate()
                        .map(|(index, roles)| u32::from(roles[executor]) << index)
                        .sum();
                    let is_covered =
                        |quorum: &u32| faulty_sets.iter().all(|faulty| quorum & verifiers & !faulty != 0);
                    assert!(quorums.iter().all(is_covered), "stakes {stakes:?}, verifiers {verifiers:b}");
                }
            }
        }
    }
}

#[test]
fn each_verifier_has_a_quorum_for_equal_and_random_stakes() {
    let mut generator = StdRng::seed_from_u64(0);
    for validator_count in (1..=100).chain([257, 1000]) {
        assert_coverage(&vec![1; validator_count]);
        let max_stake = u64::MAX / 2 / validator_count as u64;
        let draw_stake = |_| (generator.random_range(0..=max_stake) >> generator.random_range(0..8)).max(1);
        assert_coverage(&Vec::from_iter((0..validator_count).map(draw_stake)));
    }
}

#[test]
fn every_key_prefix_has_27_of_40_validators_per_verifier() {
    let (roles_by_pivot, get_roles) = (assert_coverage(&[5; 40]), build_assignment(&[5; 40]));
    for prefix in 0..=u16::MAX {
        let roles = get_roles(&build_key(prefix));
        assert_eq!(roles, roles_by_pivot[usize::from(prefix) % 40]);
        assert_eq!([0, 1].map(|executor| roles.iter().filter(|roles| roles[executor]).count()), [27; 2]);
    }
}

/// Appends a block of `entry_count` transactions. If `is_forged`, the last has an invalid signature.
pub fn append_noops(chain: &mut Chain, entry_count: usize, is_forged: bool) -> ExecutedBlock {
    let wallets = (1..entry_count as u32).map(|index| index % 12).chain([FORGED_WALLET]);
    let mut entries = chain.sign_all(Signing::Real, wallets.map(|wallet| (wallet, Instruction::Noop)));
    let last_entry = entries.last_mut().unwrap();
    *last_entry.iter_mut().nth_back(20).unwrap() ^= u8::from(is_forged);
    append_block(chain, &entries)
}

/// Returns the settings of the first of 40 equal validators that has `roles` for the forged signature.
pub fn find_config(roles: Roles, min_signature_count: usize) -> DivisionConfig {
    let all_roles = build_assignment(&[1; 40])(&get_key(FORGED_WALLET as usize));
    let validator_index = all_roles.iter().position(|candidate| *candidate == roles).unwrap();
    DivisionConfig { stakes: vec![1; 40], validator_index, min_signature_count, vetoed_block_id: None }
}

pub fn start_guard(chain: &Chain, config: &DivisionConfig) -> TestGuard {
    let test = TestGuard::start(chain);
    test.guard.divide_signature_checks(config).unwrap();
    assert!(test.take_events().is_empty());
    test
}

#[test]
fn only_blocks_from_the_threshold_are_divided() {
    let mut chain = build_genesis();
    let test = start_guard(&chain, &find_config([true, false], DEFAULT_MIN_DIVIDED_SIGNATURES));
    for (entry_count, expected_count) in [(800, 0), (1998, 0), (2000, 1)] {
        let expected = append_noops(&mut chain, entry_count, false);
        test.assert_executes(&expected);
        let status = test.guard.get_status();
        assert_eq!(status.divided_block_count, expected_count);
        assert_eq!(test.guard.get_divided_slot() == expected.block.get_header().slot, expected_count == 1);
    }
}

#[test]
fn every_signature_of_a_backlog_is_verified_at_the_reference_load() {
    const BLOCK_COUNT: u64 = 100;
    // The reference load has 80% of the threshold.
    let (entry_count, min_signature_count) = (100, 125);
    let mut chain = build_genesis();
    let test = start_guard(&chain, &find_config([true, false], min_signature_count));
    let blocks = Vec::from_iter((1..=BLOCK_COUNT).map(|height| {
        let entries =
            chain.sign_all(Signing::Real, (0..entry_count).map(|index| (index % 12, Instruction::Noop)));
        let block = chain.build_block(&entries);
        let header = BlockHeader { timestamp_ms: 16 * height, ..*block.get_header() };
        let block = Block::new(&CHAIN_ID, header, block.get_payload().clone()).unwrap();
        execute_child(&mut chain, block).block
    }));
    blocks.into_iter().for_each(|block| test.guard.execute_block(block).unwrap());
    test.assert_tip(&chain);
    let status = test.guard.get_status();
    assert_eq!(status.divided_block_count, 0);
    assert_eq!(status.uncached_signature_count, BLOCK_COUNT * u64::from(entry_count));
}

#[test]
fn a_signature_that_one_verifier_rejects_is_given_to_the_other() {
    for roles in [[true, false], [false, true], [true, true]] {
        for entry_count in [5, 900] {
            let mut chain = build_genesis();
            let test = start_guard(&chain, &find_config(roles, 1));
            test.assert_executes(&append_noops(&mut chain, entry_count, true));
            test.assert_executes(&append_noops(&mut chain, entry_count, false));
            let status = test.guard.get_status();
            assert_eq!((status.veto_count, status.divided_block_count), (0, 1), "{roles:?}");
        }
    }
}

#[test]
fn the_division_follows_the_validator_set() {
    let mut chain = build_genesis();
    // Validator 0 leaves, 1 stays and 4 joins.
    let tests = [0, 1, 4].map(|validator_index| {
        let stakes = vec![1, 2, 3, 4];
        start_guard(
            &chain,
            &DivisionConfig { stakes, validator_index, min_signature_count: 1, vetoed_block_id: None },
        )
    });
    let assert_divided = |executed: ExecutedBlock, expected: [bool; 3]| {
        tests.iter().for_each(|test| test.assert_executes(&executed));
        let slot = executed.block.get_header().slot;
        assert_eq!(
            tests.each_ref().map(|test| test.guard.get_divided_slot() == slot),
            expected,
            "slot {slot}"
        );
    };
    let mut member = chain.genesis.set.members[0].clone();
    member.info.key = get_key(4);
    let change = ValidatorChange {
        number: 1,
        proposal_slot: chain.slot,
        delay_windows: 128,
        min_fee: chain.tables.global.min_fee + 1,
        removed: ShortList::try_from_iter([ValidatorId(0)]).unwrap(),
        members: ShortList::try_from_iter([member]).unwrap(),
    };
    let approve_change = |validator: u8| {
        let signature = SigningKey::from_seed([validator; 32])
            .sign_digest(SigningDomain::Change, &change.compute_digest(&CHAIN_ID));
        let approval =
            ChangeApproval { change: change.clone(), validator: ValidatorId(validator.into()), signature };
        (1, Instruction::ApproveChange(approval.into()))
    };
    let entries = chain.sign_all(Signing::Real, [2, 3].map(approve_change));
    assert_divided(append_block(&mut chain, &entries), [true, true, false]);
    chain.slot.0 = chain.tables.governance.as_ref().unwrap().set.start_slot.0 - 2;
    assert_divided(append_noops(&mut chain, 5, false), [false; 3]);
    assert_divided(append_noops(&mut chain, 5, false), [false, true, true]);
    assert_eq!(chain.tables.global.min_fee, change.min_fee);
}

#[test]
fn a_recheck_is_not_divided() {
    let mut chain = build_genesis();
    let test = start_guard(&chain, &find_config([false, true], 1));
    let expected = append_noops(&mut chain, 100, false);
    let [GuardEvent::Executed(actual)] = &test.execute_block(&expected)[..] else {
        panic!("expected Executed")
    };
    assert_same_result(actual, &expected);
    test.guard.recheck_block(expected.block.get_id()).unwrap();
    assert!(matches!(test.take_events()[..], [GuardEvent::RerunAgreed { .. }]));
    let status = test.guard.get_status();
    assert_eq!((status.block_count, status.divided_block_count), (2, 1));
}

#[cfg(feature = "fault-injection")]
mod forged_signature {
    use mesa_guard::Fault;
    use mesa_types::Slot;

    use super::*;

    fn start_with_faults(chain: &Chain, config: &DivisionConfig, kinds: &[&str]) -> TestGuard {
        let test = TestGuard::start(chain);
        test.guard.divide_signature_checks(config).unwrap();
        for kind in kinds {
            let fault =
                Fault { kind: kind.parse().unwrap(), from_slot: Slot(0), repeat_interval_transactions: None };
            test.guard.inject_fault(fault).unwrap();
        }
        assert!(test.take_events().is_empty());
        test
    }

    #[track_caller]
    fn assert_halts(events: &[GuardEvent]) {
        assert!(matches!(events, [GuardEvent::Veto { .. }, GuardEvent::Halted(_)]), "events are {events:?}");
    }

    /// The primary's verifier accepts the forgery on all 40 validators.
    #[test]
    fn thirteen_liars_cannot_complete_a_quorum_for_a_forged_signature() {
        const LIAR_COUNT: usize = 13;
        const QUORUM_SIZE: usize = 27;
        let genesis = build_genesis();
        let expected = append_noops(&mut genesis.clone(), 2 * DEFAULT_MIN_DIVIDED_SIGNATURES, true);
        let mut wrong_vote_count = 0;
        for validator_index in 0..40 {
            let config =
                DivisionConfig { validator_index, ..find_config([true; 2], DEFAULT_MIN_DIVIDED_SIGNATURES) };
            let test = start_with_faults(&genesis, &config, &["forged-signature"]);
            // Half of the validators divide because of the arrival rate, and the others because of the block size.
            if validator_index % 2 == 0 {
                test.guard
                    .divide_signature_checks(&DivisionConfig { min_signature_count: 1, ..config })
                    .unwrap();
                assert!(test.take_events().is_empty());
                test.guard.get_arrival_verifier().verify_ahead(expected.block.get_payload().clone(), || {});
            }
            let mut events = test.execute_block(&expected);
            if let [GuardEvent::Executed(actual)] = &events[..] {
                assert_ne!(actual.result, expected.result);
                wrong_vote_count += 1;
                // The others' vetoes cause this re-run.
                test.guard.recheck_block(expected.block.get_id()).unwrap();
                events = test.take_events();
            }
            assert_halts(&events);
        }
        // At worst, every Byzantine validator is one of the validators that would have vetoed. The bound is tight.
        assert_eq!(wrong_vote_count + LIAR_COUNT, QUORUM_SIZE - 1);
    }

    #[test]
    fn a_block_below_the_threshold_or_vetoed_before_a_restart_is_verified_completely() {
        let genesis = build_genesis();
        let expected = append_noops(&mut genesis.clone(), 100, true);
        let vetoed_block_id = Some(expected.block.get_id());
        let restarted = DivisionConfig { vetoed_block_id, ..find_config([true, false], 100) };
        for config in [find_config([true, false], 101), restarted] {
            assert_halts(
                &start_with_faults(&genesis, &config, &["forged-signature"]).execute_block(&expected),
            );
        }
    }

    /// The executors are idle, so each runs its own stage: inline, in one batch, or on several threads.
    #[test]
    fn an_idle_guard_ignores_its_assignment_for_an_undivided_block() {
        let genesis = build_genesis();
        for entry_count in [5, 150, 900, 5_000] {
            let expected = append_noops(&mut genesis.clone(), entry_count, true);
            for roles in [[true, false], [false, true]] {
                let config = find_config(roles, usize::MAX);
                start_guard(&genesis, &config).assert_executes(&expected);
                assert_halts(
                    &start_with_faults(&genesis, &config, &["forged-signature"]).execute_block(&expected),
                );
            }
        }
    }

    #[test]
    fn a_signature_that_was_skipped_on_arrival_is_verified_in_an_undivided_block() {
        let genesis = build_genesis();
        let expected = append_noops(&mut genesis.clone(), 100, true);
        let test = start_with_faults(&genesis, &find_config([true, false], 1), &["forged-signature"]);
        test.guard.get_arrival_verifier().verify_ahead(expected.block.get_payload().clone(), || {});
        test.guard.divide_signature_checks(&find_config([true, false], usize::MAX)).unwrap();
        assert!(test.take_events().is_empty());
        assert_halts(&test.execute_block(&expected));
    }

    #[test]
    fn a_tie_break_verifies_the_signatures_that_the_auditor_skipped() {
        let genesis = build_genesis();
        let expected = append_noops(&mut genesis.clone(), 100, true);
        let kinds = ["forged-signature", "transient-unhashed-code"];
        assert_halts(
            &start_with_faults(&genesis, &find_config([true, false], 100), &kinds).execute_block(&expected),
        );
    }
}
