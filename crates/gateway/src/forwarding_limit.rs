//! Limits a gateway's forwarded transactions to what the validators confirm without a standing queue.
//!
//! To a validator, a gateway is one connection, whose clients it can only delay and refuse alike. With this limit the
//! backlog waits on the gateway, which takes from its heaviest clients first. All times are in slots.

use mesa_types::Slot;

const ROUND_SLOTS: u64 = 8;
/// A queue stands if the lowest latency of a round exceeds the baseline by more than this.
const MAX_QUEUED_SLOTS: u64 = 4;
/// The baseline is the lowest latency of the last one to two such periods.
const BASELINE_ROUNDS: u64 = 24;
/// The limit grows by this fraction in each round without a standing queue.
const GROWTH_DIVISOR: usize = 8;
const MIN_LIMIT: usize = 2_048;
/// A gateway has a large share of the chain's transactions if it has forwarded over this fraction.
const LARGE_SHARE_DIVISOR: usize = 4;
/// The counts for that share shrink by this fraction per block.
const SHARE_DECAY_DIVISOR: usize = 32;

pub(crate) struct ForwardingLimit {
    limit: usize,
    round: u64,
    /// The transactions that this round has confirmed, and their lowest latency.
    confirmed_count: usize,
    min_latency: u64,
    /// The lowest latency in the current period, and in the one before.
    baselines: [u64; 2],
    /// The entries of recent blocks, and those that this gateway has forwarded.
    recent_entry_count: usize,
    recent_own_count: usize,
}

impl Default for ForwardingLimit {
    fn default() -> Self {
        Self {
            limit: usize::MAX,
            round: 0,
            confirmed_count: 0,
            min_latency: u64::MAX,
            baselines: [u64::MAX; 2],
            recent_entry_count: 0,
            recent_own_count: 0,
        }
    }
}

impl ForwardingLimit {
    /// Returns how many runnable transactions may be pending before the heaviest clients wait.
    pub fn get_limit(&self) -> usize {
        self.limit
    }

    /// Records a transaction that was confirmed `latency_slots` after its admission.
    pub fn record_confirmation(&mut self, latency_slots: u64) {
        self.confirmed_count += 1;
        self.recent_own_count += 1;
        self.min_latency = self.min_latency.min(latency_slots);
    }

    /// Call it before the confirmations of a block with `entry_count` entries.
    pub fn record_block(&mut self, entry_count: usize) {
        for count in [&mut self.recent_entry_count, &mut self.recent_own_count] {
            *count -= count.div_ceil(SHARE_DECAY_DIVISOR);
        }
        self.recent_entry_count += entry_count;
    }

    pub fn has_large_share(&self) -> bool {
        LARGE_SHARE_DIVISOR * self.recent_own_count > self.recent_entry_count
    }

    /// Call it before the confirmations of the block in `slot`.
    pub fn start_slot(&mut self, slot: Slot) {
        let (round, previous_round) = (slot.0 / ROUND_SLOTS, self.round);
        if round <= previous_round {
            return;
        }
        let (count, latency) = (self.confirmed_count, self.min_latency);
        (self.round, self.confirmed_count, self.min_latency) = (round, 0, u64::MAX);
        self.baselines[0] = self.baselines[0].min(latency);
        let baseline = self.baselines[0].min(self.baselines[1]);
        if count == 0 || latency <= baseline + MAX_QUEUED_SLOTS {
            self.limit = self.limit.saturating_add(self.limit / GROWTH_DIVISOR);
        } else if count >= MIN_LIMIT / 2 {
            // By Little's law, this many keep almost the rate without a queue, which renews the baseline.
            // A light load did not cause the delay.
            self.limit = MIN_LIMIT.max(count * baseline.max(2) as usize / (ROUND_SLOTS as usize + 1));
        }
        if round / BASELINE_ROUNDS > previous_round / BASELINE_ROUNDS {
            self.baselines = [u64::MAX, self.baselines[0]];
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Offers `demand` per slot to a FIFO queue that confirms `get_capacity` per slot, from 5 slots after an admission.
    /// Returns the confirmed count and the highest latency after slot 200, and the slots in which the limit applied.
    fn run_queue(demand: usize, get_capacity: fn(u64) -> usize) -> (usize, u64, usize) {
        let (mut limit, mut queue) = (ForwardingLimit::default(), VecDeque::new());
        let (mut confirmed_count, mut max_latency, mut limited_count) = (0, 0, 0);
        for slot in 0..1200 {
            limit.start_slot(Slot(slot));
            for _ in 0..get_capacity(slot) {
                let Some(start_slot) = queue.pop_front_if(|start_slot| *start_slot + 5 <= slot) else {
                    break;
                };
                limit.record_confirmation(slot - start_slot);
                if slot >= 200 {
                    (confirmed_count, max_latency) =
                        (confirmed_count + 1, max_latency.max(slot - start_slot));
                }
            }
            let count = demand.min(limit.get_limit().saturating_sub(queue.len()));
            limited_count += usize::from(count < demand);
            queue.extend(std::iter::repeat_n(slot, count));
        }
        (confirmed_count, max_latency, limited_count)
    }

    #[test]
    fn overload_keeps_the_throughput_and_a_short_queue() {
        let (confirmed_count, max_latency, _) = run_queue(3000, |_| 1000);
        assert!(confirmed_count >= 950_000 && max_latency <= 16, "{confirmed_count}, {max_latency}");
    }

    #[test]
    fn window_timeout_limits_nothing() {
        let (.., limited_count) = run_queue(1000, |slot| if (300..320).contains(&slot) { 0 } else { 4000 });
        assert_eq!(limited_count, 0);
    }
}
