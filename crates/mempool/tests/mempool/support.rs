//! Builds transactions, blocks and results.

use std::sync::Arc;

use bytes::Bytes;
use mesa_mempool::{Outbox, PackingLimits, PendingTransaction, SenderState, WalletTable};
use mesa_types::block::{Entries, FIRST_RULES_VERSION};
use mesa_types::state::{TableDelta, Wallet};
use mesa_types::transaction::Authorization;
use mesa_types::*;

pub const LIMITS: PackingLimits = PackingLimits { byte_count: 1 << 20, static_cost: 1_000_000 };
pub const ORIGIN: ValidatorId = ValidatorId(1);

pub fn build_sender(nonce: u64) -> SenderState {
    SenderState { nonce, fee_funds: u64::MAX }
}

/// Builds a `noop` with a fee of 1.
pub fn build_expiring_transaction(wallet: u32, nonce: u64, expiry_slot: u64) -> PendingTransaction {
    let expiry_slot = Slot(expiry_slot);
    let envelope =
        Envelope { wallet: WalletId(wallet), nonce, expiry_slot, fee: 1, fee_account: AccountId(wallet) };
    let body = TransactionBody::new(envelope, ShortList::default(), Instruction::Noop);
    let authorization = Authorization { public_key: PublicKey::ZERO, signature: Signature::ZERO };
    let (id, bytes) = body.encode_signed(&ChainId::ZERO, |_, _| authorization);
    PendingTransaction { id, envelope, bytes: bytes.into() }
}

pub fn build_transaction(wallet: u32, nonce: u64) -> PendingTransaction {
    build_expiring_transaction(wallet, nonce, u64::MAX)
}

pub fn build_payload(keys: &[(u32, u64)]) -> Bytes {
    let mut payload = PayloadBuilder::default();
    keys.iter().for_each(|(wallet, nonce)| payload.push(&build_transaction(*wallet, *nonce).bytes));
    payload.finish()
}

pub fn build_block(slot: u64, payload: Bytes) -> Block {
    let header = BlockHeader {
        rules_version: FIRST_RULES_VERSION,
        slot: Slot(slot),
        height: slot,
        parent_id: BlockId::ZERO,
        confirmed_id: BlockId::ZERO,
        timestamp_ms: 0,
        payload_hash: Hash::digest(&[&payload]),
    };
    Block::new(&ChainId::ZERO, header, payload).unwrap()
}

pub fn build_executed(block: Block, code: Code, nonces: &[(u32, u64)]) -> ExecutedBlock {
    let mut receipts = ReceiptList::default();
    block.iter_entries().for_each(|_| receipts.push(TransactionId::ZERO, code, 0, &[]));
    let wallets =
        nonces.iter().map(|(wallet, nonce)| (*wallet, Wallet { nonce: *nonce, ..Wallet::default() }));
    let delta = Arc::new(StateDelta { wallets: TableDelta(wallets.collect()), ..StateDelta::default() });
    let result = BlockResult {
        parent_result_hash: Hash::ZERO,
        block_id: block.get_id(),
        state_hash: Hash::ZERO,
        receipts_hash: Hash::ZERO,
    };
    ExecutedBlock { block, result, receipts, delta }
}

/// Wallets 0 to 8, with nonce 0 and the key that `build_transaction` uses.
pub fn build_wallets() -> WalletTable {
    let mut wallets = WalletTable::default();
    (0..9).for_each(|index| wallets.set_wallet(WalletId(index), &Wallet::default()));
    wallets
}

pub fn list_keys(payload: &[u8]) -> Vec<(u32, u64)> {
    Entries::new(payload)
        .filter_map(Envelope::peek)
        .map(|envelope| (envelope.wallet.0, envelope.nonce))
        .collect()
}

pub fn drain_forwards(outbox: &mut Outbox) -> Vec<(u32, u64)> {
    std::iter::from_fn(|| outbox.poll_forward()).flat_map(|batch| list_keys(&batch.payload)).collect()
}
