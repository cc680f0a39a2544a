//! Submits the clients' transactions and reads to the processes.

use mesa_consensus::Input;
use rand::Rng;

use crate::checkers::Violation;
use crate::guard::WALLET_COUNT;
use crate::network::draw_duration;
use crate::simulation::{Event, Simulation};

impl Simulation {
    /// Returns a random honest process that is running and not paused.
    fn choose_available_process(&mut self) -> Option<usize> {
        let (count, first) = (self.processes.len(), self.random.random_range(0..self.processes.len()));
        (first..first + count).map(|index| index % count).find(|index| {
            let process = &self.processes[*index];
            process.is_honest
                && process.running.as_ref().is_some_and(|running| running.paused_until < self.now)
        })
    }

    pub(crate) fn submit_transaction(&mut self) -> Result<(), Violation> {
        let interval = draw_duration(&mut self.random, self.scenario.transaction_interval * 2);
        self.schedule_event(self.now + interval, Event::SubmitTransaction);
        let wallet = self.random.random_range(0..WALLET_COUNT);
        let Some(fallback) = self.choose_available_process() else { return Ok(()) };
        let is_running = |index: usize| self.processes[index].running.is_some();
        let (process, transactions) = self.clients.submit_transaction(wallet, self.now, fallback, is_running);
        let running = self.get_running(process);
        let state = *running.guard.get_confirmed();
        let sender = mesa_mempool::SenderState { nonce: state.nonces[wallet], fee_funds: u64::MAX };
        let results = transactions
            .into_iter()
            .map(|pending| running.mempool.get_outbox().lock().insert(pending, sender));
        let refused_count =
            results.filter(|result| *result == Err(mesa_mempool::OutboxError::Overloaded)).count();
        self.report.refused_count += refused_count as u64;
        self.clients.observe_confirmed(process, &state, self.now);
        self.forward_transactions(process);
        self.drain_outputs(process)
    }

    pub(crate) fn submit_read(&mut self) -> Result<(), Violation> {
        let interval = draw_duration(&mut self.random, self.scenario.read_interval * 2);
        self.schedule_event(self.now + interval, Event::SubmitRead);
        let Some(process) = self.choose_available_process() else { return Ok(()) };
        let request =
            self.checkers.reads.record_request(process, self.checkers.agreement.finalized_height, self.now);
        self.feed_input(process, Input::ReadBarrier { request });
        self.drain_outputs(process)
    }
}
