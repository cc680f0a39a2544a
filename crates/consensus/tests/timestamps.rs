//! Rules A4 and B5 at their boundaries. The simulator's `block_times` tests run them in networks.

mod common;

use std::sync::Arc;

use common::*;
use mesa_consensus::*;
use mesa_types::predecessor::Predecessor;
use mesa_types::{Genesis, SignatureScheme, Slot};

const NOW_MS: u64 = 1_800_000_000_000;
const ENTRY_LENGTH: usize = 10;

struct FixedClock;

impl ClockSource for FixedClock {
    fn read_clocks(&self) -> ClockReading {
        ClockReading { uptime_ms: 0, system_time_ms: NOW_MS }
    }
}

fn start_from_genesis(genesis: Genesis) -> Harness {
    let mut harness = Harness::from_genesis(genesis, |config| config.initial_rules_version = 5);
    harness.core.set_clock_source(Arc::new(FixedClock));
    harness.finish_start()
}

fn start_harness(validator_count: usize) -> Harness {
    start_from_genesis(build_genesis(SignatureScheme::Ed25519, &vec![1; validator_count]))
}

/// Signs a child of `parent`, or of genesis, in the next slot. Its timestamp is `offset_ms` after the clock.
fn sign_child(harness: &Harness, parent: Option<&Proposal>, offset_ms: i64, entry_length: usize) -> Proposal {
    let slot = parent.map_or(4, |parent| parent.block.get_header().slot.0 + 1);
    let timestamp_ms = NOW_MS.saturating_add_signed(offset_ms);
    harness.sign_block(&BlockTemplate { timestamp_ms, ..harness.build_template(slot, parent) }, entry_length)
}

/// Returns a harness that has acked a first block `offset_ms` after its clock, because that block is certified.
fn start_with_certified_block(offset_ms: i64) -> (Harness, Proposal) {
    let mut harness = start_harness(4);
    let proposal = sign_child(&harness, None, offset_ms, ENTRY_LENGTH);
    assert!(!has_ack(&harness.receive_proposal(&proposal)));
    assert!(has_ack(&harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal)))));
    (harness, proposal)
}

#[test]
fn a_timestamp_is_acked_only_within_the_tolerance() {
    for (validator_count, tolerance_ms) in [(4, 2_000), (65, 2_800)] {
        for offset_ms in [-tolerance_ms - 1, -tolerance_ms, tolerance_ms, tolerance_ms + 1, i64::MAX] {
            let (mut harness, expected) = (start_harness(validator_count), offset_ms.abs() <= tolerance_ms);
            let proposal = sign_child(&harness, None, offset_ms, 0);
            assert_eq!(has_ack(&harness.receive_proposal(&proposal)), expected, "offset_ms = {offset_ms}");
            assert_eq!(harness.core.get_status().counters.refused_timestamp_count, u64::from(!expected));
        }
    }
}

#[test]
fn only_an_empty_block_may_repeat_an_outdated_time() {
    for (offset_ms, entry_length, expected) in
        [(-9_000, 0, true), (-9_000, ENTRY_LENGTH, false), (-8_999, 0, false)]
    {
        let (mut harness, parent) = start_with_certified_block(-9_000);
        let child = sign_child(&harness, Some(&parent), offset_ms, entry_length);
        assert_eq!(
            has_ack(&harness.receive_proposal(&child)),
            expected,
            "{offset_ms} ms, {entry_length} bytes"
        );
    }
}

#[test]
fn a_time_that_is_ahead_may_be_repeated_but_not_advanced() {
    for (offset_ms, expected) in [(9_000, true), (9_001, false)] {
        let (mut harness, parent) = start_with_certified_block(9_000);
        let child = sign_child(&harness, Some(&parent), offset_ms, ENTRY_LENGTH);
        assert_eq!(has_ack(&harness.receive_proposal(&child)), expected, "offset_ms = {offset_ms}");
    }
}

/// The child's confirmation would confirm the parent.
#[test]
fn a_current_child_of_a_refused_block_is_not_acked() {
    let mut harness = start_harness(4);
    let parent = sign_child(&harness, None, -9_000, ENTRY_LENGTH);
    let child = sign_child(&harness, Some(&parent), 0, 0);
    assert!(!has_ack(&harness.receive_proposal(&parent)));
    assert!(!has_ack(&harness.receive_proposal(&child)));
    assert!(harness.core.has_block(child.block.get_id()));
}

#[test]
fn a_time_below_the_parents_is_invalid() {
    let mut harness = start_harness(4);
    let parent = sign_child(&harness, None, 0, 0);
    assert!(has_ack(&harness.receive_proposal(&parent)));
    assert!(!has_ack(&harness.receive_proposal(&sign_child(&harness, Some(&parent), -1, 0))));
    assert_eq!(harness.core.get_status().counters.invalid_block_count, 1);
}

#[test]
fn a_successor_chain_starts_at_or_after_the_last_time_of_its_predecessor() {
    let predecessor = Predecessor {
        chain_id: Default::default(),
        height: 1,
        slot: Slot(4),
        block_id: Default::default(),
        result_hash: Default::default(),
        block_time_ms: NOW_MS + 1_000,
        inherited_wallets: Vec::new(),
        retirement_quorums: Vec::new(),
        destroyed_keys: Vec::new(),
    };
    let genesis = build_genesis(SignatureScheme::Ed25519, &[1; 4]);
    let genesis = Genesis { version: 2, rules_version: Some(5), predecessor: Some(predecessor), ..genesis };
    for (offset_ms, expected) in [(999, false), (1_000, true)] {
        let mut harness = start_from_genesis(genesis.clone());
        let proposal = sign_child(&harness, None, offset_ms, ENTRY_LENGTH);
        assert_eq!(has_ack(&harness.receive_proposal(&proposal)), expected, "offset_ms = {offset_ms}");
    }
}
