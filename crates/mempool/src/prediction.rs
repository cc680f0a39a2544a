//! Predicts nonces at a chain tip from the envelopes in its unconfirmed blocks.

use foldhash::HashMap;
use mesa_types::{Block, BlockId, Envelope, WalletId};

/// The maximum number of retained blocks. Rule B3 leaves blocks beyond 32 unconfirmed ones empty.
const MAX_BLOCK_COUNT: usize = 256;

/// The known blocks above the confirmed one, on any fork.
#[derive(Default)]
pub struct UnconfirmedChain {
    blocks: HashMap<BlockId, Block>,
}

impl UnconfirmedChain {
    /// Adds `block`, evicting the lowest block at capacity.
    pub fn insert(&mut self, block: Block) {
        if self.blocks.len() >= MAX_BLOCK_COUNT
            && let Some(lowest) =
                self.blocks.values().min_by_key(|known| known.get_header().slot).map(Block::get_id)
        {
            self.blocks.remove(&lowest);
        }
        self.blocks.insert(block.get_id(), block);
    }

    /// Drops the blocks at or below the slot of `confirmed`.
    pub fn handle_confirmed(&mut self, confirmed: &Block) {
        self.blocks.retain(|_, block| block.get_header().slot > confirmed.get_header().slot);
    }

    /// Lists `tip` and its unconfirmed ancestors, oldest first.
    pub fn list_ancestors(&self, tip: BlockId) -> Vec<Block> {
        let ancestors = std::iter::successors(self.blocks.get(&tip), |block| {
            self.blocks.get(&block.get_header().parent_id)
        });
        let mut blocks: Vec<Block> = ancestors.cloned().collect();
        blocks.reverse();
        blocks
    }
}

/// Each wallet's latest run of consecutive nonces in a sequence of unconfirmed blocks.
#[derive(Default)]
pub struct NoncePrediction {
    runs: HashMap<WalletId, std::ops::Range<u64>>,
}

impl NoncePrediction {
    /// Records the transactions in `blocks`, oldest first, of the wallets that `is_relevant` selects.
    pub fn record_blocks(&mut self, blocks: &[Block], is_relevant: impl Fn(WalletId) -> bool) {
        for envelope in blocks.iter().flat_map(Block::iter_entries).filter_map(Envelope::peek) {
            if is_relevant(envelope.wallet) {
                self.record_nonce(envelope.wallet, envelope.nonce);
            }
        }
    }

    /// Returns the number of wallets that have a run.
    pub fn get_wallet_count(&self) -> usize {
        self.runs.len()
    }

    /// Forgets every run and keeps the allocation.
    pub fn clear(&mut self) {
        self.runs.clear();
    }

    /// Records that a transaction with `nonce` follows the ones seen so far.
    pub fn record_nonce(&mut self, wallet: WalletId, nonce: u64) {
        let run = self.runs.entry(wallet).or_insert(nonce..nonce);
        if run.end != nonce {
            run.start = nonce;
        }
        run.end = nonce.saturating_add(1);
    }

    /// Returns the wallet's next nonce. A run that starts above `confirmed_nonce` follows a rejected
    /// transaction, so it is rejected too and does not count.
    pub fn predict_nonce(&self, wallet: WalletId, confirmed_nonce: u64) -> u64 {
        self.runs
            .get(&wallet)
            .filter(|run| run.contains(&confirmed_nonce))
            .map_or(confirmed_nonce, |run| run.end)
    }
}
