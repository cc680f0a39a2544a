//! The offsets of the other leaders' system clocks from ours.

use mesa_types::ValidatorId;

use super::MAX_RAISE_MS;

/// A smaller offset is not corrected, because it includes the network's latency.
const MAX_UNCORRECTED_OFFSET_MS: i128 = 1_000;
/// Two clocks may differ by this much while neither needs a correction.
const MAX_AGREEING_OFFSET_MS: i128 = 2 * MAX_UNCORRECTED_OFFSET_MS;
/// An offset is steady if two samples at least this far apart agree. A backlog's offsets rise while it is read.
const STEADY_INTERVAL_MS: u64 = 200;
/// They may differ by a quarter of their interval, up to this limit.
const MAX_JITTER_MS: u64 = 250;

#[derive(Clone, Copy, Default)]
struct LeaderOffset {
    /// A lower bound, because the proposal may have been delayed. `None` unless the last header had its system time.
    latest_ms: Option<i128>,
    /// The last steady offset.
    steady_ms: Option<i128>,
    /// The offset of the last header's timestamp, even if that is no system time, if it advanced the parent's time.
    advancing_ms: Option<i128>,
    /// That offset, if the timestamp was too far below the parent's time to be raised to it.
    falling_ms: Option<i128>,
    /// The arrival time and the offset of the sample that the next ones are compared with.
    reference: Option<(u64, i128)>,
}

#[derive(Clone, Copy)]
struct Sample {
    stake: u128,
    offset_ms: i128,
    is_steady: bool,
}

/// How our system clock compares with those of the other leaders. A majority has over 1/3 of the stake, and over half
/// of the stake whose clocks are known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ClockStatus {
    /// A majority agrees with it.
    Agreed,
    /// A majority agrees with it after this correction, in milliseconds.
    Wrong(i128),
    /// Either it is wrong, or the last proposals were delayed.
    Disputed,
    /// Too few clocks are known, or they disagree with each other.
    Unverified,
}

pub(super) struct ClockOffsets {
    validator: ValidatorId,
    /// Indexed by validator.
    offsets: Vec<LeaderOffset>,
}

impl ClockOffsets {
    pub fn new(validator: ValidatorId) -> Self {
        Self { validator, offsets: Vec::new() }
    }

    pub fn clear_samples(&mut self) {
        self.offsets.clear();
    }

    /// A timestamp that was raised to the parent's block time only bounds the clock of `leader`.
    pub fn record_sample(
        &mut self,
        now_ms: u64,
        leader: ValidatorId,
        timestamp_ms: u64,
        parent_time_ms: Option<u64>,
    ) {
        let is_raised = parent_time_ms.is_some_and(|time_ms| time_ms.abs_diff(timestamp_ms) <= 1);
        self.offsets.resize(self.offsets.len().max(leader.to_index() + 1), LeaderOffset::default());
        let offset = &mut self.offsets[leader.to_index()];
        let header_ms = i128::from(timestamp_ms) - i128::from(now_ms);
        // Otherwise forgers that lead the time by a tolerated amount would make every clock seem to be ahead.
        let unraised_ms = offset
            .steady_ms
            .filter(|steady_ms| is_raised && (0..MAX_RAISE_MS.into()).contains(&(header_ms - steady_ms)));
        offset.advancing_ms = (!is_raised && parent_time_ms < Some(timestamp_ms)).then_some(header_ms);
        offset.falling_ms =
            (parent_time_ms >= Some(timestamp_ms.saturating_add(MAX_RAISE_MS))).then_some(header_ms);
        offset.latest_ms = timestamp_ms.is_multiple_of(2).then(|| unraised_ms.unwrap_or(header_ms));
        let Some(latest_ms) = offset.latest_ms else { return };
        let (reference_time_ms, reference_ms) = *offset.reference.get_or_insert((now_ms, latest_ms));
        let interval_ms = now_ms.saturating_sub(reference_time_ms);
        if interval_ms >= STEADY_INTERVAL_MS {
            if latest_ms.abs_diff(reference_ms) <= MAX_JITTER_MS.min(interval_ms / 4).into() {
                offset.steady_ms = Some(latest_ms);
            }
            offset.reference = Some((now_ms, latest_ms));
        }
    }

    /// Whether leaders with at least 1/3 of the `stakes`, and so a correct one, last tried to move the time below our
    /// clock plus `min_offset_ms`, or above it plus `max_offset_ms`. A delayed proposal does neither. A majority may agree
    /// with our clock nevertheless, because the samples of stopped leaders outlast a step of it.
    pub fn is_contradicted(&self, stakes: &[u64], min_offset_ms: i128, max_offset_ms: i128) -> bool {
        let is_far = |offset: &LeaderOffset| {
            offset.falling_ms.is_some_and(|offset_ms| offset_ms < min_offset_ms)
                || offset.advancing_ms.is_some_and(|offset_ms| offset_ms > max_offset_ms)
        };
        let far_stakes = self.offsets.iter().zip(stakes).filter(|(offset, _)| is_far(offset));
        3 * far_stakes.map(|(_, stake)| u128::from(*stake)).sum::<u128>()
            >= stakes.iter().copied().map(u128::from).sum()
    }

    /// `stakes` is indexed by validator.
    pub fn compute_status(&self, stakes: &[u64]) -> ClockStatus {
        let samples = Vec::from_iter(stakes.iter().enumerate().filter_map(|(index, stake)| {
            let (latest_ms, steady_ms) = match self.offsets.get(index) {
                _ if index == self.validator.to_index() => (0, 0),
                offset => (offset?.latest_ms?, offset?.steady_ms.unwrap_or(0)),
            };
            let is_steady = latest_ms.abs_diff(steady_ms) <= MAX_UNCORRECTED_OFFSET_MS.unsigned_abs();
            // A delay may cancel an offset.
            let offset_ms =
                if is_steady || latest_ms.abs() > steady_ms.abs() { latest_ms } else { steady_ms };
            Some(Sample { stake: u128::from(*stake), offset_ms, is_steady })
        }));
        let third_stake = stakes.iter().copied().map(u128::from).sum::<u128>() / 3;
        // More stake than this includes a right clock, and is a majority of the known ones.
        let minority_stake = third_stake.max(samples.iter().map(|sample| sample.stake).sum::<u128>() / 2);
        let steady_samples = Vec::from_iter(samples.iter().copied().filter(|sample| sample.is_steady));
        let is_agreed = |offset_ms: &i128| {
            let samples = steady_samples
                .iter()
                .filter(|sample| (sample.offset_ms - offset_ms).abs() <= MAX_AGREEING_OFFSET_MS);
            samples.map(|sample| sample.stake).sum::<u128>() > minority_stake
        };
        if let Some(correction_ms) = find_correction(&steady_samples, minority_stake).filter(is_agreed) {
            ClockStatus::Wrong(correction_ms)
        } else if find_correction(&samples, minority_stake).is_some() {
            ClockStatus::Disputed
        } else if is_agreed(&0) {
            ClockStatus::Agreed
        } else {
            ClockStatus::Unverified
        }
    }
}

/// Returns the largest offset in either direction that over `minority_stake` reaches, if it needs a correction.
fn find_correction(samples: &[Sample], minority_stake: u128) -> Option<i128> {
    [1, -1].into_iter().find_map(|sign| {
        let mut offsets =
            Vec::from_iter(samples.iter().map(|sample| (sign * sample.offset_ms, sample.stake)));
        offsets.retain(|(offset_ms, _)| *offset_ms > MAX_UNCORRECTED_OFFSET_MS);
        offsets.sort_unstable();
        let mut stake_sum = 0;
        offsets.into_iter().rev().find_map(|(offset_ms, stake)| {
            stake_sum += stake;
            (stake_sum > minority_stake).then_some(sign * offset_ms)
        })
    })
}
