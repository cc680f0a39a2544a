//! Wallets that offer more than the executors can run, beside the scenario's own load.

use std::ops::Range;

use mesa_mempool::{QueuePosition, SenderState};
use mesa_types::{Instruction, MarketId};

use crate::clients::{build_transaction, build_with_instruction};
use crate::{Simulation, Violation, from_millis};

/// The scenario's own clients have the lower ones.
const WALLETS: Range<usize> = 8..64;

/// Open-loop clients that are the heaviest of their origins, so admission takes from them first.
pub struct FloodingClients {
    /// By wallet.
    next_nonces: Vec<u64>,
    offered_count: usize,
    /// If above 0, the first wallet offers this many further transactions per millisecond, and the others cancel orders.
    pub payer_count_per_ms: usize,
}

/// What happened during one call of [`FloodingClients::submit_load`].
#[derive(Clone, Copy, Debug)]
pub struct FloodReport {
    /// Their transactions that process 0 confirmed.
    pub confirmed_count: u64,
    /// Those that admission did not take. They are not offered again.
    pub refused_count: u64,
    /// The part of `refused_count` that the first wallet has.
    pub payer_refused_count: u64,
    /// The most transactions of the first wallet that its origin had not confirmed.
    pub max_payer_pending_count: u64,
    /// The lowest cost target of process 0.
    pub min_cost_target: u64,
}

impl Default for FloodingClients {
    fn default() -> Self {
        Self { next_nonces: vec![0; WALLETS.end], offered_count: 0, payer_count_per_ms: 0 }
    }
}

impl FloodingClients {
    /// Offers `count_per_ms` transactions in each of `duration_ms` milliseconds, divided among the running `origins`.
    pub fn submit_load(
        &mut self,
        simulation: &mut Simulation,
        origins: Range<usize>,
        count_per_ms: usize,
        duration_ms: u64,
    ) -> Result<FloodReport, Violation> {
        let count_confirmed = |simulation: &mut Simulation| -> u64 {
            simulation.get_running(0).store.confirmed.nonces[WALLETS].iter().sum()
        };
        let (initial_count, mut refused_count, mut min_cost_target) =
            (count_confirmed(simulation), 0, u64::MAX);
        let (mut payer_refused_count, mut max_payer_pending_count) = (0, 0);
        for _ in 0..duration_ms {
            let indexes = self.offered_count..self.offered_count + count_per_ms;
            let wallets = indexes.map(|index| WALLETS.start + index % WALLETS.len());
            for wallet in wallets.chain(std::iter::repeat_n(WALLETS.start, self.payer_count_per_ms)) {
                let running = simulation.get_running(origins.start + wallet % origins.len());
                let sender =
                    SenderState { nonce: running.store.confirmed.nonces[wallet], fee_funds: u64::MAX };
                let (nonce, is_payer) = (self.next_nonces[wallet], wallet == WALLETS.start);
                let cancel = Instruction::CancelOrder { market: MarketId(0), client_order_id: 0 };
                let transaction = match is_payer || self.payer_count_per_ms == 0 {
                    true => build_transaction(wallet, nonce),
                    false => build_with_instruction(wallet, nonce, cancel),
                };
                let mut outbox = running.mempool.get_outbox().lock();
                let is_admitted = !outbox.is_congested()
                    && outbox.find_position(&transaction.summary) != QueuePosition::BehindBacklog
                    && outbox.insert(transaction, sender).is_ok();
                self.next_nonces[wallet] += u64::from(is_admitted);
                refused_count += u64::from(!is_admitted);
                if is_payer {
                    payer_refused_count += u64::from(!is_admitted);
                    max_payer_pending_count = max_payer_pending_count.max(nonce - sender.nonce);
                }
            }
            self.offered_count += count_per_ms;
            for origin in origins.clone() {
                let frozen_until = simulation.get_running(origin).frozen_until;
                if frozen_until <= simulation.now {
                    simulation.advance_process(origin)?;
                }
            }
            simulation.run_for(from_millis(1))?;
            min_cost_target = min_cost_target.min(simulation.get_running(0).mempool.get_cost_target());
        }
        Ok(FloodReport {
            confirmed_count: count_confirmed(simulation) - initial_count,
            refused_count,
            payer_refused_count,
            max_payer_pending_count,
            min_cost_target,
        })
    }
}
