//! Rule A4: a refused timestamp costs its block the ACK, but cannot stop the chain.

mod common;

use std::sync::Arc;

use common::*;
use mesa_consensus::*;
use mesa_types::{BlockHeader, SignatureScheme, Slot};

struct RefusingCheck;

impl TimestampCheck for RefusingCheck {
    fn record_confirmed(&self, _: &BlockHeader) {}

    fn permits_block(&self, _: &BlockHeader, _: &[u64]) -> bool {
        false
    }
}

fn start_harness() -> Harness {
    let mut harness = Harness::new(SignatureScheme::Ed25519, 4, |_| ());
    harness.core.set_timestamp_check(Arc::new(RefusingCheck));
    harness.finish_start()
}

#[test]
fn a_refused_block_is_acked_once_it_is_certified() {
    let mut harness = start_harness();
    let proposal = harness.sign_block(&harness.build_template(4, None), 0);
    assert!(!has_ack(&harness.receive_proposal(&proposal)));
    assert!(has_ack(&harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal)))));
}

#[test]
fn no_timestamp_is_refused_after_eight_timeouts() {
    let mut harness = start_harness();
    for window in 1..=8 {
        harness.receive_proposal(&harness.sign_block(&harness.build_template(4 * window, None), 0));
        assert_eq!(harness.core.get_status().last_acked_slot, Slot::GENESIS, "window {window}");
        harness.advance_time(10_000);
        for peer in 1..4 {
            let signed = harness.sign_statement(peer, Timeout { window, high_slot: Slot::GENESIS });
            let certificate = Arc::new(BlockCertificate::Genesis(harness.get_genesis_id()));
            harness.receive_message(peer, Message::Timeout(signed, certificate));
        }
    }
    harness.receive_proposal(&harness.sign_block(&harness.build_template(36, None), 0));
    assert_eq!(harness.core.get_status().last_acked_slot, Slot(36));
}
