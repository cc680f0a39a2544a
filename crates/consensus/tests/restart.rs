//! Stale disks (R2), and restart plans with a Byzantine survivor (R4).

mod common;

use std::sync::Arc;

use common::*;
use mesa_consensus::*;
use mesa_types::{BlockId, SignatureScheme, Slot, ValidatorId};

/// Returns a network with a certified block at slot 4 and its uncertified child, and a survivor that acked both.
fn build_survivor() -> (Harness, [Proposal; 2], RestartPoint) {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
    let certified = harness.sign_block(&harness.build_template(4, None), 0);
    let acked = harness.sign_block(&harness.build_template(5, Some(&certified)), 9);
    harness.receive_proposal(&certified);
    harness.receive_message(1, Message::Certificate(harness.build_certificate(&certified)));
    let outputs = harness.receive_proposal(&acked);
    let find_state = |output| if let Output::Persist { state, .. } = output { Some(state) } else { None };
    let state = outputs.into_iter().rev().find_map(find_state).unwrap();
    let chain = [certified, acked];
    let point = RestartPoint::new(&state, &chain).unwrap();
    assert_eq!(point.acked_chain, chain[1..]);
    (harness, chain, point)
}

fn build_plan(harness: &Harness, points: &[RestartPoint]) -> Result<RestartPlan, (usize, RestartError)> {
    RestartPlan::new(&harness.protocol, &harness.build_authenticator(0), points, None)
}

/// Restarts a validator without a disk from `points`, serves it `certified`, and returns the blocks that it acks.
fn list_restart_acks(harness: &mut Harness, points: &[RestartPoint], certified: &Proposal) -> Vec<Ack> {
    let plan = build_plan(harness, points).unwrap();
    let state = plan.build_state(&harness.protocol.get_chain_id(), None);
    assert_eq!(SafetyState::decode(&state.encode()).unwrap(), state);
    harness.core = harness.restore_state(Restore::from_genesis(&harness.protocol, Some(state))).unwrap();
    for proposal in plan.get_proposals() {
        harness.handle_input(Input::StoredProposal(proposal.clone()));
    }
    harness.handle_input(Input::ReplayFinished);
    (1..4).for_each(|peer| harness.reply_to_restart(peer));
    let outputs = harness.receive_proposal(certified);
    let find_ack =
        |message: &Message| if let Message::Ack(signed) = message { Some(signed.statement) } else { None };
    list_broadcasts(&outputs).into_iter().filter_map(find_ack).collect()
}

fn sign_as_other_leader(harness: &Harness, proposal: &Proposal) -> Proposal {
    let leader = ValidatorId((proposal.leader.0 + 1) % 4);
    let signature = harness.build_authenticator(leader.0).sign_proposal(proposal.block.get_id());
    Proposal { leader, signature, ..proposal.clone() }
}

#[test]
fn a_false_acked_block_does_not_displace_an_honest_survivors() {
    let (mut harness, [certified, acked], honest) = build_survivor();
    let false_child = harness.sign_block(&harness.build_template(6, Some(&acked)), 0);
    let unknown_parent =
        BlockTemplate { parent_id: BlockId::ZERO, ..harness.build_template(5, Some(&certified)) };
    let false_chains = [
        // The leader of a later window abandons the certified block, or only the acked one, without a switch proof.
        vec![harness.sign_block(&harness.build_template(8, None), 0)],
        vec![harness.sign_block(&harness.build_template(8, Some(&certified)), 0)],
        vec![harness.sign_block(&harness.build_template(1 << 40, Some(&certified)), 0)],
        vec![harness.sign_block(&unknown_parent, 0)],
        vec![acked.clone(), sign_as_other_leader(&harness, &false_child)],
        vec![sign_as_other_leader(&harness, &acked)],
        vec![
            acked.clone(),
            harness.sign_block(
                &BlockTemplate { rules_version: 255, ..harness.build_template(6, Some(&acked)) },
                0,
            ),
        ],
    ];
    for (index, acked_chain) in false_chains.into_iter().enumerate() {
        let points = [RestartPoint { acked_chain, ..honest.clone() }, honest.clone()];
        assert_eq!(
            list_restart_acks(&mut harness, &points, &certified),
            [build_ack(&acked)],
            "chain {index}"
        );
        assert_eq!(harness.core.get_status().last_acked_slot, Slot(11), "the fence after chain {index}");
    }
}

#[test]
fn an_acked_block_of_a_later_window_is_kept_with_its_switch_proof() {
    for (high_slot, is_kept) in [(Slot::GENESIS, true), (Slot(4), false)] {
        let (mut harness, [certified, _], point) = build_survivor();
        let mut fork = harness.sign_block(&harness.build_template(8, None), 0);
        let groups = vec![(high_slot, harness.aggregate_shares(1..4, Timeout { window: 1, high_slot }))];
        let proof = TimeoutCertificate { window: 1, groups, certificate: (*point.certificate).clone() };
        let certificate = Some(Arc::new(BlockCertificate::Genesis(harness.get_genesis_id())));
        fork.proofs = Arc::new(Proofs { certificate, ..Proofs::default() });
        let points = [RestartPoint {
            timeout_certificate: Some(Arc::new(proof)),
            acked_chain: vec![fork.clone()],
            ..point
        }];
        assert_eq!(list_restart_acks(&mut harness, &points, &certified).contains(&build_ack(&fork)), is_kept);
    }
}

#[test]
fn a_forged_signature_names_its_restart_point() {
    let (harness, [_, acked], honest) = build_survivor();
    let ack = build_ack(&acked);
    let certificate = Arc::new(BlockCertificate::Acks(ack, harness.aggregate_shares(1..3, ack)));
    let groups = vec![(Slot(4), harness.aggregate_shares(1..4, Timeout { window: 1, high_slot: Slot(4) }))];
    let proof = TimeoutCertificate { window: 1 << 40, groups, certificate: (*honest.certificate).clone() };
    let unsigned = Proposal { leader: ValidatorId((acked.leader.0 + 1) % 4), ..acked };
    for (point, expected) in [
        (RestartPoint { certificate, ..honest.clone() }, RestartError::InvalidCertificate { slot: Slot(5) }),
        (
            RestartPoint { timeout_certificate: Some(Arc::new(proof)), ..honest.clone() },
            RestartError::InvalidTimeoutCertificate { window: 1 << 40 },
        ),
        (
            RestartPoint { acked_chain: vec![unsigned], ..honest.clone() },
            RestartError::InvalidBlock { slot: Slot(5) },
        ),
    ] {
        assert_eq!(build_plan(&harness, &[honest.clone(), point]).err(), Some((1, expected)));
    }
}

#[test]
fn a_late_reply_that_proves_a_stale_disk_stops_signing() {
    for (reported_slot, is_stale) in [(4, false), (5, true)] {
        let mut harness = Harness::new(SignatureScheme::Ed25519, 4, |_| ());
        harness.handle_input(Input::ReplayFinished);
        (1..3).for_each(|peer| harness.reply_to_restart(peer));
        harness.advance_time(100);
        let first = harness.sign_block(&harness.build_template(4, None), 0);
        assert!(has_ack(&harness.receive_proposal(&first)));
        let ack = harness.sign_statement(0, Ack { slot: Slot(reported_slot), ..build_ack(&first) });
        harness.reply_with_history(3, SignedHistory { ack: Some(ack), ..SignedHistory::default() });
        let second = harness.sign_block(&harness.build_template(5, Some(&first)), 0);
        assert_eq!(has_ack(&harness.receive_proposal(&second)), !is_stale);
    }
}

#[test]
fn a_restart_candidate_of_an_unsupported_version_is_not_acked() {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
    let certified = harness.sign_block(&harness.build_template(4, None), 0);
    let template = BlockTemplate { rules_version: 255, ..harness.build_template(5, Some(&certified)) };
    let candidate = harness.sign_block(&template, 0);
    let point = RestartPoint {
        certificate: harness.build_certificate(&certified),
        timeout_certificate: None,
        acked_chain: vec![candidate.clone()],
        certified_header: Some(*certified.block.get_header()),
    };
    let point = RestartPoint::decode(&harness.protocol.get_chain_id(), &point.encode()).unwrap();
    let plan = build_plan(&harness, &[point]).unwrap();
    let state = plan.build_state(&harness.protocol.get_chain_id(), None);
    harness.core = harness.restore_state(Restore::from_genesis(&harness.protocol, Some(state))).unwrap();
    harness.handle_input(Input::StoredProposal(candidate.clone()));
    harness.handle_input(Input::ReplayFinished);
    (1..4).for_each(|peer| harness.reply_to_restart(peer));
    let is_acked = has_ack(&harness.receive_proposal(&certified));
    assert!(!is_acked, "a block of rules_version 255 was acked, expected a supported version (U1)");
}

#[test]
fn a_restart_point_raises_the_rules_version_only_with_the_operators_approval() {
    let harness = Harness::start_version(SignatureScheme::Ed25519, 4, 2);
    let certified = harness.sign_block(&harness.build_template(7, None), 0);
    let template = BlockTemplate { rules_version: 3, ..harness.build_template(8, Some(&certified)) };
    let raise = harness.sign_block(&template, 0);
    let build_point = |acked_chain, claimed: &Proposal| RestartPoint {
        certificate: harness.build_certificate(&certified),
        timeout_certificate: None,
        acked_chain,
        certified_header: Some(*claimed.block.get_header()),
    };
    let points = [build_point(Vec::new(), &certified), build_point(vec![raise.clone()], &raise)];
    let expected = RestartError::UnprovenRulesVersion { actual: 3, expected: 2 };
    assert_eq!(build_plan(&harness, &points).err(), Some((1, expected)));
    for (version, expected) in [(2, Vec::new()), (3, vec![raise])] {
        let plan =
            RestartPlan::new(&harness.protocol, &harness.build_authenticator(0), &points, Some(version));
        assert_eq!(plan.unwrap().get_proposals(), expected);
    }
}

#[test]
fn a_process_that_all_overlay_neighbors_refuse_does_not_start() {
    for has_disk in [true, false] {
        let configure = |config: &mut Config| config.restart_peers = Some([1, 2].map(ValidatorId).to_vec());
        let mut harness = Harness::new(SignatureScheme::Ed25519, 10, configure);
        if !has_disk {
            let mut config = Config::new(harness.protocol.clone(), ValidatorId(0), NONCE);
            configure(&mut config);
            let (authenticator, restore) =
                (Arc::new(harness.build_authenticator(0)), Restore::from_genesis(&harness.protocol, None));
            harness.core = Core::new(config, authenticator, restore, harness.now).unwrap();
        }
        harness.handle_input(Input::ReplayFinished);
        let initial_phase = harness.core.get_status().recovery;
        (3..10).for_each(|peer| harness.reply_to_restart(peer));
        harness.advance_time(1_000);
        assert_eq!(harness.core.get_status().recovery, initial_phase);
        harness.reply_to_restart(1);
        harness.advance_time(1_000);
        assert_ne!(harness.core.get_status().recovery, initial_phase);
    }
}
