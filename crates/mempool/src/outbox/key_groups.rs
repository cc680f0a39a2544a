//! The totals that the temporary sequences of one key share, so that opening more of them gains no capacity or funds.

use std::collections::BTreeMap;

use mesa_types::{PublicKey, SequenceId, WalletId};

/// The pending transactions of one sequence, or of one key's temporary sequences.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Their share of the capacity.
    pub unit_count: usize,
    /// The part of `unit_count` that is behind a nonce gap.
    pub blocked_unit_count: usize,
    /// Without the sponsored fees.
    pub fee_total: u128,
    /// The part of `fee_total` that is behind a nonce gap.
    pub blocked_fee_total: u128,
}

#[derive(Default)]
struct KeyGroup {
    usage: Usage,
    /// The part of `usage.unit_count` that each sequence has. None is 0.
    sequences: BTreeMap<SequenceId, usize>,
}

/// The [`Usage`] of each key that has a pending transaction in a temporary sequence.
#[derive(Default)]
pub struct KeyGroups(BTreeMap<(WalletId, PublicKey), KeyGroup>);

impl KeyGroups {
    /// Returns the usage of the temporary sequences that `key` signs for `wallet`.
    pub fn get_usage(&self, wallet: WalletId, key: PublicKey) -> Usage {
        self.0.get(&(wallet, key)).map_or_else(Usage::default, |group| group.usage)
    }

    /// Applies `update` to the usage of `key`, for a transaction of `sequence`.
    pub fn update_usage(&mut self, sequence: SequenceId, key: PublicKey, update: impl FnOnce(&mut Usage)) {
        let group = self.0.entry((sequence.wallet, key)).or_default();
        let previous_count = group.usage.unit_count;
        update(&mut group.usage);
        let unit_count = group.sequences.entry(sequence).or_default();
        *unit_count = *unit_count + group.usage.unit_count - previous_count;
        if *unit_count == 0 {
            group.sequences.remove(&sequence);
        }
        if group.sequences.is_empty() {
            debug_assert_eq!(group.usage, Usage::default());
            self.0.remove(&(sequence.wallet, key));
        }
    }

    /// Whether no key has a pending transaction.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn iter_groups(&self, wallet: WalletId) -> impl Iterator<Item = &KeyGroup> {
        self.0.range((wallet, PublicKey::ZERO)..=(wallet, PublicKey([u8::MAX; 32]))).map(|(_, group)| group)
    }

    /// Sums the fees that the temporary sequences of `wallet` have pending without a nonce gap.
    pub fn sum_runnable_fees(&self, wallet: WalletId) -> u128 {
        self.iter_groups(wallet).map(|group| group.usage.fee_total - group.usage.blocked_fee_total).sum()
    }

    /// Iterates over the temporary sequences of `wallet` that have a pending transaction.
    pub(super) fn iter_wallet_sequences(&self, wallet: WalletId) -> impl Iterator<Item = SequenceId> {
        self.iter_groups(wallet).flat_map(|group| group.sequences.keys()).copied()
    }

    /// Lists those of `key` alone.
    pub(super) fn list_key_sequences(&self, wallet: WalletId, key: PublicKey) -> Vec<SequenceId> {
        self.0.get(&(wallet, key)).into_iter().flat_map(|group| group.sequences.keys()).copied().collect()
    }
}
