//! The reputation rule of rules version 1 (S2). Stored version 1 blocks are replayed under it.

use std::collections::BTreeMap;

use mesa_types::ValidatorId;
use rustc_hash::FxHashSet;

use super::Schedule;
use crate::stake::{StakeTable, Tally};
use crate::window::Window;

/// The leaders that one epoch of one chain excludes (S2).
#[derive(Clone, Debug, Default)]
pub(crate) struct Exclusions {
    pub excluded: FxHashSet<ValidatorId>,
    /// The rotation without them.
    substitutes: Vec<ValidatorId>,
}

/// How many of its windows a leader missed.
#[derive(Clone, Copy, Default)]
struct MissCount {
    missed: u64,
    total: u64,
}

impl MissCount {
    fn record_window(&mut self, is_missed: bool) {
        self.missed += u64::from(is_missed);
        self.total += 1;
    }

    /// Returns the missed fraction in 32-bit fixed point, if it is above one half.
    fn compute_severity(self) -> Option<u64> {
        (self.missed * 2 > self.total).then(|| (self.missed << 32) / self.total)
    }
}

impl Schedule {
    /// Returns the leader of S1, or its substitute if S2 has excluded it.
    pub fn get_unexcluded_leader(&self, window: Window, exclusions: &Exclusions) -> ValidatorId {
        let leader = self.get_base_leader(window);
        if self.is_in_first_rotation(window) || !exclusions.excluded.contains(&leader) {
            return leader;
        }
        exclusions.substitutes[(window % exclusions.substitutes.len() as u64) as usize]
    }

    /// Applies S2 to `epoch`. `is_complete` says whether a window's last slot is on the chain.
    ///
    /// A leader is judged on all its base windows, and separately on those of the first rotation, which it leads
    /// even when excluded. The result therefore does not depend on earlier exclusions, and a validator that
    /// starts from a snapshot needs only recent headers.
    pub fn compute_exclusions(
        &self,
        stakes: &StakeTable,
        epoch: u64,
        is_complete: impl Fn(Window) -> bool,
    ) -> Exclusions {
        let Some(observed_epoch) = epoch.checked_sub(2) else { return Exclusions::default() };
        let mut counts: BTreeMap<ValidatorId, [MissCount; 2]> = BTreeMap::new();
        for window in observed_epoch * self.epoch_length..(observed_epoch + 1) * self.epoch_length {
            let [in_epoch, in_first_rotation] = counts.entry(self.get_base_leader(window)).or_default();
            in_epoch.record_window(!is_complete(window));
            if self.is_in_first_rotation(window) {
                in_first_rotation.record_window(!is_complete(window));
            }
        }
        let mut candidates: Vec<_> = counts
            .into_iter()
            .map(|(validator, counts)| (counts.map(MissCount::compute_severity), validator))
            .filter(|(severities, _)| *severities != [None, None])
            .collect();
        candidates.sort_unstable_by(|left, right| right.cmp(left));
        let mut excluded = Tally::new(stakes);
        for (_, validator) in candidates {
            if !stakes.exceeds_one_third(excluded.get_stake() + stakes.get_stake(validator)) {
                excluded.insert(stakes, validator);
            }
        }
        let substitutes: Vec<_> =
            self.rotation.iter().copied().filter(|validator| !excluded.contains(*validator)).collect();
        if substitutes.is_empty() {
            return Exclusions::default();
        }
        Exclusions { excluded: excluded.iter().collect(), substitutes }
    }

    fn is_in_first_rotation(&self, window: Window) -> bool {
        window % self.epoch_length < self.rotation.len() as u64
    }
}
