//! Decides what one sender thread sends, when and to which validator, and records the replies. It performs
//! no I/O and reads no clock.

use std::collections::VecDeque;
use std::sync::Arc;

use mesa_types::{Slot, WalletId};

use super::progress::ProgressClock;
use super::record::{FinalityLog, SenderRecord, Status};
use super::retry_queue::RetryQueue;
use crate::history::Outcome;
use crate::routing::{Purpose, select_index};

const PROBE_INTERVAL_US: u64 = 250_000;
/// A confirmation that took longer than this many failover timeouts shows a backlog, not a validator worth
/// moving to. Failing over during an overload would only send the backlog again.
const MAX_PROGRESS_LATENCY_FACTOR: u64 = 4;
const MAX_BATCH_LENGTH: usize = 2048;

/// The limits that a sender applies.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    /// A transaction that is not confirmed this long after its scheduled time is a miss.
    pub transaction_us: u64,
    /// A validator that confirms nothing for this long, while others do, loses its wallets.
    pub failover_us: u64,
}

#[derive(Default)]
struct Endpoint {
    is_excluded: bool,
    /// Whether its latest reply was a refusal.
    is_refusing: bool,
    /// Indexes with their send times, oldest first. Answered ones are removed once they reach the front.
    in_flight: VecDeque<(u32, u64)>,
    /// The progress time since which a confirmation has been outstanding.
    silent_since_us: Option<u64>,
    /// Duplicates sent to an excluded endpoint, with the progress time of sending.
    probes: VecDeque<(u32, u64)>,
    next_probe_us: u64,
    highest_confirmed_slot: Slot,
    outbox: VecDeque<u32>,
}

pub(super) struct Dispatcher {
    timeouts: Timeouts,
    progress: Arc<ProgressClock>,
    endpoints: Vec<Endpoint>,
    /// The number of endpoints that wallets start with. The others replace the last ones of these, in order.
    home_count: usize,
    /// The endpoints that are not excluded.
    available_endpoints: Vec<usize>,
    retry_queue: RetryQueue,
    next_index: usize,
    unresolved_count: usize,
    record: SenderRecord,
}

impl Dispatcher {
    pub fn new(
        record: SenderRecord,
        home_count: usize,
        timeouts: Timeouts,
        progress: Arc<ProgressClock>,
    ) -> Self {
        let endpoint_count = record.finality_logs.len();
        Self {
            timeouts,
            progress,
            endpoints: (0..endpoint_count)
                .map(|index| Endpoint { is_excluded: index >= home_count, ..Endpoint::default() })
                .collect(),
            home_count,
            available_endpoints: (0..home_count).collect(),
            retry_queue: RetryQueue::default(),
            next_index: 0,
            unresolved_count: record.schedule.len(),
            record,
        }
    }

    /// Puts everything that is due at `now_us` into the outboxes.
    pub fn handle_tick(&mut self, now_us: u64) {
        (0..self.endpoints.len()).for_each(|endpoint| self.check_endpoint(endpoint, now_us));
        for index in self.retry_queue.take_due(now_us) {
            if self.record.observations[index as usize].status == Status::Queued {
                self.send_transaction(index, now_us);
            }
        }
        let first_index = self.next_index;
        while self.next_index < self.record.observations.len() {
            let entry = *self.record.schedule.get_entry(self.next_index);
            let Some(lag_us) = now_us.checked_sub(entry.time_us) else { break };
            self.record.scheduling_lag.record_duration(lag_us);
            if self.retry_queue.contains_wallet(entry.wallet) {
                // The wallet's earlier refusal is the reason if this transaction misses its timeout.
                self.record.observations[self.next_index].was_refused = true;
                self.enqueue_retry(self.next_index as u32);
            } else {
                self.send_transaction(self.next_index as u32, now_us);
            }
            self.next_index += 1;
        }
        if self.next_index > first_index && self.available_endpoints.len() < self.endpoints.len() {
            self.send_probes(self.next_index as u32 - 1, now_us);
        }
    }

    pub fn has_outbox(&self, endpoint: usize) -> bool {
        !self.endpoints[endpoint].outbox.is_empty()
    }

    /// Removes and returns the next indexes to write to `endpoint`.
    pub fn take_outbox(&mut self, endpoint: usize) -> Vec<u32> {
        let outbox = &mut self.endpoints[endpoint].outbox;
        outbox.drain(..outbox.len().min(MAX_BATCH_LENGTH)).collect()
    }

    pub fn handle_outcome(&mut self, endpoint: usize, index: u32, outcome: Outcome, now_us: u64) {
        let entry = *self.record.schedule.get_entry(index as usize);
        let latency_us = now_us - entry.time_us;
        if latency_us <= MAX_PROGRESS_LATENCY_FACTOR * self.timeouts.failover_us {
            self.progress.record_confirmation(now_us);
        }
        let observation = &mut self.record.observations[index as usize];
        match observation.get_confirmation() {
            Some((first_outcome, _)) if first_outcome == outcome => self.record.repeated_outcome_count += 1,
            Some(_) => self.record.conflicting_outcomes.push((index, outcome)),
            None => {
                self.unresolved_count -= usize::from(observation.status != Status::Abandoned);
                observation.set_confirmation(outcome, endpoint, now_us);
                self.endpoints[endpoint].outbox.extend(entry.retry.then_some(index));
            }
        }
        let (progress_us, failover_us) = (self.progress.get_time_us(), self.timeouts.failover_us);
        let state = &mut self.endpoints[endpoint];
        state.highest_confirmed_slot = state.highest_confirmed_slot.max(outcome.slot);
        state.is_refusing = false;
        state.silent_since_us = state.silent_since_us.and(Some(progress_us));
        let is_timely_probe =
            |&(probe, sent_us): &(u32, u64)| probe == index && progress_us - sent_us <= failover_us;
        if state.is_excluded
            && (self.available_endpoints.is_empty() || state.probes.iter().any(is_timely_probe))
        {
            self.set_excluded(endpoint, false);
        }
    }

    /// `retry_after_us` is `None` if no retry of the same bytes can succeed.
    pub fn handle_refusal(&mut self, endpoint: usize, index: u32, retry_after_us: Option<u64>, now_us: u64) {
        let observation = &mut self.record.observations[index as usize];
        if !observation.is_in_flight_at(endpoint) {
            return;
        }
        observation.was_refused = true;
        if observation.is_first_submission {
            let scheduled_us = self.record.schedule.get_entry(index as usize).time_us;
            self.record.refusal_latency.record_duration(now_us - scheduled_us);
        }
        if let Some(retry_after_us) = retry_after_us {
            self.endpoints[endpoint].is_refusing = true;
            self.retry_queue.record_refusal(now_us, retry_after_us);
            self.enqueue_retry(index);
        } else {
            observation.status = Status::Abandoned;
            self.unresolved_count -= 1;
        }
    }

    /// Counts refusals under their error name.
    pub fn count_refusals(&mut self, reason: String, count: usize) {
        *self.record.refusals_by_reason.entry(reason).or_default() += count as u64;
    }

    pub fn handle_finalized(&mut self, endpoint: usize, slot: Slot, now_us: u64) {
        self.record.finality_logs[endpoint].record_slot(slot, now_us);
        self.record.earliest_finality_log.record_slot(slot, now_us);
    }

    /// Moves the wallets and unanswered transactions of `endpoint` to the other endpoints. Returns whether
    /// the endpoint was in use until now.
    pub fn handle_failure(&mut self, endpoint: usize, now_us: u64) -> bool {
        let was_in_use = !self.endpoints[endpoint].is_excluded;
        self.record.failover_count += u64::from(was_in_use);
        self.set_excluded(endpoint, true);
        let state = &mut self.endpoints[endpoint];
        state.silent_since_us = None;
        state.outbox.clear();
        let mut indexes: Vec<u32> = state.in_flight.drain(..).map(|(index, _)| index).collect();
        indexes.retain(|index| self.record.observations[*index as usize].is_in_flight_at(endpoint));
        indexes.sort_unstable();
        indexes.dedup();
        self.record.resubmitted_after_failover += indexes.len() as u64;
        indexes.into_iter().for_each(|index| self.send_transaction(index, now_us));
        was_in_use
    }

    /// Whether every transaction is finalized or abandoned, or the last one has timed out.
    pub fn is_finished(&self, now_us: u64) -> bool {
        let Some(last_index) = self.record.observations.len().checked_sub(1) else { return true };
        let is_finalized = |(state, log): (&Endpoint, &FinalityLog)| {
            let slot = state.highest_confirmed_slot;
            slot == Slot(0)
                || self.record.find_finality_time(log, slot, self.timeouts).is_some_and(|time| time <= now_us)
        };
        now_us > self.record.schedule.get_entry(last_index).time_us + self.timeouts.transaction_us
            || self.unresolved_count == 0
                && self.endpoints.iter().zip(&self.record.finality_logs).all(is_finalized)
    }

    pub fn into_record(self) -> SenderRecord {
        self.record
    }

    /// Returns the replacement of `endpoint`, if it has one that confirms transactions.
    pub fn find_replacement(&self, endpoint: usize) -> Option<usize> {
        let index = endpoint + self.endpoints.len() - self.home_count;
        (index >= self.home_count && !self.endpoints.get(index)?.is_excluded).then_some(index)
    }

    fn select_endpoint(&self, wallet: WalletId) -> usize {
        let home = select_index(wallet, Purpose::Home, self.home_count);
        if !self.endpoints[home].is_excluded || self.available_endpoints.is_empty() {
            return home;
        }
        self.find_replacement(home).unwrap_or_else(|| {
            self.available_endpoints[select_index(wallet, Purpose::Failover, self.available_endpoints.len())]
        })
    }

    fn send_transaction(&mut self, index: u32, now_us: u64) {
        let endpoint = self.select_endpoint(self.record.schedule.get_entry(index as usize).wallet);
        self.record.observations[index as usize].set_in_flight(endpoint);
        let state = &mut self.endpoints[endpoint];
        state.in_flight.push_back((index, now_us));
        state.outbox.push_back(index);
        state.silent_since_us.get_or_insert_with(|| self.progress.get_time_us());
    }

    fn enqueue_retry(&mut self, index: u32) {
        self.record.observations[index as usize].status = Status::Queued;
        self.retry_queue.push(index, self.record.schedule.get_entry(index as usize).wallet);
    }

    /// Sends a duplicate of a new transaction to each excluded endpoint. A timely outcome shows that the
    /// validator has caught up, without risking the latency of its wallets.
    fn send_probes(&mut self, index: u32, now_us: u64) {
        let progress_us = self.progress.get_time_us();
        let observation = &self.record.observations[index as usize];
        for (endpoint, state) in self.endpoints.iter_mut().enumerate() {
            if state.is_excluded && now_us >= state.next_probe_us && observation.status == Status::InFlight {
                state.next_probe_us = now_us + PROBE_INTERVAL_US;
                state.probes.retain(|(_, sent_us)| progress_us - sent_us <= self.timeouts.failover_us);
                state.probes.push_back((index, progress_us));
                state.outbox.extend((!observation.is_in_flight_at(endpoint)).then_some(index));
            }
        }
    }

    /// Resubmits what `endpoint` has left unanswered for half the timeout, and fails over if it is stalled.
    fn check_endpoint(&mut self, endpoint: usize, now_us: u64) {
        // While the connection is congested, the unanswered transactions may not have been written yet.
        let is_congested = self.has_outbox(endpoint);
        while let Some(&(index, sent_us)) = self.endpoints[endpoint].in_flight.front() {
            let observation = &self.record.observations[index as usize];
            let is_unanswered = observation.is_in_flight_at(endpoint);
            if is_unanswered && (is_congested || now_us - sent_us <= self.timeouts.transaction_us / 2) {
                break;
            }
            self.endpoints[endpoint].in_flight.pop_front();
            if is_unanswered {
                self.record.resubmitted_after_timeout += 1;
                self.enqueue_retry(index);
            }
        }
        let state = &mut self.endpoints[endpoint];
        // A refusal does not end the silence, so a validator that only refuses also loses its wallets.
        if state.in_flight.is_empty() && !state.is_refusing {
            state.silent_since_us = None;
        }
        let progress_us = self.progress.get_time_us();
        if state.silent_since_us.is_some_and(|since_us| progress_us - since_us > self.timeouts.failover_us) {
            self.handle_failure(endpoint, now_us);
        }
    }

    fn set_excluded(&mut self, endpoint: usize, is_excluded: bool) {
        self.endpoints[endpoint].is_excluded = is_excluded;
        self.available_endpoints =
            (0..self.endpoints.len()).filter(|index| !self.endpoints[*index].is_excluded).collect();
    }
}

#[cfg(test)]
mod tests;
