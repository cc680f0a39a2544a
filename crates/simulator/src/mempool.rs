//! Connects the real mempool to the core, as the validator does.

use std::sync::Arc;

use bytes::Bytes;
use mesa_consensus::{BlockTemplate, LeaderView};
use mesa_mempool::{LeaderPool, Outbox, PackingLimits, UnconfirmedChain, WalletTable, select_target_windows};
use mesa_types::state::{TableDelta, Wallet};
use mesa_types::{Block, BlockResult, ExecutedBlock, Hash, ReceiptList, Slot, StateDelta, ValidatorId};

use crate::guard::LedgerState;
use crate::network::Packet;

pub(crate) const OUTBOX_CAPACITY: usize = 2_000;
const BASE_QUOTA_BYTES: usize = 16 << 10;

pub(crate) struct Mempool {
    pub outbox: Outbox,
    pub pool: LeaderPool,
    pub chain: UnconfirmedChain,
    view: LeaderView,
}

impl Mempool {
    pub fn new() -> Self {
        let (pool, chain, view) = Default::default();
        Self { outbox: Outbox::new(OUTBOX_CAPACITY, BASE_QUOTA_BYTES), pool, chain, view }
    }

    pub fn change_view(&mut self, view: LeaderView) {
        let windows: Vec<u64> = view.leaders.iter().map(|(window, _)| *window).collect();
        self.outbox.set_targets(
            select_target_windows(view.next_slot, &windows),
            &self.chain.list_ancestors(view.tip_id),
        );
        self.pool.retain_from(view.next_slot.0 / Slot::PER_WINDOW);
        self.view = view;
    }

    /// Returns the next batch for another leader. Batches for `validator` itself go straight to its pool.
    pub fn poll_forward(&mut self, validator: ValidatorId) -> Option<(ValidatorId, Packet)> {
        loop {
            let batch = self.outbox.poll_forward()?;
            match self.view.leaders.iter().find(|(window, _)| *window == batch.window) {
                Some(&(_, leader)) if leader != validator => {
                    return Some((
                        leader,
                        Packet::Transactions { window: batch.window, payload: batch.payload },
                    ));
                }
                _ => self.pool.insert(validator, batch.window, batch.payload),
            }
        }
    }

    pub fn pack_block(&mut self, template: &BlockTemplate, confirmed: &LedgerState) -> Bytes {
        let limits = PackingLimits { byte_count: template.max_payload_bytes, static_cost: 1_000_000 };
        let mut wallets = WalletTable::default();
        for (index, nonce) in (0..).zip(confirmed.nonces) {
            wallets.set_wallet(mesa_types::WalletId(index), &Wallet { nonce, ..Wallet::default() });
        }
        self.pool.pack_block(template.slot, &template.pending_ancestors, limits, &wallets)
    }

    pub fn handle_confirmed(&mut self, block: Block, state: &LedgerState) {
        let wallets =
            (0..).zip(state.nonces).map(|(index, nonce)| (index, Wallet { nonce, ..Wallet::default() }));
        let delta = Arc::new(StateDelta { wallets: TableDelta(wallets.collect()), ..StateDelta::default() });
        let result = BlockResult {
            parent_result_hash: Hash::ZERO,
            block_id: block.get_id(),
            state_hash: Hash::ZERO,
            receipts_hash: Hash::ZERO,
        };
        let executed = ExecutedBlock { block, result, receipts: ReceiptList::default(), delta };
        self.outbox.handle_confirmed(&executed);
        self.pool.handle_confirmed(&executed);
        self.chain.handle_confirmed(&executed.block);
    }
}
