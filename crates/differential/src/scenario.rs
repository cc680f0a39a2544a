//! A random history of blocks, forks, finalizations and restarts.

use std::collections::HashMap;

use mesa_executor::Strategy;
use mesa_types::block::FIRST_RULES_VERSION;
use mesa_types::state::StateTables;
use mesa_types::{Code, ExecutedBlock, RuleSet};
use rand::RngCore;

use crate::{Chain, ExecutorPair, Generator, Profile, START_TIME_MS, make_assets_freezable};

/// How many entries ended with each code.
pub type CodeCounts = HashMap<Code, u64>;

/// The parameters of a random history.
#[derive(Clone, Copy)]
pub struct Scenario {
    /// The shape of its blocks.
    pub profile: Profile,
    /// The number of executed blocks, abandoned ones included.
    pub block_count: usize,
    /// Blocks below this height have rules version 1. Each later version follows, and the latest one starts after a quarter of the blocks.
    pub activation_height: u64,
    /// Changes the genesis of [`Chain::new`].
    pub configure_genesis: fn(&mut StateTables),
}

impl Scenario {
    /// Runs the history on both executors, and panics on any difference.
    pub fn run_history(self, random: &mut impl RngCore) -> CodeCounts {
        self.run_observed_history(random, |_| {})
    }

    /// Like [`Self::run_history`], and passes each block to `observe_block`.
    pub fn run_observed_history(
        self,
        random: &mut impl RngCore,
        mut observe_block: impl FnMut(&ExecutedBlock),
    ) -> CodeCounts {
        let Self { profile, block_count, activation_height, configure_genesis } = self;
        let genesis = Chain::new(profile.wallet_count, |tables| {
            tables.global.block_cost_limit = profile.block_cost_limit;
            make_assets_freezable(tables);
            configure_genesis(tables);
        });
        let mut pair = ExecutorPair::new(genesis.clone(), profile.signing);
        // The finalized block and some of its descendants, each a possible fork point.
        let mut ancestors = vec![genesis];
        let mut code_counts = CodeCounts::new();
        for _ in 0..block_count {
            pair.chain.rules_version = match (pair.chain.height + 1).checked_sub(activation_height) {
                None => FIRST_RULES_VERSION,
                Some(age) => {
                    (2 + 20 * age / block_count.max(1) as u64).min(RuleSet::MAX_VERSION.into()) as u8
                }
            };
            if pair.chain.rules_version >= 7 {
                // A block can repeat its parent's time, or follow an outage.
                let step_ms = if random.next_u32().is_multiple_of(64) {
                    25_000
                } else {
                    [0, 1, 10, 10, 10, 10, 20, 30][random.next_u32() as usize % 8]
                };
                pair.chain.time_ms = pair.chain.time_ms.max(START_TIME_MS) + step_ms;
            }
            let entry_count = random.next_u32() as usize % (profile.max_entry_count + 1);
            let entries = Generator::new(random, profile, &pair.chain).generate_entries(entry_count);
            let strategy = [Strategy::Parallel, Strategy::Serial, Strategy::Parallel, Strategy::Auto];
            let executed = pair
                .execute_block(pair.chain.build_block(&entries), strategy[random.next_u32() as usize % 4]);
            observe_block(&executed);
            for receipt in executed.receipts.iter().take(entry_count) {
                *code_counts.entry(receipt.get_code()).or_default() += 1;
            }
            let index = random.next_u32() as usize % ancestors.len();
            match random.next_u32() % 64 {
                0..16 => ancestors.push(pair.chain.clone()),
                16..22 => {
                    ancestors.truncate(index + 1);
                    pair.roll_back_to(ancestors[index].clone());
                }
                22..38 => {
                    pair.finalize_block(&ancestors[index]);
                    ancestors.drain(..index);
                }
                38..42 => pair.chain.slot.0 += u64::from(random.next_u32() % 8),
                42 => {
                    pair.restart_executors();
                    ancestors = vec![pair.chain.clone()];
                }
                // Skips to just before the start of a pending validator set.
                43..49 => {
                    if let Some(governance) = &pair.chain.tables.governance {
                        pair.chain.slot.0 =
                            pair.chain.slot.0.max(governance.set.start_slot.0.saturating_sub(2));
                    }
                }
                _ => {}
            }
        }
        pair.restart_executors();
        code_counts
    }
}
