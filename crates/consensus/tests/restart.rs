//! Process starts: stale disks (R2), and the replay of the log.

mod common;

use std::sync::Arc;

use common::*;
use mesa_consensus::*;
use mesa_types::{SignatureScheme, Slot, ValidatorId};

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

/// Starts validator 0 of 10, whose neighbors are 1 and 2.
fn start_overlay_process(has_disk: bool) -> Harness {
    let configure = |config: &mut Config| config.startup_peers = Some([1, 2].map(ValidatorId).to_vec());
    let mut harness = Harness::new(SignatureScheme::Ed25519, 10, configure);
    if !has_disk {
        let mut config = Config::new(harness.protocol.clone(), ValidatorId(0), NONCE);
        configure(&mut config);
        let (authenticator, restore) =
            (Arc::new(harness.build_authenticator(0)), Restore::from_genesis(&harness.protocol, None));
        harness.core = Core::new(config, authenticator, restore, harness.now).unwrap();
    }
    harness.handle_input(Input::ReplayFinished);
    harness
}

#[test]
fn reports_of_unreachable_neighbors_need_a_quorum_and_replace_no_reply() {
    for has_disk in [true, false] {
        for (reply_count, report_count, is_started) in [(7, 5, false), (5, 7, false), (7, 6, true)] {
            let mut harness = start_overlay_process(has_disk);
            let initial_phase = harness.core.get_status().recovery;
            let report = Arc::new(StartupReply {
                nonce: !NONCE,
                certificate: Arc::new(BlockCertificate::Genesis(harness.get_genesis_id())),
                timeout_certificate: None,
                history: SignedHistory::default(),
            });
            for peer in 3..3 + report_count {
                harness.receive_message(peer, Message::StartupReply(report.clone()));
            }
            (3..3 + reply_count).for_each(|peer| harness.reply_to_restart(peer));
            harness.advance_time(1_000);
            assert_eq!(
                harness.core.get_status().recovery != initial_phase,
                is_started,
                "has_disk is {has_disk}, reply_count is {reply_count}, report_count is {report_count}"
            );
        }
    }
}

#[test]
fn a_process_that_all_overlay_neighbors_refuse_does_not_start() {
    for has_disk in [true, false] {
        let mut harness = start_overlay_process(has_disk);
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
fn a_replay_links_blocks_that_precede_their_parent() {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
    let chain = build_chain(&harness, 4..8);
    let log = [1, 2, 0, 3].map(|index| chain[index].clone());
    let state = SafetyState::for_genesis(&harness.protocol.get_chain_id());
    replay_log(&mut harness, state, &log);
    assert_eq!(harness.core.get_status().usage.block_count, 4);
}
