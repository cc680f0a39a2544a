//! Decides when this validator verifies only its assigned signatures (`docs/guard.md`).
//!
//! The decision is local, because verifying more signatures is always safe.
//!
//! Once four blocks await their signature checks, a validator compares `min_divided_signatures` with the rate that the
//! blocks' timestamps show, until the guard's queue is empty. That shortens its catch-up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mesa_auditor::{Governance, ValidatorSet};
use mesa_types::transaction::Authorization;
use mesa_types::{Block, BlockId, Transaction};

/// The reference load has about 830 signatures per 16 ms, and both verifiers check all of them.
pub const DEFAULT_MIN_DIVIDED_SIGNATURES: usize = 1_000;
/// The arrival rate is measured over this many intervals of 16 ms.
const INTERVALS_PER_WINDOW: usize = 16;
const RATE_WINDOW: Duration = Duration::from_millis(16 * INTERVALS_PER_WINDOW as u64);
/// Without arrivals, a block counts as this many intervals, because a leader handover delays it.
const INTERVALS_PER_BLOCK: usize = 2;

/// The most blocks between a block and the ancestor whose validator set divides its checks, by the specification.
const MAX_ANCESTOR_DISTANCE: usize = 32;

/// The settings of [`Guard::divide_signature_checks`](crate::Guard::divide_signature_checks).
#[derive(Clone, Debug)]
pub struct DivisionConfig {
    /// The stakes of the genesis validators. Later sets are read from the state.
    pub stakes: Vec<u64>,
    /// This validator's id, which an earlier set may lack.
    pub validator_index: usize,
    /// The checks are divided while this many signatures arrive per 16 ms. While none arrives, as in a replay,
    /// they are divided in a block with twice as many.
    pub min_signature_count: usize,
    /// A block that this validator vetoed before its restart. It is verified completely, so that the halt ends only
    /// if both verifiers now agree on it.
    pub vetoed_block_id: Option<BlockId>,
}

impl DivisionConfig {
    pub(crate) fn applies_at(&self, rate: ArrivalRate, now: Instant) -> bool {
        let signature_count = rate.signature_count.max(rate.previous_signature_count);
        !rate.is_idle(now) && signature_count.div_ceil(INTERVALS_PER_WINDOW) >= self.min_signature_count
    }
}

pub(crate) fn count_signatures(block: &Block) -> usize {
    block.iter_entries().map(count_entry_signatures).sum()
}

/// A malformed entry counts as one signature.
pub(crate) fn count_entry_signatures(entry: &[u8]) -> usize {
    if entry.len() < 2 * size_of::<Authorization>() {
        return 1;
    }
    Transaction::decode(entry).map_or(1, |transaction| transaction.authorizations.len())
}

/// Counts the signatures that arrived in the current window and in the one before it.
#[derive(Clone, Copy, Default)]
pub(crate) struct ArrivalRate {
    window_start_time: Option<Instant>,
    signature_count: usize,
    previous_signature_count: usize,
}

impl ArrivalRate {
    pub(crate) fn record_signatures(&mut self, signature_count: usize, now: Instant) {
        if self.window_start_time.is_none_or(|time| now >= time + RATE_WINDOW) {
            let previous_signature_count = if self.is_idle(now) { 0 } else { self.signature_count };
            *self = Self { window_start_time: Some(now), signature_count: 0, previous_signature_count };
        }
        self.signature_count += signature_count;
    }

    pub(crate) fn is_idle(&self, now: Instant) -> bool {
        self.window_start_time.is_none_or(|time| now >= time + 2 * RATE_WINDOW)
    }
}

/// Measures the chain's load by the timestamps of its blocks, however fast they are replayed.
#[derive(Default)]
pub(crate) struct ChainRate {
    window_start_ms: u64,
    signature_count: usize,
    /// The signatures per 16 ms of the last complete window.
    interval_signature_count: usize,
}

impl ChainRate {
    pub(crate) fn record_block(&mut self, block: &Block) {
        self.record_signatures(count_signatures(block), block.get_header().timestamp_ms);
    }

    fn record_signatures(&mut self, signature_count: usize, timestamp_ms: u64) {
        self.signature_count += signature_count;
        let elapsed_ms = timestamp_ms.abs_diff(self.window_start_ms);
        if Duration::from_millis(elapsed_ms) >= RATE_WINDOW {
            let interval_signature_count = self.signature_count * 16 / elapsed_ms as usize;
            *self = Self { window_start_ms: timestamp_ms, signature_count: 0, interval_signature_count };
        }
    }
}

/// Each executor's assignment, computed by its own code.
pub(crate) struct Division {
    pub(crate) primary: mesa_crypto::SignatureAssignment,
    pub(crate) auditor: mesa_auditor::SignatureAssignment,
    config: Arc<DivisionConfig>,
    /// `None` without a governance record.
    set: Option<Arc<ValidatorSet>>,
}

/// Selects the division of a block by the validator set after a recent ancestor.
#[derive(Default)]
pub(crate) struct DivisionSelector {
    config: Option<Arc<DivisionConfig>>,
    /// The last blocks that the auditor executed, on any fork, newest first.
    recent_sets: VecDeque<(BlockId, Option<Arc<ValidatorSet>>)>,
    last_division: Option<Arc<Division>>,
}

impl DivisionSelector {
    pub(crate) fn set_config(&mut self, config: Arc<DivisionConfig>) {
        (self.config, self.last_division) = (Some(config), None);
    }

    pub(crate) fn record_block(&mut self, block_id: BlockId, governance: Option<&Governance>) {
        self.recent_sets.push_front((block_id, governance.map(|governance| governance.set.clone())));
        self.recent_sets.truncate(MAX_ANCESTOR_DISTANCE);
    }

    /// Returns `None` if every signature of `block` must be verified. `pending_blocks` are not recorded yet.
    pub(crate) fn select_division(
        &mut self,
        block: &Block,
        pending_blocks: &[&Block],
    ) -> Option<Arc<Division>> {
        let find_parent_id = |id: &BlockId| {
            Some(pending_blocks.iter().find(|pending| pending.get_id() == *id)?.get_header().parent_id)
        };
        let (_, set) = std::iter::successors(Some(block.get_header().parent_id), find_parent_id)
            .take(MAX_ANCESTOR_DISTANCE)
            .find_map(|id| self.recent_sets.iter().find(|(recent_id, _)| *recent_id == id))?;
        if self.last_division.as_ref().is_none_or(|division| division.set != *set) {
            self.last_division = Division::new(self.config.clone()?, set.clone()).map(Arc::new);
        }
        let has_started = set.as_ref().is_none_or(|set| set.start_slot <= block.get_header().slot.0);
        self.last_division.clone().filter(|_| has_started)
    }
}

impl Division {
    /// Returns `None` if this validator has no stake.
    fn new(config: Arc<DivisionConfig>, set: Option<Arc<ValidatorSet>>) -> Option<Self> {
        let stakes = match &set {
            Some(set) => set.members.iter().map(|member| member.stake).collect(),
            None => config.stakes.clone(),
        };
        (*stakes.get(config.validator_index)? > 0).then(|| Self {
            primary: mesa_crypto::SignatureAssignment::new(&stakes, config.validator_index),
            auditor: mesa_auditor::SignatureAssignment::new(&stakes, config.validator_index),
            config,
            set,
        })
    }

    pub(crate) fn is_vetoed(&self, block: &Block) -> bool {
        self.config.vetoed_block_id == Some(block.get_id())
    }

    pub(crate) fn applies_to_backlog(&self, rate: &ChainRate) -> bool {
        rate.interval_signature_count >= self.config.min_signature_count
    }

    pub(crate) fn applies_to(&self, block: &Block, rate: ArrivalRate, now: Instant) -> bool {
        match rate.is_idle(now) {
            true => count_signatures(block).div_ceil(INTERVALS_PER_BLOCK) >= self.config.min_signature_count,
            false => self.config.applies_at(rate, now),
        }
    }
}

#[cfg(test)]
mod tests {
    use mesa_differential::Chain;
    use mesa_types::*;

    use super::*;

    #[test]
    fn a_backlog_is_divided_only_above_the_reference_load() {
        let config = DivisionConfig {
            stakes: vec![1; 40],
            validator_index: 0,
            min_signature_count: DEFAULT_MIN_DIVIDED_SIGNATURES,
            vetoed_block_id: None,
        };
        let division = Division::new(Arc::new(config), None).unwrap();
        let (mut rate, mut timestamp_ms) = (ChainRate::default(), 0);
        for (entries_per_ms, is_divided) in [(50, false), (60, false), (65, true), (100, true), (50, false)] {
            for _ in 0..60 {
                timestamp_ms += 10;
                rate.record_signatures(10 * entries_per_ms, timestamp_ms);
            }
            assert_eq!(division.applies_to_backlog(&rate), is_divided, "{entries_per_ms} entries per ms");
        }
    }

    #[test]
    fn each_signer_of_an_entry_counts() {
        let envelope = Envelope::peek(&[1; 64]).unwrap();
        let authorization = Authorization { public_key: PublicKey::ZERO, signature: Signature::ZERO };
        for cosigner_count in [0, 1, 16] {
            let cosigners = ShortList::try_from_iter((0..cosigner_count).map(WalletId)).unwrap();
            let body = TransactionBody::new(envelope, cosigners, Instruction::Noop);
            let (_, entry) = body.encode_signed(&ChainId::ZERO, |_, _| authorization);
            assert_eq!(count_entry_signatures(&entry), 1 + cosigner_count as usize);
        }
    }

    #[test]
    fn the_arrival_rate_decides_and_the_block_size_only_without_arrivals() {
        let config = Arc::new(DivisionConfig {
            stakes: vec![1; 40],
            validator_index: 0,
            min_signature_count: DEFAULT_MIN_DIVIDED_SIGNATURES,
            vetoed_block_id: None,
        });
        let division = Division::new(config, None).unwrap();
        let blocks = [100, 5_000].map(|count| Chain::new(1, |_| {}).build_block(&vec![vec![0; 150]; count]));
        let (mut rate, mut now) = (ArrivalRate::default(), Instant::now());
        for (entries_per_ms, is_divided) in [(50, false), (60, false), (65, true), (500, true), (50, false)] {
            for elapsed_ms in 0..1_000 {
                now += Duration::from_millis(1);
                rate.record_signatures(entries_per_ms, now);
                let actual = blocks.each_ref().map(|block| division.applies_to(block, rate, now));
                assert!(elapsed_ms < 512 || actual == [is_divided; 2], "{entries_per_ms} entries per ms");
            }
        }
        assert_eq!(
            blocks.map(|block| division.applies_to(&block, rate, now + 2 * RATE_WINDOW)),
            [false, true]
        );
    }
}
