//! Collecting real Ed25519 and BLS signatures.

mod common;

use std::sync::Arc;

use common::*;
use mesa_consensus::*;
use mesa_types::{Slot, ValidatorId};

/// Starts a network in which the core has acked the first block.
fn start_with_block(scheme: mesa_types::SignatureScheme, validator_count: usize) -> (Harness, Ack) {
    let mut harness = Harness::start(scheme, validator_count);
    let proposal = harness.sign_block(&harness.build_template(4, None), 10);
    assert!(has_ack(&harness.receive_proposal(&proposal)));
    (harness, build_ack(&proposal))
}

#[test]
fn quorums_of_acks_and_votes_confirm_a_block() {
    for scheme in SCHEMES {
        let (mut harness, ack) = start_with_block(scheme, 4);
        assert_eq!(
            find_vote(&harness.receive_message(1, Message::Ack(harness.sign_statement(1, ack)))),
            None
        );
        let vote =
            find_vote(&harness.receive_message(2, Message::Ack(harness.sign_statement(2, ack)))).unwrap();
        harness.receive_message(1, Message::Vote(harness.sign_statement(1, vote)));
        harness.receive_message(1, Message::Vote(harness.sign_statement(1, vote)));
        assert_eq!(harness.core.get_status().confirmed_height, 0);
        harness.receive_message(3, Message::Vote(harness.sign_statement(3, vote)));
        assert_eq!(harness.core.get_status().confirmed_height, 1);
    }
}

#[test]
fn an_invalid_share_is_traced_and_does_not_shadow_the_real_one() {
    for scheme in SCHEMES {
        let (mut harness, ack) = start_with_block(scheme, 4);
        let PartialSignature::Share(_, share) = harness.sign_statement(3, ack).signature else {
            unreachable!()
        };
        harness.receive_message(
            3,
            Message::Ack(Signed {
                statement: ack,
                signature: PartialSignature::Share(ValidatorId(2), share),
            }),
        );
        assert_eq!(
            find_vote(&harness.receive_message(1, Message::Ack(harness.sign_statement(1, ack)))),
            None
        );
        assert_eq!(harness.core.get_status().counters.invalid_signature_count, 1);
        assert!(
            find_vote(&harness.receive_message(2, Message::Ack(harness.sign_statement(2, ack)))).is_some()
        );
    }
}

#[test]
fn relayed_aggregates_combine_without_counting_a_signer_twice() {
    for scheme in SCHEMES {
        let (mut harness, ack) = start_with_block(scheme, 10);
        let mut relay = |from, signers| {
            let signature = PartialSignature::Aggregate(harness.aggregate_shares(signers, ack));
            find_vote(&harness.receive_message(from, Message::Ack(Signed { statement: ack, signature })))
                .is_some()
        };
        assert!(!relay(1, 1..5));
        assert!(!relay(2, 2..5));
        assert!(!relay(5, 5..6));
        assert!(relay(5, 5..7));
    }
}

#[test]
fn a_certificate_below_the_quorum_is_refused_and_mutes_its_sender() {
    for scheme in SCHEMES {
        let (mut harness, ack) = start_with_block(scheme, 4);
        let [partial, whole] = [1..3, 1..4]
            .map(|signers| Arc::new(BlockCertificate::Acks(ack, harness.aggregate_shares(signers, ack))));
        harness.receive_message(1, Message::Certificate(partial));
        harness.receive_message(1, Message::Certificate(whole.clone()));
        assert_eq!(harness.core.get_status().certified_slot, Slot::GENESIS);
        harness.receive_message(2, Message::Certificate(whole));
        assert_eq!(harness.core.get_status().certified_slot, ack.slot);
    }
}

#[test]
fn timeouts_with_different_high_slots_form_one_certificate() {
    for scheme in SCHEMES {
        // Without W4, the core signs no TIMEOUT of its own, so all three peers are needed.
        let mut harness = Harness::new(scheme, 4, |config| config.uses_early_timeouts = false).finish_start();
        let certificate = harness.build_certificate(&harness.sign_block(&harness.build_template(4, None), 0));
        let genesis = Arc::new(BlockCertificate::Genesis(harness.get_genesis_id()));
        let mut send_timeout = |signer, high_slot, certificate: &Arc<BlockCertificate>| {
            let timeout = harness.sign_statement(signer, Timeout { window: 1, high_slot: Slot(high_slot) });
            harness.receive_message(signer, Message::Timeout(timeout, certificate.clone()));
            harness.core.get_status().window
        };
        assert_eq!(send_timeout(1, 3, &genesis), 1);
        assert_eq!(send_timeout(2, 4, &certificate), 1);
        assert_eq!(send_timeout(3, 5, &certificate), 1, "no certificate backs slot 5");
        assert_eq!(send_timeout(3, 3, &genesis), 2);
    }
}
