//! Detects a window whose leader omitted entries that it must have received (`docs/lanes.md`).

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashSet;
use mesa_consensus::window::{get_next_slot, is_last_slot};
use mesa_types::{Block, BlockHeader, BlockId, Slot, Transaction};

use crate::discard_budget::may_exceed_budget;
use crate::exchange::Exchange;
use crate::mempool::MAX_UNCONFIRMED_FULL_BLOCKS;
use crate::pool::Pool;
use crate::wallet_table::Validity;
use crate::{Action, MempoolConfig, WalletTable};

/// For how long an entry has been packable. The time counts too, because a faulty leader can send its blocks early.
#[derive(Clone, Copy)]
struct Age {
    block_count: usize,
    duration: Duration,
}

/// A leader has deferred an entry that was packable from its first block to its last. It censors, or receives batches late.
const DEFERRED_AGE: Age = Age { block_count: 3, duration: Duration::from_millis(25) };
/// The same within one site, whose round trip is under a slot. At a light load, the first block's sample often has too
/// few lanes for a report.
const LOCAL_DEFERRED_AGE: Age = Age { block_count: 2, duration: Duration::from_millis(15) };
/// No leader that receives batches at most 60 ms late omits an entry of this age.
const OVERDUE_AGE: Age = Age { block_count: 7, duration: Duration::from_millis(65) };
/// Below the 32 unconfirmed blocks at which rule B3 requires an empty one.
const MAX_SAMPLE_COUNT: usize = 16;
/// The number of a lane's oldest batches whose first pending entry may be sampled.
const SAMPLED_BATCH_COUNT: usize = 4;

/// One packable entry per lane, at the arrival of a block.
struct Sample {
    block_id: BlockId,
    payload_bytes: usize,
    arrival_time: Duration,
    /// The stake of the sampled lanes' origins.
    stake: u64,
    /// The entries that have been packable ever since, each with its origin's stake.
    entries: Vec<(u64, Bytes)>,
}

#[derive(Default)]
pub(crate) struct OmissionDetector {
    /// The samples of consecutive blocks, newest first.
    samples: VecDeque<Sample>,
}

/// Whether every leader that has `entry` may pack it after `tip`.
fn is_packable(entry: &[u8], wallets: &WalletTable, tip: &BlockHeader) -> bool {
    Transaction::decode(entry).is_ok_and(|transaction| {
        let (sequence, nonce) = (transaction.get_sequence(), transaction.body.envelope.nonce);
        let sender = wallets.identify_sender(sequence, entry);
        nonce == wallets.predict_nonce(sequence)
            && nonce < wallets.get_nonce_limit(sequence, sender)
            && !wallets.has_unpaid_fee(sender)
            && wallets.check_transaction(&transaction, tip.get_clock(), tip.rules_version)
                == Validity::Executed
    })
}

/// Whether the entries of `tip` that consume a nonce use half of `cost_target` or of a block's length.
fn is_half_full(tip: &Block, wallets: &WalletTable, config: &MempoolConfig, cost_target: u64) -> bool {
    let (mut nonces, mut cost, mut byte_count) = (HashSet::default(), 0, 0);
    for entry in tip.iter_entries() {
        let Ok(transaction) = Transaction::decode(entry) else { continue };
        let (sequence, nonce) = (transaction.get_sequence(), transaction.body.envelope.nonce);
        if (wallets.get_nonce(sequence)..wallets.predict_nonce(sequence)).contains(&nonce)
            && nonces.insert((sequence, nonce))
        {
            cost += transaction.compute_cost_bound();
            byte_count += entry.len();
        }
    }
    cost >= cost_target / 2 || byte_count >= config.max_block_bytes / 2
}

impl OmissionDetector {
    /// Samples the lanes if `tip`, the last block that `wallets` covers, is new. Returns the report if it ends a window
    /// that deferred entries. No correct leader has a lower target than `min_cost_target`.
    pub fn check_tip(
        &mut self,
        now: Duration,
        tip: &Block,
        pool: &Pool,
        wallets: &WalletTable,
        exchange: &Exchange,
        min_cost_target: u64,
    ) -> Option<Action> {
        let (header, config) = (tip.get_header(), &exchange.config);
        match self.samples.front().map(|sample| sample.block_id) {
            Some(block_id) if block_id == tip.get_id() => return None,
            Some(block_id) if block_id == header.parent_id => self.samples.truncate(MAX_SAMPLE_COUNT - 1),
            _ => self.samples.clear(),
        }
        for sample in &mut self.samples {
            sample.entries.retain(|(_, entry)| {
                is_packable(entry, wallets, header) && !may_exceed_budget(entry, tip, min_cost_target)
            });
        }
        let entries = Vec::from_iter(pool.iter_lanes().filter_map(|(origin, lane)| {
            lane.iter_batches().take(SAMPLED_BATCH_COUNT).find_map(|batch| {
                let entry = batch.get_entry_bytes(batch.iter_pending().next()?);
                // A validator that catches up holds batches that were sent long after `tip`.
                (exchange.get_batch_slot(batch.id?)? <= get_next_slot(header.slot)
                    && is_packable(entry, wallets, header))
                .then(|| (config.committee.get_stake(origin), batch.frames.slice_ref(entry)))
            })
        }));
        self.samples.push_front(Sample {
            block_id: tip.get_id(),
            payload_bytes: tip.get_payload().len(),
            arrival_time: now,
            stake: entries.iter().map(|(stake, _)| stake).sum(),
            entries,
        });
        is_last_slot(header.slot).then_some(())?;
        let is_overdue = self.has_omitted_lanes(OVERDUE_AGE, now, config);
        let deferred_age = if exchange.has_local_quorum() { LOCAL_DEFERRED_AGE } else { DEFERRED_AGE };
        let is_reported = (is_overdue || self.has_omitted_lanes(deferred_age, now, config))
            && !self.has_backpressure(header, config)
            && !is_half_full(tip, wallets, config, min_cost_target);
        is_reported.then_some(Action::ReportOmission { block_id: tip.get_id(), is_overdue })
    }

    /// Whether most sampled lanes have an entry of `age`, and their stake proves that one of the origins is honest.
    fn has_omitted_lanes(&self, age: Age, now: Duration, config: &MempoolConfig) -> bool {
        let mut samples = self.samples.iter().skip(age.block_count);
        samples.find(|sample| sample.arrival_time + age.duration <= now).is_some_and(|sample| {
            let omitted_stake: u64 = sample.entries.iter().map(|(stake, _)| stake).sum();
            omitted_stake > sample.stake / 2
                && config.committee.get_total_stake().saturating_sub(omitted_stake)
                    < config.committee.get_quorum_stake()
        })
    }

    /// Whether the unconfirmed blocks of earlier windows may have limited the payload of `tip`.
    fn has_backpressure(&self, tip: &BlockHeader, config: &MempoolConfig) -> bool {
        self.samples.iter().position(|sample| sample.block_id == tip.confirmed_id).is_none_or(|depth| {
            let earlier_samples = self.samples.range(..depth).skip(Slot::PER_WINDOW as usize);
            earlier_samples.map(|sample| sample.payload_bytes).sum::<usize>()
                >= MAX_UNCONFIRMED_FULL_BLOCKS / 2 * config.estimate_full_block_bytes()
        })
    }
}
