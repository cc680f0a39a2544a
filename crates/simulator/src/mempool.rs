//! Presents the simulated ledger state to the real mempool.

use std::sync::Arc;

use mesa_mempool::{Mempool, Outbox, WalletTable};
use mesa_types::{ValidatorId, WalletId};

use crate::ledger::LedgerState;

pub(crate) const OUTBOX_CAPACITY: usize = 2_000;
pub(crate) const BLOCK_COST_TARGET: u64 = 1_000_000;
const BASE_QUOTA_BYTES: usize = 16 << 10;

/// Creates the mempool of a process that starts from `state`.
pub(crate) fn create_mempool(validator: ValidatorId, state: &LedgerState) -> Mempool {
    let mut wallets = WalletTable::default();
    state.iter_wallets().for_each(|(index, wallet)| wallets.set_wallet(WalletId(index), &wallet));
    Mempool::new(validator, Arc::new(Outbox::new(OUTBOX_CAPACITY, BASE_QUOTA_BYTES).into()), wallets)
}
