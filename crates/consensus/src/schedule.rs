//! The leader schedule (S1, S2).

use std::collections::BTreeMap;

use mesa_types::{Hash, Slot, ValidatorId};
use rustc_hash::FxHashSet;

use crate::stake::{StakeTable, Tally};
use crate::window::{Window, get_first_slot, get_window};

/// Limits the rotation's length when stakes have no large common divisor.
const MAX_MEAN_WINDOWS_PER_VALIDATOR: u64 = 8;

/// The base rotation and the epoch length.
#[derive(Clone, Debug)]
pub(crate) struct Schedule {
    rotation: Vec<ValidatorId>,
    epoch_length: u64,
}

/// The leaders that one epoch of one chain excludes (S2).
#[derive(Clone, Debug, Default)]
pub(crate) struct Exclusions {
    excluded: FxHashSet<ValidatorId>,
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
    /// Spreads each validator's windows evenly over the rotation. Offsets are hashed, so that validators with
    /// adjacent ids, which tend to fail together, rarely lead adjacent windows.
    pub fn new(stakes: &StakeTable, epoch_length: u64) -> Self {
        let mut windows = Vec::new();
        for (validator, window_count) in stakes.iter_validators().zip(apportion_windows(stakes)) {
            let hash = Hash::digest(&[b"mesa-rotation", &validator.0.to_le_bytes()]).0;
            let offset = u64::from(u32::from_le_bytes([hash[0], hash[1], hash[2], hash[3]]));
            windows
                .extend((0..window_count).map(|index| (((index << 32) + offset) / window_count, validator)));
        }
        windows.sort_unstable();
        Self { rotation: windows.into_iter().map(|(_, validator)| validator).collect(), epoch_length }
    }

    pub fn get_epoch_length(&self) -> u64 {
        self.epoch_length
    }

    pub fn get_epoch(&self, slot: Slot) -> u64 {
        get_window(slot) / self.epoch_length
    }

    /// Returns the lowest slot that the schedule of any descendant of a block at `slot` reads.
    pub fn get_first_relevant_slot(&self, slot: Slot) -> Slot {
        get_first_slot(self.get_epoch(slot).saturating_sub(2) * self.epoch_length)
    }

    pub fn get_base_leader(&self, window: Window) -> ValidatorId {
        self.rotation[(window % self.rotation.len() as u64) as usize]
    }

    /// Returns the leader in the reputation schedule.
    pub fn get_leader(&self, window: Window, exclusions: &Exclusions) -> ValidatorId {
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

/// Returns each validator's number of windows per rotation, by the largest-remainder method.
fn apportion_windows(stakes: &StakeTable) -> Vec<u64> {
    let divisor = stakes.iter_validators().map(|validator| stakes.get_stake(validator)).fold(0, compute_gcd);
    let total = stakes.get_total_stake();
    let length = (total / divisor).min(stakes.get_validator_count() as u64 * MAX_MEAN_WINDOWS_PER_VALIDATOR);
    let scale = |validator| u128::from(stakes.get_stake(validator)) * u128::from(length);
    let mut counts: Vec<u64> =
        stakes.iter_validators().map(|validator| (scale(validator) / u128::from(total)) as u64).collect();
    let mut by_remainder: Vec<_> = stakes.iter_validators().collect();
    by_remainder.sort_by_key(|validator| std::cmp::Reverse(scale(*validator) % u128::from(total)));
    let unassigned = length - counts.iter().sum::<u64>();
    for validator in &by_remainder[..unassigned as usize] {
        counts[validator.to_index()] += 1;
    }
    counts
}

fn compute_gcd(left: u64, right: u64) -> u64 {
    if right == 0 { left } else { compute_gcd(right, left % right) }
}
