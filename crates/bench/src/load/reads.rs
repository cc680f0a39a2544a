//! Open-loop finalized balance reads on one validator.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use mesa_client::api::methods::GetBalance;
use mesa_client::api::{AccountInfo, ReadOptions, Response};
use mesa_client::{ClientError, ReadReceiver, ReadSender, open_read_pipeline};
use mesa_types::AccountId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use super::LoadContext;
use crate::checker::{ViolationKind, Violations};
use crate::histogram::LatencyHistogram;

/// A read that falls due while this many are outstanding is a miss.
const MAX_OUTSTANDING_READS: usize = 20_000;
/// A node works on at most 4,096 reads of one connection, which is half a second of this rate.
const MAX_CONNECTION_RATE: u64 = 8_000;
const RECONNECT_INTERVAL_US: u64 = 200_000;
const SECOND_US: u64 = 1_000_000;

/// The reads that were scheduled after the warm-up.
#[derive(Default)]
pub(crate) struct ReadRecord {
    /// A miss counts as the timeout.
    pub latency: LatencyHistogram,
    /// From a read's scheduled time until it is handed to the socket.
    pub scheduling_lag: LatencyHistogram,
    pub missed_count: u64,
    /// The violations include the warm-up.
    pub violations: Violations,
}

#[derive(Default)]
struct ReaderState {
    record: ReadRecord,
    /// The index in the schedule of the first read that was neither sent nor skipped.
    next_index: u64,
    /// By index, the highest slot that was known to be finalized when the read was sent.
    outstanding: FxHashMap<u64, u64>,
}

struct Reader<'a> {
    context: &'a LoadContext,
    address: &'a str,
    /// The reads per second.
    rate: u64,
    /// The indexes of the reads after the warm-up.
    measured_indexes: Range<u64>,
    state: Mutex<ReaderState>,
}

/// Returns the reads per second of each connection to a node that gets `total_rate`.
pub(super) fn split_rate(total_rate: u64) -> impl Iterator<Item = u64> {
    let connection_count = total_rate.div_ceil(MAX_CONNECTION_RATE);
    (0..connection_count).map(move |index| (total_rate + index) / connection_count)
}

pub(super) async fn run_reader(
    context: Arc<LoadContext>,
    endpoint: usize,
    rate: u64,
    mut ticks: watch::Receiver<()>,
) -> ReadRecord {
    let timeout_us = context.meter.timeout_us;
    let read_count = (context.duration_us * rate).div_ceil(SECOND_US);
    let reader = Reader {
        context: &context,
        address: &context.plan.addresses[context.plan.thread_indexes[endpoint]][endpoint],
        rate,
        measured_indexes: (context.settings.warmup_seconds * rate).min(read_count)..read_count,
        state: Mutex::default(),
    };
    let end_time = context.start_time + std::time::Duration::from_micros(context.duration_us + timeout_us);
    // The reads that are outstanding at `end_time` are misses.
    tokio::time::timeout_at(end_time.into(), reader.run_schedule(&mut ticks)).await.ok();
    let mut record = reader.state.into_inner().record;
    record.missed_count = read_count - reader.measured_indexes.start - record.latency.count_samples();
    record.latency.record_repeated(timeout_us, record.missed_count);
    record
}

impl Reader<'_> {
    fn get_scheduled_us(&self, index: u64) -> u64 {
        index * SECOND_US / self.rate
    }

    /// Returns the number of reads that are due at `now_us`.
    fn count_due_reads(&self, now_us: u64) -> u64 {
        (now_us * self.rate).div_ceil(SECOND_US).min(self.measured_indexes.end)
    }

    /// Sends the whole schedule. The reads that are outstanding on a failed connection, or fall due without one, are misses.
    async fn run_schedule(&self, ticks: &mut watch::Receiver<()>) {
        while self.state.lock().next_index < self.measured_indexes.end {
            if let Ok((sender, receiver)) = open_read_pipeline(self.address).await {
                tokio::select! {
                    _ = self.send_reads(sender, ticks) => {}
                    _ = self.receive_responses(receiver) => {}
                }
            }
            let reconnect_us = self.context.get_time_us() + RECONNECT_INTERVAL_US;
            while self.context.get_time_us() < reconnect_us.min(self.context.duration_us) {
                if ticks.changed().await.is_err() {
                    return;
                }
            }
            let mut state = self.state.lock();
            state.outstanding.clear();
            state.next_index = self.count_due_reads(self.context.get_time_us());
        }
    }

    /// Sends the due reads on each tick, until all are answered.
    async fn send_reads(
        &self,
        mut sender: ReadSender<GetBalance>,
        ticks: &mut watch::Receiver<()>,
    ) -> Result<(), ClientError> {
        let layout = &self.context.layout;
        let account_count = layout.count_accounts_before(layout.wallet_count) as u32;
        let mut reads = Vec::new();
        while ticks.changed().await.is_ok() {
            {
                let now_us = self.context.get_time_us();
                let finalized_slot = self.context.finalized_slot.load(Ordering::Relaxed);
                let state = &mut *self.state.lock();
                let due_indexes = state.next_index..self.count_due_reads(now_us);
                state.next_index = due_indexes.end;
                for index in due_indexes.take(MAX_OUTSTANDING_READS - state.outstanding.len()) {
                    state.outstanding.insert(index, finalized_slot);
                    reads.push((
                        index,
                        GetBalance { account: AccountId(rand::random_range(0..account_count)) },
                    ));
                    if self.measured_indexes.contains(&index) {
                        state.record.scheduling_lag.record_duration(now_us - self.get_scheduled_us(index));
                    }
                }
                if state.next_index == self.measured_indexes.end && state.outstanding.is_empty() {
                    break;
                }
            }
            sender.send_reads(&reads, ReadOptions::FINALIZED).await?;
            reads.clear();
        }
        Ok(())
    }

    async fn receive_responses(&self, mut receiver: ReadReceiver<GetBalance>) -> Result<(), ClientError> {
        loop {
            let (index, result) = receiver.receive_response().await?;
            self.record_response(index, result.ok());
        }
    }

    fn record_response(&self, index: u64, response: Option<Response<AccountInfo>>) {
        let ReaderState { record, outstanding, .. } = &mut *self.state.lock();
        let (Some(finalized_slot), Some(response)) = (outstanding.remove(&index), response) else { return };
        let latency_us = self.context.get_time_us() - self.get_scheduled_us(index);
        if self.measured_indexes.contains(&index) && latency_us <= self.context.meter.timeout_us {
            record.latency.record_duration(latency_us);
        }
        let (address, slot) = (self.address, response.context.slot);
        if slot.0 < finalized_slot {
            record.violations.add_violation(ViolationKind::StaleRead, || {
                format!(
                    "{address} answered a finalized read at slot {slot}, expected at least {finalized_slot}"
                )
            });
        } else if slot.0 > self.context.finalized_slot.load(Ordering::Relaxed) {
            // Every later read, on any validator, must reflect the slot that this one revealed.
            self.context.finalized_slot.fetch_max(slot.0, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_rates_of_the_connections_sum_to_the_total_rate() {
        let rates = [0, 8_000, 16_001].map(|total_rate| Vec::from_iter(super::split_rate(total_rate)));
        assert_eq!(rates, [vec![], vec![8_000], vec![5_333, 5_334, 5_334]]);
    }
}
