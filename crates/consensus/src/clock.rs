//! The local clock, which dates our blocks (P6) and judges the others' (A4). It follows the system clock, except for
//! the steps that K1 ignores, and compares itself with the confirmed blocks (K2).

use std::sync::Arc;

/// After this many consecutive confirmed blocks with an outdated time, no quorum agrees on the time.
const MAX_OUTDATED_BLOCK_COUNT: u32 = 8;
/// An ignored step of at most this size is taken then. It is the panic threshold of NTP (RFC 5905).
const MAX_UNCONFIRMED_STEP_MS: u64 = 1_000_000;

/// One reading of a host's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockReading {
    /// A monotonic time from any origin, which includes suspensions of the host.
    pub uptime_ms: u64,
    /// The Unix time. Read it after `uptime_ms`.
    pub system_time_ms: u64,
}

/// The host's clocks, for [`Core::set_clock_source`](crate::Core::set_clock_source).
pub trait ClockSource: Send + Sync {
    /// Reads both clocks.
    fn read_clocks(&self) -> ClockReading;
}

/// A fault of the clocks that needs an operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum ClockFault {
    #[error(
        "the clock differs by {offset_ms:+} ms from the times of arriving blocks, so this validator acks a block only \
         after a quorum has; synchronize the system clock, or check the network's delay if it is synchronized"
    )]
    Offset { offset_ms: i64 },
    #[error(
        "the system clock has stepped by {step_ms:+} ms, which this validator ignores; correct the system clock, or \
         restart the validator if it is correct now"
    )]
    IgnoredStep { step_ms: i64 },
    #[error(
        "blocks stay empty, and their time lags this clock by {lag_ms} ms, because no quorum accepts the leaders' \
         timestamps; synchronize the validators' system clocks, and start the stopped validators"
    )]
    NoQuorum { lag_ms: i64 },
}

impl ClockFault {
    /// Returns the variant's name as a metric label.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Offset { .. } => "offset",
            Self::IgnoredStep { .. } => "ignored_step",
            Self::NoQuorum { .. } => "no_quorum",
        }
    }
}

/// Consecutive confirmed blocks whose times differed from the clock by over the tolerance, and all by about as much.
#[derive(Clone, Copy)]
struct Disagreement {
    first_uptime_ms: u64,
    first_offset_ms: i64,
}

#[derive(Clone, Default)]
pub(crate) struct LocalClock {
    /// Without one, the time is always 0.
    source: Option<Arc<dyn ClockSource>>,
    tolerance_ms: u64,
    /// The Unix time at an uptime of 0.
    origin_ms: i64,
    /// Whether the clock agrees with the confirmed blocks.
    is_verified: bool,
    ignored_step_ms: Option<i64>,
    disagreement: Option<Disagreement>,
    /// By how much the clock is ahead of the confirmed blocks, if it is known to be wrong.
    wrong_offset_ms: Option<i64>,
    /// The number of consecutive confirmed blocks that repeated an outdated time, and the last one's lag.
    outdated_blocks: (u32, i64),
}

impl LocalClock {
    pub fn new(source: Arc<dyn ClockSource>, tolerance_ms: u64) -> Self {
        Self { source: Some(source), tolerance_ms, ..Self::default() }
    }

    /// Reads the uptime, and follows the system clock unless it has stepped (K1).
    pub fn read_uptime_ms(&mut self) -> u64 {
        let reading = self.source.as_ref().map(|source| source.read_clocks()).unwrap_or_default();
        let step_ms = reading.system_time_ms as i64 - reading.uptime_ms as i64 - self.origin_ms;
        if self.is_verified && !self.is_tolerated(step_ms) {
            self.ignored_step_ms = Some(step_ms);
        } else {
            self.apply_step(step_ms);
        }
        reading.uptime_ms
    }

    /// Returns the Unix time at `uptime_ms`.
    pub fn get_time_ms(&self, uptime_ms: u64) -> u64 {
        uptime_ms.saturating_add_signed(self.origin_ms)
    }

    /// Returns the time for a block of ours at `uptime_ms`. A clock that is known to be ahead would cost us the window.
    /// One that is behind is not corrected, because it repeats the parent's time, and all clocks can be behind at once.
    pub fn get_proposal_time_ms(&self, uptime_ms: u64) -> u64 {
        self.get_time_ms(uptime_ms).saturating_sub(self.wrong_offset_ms.unwrap_or(0).max(0) as u64)
    }

    /// K2: compares the clock with a confirmed block of `time_ms` that arrived at `uptime_ms`.
    pub fn record_confirmed(&mut self, uptime_ms: u64, time_ms: u64, repeats_time: bool) {
        let mut offset_ms = (self.get_time_ms(uptime_ms) as i64).saturating_sub_unsigned(time_ms);
        let is_behind = offset_ms < 0 && !self.is_tolerated(offset_ms);
        let is_outdated = repeats_time && offset_ms > 0 && !self.is_tolerated(offset_ms);
        self.outdated_blocks =
            if is_outdated { (self.outdated_blocks.0.saturating_add(1), offset_ms) } else { (0, 0) };
        // The step may correct a pause of this virtual machine, which no block can show if the quorum needs our ACK.
        if self.outdated_blocks.0 >= MAX_OUTDATED_BLOCK_COUNT
            && self.ignored_step_ms.is_some_and(|step_ms| step_ms.unsigned_abs() <= MAX_UNCONFIRMED_STEP_MS)
        {
            self.is_verified = false;
        }
        // A repeated time is only a lower bound of the quorum's clocks.
        if repeats_time && !is_behind {
            if !is_outdated {
                (self.disagreement, self.wrong_offset_ms) = (None, None);
            }
            return;
        }
        if let Some(step_ms) = self.ignored_step_ms
            && !self.is_tolerated(offset_ms)
            && self.is_tolerated(offset_ms.saturating_add(step_ms))
        {
            self.apply_step(step_ms);
            offset_ms += step_ms;
        }
        if self.is_tolerated(offset_ms) {
            (self.is_verified, self.disagreement, self.wrong_offset_ms) = (true, None, None);
            return;
        }
        // Delayed blocks look like a clock that is ahead, but the offsets of a backlog shrink while it is read.
        let disagreement = self
            .disagreement
            .filter(|disagreement| {
                (is_behind && disagreement.first_offset_ms < 0)
                    || disagreement.first_offset_ms.abs_diff(offset_ms) <= self.tolerance_ms / 2
            })
            .unwrap_or(Disagreement { first_uptime_ms: uptime_ms, first_offset_ms: offset_ms });
        self.disagreement = Some(disagreement);
        let is_steady = uptime_ms >= disagreement.first_uptime_ms + self.tolerance_ms;
        if is_steady || self.wrong_offset_ms.is_some() {
            (self.is_verified, self.wrong_offset_ms) = (false, Some(offset_ms));
        }
    }

    pub fn get_fault(&self) -> Option<ClockFault> {
        let (outdated_count, lag_ms) = self.outdated_blocks;
        let offset = self.wrong_offset_ms.map(|offset_ms| ClockFault::Offset { offset_ms });
        let step = self.ignored_step_ms.map(|step_ms| ClockFault::IgnoredStep { step_ms });
        let no_quorum =
            (outdated_count >= MAX_OUTDATED_BLOCK_COUNT).then_some(ClockFault::NoQuorum { lag_ms });
        step.or(offset).or(no_quorum)
    }

    fn is_tolerated(&self, offset_ms: i64) -> bool {
        offset_ms.unsigned_abs() <= self.tolerance_ms
    }

    fn apply_step(&mut self, step_ms: i64) {
        self.origin_ms += step_ms;
        self.ignored_step_ms = None;
        if !self.is_tolerated(step_ms) {
            (self.disagreement, self.wrong_offset_ms) = (None, None);
        }
    }
}
