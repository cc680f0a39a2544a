//! The schedule from rules version 2 on: shuffled rotations (S3) and demotion (S4).
//!
//! A Byzantine predecessor can make a leader miss one window, by giving it another last block than everyone else. P4
//! prevents the second miss.

use std::collections::BTreeSet;

use mesa_types::{Slot, ValidatorId};
use rustc_hash::FxHashMap;

use super::Schedule;
use crate::stake::StakeTable;
use crate::window::{Window, get_next_slot, get_window};

/// The first rules version whose blocks' children follow this schedule.
pub(crate) const SHUFFLED_RULES_VERSION: u8 = 2;
/// The number of different orders of the rotation. They repeat.
const SHUFFLE_COUNT: u64 = 16;
/// A demotion starts this many windows after the miss, so the leaders that transactions are forwarded to stay fixed.
const DEMOTION_LAG_WINDOWS: u64 = 8;

/// What one chain has demoted in the epoch of its tip (S4).
#[derive(Clone, Debug)]
pub(crate) struct Demotions {
    /// The chain's first window that followed S3. Earlier misses were other leaders'.
    pub first_window: Window,
    epoch: u64,
    /// The first window that each demoted leader loses.
    demoted_from: FxHashMap<ValidatorId, Window>,
}

impl Demotions {
    /// Lists the leaders that are demoted in `epoch`.
    pub fn list_demoted(&self, epoch: u64) -> Vec<ValidatorId> {
        self.demoted_from.keys().copied().filter(|_| epoch == self.epoch).collect()
    }
}

/// The SplitMix64 output function.
fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let value = (value ^ value >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ value >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ value >> 31
}

/// Concatenates [`SHUFFLE_COUNT`] permutations of `rotation`. No set of validators is then consecutive in every
/// rotation, and no leader always has the same predecessor.
pub(super) fn shuffle_rotation(rotation: &[ValidatorId]) -> Vec<ValidatorId> {
    let shuffle = |shuffle_index: u64| {
        let mut windows: Vec<(u64, ValidatorId)> = (0..).zip(rotation.iter().copied()).collect();
        windows.sort_by_cached_key(|(index, _)| mix_bits(shuffle_index << 32 | index));
        windows.into_iter().map(|(_, validator)| validator)
    };
    (0..SHUFFLE_COUNT).flat_map(shuffle).collect()
}

impl Schedule {
    /// S3.
    pub fn get_shuffled_leader(&self, window: Window) -> ValidatorId {
        self.shuffled[(window % self.shuffled.len() as u64) as usize]
    }

    /// Returns the leader of S3, or its first substitute that `demotions` spares (S4) and that `is_eligible` (S5).
    pub fn select_leader(
        &self,
        window: Window,
        demotions: Option<&Demotions>,
        is_eligible: impl Fn(ValidatorId) -> bool,
    ) -> ValidatorId {
        let demotions = demotions.filter(|demotions| window / self.epoch_length == demotions.epoch);
        let can_lead = |validator: &ValidatorId| {
            let first_window = demotions.and_then(|demotions| demotions.demoted_from.get(validator));
            first_window.is_none_or(|first_window| window < *first_window) && is_eligible(*validator)
        };
        let leader = self.get_shuffled_leader(window);
        let (before, after) =
            self.rotation.split_at((mix_bits(window) % self.rotation.len() as u64) as usize);
        std::iter::once(&leader).chain(after).chain(before).copied().find(can_lead).unwrap_or(leader)
    }

    /// Applies S4 to the chain whose blocks are at `slots`, newest first.
    ///
    /// A leader is demoted for the rest of an epoch when it misses two consecutive windows of its own. The window
    /// before its first one in an epoch is taken to be its first one in the previous epoch, which it certainly led.
    /// The result therefore does not depend on earlier demotions, and a snapshot needs only recent headers. The windows
    /// before `set_start` were another validator set's.
    pub fn compute_demotions(
        &self,
        stakes: &StakeTable,
        first_window: Window,
        set_start: Window,
        mut slots: impl Iterator<Item = Slot>,
    ) -> Demotions {
        let mut child_slot = slots.next().unwrap_or(Slot::GENESIS);
        let epoch = get_window(child_slot) / self.epoch_length;
        let epoch_start = epoch * self.epoch_length;
        let previous_start = epoch_start.saturating_sub(self.epoch_length);
        let lowest_window = previous_start.max(first_window).max(set_start);
        let mut missed = BTreeSet::new();
        while get_window(child_slot) > lowest_window
            && let Some(slot) = slots.next()
        {
            missed.extend(get_window(get_next_slot(slot)).max(lowest_window)..get_window(child_slot));
            child_slot = slot;
        }
        let mut has_missed = vec![false; stakes.get_validator_count()];
        for window in (previous_start..epoch_start).rev() {
            has_missed[self.get_shuffled_leader(window).to_index()] = missed.contains(&window);
        }
        let (mut demoted_from, mut demoted_stake) = (FxHashMap::default(), 0);
        for window in epoch_start..missed.last().map_or(0, |last| last + 1) {
            let (leader, is_missed) = (self.get_shuffled_leader(window), missed.contains(&window));
            let stake = demoted_stake + stakes.get_stake(leader);
            if std::mem::replace(&mut has_missed[leader.to_index()], is_missed)
                && is_missed
                && !demoted_from.contains_key(&leader)
                && !stakes.exceeds_one_third(stake)
            {
                demoted_from.insert(leader, window + DEMOTION_LAG_WINDOWS);
                demoted_stake = stake;
            }
        }
        Demotions { first_window, epoch, demoted_from }
    }
}
