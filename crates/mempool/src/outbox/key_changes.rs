//! Gets a key change past the transactions of a trade key, which shares its wallet's nonces.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::HashMap;
use mesa_types::{PayloadBuilder, PublicKey, Slot, Transaction, WalletId};

use super::PendingTransaction;
use super::wallet_queue::{Totals, WalletQueue};
use crate::{BATCH_BYTES, BATCH_LIFETIME_SLOTS, ENTRIES_PER_PAID_FEE};

/// With this interval, leaders always hold a copy.
const RESEND_INTERVAL_SLOTS: u64 = BATCH_LIFETIME_SLOTS / 2;
/// The search for transactions to displace ends after this many of the key change's own key.
const MAX_SKIPPED_COUNT: usize = 32;

fn read_sender_key(transaction: &PendingTransaction) -> Option<PublicKey> {
    Some(Transaction::decode(&transaction.bytes).ok()?.authorizations[0].public_key)
}

/// Drops the transaction with the nonce of `key_change`, if another key signed it.
pub(super) fn drop_conflicting(
    queue: &mut WalletQueue,
    key_change: &PendingTransaction,
    totals: &mut Totals,
) {
    let nonce = key_change.envelope.nonce;
    let is_conflicting = |pending: &PendingTransaction| {
        pending.envelope.nonce == nonce && read_sender_key(pending) != read_sender_key(key_change)
    };
    if queue.find_from(nonce).is_some_and(is_conflicting) {
        queue.drop_nonce(nonce, totals);
    }
}

/// Drops the transactions that another key than that of `key_change` signed, from the highest nonce.
pub(super) fn drop_other_keys(queue: &mut WalletQueue, key_change: &PendingTransaction, totals: &mut Totals) {
    let (key, mut nonces, mut skipped_count) = (read_sender_key(key_change), Vec::new(), 0);
    for pending in queue.iter_descending() {
        if read_sender_key(pending) != key {
            nonces.push(pending.envelope.nonce);
        } else if skipped_count == MAX_SKIPPED_COUNT {
            break;
        } else {
            skipped_count += 1;
        }
    }
    nonces.into_iter().for_each(|nonce| queue.drop_nonce(nonce, totals));
}

#[derive(Default)]
struct Resend {
    remaining_count: u32,
    next_slot: Slot,
}

/// Sends a wallet's first key change ahead of its turn while others consume the preceding nonces. In nonce order, it
/// would reach a leader after a faster lane's entry with the same nonce.
#[derive(Default)]
pub(super) struct EarlySends {
    resends: BTreeMap<WalletId, Resend>,
    due_entries: BTreeMap<WalletId, Bytes>,
}

impl EarlySends {
    /// Records that a nonce of `wallet`, which has a pending key change, was consumed. Only that pays for a send.
    pub fn record_progress(&mut self, wallet: WalletId, is_paid: bool) {
        self.resends.entry(wallet).or_default().remaining_count =
            if is_paid { ENTRIES_PER_PAID_FEE } else { 1 };
    }

    /// Selects the key changes that are due at the confirmed `slot`.
    pub fn select_due(&mut self, slot: Slot, queues: &HashMap<WalletId, WalletQueue>, totals: &Totals) {
        self.due_entries.retain(|wallet, _| totals.find_key_change(*wallet).is_some());
        self.resends.retain(|wallet, resend| {
            if slot < resend.next_slot {
                return true;
            }
            let nonce = totals.find_key_change(*wallet).filter(|_| resend.remaining_count > 0);
            let Some(pending) = nonce.and_then(|nonce| queues.get(wallet)?.find_from(nonce)) else {
                return false;
            };
            self.due_entries.insert(*wallet, pending.bytes.clone());
            resend.remaining_count -= 1;
            resend.next_slot = Slot(slot.0 + RESEND_INTERVAL_SLOTS);
            true
        });
    }

    pub fn has_due_entry(&self) -> bool {
        !self.due_entries.is_empty()
    }

    /// Starts a batch with the due key changes, in at most half of its length.
    pub fn start_batch(&mut self, free_bytes: usize) -> PayloadBuilder {
        let mut batch = PayloadBuilder::default();
        while batch.get_byte_count() < free_bytes.min(BATCH_BYTES).div_ceil(2)
            && let Some((_, entry)) = self.due_entries.pop_first()
        {
            batch.push(&entry);
        }
        batch
    }
}
