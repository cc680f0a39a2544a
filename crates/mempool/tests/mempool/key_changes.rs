//! A trade key shares its wallet's nonces, but cannot prevent the key change that revokes it.

use mesa_mempool::{Outbox, OutboxError, PendingTransaction, SenderState};
use mesa_types::transaction::Authorization;
use mesa_types::*;

use crate::ledger::*;
use crate::support::*;

const WALLET: u32 = 1;
const TRADE_KEY: PublicKey = PublicKey([7; 32]);

fn build_key_change(nonce: u64, key: PublicKey) -> PendingTransaction {
    build_edited(WALLET, nonce, |body| body.instruction = Instruction::SetTradeKey { key })
}

fn sign_with_trade_key(body: &TransactionBody) -> PendingTransaction {
    let authorization = Authorization { public_key: TRADE_KEY, signature: Signature::ZERO };
    let (id, bytes) = body.encode_signed(&ChainId::ZERO, |_, _| authorization);
    PendingTransaction { id, envelope: body.envelope, bytes: bytes.into() }
}

fn build_trade(nonce: u64) -> PendingTransaction {
    sign_with_trade_key(&build_body(WALLET, nonce))
}

/// Returns networks in which the wallet has a trade key, and its next nonce is 1.
fn build_networks() -> [Network; 2] {
    build_both_networks().map(|mut network| {
        network.submit_transaction(0, build_key_change(0, TRADE_KEY)).unwrap();
        network.run_slots(8);
        assert_eq!(network.ledger.wallets[WALLET as usize].trade_key, TRADE_KEY);
        network
    })
}

/// Submits the trade key's transactions up to `end_nonce` to each of `origins`.
fn submit_trades(network: &Network, origins: &[usize], end_nonce: u64) {
    for origin in origins {
        (network.get_nonce(WALLET)..end_nonce)
            .for_each(|nonce| _ = network.submit_transaction(*origin, build_trade(nonce)));
    }
}

fn assert_revoked(network: &Network, nonce: u64) {
    let wallet = network.ledger.wallets[WALLET as usize];
    assert_eq!((wallet.trade_key, wallet.nonce), (PublicKey::ZERO, nonce + 1));
}

#[test]
fn key_change_wins_its_nonce_against_a_backlog_on_any_validators() {
    for origins in [&[0][..], &[1], &[1, 2, 3], &[0, 1, 2, 3]] {
        for mut network in build_networks() {
            submit_trades(&network, origins, 12_000);
            network.run_slots(8);
            let nonce = network.get_nonce(WALLET) + 8_000;
            network.submit_transaction(0, build_key_change(nonce, PublicKey::ZERO)).unwrap();
            network.run_slots(100);
            assert_revoked(&network, nonce);
        }
    }
}

#[test]
fn key_change_outlasts_a_pause_that_exceeds_the_lifetime_of_its_batch() {
    for mut network in build_networks() {
        network.submit_transaction(0, build_key_change(10, PublicKey::ZERO)).unwrap();
        submit_trades(&network, &[1], 5);
        network.run_slots(150);
        submit_trades(&network, &[1, 2, 3], 20);
        network.run_slots(8);
        assert_revoked(&network, 10);
    }
}

#[test]
fn unpaid_transactions_of_the_trade_key_do_not_drop_a_key_change() {
    let [_, mut network] = build_networks();
    network.ledger.fee_funds[WALLET as usize] = 0;
    submit_trades(&network, &[1], 2);
    network.run_slots(8);
    let key_change = build_edited(WALLET, 4, |body| {
        body.instruction = Instruction::SetTradeKey { key: PublicKey::ZERO };
        body.add_sponsor(WalletId(2)).unwrap();
    });
    network.submit_transaction(0, key_change).unwrap();
    for _ in 0..40 {
        submit_trades(&network, &[1, 2, 3], 10);
        network.run_slot();
    }
    assert_revoked(&network, 4);
}

#[test]
fn blocked_key_change_is_sent_a_bounded_number_of_times_per_consumed_nonce() {
    let [_, mut network] = build_networks();
    network.submit_transaction(0, build_key_change(1_000, PublicKey::ZERO)).unwrap();
    let count_frames = |network: &mut Network| {
        network.sent_frames.clear();
        network.run_slots(600);
        network.sent_frames.iter().filter(|(from, to, _)| (*from, *to) == (0, 1)).count()
    };
    assert_eq!(count_frames(&mut network), 0);
    submit_trades(&network, &[1], 2);
    assert_eq!(count_frames(&mut network), 16);
    assert_eq!(count_frames(&mut network), 0);
}

#[test]
fn key_change_replaces_only_a_transaction_of_another_key() {
    let (mut outbox, sender) = (Outbox::new(CAPACITY), build_sender(0));
    let (key_change, payment) = (build_key_change(0, PublicKey::ZERO), build_transaction(WALLET, 1));
    for transaction in [build_trade(0), payment.clone(), key_change.clone()] {
        outbox.insert(transaction, sender).unwrap();
    }
    let dropped_ids = Vec::from_iter(outbox.take_dropped().into_iter().map(|pending| pending.id));
    assert_eq!(dropped_ids, [build_trade(0).id]);
    assert_eq!(
        outbox.insert(build_trade(0), sender),
        Err(OutboxError::NonceInUse { pending_id: key_change.id })
    );
    assert_eq!(
        outbox.insert(build_key_change(1, PublicKey::ZERO), sender),
        Err(OutboxError::NonceInUse { pending_id: payment.id })
    );
}

#[test]
fn trade_key_cannot_reserve_the_capacity_or_the_funds_that_a_key_change_needs() {
    for fee_funds in [100, u64::MAX] {
        let (mut outbox, sender) = (Outbox::new(1_024), SenderState { nonce: 0, fee_funds });
        let payment = build_transaction(WALLET, 1);
        outbox.insert(payment.clone(), sender).unwrap();
        let end_nonce = (2..).find(|nonce| outbox.insert(build_trade(*nonce), sender).is_err()).unwrap();
        outbox.insert(build_key_change(end_nonce + 1, PublicKey::ZERO), sender).unwrap();
        assert!(outbox.find_pending(&payment.id).is_some());
    }
}
