//! What one sender thread observed. Times are microseconds since the start of the timed phase.

use std::sync::Arc;

use mesa_client::api::ErrorCode;
use mesa_client::routing::RouterStatistics;
use mesa_types::Slot;

use crate::histogram::LatencyHistogram;
use crate::history::{HistoryRecord, Outcome};
use crate::schedule::Schedule;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Status {
    #[default]
    Scheduled,
    InFlight,
    /// In the retry queue.
    Queued,
    /// Refused with an error that no retry can fix.
    Abandoned,
    Confirmed,
}

/// The state of one transaction.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Observation {
    pub status: Status,
    /// Whether it, or an earlier transaction of its wallet that it had to wait for, was refused.
    pub was_refused: bool,
    /// Whether it applied with a failed payment or a skipped quote.
    pub is_partial: bool,
    /// Whether it was last sent at its scheduled time.
    pub is_first_submission: bool,
    /// The endpoint that first reported its outcome.
    pub endpoint: u32,
    outcome: Outcome,
    confirmed_us: u64,
}

impl Observation {
    /// Returns the first outcome that the client received, and the time at which it did.
    pub fn get_confirmation(&self) -> Option<(Outcome, u64)> {
        (self.status == Status::Confirmed).then_some((self.outcome, self.confirmed_us))
    }

    pub fn set_confirmation(&mut self, outcome: Outcome, endpoint: usize, confirmed_us: u64) {
        *self = Self { status: Status::Confirmed, endpoint: endpoint as u32, outcome, confirmed_us, ..*self };
    }

    pub fn set_in_flight(&mut self) {
        self.is_first_submission = self.status == Status::Scheduled;
        self.status = Status::InFlight;
    }
}

/// Rising finalized slots, with the times at which they were reported.
#[derive(Clone, Debug, Default)]
pub(crate) struct FinalityLog(Vec<(Slot, u64)>);

impl FinalityLog {
    pub fn record_slot(&mut self, slot: Slot, time_us: u64) {
        if self.0.last().is_none_or(|(last_slot, _)| *last_slot < slot) {
            self.0.push((slot, time_us));
        }
    }

    pub fn find_time(&self, slot: Slot) -> Option<u64> {
        self.0.get(self.0.partition_point(|(finalized, _)| *finalized < slot)).map(|(_, time_us)| *time_us)
    }
}

pub(crate) struct SenderRecord {
    pub schedule: Arc<Schedule>,
    /// One per entry of `schedule`.
    pub observations: Vec<Observation>,
    /// Outcomes that differ from the first one for the same transaction.
    pub conflicting_outcomes: Vec<(u32, Outcome)>,
    /// The first report of each slot by any endpoint.
    pub finality_log: FinalityLog,
    pub scheduling_lag: LatencyHistogram,
    /// From the scheduled time to the refusal of a first submission.
    pub refusal_latency: LatencyHistogram,
    /// By the error, which is `None` for a superseded transaction.
    pub refusal_counts: Vec<(Option<ErrorCode>, u64)>,
    /// Outcomes that equal an earlier one for the same transaction.
    pub repeated_outcome_count: u64,
    pub statistics: RouterStatistics,
    pub resubmitted_after_timeout: u64,
}

impl SenderRecord {
    pub fn new(schedule: Arc<Schedule>) -> Self {
        Self {
            observations: vec![Observation::default(); schedule.len()],
            schedule,
            conflicting_outcomes: Vec::new(),
            finality_log: FinalityLog::default(),
            scheduling_lag: LatencyHistogram::default(),
            refusal_latency: LatencyHistogram::default(),
            refusal_counts: Vec::new(),
            repeated_outcome_count: 0,
            statistics: RouterStatistics::default(),
            resubmitted_after_timeout: 0,
        }
    }

    /// Returns when the client learned that the transaction at `index` is finalized.
    pub fn find_finalized_time(&self, index: usize) -> Option<u64> {
        let (outcome, confirmed_us) = self.observations[index].get_confirmation()?;
        Some(self.finality_log.find_time(outcome.slot)?.max(confirmed_us))
    }

    /// Iterates over one record per transaction, and one more per conflicting outcome.
    pub fn iter_history(&self) -> impl Iterator<Item = HistoryRecord> {
        let build_record = move |index: usize| {
            let entry = self.schedule.get_entry(index);
            let (outcome, confirmed_us) = self.observations[index].get_confirmation().unzip();
            HistoryRecord {
                id: self.schedule.compute_transaction_id(index),
                wallet: entry.wallet,
                nonce: entry.nonce,
                scheduled_us: entry.time_us,
                confirmed_us,
                finalized_us: self.find_finalized_time(index),
                outcome,
            }
        };
        let conflicts = (self.conflicting_outcomes.iter()).map(move |&(index, outcome)| HistoryRecord {
            outcome: Some(outcome),
            ..build_record(index as usize)
        });
        (0..self.observations.len()).map(build_record).chain(conflicts)
    }
}
