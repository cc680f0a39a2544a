//! The rules version of a block (U1), and the schedule of version 2 (S3, S4).

mod common;

use std::sync::Arc;

use common::*;
use mesa_consensus::*;
use mesa_types::{Genesis, SignatureScheme, Slot, ValidatorId};

fn start(validator_count: usize) -> Harness {
    Harness::new(SignatureScheme::Ed25519, validator_count, |config| config.supported_rules_version = 2)
        .finish_start()
}

#[test]
fn a_block_below_its_parents_version_is_invalid_and_one_above_ours_gets_no_ack() {
    for (rules_version, invalid_count, is_acked) in [(1, 1, false), (2, 0, true), (3, 0, false)] {
        let mut harness = start(4);
        let parent =
            harness.sign_block(&BlockTemplate { rules_version: 2, ..harness.build_template(4, None) }, 0);
        assert!(has_ack(&harness.receive_proposal(&parent)));
        let template = BlockTemplate { rules_version, ..harness.build_template(5, Some(&parent)) };
        let outputs = harness.receive_proposal(&harness.sign_block(&template, 0));
        let is_executed = outputs.iter().any(|output| matches!(output, Output::Execute(_)));
        let status = harness.core.get_status();
        assert_eq!(
            (status.counters.invalid_block_count, has_ack(&outputs), is_executed),
            (invalid_count, is_acked, is_acked)
        );
        assert_eq!(status.halt, None, "one leader's block must not halt anybody");
    }
}

/// C3 and C4 restrict signing until the highest certified block is executed.
#[test]
fn a_child_of_an_unsupported_version_does_not_prevent_the_execution_of_a_certified_block() {
    let mut harness = start(4);
    harness.advance_time(200);
    let sign_unsupported = |slot, parent| {
        harness.sign_block(&BlockTemplate { rules_version: 3, ..harness.build_template(slot, parent) }, 0)
    };
    let parent = harness.sign_block(&harness.build_template(4, None), 0);
    let child = sign_unsupported(5, Some(&parent));
    let outputs = [
        harness.receive_proposal(&child),
        harness.receive_proposal(&parent),
        harness.receive_message(1, Message::Certificate(harness.build_certificate(&parent))),
    ];
    let get_executed_id =
        |output| if let Output::Execute(block) = output { Some(block.get_id()) } else { None };
    assert_eq!(
        Vec::from_iter(outputs.into_iter().flatten().filter_map(get_executed_id)),
        [parent.block.get_id()]
    );
}

/// Stored blocks are valid only under these orders.
#[test]
fn the_shuffled_orders_are_fixed_and_proportional_to_stake() {
    let protocol = Protocol::new(&build_genesis(SignatureScheme::Ed25519, &[1, 1, 2, 3]));
    let list_rotation = |index: u64| {
        (index * 7..index * 7 + 7).map(|window| protocol.get_shuffled_leader(window).0).collect::<Vec<_>>()
    };
    assert_eq!(
        [0, 1, 15, 16].map(list_rotation),
        [[3, 2, 3, 3, 2, 0, 1], [0, 3, 2, 3, 3, 2, 1], [0, 1, 3, 2, 2, 3, 3], [3, 2, 3, 3, 2, 0, 1]]
    );
    for index in 0..16 {
        let mut rotation = list_rotation(index);
        rotation.sort_unstable();
        assert_eq!(rotation, [0, 1, 2, 2, 3, 3, 3]);
    }
}

/// Builds a version 2 chain that misses the windows for which `is_missed` holds, given the base leader and the number
/// of its earlier windows. Returns the base leaders of the first epoch who lost a window to a substitute.
fn list_demoted(is_missed: impl Fn(ValidatorId, usize) -> bool) -> Vec<u16> {
    let mut harness =
        Harness::with_epoch_length(7, 56, |config| config.supported_rules_version = 2).finish_start();
    let (mut parent, mut window_counts, mut demoted) = (None::<Proposal>, [0; 7], Vec::new());
    for window in 1..56 {
        let (leader, base_leader) =
            (harness.core.get_status().leader, harness.protocol.get_shuffled_leader(window));
        // The first window follows genesis, which has version 1.
        let is_judged = window > 1 && leader == base_leader;
        demoted.extend((window > 1 && leader != base_leader).then_some(base_leader.0));
        window_counts[base_leader.to_index()] += usize::from(is_judged);
        if is_judged && is_missed(leader, window_counts[leader.to_index()] - 1) {
            let certificate = (*harness.build_certificate(parent.as_ref().unwrap())).clone();
            let timeout = Timeout { window, high_slot: certificate.get_slot() };
            let groups = vec![(timeout.high_slot, harness.aggregate_shares(1..7, timeout))];
            harness.receive_message(
                1,
                Message::TimeoutCertificate(Arc::new(TimeoutCertificate { window, groups, certificate })),
            );
            continue;
        }
        for slot in window * Slot::PER_WINDOW..(window + 1) * Slot::PER_WINDOW {
            let template =
                BlockTemplate { rules_version: 2, ..harness.build_template(slot, parent.as_ref()) };
            let block = harness.sign_block(&template, 0).block;
            let signature = harness.build_authenticator(leader.0).sign_proposal(block.get_id());
            let proposal = Proposal { block, leader, signature, proofs: Arc::default() };
            harness.receive_proposal(&proposal);
            harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal)));
            parent = Some(proposal);
        }
    }
    assert_eq!(harness.core.get_status().counters.invalid_block_count, 0);
    demoted.sort_unstable();
    demoted.dedup();
    demoted
}

#[test]
fn only_consecutive_misses_demote_and_at_most_a_third_of_stake() {
    assert_eq!(list_demoted(|leader, index| leader.0 == 3 && index % 2 == 0), [0; 0]);
    assert_eq!(list_demoted(|leader, index| leader.0 == 3 && (1..=2).contains(&index)), [3]);
    assert_eq!(list_demoted(|leader, index| leader.0 >= 3 && index < 2).len(), 2);
}

#[test]
fn another_forks_leader_does_not_displace_the_block_of_a_slot() {
    let mut harness = start(7);
    let sign_first = |rules_version| {
        harness.sign_block(&BlockTemplate { rules_version, ..harness.build_template(4, None) }, 0)
    };
    let (parent, raised_parent) = (sign_first(1), sign_first(2));
    let sign_child = |parent, leader: ValidatorId, timestamp_ms| {
        let proposal = harness.sign_block(&harness.build_template(8, Some(parent)), timestamp_ms);
        let signature = harness.build_authenticator(leader.0).sign_proposal(proposal.block.get_id());
        Proposal { leader, signature, ..proposal }
    };
    let (leader, other_leader) =
        (harness.protocol.get_base_leader(2), harness.protocol.get_shuffled_leader(2));
    assert_ne!(leader, other_leader);
    let [first, second, third] =
        [0, 1, 2].map(|timestamp_ms| sign_child(&raised_parent, other_leader, timestamp_ms));
    let honest = sign_child(&parent, leader, 0);
    let are_stored = [parent, raised_parent, first, second, third, honest].map(|proposal| {
        harness.receive_proposal(&proposal).iter().any(|output| matches!(output, Output::StoreProposal(_)))
    });
    assert_eq!(are_stored, [true, true, true, true, false, true]);
}

#[test]
fn a_first_block_is_acked_only_with_the_version_of_the_genesis() {
    for (name, expected) in [("new", 4), ("restored under rules version 2", 2)] {
        let genesis = Genesis { name: name.into(), ..build_genesis(SignatureScheme::Ed25519, &[1; 4]) };
        let is_acked = |&rules_version: &u8| {
            let mut harness = Harness::from_genesis(genesis.clone(), |_| ()).finish_start();
            let block =
                harness.sign_block(&BlockTemplate { rules_version, ..harness.build_template(4, None) }, 0);
            has_ack(&harness.receive_proposal(&block))
        };
        assert_eq!(
            Vec::from_iter(RULES_VERSIONS.filter(is_acked)),
            [expected],
            "the acked versions of {name:?}"
        );
    }
}

#[test]
fn an_announcement_has_its_own_message_once_version_5_is_active() {
    let announcement = Announcement { supported_version: 6, approved_version: 5 };
    let reply = RangeReply { first_height: 0, block_count: 6, first_stored_height: 0, tip_height: 5 };
    for (rules_version, expected) in
        [(4, Message::RangeReply(reply)), (5, Message::Announcement(announcement))]
    {
        let mut harness = Harness::new(SignatureScheme::Ed25519, 4, |config| {
            (config.supported_rules_version, config.approved_rules_version) = (6, 5);
            config.initial_rules_version = rules_version;
        })
        .finish_start();
        let proposal = harness.sign_block(&harness.build_template(4, None), 0);
        let mut outputs = harness.receive_proposal(&proposal);
        outputs
            .extend(harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal))));
        let vote = find_vote(&outputs).unwrap();
        for peer in [1, 2] {
            harness.receive_message(peer, Message::Vote(harness.sign_statement(peer, vote)));
        }
        let sent =
            Vec::from_iter(harness.advance_time(1_000).into_iter().filter_map(|output| match output {
                Output::Send { message, .. } => Announcement::from_message(&message).map(|_| message),
                _ => None,
            }));
        assert_eq!(Message::decode_list(&Message::encode_list(&sent)).unwrap(), vec![expected.clone(); 3]);
        harness.receive_message(2, expected);
        assert_eq!(harness.core.get_status().rules.list_outdated_peers(6), [1, 3].map(ValidatorId));
    }
}
