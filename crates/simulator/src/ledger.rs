//! Stands in for the ledger. The state is one nonce per wallet.

use std::sync::Arc;

use mesa_types::state::{TableDelta, Wallet};
use mesa_types::{
    Block, BlockId, BlockResult, Code, Envelope, ExecutedBlock, Hash, ReceiptList, StateDelta, TransactionId,
};

pub(crate) const WALLET_COUNT: usize = 8;

/// The state after one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LedgerState {
    pub block_id: BlockId,
    pub height: u64,
    pub result_hash: Hash,
    pub nonces: [u64; WALLET_COUNT],
}

impl LedgerState {
    pub fn from_executed(executed: &ExecutedBlock) -> Self {
        Self {
            block_id: executed.block.get_id(),
            height: executed.block.get_header().height,
            result_hash: executed.result.compute_hash(),
            nonces: std::array::from_fn(|index| executed.delta.wallets.0[index].1.nonce),
        }
    }

    pub fn iter_wallets(&self) -> impl Iterator<Item = (u32, Wallet)> + use<> {
        (0..).zip(self.nonces).map(|(index, nonce)| (index, Wallet { nonce, ..Wallet::default() }))
    }

    /// Runs a child of this state's block. The delta lists every wallet.
    pub fn execute_block(&self, block: &Block) -> ExecutedBlock {
        let (mut next, mut receipts) = (*self, ReceiptList::default());
        for envelope in block.iter_entries().filter_map(Envelope::peek) {
            if let Some(nonce) =
                next.nonces.get_mut(envelope.wallet.to_index()).filter(|nonce| **nonce == envelope.nonce)
            {
                *nonce += 1;
            }
        }
        (0..=block.get_entry_count()).for_each(|_| receipts.push(TransactionId::ZERO, Code::Applied, 0, &[]));
        let result = BlockResult {
            parent_result_hash: self.result_hash,
            block_id: block.get_id(),
            state_hash: Hash::ZERO,
            receipts_hash: mesa_ledger::compute_receipts_hash(&receipts),
        };
        let delta =
            StateDelta { wallets: TableDelta(next.iter_wallets().collect()), ..StateDelta::default() };
        ExecutedBlock { block: block.clone(), result, receipts, delta: Arc::new(delta) }
    }
}
