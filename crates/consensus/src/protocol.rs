//! What all validators derive from the genesis and from the validator sets that followed it.

use std::sync::Arc;
use std::time::Duration;

use mesa_types::block_time::BlockTimeRule;
use mesa_types::validator_set::MIN_DELAY_WINDOWS;
use mesa_types::{BlockHeader, ChainId, Genesis, Hash, SetProof, Slot, ValidatorId, ValidatorSet};

use crate::config::MAX_FULL_MESH_VALIDATORS;
use crate::schedule::Schedule;
use crate::stake::StakeTable;
use crate::window::{Window, get_first_slot, get_window};

/// The confirmation count at which a block becomes the root (L1).
pub const TOWER_DEPTH: u64 = 32;
/// How far a block's timestamp may be from a validator's clock at its arrival (A4).
const CLOCK_TOLERANCE_MS: u64 = 2_000;
/// An overlay relays a block over several hops, so its tolerance is longer by this many window timeouts.
const OVERLAY_TOLERANCE_TIMEOUTS: u64 = 4;

/// One validator set, with its derived tables.
#[derive(Debug)]
struct Membership {
    set: ValidatorSet,
    /// `None` for the genesis set.
    proof: Option<Arc<SetProof>>,
    stakes: StakeTable,
    schedule: Schedule,
}

impl Membership {
    fn new(set: ValidatorSet, proof: Option<Arc<SetProof>>, epoch_length: u64) -> Arc<Self> {
        let stakes = StakeTable::new(&set);
        Arc::new(Self { schedule: Schedule::new(&stakes, epoch_length), set, proof, stakes })
    }
}

/// A network's parameters and its known validator sets.
#[derive(Clone, Debug)]
pub struct Protocol {
    pub(crate) chain_id: ChainId,
    pub(crate) genesis_result_hash: Hash,
    pub(crate) initial_rules_version: u8,
    /// Indexed by set number.
    memberships: Vec<Arc<Membership>>,
    pub(crate) epoch_length: u64,
    pub(crate) slot_duration: Duration,
    pub(crate) window_timeout: Duration,
    pub(crate) max_block_bytes: usize,
    pub(crate) tower_depth: u64,
    pub(crate) min_delay_windows: u64,
    pub(crate) clock_tolerance_ms: u64,
    /// The time of the genesis block, which is that of the predecessor chain's last block, or 0.
    pub(crate) genesis_time_ms: u64,
    pub(crate) median_rule: BlockTimeRule,
    /// Below rules version 5, a longer gap between timestamps is an outage (P7).
    pub(crate) max_timestamp_gap_ms: u64,
}

impl Protocol {
    /// Derives the parameters from a validated `genesis`.
    pub fn new(genesis: &Genesis) -> Self {
        let epoch_length = genesis.epoch_length_windows;
        let is_overlay = genesis.validators.len() > MAX_FULL_MESH_VALIDATORS;
        let relay_time_ms =
            if is_overlay { OVERLAY_TOLERANCE_TIMEOUTS * genesis.window_timeout_ms } else { 0 };
        let median_rule = BlockTimeRule::new(genesis);
        // Each dead leader costs an overlay a whole timeout, so a gap must outlast the empty blocks that it causes.
        let gap_slot_count = if is_overlay { median_rule.window / 2 } else { 2 };
        Self {
            chain_id: genesis.compute_chain_id(),
            genesis_result_hash: genesis.compute_result().compute_hash(),
            initial_rules_version: genesis.get_initial_rules_version(),
            memberships: vec![Membership::new(ValidatorSet::from_genesis(genesis), None, epoch_length)],
            epoch_length,
            slot_duration: Duration::from_millis(genesis.slot_duration_ms),
            window_timeout: Duration::from_millis(genesis.window_timeout_ms),
            max_block_bytes: genesis.max_block_bytes as usize,
            tower_depth: TOWER_DEPTH,
            min_delay_windows: MIN_DELAY_WINDOWS.into(),
            clock_tolerance_ms: CLOCK_TOLERANCE_MS + relay_time_ms,
            genesis_time_ms: genesis.predecessor.as_ref().map_or(0, |predecessor| predecessor.block_time_ms),
            median_rule,
            max_timestamp_gap_ms: CLOCK_TOLERANCE_MS + gap_slot_count * genesis.slot_duration_ms,
        }
    }

    /// Appends the sets of the verified `proofs`.
    ///
    /// # Panics
    /// Unless their numbers follow the latest set's.
    pub fn with_proofs(mut self, proofs: impl IntoIterator<Item = Arc<SetProof>>) -> Self {
        for proof in proofs {
            assert_eq!(proof.set.number as usize, self.memberships.len(), "set numbers must be consecutive");
            self.memberships.push(Membership::new(proof.set.clone(), Some(proof), self.epoch_length));
        }
        self
    }

    /// Appends `sets`, whose numbers follow the latest set's, without their proofs.
    pub(crate) fn with_trusted_sets(mut self, sets: &[ValidatorSet]) -> Self {
        self.memberships.extend(sets.iter().map(|set| Membership::new(set.clone(), None, self.epoch_length)));
        self
    }

    /// Replaces the shared `protocol` with a copy that has the set of `proof`, on the terms of [`Protocol::with_proofs`].
    pub fn append_proof(protocol: &mut Arc<Self>, proof: &Arc<SetProof>) {
        *protocol = Arc::new(Self::clone(protocol).with_proofs([proof.clone()]));
    }

    /// Replaces [`TOWER_DEPTH`], so that a small model reaches finalization.
    #[cfg(feature = "fault-injection")]
    pub fn with_tower_depth(self, tower_depth: u64) -> Self {
        Self { tower_depth, ..self }
    }

    /// Replaces [`MIN_DELAY_WINDOWS`], so that a small model reaches another set.
    #[cfg(feature = "fault-injection")]
    pub fn with_min_delay(self, min_delay_windows: u64) -> Self {
        Self { min_delay_windows, ..self }
    }

    /// Returns the chain id.
    pub fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    /// Returns how far the time of a block with transactions may be from a correct clock at its arrival (A4).
    pub fn get_clock_tolerance(&self) -> Duration {
        Duration::from_millis(self.clock_tolerance_ms)
    }

    fn get_membership(&self, window: Window) -> &Membership {
        let successors = &self.memberships[1..];
        &self.memberships[successors.partition_point(|next| get_window(next.set.start_slot) <= window)]
    }

    /// Returns the last known set that starts at or before `window`.
    pub fn get_set(&self, window: Window) -> &ValidatorSet {
        &self.get_membership(window).set
    }

    /// Returns the last known set, which may not have started. It has the most rows.
    pub fn get_latest_set(&self) -> &ValidatorSet {
        self.get_set(Window::MAX)
    }

    /// Whether the set of `window` has two known successors. It has then ended, and other keys may hold its ids.
    pub(crate) fn is_set_superseded(&self, window: Window) -> bool {
        self.get_set(window).number + 1 < self.get_latest_set().number
    }

    /// Returns the stakes of [`Protocol::get_set`].
    pub fn get_stakes(&self, window: Window) -> &StakeTable {
        &self.get_membership(window).stakes
    }

    pub(crate) fn get_schedule(&self, window: Window) -> &Schedule {
        &self.get_membership(window).schedule
    }

    /// Iterates over the known sets, from the genesis set.
    pub fn iter_sets(&self) -> impl Iterator<Item = &ValidatorSet> {
        self.memberships.iter().map(|membership| &membership.set)
    }

    /// Returns the proof of the set `number`, if that is a known successor of the genesis set.
    pub fn get_set_proof(&self, number: u32) -> Option<&Arc<SetProof>> {
        self.memberships.get(number as usize)?.proof.as_ref()
    }

    pub(crate) fn get_epoch(&self, slot: Slot) -> u64 {
        get_window(slot) / self.epoch_length
    }

    /// Returns the leader of `window` in the base schedule of rules version 1 (S1).
    pub fn get_base_leader(&self, window: Window) -> ValidatorId {
        self.get_schedule(window).get_base_leader(window)
    }

    /// Returns the leader of `window` in the base schedule from rules version 2 on (S3).
    pub fn get_shuffled_leader(&self, window: Window) -> ValidatorId {
        self.get_schedule(window).get_shuffled_leader(window)
    }

    /// Whether `validator` leads `window` in the base schedule of some rules version.
    pub fn is_base_leader(&self, window: Window, validator: ValidatorId) -> bool {
        validator == self.get_base_leader(window) || validator == self.get_shuffled_leader(window)
    }

    /// Returns the lowest slot that the schedule of any descendant of a block at `slot` reads.
    pub(crate) fn get_first_relevant_slot(&self, slot: Slot) -> Slot {
        get_first_slot(self.get_epoch(slot).saturating_sub(2) * self.epoch_length)
    }

    /// Whether the schedule above `base_slot` reads the parent of the block at `slot`, which bounds the missed windows
    /// before that block. A running validator and a snapshot retain ancestors by this one condition.
    pub(crate) fn needs_parent(&self, slot: Slot, base_slot: Slot) -> bool {
        slot > self.get_first_relevant_slot(base_slot)
    }

    /// Whether `headers` (a finalized block, then its parent, and so on) must be extended with the next older
    /// header to serve as [`Restore::headers`](crate::Restore::headers). They reach back to the start of the second epoch
    /// before the block's own (S2) and to the block's root (S1): under three epochs unless finalization was stalled.
    pub fn needs_older_header(&self, headers: &[BlockHeader]) -> bool {
        let (Some(base), Some(oldest)) = (headers.first(), headers.last()) else { return false };
        if oldest.height <= 1 {
            return false;
        }
        let confirmed_index = headers.iter().position(|header| header.parent_id == base.confirmed_id);
        let has_root = confirmed_index.is_some_and(|index| (headers.len() - index) as u64 > self.tower_depth);
        !has_root || self.needs_parent(oldest.slot, base.slot)
    }
}
