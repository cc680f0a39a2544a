//! Forged signatures while nothing is verified on arrival, as when the signature checks are divided.

use bytes::Bytes;
use mesa_types::*;

use crate::ledger::*;
use crate::support::*;

const VALIDATOR_COUNT: usize = 10;
const FORGER: usize = 0;

/// Returns the number of full blocks that a forgery ends in one rotation.
fn count_ended_blocks(is_sent_to_leader_only: bool) -> usize {
    let mut network = Network::new(VALIDATOR_COUNT as u8, LANE_VERSION);
    (200..600).for_each(|wallet| _ = network.submit_nonces(1, wallet, 0..128));
    network.run_slots(4);
    for wallet in 0..4 * VALIDATOR_COUNT as u32 {
        let forgery = [sign_body(&build_body(wallet, 0), Signature([1; 64]))];
        let slot = network.next_slot.0;
        let leader = (slot / Slot::PER_WINDOW) as usize % VALIDATOR_COUNT;
        if !is_sent_to_leader_only {
            network.inject_batch(FORGER as u16, forgery);
        } else if leader != FORGER {
            let header = [b"\xFFLANES\x01\x00\x00\xB2\0\0".as_slice(), &slot.to_le_bytes()].concat();
            let frame = Bytes::from([header.as_slice(), &frame_transactions(forgery)].concat());
            network.mempools[leader].receive_frame(ValidatorId(FORGER as u16), frame);
        }
        (200..600).for_each(|wallet| {
            let nonce = network.get_nonce(wallet);
            network.submit_nonces(1, wallet, nonce..nonce + 64);
        });
        network.run_slot();
    }
    network.ledger.count_entries(Code::InvalidSignature)
}

#[test]
fn a_forgery_for_each_leader_ends_no_more_blocks_than_a_broadcast_one() {
    let (control_count, ended_count) = (count_ended_blocks(false), count_ended_blocks(true));
    assert!((1..=3).contains(&control_count), "control_count is {control_count}, expected 1 to 3");
    assert!(ended_count <= 3, "one forger ended {ended_count} blocks, expected at most 3");
}
