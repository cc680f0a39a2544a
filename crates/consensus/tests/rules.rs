//! Single rules, with a scripted network. The simulator covers their interplay.

mod common;

use std::sync::Arc;

use common::*;
use mesa_consensus::*;
use mesa_types::{BlockId, Confirmation, Hash, SignatureScheme, Slot, ValidatorId, Vote};

fn start_harness(rules_version: u8) -> Harness {
    Harness::start_version(SignatureScheme::Ed25519, 4, rules_version)
}

/// Delivers and certifies `count` empty blocks after genesis, none of them confirmed.
fn certify_chain(harness: &mut Harness, count: u64) -> Vec<Proposal> {
    let mut chain: Vec<Proposal> = Vec::new();
    for slot in 4..4 + count {
        let proposal = harness.sign_block(&harness.build_template(slot, chain.last()), 0);
        harness.receive_proposal(&proposal);
        harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal)));
        chain.push(proposal);
    }
    chain
}

fn build_confirmation(harness: &Harness, vote: Vote) -> Message {
    Message::Certificate(Arc::new(BlockCertificate::Votes(Confirmation {
        vote,
        signature: harness.aggregate_shares(1..4, vote),
    })))
}

/// Extends a chain by one block that names its parent as `confirmed`, and confirms it if the core votes.
fn confirm_next(harness: &mut Harness, chain: &mut Vec<Proposal>) -> Option<Vote> {
    let mut template = harness.build_template(4 + chain.len() as u64, chain.last());
    template.confirmed_id = template.parent_id;
    let proposal = harness.sign_block(&template, 0);
    harness.receive_proposal(&proposal);
    let vote =
        find_vote(&harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal))));
    chain.push(proposal);
    vote.inspect(|vote| drop(harness.receive_message(1, build_confirmation(harness, *vote))))
}

#[test]
fn blocks_that_break_b1_b2_or_b4_are_not_stored() {
    for rules_version in RULES_VERSIONS {
        let mut harness = start_harness(rules_version);
        let valid = harness.build_template(4, None);
        let mut wrong_leader = harness.sign_block(&valid, 0);
        wrong_leader.leader = ValidatorId((wrong_leader.leader.0 + 1) % 4);
        wrong_leader.signature =
            harness.build_authenticator(wrong_leader.leader.0).sign_proposal(wrong_leader.block.get_id());
        let invalid = [
            wrong_leader,
            harness.sign_block(&BlockTemplate { slot: Slot(5), ..valid.clone() }, 0),
            harness.sign_block(&BlockTemplate { height: 2, ..valid.clone() }, 0),
            harness.sign_block(&BlockTemplate { confirmed_id: BlockId::ZERO, ..valid.clone() }, 0),
            harness.sign_block(&valid, 16_383),
        ];
        for (count, proposal) in (1..).zip(&invalid) {
            assert!(
                !harness
                    .receive_proposal(proposal)
                    .iter()
                    .any(|output| matches!(output, Output::StoreProposal(_)))
            );
            assert_eq!(harness.core.get_status().counters.invalid_block_count, count);
        }
        assert!(has_ack(&harness.receive_proposal(&harness.sign_block(&valid, 16_382))));
    }
}

#[test]
fn an_unproven_confirmed_ancestor_gets_no_ack_until_its_confirmation_arrives() {
    for rules_version in RULES_VERSIONS {
        let mut harness = start_harness(rules_version);
        let first = harness.sign_block(&harness.build_template(4, None), 0);
        harness.receive_proposal(&first);
        let vote =
            find_vote(&harness.receive_message(1, Message::Certificate(harness.build_certificate(&first))))
                .unwrap();
        let template =
            BlockTemplate { confirmed_id: first.block.get_id(), ..harness.build_template(5, Some(&first)) };
        assert!(!has_ack(&harness.receive_proposal(&harness.sign_block(&template, 0))));
        assert!(has_ack(&harness.receive_message(1, build_confirmation(&harness, vote))));
    }
}

#[test]
fn a_block_33_above_its_confirmed_ancestor_must_be_empty() {
    for rules_version in RULES_VERSIONS {
        for (depth, is_valid) in [(32, true), (33, false)] {
            let mut harness = start_harness(rules_version);
            let chain = certify_chain(&mut harness, depth - 1);
            let template = harness.build_template(3 + depth, chain.last());
            assert_eq!(has_ack(&harness.receive_proposal(&harness.sign_block(&template, 1))), is_valid);
            assert_eq!(has_ack(&harness.receive_proposal(&harness.sign_block(&template, 0))), !is_valid);
        }
    }
}

#[test]
fn the_root_is_31_blocks_below_the_confirmed_ancestor() {
    for rules_version in RULES_VERSIONS {
        let (mut harness, mut chain) = (start_harness(rules_version), Vec::new());
        let votes: Vec<_> = (0..34).map(|_| confirm_next(&mut harness, &mut chain).unwrap()).collect();
        assert_eq!(votes[31].root_id, harness.get_genesis_id());
        assert_eq!(votes[33].root_id, chain[1].block.get_id());
        assert_eq!(harness.core.get_status().finalized_height, 2);
    }
}

/// Delivers a confirmation of a block that the core does not have, whose root is `root`. Returns the finalized height.
fn confirm_unknown_block(harness: &mut Harness, slot: u64, root: &Proposal, root_result_hash: Hash) -> u64 {
    let (block_id, root_id) = (BlockId(Hash::digest(&[&slot.to_le_bytes()]).0), root.block.get_id());
    let vote = Vote { slot: Slot(slot), block_id, result_hash: Hash::ZERO, root_id, root_result_hash };
    harness.receive_message(1, build_confirmation(harness, vote));
    harness.core.get_status().finalized_height
}

#[test]
fn a_confirmation_finalizes_its_verified_root_before_its_block_is_executed() {
    for rules_version in RULES_VERSIONS {
        let get_result_hash = |proposal: &Proposal| Hash(proposal.block.get_id().0);
        let start_chain = || {
            let (mut harness, mut chain) = (start_harness(rules_version), Vec::new());
            (0..34).for_each(|_| assert!(confirm_next(&mut harness, &mut chain).is_some()));
            let status = harness.core.get_status();
            assert_eq!((status.confirmed_slot, status.finalized_height), (Slot(37), 2));
            (harness, chain.swap_remove(2))
        };
        let (mut harness, root) = start_chain();
        assert_eq!(confirm_unknown_block(&mut harness, 38, &root, Hash::ZERO), 2, "another result");
        assert_eq!(
            confirm_unknown_block(&mut harness, 46, &root, get_result_hash(&root)),
            2,
            "too far ahead"
        );
        assert_eq!(confirm_unknown_block(&mut harness, 45, &root, get_result_hash(&root)), 3);
        assert_eq!(harness.core.get_status().confirmed_slot, Slot(37));

        let (mut harness, root) = start_chain();
        harness.handle_input(Input::Halt { description: "test".to_owned() });
        assert_eq!(confirm_unknown_block(&mut harness, 38, &root, get_result_hash(&root)), 2, "H1");
    }
}

#[test]
fn a_veto_holds_finalization_and_covering_votes_until_the_rerun() {
    for rules_version in RULES_VERSIONS {
        let (mut harness, mut chain) = (start_harness(rules_version), Vec::new());
        (0..32).for_each(|_| assert!(confirm_next(&mut harness, &mut chain).is_some()));
        let Ack { slot, block_id } = build_ack(&chain[0]);
        let outputs = harness.receive_message(
            2,
            Message::Veto(
                harness.sign_statement(2, Veto { slot, block_id, auditor_result_hash: Hash::ZERO }),
            ),
        );
        assert!(outputs.iter().any(|output| matches!(output, Output::Recheck(id) if *id == block_id)));
        assert_eq!(confirm_next(&mut harness, &mut chain), None);

        let result_hash = Hash(block_id.0);
        let (slot, tip_id) = (Slot(36), chain[32].block.get_id());
        let vote = Vote {
            slot,
            block_id: tip_id,
            result_hash: Hash(tip_id.0),
            root_id: block_id,
            root_result_hash: result_hash,
        };
        harness.receive_message(1, build_confirmation(&harness, vote));
        let status = harness.core.get_status();
        assert_eq!((status.confirmed_height, status.finalized_height), (33, 0));
        assert_eq!(
            find_vote(&harness.handle_input(Input::TieBreakResolved { block_id, result_hash })),
            Some(vote)
        );
        assert_eq!(harness.core.get_status().finalized_height, 1);
    }
}

#[test]
fn a_certificate_that_conflicts_with_a_confirmed_block_halts() {
    for rules_version in RULES_VERSIONS {
        let (mut harness, mut chain) = (start_harness(rules_version), Vec::new());
        confirm_next(&mut harness, &mut chain);
        let fork = harness.sign_block(&harness.build_template(8, None), 0);
        harness.receive_proposal(&fork);
        harness.receive_message(1, Message::Certificate(harness.build_certificate(&fork)));
        let expected = HaltReason::ConflictingCertificate {
            block_id: fork.block.get_id(),
            confirmed_id: chain[0].block.get_id(),
        };
        assert_eq!(harness.core.get_status().halt, Some(expected));
    }
}

/// A peer that missed both certificates learns of the window only from the resent TIMEOUT.
#[test]
fn a_resent_timeout_carries_the_current_entry_proof() {
    for rules_version in RULES_VERSIONS {
        let mut harness = start_harness(rules_version);
        let mut chain = certify_chain(&mut harness, 3);
        let certificate = (*harness.build_certificate(&chain[2])).clone();
        let timeout = Timeout { window: 1, high_slot: Slot(6) };
        let groups = vec![(timeout.high_slot, harness.aggregate_shares(1..4, timeout))];
        harness.receive_message(
            1,
            Message::TimeoutCertificate(Arc::new(TimeoutCertificate { window: 1, groups, certificate })),
        );
        harness.advance_time(200);
        chain.push(harness.sign_block(&harness.build_template(7, chain.last()), 0));
        harness.receive_message(1, Message::Certificate(harness.build_certificate(&chain[3])));
        harness.advance_time(20);
        let outputs = harness.advance_time(180);
        let [Message::Timeout(signed, certificate)] = list_broadcasts(&outputs)[..] else {
            panic!("{outputs:?}")
        };
        assert_eq!((signed.statement.window, certificate.get_proven_window()), (2, 2));
    }
}

#[test]
fn only_the_leaders_own_timeout_ends_the_wait_for_its_window() {
    for rules_version in RULES_VERSIONS {
        let mut harness = start_harness(rules_version);
        let leader = harness.protocol.get_base_leader(1).0;
        let certificate = Arc::new(BlockCertificate::Genesis(harness.get_genesis_id()));
        for (signer, expected_count) in [(leader % 3 + 1, 0), (leader, 1)] {
            let timeout = harness.sign_statement(signer, Timeout { window: 1, high_slot: Slot::GENESIS });
            harness.receive_message(signer, Message::Timeout(timeout, certificate.clone()));
            assert_eq!(harness.core.get_status().counters.timeout_count, expected_count);
        }
    }
}

#[test]
fn an_intact_disk_needs_only_its_overlay_neighbors() {
    let neighbors = [1, 2].map(ValidatorId).to_vec();
    let mut harness =
        Harness::new(SignatureScheme::Bls, 10, |config| config.startup_peers = Some(neighbors.clone()));
    let outputs = harness.handle_input(Input::ReplayFinished);
    let recipients = outputs.iter().filter_map(|output| {
        if let Output::Send { to, message: Message::StartupRequest { .. } } = output {
            Some(*to)
        } else {
            None
        }
    });
    assert_eq!(recipients.collect::<Vec<_>>(), neighbors);
    harness.reply_to_restart(1);
    assert_eq!(harness.core.get_status().recovery, RecoveryPhase::Starting);
    harness.reply_to_restart(2);
    assert_eq!(harness.core.get_status().recovery, RecoveryPhase::Active);
}

#[test]
fn a_start_is_delayed_only_briefly_when_half_of_the_neighbors_are_down() {
    let neighbors = [1, 2].map(ValidatorId).to_vec();
    let mut harness = Harness::new(SignatureScheme::Bls, 10, |config| config.startup_peers = Some(neighbors));
    harness.handle_input(Input::ReplayFinished);
    harness.reply_to_restart(1);
    for expected in
        [RecoveryPhase::Starting, RecoveryPhase::Starting, RecoveryPhase::Starting, RecoveryPhase::Active]
    {
        harness.advance_time(100);
        assert_eq!(harness.core.get_status().recovery, expected);
    }
}

#[test]
fn restoring_needs_an_unbroken_and_long_enough_chain_of_headers() {
    for rules_version in RULES_VERSIONS {
        let (mut harness, mut chain) = (start_harness(rules_version), Vec::new());
        (0..220).for_each(|_| assert!(confirm_next(&mut harness, &mut chain).is_some()));
        let headers: Vec<_> = chain.iter().rev().map(|proposal| *proposal.block.get_header()).collect();
        let restore = |headers: &[_]| {
            let restore = Restore {
                base_id: chain[219].block.get_id(),
                headers: headers.to_vec(),
                ..Restore::from_genesis(&harness.protocol, None)
            };
            harness.restore_state(restore).map(|core| core.get_status().finalized_height)
        };
        // The base is at slot 223, in epoch 3. Epoch 1 starts at slot 64, which is 160 headers back.
        assert_eq!(restore(&headers[..160]), Ok(220));
        assert_eq!(
            restore(&headers[..159]),
            Err(RestoreError::MissingHeader { block_id: chain[60].block.get_id() })
        );
        assert!(matches!(restore(&headers[1..]), Err(RestoreError::BrokenChain { .. })));
    }
}

#[test]
fn a_snapshot_that_covers_the_vetoed_block_ends_the_halt() {
    for rules_version in RULES_VERSIONS {
        let (mut harness, mut chain) = (start_harness(rules_version), Vec::new());
        (0..3).for_each(|_| assert!(confirm_next(&mut harness, &mut chain).is_some()));
        let mut halted = start_harness(rules_version);
        halted.receive_proposal(&chain[0]);
        let outputs = halted.handle_input(Input::TieBreakFailed { block_id: chain[0].block.get_id() });
        let Some(Output::Persist { state, .. }) = outputs.last() else { panic!("{outputs:?}") };
        let from_genesis = Restore::from_genesis(&harness.protocol, Some((**state).clone()));
        let headers = chain.iter().rev().map(|proposal| *proposal.block.get_header()).collect();
        let from_snapshot = Restore { base_id: chain[2].block.get_id(), headers, ..from_genesis.clone() };
        for (restore, stays_halted) in [(from_genesis, true), (from_snapshot, false)] {
            harness.core = harness.restore_state(restore).unwrap();
            // The harness's own method would execute the block at once.
            for input in [Input::StoredProposal(chain[0].clone()), Input::ReplayFinished] {
                harness.core.handle_input(harness.now, input);
            }
            assert_eq!(harness.core.get_status().halt.is_some(), stays_halted);
        }
    }
}

#[test]
fn the_base_schedule_is_proportional_to_stake() {
    for (stakes, expected) in
        [([5, 5, 5], [8, 8, 8]), ([10, 20, 30], [4, 8, 12]), ([1, 1_000_003, 2_000_000], [0, 8, 16])]
    {
        let protocol = Protocol::new(&build_genesis(SignatureScheme::Ed25519, &stakes));
        let count_windows =
            |validator| (0..24).filter(|window| protocol.get_base_leader(*window).0 == validator).count();
        assert_eq!([0, 1, 2].map(count_windows), expected);
    }
}

#[test]
fn a_confirmation_that_precedes_execution_is_reported_once() {
    for rules_version in RULES_VERSIONS {
        let mut harness = start_harness(rules_version);
        let proposal = harness.sign_block(&harness.build_template(4, None), 10);
        let (block_id, genesis_id) = (proposal.block.get_id(), harness.get_genesis_id());
        let vote = Vote {
            slot: Slot(4),
            block_id,
            result_hash: Hash::ZERO,
            root_id: genesis_id,
            root_result_hash: Hash::ZERO,
        };
        let (from, message) = (ValidatorId(1), build_confirmation(&harness, vote));
        // The harness's own methods would execute the block at once.
        for input in [Input::Proposal { from, proposal }, Input::Message { from, message }, Input::Tick] {
            harness.core.handle_input(harness.now, input);
        }
        let outputs: Vec<_> = std::iter::from_fn(|| harness.core.poll_output()).collect();
        let reported = outputs.iter().filter_map(|output| match output {
            Output::ConfirmedAhead { block, confirmation } => Some((block.get_id(), confirmation.vote)),
            Output::Confirmed(_) => panic!("an unexecuted block was reported as confirmed"),
            _ => None,
        });
        assert_eq!(reported.collect::<Vec<_>>(), [(block_id, vote)]);
    }
}

#[test]
fn unexecuted_ancestors_are_reported_with_the_confirmation_of_their_descendant() {
    for rules_version in RULES_VERSIONS {
        let mut harness = start_harness(rules_version);
        let parent = harness.sign_block(&harness.build_template(4, None), 10);
        let child = harness.sign_block(&harness.build_template(5, Some(&parent)), 10);
        let (parent_id, block_id) = (parent.block.get_id(), child.block.get_id());
        let (root_id, result_hash) = (harness.get_genesis_id(), Hash::ZERO);
        let vote = Vote { slot: Slot(5), block_id, result_hash, root_id, root_result_hash: result_hash };
        let (from, message) = (ValidatorId(1), build_confirmation(&harness, vote));
        let proposals = [parent, child].map(|proposal| Input::Proposal { from, proposal });
        for input in proposals.into_iter().chain([Input::Message { from, message }, Input::Tick]) {
            harness.core.handle_input(harness.now, input);
        }
        let reported = std::iter::from_fn(|| harness.core.poll_output()).filter_map(|output| match output {
            Output::ConfirmedAhead { block, confirmation } => Some((block.get_id(), confirmation.vote)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(reported), [(parent_id, vote), (block_id, vote)]);
    }
}

#[test]
fn a_broadcast_vote_follows_the_unconfirmed_votes_that_only_collectors_received() {
    for rules_version in RULES_VERSIONS {
        let mut harness = Harness::start_version(SignatureScheme::Ed25519, 16, rules_version);
        let (mut parent, mut broadcast_slots) = (None, Vec::new());
        for slot in 4..8 {
            let proposal = harness.sign_block(&harness.build_template(slot, parent.as_ref()), 0);
            harness.receive_proposal(&proposal);
            let outputs =
                harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal)));
            let votes = list_broadcasts(&outputs).into_iter().filter_map(|message| match message {
                Message::Vote(signed) => Some(signed.statement.slot.0),
                _ => None,
            });
            broadcast_slots.push(votes.collect::<Vec<_>>());
            parent = Some(proposal);
        }
        assert_eq!(broadcast_slots, [vec![], vec![], vec![], vec![4, 5, 6, 7]]);
    }
}

#[test]
fn w7_skips_at_most_one_third_of_stake_for_1024_windows() {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
    let proposals = (1..=4).map(|window| harness.sign_block(&harness.build_template(4 * window, None), 0));
    let proposals = Vec::from_iter(proposals.filter(|proposal| proposal.leader != ValidatorId(0)).take(2));
    for proposal in &proposals {
        harness.receive_message(1, Message::Certificate(harness.build_certificate(proposal)));
        harness.receive_proposal(proposal);
        harness.handle_input(Input::Omission { block_id: proposal.block.get_id(), is_overdue: true });
    }
    assert_eq!(harness.core.get_status().usage.block_count, 2);
    for (window, expected_skips) in [(1_000, [true, false]), (1_032, [false, false])] {
        let proposal = harness.sign_block(&harness.build_template(4 * window, None), 0);
        let outputs = harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal)));
        let Some(Output::ViewChanged(view)) =
            outputs.iter().rfind(|output| matches!(output, Output::ViewChanged(_)))
        else {
            panic!("the entry into window {window} changed no view")
        };
        let skips =
            [0, 1].map(|index| view.leaders.iter().all(|(_, leader)| *leader != proposals[index].leader));
        assert_eq!(skips, expected_skips, "in window {window}");
    }
}

#[test]
fn late_validators_are_listed_only_while_the_others_are_a_quorum() {
    for (prompt_peers, expected) in [(1..3, vec![ValidatorId(3)]), (1..2, vec![])] {
        let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
        for slot in [7, 11, 15] {
            let certificate =
                harness.build_certificate(&harness.sign_block(&harness.build_template(slot, None), 0));
            for peer in prompt_peers.clone() {
                harness.receive_message(peer, Message::Certificate(certificate.clone()));
            }
            for _ in 0..16 {
                harness.advance_time(5);
            }
        }
        assert_eq!(harness.core.list_late_validators(), expected);
    }
}
