//! Decides what one sender thread submits, and measures the forwarders' reports. It performs no I/O and reads no clock.
//!
//! Each arrival of the schedule submits exactly one transaction: its wallet's lowest nonce that is not in flight. So a
//! refused transaction is a miss, and becomes a **spare** that the wallet's next arrival sends in place of its own.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use anyhow::ensure;
use bytes::Bytes;
use mesa_client::api::ErrorCode;
use mesa_client::{ForwarderEvent, StreamEnding};
use mesa_types::{Slot, WalletId};
use rustc_hash::FxHashMap;

use super::meter::Meter;
use super::record::{Confirmation, FinalityLog, Status, Submission};
use super::resend_queue::ResendQueue;
use crate::history::{HistoryRecord, Outcome};
use crate::schedule::{Arrival, SignedTransaction};

/// A submission is kept this long, so that the answers to its other copies are compared with the first.
const MIN_RETENTION_US: u64 = 2_000_000;
/// A younger transaction is not checked for a gap before it, because it may still be refused too.
const GAP_FILL_DELAY_US: u64 = 100_000;
/// Bounds the work of one tick on the window, beyond twice its arrivals.
const MAX_TICK_STEPS: usize = 1_024;
/// About 5 GB.
const MAX_BACKLOG_LENGTH: usize = 16_000_000;

/// A transaction to submit.
pub(super) struct Request {
    pub tag: u64,
    pub wallet: WalletId,
    pub bytes: Bytes,
}

impl Request {
    fn new(tag: u64, transaction: &SignedTransaction) -> Self {
        Self { tag, wallet: transaction.wallet, bytes: transaction.bytes.clone() }
    }
}

/// The signed transactions that are neither in flight nor known to have ended, by wallet and nonce.
#[derive(Default)]
struct Spares {
    by_wallet: FxHashMap<WalletId, BTreeMap<u64, Box<SignedTransaction>>>,
    count: usize,
}

impl Spares {
    fn insert(&mut self, transaction: SignedTransaction) {
        self.count += 1;
        self.by_wallet.entry(transaction.wallet).or_default().insert(transaction.nonce, transaction.into());
    }

    /// Removes the lowest nonce of `wallet` if it is below `end_nonce` and `is_allowed` agrees.
    fn pop_lowest(
        &mut self,
        wallet: WalletId,
        end_nonce: u64,
        is_allowed: impl FnOnce() -> bool,
    ) -> Option<SignedTransaction> {
        let Entry::Occupied(mut entry) = self.by_wallet.entry(wallet) else { return None };
        let lowest = entry.get_mut().first_entry().filter(|lowest| *lowest.key() < end_nonce && is_allowed());
        let transaction = lowest?.remove();
        self.count -= 1;
        if entry.get().is_empty() {
            entry.remove();
        }
        Some(*transaction)
    }
}

/// The submissions by tag.
#[derive(Default)]
struct Submissions {
    /// The recent ones, with consecutive tags.
    window: VecDeque<Submission>,
    first_tag: u64,
    /// Those that are measured as misses, and still in flight.
    late: FxHashMap<u64, Submission>,
}

impl Submissions {
    fn find_recent(&self, tag: u64) -> Option<&Submission> {
        self.window.get(tag.checked_sub(self.first_tag)? as usize)
    }

    fn find_mut(&mut self, tag: u64) -> Option<&mut Submission> {
        match tag.checked_sub(self.first_tag) {
            Some(index) => self.window.get_mut(index as usize),
            None => self.late.get_mut(&tag),
        }
    }
}

pub(super) struct Dispatcher {
    pub meter: Meter,
    /// The records of the submissions that have left the dispatcher, for the caller to take.
    pub history: Vec<HistoryRecord>,
    submissions: Submissions,
    spares: Spares,
    resend_queue: ResendQueue,
    /// The confirmed transactions that the workload submits a second time.
    repetitions: Vec<Request>,
    finality_log: FinalityLog,
    /// The next submission that is checked for a gap before it.
    gap_scan_tag: u64,
    /// The submissions in the window that have not ended.
    unresolved_count: usize,
    last_arrival_us: u64,
    highest_confirmed_slot: Option<Slot>,
}

impl Dispatcher {
    pub fn new(meter: Meter) -> Self {
        Self {
            meter,
            history: Vec::new(),
            submissions: Submissions::default(),
            spares: Spares::default(),
            resend_queue: ResendQueue::default(),
            repetitions: Vec::new(),
            finality_log: FinalityLog::default(),
            gap_scan_tag: 0,
            unresolved_count: 0,
            last_arrival_us: 0,
            highest_confirmed_slot: None,
        }
    }

    /// Returns what to submit at `now_us`, when `arrivals` have fallen due.
    pub fn handle_tick(&mut self, arrivals: Vec<Arrival>, now_us: u64) -> anyhow::Result<Vec<Request>> {
        let (mut requests, step_count) =
            (std::mem::take(&mut self.repetitions), MAX_TICK_STEPS + 2 * arrivals.len());
        self.resend_queue.advance_time(now_us, arrivals.len());
        while let Some(tag) = self.resend_queue.pop_due(|tag| {
            self.submissions.find_recent(tag).is_some_and(|submission| submission.status == Status::Queued)
        }) {
            let submission = self.submissions.find_mut(tag).expect("the submission is queued");
            (submission.status, submission.was_resent) = (Status::InFlight, true);
            requests.push(Request::new(tag, &submission.transaction));
        }
        for Arrival { time_us, mut transaction } in arrivals {
            self.meter.record_arrival(transaction.wallet, time_us, now_us);
            self.last_arrival_us = time_us;
            if let Some(spare) = self.spares.pop_lowest(transaction.wallet, transaction.nonce, || true) {
                self.spares.insert(std::mem::replace(&mut transaction, spare));
            }
            requests.push(self.add_submission(transaction, time_us, false));
        }
        self.fill_gaps(now_us, &mut requests);
        for _ in 0..step_count {
            if !self.submissions.window.front().is_some_and(|first| self.is_measurable(first, now_us)) {
                break;
            }
            self.retire_first();
        }
        let length = self.spares.count + self.submissions.late.len();
        ensure!(
            length <= MAX_BACKLOG_LENGTH,
            "a sender thread holds {length} refused or unanswered transactions, expected at most {MAX_BACKLOG_LENGTH}"
        );
        Ok(requests)
    }

    fn add_submission(
        &mut self,
        transaction: SignedTransaction,
        scheduled_us: u64,
        is_gap_fill: bool,
    ) -> Request {
        let request =
            Request::new(self.submissions.first_tag + self.submissions.window.len() as u64, &transaction);
        self.unresolved_count += 1;
        self.submissions.window.push_back(Submission {
            transaction,
            scheduled_us,
            status: Status::InFlight,
            is_gap_fill,
            was_resent: is_gap_fill,
            was_refused: false,
            confirmation: None,
        });
        request
    }

    /// Submits the spares behind which admitted transactions wait, because their wallet's next arrival may be far away.
    fn fill_gaps(&mut self, now_us: u64, requests: &mut Vec<Request>) {
        if self.spares.count == 0 {
            return;
        }
        self.gap_scan_tag = self.gap_scan_tag.max(self.submissions.first_tag);
        for _ in 0..MAX_TICK_STEPS {
            let submission = self.submissions.find_recent(self.gap_scan_tag);
            let Some(submission) =
                submission.filter(|other| other.scheduled_us + GAP_FILL_DELAY_US <= now_us)
            else {
                return self.gap_scan_tag = 0;
            };
            self.gap_scan_tag += 1;
            let SignedTransaction { wallet, nonce, .. } = submission.transaction;
            if submission.status != Status::Ended
                && let Some(spare) = self.spares.pop_lowest(wallet, nonce, || self.resend_queue.try_spend())
            {
                self.meter.measurements.counts.gap_fills += 1;
                requests.push(self.add_submission(spare, now_us, true));
            }
        }
    }

    fn is_measurable(&self, submission: &Submission, now_us: u64) -> bool {
        let age_us = now_us.saturating_sub(submission.scheduled_us);
        age_us > self.meter.settings.timeout_us
            || age_us > MIN_RETENTION_US
                && submission.status == Status::Ended
                && (submission.confirmation.is_none()
                    || self.finality_log.find_finalized_time(submission).is_some())
    }

    /// Measures the first submission of the window, and removes it.
    fn retire_first(&mut self) {
        let Submissions { window, first_tag, late } = &mut self.submissions;
        let submission = window.pop_front().expect("the window is not empty");
        let finalized_us = self.finality_log.find_finalized_time(&submission);
        if !submission.is_gap_fill {
            self.meter.record_submission(&submission, finalized_us);
        }
        self.unresolved_count -= usize::from(submission.status != Status::Ended);
        if submission.status != Status::InFlight {
            self.history.push(submission.build_history_record(finalized_us));
        }
        match submission.status {
            Status::InFlight => drop(late.insert(*first_tag, submission)),
            Status::Queued => self.spares.insert(submission.transaction),
            Status::Ended => {}
        }
        *first_tag += 1;
    }

    /// Records an event whose tag is that of a [`Request`].
    pub fn handle_event(&mut self, event: ForwarderEvent, now_us: u64) {
        match event {
            ForwarderEvent::Ended { tag, endpoint, slot, ending, .. }
            | ForwarderEvent::Repeated { tag, endpoint, slot, ending, .. } => match ending {
                StreamEnding::Executed { code, entry_index, is_partial } => {
                    let (outcome, endpoint) = (Outcome { slot, entry_index, code }, endpoint as u32);
                    self.handle_outcome(tag, Confirmation { outcome, time_us: now_us, endpoint, is_partial })
                }
                StreamEnding::Superseded => self.handle_refusal(tag, None, false, now_us),
                StreamEnding::Expired => self.handle_refusal(tag, Some(ErrorCode::Expired), false, now_us),
            },
            ForwarderEvent::Refused { tag, error } => {
                let is_retryable = error.is_retryable() || error.get_name() == ErrorCode::NonceTooFarAhead;
                self.handle_refusal(tag, Some(error.get_name()), is_retryable, now_us);
            }
            ForwarderEvent::TimedOut { tag } => {
                if self.submissions.find_mut(tag).is_some_and(|other| other.status == Status::InFlight) {
                    self.meter.measurements.counts.resubmitted_after_timeout += 1;
                    self.enqueue_resend(tag, now_us);
                }
            }
            ForwarderEvent::Finalized(watermark) => {
                let oldest_us = now_us.saturating_sub(2 * self.meter.settings.timeout_us);
                self.finality_log.record_slot(watermark.slot, now_us, oldest_us)
            }
            ForwarderEvent::Disconnected { .. } => {}
        }
    }

    fn handle_outcome(&mut self, tag: u64, confirmation: Confirmation) {
        let Some(submission) = self.submissions.find_mut(tag) else { return };
        let outcome = confirmation.outcome;
        self.highest_confirmed_slot = self.highest_confirmed_slot.max(Some(outcome.slot));
        match submission.confirmation {
            Some(first) if first.outcome == outcome => self.meter.measurements.counts.repeated_outcomes += 1,
            // At most one of the two outcomes passes the history check.
            Some(_) => self
                .history
                .push(HistoryRecord { outcome: Some(outcome), ..submission.build_history_record(None) }),
            None => {
                submission.confirmation = Some(confirmation);
                self.meter.record_confirmation(submission, confirmation.time_us);
                if submission.was_resent {
                    self.resend_queue.record_success();
                }
                if submission.transaction.retry && submission.status != Status::Ended {
                    self.repetitions.push(Request::new(tag, &submission.transaction));
                }
                self.end_submission(tag);
            }
        }
    }

    /// `code` is `None` for a superseded transaction.
    fn handle_refusal(&mut self, tag: u64, code: Option<ErrorCode>, is_retryable: bool, now_us: u64) {
        self.meter.count_refusal(code);
        let submission = self.submissions.find_mut(tag);
        let Some(submission) = submission.filter(|other| other.status == Status::InFlight) else { return };
        if !std::mem::replace(&mut submission.was_refused, true) && !submission.is_gap_fill {
            self.meter.record_refusal(submission.scheduled_us, now_us);
        }
        if is_retryable && self.meter.settings.retries_refusals {
            return self.enqueue_resend(tag, now_us);
        }
        let transaction = self.end_submission(tag);
        // Both of these mean that the nonce is consumed.
        if !matches!(code, None | Some(ErrorCode::HistoryUnavailable)) {
            self.spares.insert(transaction);
        }
    }

    /// Queues a submission that is in flight, or makes it a spare if it is already a miss.
    fn enqueue_resend(&mut self, tag: u64, now_us: u64) {
        if tag < self.submissions.first_tag {
            let transaction = self.end_submission(tag);
            return self.spares.insert(transaction);
        }
        self.submissions.find_mut(tag).expect("the submission is in flight").status = Status::Queued;
        self.resend_queue.push(tag, now_us);
    }

    /// Marks the known submission `tag` as ended, and returns its transaction.
    fn end_submission(&mut self, tag: u64) -> SignedTransaction {
        if tag < self.submissions.first_tag {
            let submission = self.submissions.late.remove(&tag).expect("the submission is known");
            self.history.push(submission.build_history_record(None));
            return submission.transaction;
        }
        let submission = self.submissions.find_mut(tag).expect("the submission is known");
        let previous_status = std::mem::replace(&mut submission.status, Status::Ended);
        self.unresolved_count -= usize::from(previous_status != Status::Ended);
        let bytes = std::mem::take(&mut submission.transaction.bytes);
        SignedTransaction { bytes, ..submission.transaction }
    }

    /// Whether every submission so far is finalized or refused, or the last arrival has timed out.
    pub fn is_idle(&self, now_us: u64) -> bool {
        now_us > self.last_arrival_us + self.meter.settings.timeout_us
            || self.unresolved_count == 0
                && self.highest_confirmed_slot.is_none_or(|slot| self.finality_log.find_time(slot).is_some())
    }

    /// Measures the remaining submissions, and adds them to the history.
    pub fn retire_all(&mut self) {
        while !self.submissions.window.is_empty() {
            self.retire_first();
        }
        let late_submissions = self.submissions.late.drain().map(|(_, submission)| submission);
        self.history.extend(late_submissions.map(|submission| submission.build_history_record(None)));
    }
}

#[cfg(test)]
mod tests;
