//! Presents the simulated ledger state to the real mempool.

use std::sync::Arc;

use mesa_mempool::{Mempool, Outbox, WalletTable};
use mesa_types::state::{TableDelta, Wallet};
use mesa_types::{Block, BlockResult, ExecutedBlock, Hash, ReceiptList, StateDelta, ValidatorId, WalletId};

use crate::guard::LedgerState;

pub(crate) const OUTBOX_CAPACITY: usize = 2_000;
pub(crate) const BLOCK_COST_TARGET: u64 = 1_000_000;
const BASE_QUOTA_BYTES: usize = 16 << 10;

fn list_wallets(state: &LedgerState) -> impl Iterator<Item = (u32, Wallet)> {
    (0..).zip(state.nonces).map(|(index, nonce)| (index, Wallet { nonce, ..Wallet::default() }))
}

/// Creates the mempool of a process that starts from `state`.
pub(crate) fn create_mempool(validator: ValidatorId, state: &LedgerState) -> Mempool {
    let mut wallets = WalletTable::default();
    list_wallets(state).for_each(|(index, wallet)| wallets.set_wallet(WalletId(index), &wallet));
    Mempool::new(validator, Arc::new(Outbox::new(OUTBOX_CAPACITY, BASE_QUOTA_BYTES).into()), wallets)
}

/// Describes the execution of `block` that ended in `state`.
pub(crate) fn build_executed_block(block: Block, state: &LedgerState) -> ExecutedBlock {
    let delta = StateDelta { wallets: TableDelta(list_wallets(state).collect()), ..StateDelta::default() };
    let result = BlockResult {
        parent_result_hash: Hash::ZERO,
        block_id: block.get_id(),
        state_hash: Hash::ZERO,
        receipts_hash: Hash::ZERO,
    };
    ExecutedBlock { block, result, receipts: ReceiptList::default(), delta: Arc::new(delta) }
}
