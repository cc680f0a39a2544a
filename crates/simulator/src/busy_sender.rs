//! One wallet that submits open loop at a high rate, beside the scenario's own load.

use std::time::Duration;

use mesa_mempool::SenderState;

use crate::clients::build_transaction;
use crate::ledger::WALLET_COUNT;
use crate::{Simulation, Violation, from_millis};

const WALLET: usize = WALLET_COUNT - 1;

/// Submits to one origin at a time, and sends a new origin every pending transaction, as the client library does.
#[derive(Default)]
pub struct BusySender {
    /// By nonce.
    submit_times: Vec<Duration>,
    confirmed_count: usize,
}

impl BusySender {
    /// Submits `count_per_ms` transactions to the running `origin` in each of `duration_ms` milliseconds, and returns the
    /// latencies of those that it confirms meanwhile, in nonce order.
    pub fn submit_load(
        &mut self,
        simulation: &mut Simulation,
        origin: usize,
        count_per_ms: usize,
        duration_ms: u64,
    ) -> Result<Vec<Duration>, Violation> {
        let (mut latencies, mut next_nonce) = (Vec::new(), self.confirmed_count as u64);
        for _ in 0..duration_ms {
            let (now, running) = (simulation.now, simulation.get_running(origin));
            self.submit_times.extend(std::iter::repeat_n(now, count_per_ms));
            let sender = SenderState { nonce: running.store.confirmed.nonces[WALLET], fee_funds: u64::MAX };
            let confirmed_count = self.confirmed_count.max(sender.nonce as usize);
            latencies.extend(
                self.submit_times[self.confirmed_count..confirmed_count].iter().map(|time| now - *time),
            );
            (self.confirmed_count, next_nonce) = (confirmed_count, next_nonce.max(sender.nonce));
            let mut outbox = running.mempool.get_outbox().lock();
            // A refused nonce is submitted again in the next millisecond.
            while next_nonce < self.submit_times.len() as u64
                && outbox.insert(build_transaction(WALLET, next_nonce), sender).is_ok()
            {
                next_nonce += 1;
            }
            drop(outbox);
            if running.frozen_until <= now {
                simulation.advance_process(origin)?;
            }
            simulation.run_for(from_millis(1))?;
        }
        Ok(latencies)
    }
}
