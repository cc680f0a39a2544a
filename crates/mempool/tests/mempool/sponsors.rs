//! Sponsors and recoveries buy no unpaid block space.

use mesa_mempool::{Outbox, OutboxError, SenderState};
use mesa_types::*;

use crate::ledger::*;
use crate::support::*;

const SPONSOR: u32 = 999;

fn build_sponsored(wallet: u32, nonce: u64) -> mesa_mempool::PendingTransaction {
    build_edited(wallet, nonce, |body| body.add_sponsor(WalletId(SPONSOR)).unwrap())
}

#[test]
fn sponsor_and_its_customers_share_one_reservation() {
    let (mut outbox, sender) = (Outbox::new(CAPACITY), SenderState { nonce: 0, fee_funds: 3 });
    for transaction in [build_sponsored(1, 0), build_transaction(SPONSOR, 0), build_sponsored(2, 0)] {
        outbox.insert(transaction, sender).unwrap();
    }
    for transaction in [build_sponsored(3, 0), build_sponsored(1, 1), build_transaction(SPONSOR, 1)] {
        assert_eq!(
            outbox.insert(transaction, sender),
            Err(OutboxError::FeeUnaffordable { fee: 1, available: 0 })
        );
    }
    outbox.insert(build_transaction(2, 1), SenderState { fee_funds: 1, ..sender }).unwrap();
    // Another transaction consumed the nonce, which releases its fee.
    outbox.insert(build_transaction(1, 1), SenderState { nonce: 1, fee_funds: 1 }).unwrap();
    outbox.insert(build_sponsored(3, 0), sender).unwrap();
}

#[test]
fn drained_sponsor_gives_its_customers_only_the_allowance_that_their_opening_paid_for() {
    let mut network = Network::new(4, LANE_VERSION);
    network.ledger.fee_funds[SPONSOR as usize] = 0;
    for (wallet, nonce) in (0..10).flat_map(|wallet| (0..100).map(move |nonce| (wallet, nonce))) {
        network.submit_transaction(0, build_sponsored(wallet, nonce)).unwrap();
    }
    network.run_slots(100);
    assert_eq!(network.ledger.codes, [Code::InsufficientFeeFunds; 160]);
    assert_eq!(network.take_dropped_keys(0).len(), 840);
}

#[test]
fn sponsored_transaction_is_not_packed_before_its_rules_version() {
    let mut network = Network::new(4, FORWARDING_VERSION);
    network.submit_transaction(0, build_sponsored(1, 0)).unwrap();
    network.run_slots(8);
    assert_eq!((network.ledger.codes.len(), network.take_dropped_keys(0).len()), (0, 1));
}

#[test]
fn recovered_wallet_loses_its_allowance() {
    let mut network = Network::new(4, LANE_VERSION);
    let recovery = Instruction::RecoverWallet { wallet: WalletId(1), key: PublicKey::ZERO };
    network.submit_transaction(0, build_edited(2, 0, |body| body.instruction = recovery)).unwrap();
    network.run_slots(4);
    network.submit_nonces(0, 1, 0..100);
    assert_eq!(network.run_slot().get_entry_count(), 1);
}

#[test]
fn repeated_recoveries_of_a_sponsor_do_not_fill_blocks_with_rejected_entries() {
    let mut network = Network::new(4, LANE_VERSION);
    let submit_recovery = |network: &mut Network, key| {
        let recovery = Instruction::RecoverWallet { wallet: WalletId(SPONSOR), key };
        network
            .submit_transaction(0, build_edited(2, network.get_nonce(2), |body| body.instruction = recovery))
            .unwrap();
    };
    // A wallet's opening pays for its first allowance. Afterwards every origin gives it one entry at a time.
    for (origin, expected_count) in [(0, 160), (1, 10), (2, 10)] {
        network.ledger.codes.clear();
        submit_recovery(&mut network, PublicKey([1; 32]));
        network.run_slot();
        for (wallet, nonce) in (10..20).flat_map(|wallet| (0..16).map(move |nonce| (wallet, nonce))) {
            network.submit_transaction(origin, build_sponsored(wallet, nonce)).unwrap();
        }
        network.run_slots(80);
        submit_recovery(&mut network, PublicKey::ZERO);
        network.run_slots(8);
        assert_eq!(network.ledger.count_entries(Code::UnauthorizedKey), expected_count);
    }
}

#[test]
fn leader_cannot_revoke_an_allowance_with_its_own_key() {
    let mut network = Network::new(4, LANE_VERSION);
    let authorization =
        transaction::Authorization { public_key: PublicKey([1; 32]), signature: Signature::ZERO };
    let bytes = build_body(1, 0).encode_signed(&ChainId::ZERO, |_, _| authorization).1.into();
    let forged = mesa_mempool::PendingTransaction { bytes, ..build_transaction(1, 0) };
    network.faulty_payload = Some(frame_transactions([forged]));
    network.run_slots(4);
    network.submit_nonces(0, 1, 0..100);
    assert_eq!(network.ledger.codes, [Code::UnauthorizedKey]);
    assert_eq!(network.run_slot().get_entry_count(), 16);
}

/// Builds a sponsored transaction in which a leader has replaced the sponsor's authorization with its own.
fn build_with_replaced_sponsor(wallet: u32, nonce: u64) -> mesa_mempool::PendingTransaction {
    let transaction = build_sponsored(wallet, nonce);
    let mut bytes = transaction.bytes.to_vec();
    bytes[transaction.bytes.len() - size_of::<transaction::Authorization>()] = 1;
    mesa_mempool::PendingTransaction { bytes: bytes.into(), ..transaction }
}

#[test]
fn leader_cannot_revoke_an_allowance_by_replacing_a_cosigners_authorization() {
    let mut network = Network::new(4, LANE_VERSION);
    let recovery = Instruction::RecoverWallet { wallet: WalletId(SPONSOR), key: PublicKey::ZERO };
    network.submit_transaction(0, build_edited(2, 0, |body| body.instruction = recovery)).unwrap();
    // The recovery is forgotten after these slots.
    network.run_slots(520);
    (0..1_000).for_each(|nonce| network.submit_transaction(0, build_sponsored(1, nonce)).unwrap());
    let entries = [build_sponsored(1, 0), build_with_replaced_sponsor(1, 1)];
    network.faulty_payload = Some(frame_transactions(entries));
    network.run_slots(20);
    assert_eq!(network.ledger.count_entries(Code::UnauthorizedKey), 1);
    assert_eq!((network.get_nonce(1), network.take_dropped_keys(0).len()), (1_000, 0));
}

#[test]
fn key_change_drops_what_the_revoked_key_signed_or_sponsored() {
    let mut network = Network::new(4, LANE_VERSION);
    for transaction in [build_sponsored(1, 100), build_transaction(SPONSOR, 100), build_transaction(1, 101)] {
        network.submit_transaction(1, transaction).unwrap();
    }
    let recovery = Instruction::RecoverWallet { wallet: WalletId(SPONSOR), key: PublicKey([1; 32]) };
    network.submit_transaction(0, build_edited(2, 0, |body| body.instruction = recovery)).unwrap();
    network.run_slots(8);
    assert_eq!(network.take_dropped_keys(1), [(1, 100), (SPONSOR, 100)]);
    assert_eq!(network.get_occupancy(1), 1);
}

#[test]
fn blocked_sponsorships_reserve_no_funds_against_runnable_transactions() {
    for runnable in [build_transaction(SPONSOR, 0), build_sponsored(1, 0)] {
        let (mut outbox, sender) = (Outbox::new(CAPACITY), SenderState { nonce: 0, fee_funds: 1 });
        let unaffordable = Err(OutboxError::FeeUnaffordable { fee: 1, available: 0 });
        outbox.insert(build_sponsored(1, 5), sender).unwrap();
        assert_eq!(outbox.insert(build_sponsored(1, 6), sender), unaffordable);
        outbox.insert(runnable, sender).unwrap();
        assert_eq!(outbox.insert(build_sponsored(2, 0), sender), unaffordable);
    }
}

#[test]
fn fees_that_a_later_state_may_have_paid_cause_no_final_refusal() {
    let (mut outbox, sender) = (Outbox::new(CAPACITY), SenderState { nonce: 0, fee_funds: 1 });
    outbox.insert(build_sponsored(1, 0), SenderState { fee_funds: 2, ..sender }).unwrap();
    // A block that the outbox has not handled executed that transaction, so the sponsor has one fee left.
    for transaction in [build_sponsored(2, 0), build_transaction(SPONSOR, 0)] {
        assert_eq!(outbox.insert_at_slot(transaction, sender, Slot(100)), Err(OutboxError::Overloaded));
    }
    assert_eq!(
        outbox.insert_at_slot(build_sponsored(2, 0), SenderState { fee_funds: 0, ..sender }, Slot(100)),
        Err(OutboxError::FeeUnaffordable { fee: 1, available: 0 })
    );
}

#[test]
fn altered_entry_soon_after_a_cosigners_recovery_drops_no_transaction() {
    let mut network = Network::new(4, LANE_VERSION);
    let recovery = Instruction::RecoverWallet { wallet: WalletId(SPONSOR), key: PublicKey::ZERO };
    network.submit_transaction(0, build_edited(2, 0, |body| body.instruction = recovery)).unwrap();
    network.run_slots(8);
    (0..1_000).for_each(|nonce| network.submit_transaction(0, build_sponsored(1, nonce)).unwrap());
    let entries = [build_sponsored(1, 0), build_with_replaced_sponsor(1, 1)];
    network.faulty_payload = Some(frame_transactions(entries));
    network.run_slots(20);
    assert_eq!(network.ledger.count_entries(Code::UnauthorizedKey), 1);
    let dropped_count = network.take_dropped_keys(0).len();
    assert!(dropped_count == 0, "the origin dropped {dropped_count} valid transactions, expected 0");
    assert_eq!(network.get_nonce(1), 1_000);
}
