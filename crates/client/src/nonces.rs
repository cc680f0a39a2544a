//! Tracks which of a wallet's nonces are in use, so that gaps are found and reused.

use std::collections::BTreeSet;

/// The nonces of one wallet, as this process knows them.
#[derive(Debug)]
pub(crate) struct NonceTracker {
    /// Every nonce below this is consumed.
    first_unconsumed: u64,
    /// The lowest nonce that has not been assigned.
    next_nonce: u64,
    /// The nonces of the transactions that are being submitted.
    active: BTreeSet<u64>,
}

impl NonceTracker {
    pub(crate) fn new(next_nonce: u64) -> Self {
        Self { first_unconsumed: next_nonce, next_nonce, active: BTreeSet::new() }
    }

    /// Assigns the next nonce.
    pub(crate) fn assign_nonce(&mut self) -> u64 {
        self.next_nonce += 1;
        self.next_nonce - 1
    }

    /// Marks `nonce` as being submitted.
    pub(crate) fn activate_nonce(&mut self, nonce: u64) {
        self.active.insert(nonce);
    }

    /// Marks `nonce` as no longer being submitted. If it is known to be `unused` and is the last, it is assigned again.
    pub(crate) fn release_nonce(&mut self, nonce: u64, is_unused: bool) {
        self.active.remove(&nonce);
        if is_unused && nonce >= self.first_unconsumed && nonce + 1 == self.next_nonce {
            self.next_nonce = nonce;
        }
    }

    /// Records that every nonce below `chain_nonce` is consumed.
    pub(crate) fn observe_chain_nonce(&mut self, chain_nonce: u64) {
        self.first_unconsumed = self.first_unconsumed.max(chain_nonce);
        self.next_nonce = self.next_nonce.max(chain_nonce);
    }

    /// Returns the nonces from `first_missing` that block an active transaction and that nothing is submitting.
    pub(crate) fn list_gaps(&self, first_missing: u64) -> impl Iterator<Item = u64> + '_ {
        let end = self.active.last().copied().unwrap_or(0);
        (first_missing.max(self.first_unconsumed)..end).filter(|nonce| !self.active.contains(nonce))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_tracker(active_count: u64) -> NonceTracker {
        let mut tracker = NonceTracker::new(10);
        for _ in 0..active_count {
            let nonce = tracker.assign_nonce();
            tracker.activate_nonce(nonce);
        }
        tracker
    }

    #[test]
    fn unused_last_nonce_is_assigned_again() {
        let mut tracker = build_tracker(2);
        tracker.release_nonce(11, true);
        assert_eq!(tracker.assign_nonce(), 11);
    }

    #[test]
    fn nonce_with_unknown_outcome_is_not_assigned_again() {
        let mut tracker = build_tracker(2);
        tracker.release_nonce(11, false);
        assert_eq!(tracker.assign_nonce(), 12);
    }

    #[test]
    fn gaps_exclude_active_consumed_and_trailing_nonces() {
        let mut tracker = build_tracker(6);
        for nonce in [10, 11, 13, 15] {
            tracker.release_nonce(nonce, false);
        }
        tracker.observe_chain_nonce(11);
        assert_eq!(tracker.list_gaps(0).collect::<Vec<_>>(), [11, 13]);
    }
}
