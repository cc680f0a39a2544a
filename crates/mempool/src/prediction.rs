//! Keeps the [`WalletTable`] at a chain tip, from the envelopes in the unconfirmed blocks.

use std::collections::VecDeque;

use foldhash::HashMap;
use mesa_types::{Block, BlockId, ExecutedBlock, TransactionSummary};

use crate::WalletTable;
use crate::packer::PRELOADED_ENTRY_COUNT;

/// The maximum number of retained blocks. Rule B3 leaves blocks beyond 32 unconfirmed ones empty.
const MAX_BLOCK_COUNT: usize = 256;

/// How the predicted nonces have moved.
#[derive(Clone, Copy, Default)]
pub(crate) struct TipChange {
    /// Whether a nonce may have fallen.
    pub is_rebuilt: bool,
    /// The number and the total length of the blocks that were applied for the first time.
    pub block_count: usize,
    pub byte_count: usize,
}

pub(crate) struct Prediction {
    pub wallets: WalletTable,
    /// The known blocks above the confirmed one, on any fork.
    blocks: HashMap<BlockId, Block>,
    /// The blocks that `wallets` covers, oldest first.
    applied_blocks: VecDeque<Block>,
    /// The highest slot that was ever applied.
    highest_slot: u64,
    change: TipChange,
}

impl Prediction {
    pub fn new(wallets: WalletTable) -> Self {
        let (blocks, applied_blocks, change) = Default::default();
        Self { wallets, blocks, applied_blocks, highest_slot: 0, change }
    }

    /// Adds `block`, evicting the lowest block at capacity.
    pub fn insert_block(&mut self, block: Block) {
        self.blocks.insert(block.get_id(), block);
        if self.blocks.len() > MAX_BLOCK_COUNT
            && let Some((_, lowest_id)) =
                self.blocks.iter().map(|(id, known)| (known.get_header().slot, *id)).min()
        {
            self.blocks.remove(&lowest_id);
        }
    }

    /// Returns the newest applied block, unless it is confirmed.
    pub fn get_tip(&self) -> Option<&Block> {
        self.applied_blocks.back()
    }

    /// Returns the applied blocks, oldest first.
    pub fn get_chain(&self) -> &VecDeque<Block> {
        &self.applied_blocks
    }

    /// Moves the prediction to the end of the block `tip_id`.
    pub fn set_tip(&mut self, tip_id: BlockId) {
        let ancestors = std::iter::successors(self.blocks.get(&tip_id), |block| {
            self.blocks.get(&block.get_header().parent_id)
        });
        let mut chain: Vec<Block> = ancestors.cloned().collect();
        chain.reverse();
        let applied_ids = self.applied_blocks.iter().map(Block::get_id);
        if !applied_ids.eq(chain.iter().take(self.applied_blocks.len()).map(Block::get_id)) {
            self.revert_blocks();
        }
        for block in chain.into_iter().skip(self.applied_blocks.len()) {
            let mut entries = block.iter_entries().filter_map(|entry| {
                TransactionSummary::peek(entry).map(|summary| (entry, (summary.sequence, summary.nonce)))
            });
            let mut group = Vec::with_capacity(PRELOADED_ENTRY_COUNT);
            loop {
                group.extend(entries.by_ref().take(PRELOADED_ENTRY_COUNT));
                if group.is_empty() {
                    break;
                }
                self.wallets.preload_rows(group.iter().map(|(_, (sequence, _))| *sequence));
                group.drain(..).for_each(|(entry, key)| {
                    self.wallets.record_ordered(entry, key, block.get_header().slot)
                });
            }
            self.push_applied(block);
        }
    }

    /// Appends a child of the tip whose entries the table has recorded.
    pub fn push_applied(&mut self, block: Block) {
        if self.highest_slot < block.get_header().slot.0 {
            self.highest_slot = block.get_header().slot.0;
            self.change.block_count += 1;
            self.change.byte_count += block.get_payload().len();
        }
        self.applied_blocks.push_back(block);
    }

    /// Returns to the confirmed state.
    pub fn revert_blocks(&mut self) {
        self.wallets.clear_ordered();
        self.applied_blocks.clear();
        self.change.is_rebuilt = true;
    }

    /// Applies the next confirmed block. Call [`Self::set_tip`] afterwards.
    pub fn handle_confirmed(&mut self, executed: &ExecutedBlock, has_rejection: bool) {
        let block = &executed.block;
        if has_rejection || self.applied_blocks.front().is_some_and(|first| first.get_id() != block.get_id())
        {
            self.revert_blocks();
        }
        self.applied_blocks.pop_front();
        self.blocks.retain(|_, known| known.get_header().slot > block.get_header().slot);
        self.wallets.handle_confirmed(executed);
    }

    /// Returns what has changed since the last call.
    pub fn take_change(&mut self) -> TipChange {
        std::mem::take(&mut self.change)
    }
}
