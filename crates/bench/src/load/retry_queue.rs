//! Holds refused transactions, and the later ones of their wallets, until a retry is due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;

use mesa_types::WalletId;
use rustc_hash::FxHashMap;

const ROUND_INTERVAL_US: u64 = 10_000;
const MAX_BACKOFF_US: u64 = 40_000;
const MAX_RETRY_DELAY_US: u64 = 100_000;
const MIN_ROUND_LENGTH: usize = 512;
const MAX_ROUND_LENGTH: usize = 16_384;

/// Releases transactions in rounds, oldest first, which is nonce order for each wallet. A round is twice as
/// long as the previous one if nothing was refused in between, and half as long otherwise.
#[derive(Default)]
pub(super) struct RetryQueue {
    transactions: BinaryHeap<Reverse<(u32, WalletId)>>,
    counts_by_wallet: FxHashMap<WalletId, u32>,
    round_length: usize,
    next_round_us: u64,
    /// The least delay after a refusal. It doubles while consecutive rounds are refused.
    backoff_us: u64,
    has_refusal_since_round: bool,
}

impl RetryQueue {
    /// Whether a transaction of `wallet` is queued. Its later nonces cannot apply before that one.
    pub fn contains_wallet(&self, wallet: WalletId) -> bool {
        self.counts_by_wallet.contains_key(&wallet)
    }

    pub fn push(&mut self, index: u32, wallet: WalletId) {
        self.transactions.push(Reverse((index, wallet)));
        *self.counts_by_wallet.entry(wallet).or_default() += 1;
    }

    /// Delays the next round by the validator's hint. Only a round's first refusal does so, or a steady
    /// stream of refusals would delay it indefinitely.
    pub fn record_refusal(&mut self, now_us: u64, retry_after_us: u64) {
        if !std::mem::replace(&mut self.has_refusal_since_round, true) {
            self.backoff_us = (2 * self.backoff_us).clamp(ROUND_INTERVAL_US, MAX_BACKOFF_US);
            self.next_round_us = now_us + retry_after_us.clamp(self.backoff_us, MAX_RETRY_DELAY_US);
        }
    }

    /// Removes and returns the transactions that are due at `now_us`.
    pub fn take_due(&mut self, now_us: u64) -> Vec<u32> {
        if self.transactions.is_empty() || now_us < self.next_round_us {
            return Vec::new();
        }
        let has_refusal = std::mem::take(&mut self.has_refusal_since_round);
        let length = if has_refusal { self.round_length / 2 } else { self.round_length * 2 };
        self.backoff_us = if has_refusal { self.backoff_us } else { 0 };
        self.round_length = length.clamp(MIN_ROUND_LENGTH, MAX_ROUND_LENGTH);
        self.next_round_us = now_us + ROUND_INTERVAL_US;
        (0..self.round_length).map_while(|_| self.pop()).collect()
    }

    fn pop(&mut self) -> Option<u32> {
        let Reverse((index, wallet)) = self.transactions.pop()?;
        if let Entry::Occupied(mut count) = self.counts_by_wallet.entry(wallet) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        Some(index)
    }
}
