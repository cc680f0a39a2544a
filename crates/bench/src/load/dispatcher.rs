//! Decides when one sender thread submits each transaction, and records the forwarder's reports. It performs no I/O and
//! reads no clock.

use mesa_client::api::ErrorCode;
use mesa_client::{ForwarderEvent, StreamEnding};
use mesa_types::Slot;

use super::record::{SenderRecord, Status};
use super::retry_queue::RetryQueue;
use crate::history::Outcome;

pub(super) struct Dispatcher {
    /// A transaction that is not confirmed this long after its scheduled time is a miss.
    timeout_us: u64,
    retry_queue: RetryQueue,
    /// The confirmed transactions that the workload submits a second time.
    repeated_indexes: Vec<u32>,
    next_index: usize,
    unresolved_count: usize,
    highest_confirmed_slot: Option<Slot>,
    record: SenderRecord,
}

impl Dispatcher {
    pub fn new(record: SenderRecord, timeout_us: u64) -> Self {
        Self {
            timeout_us,
            retry_queue: RetryQueue::default(),
            repeated_indexes: Vec::new(),
            next_index: 0,
            unresolved_count: record.schedule.len(),
            highest_confirmed_slot: None,
            record,
        }
    }

    /// Returns the indexes of the transactions to submit at `now_us`.
    pub fn take_due(&mut self, now_us: u64) -> Vec<u32> {
        let mut indexes = self.retry_queue.take_due(now_us);
        indexes.retain(|index| self.record.observations[*index as usize].status == Status::Queued);
        while self.next_index < self.record.observations.len() {
            let entry = *self.record.schedule.get_entry(self.next_index);
            let Some(lag_us) = now_us.checked_sub(entry.time_us) else { break };
            self.record.scheduling_lag.record_duration(lag_us);
            if self.retry_queue.contains_wallet(entry.wallet) {
                // The wallet's earlier refusal is the reason if this transaction misses its timeout.
                self.record.observations[self.next_index].was_refused = true;
                self.enqueue_retry(self.next_index);
            } else {
                indexes.push(self.next_index as u32);
            }
            self.next_index += 1;
        }
        indexes.iter().for_each(|index| self.record.observations[*index as usize].set_in_flight());
        indexes.append(&mut self.repeated_indexes);
        indexes
    }

    /// Records an event whose tag is an index of [`Self::take_due`].
    pub fn handle_event(&mut self, event: ForwarderEvent, now_us: u64) {
        match event {
            ForwarderEvent::Ended { tag, endpoint, slot, ending, .. }
            | ForwarderEvent::Repeated { tag, endpoint, slot, ending, .. } => match ending {
                StreamEnding::Executed { code, entry_index, is_partial } => {
                    self.record.observations[tag as usize].is_partial |= is_partial;
                    self.handle_outcome(endpoint, tag as usize, Outcome { slot, entry_index, code }, now_us)
                }
                StreamEnding::Superseded => self.handle_refusal(tag as usize, None, None, now_us),
                StreamEnding::Expired => {
                    self.handle_refusal(tag as usize, Some(ErrorCode::Expired), None, now_us)
                }
            },
            ForwarderEvent::Refused { tag, error } => {
                let is_retryable = error.is_retryable() || error.get_name() == ErrorCode::NonceTooFarAhead;
                let retry_after_us = error.data.retry_after_ms.unwrap_or(0).saturating_mul(1000);
                self.handle_refusal(
                    tag as usize,
                    Some(error.get_name()),
                    is_retryable.then_some(retry_after_us),
                    now_us,
                );
            }
            ForwarderEvent::TimedOut { tag } => {
                if self.record.observations[tag as usize].status == Status::InFlight {
                    self.record.resubmitted_after_timeout += 1;
                    self.enqueue_retry(tag as usize);
                }
            }
            ForwarderEvent::Finalized(watermark) => {
                self.record.finality_log.record_slot(watermark.slot, now_us)
            }
            ForwarderEvent::Disconnected { .. } => {}
        }
    }

    fn handle_outcome(&mut self, endpoint: usize, index: usize, outcome: Outcome, now_us: u64) {
        let observation = &mut self.record.observations[index];
        match observation.get_confirmation() {
            Some((first_outcome, _)) if first_outcome == outcome => self.record.repeated_outcome_count += 1,
            Some(_) => self.record.conflicting_outcomes.push((index as u32, outcome)),
            None => {
                self.unresolved_count -= usize::from(observation.status != Status::Abandoned);
                observation.set_confirmation(outcome, endpoint, now_us);
                self.repeated_indexes
                    .extend(self.record.schedule.get_entry(index).retry.then_some(index as u32));
            }
        }
        self.highest_confirmed_slot = self.highest_confirmed_slot.max(Some(outcome.slot));
    }

    /// `code` is `None` for a superseded transaction. `retry_after_us` is `None` if no retry of the same bytes can succeed.
    fn handle_refusal(
        &mut self,
        index: usize,
        code: Option<ErrorCode>,
        retry_after_us: Option<u64>,
        now_us: u64,
    ) {
        match self.record.refusal_counts.iter_mut().find(|(other, _)| *other == code) {
            Some((_, count)) => *count += 1,
            None => self.record.refusal_counts.push((code, 1)),
        }
        let observation = &mut self.record.observations[index];
        if observation.status != Status::InFlight {
            return;
        }
        observation.was_refused = true;
        if observation.is_first_submission {
            let scheduled_us = self.record.schedule.get_entry(index).time_us;
            self.record.refusal_latency.record_duration(now_us - scheduled_us);
        }
        if let Some(retry_after_us) = retry_after_us {
            self.retry_queue.record_refusal(now_us, retry_after_us);
            self.enqueue_retry(index);
        } else {
            observation.status = Status::Abandoned;
            self.unresolved_count -= 1;
        }
    }

    /// Whether every transaction is finalized or abandoned, or the last one has timed out.
    pub fn is_finished(&self, now_us: u64) -> bool {
        let Some(last_index) = self.record.observations.len().checked_sub(1) else { return true };
        now_us > self.record.schedule.get_entry(last_index).time_us + self.timeout_us
            || self.unresolved_count == 0
                && self
                    .highest_confirmed_slot
                    .is_none_or(|slot| self.record.finality_log.find_time(slot).is_some())
    }

    pub fn into_record(self) -> SenderRecord {
        self.record
    }

    fn enqueue_retry(&mut self, index: usize) {
        self.record.observations[index].status = Status::Queued;
        self.retry_queue.push(index as u32, self.record.schedule.get_entry(index).wallet);
    }
}

#[cfg(test)]
mod tests;
