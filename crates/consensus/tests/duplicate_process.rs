//! A second process with the key of a running validator, in an overlay.

mod common;

use common::*;
use mesa_consensus::*;
use mesa_types::{SignatureScheme, ValidatorId};

/// Whether the process acks a block once the validators that are not its neighbors have replied, and `neighbors`.
/// It cannot reach the other neighbors, so they do not refuse it.
fn acks_after_replies(neighbors: &[u16]) -> bool {
    let mut harness = Harness::new(SignatureScheme::Ed25519, 13, |config| {
        config.restart_peers = Some(Vec::from_iter((1..5).map(ValidatorId)));
    });
    harness.handle_input(Input::ReplayFinished);
    neighbors.iter().copied().chain(5..13).for_each(|peer| harness.reply_to_restart(peer));
    let mut outputs = harness.receive_proposal(&harness.sign_block(&harness.build_template(4, None), 0));
    (0..50).for_each(|_| outputs.extend(harness.advance_time(100)));
    has_ack(&outputs)
}

#[test]
#[should_panic(expected = "the second process signed after the reply of 1 of 4 neighbors")]
fn known_issue_one_neighbor_lets_a_partitioned_second_process_sign() {
    assert_eq!((acks_after_replies(&[]), acks_after_replies(&[1, 2, 3, 4])), (false, true));
    assert!(!acks_after_replies(&[1]), "the second process signed after the reply of 1 of 4 neighbors");
}
