//! One sender thread: connects a [`Dispatcher`] to the validators' submission streams.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::ensure;
use mesa_client::api::ErrorCode;
use mesa_client::{StreamEvent, open_stream};
use tokio::sync::{Notify, watch};
use tokio::task::LocalSet;

use super::dispatcher::Dispatcher;
use super::sequences::SequenceTable;
use super::{LoadContext, SenderRecord};
use crate::history::Outcome;
use crate::schedule::Schedule;

const RECONNECT_DELAY: Duration = Duration::from_millis(50);

struct Sender {
    context: Arc<LoadContext>,
    thread_index: usize,
    schedule: Arc<Schedule>,
    dispatcher: RefCell<Dispatcher>,
    /// Per endpoint, signals that its outbox is not empty.
    outbox_signals: Vec<Notify>,
}

/// Sends the schedule of `record` and returns once it has finished. The endpoints of other threads are connected
/// only after a failover.
pub(super) fn run_sender(
    context: Arc<LoadContext>,
    record: SenderRecord,
    thread_index: usize,
    mut ticks: watch::Receiver<()>,
) -> std::io::Result<SenderRecord> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let schedule = record.schedule.clone();
    let endpoint_count = context.addresses.len();
    let dispatcher = Dispatcher::new(record, context.home_count, context.timeouts, context.progress.clone());
    let outbox_signals = (0..endpoint_count).map(|_| Notify::new()).collect();
    let sender =
        Rc::new(Sender { context, thread_index, schedule, dispatcher: dispatcher.into(), outbox_signals });
    let tasks = LocalSet::new();
    for endpoint in 0..endpoint_count {
        tasks.spawn_local(
            sender
                .clone()
                .maintain_connection(endpoint, sender.context.plan.thread_indexes[endpoint] == thread_index),
        );
    }
    runtime
        .block_on(tasks.run_until(async { while ticks.changed().await.is_ok() && sender.handle_tick() {} }));
    drop(tasks);
    Ok(Rc::into_inner(sender).expect("the tasks are dropped").dispatcher.into_inner().into_record())
}

impl Sender {
    /// Returns whether more ticks are needed.
    fn handle_tick(&self) -> bool {
        let (mut dispatcher, now_us) = (self.dispatcher.borrow_mut(), self.context.get_time_us());
        dispatcher.handle_tick(now_us);
        for (endpoint, signal) in self.outbox_signals.iter().enumerate() {
            if dispatcher.has_outbox(endpoint) {
                signal.notify_one();
            }
        }
        !dispatcher.is_finished(now_us)
    }

    async fn maintain_connection(self: Rc<Self>, endpoint: usize, is_home: bool) {
        if is_home {
            self.outbox_signals[endpoint].notify_one();
        }
        loop {
            self.outbox_signals[endpoint].notified().await;
            let Err(error) = self.run_connection(endpoint).await;
            let now_us = self.context.get_time_us();
            if self.dispatcher.borrow_mut().handle_failure(endpoint, now_us) && is_home {
                eprintln!("{:.3} s: validator {endpoint}: {error}", now_us as f64 / 1e6);
            }
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    async fn run_connection(&self, endpoint: usize) -> anyhow::Result<Infallible> {
        let (mut writer, mut reader) =
            open_stream(&self.context.plan.addresses[self.thread_index][endpoint]).await?;
        writer.set_early_outcomes(self.context.settings.early_outcomes);
        let sequences = RefCell::new(SequenceTable::default());
        let write_batches = async {
            loop {
                let batch = self.dispatcher.borrow_mut().take_outbox(endpoint);
                if batch.is_empty() {
                    self.outbox_signals[endpoint].notified().await;
                    continue;
                }
                let first_sequence = sequences.borrow_mut().append(&batch);
                let transactions = batch.iter().map(|index| self.schedule.get_bytes(*index as usize));
                writer.send_transactions(first_sequence, transactions).await?;
                if self.dispatcher.borrow().has_outbox(endpoint) {
                    // A backlog must not delay the ticks or the replies.
                    tokio::task::yield_now().await;
                }
            }
        };
        let read_events = async {
            loop {
                let event = reader.receive_event().await?;
                self.handle_event(endpoint, event, &mut sequences.borrow_mut())?;
            }
        };
        tokio::select! {
            result = write_batches => result,
            result = read_events => result,
        }
    }

    fn handle_event(
        &self,
        endpoint: usize,
        event: StreamEvent,
        sequences: &mut SequenceTable,
    ) -> anyhow::Result<()> {
        let (mut dispatcher, now_us) = (self.dispatcher.borrow_mut(), self.context.get_time_us());
        let mut handle_refusals =
            |dispatcher: &mut Dispatcher, refused: &[u64], reason: &dyn ToString, retry_after_us| {
                if !refused.is_empty() {
                    dispatcher.count_refusals(reason.to_string(), refused.len());
                }
                for sequence in refused {
                    dispatcher.handle_refusal(endpoint, sequences.remove(*sequence)?, retry_after_us, now_us);
                }
                anyhow::Ok(())
            };
        match event {
            StreamEvent::Outcomes(block) => {
                handle_refusals(&mut dispatcher, &block.superseded, &"superseded", None)?;
                handle_refusals(&mut dispatcher, &block.expired, &ErrorCode::Expired, None)?;
                let counts = [block.sequences.len(), block.codes.len(), block.entry_indexes.len()];
                ensure!(
                    counts == [counts[0]; 3],
                    "outcome lists have lengths {counts:?}, expected equal ones"
                );
                for ((sequence, code), entry_index) in
                    block.sequences.into_iter().zip(block.codes).zip(block.entry_indexes)
                {
                    let outcome = Outcome { slot: block.slot, entry_index, code };
                    dispatcher.handle_outcome(endpoint, sequences.remove(sequence)?, outcome, now_us);
                }
            }
            StreamEvent::Refusals(refusals) => {
                let name = refusals.error.get_name();
                let retry_after_us = refusals.error.data.retry_after_ms.unwrap_or(0).saturating_mul(1000);
                let is_retryable = name.is_retryable() || name == ErrorCode::NonceTooFarAhead;
                // This is how a leaving validator refuses.
                if name == ErrorCode::CatchingUp && dispatcher.find_replacement(endpoint).is_some() {
                    dispatcher.handle_failure(endpoint, now_us);
                }
                handle_refusals(
                    &mut dispatcher,
                    &refusals.sequences,
                    &name,
                    is_retryable.then_some(retry_after_us),
                )?;
            }
            StreamEvent::Finalized(watermark) => {
                dispatcher.handle_finalized(endpoint, watermark.slot, now_us);
                self.context.finalized_slot.fetch_max(watermark.slot.0, Ordering::Relaxed);
            }
        }
        Ok(())
    }
}
