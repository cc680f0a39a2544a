//! The suspicions that validators announce, and the leaders that they replace (S5).
//!
//! An announcement names the window from which it applies, so validators that have received the same announcements
//! compute the same leaders, whenever each one arrived. A disagreement costs a window and cannot affect safety.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::ValidatorId;

use crate::stake::StakeTable;
use crate::window::Window;

/// The first rules version whose blocks' children may have a substitute as their leader.
pub(crate) const SUBSTITUTE_RULES_VERSION: u8 = 5;
/// An announcement applies this many windows after the sender's, which leaves it two windows to arrive.
pub(crate) const NOTICE_WINDOWS: u64 = 4;
/// An announcement expires after this many windows, so a validator that has stopped suspects nobody.
pub(crate) const LIFETIME_WINDOWS: u64 = 24;
/// The leaders of the current window and of the next one may be proposing, so no announcement changes them.
const FIXED_WINDOWS: u64 = 2;
/// Beyond this count, a sender's oldest announcement that applies to no fixed window is dropped. An honest sender makes
/// at most one per window.
const MAX_ANNOUNCEMENTS_PER_SENDER: usize = 12;

/// A set of the validators of a mesh. It never contains an id above 63.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ValidatorMask(u64);

impl ValidatorMask {
    /// Whether the set contains `validator`.
    pub fn contains(self, validator: ValidatorId) -> bool {
        self.0 & Self::get_bit(validator) != 0
    }

    /// Whether the set has no member.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    fn get_bit(validator: ValidatorId) -> u64 {
        1u64.checked_shl(validator.0.into()).unwrap_or(0)
    }
}

impl FromIterator<ValidatorId> for ValidatorMask {
    fn from_iter<I: IntoIterator<Item = ValidatorId>>(validators: I) -> Self {
        Self(validators.into_iter().fold(0, |bits, validator| bits | Self::get_bit(validator)))
    }
}

/// "From `first_window` on, these validators should not lead."
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Suspicion {
    /// The first window to which it applies.
    pub first_window: Window,
    /// The suspected validators.
    pub suspects: ValidatorMask,
}

/// Every validator's recent announcements, including our own.
#[derive(Clone, Default)]
pub(crate) struct SuspicionTable {
    /// Indexed by sender, and ordered by `first_window`.
    announcements: Vec<VecDeque<Suspicion>>,
}

impl SuspicionTable {
    /// Records an announcement that arrived in `current_window`. It overrides the sender's others from its first window on.
    pub fn record_suspicion(&mut self, sender: ValidatorId, suspicion: Suspicion, current_window: Window) {
        let first_window = suspicion.first_window.max(current_window + FIXED_WINDOWS);
        if first_window - suspicion.first_window >= LIFETIME_WINDOWS {
            return;
        }
        self.announcements.resize(self.announcements.len().max(sender.to_index() + 1), VecDeque::new());
        let announcements = &mut self.announcements[sender.to_index()];
        announcements.retain(|earlier| earlier.first_window < first_window);
        announcements.push_back(Suspicion { first_window, ..suspicion });
        if announcements.len() > MAX_ANNOUNCEMENTS_PER_SENDER {
            let is_oldest_superseded = announcements[1].first_window <= current_window;
            let fixed_count = announcements
                .partition_point(|earlier| earlier.first_window < current_window + FIXED_WINDOWS);
            announcements.remove(if is_oldest_superseded { 0 } else { fixed_count });
        }
    }

    /// Drops the announcements of an earlier holder of the id `sender`.
    pub fn forget_sender(&mut self, sender: ValidatorId) {
        if let Some(announcements) = self.announcements.get_mut(sender.to_index()) {
            announcements.clear();
        }
    }

    /// Returns the last announcement of `sender`, or an empty one.
    pub fn get_latest(&self, sender: ValidatorId) -> Suspicion {
        self.announcements.get(sender.to_index()).and_then(VecDeque::back).copied().unwrap_or_default()
    }

    /// Lists the retained announcements of `sender`, from the oldest.
    pub fn list_announcements(&self, sender: ValidatorId) -> VecDeque<Suspicion> {
        self.announcements.get(sender.to_index()).cloned().unwrap_or_default()
    }

    /// Whether over half of `stakes` suspects `validator` in `window`.
    pub fn is_replaced(&self, stakes: &StakeTable, validator: ValidatorId, window: Window) -> bool {
        let is_suspected = |announcements: &VecDeque<Suspicion>| {
            announcements.iter().rfind(|suspicion| suspicion.first_window <= window).is_some_and(
                |suspicion| {
                    window - suspicion.first_window < LIFETIME_WINDOWS
                        && suspicion.suspects.contains(validator)
                },
            )
        };
        let senders = (0..).map(ValidatorId).zip(&self.announcements);
        let stake =
            stakes.sum_stake(senders.filter(|(_, list)| is_suspected(list)).map(|(sender, _)| sender));
        stake > stakes.get_total_stake() / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_announcements_is_bounded_and_changes_no_fixed_window() {
        let (sender, mut table) = (ValidatorId(1), SuspicionTable::default());
        let expected =
            [3, 6].map(|first_window| Suspicion { first_window, suspects: ValidatorMask(first_window) });
        expected.into_iter().for_each(|suspicion| table.record_suspicion(sender, suspicion, 1));
        for first_window in (0..40).chain(Window::MAX - 40..=Window::MAX) {
            table.record_suspicion(sender, Suspicion { first_window, ..Suspicion::default() }, 5);
        }
        let announcements = Vec::from(table.list_announcements(sender));
        assert_eq!((&announcements[..2], announcements.len()), (&expected[..], MAX_ANNOUNCEMENTS_PER_SENDER));
        table.forget_sender(sender);
        assert_eq!(table.list_announcements(sender), []);
    }
}
