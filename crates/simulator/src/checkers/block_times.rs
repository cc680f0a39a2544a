//! From rules version 5, a confirmed block's time never falls, and is within the tolerance of a moment between the
//! block's first arrival and its first confirmation. Only an empty block may repeat an older time.

use std::time::Duration;

use mesa_consensus::Protocol;
use mesa_replica::{Commit, Effect};
use mesa_types::block_time::BlockTimeRule;
use mesa_types::{Block, BlockId, Genesis};
use rustc_hash::FxHashMap;

use super::Violation;
use crate::simulation::Simulation;
use crate::system_clocks::get_true_time_ms;

pub(crate) struct BlockTimes {
    median_rule: BlockTimeRule,
    max_error_ms: u64,
    /// The true time at which an honest validator first stored each unconfirmed block.
    arrival_times: FxHashMap<BlockId, u64>,
    /// The timestamps of the confirmed blocks, from height 1, and the last block's time unless it is a median.
    timestamps: Vec<u64>,
    last_time_ms: Option<u64>,
}

impl BlockTimes {
    pub fn new(genesis: &Genesis, protocol: &Protocol) -> Self {
        Self {
            median_rule: BlockTimeRule::new(genesis),
            max_error_ms: protocol.get_clock_tolerance().as_millis() as u64,
            arrival_times: FxHashMap::default(),
            timestamps: Vec::new(),
            last_time_ms: Some(0),
        }
    }

    pub fn check_effect(&mut self, now: Duration, effect: &Effect) -> Result<(), Violation> {
        let is_unconfirmed = |block: &Block| block.get_header().height > self.timestamps.len() as u64;
        match effect {
            Effect::BlockStored(block) if is_unconfirmed(block) => {
                self.arrival_times.entry(block.get_id()).or_insert(get_true_time_ms(now));
                Ok(())
            }
            Effect::Commit(Commit::Confirmed(executed, _)) if is_unconfirmed(&executed.block) => {
                self.check_confirmed(get_true_time_ms(now), &executed.block)
            }
            _ => Ok(()),
        }
    }

    fn check_confirmed(&mut self, now_ms: u64, block: &Block) -> Result<(), Violation> {
        let header = block.get_header();
        let arrival_time_ms = self.arrival_times.remove(&block.get_id()).unwrap_or(now_ms);
        if let Some(time_ms) = header.get_time_ms() {
            let parent_time_ms = self.last_time_ms.unwrap_or_else(|| {
                let first_height = self.median_rule.list_input_heights(header.height - 1).start;
                self.median_rule.compute_time(&self.timestamps[first_height as usize - 1..])
            });
            let expected =
                parent_time_ms.max(arrival_time_ms - self.max_error_ms)..=now_ms + self.max_error_ms;
            let is_empty_repetition = time_ms == parent_time_ms && block.get_payload().is_empty();
            if !expected.contains(&time_ms) && !is_empty_repetition {
                return Err(Violation::BlockTime { height: header.height, time_ms, expected });
            }
        }
        self.timestamps.push(header.timestamp_ms);
        self.last_time_ms = header.get_time_ms();
        Ok(())
    }
}

impl Simulation {
    /// Widens the checked bound on block times by `error_ms`, the error of the clocks that count as correct.
    pub fn tolerate_clock_error(&mut self, error_ms: u64) {
        self.block_times.max_error_ms += error_ms;
    }
}
