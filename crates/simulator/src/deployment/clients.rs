//! Open-loop clients in their validator's site. The validator's own tracer measures them, from and to the client.

use std::time::Duration;

use mesa_mempool::SenderState;
use mesa_replica::{LatencyCause, TraceEvent};
use mesa_types::{BlockId, WalletId};
use rand::Rng;
use rand_distr::Exp1;

use super::DeploymentEvent;
use crate::clients::build_transaction;
use crate::from_millis;
use crate::network::draw_duration;
use crate::simulation::{Event, LocalEvent, Simulation};

/// A client collects transactions for up to this long.
const SEND_INTERVAL: Duration = from_millis(1);

impl Simulation {
    pub(super) fn send_transaction(&mut self, index: usize) {
        let deployment = self.get_deployment();
        let mean_seconds = f64::from(deployment.get_weight()) * deployment.machines.len() as f64
            / f64::from(deployment.rate);
        let packet_count = deployment.get_weight().min((mean_seconds / SEND_INTERVAL.as_secs_f64()) as u32);
        let interval = Duration::from_secs_f64(mean_seconds * self.random.sample::<f64, _>(Exp1));
        self.schedule_event(self.now + interval, Event::Deployment(DeploymentEvent::SendTransaction(index)));
        self.deployment.clients[index].send_times.push(self.now);
        self.deployment.clients[index].was_stopped |= self.processes[index].running.is_none();
        let delay =
            draw_duration(&mut self.random, SEND_INTERVAL) + self.network.get_round_trip(index, index) / 2;
        let time = self.charge_network_stack(index, packet_count, 0) + delay;
        self.schedule_local(index, time, LocalEvent::Admit { send_time: self.now });
    }

    /// A transaction that the outbox refuses is never confirmed.
    pub(crate) fn admit_transaction(&mut self, index: usize, send_time: Duration) {
        let (nonce, duration) = (self.deployment.clients[index].next_nonce, self.now - send_time);
        let running = self.get_running(index);
        let sender = SenderState { nonce: running.store.confirmed.nonces[index], fee_funds: u64::MAX };
        if running.mempool.get_outbox().lock().insert(build_transaction(index, nonce), sender).is_ok() {
            self.deployment.clients[index].next_nonce += 1;
            self.trace_event(index, TraceEvent::Admitted { wallet: WalletId(index as u32), nonce, duration });
        }
    }

    /// It has no effect without a deployment.
    pub(crate) fn trace_event(&mut self, index: usize, event: TraceEvent) {
        self.trace_event_at(index, self.now, event);
    }

    pub(super) fn trace_event_at(&mut self, index: usize, time: Duration, event: TraceEvent) {
        if let (Some(record), Some(running)) =
            (self.deployment.clients.get_mut(index), &mut self.processes[index].running)
        {
            record.samples.extend(running.tracer.handle_event(time, event));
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
            let time = self.charge_network_stack(index, 1, 0) + self.network.get_round_trip(index, index) / 2;
            self.trace_event_at(index, time, TraceEvent::Reported(block_id));
        }
    }
}
