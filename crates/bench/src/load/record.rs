//! What one sender thread observed. Times are microseconds since the start of the timed phase.

use std::collections::BTreeMap;
use std::sync::Arc;

use mesa_types::Slot;

use super::Timeouts;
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
    /// Whether it was last sent at its scheduled time.
    pub is_first_submission: bool,
    /// The endpoint that confirmed it, or else the one to which it was last sent.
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

    pub fn set_in_flight(&mut self, endpoint: usize) {
        self.is_first_submission = self.status == Status::Scheduled;
        (self.status, self.endpoint) = (Status::InFlight, endpoint as u32);
    }

    pub fn is_in_flight_at(&self, endpoint: usize) -> bool {
        self.status == Status::InFlight && self.endpoint == endpoint as u32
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

    fn find_time(&self, slot: Slot) -> Option<u64> {
        self.0.get(self.0.partition_point(|(finalized, _)| *finalized < slot)).map(|(_, time_us)| *time_us)
    }
}

pub(crate) struct SenderRecord {
    pub schedule: Arc<Schedule>,
    /// One per entry of `schedule`.
    pub observations: Vec<Observation>,
    /// Outcomes that differ from the first one for the same transaction.
    pub conflicting_outcomes: Vec<(u32, Outcome)>,
    /// One per endpoint.
    pub finality_logs: Vec<FinalityLog>,
    /// The first report of each slot by any endpoint.
    pub earliest_finality_log: FinalityLog,
    pub scheduling_lag: LatencyHistogram,
    /// From the scheduled time to the refusal of a first submission.
    pub refusal_latency: LatencyHistogram,
    pub refusals_by_reason: BTreeMap<String, u64>,
    /// Outcomes that equal an earlier one for the same transaction.
    pub repeated_outcome_count: u64,
    pub failover_count: u64,
    pub resubmitted_after_failover: u64,
    pub resubmitted_after_timeout: u64,
}

impl SenderRecord {
    pub fn new(schedule: Arc<Schedule>, endpoint_count: usize) -> Self {
        Self {
            observations: vec![Observation::default(); schedule.len()],
            schedule,
            conflicting_outcomes: Vec::new(),
            finality_logs: vec![FinalityLog::default(); endpoint_count],
            earliest_finality_log: FinalityLog::default(),
            scheduling_lag: LatencyHistogram::default(),
            refusal_latency: LatencyHistogram::default(),
            refusals_by_reason: BTreeMap::new(),
            repeated_outcome_count: 0,
            failover_count: 0,
            resubmitted_after_failover: 0,
            resubmitted_after_timeout: 0,
        }
    }

    /// Returns when the client learns that `slot` is finalized: from the validator whose reports are in
    /// `log`, or from another one after the failover timeout.
    pub fn find_finality_time(&self, log: &FinalityLog, slot: Slot, timeouts: Timeouts) -> Option<u64> {
        let failover_time_us = self.earliest_finality_log.find_time(slot)? + timeouts.failover_us;
        Some(log.find_time(slot).map_or(failover_time_us, |time_us| time_us.min(failover_time_us)))
    }

    /// Returns when the client learned that the transaction at `index` is finalized.
    pub fn find_finalized_time(&self, index: usize, timeouts: Timeouts) -> Option<u64> {
        let observation = &self.observations[index];
        let (outcome, confirmed_us) = observation.get_confirmation()?;
        let log = &self.finality_logs[observation.endpoint as usize];
        Some(self.find_finality_time(log, outcome.slot, timeouts)?.max(confirmed_us))
    }

    /// Iterates over one record per transaction, and one more per conflicting outcome.
    pub fn iter_history(&self, timeouts: Timeouts) -> impl Iterator<Item = HistoryRecord> {
        let build_record = move |index: usize| {
            let entry = self.schedule.get_entry(index);
            let (outcome, confirmed_us) = self.observations[index].get_confirmation().unzip();
            HistoryRecord {
                id: self.schedule.compute_transaction_id(index),
                wallet: entry.wallet,
                nonce: entry.nonce,
                scheduled_us: entry.time_us,
                confirmed_us,
                finalized_us: self.find_finalized_time(index, timeouts),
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
