//! Which windows the mempool reports to consensus for omitting entries.

use std::ops::Range;

use bytes::Bytes;

use crate::ledger::*;
use crate::support::*;

/// Gives each lane of `origins` an entry with `nonce`, and has the leaders propose `build_payload(index)` as the blocks
/// with `indexes` of two windows. Returns the number of reports of overdue entries, all of which must name the last block.
fn count_reports(
    origins: Range<u16>,
    nonce: u64,
    indexes: Range<u64>,
    build_payload: fn(u64) -> Bytes,
) -> usize {
    let mut network = Network::new(4, LANE_VERSION);
    network.run_slots(indexes.start as usize);
    origins.for_each(|origin| network.inject_batch(origin, [build_transaction(origin.into(), nonce)]));
    for index in indexes {
        network.faulty_payload = Some(build_payload(index));
        network.run_slot();
    }
    network.exchange_frames();
    let last_id = network.unconfirmed_blocks.back().unwrap().get_id();
    assert!(
        network.omission_reports.iter().all(|(block_id, is_overdue)| !is_overdue || *block_id == last_id)
    );
    count_overdue_reports(&network)
}

fn count_overdue_reports(network: &Network) -> usize {
    network.omission_reports.iter().filter(|(_, is_overdue)| *is_overdue).count()
}

#[test]
fn one_window_that_omits_most_lanes_is_reported_without_being_overdue() {
    for (origin_count, expected_count) in [(4, 4), (1, 0)] {
        let mut network = Network::new(4, LANE_VERSION);
        network.run_slots(4);
        (0..origin_count)
            .for_each(|origin| network.inject_batch(origin, [build_transaction(origin.into(), 0)]));
        for _ in 0..4 {
            network.faulty_payload = Some(Bytes::new());
            network.run_slot();
        }
        network.exchange_frames();
        let last_id = network.unconfirmed_blocks.back().unwrap().get_id();
        assert_eq!(network.omission_reports, vec![(last_id, false); expected_count]);
    }
}

#[test]
fn the_second_window_that_omits_most_lanes_is_reported() {
    assert_eq!(count_reports(0..4, 0, 0..8, |_| Bytes::new()), 4);
    assert_eq!(count_reports(0..4, 0, 2..8, |_| Bytes::new()), 0);
}

#[test]
fn copies_nonce_gaps_and_a_few_own_transactions_do_not_prevent_a_report() {
    let build_payload = |index| {
        let copies = (0..1_000).map(|_| build_transaction(10, index));
        frame_transactions(copies.chain((1..1_000).map(|nonce| build_transaction(11, nonce))))
    };
    assert_eq!(count_reports(0..4, 0, 0..8, build_payload), 4);
}

#[test]
fn a_full_block_is_reported_only_for_entries_within_the_share_of_their_lanes() {
    let build_payload =
        |index| frame_transactions((10..1_000).map(|wallet| build_transaction(wallet, index)));
    assert_eq!(count_reports(0..4, 0, 0..8, build_payload), 4);

    // Each lane's first batch waits for a nonce, so a correct leader may have spent the lane's turn on other entries.
    let mut network = Network::new(4, LANE_VERSION);
    for origin in 0..4 {
        network.inject_batch(origin, [build_transaction(4 + u32::from(origin), 1)]);
        network.inject_batch(origin, [build_transaction(origin.into(), 0)]);
    }
    for index in 0..8 {
        network.faulty_payload = Some(build_payload(index));
        network.run_slot();
    }
    network.exchange_frames();
    assert_eq!(network.omission_reports, []);
}

#[test]
fn unpackable_entries_and_lanes_of_under_one_third_of_stake_cause_no_report() {
    assert_eq!(count_reports(0..4, 1, 0..8, |_| Bytes::new()), 0);
    assert_eq!(count_reports(0..1, 0, 0..8, |_| Bytes::new()), 0);
}

#[test]
fn a_leader_under_backpressure_is_not_reported() {
    for (copy_count, expected_count) in [(1, 4), (4_000, 0)] {
        let mut network = Network::new(4, LANE_VERSION);
        network.run_slots(4);
        network.unconfirmed_block_count = 12;
        (0..4).for_each(|origin| network.inject_batch(origin, [build_transaction(origin.into(), 0)]));
        for entry_count in [[copy_count; 4], [0; 4]].concat() {
            network.faulty_payload =
                Some(frame_transactions((0..entry_count).map(|_| build_transaction(10, 0))));
            network.run_slot();
        }
        network.exchange_frames();
        assert_eq!(count_overdue_reports(&network), expected_count);
    }
}

#[test]
fn a_validator_that_catches_up_reports_no_block_that_precedes_the_batches() {
    let mut network = Network::new(4, LANE_VERSION);
    network.next_slot.0 += 8;
    (0..4).for_each(|origin| network.inject_batch(origin, [build_transaction(origin.into(), 0)]));
    network.next_slot.0 -= 8;
    for _ in 0..9 {
        network.faulty_payload = Some(Bytes::new());
        network.run_slot();
    }
    assert_eq!(network.omission_reports, []);
}

/// Returns the reports after two windows whose leaders pack one entry per block from `packed_count` of 4 busy lanes.
fn count_reports_of_partial_blocks(packed_count: u32) -> usize {
    let mut network = Network::new(4, LANE_VERSION);
    (0..4).for_each(|origin| _ = network.submit_nonces(origin, origin as u32, 0..16));
    for nonce in 0..8 {
        let entries = (0..packed_count).map(|wallet| build_transaction(wallet, nonce));
        network.faulty_payload = Some(frame_transactions(entries));
        network.run_slot();
    }
    network.exchange_frames();
    count_overdue_reports(&network)
}

#[test]
fn a_censor_that_packs_half_of_the_lanes_is_reported() {
    assert_eq!([1, 2, 3].map(count_reports_of_partial_blocks), [4, 4, 0]);
}

#[test]
fn a_censor_that_packs_only_the_oldest_entries_of_each_lane_is_reported() {
    let mut network = Network::new(4, LANE_VERSION);
    for origin in 0..4 {
        network
            .inject_batch(origin, (0..80).map(|index| build_transaction(100 * u32::from(origin) + index, 0)));
    }
    for index in 0..8 {
        let entries = (0..4).map(|origin| build_transaction(100 * origin + index, 0));
        network.faulty_payload = Some(frame_transactions(entries));
        network.run_slot();
    }
    network.exchange_frames();
    // A validator's random sample may consist of the packed entries. Over half of the stake replaces a leader.
    assert!(count_overdue_reports(&network) >= 3, "{:?}", network.omission_reports);
}
