//! Signed blocks of one of `mesa bench`'s workloads.

use std::collections::HashMap;

use mesa_bench::{Workload, WorkloadName};
use mesa_differential::{CHAIN_ID, Chain};
use mesa_testnet::{InitialState, StateLayout, derive_wallet_key};
use mesa_types::{Block, Envelope, MarketId, Resource, Slot, TransactionBody};
use rayon::prelude::*;

#[derive(clap::Args)]
pub struct WorkloadArguments {
    #[arg(long, default_value_t = 3_000_000)]
    wallets: u32,
    #[arg(long, default_value_t = 20_000_000)]
    accounts: u64,
    /// 1,000 for `many-markets` and `national`.
    #[arg(long, default_value_t = 12)]
    markets: u32,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "reference")]
    pub workload: Vec<WorkloadName>,
    /// Transactions per block.
    #[arg(long, value_delimiter = ',', default_value = "1000,8000")]
    pub block_size: Vec<usize>,
    /// Transactions per second, which places the workload's bursts.
    #[arg(long, default_value_t = 400_000)]
    rate: u64,
    /// Blocks per measurement.
    #[arg(long, default_value_t = 100)]
    blocks: usize,
    /// Keep only the market operations of the workload.
    #[arg(long)]
    markets_only: bool,
    /// Keep only the payments of the workload.
    #[arg(long, conflicts_with = "markets_only")]
    payments_only: bool,
    /// Keep only each maker's operations in one market, so that markets share no wallet.
    #[arg(long, requires = "markets_only")]
    disjoint_markets: bool,
}

impl WorkloadArguments {
    fn get_layout(&self) -> StateLayout {
        StateLayout::new_with_markets(self.wallets, self.accounts, self.markets).unwrap()
    }

    pub fn build_genesis(&self) -> Chain {
        Chain::new(0, |tables| {
            *tables = InitialState::Workload(self.get_layout()).build_tables("", 1, u64::MAX)
        })
    }

    /// Builds a chain of blocks that starts at `genesis`.
    pub fn build_blocks(&self, genesis: &Chain, name: WorkloadName, block_size: usize) -> Vec<Block> {
        let (layout, mut nonces) = (self.get_layout(), HashMap::new());
        let operations =
            Workload { name, rate: self.rate, duration_us: u64::MAX, seed: 1 }.generate_operations(layout);
        let bodies = operations.unwrap().filter_map(|operation| {
            let (instruction, cosigners) =
                operation.build_instruction(&layout, mesa_types::Slot::GENESIS).unwrap();
            let own_market = Resource::Market(MarketId(operation.wallet.0 % layout.market_count));
            let (mut is_own_market, mut is_in_market) = (false, false);
            instruction.visit_required_resources(|resource, _| {
                is_own_market |= resource == own_market;
                is_in_market |= matches!(resource, Resource::Market(_));
            });
            if self.markets_only && !instruction.permits_trade_key()
                || self.payments_only && is_in_market
                || self.disjoint_markets && !is_own_market
            {
                return None;
            }
            let (wallet, fee_account) = (operation.wallet, layout.get_fee_account(operation.wallet));
            let nonce = *nonces.entry(wallet).and_modify(|nonce| *nonce += 1).or_insert(0);
            let envelope = Envelope { wallet, nonce, expiry: Slot(u64::MAX).into(), fee: 1, fee_account };
            Some(TransactionBody::new(envelope, cosigners, instruction))
        });
        let entries: Vec<Vec<u8>> = (Vec::from_iter(bodies.take(self.blocks * block_size)).par_iter())
            .map(|body| {
                body.encode_signed(&CHAIN_ID, |wallet, id| {
                    derive_wallet_key(wallet).authorize_transaction(id)
                })
                .1
            })
            .collect();
        let mut tip = Chain { tables: Default::default(), genesis: genesis.genesis.clone(), ..*genesis };
        let blocks = entries.chunks(block_size).map(|entries| {
            let block = tip.build_block(entries);
            (tip.result.block_id, tip.slot, tip.height) =
                (block.get_id(), block.get_header().slot, block.get_header().height);
            block
        });
        blocks.collect()
    }
}
