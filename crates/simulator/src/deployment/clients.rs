//! Open-loop clients in their validator's site. The validator's own tracer measures them, from and to the client.

use std::collections::BTreeMap;
use std::time::Duration;

use mesa_mempool::SenderState;
use mesa_replica::{LatencyCause, LatencyStage, TraceEvent};
use mesa_types::{BlockId, WalletId};
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_distr::Exp1;

use super::{DeploymentEvent, DeploymentState};
use crate::clients::build_transaction;
use crate::from_millis;
use crate::network::draw_duration;
use crate::simulation::{Event, LocalEvent, Simulation};

/// A client collects transactions for up to this long.
const SEND_INTERVAL: Duration = from_millis(1);

/// As in the benchmark, clients leave a validator that confirms nothing for this long while others do. They return once
/// it confirms a probe within this time.
const FAILOVER_TIMEOUT: Duration = from_millis(200);
/// A longer time without any confirmation counts as this much toward a failover.
const MAX_PROGRESS_STEP: Duration = from_millis(25);

/// What the clients know about one validator.
#[derive(Clone, Default)]
pub(super) struct Endpoint {
    /// The home validator of each transaction that awaits its outcome here, by its first send time.
    pending_transactions: BTreeMap<Duration, usize>,
    /// The progress time since which it has had pending transactions, and has confirmed none.
    silent_since: Duration,
    /// Present while the clients avoid it.
    next_probe_time: Option<Duration>,
}

impl Simulation {
    fn get_mean_send_interval(&self) -> Duration {
        let deployment = self.get_deployment();
        Duration::from_secs(1) * deployment.get_weight() * deployment.machines.len() as u32 / deployment.rate
    }

    pub(super) fn send_transaction(&mut self, home: usize) {
        let interval = self.get_mean_send_interval().mul_f64(self.random.sample(Exp1));
        self.schedule_event(self.now + interval, Event::Deployment(DeploymentEvent::SendTransaction(home)));
        self.deployment.clients[home].send_times.push(self.now);
        self.deployment.clients[home].was_stopped |= self.processes[home].running.is_none();
        let endpoint = &mut self.deployment.endpoints[home];
        let is_silent = !endpoint.pending_transactions.is_empty()
            && self.deployment.progress_time >= endpoint.silent_since + FAILOVER_TIMEOUT;
        if is_silent || endpoint.next_probe_time.is_some_and(|time| time <= self.now) {
            endpoint.next_probe_time = Some(self.now + FAILOVER_TIMEOUT);
            let transactions = std::mem::take(&mut endpoint.pending_transactions);
            transactions.into_iter().for_each(|(send_time, home)| self.route_transaction(home, send_time));
            self.submit_to_validator(home, home, self.now);
        }
        self.route_transaction(home, self.now);
    }

    /// Sends a transaction to its `home` validator or its site's origin, or to a random one while the clients avoid that.
    fn route_transaction(&mut self, home: usize, send_time: Duration) {
        let site_validators =
            self.scenario.sites.list_validators(self.network.get_site(home), self.processes.len());
        let origin = if self.scenario.has_one_origin_per_site { site_validators.start } else { home };
        let endpoints = &mut self.deployment.endpoints;
        let is_available = |index: &usize| endpoints[*index].next_probe_time.is_none();
        let choose_other = || (0..endpoints.len()).filter(is_available).choose(&mut self.random);
        let index = Some(origin).filter(is_available).or_else(choose_other).unwrap_or(home);
        if endpoints[index].pending_transactions.is_empty() {
            endpoints[index].silent_since = self.deployment.progress_time;
        }
        endpoints[index].pending_transactions.insert(send_time, home);
        self.submit_to_validator(home, index, send_time);
    }

    fn submit_to_validator(&mut self, home: usize, index: usize, send_time: Duration) {
        let interval_count = self.get_mean_send_interval().div_duration_f64(SEND_INTERVAL) as u32;
        let packet_count = self.get_deployment().get_weight().min(interval_count);
        let delay =
            draw_duration(&mut self.random, SEND_INTERVAL) + self.network.get_round_trip(home, index) / 2;
        let time = self.charge_network_stack(index, packet_count, 0) + delay;
        self.schedule_local(index, time, LocalEvent::Admit { send_time });
    }

    /// Each validator's transactions use one wallet. One that the outbox refuses waits for a failover.
    pub(crate) fn admit_transaction(&mut self, index: usize, send_time: Duration) {
        let (duration, running) = (self.now - send_time, self.get_running(index));
        let sender = SenderState { nonce: running.store.confirmed.nonces[index], fee_funds: u64::MAX };
        let nonce = sender.nonce + running.mempool.get_outbox().lock().get_occupancy() as u64;
        if running.mempool.get_outbox().lock().insert(build_transaction(index, nonce), sender).is_ok() {
            self.trace_event(index, TraceEvent::Admitted { wallet: WalletId(index as u32), nonce, duration });
        }
    }

    /// It has no effect without a deployment.
    pub(crate) fn trace_event(&mut self, index: usize, event: TraceEvent) {
        self.trace_event_at(index, self.now, event);
    }

    pub(super) fn trace_event_at(&mut self, index: usize, time: Duration, event: TraceEvent) {
        let DeploymentState { endpoints, clients, progress_time, last_confirmation_time, .. } =
            &mut self.deployment;
        let (Some(endpoint), Some(running)) = (endpoints.get_mut(index), &mut self.processes[index].running)
        else {
            return;
        };
        for mut sample in running.tracer.handle_event(time, event) {
            *progress_time +=
                (self.now - std::mem::replace(last_confirmation_time, self.now)).min(MAX_PROGRESS_STEP);
            endpoint.silent_since = *progress_time;
            endpoint.next_probe_time.take_if(|_| sample.get_latency() < FAILOVER_TIMEOUT);
            if let Some(home) = endpoint.pending_transactions.remove(&sample.submitted_at) {
                sample.stages[LatencyStage::Publication as usize] +=
                    self.network.get_round_trip(index, home) / 2;
                clients[home].samples.push(sample);
            }
        }
    }

    /// Traces what the threads of a running process have changed since the last call.
    pub(crate) fn trace_progress(&mut self, index: usize) {
        let (now, running) = (self.now, self.get_running(index));
        let slots = running.replica.get_core().get_quorum_slots();
        let progress = (std::mem::replace(&mut running.quorum_slots, slots) != slots)
            .then_some(TraceEvent::QuorumSlots(slots));
        let start = running.assembly_start.take().unwrap_or(now);
        running.assembly_start = running.mempool.is_assembling().then_some(start);
        let delay = TraceEvent::from_delay(LatencyCause::MissingBatch, now - start);
        let delay = delay.filter(|_| running.assembly_start.is_none());
        progress.into_iter().chain(delay).for_each(|event| self.trace_event(index, event));
    }

    /// Sends the outcomes of a block to the clients of a deployment.
    pub(crate) fn report_outcomes(&mut self, index: usize, block_id: BlockId) {
        if self.scenario.deployment.is_some() {
            let time = self.charge_network_stack(index, 1, 0);
            self.trace_event_at(index, time, TraceEvent::Reported(block_id));
        }
    }
}
