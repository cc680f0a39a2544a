//! Nonce order across origins, leaders and forks.

use std::sync::Arc;

use bytes::Bytes;
use mesa_mempool::{LeaderPool, Outbox, OutboxError, PackingLimits, select_target_windows};
use mesa_types::state::{TableDelta, Wallet};
use mesa_types::*;

use crate::support::*;

#[test]
fn next_leader_is_targeted_from_the_second_block() {
    let counts: Vec<_> = (4..8).map(|slot| select_target_windows(Slot(slot), &[1, 3, 4]).len()).collect();
    assert_eq!(counts, [1, 1, 2, 2]);
    assert_eq!(select_target_windows(Slot(7), &[2, 3]), [2], "the leader of window 1 is skipped");
}

#[test]
fn each_window_gets_what_the_chain_lacks() {
    let mut outbox = Outbox::new(100, 1 << 20);
    outbox.set_targets(&[1], &[]);
    (0..3).for_each(|nonce| outbox.insert(build_transaction(7, nonce), build_sender(0)).unwrap());
    assert_eq!(drain_forwards(&mut outbox), [(7, 0), (7, 1), (7, 2)]);
    assert_eq!(drain_forwards(&mut outbox), []);

    let block = build_block(4, build_payload(&[(7, 0), (7, 1)]));
    outbox.set_targets(&[2], std::slice::from_ref(&block));
    assert_eq!(drain_forwards(&mut outbox), [(7, 2)]);

    outbox.set_targets(&[3], &[]);
    assert_eq!(drain_forwards(&mut outbox), [(7, 0), (7, 1), (7, 2)], "the fork was abandoned");

    outbox.handle_confirmed(&build_executed(block, Code::Applied, &[(7, 2)]));
    assert_eq!(outbox.get_occupancy(), 1);
}

#[test]
fn insertion_reports_nonce_errors_and_gaps() {
    let mut outbox = Outbox::new(100, 1 << 20);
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
    assert_eq!(
        outbox.insert(build_expiring_transaction(7, 9, 50), build_sender(5)),
        Err(OutboxError::NonceInUse { pending_id: gapped.id })
    );
}

#[test]
fn one_sender_leaves_room_for_others() {
    let mut outbox = Outbox::new(100, 1 << 20);
    let accepted_count = (0..100)
        .take_while(|nonce| outbox.insert(build_transaction(1, *nonce), build_sender(0)).is_ok())
        .count();
    assert_eq!(accepted_count, 50);
    let other_count = (2..200)
        .filter(|wallet| outbox.insert(build_transaction(*wallet, 0), build_sender(0)).is_ok())
        .count();
    assert_eq!(other_count, 50);
}

#[test]
fn expired_transactions_are_dropped() {
    let mut outbox = Outbox::new(100, 1 << 20);
    outbox.insert(build_expiring_transaction(1, 0, 8), build_sender(0)).unwrap();
    outbox.insert(build_expiring_transaction(2, 0, 9), build_sender(0)).unwrap();
    outbox.handle_confirmed(&build_executed(build_block(8, Bytes::new()), Code::Applied, &[]));
    outbox.set_targets(&[2], &[]);
    assert_eq!(drain_forwards(&mut outbox), [(2, 0)]);
}

#[test]
fn leader_orders_nonces_across_origins_and_drops_duplicates() {
    let mut pool = LeaderPool::default();
    pool.insert(ValidatorId(0), 1, build_payload(&[(7, 2), (7, 3), (8, 5), (9, 0)]));
    pool.insert(ORIGIN, 1, build_payload(&[(7, 0), (7, 1), (7, 1)]));
    let parent = build_block(3, build_payload(&[(7, 0)]));
    let payload = pool.pack_block(Slot(4), &[parent], LIMITS, &build_wallets());
    assert_eq!(list_keys(&payload), [(7, 1), (7, 2), (7, 3)]);
}

#[test]
fn leader_repacks_a_nonce_whose_predecessor_was_rejected() {
    let mut pool = LeaderPool::default();
    pool.insert(ORIGIN, 1, build_payload(&[(7, 0), (7, 1)]));
    let parent = build_block(3, build_payload(&[(7, 1)]));
    assert_eq!(list_keys(&pool.pack_block(Slot(4), &[parent], LIMITS, &build_wallets())), [(7, 0), (7, 1)]);
}

#[test]
fn full_block_is_shared_between_origins_and_the_rest_waits() {
    let mut pool = LeaderPool::default();
    pool.insert(ValidatorId(0), 1, build_payload(&(0..1000).map(|nonce| (7, nonce)).collect::<Vec<_>>()));
    pool.insert(ORIGIN, 1, build_payload(&[(8, 0)]));
    let first = build_block(
        4,
        pool.pack_block(Slot(4), &[], PackingLimits { static_cost: 30_000, ..LIMITS }, &build_wallets()),
    );
    assert!(first.get_entry_count() < 200 && list_keys(first.get_payload()).contains(&(8, 0)));
    let second = pool.pack_block(Slot(5), std::slice::from_ref(&first), LIMITS, &build_wallets());
    assert_eq!(first.get_entry_count() + list_keys(&second).len(), 1001);
}

#[test]
fn origin_of_a_forged_transaction_is_banned() {
    let mut pool = LeaderPool::default();
    pool.insert(ORIGIN, 1, build_payload(&[(7, 0)]));
    let block = build_block(4, pool.pack_block(Slot(4), &[], LIMITS, &build_wallets()));
    pool.handle_confirmed(&build_executed(block, Code::InvalidSignature, &[]));
    pool.insert(ORIGIN, 1, build_payload(&[(7, 0)]));
    pool.insert(ValidatorId(0), 1, build_payload(&[(8, 0)]));
    assert_eq!(list_keys(&pool.pack_block(Slot(5), &[], LIMITS, &build_wallets())), [(8, 0)]);
}

#[test]
fn revoked_key_is_neither_packed_nor_kept() {
    let rotated = Wallet { key: PublicKey([1; 32]), nonce: 1, ..Wallet::default() };
    let (mut pool, mut wallets) = (LeaderPool::default(), build_wallets());
    wallets.set_wallet(WalletId(7), &rotated);
    pool.insert(ORIGIN, 1, build_payload(&[(7, 1), (8, 0)]));
    assert_eq!(list_keys(&pool.pack_block(Slot(4), &[], LIMITS, &wallets)), [(8, 0)]);

    let mut outbox = Outbox::new(100, 1 << 20);
    (1..3).for_each(|nonce| outbox.insert(build_transaction(7, nonce), build_sender(0)).unwrap());
    let mut executed = build_executed(build_block(4, Bytes::new()), Code::Applied, &[]);
    let rotated = Wallet { trade_key: PublicKey([2; 32]), ..rotated };
    executed.delta =
        Arc::new(StateDelta { wallets: TableDelta(vec![(7, rotated)]), ..StateDelta::default() });
    outbox.handle_confirmed(&executed);
    assert_eq!(outbox.get_occupancy(), 0);
}

#[test]
fn prepared_prediction_is_rebuilt_on_another_fork() {
    let mut pool = LeaderPool::default();
    pool.prepare_packing(&[build_block(3, build_payload(&[(7, 0)]))], &build_wallets());
    pool.insert(ORIGIN, 1, build_payload(&[(7, 0), (8, 0), (8, 1)]));
    let other_parent = build_block(3, build_payload(&[(8, 0)]));
    assert_eq!(
        list_keys(&pool.pack_block(Slot(4), &[other_parent], LIMITS, &build_wallets())),
        [(7, 0), (8, 1)]
    );
}
