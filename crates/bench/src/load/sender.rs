//! One sender thread: connects a [`Dispatcher`] to the client library's forwarder.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use mesa_client::{ForwarderEvent, ForwarderOptions, start_forwarder};
use tokio::sync::watch;

use super::dispatcher::Dispatcher;
use super::{LoadContext, SenderRecord};

/// Sends the schedule of `record` and returns once it has finished.
pub(super) fn run_sender(
    context: Arc<LoadContext>,
    record: SenderRecord,
    thread_index: usize,
    ticks: watch::Receiver<()>,
) -> anyhow::Result<SenderRecord> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(send_schedule(&context, record, thread_index, ticks))
}

async fn send_schedule(
    context: &LoadContext,
    record: SenderRecord,
    thread_index: usize,
    mut ticks: watch::Receiver<()>,
) -> anyhow::Result<SenderRecord> {
    let options = ForwarderOptions {
        // The load is open loop, and the schedule bounds it.
        capacity: usize::MAX,
        timeout: Duration::from_micros(context.timeout_us / 2),
        hedge_delay: context.settings.hedge_delay,
        // The ticks pace the messages.
        send_interval: Duration::ZERO,
        early_outcomes: context.settings.early_outcomes,
        hedges_refusals: false,
    };
    let (forwarder, mut events) =
        start_forwarder(&context.plan.addresses[thread_index], context.chain_id, options)?;
    let schedule = record.schedule.clone();
    let mut dispatcher = Dispatcher::new(record, context.timeout_us);
    loop {
        tokio::select! {
            result = ticks.changed() => {
                if result.is_err() || dispatcher.is_finished(context.get_time_us()) {
                    return Ok(SenderRecord { statistics: forwarder.get_statistics(), ..dispatcher.into_record() });
                }
                for index in dispatcher.take_due(context.get_time_us()) {
                    forwarder.submit_transaction(index.into(), schedule.share_bytes(index as usize))?;
                }
            }
            events = events.receive_events() => {
                let now_us = context.get_time_us();
                for event in events {
                    match &event {
                        ForwarderEvent::Finalized(watermark) => {
                            context.finalized_slot.fetch_max(watermark.slot.0, Ordering::Relaxed);
                        }
                        ForwarderEvent::Disconnected { endpoint, error }
                            if *endpoint < context.home_count && context.plan.thread_indexes[*endpoint] == thread_index =>
                        {
                            eprintln!("{:.3} s: validator {endpoint}: {error}", now_us as f64 / 1e6)
                        }
                        _ => {}
                    }
                    dispatcher.handle_event(event, now_us);
                }
            }
        }
    }
}
