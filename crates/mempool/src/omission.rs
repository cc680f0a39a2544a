//! Detects a window whose leader omitted entries that it must have received (`docs/lanes.md`).

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashSet;
use foldhash::quality::FixedState;
use mesa_consensus::window::{get_next_slot, is_last_slot};
use mesa_types::block::Entries;
use mesa_types::{Block, BlockHeader, BlockId, Envelope, Hash, Slot, Transaction};

use crate::discard_budget::may_exceed_budget;
use crate::exchange::Exchange;
use crate::mempool::MAX_UNCONFIRMED_FULL_BLOCKS;
use crate::packer::{LaneShare, PRELOADED_ENTRY_COUNT};
use crate::pool::{Pool, PooledBatch};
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
/// The ages from which a minority of the lanes suffices, in several sites and in one. One block more than above exceeds the
/// round trip between any origin and a leader.
const MINORITY_DEFERRED_AGE: Age = Age { block_count: 4, duration: Duration::from_millis(35) };
const LOCAL_MINORITY_DEFERRED_AGE: Age = DEFERRED_AGE;
/// That minority has over this percentage of the stake. Faulty origins can withhold a third of the lanes from a correct
/// leader, so they need several late honest lanes to frame it.
const MIN_OMITTED_STAKE_PERCENT: u128 = 40;
/// No leader that receives batches at most 60 ms late omits an entry of this age.
const OVERDUE_AGE: Age = Age { block_count: 7, duration: Duration::from_millis(65) };
/// Below the 32 unconfirmed blocks at which rule B3 requires an empty one.
const MAX_SAMPLE_COUNT: usize = 16;
/// The number of a lane's oldest batches whose first pending entry may be sampled.
const SAMPLED_BATCH_COUNT: usize = 4;
/// A lane whose oldest pending batch arrived more slots ago has a backlog, of which a leader may hold other parts than we.
const MAX_CURRENT_LANE_AGE_SLOTS: u64 = 2 * Slot::PER_WINDOW;
/// A transfer's cost bound is about this multiple of its length.
const COST_PER_BYTE: u64 = 2;

/// A packable entry near the start of a lane.
struct SampledEntry {
    origin_stake: u64,
    entry: Bytes,
    /// The framed entries from the lane's first pending one through this one, unless the lane has a backlog.
    prefix: Option<Bytes>,
}

impl SampledEntry {
    /// Whether a correct leader packs the entry even into a full block, in the first turn of its lane.
    fn is_within_share(&self, share: LaneShare) -> bool {
        self.prefix.as_ref().filter(|prefix| prefix.len() <= share.byte_count).is_some_and(|prefix| {
            let transactions = Entries::new(prefix).filter_map(|entry| Transaction::decode(entry).ok());
            transactions.map(|transaction| transaction.compute_cost_bound()).sum::<u64>() <= share.cost
        })
    }
}

/// One packable entry per lane, at the arrival of a block.
struct Sample {
    block_id: BlockId,
    payload_bytes: usize,
    arrival_time: Duration,
    /// The stake of the sampled lanes' origins.
    stake: u64,
    /// The entries that have been packable ever since.
    entries: Vec<SampledEntry>,
}

#[derive(Default)]
pub(crate) struct OmissionDetector {
    /// The samples of consecutive blocks, newest first.
    samples: VecDeque<Sample>,
    /// Selects the sampled entries. It is secret, or a censor would pack only those.
    seed: Option<u64>,
}

/// Derives a secret from our key. No block has the signed id, and the signature is never sent.
fn derive_seed(config: &MempoolConfig) -> u64 {
    let signature = config.authenticator.sign_proposal(BlockId(Hash::digest(&[b"omission sample seed"]).0));
    FixedState::default().hash_one(signature.0)
}

/// Returns a random packable entry among the first `max_bytes` that are pending in `batch`, or its first pending entry.
/// It also returns the framed entries from that one on.
fn sample_batch(
    batch: &PooledBatch,
    max_bytes: usize,
    random: u64,
    is_packable: impl Fn(&[u8]) -> bool,
) -> Option<(Bytes, Bytes)> {
    let first = batch.iter_pending().next().filter(|entry| is_packable(batch.get_entry_bytes(entry)))?;
    let start = first.range.start as usize;
    let count =
        batch.iter_pending().take_while(|entry| entry.range.end as usize - start <= max_bytes).count();
    let random_entry = batch.iter_pending().nth(random as usize % count.max(1));
    let entry = random_entry.filter(|entry| is_packable(batch.get_entry_bytes(entry))).unwrap_or(first);
    Some((
        batch.frames.slice_ref(batch.get_entry_bytes(entry)),
        batch.frames.slice(start..entry.range.end as usize),
    ))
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
    Vec::from_iter(tip.iter_entries()).chunks(PRELOADED_ENTRY_COUNT).any(|entries| {
        wallets.preload_wallets(entries.iter().filter_map(|entry| Some(Envelope::peek(entry)?.wallet)));
        for entry in entries {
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
    })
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
            sample.entries.retain(|SampledEntry { entry, .. }| {
                is_packable(entry, wallets, header) && !may_exceed_budget(entry, tip, min_cost_target)
            });
        }
        // A throttled leader's scan of all senders has at least a quarter of the block. Without a throttle, half is a margin.
        let divisor = if min_cost_target < config.block_cost_target { 4 } else { 2 };
        let share = LaneShare::new(
            min_cost_target / divisor,
            config.max_block_bytes / 2,
            config.committee.get_validator_count(),
        );
        let max_bytes = share.byte_count.min((share.cost / COST_PER_BYTE) as usize);
        let hasher = FixedState::with_seed(*self.seed.get_or_insert_with(|| derive_seed(config)));
        let entries = Vec::from_iter(pool.iter_lanes().filter_map(|(origin, lane)| {
            let oldest_batch = lane.iter_batches().find(|batch| batch.iter_pending().next().is_some())?;
            let is_current = oldest_batch.arrival_slot.0 + MAX_CURRENT_LANE_AGE_SLOTS >= header.slot.0;
            lane.iter_batches().take(SAMPLED_BATCH_COUNT).find_map(|batch| {
                // A validator that catches up holds batches that were sent long after `tip`.
                (exchange.get_batch_slot(batch.id?)? <= get_next_slot(header.slot)).then_some(())?;
                let random = hasher.hash_one((tip.get_id(), origin));
                let (entry, prefix) =
                    sample_batch(batch, max_bytes, random, |entry| is_packable(entry, wallets, header))?;
                let prefix = (is_current && batch.id == oldest_batch.id).then_some(prefix);
                Some(SampledEntry { origin_stake: config.committee.get_stake(origin), entry, prefix })
            })
        }));
        self.samples.push_front(Sample {
            block_id: tip.get_id(),
            payload_bytes: tip.get_payload().len(),
            arrival_time: now,
            stake: entries.iter().map(|entry| entry.origin_stake).sum(),
            entries,
        });
        is_last_slot(header.slot).then_some(())?;
        let deferred_ages = match exchange.has_local_quorum() {
            true => [LOCAL_DEFERRED_AGE, LOCAL_MINORITY_DEFERRED_AGE],
            false => [DEFERRED_AGE, MINORITY_DEFERRED_AGE],
        };
        let find_report = |share| {
            let is_overdue = self.has_omitted_lanes([OVERDUE_AGE; 2], share, now, config);
            (is_overdue || self.has_omitted_lanes(deferred_ages, share, now, config))
                .then_some(Action::ReportOmission { block_id: tip.get_id(), is_overdue })
        };
        let report = find_report(None).filter(|_| !self.has_backpressure(header, config))?;
        if is_half_full(tip, wallets, config, min_cost_target) {
            find_report(Some(share))
        } else {
            Some(report)
        }
    }

    /// Whether the lanes with an old entry are most of the sampled ones at the first of `ages`, or a large minority of all
    /// at the second. Either stake proves that one of the origins is honest. With a `share`, only the entries within it count.
    fn has_omitted_lanes(
        &self,
        ages: [Age; 2],
        share: Option<LaneShare>,
        now: Duration,
        config: &MempoolConfig,
    ) -> bool {
        let [majority, minority] = ages.map(|age| {
            let mut samples = self.samples.iter().skip(age.block_count);
            let sample = samples.find(|sample| sample.arrival_time + age.duration <= now)?;
            let entries =
                sample.entries.iter().filter(|entry| share.is_none_or(|share| entry.is_within_share(share)));
            Some((entries.map(|entry| entry.origin_stake).sum::<u64>(), sample.stake))
        });
        let (total_stake, quorum_stake) =
            (config.committee.get_total_stake(), config.committee.get_quorum_stake());
        majority.is_some_and(|(omitted_stake, sampled_stake)| {
            omitted_stake > sampled_stake / 2 && total_stake.saturating_sub(omitted_stake) < quorum_stake
        }) || minority.is_some_and(|(omitted_stake, _)| {
            100 * u128::from(omitted_stake) > MIN_OMITTED_STAKE_PERCENT * u128::from(total_stake)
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
