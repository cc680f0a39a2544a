//! Limits that rise without a paid fee.

use mesa_types::state::Wallet;
use mesa_types::transaction::Authorization;
use mesa_types::*;

use crate::WalletTable;
use crate::pool::Pool;
use crate::prediction::TipChange;

const WALLET: WalletId = WalletId(0);

fn build_table(record: &Wallet) -> WalletTable {
    let mut wallets = WalletTable::new(1);
    wallets.set_wallet(WALLET, record);
    wallets
}

#[test]
fn restart_counts_no_earlier_nonce_as_paid() {
    let (mut running, record) =
        (build_table(&Wallet::default()), Wallet { nonce: 1_000, ..Wallet::default() });
    running.set_wallet(WALLET, &record);
    running.revoke_allowance(WALLET.into());
    let (expected, actual) =
        (running.get_nonce_limit(WALLET.into()), build_table(&record).get_nonce_limit(WALLET.into()));
    assert_eq!(expected, 1_001);
    assert!(
        actual <= expected + 16,
        "after a restart, the nonce limit is {actual}, expected about {expected}"
    );
}

/// No validator can tell a replay from a client that sends one transaction to several validators.
#[test]
fn replays_raise_the_limit_of_a_lane_by_no_more_than_the_blocks_hold() {
    let envelope =
        Envelope { wallet: WALLET, nonce: 0, expiry_slot: Slot(9), fee: 1, fee_account: AccountId(0) };
    let authorization = Authorization { public_key: PublicKey::ZERO, signature: Signature::ZERO };
    let (_, entry) = TransactionBody::new(envelope, ShortList::default(), Instruction::Noop)
        .encode_signed(&ChainId::ZERO, |_, _| authorization);
    let mut frames = PayloadBuilder::default();
    frames.push(&entry);
    let (frames, origin, replayer) = (frames.finish(), ValidatorId(1), ValidatorId(2));
    let (mut pool, mut wallets) = (Pool::new(ValidatorId(0), 1_000), build_table(&Wallet::default()));
    let idle_limit = pool.get_receive_limit(replayer);
    pool.insert_batch(origin, None, frames.clone(), &wallets);
    wallets.record_ordered(&entry, Slot(4));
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
