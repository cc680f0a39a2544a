//! Temporary sequences, and deadlines in block time.

use mesa_mempool::{OutboxError, PendingTransaction, SenderState};
use mesa_types::temporary_sequence::TemporarySequenceId;
use mesa_types::*;

use crate::ledger::*;
use crate::support::*;

const WALLET: u32 = 1;
const DEADLINE_MS: u64 = 10_000;

fn build_network() -> Network {
    Network::new(4, 7)
}

fn build_temporary(number: u64, nonce: u64) -> PendingTransaction {
    build_edited(WALLET, nonce, |body| {
        body.set_deadline(u64::MAX).sequence = Some(TemporarySequenceId { number, deadline_ms: DEADLINE_MS });
        body.envelope.fee = body.compute_required_fee(7, MIN_FEE);
    })
}

fn get_temporary_nonce(network: &Network, number: u64) -> u64 {
    network.ledger.get_nonce(build_temporary(number, 0).summary.sequence)
}

fn assert_no_rejection(network: &Network) {
    assert_eq!(network.ledger.codes.iter().find(|code| code.is_rejection()), None);
}

#[test]
fn a_lost_transaction_delays_only_its_own_sequence() {
    let mut network = build_network();
    // Equal nonces of different sequences alternate in each lane.
    for (nonce, number) in (0..5).flat_map(|nonce| (0..8).map(move |number| (nonce, number))) {
        if (number, nonce) != (3, 1) {
            network.submit_transaction(number as usize % 2, build_temporary(number, nonce)).unwrap();
        }
    }
    assert_eq!(network.submit_nonces(0, WALLET, 0..5), 5);
    network.run_slots(12);
    let list_nonces =
        |network: &Network| Vec::from_iter((0..8).map(|number| get_temporary_nonce(network, number)));
    assert_eq!((list_nonces(&network), network.get_nonce(WALLET)), (vec![5, 5, 5, 1, 5, 5, 5, 5], 5));
    network.submit_transaction(1, build_temporary(3, 1)).unwrap();
    network.run_slots(8);
    assert_eq!(
        (list_nonces(&network), network.get_occupancy(0), network.get_occupancy(1)),
        (vec![5; 8], 0, 0)
    );
    assert_no_rejection(&network);
}

#[test]
fn a_fork_runs_each_temporary_nonce_once() {
    let mut network = build_network();
    (0..12).for_each(|index| network.submit_transaction(0, build_temporary(index % 4, index / 4)).unwrap());
    while network.run_slot().get_entry_count() == 0 {}
    network.abandon_window();
    network.run_slots(12);
    assert_eq!(network.ledger.codes, [Code::Applied; 12]);
}

#[test]
fn no_leader_packs_a_transaction_whose_deadline_its_block_has_reached() {
    let mut network = build_network();
    let build_timed =
        |wallet, deadline_ms| build_edited(wallet, 0, |body| _ = body.set_deadline(deadline_ms));
    for transaction in [build_temporary(0, 0), build_timed(2, DEADLINE_MS), build_timed(3, DEADLINE_MS + 1)] {
        network.submit_transaction(0, transaction).unwrap();
    }
    network.submit_transaction(0, build_temporary(1, 7)).unwrap();
    network.exchange_frames();
    // The first block after an outage. Every confirmed one still has an earlier time.
    network.timestamp_ms = DEADLINE_MS;
    assert_eq!(list_keys(&network.run_slot()), [(3, 0)]);
    network.run_slot();
    assert_eq!(network.get_occupancy(0), 4, "no confirmed block has reached the deadline");
    network.run_slots(8);
    assert_eq!((network.get_occupancy(0), network.take_dropped_keys(0)), (0, vec![]));
    assert_eq!(network.ledger.codes, [Code::Applied]);
}

#[test]
fn a_sequence_that_is_too_long_waits_for_the_block_time() {
    let mut network = build_network();
    let sequence = Some(TemporarySequenceId { number: 0, deadline_ms: 120_001 });
    let transaction = build_edited(WALLET, 0, |body| {
        body.set_deadline(u64::MAX).sequence = sequence;
        body.envelope.fee = 2 * MIN_FEE;
    });
    network.submit_transaction(0, transaction).unwrap();
    network.run_slots(8);
    assert_eq!(network.ledger.codes, []);
    network.timestamp_ms = 1;
    network.run_slots(8);
    assert_eq!(network.ledger.codes, [Code::Applied]);
}

#[test]
fn the_temporary_sequences_of_a_key_share_one_unpaid_allowance() {
    let mut network = build_network();
    network.ledger.fee_funds[WALLET as usize] = 0;
    for number in 0..2_000 {
        network.submit_transaction(number as usize % 4, build_temporary(number, 0)).unwrap();
    }
    network.run_slots(3);
    assert_eq!(network.ledger.count_entries(Code::InsufficientFeeFunds), 16);
    let dropped_count: usize = (0..4).map(|origin| network.take_dropped_keys(origin).len()).sum();
    assert!(dropped_count >= 2_000 - 2 * 4 * 16, "{dropped_count} unsent transactions were dropped");
    for _ in 0..12 {
        network.run_slot();
        assert!(network.unconfirmed_blocks.iter().map(Block::get_entry_count).sum::<usize>() <= 1);
    }
    // The wallet nonces have their own allowance.
    network.ledger.fee_funds[WALLET as usize] = u64::MAX;
    network.submit_nonces(0, WALLET, 0..16);
    assert!(network.run_slot().get_entry_count() >= 16);
}

#[test]
fn paid_fees_raise_the_shared_allowance() {
    let mut network = build_network();
    (0..1_000).for_each(|number| network.submit_transaction(0, build_temporary(number, 0)).unwrap());
    network.run_slots(24);
    assert_eq!((network.ledger.count_entries(Code::Applied), network.get_occupancy(0)), (1_000, 0));
    assert_no_rejection(&network);
}

#[test]
fn the_temporary_sequences_of_a_key_share_its_funds_and_half_of_the_outbox() {
    let network = build_network();
    let mut outbox = network.mempools[0].get_outbox().lock();
    let sender = SenderState { nonce: 0, fee_funds: 4 };
    // A nonce gap reserves no funds of another sequence.
    let results = [(0, 1), (0, 2), (1, 0), (2, 0), (3, 0), (4, 1)]
        .map(|(number, nonce)| outbox.insert(build_temporary(number, nonce), sender).is_ok());
    assert_eq!(results, [true, true, true, true, false, false]);
    outbox.insert(build_transaction(WALLET, 0), sender).unwrap();
    let refusal = (5..).find_map(|number| outbox.insert(build_temporary(number, 0), build_sender(0)).err());
    assert_eq!(refusal, Some(OutboxError::Overloaded));
    assert!(outbox.get_occupancy() <= CAPACITY / 2 + 1);
    outbox.insert(build_transaction(WALLET, 1), build_sender(0)).unwrap();
}

#[test]
fn a_key_rotation_drops_the_temporary_sequences_of_the_old_key() {
    let mut network = build_network();
    (0..3).for_each(|number| network.submit_transaction(0, build_temporary(number, 1)).unwrap());
    network.submit_key_rotation(1, WALLET);
    network.run_slots(8);
    assert_eq!((network.take_dropped_keys(0), network.get_occupancy(0)), (vec![(WALLET, 1); 3], 0));
}
