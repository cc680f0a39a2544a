//! The time after which a signature or a block counts as lost.
//!
//! Retries replace silent aggregators, but they multiply the work of a network that is only short of CPU time. A late
//! certificate does not tell the two apart. The time from a block's certificate to our own vote does, because no peer
//! takes part in it (`journal/bugs/overloaded-overlay.md`).

use std::collections::VecDeque;
use std::time::Duration;

use mesa_types::Slot;

/// A certificate waits in the queues of several validators, which are probably as long as ours.
const VOTE_DELAY_FACTOR: u32 = 8;
const MAX_ROUND_SLOTS: u32 = 8;
const MAX_AWAITED_VOTES: usize = 32;

/// A slot, or longer while this validator is overloaded.
pub(super) struct RoundDuration {
    slot_duration: Duration,
    duration: Duration,
    /// When each block that we hold was certified, oldest first.
    certified_blocks: VecDeque<(Slot, Duration)>,
}

impl RoundDuration {
    pub fn new(slot_duration: Duration) -> Self {
        Self { slot_duration, duration: slot_duration, certified_blocks: VecDeque::new() }
    }

    pub fn get_duration(&self) -> Duration {
        self.duration
    }

    /// Records the certificate of a block that we hold, so that our vote awaits only local work.
    pub fn record_certificate(&mut self, slot: Slot, now: Duration) {
        self.certified_blocks.push_back((slot, now));
        if self.certified_blocks.len() > MAX_AWAITED_VOTES {
            self.certified_blocks.pop_front();
        }
    }

    /// Records our vote. The duration rises at once, and falls by an eighth per vote.
    pub fn record_vote(&mut self, slot: Slot, now: Duration) {
        let Some(index) = self.certified_blocks.iter().position(|(other, _)| *other == slot) else { return };
        let sample = (now - self.certified_blocks[index].1) * VOTE_DELAY_FACTOR;
        self.certified_blocks.drain(..=index);
        self.duration =
            sample.max(self.duration * 7 / 8).clamp(self.slot_duration, self.slot_duration * MAX_ROUND_SLOTS);
    }
}
