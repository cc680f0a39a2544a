//! Rules A5 and S5 at their boundaries. The simulator's `substitutes` tests run them in networks.

mod common;

use common::*;
use mesa_consensus::*;
use mesa_types::{SignatureScheme, ValidatorId};

const VALIDATOR_COUNT: u16 = 10;

/// Returns a harness that has entered `window` on a certified chain, and the template of that window's first block.
/// In window 1, the `accusers` announce that they suspect its scheduled leader from `first_window` on.
fn enter_window(
    rules_version: u8,
    window: Window,
    accusers: u16,
    first_window: Window,
) -> (Harness, BlockTemplate) {
    let configure = |config: &mut Config| config.initial_rules_version = rules_version;
    let mut harness =
        Harness::new(SignatureScheme::Ed25519, VALIDATOR_COUNT.into(), configure).finish_start();
    // The harness's own validator must not be the substitute, because it would propose.
    let suspects = ValidatorMask::from_iter([harness.protocol.get_shuffled_leader(window), ValidatorId(0)]);
    for accuser in 1..=accusers {
        harness.receive_message(accuser, Message::Suspicion(Suspicion { first_window, suspects }));
    }
    let mut parent = None;
    for slot in 4..4 * window {
        let proposal = harness.sign_block(&harness.build_template(slot, parent.as_ref()), 0);
        harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal)));
        harness.receive_proposal(&proposal);
        parent = Some(proposal);
    }
    let template = harness.build_template(4 * window, parent.as_ref());
    (harness, template)
}

fn sign_as(harness: &Harness, template: &BlockTemplate, signer: u16) -> Proposal {
    let proposal = harness.sign_block(template, 0);
    let signature = harness.build_authenticator(signer).sign_proposal(proposal.block.get_id());
    Proposal { leader: ValidatorId(signer), signature, ..proposal }
}

/// Whether the only signer whose first block of `window` is acked is a substitute.
fn has_substitute(rules_version: u8, window: Window, accusers: u16, first_window: Window) -> bool {
    let acked = Vec::from_iter((1..VALIDATOR_COUNT).filter_map(|signer| {
        let (mut harness, template) = enter_window(rules_version, window, accusers, first_window);
        has_ack(&harness.receive_proposal(&sign_as(&harness, &template, signer)))
            .then(|| harness.protocol.get_shuffled_leader(window).0 != signer)
    }));
    assert_eq!(acked.len(), 1, "window {window}");
    acked[0]
}

#[test]
fn a_substitute_needs_over_half_of_the_stake_and_rules_version_5() {
    assert!(!has_substitute(5, 3, 5, 3));
    assert!(has_substitute(5, 3, 6, 3));
    assert!(!has_substitute(4, 3, 7, 3));
}

#[test]
fn an_announcement_changes_no_window_before_its_first_or_the_second_next_and_expires() {
    assert!(!has_substitute(5, 3, 7, 4));
    assert!(!has_substitute(5, 2, 7, 2));
    assert!(has_substitute(5, 27, 7, 4));
    assert!(!has_substitute(5, 27, 7, 3));
}

#[test]
fn an_unexpected_leaders_block_is_acked_once_it_is_certified() {
    let (mut harness, template) = enter_window(5, 3, 0, 3);
    let signer = harness.protocol.get_shuffled_leader(3).0 % (VALIDATOR_COUNT - 1) + 1;
    let proposal = sign_as(&harness, &template, signer);
    assert!(!has_ack(&harness.receive_proposal(&proposal)));
    assert!(has_ack(&harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal)))));
}
