//! Drops the transactions of revoked keys, which would otherwise keep their nonces and their payer's funds reserved.

use std::collections::BTreeSet;

use foldhash::HashMap;
use mesa_types::{SequenceId, WalletId};

use super::PendingTransaction;
use super::sequence_queue::{SequenceQueue, Totals};
use crate::WalletTable;

/// A key change costs one fee, so searches visit on average at most this many transactions per block.
const VISITS_PER_BLOCK: usize = 2_048;

#[derive(Default)]
pub(super) struct Revocations {
    /// The wallets that send or sponsor pending transactions, and whose keys have changed since the last search.
    wallets: BTreeSet<WalletId>,
    /// The visits of earlier searches that later blocks have yet to make up for.
    excess_visit_count: usize,
}

impl Revocations {
    /// Call it for each confirmed block, after `table` has applied it.
    pub fn drop_transactions(
        &mut self,
        queues: &mut HashMap<SequenceId, SequenceQueue>,
        totals: &mut Totals,
        table: &WalletTable,
    ) {
        let is_sponsor = |wallet: &WalletId| totals.sponsored_fees.get_total(*wallet) > 0;
        let iter_queues = |wallet: &WalletId| {
            let temporary = totals.key_groups.iter_wallet_sequences(*wallet);
            SequenceId::list_both(*wallet)
                .into_iter()
                .chain(temporary)
                .filter_map(|sequence| queues.get(&sequence))
        };
        let rekeyed_wallets = table.list_rekeyed_wallets().iter().copied();
        self.wallets.extend(
            rekeyed_wallets.filter(|wallet| iter_queues(wallet).next().is_some() || is_sponsor(wallet)),
        );
        self.excess_visit_count = self.excess_visit_count.saturating_sub(VISITS_PER_BLOCK);
        if self.excess_visit_count > 0 || self.wallets.is_empty() {
            return;
        }
        let wallets = std::mem::take(&mut self.wallets);
        let searched_queues = match wallets.iter().any(is_sponsor) {
            true => Vec::from_iter(queues.values()),
            false => Vec::from_iter(wallets.iter().flat_map(iter_queues)),
        };
        let is_revoked = |pending: &&PendingTransaction| {
            (wallets.contains(&pending.summary.sequence.wallet)
                || pending.get_sponsor().is_some_and(|sponsor| wallets.contains(&sponsor)))
                && table.has_revoked_key(&pending.bytes)
        };
        self.excess_visit_count = searched_queues.iter().map(|queue| queue.usage.unit_count).sum();
        let revoked = searched_queues.into_iter().flat_map(SequenceQueue::iter_descending).filter(is_revoked);
        // The map's order is random, and the simulator must be deterministic.
        for (sequence, nonce) in
            BTreeSet::from_iter(revoked.map(|pending| (pending.summary.sequence, pending.summary.nonce)))
        {
            if let Some(queue) = queues.get_mut(&sequence) {
                queue.drop_nonce(nonce, totals);
            }
        }
    }
}
