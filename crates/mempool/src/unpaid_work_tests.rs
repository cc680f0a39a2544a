//! Limits that rise without a paid fee.

use mesa_types::state::{TableDelta, Wallet};
use mesa_types::transaction::Authorization;
use mesa_types::*;

use crate::pool::Pool;
use crate::prediction::TipChange;
use crate::{MemoryWallets, WalletTable};

const WALLET: WalletId = WalletId(0);

fn build_table(record: &Wallet) -> WalletTable {
    let source = MemoryWallets::default();
    source.set_wallets([(WALLET.0, *record)]);
    WalletTable::new(1, Box::new(source))
}

fn build_entry(nonce: u64) -> Vec<u8> {
    let envelope =
        Envelope { wallet: WALLET, nonce, expiry: Slot(9).into(), fee: 1, fee_account: AccountId(0) };
    let authorization = Authorization { public_key: PublicKey::ZERO, signature: Signature::ZERO };
    let body = TransactionBody::new(envelope, ShortList::default(), Instruction::Noop);
    body.encode_signed(&ChainId::ZERO, |_, _| authorization).1
}

/// Builds a block whose only entry consumes `nonce` without a fee.
fn build_unpaid_block(nonce: u64) -> ExecutedBlock {
    let (mut payload, mut receipts) = (PayloadBuilder::default(), ReceiptList::default());
    payload.push(&build_entry(nonce));
    receipts.push(TransactionId::ZERO, Code::InsufficientFeeFunds, 0, &[]);
    let header = BlockHeader {
        rules_version: 1,
        slot: Slot(nonce + 1),
        height: nonce + 1,
        parent_id: BlockId::ZERO,
        confirmed_id: BlockId::ZERO,
        timestamp_ms: 0,
        payload_hash: Hash::ZERO,
    };
    let block = Block::from_payload(&ChainId::ZERO, header, payload.finish()).unwrap();
    let (block_id, hash) = (block.get_id(), Hash::ZERO);
    let result = BlockResult { parent_result_hash: hash, block_id, state_hash: hash, receipts_hash: hash };
    let wallets = TableDelta(vec![(WALLET.0, Wallet { nonce: nonce + 1, ..Wallet::default() })]);
    ExecutedBlock { block, result, receipts, delta: StateDelta { wallets, ..StateDelta::default() }.into() }
}

#[test]
fn unpaid_sender_stays_limited_without_a_row_and_behind_the_source() {
    let (source, sequence) = (MemoryWallets::default(), WALLET.into());
    let mut wallets = WalletTable::new(1, Box::new(source.clone()));
    let blocks = [0, 1, 2].map(build_unpaid_block);
    blocks[..2].iter().for_each(|executed| source.apply_delta(&executed.delta));
    (0..3).for_each(|nonce| wallets.record_ordered(&build_entry(nonce), (sequence, nonce), Slot(nonce + 1)));
    for executed in &blocks[..2] {
        wallets.handle_confirmed(executed);
        assert_eq!((wallets.get_nonce(sequence), wallets.predict_nonce(sequence)), (2, 3));
    }
    source.apply_delta(&blocks[2].delta);
    wallets.handle_confirmed(&blocks[2]);
    assert_eq!((wallets.count_rows(), wallets.predict_nonce(sequence)), (0, 3));
    assert_eq!(wallets.get_nonce_limit(sequence, WALLET.into()), 4);
}

#[test]
fn restart_counts_no_earlier_nonce_as_paid() {
    let record = Wallet { nonce: 1_000, ..Wallet::default() };
    let mut running = build_table(&record);
    running.revoke_allowance(WALLET.into());
    let (expected, actual) = (
        running.get_nonce_limit(WALLET.into(), WALLET.into()),
        build_table(&record).get_nonce_limit(WALLET.into(), WALLET.into()),
    );
    assert_eq!(expected, 1_001);
    assert!(
        actual <= expected + 16,
        "after a restart, the nonce limit is {actual}, expected about {expected}"
    );
}

/// No validator can tell a replay from a client that sends one transaction to several validators.
#[test]
fn replays_raise_the_limit_of_a_lane_by_no_more_than_the_blocks_hold() {
    let entry = build_entry(0);
    let mut frames = PayloadBuilder::default();
    frames.push(&entry);
    let (frames, origin, replayer) = (frames.finish(), ValidatorId(1), ValidatorId(2));
    let (mut pool, mut wallets) = (Pool::new(ValidatorId(0), 1_000), build_table(&Wallet::default()));
    let idle_limit = pool.get_receive_limit(replayer);
    pool.insert_batch(origin, None, frames.clone(), &wallets);
    wallets.record_ordered(&entry, (WALLET.into(), 0), Slot(4));
    // The copies arrive after the block that ordered the entry.
    (0..5).for_each(|_| _ = pool.insert_batch(replayer, None, frames.clone(), &wallets));
    let change = TipChange { is_rebuilt: false, block_count: 1, byte_count: frames.len() };
    pool.update_lanes(&wallets, change, Slot(5), Slot::GENESIS);
    assert_eq!(
        [origin, replayer].map(|lane| pool.get_receive_limit(lane)),
        [idle_limit + 3 * frames.len(); 2]
    );
    let empty_blocks = TipChange { block_count: 64, byte_count: 0, ..change };
    pool.insert_batch(replayer, None, frames, &wallets);
    pool.update_lanes(&wallets, empty_blocks, Slot(6), Slot::GENESIS);
    assert_eq!(pool.get_receive_limit(replayer), idle_limit);
}

#[test]
fn a_wrong_nonce_in_a_block_does_not_move_the_prediction() {
    let sequence = WALLET.into();
    for (nonces, expected) in [
        (&[9][..], 5),
        (&[2], 5),
        (&[6, 7], 5),
        (&[9, 5], 6),
        (&[2, 5, 6], 7),
        (&[4, 5], 6),
        (&[5, 9, 5, 6], 7),
        (&[u64::MAX], 5),
    ] {
        let mut wallets = build_table(&Wallet { nonce: 5, ..Wallet::default() });
        nonces
            .iter()
            .for_each(|nonce| wallets.record_ordered(&build_entry(*nonce), (sequence, *nonce), Slot(4)));
        assert_eq!(
            (wallets.get_nonce(sequence), wallets.predict_nonce(sequence)),
            (5, expected),
            "{nonces:?}"
        );
    }
}
