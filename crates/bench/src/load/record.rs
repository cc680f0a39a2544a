//! What a sender thread knows of one submission. Times are microseconds since the start of the timed phase.

use std::collections::VecDeque;

use mesa_types::Slot;

use crate::history::{HistoryRecord, Outcome};
use crate::schedule::SignedTransaction;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    InFlight,
    /// In the resend queue.
    Queued,
    /// Confirmed, or refused for good.
    Ended,
}

/// The first outcome that the client received.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Confirmation {
    pub outcome: Outcome,
    pub time_us: u64,
    pub endpoint: u32,
    /// Whether it applied with a failed payment or a skipped quote.
    pub is_partial: bool,
}

#[derive(Debug)]
pub(crate) struct Submission {
    /// Its `bytes` are empty once it has ended.
    pub transaction: SignedTransaction,
    pub scheduled_us: u64,
    pub status: Status,
    /// Whether it is outside the schedule, and so in no latency.
    pub is_gap_fill: bool,
    pub was_resent: bool,
    pub was_refused: bool,
    pub confirmation: Option<Confirmation>,
}

impl Submission {
    pub fn build_history_record(&self, finalized_us: Option<u64>) -> HistoryRecord {
        let SignedTransaction { id, wallet, nonce, .. } = self.transaction;
        let (outcome, confirmed_us) =
            self.confirmation.map(|confirmation| (confirmation.outcome, confirmation.time_us)).unzip();
        HistoryRecord {
            id,
            wallet,
            nonce,
            scheduled_us: self.scheduled_us,
            confirmed_us,
            finalized_us,
            outcome,
        }
    }
}

/// Rising finalized slots, with the times at which they were first reported.
#[derive(Debug, Default)]
pub(crate) struct FinalityLog(VecDeque<(Slot, u64)>);

impl FinalityLog {
    /// Also forgets the reports before `oldest_us`, except the last of them.
    pub fn record_slot(&mut self, slot: Slot, time_us: u64, oldest_us: u64) {
        if self.0.back().is_none_or(|(last_slot, _)| *last_slot < slot) {
            self.0.push_back((slot, time_us));
        }
        while self.0.get(1).is_some_and(|(_, time_us)| *time_us < oldest_us) {
            self.0.pop_front();
        }
    }

    pub fn find_time(&self, slot: Slot) -> Option<u64> {
        self.0.get(self.0.partition_point(|(finalized, _)| *finalized < slot)).map(|(_, time_us)| *time_us)
    }

    /// Returns when the client learned that `submission` is finalized.
    pub fn find_finalized_time(&self, submission: &Submission) -> Option<u64> {
        let Confirmation { outcome, time_us, .. } = submission.confirmation?;
        Some(self.find_time(outcome.slot)?.max(time_us))
    }
}
