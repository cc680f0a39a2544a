//! Dates our blocks (P6 to P8), and gathers the facts by which the others' timestamps are judged (A4, U5).
//!
//! Before rules version 5, A4 and P6 apply to the headers' timestamps too, but not B5. A leader then rounds its
//! timestamp up to an even number, and does not repeat one that is over the tolerance ahead.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use mesa_types::block_time::HEADER_TIME_RULES_VERSION;
use mesa_types::{BlockHeader, BlockId, Slot};

use super::Core;
use crate::clock::{ClockSource, LocalClock};
use crate::protocol::Protocol;
use crate::rules::{SafetyRule, TimeFacts, check_timestamp, require};
use crate::tree::Node;
use crate::window::{get_next_slot, get_window, is_first_slot};

/// After this many TIMEOUTs without a confirmation, a window starts with a fallback block (P6). Dead leaders rarely
/// cause as many, and the block then delays transactions by one slot.
const FALLBACK_TIMEOUT_COUNT: u32 = 5;
/// After this many windows that added only fallback blocks, a leader packs only a probe (P8). A shorter run could be that
/// of faulty leaders.
const PROBING_WINDOW_COUNT: usize = 8;
/// Limits the search for those windows. A leader whose clock is behind adds a window of empty blocks that repeat the time.
const MAX_PROBING_DEPTH: usize = 64;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Timestamps {
    pub clock: LocalClock,
    /// The timestamps of the last reported blocks below rules version 5, newest first. They give the median of U5.
    median_inputs: VecDeque<u64>,
    next_warning_at: Duration,
}

impl Timestamps {
    /// `headers` are those of the base and its ancestors.
    pub fn new(protocol: &Protocol, headers: &[BlockHeader]) -> Self {
        let timestamps = headers.iter().map(|header| header.timestamp_ms);
        Self {
            clock: LocalClock::default(),
            median_inputs: timestamps.take(protocol.median_rule.get_input_count()).collect(),
            next_warning_at: Duration::ZERO,
        }
    }
}

/// The fields of a block of ours that depend on the clock.
pub(super) struct BlockTiming {
    pub rules_version: u8,
    pub timestamp_ms: u64,
    pub must_be_empty: bool,
}

/// Whether `node` passes A4 on every clock, like a fallback block.
fn is_clock_independent(node: &Node) -> bool {
    node.repeats_timestamp && node.get_payload_length() == 0
}

/// Whether a child of `parent` with `rules_version` is the first block whose time is not a median.
fn ends_median_times(parent: &Node, rules_version: u8) -> bool {
    parent.height > 0
        && parent.rules_version < HEADER_TIME_RULES_VERSION
        && rules_version >= HEADER_TIME_RULES_VERSION
}

impl Core {
    /// Connects the host's clocks. Call it before the first input. Without it, the system time is always 0.
    pub fn set_clock_source(&mut self, source: Arc<dyn ClockSource>) {
        self.timestamps.clock = LocalClock::new(source, self.protocol.clock_tolerance_ms);
    }

    /// P6 and P7, for our block at `slot`.
    pub(super) fn plan_timing(&self, slot: Slot, parent: &Node, uptime_ms: u64) -> BlockTiming {
        if self.needs_fallback_block(slot, parent) {
            let rules_version = self.get_inherited_version(parent);
            return BlockTiming { rules_version, timestamp_ms: parent.timestamp_ms, must_be_empty: true };
        }
        let clock_ms = self.timestamps.clock.get_proposal_time_ms(uptime_ms);
        let is_reached = |time_ms: &u64| *time_ms <= clock_ms + self.protocol.clock_tolerance_ms;
        let mut rules_version = self.choose_rules_version(slot, parent);
        let mut min_time_ms = parent.timestamp_ms;
        if ends_median_times(parent, rules_version) {
            match self.compute_median_time(parent).filter(is_reached) {
                Some(time_ms) => min_time_ms = time_ms,
                None => rules_version = parent.rules_version,
            }
        }
        if rules_version < HEADER_TIME_RULES_VERSION {
            // A build without rules version 5 compares its clock only with even timestamps.
            min_time_ms = clock_ms.max(Some(min_time_ms).filter(is_reached).unwrap_or(0)).next_multiple_of(2);
        }
        let timestamp_ms = match self.faults.get_timestamp_offset_ms() {
            0 => clock_ms.max(min_time_ms),
            offset_ms if rules_version < HEADER_TIME_RULES_VERSION => {
                clock_ms.saturating_add_signed(offset_ms)
            }
            offset_ms => clock_ms.saturating_add_signed(offset_ms).max(parent.timestamp_ms),
        };
        let must_be_empty =
            rules_version < HEADER_TIME_RULES_VERSION && self.is_packing_suspended(parent, timestamp_ms);
        BlockTiming { rules_version, timestamp_ms, must_be_empty }
    }

    /// P7, for a child of `parent` with `timestamp_ms`. The median passes an outage after half of its window. An outage
    /// among the oldest inputs ends the suspension, so recurring ones cannot keep blocks empty.
    fn is_packing_suspended(&self, parent: &Node, timestamp_ms: u64) -> bool {
        let (ages, half_window) =
            (self.list_outage_ages(parent, timestamp_ms), self.protocol.median_rule.window / 2);
        ages.iter().any(|age| *age < half_window) && ages.iter().all(|age| *age < 3 * half_window)
    }

    /// Whether P7 may have kept the window of `node` empty, so that W7 does not apply.
    pub(super) fn is_omission_excused(&self, node: &Node) -> bool {
        node.rules_version < HEADER_TIME_RULES_VERSION
            && (self
                .list_outage_ages(node, self.timestamps.clock.get_time_ms(node.arrival_uptime_ms))
                .first())
            .is_some_and(|age| *age <= self.protocol.median_rule.window)
    }

    /// Lists the outages before `time_ms` among the median's inputs of `node`, newest first, each as the number of
    /// timestamps after it. They are sorted, so a forged one within the tolerance adds no outage.
    fn list_outage_ages(&self, node: &Node, time_ms: u64) -> Vec<u64> {
        let inputs = self.iter_median_inputs(node).map(|timestamp_ms| timestamp_ms.min(time_ms));
        let mut timestamps = Vec::from_iter([time_ms].into_iter().chain(inputs));
        timestamps.sort_unstable_by_key(|timestamp_ms| Reverse(*timestamp_ms));
        let gaps_ms = timestamps.windows(2).map(|pair| pair[0] - pair[1]);
        let outages = (0..).zip(gaps_ms).filter(|(_, gap_ms)| *gap_ms > self.protocol.max_timestamp_gap_ms);
        outages.map(|(age, _)| age).collect()
    }

    /// P3: whether a block of the window of `node` is so close to the tolerance that other correct clocks may refuse it.
    pub(super) fn has_marginal_timestamp(&self, node: &Node) -> bool {
        let ancestors = self.tree.iter_ancestors(node).take(Slot::PER_WINDOW as usize);
        ancestors.take_while(|node| !self.certificates.is_certified(node)).any(|node| {
            !check_timestamp(&self.build_time_facts(node), self.protocol.clock_tolerance_ms / 2).is_empty()
        })
    }

    fn build_time_facts(&self, node: &Node) -> TimeFacts {
        TimeFacts {
            timestamp_ms: node.timestamp_ms,
            arrival_time_ms: self.timestamps.clock.get_time_ms(node.arrival_uptime_ms),
            repeats_parent_time: node.repeats_timestamp,
            is_empty: node.get_payload_length() == 0,
        }
    }

    /// Once a window has ended with its fallback block, the next one starts with another.
    fn needs_fallback_block(&self, slot: Slot, parent: &Node) -> bool {
        let follows_fallback =
            is_clock_independent(parent) && is_first_slot(parent.slot) && get_next_slot(parent.slot) < slot;
        is_first_slot(slot) && (follows_fallback || self.timer.get_backoff_steps() >= FALLBACK_TIMEOUT_COUNT)
    }

    /// P8: whether the chain of `node` shows that no quorum accepts the leaders' timestamps. Every validator would store each
    /// refused block, and so the whole backlog once per window.
    pub(super) fn needs_probe(&self, node: &Node) -> bool {
        let ancestors = self.tree.iter_ancestors(node).take(MAX_PROBING_DEPTH);
        let follows_gap = |node: &&Node| {
            self.tree.get(node.parent_id).is_some_and(|parent| get_next_slot(parent.slot) < node.slot)
        };
        ancestors.take_while(|node| is_clock_independent(node)).filter(follows_gap).count()
            >= PROBING_WINDOW_COUNT
    }

    /// P8: whether `node` is a probe that no quorum has accepted yet.
    pub(super) fn is_pending_probe(&self, node: &Node) -> bool {
        !is_clock_independent(node)
            && !self.certificates.is_certified(node)
            && self.tree.get(node.parent_id).is_some_and(|parent| self.needs_probe(parent))
    }

    /// A4 and U5.
    pub(super) fn is_timestamp_permitted(&self, node: &Node, parent: &Node) -> bool {
        let ends_medians = ends_median_times(parent, node.rules_version);
        let mut facts = self.build_time_facts(node);
        facts.repeats_parent_time &= !ends_medians;
        let follows_median = !ends_medians
            || self.compute_median_time(parent).is_some_and(|time_ms| time_ms <= node.timestamp_ms);
        let violations = check_timestamp(&facts, self.protocol.clock_tolerance_ms)
            | require(follows_median, SafetyRule::TimeFollowsMedian);
        self.faults.permits(violations)
            || self.certificates.is_certified(node)
            || self.faults.get_timestamp_offset_ms() != 0
    }

    /// Computes the time of `node`, whose rules version is below 5. Returns `None` if the core has too few headers.
    fn compute_median_time(&self, node: &Node) -> Option<u64> {
        let (rule, mut timestamps) =
            (self.protocol.median_rule, Vec::from_iter(self.iter_median_inputs(node)));
        timestamps.reverse();
        let extends_reported = node.is_viable && node.height >= self.execution.reported_height;
        (extends_reported && timestamps.len() == rule.list_input_heights(node.height).count())
            .then(|| rule.compute_time(&timestamps))
    }

    /// Yields the known timestamps on which the median time of `node` depends, newest first.
    fn iter_median_inputs<'a>(&'a self, node: &'a Node) -> impl Iterator<Item = u64> {
        let unreported =
            self.tree.iter_ancestors(node).take_while(|node| node.height > self.execution.reported_height);
        let reported = self.timestamps.median_inputs.iter().copied();
        let input_count = self.protocol.median_rule.list_input_heights(node.height).count();
        unreported.map(|node| node.timestamp_ms).chain(reported).take(input_count)
    }

    /// Counts and logs the new block `block_id` if it is current and its timestamp is refused.
    pub(super) fn report_refused_timestamp(&mut self, block_id: BlockId) {
        let Some(node) = self.tree.get(block_id) else { return };
        if self.tree.get(node.parent_id).is_none_or(|parent| self.is_timestamp_permitted(node, parent))
            || get_window(node.slot) < self.state.get_window()
            || !self.is_following_tip()
        {
            return;
        }
        self.counters.refused_timestamp_count += 1;
        if self.timestamps.next_warning_at <= self.now {
            self.timestamps.next_warning_at = self.now + WARNING_INTERVAL;
            let clock_ms = self.timestamps.clock.get_time_ms(node.arrival_uptime_ms);
            tracing::warn!(
                slot = node.slot.0,
                leader = node.leader.0,
                offset_ms = node.timestamp_ms.wrapping_sub(clock_ms) as i64,
                "withholding the ACK of a block whose timestamp differs from the clock; unless the block was delayed, \
                 compare the system clocks of its leader and of this host"
            );
        }
    }

    /// Records the block that [`Output::Confirmed`](crate::Output::Confirmed) reports next.
    pub(super) fn record_confirmed_timestamp(&mut self, block_id: BlockId) {
        let Some(node) = self.tree.get(block_id) else { return };
        if node.rules_version < HEADER_TIME_RULES_VERSION {
            self.timestamps.median_inputs.push_front(node.timestamp_ms);
            self.timestamps.median_inputs.truncate(self.protocol.median_rule.get_input_count());
        }
        if self.is_following_tip() {
            self.timestamps.clock.record_confirmed(
                node.arrival_uptime_ms,
                node.timestamp_ms,
                node.repeats_timestamp,
            );
        }
    }

    /// Whether blocks arrive as they are proposed, and not from the log or by a catch-up.
    pub(super) fn is_following_tip(&self) -> bool {
        self.recovery.is_active() && !self.catch_up.is_active() && !self.is_backlogged()
    }
}
