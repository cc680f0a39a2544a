//! Limits what a relay sends for other validators, since one envelope becomes several copies.

use std::time::Duration;

use mesa_types::ValidatorId;
use rustc_hash::FxHashMap;

/// An origin with more bytes alternates between its relays.
const ORIGIN_BYTES_PER_SECOND: u32 = 48 << 20;
/// Among 40 validators, a relay's mean share is 70 MB/s at 600,000 tx/s.
const TOTAL_BYTES_PER_SECOND: u32 = 128 << 20;
/// A burst then fits into the queue of the consensus channel, and displaces none of the relay's own frames.
const TARGET_BYTES_PER_SECOND: u32 = 19 << 20;
/// The frames from one origin to one target. An honest origin on a detour sends about 300, and can exceed this while it
/// serves finalized reads (`journal/detours.md`).
const PAIR_FRAMES_PER_SECOND: u32 = 600;
/// It leaves a part of each connection's 10,000 frames a second to the relay's own.
const TARGET_FRAMES_PER_SECOND: u32 = 6_000;
/// Each limit can be used this long in advance, which covers a pause of the origin or the relay.
const BURST_DURATION: Duration = Duration::from_millis(100);

/// When the work that has been charged would end at the allowed rate.
#[derive(Clone, Copy, Default)]
struct RateLimit(Duration);

impl RateLimit {
    fn has_capacity(self, now: Duration) -> bool {
        self.0 <= now + BURST_DURATION
    }

    fn charge_work(&mut self, now: Duration, amount: usize, amount_per_second: u32) {
        self.0 = self.0.max(now) + Duration::from_secs(amount as u64) / amount_per_second;
    }
}

#[derive(Default)]
pub(super) struct RelayBudget {
    total_bytes: RateLimit,
    origin_bytes: FxHashMap<ValidatorId, RateLimit>,
    target_bytes: FxHashMap<ValidatorId, RateLimit>,
    target_frames: FxHashMap<ValidatorId, RateLimit>,
    pair_frames: FxHashMap<(ValidatorId, ValidatorId), RateLimit>,
}

impl RelayBudget {
    /// Charges one copy of `byte_count` bytes, unless a limit is exhausted.
    pub fn try_charge_copy(
        &mut self,
        now: Duration,
        origin: ValidatorId,
        target: ValidatorId,
        byte_count: usize,
    ) -> bool {
        let charges = [
            (&mut self.total_bytes, byte_count, TOTAL_BYTES_PER_SECOND),
            (self.origin_bytes.entry(origin).or_default(), byte_count, ORIGIN_BYTES_PER_SECOND),
            (self.target_bytes.entry(target).or_default(), byte_count, TARGET_BYTES_PER_SECOND),
            (self.target_frames.entry(target).or_default(), 1, TARGET_FRAMES_PER_SECOND),
            (self.pair_frames.entry((origin, target)).or_default(), 1, PAIR_FRAMES_PER_SECOND),
        ];
        let has_capacity = charges.iter().all(|(limit, ..)| limit.has_capacity(now));
        for (limit, amount, amount_per_second) in charges.into_iter().filter(|_| has_capacity) {
            limit.charge_work(now, amount, amount_per_second);
        }
        has_capacity
    }
}
