//! The leader schedule (S1 to S4).

mod demotions;
mod exclusions;
mod reputation;

use mesa_types::{Hash, ValidatorId};

use crate::stake::StakeTable;
use crate::window::Window;
pub(crate) use reputation::Reputation;

/// Limits the rotation's length when stakes have no large common divisor.
const MAX_MEAN_WINDOWS_PER_VALIDATOR: u64 = 8;

/// One validator set's base rotation, and the epoch length.
#[derive(Clone, Debug)]
pub(crate) struct Schedule {
    rotation: Vec<ValidatorId>,
    shuffled: Vec<ValidatorId>,
    epoch_length: u64,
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
        let rotation: Vec<_> = windows.into_iter().map(|(_, validator)| validator).collect();
        Self { shuffled: demotions::shuffle_rotation(&rotation), rotation, epoch_length }
    }

    pub fn get_base_leader(&self, window: Window) -> ValidatorId {
        self.rotation[(window % self.rotation.len() as u64) as usize]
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
