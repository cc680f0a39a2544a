//! Wallets that submit transactions to random validators, and retry those that a validator may have lost.

use std::collections::VecDeque;
use std::time::Duration;

use mesa_mempool::PendingTransaction;
use mesa_types::transaction::Authorization;
use mesa_types::{
    AccountId, ChainId, Envelope, Instruction, PublicKey, ShortList, Signature, Slot, TransactionBody,
    WalletId,
};

use crate::ledger::LedgerState;
use crate::scenario::Scenario;

#[derive(Default)]
struct Wallet {
    confirmed_nonce: u64,
    /// When each unconfirmed transaction was first submitted.
    submitted_at: VecDeque<Duration>,
    /// The validator that receives the wallet's transactions, and when the wallet last made progress with it.
    connection: Option<(usize, Duration)>,
}

pub(crate) struct Clients {
    failover_timeout: Duration,
    max_pending_count: usize,
    wallets: Vec<Wallet>,
    /// The submission time and the latency of every confirmed transaction.
    pub latencies: Vec<(Duration, Duration)>,
}

pub(crate) fn build_transaction(wallet: usize, nonce: u64) -> PendingTransaction {
    build_with_instruction(wallet, nonce, Instruction::Noop)
}

pub(crate) fn build_with_instruction(
    wallet: usize,
    nonce: u64,
    instruction: Instruction,
) -> PendingTransaction {
    let (wallet, fee_account) = (WalletId(wallet as u32), AccountId(wallet as u32));
    let envelope = Envelope { wallet, nonce, expiry: Slot(u64::MAX).into(), fee: 0, fee_account };
    let authorization = Authorization { public_key: PublicKey::ZERO, signature: Signature::ZERO };
    let body = TransactionBody::new(envelope, ShortList::default(), instruction);
    let (id, bytes) = body.encode_signed(&ChainId::ZERO, |_, _| authorization);
    PendingTransaction {
        id,
        summary: mesa_types::TransactionSummary::from_permanent(envelope),
        bytes: bytes.into(),
    }
}

impl Clients {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            failover_timeout: scenario.client_failover_timeout,
            max_pending_count: scenario.client_max_pending_count,
            wallets: Vec::new(),
            latencies: Vec::new(),
        }
    }

    /// Returns a process and the transactions for it. A wallet whose process is gone or makes no progress moves to
    /// `fallback`, and submits everything again.
    pub fn submit_transaction(
        &mut self,
        index: usize,
        now: Duration,
        fallback: usize,
        is_running: impl Fn(usize) -> bool,
    ) -> (usize, Vec<PendingTransaction>) {
        self.wallets.resize_with(self.wallets.len().max(index + 1), Wallet::default);
        let wallet = &mut self.wallets[index];
        let mut first_nonce = wallet.confirmed_nonce + wallet.submitted_at.len() as u64;
        let (process, since) = match wallet.connection {
            Some((process, _)) if is_running(process) && wallet.submitted_at.is_empty() => (process, now),
            Some((process, since)) if is_running(process) && now < since + self.failover_timeout => {
                (process, since)
            }
            _ => {
                first_nonce = wallet.confirmed_nonce;
                (fallback, now)
            }
        };
        wallet.connection = Some((process, since));
        if wallet.submitted_at.len() < self.max_pending_count {
            wallet.submitted_at.push_back(now);
        }
        let nonces = first_nonce..wallet.confirmed_nonce + wallet.submitted_at.len() as u64;
        (process, nonces.map(|nonce| build_transaction(index, nonce)).collect())
    }

    /// Applies a state that `process` reports as confirmed to the wallets that are connected to it.
    pub fn observe_confirmed(&mut self, process: usize, state: &LedgerState, now: Duration) {
        for (wallet, nonce) in self.wallets.iter_mut().zip(state.nonces) {
            while wallet.confirmed_nonce < nonce
                && wallet.connection.is_some_and(|(connected, _)| connected == process)
                && let Some(submitted_at) = wallet.submitted_at.pop_front()
            {
                wallet.confirmed_nonce += 1;
                wallet.connection = Some((process, now));
                self.latencies.push((submitted_at, now - submitted_at));
            }
        }
    }

    pub fn is_connected_to(&self, process: usize) -> bool {
        self.wallets.iter().any(|wallet| wallet.connection.is_some_and(|(connected, _)| connected == process))
    }

    pub fn get_oldest_pending_time(&self) -> Option<Duration> {
        self.wallets.iter().filter_map(|wallet| wallet.submitted_at.front().copied()).min()
    }
}
