//! Stands in for the ledger. The state is one nonce per wallet, and the last scheduled validator set.

use std::sync::Arc;

use mesa_types::state::{TableDelta, Wallet};
use mesa_types::{
    Block, BlockId, BlockResult, Code, Envelope, ExecutedBlock, Hash, ReceiptList, Slot, StateDelta,
    TransactionId,
};

use crate::validator_sets::SetPlan;

/// The limit of `Scenario::client_wallet_count`.
const MAX_CLIENT_WALLET_COUNT: usize = 64;
/// The wallets after the clients' belong to faulty origins.
pub(crate) const WALLET_COUNT: usize = MAX_CLIENT_WALLET_COUNT + 13;

/// Every signature is valid except the one that faulty origins forge.
pub(crate) fn has_valid_signatures(entry: &[u8]) -> bool {
    !entry.ends_with(&mesa_mempool::FORGED_SIGNATURE.0)
}

/// The state after one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LedgerState {
    pub block_id: BlockId,
    pub height: u64,
    pub result_hash: Hash,
    pub nonces: [u64; WALLET_COUNT],
    pub set_number: u32,
    pub set_start_slot: Slot,
}

impl LedgerState {
    pub fn from_executed(executed: &ExecutedBlock) -> Self {
        let get_nonce = |index: usize| executed.delta.wallets.0[index].1.nonce;
        Self {
            block_id: executed.block.get_id(),
            height: executed.block.get_header().height,
            result_hash: executed.result.compute_hash(),
            nonces: std::array::from_fn(get_nonce),
            set_number: get_nonce(WALLET_COUNT) as u32,
            set_start_slot: Slot(get_nonce(WALLET_COUNT + 1)),
        }
    }

    /// Two further records hold `set_number` and `set_start_slot`, so a delta has the whole state.
    pub fn iter_wallets(&self) -> impl Iterator<Item = (u32, Wallet)> + use<> {
        let nonces = self.nonces.into_iter().chain([self.set_number.into(), self.set_start_slot.0]);
        (0..).zip(nonces).map(|(index, nonce)| (index, Wallet { nonce, ..Wallet::default() }))
    }

    /// An entry without an envelope is padding.
    fn execute_entry(&mut self, entry: &[u8]) -> Code {
        let Some(envelope) = Envelope::peek(entry) else { return Code::Applied };
        match self.nonces.get_mut(envelope.wallet.to_index()) {
            _ if !has_valid_signatures(entry) => Code::InvalidSignature,
            Some(nonce) if *nonce == envelope.nonce => {
                *nonce += 1;
                Code::Applied
            }
            _ => Code::WrongNonce,
        }
    }

    /// Runs a child of this state's block. The delta lists every wallet.
    pub fn execute_block(&self, block: &Block, plan: &SetPlan) -> ExecutedBlock {
        let (mut next, mut receipts) = (*self, ReceiptList::default());
        let mut code = Code::Applied;
        for entry in block.iter_entries() {
            let has_ended = matches!(code, Code::InvalidSignature | Code::BlockCostExceeded);
            code = if has_ended { Code::BlockCostExceeded } else { next.execute_entry(entry) };
            receipts.push(TransactionId::ZERO, code, 0, &[]);
        }
        receipts.push(TransactionId::ZERO, Code::Applied, 0, &[]);
        let scheduled_set = plan.schedule_set(block, self.set_number, self.set_start_slot).map(Arc::new);
        if let Some(scheduled) = &scheduled_set {
            (next.set_number, next.set_start_slot) = (scheduled.set.number, scheduled.set.start_slot);
        }
        let result = BlockResult {
            parent_result_hash: self.result_hash,
            block_id: block.get_id(),
            state_hash: scheduled_set
                .as_ref()
                .map_or(Hash::ZERO, |scheduled| scheduled.opening.commitment.compute_hash()),
            receipts_hash: mesa_ledger::compute_receipts_hash(&receipts),
        };
        let delta = StateDelta {
            wallets: TableDelta(next.iter_wallets().collect()),
            scheduled_set,
            ..StateDelta::default()
        };
        ExecutedBlock { block: block.clone(), result, receipts, delta: Arc::new(delta) }
    }
}
