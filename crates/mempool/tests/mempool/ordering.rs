//! Nonce order across origins, leaders and forks.

use mesa_mempool::{Outbox, OutboxError};
use mesa_types::*;

use crate::ledger::*;
use crate::support::*;

#[test]
fn insertion_reports_nonce_errors_and_gaps() {
    let mut outbox = Outbox::new(100);
    let gapped = build_transaction(7, 9);
    outbox.insert(gapped.clone(), build_sender(5)).unwrap();
    outbox.insert(gapped.clone(), build_sender(5)).unwrap();
    outbox.insert(build_transaction(7, 5), build_sender(5)).unwrap();
    assert_eq!(outbox.get_occupancy(), 2);
    assert_eq!(outbox.find_pending(&gapped.id).unwrap().missing_nonce, Some(6));
    assert_eq!(
        outbox.insert(build_transaction(7, 4), build_sender(5)),
        Err(OutboxError::NonceConsumed { expected: 5, actual: 4 })
    );
    assert_eq!(
        outbox.insert(build_transaction(7, 106), build_sender(5)),
        Err(OutboxError::NonceTooFarAhead { limit: 105, actual: 106 })
    );
    let conflicting = build_edited(7, 9, |body| body.envelope.fee = 2);
    assert_eq!(
        outbox.insert(conflicting, build_sender(5)),
        Err(OutboxError::NonceInUse { pending_id: gapped.id })
    );
}

#[test]
fn every_slot_of_a_window_packs_what_arrived_before_it() {
    for mut network in build_both_networks() {
        for nonce in 0..20 {
            network.submit_nonces(1, 7, nonce..nonce + 1);
            assert_eq!(list_keys(&network.run_slot()), [(7, nonce)]);
        }
        network.run_slots(2);
        assert_eq!(network.get_occupancy(1), 0);
    }
}

#[test]
fn next_leader_is_a_target_from_the_second_block() {
    let mut network = Network::new(4, FORWARDING_VERSION);
    for (nonce, expected_receivers) in (0..).zip([vec![2], vec![2], vec![2, 3], vec![2, 3]]) {
        network.submit_nonces(0, 7, nonce..nonce + 1);
        network.run_slot();
        assert_eq!(Vec::from_iter(network.sent_frames.drain(..).map(|(_, to, _)| to)), expected_receivers);
    }
}

#[test]
fn abandoned_blocks_are_packed_again() {
    for mut network in build_both_networks() {
        network.submit_nonces(0, 7, 0..2);
        assert_eq!(list_keys(&network.run_slot()), [(7, 0), (7, 1)]);
        network.submit_nonces(0, 7, 2..3);
        network.abandon_window();
        assert_eq!(list_keys(&network.run_slot()), [(7, 0), (7, 1), (7, 2)]);
    }
}

#[test]
fn lost_batch_is_sent_again() {
    for rules_version in [FORWARDING_VERSION, LANE_VERSION] {
        let mut network = Network::new(20, rules_version);
        network.is_lost = |_, _| true;
        network.submit_nonces(0, 7, 0..3);
        network.run_slot();
        network.is_lost = |_, _| false;
        network.submit_nonces(0, 7, 3..5);
        network.run_slots(45);
        assert_eq!(network.ledger.codes, [Code::Applied; 5]);
    }
}

#[test]
fn duplicates_from_several_origins_are_packed_once_in_nonce_order() {
    for mut network in build_both_networks() {
        (0..4).for_each(|origin| assert_eq!(network.submit_nonces(origin, 7, 0..500), 500));
        network.run_slots(12);
        assert_eq!(network.ledger.codes, [Code::Applied; 500]);
    }
}

#[test]
fn expired_transaction_is_removed_without_a_block_entry() {
    for mut network in build_both_networks() {
        let expiry_slot = Slot(network.next_slot.0 - 1);
        network
            .submit_transaction(0, build_edited(1, 0, |body| body.envelope.expiry = expiry_slot.into()))
            .unwrap();
        network.submit_nonces(0, 2, 0..1);
        network.run_slots(4);
        assert_eq!((network.get_occupancy(0), network.take_dropped_keys(0)), (0, vec![]));
        assert_eq!(network.ledger.codes, [Code::Applied]);
    }
}

#[test]
fn revoked_key_is_never_packed_and_its_client_is_told() {
    for mut network in build_both_networks() {
        network.submit_key_rotation(0, 9);
        network.submit_nonces(0, 9, 1..2);
        let cosigners = ShortList::try_from_iter([WalletId(9)]).unwrap();
        network.submit_transaction(0, build_edited(1, 0, |body| body.cosigners = cosigners)).unwrap();
        network.submit_nonces(0, 1, 1..300);
        network.run_slots(80);
        assert_eq!(network.ledger.codes, [Code::Applied]);
        assert_eq!(network.take_dropped_keys(0), [(1, 0), (9, 1)]);

        network.submit_nonces(0, 1, 0..1);
        network.run_slots(16);
        assert_eq!(network.ledger.codes, [Code::Applied; 301]);
    }
}

#[test]
fn only_key_instructions_count_as_key_changes() {
    let (key, cosigners) = (PublicKey([18; 32]), ShortList::try_from_iter([WalletId(18)]).unwrap());
    for (instruction, expected) in [
        (Instruction::RotateKey { key }, Some(WalletId(3))),
        (Instruction::SetTradeKey { key }, Some(WalletId(3))),
        (Instruction::OpenWallet { key }, None),
        (Instruction::Noop, None),
    ] {
        let transaction = build_edited(3, 0, |body| {
            (body.instruction, body.cosigners) = (instruction, cosigners.clone());
            body.writes = ShortList::try_from_iter([Resource::REGISTRY; 2]).unwrap();
            body.reads = ShortList::try_from_iter([Resource::REGISTRY; 3]).unwrap();
        });
        assert_eq!(Transaction::peek_key_change(&transaction.bytes), expected);
    }
}

#[test]
fn entries_that_a_faulty_leader_invents_delay_a_wallet_only_until_their_block_is_confirmed() {
    for invented_nonces in [1_000..1_001, 16..1_000] {
        for mut network in build_both_networks() {
            network.submit_nonces(0, 7, 0..16);
            network.run_slots(3);
            let forged =
                invented_nonces.clone().map(|nonce| sign_body(&build_body(7, nonce), Signature([1; 64])));
            network.faulty_payload = Some(frame_transactions(forged));
            for nonce in 16..28 {
                network.submit_nonces(0, 7, nonce..nonce + 1);
                network.run_slot();
            }
            assert_eq!(network.get_nonce(7), 26, "only the last two blocks are unconfirmed");
        }
    }
}

#[test]
fn cancels_and_quotes_precede_takers_wherever_nonce_order_allows() {
    let market = MarketId(0);
    let build_order = |time_in_force| Instruction::PlaceOrder {
        market,
        quote: Quote { client_order_id: 1, side: Side::Buy, price: 1, quantity: 1 },
        time_in_force,
        self_trade: SelfTrade::default(),
        funding: Funding::Seat,
    };
    let cancel = Instruction::CancelOrder { market, client_order_id: 1 };
    let arrivals = [
        (1, 0, Instruction::Noop),
        (2, 0, build_order(TimeInForce::Ioc)),
        (3, 0, build_order(TimeInForce::Gtc)),
        (4, 0, Instruction::Noop),
        (5, 0, build_order(TimeInForce::Ioc)),
        (6, 0, build_order(TimeInForce::PostOnly)),
        (3, 1, cancel.clone()),
        (4, 1, cancel),
        (4, 2, Instruction::Noop),
        (7, 0, Instruction::ReplaceQuotes { market, quotes: ShortList::default() }),
    ];
    // The cancel of wallet 3 passes the later taker, but does not advance its own wallet's order.
    let expected = [(1, 0), (4, 0), (6, 0), (4, 1), (7, 0), (2, 0), (3, 0), (3, 1), (5, 0), (4, 2)];
    // Forwarding in a mesh, broadcast lanes, and an overlay.
    for (validator_count, rules_version, delivery_count) in
        [(4, FORWARDING_VERSION, 0), (4, LANE_VERSION, 3), (65, LANE_VERSION, 0)]
    {
        let mut network = Network::new(validator_count, rules_version);
        for (wallet, nonce, instruction) in arrivals.clone() {
            let transaction = build_edited(wallet, nonce, |body| body.instruction = instruction);
            network.submit_transaction(0, transaction).unwrap();
            network.exchange_frames();
        }
        assert_eq!(list_keys(&network.run_slot()), expected);
        assert_eq!(network.delivery_count, delivery_count);
        network.run_slots(2);
        assert_eq!(network.ledger.codes, [Code::Applied; 10]);
    }
}

#[test]
fn a_block_grows_with_the_time_since_its_parent() {
    let count_entries = |timestamp_ms| {
        let mut network = Network::new(4, LANE_VERSION);
        for wallet in 0..300 {
            let transactions = (0..16).map(|nonce| build_transaction(wallet, nonce));
            network.inject_batch([0, 1, 3][wallet as usize % 3], transactions);
        }
        network.timestamp_ms = timestamp_ms;
        network.run_slot().get_entry_count()
    };
    let base_count = count_entries(16);
    for (elapsed_ms, expected_percent) in [(0, 100), (24, 150), (32, 200), (1_000, 200)] {
        let (entry_count, expected_count) = (count_entries(elapsed_ms), base_count * expected_percent / 100);
        assert!(
            entry_count.abs_diff(expected_count) <= 2 && entry_count > 1_000,
            "entry_count is {entry_count} after {elapsed_ms} ms, expected {expected_count}"
        );
    }
}

#[test]
fn a_validator_that_neither_sends_nor_packs_reads_few_wallets() {
    // Validator 7 leads none of these windows.
    let mut network = Network::new(8, LANE_VERSION);
    network.max_payload_bytes = 100 * 135;
    (0..1_000).for_each(|wallet| _ = network.submit_nonces(wallet as usize % 2, wallet, 0..1));
    network.run_slots(16);
    let read_count = network.read_counts[7].load(std::sync::atomic::Ordering::Relaxed);
    assert_eq!(network.ledger.count_entries(mesa_types::Code::Applied), 1_000);
    assert!(read_count < 100, "validator 7 has read {read_count} wallets");
}
