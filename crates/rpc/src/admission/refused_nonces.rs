//! Remembers the nonces that were just refused, because their successors could only wait for them.
//!
//! A sender is not authenticated before its signature check, so a refusal affects only its own connection.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use mesa_types::{SequenceId, TransactionSummary};

/// A sequence's refusals are forgotten one to two of these after its first nonce was last refused or sent again.
const LIFETIME: Duration = Duration::from_secs(1);
/// The refusals of further sequences are not kept.
const MAX_SEQUENCE_COUNT: usize = 1 << 17;

struct Refusals {
    /// From the next one that the client must send again.
    nonces: RangeInclusive<u64>,
    /// Whether it outlives the next sweep.
    is_recent: bool,
}

#[derive(Default)]
pub(super) struct RefusedNonces {
    /// By connection number and sequence.
    sequences: HashMap<(u64, SequenceId), Refusals>,
    sweep_time: Option<Instant>,
}

impl RefusedNonces {
    /// Forgets the refusals that are too old at `now`.
    pub fn remove_expired(&mut self, now: Instant) {
        let age = now - *self.sweep_time.get_or_insert(now);
        if age >= LIFETIME {
            self.sequences
                .retain(|_, refusals| std::mem::take(&mut refusals.is_recent) && age < 2 * LIFETIME);
            self.sequences.shrink_to(4 * self.sequences.len());
            self.sweep_time = Some(now);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.sequences.is_empty()
    }

    pub fn record_refusal(
        &mut self,
        connection: u64,
        &TransactionSummary { sequence, nonce, .. }: &TransactionSummary,
    ) {
        let has_capacity = self.sequences.len() < MAX_SEQUENCE_COUNT;
        match self.sequences.entry((connection, sequence)) {
            Entry::Occupied(mut entry) => {
                let (first, last) = entry.get().nonces.clone().into_inner();
                entry.insert(Refusals { nonces: first.min(nonce)..=last.max(nonce), is_recent: true });
            }
            Entry::Vacant(entry) if has_capacity => {
                _ = entry.insert(Refusals { nonces: nonce..=nonce, is_recent: true })
            }
            Entry::Vacant(_) => {}
        }
    }

    /// Whether a lower nonce of its sequence was refused, and has been neither sent again nor consumed. It then counts
    /// as refused too. `read_nonce` returns the sequence's confirmed nonce, because a client may have used another node.
    pub fn check_successor(
        &mut self,
        connection: u64,
        &TransactionSummary { sequence, nonce, .. }: &TransactionSummary,
        read_nonce: impl FnOnce() -> u64,
    ) -> bool {
        let Entry::Occupied(mut entry) = self.sequences.entry((connection, sequence)) else {
            return false;
        };
        let (mut first, last) = entry.get().nonces.clone().into_inner();
        if nonce > first {
            first = first.max(read_nonce());
        }
        if first > last || (nonce, first) == (last, last) {
            entry.remove();
            return false;
        }
        if nonce == first {
            entry.insert(Refusals { nonces: first + 1..=last, is_recent: true });
        } else {
            entry.get_mut().nonces = first..=last.max(nonce);
        }
        nonce > first
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::{AccountId, Slot, WalletId};

    use super::*;

    fn build_summary(wallet: u32, nonce: u64) -> TransactionSummary {
        let (sequence, expiry) = (WalletId(wallet).into(), Slot(0).into());
        TransactionSummary { sequence, nonce, expiry, fee: 0, fee_account: AccountId(0) }
    }

    #[test]
    fn refusal_affects_later_nonces_of_its_connection_until_it_is_retried_consumed_or_old() {
        let (mut refusals, start) = (RefusedNonces::default(), Instant::now());
        refusals.remove_expired(start);
        for (wallet, nonce) in [(1, 6), (1, 5), (2, 5), (3, 5)] {
            refusals.record_refusal(0, &build_summary(wallet, nonce));
        }
        for (time_ms, connection, wallet, nonce, confirmed_nonce, expected) in [
            (0, 1, 1, 6, 0, false),
            (0, 0, 4, 6, 0, false),
            (0, 0, 1, 4, 0, false),
            (0, 0, 1, 5, 0, false),
            (0, 0, 1, 7, 0, true),
            (1000, 0, 1, 6, 0, false),
            (1000, 0, 1, 8, 0, true),
            (1000, 0, 1, 7, 0, false),
            (1000, 0, 1, 8, 0, false),
            (1000, 0, 1, 20, 0, false),
            (1000, 0, 2, 7, 6, false),
            (1999, 0, 3, 6, 5, true),
            (2000, 0, 3, 6, 5, false),
        ] {
            refusals.remove_expired(start + Duration::from_millis(time_ms));
            let actual =
                refusals.check_successor(connection, &build_summary(wallet, nonce), || confirmed_nonce);
            assert_eq!(actual, expected, "nonce {nonce} of wallet {wallet} at {time_ms} ms");
        }
    }
}
