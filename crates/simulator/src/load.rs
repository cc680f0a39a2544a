//! Submits the clients' transactions and reads to the processes.

use std::collections::BTreeSet;

use bytes::Bytes;
use mesa_consensus::Input;
use mesa_mempool::{Destination, SenderState};
use mesa_replica::Outbound;
use mesa_types::ValidatorId;
use rand::Rng;

use crate::checkers::Violation;
use crate::clients::build_transaction;
use crate::ledger::WALLET_COUNT;
use crate::network::draw_duration;
use crate::simulation::{Event, Simulation};

/// A forwarded frame that is too short for the mempool to accept.
pub(crate) const PROBE_PAYLOAD: Bytes = Bytes::from_static(b"probe");

impl Simulation {
    /// Returns a random honest process that is running and not paused, and that `is_eligible` accepts.
    fn choose_available_process(&mut self, is_eligible: impl Fn(&Self, usize) -> bool) -> Option<usize> {
        let (count, first) = (self.processes.len(), self.random.random_range(0..self.processes.len()));
        (first..first + count).map(|index| index % count).find(|index| {
            let process = &self.processes[*index];
            process.is_honest
                && is_eligible(self, *index)
                && process.running.as_ref().is_some_and(|running| running.unavailable_until < self.now)
        })
    }

    pub(crate) fn submit_transaction(&mut self) -> Result<(), Violation> {
        let interval = draw_duration(&mut self.random, self.scenario.transaction_interval * 2);
        self.schedule_event(self.now + interval, Event::SubmitTransaction);
        self.submit_to_faulty_origins()?;
        let wallet = self.random.random_range(0..self.scenario.client_wallet_count);
        // Latency is measured for the clients of current members whose own links are not delayed.
        let is_eligible = |simulation: &Self, index: usize| {
            simulation.network.send_delays[index].is_zero()
                && simulation.has_stake(index, simulation.get_confirmed_window())
        };
        let Some(fallback) = self.choose_available_process(is_eligible) else { return Ok(()) };
        let stakes = self.protocol.get_stakes(self.get_confirmed_window());
        let is_running = |index: usize| {
            self.processes[index].running.is_some()
                && self.network.send_delays[index].is_zero()
                && stakes.get_stake(self.processes[index].get_validator()) > 0
        };
        let (process, transactions) = self.clients.submit_transaction(wallet, self.now, fallback, is_running);
        let running = self.get_running(process);
        let state = running.store.confirmed;
        let sender = SenderState { nonce: state.nonces[wallet], fee_funds: u64::MAX };
        let results = transactions
            .into_iter()
            .map(|pending| running.mempool.get_outbox().lock().insert(pending, sender));
        let refused_count =
            results.filter(|result| *result == Err(mesa_mempool::OutboxError::Overloaded)).count();
        self.report.refused_count += refused_count as u64;
        self.clients.observe_confirmed(process, &state, self.now);
        self.advance_process(process)
    }

    /// Gives each origin with a lane fault a transaction of its own wallet, whose latency is not measured.
    fn submit_to_faulty_origins(&mut self) -> Result<(), Violation> {
        let origins = BTreeSet::from_iter(self.scenario.iter_lane_faults().map(|(origin, _)| origin));
        for (origin, wallet) in origins.into_iter().zip(self.scenario.client_wallet_count..WALLET_COUNT) {
            let Some(running) = &self.processes[origin].running else { continue };
            let sender = SenderState { nonce: running.store.confirmed.nonces[wallet], fee_funds: u64::MAX };
            let mut outbox = running.mempool.get_outbox().lock();
            let nonce = sender.nonce + outbox.get_occupancy() as u64;
            // A refused nonce is submitted again next time.
            let _ = outbox.insert(build_transaction(wallet, nonce), sender);
            drop(outbox);
            self.advance_process(origin)?;
        }
        Ok(())
    }

    pub(crate) fn submit_read(&mut self) -> Result<(), Violation> {
        let interval = draw_duration(&mut self.random, self.scenario.read_interval * 2);
        self.schedule_event(self.now + interval, Event::SubmitRead);
        let Some(process) = self.choose_available_process(|_, _| true) else { return Ok(()) };
        self.request_read(process)
    }

    /// Starts a finalized read at a running process.
    pub fn request_read(&mut self, process: usize) -> Result<(), Violation> {
        let request =
            self.checkers.reads.record_request(process, self.checkers.agreement.finalized_height, self.now);
        self.get_running(process)
            .queue
            .push_local(mesa_replica::Event::Input(Input::ReadBarrier { request }));
        self.advance_process(process)
    }

    /// Sends a marked frame from the mempool of a running process to that of `leader`.
    pub fn forward_probe(&mut self, process: usize, leader: ValidatorId) -> Result<(), Violation> {
        self.transmit_outbound(process, Outbound::Transactions(Destination::Leader(leader), PROBE_PAYLOAD))?;
        self.advance_process(process)
    }
}
