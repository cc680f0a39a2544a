//! Model-checks the real core, and shows that the check fails without each safety rule.

use mesa_consensus::SafetyRule;
use mesa_simulator::model::{BlockShape, Bounds, check_model};
use mesa_types::block::{FIRST_RULES_VERSION, LATEST_RULES_VERSION};

fn build_bounds(blocks: u8, windows: u64) -> Bounds {
    Bounds { blocks, windows, rules_version: LATEST_RULES_VERSION, ..Bounds::default() }
}

/// Each block is its slot, its parent's index and its `confirmed` ancestor's index.
fn build_tree(blocks: &[(u8, u8, u8)]) -> Option<Vec<BlockShape>> {
    Some(blocks.iter().map(|&(slot, parent, confirmed)| BlockShape { slot, parent, confirmed }).collect())
}

/// Requires that `bounds` hold no conflict under any rules version, and that they hold one without any single rule of
/// `rules`.
fn assert_necessary(bounds: Bounds, rules: &[SafetyRule]) {
    let coverage = check_model(&bounds).unwrap();
    assert!(coverage.settled_state_count > 0, "no block settles in {coverage:?}");
    // The first version with A6 differs only if a tree reaches a window's last slot.
    let mut expected = (bounds.prefix == 0).then_some(coverage);
    for rules_version in FIRST_RULES_VERSION..LATEST_RULES_VERSION {
        let older = check_model(&Bounds { rules_version, ..bounds.clone() }).unwrap();
        let expected = *expected.get_or_insert(older);
        // Otherwise the versions differ only in who leads, which shows only in what a restart finds on the disk.
        let is_covered = older.settled_state_count > 0 && (bounds.restarts > 0 || older == expected);
        assert!(is_covered, "rules_version {rules_version} has {older:?}, expected {expected:?}");
    }

    for rule in rules {
        let removed_rules = [bounds.removed_rules.as_slice(), &[*rule]].concat();
        let outcome = check_model(&Bounds { removed_rules, ..bounds.clone() });
        assert!(outcome.is_err(), "removing {rule:?} gave no conflict: {outcome:?}");
    }
}

#[test]
fn each_ack_and_vote_rule_is_necessary() {
    let rules = [
        SafetyRule::AckSlotIncreases,
        SafetyRule::AckExtendsLastAck,
        SafetyRule::ParentIsCertified,
        SafetyRule::GapNeedsTimeoutCertificate,
        SafetyRule::ParentReachesHighSlot,
        SafetyRule::VoteNeedsCertificate,
        SafetyRule::NoVoteAfterTimeout,
        SafetyRule::TimeoutReportsCertificate,
    ];
    assert_necessary(build_bounds(3, 2), &rules);
}

#[test]
fn blocks_of_unexpected_leaders_are_safe() {
    let bounds = Bounds { other_signers: true, ..build_bounds(2, 2) };
    let (coverage, without_copies) =
        (check_model(&bounds).unwrap(), check_model(&build_bounds(2, 2)).unwrap());
    assert_eq!(coverage, without_copies, "a copy makes a validator sign a new combination of messages");
    assert!(check_model(&Bounds { removed_rules: vec![SafetyRule::AckSlotIncreases], ..bounds }).is_err());
}

#[test]
fn forks_at_the_end_of_a_window_are_safe() {
    assert_necessary(Bounds { prefix: 3, ..build_bounds(2, 2) }, &[SafetyRule::GapNeedsTimeoutCertificate]);
}

/// Requires that `bounds` hold no conflict under the latest rules version, and that they hold one without `rule`.
fn assert_necessary_with_early_acks(bounds: Bounds, rule: SafetyRule) {
    let coverage = check_model(&bounds).unwrap();
    assert!(coverage.settled_state_count > 0, "no block settles in {coverage:?}");
    let outcome = check_model(&Bounds { removed_rules: vec![rule], ..bounds });
    assert!(outcome.is_err(), "removing {rule:?} gave no conflict: {outcome:?}");
}

#[test]
fn early_acks_across_a_window_boundary_are_safe_and_start_with_rules_version_5() {
    for blocks in [[(7, 3, 0), (7, 3, 0), (8, 4, 0)], [(7, 3, 0), (8, 3, 0), (8, 4, 0)]] {
        let bounds = Bounds { prefix: 3, tree: build_tree(&blocks), ..build_bounds(3, 2) };
        let [older, latest] =
            [4, 5].map(|rules_version| check_model(&Bounds { rules_version, ..bounds.clone() }).unwrap());
        assert!(older.state_count < latest.state_count, "A6 reaches no further state in {blocks:?}");
    }
}

/// A validator acks slot 12 early, loses its disk, and must not ack the other block of that slot.
#[test]
fn the_fence_covers_an_early_ack_only_under_the_entry_conditions() {
    for (withheld_block, rule) in
        [(3, SafetyRule::EarlyAckFollowsCertificate), (4, SafetyRule::AckFollowsEntry)]
    {
        let tree =
            build_tree(&[(7, 3, 0), (8, 4, 0), (9, 5, 0), (10, 6, 0), (11, 7, 0), (12, 8, 0), (12, 8, 0)]);
        let withheld_certificates = vec![withheld_block, 5, 6, 7];
        let bounds = Bounds { prefix: 3, wipes: 1, tree, withheld_certificates, ..build_bounds(7, 1) };
        assert_necessary_with_early_acks(bounds, rule);
    }
}

/// The first set confirms one block of slot 7, and a disjoint set is offered a child of the other.
#[test]
fn an_early_ack_must_not_start_an_epoch() {
    let tree = build_tree(&[(4, 0, 0), (5, 1, 1), (6, 2, 1), (7, 3, 1), (7, 3, 1), (8, 5, 1)]);
    let bounds =
        Bounds { set_change: true, tree, withheld_certificates: vec![2, 3, 5], ..build_bounds(6, 2) };
    assert_necessary_with_early_acks(bounds, SafetyRule::EarlyAckStaysInEpoch);
}

#[test]
fn fsync_before_sending_is_necessary() {
    assert_necessary(Bounds { restarts: 1, ..build_bounds(2, 2) }, &[SafetyRule::PersistBeforeSend]);
}

#[test]
fn each_recovery_condition_is_necessary() {
    let rules = [
        SafetyRule::RecoverAfterDiskLoss,
        SafetyRule::FenceAboveProvenWindow,
        SafetyRule::RecoveryAwaitsCertificate,
    ];
    assert_necessary(Bounds { wipes: 1, ..build_bounds(2, 2) }, &rules);
    let tree = build_tree(&[(12, 0, 0), (12, 0, 0)]);
    assert_necessary(Bounds { wipes: 1, tree, ..build_bounds(2, 3) }, &[SafetyRule::RecoveryExcludesSelf]);
}

/// With A1 and the halt of H1 broken, confirmed blocks conflict, and only the lockouts keep finalized ones consistent.
#[test]
fn lockouts_protect_finalization_from_a_broken_ack_rule() {
    let removed_rules = vec![SafetyRule::AckSlotIncreases, SafetyRule::HaltOnConflict];
    let tree = build_tree(&[(4, 0, 0), (4, 0, 0), (5, 1, 1), (5, 2, 2)]);
    let bounds = Bounds { finalization: true, restarts: 1, tree, removed_rules, ..build_bounds(4, 1) };
    assert_necessary(bounds, &[SafetyRule::Lockout]);
}

/// Block 1 schedules a disjoint set, and a confirmation of block 2 finalizes it. The last two blocks are in that set's window.
#[test]
fn a_disjoint_validator_set_extends_the_confirmed_chain_only_under_c3() {
    for fork in [(8, 0, 0), (8, 1, 0), (8, 2, 1)] {
        let tree = build_tree(&[(4, 0, 0), (5, 1, 1), fork, (8, 2, 1)]);
        let bounds = Bounds { set_change: true, tree, ..build_bounds(4, 2) };
        let coverage = check_model(&bounds).unwrap();
        assert!(coverage.changed_state_count > 0, "the second set confirms no block in {coverage:?}");
        if fork == (8, 2, 1) {
            assert!(check_model(&Bounds { removed_rules: vec![SafetyRule::SetIsKnown], ..bounds }).is_err());
        }
    }
}
