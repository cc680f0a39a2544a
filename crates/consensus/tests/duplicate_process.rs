//! A second process with the key of a running validator, in an overlay.

mod common;

use common::*;
use mesa_consensus::*;
use mesa_types::{SignatureScheme, ValidatorId};

/// Whether the process acks a block once the validators that are not its neighbors have replied, and `neighbors`.
/// It cannot reach the other neighbors, so they do not refuse it.
fn acks_after_replies(neighbors: &[u16]) -> bool {
    let mut harness = Harness::new(SignatureScheme::Ed25519, 13, |config| {
        config.startup_peers = Some(Vec::from_iter((1..5).map(ValidatorId)));
    });
    harness.handle_input(Input::ReplayFinished);
    neighbors.iter().copied().chain(5..13).for_each(|peer| harness.reply_to_restart(peer));
    let mut outputs = harness.receive_proposal(&harness.sign_block(&harness.build_template(4, None), 0));
    (0..50).for_each(|_| outputs.extend(harness.advance_time(100)));
    has_ack(&outputs)
}

/// A neighbor that the first process cannot reach takes it for crashed, so it replies to the second.
#[test]
fn a_partitioned_second_process_signs_only_after_a_neighbors_reply() {
    assert_eq!([&[][..], &[1], &[1, 2, 3, 4]].map(acks_after_replies), [false, true, true]);
}

/// In an overlay, the shares of the two processes arrive through different peers.
#[test]
fn two_processes_with_one_key_have_the_stake_of_one_validator() {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
    let proposal = harness.sign_block(&harness.build_template(4, None), 0);
    assert!(has_ack(&harness.receive_proposal(&proposal)));
    for (peer, signer, is_certified) in [(2, 2, false), (3, 2, false), (2, 2, false), (1, 1, true)] {
        harness.receive_message(peer, Message::Ack(harness.sign_statement(signer, build_ack(&proposal))));
        assert_eq!(harness.core.get_status().certified_slot.0 == 4, is_certified);
    }
}
