//! Format version 1 of the frames, byte by byte. A running network depends on these bytes.

use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::Proposal;
use mesa_types::*;

use crate::ledger::*;
use crate::support::*;

const MARKER: &[u8] = b"\xFFLANES\x01\x00";
const ONE_ELEMENT: &[u8] = &[1, 0, 0, 0];

/// Returns a batch of origin 1, and its id.
fn encode_batch(network: &Network, slot: u8, entries: &[u8]) -> (Vec<u8>, [u8; 32]) {
    let batch = [&[0xB2, 1, 0, slot, 0, 0, 0, 0, 0, 0, 0], entries].concat();
    let id = network.chain_id.hash_keyed(&batch);
    (batch, id)
}

#[track_caller]
fn assert_sent(network: &Network, from: usize, to: usize, parts: &[&[u8]]) {
    let expected = (from, to, Bytes::from(parts.concat()));
    assert!(network.sent_frames.contains(&expected), "{expected:?} was not sent");
}

#[test]
fn forwarded_batch_is_its_window_and_its_entries() {
    let mut network = Network::new(4, FORWARDING_VERSION);
    network.submit_nonces(1, 7, 0..1);
    network.run_slot();
    assert_sent(&network, 1, 2, &[&[2, 0, 0, 0, 0, 0, 0, 0], &[133, 0], &build_transaction(7, 0).bytes]);
}

#[test]
fn frames_of_a_withheld_batch_match_format_version_1() {
    let mut network = Network::new(4, LANE_VERSION);
    network.is_lost = |from, to| from == 1 && to != 2;
    network.submit_nonces(1, 7, 0..1);
    let block = network.run_slot();
    let (batch, id) = encode_batch(&network, 8, block.get_payload());
    assert_sent(&network, 1, 2, &[MARKER, &[0], &batch]);
    assert_sent(&network, 0, 2, &[MARKER, &[3], ONE_ELEMENT, &id]);
    assert_sent(&network, 2, 0, &[MARKER, &[2], &batch]);

    let prefix =
        Proposal { block, leader: ValidatorId(2), signature: Signature::ZERO, proofs: Default::default() }
            .encode_prefix();
    let (prefix_length, extent) = ((prefix.len() as u32).to_le_bytes(), [0, 0, 0, 0, 0, 0, 135, 0, 0, 0]);
    let parts = [MARKER, &prefix_length, &prefix, ONE_ELEMENT, &id, ONE_ELEMENT, &extent, &[0; 4]];
    assert_eq!(network.compact_proposal, parts.concat());

    network.submit_nonces(1, 7, 1..2);
    network.run_slots(2);
    let (_, id) = encode_batch(&network, 9, &frame_transactions([build_transaction(7, 1)]));
    assert_sent(&network, 2, 1, &[MARKER, &[4], ONE_ELEMENT, &id]);
    assert_sent(&network, 1, 2, &[MARKER, &[5], ONE_ELEMENT, &id]);
}

#[test]
fn relayed_frames_match_format_version_1() {
    let mut network = Network::new(8, LANE_VERSION);
    (0..200).for_each(|wallet| _ = network.submit_nonces(1, wallet, 0..1));
    let block = network.run_slot();
    let (batch, _) = encode_batch(&network, 8, block.get_payload());
    let (relay, target, frame) = network.sent_frames.iter().find(|(from, ..)| *from != 1).unwrap().clone();
    let signature = &frame[9..73];
    assert_sent(&network, 1, relay, &[MARKER, &[1], signature, ONE_ELEMENT, &[target as u8, 0], &batch]);
    assert_sent(&network, relay, target, &[MARKER, &[1], signature, &[0; 4], &batch]);
}

#[test]
fn proposal_that_retains_too_many_bytes_is_dropped() {
    let mut network = Network::new(4, LANE_VERSION);
    let (batches, ids): (Vec<_>, Vec<_>) =
        (0..40).map(|slot| encode_batch(&network, slot, &vec![0; 1 << 20])).unzip();
    let (mempool, leader) = (&mut network.mempools[0], ValidatorId(2));
    mempool.receive_proposal(
        Duration::ZERO,
        leader,
        &[MARKER, &[0; 4], &[40, 0, 0, 0], &ids.concat(), &[0; 8]].concat(),
    );
    let retained_count = batches.iter().position(|batch| {
        mempool.receive_frame(leader, [MARKER, &[2], batch].concat().into());
        !mempool.is_assembling()
    });
    assert_eq!(retained_count, Some(15));
}
