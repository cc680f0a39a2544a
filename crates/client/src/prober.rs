//! Measures the validators of a [`crate::Client`] while it submits regularly, and publishes the one to submit to.
//!
//! The forwarder's [`Selector`] makes every decision. A client is one sender: when its **target** changes, each
//! submission in progress also goes to the new one, which then holds all unconfirmed nonces.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use mesa_types::WalletId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::chain_selection::SelectedChain;
use crate::failover::Endpoints;
use crate::routing::Selector;

/// Measurement starts with this submission of a series, so that a short program opens no further connection.
const MIN_SUBMISSION_COUNT: u32 = 16;
/// This long without a submission ends the series.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The first replies include a handshake, so they select nothing.
const WARM_UP_TIME: Duration = Duration::from_millis(300);
const BUSY_TICK_INTERVAL: Duration = Duration::from_millis(2);
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(10);
/// A tick that is later than this shows a pause of this process.
const TICK_TOLERANCE: Duration = Duration::from_millis(2);
const BUSY_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const UNHEALTHY_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Route {
    pub target_index: usize,
    /// Per validator, whether it is disconnected or silent.
    pub has_failed: Vec<bool>,
}

pub(crate) struct Prober {
    /// `None` without current measurements. Each call in progress has a receiver.
    route: watch::Sender<Option<Route>>,
    state: Mutex<State>,
}

struct State {
    submission_count: u32,
    submission_time: Instant,
    /// Per validator, the time until which it gets no submission.
    suspension_ends: Vec<Instant>,
    task: Option<AbortHandle>,
}

impl Prober {
    pub(crate) fn new(endpoint_count: usize) -> Self {
        let now = Instant::now();
        let suspension_ends = vec![now; endpoint_count];
        let state = State { submission_count: 0, submission_time: now, suspension_ends, task: None };
        Self { route: watch::Sender::new(None), state: state.into() }
    }

    pub(crate) fn get_target_index(&self) -> Option<usize> {
        self.route.borrow().as_ref().map(|route| route.target_index)
    }

    pub(crate) fn has_failed(&self, index: usize) -> bool {
        self.route.borrow().as_ref().is_some_and(|route| route.has_failed[index])
    }

    /// Returns the target of the first route that satisfies `is_accepted`.
    pub(crate) async fn wait_for_target(&self, is_accepted: impl Fn(&Route) -> bool) -> usize {
        let mut routes = self.route.subscribe();
        let route = routes.wait_for(|route| route.as_ref().is_some_and(&is_accepted)).await;
        route.expect("self is the sender").as_ref().expect("the condition needs a route").target_index
    }

    /// Avoids `index` for `duration`, although it answers probes.
    pub(crate) fn suspend_endpoint(&self, index: usize, duration: Duration) {
        let end = &mut self.state.lock().suspension_ends[index];
        *end = (Instant::now() + duration).max(*end);
    }

    pub(crate) fn stop_probing(&self) {
        self.state.lock().task.take().inspect(|task| task.abort());
    }
}

impl Endpoints {
    /// Starts or prolongs the measurement.
    pub(crate) fn record_submission(self: &Arc<Self>, chain: SelectedChain, hedge_delay: Duration) {
        let (mut state, now) = (self.prober.state.lock(), Instant::now());
        let is_series = now < std::mem::replace(&mut state.submission_time, now) + IDLE_TIMEOUT;
        state.submission_count = if is_series { state.submission_count.saturating_add(1) } else { 1 };
        if self.get_count() > 1
            && state.submission_count >= MIN_SUBMISSION_COUNT
            && state.task.as_ref().is_none_or(AbortHandle::is_finished)
        {
            state.task = Some(tokio::spawn(self.clone().run_probes(chain, hedge_delay)).abort_handle());
        }
    }

    async fn run_probes(self: Arc<Self>, chain: SelectedChain, hedge_delay: Duration) {
        let (start_time, indexes) = (Instant::now(), 0..self.get_count());
        // A random key distributes the clients that leave one validator.
        let (mut selector, key) = (Selector::new(indexes.len(), hedge_delay), WalletId(rand::random()));
        let (mut probes, mut reconnect_times) =
            (FuturesUnordered::new(), vec![Duration::ZERO; indexes.len()]);
        let mut tick_time = Duration::ZERO;
        loop {
            let reply = tokio::select! {
                biased;
                Some(reply) = probes.next() => Some(reply),
                () = tokio::time::sleep_until(start_time + tick_time) => None,
            };
            let now = start_time.elapsed();
            if let Some(pause) = now.checked_sub(tick_time + TICK_TOLERANCE) {
                selector.record_own_pause(now, pause);
            }
            match reply {
                Some((index, Ok(reply))) => selector.record_reply(index, now, reply),
                Some((index, Err(_))) => {
                    selector.record_failure(index, now);
                    reconnect_times[index] = now + RECONNECT_DELAY;
                }
                None => {}
            }
            if now < tick_time {
                continue;
            }
            let mut state = self.prober.state.lock();
            if state.submission_time.elapsed() > IDLE_TIMEOUT {
                state.task = None;
                return drop(self.prober.route.send_replace(None));
            }
            for (index, end) in state.suspension_ends.iter().enumerate() {
                if let Some(duration) = end.checked_duration_since(start_time + now)
                    && !selector.is_suspended(index, now)
                {
                    selector.suspend_endpoint(index, now, duration);
                }
            }
            drop(state);
            selector.update_preferences(now);
            let (old_index, active_index) = (self.get_submission_index(), self.get_active_index());
            let target_index = (selector.select_endpoint(key))
                .filter(|index| now >= WARM_UP_TIME && !selector.has_failed(*index, now))
                .filter(|_| !selector.is_preferred(old_index))
                .unwrap_or(old_index);
            let has_failed = indexes.clone().map(|index| selector.has_failed(index, now)).collect();
            let route = (now >= WARM_UP_TIME).then_some(Route { target_index, has_failed });
            self.prober.route.send_if_modified(|current| std::mem::replace(current, route) != *current);
            let is_busy = self.prober.route.receiver_count() > 0;
            for index in indexes.clone().filter(|index| now >= reconnect_times[*index]) {
                let interval = if target_index != old_index {
                    // The old target's whole site may be down.
                    Duration::ZERO
                } else if is_busy && [target_index, active_index].contains(&index) {
                    BUSY_PROBE_INTERVAL
                } else if selector.is_healthy(index, now) {
                    IDLE_PROBE_INTERVAL
                } else {
                    UNHEALTHY_PROBE_INTERVAL
                };
                if selector.start_probe(index, now, interval) {
                    let probe = self.call_endpoint(index, chain, crate::Connection::exchange_probe);
                    probes.push(probe.map(move |reply| (index, reply)));
                }
            }
            tick_time = now + if is_busy { BUSY_TICK_INTERVAL } else { IDLE_TICK_INTERVAL };
        }
    }
}
