//! Rule A4: a refused timestamp costs its block the ACK, but cannot stop the chain.

mod common;

use std::sync::Arc;

use common::*;
use mesa_consensus::*;
use mesa_types::{BlockHeader, SignatureScheme, Slot, ValidatorId};

struct RefusingCheck;

impl TimestampCheck for RefusingCheck {
    fn record_confirmed(&self, _: &BlockHeader) {}

    fn permits_block(&self, _: ValidatorId, _: &BlockHeader, _: &[u64]) -> bool {
        false
    }
}

fn start_harness(rules_version: u8) -> Harness {
    let mut harness =
        Harness::new(SignatureScheme::Ed25519, 4, |config| config.supported_rules_version = rules_version);
    harness.core.set_timestamp_check(Arc::new(RefusingCheck));
    harness.finish_start()
}

#[test]
fn a_refused_block_is_acked_once_it_is_certified() {
    let mut harness = start_harness(4);
    let proposal = harness.sign_block(&harness.build_template(4, None), 0);
    assert!(!has_ack(&harness.receive_proposal(&proposal)));
    assert!(has_ack(&harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal)))));
}

#[test]
fn no_timestamp_is_refused_after_eight_timeouts_before_rules_version_4() {
    assert_refusals_end(3, 8);
}

/// Forgers with under 1/3 of the stake may lead 8 consecutive windows.
#[test]
fn timestamps_are_refused_for_128_timeouts_from_rules_version_4() {
    assert_refusals_end(4, 128);
}

fn assert_refusals_end(rules_version: u8, timeout_count: u64) {
    let mut harness = start_harness(rules_version);
    for window in 1..=timeout_count {
        harness.receive_proposal(&harness.sign_block(&harness.build_template(4 * window, None), 0));
        assert_eq!(harness.core.get_status().last_acked_slot, Slot::GENESIS, "window {window}");
        harness.advance_time(10_000);
        for peer in 1..4 {
            let signed = harness.sign_statement(peer, Timeout { window, high_slot: Slot::GENESIS });
            let certificate = Arc::new(BlockCertificate::Genesis(harness.get_genesis_id()));
            harness.receive_message(peer, Message::Timeout(signed, certificate));
        }
    }
    let slot = 4 * (timeout_count + 1);
    harness.receive_proposal(&harness.sign_block(&harness.build_template(slot, None), 0));
    assert_eq!(harness.core.get_status().last_acked_slot, Slot(slot));
}
