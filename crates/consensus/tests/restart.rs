//! Stale disks (R2), and restart plans with a Byzantine survivor (R4).

mod common;

use std::sync::Arc;

use common::*;
use mesa_consensus::*;
use mesa_types::{BlockId, Confirmation, Hash, SignatureScheme, Slot, ValidatorId, Vote};

/// Returns a network with a certified block at slot 4 and its uncertified child, and a survivor that acked both.
fn build_survivor() -> (Harness, [Proposal; 2], RestartPoint) {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
    let certified = harness.sign_block(&harness.build_template(4, None), 0);
    let acked = harness.sign_block(&harness.build_template(5, Some(&certified)), 9);
    harness.receive_proposal(&certified);
    harness.receive_message(1, Message::Certificate(harness.build_certificate(&certified)));
    let outputs = harness.receive_proposal(&acked);
    let chain = [certified, acked];
    let point = read_point(&harness, Some(&find_state(outputs)), &chain);
    assert_eq!(point.acked_chain, chain[1..]);
    (harness, chain, point)
}

fn find_state(outputs: Vec<Output>) -> SafetyState {
    let get_state = |output| if let Output::Persist { state, .. } = output { Some(*state) } else { None };
    outputs.into_iter().rev().find_map(get_state).unwrap()
}

/// Builds the point of a disk that has `state` and the log `proposals`.
fn read_point(harness: &Harness, state: Option<&SafetyState>, proposals: &[Proposal]) -> RestartPoint {
    let mut chain = StoredChain::new(harness.protocol.get_chain_id(), &[]);
    proposals.iter().for_each(|proposal| chain.add_proposal(proposal));
    let read_proposal = |id| proposals.iter().find(|proposal| proposal.block.get_id() == id).cloned();
    chain.build_point(&harness.protocol, &harness.build_authenticator(0), state, read_proposal).unwrap()
}

/// Builds the point of a survivor that holds `certified` and has acked nothing above it.
fn build_certified_point(harness: &Harness, certified: &Proposal) -> RestartPoint {
    RestartPoint {
        certificate: harness.build_certificate(certified),
        headers: vec![*certified.block.get_header()],
        ..read_point(harness, None, &[])
    }
}

/// Builds blocks in `slots`. Each carries its parent's certificate.
fn build_chain(harness: &Harness, slots: impl IntoIterator<Item = u64>) -> Vec<Proposal> {
    let mut chain: Vec<Proposal> = Vec::new();
    for slot in slots {
        let certificate = chain.last().map(|parent| harness.build_certificate(parent));
        let proposal = harness.sign_block(&harness.build_template(slot, chain.last()), 0);
        chain.push(Proposal { proofs: Arc::new(Proofs { certificate, ..Proofs::default() }), ..proposal });
    }
    chain
}

/// Starts the core from `state` and the log `proposals`.
fn replay_log(harness: &mut Harness, state: SafetyState, proposals: &[Proposal]) -> Vec<Output> {
    harness.core = harness.restore_state(Restore::from_genesis(&harness.protocol, Some(state))).unwrap();
    let inputs = proposals.iter().cloned().map(Input::StoredProposal).chain([Input::ReplayFinished]);
    inputs.flat_map(|input| harness.handle_input(input)).collect()
}

fn build_plan(harness: &Harness, points: &[RestartPoint]) -> Result<RestartPlan, (usize, RestartError)> {
    RestartPlan::new(&harness.protocol, &harness.build_authenticator(0), points, None)
}

/// Restarts a validator without a disk from `points`, serves it `certified`, and returns the blocks that it acks.
fn list_restart_acks(harness: &mut Harness, points: &[RestartPoint], certified: &Proposal) -> Vec<Ack> {
    let plan = build_plan(harness, points).unwrap();
    let state = plan.build_state(None);
    assert_eq!(SafetyState::decode(&state.encode()).unwrap(), state);
    replay_log(harness, state, plan.get_proposals());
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
    let point =
        RestartPoint { acked_chain: vec![candidate.clone()], ..build_certified_point(&harness, &certified) };
    let point = RestartPoint::decode(&harness.protocol.get_chain_id(), &point.encode()).unwrap();
    let plan = build_plan(&harness, &[point]).unwrap();
    let state = plan.build_state(None);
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
        acked_chain,
        headers: vec![*claimed.block.get_header()],
        ..build_certified_point(&harness, &certified)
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

#[test]
fn a_plan_abandons_a_certificate_whose_block_no_survivor_holds() {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
    let chain = build_chain(&harness, [4, 5, 6, 4_000]);
    chain[..3].iter().for_each(|proposal| drop(harness.receive_proposal(proposal)));
    let certificate = harness.build_certificate(&chain[3]);
    let timeout = Timeout { window: 1_000, high_slot: Slot(4_000) };
    let groups = vec![(timeout.high_slot, harness.aggregate_shares(1..4, timeout))];
    let proof = TimeoutCertificate { window: 1_000, groups, certificate: (*certificate).clone() };
    let mut outputs = harness.receive_message(1, Message::TimeoutCertificate(Arc::new(proof)));
    outputs.extend(harness.advance_time(10_000));
    let state = find_state(outputs);
    assert_eq!((state.get_certified_slot(), state.get_window()), (Slot(4_000), 1_001));

    let point = read_point(&harness, Some(&state), &chain[..3]);
    let plan = build_plan(&harness, std::slice::from_ref(&point)).unwrap();
    assert_eq!((plan.get_certified_slot(), plan.get_abandoned_slot()), (Slot(5), Some(Slot(4_000))));
    assert_eq!(plan.check_disk(ValidatorId(0), &point, Some(&state)), Ok(()));
    assert_eq!(list_restart_acks(&mut harness, std::slice::from_ref(&point), &chain[0]), []);
    assert!(has_ack(&harness.receive_proposal(&chain[1])), "the acked block at slot 6 is kept");
    replay_log(&mut harness, plan.build_state(Some(state.clone())), &chain[..3]);
    let status = harness.core.get_status();
    assert_eq!((status.certified_slot, status.window, status.last_acked_slot), (Slot(5), 1, Slot(11)));

    let unaware_plan = build_plan(&harness, &[build_certified_point(&harness, &chain[1])]).unwrap();
    let expected = RestartError::AheadOfPlan { actual: Slot(4_000), expected: Slot(5) };
    assert_eq!(unaware_plan.check_disk(ValidatorId(0), &point, Some(&state)), Err(expected));
    let holder = build_certified_point(&harness, &chain[3]);
    assert_eq!(build_plan(&harness, &[point, holder]).unwrap().get_abandoned_slot(), None);
}

#[test]
fn a_certificate_is_kept_if_another_survivor_acked_its_block() {
    let (harness, [_, acked], holder) = build_survivor();
    let higher_certificates = vec![harness.build_certificate(&acked)];
    let observer = RestartPoint { higher_certificates, ..read_point(&harness, None, &[]) };
    let plan = build_plan(&harness, &[observer, holder]).unwrap();
    assert_eq!((plan.get_certified_slot(), plan.get_abandoned_slot()), (Slot(5), None));
}

#[test]
fn a_log_above_the_plan_is_refused_without_a_signer_state() {
    let harness = Harness::start(SignatureScheme::Ed25519, 4);
    let mut chain = build_chain(&harness, 4..12);
    let plan = build_plan(&harness, &[build_certified_point(&harness, &chain[1])]).unwrap();
    let point = read_point(&harness, None, &chain);
    let build_error = |expected| RestartError::AheadOfPlan { actual: Slot(10), expected };
    assert_eq!(plan.check_disk(ValidatorId(0), &point, None), Err(build_error(Slot(5))));
    assert_eq!(build_plan(&harness, &[point]).unwrap().get_certified_slot(), Slot(10));

    chain.remove(3);
    let damaged = read_point(&harness, None, &chain);
    assert_eq!(build_plan(&harness, &[damaged]).err(), Some((0, build_error(Slot(5)))));
}

#[test]
fn a_disk_on_another_confirmed_chain_is_refused() {
    let harness = Harness::start(SignatureScheme::Ed25519, 4);
    let build_confirmed_point = |slots: [u64; 3]| {
        let chain = build_chain(&harness, slots);
        let confirmed_id = chain[1].block.get_id();
        let template = BlockTemplate { confirmed_id, ..harness.build_template(slots[2], Some(&chain[1])) };
        let tip = harness.sign_block(&template, 0);
        let headers = [&tip, &chain[1], &chain[0]].map(|proposal| *proposal.block.get_header()).to_vec();
        RestartPoint { headers, ..build_certified_point(&harness, &tip) }
    };
    let points = [[4, 5, 6], [4, 8, 9]].map(build_confirmed_point);
    let expected = RestartError::ConflictingChain { height: 2, slot: Slot(9) };
    assert_eq!(build_plan(&harness, &points).err(), Some((0, expected)));
    assert!(build_plan(&harness, &[[4, 5, 6], [4, 5, 8]].map(build_confirmed_point)).is_ok());
}

#[test]
fn a_resumed_validator_refuses_a_certificate_that_it_signed_before_the_restart() {
    let (mut harness, [certified, _], _) = build_survivor();
    let first_plan = build_plan(&harness, &[build_certified_point(&harness, &certified)]).unwrap();
    replay_log(&mut harness, first_plan.build_state(None), std::slice::from_ref(&certified));
    (1..4).for_each(|peer| harness.reply_to_restart(peer));
    let resumed = harness.sign_block(&harness.build_template(12, Some(&certified)), 0);
    let mut outputs = harness.receive_message(1, Message::Certificate(harness.build_certificate(&resumed)));
    outputs.extend(harness.advance_time(10_000));
    let state = find_state(outputs);

    let abandoned = harness.sign_block(&harness.build_template(400, Some(&certified)), 0);
    let plan = build_plan(&harness, &[build_certified_point(&harness, &abandoned)]).unwrap();
    let point = read_point(&harness, Some(&state), &[certified, resumed]);
    let expected = RestartError::UnrecordedSignature { slot: Slot(400) };
    assert_eq!(plan.check_disk(ValidatorId(1), &point, Some(&state)), Err(expected));
    assert_eq!(plan.check_disk(ValidatorId(0), &point, Some(&state)), Ok(()), "validator 0 is no signer");
}

#[test]
fn a_restart_block_is_stored_again_behind_its_parent() {
    let (mut harness, [certified, acked], point) = build_survivor();
    let plan = build_plan(&harness, &[point]).unwrap();
    replay_log(&mut harness, plan.build_state(None), plan.get_proposals());
    let outputs = harness.receive_proposal(&certified).into_iter();
    let stored = outputs
        .filter_map(|output| if let Output::StoreProposal(stored) = output { Some(stored) } else { None });
    assert_eq!(Vec::from_iter(stored), [certified, acked]);
}

#[test]
fn a_replay_links_blocks_that_precede_their_parent() {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
    let chain = build_chain(&harness, 4..8);
    let log = [1, 2, 0, 3].map(|index| chain[index].clone());
    let state = SafetyState::for_genesis(&harness.protocol.get_chain_id());
    replay_log(&mut harness, state, &log);
    assert_eq!(harness.core.get_status().usage.block_count, 4);
    assert_eq!(read_point(&harness, None, &log), read_point(&harness, None, &chain));
}

/// The fence of [`start_rebuilt_validator`].
const PLAN_FENCE: Window = 2;

/// Starts a validator whose state a plan has rebuilt with the fence at slot 11, and returns the plan's certified block.
fn start_rebuilt_validator() -> (Harness, Proposal) {
    let (mut harness, [certified, _], _) = build_survivor();
    let plan = build_plan(&harness, &[build_certified_point(&harness, &certified)]).unwrap();
    replay_log(&mut harness, plan.build_state(None), std::slice::from_ref(&certified));
    assert_eq!(harness.core.get_status().last_acked_slot, Slot(11));
    (harness, certified)
}

fn build_restart_reply(certificate: Arc<BlockCertificate>, proof: Option<TimeoutCertificate>) -> Message {
    let (timeout_certificate, history) = (proof.map(Arc::new), SignedHistory::default());
    Message::RestartReply(Arc::new(RestartReply { nonce: NONCE, certificate, timeout_certificate, history }))
}

#[test]
fn a_rebuilt_validator_recovers_only_if_it_has_signed_above_its_fence() {
    for (slot, signers, is_outdated) in [(11, 0..3, false), (12, 0..3, true), (12, 1..4, false)] {
        for kind in ["acks", "votes", "timeouts"] {
            let (mut harness, certified) = start_rebuilt_validator();
            let ack = build_ack(&harness.sign_block(&harness.build_template(slot, Some(&certified)), 0));
            let reply = match kind {
                "acks" => {
                    let quorum = harness.aggregate_shares(signers.clone(), ack);
                    build_restart_reply(Arc::new(BlockCertificate::Acks(ack, quorum)), None)
                }
                "votes" => {
                    let vote = Vote {
                        slot: ack.slot,
                        block_id: ack.block_id,
                        result_hash: Hash::ZERO,
                        root_id: BlockId::ZERO,
                        root_result_hash: Hash::ZERO,
                    };
                    let signature = harness.aggregate_shares(signers.clone(), vote);
                    build_restart_reply(
                        Arc::new(BlockCertificate::Votes(Confirmation { vote, signature })),
                        None,
                    )
                }
                _ => {
                    let (timeout, certificate) = (
                        Timeout { window: slot / 4, high_slot: Slot(4) },
                        harness.build_certificate(&certified),
                    );
                    let groups = vec![(Slot(4), harness.aggregate_shares(signers.clone(), timeout))];
                    let proof = TimeoutCertificate {
                        window: timeout.window,
                        groups,
                        certificate: (*certificate).clone(),
                    };
                    build_restart_reply(certificate, Some(proof))
                }
            };
            harness.receive_message(1, reply);
            let is_recovering = harness.core.get_status().recovery == RecoveryPhase::CollectingReplies;
            assert_eq!(is_recovering, is_outdated, "{kind} of validators {signers:?} at slot {slot}");
        }
    }
}

#[test]
fn a_late_rebuilt_validator_needs_no_other_quorum_and_signs_only_in_later_windows() {
    let (mut harness, certified) = start_rebuilt_validator();
    let resumed = harness.sign_block(&harness.build_template(20, Some(&certified)), 0);
    for peer in 1..3 {
        harness.receive_message(peer, build_restart_reply(harness.build_certificate(&resumed), None));
    }
    harness.advance_time(100);
    let status = harness.core.get_status();
    assert_eq!((status.recovery, status.last_acked_slot), (RecoveryPhase::Active, Slot(27)));
    harness.receive_proposal(&resumed);
    let child = harness.sign_block(&harness.build_template(21, Some(&resumed)), 0);
    assert!(!has_ack(&harness.receive_proposal(&child)));
}

#[test]
fn a_rebuilt_validator_signs_and_replies_only_once_it_is_admitted() {
    for (is_granted, expected) in
        [(true, RecoveryPhase::Active), (false, RecoveryPhase::AwaitingCertificate { fence: 2 })]
    {
        let (mut harness, _) = start_rebuilt_validator();
        harness.core.record_applied_plan(Some(PLAN_FENCE));
        (1..4).for_each(|peer| harness.reply_to_restart(peer));
        harness.advance_time(1_000);
        assert_eq!(harness.core.get_status().recovery, RecoveryPhase::Starting);
        assert!(!is_restart_request_answered(&mut harness));
        harness.core.record_admission(is_granted);
        harness.handle_input(Input::Tick);
        assert_eq!(harness.core.get_status().recovery, expected);
        assert_eq!(is_restart_request_answered(&mut harness), is_granted);
    }
}

fn is_restart_request_answered(harness: &mut Harness) -> bool {
    let outputs = harness.receive_message(1, Message::RestartRequest { nonce: 1 });
    outputs.iter().any(|output| matches!(output, Output::Send { message: Message::RestartReply(_), .. }))
}

#[test]
fn a_rebuilt_validator_needs_no_admission_to_a_chain_that_has_resumed_without_it() {
    for (signers, expected) in [(1..4, RecoveryPhase::Active), (0..3, RecoveryPhase::CollectingReplies)] {
        let (mut harness, certified) = start_rebuilt_validator();
        harness.core.record_applied_plan(Some(PLAN_FENCE));
        (1..3).for_each(|peer| harness.reply_to_restart(peer));
        harness.advance_time(1_000);
        let ack = build_ack(&harness.sign_block(&harness.build_template(20, Some(&certified)), 0));
        let certificate = BlockCertificate::Acks(ack, harness.aggregate_shares(signers, ack));
        harness.receive_message(1, Message::Certificate(Arc::new(certificate)));
        assert_eq!(harness.core.get_status().recovery, expected);
    }
}

#[test]
fn a_second_process_awaits_admission_only_if_no_certificate_has_passed_the_fence_of_the_plan() {
    for (slot, expected) in [(11, RecoveryPhase::Starting), (20, RecoveryPhase::Active)] {
        let (mut harness, certified) = start_rebuilt_validator();
        let ack = build_ack(&harness.sign_block(&harness.build_template(slot, Some(&certified)), 0));
        let certificate = Arc::new(BlockCertificate::Acks(ack, harness.aggregate_shares(1..4, ack)));
        let run_process = |harness: &mut Harness, admission_fence| {
            harness.core.record_applied_plan(admission_fence);
            let mut outputs = Vec::new();
            for peer in 1..3 {
                outputs.extend(harness.receive_message(peer, build_restart_reply(certificate.clone(), None)));
            }
            // The window's timeout stores the state.
            (0..2).for_each(|_| outputs.extend(harness.advance_time(10_000)));
            outputs
        };
        // The first process only produces a stored state that has `certificate` and no ACK.
        let state = find_state(run_process(&mut harness, None));
        assert!(state.is_restart_pending() && state.get_certified_slot() == Slot(slot));
        replay_log(&mut harness, state, &[]);
        run_process(&mut harness, Some(PLAN_FENCE));
        assert_eq!(harness.core.get_status().recovery, expected, "certificate at slot {slot}");
    }
}

#[test]
fn after_a_restart_a_distant_certificate_in_a_reply_needs_over_one_third() {
    let (mut harness, certified) = start_rebuilt_validator();
    harness.core.record_applied_plan(None);
    let mut receive_reply = |peer, slot| {
        let block = harness.sign_block(&harness.build_template(slot, Some(&certified)), 0);
        harness.receive_message(peer, build_restart_reply(harness.build_certificate(&block), None));
        harness.core.get_status().certified_slot
    };
    assert_eq!(
        [receive_reply(1, 4_000), receive_reply(2, 400), receive_reply(3, 401)],
        [4, 400, 401].map(Slot)
    );
}

#[test]
fn a_validator_halts_if_the_signers_of_its_certificate_are_in_earlier_windows() {
    for (reply_slots, is_abandoned) in [([4, 4, 400], true), ([4, 400, 400], false), ([396; 3], false)] {
        let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
        let build_certificate =
            |harness: &Harness, slot| harness.build_certificate(&build_chain(harness, [slot])[0]);
        let mut outputs = harness.receive_message(1, Message::Certificate(build_certificate(&harness, 400)));
        outputs.extend(harness.advance_time(10_000));
        replay_log(&mut harness, find_state(outputs), &[]);
        for (peer, slot) in (1..).zip(reply_slots) {
            harness.receive_message(peer, build_restart_reply(build_certificate(&harness, slot), None));
        }
        harness.advance_time(1_000);
        let status = harness.core.get_status();
        assert_eq!(status.halt, is_abandoned.then_some(HaltReason::AbandonedCertificate { slot: Slot(400) }));
        assert_eq!(status.recovery == RecoveryPhase::Active, !is_abandoned);
        assert_eq!(is_restart_request_answered(&mut harness), !is_abandoned);
    }
}

#[test]
fn a_plan_abandons_the_certificates_of_an_unknown_validator_set() {
    let (harness, [certified, acked], honest) = build_survivor();
    let mut state =
        build_plan(&harness, &[build_certified_point(&harness, &acked)]).unwrap().build_state(None);
    // Two signers are no quorum of the known set.
    let ack = build_ack(&acked);
    let certificate = BlockCertificate::Acks(ack, harness.aggregate_shares(1..3, ack));
    let timeout = Timeout { window: 1_000, high_slot: Slot(4) };
    let groups = vec![(timeout.high_slot, harness.aggregate_shares(1..3, timeout))];
    let proof = TimeoutCertificate { window: 1_000, groups, certificate: certificate.clone() };
    let point = RestartPoint {
        higher_certificates: vec![Arc::new(certificate)],
        timeout_certificate: Some(Arc::new(proof)),
        ..honest
    };
    let plan = build_plan(&harness, std::slice::from_ref(&point)).unwrap();
    assert_eq!((plan.get_certified_slot(), plan.get_abandoned_slot()), (Slot(4), Some(Slot(5))));
    assert!(plan.has_block(certified.block.get_id()) && !plan.has_block(ack.block_id));
    assert_eq!(plan.check_disk(ValidatorId(0), &point, Some(&state)), Ok(()));
    state = plan.build_state(Some(state));
    assert_eq!((state.get_certified_slot(), state.get_window()), (Slot(4), 1));
}

#[test]
fn a_survivor_that_signs_nothing_contributes_its_logged_blocks() {
    let harness = Harness::start(SignatureScheme::Ed25519, 4);
    let (chain, state) =
        (build_chain(&harness, 4..9), SafetyState::for_genesis(&harness.protocol.get_chain_id()));
    let plan = build_plan(&harness, &[read_point(&harness, Some(&state), &chain)]).unwrap();
    assert_eq!(plan.get_certified_slot(), Slot(7));
    assert_eq!(Vec::from_iter(plan.get_proposals().iter().map(build_ack)), [build_ack(&chain[4])]);
}

/// Whoever kept the first ACK then holds a `double_ack` proof against a correct validator.
#[test]
#[should_panic(expected = "acked two blocks of one slot")]
fn known_issue_a_restart_plan_makes_a_correct_validator_ack_two_blocks_of_one_slot() {
    let (_, [certified, _], point) = build_survivor();
    // The leader of slot 5 gives this validator another block than the survivor, and it then loses its disk.
    let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
    let twin = harness.sign_block(&harness.build_template(5, Some(&certified)), 0);
    harness.receive_proposal(&certified);
    assert!(has_ack(&harness.receive_proposal(&twin)));
    let earlier = build_ack(&twin);
    for ack in list_restart_acks(&mut harness, &[point], &certified) {
        assert!(ack.slot != earlier.slot || ack == earlier, "the validator acked two blocks of one slot");
    }
}

#[test]
fn a_plan_joins_a_damaged_log_with_the_survivor_that_has_its_missing_block() {
    let harness = Harness::start(SignatureScheme::Ed25519, 4);
    for (lagging_count, missing_indexes) in
        [(4, vec![1]), (4, vec![3, 1]), (2, vec![1]), (1, vec![1]), (4, vec![4, 1])]
    {
        let mut chain = build_chain(&harness, 4..12);
        let (lagging, tip) = (read_point(&harness, None, &chain[..lagging_count]), build_ack(&chain[7]));
        missing_indexes.iter().for_each(|index| drop(chain.remove(*index)));
        let plan = build_plan(&harness, &[lagging, read_point(&harness, None, &chain)]).ok();
        let actual = plan.map(|plan| (plan.get_certified_slot(), plan.get_proposals().last().map(build_ack)));
        let expected = (missing_indexes[0] < lagging_count).then_some((Slot(10), Some(tip)));
        assert_eq!(actual, expected, "{lagging_count} blocks, and a log without {missing_indexes:?}");
    }
}

#[test]
fn a_plan_keeps_the_blocks_below_a_hole_that_no_other_export_reaches_once_that_log_is_truncated() {
    let harness = Harness::start(SignatureScheme::Ed25519, 4);
    let mut chain = build_chain(&harness, 4..14);
    let (lagging, block_id) = (read_point(&harness, None, &chain[..2]), chain[4].block.get_id());
    let build_joined_plan =
        |log: &[_]| build_plan(&harness, &[lagging.clone(), read_point(&harness, None, log)]);
    chain.remove(6);
    assert!(matches!(build_joined_plan(&chain), Err((1, RestartError::AheadOfPlan { .. }))));
    assert!(build_joined_plan(&chain[..6]).unwrap().has_block(block_id));
}

#[test]
fn a_plan_joins_logs_whose_holes_alternate_or_precede_many_blocks() {
    let harness = Harness::start(SignatureScheme::Ed25519, 4);
    // Only the last blocks have certificates, which are slow to sign.
    let mut chain: Vec<Proposal> = Vec::new();
    for slot in 4..17_004 {
        let certificate =
            chain.last().filter(|_| slot > 17_000).map(|parent| harness.build_certificate(parent));
        let proposal = harness.sign_block(&harness.build_template(slot, chain.last()), 0);
        chain.push(Proposal { proofs: Arc::new(Proofs { certificate, ..Proofs::default() }), ..proposal });
    }
    for missing_indexes in [[vec![10], vec![20]], [vec![16_900, 10], vec![16_800]]] {
        let points = missing_indexes.clone().map(|indexes| {
            let mut log = chain.clone();
            indexes.into_iter().for_each(|index| drop(log.remove(index)));
            read_point(&harness, None, &log)
        });
        let actual = build_plan(&harness, &points).map(|plan| plan.get_certified_slot());
        assert_eq!(actual, Ok(Slot(17_002)), "the logs lack {missing_indexes:?}");
    }
}

#[test]
fn a_pending_plan_ignores_the_abandoned_blocks_that_a_peer_serves() {
    // In the second chain, the first abandoned block is above the fence, like a new one.
    for slots in [[4, 5, 6, 7], [4, 12, 13, 14]] {
        let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
        let chain = build_chain(&harness, slots);
        let plan = build_plan(&harness, &[build_certified_point(&harness, &chain[0])]).unwrap();
        replay_log(&mut harness, plan.build_state(None), &[]);
        harness.core.record_applied_plan(None);
        let get_peer = |output| match output {
            Output::Send { to, message: Message::RangeRequest(_) } => Some(to),
            _ => None,
        };
        let from = (0..20).find_map(|_| harness.advance_time(50).into_iter().find_map(get_peer)).unwrap();
        chain.into_iter().for_each(|proposal| drop(harness.handle_input(Input::Proposal { from, proposal })));
        let status = harness.core.get_status();
        assert_eq!((status.certified_slot, status.usage.block_count), (Slot(4), 1), "slots {slots:?}");
    }
}
