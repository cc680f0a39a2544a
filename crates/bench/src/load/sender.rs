//! One sender thread: connects a [`Dispatcher`] to the forwarders of its clients.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use mesa_client::routing::hash_to_index;
use mesa_client::{Forwarder, ForwarderEvent, ForwarderEvents, ForwarderOptions, start_forwarder_with_key};
use mesa_testnet::derive_wallet_key;
use mesa_types::WalletId;
use tokio::sync::watch;

use super::dispatcher::Dispatcher;
use super::meter::Meter;
use super::{LoadContext, Schedule};
use crate::measurements::Measurements;
use crate::recorder::HistorySender;

/// The history goes to the recorder in batches of this many records, or once it is this old.
const HISTORY_BATCH_LENGTH: usize = 4_096;
const HISTORY_BATCH_INTERVAL_US: u64 = 250_000;

pub(super) struct Sender {
    pub context: Arc<LoadContext>,
    pub thread_index: usize,
    pub schedule: Schedule,
    pub history: HistorySender,
    pub ticks: watch::Receiver<()>,
}

impl Sender {
    /// Sends the schedule, and returns once it has finished.
    pub fn run_schedule(self) -> anyhow::Result<Measurements> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(self.send_schedule())
    }

    /// Returns the number of this thread's ordinary clients. With light wallets, as many light clients follow them.
    fn count_clients(&self) -> usize {
        self.context.settings.client_count.div_ceil(self.context.plan.addresses.len()).max(1)
    }

    fn select_client(&self, wallet: WalletId) -> usize {
        let first_index =
            if self.context.meter.light_wallets.contains(&wallet.0) { self.count_clients() } else { 0 };
        first_index + hash_to_index(u64::from(wallet.0) << 2, self.count_clients())
    }

    fn start_clients(&self) -> anyhow::Result<(Vec<Forwarder>, Vec<ForwarderEvents>)> {
        let context = &self.context;
        let options = ForwarderOptions {
            // The load is open loop, and the schedule bounds it.
            capacity: usize::MAX,
            timeout: Duration::from_micros(context.meter.timeout_us / 2),
            hedge_delay: context.settings.hedge_delay,
            // The ticks pace the messages.
            send_interval: Duration::ZERO,
            early_outcomes: context.settings.early_outcomes,
            uses_standby: context.settings.uses_standby,
            ..ForwarderOptions::default()
        };
        let client_count = self.count_clients() * if context.meter.light_wallets.is_empty() { 1 } else { 2 };
        let start_client = |index| {
            // No two clients of a run have the same key, if there are enough wallets.
            let number =
                (self.thread_index * client_count + index) * context.shard.count + context.shard.index;
            let wallet = WalletId((number % context.layout.wallet_count as usize) as u32);
            let (addresses, access_key) =
                (&context.plan.addresses[self.thread_index], (derive_wallet_key(wallet), wallet));
            Ok(start_forwarder_with_key(addresses, context.chain_id, options, Some(access_key))?)
        };
        (0..client_count).map(start_client).collect()
    }

    async fn send_schedule(mut self) -> anyhow::Result<Measurements> {
        let context = self.context.clone();
        let (forwarders, receivers) = self.start_clients()?;
        let receive_events =
            |mut events: ForwarderEvents| async { Some((events.receive_events().await, events)) };
        let open_stream = |(client_index, events)| {
            stream::unfold(events, receive_events).map(move |events| (client_index, events)).boxed_local()
        };
        let mut events = stream::select_all(receivers.into_iter().enumerate().map(open_stream));
        let mut dispatcher = Dispatcher::new(Meter::new(context.meter.clone(), context.addresses.len()));
        let mut history_time_us = 0;
        loop {
            tokio::select! {
                result = self.ticks.changed() => {
                    let now_us = context.get_time_us();
                    let arrivals = std::iter::from_fn(|| self.schedule.pop_due(now_us).transpose());
                    for request in dispatcher.handle_tick(arrivals.collect::<anyhow::Result<_>>()?, now_us)? {
                        forwarders[self.select_client(request.wallet)].submit_transaction(request.tag, request.bytes)?;
                    }
                    if result.is_err() || self.schedule.is_exhausted() && dispatcher.is_idle(now_us) {
                        break;
                    }
                    if dispatcher.history.len() >= HISTORY_BATCH_LENGTH || now_us > history_time_us {
                        history_time_us = now_us + HISTORY_BATCH_INTERVAL_US;
                        self.history.send(std::mem::take(&mut dispatcher.history))?;
                    }
                }
                Some((client_index, events)) = events.next() => self.handle_events(&mut dispatcher, client_index, events),
            }
        }
        dispatcher.retire_all();
        self.history.send(dispatcher.history)?;
        let counts = &mut dispatcher.meter.measurements.counts;
        for statistics in forwarders.iter().map(Forwarder::get_statistics) {
            counts.failovers += statistics.failover_count;
            counts.hedged += statistics.hedged_count;
            counts.resubmitted_after_failover += statistics.failed_over_count;
        }
        Ok(dispatcher
            .meter
            .into_measurements(&context.addresses, context.plan.site_names.get(self.thread_index)))
    }

    fn handle_events(&self, dispatcher: &mut Dispatcher, client_index: usize, events: Vec<ForwarderEvent>) {
        let (context, outcome_count) = (&self.context, dispatcher.meter.measurements.outcome_count);
        let now_us = context.get_time_us();
        for event in events {
            match &event {
                ForwarderEvent::Finalized(watermark) => {
                    context.finalized_slot.fetch_max(watermark.slot.0, Ordering::Relaxed);
                }
                ForwarderEvent::Disconnected { endpoint, error }
                    if client_index == 0
                        && *endpoint < context.home_count
                        && context.plan.thread_indexes[*endpoint] == self.thread_index =>
                {
                    eprintln!("{:.3} s: validator {endpoint}: {error}", now_us as f64 / 1e6)
                }
                _ => {}
            }
            dispatcher.handle_event(event, now_us);
        }
        if dispatcher.meter.measurements.outcome_count > outcome_count
            && let previous_us = context.last_outcome_us.fetch_max(now_us, Ordering::Relaxed)
            && (1..now_us).contains(&previous_us)
        {
            dispatcher.meter.measurements.record_gap(previous_us..now_us);
        }
    }
}
